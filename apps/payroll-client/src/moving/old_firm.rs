//! Opening a year's sums in a firm of the first release, which answers only the keys that it knew.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::{SolCall, SolEvent};
use veilpay_payroll_rules::{Micros, retirement_of};

use super::{OldBonuses, lacks_savings};
use crate::{
    Error, Firm, Host, HostError, Opening, YearLine,
    abi::first_release::{Payroll, Staff},
    firm::{events, in_parallel},
};

/// `finishMove` checks this many of the old firm's members in one call.
pub(super) const MEMBERS_PER_CHECK: usize = 1_000;
const WORKERS_PER_PREPARATION: usize = 50;
const RUNS_PER_CALL: usize = 200;

/// A firm of the first release. Its figures are trusted only as far as its employer, who could make up any there.
pub struct OldFirm<H>(pub(super) Firm<H>);

/// A worker's gross and three taxes for a year, and then the retirement savings if those are known.
pub(crate) type Withheld = Vec<i128>;

impl<H: Host> OldFirm<H> {
    /// Nothing is checked.
    pub fn at(host: H, address: Address) -> Self {
        Self(Firm { host, address })
    }

    /// A line for everyone whom it paid in a year, for its employer or whoever was granted their taxes.
    pub async fn years(&self, year: u16, bonuses: &OldBonuses) -> Result<Vec<YearLine>, Error> {
        let paid = self.paid_in(year).await?;
        let mut opened = self.open_withheld(year, &paid, bonuses).await?;
        Ok(paid.keys().map(|&it| YearLine::empty(it).with_earlier(opened.remove(&it))).collect())
    }

