//! Holding the dates in a pay file against the period that is to be paid.

use jiff::{ToSpan, civil::Date};

use super::{Finding, about};
use crate::{
    Period, dates,
    sheet::{About, Dated, Problem, Row, Sheet, has_any, has_digit, quoted},
};

/// Pay is seldom later than this after its period.
const MAX_ARREARS_DAYS: i32 = 45;

pub(super) fn contradictions<T>(lines: &[&Row<About>], sheet: &Sheet<T>, period: Period) -> Vec<Finding> {
    let unnamed = |index: usize| lines[index].value.dates.iter().find(|(it, _)| *it == Dated::Unnamed);
    let is_one_date = lines.len() > 1 && (1..lines.len()).all(|index| unnamed(index) == unnamed(0));
    let paydays = if is_one_date { &[Dated::Payday, Dated::Unnamed][..] } else { &[Dated::Payday] };
    let of_lines =
        about(lines, |row| of_line(&row.value, period, paydays), |lines| Finding::OtherPeriod { lines });
    // A tab is often left as it was copied, so it counts only if nothing else names a period.
    let tab = Vec::from_iter(sheet.timing.tab.clone().map(|it| (1, it)));
    let sources = [(&sheet.remarks, ""), (&sheet.timing.refrains, ""), (&tab, "the sheet's name ")];
    let others = sources
        .into_iter()
        .map_while(|(titles, place)| of_titles(titles, period, place))
        .find(|it| !it.is_empty());
    let of_titles = others.map(|lines| Finding::OtherPeriodInTitle { lines });
    of_lines.into_iter().chain(of_titles).collect()
}

/// The lines whose workers seem to have left, or not to have begun. Only a salary is too much for somebody who leaves during the period.
pub(super) fn absentees<T>(
    lines: &[&Row<About>],
    sheet: &Sheet<T>,
    period: Period,
    pays_salary: bool,
) -> Vec<Problem> {
    let until = if pays_salary { period.last } else { period.first };
    let is_past = |text: &str, until: Date, since: Date| {
        let readings = dates::of_cells([text].into_iter(), period.first);
        // `Jan` alone may be a person.
        has_digit(text) && !readings.is_empty() && readings.iter().all(|it| (since..until).contains(&it.last))
    };
    let has =
        |row: &Row<About>, wanted| row.value.dates.iter().any(|(it, text)| *it == wanted && has_digit(text));
    let are_ends_of_employment = !sheet.lines.iter().all(|row| has(row, Dated::End));
    let named = lines.iter().filter_map(|row| {
        let (_, text) = row.value.dates.iter().find(|(dated, text)| match dated {
            Dated::Left => is_past(text, until, Date::MIN),
            Dated::End if are_ends_of_employment => is_past(text, until, Date::MIN),
            // It may be that of the days worked. With a start, `of_line` judges it.
            Dated::End => !has(row, Dated::Start) && is_past(text, period.first, Date::MIN),
            _ => false,
        })?;
        Some((row.line, format!("the last day is given as {}", quoted(text))))
    });
    let is_to_come = |(dated, text): &&(Dated, Box<str>)| {
        let readings = || dates::of_cells([&**text].into_iter(), period.first);
        matches!(dated, Dated::Start | Dated::Joined)
            && has_digit(text)
            && readings().iter().map(|it| it.first).min() > Some(period.last)
    };
    let newcomers = lines.iter().filter(|_| pays_salary).filter_map(|row| {
        let (_, text) = row.value.dates.iter().find(is_to_come)?;
        Some((row.line, format!("the first day is given as {}", quoted(text))))
    });
    // An older one is more likely a birthday.
    let since = period.first.saturating_sub(1.year());
    let odd = sheet.timing.odd_dates.iter().filter(|it| {
        lines.binary_search_by_key(&it.line, |row| row.line).is_ok() && is_past(&it.text, period.first, since)
    });
    let odd = odd
        .map(|it| (it.line, format!("{} under {} may be a last day", quoted(&it.text), quoted(&it.header))));
    let problem = |(line, what)| Problem { line, reason: format!("{what}, but the line counts in full") };
    named.chain(newcomers).chain(odd).map(problem).collect()
}

fn of_line(About { dates, .. }: &About, period: Period, paydays: &[Dated]) -> Option<String> {
    let is_other = |(dated, text): &&(Dated, Box<str>)| match (dated, text.parse::<i16>()) {
        (Dated::Year, Ok(year @ 1900..)) => !(period.first.year()..=period.last.year()).contains(&year),
        (Dated::Month, Ok(month @ 1..=12)) => {
            let firsts = period.first.first_of_month().series(1.month());
            firsts.take_while(|&it| it <= period.last).all(|it| i16::from(it.month()) != month)
        }
        _ => false,
    };
    if let Some((dated, number)) = dates.iter().find(is_other) {
        return Some(format!(
            "is listed for {} {number}",
            if *dated == Dated::Year { "the year" } else { "month" }
        ));
    }
    let readings = |kinds: &[Dated]| {
        dates::of_cells(
            dates.iter().filter(|(it, _)| kinds.contains(it)).map(|(_, text)| &**text),
            period.first,
        )
    };
    let unless = |readings: Vec<Period>, agrees: &dyn Fn(&Period) -> bool| {
        readings.iter().copied().min_by_key(|it| it.days()).filter(|_| !readings.iter().any(agrees))
    };
    let overlaps = |it: &Period| it.overlaps(period);
    let is_in_time =
        |it: &Period| it.last >= period.first && (it.first - period.last).get_days() <= MAX_ARREARS_DAYS;
    // A start with no end is that of the employment.
    let has_both_ends = || [Dated::End, Dated::Start].iter().all(|&it| !readings(&[it]).is_empty());
    let listed = unless(readings(&[Dated::Period, Dated::Month]), &overlaps)
        .or_else(|| has_both_ends().then(|| unless(readings(&[Dated::Start, Dated::End]), &overlaps))?);
    match listed {
        Some(days) if days.first == days.last => Some(format!("is listed for {}", days.first)),
        Some(days) => Some(format!("is listed for {days}")),
        None => unless(readings(paydays), &is_in_time).map(|it| format!("is to be paid on {}", it.first)),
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
