//! A job in words and rows, for somebody who is about to approve it and did not make it.
//!
//! All of it follows from the [`Job`], which the signed steps are made from, and from [`Facts`] of the ledger.

use alloy_primitives::Address;
use alloy_sol_types::SolInterface;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Hex, Micros, Raise, Rate, Review, Severity, sheet::Row};

use crate::{
    Amounts, Backing, Error, Items, Job, Lines, NewTerms, Newcomer, Pay, PayPeriod, Payday, Withdrawal,
    abi::{Contract::ContractCalls as Call, Rates},
};

const PAYEES: [&str; 6] =
    ["Federal tax", "State tax", "Social security", "Retirement", "Garnishment", "Other deductions"];

/// All that a job does, at most.
#[derive(Debug, Serialize, TS)]
pub struct Description {
    /// What it is, with its sums.
    pub words: String,
    /// What it does for each worker.
    pub rows: Vec<Effect>,
}

/// What a job does for one worker. Each figure and text has the name of its column.
#[derive(Debug, Serialize, TS)]
#[allow(missing_docs)]
pub struct Effect {
    #[ts(as = "Hex")]
    pub worker: Address,
    /// As the firm has it. It is empty for a worker who has none.
    pub name: String,
    /// Its staff number, likewise.
    pub number: String,
    pub amounts: Vec<(&'static str, Micros)>,
    /// They are the employer's.
    pub texts: Vec<(&'static str, String)>,
}

/// What a review marked "Check", in the words that the employer saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct Check {
    pub message: String,
    pub details: Vec<String>,
}

impl Check {
    /// Those of a review.
    pub fn all_in(review: &Review) -> Vec<Self> {
        let doubts = review.findings.iter().filter(|it| it.severity() == Severity::Doubt);
        doubts.map(|it| Self { message: it.to_string(), details: review.details(it) }).collect()
    }
}

/// What the ledger says of the firm that a job is for.
#[derive(Default)]
pub struct Facts {
    /// Those of regular pay.
    pub rates: Rates,
    /// One for each of [`Job::workers`], in that order.
    pub workers: Vec<WorkerFacts>,
    /// The payment that a reversal takes back.
    pub reversed: Option<(PayPeriod, Lines)>,
}

/// What the ledger says of one worker. An amount that the job does not rest on is zero.
#[derive(Clone, Default)]
#[allow(missing_docs)]
pub struct WorkerFacts {
    /// It has had this pay, or is hired or dismissed already.
    pub is_done: bool,
    pub name: String,
    pub number: String,
    pub salary: Cents,
    pub limit: Cents,
}

impl WorkerFacts {
    fn effect(&self, worker: Address) -> Effect {
        Effect {
            worker,
            name: self.name.clone(),
            number: self.number.clone(),
            amounts: Vec::new(),
            texts: Vec::new(),
        }
    }
}

impl Job {
    /// Those whom it names.
    pub fn workers(&self) -> Vec<Address> {
        match self {
            Self::GrantTaxes { workers, .. } => workers.clone(),
            Self::Call(data) => match Call::abi_decode(data) {
                Ok(Call::closeDebt(it)) => vec![it.account],
                _ => Vec::new(),
            },
            _ => self.clone().addressees_mut().into_iter().map(|it| *it).collect(),
        }
    }

    /// The workers whose pay or terms it changes.
    pub(crate) fn addressees_mut(&mut self) -> Vec<&mut Address> {
        fn of<T>(rows: &mut [Row<T>]) -> Vec<&mut Address> {
            rows.iter_mut().map(|row| &mut row.worker).collect()
        }
        match self {
            Self::Hire { rows, .. } => of(rows),
            Self::SetTerms(rows) => of(rows),
            Self::NewLinks(rows) => of(rows),
            Self::Roster(it) => {
                of(&mut it.hires).into_iter().chain(of(&mut it.changes)).chain(&mut it.leavers).collect()
            }
            Self::Pay(payday) => of(&mut payday.rows),
            Self::Dismiss(workers) => workers.iter_mut().collect(),
            Self::Reverse { worker, .. } => vec![worker],
            _ => Vec::new(),
        }
    }

