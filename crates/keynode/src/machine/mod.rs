//! A key node's decisions, with no sockets, clock or secrets.
//!
//! ```text
//! request in a block --------------+
//!                                  v
//! direct request --> GRANTS ----> POOL --handles--> SUPPLY <-- TALLY <-- votes
//!                      ^           | ^                 |
//!           blocks, and ACCESS     | +--ciphertexts----+
//!           checks at a final one  +--> Prepare --> answer, held until the block that allows it is final
//! ```
//!
//! Times are milliseconds on any clock that never runs backward.

mod access;
mod archive;
mod bucket;
mod calls;
mod fair;
mod grants;
mod interface;
mod lane;
mod operators;
mod pool;
mod pulls;
mod release;
mod supply;
mod tally;

use std::collections::BTreeMap;

use bytes::Bytes;
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{B256, BatchId, Block, BlockId, ChainUpdate, Grantor, Handle, Network, RequestId};

pub use access::AccessCheck;
use access::AccessChecks;
use archive::Archive;
use bucket::Bucket;
pub use calls::Fetch;
pub use grants::CheckedRequest;
use grants::Grants;
pub use interface::{Action, Asker, Bounds, Stats};
use lane::{Lane, Marks, PerLane};
use pool::{Allowed, RequestPool};
pub use pool::{Job, Ticket};
use pulls::Interest;
use supply::Supply;
pub use tally::{CheckedVotes, Evidence};

/// Keeps four workers busy for a few polls. The rest stays in the pool, where a payslip can pass it.
const MAX_PREPARING_LIMBS: u64 = 4_096;
/// What the covered lane may have with the workers however many payslips wait, since an insider can make any of
/// its reads look like one. Workers take jobs in turn, so this is also its share of their time.
const RESERVED_COVERED_LIMBS: u64 = MAX_PREPARING_LIMBS / 16;
/// Votes on a handle that was granted this many blocks ago have been on the feeds, if they ever will be.
const FEED_BLOCKS: u64 = 2;

pub struct KeyNode {
    head: u64,
    /// Unix seconds, by the newest block. Expiry is held against it, so the node needs no clock of its own.
    timestamp: u64,
    finalized: BlockId,
    ledger_finalized: u64,
    pool: RequestPool,
    supply: Supply,
    archive: Archive,
    grants: Grants,
    checks: AccessChecks,
    marks: Marks,
    /// The handles that each asker may still bring into the pool.
    allowances: BTreeMap<Asker, Bucket>,
    best_effort_limbs: Bucket,
    preparing_limbs: PerLane<u64>,
    news: Vec<RequestId>,
    prepared: u64,
    reloaded: u64,
}

impl KeyNode {
    /// Starts key node `index` after the block `finalized`, which has this timestamp. It needs nothing older.
    pub fn new(network: &Network, index: usize, bounds: Bounds, finalized: BlockId, timestamp: u64) -> Self {
        Self {
            head: finalized.number,
            timestamp,
            finalized,
            ledger_finalized: finalized.number,
            pool: RequestPool::new(bounds),
            supply: Supply::new(network, index, bounds),
            archive: Archive::new(),
            grants: Grants::new(bounds.grants),
            checks: AccessChecks::new(),
            marks: Marks::new(),
            allowances: BTreeMap::new(),
            best_effort_limbs: Bucket::new(
                bounds.best_effort_limbs_per_s,
                bounds.best_effort_limbs_per_s / 8 + 1,
            ),
            preparing_limbs: PerLane::default(),
            news: Vec::new(),
            prepared: 0,
            reloaded: 0,
        }
    }

    /// Shows it a final block from just before its start, so that it can tell the payslips in the backlog.
    pub fn recall(&mut self, block: &Block) {
        self.marks.learn(block);
        self.grants.learn(block);
        self.archive.store(block);
    }

    /// Says how far the ledger itself is. This releases nothing. It only keeps a node that fell behind
    /// from preparing answers to old requests, which other nodes have most likely served.
    pub fn on_ledger_finalized(&mut self, number: u64) {
        self.ledger_finalized = number;
    }

    pub fn on_chain(&mut self, update: &ChainUpdate, now_ms: u64) {
        match update {
            ChainUpdate::Commit(block) => {
                (self.head, self.timestamp) = (block.number, block.timestamp);
                self.recall(block);
                if block.number >= self.ledger_finalized {
                    for request in block.requests().cloned() {
                        self.admit(Allowed { request, block: block.number, signature: None }, now_ms);
                    }
                }
            }
            ChainUpdate::Revert(block) => {
                assert!(block.number > self.finalized(), "the follower never reverts a finalized block");
                self.head = block.number - 1;
                self.archive.remove(block.number);
                self.grants.revert(block);
                self.pool.revert(block.number);
            }
            ChainUpdate::Finalize(block) => self.finalized = *block,
        }
    }

