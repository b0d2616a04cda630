//! Finding the payday that a command means.

use std::collections::BTreeSet;

use anyhow::Result;
use veilpay_payroll::{Native, Period};
use veilpay_payroll_client::{Firm, PayPeriod, PaymentId, abi::Run};
use veilpay_protocol::Address;

use super::{
    first_release::earlier,
    party::Party,
    selection::{OffCycleArg, Selection},
};
use crate::exit::Exit;

/// Where a payday is. A firm that has moved has some in its old contract.
pub enum Found {
    Here(Runs),
    BeforeMove(earlier::Run),
    Nowhere,
}

impl Found {
    /// For what the old contract cannot do. `what` completes "there is no".
    pub fn here(self, what: &str) -> Result<Runs> {
        match self {
            Self::Here(runs) => Ok(runs),
            Self::BeforeMove(run) => Err(Exit::Refused.because(format!(
                "there is no {what} of a run from before the firm moved. Earlier runs are at {}",
                run.firm.address()
            ))),
            Self::Nowhere => Err(Exit::Refused.because("nobody was paid in that run")),
        }
    }
}

/// The contract keeps a run for each kind of payment, and begins another after each funding.
pub struct Runs {
    pub period: PayPeriod,
    pub runs: Vec<(u32, Run)>,
}

impl Runs {
    pub fn numbers(&self) -> Vec<u32> {
        self.runs.iter().map(|(number, _)| *number).collect()
    }

    /// Just those with this label, if one is given, so that the sums of all runs count each payment once.
    pub fn only(mut self, wanted: Option<u32>) -> Self {
        self.runs.retain(|run| wanted.is_none_or(|it| it == label(run)));
        self
    }

    /// A worker's payments in them, oldest first, each with whether it was reversed. If a run with the label `only` has
    /// any, it gives just those.
    pub async fn payments_to(
        &self,
        firm: &Firm<Native>,
        worker: Address,
        only: Option<u32>,
    ) -> Result<Vec<(PaymentId, bool)>> {
        let (account, mut all, mut labelled) = (firm.account_of(worker).await?, Vec::new(), Vec::new());
        for run @ (number, record) in &self.runs {
            let mut payments = firm.payments_in(account, record.year).await?;
            payments.retain(|(it, _)| it.run == *number);
            if only == Some(label(run)) {
                labelled.extend(&payments);
            }
            all.extend(payments);
        }
        let mut payments = if labelled.is_empty() { all } else { labelled };
        // Two due runs may have been paid into by turns. One that stands is always the latest.
        payments.sort_by_key(|(it, is_reversed)| (!is_reversed, it.index));
        Ok(payments)
    }
}

impl Selection {
    /// With a worker, only those runs from before a move count that paid it.
    pub async fn find(&self, firm: &Firm<Native>, party: &Party, worker: Option<Address>) -> Result<Found> {
        let runs = firm.runs().await?;
        let Some(here) = self.among(runs.clone())? else {
            return match earlier::run(firm, party, self, worker).await? {
                Some(run) => Ok(Found::BeforeMove(run)),
                None => self.refuse_other_days(&runs).map(|()| Found::Nowhere),
            };
        };
        match self.run {
            // Release 0.2.0 began the numbers anew at a move.
            Some(run) if firm.had_run_before_move(run).await? => Err(Exit::BadInput.because(format!(
                "run {run} could be {} or one from before the firm moved; give --period, or --payroll {} for that one",
                here.period,
                firm.summary().await?.predecessor
            ))),
            _ => Ok(Found::Here(here)),
        }
    }

    /// Its days, if they are no payday's period, and some runs are booked under them.
    pub async fn several_paydays(&self, firm: &Firm<Native>) -> Result<Option<Period>> {
        let Some(days) = self.ordinary_days() else { return Ok(None) };
        let runs = firm.runs().await?;
        let has_some =
            runs.iter().any(|(_, run)| days.contains(Period { first: run.date(), last: run.date() }));
        // February is a payday that is still to come, where January's was paid on its fifth.
        let is_shorter =
            |run: &Run| run.offCycle.is_zero() && 3 * PayPeriod::of(run).dates.days() < 2 * days.days();
        Ok((has_some && runs.iter().any(|(_, run)| is_shorter(run)) && self.among(runs)?.is_none())
            .then_some(days))
    }