    /// Fails for whatever it cannot put into words.
    pub fn describe(&self, facts: &Facts) -> Result<Description, Error> {
        let named = self.workers();
        if named.len() != facts.workers.len() {
            return Err(Error::Indescribable);
        }
        match self {
            Self::Hire { rows, takes_back } => Ok(of_hires(rows, *takes_back, &facts.workers)),
            Self::SetTerms(rows) => Ok(of_terms(rows, &facts.workers)),
            Self::Roster(_) => self.describe_parts(facts),
            Self::Pay(payday) => Ok(of_payday(payday, &facts.workers)),
            Self::Reverse { worker, payment, note } => {
                let (period, Lines { gross, reimbursement, .. }) =
                    facts.reversed.ok_or(Error::Indescribable)?;
                let (total, run) = (Micros(gross.0 + reimbursement.0), payment.run);
                let row = Effect {
                    amounts: [("gross", gross)]
                        .into_iter()
                        .chain(unless_zero("reimbursement", reimbursement))
                        .collect(),
                    texts: of_note(note),
                    ..facts.workers[0].effect(*worker)
                };
                let words = format!("Take back {total} from 1 worker: its pay for {period}, in run {run}.");
                Ok(Description { words, rows: vec![row] })
            }
            _ => {
                let left = named.into_iter().zip(&facts.workers).filter(|(_, it)| !it.is_done);
                let rows = Vec::from_iter(left.map(|(worker, it)| it.effect(worker)));
                Ok(Description { words: self.in_words(rows.len(), &facts.rates)?, rows })
            }
        }
    }

    fn describe_parts(&self, facts: &Facts) -> Result<Description, Error> {
        let (mut words, mut all, mut workers) = (Vec::new(), Vec::new(), facts.workers.iter().cloned());
        for part in self.parts() {
            let workers = workers.by_ref().take(part.workers().len()).collect();
            let mut own = part.describe(&Facts { workers, ..Facts::default() })?;
            let status = matches!(part, Self::Dismiss(_)).then(|| ("new status", "dismissed".to_owned()));
            own.rows.iter_mut().for_each(|row| row.texts.extend(status.clone()));
            words.push(own.words);
            all.extend(own.rows);
        }
        Ok(Description { words: words.join(" "), rows: all })
    }

