//! Asks the ledger about requests that recent blocks do not allow, so that strangers cost no gas and no key node's time.

use std::collections::BTreeMap;
use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Grantor, RequestId, Requested, SignedRequest};
use veilpay_reads::Allowed;

use super::unscreened::Unscreened;
use super::{Action, Basis, Entry, RequestPool, Serial};
use crate::departures::FRESH_MS;

/// Keeps one screening within the gas that public endpoints allow an `eth_call`.
const LIMBS_PER_SCREENING: u64 = 4_096;
/// Enough for 18,000 single values a second, with a ledger that takes 300 ms over each.
const MAX_SCREENINGS: usize = 32;
/// The ledger serves the oldest first, whoever has left. So it is given only what it has screened in about this long,
/// and so many limbs more. Both are less while readers are leaving.
const PACE_MS: u64 = 4_000;
const BENEFIT_LIMBS: u64 = 8 * LIMBS_PER_SCREENING;
const LEAVING_BENEFIT_LIMBS: u64 = LIMBS_PER_SCREENING / 4;

#[derive(Debug)]
pub struct Screening {
    /// Each with whether it may go the direct way.
    pub requests: Vec<(RequestId, Arc<SignedRequest>, bool)>,
    serials: Vec<Serial>,
    finalized: u64,
    limbs: u64,
}

impl Screening {
    /// A head from before finality is that of a backend which has stopped. Its denials would make readers back off.
    pub fn is_answered_by(&self, given: &Verdicts) -> bool {
        given.verdicts.len() == self.serials.len() && given.block >= self.finalized
    }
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
    pub queue: Unscreened,
    under_way: usize,
    limbs_under_way: u64,
    /// It fades over [`PACE_MS`].
    screened_limbs: f64,
    /// Verdicts wait for the block at which they were given, since only its events tell a payslip.
    early: BTreeMap<Serial, Judged>,
}

#[derive(Debug)]
struct Judged {
    verdict: Verdict,
    may_go_directly: bool,
    block: u64,
}

impl Judged {
    fn is_direct(&self) -> bool {
        self.may_go_directly && self.verdict.is_allowed && self.verdict.is_permanent
    }
}

impl Screener {
    pub fn remove(&mut self, serial: Serial) {
        self.queue.remove(serial);
        self.early.remove(&serial);
    }

    pub(super) fn on_served(&mut self, entry: &Entry) {
        if entry.screening_ms > FRESH_MS {
            self.queue.departures.on_served();
        }
    }

    /// A first call's reader has left without its answers.
    pub(super) fn on_abandoned(&mut self, entry: &Entry, serial: Serial, now_ms: u64) {
        let waited_ms = now_ms.saturating_sub(entry.opened_ms);
        let screening_ms = if entry.route.is_some() { entry.screening_ms } else { waited_ms };
        if screening_ms > FRESH_MS && !self.queue.contains(serial) {
            self.queue.departures.on_abandoned(screening_ms);
        }
    }

    fn room_limbs(&self) -> u64 {
        let allowed_limbs = match self.queue.departures.are_readers_leaving() {
            true => self.screened_limbs as u64 / 2 + LEAVING_BENEFIT_LIMBS,
            false => self.screened_limbs as u64 + BENEFIT_LIMBS,
        };
        allowed_limbs.saturating_sub(self.limbs_under_way)
    }
}

impl RequestPool {
    /// Admits the requests that permanent grants allowed at an earlier block already, and takes them out of the
    /// screening. A full block takes a while to come, and an old value need not wait for it.
    pub fn on_screened_earlier(&mut self, screening: &mut Screening, given: Verdicts, now_ms: u64) {
        if given.verdicts.len() != screening.serials.len() || given.block > self.stats.head {
            return;
        }
        let all =
            std::mem::take(&mut screening.serials).into_iter().zip(std::mem::take(&mut screening.requests));
        for ((serial, request), verdict) in all.zip(given.verdicts) {
            let judged = Judged { verdict, may_go_directly: request.2, block: given.block };
            if judged.is_direct() {
                self.apply_verdict(serial, judged, now_ms);
            } else if self.entries.contains_key(&serial) && !self.admit_if_known(serial, true, now_ms) {
                screening.serials.push(serial);
                screening.requests.push(request);
            }
        }
    }

