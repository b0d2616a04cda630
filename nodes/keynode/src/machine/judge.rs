//! Holds a batch against the final chain. A read is allowed nowhere else.
//!
//! It learns from a block only once that is final, so it never has to forget anything. What final blocks allow, they allow
//! for good: a node that lags, is rewound or is cut off can only be late.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use veilpay_protocol::shares::{Refused, Warrant};
use veilpay_protocol::{B256, BatchId, Block, BlockId, ChainUpdate, Grantor, RequestId};
use veilpay_reads::{Generations, LedgerIndex, Question, Roots};

use super::checker::{Access, CheckedBatch, CheckedRead, Proof};
use super::recent::RecentBlocks;
use super::{Bounds, Tally};

/// Callers can fill these caches at no cost to themselves.
const MAX_LOOKED_UP: u64 = 1 << 18;

/// What a batch needs from the ledger's state.
#[derive(Debug, Default)]
pub struct LookUp {
    /// The node's newest final block. Any later final block may answer too.
    pub block: BlockId,
    pub reads: Vec<Question>,
    /// The checkpoints whose roots are needed.
    pub batches: BTreeSet<BatchId>,
    /// The heights of the blocks that permits name.
    pub named: BTreeSet<u64>,
}

/// The ledger's answer to a [`LookUp`].
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The final block that answered.
    pub block: u64,
    /// For each direct read, its handles' grantors if permanent grants alone allow it.
    pub grantors: Vec<Option<Vec<Grantor>>>,
    /// For each request, whether its values are public, if a block has taken it.
    pub taken: Vec<Option<bool>>,
    pub roots: BTreeMap<BatchId, B256>,
    /// The ledger's blocks at those heights, with their timestamps.
    pub named: Vec<(BlockId, u64)>,
}

#[derive(Debug)]
pub struct Judge {
    finalized: BlockId,
    /// Of that block, in Unix seconds.
    timestamp: u64,
    unfinal: VecDeque<Arc<Block>>,
    index: LedgerIndex,
    /// What callers have had looked up is kept apart, or they could push out what is new.
    looked_up: LedgerIndex,
    /// The same for requests, with whether they are public.
    taken: Generations<RequestId, bool>,
    /// The newest final block that has answered for either.
    looked_up_at: u64,
    roots: Roots,
    recent: RecentBlocks,
}

impl Judge {
    /// Starts after the block `finalized`, which has this timestamp. It needs nothing older.
    pub fn new(bounds: Bounds, finalized: BlockId, timestamp: u64) -> Self {
        let looked_up = bounds.grants.min(MAX_LOOKED_UP);
        let mut recent = RecentBlocks::default();
        recent.learn(finalized, timestamp);
        Self {
            finalized,
            timestamp,
            unfinal: VecDeque::new(),
            index: LedgerIndex::new(bounds.grants, 0),
            looked_up: LedgerIndex::new(looked_up, 0),
            taken: Generations::new(looked_up as usize / 4),
            looked_up_at: 0,
            roots: Roots::default(),
            recent,
        }
    }

