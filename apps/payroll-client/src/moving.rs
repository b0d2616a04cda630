//! Moving a firm of the first release into a new one.
//!
//! Dismissal is the only way to stop the old contract from paying, and it shows a debt to the employer. So credit is
//! stopped first, and nobody is dismissed until all debts are repaid. The new firm pays nothing until then.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolCall;
use jiff::civil::Date;
use veilpay_payroll_rules::{
    Cents, EarlierPeriod, Micros,
    sheet::{Row, Terms},
};

use crate::{
    Employer, Error, Firm, Founding, Host, HostError, Job, NewTerms, Newcomer, PayPeriod,
    abi::{Contract, Rates, first_release::Payroll},
};

/// `finishMove` checks this many of the old firm's members in one call.
const MEMBERS_PER_CHECK: usize = 1_000;

/// What only the first release's own client can do, as the employer of a firm that it knows to be genuine.
#[allow(async_fn_in_trait, reason = "a page's futures are not Send")]
pub trait Predecessor {
    /// The old firm.
    fn address(&self) -> Address;

    /// The periods that it has paid. Fails while a run is unfinished.
    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError>;

    /// Its treasury.
    async fn open_treasury(&self) -> Result<Micros, HostError>;

    /// Makes these calls, of which each may rest on the one before, and returns once all are final.
    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError>;
}

impl Founding {
    /// The firm that takes over from an old one.
    pub fn succeeding(predecessor: Address, reader: Address) -> Self {
        // The address follows from the rates and the year, so they must be the same on every try. The move sets both.
        let (rates, year) = (Rates::default(), 1970);
        Self { rates, year, reader, predecessor: Some(predecessor), backing: None, reference: String::new() }
    }
}

/// A move that may begin, or go on. It pays nothing, and opens no advance.
pub struct Move<'a, H, P> {
    predecessor: &'a P,
    /// Only for calls of [`Payroll`].
    old: Firm<H>,
    paid_until: Date,
    /// The last day of any period that the old firm has named by its dates.
    pub last_known_day: Option<Date>,
}

impl<'a, H: Host, P: Predecessor> Move<'a, H, P> {
    /// Everyone must be paid up to and including `paid_until`, and for no later day.
    pub async fn check(host: H, predecessor: &'a P, paid_until: Date) -> Result<Self, Error> {
        PayPeriod::day(paid_until)?;
        let old = Firm { host, address: predecessor.address() };
        let unchecked = Self { predecessor, old, paid_until, last_known_day: None };
        Ok(Self { last_known_day: unchecked.refuse_early_day().await?, ..unchecked })
    }

    /// Does all that is left once [`Founding::succeeding`] is created.
    pub async fn finish(&self, successor: &Employer<H>, report: impl Fn(&str)) -> Result<(), Error> {
        let (summary, first_day) = (successor.firm().summary().await?, PayPeriod::day(self.paid_until)? + 1);
        if !summary.isMoving {
            return if summary.firstDay == first_day { Ok(()) } else { Err(Error::MovedWithOtherDay) };
        }

        report("Copying the staff and their terms");
        // Read first, so that no limit is ended that was not copied.
        let version = self.old.view(Payroll::termsVersionCall {}).await?;
        let terms = self.terms(summary.officers.employer).await?;
        self.copy(&terms, successor).await?;
        report("Stopping credit in the old firm");
        self.stop_credit(&terms, version).await?;
        let (staff, members) = self.staff().await?;
        let records =
            self.old.view_each(staff.iter().map(|&account| Payroll::workerOfCall { account })).await?;
        let debtors = records.iter().filter(|it| it.advances != 0).count();
        if debtors != 0 {
            return Err(Error::DebtsBeforeMove(debtors));
        }

        report("Closing the old firm");
        if !summary.isStaffCopied {
            // Ending each limit has raised the version by one.
            let ended = terms.iter().filter(|(_, it)| it.limit.is_some()).count() as u64;
            successor
                .apply(
                    &Job::call(Contract::markStaffCopiedCall {
                        oldTermsVersion: version.to::<u64>() + ended,
                    }),
                    |_| (),
                )
                .await?;
        }
        self.send(staff.into_iter().map(|account| Payroll::dismissCall { account })).await?;
        // Only now can no other clerk pay in the old firm.
        self.refuse_early_day().await?;

        report("Opening the new firm");
        if let Ok(cents) = u64::try_from(self.predecessor.open_treasury().await?.0 / Micros::from_cents(1).0)
        {
            let reference = format!("{cents} cents from {}", self.old.address());
            successor.apply(&Job::Deposit { cents: Cents(cents), reference, is_whole: true }, |_| ()).await?;
        }
        let finish = Job::call(Contract::finishMoveCall { firstDay: first_day });
        for _ in 0..=members / MEMBERS_PER_CHECK {
            if successor.firm().summary().await?.isMoving {
                successor.apply(&finish, |_| ()).await?;
            }
        }
        Ok(())
    }

