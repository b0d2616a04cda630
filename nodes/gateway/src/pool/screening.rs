//! Asks the ledger about requests that recent blocks do not allow, so that strangers cost no gas and no key node's time.

use std::collections::BTreeMap;

use veilpay_protocol::Grantor;
use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_reads::Question;

use super::admission::Allowance;
use super::unscreened::Unscreened;
use super::{Action, Basis, Entry, RequestPool, Serial, Timer, Way};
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
/// A verdict may be that of a fork which the gateway never follows, and so never sees reverted. A read that rests on no
/// more, and has no values after this long, is screened again.
const RESCREEN_MS: u64 = 15_000;

#[derive(Debug)]
pub struct Screening {
    reads: Vec<(Serial, Way)>,
    finalized: u64,
    limbs: u64,
}

impl Screening {
    pub fn questions(&self) -> impl ExactSizeIterator<Item = Question> {
        self.reads.iter().map(|(_, way)| way.question())
    }

    /// Whether a final block could allow any of them.
    pub fn has_direct_reads(&self) -> bool {
        self.reads.iter().any(|(_, way)| way.request_id().is_none())
    }

    /// A head from before finality is that of a backend which has stopped. Its denials would make readers back off.
    pub fn is_answered_by(&self, given: &Verdicts) -> bool {
        given.verdicts.len() == self.reads.len() && given.block >= self.finalized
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
    /// Allowed by permanent grants alone, which its permit is good for.
    pub is_permanent: bool,
    pub is_public: bool,
    /// One for each handle, if the request is allowed.
    pub grantors: Vec<Grantor>,
    /// The block that took it, for a request.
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
    block: u64,
    is_final: bool,
    /// The gateway's, when it asked.
    finalized: u64,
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
    /// Admits the direct reads that a final block allows already, and takes them out of the
    /// screening. A full block takes a while to come, and an old value need not wait for it.
    pub fn on_screened_earlier(&mut self, screening: &mut Screening, given: Verdicts, now_ms: u64) {
        if given.verdicts.len() != screening.reads.len() {
            return;
        }
        for ((serial, way), verdict) in std::mem::take(&mut screening.reads).into_iter().zip(given.verdicts) {
            if way.request_id().is_none() && verdict.is_allowed && verdict.is_permanent {
                self.apply_verdict(
                    serial,
                    Judged { verdict, block: given.block, is_final: true, finalized: given.block },
                    now_ms,
                );
            } else if self.entries.contains_key(&serial) && !self.admit_if_known(serial, now_ms) {
                screening.reads.push((serial, way));
            }
        }
    }

    /// `None` if the ledger gave no answer.
    pub fn on_screened(&mut self, screening: Screening, verdicts: Option<Verdicts>, now_ms: u64) {
        self.screener.under_way -= 1;
        self.screener.limbs_under_way -= screening.limbs;
        let Some(Verdicts { block, verdicts }) = verdicts.filter(|given| screening.is_answered_by(given))
        else {
            return screening.reads.into_iter().for_each(|(serial, _)| self.start_over(serial, 0, now_ms));
        };
        self.screener.screened_limbs += screening.limbs as f64;
        for ((serial, _), verdict) in screening.reads.into_iter().zip(verdicts) {
            self.apply_verdict(
                serial,
                Judged { verdict, block, is_final: false, finalized: screening.finalized },
                now_ms,
            );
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
        } else if !self.admit_if_known(serial, now_ms) {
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
        let mut screening = Screening { reads: Vec::new(), finalized: self.stats.finalized, limbs: 0 };
        let room_limbs = self.screener.room_limbs().min(LIMBS_PER_SCREENING);
        while screening.limbs < room_limbs
            && let Some(serial) =
                self.screener.queue.pop(|it| now_ms <= self.entries[&it].opened_ms + FRESH_MS)
        {
            if !self.admit_if_known(serial, now_ms) {
                let Entry { call, cost, .. } = &self.entries[&serial];
                screening.reads.push((serial, call.way.clone()));
                screening.limbs += cost;
            }
        }
        (!screening.reads.is_empty()).then_some(screening)
    }

    fn judge(&mut self, serial: Serial, Judged { verdict, block, is_final, finalized }: Judged, now_ms: u64) {
        let Verdict { is_allowed, is_permanent, is_public, grantors, requested_at } = verdict;
        let allowance = match (&self.entries[&serial].call.way, requested_at) {
            (Way::Direct(_), _) if is_allowed && is_permanent => {
                let basis = if is_final { Basis::OldGrant } else { Basis::Grant(block) };
                Ok(Allowance { grantors, is_public: false, basis })
            }
            (Way::Direct(_), _) => {
                Err((ProblemKind::Denied, "no permanent grant lets the permit read every handle"))
            }
            // A request that got into a block while it was allowed is owed its answer for good. But the ledger is full
            // of old ones that anyone can replay, so no grantor is charged for it, and it is best effort. A public value
            // has one shared request, so an old one must do as well as a new one would.
            (Way::Ledger(..), Some(_)) => {
                let grantors = if is_public { grantors } else { Vec::new() };
                Ok(Allowance { grantors, is_public, basis: Basis::Ledger(requested_at) })
            }
            (Way::Ledger(_, signed), None) if signed.request.expiry < self.head_timestamp => {
                Err((ProblemKind::Expired, "the request has expired"))
            }
            (Way::Ledger(..), None) if is_allowed => {
                Ok(Allowance { grantors, is_public, basis: Basis::Ledger(None) })
            }
            (Way::Ledger(..), None) => {
                Err((ProblemKind::Denied, "the access list does not let the reader read every handle"))
            }
        };
        match allowance {
            Ok(allowance) => {
                if matches!(allowance.basis, Basis::Grant(at) | Basis::Ledger(Some(at)) if at >= finalized) {
                    self.timers.insert((now_ms + RESCREEN_MS, serial, Timer::Rescreen));
                }
                self.admit(serial, allowance, now_ms)
            }
            Err((kind, message)) => self.refuse(serial, Problem::new(kind, message)),
        }
    }
}
