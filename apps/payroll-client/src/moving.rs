//! Moving a firm of the first release into a new one.
//!
//! Dismissal is the only way to stop the old contract from paying, and it shows a debt to the employer. So credit is
//! stopped first, and nobody is dismissed until all debts are repaid. The new firm pays nothing until then.
//!
//! The old contract cannot be locked. `markStaffCopied` ends its changes instead: whatever is final before that mark
//! reaches the new firm, and no client calls a later change done (see [`Stage`]).

mod carried;
mod earlier;
mod old_firm;
mod savings;

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::SolCall;
use jiff::civil::Date;
use veilpay_payroll_rules::{
    Cents, Cutoff, EarlierPeriod, Micros, Rate,
    sheet::{Row, Terms},
};

use self::old_firm::MEMBERS_PER_CHECK;
pub(crate) use self::{carried::Carried, old_firm::Withheld, savings::lacks_savings};
pub use self::{earlier::Intent, old_firm::OldFirm, savings::OldBonuses};
use crate::{
    Employer, Error, Firm, Founding, Host, HostError, Job, NewTerms, Newcomer, PayPeriod,
    abi::{Contract, Rates, first_release::Payroll},
    bindings,
};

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

impl Job {
    /// Has a firm that has moved pay for the days after `paid_until`, whatever day it moved with.
    pub fn move_until(paid_until: Date) -> Result<Self, Error> {
        Ok(Self::call(Contract::correctFirstDayCall { firstDay: PayPeriod::day(paid_until)? + 1 }))
    }
}

/// Fails for a day that an old firm with this tax year and these periods cannot be paid up to.
pub fn check_cutoff(paid_until: Date, year: u16, periods: &[EarlierPeriod]) -> Result<Cutoff, Error> {
    PayPeriod::day(paid_until)?;
    // The contract would refuse too, but only once everyone is dismissed.
    if (i32::from(paid_until.year()), paid_until.month()) > (i32::from(year) + 1, 1) {
        return Err(Error::BeyondTaxYear { paid_until, year });
    }
    Ok(Cutoff::at(paid_until, year, periods)?)
}

/// How far an old firm's move has come, in the final state.
pub enum Stage<H> {
    /// It has not begun.
    Unmoved,
    /// The old firm goes on, and this one will get its changes.
    Copying(Employer<H>),
    /// The staff and the terms are copied for good.
    Closing,
    /// This firm has taken over.
    Moved(Address),
}

impl<H: Host> Stage<H> {
    /// For the old firm's employer, whose key the host sends with.
    pub async fn of(host: &H, old: Address, reader: Address) -> Result<Self, Error> {
        let (address, _) = Founding::succeeding(old, reader).creation(&host.network(), host.sender());
        let successor = Firm { host: host.clone(), address };
        if !successor.exists().await? {
            return Ok(Self::Unmoved);
        }
        let summary = successor.summary().await?;
        Ok(match (summary.isMoving, summary.isStaffCopied) {
            (true, false) => Self::Copying(Employer::new(successor)),
            (true, true) => Self::Closing,
            (false, _) => Self::Moved(address),
        })
    }

