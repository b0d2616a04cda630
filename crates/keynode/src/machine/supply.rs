//! Gets the accepted ciphertext of every handle that a request waits on: first its digest, then its bytes.
//!
//! Votes normally come by themselves, on the operators' feeds. What a feed missed is pulled, and where no
//! quorum is left, a checkpoint proof takes its place. Nothing here depends on any one reply arriving.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroUsize;

use bytes::Bytes;
use lru::LruCache;
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, BatchId, Digest, Handle, Network};

use super::calls::{Fetch, Questions, Served, Sources, ask};
use super::lane::Lane;
use super::operators::Operators;
use super::pulls::{Interest, Pulls};
use super::tally::{Backing, CheckedVotes, Counted, Tally};
use super::{Action, Bounds};

const FIRST_PULL_MS: u64 = 1_000;
const MAX_PULL_GAP_MS: u64 = 4_000;
/// How long operators have to deliver bytes before twice as many others are asked as well.
const HEDGE_MS: u64 = 200;
const DEMAND_GAP_MS: u64 = 250;
/// Demand is repeated once in so many rounds, for operators that missed it or have restarted.
const DEMAND_ROUNDS: usize = 4;
const MAX_PROOFS_PER_CALL: usize = 1_024;
const MAX_PROOF_DEPTH: usize = 32;

struct Want {
    /// The most urgent of those who asked.
    interest: Interest,
    due_ms: u64,
    stage: Stage,
}

enum Stage {
    /// `voters` is how many had voted at the last round.
    Digest {
        round: usize,
        voters: usize,
    },
    Bytes {
        accepted: Backing,
        tried: Operators,
    },
}

pub struct Supply {
    everyone: Operators,
    /// How many operators may lie.
    tolerated: usize,
    pub tally: Tally,
    wants: HashMap<Handle, Want>,
    timers: BTreeSet<(u64, Handle)>,
    pulls: Pulls,
    demand: Vec<Handle>,
    next_demand_ms: u64,
    for_votes: Vec<Questions>,
    for_proofs: Vec<Questions>,
    sources: Sources,
    ciphertexts: LruCache<Handle, Bytes>,
}

impl Supply {
    pub fn new(network: &Network, key_node: usize, bounds: Bounds) -> Self {
        let operators = network.operators.len();
        let questions = || (0..operators).map(|_| Questions::default()).collect();
        Self {
            everyone: Operators::all(operators),
            tolerated: operators - network.operator_quorum,
            tally: Tally::new(network, bounds),
            wants: HashMap::new(),
            timers: BTreeSet::new(),
            pulls: Pulls::new(),
            demand: Vec::new(),
            next_demand_ms: 0,
            for_votes: questions(),
            for_proofs: questions(),
            sources: Sources::new(operators, key_node),
            ciphertexts: LruCache::new(NonZeroUsize::new(bounds.ciphertexts).unwrap_or(NonZeroUsize::MIN)),
        }
    }

    /// Gives the handle's accepted ciphertext, or else starts looking for it.
    pub fn want(&mut self, handle: Handle, interest: Interest, now_ms: u64) -> Option<Bytes> {
        if let Some(ciphertext) = self.ciphertexts.get(&handle) {
            return Some(ciphertext.clone());
        }
        // A handle in a backlog is asked about afresh only for a reader who adds something.
        let urgency = |interest: Interest| (Reverse(interest.lane), interest.is_direct);
        let accepted = match self.wants.get(&handle) {
            Some(Want { stage: Stage::Bytes { .. }, .. }) => return None,
            Some(want) if urgency(interest) <= urgency(want.interest) => return None,
            Some(_) => None,
            None => self.tally.open(handle),
        };
        // In a rush, each second until operators hear of a payslip is a second that they spend on something else.
        if accepted.is_none() && interest.is_direct && interest.lane == Lane::Awaited {
            self.demand.push(handle);
        }
        let (due_ms, stage) = match accepted {
            Some(accepted) => (now_ms, Stage::Bytes { accepted, tried: Operators::default() }),
            None if interest.is_old => (now_ms, Stage::Digest { round: 0, voters: 0 }),
            None => (now_ms + FIRST_PULL_MS, Stage::Digest { round: 0, voters: 0 }),
        };
        self.set(handle, Want { interest, due_ms, stage });
        None
    }