    /// For each request of `check`: its handles' grantors, if permanent grants alone allow it at `check.block`.
    /// A check that failed needs no reply.
    pub fn on_access(&mut self, check: &AccessCheck, verdicts: Vec<Option<Vec<Grantor>>>, now_ms: u64) {
        self.checks.on_reply(check);
        for (request, grantors) in check.requests.iter().zip(verdicts) {
            self.news.push(request.id);
            match grantors.filter(|grantors| grantors.len() == request.signed.request.handles.len()) {
                Some(grantors) => {
                    let allowed = request.allowed_at(check.block.number, grantors);
                    self.grants.confirm(&allowed);
                    if self.pool.get(allowed.key()).is_none() {
                        self.admit(allowed, now_ms);
                    }
                }
                None => self.checks.refuse(request, now_ms),
            }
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
            self.pool.supply(handle, &ciphertext);
        }
    }

    /// `block` must be the final block at its height, which a block that was read by number need not be.
    pub fn on_reloaded(&mut self, block: &Block) {
        self.reloaded += 1;
        self.archive.store(block);
    }

    pub fn on_prepared(&mut self, ticket: Ticket, answer: Answer) {
        let preparing_limbs = &mut self.preparing_limbs[ticket.lane];
        *preparing_limbs = preparing_limbs.saturating_sub(ticket.cost_limbs);
        self.prepared += 1;
        let filed = self.pool.file(ticket, answer).filter(|allowed| allowed.block <= self.finalized.number);
        self.news.extend(filed.map(|allowed| allowed.request.id));
    }

    /// What to do now. Call it every few milliseconds: what came in between is batched.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Action> {
        // Only now, so that a request which a reorganization put straight back keeps its votes.
        self.pool.take_abandoned().into_iter().for_each(|handle| self.supply.forget(handle));

        let mut actions: Vec<Action> =
            self.supply.tally.take_evidence().into_iter().map(Action::Keep).collect();
        if !self.news.is_empty() {
            actions.push(Action::Wake(std::mem::take(&mut self.news)));
        }
        self.supply.poll(now_ms, &mut actions);
        actions.extend(self.checks.poll(self.finalized, now_ms).map(Action::CheckAccess));
        actions.extend(self.archive.poll(now_ms).map(|block| Action::Reload { block }));
        for lane in Lane::ALL {
            while self.may_prepare(lane, now_ms)
                && let Some(job) = self.pool.next_job(lane)
            {
                self.preparing_limbs[lane] += job.ticket.cost_limbs;
                if lane == Lane::BestEffort {
                    self.best_effort_limbs.spend(job.ticket.cost_limbs);
                }
                actions.push(Action::Prepare(job));
            }
        }
        actions
    }

    pub fn finalized(&self) -> u64 {
        self.finalized.number
    }

    pub fn stats(&self) -> Stats {
        Stats {
            head: self.head,
            finalized: self.finalized(),
            waiting_requests: self.pool.unanswered(),
            waiting_handles: self.supply.wanted(),
            held_answers: self.pool.answered(),
            held_votes: self.supply.tally.held_votes(),
            prepared: self.prepared,
            shed: self.pool.shed(),
            reloaded: self.reloaded,
            wrong_votes: self.supply.tally.wrong_votes(),
        }
    }

    fn may_prepare(&mut self, lane: Lane, now_ms: u64) -> bool {
        let (own_limbs, awaited_limbs) = (self.preparing_limbs[lane], self.preparing_limbs[Lane::Awaited]);
        match lane {
            Lane::Awaited => own_limbs < MAX_PREPARING_LIMBS,
            Lane::Covered => {
                own_limbs < RESERVED_COVERED_LIMBS || own_limbs + awaited_limbs < MAX_PREPARING_LIMBS
            }
            Lane::BestEffort => own_limbs < MAX_PREPARING_LIMBS / 8 && self.best_effort_limbs.has_any(now_ms),
        }
    }

    fn admit(&mut self, allowed: Allowed, now_ms: u64) {
        let (key, charge) = (allowed.key(), self.marks.charge(&allowed.request));
        let interest = Interest {
            lane: charge.lane,
            account: charge.account,
            request: allowed.request.id,
            is_direct: allowed.signature.is_some(),
            is_old: allowed.block <= self.finalized() || allowed.block + FEED_BLOCKS <= self.head,
        };
        let want = |&handle: &Handle| self.supply.want(handle, interest, now_ms);
        self.pool.admit(allowed, charge, want, now_ms);
        if let Some(entry) = self.pool.get(key).filter(|_| charge.lane == Lane::Awaited) {
            self.marks.count_read(&entry.allowed.request.handles);
        }
    }
}
