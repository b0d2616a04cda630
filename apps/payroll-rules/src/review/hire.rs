//! The review of a file of new workers.

use std::collections::BTreeSet;

use alloy_primitives::Address;

use super::{
    Finding, Review, Summary, TIMES_THE_MEDIAN, about, median,
    names::{Directory, Fit, Names},
    nobody, passed_over, some, unread,
};
use crate::{
    Cents,
    sheet::{About, Row, Sheet, Terms, quoted},
    typos::near_misses,
};

/// What the ledger says of the firm, and of the workers in a hire file.
#[derive(Clone, Debug, Default)]
pub struct HireFacts {
    /// Those who work here already, and will be skipped.
    pub employed: Vec<Address>,
    /// Those whose code [is a contract's](super::is_contract).
    pub contracts: Vec<Address>,
    /// Of all who were ever hired.
    pub names: Names,
    /// Those of some of the staff.
    pub salaries: Vec<Cents>,
}

/// Reviews hiring those of `sheet` who do not work here yet. Of the others, only the names are looked at.
pub fn review_hire(sheet: &Sheet<Terms>, facts: &HireFacts) -> Review {
    let employed: BTreeSet<_> = facts.employed.iter().collect();
    let new: Vec<_> = sheet.rows.iter().filter(|row| !employed.contains(&row.worker)).collect();
    let summary = Summary::Hire {
        workers: new.len(),
        salaries: new.iter().map(|row| row.value.salary).sum(),
        limits: new.iter().filter_map(|row| row.value.limit).sum(),
    };
    let (old_lines, new_lines): (Vec<_>, Vec<_>) =
        sheet.lines.iter().partition(|it| employed.contains(&it.worker));
    let directory = Directory::new(&facts.names);
    let taken = directory.lines(old_lines.iter().copied(), |fit| fit >= Fit::Unlike);
    let alike = directory.lines(old_lines.iter().copied(), |fit| fit == Fit::Alike);
    let mut findings = Vec::from_iter(some(taken, |lines| Finding::WrongName { lines }));
    findings.extend(some(alike, |lines| Finding::HiredUnderOtherName { lines }));
    findings.extend(unread(sheet));
    if new.is_empty() {
        return Review::new(summary, findings);
    }

    let medians = [
        ("file's", median(sheet.rows.iter().map(|row| row.value.salary))),
        ("staff's", median(facts.salaries.iter().copied())),
    ];
    let large = |&Row { value: Terms { salary, .. }, .. }: &Row<Terms>| {
        let (whose, usual) =
            medians.iter().find(|(_, it)| it.0 != 0 && salary.0 > it.0 * TIMES_THE_MEDIAN)?;
        Some(format!("gets {salary} for each period, and the {whose} median is {usual}"))
    };
    let made_up = |row: &Row<Terms>| row.worker.starts_with(&[0; 12]).then(|| "is mostly zeros".into());
    let zero = |row: &Row<Terms>| (row.value.salary.0 == 0).then(|| "has a salary of $0.00".into());
    let (returning, strangers): (Vec<_>, Vec<_>) =
        new_lines.into_iter().partition(|it| facts.names.contains_key(&it.worker));
    let namesake = |row: &Row<About>| {
        Some(format!("would be a second {}", quoted(row.value.names.iter().find(|it| directory.has(it))?)))
    };
    let near = near_misses(facts.names.keys().chain(strangers.iter().map(|row| &row.worker)));
    let corrected = |row: &Row<About>| {
        Some(format!("is nearly {}", near.get(&row.worker).filter(|it| facts.names.contains_key(*it))?))
    };
    let unchecked = |row: &Row<About>| {
        (!row.value.has_checksum && !row.value.lacks_address).then(|| "has no checksum".into())
    };

    findings.extend(nobody(&new, &facts.contracts));
    let renamed = directory.lines(returning.into_iter(), |fit| fit >= Fit::Unlike);
    findings.extend(some(renamed, |lines| Finding::OtherName { lines }));
    findings.extend(about(&strangers, namesake, |lines| Finding::Namesake { lines }));
    findings.extend(about(&strangers, corrected, |lines| Finding::NearlyHired { lines }));
    findings.extend(about(&strangers, unchecked, |lines| Finding::NoChecksum { lines }));
    findings.extend(about(&new, made_up, |lines| Finding::MadeUpAddress { lines }));
    findings.extend(about(&new, large, |lines| Finding::UnusualAmount { lines }));
    findings.extend(about(&new, zero, |lines| Finding::ZeroSalary { lines }));
    let workers = strangers.iter().filter(|it| it.value.lacks_address).count();
    findings.extend((workers != 0).then_some(Finding::GetLinks { workers }));
    findings.extend(passed_over(sheet));
    Review::new(summary, findings).with_numbers_of(sheet)
}
