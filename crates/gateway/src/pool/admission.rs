//! Who is charged for a request, in which class it is served, and when best effort gets its turn.

use std::collections::{BTreeMap, HashMap};

use veilpay_protocol::{Address, Grantor, Handle, Request};

use super::bucket::{Bucket, Buckets, Rate};
use super::fair::FairQueue;
use super::{Answers, Entry, EntryId, Phase, PollId, RequestPool, Verdict, Way, rate_limited};
use crate::Settings;

/// What a request costs a key node beside its limbs, in limbs: the signatures and the sealing.
const REQUEST_LIMBS: u64 = 4;
const BURST_MS: u64 = 10_000;
const BEST_EFFORT_BURST_MS: u64 = 2000;
/// How long a reader is not screened after its request without a quota was shed. Screening costs the ledger
/// as much as the request is wide, and its grantor cannot be known sooner.
const COOLING_OFF_MS: u64 = 1000;

/// In the order of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A contract with a quota has lately marked every handle as awaited: a payslip.
    Awaited,
    Covered,
    BestEffort,
}

/// Those among whom work is shared equally. Anyone may read a grantor's public handles, so these have a share
/// of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share {
    account: Address,
    is_public: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Charge {
    pub class: Class,
    pub share: Share,
    pub limbs: u64,
    has_quota: bool,
}

/// Keeps one reader from using up its grantor's share. What exceeds an allowance is best effort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Allowance {
    Reader(Address),
    /// Anyone can replay a request from the ledger, and that must not use up its reader's allowance for new ones.
    Found(Address),
    /// Accounts are free, and any of them may read a public handle, so it is the handle that is limited.
    Public(Handle),
}

#[derive(Debug)]
pub struct Admission {
    settings: Settings,
    allowances: Buckets<Allowance>,
    deferred: FairQueue<Share, EntryId>,
    best_effort: Bucket,
    cooling_off_until_ms: HashMap<Address, u64>,
}

impl Admission {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            allowances: Buckets::default(),
            deferred: FairQueue::default(),
            best_effort: Bucket::default(),
            cooling_off_until_ms: HashMap::new(),
        }
    }

    pub fn cooling_off_ms(&self, reader: Address, now_ms: u64) -> Option<u64> {
        self.cooling_off_until_ms.get(&reader)?.checked_sub(now_ms).filter(|&wait_ms| wait_ms > 0)
    }

    pub fn sweep(&mut self, now_ms: u64, is_open: impl Fn(&EntryId) -> bool) {
        self.allowances.forget_full(now_ms);
        self.deferred.retain(is_open);
        self.cooling_off_until_ms.retain(|_, until_ms| *until_ms > now_ms);
    }

    fn is_within_allowance(&mut self, request: &Request, verdict: &Verdict, now_ms: u64) -> bool {
        let (handles, settings) = (request.handles.len() as u64, &self.settings);
        let (allowance, per_s, amount) = match verdict {
            Verdict { is_public: true, .. } => {
                (Allowance::Public(request.handles[0]), settings.public_handle_requests_per_s, 1)
            }
            Verdict { requested_at: Some(_), .. } => {
                (Allowance::Found(request.reader), settings.reader_handles_per_s, handles)
            }
            _ => (Allowance::Reader(request.reader), settings.reader_handles_per_s, handles),
        };
        let rate = Rate { per_s: per_s.get().into(), burst_ms: BURST_MS };
        self.allowances.take(allowance, rate, amount, now_ms).is_ok()
    }
}

