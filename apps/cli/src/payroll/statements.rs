//! Payslips, totals and a firm's summary, as text or as JSON. Nothing is rounded.

use std::{fmt, ops::Not};

use anyhow::Result;
use jiff::civil::Date;
use serde::{Serialize, Serializer};
use veilpay_payroll::{DUE, Micros, Native, Rate, write_row};
use veilpay_payroll_client::{Firm, Lines, Names, PayPeriod, abi::Contract};
use veilpay_payroll_rules::WaitingTax;
use veilpay_protocol::Address;

use super::{periods::label, table::plain};

/// In the order of [`Lines::named`], each with whether it is shown when it is zero.
const LABELS: [(&str, bool); 10] = [
    ("Gross", true),
    ("Federal tax", true),
    ("State tax", true),
    ("Social security", true),
    ("Retirement", true),
    ("Garnishment", false),
    ("Other deductions", false),
    ("Reimbursement", false),
    ("Advances repaid", false),
    ("Net", true),
];

#[derive(Serialize)]
pub struct Payslip {
    pub run: u32,
    pub names: Names,
    pub period: PayPeriod,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pay_date: Option<Date>,
    pub year: u16,
    pub is_due: bool,
    pub is_reversal: bool,
    pub amounts: Lines,
    pub bonus: Micros,
    pub year_to_date: Lines,
    pub bonus_to_date: Micros,
    /// All net pay from this firm up to this payment.
    pub balance: Micros,
    pub note: String,
    /// That pay went to a former key, which alone can read it.
    #[serde(skip_serializing_if = "Not::not")]
    pub lacks_pay_before_move: bool,
}

impl Payslip {
    pub fn new(run: u32, slip: veilpay_payroll_client::Payslip) -> Self {
        Self {
            run,
            names: slip.names,
            period: slip.period,
            pay_date: slip.pay_date,
            year: slip.year,
            is_due: slip.is_due,
            is_reversal: slip.is_reversal,
            amounts: slip.lines,
            bonus: slip.bonus,
            year_to_date: slip.to_date,
            bonus_to_date: slip.bonus_to_date,
            balance: slip.balance,
            note: slip.note,
            lacks_pay_before_move: slip.lacks_pay_before_move,
        }
    }
}

/// A worker's sums for a tax year.
#[derive(Serialize)]
pub struct Year {
    pub year: u16,
    /// That pay went to a former key, which alone can read it.
    #[serde(skip_serializing_if = "Not::not")]
    pub lacks_pay_before_move: bool,
    pub is_due: bool,
    pub amounts: Lines,
}

#[derive(Serialize)]
pub struct Totals {
    pub run: u32,
    pub period: PayPeriod,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pay_date: Option<Date>,
    pub workers_paid: u32,
    /// The present staff who lack pay for these days, but for the next.
    pub workers_unpaid: usize,
    /// Those who lack it, and were hired after the period's latest run began.
    pub workers_hired_since: usize,
    /// Those who were paid after these figures were read, or an auditor's copy was made.
    pub workers_paid_since: u32,
    pub is_due: bool,
    pub is_outdated: bool,
    /// Its net includes what was handed out early, as advances.
    #[serde(serialize_with = "without_repaid")]
    pub amounts: Lines,
    pub treasury: Micros,
    /// With later deposits and payments. Only the employer may read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub treasury_now: Option<Micros>,
    #[serde(skip_serializing_if = "Not::not")]
    pub treasury_lacks_a_correction: bool,
    /// Of any run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub waiting: Vec<WaitingTax>,
}

impl Totals {
    /// Of one of the contract's runs, by itself.
    pub fn of_one(run: u32, books: veilpay_payroll_client::Totals) -> Self {
        Self {
            run,
            period: books.period,
            pay_date: books.pay_date,
            workers_paid: books.payments,
            workers_unpaid: 0,
            workers_hired_since: 0,
            workers_paid_since: 0,
            is_due: books.is_due,
            is_outdated: books.is_outdated,
            amounts: books.lines,
            treasury: books.treasury,
            treasury_now: None,
            treasury_lacks_a_correction: books.treasury_lacks_a_correction,
            waiting: Vec::new(),
        }
    }
}

