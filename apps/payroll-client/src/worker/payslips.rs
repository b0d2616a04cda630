//! A worker's payslips, and its year's sums.

mod order;

use std::{cmp::Reverse, collections::BTreeMap};

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::SolCall;
use futures::FutureExt;
use veilpay_payroll_rules::Micros;

use self::order::{Order, is_plainly_last, runs_of};
use super::Worker;
use crate::{
    Error, Host, HostError, Lines, PayPeriod, Payslip, Posting,
    abi::{self, Contract},
    bindings,
    firm::TRIES_UNDER_CHANGE,
    grants::Cell,
    history::{Latest, POSTINGS_PER_CALL},
};

/// The length of a regular payslip. An itemised one goes on with three extras, and their sums.
const REGULAR: usize = 15;

/// What a payment adds to a worker's sums, or those sums.
#[derive(Clone, Copy)]
struct Figures {
    lines: Lines,
    bonus: Micros,
    /// All net pay, also that of earlier years.
    balance: Micros,
}

impl Figures {
    /// From [`own_lines`].
    fn of_payment(own: &[i128]) -> Self {
        let lines = Lines::new(&own[..6], &own[7..]);
        Self { lines, bonus: Micros::from_cents(own[6]), balance: lines.net }
    }

    /// From the eight sums, and those of the extras or none.
    fn of_sums(sums: &[i128], extras: &[i128]) -> Self {
        Self {
            lines: Lines::new(&sums[1..7], extras),
            bonus: Micros::from_cents(sums[7]),
            balance: Micros(sums[0]),
        }
    }

    fn less(self, other: Self) -> Self {
        let (bonus, balance) =
            (Micros(self.bonus.0 - other.bonus.0), Micros(self.balance.0 - other.balance.0));
        Self { lines: self.lines - other.lines, bonus, balance }
    }

    fn plus(self, other: Self) -> Self {
        let (bonus, balance) =
            (Micros(self.bonus.0 + other.bonus.0), Micros(self.balance.0 + other.balance.0));
        Self { lines: self.lines + other.lines, bonus, balance }
    }
}

/// A posting, with the payments for which the contract's order is not that of the year.
struct Placed {
    posting: Posting,
    /// Made after it, and counted before it.
    gained: Vec<Posting>,
    /// Made before it, and counted after it.
    lost: Vec<Posting>,
}

impl Placed {
    fn as_made(posting: &Posting) -> Self {
        Self { posting: posting.clone(), gained: Vec::new(), lost: Vec::new() }
    }
}

impl<H: Host> Worker<H> {
    /// The views that a payslip of `address` begins with: its latest, or else any of its latest year. A host that keeps
    /// outputs can make them all in one round trip, even while it checks the firm.
    pub fn payslip_views(address: Address, is_latest: bool) -> Vec<Bytes> {
        let accounts = vec![address];
        let own = [
            Contract::summaryCall {}.abi_encode(),
            Contract::doubtOfRecoveryCall { account: address }.abi_encode(),
            Contract::accountsOfCall { owners: accounts.clone() }.abi_encode(),
            Contract::keyChangesOfCall { accounts: accounts.clone() }.abi_encode(),
            Contract::profilesOfCall { accounts }.abi_encode(),
        ];
        let [record, last] = Latest::calls(address, 1);
        let year = (!is_latest).then(|| Latest::calls(address, POSTINGS_PER_CALL)[1].clone());
        own.into_iter().map(Into::into).chain([record, last]).chain(year).collect()
    }

    /// At least the `count` payments and reversals that were made last, if there are so many. They are in the order of
    /// the years to date, newest first, with each reversal ahead of its payment. The first is the newest of all.
    pub async fn postings(&self, count: usize) -> Result<Vec<Posting>, Error> {
        let (firm, account) = (&self.firm, self.account);
        let ((last, _), summary) = futures::try_join!(firm.latest(account, 1, &[]), firm.summary())?;
        if count == 1
            && let Some(posting) =
                firm.postings_from(&last, 0, |found| !found.is_empty()).await?.into_iter().next()
            && is_plainly_last(&posting, &last, &firm.run_of(&posting).await?, &summary)
        {
            return Ok(vec![posting]);
        }
        let year = last.worker.year;
        let latest = Order::read(firm, account, year).await?;
        let has_newest = |found: &[Posting]| found.iter().any(|it| Some(it.id()) == latest.last());
        let is_enough = |found: &[Posting]| found.len() >= count && has_newest(found);
        let postings = firm.postings_from(&latest.latest, 0, is_enough).await?;

        let runs = runs_of(firm, &latest.latest, Vec::from_iter(postings.iter().map(|it| it.run))).await?;
        let (mut orders, mut ranked) = (BTreeMap::from([(year, latest)]), Vec::new());
        for (mut posting, abi::Run { year, .. }) in postings.into_iter().zip(runs) {
            let order = match orders.remove(&year) {
                Some(order) => order,
                None => Order::read(firm, account, year).await?,
            };
            let [gained, _] = order.displaced_by(posting.id());
            posting.displacements = gained.len() + gained.iter().filter(|it| !it.stands).count();
            ranked.push(((year, order.place_of(posting.id()), posting.is_reversal), posting));
            orders.insert(year, order);
        }
        ranked.sort_by_key(|(rank, _)| Reverse(*rank));
        Ok(ranked.into_iter().map(|(_, posting)| posting).collect())
    }

