//! Catches up by copying. Once a block's checkpoint is on the ledger, its ciphertexts are accepted, and any
//! peer's bytes will do if they hash to it.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures::future::join_all;
use tokio::{sync::oneshot, time::sleep};
use veilpay_node::Peer;
use veilpay_protocol::{
    B256, Digest,
    checkpoint::Tree,
    wire::{AskCiphertexts, AskManifest, MAX_ASK},
};
use veilpay_scheduler::Computed;

use crate::{Operator, coordinator::Command};

const POLL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const BLOCKS_AT_ONCE: usize = 8;

pub async fn run(operator: &Operator) -> Infallible {
    // It stays with a peer for as long as that one delivers.
    let mut favourite = operator.index + 1;
    loop {
        let blocks: Vec<_> = operator.recording.lock().adoptable().take(BLOCKS_AT_ONCE).collect();
        let peer = &operator.peers[favourite % operator.peers.len()];
        let outcomes = join_all(blocks.iter().map(|&(block, root)| adopt(operator, peer, block, root))).await;
        let failure = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        if let Some(error) = failure {
            tracing::debug!(peer = peer.url(), "cannot adopt: {error:#}");
            favourite += 1;
        }
        if failure.is_some() || !outcomes.iter().any(|adopted| matches!(adopted, Ok(true))) {
            sleep(POLL).await;
        }
    }
}

/// Returns whether there was anything left to adopt.
async fn adopt(operator: &Operator, peer: &Peer, block: u64, root: B256) -> Result<bool> {
    let (reply, missing) = oneshot::channel();
    _ = operator.commands.send(Command::Missing(block, reply)).await;
    let missing = missing.await?;
    if missing.is_empty() || operator.store.is_congested() {
        return Ok(false);
    }
    let manifest =
        peer.call(&AskManifest(block), CALL_TIMEOUT).await?.context("it has not sealed the block")?;
    ensure!(Tree::new(&manifest).root() == root, "its manifest is not the recorded one");
    let accepted: HashMap<_, _> = manifest.into_iter().map(|entry| (entry.handle, entry.digest)).collect();

    for handles in missing.chunks(MAX_ASK) {
        let given = peer.call(&AskCiphertexts(handles.to_vec()), CALL_TIMEOUT).await?;
        let given = handles
            .iter()
            .zip(given)
            .filter_map(|(&handle, bytes)| Some(Computed { handle, ciphertext: bytes? }));
        let right: Vec<_> =
            given.filter(|it| accepted.get(&it.handle) == Some(&Digest::of(&it.ciphertext))).collect();
        let complete = right.len() == handles.len();
        _ = operator.commands.send(Command::Adopt(right)).await;
        ensure!(complete, "some of its ciphertexts are missing or wrong");
    }
    Ok(true)
}