impl RequestPool {
    /// Opens the request of a poll that has passed screening.
    pub(super) fn open(&mut self, poll_id: PollId, way: Way, verdict: &Verdict, now_ms: u64) {
        let (id, charge) = (self.fresh_id(), self.charge(poll_id, verdict, now_ms));
        let poll = &self.polls[&poll_id];
        let entry = Entry {
            id: poll.id,
            signed: poll.signed.clone(),
            way,
            is_forced: poll.is_forced,
            charge,
            standby: poll.standby,
            phase: Phase::Deferred,
            block: if way == Way::Direct {
                self.recent.newest_grant(&poll.signed)
            } else {
                verdict.requested_at
            },
            answers: Answers::default(),
            polls: Vec::new(),
            opened_ms: now_ms,
            asked_ms: now_ms,
            polled_ms: now_ms,
            is_done: false,
            is_served: false,
        };
        self.by_request.insert((entry.id, way), id);
        let unsettled = entry.block.filter(|&block| block > self.stats.finalized);
        self.entries.insert(id, entry);
        self.places.take(id, charge);
        match charge.class {
            Class::BestEffort => {
                self.admission.deferred.push(charge.share, id, charge.limbs);
                // Its block can be reverted while it waits for its turn.
                unsettled.into_iter().for_each(|block| self.by_block.entry(block).or_default().push(id));
            }
            Class::Awaited | Class::Covered => self.admit(id, now_ms),
        }
        self.join(poll_id, id, now_ms);
        while let Some(shed) = self.places.excess(charge.class) {
            let Entry { charge, signed, .. } = &self.entries[&shed];
            if !charge.has_quota && !charge.share.is_public {
                self.admission.cooling_off_until_ms.insert(signed.request.reader, now_ms + COOLING_OFF_MS);
            }
            self.refuse(shed, &rate_limited("too many requests of this grantor are waiting", COOLING_OFF_MS));
        }
    }

    pub(super) fn admit_deferred(&mut self, now_ms: u64) {
        let per_s = self.admission.settings.best_effort_limbs_per_s.get();
        let rate = Rate { per_s, burst_ms: BEST_EFFORT_BURST_MS };
        while let Some(&(id, limbs)) = self.admission.deferred.peek() {
            if self.entries.contains_key(&id) {
                if self.admission.best_effort.take(rate, limbs, now_ms).is_err() {
                    return;
                }
                self.admit(id, now_ms);
                self.review(id, now_ms);
            }
            self.admission.deferred.pop();
        }
    }

    fn admit(&mut self, id: EntryId, now_ms: u64) {
        let entry = &self.entries[&id];
        if entry.way == Way::Direct || entry.block.is_some() {
            self.await_finality(id, now_ms);
        } else if entry.standby > 0 {
            self.watch(id);
        } else {
            self.queue_for_ledger(id);
        }
    }

    fn charge(&mut self, poll: PollId, verdict: &Verdict, now_ms: u64) -> Charge {
        let poll = &self.polls[&poll];
        let request = &poll.signed.request;
        let mut limbs_by_account = BTreeMap::<Address, u64>::new();
        for (&handle, grantor) in request.handles.iter().zip(&verdict.grantors) {
            *limbs_by_account.entry(grantor.account).or_default() += limbs_of(handle);
        }
        // A request whose grants have since been revoked has no grantor.
        let largest = limbs_by_account.into_iter().max_by_key(|&(_, limbs)| limbs);
        let account = largest.map_or(request.reader, |(account, _)| account);
        let has_quota = verdict.grantors.iter().all(|&Grantor { has_quota, .. }| has_quota);
        // The ledger is full of old requests that anyone can replay, so no limit on each would bound their sum.
        let is_replay = verdict.requested_at.is_some() && self.recent.request(poll.id).is_none();
        let class =
            if !has_quota || is_replay || !self.admission.is_within_allowance(request, verdict, now_ms) {
                Class::BestEffort
            } else if self.recent.are_marked(&request.handles) && !verdict.is_public {
                Class::Awaited
            } else {
                Class::Covered
            };
        let limbs = REQUEST_LIMBS + request.handles.iter().copied().map(limbs_of).sum::<u64>();
        Charge { class, share: Share { account, is_public: verdict.is_public }, limbs, has_quota }
    }
}

fn limbs_of(handle: Handle) -> u64 {
    handle.limbs().into()
}
