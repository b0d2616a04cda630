//! What the contract cannot check, or could refuse only after some steps of a job have landed.

use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{
    Cents, HireFacts, Micros, Review, review_hire, review_raises,
    sheet::{NewTerms, Newcomer, Row, Sheet, Terms},
};

use super::{Employer, refuse};
use crate::{
    Error, Host, Job,
    abi::{self, Contract, Rates, Views::Summary},
};

/// A worker's record, with its salary and limit opened.
struct Present {
    worker: abi::Worker,
    salary: Cents,
    limit: Cents,
}

impl<H: Host> Employer<H> {
    /// What hiring from a file would do, and what may be wrong with that. A contract wallet can be hired.
    pub async fn review_hire(&self, sheet: &Sheet<Newcomer>) -> Result<Review, Error> {
        let records = self.firm.workers(&self.accounts(&sheet.rows).await?).await?;
        let employed =
            sheet.rows.iter().zip(records).filter(|(_, it)| it.worker.isEmployed).map(|(row, _)| row.worker);
        let on = self.firm.host.network();
        let contracts = vec![self.firm.address(), on.executor, on.decryption, on.app_registry, on.releases];
        let terms = sheet.with_values(sheet.rows.iter().map(|row| row.value.terms));
        Ok(review_hire(&terms, &HireFacts { employed: employed.collect(), contracts }))
    }

    /// What changing terms from a file would do, and what may be wrong with that.
    pub async fn review_terms(&self, sheet: &Sheet<NewTerms>) -> Result<Review, Error> {
        let rows = sheet.rows.iter().zip(self.present(&sheet.rows).await?);
        Ok(review_raises(
            &sheet.with_values(rows.map(|(row, now)| (now.salary, row.value.salary.unwrap_or(now.salary)))),
        ))
    }

    pub(super) async fn check(&self, job: &Job, firm: &Summary) -> Result<(), Error> {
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
                    (row, stranger.or_else(|| excess(salary, limit, &firm.rates)))
                }))?)
            }
            Job::Pay(payday) => self.check_payday(payday).await,
            Job::Calls(calls) => {
                for call in calls.iter().flat_map(|call| Contract::setRatesCall::abi_decode(call)) {
                    self.check_rates(&call.next).await?;
                }
                Ok(())
            }
            Job::Name(_) | Job::Deposit { .. } | Job::Dismiss(_) | Job::Reverse { .. } => Ok(()),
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

    async fn present<T>(&self, rows: &[Row<T>]) -> Result<Vec<Present>, Error> {
        let records = self.firm.workers(&self.accounts(rows).await?).await?;
        let staff = records.iter().filter(|it| it.worker.isEmployed);
        let cents = self
            .firm
            .open_terms(self.reader().await?, staff.flat_map(|it| [it.salary, it.worker.limit]))
            .await?;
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