/// What is public about a firm, in the final state.
#[derive(Serialize)]
pub struct Summary {
    payroll: Address,
    employer: Address,
    approver: Option<Address>,
    moved_from: Option<Address>,
    is_moving: bool,
    year: u16,
    federal: Rate,
    state: Rate,
    social: Rate,
    retirement: Rate,
    latest_run: u32,
    latest_period: Option<PayPeriod>,
    paid_in_latest_run: u32,
    unpaid_in_latest_run: usize,
    has_payments_due: bool,
    /// The recipient of a withdrawal that is unfinished.
    #[serde(skip_serializing_if = "Option::is_none")]
    withdrawing_to: Option<Address>,
    token: Option<Address>,
    /// Of the four withholdings, the garnishments and the other deductions.
    payees: Option<[Address; 6]>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    waiting: Vec<WaitingTax>,
}

impl Summary {
    pub async fn of(firm: &Firm<Native>) -> Result<Self> {
        let (it, mut runs) = (firm.summary().await?, firm.runs().await?);
        let due = firm.due().await?;
        let latest_period = runs.last().map(|(_, run)| PayPeriod::of(run));
        runs.retain(|(_, run)| latest_period.is_some_and(|it| it.is_same(&PayPeriod::of(run))));
        let named = |address: Address| (!address.is_zero()).then_some(address);
        Ok(Self {
            payroll: firm.address(),
            employer: it.officers.employer,
            approver: named(it.officers.approver),
            moved_from: named(it.predecessor),
            is_moving: it.isMoving,
            token: named(it.token),
            payees: match it.token.is_zero() {
                true => None,
                false => Some(firm.view(Contract::payeesCall {}).await?),
            },
            year: it.year,
            federal: Rate(it.rates.federal),
            state: Rate(it.rates.state),
            social: Rate(it.rates.social),
            retirement: Rate(it.rates.retirement),
            latest_run: runs.first().map_or(0, label),
            latest_period,
            paid_in_latest_run: runs.iter().map(|(_, run)| run.payments).sum(),
            unpaid_in_latest_run: match latest_period {
                Some(period) => firm.unpaid(&period).await?.missed.len(),
                None => 0,
            },
            has_payments_due: !due.runs.is_empty(),
            withdrawing_to: due.withdrawal.map(|it| it.to),
            waiting: firm.waiting_taxes().await?,
        })
    }
}

fn without_repaid<S: Serializer>(lines: &Lines, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(shown(*lines))
}

pub fn write_lines(f: &mut fmt::Formatter<'_>, columns: &[Lines]) -> fmt::Result {
    for (row, (label, is_always_shown)) in LABELS.into_iter().enumerate() {
        let cells = columns.iter().map(|lines| lines.named()[row].1);
        if is_always_shown || cells.clone().any(|cell| cell.0 != 0) {
            write_row(f, label, cells)?;
        }
    }
    Ok(())
}

fn write_pay_date(f: &mut fmt::Formatter<'_>, date: Option<Date>) -> fmt::Result {
    date.map_or(Ok(()), |it| writeln!(f, "{:<18}{it}", "Pay date"))
}

fn note_move(f: &mut fmt::Formatter<'_>, lacks_pay: bool) -> fmt::Result {
    if !lacks_pay {
        return Ok(());
    }
    writeln!(
        f,
        "INCOMPLETE: the year lacks the pay from before the firm moved. It went to a former key, or the ledger no longer has it."
    )
}

/// Unexplained, `$957.055` looks like a mistake, or like thousands.
fn note_fractions(f: &mut fmt::Formatter<'_>, columns: &[Lines]) -> fmt::Result {
    if columns.iter().flat_map(Lines::named).all(|(_, amount)| amount.is_whole_cents()) {
        return Ok(());
    }
    writeln!(f, "Amounts are exact: fractions of a cent are not rounded.")
}

impl fmt::Display for Payslip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in
            [("Employer", &self.names.firm), ("Worker", &self.names.worker), ("Note", &self.note)]
        {
            if !text.is_empty() {
                writeln!(f, "{label:<18}{}", plain(text))?;
            }
        }
        writeln!(f, "{:<18}{}, in tax year {}", "Period", self.period, self.year)?;
        write_pay_date(f, self.pay_date)?;
        let columns = [self.amounts, self.year_to_date];
        write_row(f, "Payslip", [format!("Run {}", self.run), "Year to date".into()])?;
        write_lines(f, &columns)?;
        write_row(f, "Bonuses", [self.bonus, self.bonus_to_date])?;
        if self.is_reversal {
            writeln!(
                f,
                "REVERSED: this payment was taken back before it was paid. The year to date leaves it out."
            )?;
        } else if self.is_due {
            writeln!(f, "DUE: this is not paid yet, and your employer may still correct it.")?;
        }
        note_move(f, self.lacks_pay_before_move)?;
        note_fractions(f, &columns)
    }
}

