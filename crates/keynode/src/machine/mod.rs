//! A key node's decisions, with no sockets, clock or secrets.
//!
//! ```text
//! block --> DESK --handles--> SUPPLY <-- TALLY <-- votes
//!            | ^                 |
//!            | +--ciphertexts----+
//!            +--> Prepare --> answer, held until its request is final
//! ```
//!
//! Times are milliseconds on any clock that never runs backward.

mod archive;
mod calls;
mod desk;
mod operators;
mod supply;
mod tally;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::wire::{Answer, ClaimRefusal, ShareState};
use veilpay_protocol::{B256, BatchId, Block, ChainUpdate, Handle, Network, RequestId, Requested};

use archive::{Archive, Lookup};
pub use calls::Fetch;
use desk::Desk;
pub use desk::Job;
use supply::Supply;
pub use tally::{CheckedVotes, Evidence};

/// Enough to keep the workers busy between polls. The rest stay on the desk, where a revert removes them.
const MAX_PREPARING: usize = 512;

/// Limits on memory, and the `[keynode]` table of `node.toml`. Reaching one costs time, never an answer.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    /// Handles named by requests that have no answer yet.
    pub waiting_handles: usize,
    /// Handles named by the answers that are kept.
    pub answered_handles: usize,
    /// Accepted ciphertexts, and the work done on each, kept for further requests.
    pub ciphertexts: usize,
    /// Each operator's newest votes, kept for requests that are yet to be seen and as evidence.
    pub votes_per_operator: usize,
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            waiting_handles: 1 << 18,
            answered_handles: 1 << 16,
            ciphertexts: 1 << 16,
            votes_per_operator: 1 << 13,
        }
    }
}

/// What the shell should do. Only `Prepare` must be answered: any call that fails is made again in time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Reply to [`KeyNode::on_pulled_votes`].
    AskVotes {
        operator: usize,
        handles: Vec<Handle>,
    },
    /// Reply to [`KeyNode::on_proofs`], with the roots that the ledger has for the proofs' batches.
    AskProofs {
        operator: usize,
        handles: Vec<Handle>,
    },
    /// Reply to [`KeyNode::on_ciphertexts`].
    Fetch(Fetch),
    /// Read this finalized block, for [`KeyNode::on_reloaded`].
    Reload {
        block: u64,
    },
    /// Seal an answer, for [`KeyNode::on_prepared`] and for nobody else: its request may not be final.
    Prepare(Job),
    Keep(Evidence),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub head: u64,
    pub finalized: u64,
    pub waiting_requests: usize,
    pub waiting_handles: usize,
    pub held_answers: usize,
    pub held_votes: usize,
    /// Answers made since the start.
    pub prepared: u64,
    /// Blocks read again since the start.
    pub reloaded: u64,
    /// Each operator's votes against an accepted digest since the start.
    pub wrong_votes: Vec<u64>,
}

pub struct KeyNode {
    head: u64,
    finalized: u64,
    ledger_finalized: u64,
    desk: Desk,
    supply: Supply,
    archive: Archive,
    preparing: usize,
    prepared: u64,
    reloaded: u64,
}

impl KeyNode {
    /// Starts key node `index` after the block `finalized`. It needs nothing from before that.
    pub fn new(network: &Network, index: usize, bounds: Bounds, finalized: u64) -> Self {
        Self {
            head: finalized,
            finalized,
            ledger_finalized: finalized,
            desk: Desk::new(bounds),
            supply: Supply::new(network, index, bounds),
            archive: Archive::new(),
            preparing: 0,
            prepared: 0,
            reloaded: 0,
        }
    }

    /// Says how far the ledger itself is. This releases nothing. It only keeps a node that fell behind
    /// from preparing answers to old requests, which other nodes have most likely served.
    pub fn on_ledger_finalized(&mut self, number: u64) {
        self.ledger_finalized = number;
    }

    pub fn on_chain(&mut self, update: &ChainUpdate, now_ms: u64) {
        match update {
            ChainUpdate::Commit(block) => {
                self.head = block.number;
                if block.number < self.ledger_finalized {
                    self.archive.store(block);
                } else {
                    block.requests().for_each(|request| self.admit(request, block.number, now_ms));
                }
            }
            ChainUpdate::Revert(block) => {
                assert!(block.number > self.finalized, "the follower never reverts a finalized block");
                self.head = block.number - 1;
                self.archive.remove(block.number);
                block.requests().for_each(|request| self.desk.remove(request.id));
            }
            ChainUpdate::Finalize(block) => self.finalized = block.number,
        }
    }

