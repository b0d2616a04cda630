//! What comes before and after the steps of a payday: its checks, the proofs for its repayments, and confirming it.
//!
//! The contract skips whoever has pay for the period, whatever that pay was. So it is checked here that each such
//! worker got just what its row says, before anything is sent and again afterwards.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use serde::Serialize;
use veilpay_payroll_rules::sheet::SheetError;

use super::{Employer, refuse};
use crate::{
    Error, Host, Job, Payday, Progress,
    abi::{Contract, Contract::ContractErrors as Refusal, Standing},
    bindings::{RowId, row_id},
    error::NO_SALARY_YET,
    job::Inputs,
};

/// How many of a file's workers were still to be paid, and how many had been before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct Paid {
    pub now: usize,
    pub before: usize,
}

impl<H: Host> Employer<H> {
    /// Makes a file's payments due, with one prompt. If it succeeds, everyone in the file has just what its row says.
    pub async fn pay(&self, payday: Payday, report: impl Fn(Progress)) -> Result<Paid, Error> {
        let (rows, job) = (payday.rows.len(), Job::Pay(payday));
        let prepared = self.prepare(&job, self.firm.validity_s().await?).await?;
        let now = self.send(&job, &prepared, report).await?.payments;
        Ok(Paid { now, before: rows - now })
    }

    /// The addresses of a file that have had its pay, and so get nothing now.
    pub async fn paid_before(&self, payday: &Payday) -> Result<Vec<Address>, Error> {
        let standings = self.firm.standings(&payday.period, &self.accounts(&payday.rows).await?).await?;
        Ok(payday
            .rows
            .iter()
            .zip(standings)
            .filter(|(_, it)| it.daysPaid != 0)
            .map(|(row, _)| row.worker)
            .collect())
    }

    pub(super) async fn check_payday(&self, payday: &Payday) -> Result<(), Error> {
        let (summary, period) = (self.firm.summary().await?, payday.period.encode()?);
        if summary.isMoving {
            return Err(Error::Refused(Refusal::StillMoving(Contract::StillMoving)));
        }
        if period.offCycle.is_zero() && period.first < summary.firstDay {
            return Err(Error::Refused(Refusal::PaidByPredecessor((summary.firstDay,).into())));
        }
        if payday.pay_date.is_some_and(|it| i32::from(it.year()) != i32::from(summary.year))
            && self.paid_before(payday).await?.len() < payday.rows.len()
        {
            return Err(Error::Refused(Refusal::PayDateOutsideYear((summary.year,).into())));
        }
        self.vet_reference(&payday.period).await?;
        let accounts = self.accounts(&payday.rows).await?;
        let workers = self.firm.workers(&accounts).await?;
        let unpaid = |index: usize, standing: &Standing| {
            let has_salary = period.offCycle.is_zero() && !payday.rows[index].value.amounts.is_itemised();
            match workers[index].worker.isEmployed {
                false => Some("does not work for this firm".into()),
                true => (has_salary && standing.salary.is_zero()).then(|| NO_SALARY_YET.into()),
            }
        };
        Ok(self.compare(payday, &accounts, &mut BTreeSet::new(), unpaid).await??)
    }

    /// Another clerk may have paid some of the file meanwhile, or reversed some of it. Gives all that is known to be right.
    pub(super) async fn confirm(
        &self,
        payday: &Payday,
        mut known: BTreeSet<RowId>,
        steps: usize,
    ) -> Result<BTreeSet<RowId>, Error> {
        let comparison = async {
            let accounts = self.accounts(&payday.rows).await?;
            self.compare(payday, &accounts, &mut known, |_, _| Some("had its payment reversed".into())).await
        };
        match comparison.await {
            Ok(Ok(())) => Ok(known),
            Ok(Err(lines)) if steps == 0 => Err(Error::Lines(lines)),
            Ok(Err(lines)) => Err(Error::NotAsInFile(lines)),
            Err(cause) => Err(cause.after(steps)),
        }
    }

    /// Holds each row against what its worker has had. The payments in `own` are known to be right,
    /// and those that prove right are added.
    async fn compare(
        &self,
        payday: &Payday,
        accounts: &[Address],
        own: &mut BTreeSet<RowId>,
        unpaid: impl Fn(usize, &Standing) -> Option<String>,
    ) -> Result<Result<(), SheetError>, Error> {
        let standings = self.firm.standings(&payday.period, accounts).await?;
        let id = |it: &Standing| row_id(it.entry.inputs.as_slice());
        let others = accounts.iter().copied().zip(&standings);
        let others = others.filter(|(_, it)| !it.entry.run.is_zero() && !own.contains(&id(it)));
        let paid = self.amounts_of(others.collect()).await?;
        let runs = BTreeSet::from_iter(standings.iter().map(|it| it.entry.run).filter(|it| !it.is_zero()));
        let runs = Vec::from_iter(runs.into_iter().filter(|_| payday.pay_date.is_some()));
        let records = self.firm.view_each(runs.iter().map(|&number| Contract::runOfCall { number })).await?;
        let dates = runs.into_iter().zip(records).filter_map(|(run, it)| Some((run, it.pay_date()?)));
        let other_dates = BTreeMap::from_iter(dates.filter(|&(_, it)| Some(it) != payday.pay_date));
        let verdict = refuse(payday.rows.iter().zip(&standings).enumerate().map(
            |(index, (row, standing @ Standing { daysPaid, entry, .. }))| {
                let reason = match paid.get(&entry.inputs) {
                    _ if *daysPaid == 0 => unpaid(index, standing),
                    _ if entry.run.is_zero() => {
                        Some(format!("was paid for {daysPaid} of these days, in another period"))
                    }
                    _ if let Some(date) = other_dates.get(&entry.run) => {
                        Some(format!("was paid in run {}, with the pay date {date}", entry.run))
                    }
                    _ if own.contains(&id(standing)) => None,
                    Some(made) if made.is_lost => Some(format!(
                        "has a payment in run {} whose proof the operators rejected. Reverse it, and pay again",
                        entry.run
                    )),
                    Some(made) => (made.amounts != row.value.amounts)
                        .then(|| format!("was paid other amounts in run {}", entry.run)),
                    None => Some(format!(
                        "was paid in run {}, whose amounts this key can no longer read",
                        entry.run
                    )),
                };
                (row, reason)
            },
        ));
        own.extend(standings.iter().map(id).filter(|_| verdict.is_ok()));
        Ok(verdict)
    }
}
