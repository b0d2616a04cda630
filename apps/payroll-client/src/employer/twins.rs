//! Knowing a change that another clerk has made first.

use std::collections::BTreeMap;

use alloy_sol_types::SolInterface;
use serde_json::json;
use veilpay_payroll_rules::sheet::Row;

use super::{Employer, ProposalFile, ProposalState, Sent};
use crate::{
    Error, Host, Job, NewTerms, Order, Progress,
    abi::{Contract, Contract::ContractCalls as Call, network},
};

impl<H: Host> Employer<H> {
    /// If none of a job is left to do, does what comes after its steps. It was asked for under `version` of the terms.
    pub(super) async fn follow_twin(
        &self,
        job: &Job,
        version: u64,
        report: impl Fn(Progress),
    ) -> Result<Option<Sent>, Error> {
        let mut rest = match self.prepare(job, self.firm.validity_s().await?).await {
            Ok(rest) => rest,
            Err(error @ (Error::Host(_) | Error::NeedsReference { .. })) => return Err(error),
            Err(_) => return Ok(None),
        };
        let has_changed = self.firm.summary().await?.termsVersion != version;
        if has_changed && self.is_in_force(job).await? {
            rest.steps.clear();
        }
        match rest.steps() {
            0 if has_changed || !job.has_opposite() => self.send(job, &rest, report).await.map(Some),
            _ => Ok(None),
        }
    }

    /// Whether `file` has carried this very job out, and all that it set still holds. Such a job has steps however often
    /// it is prepared.
    pub(super) async fn has_set(&self, job: &Job, file: &ProposalFile) -> Result<bool, Error> {
        let is_setting = matches!(job, Job::Name(_) | Job::SetTerms(_) | Job::Call(_));
        if !is_setting
            || self.vet_firm(&file.outline()).is_err()
            || self.status_of(file).await?.state != ProposalState::Sent
        {
            return Ok(false);
        }
        match self.open_proposal(file, None).await {
            Err(Error::OtherProposal) => Ok(false),
            opened => Ok(opened?.1 == json!(Order::Job(job.clone())) && self.is_in_force(job).await?),
        }
    }

    /// For the calls that nothing can undo.
    pub(super) async fn is_done_for_good(&self, call: &[u8]) -> Result<bool, Error> {
        Ok(match Call::abi_decode(call) {
            Ok(Call::startYear(it)) => self.firm.summary().await?.year == it.next,
            Ok(Call::closeDebt(it)) => {
                let worker = self.firm.worker(it.account).await?;
                !worker.isEmployed && worker.advances == 0
            }
            _ => false,
        })
    }

    /// Whether all that a job sets is so. That is enough only just after a change, which has voided every older approval.
    async fn is_in_force(&self, job: &Job) -> Result<bool, Error> {
        let firm = &self.firm;
        firm.under_one_version(async || match job {
            Job::Name(name) => Ok(self.name().await? == *name),
            Job::SetTerms(rows) => self.are_in_force(rows).await,
            Job::Call(call) => match Call::abi_decode(call) {
                Ok(Call::setRates(it)) => Ok(firm.summary().await?.rates == it.next),
                Ok(Call::setPayees(it)) => Ok(firm.view(Contract::payeesCall {}).await? == it.next),
                Ok(Call::setSponsor(it)) => {
                    Ok(firm.view_executor(&[network::namedSponsorOfCall { app: firm.address() }]).await?
                        == [it.sponsor])
                }
                _ => Ok(false),
            },
            _ => Ok(false),
        })
        .await
    }

    async fn are_in_force(&self, rows: &[Row<NewTerms>]) -> Result<bool, Error> {
        let wanted = BTreeMap::from_iter(self.accounts(rows).await?.into_iter().zip(rows));
        let staff = self.staff_with_terms(|it| it.is_employed && wanted.contains_key(&it.worker)).await?;
        let alike = staff.iter().filter(|(it, (salary, limit))| {
            let new = &wanted[&it.worker].value;
            new.salary.is_none_or(|new| new == *salary)
                && new.limit.is_none_or(|new| new == limit.unwrap_or_default())
                && new.name.as_ref().is_none_or(|new| *new == it.name)
                && new.number.as_ref().is_none_or(|new| *new == it.number)
                && new.raise.or(it.raise.filter(|_| !new.ends_raise)) == it.raise
                && new.dated.or(it.dated) == it.dated
        });
        Ok(alike.count() == rows.len())
    }
}