impl fmt::Display for Year {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(f, "Tax year", [self.year])?;
        write_lines(f, &[self.amounts])?;
        if self.is_due {
            writeln!(f, "{DUE}")?;
        }
        note_move(f, self.lacks_pay_before_move)?;
        note_fractions(f, &[self.amounts])
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<18}{}", "Period", self.period)?;
        write_pay_date(f, self.pay_date)?;
        write_row(f, "Totals", [format!("Run {}", self.run)])?;
        write_row(f, "Workers paid", [self.workers_paid])?;
        if self.workers_unpaid != 0 {
            write_row(f, "Staff NOT paid", [self.workers_unpaid])?;
        }
        if self.workers_hired_since != 0 {
            write_row(f, "Hired after it", [self.workers_hired_since])?;
        }
        write_lines(f, &[self.amounts])?;
        write_row(f, "Treasury after it", [self.treasury])?;
        self.treasury_now.map_or(Ok(()), |now| write_row(f, "Treasury now", [now]))?;
        if self.treasury_lacks_a_correction {
            writeln!(
                f,
                "The treasury after it is as it stood then. An earlier run has been corrected since."
            )?;
        }
        if self.is_outdated && self.treasury_now.is_some() {
            writeln!(f, "OUT OF DATE: the run has changed while these figures were opened. Run this again.")?;
        } else if self.is_outdated {
            writeln!(
                f,
                "OUT OF DATE: the run has changed since this copy was granted. Ask the employer for a new grant."
            )?;
        }
        if self.is_due {
            writeln!(f, "{DUE}")?;
        }
        self.waiting.iter().try_for_each(|it| writeln!(f, "{it}"))?;
        writeln!(f, "The net includes any part of this pay that was handed out early, as an advance.")?;
        note_fractions(f, &[self.amounts])
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payroll, employer, year, federal, state, social, retirement, .. } = self;
        writeln!(f, "Payroll     {payroll}\nEmployer    {employer}")?;
        self.approver.map_or(Ok(()), |approver| writeln!(f, "Approver    {approver}"))?;
        let state_of_move = if self.is_moving { ", NOT FINISHED" } else { "" };
        self.moved_from.map_or(Ok(()), |old| writeln!(f, "Moved from  {old}{state_of_move}"))?;
        writeln!(f, "Year        {year}")?;
        writeln!(
            f,
            "Withholds   federal {federal}%, state {state}%, social {social}%, retirement {retirement}%"
        )?;
        self.token.map_or(Ok(()), |token| writeln!(f, "Pays in     {token}"))?;
        for (payee, (line, _)) in self.payees.iter().flatten().zip(&LABELS[1..]) {
            writeln!(f, "  {line:<17} to {payee}")?;
        }
        if let Some(to) = self.withdrawing_to {
            writeln!(
                f,
                "UNFINISHED  A withdrawal to {to}. `release` pays it out, and `withdraw 0` calls it off."
            )?;
        }
        self.waiting.iter().try_for_each(|it| writeln!(f, "WAITING     {it}"))?;
        let Some(period) = self.latest_period else { return writeln!(f, "Latest run  none yet") };
        write!(f, "Latest run  {}, for {period}, with {} paid", self.latest_run, self.paid_in_latest_run)?;
        if self.unpaid_in_latest_run != 0 {
            write!(f, " and {} of the staff NOT paid", self.unpaid_in_latest_run)?;
        }
        if self.has_payments_due {
            write!(
                f,
                "\nDUE         Some payments are not paid for good. `veilpay payroll release` pays them."
            )?;
        }
        Ok(())
    }
}

/// An employer is never told what was repaid, and a zero would claim that nothing was.
pub fn shown(lines: Lines) -> impl Iterator<Item = (&'static str, Micros)> {
    lines.named().into_iter().filter(|(name, _)| *name != "repaid")
}
