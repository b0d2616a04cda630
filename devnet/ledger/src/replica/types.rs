//! What the replicas agree on, in the engine's terms.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use alloy_primitives::B256;
use bytes::Bytes;
use openraft::type_config::alias::{
    EntryOf, LeaderIdOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{EmptyNode, Membership};
use serde::{Deserialize, Serialize};

use super::copies::Waiting;
use crate::block::Block;
use crate::store::StoreError;

/// On average, and with much to spare: there is normally one entry for each block.
const MAX_ELECTIONS_AND_ENTRIES_PER_BLOCK: u64 = 1_000;

openraft::declare_raft_types!(pub Types: D = Proposal, R = (), Node = EmptyNode);

pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;

/// One entry of the log: the next block, or the blocks of a reorganization, with all that they did.
/// Followers execute nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    /// The head that the leader had. If another entry has moved it since, this one does nothing.
    pub after_hash: B256,
    pub after_sequence: u64,
    /// Of the last block.
    pub height: u64,
    pub hashes: Vec<B256>,
    pub records: Vec<Bytes>,
    pub waiting: Waiting,
}

impl Proposal {
    pub fn new(after: &Block, blocks: &[Arc<Block>], waiting: Waiting) -> Result<Self, StoreError> {
        Ok(Self {
            after_hash: after.hash,
            after_sequence: after.stamp.sequence,
            height: blocks.last().map_or(0, |block| block.number()),
            hashes: blocks.iter().map(|block| block.hash).collect(),
            records: blocks.iter().map(|block| block.encode()).collect::<Result<_, _>>()?,
            waiting,
        })
    }
}

/// Names a block that was committed. A sequence alone does not, since a proposal that failed may have had it too.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub sequence: u64,
    pub hash: B256,
}

impl Mark {
    pub fn of(block: &Block) -> Self {
        Self { sequence: block.stamp.sequence, hash: block.hash }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} blocks after {}", self.hashes.len(), self.after_hash)
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The block log already holds all that a snapshot would, so a snapshot only says how far it must reach.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub last_applied: LogId,
    pub head_sequence: u64,
}

impl Snapshot {
    /// Every replica begins here, already knowing the members, so none has a special first start.
    pub fn genesis() -> Self {
        Self::starting_after(0)
    }

    /// Where a log begins that has only the chain to go by. Its term and index are beyond any that an earlier log
    /// had reached by that block, so that an old copy of that log is just a shorter one.
    pub fn starting_after(head_sequence: u64) -> Self {
        let beyond = head_sequence * MAX_ELECTIONS_AND_ENTRIES_PER_BLOCK;
        let last_applied = LogId::new(LeaderIdOf::<Types> { term: beyond, node_id: 0 }, beyond);
        Self { last_applied, head_sequence }
    }

    pub fn for_engine(self, replicas: u64) -> SnapshotOf<Types, Self> {
        let meta = SnapshotMetaOf::<Types> {
            last_log_id: Some(self.last_applied),
            last_membership: members(replicas),
        };
        SnapshotOf::<Types, Self> { meta, snapshot: self }
    }
}

/// The seats never change. A replica is replaced by starting another in its seat.
pub fn members(replicas: u64) -> StoredMembershipOf<Types> {
    let seats: BTreeSet<u64> = (0..replicas).collect();
    let membership = Membership::new_with_defaults(vec![seats.clone()], seats);
    StoredMembershipOf::<Types>::new(Some(Snapshot::genesis().last_applied), membership)
}
