//! From a call's arrival until it is known whether the request is allowed, and which way it goes.
//!
//! A call's lists of grants and its choice of way are not signed, so a bad gateway can bring a reader's request
//! here with others. Each call is therefore screened by itself, and joins an open request only on its own merits.

use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Grantor, RequestId, SignedRequest};

use super::unscreened::Unscreened;
use super::{Action, EntryId, PollId, RequestPool, Way, rate_limited};

/// Keeps one screening within what public endpoints allow.
const MAX_SCREENED_REQUESTS: usize = 256;
const MAX_SCREENED_HANDLES: u64 = 1024;
/// Checking one handle costs the ledger about as much as hashing this many of a grant's list.
const LISTED_PER_HANDLE: usize = 16;
const MAX_SCREENINGS: usize = 8;
/// A lone request is screened at once. Those that follow it within this time share a call.
const PACE_MS: u64 = 10;
const RETRY_MS: u64 = 200;
/// How long verdicts wait for the block at which they were given, since only its events tell a payslip.
const BLOCK_WAIT_MS: u64 = 300;

#[derive(Debug)]
pub struct Screening {
    pub requests: Vec<(RequestId, Arc<SignedRequest>)>,
    /// For each request, whether its caller chose the ledger.
    pub are_forced: Vec<bool>,
    polls: Vec<PollId>,
}

/// What the ledger's state at `block`, its head, says of each request of a [`Screening`].
#[derive(Clone, Debug)]
pub struct Verdicts {
    pub block: u64,
    pub verdicts: Vec<Verdict>,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub is_allowed: bool,
    /// Allowed by permanent grants alone.
    pub is_permanent: bool,
    pub is_public: bool,
    /// One for each handle, if the request is allowed.
    pub grantors: Vec<Grantor>,
    /// It need not be looked up for a request that goes the direct way.
    pub requested_at: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Screener {
    queue: Unscreened,
    under_way: usize,
    next_ms: u64,
    /// Verdicts from a block that has not come yet, and until when they wait for it.
    early: Vec<(u64, Screening, Verdicts)>,
}

impl Screener {
    pub fn sweep(&mut self, is_open: impl Fn(&PollId) -> bool) {
        self.queue.retain(is_open);
    }
}

impl RequestPool {
    /// `None` if the ledger gave no answer.
    pub fn on_screened(&mut self, screening: Screening, verdicts: Option<Verdicts>, now_ms: u64) {
        self.screener.under_way -= 1;
        match verdicts.filter(|given| given.verdicts.len() == screening.polls.len()) {
            Some(verdicts) => self.screener.early.push((now_ms + BLOCK_WAIT_MS, screening, verdicts)),
            None => {
                self.screener.next_ms = now_ms + RETRY_MS;
                screening.polls.into_iter().for_each(|poll| self.arrive(poll, now_ms));
            }
        }
        self.apply_verdicts(now_ms);
    }

    pub(super) fn arrive(&mut self, poll_id: PollId, now_ms: u64) {
        let Some(poll) = self.polls.get_mut(&poll_id) else { return };
        poll.entry = None;
        // Only the ledger can still allow an expired request, by having taken it in time.
        poll.is_forced |= poll.signed.request.expiry < self.head_timestamp;
        let (reader, id) = (poll.signed.request.reader, poll.id);
        let listed: usize = poll.signed.request.grants.iter().map(Vec::len).sum();
        let handles = poll.signed.request.handles.len() + listed.div_ceil(LISTED_PER_HANDLE);
        if self.take_shortcut(poll_id, now_ms) {
            return;
        }
        if let Some(wait_ms) = self.admission.cooling_off_ms(reader, now_ms) {
            self.refuse_poll(poll_id, rate_limited("too many requests without a quota are waiting", wait_ms));
        } else if let Some(shed) = self.screener.queue.push(reader, id, poll_id, handles as u64) {
            self.refuse_poll(shed, rate_limited("too many requests are waiting to be checked", 500));
        }
    }