    pub(super) async fn members(&self) -> Result<Vec<Staff::Member>, Error> {
        let mut all = Vec::new();
        loop {
            let (first, count) = (U256::from(all.len()), U256::from(MEMBERS_PER_CHECK));
            let page = self.0.view(Payroll::membersCall { first, count }).await?;
            let is_last = page.len() < MEMBERS_PER_CHECK;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    pub(crate) async fn is_run_by_actor(&self) -> Result<bool, Error> {
        Ok(self.0.view(Payroll::employerCall {}).await? == self.0.host.actor())
    }

    /// The tax years in which it paid these workers, or anybody, newest first.
    pub(crate) async fn tax_years(&self, accounts: Option<&[Address]>) -> Result<Vec<u16>, Error> {
        let everyone = match accounts {
            Some(some) => some.to_vec(),
            None => self.members().await?.iter().map(|it| it.account).collect(),
        };
        let calls = Vec::from_iter(everyone.iter().map(|&account| Payroll::workerOfCall { account }));
        let latest = self.0.view_each(calls.into_iter()).await?.iter().map(|it| it.year).max().unwrap_or(0);
        // It does not store its first year. A worker may be away far longer than a whole firm pays nobody.
        let (mut years, longest_gap) = (Vec::new(), if accounts.is_some() { 50 } else { 5 });
        for year in (1..=latest).rev() {
            if !self.sums_of(year, &everyone).await?.is_empty() {
                years.push(year);
            } else if years.last().is_none_or(|last| last - year > longest_gap) {
                break;
            }
        }
        Ok(years)
    }

    /// The handles of the gross and the three taxes, for everyone who was paid in that year.
    pub(crate) async fn paid_in(&self, year: u16) -> Result<BTreeMap<Address, [B256; 4]>, Error> {
        self.sums_of(year, &Vec::from_iter(self.members().await?.iter().map(|it| it.account))).await
    }

    pub(crate) async fn sums_of(
        &self,
        year: u16,
        accounts: &[Address],
    ) -> Result<BTreeMap<Address, [B256; 4]>, Error> {
        let calls =
            Vec::from_iter(accounts.iter().map(|&account| Payroll::taxesOfCall { account, year_: year }));
        let sums = self.0.view_each(calls.into_iter()).await?;
        Ok(accounts.iter().copied().zip(sums).filter(|(_, sums)| !sums[0].is_zero()).collect())
    }

    /// The six amounts and the cents of bonuses, on the payslip that has this gross to date. The host has the worker's key.
    pub(crate) async fn open_own(&self, account: Address, gross: B256) -> Result<Vec<i128>, Error> {
        let mut block = self.0.view(Payroll::workerOfCall { account }).await?.paidAt;
        while block != 0 {
            let paid = self.events::<Payroll::Paid>(block, [None, Some(account)]).await?;
            if let Some(Payroll::Paid { payslip: it, .. }) =
                paid.iter().find(|it| it.payslip.yearToDate.gross == gross)
            {
                let list =
                    [&listed(&it.amounts)[..], &[it.balance], &listed(&it.yearToDate), &[it.bonusToDate]]
                        .concat();
                // Any contract can be named as a predecessor, and could name another employer's payslip.
                if !self.0.has_granted(account, &list).await? {
                    return Err(Error::NotAFirm(self.0.address));
                }
                return Ok(self.0.open_list(account, &list).await?.split_off(7));
            }
            block = paid.first().map(|it| it.previousPaidAt).filter(|&it| it < block).unwrap_or(0);
        }
        Err(HostError::Pruned.into())
    }

    /// For those of `paid` whose sums the actor may read: all for the employer, and else those that it was granted.
    pub(crate) async fn open_withheld(
        &self,
        year: u16,
        paid: &BTreeMap<Address, [B256; 4]>,
        bonuses: &OldBonuses,
    ) -> Result<BTreeMap<Address, Withheld>, Error> {
        if paid.is_empty() {
            return Ok(BTreeMap::new());
        }
        let is_employer = self.is_run_by_actor().await?;
        let mut opened = match is_employer {
            true => self.open_sums(year, paid).await?,
            false => self.open_copies(year, &Vec::from_iter(paid.keys().copied())).await?,
        };
        let shares = self.shares(year, is_employer).await?;
        for sums in opened.values_mut() {
            sums.extend(
                retirement_of(std::array::from_fn(|line| Micros(sums[line])), &shares).map(|it| it.0),
            );
        }
        if is_employer && opened.values().any(|it| lacks_savings(it)) {
            self.add_savings(year, &mut opened, bonuses).await?;
        }
        Ok(opened)
    }

    async fn open_sums(
        &self,
        year: u16,
        paid: &BTreeMap<Address, [B256; 4]>,
    ) -> Result<BTreeMap<Address, Withheld>, Error> {
        let (old, employer) = (&self.0, self.0.host.actor());
        let granted = old.have_granted(employer, Vec::from_iter(paid.values().map(|it| it.to_vec()))).await?;
        let hidden =
            Vec::from_iter(paid.keys().zip(granted).filter(|(_, is_granted)| !is_granted).map(|it| *it.0));
        let calls = hidden.chunks(WORKERS_PER_PREPARATION).map(|some| {
            let call = Payroll::prepareTaxesCall { year_: year, workers: some.to_vec() };
            old.host.send_as_actor(old.address, call.abi_encode().into())
        });
        futures::future::try_join_all(Vec::from_iter(calls)).await?;
        let opened =
            in_parallel(Vec::from_iter(paid.values().map(|it| old.open_list(employer, it))).into_iter());
        Ok(paid.keys().copied().zip(opened.await?).collect())
    }

    /// Only those that are neither revoked nor out of date.
    async fn open_copies(
        &self,
        year: u16,
        workers: &[Address],
    ) -> Result<BTreeMap<Address, Withheld>, Error> {
        let (old, authority) = (&self.0, self.0.host.actor());
        if old.view(Payroll::disclosedToCall { reader: authority }).await?.is_zero() {
            return Ok(BTreeMap::new());
        }
        let revoked_at = self.last_revocation(authority).await?;
        let copies = Vec::from_iter(workers.iter().map(|&worker| self.open_copy(worker, year, revoked_at)));
        Ok(in_parallel(copies.into_iter()).await?.into_iter().flatten().collect())
    }

    async fn open_copy(
        &self,
        worker: Address,
        year: u16,
        revoked_at: u64,
    ) -> Result<Option<(Address, Withheld)>, Error> {
        let (old, authority) = (&self.0, self.0.host.actor());
        let block =
            old.view(Payroll::taxesDisclosedAtCall { authority, worker, year }).await?.saturating_to();
        if block <= revoked_at || block <= old.view(Payroll::workerOfCall { account: worker }).await?.paidAt {
            return Ok(None);
        }
        let grants =
            self.events::<Payroll::TaxAuthorityGranted>(block, [Some(authority), Some(worker)]).await?;
        let figures = grants.iter().rfind(|it| it.year == year).ok_or(HostError::Pruned)?.figures;
        let opened = old.host.open(authority, &figures, Opening::Copies).await?;
        Ok(Some((worker, opened.iter().map(|it| it.value).collect())))
    }

    async fn last_revocation(&self, reader: Address) -> Result<u64, Error> {
        if !self.0.view(Payroll::revocationsOfCall { reader }).await?.is_zero() {
            let blocks = self.0.view(Payroll::disclosureBlocksCall { subject: self.0.address }).await?;
            for block in BTreeSet::from_iter(blocks).into_iter().rev() {
                if !self.events::<Payroll::AccessRevoked>(block, [Some(reader)]).await?.is_empty() {
                    return Ok(block);
                }
            }
        }
        Ok(0)
    }

    /// A gross with its four withholdings, for each set of rates that a year may have been paid at. It is empty if only the
    /// employer could tell, from its totals.
    async fn shares(&self, year: u16, is_employer: bool) -> Result<Vec<[Micros; 5]>, Error> {
        let old = &self.0;
        if old.view(Payroll::lastRunAtOldRatesCall {}).await? == 0 {
            let it = old.view(Payroll::ratesCall {}).await?;
            return Ok(vec![
                [10_000, it.federal, it.state, it.social, it.retirement].map(|it| Micros(it.into())),
            ]);
        }
        let mut runs = if is_employer { self.runs().await? } else { Vec::new() };
        // Only another program can have paid out of order, and a run's number then says nothing of its year.
        if runs.is_sorted_by(|later, earlier| later.0 > earlier.0) {
            let is_present = year == old.view(Payroll::yearCall {}).await?;
            let last_of_old_year = old.view(Payroll::lastRunOfOldYearCall {}).await?;
            runs.retain(|&(run, _)| (run > last_of_old_year) == is_present);
        }
        let totals = Vec::from_iter(runs.iter().map(|(_, books)| old.open_list(old.host.actor(), books)));
        Ok(in_parallel(totals.into_iter())
            .await?
            .iter()
            .map(|it| std::array::from_fn(|line| Micros(it[line])))
            .collect())
    }

    /// Each with the list of its books, from the one that began last.
    pub(super) async fn runs(&self) -> Result<Vec<(u32, Vec<B256>)>, Error> {
        let newest = self.0.view(Payroll::recentRunsCall { count: U256::ONE }).await?.numbers;
        let (mut run, mut all) = (newest.first().copied().unwrap_or(0), Vec::new());
        while run != 0 {
            let page = self.0.view(Payroll::runsFromCall { run, count: U256::from(RUNS_PER_CALL) }).await?;
            run = page.records.last().map_or(0, |it| it.previous);
            for (number, it) in
                page.numbers.into_iter().zip(page.records).filter(|(_, it)| it.workersPaid != 0)
            {
                all.push((number, [&listed(&it.totals)[..], &[it.treasury]].concat()));
                if it.previous == 0 {
                    return Ok(all);
                }
            }
        }
        Ok(all)
    }

    pub(super) async fn events<E: SolEvent>(
        &self,
        block: u64,
        topics: impl IntoIterator<Item = Option<Address>>,
    ) -> Result<Vec<E>, Error> {
        let topics = [Some(E::SIGNATURE_HASH)]
            .into_iter()
            .chain(topics.into_iter().map(|it| it.map(|it| it.into_word())));
        let topics = Vec::from_iter(topics);
        let logs = self.0.host.logs(block, self.0.address, topics).await?;
        Ok(events(self.0.address, logs.iter().map(|it| &it.log)).collect())
    }
}

fn listed(it: &Staff::Amounts) -> [B256; 6] {
    [it.gross, it.federal, it.state, it.social, it.retirement, it.net]
}