    /// A period names one payday. Days that hold others, such as a quarter, are not days in which nobody was paid.
    fn refuse_other_days(&self, runs: &[(u32, Run)]) -> Result<()> {
        let Some(days) = self.ordinary_days() else { return Ok(()) };
        let periods = runs.iter().map(|(_, run)| PayPeriod::of(run)).filter(|it| it.dates.overlaps(days));
        let options = BTreeSet::from_iter(periods.map(|PayPeriod { dates, off_cycle }| match off_cycle {
            Some(reference) => format!("--off-cycle {reference}"),
            None => format!("--period {}..{}", dates.first, dates.last),
        }));
        if options.is_empty() {
            return Ok(());
        }
        Err(Exit::BadInput.because(format!(
            "no payday is for just {days}, and only the employer's `history` adds paydays up. These have some of those days:\n  {}",
            Vec::from_iter(options).join("\n  ")
        )))
    }

    fn among(&self, mut runs: Vec<(u32, Run)>) -> Result<Option<Runs>> {
        let period = match self.run {
            Some(label) => period_labelled(&runs, label)?,
            None => runs.iter().map(|(_, run)| PayPeriod::of(run)).rfind(|it| {
                match (self.off_cycle, self.period) {
                    (Some(_), _) => it.off_cycle == self.off_cycle,
                    (None, Some(dates)) => it.off_cycle.is_none() && it.dates == dates,
                    (None, None) => true,
                }
            }),
        };
        Ok(period.map(|period| {
            runs.retain(|(_, run)| PayPeriod::of(run).is_same(&period));
            Runs { period, runs }
        }))
    }
}

/// The employer's number for a run, or the contract's if it gave none.
pub fn label((number, run): &(u32, Run)) -> u32 {
    if run.label == 0 { *number } else { run.label }
}

fn period_labelled(runs: &[(u32, Run)], wanted: u32) -> Result<Option<PayPeriod>> {
    let mut periods = runs.iter().filter(|run| label(run) == wanted).map(|(_, run)| PayPeriod::of(run));
    let Some(first) = periods.next() else { return Ok(None) };
    match periods.find(|other| !other.is_same(&first)) {
        Some(other) => {
            Err(Exit::BadInput.because(format!("run {wanted} could be {first} or {other}; give --period")))
        }
        None => Ok(Some(first)),
    }
}

/// What `pay` is to pay for. A number stands for one period only.
pub async fn to_pay(
    firm: &Firm<Native>,
    typed: Option<&str>,
    OffCycleArg { off_cycle }: &OffCycleArg,
    run: Option<u32>,
) -> Result<PayPeriod> {
    let refuse = |reason: String| Exit::BadInput.because(format!("nothing was sent: {reason}"));
    let off_cycle = off_cycle.as_deref().and_then(|it| it.parse().ok());
    let dates =
        typed.map(str::parse::<Period>).transpose().map_err(|error| refuse(format!("the period {error}")))?;
    let mut runs = if run.is_some() { firm.runs().await? } else { Vec::new() };
    runs.retain(|(_, run)| run.label != 0);
    // A firm that has moved numbers its runs by itself, and may have given this number again since.
    let is_meant =
        |it: &Run| dates.is_some_and(|dates| PayPeriod { dates, off_cycle }.is_same(&PayPeriod::of(it)));
    if runs.iter().any(|(_, it)| Some(it.label) == run && is_meant(it)) {
        runs.retain(|(_, it)| is_meant(it));
    }
    let begun = run.map(|label| period_labelled(&runs, label)).transpose()?.flatten();
    match (dates.map(|dates| PayPeriod { dates, off_cycle }), begun) {
        (Some(period), None) => match run {
            Some(run) if firm.had_run_before_move(run).await? && is_after_move(firm, period).await? => {
                Err(refuse(format!("run {run} was paid before the firm moved. A new period needs a new run")))
            }
            _ => Ok(period),
        },
        (Some(period), Some(begun)) if period.is_same(&begun) => Ok(period),
        (None, Some(begun)) if off_cycle.is_none_or(|_| off_cycle == begun.off_cycle) => Ok(begun),
        (_, Some(begun)) => Err(refuse(format!("that run pays for {begun}. A new period needs a new run"))),
        (None, None) => {
            Err(refuse("new pay must say which days it is for, so give `--period`, such as 2027-01".into()))
        }
    }
}

/// The contract refuses any other, with the better reason.
async fn is_after_move(firm: &Firm<Native>, period: PayPeriod) -> Result<bool> {
    Ok(period.off_cycle.is_some() || PayPeriod::day(period.dates.first)? >= firm.summary().await?.firstDay)
}
