//! A job in words and rows, for somebody who is about to approve it and did not make it.
//!
//! The steps that are signed are made from the same [`Job`], so nothing can be shown that is not signed.

use alloy_primitives::Address;
use alloy_sol_types::SolInterface;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Hex, Micros, Rate, sheet::Row};

use crate::{
    Amounts, Backing, Error, Items, Job, Pay, Payday, Withdrawal, abi::Contract::ContractCalls as Call,
};

const PAYEES: [&str; 6] =
    ["Federal tax", "State tax", "Social security", "Retirement", "Garnishment", "Other deductions"];

/// Each with the name of its column.
type Cells = Vec<(&'static str, String)>;

/// All that a job does, at most.
#[derive(Debug, Serialize, TS)]
pub struct Description {
    /// What it is, with its sums.
    pub words: String,
    /// What it does for each worker.
    #[ts(as = "Vec<(Hex, Cells)>")]
    pub rows: Vec<(Address, Cells)>,
}

impl Job {
    /// Fails for whatever it cannot put into words.
    pub fn describe(&self) -> Result<Description, Error> {
        let only = |workers: &[Address]| workers.iter().map(|&it| (it, Cells::new())).collect();
        let rows = match self {
            Self::Hire { rows, .. } => table(rows, |it| {
                terms(Some(&it.name).filter(|it| !it.is_empty()), Some(it.terms.salary), it.terms.limit)
            }),
            Self::SetTerms(rows) => table(rows, |it| terms(it.name.as_ref(), it.salary, it.limit)),
            Self::Pay(payday) => table(&payday.rows, payment),
            Self::Dismiss(workers) | Self::GrantTaxes { workers, .. } => only(workers),
            _ => Vec::new(),
        };
        Ok(Description { words: self.in_words()?, rows })
    }

    fn in_words(&self) -> Result<String, Error> {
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
            Self::Hire { rows, takes_back } => format!(
                "Hire {}, for {} each period.{}",
                workers(rows.len()),
                sum(rows.iter().map(|row| row.value.terms.salary)),
                if *takes_back { " Any of them who were dismissed are taken back." } else { "" }
            ),
            Self::SetTerms(rows) => format!("Change the terms of {}.", workers(rows.len())),
            Self::Dismiss(leavers) => format!("Dismiss {}.", workers(leavers.len())),
            Self::Pay(payday) => of_payday(payday),
            Self::Reverse { worker, payment, note } => {
                format!("Take back the pay of {worker} in run {}: {note:?}.", payment.run)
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
            Self::GrantTaxes { authority, year, workers: some } => {
                format!("Let {authority} read the taxes of {} for {year}.", workers(some.len()))
            }
            Self::Officers { employer, approver, reader, .. } => format!(
                "From now on, {employer} is the employer, and {}. The key {reader} reads all figures. A new employer or reader \
                 calls off any withdrawal that waits.",
                approver.map_or("there is no second approver".into(), |it| format!(
                    "{it} is the second approver"
                ))
            ),
            Self::Call(data) => of_call(Call::abi_decode_validate(data).map_err(|_| Error::Indescribable)?)?,
        })
    }
}

fn of_call(call: Call) -> Result<String, Error> {
    Ok(match call {
        Call::setRates(it) => {
            let [federal, state, social, retirement] =
                [it.next.federal, it.next.state, it.next.social, it.next.retirement].map(Rate);
            format!(
                "Withhold {federal}% federal tax, {state}% state tax, {social}% social security and {retirement}% for retirement."
            )
        }
        Call::startYear(it) => format!("Start tax year {}.", it.next),
        Call::closeDebt(it) => format!("Close the debt of {}.", it.account),
        Call::setPayees(it) => of_payees(&it.next),
        _ => return Err(Error::Indescribable),
    })
}

