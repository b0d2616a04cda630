//! Key nodes change while a client is connected.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use alloy_primitives::Bytes;
use axum::{Json, routing::post};
use veilpay_protocol::gateway::{CLAIMS_PATH, ClaimReply};
use veilpay_protocol::plaintext_hash;

use crate::BRIEFLY;
use crate::world::{Ledger, VALUE, World, newcomers, reader};

#[tokio::test]
async fn the_answers_of_an_epoch_that_has_ended_open_nothing() {
    static HAS_CHANGED: AtomicBool = AtomicBool::new(true);
    let world = World::new();
    let ledger = Ledger { has_changed: Some(&HAS_CHANGED), ..Ledger::default() };
    let client = world.client(ledger, [world.honest_gateway()]).await;
    assert!(client.decrypt(&reader(), &[world.handle]).timeout(BRIEFLY).await.unwrap_err().is_delay());
    assert!(client.lying_key_nodes().is_empty());
}

#[tokio::test]
async fn a_public_value_waits_for_the_signatures_of_newcomers_who_were_seated_after_it_was_opened() {
    static HAS_CHANGED: AtomicBool = AtomicBool::new(false);
    let world = World::new();
    let hash = plaintext_hash(&world.network, Default::default(), world.handle, VALUE.into());
    let committees = [world.key_nodes[..9].to_vec(), [&newcomers()[..], &world.key_nodes[9..]].concat()];
    let replies = committees.map(|mut signers| {
        signers.sort_by_key(|node| node.address());
        vec![signers.iter().flat_map(|node| node.sign(hash).0.0).collect::<Bytes>()]
    });
    let of_newcomers = replies[1].clone();
    let claims = async move || {
        Json(ClaimReply { signatures: replies[usize::from(HAS_CHANGED.swap(true, SeqCst))].clone() })
    };
    let ledger = Ledger { has_changed: Some(&HAS_CHANGED), ..Ledger::default() };
    let client = world.client(ledger, [world.honest_gateway().route(CLAIMS_PATH, post(claims))]).await;
    assert_eq!(client.decrypt_public(&[world.handle]).await.unwrap().signatures, of_newcomers);
}
