//! Getting a job approved and sent, by the employer alone or with a second approver.

use std::collections::BTreeSet;

use super::{Employer, Sent};
use crate::{
    Error, Host, HostError, Job, Prepared, Progress, Proposal, ProposalFile,
    abi::{Contract, Contract::ContractErrors as Refusal},
    overtaken::unless_done,
};

/// What became of a job.
pub enum Submitted {
    /// All of it is final.
    Sent(Sent),
    /// None of it was sent. This waits for the second approver.
    Proposed(Box<Prepared>),
}

impl<H: Host> Employer<H> {
    /// Sends a job, or proposes it if it lacks a second approval.
    ///
    /// An `earlier` proposal is used if it is for this job, and can still be sent. With the version of the terms that
    /// were `reviewed`, the job goes ahead only under those.
    pub async fn submit(
        &self,
        job: &Job,
        earlier: Option<ProposalFile>,
        reviewed: Option<u64>,
        report: impl Fn(Progress),
    ) -> Result<Submitted, Error> {
        let version = self.firm.summary().await?.termsVersion;
        let attempt = async {
            if let Some(file) = &earlier
                && self.has_set(job, file).await?
            {
                return Ok(Submitted::Sent(Sent::default()));
            }
            let mut prepared = self.draft(job, earlier, reviewed).await?;
            if prepared.steps() == 0 && job.has_opposite() {
                self.void_approvals().await?;
                prepared = self.draft(job, None, reviewed).await?;
            }
            if prepared.steps() != 0
                && prepared.proposal.countersignature.is_empty()
                && self.has_approver().await?
            {
                prepared.proposal.continues = self.runs_begun(job).await?;
                return Ok(Submitted::Proposed(prepared.into()));
            }
            self.send(job, &prepared, &report).await.map(Submitted::Sent)
        };
        let instead = async {
            Ok(self.follow_twin(job, reviewed.unwrap_or(version), &report).await?.map(Submitted::Sent))
        };
        unless_done(attempt.await, instead).await
    }

    /// Sends a proposal that has its second approval.
    pub async fn finish(
        &self,
        job: &Job,
        proposal: Proposal,
        report: impl Fn(Progress),
    ) -> Result<Sent, Error> {
        let prepared = match self.resume(job, proposal.clone()).await {
            Err(Error::OtherProposal) if self.was_sent(&proposal).await? => Err(Error::ProposalSpent),
            resumed => resumed,
        }?;
        let version = proposal.terms_version;
        unless_done(self.send(job, &prepared, &report).await, self.follow_twin(job, version, &report)).await
    }

    /// All that [`submit`](Self::submit) does before it signs or changes anything, and so a dry run of it.
    pub async fn draft(
        &self,
        job: &Job,
        earlier: Option<ProposalFile>,
        reviewed: Option<u64>,
    ) -> Result<Prepared, Error> {
        let valid_s =
            if self.has_approver().await? { Proposal::VALID_S } else { self.firm.validity_s().await? };
        let prepared = match earlier {
            None => self.prepare(job, valid_s).await?,
            Some(file) => {
                match async { self.resume(job, self.open_proposal(&file, None).await?.0).await }.await {
                    Err(Error::OtherProposal | Error::ProposalOfOtherFirm(_) | Error::ProposalSpent) => {
                        self.prepare(job, valid_s).await?
                    }
                    resumed => resumed?,
                }
            }
        };
        // Read afterwards, so that the approval is for no later version than this one.
        if let Some(version) = reviewed.filter(|_| prepared.steps() != 0)
            && version != self.firm.summary().await?.termsVersion
        {
            return Err(Error::ChangedSinceReview);
        }
        Ok(prepared)
    }

    async fn has_approver(&self) -> Result<bool, Error> {
        Ok(!self.firm.summary().await?.officers.approver.is_zero())
    }

    /// The due runs that have some of a pay file's payments.
    async fn runs_begun(&self, job: &Job) -> Result<Vec<u32>, Error> {
        let Job::Pay(payday) = job else { return Ok(Vec::new()) };
        let funded = self.firm.summary().await?.fundedRuns;
        let standings = self.firm.standings(&payday.period, &self.accounts(&payday.rows).await?).await?;
        let runs = BTreeSet::from_iter(standings.iter().map(|it| it.entry.run).filter(|&it| it > funded));
        Ok(runs.into_iter().map(|it| it.to()).collect())
    }

    /// Cancels an approval that was refused, and gives what to report. Whoever has seen a step could otherwise send it
    /// once the obstacle is gone.
    pub(super) async fn take_back(&self, prepared: &Prepared, error: Error) -> Error {
        let cause = if let Error::Stopped { cause, .. } = &error { cause } else { &error };
        let is_void =
            |it: &Refusal| matches!(it, Refusal::StaleTerms(_) | Refusal::Expired(_) | Refusal::Cancelled(_));
        // The first has happened anyway, and a reference stays used.
        let is_lasting = |it: &Refusal| matches!(it, Refusal::AlreadyDone(_) | Refusal::ReferenceUsed(_));
        if !matches!(cause, Error::Refused(it) if !is_void(it) && !is_lasting(it)) {
            return error;
        }
        match self.cancel(&prepared.proposal).await {
            Ok(()) => error,
            Err(cause) => HostError::Unknown(format!(
                "{error}. Its approval could not be cancelled ({cause}), and can be sent until it expires"
            ))
            .into(),
        }
    }

    /// Voids every approval that is held up on its way to the ledger, and every proposal. Either officer may.
    pub async fn void_approvals(&self) -> Result<(), Error> {
        self.send_as_officer(Contract::voidApprovalsCall {}).await
    }
}

impl Job {
    /// Finding such a job done is not enough, since an approval that is held up could still undo it.
    pub(super) fn has_opposite(&self) -> bool {
        matches!(self, Self::Dismiss(_) | Self::Hire { takes_back: true, .. } | Self::Officers { .. })
    }
}
