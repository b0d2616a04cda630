//! Any replica takes transactions, and the leader alone judges them. It copies those that it admits to the
//! others' pools, so that the next leader has them at once.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::select_ok;
use openraft::async_runtime::WatchReceiver;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::Replica;
use super::copies::{Serial, Verdict};
use super::peer::{BULKY, QUICK, Request};
use crate::transaction::{Rejection, Transaction};

/// Long enough for an election.
const WAIT_FOR_LEADER: Duration = Duration::from_secs(3);
/// It doubles, so that hundreds of waiting senders do not bury the leader that they are waiting for.
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Replica {
    /// An error means that the outcome is unknown.
    pub async fn submit(&self, raw: Bytes) -> anyhow::Result<Result<B256, Rejection>> {
        let until_judged = async {
            let mut was_repeated = false;
            loop {
                let (renewal, request) = (self.copies.next_renewal(), Request::Submit(raw.clone()));
                let (verdict, repeated) = self.ask_leader(request, || self.submit_here(raw.clone())).await?;
                was_repeated |= repeated;
                // It waits here and not at the leader, where it would hold one of a follower's few connections.
                let Some(verdict) = verdict else {
                    renewal.await;
                    continue;
                };
                // A former leader may hold it, and may lead again.
                ensure!(verdict.is_ok() || !was_repeated, "the leader changed");
                return Ok(verdict);
            }
        };
        timeout(WAIT_FOR_LEADER, until_judged).await.context("no leader answered")?
    }

    pub async fn pending_nonce(&self, sender: Address) -> anyhow::Result<u64> {
        Ok(self.ask_leader(Request::PendingNonce(sender), || self.pending_nonce_here(sender)).await?.0)
    }

    /// Succeeds only once another replica has the transaction, which a leader that is cut off cannot bring about.
    /// A refusal must hold under every later leader, so there may be no verdict until the next block (see `copies`).
    pub(super) async fn submit_here(&self, raw: Bytes) -> anyhow::Result<Option<Result<B256, Rejection>>> {
        ensure!(self.inbox.is_producing(), "not the leader");
        let (chain_id, copies) = (self.inbox.chain().view().rules().chain_id, self.copies.clone());
        let judge = move || Transaction::verify(raw.into(), chain_id).map(|tx| copies.judge(tx.into()));
        let (tx, serial) = match self.lanes.submissions.run(judge).await? {
            Err(malformed) => return Ok(Some(Err(malformed))),
            Ok(verdict) => match verdict? {
                Verdict::Admitted(tx, serial) => (tx, serial),
                // Unknown to this replica, another may be leading, and may have admitted it.
                Verdict::Refused(rejection) => {
                    return self.confirm_leadership().await.map(|()| Some(Err(rejection)));
                }
                Verdict::NotYet => return Ok(None),
            },
        };
        let copy = Arc::new(Request::Copy(tx.raw.0.clone(), tx.sender, serial));
        let copies = self.peers.0.iter().cloned().map(|peer| {
            let copy = copy.clone();
            // Spawned, so that the slower replica gets its copy too.
            let sent = tokio::spawn(timeout(QUICK, async move { peer.call::<()>(&copy, QUICK).await }));
            Box::pin(async move { sent.await?? })
        });
        select_ok(copies).await?;
        Ok(Some(Ok(tx.hash)))
    }

    pub(super) async fn keep_copy(&self, raw: Bytes, sender: Address, serial: Serial) -> anyhow::Result<()> {
        ensure!(serial.term >= self.term(), "it is from a former leader");
        let copies = self.copies.clone();
        let keep = move || copies.keep(Transaction::trusted(raw.into(), sender)?.into(), serial);
        self.lanes.submissions.run(keep).await?
    }

    pub(super) async fn pending_nonce_here(&self, sender: Address) -> anyhow::Result<u64> {
        ensure!(self.inbox.is_producing(), "not the leader");
        let inbox = self.inbox.clone();
        Ok(self.lanes.submissions.run(move || inbox.pending_nonce(sender)).await??)
    }

    /// Sends `request` to whichever replica leads, or runs `here`. Also says whether it took several tries.
    pub(super) async fn ask_leader<T: DeserializeOwned, F: Future<Output = anyhow::Result<T>>>(
        &self,
        request: Request,
        here: impl Fn() -> F,
    ) -> anyhow::Result<(T, bool)> {
        let mut metrics = self.engine()?.server_metrics();
        let until_answered = async {
            let (mut was_repeated, mut pause) = (false, FIRST_RETRY_PAUSE);
            loop {
                let leader = metrics.borrow_watched().current_leader;
                if let Some(seat) = leader {
                    let ask = async {
                        match self.peers.in_seat(seat) {
                            Some(peer) => peer.call(&request, BULKY).await,
                            None => here().await,
                        }
                    };
                    tokio::select! {
                        reply = ask => if let Ok(reply) = reply { return (reply, was_repeated) },
                        _ = metrics.wait_until(|now| now.current_leader != leader) => {}
                    }
                    was_repeated = true;
                }
                // A new leader is ready within a round trip, so it gets short pauses again.
                let changed = timeout(pause, metrics.wait_until(|now| now.current_leader != leader)).await;
                pause = if changed.is_ok() { FIRST_RETRY_PAUSE } else { 2 * pause };
            }
        };
        timeout(WAIT_FOR_LEADER, until_answered).await.context("no leader answered")
    }
}
