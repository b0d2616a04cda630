//! Holding the dates in a pay file against the period that is to be paid.

use jiff::ToSpan;

use super::{Finding, about};
use crate::{
    Period, dates,
    matching::has_any,
    sheet::{About, Dated, Margins, Problem, Row, quoted},
};

/// Pay is seldom later than this after its period.
pub(super) const MAX_ARREARS_DAYS: i32 = 45;

pub(super) fn contradictions(
    lines: &[&Row<About>],
    margins: &Margins,
    period: Period,
    year: u16,
    pays_salary: bool,
) -> Vec<Finding> {
    let next_year = |row: &Row<About>| {
        let first = readings(&row.value, &[Dated::Payday], period).iter().map(|it| it.first).min()?;
        (i32::from(first.year()) > year.into()).then(|| format!("is to be paid on {first}"))
    };
    // A run that has a pay date is judged by that.
    let undated_year = margins.pay_date.is_none().then_some(year);
    let late = undated_year
        .and_then(|year| about(lines, next_year, |lines| Finding::PaydayInLaterYear { year, lines }));
    let remark = |row: &Row<About>| of_line(&row.value, period, undated_year, pays_salary);
    let of_lines = about(lines, remark, |lines| Finding::OtherPeriod { lines });
    // A tab is often left as it was copied, so it counts only if nothing else names a period.
    let tab = Vec::from_iter(margins.tab.clone().map(|it| (1, it)));
    let others = [(&margins.titles, ""), (&tab, "the sheet's name ")]
        .into_iter()
        .map_while(|(titles, place)| of_titles(titles, period, place))
        .find(|it| !it.is_empty());
    let of_titles = others.map(|lines| Finding::OtherPeriodInTitle { lines });
    [late, of_lines, of_titles].into_iter().flatten().collect()
}

fn readings(About { dates, .. }: &About, kinds: &[Dated], period: Period) -> Vec<Period> {
    dates::of_cells(dates.iter().filter(|(it, _)| kinds.contains(it)).map(|(_, text)| &**text), period.first)
}

fn of_line(about: &About, period: Period, tax_year: Option<u16>, pays_salary: bool) -> Option<String> {
    let is_other = |(dated, text): &&(Dated, Box<str>)| match (dated, text.parse::<i16>()) {
        (Dated::Year, Ok(year)) => !(period.first.year()..=period.last.year()).contains(&year),
        (Dated::Month, Ok(month @ 1..=12)) => {
            let firsts = period.first.first_of_month().series(1.month());
            firsts.take_while(|&it| it <= period.last).all(|it| i16::from(it.month()) != month)
        }
        _ => false,
    };
    if let Some((dated, number)) = about.dates.iter().find(is_other) {
        return Some(format!(
            "is listed for {} {number}",
            if *dated == Dated::Year { "the year" } else { "month" }
        ));
    }
    let unless = |kinds: &[Dated], agrees: &dyn Fn(&Period) -> bool| {
        let readings = readings(about, kinds, period);
        readings.iter().copied().min_by_key(|it| it.days()).filter(|_| !readings.iter().any(agrees))
    };
    // A whole salary is too much for a part of the period. One day is only one of its ends.
    let is_period = |it: &Period| {
        it.overlaps(period) && (!pays_salary || it.days() == 1 || it.days() + 3 >= period.days())
    };
    let is_in_time = |it: &Period| {
        it.last >= period.first
            && (it.first - period.last).get_days() <= MAX_ARREARS_DAYS
            && tax_year.is_none_or(|year| i32::from(it.last.year()) >= year.into())
    };
    match unless(&[Dated::Period, Dated::Month], &is_period) {
        Some(days) if days.first == days.last => Some(format!("is listed for {}", days.first)),
        Some(days) => Some(format!("is listed for {days}")),
        None if tax_year.is_none() => None,
        None => unless(&[Dated::Payday], &is_in_time).map(|it| format!("is to be paid on {}", it.first)),
    }
}

/// A payday or a day of printing beside a period must not stretch it.
fn without_other_days(title: &str) -> String {
    const LABELS: [&str; 7] =
        ["pay date", "payment date", "check date", "run date", "payday", "printed", "generated"];
    let title = title.to_ascii_lowercase();
    let end = |part: &str| LABELS.iter().filter_map(|label| part.find(label)).min().unwrap_or(part.len());
    Vec::from_iter(title.split("period").map(|part| &part[..end(part)])).join(" period ")
}

/// The titles that name other periods. They may name several, so it is `None` if one of them agrees.
fn of_titles(remarks: &[(u64, String)], period: Period, place: &str) -> Option<Vec<Problem>> {
    let mut others = Vec::new();
    for (line, text) in remarks {
        let is_of_period = has_any(text, "period ending ended");
        // `Revised March 2025` dates the file, and `Revised bonuses March 2025` the pay.
        let nexts = text.split_whitespace().skip(1).chain([""]);
        let is_of_file = text.split_whitespace().zip(nexts).any(|(word, next)| {
            has_any(word, "printed generated created exported revised updated since approved prepared")
                && !has_any(next, "bonus bonuses pay payroll payments salaries commissions for")
        });
        let mut readings = dates::of_title(&without_other_days(text), period.first);
        if readings.is_empty() || !is_of_period {
            readings = dates::of_title(text, period.first);
        }
        readings.retain(|&(_, is_one_day)| is_of_period || !(is_one_day || is_of_file));
        if readings.iter().any(|(days, _)| days.overlaps(period)) {
            return None;
        }
        others.extend(
            readings.first().map(|_| Problem { line: *line, reason: format!("{place}{}", quoted(text)) }),
        );
    }
    Some(others)
}
