//! The retirement savings of an old year whose taxes do not show them, from the salaries that each run paid.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use veilpay_payroll_rules::{Cents, Micros, OldRun, retirement_by_runs};

use super::{OldFirm, Withheld};
use crate::{Error, Host, HostError, abi::first_release::Payroll, firm::in_parallel};

/// The bonuses of those old runs whose pay files are at hand.
pub type OldBonuses = BTreeMap<u32, BTreeMap<Address, Cents>>;

struct Payment {
    run: u32,
    worker: Address,
    salary_set_at: u64,
}

impl<H: Host> OldFirm<H> {
    /// Adds them where they can be told. The actor is the employer, and `opened` has everyone who was paid in that year.
    pub(super) async fn add_savings(
        &self,
        year: u16,
        opened: &mut BTreeMap<Address, Withheld>,
        bonuses: &OldBonuses,
    ) -> Result<(), Error> {
        let runs = match self.runs_in(year, &Vec::from_iter(opened.keys().copied()), bonuses).await {
            Err(Error::Host(HostError::Pruned)) => return Ok(()),
            runs => runs?,
        };
        let savings =
            retirement_by_runs(&opened.iter().map(|(&it, sums)| (it, Micros(sums[0]))).collect(), &runs);
        for (worker, sums) in opened.iter_mut().filter(|(_, sums)| lacks_savings(sums)) {
            sums.extend(savings.get(worker).map(|it| it.0));
        }
        Ok(())
    }

    async fn runs_in(
        &self,
        year: u16,
        workers: &[Address],
        bonuses: &OldBonuses,
    ) -> Result<Vec<OldRun>, Error> {
        let (old, payments) = (&self.0, self.payments_in(year, workers).await?);
        let salaries = self.salaries_in(&payments).await?;
        let cents = old.open_terms(old.host.actor(), salaries.iter().copied()).await?;
        let mut paid = BTreeMap::<u32, Vec<_>>::new();
        for (Payment { run, worker, .. }, salary) in payments.into_iter().zip(salaries) {
            let bonus = bonuses.get(&run).and_then(|it| it.get(&worker)).copied();
            paid.entry(run).or_default().push((worker, cents[&salary], bonus));
        }
        let runs =
            self.runs().await?.into_iter().filter_map(|(run, books)| Some((paid.remove(&run)?, books)));
        let (payments, books): (Vec<_>, Vec<_>) = runs.unzip();
        let totals = Vec::from_iter(books.iter().map(|it| old.open_list(old.host.actor(), it)));
        let runs = in_parallel(totals.into_iter()).await?.into_iter().zip(payments);
        Ok(runs
            .map(|(it, payments)| OldRun { gross: Micros(it[0]), retirement: Micros(it[4]), payments })
            .collect())
    }

    /// Follows each worker's payslips back. The last of a year is known by its gross to date.
    async fn payments_in(&self, year: u16, workers: &[Address]) -> Result<Vec<Payment>, Error> {
        let mut ends = BTreeMap::new();
        for other in self.tax_years(None).await?.into_iter().chain([year]) {
            ends.extend(
                self.sums_of(other, workers).await?.into_iter().map(|(it, sums)| ((it, sums[0]), other)),
            );
        }
        let calls = Vec::from_iter(workers.iter().map(|&account| Payroll::workerOfCall { account }));
        let mut blocks =
            BTreeSet::from_iter(self.0.view_each(calls.into_iter()).await?.iter().map(|it| it.paidAt));
        let (mut years, mut payments) = (BTreeMap::new(), Vec::new());
        while let Some(block) = blocks.pop_last().filter(|&it| it != 0) {
            let slips = self.events::<Payroll::Paid>(block, []).await?;
            slips.first().ok_or(HostError::Pruned)?;
            for it in slips.into_iter().rev() {
                years.extend(
                    ends.get(&(it.worker, it.payslip.yearToDate.gross)).map(|&year| (it.worker, year)),
                );
                let Some(&own) = years.get(&it.worker).filter(|&&own| own >= year) else { continue };
                blocks.extend((it.previousPaidAt < block).then_some(it.previousPaidAt));
                if own == year {
                    payments.push(Payment { run: it.run, worker: it.worker, salary_set_at: it.salarySetAt });
                }
            }
        }
        Ok(payments)
    }

    /// The handle of each payment's salary.
    async fn salaries_in(&self, payments: &[Payment]) -> Result<Vec<B256>, Error> {
        let (mut last_in_block, mut paid_at_once) = (BTreeMap::new(), BTreeMap::new());
        for block in BTreeSet::from_iter(payments.iter().map(|it| it.salary_set_at)) {
            for log in self.0.host.logs(block, self.0.address, Vec::new()).await?.into_iter().map(|it| it.log)
            {
                let hired = Payroll::Hired::decode_log(&log).map(|it| (it.worker, it.salary));
                let set = hired
                    .or_else(|_| Payroll::SalaryChanged::decode_log(&log).map(|it| (it.worker, it.salary)));
                last_in_block.extend(set.map(|(worker, salary)| ((block, worker), salary)));
                if let Ok(it) = Payroll::Paid::decode_log(&log) {
                    paid_at_once.extend(
                        last_in_block.get(&(block, it.worker)).map(|&salary| ((it.run, it.worker), salary)),
                    );
                }
            }
        }
        let salary = |it: &Payment| {
            let found =
                paid_at_once.get(&(it.run, it.worker)).or(last_in_block.get(&(it.salary_set_at, it.worker)));
            Ok(*found.ok_or(HostError::Pruned)?)
        };
        payments.iter().map(salary).collect()
    }
}

pub(crate) fn lacks_savings(sums: &[i128]) -> bool {
    sums.len() < 5
}
