//! Knowing a change that another clerk has made first.

use std::collections::BTreeMap;

use alloy_sol_types::SolInterface;
use veilpay_payroll_rules::sheet::Row;

use super::Employer;
use crate::{
    Error, Host, Job, NewTerms,
    abi::{Contract, Contract::ContractCalls as Call},
};

impl<H: Host> Employer<H> {
    /// Whether all that a job sets is so. That is enough only just after a change, which has voided every older approval.
    pub(super) async fn is_in_force(&self, job: &Job) -> Result<bool, Error> {
        let firm = &self.firm;
        firm.under_one_version(async || match job {
            Job::Name(name) => Ok(self.name().await? == *name),
            Job::SetTerms(rows) => self.are_in_force(rows).await,
            Job::Call(call) => match Call::abi_decode(call) {
                Ok(Call::setRates(it)) => Ok(firm.summary().await?.rates == it.next),
                Ok(Call::startYear(it)) => Ok(firm.summary().await?.year == it.next),
                Ok(Call::setPayees(it)) => Ok(firm.view(Contract::payeesCall {}).await? == it.next),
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
        });
        Ok(alike.count() == rows.len())
    }
}
