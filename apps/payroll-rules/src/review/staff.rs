//! The reviews of files about those who work here: new terms, and dismissals.

use std::collections::BTreeSet;

use alloy_primitives::Address;

use super::{
    Finding, Review, Summary, TIMES_THE_MEDIAN, about, median,
    names::{Directory, Fit, Names},
    passed_over, some, unread,
};
use crate::{
    Cents,
    sheet::{NewTerms, Row, Sheet, Terms, quoted},
};

/// Whether a new salary is so far above the old one that it needs a yes. A zero too many makes it ten times.
pub fn is_unusual_raise(old: Cents, new: Cents) -> bool {
    old.0 != 0 && new.0 > old.0 * 5
}

/// Reviews a change of terms. Each row has the present ones and the new ones. `salaries` are those of some of the staff.
pub fn review_terms(sheet: &Sheet<(Terms, NewTerms)>, names: &Names, salaries: &[Cents]) -> Review {
    type Change = Row<(Terms, NewTerms)>;
    let (rows, usual) = (Vec::from_iter(&sheet.rows), median(salaries.iter().copied()));
    let both = |Row { value: (old, new), .. }: &Change| {
        (old.salary, new.salary.or(new.raise.map(|it| it.salary)).unwrap_or(old.salary))
    };
    let large = |row: &Change| match both(row) {
        (Cents(0), new) if usual.0 != 0 && new.0 > usual.0 * TIMES_THE_MEDIAN => {
            Some(format!("gets {new} for each period, and the staff's median is {usual}"))
        }
        (old, new) => is_unusual_raise(old, new).then(|| format!("goes from {old} to {new}")),
    };
    let small = |row: &Change| {
        let (old, new) = both(row);
        (new.0 * 5 < old.0).then(|| format!("goes from {old} to {new}"))
    };
    let salary = |row: &Change| {
        let (old, new) = both(row);
        match row.value.1.raise {
            Some(raise) => Some(format!("has {old}, and will have {new} from {}", raise.from)),
            None if old != new => Some(format!("has {old}, and will have {new}")),
            None => row.value.1.ends_raise.then(|| format!("keeps {old}, and not the raise that waited")),
        }
    };
    let limit = |Row { value: (old, new), .. }: &Change| {
        let old = old.limit.unwrap_or_default();
        new.limit.filter(|&new| new != old).map(|new| format!("has {old}, and will have {new}"))
    };
    let name = |row: &Change| {
        let old = names.get(&row.worker).map_or("", String::as_str);
        let new = row.value.1.name.as_deref().filter(|&new| new != old)?;
        Some(format!("is called {}, and will be called {}", quoted(old), quoted(new)))
    };
    let (mut before, mut after): (Vec<_>, Vec<_>) = sheet.rows.iter().map(both).unzip();
    before.sort_unstable();
    after.sort_unstable();
    let are_shuffled = before == after && sheet.rows.iter().map(both).any(|(old, new)| old != new);

    let mut findings = Vec::from_iter(unread(sheet));
    let misnamed = Directory::new(names).lines(sheet.lines.iter(), |fit| fit >= Fit::Unlike);
    findings.extend(some(misnamed, |lines| Finding::OtherName { lines }));
    findings.extend(about(&rows, salary, |lines| match are_shuffled {
        true => Finding::SalariesSwapped { lines },
        false => Finding::NewSalary { lines },
    }));
    findings.extend(about(&rows, limit, |lines| Finding::NewLimit { lines }));
    findings.extend(about(&rows, name, |lines| Finding::NewName { lines }));
    findings.extend(about(&rows, large, |lines| Finding::UnusualAmount { lines }));
    findings.extend(about(&rows, small, |lines| Finding::UnusualCut { lines }));
    findings.extend(passed_over(sheet));
    let [before, after] = [before, after].map(|all| all.into_iter().sum());
    Review::new(Summary::Raises { workers: rows.len(), before, after }, findings)
}

/// Reviews dismissing the workers of `sheet`. `names` has all who were ever hired, and `employed` those who still work here.
///
/// It always needs a yes, since any file with addresses reads as a list of leavers. So a name that does not fit is
/// refused: that yes would have passed a doubt too.
pub fn review_dismissals(sheet: &Sheet<()>, names: &Names, employed: &BTreeSet<Address>) -> Review {
    let rows = Vec::from_iter(&sheet.rows);
    let stranger = |row: &Row<()>| (!names.contains_key(&row.worker)).then(|| "was never hired".into());
    let leaver = |row: &Row<()>| match names.get(&row.worker).filter(|_| employed.contains(&row.worker))? {
        name if name.is_empty() => Some("has no name".into()),
        name => Some(format!("is {}", quoted(name))),
    };
    let misnamed = Directory::new(names).lines(sheet.lines.iter(), |fit| fit >= Fit::Unlike);
    let mut findings = Vec::from_iter(about(&rows, stranger, |lines| Finding::NeverHired { lines }));
    findings.extend(some(misnamed, |lines| Finding::WrongName { lines }));
    findings.extend(unread(sheet));
    findings.extend(about(&rows, leaver, |lines| Finding::Leavers { lines }));
    findings.extend(passed_over(sheet));
    let workers = rows.iter().filter(|row| employed.contains(&row.worker)).count();
    Review::new(Summary::Dismiss { workers, staff: employed.len() }, findings)
}
