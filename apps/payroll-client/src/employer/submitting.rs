//! Getting a job approved and sent, by the employer alone or with a second approver.

use super::{Employer, Sent};
use crate::{
    Error, Host, HostError, Job, Prepared, Progress, Proposal, ProposalFile,
    abi::{Contract, Contract::ContractErrors as Refusal},
    firm::VALIDITY_S,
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
        let is_alone = self.firm.summary().await?.officers.approver.is_zero();
        let valid_s = if is_alone { VALIDITY_S } else { Proposal::VALID_S };
        let mut prepared = match earlier {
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
        if prepared.steps() == 0 && job.has_opposite() {
            self.void_approvals().await?;
            prepared = self.prepare(job, valid_s).await?;
        }
        if prepared.steps() != 0 {
            // Read afterwards, so that the approval is for no later version than this one.
            if let Some(version) = reviewed
                && version != self.firm.summary().await?.termsVersion
            {
                return Err(Error::ChangedSinceReview);
            }
            if !is_alone && prepared.proposal.countersignature.is_empty() {
                return Ok(Submitted::Proposed(prepared.into()));
            }
        }
        match self.send(job, &prepared, &report).await {
            // The change that came first may have been this very one, from another process.
            Err(stale @ Error::Refused(Refusal::StaleTerms(_))) => match self.prepare(job, valid_s).await {
                Ok(rest) if rest.steps() == 0 => self.send(job, &rest, report).await,
                Ok(_) if self.is_in_force(job).await.unwrap_or(false) => Ok(Sent::default()),
                _ => Err(stale),
            },
            sent => sent,
        }
        .map(Submitted::Sent)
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
                "{error}. Its approval could not be cancelled ({cause}), and can be sent for an hour"
            ))
            .into(),
        }
    }

    /// Voids every approval that is held up on its way to the ledger, and every proposal. Either officer may.
    pub async fn void_approvals(&self) -> Result<(), Error> {
        if self.firm.dues().await?.is_none() && self.firm.summary().await?.officers.approver.is_zero() {
            // Until the network has released that call, a change that changes nothing does the same.
            return self.apply(&Job::Name(self.name().await?), |_| ()).await.map(drop);
        }
        self.send_as_officer(Contract::voidApprovalsCall {}).await
    }
}

impl Job {
    /// Finding such a job done is not enough, since an approval that is held up could still undo it.
    fn has_opposite(&self) -> bool {
        matches!(self, Self::Dismiss(_) | Self::Hire { takes_back: true, .. } | Self::Officers { .. })
    }
}
