//! Showing the books to auditors and tax authorities, and taking that back.
//!
//! A sum's limbs would give away the salaries and bonuses in it. So the employer opens each sum and sends its carries,
//! and the outsider is granted a copy whose limbs follow from its value alone. No carries can change that value.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, Bytes, aliases::U24};
use alloy_sol_types::SolValue;

use super::Employer;
use crate::{
    Error, Host, Opening,
    abi::{
        Contract,
        Disclosures::{Carries, Outsider},
    },
    approval::Step,
    bindings,
    firm::{events, in_parallel},
};

/// The gross and the three taxes.
const TAX_FIGURES: usize = 4;

impl<H: Host> Employer<H> {
    /// Withdraws all that an outsider was granted, voids any grant on its way, and says whether it held anything.
    pub async fn revoke(&self, outsider: Address) -> Result<bool, Error> {
        let held = self.may_read(outsider).await?;
        loop {
            self.send_as_officer(Contract::revokeAccessCall { outsider }).await?;
            if !self.may_read(outsider).await? {
                return Ok(held);
            }
        }
    }

    /// The auditors and tax authorities that may read. It takes a call for each worker.
    pub async fn outsiders(&self) -> Result<Vec<Address>, Error> {
        let (firm, address) = (&self.firm, self.firm.address());
        let subjects = firm.members().await?.into_iter().map(|it| it.account).chain([address]);
        let blocks =
            firm.view_each(subjects.map(|subject| Contract::disclosureBlocksCall { subject })).await?;
        let mut ever = BTreeSet::new();
        for block in BTreeSet::from_iter(blocks.concat()) {
            let logs: Vec<_> =
                firm.host.logs(block, address, Vec::new()).await?.into_iter().map(|it| it.log).collect();
            ever.extend(events::<Contract::AuditorGranted>(address, &logs).map(|it| it.auditor));
            ever.extend(events::<Contract::TaxAuthorityGranted>(address, &logs).map(|it| it.authority));
        }
        let may_read = in_parallel(ever.iter().map(|&it| self.may_read(it))).await?;
        Ok(ever.into_iter().zip(may_read).filter(|(_, may)| *may).map(|(it, _)| it).collect())
    }

    pub(super) async fn carries_of_runs(&self, runs: &[u32]) -> Result<Vec<Bytes>, Error> {
        in_parallel(
            runs.iter()
                .map(async |&run| self.carries(&self.open_books(run).await?.0.handles(), usize::MAX).await),
        )
        .await
    }

    pub(super) async fn carries_of_years(&self, year: u16, workers: &[Address]) -> Result<Vec<Bytes>, Error> {
        let workers = &self.firm.not_only_before_move(year, workers).await?;
        let years = self.year_lists(year, &self.firm.resolve(workers).await?).await?;
        in_parallel(workers.iter().zip(years).map(async |(&worker, lists)| {
            self.carries(&lists.ok_or(Error::NoPayment(worker))?.sums, TAX_FIGURES).await
        }))
        .await
    }

    pub(super) async fn audit_steps(
        &self,
        auditor: Address,
        runs: &[u32],
        evidence: &[Bytes],
    ) -> Result<Vec<Step>, Error> {
        let auditor = self.outsider(auditor).await?;
        let step = |(&run, carries)| {
            Step::of(
                Contract::grantAuditorCall { auditor: auditor.clone(), run: U24::from(run), carries },
                None,
            )
        };
        Ok(runs.iter().zip(decode(evidence, runs.len())?).map(step).collect())
    }

    pub(super) async fn tax_steps(
        &self,
        authority: Address,
        year: u16,
        workers: &[Address],
        evidence: &[Bytes],
    ) -> Result<Vec<Step>, Error> {
        let earlier = match self.firm.paid_before_move(year, workers).await? {
            nobody if nobody.is_empty() => None,
            paid => self.firm.approval_of_earlier_grant(authority, (year, paid)).await?,
        };
        let workers = &self.firm.not_only_before_move(year, workers).await?;
        let authority = self.outsider(authority).await?;
        let step = |(account, carries)| {
            Step::of(
                Contract::grantTaxAuthorityCall { authority: authority.clone(), account, year, carries },
                None,
            )
        };
        Ok(self
            .firm
            .resolve(workers)
            .await?
            .into_iter()
            .zip(decode(evidence, workers.len())?)
            .map(step)
            .chain(earlier)
            .collect())
    }

    async fn may_read(&self, outsider: Address) -> Result<bool, Error> {
        Ok(!self.firm.view(Contract::disclosedToCall { outsider }).await?.is_zero())
    }

    async fn outsider(&self, account: Address) -> Result<Outsider, Error> {
        Ok(Outsider {
            account,
            revocations: self.firm.view(Contract::revocationsOfCall { outsider: account }).await?,
        })
    }

    /// For the first `count` sums of a granted list.
    async fn carries(&self, list: &[B256], count: usize) -> Result<Bytes, Error> {
        let opened = self.firm.host.open(self.reader().await?, list, Opening::Limbs).await?;
        let carries = in_parallel(list.iter().zip(opened).take(count).map(async |(&sum, opened)| {
            let (width, bound) = bindings::shape(sum);
            let digits = self.firm.host.carries(&opened.limbs, bound).ok_or(Error::TooLarge)?;
            let inputs =
                self.firm.encrypt(bindings::firm(), digits.into_iter().map(|it| (it, width - 1))).await?;
            Ok(Carries { sum, inputs })
        }));
        Ok(carries.await?.abi_encode().into())
    }
}

fn decode(evidence: &[Bytes], count: usize) -> Result<Vec<Vec<Carries>>, Error> {
    let carries: Option<Vec<_>> = evidence.iter().map(|it| SolValue::abi_decode(it).ok()).collect();
    carries.filter(|it| it.len() == count).ok_or(Error::OtherProposal)
}
