//! Each worker's year, as its employer may see it.

use alloy_primitives::{Address, B256};
use jiff::{Timestamp, tz::TimeZone};

use super::Employer;
use crate::{
    Error, Firm, Host, Lack, Lines, YearLine,
    abi::Contract,
    bindings,
    firm::in_parallel,
    moving::{OldBonuses, Withheld, lacks_savings},
};

/// A weekly worker's sums take 1.5 million gas to work out.
const WORKERS_PER_CALL: usize = 8;

impl YearLine {
    pub(crate) fn empty(worker: Address) -> Self {
        Self { worker, name: String::new(), number: String::new(), lines: Lines::default(), lacks: None }
    }

    pub(crate) fn with_earlier(self, sums: Option<Withheld>) -> Self {
        let Some(mut sums) = sums else { return Self { lacks: Some(Lack::Everything), ..self } };
        let lacks = lacks_savings(&sums).then_some(Lack::Savings);
        sums.resize(5, 0);
        Self { lines: self.lines + Lines::before_repayment(&sums, &[]), lacks, ..self }
    }
}

/// The two lists of `showYear`.
pub(super) struct YearLists {
    pub sums: Vec<B256>,
    extras: Vec<B256>,
}

impl<H: Host> Firm<H> {
    /// Why it looks too early to start the tax year `next`, if it does. From December on, the last pay may be out.
    pub async fn doubt_about_year(&self, next: u16) -> Result<Option<String>, Error> {
        let (year, now) = (self.summary().await?.year, self.host.now().await?);
        let now = i64::try_from(now).ok().and_then(|it| Timestamp::from_second(it).ok());
        let today = now.unwrap_or(Timestamp::MAX).to_zoned(TimeZone::UTC).date();
        let is_early =
            next.checked_sub(1) == Some(year) && (i32::from(today.year()), today.month()) < (year.into(), 12);
        Ok(is_early.then(|| {
            format!("it is only {today}, and all pay for the rest of {year} would count in tax year {next}, for good")
        }))
    }
}

impl<H: Host> Employer<H> {
    /// A line for everyone who was paid in a year, as it now stands. It takes transactions once the year has changed.
    pub async fn years(&self, year: u16, old_bonuses: &OldBonuses) -> Result<Vec<YearLine>, Error> {
        let (staff, reader) = (self.staff().await?, self.reader().await?);
        let lists = self.year_lists(year, &staff.iter().map(|it| it.worker).collect::<Vec<_>>()).await?;
        let paid = staff.into_iter().zip(lists).filter_map(|(member, lists)| Some((member, lists?)));
        let own = in_parallel(paid.map(async |(member, YearLists { sums, extras })| {
            let sums = self.firm.open_list(reader, &sums).await?;
            let extras = if bindings::is_start(extras[0]) {
                Vec::new()
            } else {
                self.firm.open_list(reader, &extras).await?
            };
            Ok(YearLine {
                worker: member.worker,
                name: member.name,
                number: member.number,
                lines: Lines::before_repayment(&sums[..5], &extras),
                lacks: None,
            })
        }));
        self.with_years_before_move(year, own.await?, old_bonuses).await
    }

    /// The present reader has been granted them. `None` for a worker who was not paid in that year.
    pub(super) async fn year_lists(
        &self,
        year: u16,
        accounts: &[Address],
    ) -> Result<Vec<Option<YearLists>>, Error> {
        let (firm, reader) = (&self.firm, self.reader().await?);
        loop {
            let years =
                in_parallel(accounts.iter().map(async |&account| match firm.year_of(account, year).await {
                    Err(Error::NoPayment(_)) => Ok(None),
                    found => found.map(|(sums, extras)| {
                        Some(YearLists { sums: [&sums[1..6], &sums[7..]].concat(), extras })
                    }),
                }));
            let years = years.await?;
            let lists = years.iter().flatten().flat_map(|it| [it.sums.clone(), it.extras.clone()]);
            let granted = firm.have_granted(reader, lists).await?;
            let paid = accounts.iter().zip(&years).filter(|(_, lists)| lists.is_some());
            let hidden = paid.zip(granted.chunks(2)).filter(|(_, granted)| granted.contains(&false));
            let hidden: Vec<_> = hidden.map(|((&account, _), _)| account).collect();
            if hidden.is_empty() {
                return Ok(years);
            }
            let show = |some: &[Address]| firm.send(Contract::showYearCall { year, accounts: some.to_vec() });
            futures::future::try_join_all(hidden.chunks(WORKERS_PER_CALL).map(show)).await?;
        }
    }
}
