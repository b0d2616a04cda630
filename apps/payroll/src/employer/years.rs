//! Each worker's year, as far as the old contract shows it to the employer, or to whoever takes over from it.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::Address;
use alloy_sol_types::SolCall;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use veilpay_chain::Tag;
use veilpay_client::Error as ClientError;
use veilpay_payroll_rules::retirement_of;
use veilpay_protocol::{Handle, Identity};

use super::{
    Employer,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT},
};
use crate::{Error, Firm, Micros, Taxes, contract::Payroll};

/// The gross, the three taxes and the retirement savings.
pub const YEAR_LINES: usize = 5;

impl Firm {
    /// Up to [`YEAR_LINES`] sums for everyone whom this firm paid in a year. Any reader but the employer has only those
    /// that it was granted as a tax authority, and none for the other workers.
    pub async fn years(
        &self,
        reader: Arc<Identity>,
        year: u16,
    ) -> Result<BTreeMap<Address, Vec<Micros>>, Error> {
        let paid = self.paid_in(year).await?;
        if paid.is_empty() {
            return Ok(BTreeMap::new());
        }
        let employer = Employer::new(self.clone(), reader.clone()).ok();
        if let Some(employer) = &employer {
            let prepare = |some: &[Address]| {
                employer.transact(Payroll::prepareTaxesCall { year_: year, workers: some.to_vec() })
            };
            try_join_all(Vec::from_iter(paid.keys().copied()).chunks(employer.batch_size).map(prepare))
                .await?;
        }
        let shares = self.shares(employer.as_ref(), year).await?;
        let open = async |(worker, handles)| {
            let sums = match &employer {
                Some(_) => self.decrypt(&reader, handles).await?.map(Micros),
                None => match self.taxes(&reader, worker, year).await {
                    Ok(Taxes { gross, federal, state, social, outdated_by_run: None, .. }) => {
                        [gross, federal, state, social]
                    }
                    Ok(_) | Err(Error::NotDisclosed | Error::Client(ClientError::Denied)) => {
                        return Ok((worker, Vec::new()));
                    }
                    Err(error) => return Err(error),
                },
            };
            Ok((worker, sums.into_iter().chain(retirement_of(sums, &shares)).collect()))
        };
        stream::iter(paid).map(open).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Those of these workers whose year `reader` holds no copy of.
    pub async fn undisclosed(
        &self,
        reader: Address,
        year: u16,
        workers: &[Address],
    ) -> Result<Vec<Address>, Error> {
        if !self.discloses_to(reader).await? {
            return Ok(workers.to_vec());
        }
        let revoked_at = self.revoked_at(reader).await?;
        let call = |worker| Payroll::taxesDisclosedAtCall { authority: reader, worker, year };
        let blocks = workers.iter().zip(self.view_each(workers, call).await?);
        Ok(blocks
            .filter(|(_, block)| block.saturating_to::<u64>() <= revoked_at)
            .map(|(&it, _)| it)
            .collect())
    }

    /// A gross with its four withholdings, for each set of rates that a year may have been paid at. It is empty if only the
    /// employer could tell, from its totals.
    async fn shares(
        &self,
        employer: Option<&Employer>,
        year: u16,
    ) -> Result<Vec<[Micros; YEAR_LINES]>, Error> {
        if self.view_final(Payroll::lastRunAtOldRatesCall {}).await? == 0 {
            let it = self.view_final(Payroll::ratesCall {}).await?;
            return Ok(vec![
                [10_000, it.federal, it.state, it.social, it.retirement].map(|it| Micros(it.into())),
            ]);
        }
        let Some(employer) = employer else { return Ok(Vec::new()) };
        let open = async |(_, run): (u32, crate::contract::Run)| {
            let [gross, federal, state, social, retirement, ..] =
                self.decrypt(&employer.identity, run.handles()).await?;
            Ok([gross, federal, state, social, retirement].map(Micros))
        };
        let mut runs = self.history().await?;
        // Only another program can have paid out of order, and a run's number then says nothing of its year.
        if runs.is_sorted_by(|later, earlier| later.0 > earlier.0) {
            let is_present = year == self.view_final(Payroll::yearCall {}).await?;
            let last_of_old_year = self.view_final(Payroll::lastRunOfOldYearCall {}).await?;
            runs.retain(|&(run, _)| (run > last_of_old_year) == is_present);
        }
        stream::iter(runs).map(open).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// The handles of the gross and the three taxes, for everyone who was paid in that year.
    async fn paid_in(&self, year: u16) -> Result<BTreeMap<Address, [Handle; 4]>, Error> {
        let everyone: Vec<_> = self.members().await?.iter().map(|it| it.account).collect();
        let sums = self.view_each(&everyone, |account| Payroll::taxesOfCall { account, year_: year }).await?;
        let paid = everyone.into_iter().zip(sums).filter(|(_, sums)| !sums[0].is_zero());
        Ok(paid.map(|(it, sums)| (it, sums.map(Handle))).collect())
    }

    async fn view_each<C: SolCall>(
        &self,
        workers: &[Address],
        call: impl Fn(Address) -> C,
    ) -> Result<Vec<C::Return>, Error> {
        let mut found = Vec::new();
        for some in workers.chunks(RECORDS_PER_QUERY) {
            let calls: Vec<_> = some.iter().copied().map(&call).collect();
            found.extend(self.rpc().call_each(self.address(), &calls, Tag::Finalized).await?);
        }
        Ok(found)
    }
}

impl Employer {
    /// Grants `reader` every worker's sums that it lacks, going back from the present year until one without pay.
    pub async fn grant_all_years(&self, reader: Address) -> Result<(), Error> {
        let present = self.firm.view_final(Payroll::yearCall {}).await?;
        for year in (1..=present).rev() {
            let paid: Vec<_> = self.firm.paid_in(year).await?.into_keys().collect();
            if paid.is_empty() && year != present {
                break;
            }
            self.grant_tax_authority(reader, year, &self.firm.undisclosed(reader, year, &paid).await?)
                .await?;
        }
        Ok(())
    }
}
