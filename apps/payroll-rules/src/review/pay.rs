//! The review of a pay run.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use super::{
    Finding, Review, Summary, TIMES_THE_MEDIAN, about, days, has_no_key, median,
    names::{Directory, Fit, Names},
    nobody, passed_over, pay_date, some, unread,
};
use crate::{
    Cents, ChosenPeriod, EarlierPeriod, Micros, Period,
    history::{Overlap, overlaps},
    sheet::{About, Amounts, Column, Notation, Row, Sheet},
};

/// A thirteenth month or a quarter's commission passes. A bonus of $150 that lost its decimal point does not.
const TIMES_THE_SALARY: u64 = 3;
/// Without a salary, pay is held against the file's median. But a whole file may be in cents, so this is the most that
/// passes for each month.
const MOST_FOR_A_MONTH: Cents = Cents(5_000_000);
/// With fewer lines than these, a payment may be the median itself.
const LINES_OF_A_MEDIAN: usize = 3;
/// What passes in such a file.
const MOST_FOR_A_MONTH_ALONE: Cents = Cents(1_000_000);

/// Somebody who works for the firm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Employee {
    /// The worker's address.
    pub worker: Address,
    /// Needed for those who are to be paid. For one who has had regular pay for the period, it is the salary in that.
    pub salary: Option<Cents>,
}

/// What the ledger says of a firm, with the amounts opened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PayFacts {
    /// `None` only for a run that goes on with a period that has no name.
    pub period: Option<ChosenPeriod>,
    /// The firm's tax year.
    pub year: u16,
    /// What the firm has to pay from.
    pub treasury: Micros,
    /// Everyone who works here now.
    pub staff: Vec<Employee>,
    /// Those whom this run, or another of the very same period, has paid.
    pub already_paid: Vec<Address>,
    /// The firm's earlier periods.
    pub earlier: Vec<EarlierPeriod>,
    /// Addresses that are known to be contracts.
    pub contracts: Vec<Address>,
    /// Itemised and off-cycle pay include none.
    pub includes_salary: bool,
    /// Needed only if the file [states names](Sheet::states_names).
    pub names: Names,
}

/// Reviews paying those of `sheet` who are not paid yet. Of the others, only the salaries are looked at.
pub fn review_pay<T: Copy + Into<Amounts>>(sheet: &Sheet<T>, facts: &PayFacts) -> Review {
    let &PayFacts { period, year, treasury, .. } = facts;
    let paid: BTreeSet<_> = facts.already_paid.iter().collect();
    let due: Vec<_> = sheet.rows.iter().filter(|row| !paid.contains(&row.worker)).collect();
    let staff: BTreeMap<_, _> = facts.staff.iter().filter_map(|it| Some((it.worker, it.salary?))).collect();
    let payments = due.iter().filter_map(|&&Row { line, worker, value }| {
        let amounts: Amounts = value.into();
        let usual = *staff.get(&worker)?;
        let salary = if facts.includes_salary { usual } else { Cents(0) };
        Some(Row {
            line,
            worker,
            value: Payment { usual, salary, extra: amounts.beyond_salary(), bonus: amounts.bonus() },
        })
    });
    let payments: Vec<_> = payments.collect();

    let salaries: Cents = payments.iter().map(|row| row.value.salary).sum();
    let bonuses: Cents = payments.iter().map(|row| row.value.bonus).sum();
    let total = salaries + payments.iter().map(|row| row.value.extra).sum();
    let itemised = Cents(total.0 - salaries.0 - bonuses.0);
    let summary = Summary::Pay {
        period,
        pay_date: sheet.pay_date(),
        year,
        workers: payments.len(),
        salaries,
        bonuses,
        itemised,
        total,
        treasury,
    };
    let (paid_lines, due_lines): (Vec<_>, Vec<_>) =
        sheet.lines.iter().partition(|it| paid.contains(&it.worker));
    let other_salary = |row: &Row<About>, verb| {
        let salary = *staff.get(&row.worker)?;
        let other = row.value.salaries.iter().find(|cell| Notation::Point.cents(cell) != Some(salary))?;
        Some(format!("{verb} a salary of {salary}, and the file says {other:?}"))
    };
    let mut findings = Vec::from_iter(unread(sheet));
    findings.extend(about(
        &paid_lines,
        |it| other_salary(it, "was paid"),
        |lines| Finding::PaidOtherSalary { lines },
    ));
    if due.is_empty() {
        return Review::new(summary, findings);
    }

    let stranger =
        |row: &Row<T>| (!staff.contains_key(&row.worker)).then(|| "does not work for this firm".into());
    findings.extend(nobody(&due, &facts.contracts));
    findings.extend(about(&due, stranger, |lines| Finding::NotEmployed { lines }));
    findings.extend(paid_before(&due, facts));
    match sheet.pay_date().zip(period.and_then(|it| it.dates)) {
        Some((date, dates)) => findings.extend(pay_date::objections(&due_lines, date, dates, year)),
        None => findings.extend(tax_year(facts)),
    }
    findings.extend(length(facts));
    findings.extend(gap(facts));
    if let Some(dates) = period.and_then(|it| it.dates) {
        findings.extend(days::contradictions(&due_lines, &sheet.margins, dates, year, facts.includes_salary));
    }
    let misnamed = Directory::new(&facts.names).lines(due_lines.iter().copied(), |fit| fit >= Fit::Unlike);
    findings.extend(some(misnamed, |lines| Finding::OtherName { lines }));
    findings.extend(about(&due_lines, |it| other_salary(it, "has"), |lines| Finding::OtherSalary { lines }));
    findings.extend((Micros::from(total) > treasury).then_some(Finding::TreasuryShort { total, treasury }));
    findings.extend(amounts(&payments.iter().collect::<Vec<_>>(), &sheet.unread, facts));
    findings.extend(left_out(sheet, facts));
    findings.extend(passed_over(sheet));
    Review::new(summary, findings)
}

