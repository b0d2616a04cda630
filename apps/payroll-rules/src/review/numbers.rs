//! Holding a file's staff numbers against its addresses, and a pay file against the raises that wait.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use super::{Finding, about};
use crate::{
    Cents, Period, Raise, Staff, StaffMember,
    sheet::{About, NewTerms, Row, Sheet, Terms},
    staff::number_key,
};

/// For a file that changes no staff number.
pub fn wrong_numbers<T>(sheet: &Sheet<T>, staff: &Staff) -> Option<Finding> {
    let remark =
        |&Row { worker, value: About { ref number, .. }, .. }: &Row<About>| match staff.number_of(worker) {
            _ if number.is_empty() => None,
            "" => Some(format!("is listed as {number:?}, who is {}", staff.bearers(number).last()?.worker)),
            own => (number_key(own) != number_key(number)).then(|| format!("is listed as {number:?}")),
        };
    about(&Vec::from_iter(&sheet.lines), remark, |lines| Finding::WrongNumber { lines })
}

/// For a file that gives its workers their staff numbers. The `leavers` give theirs up.
pub fn new_numbers<T>(sheet: &Sheet<T>, staff: &Staff, leavers: &BTreeSet<Address>) -> Vec<Finding> {
    let number = |row: &Row<About>| match row.value.number.as_str() {
        "" => staff.number_of(row.worker).to_owned(),
        given => given.to_owned(),
    };
    let is_kept = |row: &&Row<About>| {
        staff
            .get(row.worker)
            .is_some_and(|it| it.is_employed && number_key(&it.number) == number_key(&number(row)))
    };
    let rows = Vec::from_iter(sheet.lines.iter().filter(|row| !is_kept(row)));
    let others = |row: &Row<About>| {
        Vec::from_iter(staff.bearers(&number(row)).iter().copied().filter(|it| it.worker != row.worker))
    };
    let taken = |row: &Row<About>| {
        let other = others(row).into_iter().find(|it| it.is_employed && !leavers.contains(&it.worker))?;
        Some(format!("is listed as {:?}, who is {}", number(row), other.worker))
    };
    let moved = |row: &Row<About>| {
        let other = others(row).pop().filter(|_| taken(row).is_none())?;
        Some(format!("takes the place of {}", other.worker))
    };
    let changed = |row: &Row<About>| {
        let own = Some(staff.number_of(row.worker)).filter(|it| !it.is_empty())?;
        (number_key(own) != number_key(&number(row))).then(|| format!("will be {:?}", number(row)))
    };
    let first = |row: &Row<About>| {
        let member = staff.get(row.worker).filter(|it| it.is_employed && it.number.is_empty())?;
        Some(format!("({}) will be {:?}", member.name, number(row)))
    };
    let findings = [
        about(&rows, taken, |lines| Finding::WrongNumber { lines }),
        about(&rows, moved, |lines| Finding::NewAddress { lines }),
        about(&rows, changed, |lines| Finding::OtherNumber { lines }),
        about(&rows, first, |lines| Finding::NewNumber { lines }),
    ];
    findings.into_iter().flatten().collect()
}

/// Refuses each row that is not `paid`, where another address with its staff number is.
pub fn paid_elsewhere<T>(rows: &[Row<T>], staff: &Staff, paid: &BTreeSet<Address>) -> Option<Finding> {
    let remark = |row: &Row<T>| {
        let other = staff.bearers(staff.number_of(row.worker)).iter().find(|it| paid.contains(&it.worker))?;
        // In small letters, since both addresses have one label.
        (!paid.contains(&row.worker)).then(|| format!("was paid at {:#x}", other.worker))
    };
    about(&Vec::from_iter(rows), remark, |lines| Finding::PaidAtOtherAddress { lines })
}

/// What the raises that wait mean for `period`. Pay that has no salary in it lacks nothing of one.
pub fn raises_in(period: Period, raises: &[Row<Raise>], includes_salary: bool) -> Vec<Finding> {
    let rows = Vec::from_iter(raises);
    let due = |&Row { value: Raise { from, salary, replaces }, .. }: &Row<Raise>| {
        (from <= period.first).then(|| format!("goes from {replaces} to {salary}, as of {from}"))
    };
    let within = |&Row { value: Raise { from, salary, replaces }, .. }: &Row<Raise>| {
        (includes_salary && period.first < from && from <= period.last).then(|| {
            let (days, all) = (Period { first: from, ..period }.days(), period.days());
            let part = Cents(
                (salary.0.abs_diff(replaces.0) * u64::from(days) + u64::from(all / 2)) / u64::from(all),
            );
            let sign = if salary > replaces { "more" } else { "less" };
            format!("has {salary} from {from}, which is {part} {sign} for {days} of these {all} days")
        })
    };
    let findings = [
        about(&rows, due, |lines| Finding::RaisesDue { lines }),
        about(&rows, within, |lines| Finding::RaiseWithinPeriod { lines }),
    ];
    findings.into_iter().flatten().collect()
}

/// Each row has the salary of a period that began before the worker's present one did.
pub fn earlier_salaries(rows: &[Row<Cents>]) -> Option<Finding> {
    let remark = |row: &Row<Cents>| Some(format!("gets {}", row.value));
    about(&Vec::from_iter(rows), remark, |lines| Finding::EarlierSalary { lines })
}

/// Each row has the present terms and the new ones.
pub fn lost_raises(rows: &[Row<(Terms, NewTerms)>], staff: &[StaffMember]) -> Option<Finding> {
    let members = BTreeMap::from_iter(staff.iter().map(|it| (it.worker, it)));
    let remark = |Row { worker, value: (old, new), .. }: &Row<(Terms, NewTerms)>| {
        members.get(worker)?.next_salary(old.salary)?.lost_to(new)
    };
    about(&Vec::from_iter(rows), remark, |lines| Finding::RaiseLost { lines })
}
