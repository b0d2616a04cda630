//! The day on which a run is paid. Wages count in the year of that day, whatever days they are for.

use jiff::civil::Date;

use super::{Finding, about, days::MAX_ARREARS_DAYS};
use crate::{
    Period,
    dates::Day,
    sheet::{About, Dated, Problem, Row, Sheet, SheetError},
};

impl<T> Sheet<T> {
    /// The same pay file with its pay date: the `given` one, or else the one day that its column names.
    pub fn paid_on(mut self, given: Option<Date>, period: Period) -> Result<Self, SheetError> {
        self.margins.pay_date = match given {
            Some(date) => Some(date),
            None => self.stated_pay_date(period)?,
        };
        Ok(self)
    }

    /// See [`paid_on`](Self::paid_on).
    pub fn pay_date(&self) -> Option<Date> {
        self.margins.pay_date
    }

    fn stated_pay_date(&self, period: Period) -> Result<Option<Date>, Problem> {
        let mut cells = self.lines.iter().flat_map(|row| pay_dates(&row.value).map(|text| (row.line, text)));
        let Some((line, first)) = cells.next() else { return Ok(None) };
        let date = |line, text: &str| {
            let day = Day::read(text).ok_or_else(|| format!("{text:?} is not a day, such as 2027-02-05"));
            let date = day.and_then(|it| it.preferring(|date| is_in_time(date, period)).known());
            date.map_err(|why| Problem {
                line,
                reason: format!("the pay date {why}, or give the run a pay date"),
            })
        };
        let own = date(line, first)?;
        for (other_line, text) in cells.filter(|(_, text)| *text != first) {
            if date(other_line, text)? != own {
                let reason = format!(
                    "the pay date is {text:?}, and on line {line} {first:?}. A run has one, so split the file, or give \
                     the run a pay date"
                );
                return Err(Problem { line: other_line, reason });
            }
        }
        Ok(Some(own))
    }
}

fn pay_dates(about: &About) -> impl Iterator<Item = &str> {
    about.dates.iter().filter(|(dated, _)| *dated == Dated::Payday).map(|(_, text)| &**text)
}

fn is_in_time(date: Date, period: Period) -> bool {
    date >= period.first && (date - period.last).get_days() <= MAX_ARREARS_DAYS
}

pub(super) fn objections(lines: &[&Row<About>], date: Date, period: Period, year: u16) -> Vec<Finding> {
    // Nearly all lines have one text, and a date costs far more to read than to compare.
    let fits =
        |text: &str| Day::read(text).is_some_and(|it| it.preferring(|it| it == date).known() == Ok(date));
    let usual = lines.first().and_then(|row| pay_dates(&row.value).next()).filter(|text| fits(text));
    let other = |row: &Row<About>| {
        let text = pay_dates(&row.value).find(|&text| Some(text) != usual && !fits(text))?;
        Some(format!("is listed with {text:?}"))
    };
    let findings = [
        (i32::from(date.year()) != year.into()).then_some(Finding::PayDateOutsideYear { date, year }),
        (!is_in_time(date, period)).then_some(Finding::UnusualPayDate { date, period }),
        about(lines, other, |lines| Finding::OtherPayDate { date, lines }),
    ];
    findings.into_iter().flatten().collect()
}