    /// Says whether the move takes along a dismissal that was final before this was read. The mark cannot see one, and
    /// later it looks like the move's own, so it is made in the new firm too. If that lacks the worker, the move has yet
    /// to compare the staff.
    pub async fn carry_dismissal(&self, worker: Address) -> Result<bool, Error> {
        if let Self::Copying(successor) = self {
            match successor.apply(&Job::Dismiss(vec![worker]), |_| ()).await {
                Ok(_) | Err(Error::NotAWorker(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(matches!(self, Self::Unmoved | Self::Copying(_)))
    }
}

/// A move that may begin, or go on. It pays nothing, and opens no advance.
pub struct Move<'a, H, P> {
    predecessor: &'a P,
    old: OldFirm<H>,
    paid_until: Date,
    /// The employer must accept its doubts before [`finish`](Self::finish).
    pub cutoff: Cutoff,
}

/// A worker of the old firm.
struct Leaver {
    account: Address,
    salary: Cents,
    /// `None` if an earlier try has ended it, after copying it. Zero is no credit.
    limit: Option<Cents>,
}

impl<'a, H: Host, P: Predecessor> Move<'a, H, P> {
    /// Everyone must be paid up to and including `paid_until`, and for no later day.
    pub async fn check(host: H, predecessor: &'a P, paid_until: Date) -> Result<Self, Error> {
        let old = Firm { host, address: predecessor.address() };
        let (periods, year) = (predecessor.periods().await?, old.view(Payroll::yearCall {}).await?);
        Ok(Self {
            predecessor,
            old: OldFirm(old),
            paid_until,
            cutoff: check_cutoff(paid_until, year, &periods)?,
        })
    }

    /// Does all that is left once [`Founding::succeeding`] is created.
    pub async fn finish(&self, successor: &Employer<H>, report: impl Fn(&str)) -> Result<(), Error> {
        let (summary, first_day) = (successor.firm().summary().await?, PayPeriod::day(self.paid_until)? + 1);
        if !summary.isMoving {
            return if summary.firstDay == first_day { Ok(()) } else { Err(Error::MovedWithOtherDay) };
        }

        // Before anybody's credit is stopped.
        self.old.0.host.check_version().await?;

        report("Copying the staff and their terms");
        // Read first, so that no limit is ended that was not copied.
        let version = self.old.0.view(Payroll::termsVersionCall {}).await?.to();
        let copied = self.old.leavers(summary.officers.employer).await?;
        self.copy(&copied, successor, &report).await?;
        report("Stopping credit in the old firm");
        let version = self.stop_credit(&copied, version).await?;
        let (staff, members) = self.old.staff().await?;
        let records =
            self.old.0.view_each(staff.iter().map(|&account| Payroll::workerOfCall { account })).await?;
        let debtors = records.iter().filter(|it| it.advances != 0).count();
        if debtors != 0 {
            return Err(Error::DebtsBeforeMove(debtors));
        }
        if !staff.iter().eq(copied.iter().map(|it| &it.account)) {
            return Err(Error::ChangedDuringMove);
        }

        report("Closing the old firm");
        if !summary.isStaffCopied {
            let mark = Contract::markStaffCopiedCall { oldTermsVersion: version };
            successor.apply(&Job::call(mark), |_| ()).await?;
        }
        self.send(staff.into_iter().map(|account| Payroll::dismissCall { account })).await?;
        // Only now can no other clerk pay in the old firm.
        let closed = Self::check(self.old.0.host.clone(), self.predecessor, self.paid_until).await?;
        if closed.cutoff.doubts != self.cutoff.doubts {
            return Err(Error::ChangedDuringMove);
        }

        report("Opening the new firm");
        // Deposits, gross pay and debts are all whole cents.
        let cents = self.predecessor.open_treasury().await?.0 / Micros::from_cents(1).0;
        let [treasury, deficit] =
            [cents, -cents].map(|it| u64::try_from(it.max(0)).map(Cents).map_err(|_| Error::TooLarge));
        successor.apply(&Job::Carry { treasury: Some(treasury?), deficit: deficit? }, |_| ()).await?;
        let finish = Job::call(Contract::finishMoveCall { firstDay: first_day });
        for _ in 0..=members / MEMBERS_PER_CHECK {
            if successor.firm().summary().await?.isMoving {
                successor.apply(&finish, |_| ()).await?;
            }
        }
        // Any change of the old firm's terms makes those checks begin again.
        if successor.firm().summary().await?.isMoving { Err(Error::ChangedDuringMove) } else { Ok(()) }
    }

    /// An earlier try may have copied older terms.
    async fn copy(
        &self,
        old: &[Leaver],
        successor: &Employer<H>,
        report: impl Fn(&str),
    ) -> Result<(), Error> {
        let (firm, accounts) = (successor.firm(), Vec::from_iter(old.iter().map(|it| it.account)));
        let copied: BTreeMap<_, _> =
            firm.members().await?.iter().map(|it| (it.account, !it.salary.is_zero())).collect();
        let present = successor.terms(&accounts).await?;
        // Read after the staff of both firms, which another process may be moving too.
        let (next, summary) = (self.old.rates().await?, firm.summary().await?);
        if !summary.isMoving {
            return Ok(());
        }
        let (mut hires, mut changes) = (Vec::new(), Vec::new());
        for (&Leaver { account: worker, salary, limit }, (salary_now, limit_now)) in old.iter().zip(present) {
            // Another program holds no new salary or rates against a limit that the move has ended.
            let net = net_of(salary, next.net());
            let lowered = (limit.is_none() && limit_now > Some(net)).then_some(net);
            lowered.inspect(|_| {
                report(&format!("Lowering the limit of {worker} to {net}, which its salary now leaves"))
            });
            let limit = limit.or(lowered).filter(|&it| it != limit_now.unwrap_or_default());
            if copied.get(&worker) != Some(&true) {
                let value = Newcomer { terms: Terms { salary, limit }, ..Newcomer::default() };
                hires.push(Row { line: 0, worker, value });
            } else if salary != salary_now || limit.is_some() {
                let value = NewTerms { salary: Some(salary), limit, ..NewTerms::default() };
                changes.push(Row { line: 0, worker, value });
            }
        }
        let staying = BTreeSet::from_iter(accounts);
        // After that mark, it is the move that has dismissed them.
        let is_gone = |it: &Address| !summary.isStaffCopied && copied[it] && !staying.contains(it);
        let gone: Vec<_> = copied.keys().copied().filter(is_gone).collect();
        // Each limit must fit its net salary after every job.
        let leaves_more = next.net() > summary.rates.net();
        let rates = (summary.rates != next).then(|| Job::call(Contract::setRatesCall { next }));
        let jobs = [
            (!gone.is_empty()).then_some(Job::Dismiss(gone)),
            rates.clone().filter(|_| leaves_more),
            (!hires.is_empty()).then_some(Job::Hire { rows: hires, takes_back: true }),
            (!changes.is_empty()).then_some(Job::SetTerms(changes)),
            rates.filter(|_| !leaves_more),
        ];
        for job in jobs.iter().flatten() {
            successor.apply(job, |_| ()).await?;
        }
        Ok(())
    }

    /// A new limit also voids every draw that is on its way. Gives the version of the terms after that.
    async fn stop_credit(&self, leavers: &[Leaver], version: u64) -> Result<u64, Error> {
        let borrowers = leavers.iter().filter(|it| it.limit > Some(Cents(0)));
        self.send((version..).zip(borrowers.clone()).map(|(version, it)| Payroll::setLimitCall {
            checkedVersion: U256::from(version),
            account: it.account,
            limit: Bytes::new(),
        }))
        .await?;
        Ok(version + borrowers.count() as u64)
    }

    async fn send(&self, calls: impl Iterator<Item = impl SolCall>) -> Result<(), Error> {
        Ok(self.predecessor.send_in_order(calls.map(|it| it.abi_encode().into()).collect()).await?)
    }
}

impl<H: Host> OldFirm<H> {
    async fn rates(&self) -> Result<Rates, Error> {
        let it = self.0.view(Payroll::ratesCall {}).await?;
        Ok(Rates { federal: it.federal, state: it.state, social: it.social, retirement: it.retirement })
    }

    /// Those who still work for the old firm, and how many it has ever hired.
    async fn staff(&self) -> Result<(Vec<Address>, usize), Error> {
        let members = self.members().await?;
        Ok((members.iter().filter(|it| !it.salary.is_zero()).map(|it| it.account).collect(), members.len()))
    }

    async fn leavers(&self, employer: Address) -> Result<Vec<Leaver>, Error> {
        let (staff, _) = self.staff().await?;
        let records =
            self.0.view_each(staff.iter().map(|&account| Payroll::workerOfCall { account })).await?;
        let cents = self.0.open_terms(employer, records.iter().flat_map(|it| [it.salary, it.limit])).await?;
        let leavers = staff.into_iter().zip(records).map(|(account, it)| Leaver {
            account,
            salary: cents[&it.salary],
            limit: (!was_ended_by_move(it.limit)).then(|| cents[&it.limit]),
        });
        Ok(leavers.collect())
    }
}

fn net_of(salary: Cents, net_rate: u16) -> Cents {
    Cents(salary.0 * u64::from(net_rate) / u64::from(Rate::WHOLE.0))
}

/// The move gives no input, so its zero is a constant. An employer's is encrypted like any other limit.
fn was_ended_by_move(limit: B256) -> bool {
    !limit.is_zero() && bindings::is_start(limit)
}
