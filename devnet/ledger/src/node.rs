//! A running node, as its callers see it.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::mirror::Mirror;
use crate::parts::Parts;
use crate::read_index::ReadIndex;
use crate::replica::Replica;
use crate::state::State;
use crate::store::StoreError;
use crate::witness::{WitnessReport, WitnessState};

pub struct Node {
    pub parts: Arc<Parts>,
    /// A lone node is neither of these.
    pub replica: Option<Arc<Replica>>,
    pub mirror: Option<Arc<Mirror>>,
    pub read_index: ReadIndex,
    pub restore_mark: OnceLock<u64>,
}

impl Deref for Node {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Node {
    pub fn is_alone(&self) -> bool {
        self.replica.is_none() && self.mirror.is_none()
    }

    pub fn out_of_touch_for(&self) -> Duration {
        let of_mirror = self.mirror.as_deref().map(Mirror::out_of_touch_for);
        self.replica.as_deref().map(Replica::out_of_touch_for).or(of_mirror).unwrap_or_default()
    }

    /// Zero unless the chain was ever restored. It cannot change once the node is ready.
    pub fn restore_mark(&self) -> Result<u64, StoreError> {
        if let Some(&mark) = self.restore_mark.get() {
            return Ok(mark);
        }
        let mark = State::latest(&self.chain.view()).nonce_floor()?;
        Ok(*self.restore_mark.get_or_init(|| mark))
    }

    /// Waits until it holds final all that any node does, and says whether it got there.
    pub async fn confirm_finality(&self) -> bool {
        self.is_alone() || self.read_index.reach(&self.chain).await
    }

    pub async fn keep_confirming(self: Arc<Self>) -> anyhow::Result<()> {
        let ask = || async {
            match (&self.replica, &self.mirror) {
                (Some(replica), _) => replica.highest_final().await,
                (_, Some(mirror)) => mirror.highest_final().await,
                _ => Ok(self.chain.view().finalized()),
            }
        };
        self.read_index.keep_asking(ask).await
    }

    pub fn witness_report(&self) -> WitnessReport {
        self.witnesses.report(self.chain.view().held_back())
    }

    pub fn render_metrics(&self) -> String {
        let (view, pooled, replica) =
            (self.chain.view(), self.inbox.pending_count(), self.replica.as_deref());
        let (progress, WitnessReport { witnesses, held_back_blocks, .. }) =
            (view.progress(), self.witness_report());
        let missing = witnesses.iter().filter(|state| **state != WitnessState::Ready).count();
        self.metrics.render(&[
            ("head", "Height of the newest block", view.head().number() as f64),
            ("finalized", "Height of the newest final block", progress.finalized as f64),
            (
                "held_back_blocks",
                "Blocks that are not final only for want of witnesses",
                held_back_blocks as f64,
            ),
            ("witnesses_missing", "Witnesses that do not answer, or are empty", missing as f64),
            ("written", "Height synced to this node's log", progress.written as f64),
            ("indexed", "Height merged into the index", view.indexed() as f64),
            (
                "log_damaged",
                "Whether a read has met damage in the block log",
                u8::from(view.log().is_damaged()).into(),
            ),
            (
                "index_unchecked_ranges",
                "Parts of the index that are not checked yet",
                view.index().checker().unchecked() as f64,
            ),
            ("pool_transactions", "Transactions in no sealed block", pooled as f64),
            ("leading", "Whether this node produces the blocks", u8::from(self.inbox.is_producing()).into()),
            (
                "term",
                "The replicas' term, which rises with each election",
                replica.map_or(0, Replica::term) as f64,
            ),
            (
                "consensus_log_entries",
                "Entries in the engine's log",
                replica.map_or(0, Replica::log_entries) as f64,
            ),
            (
                "out_of_touch_seconds",
                "Time since this node had all that was committed",
                self.out_of_touch_for().as_secs_f64(),
            ),
        ])
    }
}