/// The review of a run whose salaries and treasury cannot be opened for now. `facts` gives them all as zero.
///
/// `None` if they could show the file to be surely wrong, so that no yes can stand in for them.
pub fn review_unopened(sheet: &Sheet<Cents>, facts: &PayFacts) -> Option<Review> {
    let Review { summary: Summary::Pay { period, year, workers, bonuses, .. }, mut findings, .. } =
        review_pay(sheet, facts)
    else {
        return None;
    };
    findings.retain(|it| {
        !matches!(it, Finding::TreasuryShort { .. } | Finding::ZeroPay { .. } | Finding::UnusualAmount { .. })
    });
    findings.push(Finding::NotOpened);
    let is_safe = !sheet.states_salaries() && sheet.unread.iter().all(|column| column.amounts.is_empty());
    is_safe.then(|| Review::new(Summary::Unopened { period, year, workers, bonuses }, findings))
}

#[derive(Clone, Copy)]
struct Payment {
    /// The worker's salary, whether or not this pays it.
    usual: Cents,
    salary: Cents,
    /// All that comes on top of that.
    extra: Cents,
    /// How much of that is a bonus.
    bonus: Cents,
}

impl PayFacts {
    fn overlaps(&self) -> Vec<(&EarlierPeriod, Overlap)> {
        self.period.map(|period| overlaps(&period, self.year, &self.earlier)).unwrap_or_default()
    }
}

fn paid_before<T>(due: &[&Row<T>], facts: &PayFacts) -> Vec<Finding> {
    let finding = |(&EarlierPeriod { run, name, ref paid, .. }, overlap)| {
        let paid: BTreeSet<_> = paid.iter().collect();
        let remark = |row: &Row<T>| paid.contains(&row.worker).then(|| "was paid for that period".into());
        about(due, remark, |lines| match overlap {
            Overlap::Sure => Finding::PaidForTheseDays { run, name, lines },
            Overlap::Possible => Finding::MaybePaidForTheseDays { run, name, lines },
        })
    };
    facts.overlaps().into_iter().filter_map(finding).collect()
}

/// A period over New Year belongs to either year.
fn tax_year(facts: &PayFacts) -> Option<Finding> {
    let (chosen, year) = (facts.period?, facts.year);
    let period = chosen.dates?;
    let years = period.first.year() as u16..=period.last.year() as u16;
    if *years.start() > year && !chosen.has_begun {
        return Some(Finding::YearNotStarted { period, year });
    }
    (!years.contains(&year)).then_some(Finding::OtherTaxYear { period, year })
}