    pub fn forget(&mut self, handle: Handle) {
        self.tally.close(handle);
        self.unset(handle);
    }

    pub fn wanted(&self) -> usize {
        self.wants.len()
    }

    pub fn on_votes(&mut self, votes: &CheckedVotes, were_pulled: bool, now_ms: u64) {
        if were_pulled {
            self.for_votes[votes.operator()].on_reply(now_ms);
        }
        for counted in self.tally.count(votes) {
            match counted {
                Counted::Accepted(handle, accepted) => self.want_bytes(handle, accepted, now_ms),
                // If one feed missed this handle, the others probably did too.
                Counted::NewVoter(handle) if were_pulled => self.pull(handle),
                Counted::NewVoter(_) => {}
            }
        }
    }

    pub fn on_proofs(
        &mut self,
        operator: usize,
        proofs: &[(Handle, InclusionProof)],
        roots: &BTreeMap<BatchId, B256>,
        now_ms: u64,
    ) {
        let mut all_held = true;
        for &(handle, ref proof) in proofs {
            let holds =
                proof.path.len() <= MAX_PROOF_DEPTH && roots.get(&proof.batch) == Some(&proof.root(handle));
            all_held &= holds;
            if holds && let Some(accepted) = self.tally.accept(handle, proof.digest) {
                self.want_bytes(
                    handle,
                    Backing { voters: accepted.voters.with(operator), ..accepted },
                    now_ms,
                );
            }
        }
        // Proofs cost reads of the ledger, so whoever sends useless ones is asked as rarely as if it were silent.
        if all_held {
            self.for_proofs[operator].on_reply(now_ms);
        }
    }

    /// Returns the ciphertexts that were still wanted and match their accepted digests.
    pub fn on_ciphertexts(
        &mut self,
        fetch: &Fetch,
        reply: Vec<Option<Bytes>>,
        now_ms: u64,
    ) -> Vec<(Handle, Bytes)> {
        let (mut served, mut arrived, mut reply) = (Served::Fully, Vec::new(), reply.into_iter());
        for &handle in &fetch.handles {
            let Some(bytes) = reply.next().flatten() else {
                served = served.max(Served::Partly);
                continue;
            };
            let Some(Want { stage: Stage::Bytes { accepted, .. }, .. }) = self.wants.get(&handle) else {
                continue;
            };
            if Digest::of(&bytes) == accepted.digest {
                self.forget(handle);
                self.ciphertexts.put(handle, bytes.clone());
                arrived.push((handle, bytes));
            } else {
                served = Served::Wrongly;
            }
        }
        self.sources.on_reply(fetch, served, now_ms);
        arrived
    }

    pub fn poll(&mut self, now_ms: u64, actions: &mut Vec<Action>) {
        let idle = self.sources.idle(now_ms);
        let mut fetches = vec![Vec::new(); self.everyone.len()];
        while let Some(&(due_ms, handle)) = self.timers.first().filter(|&&(due_ms, _)| due_ms <= now_ms) {
            self.timers.remove(&(due_ms, handle));
            match self.wants[&handle] {
                Want { stage: Stage::Digest { round, .. }, interest, .. } => {
                    self.pulls.push(handle, interest, round)
                }
                Want { stage: Stage::Bytes { accepted, tried }, interest, .. } => {
                    // Voters first; then anyone, since the voters may have gone since; then all over again.
                    let can_serve =
                        |&operator: &usize| !tried.contains(operator) && fetches[operator].len() < MAX_ASK;
                    let those = |did_vote| {
                        idle.iter().copied().filter(move |&i| accepted.voters.contains(i) == did_vote)
                    };
                    let sources = those(true).chain(those(false)).filter(can_serve).take(tried.len() + 1);
                    let sources = sources.fold(Operators::default(), Operators::with);
                    sources.iter().for_each(|operator| fetches[operator].push(handle));
                    let tried = if sources.is_empty() { sources } else { tried.union(sources) };
                    let stage = Stage::Bytes { accepted, tried };
                    self.set(handle, Want { interest, due_ms: now_ms + HEDGE_MS, stage });
                }
            }
        }
        self.pulls.take(now_ms).into_iter().for_each(|handle| self.chase_digest(handle, now_ms));
        if now_ms >= self.next_demand_ms && !self.demand.is_empty() {
            self.next_demand_ms = now_ms + DEMAND_GAP_MS;
            let mut demand = std::mem::take(&mut self.demand);
            demand.retain(|&handle| self.tally.ballot(handle).is_some());
            actions.extend(demand.chunks(MAX_ASK).map(|handles| Action::Demand(handles.to_vec())));
        }
        for (operator, handles) in fetches.into_iter().enumerate() {
            if !handles.is_empty() {
                actions.push(Action::Fetch(self.sources.send(operator, handles, now_ms)));
            }
            let is_open = |handle| self.tally.ballot(handle).is_some();
            if let Some(handles) = self.for_votes[operator].next_call(MAX_ASK, is_open, now_ms) {
                actions.push(Action::AskVotes { operator, handles });
            }
            if let Some(handles) = self.for_proofs[operator].next_call(MAX_PROOFS_PER_CALL, is_open, now_ms) {
                actions.push(Action::AskProofs { operator, handles });
            }
        }
    }

