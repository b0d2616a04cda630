//! Getting a job approved and sent, by the employer alone or with a second approver.

use std::{cell::Cell, fs, io::ErrorKind, path::Path, time::Instant};

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde_json::Value;
use veilpay_client::Work;
use veilpay_node::whole_file;
use veilpay_payroll::{Error as HostError, Native};
use veilpay_payroll_client::{
    Employer, Firm, Job, Progress, Proposal, ProposalFile, Sent, Submitted, abi::Views::Summary,
};

use super::{
    command::QuotaArg,
    party::AtFirm,
    results::{Done, Forecast},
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
}

impl<'a> Office<'a> {
    pub async fn open(firm: Firm<Native>, at: &'a AtFirm, output: Output) -> Result<Self> {
        let (host, mut summary) = (at.party.host().await?, firm.summary().await?);
        let officers = &summary.officers;
        if ![officers.employer, officers.approver].contains(&host.actor()) {
            return Err(HostError::NotEmployer { account: host.actor(), employer: officers.employer }.into());
        }
        let employer = Employer::new(firm);
        if host.actor() == officers.employer && !host.only_reads() && !host.earlier_readers().is_empty() {
            wallets::sign_in_employer(&employer, host, output).await?;
            summary = employer.firm().summary().await?;
        }
        Ok(Self { employer, summary, at, host, output, reviewed: Cell::new(None) })
    }

    pub fn firm(&self) -> &Firm<Native> {
        self.employer.firm()
    }

    /// The second approver can open nothing, so it is shown no review. It checks a proposal against its own file.
    pub fn is_approver(&self) -> bool {
        self.host.actor() == self.summary.officers.approver
    }

    /// From now on the job is sent only under the present terms, since its review shows no later change.
    pub async fn begin_review(&self) -> Result<()> {
        self.host.wait_for_earlier().await?;
        self.reviewed.set(Some(self.firm().summary().await?.termsVersion));
        Ok(())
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
            Submitted::Proposed(prepared) => return self.propose(&prepared.proposal).await.map(|()| None),
        };
        if matches!(job, Job::Hire { .. } | Job::SetTerms(_)) {
            self.fund_limits().await;
        }
        Ok(Some(sent))
    }

    pub async fn cancel(&self, file: &Path) -> Result<()> {
        self.employer.cancel(&read(file)?.ok_or_else(|| no_proposal(file))?.outline()).await?;
        self.warn_of_withdrawal().await?;
        self.output.result(&Done::new(
            "Nothing more of that proposal can be sent, and any withdrawal of it that was not paid out is called off.".into(),
        ))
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

    /// What `--proposal` holds. Fails if the firm needs that option and lacks it, or the other way round.
    pub fn earlier_proposal(&self) -> Result<Option<ProposalFile>> {
        match self.summary.officers.approver.is_zero() {
            true if self.at.proposal.is_some() => Err(no_approver()),
            true => Ok(None),
            false => read(self.proposal_file()?),
        }
    }

    async fn propose(&self, proposal: &Proposal) -> Result<()> {
        let (file, approver) = (self.proposal_file()?, self.summary.officers.approver);
        // The approver may have signed that very file meanwhile.
        if read(file)?.is_none_or(|it| !it.outline().is_same(proposal)) {
            write(file, &self.employer.seal_proposal(proposal, &Value::Null).await?)?;
        }
        Err(Exit::Delayed.because(format!(
            "this change was not sent: {} waits for {approver}, who approves it with the same command. Then run this again",
            file.display()
        )))
    }

    async fn countersign(&self, job: &Job) -> Result<()> {
        let mut file = self.read_proposal()?;
        let mut proposal = self.open_proposal(&file).await?;
        if self.host.only_reads() {
            return Ok(self.employer.resume(job, proposal).await.map(drop)?);
        }
        self.employer.countersign(job, &mut proposal).await?;
        file.countersignature = proposal.countersignature;
        write(self.proposal_file()?, &file)?;
        let until = Timestamp::from_second(proposal.expires_at.try_into()?)?.strftime("%F %R UTC");
        self.output.result(&Done::new(format!(
            "The proposal does just what this command says, and you have approved it. The employer can send it until {until}."
        )))
    }

    async fn open_proposal(&self, file: &ProposalFile) -> Result<Proposal> {
        Ok(self.employer.open_proposal(file, Some(self.at.party.identity()?.address())).await?.0)
    }

    fn read_proposal(&self) -> Result<ProposalFile> {
        let file = self.proposal_file()?;
        read(file)?.ok_or_else(|| no_proposal(file))
    }

    fn proposal_file(&self) -> Result<&Path> {
        let approver = self.summary.officers.approver;
        self.at.proposal.as_deref().ok_or_else(|| {
            Exit::BadInput.because(format!(
                "nothing was sent: {approver} must approve each change, so give --proposal FILE"
            ))
        })
    }
}

/// `None` if there is no such file. Any other file is refused, so that none is overwritten.
fn read(file: &Path) -> Result<Option<ProposalFile>> {
    let bad = |why: &dyn std::fmt::Display| {
        Exit::BadInput.because(format!("{} is no proposal: {why}", file.display()))
    };
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        // One of 0.2.0 is not sealed, and counts as none.
        Ok(bytes)
            if serde_json::from_slice(&bytes).is_ok_and(|it: Value| {
                ["root", "seed", "secret"].iter().all(|name| it[name].is_string())
            }) =>
        {
            Ok(None)
        }
        bytes => serde_json::from_slice(&bytes.map_err(|error| bad(&error))?)
            .map(Some)
            .map_err(|error| bad(&error)),
    }
}

fn write(file: &Path, proposal: &ProposalFile) -> Result<()> {
    whole_file::replace(file, whole_file::SECRET, &serde_json::to_vec(proposal)?)
        .with_context(|| format!("cannot write {}", file.display()))
}

fn no_approver() -> anyhow::Error {
    Exit::BadInput.because("nothing was sent: this firm has no second approver to propose to")
}

fn no_proposal(file: &Path) -> anyhow::Error {
    Exit::BadInput.because(format!("there is no {} of this release. The employer's command writes it, and `veilpay payroll abandon` voids all earlier ones", file.display()))
}
