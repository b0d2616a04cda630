//! Holding a period against those that a firm has paid.
//!
//! The contract pays nobody twice for one name. It cannot read a name as dates, so that is done here.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::{Hex, Period, PeriodError, PeriodName, period::Days};

/// A period that some run has paid for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct EarlierPeriod {
    /// Its first run.
    pub run: u32,
    /// `None` if it has no name, or the ledger no longer shows it.
    pub name: Option<PeriodName>,
    /// Whether it began in the firm's present tax year.
    pub is_of_this_year: bool,
    /// The staff whom its runs paid. Needed only for the [`rivals`] of the period under review.
    #[serde(default)]
    #[ts(as = "Vec<Hex>")]
    pub paid: Vec<Address>,
}

/// The period that a run is to pay for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct ChosenPeriod {
    /// What to tell the contract.
    pub name: PeriodName,
    /// `None` only for a period that has begun under a name that gives no dates.
    pub dates: Option<Period>,
    /// Whether a run has paid for this name already.
    pub has_begun: bool,
}

/// Whether an earlier period has paid for some of the same days.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overlap {
    Sure,
    Possible,
}

impl EarlierPeriod {
    pub(crate) fn days(&self, year: u16) -> Days {
        self.name.map_or(Days::Unknown, |name| name.days(self.is_of_this_year.then_some(year)))
    }

    /// Its days, if its name gives them. `year` is the firm's tax year.
    pub fn dates(&self, year: u16) -> Option<Period> {
        match self.days(year) {
            Days::Exactly(dates) => Some(dates),
            Days::Within(_) | Days::Unknown => None,
        }
    }

    /// This period, for a run that goes on with it. `None` if it has no name.
    pub fn chosen(&self, year: u16) -> Option<ChosenPeriod> {
        Some(ChosenPeriod { name: self.name?, dates: self.dates(year), has_begun: true })
    }
}

/// Reads what a clerk typed. A period that has begun keeps its name, and a new one must be dates.
pub fn choose_period(typed: &str, year: u16, earlier: &[EarlierPeriod]) -> Result<ChosenPeriod, PeriodError> {
    let mut begun = earlier.iter().filter_map(|period| period.chosen(year));
    if let Some(same) = begun.clone().find(|period| Ok(period.name) == typed.trim().parse()) {
        return Ok(same);
    }
    let dates: Period = typed.parse()?;
    let new = ChosenPeriod { name: dates.name(), dates: Some(dates), has_begun: false };
    Ok(begun.find(|period| period.dates == new.dates).unwrap_or(new))
}

/// The first runs of the other periods that have, or may have, a day in common with `period`.
pub fn rivals(period: &ChosenPeriod, year: u16, earlier: &[EarlierPeriod]) -> Vec<u32> {
    overlaps(period, year, earlier).into_iter().map(|(other, _)| other.run).collect()
}

pub(crate) fn overlaps<'a>(
    period: &ChosenPeriod,
    year: u16,
    earlier: &'a [EarlierPeriod],
) -> Vec<(&'a EarlierPeriod, Overlap)> {
    let Some(dates) = period.dates else { return Vec::new() };
    // Whoever paid for earlier days has already said that the undated periods before that run were over.
    let before = earlier.iter().filter(|other| other.dates(year).is_some_and(|it| it.last < dates.first));
    let settled = before.map(|other| other.run).max().unwrap_or(0);
    let overlap = |other: &EarlierPeriod| match other.days(year) {
        Days::Exactly(days) => dates.overlaps(days).then_some(Overlap::Sure),
        Days::Within(days) if dates.contains(days) => Some(Overlap::Sure),
        Days::Within(days) => dates.overlaps(days).then_some(Overlap::Possible),
        Days::Unknown => (other.run > settled).then_some(Overlap::Possible),
    };
    let others = earlier.iter().filter(|other| other.name != Some(period.name));
    others.filter_map(|other| Some((other, overlap(other)?))).collect()
}
