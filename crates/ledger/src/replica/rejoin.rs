//! What makes Raft safe on a disk that may be empty or old.
//!
//! Raft needs a voter to remember its vote and the entries that it acknowledged, and a rewound disk does not
//! know what it forgot. But every vote was given to a candidate that stored it first, and every entry came
//! from a leader that has it. So at **every** start a replica asks all the others, and then behaves as if it
//! had the highest vote and the longest log among them. Viewstamped Replication recovers in the same way.
//!
//! All must answer. If one is down, it may be the only other holder of a committed block.

use std::time::Duration;

use alloy_primitives::B256;
use anyhow::ensure;
use futures::future::try_join_all;
use openraft::storage::RaftLogStorage;
use serde::{Deserialize, Serialize};

use super::Replica;
use super::peer::{Peer, QUICK, Request};
use super::types::{LogId, Vote};
use crate::store::StoreError;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub struct Status {
    seat: u64,
    replicas: u64,
    vote: Vote,
    last_log_id: LogId,
    genesis: Option<B256>,
    /// The newest block that is final both here and at the asker.
    common_final: (u64, Option<B256>),
}

impl Replica {
    pub(super) fn status(&self, askers_finalized: u64) -> Result<Status, StoreError> {
        let view = self.inbox.chain().view();
        let number = askers_finalized.min(view.finalized());
        // The log first: the vote that is read after it is at least that of the log's last leader.
        let last_log_id = self.store.last_log_id();
        Ok(Status {
            seat: self.seat,
            replicas: self.count(),
            vote: self.store.state().vote,
            last_log_id,
            genesis: view.hash_of(0)?,
            common_final: (number, view.hash_of(number)?),
        })
    }

    /// Adopts the highest vote, and returns the last entry of the longest log. This replica must help to
    /// elect nobody whose log is shorter, and that includes itself.
    pub(super) async fn rejoin(&self) -> anyhow::Result<LogId> {
        let statuses = try_join_all(self.peers.0.iter().map(|peer| self.hear_from(peer))).await?;
        let mut longest = self.store.last_log_id();
        for Status { vote, last_log_id, .. } in statuses {
            longest = longest.max(last_log_id);
            if vote.leader_id > self.store.state().vote.leader_id {
                // Not as an accepted leader's, or a former leader would resume its term with half its log.
                self.store.clone().save_vote(&Vote { committed: false, ..vote }).await?;
            }
        }
        Ok(longest)
    }

    async fn hear_from(&self, peer: &Peer) -> anyhow::Result<Status> {
        let (view, url) = (self.inbox.chain().view(), &peer.url);
        let mut attempts = 0u64;
        let status: Status = loop {
            match peer.call(&Request::Status(view.finalized()), QUICK).await {
                Ok(status) => break status,
                Err(error) if attempts % 200 == 20 => tracing::warn!("waiting for a replica: {error:#}"),
                Err(_) => {}
            }
            attempts += 1;
            tokio::time::sleep(RETRY_PAUSE).await;
        };
        ensure!(
            (status.seat, status.replicas) == (peer.seat, self.count()),
            "{url} has another list of replicas"
        );
        ensure!(
            status.genesis == view.hash_of(0)?,
            "{url} is on another chain: its chain id, finality depth or genesis accounts differ"
        );
        let (number, hash) = status.common_final;
        ensure!(hash == view.hash_of(number)?, "{url} and this replica differ on finalized block {number}");
        Ok(status)
    }
}
