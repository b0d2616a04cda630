//! Runs the producer while this replica leads.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy, ServerState};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Replica;
use super::peer::BULKY;
use super::types::{Proposal, Vote};
use crate::block::Block;
use crate::parts::Parts;
use crate::producer::{self, Deposed};

/// A leader that has heard from no follower for this long gives up on the block that it proposed.
const CUT_OFF_AFTER: Duration = Duration::from_millis(10_000);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

impl Replica {
    pub(super) async fn lead(self: &Arc<Self>, node: &Arc<Parts>, interval: Duration) -> anyhow::Result<()> {
        let raft = self.engine()?;
        loop {
            let vote = raft.metrics().wait_until(|now| now.state == ServerState::Leader).await?.vote;
            tokio::select! {
                ended = self.produce_in_term(vote, node, interval) => ended?,
                Err(error) = self.watch_for_stalls(raft, interval) => return Err(error),
                Err(error) = self.watch_for_starvation(raft, interval) => return Err(error),
                Err(error) = self.watch_own_port(raft) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn produce_in_term(
        self: &Arc<Self>,
        vote: Vote,
        node: &Arc<Parts>,
        interval: Duration,
    ) -> anyhow::Result<()> {
        if self.confirm_leadership().await.is_err() {
            return Ok(());
        }
        tracing::info!(term = vote.leader_id.term, "leading");
        self.copies.lead_in(vote.leader_id.term);
        let term_over = self.shutdown.child_token();
        let _also_when_dropped = term_over.clone().drop_guard();
        let produce = async {
            // Replicas that were all taken back would agree with each other.
            if !self.is_current.load(Relaxed) {
                let covered = node.witnesses.until_covered(node.chain.view().head().stamp.floor);
                let Some(()) = term_over.run_until_cancelled(covered).await else { return Ok(()) };
                self.is_current.store(true, Relaxed);
            }
            let (this, node, over) = (self.clone(), node.clone(), term_over.clone());
            let publish = move |blocks| this.commit(blocks, &over);
            let over = term_over.clone();
            spawn_blocking(move || producer::produce(&node, interval, 0, &over, &publish)).await?
        };
        // Followers that have lost their entries confirm a leader that still has to fetch their blocks (see `reach`).
        let leads = || async {
            self.confirm_leadership().await.is_ok()
                && self.term() == vote.leader_id.term
                && self.reach.known().sequence <= node.chain.view().head().stamp.sequence
        };
        let mut producer = pin!(produce);
        let mut metrics = self.engine()?.metrics();
        let deposed = metrics.wait_until(|now| {
            now.vote != vote || now.last_quorum_acked.is_some_and(|at| at.elapsed() > CUT_OFF_AFTER)
        });
        // An engine that waits for a frozen disk to save a new vote reports nothing.
        let outvoted = async {
            while self.term() <= vote.leader_id.term {
                sleep(5 * RETRY_PAUSE).await;
            }
        };
        let deposed = async {
            tokio::select! { _ = deposed => {}, () = outvoted => {} }
        };
        tokio::select! {
            ended = &mut producer => ended?,
            Err(error) = node.witnesses.keep_marking(node, leads) => return Err(error),
            _ = deposed => {
                term_over.cancel();
                producer.await?;
            }
        }
        tracing::info!(term = vote.leader_id.term, "no longer leading");
        Ok(())
    }

    /// Returns once a majority has confirmed that this replica leads, and it has applied all that is committed.
    pub(super) async fn confirm_leadership(&self) -> anyhow::Result<()> {
        timeout(BULKY, self.engine()?.ensure_linearizable(ReadPolicy::ReadIndex)).await??;
        Ok(())
    }

    /// Blocks the producer's thread until a majority has `blocks` on disk and they are on this chain.
    fn commit(&self, blocks: Vec<Arc<Block>>, term_over: &CancellationToken) -> anyhow::Result<()> {
        let (chain, last) = (self.inbox.chain(), blocks.last().map(|block| block.hash));
        let after = chain.view().head().clone();
        // Every block follows the head in sequence. If these do not, another leader has moved it meanwhile.
        if blocks.first().is_none_or(|first| first.stamp.sequence != after.stamp.sequence + 1) {
            return Err(Deposed.into());
        }
        let proposal = Proposal::new(&after, &blocks, self.copies.list())?;
        *self.proposed.lock() = blocks;
        let raft = self.engine()?;
        // The engine turns proposals away while its followers are late, which on a busy machine soon passes.
        let propose = async {
            while raft.client_write(proposal.clone()).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        };
        Handle::current().block_on(term_over.run_until_cancelled(propose));
        if Some(chain.view().head().hash) == last { Ok(()) } else { Err(Deposed.into()) }
    }
}
