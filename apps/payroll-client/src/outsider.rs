//! What an auditor or a tax authority can open.

use alloy_primitives::{Address, B256, U256, aliases::U24};
use alloy_sol_types::SolEvent;
use veilpay_payroll_rules::Micros;

use crate::{
    Error, Firm, Host, Lines, Opening, PayPeriod, Taxes, Totals,
    abi::{Contract, Run},
    firm::{events, in_parallel},
};

impl<H: Host> Firm<H> {
    /// Opens the latest copy of a run's books that was made for `auditor`.
    pub async fn audit(&self, auditor: Address, run: u32) -> Result<Totals, Error> {
        let (block, grants) = self
            .grants::<Contract::AuditorGranted>(auditor, self.address(), run, U256::from(run).into())
            .await?;
        let grant = grants.last().ok_or(Error::NotDisclosed)?;
        let (books, record) = (self.open_copies(auditor, &grant.figures).await?, self.run(run).await?);
        // A grant shows books that were final, so a change in its own block came after it.
        let is_outdated = record.bookedAt.to::<u64>() >= block;
        let totals = self.totals_of(run, &record, &books).await?;
        Ok(Totals { payments: grant.payments, is_outdated: is_outdated || totals.is_outdated, ..totals })
    }

    /// Opens the latest copy of a worker's year that was made for `authority`.
    pub async fn taxes(&self, authority: Address, worker: Address, year: u16) -> Result<Taxes, Error> {
        let (block, grants) = self
            .grants::<Contract::TaxAuthorityGranted>(authority, worker, year.into(), worker.into_word())
            .await?;
        let grant = grants.iter().rfind(|grant| grant.year == year).ok_or(Error::NotDisclosed)?;
        let figures = self.open_copies(authority, &grant.figures).await?;
        let [gross, federal, state, social] = std::array::from_fn(|i| Micros(figures[i]));
        let (outdated_by, is_due) = self.since_grant(worker, year, block).await?;
        Ok(Taxes { gross, federal, state, social, block, outdated_by, is_due })
    }

    /// The [`outdated_by`](Taxes::outdated_by) and [`is_due`](Taxes::is_due) of a copy that was granted in `block`.
    pub async fn since_grant(
        &self,
        worker: Address,
        year: u16,
        block: u64,
    ) -> Result<(Option<u32>, bool), Error> {
        // In this order, a reversal meanwhile makes the copy outdated if it no longer makes it due.
        let due = self.payments_due(worker, year).await?;
        let since = self.postings(worker, block, |_| false).await?;
        let runs = in_parallel(since.iter().map(|posting| self.run_of(posting))).await?;
        let outdated_by = since.iter().zip(runs).rfind(|(_, run)| run.year == year).map(|(it, _)| it.run);
        Ok((outdated_by, due.iter().any(|due| since.iter().all(|it| it.id() != *due))))
    }

    pub(crate) async fn totals_of(&self, run: u32, record: &Run, books: &[i128]) -> Result<Totals, Error> {
        let earlier = (1..run).map(|it| Contract::runOfCall { number: U24::from(it) });
        let earlier = self.view_each(earlier).await?;
        Ok(Totals {
            period: PayPeriod::of(record),
            pay_date: record.pay_date(),
            payments: record.payments,
            // In this order, books that are neither due nor outdated are all that the run will ever have.
            is_due: run > self.summary().await?.fundedRuns.to(),
            is_outdated: self.run(run).await?.books != record.books,
            lines: Lines::new(&books[..6], &books[7..]),
            treasury: Micros(books[6]),
            treasury_lacks_a_correction: earlier.iter().any(|it| it.bookedAt > record.bookedAt),
        })
    }

    async fn grants<E: SolEvent>(
        &self,
        outsider: Address,
        subject: Address,
        number: u32,
        topic: B256,
    ) -> Result<(u64, Vec<E>), Error> {
        let when = Contract::disclosedAtCall { outsider, subject, yearOrRun: U24::saturating_from(number) };
        let block =
            Some(self.view(when).await?.to()).filter(|&block| block != 0).ok_or(Error::NotDisclosed)?;
        let topics = [E::SIGNATURE_HASH, outsider.into_word(), topic].map(Some).to_vec();
        let logs = self.host.logs(block, self.address(), topics).await?;
        Ok((block, events(self.address(), logs.iter().map(|it| &it.log)).collect()))
    }

    async fn open_copies(&self, reader: Address, figures: &[B256]) -> Result<Vec<i128>, Error> {
        Ok(self.host.open(reader, figures, Opening::Copies).await?.iter().map(|it| it.value).collect())
    }
}
