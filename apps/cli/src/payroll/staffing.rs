//! Hiring, changing terms and dismissing.

use anyhow::Result;
use veilpay_payroll::{
    Cents, Error as HostError, Outcome,
    sheet::{Layout, Row, Sheet},
};
use veilpay_payroll_client::{Error, Job, NewTerms, abi::Contract};
use veilpay_payroll_rules::{RosterOptions, Summary, is_unusual_raise};
use veilpay_protocol::Address;

use super::{
    command::QuotaArg,
    file::FileArgs,
    office::Office,
    results::{Counted, Done, Rostered},
    review::{ReviewArgs, unusual_raise},
};
use crate::exit::Exit;

impl Office<'_> {
    pub async fn hire(
        &self,
        file: &FileArgs,
        takes_back: bool,
        review: &ReviewArgs,
        quota: &QuotaArg,
    ) -> Result<()> {
        let sheet = file.read(Layout::newcomers)?;
        if !self.is_approver() {
            self.begin_review().await?;
        }
        let sheet = self.employer.identify_hires(sheet).await?;
        let size = sheet.rows.len();
        let job = Job::Hire { rows: sheet.rows.clone(), takes_back };
        if !self.is_approver() {
            self.employer.check(&job).await.map_err(advise_on_hire)?;
            let found = self.employer.review_hire(&sheet).await?;
            if self.forecast(self.employer.work(&job).await?, quota).await? {
                return Ok(());
            }
            self.settle(review, &found)?;
            self.remember(&sheet, None).await?;
        }
        if quota.check_quota {
            return Ok(());
        }
        let sent = self.apply(&job).await?;
        let Some(now) = sent.map(|sent| sent.hires) else { return Ok(()) };
        self.mention_links(&job);
        self.output.result(&Counted { verb: "Hired", outcome: Outcome { now, before: size - now } })
    }

    pub async fn set_terms(&self, file: &FileArgs, review: &ReviewArgs) -> Result<()> {
        let sheet =
            self.employer.without_leavers(self.identified(file.read(Layout::new_terms)?).await?).await?;
        let job = Job::SetTerms(sheet.rows.clone());
        if !self.is_approver() {
            self.begin_review().await?;
            self.settle(review, &self.employer.review_terms(&sheet).await?)?;
            self.remember(&sheet, None).await?;
        }
        self.change(&job, format!("The {} workers of the file now have its terms.", sheet.rows.len())).await
    }

    pub async fn roster(
        &self,
        file: &FileArgs,
        options: RosterOptions,
        review: &ReviewArgs,
        quota: &QuotaArg,
    ) -> Result<()> {
        if self.is_approver() {
            return Err(Error::NumbersAreSealed.into());
        }
        let sheet = file.read(Layout::roster)?;
        self.begin_review().await?;
        let (job, found) = self.employer.plan_roster(&sheet, options).await?;
        if self.forecast(self.employer.work(&job).await?, quota).await? {
            return Ok(());
        }
        self.settle(review, &found)?;
        self.remember(&sheet, None).await?;
        match (self.apply(&job).await?, found.summary) {
            (Some(_), Summary::Roster { hires, changes, leavers, .. }) => {
                self.mention_links(&job);
                self.output.result(&Rostered { hired: hires, changed: changes, dismissed: leavers })
            }
            _ => Ok(()),
        }
    }

    /// A number may be one that an interrupted command is still giving out.
    pub async fn identified<T>(&self, sheet: Sheet<T>) -> Result<Sheet<T>> {
        if sheet.lacks_addresses() && !self.is_approver() {
            self.begin_review().await?;
        }
        Ok(self.employer.identify(sheet).await?)
    }

    pub async fn set_salary(&self, worker: Address, salary: Cents, yes: bool) -> Result<()> {
        let terms = NewTerms { salary: Some(salary), ..NewTerms::default() };
        if !yes && !self.is_approver() {
            let (present, _) = self.employer.terms(&[worker]).await?[0];
            if is_unusual_raise(present, salary) {
                return Err(unusual_raise(present, salary));
            }
            let account = self.firm().account_of(worker).await?;
            let member = self.employer.staff().await?.into_iter().find(|it| it.worker == account);
            if let Some(lost) = member.and_then(|it| it.next_salary(present)?.lost_to(&terms)) {
                return Err(Exit::BadInput.because(format!(
                    "nothing was sent: the worker {lost}, which this would end. If that is meant, give --yes"
                )));
            }
        }
        self.set_one(worker, terms, format!("The salary of {worker} is now {salary}.")).await
    }

    pub async fn set_limit(&self, worker: Address, limit: Cents) -> Result<()> {
        let terms = NewTerms { limit: Some(limit), ..NewTerms::default() };
        self.set_one(worker, terms, format!("The credit limit of {worker} is now {limit}.")).await
    }

    pub async fn dismiss(&self, worker: Address) -> Result<()> {
        if self.apply(&Job::Dismiss(vec![worker])).await?.is_none() {
            return Ok(());
        }
        self.output.result(&Done::new(match self.firm().worker(worker).await?.advances {
            0 => format!("Dismissed {worker}."),
            _ => format!(
                "Dismissed {worker}, whose advances are charged to the treasury in full. Any instalments on them went \
                 back to the worker. `veilpay payroll debt {worker}` shows how much is owed."
            ),
        }))
    }

    pub async fn dismiss_file(&self, file: &FileArgs, review: &ReviewArgs) -> Result<()> {
        let sheet = self.identified(file.read(Layout::leavers)?).await?;
        let (count, workers) = (sheet.rows.len(), sheet.rows.iter().map(|row| row.worker).collect());
        if !self.is_approver() {
            self.begin_review().await?;
            self.settle(review, &self.employer.review_dismissals(&sheet).await?)?;
            self.remember(&sheet, None).await?;
        }
        if self.apply(&Job::Dismiss(workers)).await?.is_none() {
            return Ok(());
        }
        self.output.result(&Done::new(format!(
            "The {count} workers of the file are dismissed. Any advances that they owe are charged to the treasury, \
             and `veilpay payroll debt` shows them."
        )))
    }

    /// For a file whose review has passed.
    pub async fn remember<T>(&self, sheet: &Sheet<T>, reference: Option<&str>) -> Result<()> {
        if !self.host.only_reads() {
            self.employer.remember(&sheet.ignored_keys(), reference).await?;
        }
        Ok(())
    }

    pub async fn unignore(&self, header: &str) -> Result<()> {
        self.host.wait_for_earlier().await?;
        self.output.result(&Done::new(match self.employer.unignore(header).await? {
            true => format!("The firm no longer ignores the column {header:?}."),
            false => format!("The firm does not ignore the column {header:?}, and nothing was sent."),
        }))
    }

    pub async fn close_debt(&self, worker: Address) -> Result<()> {
        self.refuse_former_staff(worker).await?;
        let call = Contract::closeDebtCall { account: self.firm().account_of(worker).await? };
        self.change(&Job::call(call), format!("{worker} no longer owes anything.")).await
    }

    /// Its errors speak of no line, since there is no file.
    async fn set_one(&self, worker: Address, value: NewTerms, done: String) -> Result<()> {
        self.host.wait_for_earlier().await?;
        if !self.firm().worker(worker).await?.isEmployed {
            return Err(HostError::NotEmployed(worker).into());
        }
        self.change(&Job::SetTerms(vec![Row { line: 0, worker, value }]), done).await.map_err(|error| {
            match error.downcast_ref() {
                Some(Error::Lines(lines)) => {
                    Exit::BadInput.because(format!("nothing was sent: {}", lines.0[0].reason))
                }
                _ => error,
            }
        })
    }
}

fn advise_on_hire(error: Error) -> anyhow::Error {
    match error {
        Error::Lines(lines) => Exit::BadInput.because(format!(
            "{lines}\nHiring changes nobody's terms, which `veilpay payroll terms` does. `--rehire` takes back those \
             who were dismissed"
        )),
        other => other.into(),
    }
}
