//! Paying a file, and what can be done while its payments are due.

use alloy_primitives::aliases::U24;
use anyhow::Result;
use jiff::civil::Date;
use veilpay_payroll::{Outcome, sheet::Layout};
use veilpay_payroll_client::{
    Error, Job, PayPeriod, Payday,
    abi::Contract::{self, ContractErrors as Refusal},
};
use veilpay_payroll_rules::{Finding, Review};
use veilpay_protocol::Address;

use super::{
    command::QuotaArg,
    file::FileArgs,
    office::Office,
    results::{Counted, Done},
    review::ReviewArgs,
    selection::Selection,
};
use crate::exit::Exit;

const NOT_PAID: &str = "the payments are due, but not paid";
const PROVING: &str = "Proving that the treasury covers the payments";

impl Office<'_> {
    pub async fn pay(
        &self,
        file: &FileArgs,
        (period, reference, pay_date): (PayPeriod, Option<&str>, Option<Date>),
        label: u32,
        hold: bool,
        review: &ReviewArgs,
        quota: &QuotaArg,
    ) -> Result<()> {
        let sheet = file.read(Layout::payments)?.paid_on(pay_date, period.dates).map_err(Error::from)?;
        let sheet = self.identified(sheet).await?;
        let (size, payday) = (
            sheet.rows.len(),
            Payday { period, pay_date: sheet.pay_date(), label, is_held: hold, rows: sheet.rows.clone() },
        );
        let mut reviewed = None;
        if !self.is_approver() {
            self.begin_review().await?;
            self.employer.refuse_crowd(&sheet.rows).await?;
            let work = self.employer.work(&Job::Pay(payday.clone())).await?;
            if self.forecast(work, quota).await? {
                return Ok(());
            }
            if !hold {
                self.employer.check_release(&payday, work.is_some()).await.map_err(|it| match work {
                    Some(_) => advise(it, "nothing was sent", Exit::BadInput),
                    None if matches!(it, Error::TreasuryShort(_)) => unreleased(it),
                    None => advise(it, NOT_PAID, Exit::Refused),
                })?;
            }
            let spelling = self.employer.other_spelling(reference.unwrap_or_default(), &payday).await?;
            let has_doubts = sheet.states_salaries() || !sheet.unread.is_empty() || spelling.is_some();
            if review.dry_run || work.is_some() || has_doubts {
                let mut found = self.employer.review_pay(period, &sheet).await?;
                found.add(spelling);
                if self.warn_of_deposits().await? {
                    found.findings.retain(|it| !matches!(it, Finding::TreasuryShort { .. }));
                }
                self.settle(review, &found)?;
                reviewed = Some(found);
            }
        }
        if quota.check_quota {
            return Ok(());
        }
        self.warn_of_withdrawal().await?;
        if let Some((_, total)) = reviewed.as_ref().and_then(Review::cost).filter(|_| !hold) {
            self.require_funds(total).await?;
        }
        if !self.is_approver() {
            self.remember(&sheet, reference).await?;
        }
        if let Some(seen) = reviewed.filter(Review::has_due_raises)
            && let Some(raises) = self.employer.due_raises(&payday).await?
        {
            self.output.progress("The raises come first");
            if self.apply(&raises).await?.is_none() {
                return Ok(());
            }
            self.begin_review().await?;
            if self.employer.review_pay(period, &sheet).await?.cost() != seen.cost() {
                return Err(Exit::Refused
                    .because("the raises are set, but the firm has changed meanwhile. Run this again"));
            }
        }
        let Some(sent) = self.apply(&Job::Pay(payday.clone())).await? else { return Ok(()) };
        if !hold {
            self.output.progress(PROVING);
        }
        let is_paid = self.employer.release_file(&payday, &sent).await.map_err(unreleased)?;
        let verb = if is_paid { "Paid" } else { "Due, and not yet paid:" };
        let now = sent.payments;
        self.output.result(&Counted { verb, outcome: Outcome { now, before: size - now } })?;
        if !is_paid {
            self.output.progress(
                "`veilpay payroll register` lists them, `reverse` takes one back, and `release` pays them.",
            );
        }
        self.warn_of_waiting_taxes().await;
        Ok(())
    }

    /// It never fails, since the money may have moved already.
    pub async fn warn_of_waiting_taxes(&self) {
        match self.firm().waiting_taxes().await {
            Ok(all) => all.into_iter().for_each(|it| self.output.warn(it)),
            Err(error) => self.output.warn(format!("could not find out whether any tax waits: {error}")),
        }
    }

    pub async fn release(&self) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let due = self.firm().due().await?;
        if !self.is_approver()
            && !self.output.is_json()
            && let Some(total) = self.employer.cost_of(&due).await.map_err(unreleased)?.total
        {
            self.output.progress(format!("Releasing {total}"));
        }
        self.output.progress(PROVING);
        self.employer.release(&due).await.map_err(unreleased)?;
        self.warn_of_waiting_taxes().await;
        let periods: Vec<_> = due.periods().iter().map(PayPeriod::to_string).collect();
        let paid = match periods.is_empty() {
            true => "No payment was due.".into(),
            false => format!("Paid all that was due for {}.", periods.join(" and for ")),
        };
        let withdrawn = due
            .withdrawal
            .filter(|it| !it.is_called_off())
            .map(|it| format!(" The withdrawal that was waiting went to {}.", it.to));
        self.output.result(&Done::new(paid + &withdrawn.unwrap_or_default()))
    }

    /// The same words always mean the same payment, so that no repeat takes back its correction.
    pub async fn reverse(&self, worker: Address, which: &Selection, number: usize, note: &str) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let found = which.find(self.firm(), &self.at.party, None).await?.here("reversal")?;
        let (payments, period) = (found.payments_to(self.firm(), worker, which.run).await?, found.period);
        if which.is_empty() {
            // The latest period may have been another when these words were first given.
            let (account, year) = (self.firm().account_of(worker).await?, self.summary.year);
            let all = [
                self.firm().payments_in(account, year - 1).await?,
                self.firm().payments_in(account, year).await?,
            ];
            if all.iter().flatten().any(|it @ (_, is_reversed)| *is_reversed && !payments.contains(it)) {
                return Err(Exit::BadInput.because(format!(
                    "nothing was sent: a payment to {worker} for another period was reversed before, so say which you \
                     mean, with --period, --off-cycle or --run"
                )));
            }
        }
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
        self.host.wait_for_earlier().await?;
        self.employer.void_approvals().await?;
        self.output.result(&Done::new(
            "No run that was approved until now pays anybody more. Paying a file again pays those whom it has not. \
             `veilpay payroll release` pays what is due."
                .into(),
        ))
    }
}

fn unreleased(error: Error) -> anyhow::Error {
    match error {
        Error::TreasuryShort(_) => Exit::Refused
            .because(format!("{error}. Deposit that with `veilpay payroll fund`, and run this again")),
        Error::OthersDue(_) | Error::RunStopped => advise(error, NOT_PAID, Exit::Refused),
        Error::Lines(_) | Error::NotAsInFile(_) => error.into(),
        _ => anyhow::Error::from(error).context("the payments are due, but not paid as far as is known"),
    }
}

fn advise(error: Error, state: &str, exit: Exit) -> anyhow::Error {
    match error {
        Error::OthersDue(_) | Error::RunStopped => exit.because(format!(
            "{state}: {error}. `veilpay payroll release` pays all that is due, and `--hold` leaves these due too"
        )),
        other => other.into(),
    }
}
