//! Opening the treasury, the totals and the terms.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, aliases::U24};
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{Cents, Micros};

use super::Employer;
use crate::{
    Error, Funds, Host, PayPeriod, Totals,
    abi::{Contract, Run},
    firm::{TRIES_UNDER_CHANGE, in_parallel},
    grants::Cell,
};

const TERMS_PER_CALL: usize = 50;

impl<H: Host> Employer<H> {
    /// The treasury, after all payments that are due.
    pub async fn treasury(&self) -> Result<Micros, Error> {
        Ok(self.funds().await?.treasury)
    }

    /// The treasury, and the part of it that is set aside for advances, as of one block.
    pub async fn funds(&self) -> Result<Funds, Error> {
        let (due, summary) = self.firm.due_and_summary().await?;
        let open = |handle| self.open_fund(summary.officers.reader, handle);
        let (treasury, set_aside) = futures::try_join!(open(summary.treasury), open(summary.reserved))?;
        let withdrawing = match due.withdrawal {
            Some(it) if self.firm.has_granted(summary.officers.reader, &[it.amount]).await? => {
                Some(open(it.amount).await?)
            }
            _ => None,
        };
        Ok(Funds { treasury, set_aside, withdrawing })
    }

    /// The treasury, or another of the values that `showFunds` grants. One that is unset is zero.
    pub(super) async fn open_fund(&self, reader: Address, handle: B256) -> Result<Micros, Error> {
        if handle.is_zero() {
            return Ok(Micros(0));
        }
        // A table's rule may name a former reader, or be pruned.
        if Cell::of(handle).is_some() {
            if let Some(values) = self.firm.open_if_granted(reader, &[handle]).await? {
                return Ok(Micros(values[0]));
            }
            self.firm.send(Contract::showFundsCall {}).await?;
        }
        Ok(Micros(self.firm.open_list(reader, &[handle]).await?[0]))
    }

    /// Grants the reader the amount of a withdrawal that has waited since the code of 0.2.0, which showed it to nobody.
    pub async fn show_withdrawal(&self) -> Result<(), Error> {
        if let Some(waiting) = self.firm.due().await?.withdrawal
            && !self.firm.has_granted(self.reader().await?, &[waiting.amount]).await?
        {
            self.firm.send(Contract::showFundsCall {}).await?;
        }
        Ok(())
    }

    /// Fails unless so much can be paid or withdrawn, with the tokens that were sent to the firm. Nobody can read the
    /// secret ones until they are taken in, so it does that if the others are not enough.
    pub async fn check_funds(&self, asked: Micros) -> Result<(), Error> {
        let (deposited, secret_credits) = match self.firm.summary().await?.token {
            Address::ZERO => Default::default(),
            token => self.firm.credits_of(token, self.firm.address()).await?,
        };
        let mut funds = self.funds().await?;
        funds.treasury.0 += deposited.0;
        if asked > funds.free() && secret_credits != 0 {
            self.take_deposits().await?;
            funds = self.funds().await?;
        }
        if asked <= funds.free() { Ok(()) } else { Err(Error::OverTreasury { asked, funds }) }
    }

    /// A run's books.
    pub async fn totals(&self, run: u32) -> Result<Totals, Error> {
        let (record, books) = self.open_books(run).await?;
        self.firm.totals_of(run, &record, &books).await
    }

    /// What a dismissed worker owes, or `None` if it left no debt that is still open.
    pub async fn debt(&self, worker: Address) -> Result<Option<Micros>, Error> {
        let accounts = self.firm.resolve(&[worker]).await?;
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
        self.open_shown(terms, |accounts| Contract::showTermsCall { accounts }).await
    }

    /// The same for the salaries of a period, which need not be the present ones.
    pub(super) async fn open_salaries(
        &self,
        period: &PayPeriod,
        salaries: impl IntoIterator<Item = (Address, B256)>,
    ) -> Result<BTreeMap<B256, Cents>, Error> {
        let day = period.encode()?.first;
        let show = |accounts| Contract::showSalariesCall { accounts, day };
        self.open_shown(salaries.into_iter(), show).await
    }

    async fn open_shown<C: SolCall>(
        &self,
        terms: impl Iterator<Item = (Address, B256)>,
        show: impl Fn(Vec<Address>) -> C,
    ) -> Result<BTreeMap<B256, Cents>, Error> {
        let (terms, reader) = (Vec::from_iter(terms.filter(|(_, it)| !it.is_zero())), self.reader().await?);
        let hidden = self.firm.hidden_terms(reader, &Vec::from_iter(terms.iter().map(|it| it.1))).await?;
        let hidden = BTreeSet::from_iter(terms.iter().filter(|(_, it)| hidden.contains(it)).map(|it| it.0));
        let hidden = Vec::from_iter(hidden);
        let show = |some: &[Address]| self.firm.send(show(some.to_vec()));
        in_parallel(hidden.chunks(TERMS_PER_CALL).map(show)).await?;
        self.firm.open_terms(reader, terms.into_iter().map(|(_, it)| it)).await
    }

    /// A run, and what its books hold. A reader that is new is first granted them.
    pub(super) async fn open_books(&self, run: u32) -> Result<(Run, Vec<i128>), Error> {
        for _ in 0..TRIES_UNDER_CHANGE {
            let (record, reader) = futures::try_join!(self.firm.run(run), self.reader())?;
            if let Some(books) = self.firm.open_if_granted(reader, &record.handles()).await? {
                return Ok((record, books));
            }
            self.firm.send(Contract::showRunCall { run: U24::from(run) }).await?;
        }
        Err(Error::KeepsChanging)
    }
}

impl Run {
    /// Its books, as they are granted.
    pub(super) fn handles(&self) -> Vec<B256> {
        self.books.iter().copied().filter(|it| !it.is_zero()).collect()
    }
}