    /// Votes from an operator's feed.
    pub fn on_votes(&mut self, votes: &CheckedVotes, now_ms: u64) {
        self.supply.on_votes(votes, false, now_ms);
    }

    pub fn on_pulled_votes(&mut self, votes: &CheckedVotes, now_ms: u64) {
        self.supply.on_votes(votes, true, now_ms);
    }

    /// `roots` must come from the ledger.
    pub fn on_proofs(
        &mut self,
        operator: usize,
        proofs: &[(Handle, InclusionProof)],
        roots: &BTreeMap<BatchId, B256>,
        now_ms: u64,
    ) {
        self.supply.on_proofs(operator, proofs, roots, now_ms);
    }

    pub fn on_ciphertexts(&mut self, fetch: &Fetch, reply: Vec<Option<Bytes>>, now_ms: u64) {
        for (handle, ciphertext) in self.supply.on_ciphertexts(fetch, reply, now_ms) {
            self.desk.supply(handle, &ciphertext);
        }
    }

    /// `block` must be the final block at its height, which a block that was read by number need not be.
    pub fn on_reloaded(&mut self, block: &Block) {
        self.reloaded += 1;
        self.archive.store(block);
    }

    /// Returns whether the answer can be released at once.
    pub fn on_prepared(&mut self, id: RequestId, answer: Answer) -> bool {
        self.preparing = self.preparing.saturating_sub(1);
        self.prepared += 1;
        self.desk.file(id, answer).is_some_and(|block| block <= self.finalized)
    }

    /// What to do now. Call it every few milliseconds: what came in between is batched.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Action> {
        // Only now, so that a request which a reorganization put straight back keeps its votes.
        self.desk.take_abandoned().into_iter().for_each(|handle| self.supply.forget(handle));

        let mut actions: Vec<Action> =
            self.supply.tally.take_evidence().into_iter().map(Action::Keep).collect();
        self.supply.poll(now_ms, &mut actions);
        actions.extend(self.archive.poll(now_ms).map(|block| Action::Reload { block }));
        while self.preparing < MAX_PREPARING
            && let Some(job) = self.desk.next_job()
        {
            self.preparing += 1;
            actions.push(Action::Prepare(job));
        }
        actions
    }

    /// The only way out for an answer. `block` is the asker's word on where to find a request that is not
    /// held; whether a request is final never depends on it.
    pub fn ask(&mut self, id: RequestId, block: u64, now_ms: u64) -> ShareState {
        match self.desk.get(id) {
            Some(entry) if entry.block > self.finalized => ShareState::NotFinal,
            Some(entry) => entry.answer.clone().map_or(ShareState::Computing, ShareState::Ready),
            None if block > self.finalized => ShareState::NotFinal,
            None => match self.archive.find(id, block) {
                Lookup::Absent => ShareState::Unknown,
                Lookup::Later => ShareState::Computing,
                Lookup::Found(request) if !self.desk.has_room_for(request, now_ms) => ShareState::Computing,
                Lookup::Found(request) => {
                    let request = request.clone();
                    self.admit(&request, block, now_ms);
                    request.handles.iter().for_each(|&handle| self.supply.pull(handle));
                    ShareState::Computing
                }
            },
        }
    }

    /// What a claim must be tested against, if its request is final and public.
    pub fn claimable(&mut self, id: RequestId, block: u64, now_ms: u64) -> Result<Job, ClaimRefusal> {
        match (self.ask(id, block, now_ms), self.desk.get(id)) {
            (_, Some(entry)) if !entry.request.is_public && entry.block <= self.finalized => {
                Err(ClaimRefusal::NotPublic)
            }
            (ShareState::Ready(answer), Some(entry)) => Ok(Job {
                request: entry.request.clone(),
                block: entry.block,
                ciphertexts: answer.ciphertexts,
            }),
            _ => Err(ClaimRefusal::NotReady),
        }
    }

    pub fn finalized(&self) -> u64 {
        self.finalized
    }

    pub fn stats(&self) -> Stats {
        Stats {
            head: self.head,
            finalized: self.finalized,
            waiting_requests: self.desk.unanswered(),
            waiting_handles: self.supply.wanted(),
            held_answers: self.desk.answered(),
            held_votes: self.supply.tally.held_votes(),
            prepared: self.prepared,
            reloaded: self.reloaded,
            wrong_votes: self.supply.tally.wrong_votes(),
        }
    }

    fn admit(&mut self, request: &Requested, block: u64, now_ms: u64) {
        let at_hand = request.handles.iter().map(|&handle| self.supply.want(handle, now_ms)).collect();
        self.desk.admit(request, block, at_hand, now_ms);
    }
}
