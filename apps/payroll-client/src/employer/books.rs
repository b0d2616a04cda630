//! The treasury, totals and years: opening them, funding what is due, and showing them to outsiders.

use alloy_primitives::{Address, B256, aliases::U24};
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::Micros;

use super::Employer;
use crate::{
    Error, Host, Job, Lines, Opening, Totals,
    abi::{
        Contract,
        Disclosures::{Carries, Outsider},
        Run,
    },
    bindings,
    firm::{events, in_parallel},
};

const TREASURY_LIMBS: u8 = 8;
/// The gross and the three taxes.
const TAX_FIGURES: usize = 4;
const TERMS_PER_CALL: usize = 100;

impl<H: Host> Employer<H> {
    /// The treasury, after all payments that are due.
    pub async fn treasury(&self) -> Result<Micros, Error> {
        let summary = self.firm.summary().await?;
        Ok(Micros(self.firm.open_list(summary.officers.reader, &[summary.treasury]).await?[0]))
    }

    /// Proves that the treasury covers all that is due, which is then paid and can no longer be reversed. No prompt.
    pub async fn fund(&self) -> Result<(), Error> {
        let (firm, summary) = (&self.firm, self.firm.summary().await?);
        if summary.fundedRuns == summary.runs {
            return Ok(());
        }
        let basis = summary.treasury;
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

    /// A worker's year before any repayment, as it now stands. It takes a transaction once the year has changed.
    pub async fn year(&self, worker: Address, year: u16) -> Result<Lines, Error> {
        let (reader, account) = (self.reader().await?, self.resolve(&[worker]).await?[0]);
        let (sums, extras) = self.year_lists(account, year).await?;
        let (sums, extras) =
            futures::try_join!(self.firm.open_list(reader, &sums), self.firm.open_list(reader, &extras))?;
        Ok(Lines::before_repayment(&sums[..5], &extras))
    }

    /// What a dismissed worker owes, or `None` if it left no debt that is still open.
    pub async fn debt(&self, worker: Address) -> Result<Option<Micros>, Error> {
        let record = self.firm.workers(&self.resolve(&[worker]).await?).await?.remove(0).worker;
        if record.isEmployed || record.advances == 0 {
            return Ok(None);
        }
        Ok(Some(Micros(self.firm.open_list(self.reader().await?, &[record.owed]).await?[0])))
    }

    /// Has a reader that is new granted everybody's terms, which reviews and checks need.
    pub async fn show_terms(&self) -> Result<(), Error> {
        let accounts: Vec<_> = self.firm.members().await?.iter().map(|member| member.account).collect();
        let show = |some: &[Address]| self.firm.send(Contract::showTermsCall { accounts: some.to_vec() });
        in_parallel(accounts.chunks(TERMS_PER_CALL).map(show)).await.map(drop)
    }

    /// The job that lets an auditor read a run's books as they now stand.
    pub async fn grant_auditor(&self, auditor: Address, run: u32) -> Result<Job, Error> {
        let (auditor, (_, books)) = (self.outsider(auditor).await?, self.books(run).await?);
        let carries = self.carries(&books, books.len()).await?;
        Ok(Job::call(Contract::grantAuditorCall { auditor, run: U24::from(run), carries }))
    }

    /// The job that lets a tax authority read these workers' gross pay and taxes for a year, as they now stand.
    pub async fn grant_taxes(
        &self,
        authority: Address,
        year: u16,
        workers: &[Address],
    ) -> Result<Job, Error> {
        let authority = self.outsider(authority).await?;
        let calls = self.resolve(workers).await?.into_iter().map(async |account| {
            let carries = self.carries(&self.year_lists(account, year).await?.0, TAX_FIGURES).await?;
            Ok(Contract::grantTaxAuthorityCall { authority: authority.clone(), account, year, carries }
                .abi_encode()
                .into())
        });
        Ok(Job::Calls(in_parallel(calls).await?))
    }

    /// Withdraws all that an outsider was granted, voids any grant on its way, and says whether it held anything.
    pub async fn revoke(&self, outsider: Address) -> Result<bool, Error> {
        let holds =
            async || Ok::<_, Error>(!self.firm.view(Contract::disclosedToCall { outsider }).await?.is_zero());
        let held = holds().await?;
        loop {
            self.firm.send(Contract::revokeAccessCall { outsider }).await?;
            if !holds().await? {
                return Ok(held);
            }
        }
    }

    async fn outsider(&self, account: Address) -> Result<Outsider, Error> {
        Ok(Outsider {
            account,
            revocations: self.firm.view(Contract::revocationsOfCall { outsider: account }).await?,
        })
    }

    /// For the first `count` sums of a granted list.
    async fn carries(&self, list: &[B256], count: usize) -> Result<Vec<Carries>, Error> {
        let opened = self.firm.host.open(self.reader().await?, list, Opening::Limbs).await?;
        in_parallel(list.iter().zip(opened).take(count).map(async |(&sum, opened)| {
            let (width, bound) = bindings::shape(sum);
            let digits = self.firm.host.carries(&opened.limbs, bound).ok_or(Error::TooLarge)?;
            let inputs =
                self.firm.encrypt(bindings::firm(), digits.into_iter().map(|it| (it, width - 1))).await?;
            Ok(Carries { sum, inputs })
        }))
        .await
    }

    /// A run and the list of its books, which the present reader has been granted.
    async fn books(&self, run: u32) -> Result<(Run, Vec<B256>), Error> {
        loop {
            let record = self.firm.run(run).await?;
            let books: Vec<_> = record.books.iter().copied().filter(|it| !it.is_zero()).collect();
            if self.firm.has_granted(self.reader().await?, &books).await? {
                return Ok((record, books));
            }
            self.firm.send(Contract::showRunCall { run: U24::from(run) }).await?;
        }
    }

    /// The two lists of `showYear`, which the present reader has been granted.
    async fn year_lists(&self, account: Address, year: u16) -> Result<(Vec<B256>, Vec<B256>), Error> {
        loop {
            let ((sums, extras), reader) = (self.firm.year_of(account, year).await?, self.reader().await?);
            let shown = [&sums[1..6], &sums[7..]].concat();
            if self.firm.has_granted(reader, &shown).await? && self.firm.has_granted(reader, &extras).await? {
                return Ok((shown, extras));
            }
            self.firm.send(Contract::showYearCall { year, accounts: vec![account] }).await?;
        }
    }
}
