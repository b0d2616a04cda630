//! Puts committed entries on the chain.
//!
//! After a restart the engine applies again all that followed the last snapshot. The block log may already
//! have some of it, or half of a reorganization, so applying an entry twice does nothing.

use std::io;
use std::sync::Arc;

use anyhow::ensure;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::copies::Copies;
use super::log_store::LogStore;
use super::reach::Reach;
use super::types::{LogId, Proposal, Snapshot, Types, members};
use crate::block::Block;
use crate::producer::Inbox;

pub type Raft = openraft::Raft<Types, StateMachine>;

/// The blocks that this replica has proposed, which it need not decode when they are committed.
pub type Proposed = Arc<Mutex<Vec<Arc<Block>>>>;

#[derive(Clone)]
pub struct StateMachine {
    inbox: Arc<Inbox>,
    copies: Arc<Copies>,
    store: LogStore,
    reach: Arc<Reach>,
    proposed: Proposed,
    replicas: u64,
    applied: Snapshot,
}

impl StateMachine {
    pub fn new(
        inbox: Arc<Inbox>,
        copies: Arc<Copies>,
        store: LogStore,
        reach: Arc<Reach>,
        proposed: Proposed,
        replicas: u64,
    ) -> Self {
        Self { inbox, copies, applied: store.state().snapshot, store, reach, proposed, replicas }
    }

    fn adopt(&self, proposal: &Proposal) -> anyhow::Result<()> {
        let head = self.inbox.chain().view().head().clone();
        if head.hash != proposal.after_hash && !proposal.hashes.contains(&head.hash) {
            ensure!(
                head.stamp.sequence > proposal.after_sequence,
                "this replica's blocks are not those that the others agreed on; start it on an empty folder"
            );
            return Ok(());
        }
        let mut blocks = std::mem::take(&mut *self.proposed.lock());
        if !blocks.iter().map(|block| &block.hash).eq(&proposal.hashes) {
            blocks = Block::decode_all(&proposal.records)?;
        }
        Ok(self.inbox.adopt(blocks)?)
    }

    /// The entries before a snapshot are deleted, so their blocks must be in the block log first.
    async fn save(&self, snapshot: Snapshot) -> io::Result<()> {
        let is_written =
            |view: &crate::view::View| view.last_written().stamp.sequence >= snapshot.head_sequence;
        self.inbox.chain().when(is_written).await;
        self.store.save_snapshot(snapshot).await
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((Some(self.applied.last_applied), members(self.replicas)))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            if let EntryPayload::Normal(proposal) = entry.payload {
                self.reach.wait_for(&proposal).await;
                self.inbox.chain().when(|view| view.has_room()).await;
                let this = self.clone();
                let apply = move || this.adopt(&proposal).map(|()| this.copies.renew(&proposal.waiting));
                spawn_blocking(apply).await?.map_err(io::Error::other)?;
            }
            let head_sequence = self.inbox.chain().view().head().stamp.sequence;
            self.applied = Snapshot { last_applied: entry.log_id, head_sequence };
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    /// Its blocks were fetched before the engine heard of it.
    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, snapshot: Snapshot) -> io::Result<()> {
        self.copies.forget_all();
        self.applied = snapshot;
        self.save(snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        Ok(Some(self.store.state().snapshot.for_engine(self.replicas)))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        self.save(self.applied).await?;
        Ok(self.applied.for_engine(self.replicas))
    }
}
