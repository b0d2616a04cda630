//! Asks the ledger about requests that recent blocks do not allow, so that strangers cost no gas and no key node's time.

use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Grantor, RequestId, Requested, SignedRequest};
use veilpay_reads::Allowed;

use super::unscreened::Unscreened;
use super::{Action, Basis, Entry, RequestPool, Serial};

/// Keeps one screening within the gas that public endpoints allow an `eth_call`.
const LIMBS_PER_SCREENING: u64 = 4_096;
/// Enough for one at every poll, on a link of 150 ms.
const MAX_SCREENINGS: usize = 32;

#[derive(Debug)]
pub struct Screening {
    /// Each with whether it may go the direct way.
    pub requests: Vec<(RequestId, Arc<SignedRequest>, bool)>,
    serials: Vec<Serial>,
    finalized: u64,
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
    /// Verdicts wait for the block at which they were given, since only its events tell a payslip.
    early: Vec<(Screening, Verdicts)>,
}

impl RequestPool {
    /// `None` if the ledger gave no answer.
    pub fn on_screened(&mut self, screening: Screening, verdicts: Option<Verdicts>, now_ms: u64) {
        self.screener.under_way -= 1;
        match verdicts.filter(|given| screening.is_answered_by(given)) {
            Some(verdicts) => self.screener.early.push((screening, verdicts)),
            None => screening.serials.into_iter().for_each(|serial| self.start_over(serial, 0, now_ms)),
        }
        self.apply_verdicts(now_ms);
    }

    pub(super) fn apply_verdicts(&mut self, now_ms: u64) {
        let head = self.stats.head;
        let due: Vec<_> = self.screener.early.extract_if(.., |(_, given)| given.block <= head).collect();
        for (Screening { requests, serials, .. }, Verdicts { block, verdicts }) in due {
            for ((serial, (.., may_go_directly)), verdict) in serials.into_iter().zip(requests).zip(verdicts)
            {
                // A block that came meanwhile is newer than the verdict.
                let is_direct = may_go_directly && verdict.is_allowed && verdict.is_permanent;
                if self.entries.contains_key(&serial) && !self.admit_if_known(serial, is_direct, now_ms) {
                    self.judge(serial, verdict, may_go_directly, block, now_ms);
                }
            }
        }
    }

    pub(super) fn poll_screening(&mut self, now_ms: u64) {
        if self.screener.under_way + self.screener.early.len() >= MAX_SCREENINGS {
            return;
        }
        let mut screening =
            Screening { requests: Vec::new(), serials: Vec::new(), finalized: self.stats.finalized };
        let mut limbs = 0;
        while limbs < LIMBS_PER_SCREENING
            && let Some(serial) = self.screener.queue.pop()
        {
            if !self.admit_if_known(serial, true, now_ms) {
                let Entry { id, signed, .. } = &self.entries[&serial];
                screening.requests.push((*id, signed.clone(), self.may_go_directly(signed)));
                screening.serials.push(serial);
                limbs += signed.request.cost();
            }
        }
        if !screening.serials.is_empty() {
            self.screener.under_way += 1;
            self.actions.push(Action::Screen(screening));
        }
    }

    fn judge(&mut self, serial: Serial, verdict: Verdict, may_go_directly: bool, block: u64, now_ms: u64) {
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
