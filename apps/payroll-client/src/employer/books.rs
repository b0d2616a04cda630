//! The treasury and the totals: opening them, and funding what is due.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, aliases::U24};
use veilpay_payroll_rules::{Cents, Micros};

use super::Employer;
use crate::{
    Error, Host, Opening, Totals,
    abi::{Contract, Contract::ContractErrors as Refusal, Run, Views::Summary},
    bindings,
    firm::{events, in_parallel},
};

const TREASURY_LIMBS: u8 = 8;
const TERMS_PER_CALL: usize = 50;

impl<H: Host> Employer<H> {
    /// The treasury, after all payments that are due.
    pub async fn treasury(&self) -> Result<Micros, Error> {
        let summary = self.firm.summary().await?;
        Ok(Micros(self.firm.open_list(summary.officers.reader, &[summary.treasury]).await?[0]))
    }

    /// Proves that the treasury covers all that is due, which is then paid and can no longer be reversed. No prompt.
    pub async fn fund(&self) -> Result<(), Error> {
        let summary = self.firm.summary().await?;
        if summary.fundedRuns == summary.runs {
            return Ok(());
        }
        match self.prove_treasury(&summary).await {
            // Another clerk has funded the same runs. Any other change is not for this call to make final.
            Err(Error::Refused(Refusal::StaleTreasury(_)))
                if self.firm.summary().await?.fundedRuns >= summary.runs =>
            {
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn prove_treasury(&self, summary: &Summary) -> Result<(), Error> {
        let (firm, basis) = (&self.firm, summary.treasury);
        let held = firm.host.open(summary.officers.reader, &[basis], Opening::Limbs).await?.remove(0);
        if held.value < 0 {
            return Err(Error::TreasuryShort(Micros(-held.value)));
        }
        let free = u64::try_from(held.value).map_err(|_| Error::TooLarge)?;
        let limbs = held.limbs.into_iter().chain(std::iter::repeat(0)).zip(free.to_le_bytes());
        let difference: Vec<_> = limbs.map(|(limb, byte)| limb - i64::from(byte)).collect();
        let carries =
            firm.host.carries(&difference, bindings::shape(basis).1 + 255).ok_or(Error::TooLarge)?;
        let values = carries.into_iter().map(|it| (it, TREASURY_LIMBS - 1)).chain([(free, TREASURY_LIMBS)]);
        let mut carries = firm.encrypt(bindings::firm(), values).await?;

        let free = carries.pop().unwrap_or_default();
        let logs = firm.send(Contract::requestFundingCall { basis, free, carries }).await?;
        let requested = events::<Contract::FundingRequested>(firm.address(), &logs).next();
        let (check, signatures) = firm.zero(requested.map(|it| it.check)).await?;
        firm.send(Contract::finalizeFundingCall { check, signatures }).await.map(drop)
    }

    /// A run's books.
    pub async fn totals(&self, run: u32) -> Result<Totals, Error> {
        let (record, books) = self.books(run).await?;
        self.firm.totals_of(run, &record, &self.firm.open_list(self.reader().await?, &books).await?).await
    }

    /// What a dismissed worker owes, or `None` if it left no debt that is still open.
    pub async fn debt(&self, worker: Address) -> Result<Option<Micros>, Error> {
        let accounts = self.resolve(&[worker]).await?;
        let (record, reader) = (self.firm.workers(&accounts).await?.remove(0).worker, self.reader().await?);
        if record.isEmployed || record.advances == 0 {
            return Ok(None);
        }
        if !self.firm.has_granted(reader, &[record.owed]).await? {
            self.firm.send(Contract::showTermsCall { accounts }).await?;
        }
        Ok(Some(Micros(self.firm.open_list(reader, &[record.owed]).await?[0])))
    }

    /// Opens salaries and limits, each named with its worker. A reader that is new is first granted them.
    pub(super) async fn open_terms(
        &self,
        terms: impl Iterator<Item = (Address, B256)>,
    ) -> Result<BTreeMap<B256, Cents>, Error> {
        let (terms, reader) = (Vec::from_iter(terms.filter(|(_, it)| !it.is_zero())), self.reader().await?);
        let granted = self.firm.have_granted(reader, terms.iter().map(|&(_, it)| vec![it])).await?;
        let hidden = terms.iter().zip(granted).filter(|(_, is_granted)| !is_granted).map(|(it, _)| it.0);
        let hidden = Vec::from_iter(BTreeSet::from_iter(hidden));
        let show = |some: &[Address]| self.firm.send(Contract::showTermsCall { accounts: some.to_vec() });
        in_parallel(hidden.chunks(TERMS_PER_CALL).map(show)).await?;
        self.firm.open_terms(reader, terms.into_iter().map(|(_, it)| it)).await
    }

    /// A run and the list of its books, which the present reader has been granted.
    pub(super) async fn books(&self, run: u32) -> Result<(Run, Vec<B256>), Error> {
        loop {
            let record = self.firm.run(run).await?;
            let books: Vec<_> = record.books.iter().copied().filter(|it| !it.is_zero()).collect();
            if self.firm.has_granted(self.reader().await?, &books).await? {
                return Ok((record, books));
            }
            self.firm.send(Contract::showRunCall { run: U24::from(run) }).await?;
        }
    }
}
