//! Paying a file, and what can be done while its payments are due.

use alloy_primitives::aliases::U24;
use anyhow::{Context, Result};
use veilpay_client::Work;
use veilpay_payroll::{Outcome, contract::PAYMENT, sheet::Layout};
use veilpay_payroll_client::{
    Amounts, Error, Job, PayPeriod, Payday,
    abi::Contract::{self, ContractErrors as Refusal},
};
use veilpay_payroll_rules::{Finding, Summary};
use veilpay_protocol::Address;

use super::{
    command::QuotaArg,
    file::FileArgs,
    office::Office,
    periods::Selection,
    results::{Counted, Done},
    review::ReviewArgs,
};
use crate::exit::Exit;

/// What an itemised payment takes from the firm's quota (`Recipe.sol`).
const ITEMISED: Work = Work { adds: 32, muls: 8, inputs: 9 };

impl Office<'_> {
    pub async fn pay(
        &self,
        file: &FileArgs,
        period: PayPeriod,
        label: u32,
        hold: bool,
        review: &ReviewArgs,
        quota: &QuotaArg,
    ) -> Result<()> {
        let sheet = file.read(Layout::payments)?;
        let (size, payday) = (sheet.rows.len(), Payday { period, label, rows: sheet.rows.clone() });
        let mut to_cover = None;
        if !self.is_approver() {
            self.begin_review().await?;
            self.employer.refuse_crowd(&sheet.rows).await?;
            let due = self.employer.due(&payday).await?.into_iter();
            let work = due.map(|it| if matches!(it, Amounts::Items(_)) { ITEMISED } else { PAYMENT });
            let work = work.fold(Work::default(), |sum, it| sum + it);
            if self.forecast(work, quota).await? {
                return Ok(());
            }
            if !hold && work != Work::default() {
                self.refuse_other_due(&period, "nothing was sent", Exit::BadInput).await?;
            }
            if review.dry_run || work != Work::default() || sheet.states_salaries() {
                let mut found = self.employer.review_pay(period, &sheet).await?;
                if self.warn_of_deposits().await? {
                    found.findings.retain(|it| !matches!(it, Finding::TreasuryShort { .. }));
                }
                review.settle(&found, self.output)?;
                if let (Summary::Pay { total, .. }, false) = (found.summary, hold) {
                    to_cover = Some(total);
                }
            }
        }
        if quota.check_quota {
            return Ok(());
        }
        if review.dry_run {
            return self.rehearse(&Job::Pay(payday)).await;
        }
        self.take_deposits_for(to_cover).await?;
        let Some(sent) = self.apply(&Job::Pay(payday)).await? else { return Ok(()) };
        let is_due = self.due_periods().await?.iter().any(|it| it.is_same(&period));
        if is_due && !hold {
            self.refuse_other_due(&period, "the payments are due, but not paid", Exit::Refused).await?;
            self.fund().await?;
        }
        let verb = if is_due && hold { "Due, and not yet paid:" } else { "Paid" };
        let now = sent.payments;
        self.output.result(&Counted { verb, outcome: Outcome { now, before: size - now, left_out: 0 } })?;
        if is_due && hold {
            self.output.progress(
                "`veilpay payroll register` lists them, `reverse` takes one back, and `release` pays them.",
            );
        }
        Ok(())
    }

    pub async fn release(&self) -> Result<()> {
        self.host.wait_for_earlier().await?;
        self.employer.take_deposits().await?;
        let periods = self.due_periods().await?;
        self.employer.lift_holds().await?;
        self.fund().await?;
        let periods: Vec<_> = periods.iter().map(PayPeriod::to_string).collect();
        self.output.result(&Done::new(match periods.is_empty() {
            true => "No payment was due.".into(),
            false => format!("Paid all that was due for {}.", periods.join(" and for ")),
        }))
    }

    /// The same words always mean the same payment, so that no repeat takes back its correction.
    pub async fn reverse(&self, worker: Address, which: &Selection, number: usize, note: &str) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let found = which.find(self.firm()).await?;
        let (payments, period) = (found.payments_to(self.firm(), worker, which.run).await?, found.period);
        let &(payment, is_reversed) = payments.get(number - 1).ok_or(Error::NoPayment(worker))?;
        if is_reversed && let Some(place) = payments.iter().position(|(_, is_reversed)| !is_reversed) {
            let run = U24::from(payments[place].0.run);
            if run <= self.summary.fundedRuns {
                return Err(Error::Refused(Refusal::NotDue(Contract::NotDue { run })).into());
            }
            return Err(Exit::BadInput.because(format!(
                "nothing was sent: that payment was reversed before, and {worker} was since paid anew for {period}. To \
                 take the new payment back too, give --payment {}",
                place + 1
            )));
        }
        let done = match is_reversed {
            true => format!(
                "That payment to {worker} for {period} was reversed before, and nothing was sent now."
            ),
            false => format!("That payment to {worker} is reversed, and {period} can be paid anew."),
        };
        self.change(&Job::Reverse { worker, payment, note: note.into() }, done).await
    }

    pub async fn abandon(&self) -> Result<()> {
        if self.void_approvals().await?.is_none() {
            return Ok(());
        }
        self.output.result(&Done::new(
            "No run that was approved until now pays anybody more. Paying a file again pays those whom it has not. \
             `veilpay payroll release` pays what is due."
                .into(),
        ))
    }

    async fn fund(&self) -> Result<()> {
        self.output.progress("Proving that the treasury covers the payments");
        match self.employer.fund().await {
            Err(short @ Error::TreasuryShort(_)) => Err(Exit::Refused
                .because(format!("{short}. Deposit that with `veilpay payroll fund`, and run this again"))),
            funded => funded.context("the payments are due, but not paid as far as is known"),
        }
    }

    /// Funding pays all that is due, so it would also end another run's hold.
    async fn refuse_other_due(&self, period: &PayPeriod, state: &str, exit: Exit) -> Result<()> {
        match self.due_periods().await?.into_iter().find(|other| !other.is_same(period)) {
            None => Ok(()),
            Some(other) => Err(exit.because(format!(
                "{state}: payments for {other} are due, and would be paid with these. `veilpay payroll release` pays \
                 all that is due, and `--hold` leaves these due too"
            ))),
        }
    }

    async fn due_periods(&self) -> Result<Vec<PayPeriod>> {
        let (summary, mut periods) = (self.firm().summary().await?, Vec::<PayPeriod>::new());
        for number in summary.fundedRuns.to::<u32>() + 1..=summary.runs.to() {
            let run = self.firm().run(number).await?;
            let period = PayPeriod::of(&run);
            if run.payments != 0 && !periods.iter().any(|it| it.is_same(&period)) {
                periods.push(period);
            }
        }
        Ok(periods)
    }
}
