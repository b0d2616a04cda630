//! Catches up by copying. Once a batch's checkpoint is on the ledger, its ciphertexts are accepted, and any
//! peer's bytes will do if they hash to it.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use veilpay_node::Peer;
use veilpay_protocol::wire::{AskCiphertexts, MAX_ASK};
use veilpay_scheduler::{Computed, PageSearch, Round};

use crate::{Operator, command::Command};

const POLL: Duration = Duration::from_millis(100);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn run(operator: &Operator) -> Infallible {
    loop {
        let round =
            if operator.store.is_congested() { None } else { operator.ask(Command::BeginRound).await };
        let Some((peer, mut searches)) = round else {
            sleep(POLL).await;
            continue;
        };
        let (peer, start) = (&operator.peers[peer], Instant::now());
        let adopt = async |right| _ = operator.commands.send(Command::Adopt(right)).await;
        let outcomes = join_all(searches.iter_mut().map(|it| copy(peer, it, &adopt))).await;
        let failure = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        if let Some(error) = failure {
            tracing::debug!(peer = peer.url(), "cannot adopt: {error:#}");
        }
        let (adopted, failed) = (outcomes.iter().flatten().sum(), failure.is_some());
        let round = Round { adopted, failed, took: start.elapsed() };
        _ = operator.commands.send(Command::EndRound(searches, round)).await;
        if failed || adopted == 0 {
            sleep(POLL).await;
        }
    }
}

/// Gives `take` the ciphertexts that match the batch's root, and returns how many those were.
pub async fn copy(
    peer: &Peer,
    search: &mut PageSearch,
    mut take: impl AsyncFnMut(Vec<Computed>),
) -> Result<usize> {
    let (mut adopted, start) = (0, Instant::now());
    while let Some(call) = search.next_call() {
        let page = peer.call(&call, CALL_TIMEOUT).await?;
        let accepted = search.take(page).context("its manifest is missing, or not the recorded one")?;
        for handles in accepted.handles().chunks(MAX_ASK) {
            let given = peer.call(&AskCiphertexts(handles.to_vec()), CALL_TIMEOUT).await?;
            let right = accepted.sift(handles, given);
            let complete = right.len() == handles.len();
            take(right).await;
            ensure!(complete, "some of its ciphertexts are missing or wrong");
            adopted += handles.len();
        }
        if search.give_up_if_slow(start.elapsed()) {
            break;
        }
    }
    Ok(adopted)
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use bytes::Bytes;
    use tokio_util::sync::CancellationToken;
    use veilpay_node::{RouterExt, Server};
    use veilpay_protocol::{B256, BatchId, Digest, Handle, Vote, checkpoint::Tree, wire::AskManifest};
    use veilpay_scheduler::{Gap, Sources};

    use super::*;

    fn ciphertext(handle: Handle) -> Bytes {
        handle.0.to_vec().into()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_batch_whose_manifest_exceeds_one_reply_is_copied() {
        let handles = (0..516_096u64).map(|serial| Handle(B256::left_padding_from(&serial.to_be_bytes())));
        let manifest: Vec<_> =
            handles.map(|handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) }).collect();
        let missing = [0, 4095, 4096, 300_000, 516_095].map(|index| manifest[index].handle).to_vec();
        let tree = Tree::new(&manifest);
        let gap = Gap { batch: BatchId(3), root: tree.root(), missing: missing.clone() };
        let pages: Vec<_> = tree.pages(&manifest).collect();

        let router = Router::new()
            .answer(move |call: AskManifest| std::future::ready(Ok(pages.get(call.page as usize).cloned())))
            .answer(async |AskCiphertexts(handles)| {
                Ok(handles.into_iter().map(ciphertext).map(Some).collect())
            });
        let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let peer = Peer::new(format!("http://{}", server.address()));
        tokio::spawn(server.run(router, CancellationToken::new()));

        let mut adopted = Vec::new();
        let mut search = Sources::new(0, 1).begin_search(gap);
        // On a busy machine a search may be given up for slowness, and is then taken up again.
        let mut count = 0;
        while search.next_call().is_some() {
            count +=
                copy(&peer, &mut search, async |copies| adopted.extend(copies.iter().map(|it| it.handle)))
                    .await
                    .unwrap();
        }
        assert_eq!(count, missing.len());
        adopted.sort();
        assert_eq!(adopted, missing);
    }
}
