//! A gateway that tampers with what it passes on, and turns down requests that it should serve.

use alloy_primitives::Bytes;
use axum::http::StatusCode;
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use veilpay_cipher::{Ciphertext, LIMB_BYTES};
use veilpay_protocol::gateway::{
    AnswerGroup, CLAIMS_PATH, ClaimReply, DECRYPT_PATH, DecryptUpdate, HANDLES_PATH, HandleStage,
    HandleStatus, Problem, ProblemKind, SealedShares, Stage,
};

use super::lie_operator::forgery;
use crate::reply::Reply;

const EXCUSES: [ProblemKind; 5] = [
    ProblemKind::Denied,
    ProblemKind::Expired,
    ProblemKind::Forged,
    ProblemKind::Malformed,
    ProblemKind::RateLimited,
];

/// Turns down one call in four, before the gateway has heard of it.
pub fn refusal(path: &str, rng: &mut impl Rng) -> Option<Reply> {
    let is_refused = [DECRYPT_PATH, CLAIMS_PATH].contains(&path) && rng.gen_ratio(1, 4);
    let error = *EXCUSES.choose(rng).filter(|_| is_refused)?;
    // A client that believed the wait would sleep through its payday.
    let problem = Problem { retry_after_ms: Some(3_600_000), ..Problem::new(error, "so says this gateway") };
    let status = StatusCode::from_u16(error.http_status()).expect("problems have valid statuses");
    Some(Reply { status, body: serde_json::to_vec(&problem).expect("a problem is plain data").into() })
}

/// Changes a reply that is not streamed.
pub fn tamper(path: &str, reply: &mut Reply) {
    if path == CLAIMS_PATH {
        edit(reply, |claim: &mut ClaimReply| claim.signatures.iter_mut().for_each(flip_a_bit));
    } else if path.starts_with(HANDLES_PATH) {
        edit(reply, forge_status);
    }
}

/// One lie, kept up over all the lines of a reply. A reader gathers shares across lines, so a lie that changed from
/// one to the next could let a threshold of true ones through.
pub enum Liar {
    HidesAnswers,
    ShiftsValues,
    /// Makes the first key node to answer look like a threshold of them.
    RepeatsOneShare(Option<SealedShares>),
    SwapsNames,
    FramesKeyNodes,
}

impl Liar {
    pub fn new(rng: &mut impl Rng) -> Self {
        match rng.gen_range(0..5) {
            0 => Self::HidesAnswers,
            1 => Self::ShiftsValues,
            2 => Self::RepeatsOneShare(None),
            3 => Self::SwapsNames,
            _ => Self::FramesKeyNodes,
        }
    }

    pub fn tamper(&mut self, update: &mut DecryptUpdate) {
        let groups = update.answers.iter_mut();
        match self {
            Self::HidesAnswers => (update.stage, update.answers) = (Stage::Computing, Vec::new()),
            Self::ShiftsValues => groups.for_each(shift_values),
            Self::RepeatsOneShare(first) => groups
                .flat_map(|group| &mut group.shares)
                .for_each(|share| *share = first.get_or_insert_with(|| share.clone()).clone()),
            Self::SwapsNames => {
                groups.flat_map(|group| &mut group.shares).for_each(|share| share.key_node ^= 1)
            }
            Self::FramesKeyNodes => groups.for_each(frame_key_nodes),
        }
    }
}

fn edit<T: Serialize + DeserializeOwned>(reply: &mut Reply, change: impl FnOnce(&mut T)) {
    if let Ok(mut message) = serde_json::from_slice(&reply.body) {
        change(&mut message);
        reply.body = serde_json::to_vec(&message).expect("it was JSON before").into();
    }
}

/// Adds one to each value. The true shares still open the result, unless they are bound to the digest.
fn shift_values(group: &mut AnswerGroup) {
    for bytes in &mut group.ciphertexts {
        if let Ok(ciphertext) = Ciphertext::from_bytes(bytes) {
            *bytes = ciphertext.add(&Ciphertext::constant(1)).to_bytes().into();
        }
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