    /// The new firm would pay a second time for any later day that the old one has paid.
    async fn refuse_early_day(&self) -> Result<Option<Date>, Error> {
        let (periods, year) = (self.predecessor.periods().await?, self.old.view(Payroll::yearCall {}).await?);
        match periods.iter().filter_map(|period| period.dates(year)).map(|dates| dates.last).max() {
            Some(last) if last > self.paid_until => {
                Err(Error::PaidBeyond { last, paid_until: self.paid_until })
            }
            last => Ok(last),
        }
    }

    /// Those who still work for the old firm, and how many it has ever hired.
    async fn staff(&self) -> Result<(Vec<Address>, usize), Error> {
        let (mut staff, mut seen) = (Vec::new(), 0);
        loop {
            let (first, count) = (U256::from(seen), U256::from(MEMBERS_PER_CHECK));
            let page = self.old.view(Payroll::membersCall { first, count }).await?;
            staff.extend(page.iter().filter(|it| !it.salary.is_zero()).map(|it| it.account));
            seen += page.len();
            if page.len() < MEMBERS_PER_CHECK {
                return Ok((staff, seen));
            }
        }
    }

    /// A limit of zero counts as none.
    async fn terms(&self, employer: Address) -> Result<Vec<(Address, Terms)>, Error> {
        let (staff, _) = self.staff().await?;
        let records =
            self.old.view_each(staff.iter().map(|&account| Payroll::workerOfCall { account })).await?;
        let cents =
            self.old.open_terms(employer, records.iter().flat_map(|it| [it.salary, it.limit])).await?;
        let terms = records.iter().map(|it| Terms {
            salary: cents[&it.salary],
            limit: Some(cents[&it.limit]).filter(|it| it.0 != 0),
        });
        Ok(staff.into_iter().zip(terms).collect())
    }

    /// An earlier try may have copied older terms, and has then set the old limits to zero.
    async fn copy(&self, old: &[(Address, Terms)], successor: &Employer<H>) -> Result<(), Error> {
        let (firm, accounts) = (successor.firm(), Vec::from_iter(old.iter().map(|(account, _)| *account)));
        let copied: BTreeMap<_, _> =
            firm.members().await?.iter().map(|it| (it.account, !it.salary.is_zero())).collect();
        let (mut hires, mut changes) = (Vec::new(), Vec::new());
        for (&(worker, Terms { salary, limit }), now) in old.iter().zip(successor.terms(&accounts).await?) {
            if copied.get(&worker) != Some(&true) {
                let value = Newcomer { name: String::new(), terms: Terms { salary, limit } };
                hires.push(Row { line: 0, worker, value });
            } else if (salary, limit.or(now.1)) != now {
                changes.push(Row {
                    line: 0,
                    worker,
                    value: NewTerms { salary: Some(salary), limit, name: None },
                });
            }
        }
        let (rates, summary) = (self.old.view(Payroll::ratesCall {}).await?, firm.summary().await?);
        let next = Rates {
            federal: rates.federal,
            state: rates.state,
            social: rates.social,
            retirement: rates.retirement,
        };
        let staying = BTreeSet::from_iter(accounts);
        // After that mark, it is the move that has dismissed them.
        let is_gone = |it: &Address| !summary.isStaffCopied && copied[it] && !staying.contains(it);
        let mut jobs = vec![
            Job::Dismiss(copied.keys().copied().filter(is_gone).collect()),
            Job::Hire { rows: hires, takes_back: true },
            Job::SetTerms(changes),
        ];
        jobs.extend((summary.rates != next).then(|| Job::call(Contract::setRatesCall { next })));
        for job in &jobs {
            successor.apply(job, |_| ()).await?;
        }
        Ok(())
    }

    /// A new limit also voids every draw that is on its way.
    async fn stop_credit(&self, terms: &[(Address, Terms)], version: U256) -> Result<(), Error> {
        let borrowers = terms.iter().filter(|(_, it)| it.limit.is_some());
        self.send((0u64..).zip(borrowers).map(|(earlier, &(account, _))| Payroll::setLimitCall {
            checkedVersion: version + U256::from(earlier),
            account,
            limit: Bytes::new(),
        }))
        .await
    }

    async fn send(&self, calls: impl Iterator<Item = impl SolCall>) -> Result<(), Error> {
        Ok(self.predecessor.send_in_order(calls.map(|it| it.abi_encode().into()).collect()).await?)
    }
}
