//! The review of a file of new workers.

use std::collections::BTreeSet;

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use super::{Finding, Review, Summary, TIMES_THE_MEDIAN, about, median, nobody, skipped, unused};
use crate::{
    Cents,
    sheet::{Row, Sheet, Terms},
};

/// What the ledger says of the workers in a hire file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HireFacts {
    /// Those who work here already, and will be skipped.
    pub employed: Vec<Address>,
    /// Those whose code [is a contract's](super::is_contract).
    pub contracts: Vec<Address>,
}

/// Whether a new salary is so far above the old one that it needs a yes. A zero too many makes it ten times.
pub fn is_unusual_raise(old: Cents, new: Cents) -> bool {
    old.0 != 0 && new.0 > old.0 * 5
}

/// Reviews a change of terms. Each row has the present salary and the new one.
pub fn review_raises(sheet: &Sheet<(Cents, Cents)>) -> Review {
    let rows: Vec<_> = sheet.rows.iter().collect();
    let (before, after) =
        (rows.iter().map(|row| row.value.0).sum(), rows.iter().map(|row| row.value.1).sum());
    let large = |&Row { value: (old, new), .. }: &Row<_>| {
        is_unusual_raise(old, new).then(|| format!("goes from {old} to {new}"))
    };
    let changed = |&Row { value: (old, new), .. }: &Row<(Cents, Cents)>| {
        (old != new).then(|| format!("has {old}, and will have {new}"))
    };
    let mut findings = unused(sheet.unused.iter());
    findings.extend(about(&rows, changed, |lines| Finding::NewSalary { lines }));
    findings.extend(about(&rows, large, |lines| Finding::UnusualAmount { lines }));
    Review::new(Summary::Raises { workers: rows.len(), before, after }, findings)
}

/// Reviews hiring those of `sheet` who do not work here yet. If there are none, it finds nothing.
pub fn review_hire(sheet: &Sheet<Terms>, facts: &HireFacts) -> Review {
    let employed: BTreeSet<_> = facts.employed.iter().collect();
    let new: Vec<_> = sheet.rows.iter().filter(|row| !employed.contains(&row.worker)).collect();
    let summary = Summary::Hire {
        workers: new.len(),
        salaries: new.iter().map(|row| row.value.salary).sum(),
        limits: new.iter().filter_map(|row| row.value.limit).sum(),
    };
    if new.is_empty() {
        return Review::new(summary, Vec::new());
    }

    let usual = median(sheet.rows.iter().map(|row| row.value.salary));
    let large = |&Row { value: Terms { salary, .. }, .. }: &Row<Terms>| {
        (salary.0 > usual.0 * TIMES_THE_MEDIAN)
            .then(|| format!("gets {salary} for each period, and the file's median is {usual}"))
    };
    let made_up = |row: &Row<Terms>| row.worker.starts_with(&[0; 12]).then(|| "is mostly zeros".into());
    let zero = |row: &Row<Terms>| (row.value.salary.0 == 0).then(|| "has a salary of $0.00".into());

    let mut findings = unused(sheet.unused.iter());
    findings.extend(nobody(&new, &facts.contracts));
    findings.extend(about(&new, made_up, |lines| Finding::MadeUpAddress { lines }));
    findings.extend(about(&new, large, |lines| Finding::UnusualAmount { lines }));
    findings.extend(about(&new, zero, |lines| Finding::ZeroSalary { lines }));
    findings.extend(skipped(&sheet.skipped));
    Review::new(summary, findings)
}
