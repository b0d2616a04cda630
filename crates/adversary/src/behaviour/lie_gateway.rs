//! A gateway that tampers with what it passes on, and turns down requests that it should serve.

use alloy_primitives::Bytes;
use axum::http::StatusCode;
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use veilpay_cipher::{Ciphertext, LIMB_BYTES};
use veilpay_protocol::gateway::{
    AnswerGroup, CLAIMS_PATH, ClaimReply, DECRYPT_PATH, DecryptReply, HANDLES_PATH, HandleStage,
    HandleStatus, Problem, ProblemKind, Stage,
};

use super::lie_operator::forgery;
use crate::front::Reply;

const EXCUSES: [ProblemKind; 5] = [
    ProblemKind::Denied,
    ProblemKind::Expired,
    ProblemKind::Forged,
    ProblemKind::Malformed,
    ProblemKind::RateLimited,
];

pub fn tamper(path: &str, reply: &mut Reply, rng: &mut impl Rng) {
    if [DECRYPT_PATH, CLAIMS_PATH].contains(&path) && rng.gen_ratio(1, 4) {
        refuse(reply, *EXCUSES.choose(rng).expect("there are excuses"));
    } else if path == DECRYPT_PATH {
        edit(reply, |decrypt: &mut DecryptReply| match rng.gen_range(0..5) {
            0 => (decrypt.stage, decrypt.answers) = (Stage::Computing, Vec::new()),
            1 => decrypt.answers.iter_mut().for_each(shift_values),
            2 => decrypt.answers.iter_mut().for_each(repeat_one_share),
            3 => decrypt.answers.iter_mut().for_each(swap_names),
            _ => decrypt.answers.iter_mut().for_each(frame_key_nodes),
        });
    } else if path == CLAIMS_PATH {
        edit(reply, |claim: &mut ClaimReply| claim.signatures.iter_mut().for_each(flip_a_bit));
    } else if path.starts_with(HANDLES_PATH) {
        edit(reply, forge_status);
    }
}

fn edit<T: Serialize + DeserializeOwned>(reply: &mut Reply, change: impl FnOnce(&mut T)) {
    if let Ok(mut message) = serde_json::from_slice(&reply.body) {
        change(&mut message);
        reply.body = serde_json::to_vec(&message).expect("it was JSON before").into();
    }
}

fn refuse(reply: &mut Reply, error: ProblemKind) {
    // A client that believed the wait would sleep through its payday.
    let problem = Problem { retry_after_ms: Some(3_600_000), ..Problem::new(error, "so says this gateway") };
    reply.status = StatusCode::from_u16(error.http_status()).expect("problems have valid statuses");
    reply.body = serde_json::to_vec(&problem).expect("a problem is plain data").into();
}

/// Adds one to each value. The true shares still open the result, unless they are bound to the digest.
fn shift_values(group: &mut AnswerGroup) {
    for bytes in &mut group.ciphertexts {
        if let Ok(ciphertext) = Ciphertext::from_bytes(bytes) {
            *bytes = ciphertext.add(&Ciphertext::constant(1)).to_bytes().into();
        }
    }
}

/// Makes one key node look like a threshold of them.
fn repeat_one_share(group: &mut AnswerGroup) {
    if let Some(first) = group.shares.first().cloned() {
        group.shares.fill(first);
    }
}

fn swap_names(group: &mut AnswerGroup) {
    let names: Vec<_> = group.shares.iter().map(|share| share.key_node).collect();
    for (share, &name) in group.shares.iter_mut().zip(names.iter().cycle().skip(1)) {
        share.key_node = name;
    }
}

/// Spoils honest shares, in the hope that the client blames their key nodes and runs out of them.
fn frame_key_nodes(group: &mut AnswerGroup) {
    group.shares.iter_mut().for_each(|share| flip_a_bit(&mut share.sealed));
}

fn forge_status(status: &mut HandleStatus) {
    let (bytes, digest) =
        forgery(status.ciphertext.as_ref().map_or(1, |bytes| (bytes.len() / LIMB_BYTES) as u8));
    (status.stage, status.digest, status.ciphertext) =
        (HandleStage::Recorded, Some(*digest), Some(bytes.clone().into()));
    if let Some(proof) = &mut status.proof {
        proof.digest = *digest;
    }
}

fn flip_a_bit(bytes: &mut Bytes) {
    let mut spoiled = bytes.to_vec();
    if let Some(first) = spoiled.first_mut() {
        *first ^= 1;
    }
    *bytes = spoiled.into();
}