    /// The latest payment or reversal that is wanted.
    pub async fn find(&self, is_wanted: impl Fn(&Posting) -> bool) -> Result<Option<Posting>, Error> {
        let postings = self.firm.postings(self.account, 0, |found| found.iter().any(&is_wanted)).await?;
        Ok(postings.into_iter().find(is_wanted))
    }

    /// The latest payment or reversal in any of these runs.
    pub async fn latest_in(&self, runs: &[u32]) -> Result<Option<Posting>, Error> {
        if runs.is_empty() { Ok(None) } else { self.find(|it| runs.contains(&it.run)).await }
    }

    /// Opens one of them. One that went to a former key is first granted anew, which takes transactions.
    pub async fn payslip(&self, posting: &Posting) -> Result<Payslip, Error> {
        let firm = &self.firm;
        let key_changes = firm.view_if_known(Contract::keyChangesOfCall { accounts: vec![self.account] });
        let ((latest, _), run, summary, key_changes) = futures::try_join!(
            firm.latest(self.account, 1, &[]),
            firm.run_of(posting),
            firm.summary(),
            key_changes
        )?;
        let worker = latest.worker.clone();
        let placed = async {
            match is_plainly_last(posting, &latest, &run, &summary) {
                true => Ok(Placed::as_made(posting)),
                false => self.place(posting, run.year).await,
            }
        };
        // A row is granted to the worker's reader of that time, so without a change there is nothing to look up.
        let slip = async {
            match Cell::of(posting.net()).is_some() && key_changes == Some(vec![0]) {
                true => firm.open_list(worker.reader, &posting.payslip).await.map(Some),
                false => self.slip(&worker, posting).await,
            }
        };
        let (Placed { posting, gained, lost }, note, slip, extras, profile) = futures::try_join!(
            placed,
            firm.note_of(posting),
            slip,
            self.extras_before(&worker, posting, run.year).map(Ok),
            firm.profile(worker.reader, self.account)
        )?;
        let (posting, gained, lost) = (&posting, &gained, &lost);
        // A payslip that went to a former key does without them.
        let extras = if slip.is_some() { extras? } else { None };
        let figures = async {
            let own = self.own_figures(&worker, posting, slip.as_deref(), run.year).await?;
            let mut sums = match self.sums_on(&worker, posting, slip.zip(extras), run.year).await? {
                Some(sums) => sums,
                None => self.sums_anew(&worker, posting, run.year).await?,
            };
            for it in gained {
                sums = sums.plus(self.payment(&worker, it, run.year).await?);
            }
            for it in lost {
                sums = sums.less(self.payment(&worker, it, run.year).await?);
            }
            Ok::<_, Error>((own, sums))
        };
        let (own, sums) = figures.await?;
        let slip = Payslip {
            note: profile.as_ref().and_then(|(secret, _)| secret.unseal(&note)).unwrap_or_default(),
            names: profile.map(|(_, names)| names).unwrap_or_default(),
            period: PayPeriod::of(&run),
            pay_date: run.pay_date(),
            year: run.year,
            is_due: posting.run > summary.fundedRuns.to(),
            is_reversal: posting.is_taken_back(),
            lines: own.lines,
            bonus: own.bonus,
            to_date: sums.lines,
            bonus_to_date: sums.bonus,
            balance: sums.balance,
            lacks_pay_before_move: false,
        };
        if summary.predecessor.is_zero() { Ok(slip) } else { self.with_pay_before_move(slip).await }
    }

