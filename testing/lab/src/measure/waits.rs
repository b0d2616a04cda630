//! Every wait of a run. A wait is entered when it is due, so one that never ends cannot be forgotten.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::json_lines::JsonLines;

/// What a wait that never ended counts as.
pub const NEVER_S: f64 = 1e9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Payslip,
    PayslipAfterFinal,
    /// All 14 amounts of a payment.
    Statement,
    SmallFirmPayslip,
    /// The payslips whose readers started cold.
    ColdPayslip,
    FirmTotal,
    /// A run's funding is final.
    Funded,
    ChainSum,
    Hot,
    Flood,
    Credit,
    /// The part of the flood whose handles had their checkpoints before it was due.
    OldValue,
    /// An auditor's request while it holds a grant.
    Audit,
    /// The sender of a bad input reads the zero that it became.
    BadInput,
    Inclusion,
}

impl Class {
    pub fn name(self) -> &'static str {
        match self {
            Self::Payslip => "payslip",
            Self::PayslipAfterFinal => "payslip_after_final",
            Self::Statement => "statement",
            Self::SmallFirmPayslip => "small_firm_payslip",
            Self::ColdPayslip => "cold_payslip",
            Self::FirmTotal => "firm_total",
            Self::Funded => "funded",
            Self::ChainSum => "chain_sum",
            Self::Hot => "hot",
            Self::Flood => "flood",
            Self::Credit => "credit",
            Self::OldValue => "old_value",
            Self::Audit => "audit",
            Self::BadInput => "bad_input",
            Self::Inclusion => "inclusion",
        }
    }

    /// Whether each wait of this class is a request of its own, and neither a second view of one nor a series of them.
    pub fn is_request(self) -> bool {
        !matches!(
            self,
            Self::PayslipAfterFinal
                | Self::SmallFirmPayslip
                | Self::ColdPayslip
                | Self::OldValue
                | Self::Inclusion
                | Self::Funded
        )
    }

    /// Whether a wait of this class that never ends is a violation.
    pub fn is_owed(self) -> bool {
        self.is_request() || self == Self::Funded
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub class: Class,
    pub due_s: f64,
    pub ended_s: Option<f64>,
}

impl Wait {
    pub fn length_s(&self) -> f64 {
        self.ended_s.map_or(NEVER_S, |ended_s| (ended_s - self.due_s).max(0.0))
    }
}

/// The right to end one wait.
#[must_use]
pub struct Ticket(usize);

/// Holds a wait only until it is saved.
#[derive(Default)]
pub struct Waits {
    entries: Mutex<Entries>,
    /// Held from taking waits until they are in the file, so that the last save cannot overtake another.
    saving: Mutex<()>,
}

#[derive(Default)]
struct Entries {
    tickets: usize,
    open: HashMap<usize, Wait>,
    open_counts: BTreeMap<Class, usize>,
    ended: Vec<Wait>,
}

impl Entries {
    fn take_all(&mut self) -> Vec<Wait> {
        self.ended.drain(..).chain(self.open.drain().map(|(_, wait)| wait)).collect()
    }
}

impl Waits {
    pub fn begin(&self, class: Class, due_s: f64) -> Ticket {
        let entries = &mut *self.entries.lock();
        entries.tickets += 1;
        *entries.open_counts.entry(class).or_default() += 1;
        entries.open.insert(entries.tickets, Wait { class, due_s, ended_s: None });
        Ticket(entries.tickets)
    }

    pub fn end(&self, ticket: Ticket, ended_s: f64) {
        self.close(ticket, |wait| Some(Wait { ended_s: Some(ended_s), ..wait }));
    }

    /// Ends a wait whose beginning was not known when it was entered.
    pub fn end_since(&self, ticket: Ticket, due_s: f64, ended_s: f64) {
        self.close(ticket, |wait| Some(Wait { due_s, ended_s: Some(ended_s), ..wait }));
    }

    /// Takes back a wait that turned out not to be for an allowed request, such as a dropped draw's.
    pub fn withdraw(&self, ticket: Ticket) {
        self.close(ticket, |_| None);
    }

    pub fn open(&self, class: Class) -> usize {
        self.entries.lock().open_counts.get(&class).copied().unwrap_or(0)
    }

    pub fn open_requests(&self) -> usize {
        self.entries
            .lock()
            .open_counts
            .iter()
            .filter(|(class, _)| class.is_request())
            .map(|(_, count)| count)
            .sum()
    }

    /// Moves the waits that have ended to the file, and gives them.
    pub fn save_ended(&self, file: &JsonLines) -> Result<Vec<Wait>> {
        let (_saving, ended) = (self.saving.lock(), std::mem::take(&mut self.entries.lock().ended));
        file.append(&ended).map(|()| ended)
    }

    /// At the end of the run, moves those that never ended there too.
    pub fn save_all(&self, file: &JsonLines) -> Result<()> {
        let (_saving, all) = (self.saving.lock(), self.entries.lock().take_all());
        file.append(&all)
    }

    fn close(&self, Ticket(ticket): Ticket, change: impl FnOnce(Wait) -> Option<Wait>) {
        let mut entries = self.entries.lock();
        if let Some(wait) = entries.open.remove(&ticket) {
            *entries.open_counts.entry(wait.class).or_default() -= 1;
            entries.ended.extend(change(wait));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Takes the same ranks as `scenarios/ideal.py`, so that the two can be compared.
    pub fn of(lengths_s: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut sorted: Vec<f64> = lengths_s.into_iter().collect();
        sorted.sort_by(f64::total_cmp);
        let (count, max) = (sorted.len(), *sorted.last()?);
        Some(Self { count, p50: sorted[count / 2], p99: sorted[(count * 99).div_ceil(100) - 1], max })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percentiles(ended: usize, open: usize) -> Percentiles {
        let waits = Waits::default();
        for _ in 0..ended {
            waits.end(waits.begin(Class::Payslip, 2.0), 10.0);
        }
        for _ in 0..open {
            let _ = waits.begin(Class::Payslip, 2.0);
        }
        assert_eq!(waits.open_requests(), open);
        Percentiles::of(waits.entries.lock().take_all().iter().map(Wait::length_s)).unwrap()
    }

    #[test]
    fn a_wait_that_never_ended_counts_as_a_billion_seconds() {
        assert_eq!(percentiles(99, 1), Percentiles { count: 100, p50: 8.0, p99: 8.0, max: NEVER_S });
        assert_eq!(percentiles(98, 2).p99, NEVER_S);
    }

    #[test]
    fn a_withdrawn_wait_is_in_no_class() {
        let waits = Waits::default();
        waits.withdraw(waits.begin(Class::Credit, 0.0));
        let all = waits.entries.lock().take_all();
        assert_eq!((all, waits.open_requests()), (vec![], 0));
    }
}