    /// Asks at once for every missing vote, because the feeds have passed this handle by.
    fn pull(&mut self, handle: Handle) {
        if let Some(ballot) = self.tally.ballot(handle) {
            ask(&mut self.for_votes, self.everyone.except(ballot.voters()), handle);
        }
    }

    fn chase_digest(&mut self, handle: Handle, now_ms: u64) {
        let Want { interest, stage: Stage::Digest { round, voters: voters_before }, .. } =
            self.wants[&handle]
        else {
            return;
        };
        let ballot = self.tally.ballot(handle);
        let (voters, leaders) = ballot.map(|ballot| (ballot.voters(), ballot.leaders())).unwrap_or_default();
        let (missing, turn) = (self.everyone.except(leaders), usize::from(handle.0[0]) + round);
        // Until an honest operator is sure to have the handle, it is most likely in a backlog. Asking
        // everyone about all of a backlog would add to it, so two are asked, in turn.
        let is_computed = leaders.len() > self.tolerated;
        let may_be_off_the_feeds = round == 0 && (interest.is_old || interest.is_direct);
        ask(
            &mut self.for_votes,
            if is_computed || may_be_off_the_feeds { missing } else { missing.pair(turn) },
            handle,
        );
        // An old handle is most likely computed, so it is demanded only if the first pull fails.
        if interest.is_direct
            && interest.lane != Lane::BestEffort
            && round % DEMAND_ROUNDS == usize::from(interest.is_old)
        {
            self.demand.push(handle);
        }
        if round > 0 && voters.len() == voters_before {
            // Without a quorum the leaders may all be liars, so those who disagree are asked as well.
            ask(&mut self.for_proofs, leaders.pair(turn).union(voters.except(leaders).pair(turn)), handle);
        }
        let gap_ms = (FIRST_PULL_MS * (round as u64 + 1)).min(MAX_PULL_GAP_MS);
        let stage = Stage::Digest { round: round + 1, voters: voters.len() };
        self.set(handle, Want { interest, due_ms: now_ms + gap_ms, stage });
    }

    fn want_bytes(&mut self, handle: Handle, accepted: Backing, now_ms: u64) {
        let stage = Stage::Bytes { accepted, tried: Operators::default() };
        self.set(handle, Want { interest: self.wants[&handle].interest, due_ms: now_ms, stage });
    }

    fn set(&mut self, handle: Handle, want: Want) {
        self.unset(handle);
        self.timers.insert((want.due_ms, handle));
        self.wants.insert(handle, want);
    }

    fn unset(&mut self, handle: Handle) {
        let Some(Want { interest, due_ms, stage }) = self.wants.remove(&handle) else { return };
        if !self.timers.remove(&(due_ms, handle))
            && let Stage::Digest { round, .. } = stage
        {
            self.pulls.remove(handle, interest, round);
        }
    }
}