    /// The sums of a whole year as they now stand, whichever keys its payslips went to. If those are former keys,
    /// it takes a transaction.
    pub async fn year(&self, year: u16) -> Result<Lines, Error> {
        let (firm, account, worker) = (&self.firm, self.account, self.record().await?);
        let (sums, _) = firm.year_of(account, year).await?;
        let is_last = |it: &Posting| it.sums() == sums;
        match firm.postings(account, 0, |found| found.iter().any(is_last)).await {
            Ok(postings) => {
                if let Some(last) = postings.iter().find(|it| is_last(it)) {
                    let (slip, extras) = futures::try_join!(
                        self.slip(&worker, last),
                        self.extras_before(&worker, last, year)
                    )?;
                    if let Some(sums) = self.sums_on(&worker, last, slip.zip(extras), year).await? {
                        return Ok(sums.lines);
                    }
                }
            }
            Err(Error::Host(HostError::Pruned)) => {}
            Err(error) => return Err(error),
        }
        Ok(self.reissued_year(&worker, year).await?.0.lines)
    }

    /// All as of one block.
    async fn place(&self, posting: &Posting, year: u16) -> Result<Placed, Error> {
        let order = Order::read(&self.firm, self.account, year).await?;
        let [gained, lost] = order
            .displaced_by(posting.id())
            .map(|payments| Vec::from_iter(payments.iter().filter(|it| it.stands).map(|it| it.id)));
        if order.latest.as_of <= posting.as_of && gained.is_empty() && lost.is_empty() {
            return Ok(Placed::as_made(posting));
        }
        let pick = |found: &[Posting]| {
            let payments = |ids: &[_]| {
                Option::from_iter(ids.iter().map(|&id| found.iter().find(|it| it.id() == id).cloned()))
            };
            let own =
                found.iter().find(|it| (it.id(), it.is_reversal) == (posting.id(), posting.is_reversal));
            Some(Placed { posting: own?.clone(), gained: payments(&gained)?, lost: payments(&lost)? })
        };
        let found = self.firm.postings_from(&order.latest, 0, |it| pick(it).is_some()).await?;
        pick(&found).ok_or(Error::KeepsChanging)
    }

    /// `None` if it went to a former key.
    async fn slip(&self, worker: &abi::Worker, posting: &Posting) -> Result<Option<Vec<i128>>, Error> {
        match self.firm.has_granted(worker.reader, &posting.payslip).await? {
            true => self.firm.open_list(worker.reader, &posting.payslip).await.map(Some),
            false => Ok(None),
        }
    }

    /// A posting's own figures.
    async fn payment(&self, worker: &abi::Worker, posting: &Posting, year: u16) -> Result<Figures, Error> {
        self.own_figures(worker, posting, self.slip(worker, posting).await?.as_deref(), year).await
    }

    /// The same, given its [`slip`](Self::slip).
    async fn own_figures(
        &self,
        worker: &abi::Worker,
        posting: &Posting,
        slip: Option<&[i128]>,
        year: u16,
    ) -> Result<Figures, Error> {
        let (firm, account, id) = (&self.firm, self.account, posting.id());
        if let Some(slip) = slip {
            return Ok(Figures::of_payment(&own_lines(slip)));
        }
        // Only a payment's lines can be granted anew, and its reversal has the same amounts.
        let paid = if posting.is_reversal { &firm.payment(account, id).await? } else { posting };
        let lines = own_lines(&paid.payslip);
        if !firm.has_granted(worker.reader, &lines).await? {
            let (payment, _) = firm.resubmitted(account, id).await?;
            firm.send_as(worker.reader, Contract::reissueCall { year, index: id.index, payment }).await?;
        }
        Ok(Figures::of_payment(&firm.open_list(worker.reader, &lines).await?))
    }

    /// The sums that a payslip was posted with, less what of them was reversed since. `None` if a former key has a part.
    /// `opened` is its [`slip`](Self::slip), and the [extras](Self::extras_before) that it lacks.
    async fn sums_on(
        &self,
        worker: &abi::Worker,
        posting: &Posting,
        opened: Option<(Vec<i128>, Vec<i128>)>,
        year: u16,
    ) -> Result<Option<Figures>, Error> {
        let Some((slip, extras)) = opened else { return Ok(None) };
        let mut sums = Figures::of_sums(&slip[6..14], slip.get(REGULAR + 3..).unwrap_or(&extras));
        for reversal in &posting.undone {
            sums = sums.less(self.payment(worker, reversal, year).await?);
        }
        Ok(Some(sums))
    }