    /// `None` if the ledger gave no answer.
    pub fn on_screened(&mut self, screening: Screening, verdicts: Option<Verdicts>, now_ms: u64) {
        self.screener.under_way -= 1;
        self.screener.limbs_under_way -= screening.limbs;
        let Some(Verdicts { block, verdicts }) = verdicts.filter(|given| screening.is_answered_by(given))
        else {
            return screening.serials.into_iter().for_each(|serial| self.start_over(serial, 0, now_ms));
        };
        self.screener.screened_limbs += screening.limbs as f64;
        let all = screening.serials.into_iter().zip(screening.requests);
        for ((serial, (.., may_go_directly)), verdict) in all.zip(verdicts) {
            self.apply_verdict(serial, Judged { verdict, may_go_directly, block }, now_ms);
        }
    }

    pub(super) fn apply_verdicts(&mut self, now_ms: u64) {
        let head = self.stats.head;
        let due: Vec<_> = self.screener.early.extract_if(.., |_, judged| judged.block <= head).collect();
        due.into_iter().for_each(|(serial, judged)| self.apply_verdict(serial, judged, now_ms));
    }

    fn apply_verdict(&mut self, serial: Serial, judged: Judged, now_ms: u64) {
        if !self.entries.contains_key(&serial) {
            return;
        }
        if judged.block > self.stats.head {
            self.screener.early.insert(serial, judged);
        // A block that came meanwhile is newer than the verdict.
        } else if !self.admit_if_known(serial, judged.is_direct(), now_ms) {
            self.judge(serial, judged, now_ms);
        }
    }

    /// One for each poll. With more, a flood would wait at the ledger, where addresses cannot take turns.
    pub(super) fn poll_screening(&mut self, passed_ms: u64, now_ms: u64) {
        self.screener.screened_limbs *= PACE_MS as f64 / (PACE_MS + passed_ms) as f64;
        if self.screener.under_way < MAX_SCREENINGS
            && let Some(screening) = self.next_screening(now_ms)
        {
            self.screener.under_way += 1;
            self.screener.limbs_under_way += screening.limbs;
            self.actions.push(Action::Screen(screening));
        }
    }

    fn next_screening(&mut self, now_ms: u64) -> Option<Screening> {
        let mut screening = Screening {
            requests: Vec::new(),
            serials: Vec::new(),
            finalized: self.stats.finalized,
            limbs: 0,
        };
        let room_limbs = self.screener.room_limbs().min(LIMBS_PER_SCREENING);
        while screening.limbs < room_limbs
            && let Some(serial) =
                self.screener.queue.pop(|it| now_ms <= self.entries[&it].opened_ms + FRESH_MS)
        {
            if !self.admit_if_known(serial, true, now_ms) {
                let Entry { id, signed, .. } = &self.entries[&serial];
                screening.requests.push((*id, signed.clone(), self.may_go_directly(signed)));
                screening.serials.push(serial);
                screening.limbs += signed.request.cost();
            }
        }
        (!screening.serials.is_empty()).then_some(screening)
    }

    fn judge(&mut self, serial: Serial, Judged { verdict, may_go_directly, block }: Judged, now_ms: u64) {
        let Entry { id, signed, .. } = &self.entries[&serial];
        let (basis, grantors) = match verdict {
            Verdict { is_allowed: true, is_permanent: true, .. } if may_go_directly => {
                (Basis::OldGrant(block), verdict.grantors)
            }
            // A public value has one shared request, so an old one must do as well as a new one would.
            Verdict { requested_at: Some(block), is_public: true, .. } => {
                (Basis::Ledger(Some(block)), verdict.grantors)
            }
            // A request that got into a block while it was allowed is owed its answer for good. But the ledger is full
            // of old ones that anyone can replay, so no grantor is charged for it, and it is best effort.
            Verdict { requested_at: Some(block), .. } => (Basis::Ledger(Some(block)), Vec::new()),
            _ if signed.request.expiry < self.head_timestamp => {
                return self.refuse(serial, Problem::new(ProblemKind::Expired, "the request has expired"));
            }
            Verdict { is_allowed: true, .. } => (Basis::Ledger(None), verdict.grantors),
            _ => {
                let message = "the access list does not let the reader read every handle";
                return self.refuse(serial, Problem::new(ProblemKind::Denied, message));
            }
        };
        let request = Arc::unwrap_or_clone(Allowed::directly(*id, &signed.request, grantors, block).request);
        let is_public = verdict.is_public && matches!(basis, Basis::Ledger(_));
        self.admit(serial, &Requested { is_public, ..request }, basis, now_ms);
    }
}
