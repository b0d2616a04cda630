//! What a pay file changes against the period before, which is how a clerk finds a line that is only plausible.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use super::{Finding, Line, PayFacts};
use crate::{
    Cents, Micros, Period,
    sheet::{Amounts, Row},
};

/// Most of an hourly firm's lines differ each time.
const LARGEST_SHOWN: usize = 20;

/// `before` has each worker's gross pay and reimbursements for `period`. Whoever has had this pay counts on neither side.
pub fn changes_since(
    period: Period,
    before: &BTreeMap<Address, Micros>,
    rows: &[Row<Amounts>],
    facts: &PayFacts,
) -> Finding {
    let paid = BTreeSet::from_iter(&facts.already_paid);
    let salaries: BTreeMap<_, _> =
        facts.staff.iter().filter_map(|it| Some((it.worker, it.salary?))).collect();
    let mut pays: BTreeMap<_, _> =
        before.iter().map(|(&worker, &it)| (worker, (0, Some(it), None))).collect();
    for row in rows {
        let salary = salaries.get(&row.worker).copied().filter(|_| facts.includes_salary).unwrap_or(Cents(0));
        let now = Micros::from(salary + row.value.beyond_salary());
        pays.insert(row.worker, (row.line, before.get(&row.worker).copied(), Some(now)));
    }
    pays.retain(|worker, _| !paid.contains(worker));

    let micros = |it: Option<Micros>| it.unwrap_or_default().0;
    let (then, now) = pays.values().fold((0, 0), |sum, it| (sum.0 + micros(it.1), sum.1 + micros(it.2)));
    let mut changed = Vec::from_iter(pays.into_iter().filter(|(_, it)| it.1 != it.2));
    changed.sort_by_key(|(_, it)| (std::cmp::Reverse(micros(it.1).abs_diff(micros(it.2))), it.0));
    let line = |&(worker, (line, then, now)): &(Address, (u64, Option<Micros>, Option<Micros>))| {
        let remark = match (then, now) {
            (Some(then), Some(now)) => format!("gets {now}, and got {then}"),
            (Some(then), None) => format!("is not in the file, and got {then}"),
            (None, now) => format!("gets {}, and had no pay", now.unwrap_or_default()),
        };
        Line { line, worker, remark }
    };
    Finding::ChangedSince {
        period,
        before: Micros(then),
        after: Micros(now),
        workers: changed.len(),
        lines: changed.iter().take(LARGEST_SHOWN).map(line).collect(),
    }
}