    /// For a job that has no amount for each of its `count` workers.
    fn in_words(&self, count: usize, rates: &Rates) -> Result<String, Error> {
        Ok(match self {
            Self::Name(name) => format!("Rename the firm to {name:?}."),
            Self::Deposit { cents, reference, is_whole } => {
                format!(
                    "{} {cents}{}.",
                    if *is_whole { "Set the treasury to" } else { "Deposit" },
                    under(reference)
                )
            }
            Self::Carry { treasury, deficit } => format!(
                "{}Take the old firm's deficit of {deficit} from the treasury.",
                treasury.map(|it| format!("Set the treasury to {it}. ")).unwrap_or_default()
            ),
            Self::Withdraw(Withdrawal { amount, to, reference, replaces }) => {
                let other =
                    replaces.map(|it| format!(" This calls off the withdrawal that waits for {}.", it.to));
                format!(
                    "Take {amount} from the treasury, for {to}{}.{}",
                    under(reference),
                    other.unwrap_or_default()
                )
            }
            Self::AdoptToken(Backing { token, payees }) => format!(
                "Pay in the token {token} from now on, for good. The treasury starts at zero. While anybody owes an \
                 advance, only stop all credit instead. {}",
                of_payees(payees)
            ),
            Self::Dismiss(_) => format!("Dismiss {}.", workers(count)),
            Self::NewLinks(_) => {
                format!("Give {} a new link. Whoever has a worker's link can claim its pay.", workers(count))
            }
            Self::GrantAuditor { auditor, runs } => {
                format!(
                    "Let {auditor} read the totals of run {}.",
                    Vec::from_iter(runs.iter().map(u32::to_string)).join(", ")
                )
            }
            Self::GrantEarlierRun { auditor, run } => {
                format!("Let {auditor} read the totals of run {run}, from before the firm moved.")
            }
            Self::GrantTaxes { authority, year, .. } => {
                format!("Let {authority} read the taxes of {} for {year}.", workers(count))
            }
            Self::Officers { employer, approver, reader, .. } => format!(
                "From now on, {employer} is the employer, and {}. The key {reader} reads all figures. A new employer or reader \
                 calls off any withdrawal that waits.",
                approver.map_or("there is no second approver".into(), |it| format!(
                    "{it} is the second approver"
                ))
            ),
            Self::Call(data) => {
                of_call(Call::abi_decode_validate(data).map_err(|_| Error::Indescribable)?, rates)?
            }
            Self::Hire { .. } | Self::SetTerms(_) | Self::Roster(_) | Self::Pay(_) | Self::Reverse { .. } => {
                return Err(Error::Indescribable);
            }
        })
    }
}

fn of_call(call: Call, rates: &Rates) -> Result<String, Error> {
    let percents = |it: &Rates| [it.federal, it.state, it.social, it.retirement].map(Rate);
    Ok(match call {
        Call::setRates(it) => {
            let ([federal, state, social, retirement], [a, b, c, d]) = (percents(&it.next), percents(rates));
            format!(
                "Withhold {federal}% federal tax, {state}% state tax, {social}% social security and {retirement}% for \
                 retirement. Until now these are {a}%, {b}%, {c}% and {d}%."
            )
        }
        Call::setSponsor(it) => format!("Have the quota of {} pay for the firm's work.", it.sponsor),
        Call::startYear(it) => format!("Start tax year {}. There is no way back.", it.next),
        Call::correctFirstDay(it) => format!(
            "Pay for the days from {} on. The firm that this one moved from has paid for the earlier ones.",
            PayPeriod::date(it.firstDay)
        ),
        Call::closeDebt(it) => format!("Close the debt of {}.", it.account),
        Call::setPayees(it) => of_payees(&it.next),
        _ => return Err(Error::Indescribable),
    })
}

fn of_hires(file: &[Row<Newcomer>], takes_back: bool, facts: &[WorkerFacts]) -> Description {
    let (mut rows, mut salaries) = (Vec::new(), Vec::new());
    for (Row { worker, value: Newcomer { name, terms, number, raise, dated, link }, .. }, now) in
        file.iter().zip(facts)
    {
        let mut row = Effect { name: name.clone(), ..now.effect(*worker) };
        if !now.is_done {
            salaries.push(terms.salary);
            row.amounts.push(("salary", terms.salary.into()));
            row.texts.extend(of_profile(Some(number).filter(|it| !it.is_empty()), *raise, *dated));
            row.texts
                .extend(link.map(|_| ("address", "none, so whoever has its link claims its pay".into())));
            row.amounts.extend(terms.limit.map(|it| ("limit", it.into())));
            row.texts
                .extend((!now.name.is_empty() && now.name != *name).then(|| ("old name", now.name.clone())));
        } else if now.name.is_empty() && !name.is_empty() {
            row.texts.push(("new name", std::mem::take(&mut row.name)));
        } else {
            continue;
        }
        rows.push(row);
    }
    let mut words = format!("Hire {}, for {} each period.", workers(salaries.len()), sum(salaries.clone()));
    if salaries.len() < file.len() {
        words += &format!(" The file has {} more, hired before.", file.len() - salaries.len());
    }
    if takes_back {
        words += " Any of them who were dismissed are taken back.";
    }
    Description { words, rows }
}

/// A salary or a limit of zero is shown too, since it is a change.
fn of_terms(file: &[Row<NewTerms>], facts: &[WorkerFacts]) -> Description {
    let change = |old, now: Cents, column, next: Option<Cents>| {
        next.into_iter().flat_map(move |next| [(old, now.into()), (column, next.into())])
    };
    let rows = file.iter().zip(facts).map(|(Row { worker, value, .. }, now)| Effect {
        amounts: change("old salary", now.salary, "salary", value.salary)
            .chain(change("old salary", now.salary, "later salary", value.raise.map(|it| it.salary)))
            .chain(change("old limit", now.limit, "limit", value.limit))
            .collect(),
        texts: (value.name.clone().map(|it| ("new name", it)).into_iter())
            .chain(of_profile(value.number.as_ref(), value.raise, value.dated))
            .chain(value.ends_raise.then(|| ("waiting raise", "none".into())))
            .collect(),
        ..now.effect(*worker)
    });
    let salaries = file.iter().zip(facts).filter_map(|(row, now)| Some((now.salary, row.value.salary?)));
    let (before, after): (Vec<_>, Vec<_>) = salaries.unzip();
    let mut words = format!("Change the terms of {}.", workers(file.len()));
    if !after.is_empty() {
        words +=
            &format!(" The salaries that it sets go from {} to {} each period.", sum(before), sum(after));
    }
    Description { words, rows: rows.collect() }
}

fn of_payday(
    Payday { period, pay_date, rows: file, label, is_held }: &Payday,
    facts: &[WorkerFacts],
) -> Description {
    let (mut rows, mut salaries, mut bonuses, mut itemised) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (Row { worker, value: Pay { amounts, note }, .. }, now) in file.iter().zip(facts) {
        if now.is_done {
            continue;
        }
        let amounts = match *amounts {
            Amounts::Bonus(bonus) => {
                let salary = if period.off_cycle.is_some() { Cents(0) } else { now.salary };
                salaries.push(salary);
                bonuses.push(bonus);
                vec![("gross", sum([salary, bonus])), ("salary", salary.into()), ("bonus", bonus.into())]
            }
            Amounts::Items(items) => {
                itemised.extend(lines_of(items).map(|(_, cents)| cents));
                of_items(items)
            }
        };
        rows.push(Effect { amounts, texts: of_note(note), ..now.effect(*worker) });
    }
    let total = sum([&salaries, &bonuses, &itemised].into_iter().flatten().copied());
    let mut words = format!("Pay {total} to {} for {period}.", workers(rows.len()));
    if !bonuses.is_empty() {
        words += &format!(" Salaries are {}, and bonuses {}.", sum(salaries), sum(bonuses));
    }
    if !itemised.is_empty() {
        words += &format!(" Itemised pay takes {} from the treasury.", sum(itemised));
    }
    if rows.len() < file.len() {
        words += &format!(" The file has {} more, paid before.", file.len() - rows.len());
    }
    if let Some(date) = pay_date {
        words += &format!(" The pay date is {date}.");
    }
    if *label != 0 {
        words += &format!(" The run gets the number {label}.");
    }
    if !is_held {
        words += " It is not held, so it can be paid for good without a release.";
    }
    Description { words, rows }
}

fn of_profile(
    number: Option<&String>,
    raise: Option<Raise>,
    dated: Option<Raise>,
) -> impl Iterator<Item = (&'static str, String)> {
    let raise = raise.map(|it| ("waiting raise", format!("to {}, from {}", it.salary, it.from)));
    let dated = dated.map(|it| ("earlier salary", format!("{}, before {}", it.replaces, it.from)));
    number.map(|it| ("new staff number", it.clone())).into_iter().chain(raise).chain(dated)
}

fn of_payees(payees: &[Address; 6]) -> String {
    let each = PAYEES.iter().zip(payees).map(|(line, payee)| format!(" {line} to {payee}."));
    format!("Pay what is withheld like this.{}", String::from_iter(each))
}

fn of_items(items: Items) -> Vec<(&'static str, Micros)> {
    let [(net, cents), others @ ..] = lines_of(items);
    let others = others.into_iter().flat_map(|(column, cents)| unless_zero(column, cents.into()));
    let bonus = unless_zero("bonus", Micros::from_cents(items.bonus_cents.into()));
    [("gross", items.gross().into()), (net, cents.into())].into_iter().chain(others).chain(bonus).collect()
}

fn unless_zero(column: &'static str, amount: Micros) -> Option<(&'static str, Micros)> {
    (amount.0 != 0).then_some((column, amount))
}

fn of_note(note: &str) -> Vec<(&'static str, String)> {
    Vec::from_iter((!note.is_empty()).then(|| ("note", note.into())))
}

/// Together they are what it takes from the treasury.
fn lines_of(items: Items) -> [(&'static str, Cents); 8] {
    let Items {
        net,
        federal,
        state,
        social,
        retirement,
        garnishment,
        deductions,
        reimbursement,
        bonus_cents: _,
    } = items;
    [
        ("net", net),
        ("federal", federal),
        ("state", state),
        ("social", social),
        ("retirement", retirement),
        ("garnishment", garnishment),
        ("deductions", deductions),
        ("reimbursement", reimbursement),
    ]
}

/// In a type so wide that no file can make it wrap.
fn sum(amounts: impl IntoIterator<Item = Cents>) -> Micros {
    Micros(amounts.into_iter().map(|it| Micros::from(it).0).sum())
}

fn under(reference: &str) -> String {
    if reference.is_empty() { String::new() } else { format!(", with the reference {reference:?}") }
}

fn workers(count: usize) -> String {
    format!("{count} worker{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;
    use crate::abi::Contract;

    fn describe(job: serde_json::Value) -> Description {
        let worker = WorkerFacts { salary: Cents(500_000), ..WorkerFacts::default() };
        from_value::<Job>(job)
            .unwrap()
            .describe(&Facts { workers: vec![worker], ..Facts::default() })
            .unwrap()
    }

    fn dollars<const N: usize>(amounts: [(&str, u64); N]) -> [(&str, Micros); N] {
        amounts.map(|(column, dollars)| (column, Cents(dollars * 100).into()))
    }

    #[test]
    fn itemised_pay_is_summed_from_what_is_signed_and_its_bonus_is_in_dollars() {
        let items = json!({ "net": "2500.00", "bonus_cents": 2500, "note": "-2475.00" });
        let row = json!({ "line": 2, "worker": Address::ZERO, "value": { "amounts": { "items": items }, "note": "" } });
        let period = json!({ "dates": { "first": "2027-01-01", "last": "2027-01-31" }, "off_cycle": null });
        let shown =
            describe(json!({ "pay": { "period": period, "label": 0, "is_held": true, "rows": [row] } }));
        assert!(shown.words.ends_with("Itemised pay takes $2,500.00 from the treasury."), "{shown:?}");
        assert_eq!(shown.rows[0].amounts, dollars([("gross", 2500), ("net", 2500), ("bonus", 25)]));
    }

    #[test]
    fn a_salary_that_is_cut_to_nothing_is_shown() {
        let shown = describe(
            json!({ "set_terms": [{ "line": 2, "worker": Address::ZERO, "value": { "salary": "0" } }] }),
        );
        assert_eq!(shown.rows[0].amounts, dollars([("old salary", 5000), ("salary", 0)]));
    }

    #[test]
    fn a_raise_that_is_written_as_a_list_is_shown() {
        let shown = describe(
            json!({ "set_terms": [{ "line": 2, "worker": Address::ZERO, "value": ["9000", null, null] }] }),
        );
        assert_eq!(shown.rows[0].amounts, dollars([("old salary", 5000), ("salary", 9000)]));
    }

    #[test]
    fn a_corrected_day_of_a_move_is_shown() {
        let job = Job::move_until(jiff::civil::date(2027, 1, 31)).unwrap();
        assert!(job.describe(&Facts::default()).unwrap().words.contains("from 2027-02-01 on"));
    }

    #[test]
    fn a_bare_call_that_has_no_words_is_refused() {
        let job = Job::call(Contract::dismissCall { accounts: vec![Address::ZERO] });
        assert!(matches!(job.describe(&Facts::default()), Err(Error::Indescribable)));
    }
}
