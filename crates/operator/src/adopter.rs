//! Catches up by copying. Once a batch's checkpoint is on the ledger, its ciphertexts are accepted, and any
//! peer's bytes will do if they hash to it.

use std::{
    convert::Infallible,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use futures::future::join_all;
use tokio::{sync::oneshot, time::sleep};
use veilpay_node::Peer;
use veilpay_protocol::wire::{AskCiphertexts, AskManifest, MAX_ASK};
use veilpay_scheduler::{Accepted, Gap, Round, Sources};

use crate::{Operator, coordinator::Command};

const POLL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Also declares the operator ready, once it has adopted all that it can.
pub async fn run(operator: &Operator) -> Infallible {
    let mut sources = Sources::new(operator.index, operator.peers.len());
    loop {
        let had_read_all = operator.has_read_all.load(Ordering::Relaxed);
        let Some(gaps) = gaps(operator).await.filter(|_| !operator.store.is_congested()) else {
            sleep(POLL).await;
            continue;
        };
        let (peer, start) = (&operator.peers[sources.favourite()], Instant::now());
        let outcomes = join_all(gaps.into_iter().map(|gap| adopt(operator, peer, gap))).await;
        let failure = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        if let Some(error) = failure {
            tracing::debug!(peer = peer.url(), "cannot adopt: {error:#}");
        }
        let (adopted, failed) = (outcomes.iter().flatten().sum(), failure.is_some());
        sources.note(Round { adopted, failed, took: start.elapsed() });

        // Until then it neither votes nor answers.
        if had_read_all && sources.are_exhausted() {
            operator.ctx.set_ready(true);
        }
        if failed || adopted == 0 {
            sleep(POLL).await;
        }
    }
}

async fn gaps(operator: &Operator) -> Option<Vec<Gap>> {
    let (reply, gaps) = oneshot::channel();
    _ = operator.commands.send(Command::Gaps(reply)).await;
    gaps.await.ok()
}

/// Returns how many handles it adopted.
async fn adopt(operator: &Operator, peer: &Peer, Gap { batch, root, missing }: Gap) -> Result<usize> {
    let manifest =
        peer.call(&AskManifest(batch), CALL_TIMEOUT).await?.context("it has not completed the batch")?;
    let accepted = Accepted::check(&manifest, root).context("its manifest is not the recorded one")?;

    for handles in missing.chunks(MAX_ASK) {
        let given = peer.call(&AskCiphertexts(handles.to_vec()), CALL_TIMEOUT).await?;
        let right = accepted.sift(handles, given);
        let complete = right.len() == handles.len();
        _ = operator.commands.send(Command::Adopt(right)).await;
        ensure!(complete, "some of its ciphertexts are missing or wrong");
    }
    Ok(missing.len())
}