fn length(facts: &PayFacts) -> Option<Finding> {
    let period = facts.period.filter(|period| !period.has_begun)?.dates?;
    let previous = facts.earlier.iter().max_by_key(|other| other.run)?.dates(facts.year)?;
    (!Period::are_alike(period.days(), previous.days()))
        .then_some(Finding::UnusualLength { period, previous })
}

/// A weekend between two working weeks is no gap.
fn gap(facts: &PayFacts) -> Option<Finding> {
    let period = facts.period.filter(|period| !period.has_begun)?.dates?;
    // If the latest period has no dates, it may have filled the gap.
    facts.earlier.iter().max_by_key(|other| other.run)?.dates(facts.year)?;
    let previous =
        facts.earlier.iter().filter_map(|other| other.dates(facts.year)).max_by_key(|it| it.last)?;
    ((period.first - previous.last).get_days() > 3).then_some(Finding::DaysSkipped { period, previous })
}

fn amounts(payments: &[&Row<Payment>], columns: &[Column], facts: &PayFacts) -> Vec<Finding> {
    let dropped = |row: &Row<Payment>| {
        let cell = |it: &Column| {
            let index = it.amounts.binary_search_by_key(&row.line, |(line, _)| *line).ok()?;
            Some(format!("{:?} under {:?}", it.amounts[index].1, it.name))
        };
        let cells: Vec<_> = columns.iter().filter_map(cell).collect();
        (!cells.is_empty()).then(|| format!("has {}", cells.join(" and ")))
    };
    let nothing = |row: &Row<Payment>| dropped(row).is_none().then(|| "has no salary and no bonus".into());
    let (zeros, others): (Vec<_>, Vec<_>) =
        payments.iter().copied().partition(|it| (it.value.salary + it.value.extra).0 == 0);
    let middle = median(others.iter().map(|row| row.value.salary + row.value.extra));
    let months = facts.period.and_then(|it| it.dates).map_or(1, |it| it.days().div_ceil(31));
    let most = if others.len() < LINES_OF_A_MEDIAN { MOST_FOR_A_MONTH_ALONE } else { MOST_FOR_A_MONTH };
    let most = Cents(most.0 * u64::from(months));
    let large =
        |&Row { value: Payment { usual, salary, extra, .. }, .. }: &Row<Payment>| match (usual, salary) {
            (Cents(0), _) if extra.0 > middle.0 * TIMES_THE_MEDIAN => {
                Some(format!("gets {extra}, and the run's median is {middle}"))
            }
            (Cents(0), _) => (extra > most)
                .then(|| format!("gets {extra}, which is over {most}, and has no salary to compare")),
            _ if extra.0 <= usual.0 * TIMES_THE_SALARY => None,
            (_, Cents(0)) => Some(format!("gets {extra}, and has a salary of {usual}")),
            _ => Some(format!("gets a bonus of {extra} on a salary of {salary}")),
        };

    let mut findings = Vec::new();
    findings.extend(about(&zeros, dropped, |lines| Finding::PayInUnusedColumns { lines }));
    findings.extend(about(&zeros, nothing, |lines| Finding::ZeroPay { lines }));
    findings.extend(about(payments, large, |lines| Finding::UnusualAmount { lines }));
    findings
}

fn left_out<T>(sheet: &Sheet<T>, facts: &PayFacts) -> Option<Finding> {
    let overlaps = facts.overlaps();
    let paid_otherwise =
        overlaps.iter().filter(|(_, it)| *it == Overlap::Sure).flat_map(|(other, _)| &other.paid);
    let in_file = sheet.rows.iter().map(|row| &row.worker);
    let served: BTreeSet<_> = in_file.chain(&facts.already_paid).chain(paid_otherwise).collect();
    let staff = facts.staff.iter().map(|employee| employee.worker);
    let workers: Vec<_> =
        staff.filter(|it| !served.contains(it) && !has_no_key(it, &facts.contracts)).collect();
    (!workers.is_empty()).then_some(Finding::StaffLeftOut { workers })
}