    /// Settles a call without the ledger, if its request is open or recent blocks say enough.
    fn take_shortcut(&mut self, poll_id: PollId, now_ms: u64) -> bool {
        let poll = &self.polls[&poll_id];
        let open_on = |way| self.by_request.get(&(poll.id, way)).copied();
        let is_same_call = |id: &EntryId| {
            !self.entries[id].is_forced
                && self.entries[id].signed.request.grants == poll.signed.request.grants
        };
        let open = match poll.is_forced {
            true => open_on(Way::Ledger),
            false => open_on(Way::Direct).or(open_on(Way::Ledger).filter(is_same_call)),
        };
        if let Some(id) = open {
            self.join(poll_id, id, now_ms);
            return true;
        }
        let verdict = match poll.is_forced {
            true => self.recent.request(poll.id),
            false => self.recent.cover(&poll.signed).map(|grantors| Verdict {
                is_allowed: true,
                is_permanent: true,
                grantors,
                ..Verdict::default()
            }),
        };
        verdict.map(|verdict| self.judge(poll_id, verdict, now_ms)).is_some()
    }

    fn judge(&mut self, poll_id: PollId, mut verdict: Verdict, now_ms: u64) {
        let Some(poll) = self.polls.get(&poll_id) else { return };
        let way = if verdict.is_permanent && !poll.is_forced { Way::Direct } else { Way::Ledger };
        if way == Way::Direct {
            verdict.requested_at = None;
        } else if let Some(included) = self.recent.request(poll.id) {
            // A block that came meanwhile is newer than the verdict.
            verdict = included;
        }
        // A request that got into a block while it was allowed is owed its answer for good.
        let problem = if verdict.requested_at.is_some() {
            None
        } else if poll.signed.request.expiry < self.head_timestamp {
            Some(Problem::new(ProblemKind::Expired, "the request has expired"))
        } else if !verdict.is_allowed {
            let message = "the access list does not let the reader read every handle";
            Some(Problem::new(ProblemKind::Denied, message))
        } else {
            None
        };
        match (problem, self.by_request.get(&(poll.id, way))) {
            (Some(problem), _) => self.refuse_poll(poll_id, problem),
            (None, Some(&id)) => self.join(poll_id, id, now_ms),
            (None, None) => self.open(poll_id, way, &verdict, now_ms),
        }
    }

    pub(super) fn apply_verdicts(&mut self, now_ms: u64) {
        let head = self.stats.head;
        let is_due =
            |(until_ms, _, given): &mut (u64, _, Verdicts)| given.block <= head || now_ms >= *until_ms;
        let due: Vec<_> = self.screener.early.extract_if(.., is_due).collect();
        for (_, screening, Verdicts { verdicts, .. }) in due {
            for (poll, verdict) in screening.polls.into_iter().zip(verdicts) {
                self.judge(poll, verdict, now_ms);
            }
        }
    }

    pub(super) fn tick_screening(&mut self, now_ms: u64) {
        self.apply_verdicts(now_ms);
        if now_ms < self.screener.next_ms || self.screener.under_way >= MAX_SCREENINGS {
            return;
        }
        let mut screening = Screening { requests: Vec::new(), are_forced: Vec::new(), polls: Vec::new() };
        let mut handles = 0;
        while screening.polls.len() < MAX_SCREENED_REQUESTS
            && handles < MAX_SCREENED_HANDLES
            && let Some((poll_id, cost)) = self.screener.queue.pop()
        {
            if self.polls.contains_key(&poll_id) && !self.take_shortcut(poll_id, now_ms) {
                let poll = &self.polls[&poll_id];
                screening.requests.push((poll.id, poll.signed.clone()));
                screening.are_forced.push(poll.is_forced);
                screening.polls.push(poll_id);
                handles += cost;
            }
        }
        if !screening.polls.is_empty() {
            (self.screener.under_way, self.screener.next_ms) =
                (self.screener.under_way + 1, now_ms + PACE_MS);
            self.actions.push(Action::Screen(screening));
        }
    }
}
