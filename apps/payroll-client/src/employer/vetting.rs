//! The checks that need only what is public, so that a second approver makes them as the employer does.

use alloy_sol_types::SolCall;

use super::{Employer, refuse};
use crate::{Error, Host, Job, PayPeriod, Proposal, abi::Contract, link::keyless};

/// By so much the employer's endpoint may be ahead of the approver's.
const LAG_S: u64 = 600;

impl<H: Host> Employer<H> {
    pub(super) async fn vet(&self, job: &Job) -> Result<(), Error> {
        const DEAD_END: &str = "has no key, so its pay could never be collected";
        match job {
            Job::Hire { rows, takes_back } => {
                let is_dead_end = self.firm.dead_end_test().await?;
                let accounts = self.accounts(rows).await?;
                let records = self
                    .firm
                    .workers(&accounts)
                    .await?
                    .into_iter()
                    .zip(self.firm.were_hired_before_move(&accounts).await?);
                // A move copies whomever the old firm has hired.
                let is_moving = self.firm.summary().await?.isMoving;
                Ok(refuse(rows.iter().zip(records).map(|(row, (it, was_hired_before))| {
                    let returns =
                        !takes_back && !it.worker.isEmployed && (it.worker.salaries != 0 || was_hired_before);
                    let lacks_link =
                        row.value.link.is_some_and(|it| keyless(self.firm.address(), it.seed) != row.worker);
                    let lost = (lacks_link || !is_moving && is_dead_end(row.worker)).then_some(DEAD_END);
                    (row, lost.or(returns.then_some("was dismissed")).map(String::from))
                }))?)
            }
            Job::Pay(payday) => {
                self.vet_reference(&payday.period).await?;
                let workers = Vec::from_iter(payday.rows.iter().map(|row| row.worker));
                let are_paid = self.firm.are_paid_by_predecessor(&payday.period, &workers).await?;
                refuse(payday.rows.iter().zip(are_paid).map(|(row, is_paid)| {
                    (
                        row,
                        is_paid
                            .then(|| "was paid for these days by the firm that this one moved from".into()),
                    )
                }))?;
                let is_dead_end = self.firm.dead_end_test().await?;
                Ok(refuse(
                    payday.rows.iter().map(|row| (row, is_dead_end(row.worker).then(|| DEAD_END.into()))),
                )?)
            }
            Job::Roster(_) => {
                for part in job.parts() {
                    Box::pin(self.vet(&part)).await?;
                }
                Ok(())
            }
            Job::Withdraw(withdrawal) => self.firm.refuse_dead_ends(&[withdrawal.to]).await,
            Job::AdoptToken(backing) => self.firm.refuse_dead_ends(&backing.payees).await,
            Job::Call(call) => match Contract::setPayeesCall::abi_decode(call) {
                Ok(call) => self.firm.refuse_dead_ends(&call.next).await,
                Err(_) => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// The contract knows off-cycle pay by its reference alone, and would skip or misdate that of other days.
    pub(super) async fn vet_reference(&self, period: &PayPeriod) -> Result<(), Error> {
        if period.off_cycle.is_none() {
            return Ok(());
        }
        let runs = self.firm.runs().await?;
        match runs.iter().map(|(_, run)| PayPeriod::of(run)).rfind(|it| it.is_same(period)) {
            Some(used) if used.dates != period.dates => Err(Error::ReferenceOfOtherDays(used.dates)),
            _ => Ok(()),
        }
    }

    /// All that a proposal says beside its steps. The employer wrote it, and is the one whom the approver checks.
    pub(super) async fn vet_proposal(&self, proposal: &Proposal) -> Result<(), Error> {
        self.vet_firm(proposal)?;
        let (summary, now) = (self.firm.summary().await?, self.firm.host.now().await?);
        if summary.termsVersion != proposal.terms_version {
            // Its own steps raise the version too, as a renewal does.
            let own = self.firm.view(Contract::progressOfCall { id: self.message(proposal).digest }).await?;
            if own.isCancelled
                && summary.termsVersion.checked_sub(own.changes) == Some(proposal.terms_version)
            {
                return Err(Error::ProposalCancelled);
            }
        }
        if summary.termsVersion != proposal.terms_version || proposal.expires_at < now {
            return Err(Error::OtherProposal);
        }
        if proposal.expires_at > now + Proposal::VALID_S + LAG_S {
            return Err(Error::ProposalTooLong);
        }
        Ok(())
    }

    /// The contract takes a step that was taken before without a word, and does nothing.
    pub(super) async fn refuse_dead(&self, proposal: &Proposal, steps: usize) -> Result<(), Error> {
        let id = self.message(proposal).digest;
        if self.is_cancelled(proposal).await? {
            return Err(Error::ProposalCancelled);
        }
        let done =
            self.firm.view_each((0..steps as u32).map(|index| Contract::isDoneCall { id, index })).await?;
        if done.contains(&false) { Ok(()) } else { Err(Error::ProposalSpent) }
    }

    /// Whether its first step was.
    pub(super) async fn was_sent(&self, proposal: &Proposal) -> Result<bool, Error> {
        self.firm.view(Contract::isDoneCall { id: self.message(proposal).digest, index: 0 }).await
    }

    async fn is_cancelled(&self, proposal: &Proposal) -> Result<bool, Error> {
        let id = self.message(proposal).digest;
        Ok(self.firm.view(Contract::progressOfCall { id }).await?.isCancelled)
    }

    pub(super) fn vet_firm(&self, proposal: &Proposal) -> Result<(), Error> {
        match proposal.firm {
            firm if firm == self.firm.address() => Ok(()),
            firm => Err(Error::ProposalOfOtherFirm(firm)),
        }
    }
}