fn of_payday(Payday { period, rows, label, is_held }: &Payday) -> String {
    let (mut bonuses, mut lines) = (Vec::new(), Vec::new());
    for row in rows {
        match row.value.amounts {
            Amounts::Bonus(bonus) => bonuses.push(bonus),
            Amounts::Items(items) => lines.extend(lines_of(items).map(|(_, cents)| cents)),
        }
    }
    let mut words = format!("Pay {} for {period}.", workers(rows.len()));
    if !bonuses.is_empty() {
        let salaries = if period.off_cycle.is_some() { "with no salary" } else { "beside any salaries" };
        words += &format!(" Bonuses are {}, {salaries}.", sum(bonuses));
    }
    if !lines.is_empty() {
        words += &format!(" Itemised pay takes {} from the treasury.", sum(lines));
    }
    if *label != 0 {
        words += &format!(" The run gets the number {label}.");
    }
    if !is_held {
        words += " It is not held, so it can be paid for good without a release.";
    }
    words
}

fn of_payees(payees: &[Address; 6]) -> String {
    let each = PAYEES.iter().zip(payees).map(|(line, payee)| format!(" {line} to {payee}."));
    format!("Pay what is withheld like this.{}", String::from_iter(each))
}

fn table<T>(rows: &[Row<T>], cells: impl Fn(&T) -> Cells) -> Vec<(Address, Cells)> {
    rows.iter().map(|row| (row.worker, cells(&row.value))).collect()
}

/// A salary or a limit of zero is shown too, since it is a change.
fn terms(name: Option<&String>, salary: Option<Cents>, limit: Option<Cents>) -> Cells {
    let cells = [("name", name.cloned()), ("salary", salary.map(plain)), ("limit", limit.map(plain))];
    cells.into_iter().filter_map(|(column, cell)| Some((column, cell?))).collect()
}

fn payment(Pay { amounts, note }: &Pay) -> Cells {
    let mut cells = match *amounts {
        Amounts::Bonus(bonus) => vec![("bonus", plain(bonus))],
        Amounts::Items(items) => {
            let lines = lines_of(items).map(|(column, cents)| (column, Micros::from(cents)));
            let lines = lines.into_iter().chain([("bonus", Micros::from_cents(items.bonus_cents.into()))]);
            lines
                .filter(|&(column, it)| it.0 != 0 || column == "net")
                .map(|(column, it)| (column, plain(it)))
                .collect()
        }
    };
    cells.extend((!note.is_empty()).then(|| ("note", note.clone())));
    cells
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

/// As a file has it.
fn plain(amount: impl Into<Micros>) -> String {
    amount.into().to_string().replace(['$', ','], "")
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
        from_value::<Job>(job).unwrap().describe().unwrap()
    }

    #[test]
    fn itemised_pay_is_summed_from_what_is_signed_and_its_bonus_is_in_dollars() {
        let items = json!({ "net": "2500.00", "bonus_cents": 2500, "note": "-2475.00" });
        let row = json!({ "line": 2, "worker": Address::ZERO, "value": { "amounts": { "items": items }, "note": "" } });
        let period = json!({ "dates": { "first": "2027-01-01", "last": "2027-01-31" }, "off_cycle": null });
        let shown =
            describe(json!({ "pay": { "period": period, "label": 0, "is_held": true, "rows": [row] } }));
        assert!(shown.words.ends_with("Itemised pay takes $2,500.00 from the treasury."), "{shown:?}");
        assert_eq!(shown.rows[0].1, [("net", "2500.00".into()), ("bonus", "25.00".into())]);
    }

    #[test]
    fn a_salary_that_is_cut_to_nothing_is_shown() {
        let shown = describe(
            json!({ "set_terms": [{ "line": 2, "worker": Address::ZERO, "value": { "salary": "0" } }] }),
        );
        assert_eq!(shown.rows[0].1, [("salary", "0.00".into())]);
    }

    #[test]
    fn a_raise_that_is_written_as_a_list_is_shown() {
        let shown = describe(
            json!({ "set_terms": [{ "line": 2, "worker": Address::ZERO, "value": ["9000", null, null] }] }),
        );
        assert_eq!(shown.rows[0].1, [("salary", "9000.00".into())]);
    }

    #[test]
    fn a_bare_call_that_has_no_words_is_refused() {
        let job = Job::call(Contract::dismissCall { accounts: vec![Address::ZERO] });
        assert!(matches!(job.describe(), Err(Error::Indescribable)));
    }
}
