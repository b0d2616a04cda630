//! Holding the day up to which a firm moves against the periods that it has paid.

use jiff::civil::Date;
use serde::Serialize;
use ts_rs::TS;

use crate::{EarlierPeriod, period::Days};

/// What a firm's periods say of a day after which another firm is to pay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
pub struct Cutoff {
    /// The last day that any period's name gives.
    #[ts(as = "Option<String>")]
    pub last_known_day: Option<Date>,
    /// A sentence for each period that may have paid for a later day. Only the employer can tell.
    pub doubts: Vec<String>,
}

/// A period has paid for a day after the cutoff.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the old firm has paid for {paid}, which the new one would pay again after {day}")]
pub struct PaidBeyond {
    paid: String,
    day: Date,
}

impl Cutoff {
    /// `year` is the firm's tax year.
    pub fn at(day: Date, year: u16, periods: &[EarlierPeriod]) -> Result<Self, PaidBeyond> {
        let ends = periods.iter().filter_map(|it| it.dates(year)).map(|dates| dates.last);
        if let Some(last) = ends.max().filter(|&last| last > day) {
            return Err(PaidBeyond { paid: format!("days up to {last}"), day });
        }
        let dated = periods.iter().filter_map(|it| match it.days(year) {
            Days::Exactly(dates) | Days::Within(dates) => Some((it.run, dates.last)),
            Days::Unknown => None,
        });
        // Periods are mostly paid in order, so whatever followed the one that reaches the day lies beyond it.
        let reached_in = dated.clone().filter(|&(_, last)| last >= day).map(|(run, _)| run).max();

        let mut doubts = Vec::new();
        for period @ &EarlierPeriod { run, name, .. } in periods {
            let called = name.map_or("a period without a name".into(), |name| format!("the period {name}"));
            let may_lie_beyond = match period.days(year) {
                Days::Exactly(_) => false,
                Days::Within(dates) if dates.first > day => return Err(PaidBeyond { paid: called, day }),
                Days::Within(dates) => dates.last > day,
                Days::Unknown => {
                    reached_in.is_some_and(|it| run > it)
                        || name.and_then(|it| it.last_date()).is_some_and(|it| it > day)
                }
            };
            if may_lie_beyond {
                doubts.push(format!("Run {run} paid for {called}, which may have days after {day}."));
            }
        }
        Ok(Self { last_known_day: dated.map(|(_, last)| last).max(), doubts })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these periods are in doubt, or `None` if the day is refused.
    fn doubts(names: &[&str], day: &str) -> Option<usize> {
        let period = |(run, name): (u32, &&str)| EarlierPeriod {
            run,
            name: name.parse().ok(),
            is_of_this_year: true,
            paid: Vec::new(),
        };
        let periods: Vec<_> = (1..).zip(names).map(period).collect();
        Some(Cutoff::at(day.parse().unwrap(), 2027, &periods).ok()?.doubts.len())
    }

    #[test]
    fn a_day_before_a_period_is_refused_even_if_its_name_gives_only_the_month() {
        for name in ["2027-02", "2027-02-a", "feb-first-half", "bonus-2027-w07"] {
            assert_eq!(doubts(&["2027-01", name], "2027-01-31"), None, "{name}");
            assert_eq!(doubts(&["2027-01", name], "2027-02-28"), Some(0), "{name}");
        }
    }

    #[test]
    fn a_period_that_may_reach_beyond_the_day_is_in_doubt() {
        assert_eq!(doubts(&["2027-01", "2027-02-a"], "2027-02-15"), Some(1));
        assert_eq!(doubts(&["2027-01", "sprint-four"], "2027-01-31"), Some(1));
        assert_eq!(doubts(&["2027-01", ""], "2027-01-31"), Some(1));
        assert_eq!(doubts(&["2027-01-29", "26-02-2027"], "2027-01-31"), Some(1));
    }

    #[test]
    fn periods_without_dates_raise_no_doubt_if_the_day_leaves_room_for_them() {
        assert_eq!(doubts(&["", "sprint-four", "2027-02"], "2027-02-28"), Some(0));
        assert_eq!(doubts(&["2027-01", "sprint-four"], "2027-02-14"), Some(0));
        assert_eq!(doubts(&["", ""], "2027-02-28"), Some(0));
    }
}