    pub fn on_chain(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => {
                self.roots.learn(block);
                self.recent.learn(block.id(), block.timestamp);
                self.unfinal.push_back(block.clone());
            }
            ChainUpdate::Revert(block) => {
                assert!(block.number > self.finalized(), "the follower never reverts a finalized block");
                self.unfinal.pop_back();
            }
            ChainUpdate::Finalize(id) => {
                self.finalized = *id;
                while let Some(block) = self.unfinal.pop_front_if(|block| block.number <= id.number) {
                    self.timestamp = block.timestamp;
                    self.index.learn(&block);
                }
                self.recent.pass_time(self.timestamp);
            }
        }
    }

    pub fn finalized(&self) -> u64 {
        self.finalized.number
    }

    pub fn head(&self) -> u64 {
        self.unfinal.back().map_or(self.finalized(), |block| block.number)
    }

    /// Settles what it can from memory, and says what else must be asked. `clock` is the node's, in Unix seconds.
    pub fn examine(&mut self, batch: &mut CheckedBatch, tally: &Tally, clock: u64) -> Option<LookUp> {
        batch.judged_at = self.looked_up_at;
        let mut look_up = LookUp { block: self.finalized, ..LookUp::default() };
        for read in &mut batch.reads {
            self.check_proof(&mut read.proof, tally);
            self.check_access(read);
            let named = self.check_permit(read, clock);
            if matches!(read.access, Access::Refused(_)) || matches!(read.proof, Proof::Fails(_)) {
                continue;
            }
            look_up.named.extend(named);
            look_up.batches.extend(unknown_batches(&read.proof));
            look_up.reads.extend(match (&read.access, &read.job.ask.warrant) {
                (Access::IfGranted(..), Warrant::Permit { permit, read }) => {
                    Some(Question::direct(&permit.permit, read))
                }
                (Access::IfTaken, Warrant::Ledger(request)) => {
                    Some(Question::on_ledger(read.job.id, request))
                }
                _ => None,
            });
        }
        for (_, proof) in &mut batch.accusations {
            self.check_proof(proof, tally);
            look_up.batches.extend(unknown_batches(proof));
        }
        (!look_up.reads.is_empty() || !look_up.batches.is_empty() || !look_up.named.is_empty())
            .then_some(look_up)
    }

    /// Settles the rest. `findings` must answer `look_up`, which must be this batch's.
    pub fn conclude(&mut self, batch: &mut CheckedBatch, look_up: &LookUp, findings: Findings, clock: u64) {
        let Findings { block, grantors, taken, roots, named } = findings;
        self.looked_up_at = self.looked_up_at.max(block);
        batch.judged_at = self.looked_up_at;
        let (mut grantors, mut taken) = (grantors.into_iter(), taken.into_iter());
        let lacking =
            if look_up.block.number < batch.block { Refused::NotFinal } else { Refused::NotAllowed };
        let asked = batch.reads.iter_mut().filter(|read| !matches!(read.proof, Proof::Fails(_)));
        for CheckedRead { job, access, .. } in asked {
            let handles = job.ask.warrant.handles();
            *access = match access {
                Access::IfGranted(_) => {
                    match grantors
                        .next()
                        .flatten()
                        .filter(|it| it.len() == handles.len())
                        .zip(job.ask.warrant.permit())
                    {
                        Some((grantors, signed)) => {
                            self.looked_up.confirm(signed.permit.account, handles, &grantors, block);
                            Access::Allowed { is_public: false }
                        }
                        None => Access::Refused(lacking),
                    }
                }
                Access::IfTaken => taken.next().flatten().map_or(Access::Refused(lacking), |is_public| {
                    Access::Allowed { is_public: *self.taken.insert(job.id, is_public) }
                }),
                Access::Allowed { .. } | Access::Refused(_) => continue,
            };
        }
        named.into_iter().for_each(|(block, timestamp)| self.recent.learn(block, timestamp));
        self.recent.pass_time(self.timestamp);
        for read in batch.reads.iter_mut().filter(|read| !matches!(read.proof, Proof::Fails(_))) {
            if self.check_permit(read, clock).is_some() {
                read.access = Access::Refused(Refused::Outdated);
            }
        }
        self.roots.extend(&roots);
        for proof in batch.proofs() {
            if let Proof::IfRecorded(claimed) = proof {
                *proof = Proof::accepted(claimed.iter().all(|(batch, root)| roots.get(batch) == Some(root)));
            }
        }
    }

    /// Gives the height of the block that its permit names, if the ledger has to be asked for that.
    fn check_permit(&self, read: &mut CheckedRead, clock: u64) -> Option<u64> {
        let permit =
            read.job.ask.warrant.permit().filter(|_| !matches!(read.access, Access::Refused(_)))?.permit;
        // No block may come to say that a permit has expired, and a clock that is slow must not keep one alive.
        let time = self.timestamp.max(clock);
        // The ledger may have answered from a later final block than the node's own.
        let answered =
            self.unfinal.iter().find(|block| block.number == self.looked_up_at).map(|it| it.timestamp);
        let granted_by =
            answered.unwrap_or(if self.looked_up_at > self.head() { time } else { self.timestamp });
        match self.recent.has(permit.block(), granted_by) {
            _ if !permit.is_current(time) => read.access = Access::Refused(Refused::NotAllowed),
            Some(false) => read.access = Access::Refused(Refused::Outdated),
            Some(true) => read.is_undated = false,
            None => return Some(permit.block_number),
        }
        None
    }

    fn check_access(&mut self, CheckedRead { job, access, .. }: &mut CheckedRead) {
        let known = match access {
            Access::IfGranted(keys) => {
                let granted = self.index.granted(keys).or_else(|| self.looked_up.granted(keys));
                granted.map(|_| Access::Allowed { is_public: false })
            }
            Access::IfTaken => {
                let recent = self.index.requested(job.id).map(|allowed| allowed.request.is_public);
                recent
                    .or_else(|| self.taken.get(&job.id).copied())
                    .map(|is_public| Access::Allowed { is_public })
            }
            Access::Allowed { .. } | Access::Refused(_) => None,
        };
        known.into_iter().for_each(|known| *access = known);
    }

    /// Of a proof's roots, only those that are not known remain.
    fn check_proof(&self, proof: &mut Proof, tally: &Tally) {
        match proof {
            Proof::IfListed(votes) => {
                *proof = Proof::accepted(
                    votes.iter().all(|vote| tally.accepted(vote.handle) == Some(vote.digest)),
                );
            }
            Proof::IfRecorded(claimed) => {
                claimed.retain(|&(batch, root)| self.roots.get(batch) != Some(root));
                if claimed.is_empty() || claimed.iter().any(|&(batch, _)| self.roots.get(batch).is_some()) {
                    *proof = Proof::accepted(claimed.is_empty());
                }
            }
            Proof::IfSigned(_) | Proof::Holds | Proof::Fails(_) => {}
        }
    }
}

fn unknown_batches(proof: &Proof) -> impl Iterator<Item = BatchId> {
    let claimed = if let Proof::IfRecorded(claimed) = proof { &claimed[..] } else { &[] };
    claimed.iter().map(|&(batch, _)| batch)
}