    /// For a payslip whose sums went to a former key: the year's payments up to it, or the year less those since. Each
    /// that is not open yet takes a transaction, so it goes the shorter way.
    async fn sums_anew(&self, worker: &abi::Worker, posting: &Posting, year: u16) -> Result<Figures, Error> {
        let (firm, is_it) = (&self.firm, |it: &Posting| it.payslip == posting.payslip);
        let (mut sums, handles) = self.reissued_year(worker, year).await?;
        let postings = firm.postings(self.account, 0, |found| found.iter().any(is_it)).await?;
        let since: Vec<_> =
            postings.iter().skip_while(|it| it.sums() != handles).take_while(|it| !is_it(it)).collect();
        let is_reversed = |paid: &Posting| since.iter().any(|it| it.is_reversal && it.id() == paid.id());
        let later = Vec::from_iter(since.iter().copied().filter(|it| !is_reversed(it)));
        let lists = later.iter().flat_map(|it| [it.payslip.clone(), own_lines(&it.payslip)]);
        let granted = firm.have_granted(worker.reader, Vec::from_iter(lists)).await?;
        let unopened = granted.chunks(2).filter(|it| !it.contains(&true)).count();
        if usize::from(posting.index) < unopened {
            match self.sums_forwards(worker, posting, year, sums).await {
                Err(Error::Host(HostError::Pruned)) => {}
                found => return found,
            }
        }
        for it in later {
            sums = sums.less(self.payment(worker, it, year).await?);
        }
        Ok(sums)
    }

    async fn sums_forwards(
        &self,
        worker: &abi::Worker,
        posting: &Posting,
        year: u16,
        whole: Figures,
    ) -> Result<Figures, Error> {
        let up_to_it = |found: &[Posting]| {
            let earlier = &found[found.iter().position(|it| it.payslip == posting.payslip)?..];
            Some(earlier[..=earlier.iter().position(|it| !it.is_reversal && it.index == 0)?].to_vec())
        };
        let postings = self.firm.postings(self.account, 0, |found| up_to_it(found).is_some()).await?;
        let mut later = Figures { balance: whole.lines.net, ..whole };
        for it in up_to_it(&postings).ok_or(HostError::Pruned)? {
            if !it.is_taken_back() {
                later = later.less(self.payment(worker, &it, year).await?);
            }
        }
        Ok(whole.less(later))
    }

    /// With the handles of the eight sums.
    async fn reissued_year(&self, worker: &abi::Worker, year: u16) -> Result<(Figures, Vec<B256>), Error> {
        let (firm, account) = (&self.firm, self.account);
        for _ in 0..TRIES_UNDER_CHANGE {
            let (sums, extras) = firm.year_of(account, year).await?;
            if !firm.have_granted(worker.reader, [sums.clone(), extras.clone()]).await?.contains(&false) {
                let (values, extras) = futures::try_join!(
                    firm.open_list(worker.reader, &sums),
                    firm.open_list(worker.reader, &extras)
                )?;
                return Ok((Figures::of_sums(&values, &extras), sums));
            }
            firm.send_as(worker.reader, Contract::reissueYearCall { account, year }).await?;
        }
        Err(Error::KeepsChanging)
    }

    /// A regular payment leaves the sums of the extras as the year's last itemised posting before it had them.
    async fn extras_before(
        &self,
        worker: &abi::Worker,
        posting: &Posting,
        year: u16,
    ) -> Result<Option<Vec<i128>>, Error> {
        let now = Contract::extrasOfCall { account: self.account, year };
        if posting.payslip.len() > REGULAR || bindings::is_start(self.firm.view(now).await?[0]) {
            return Ok(Some(Vec::new()));
        }
        let find = |found: &[Posting]| {
            let mut earlier = found.iter().skip_while(|it| it.payslip != posting.payslip);
            earlier.find(|it| it.payslip.len() > REGULAR || it.index == 0 && !it.is_reversal).cloned()
        };
        match find(&self.firm.postings(self.account, 0, |found| find(found).is_some()).await?) {
            Some(it) if it.payslip.len() > REGULAR => {
                Ok(self.slip(worker, &it).await?.map(|mut slip| slip.split_off(REGULAR + 3)))
            }
            _ => Ok(Some(Vec::new())),
        }
    }
}

/// A payslip without its sums: the six amounts, the bonus and any extras.
fn own_lines<T: Copy>(slip: &[T]) -> Vec<T> {
    slip[..6].iter().chain(slip[REGULAR - 1..].iter().take(4)).copied().collect()
}
