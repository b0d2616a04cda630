//! Files that name workers by staff number, rosters, and raises that wait for their date.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use jiff::{ToSpan, tz::TimeZone};
use veilpay_payroll_rules::{
    self as rules, Hired, Raise, Review, RosterFacts, RosterOptions, Staff, StaffMember,
    sheet::{Listing, NewTerms, Row, Sheet, Terms},
};

use super::Employer;
use crate::{Error, Host, Job, PayPeriod, Payday, revival::time};

impl<H: Host> Employer<H> {
    /// The same file, with an address for each line that has only a staff number.
    pub async fn identify<T>(&self, sheet: Sheet<T>) -> Result<Sheet<T>, Error> {
        if !sheet.lacks_addresses() {
            return Ok(sheet);
        }
        self.refuse_approver().await?;
        Ok(sheet.identified(&Staff::new(&self.staff().await?))?)
    }

    /// The worker with this staff number.
    pub async fn worker_numbered(&self, number: &str) -> Result<Address, Error> {
        self.refuse_approver().await?;
        Staff::new(&self.staff().await?).find(number).map(|it| it.worker).map_err(Error::UnknownNumber)
    }

    pub(super) async fn refuse_approver(&self) -> Result<(), Error> {
        if self.is_approver().await? { Err(Error::NumbersAreSealed) } else { Ok(()) }
    }

    /// What is left to do until the staff are as a roster has them, and what may be wrong with that.
    pub async fn plan_roster(
        &self,
        sheet: &Sheet<Listing>,
        options: RosterOptions,
    ) -> Result<(Job, Review), Error> {
        let firm = &self.firm;
        let sheet = self.in_context(sheet.clone()).await?.under(&self.accounts(&sheet.rows).await?);
        let staff = self.staff_with_terms(|_| true).await?;
        let (sheet, linker) =
            self.with_new_accounts(sheet, &Staff::new(staff.iter().map(|it| &it.0))).await?;
        let records = firm.workers(&Vec::from_iter(staff.iter().map(|it| it.0.worker))).await?;
        let staff = staff.into_iter().zip(records).map(|((member, (salary, limit)), it)| Hired {
            member,
            terms: Terms { salary, limit },
            paid_through: (it.worker.paidUntil != 0).then(|| PayPeriod::date(it.worker.paidUntil) - 1.day()),
        });
        let mut contracts = firm.dead_ends(&Vec::from_iter(sheet.rows.iter().map(|row| row.worker))).await?;
        contracts.retain(|it| !it.is_zero());
        let now = time(firm.host.now().await?.try_into().unwrap_or(i64::MAX));
        let facts =
            RosterFacts { staff: staff.collect(), contracts, today: now.to_zoned(TimeZone::UTC).date() };

        let (mut roster, mut review) = rules::plan_roster(&sheet, &facts, options)?;
        linker.inspect(|it| it.fill(&mut roster.hires));
        self.doubt_wallets(&roster.hires, &mut review).await?;
        let hires = roster.hires.iter().map(|row| (row, row.value.terms_and_profile()));
        self.refuse_long_names(hires).await?;
        self.refuse_long_names(roster.changes.iter().map(|row| (row, row.value.clone()))).await?;
        let job = Job::Roster(roster);
        self.check(&job).await?;
        Ok((job, review))
    }

    /// Sets the salaries of the raises that a payday is the first to pay. Its review counts them in, so this comes first.
    pub async fn due_raises(&self, payday: &Payday) -> Result<Option<Job>, Error> {
        let raises = self.raises_of(&payday.period, &payday.rows, &self.staff().await?).await?;
        let due = raises.into_iter().filter(|row| row.value.from <= payday.period.dates.first);
        let rows = Vec::from_iter(due.map(|Row { line, worker, value }| Row {
            line,
            worker,
            value: NewTerms {
                salary: Some(value.salary),
                dated: Some(value),
                ends_raise: true,
                ..NewTerms::default()
            },
        }));
        Ok((!rows.is_empty()).then_some(Job::SetTerms(rows)))
    }

    /// The raises that wait, for those of `rows` who have no pay for an ordinary period yet.
    pub(super) async fn raises_of<T>(
        &self,
        period: &PayPeriod,
        rows: &[Row<T>],
        staff: &[StaffMember],
    ) -> Result<Vec<Row<Raise>>, Error> {
        let is_near = |it: &&StaffMember| it.raise.is_some_and(|it| it.from <= period.dates.last);
        let near: BTreeMap<_, _> = staff.iter().filter(is_near).map(|it| (it.worker, it)).collect();
        if near.is_empty() || period.off_cycle.is_some() {
            return Ok(Vec::new());
        }
        let rows = rows.iter().zip(self.accounts(rows).await?).filter(|(_, it)| near.contains_key(it));
        let (lines, accounts): (Vec<_>, Vec<_>) = rows.map(|(row, account)| (row.line, account)).unzip();
        let (standings, terms) =
            (self.firm.standings(period, &accounts).await?, self.terms(&accounts).await?);
        let unpaid = (0..accounts.len()).filter(|&at| standings[at].daysPaid == 0);
        Ok(Vec::from_iter(unpaid.filter_map(|at| {
            let value = near[&accounts[at]].next_salary(terms[at].0)?;
            Some(Row { line: lines[at], worker: accounts[at], value })
        })))
    }
}

impl Job {
    /// The jobs that a roster consists of, in the order of its [workers](Self::workers). Any other has none.
    pub(crate) fn parts(&self) -> Vec<Self> {
        let Self::Roster(roster) = self else { return Vec::new() };
        let mut parts = vec![
            Self::Hire { rows: roster.hires.clone(), takes_back: roster.takes_back },
            Self::SetTerms(roster.changes.clone()),
            Self::Dismiss(roster.leavers.clone()),
        ];
        parts.retain(|it| !it.workers().is_empty());
        parts
    }
}
