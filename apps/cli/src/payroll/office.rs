//! Getting a job approved and sent, by the employer alone or with a second approver.

use std::{cell::Cell, time::Instant};

use anyhow::Result;
use veilpay_client::Work;
use veilpay_payroll::{Error as HostError, Native};
use veilpay_payroll_client::{
    Check, Employer, Firm, Job, Progress, Sent, SpareOf, Submitted, abi::Views::Summary,
};

use veilpay_payroll_rules::Review;

use super::{
    command::QuotaArg,
    officers::warn_of_revival,
    party::AtFirm,
    results::{Done, Forecast},
    review::ReviewArgs,
    wallets,
};
use crate::{exit::Exit, output::Output};

/// A firm, for one of its two officers.
pub struct Office<'a> {
    pub employer: Employer<Native>,
    /// As it was when the command began.
    pub summary: Summary,
    pub at: &'a AtFirm,
    pub host: &'a Native,
    pub output: Output,
    /// The version of the terms from before the review.
    reviewed: Cell<Option<u64>>,
    /// Those of that review, for the second approver.
    checks: Cell<Vec<Check>>,
}

impl<'a> Office<'a> {
    pub async fn open(firm: Firm<Native>, at: &'a AtFirm, output: Output) -> Result<Self> {
        let (host, mut summary) = (at.party.host().await?, firm.summary().await?);
        let officers = &summary.officers;
        if ![officers.employer, officers.approver].contains(&host.actor()) {
            return Err(HostError::NotEmployer { account: host.actor(), employer: officers.employer }.into());
        }
        warn_of_revival(&firm, SpareOf::Officer(host.actor()), output).await;
        let employer = Employer::new(firm);
        if host.actor() == officers.employer && !host.only_reads() && !host.earlier_readers().is_empty() {
            wallets::sign_in_employer(&employer, host, output).await?;
            summary = employer.firm().summary().await?;
        }
        Ok(Self { employer, summary, at, host, output, reviewed: Cell::new(None), checks: Cell::default() })
    }

    pub fn firm(&self) -> &Firm<Native> {
        self.employer.firm()
    }

    /// The second approver makes no review. It is shown what the proposal does, with the employer's Checks.
    pub fn is_approver(&self) -> bool {
        self.host.actor() == self.summary.officers.approver
    }

    /// From now on the job is sent only under the present terms, since its review shows no later change.
    pub async fn begin_review(&self) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let version = self.firm().summary().await?.termsVersion;
        self.reviewed.set(self.reviewed.get().or(Some(version)));
        Ok(())
    }

    /// Shows a review, and fails unless its file may be sent.
    pub fn settle(&self, args: &ReviewArgs, review: &Review) -> Result<()> {
        self.checks.set(Check::all_in(review));
        args.settle(review, self.output)
    }

    /// Does a job that has nothing to show but `done`.
    pub async fn change(&self, job: &Job, done: impl Into<String>) -> Result<()> {
        match self.apply(job).await? {
            Some(_) => self.output.result(&Done::new(done.into())),
            None => Ok(()),
        }
    }

    /// Gives what was sent, once it is final. For the second approver it only signs, says so, and gives `None`.
    /// A dry run ends here too, at the point where the command would sign.
    pub async fn apply(&self, job: &Job) -> Result<Option<Sent>> {
        if self.summary.isMoving {
            return Err(Exit::BadInput.because(format!(
                "nothing was sent: this firm has not finished moving, which would undo that. Until then, give --payroll {}",
                self.summary.predecessor
            )));
        }
        if self.is_approver() {
            return self.countersign(job).await.map(|()| None);
        }
        self.host.wait_for_earlier().await?;
        let earlier = self.earlier_proposal()?;
        if self.host.only_reads() {
            self.employer.draft(job, earlier, self.reviewed.take()).await?;
            return Ok(None);
        }
        let first_final = Cell::new(None);
        let report = |Progress { done, total }| {
            if done == 0 {
                return;
            }
            // Steps become final a block at a time, so only a second or more tells a pace.
            let (since, done_then) = first_final.get().unwrap_or((Instant::now(), done));
            first_final.set(Some((since, done_then)));
            let left = match (since.elapsed().as_secs() * (total - done) as u64)
                .checked_div((done - done_then) as u64)
            {
                Some(seconds @ 1..) => format!("; about {seconds} s to go"),
                _ => String::new(),
            };
            if total > 1 && (done * 10 / total > (done - 1) * 10 / total) {
                self.output.progress(format!("{done} of {total} batches are final{left}"));
            }
        };
        let sent = match self.employer.submit(job, earlier, self.reviewed.take(), report).await? {
            Submitted::Sent(sent) => sent,
            Submitted::Proposed(prepared) => {
                return self.propose(job, &prepared, self.checks.take()).await.map(|()| None);
            }
        };
        if matches!(job, Job::Hire { .. } | Job::SetTerms(_) | Job::Roster(_)) {
            self.fund_limits().await;
        }
        Ok(Some(sent))
    }

    /// Warns if the firm's quota does not cover `work`. Says whether that is all that was asked for.
    pub async fn forecast(
        &self,
        work: Option<veilpay_payroll_client::Work>,
        quota: &QuotaArg,
    ) -> Result<bool> {
        let work =
            work.map(|it| Work { adds: it.adds, muls: it.muls, inputs: it.inputs }).unwrap_or_default();
        let quotas = self.host.client().quotas();
        let shortfall = quotas.shortfall(self.firm().address(), work).await.map_err(HostError::from)?;
        if quota.check_quota {
            self.output.result(&Forecast { shortfall })?;
        } else if let Some(shortfall) = shortfall {
            self.output.warn(shortfall);
        }
        Ok(quota.check_quota)
    }
}
