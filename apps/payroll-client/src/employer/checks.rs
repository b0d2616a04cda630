//! What the contract cannot check, or could refuse only after some steps of a job have landed.

use alloy_primitives::Address;
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{
    Cents, Micros,
    sheet::{Row, Terms},
};

use super::{Employer, refuse};
use crate::{
    Error, Host, Job,
    abi::{self, Contract, Rates},
};

/// A worker's record, with its salary and limit opened.
pub(super) struct Present {
    pub worker: abi::Worker,
    pub salary: Cents,
    pub limit: Cents,
}

impl<H: Host> Employer<H> {
    /// Each worker's salary, and its limit if it has credit. Both are nothing for somebody who does not work here.
    pub async fn terms(&self, workers: &[Address]) -> Result<Vec<(Cents, Option<Cents>)>, Error> {
        let rows: Vec<_> = workers.iter().map(|&worker| Row { line: 0, worker, value: () }).collect();
        let has_credit = |it: &Present| it.worker.isEmployed && !it.worker.limit.is_zero();
        Ok(self
            .present(&rows)
            .await?
            .iter()
            .map(|it| (it.salary, has_credit(it).then_some(it.limit)))
            .collect())
    }

    /// Fails as [`prepare`](Self::prepare) would for a job that cannot be done.
    pub async fn check(&self, job: &Job) -> Result<(), Error> {
        let firm = self.firm.summary().await?;
        match job {
            Job::Hire { rows, takes_back } => {
                let reason = |Terms { salary, limit }, now: Present| match now.worker {
                    abi::Worker { isEmployed: true, .. } => {
                        ((salary, limit.unwrap_or_default()) != (now.salary, now.limit)).then(|| {
                            format!(
                                "works here already, with a salary of {} and a limit of {}",
                                now.salary, now.limit
                            )
                        })
                    }
                    abi::Worker { advances: 1.., .. } => {
                        Some("left a debt, which must be closed first".into())
                    }
                    abi::Worker { salaries: 1.., .. } if !takes_back => Some("was dismissed".into()),
                    _ => excess(salary, limit.unwrap_or_default(), &firm.rates),
                };
                let rows = rows.iter().zip(self.present(rows).await?);
                Ok(refuse(rows.map(|(row, now)| (row, reason(row.value.terms, now))))?)
            }
            Job::SetTerms(rows) => {
                Ok(refuse(rows.iter().zip(self.present(rows).await?).map(|(row, now)| {
                    let (salary, limit) =
                        (row.value.salary.unwrap_or(now.salary), row.value.limit.unwrap_or(now.limit));
                    let stranger = (!now.worker.isEmployed).then(|| "does not work for this firm".into());
                    // A later cut would otherwise stop its payday.
                    let least = row.value.raise.map_or(salary, |it| it.salary.min(salary));
                    (row, stranger.or_else(|| excess(least, limit, &firm.rates)))
                }))?)
            }
            Job::Roster(_) => {
                for part in job.parts() {
                    Box::pin(self.check(&part)).await?;
                }
                Ok(())
            }
            Job::Withdraw(withdrawal) => self.check_withdrawal(withdrawal).await,
            Job::Pay(payday) => self.check_payday(payday).await,
            Job::Call(call) => match Contract::setRatesCall::abi_decode(call) {
                Ok(call) => self.check_rates(&call.next).await,
                Err(_) => Ok(()),
            },
            _ => Ok(()),
        }
    }

    async fn check_rates(&self, rates: &Rates) -> Result<(), Error> {
        let staff = self.firm.members().await?.into_iter().filter(|member| !member.salary.is_zero());
        let staff: Vec<_> = staff.map(|member| Row { line: 0, worker: member.account, value: () }).collect();
        let reasons = staff.iter().zip(self.present(&staff).await?);
        let reasons = reasons.filter_map(|(row, now)| {
            Some(format!("{} {}", row.worker, excess(now.salary, now.limit, rates)?))
        });
        let reasons: Vec<_> = reasons.collect();
        if reasons.is_empty() { Ok(()) } else { Err(Error::LimitsAbovePay(reasons)) }
    }

    pub(super) async fn present<T>(&self, rows: &[Row<T>]) -> Result<Vec<Present>, Error> {
        let accounts = self.accounts(rows).await?;
        let records = self.firm.workers(&accounts).await?;
        let staff = accounts.iter().zip(&records).filter(|(_, it)| it.worker.isEmployed);
        let terms = staff.flat_map(|(&account, it)| [(account, it.salary), (account, it.worker.limit)]);
        let cents = self.open_terms(terms).await?;
        let of = |handle| cents.get(&handle).copied().unwrap_or_default();
        Ok(records
            .into_iter()
            .map(|it| Present { salary: of(it.salary), limit: of(it.worker.limit), worker: it.worker })
            .collect())
    }
}

/// An advance is repaid from the next pay, so nobody could draw under a limit above the net salary.
fn excess(salary: Cents, limit: Cents, rates: &Rates) -> Option<String> {
    let net = Micros(i128::from(salary.0) * i128::from(rates.net()));
    (Micros::from(limit) > net)
        .then(|| format!("would have a limit of {limit}, and the salary leaves only {net}"))
}
