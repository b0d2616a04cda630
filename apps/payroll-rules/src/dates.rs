//! The days that a cell or a title names, however it writes them.
//!
//! Most only show that a file is for another period, so a text that can be read in two ways contradicts a period only if
//! both readings do. Anything that goes by a date takes a [`Day`], which is never guessed.

use jiff::civil::Date;

use crate::{
    Period,
    matching::{self, has_any, has_letter, is_among},
    period::{month, named_month, small, words, year},
};

/// In German, French, Spanish, Portuguese, Italian and Dutch, where they are not the beginning of the English.
const OTHER_MONTHS: [(&str, &str); 12] = [
    ("jan", "jänner janvier enero janeiro gennaio januari"),
    ("feb", "février fevrier febrero fevereiro febbraio februari"),
    ("mar", "märz maerz mars marzo março maart"),
    ("apr", "avril abril aprile"),
    ("may", "mai mayo maio maggio mei"),
    ("jun", "juni juin junio junho giugno"),
    ("jul", "juli juillet julio julho luglio"),
    ("aug", "août aout agosto augustus"),
    ("sep", "septembre septiembre setembro settembre"),
    ("oct", "oktober octobre octubre outubro ottobre"),
    ("nov", "novembre noviembre novembro"),
    ("dec", "dezember décembre decembre diciembre dezembro dicembre"),
];
/// People and firms are called so too.
const ALSO_NAMES: &str = "jan mar march mars april avril abril may mai mayo mei maggio jun june juni juli julio august \
    augustus agosto janeiro sep dec";

const MAX_CELL_BYTES: usize = 60;

/// `01/02/2027` is another day on each side of the Atlantic, and `Jan-27` is a day or a month.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    MonthFirst,
    DayFirst,
}

/// A cell that names one day, with its year.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Day {
    text: Box<str>,
    /// With the month first, and with the day first. At least one exists.
    readings: [Option<Date>; 2],
}

impl Day {
    pub fn read(cell: &str) -> Option<Self> {
        let readings = [Reading::MonthFirst, Reading::DayFirst].map(|reading| {
            let [one, other] = [2000, 2010].map(|year| of_cell(cell, reading, jiff::civil::date(year, 1, 1)));
            one.filter(|it| it.first == it.last && one == other).map(|it| it.first)
        });
        (names_days(cell) && readings != [None; 2]).then(|| Self { text: cell.into(), readings })
    }

    /// One `4/30/2027` shows how all the days of its file are written.
    pub fn settle(days: Vec<&mut Self>) {
        let fits = [0, 1].map(|reading| days.iter().all(|it| it.readings[reading].is_some()));
        if fits[0] != fits[1] {
            days.into_iter().for_each(|it| it.readings[usize::from(fits[0])] = None);
        }
    }

    /// With just the reading that fits, if only one does.
    pub fn preferring(mut self, fits: impl Fn(Date) -> bool) -> Self {
        let fitting = self.readings.map(|it| it.filter(|&it| fits(it)));
        if fitting != [None; 2] {
            self.readings = fitting;
        }
        self
    }

    pub fn known(&self) -> Result<Date, String> {
        match self.readings {
            [Some(one), Some(other)] if one != other => {
                Err(format!("{:?} may be {one} or {other}. Write it as one of those", self.text))
            }
            [one, other] => Ok(one.or(other).expect("it has a reading")),
        }
    }

    /// However it is read.
    pub fn is_before(&self, other: Date) -> bool {
        self.readings.iter().flatten().all(|&it| it < other)
    }
}

/// Whether a cell names a day or a period, and says nothing else.
pub(crate) fn names_days(cell: &str) -> bool {
    let near = jiff::civil::date(2000, 1, 1);
    let is_part = |word: &str| {
        !has_letter(word)
            || matching::has_digit(word)
            || is_month(word)
            || is_among(word, "to of de week am pm")
    };
    cell.len() <= MAX_CELL_BYTES
        && matching::words(cell).all(is_part)
        && [Reading::MonthFirst, Reading::DayFirst]
            .into_iter()
            .any(|reading| of_cell(cell, reading, near).is_some())
}

/// From the first day that some cells name to the last, for each way of reading them. A year that is left out is
/// the one closest to `near`.
pub(crate) fn of_cells<'a>(cells: impl Iterator<Item = &'a str>, near: Date) -> Vec<Period> {
    let read = cells.map(|cell| [Reading::MonthFirst, Reading::DayFirst].map(|it| of_cell(cell, it, near)));
    let read: Vec<_> = read.filter(|it| *it != [None; 2]).collect();
    (0..2)
        .filter_map(|reading| span(read.iter().map(|it| it[reading]).collect::<Option<Vec<_>>>()?))
        .collect()
}

/// The same for a title, in which whole dates and months with their years count, or else a month alone. The flag says
/// that it has just one day, which may be any.
pub(crate) fn of_title(title: &str, near: Date) -> Vec<(Period, bool)> {
    let read = |reading| span(scan(title, reading, near, true)?).map(|it| (it, it.first == it.last));
    // A quarter's bonuses are paid after it.
    let coded = title
        .split_whitespace()
        .find_map(|it| it.parse::<Period>().ok().filter(|it| (7..=31).contains(&it.days())));
    let readings = Vec::from_iter(
        [Reading::MonthFirst, Reading::DayFirst]
            .into_iter()
            .filter_map(read)
            .chain(coded.map(|it| (it, false))),
    );
    if readings.is_empty() { lone_months(title, near).map(|it| (it, false)).collect() } else { readings }
}

fn is_month(word: &str) -> bool {
    named_month(&in_english(word)).is_some()
}

/// One that may be a name counts only as the whole title, or beside what the file is about.
fn lone_months(title: &str, near: Date) -> impl Iterator<Item = Period> {
    // A first line `sep=;` names the separator.
    let all =
        Vec::from_iter(title.split(|it: char| !it.is_alphabetic() && it != '=').filter(|it| !it.is_empty()));
    (0..all.len()).filter_map(move |index| {
        let month = named_month(&in_english(all[index]))?;
        let mut neighbours = [index.wrapping_sub(1), index + 1].into_iter().filter_map(|it| all.get(it));
        let is_month = all.len() == 1
            || !has_any(all[index], ALSO_NAMES)
            || neighbours.any(|it| is_among(it, "for month period pay payroll bonus bonuses salaries"));
        Period::months(nearest_year(month, near), month, 1).filter(|_| is_month)
    })
}

fn nearest_year(month: i8, near: Date) -> i16 {
    near.year() + i16::from((near.month() - month) / 7)
}

/// One word in small letters, with a month's English name, and `2027-01` for `01/2027`.
fn in_english(word: &str) -> String {
    let word = word.to_lowercase();
    if let Some((month, year)) = word.split_once(['/', '.', '-']).and_then(|(m, y)| small(m).zip(year(y))) {
        return format!("{year}-{month:02}");
    }
    if let Some((year, month)) = word.strip_suffix('月').and_then(|it| it.split_once('年')) {
        return format!("{year}-{month:0>2}");
    }
    let may_be_foreign = word.len() > 2 && !word.contains(|it: char| it.is_ascii_digit());
    OTHER_MONTHS
        .iter()
        .find(|(_, names)| {
            may_be_foreign
                && names.split(' ').any(|it| it == word.trim_matches(|it: char| !it.is_alphabetic()))
        })
        .map_or(word, |(it, _)| (*it).into())
}

fn of_cell(cell: &str, reading: Reading, near: Date) -> Option<Period> {
    if cell.len() < 3 {
        return None;
    }
    cell.parse().ok().or_else(|| span(scan(cell, reading, near, false)?))
}

fn span(periods: Vec<Period>) -> Option<Period> {
    periods
        .into_iter()
        .reduce(|all, it| Period { first: all.first.min(it.first), last: all.last.max(it.last) })
}

/// `None` if the text has a date that does not exist in this reading.
fn scan(text: &str, reading: Reading, near: Date, is_title: bool) -> Option<Vec<Period>> {
    let is_time = |it: &&str| it.split_once(':').is_some_and(|(hour, _)| small(hour).is_some());
    let text = Vec::from_iter(text.split_whitespace().filter(|it| !is_time(it)).map(in_english)).join(" ");
    let mut all = words(&text);
    all.retain(|word| !["st", "nd", "rd", "th", "of", "de", "to"].contains(word));

    let any_year =
        |word: &str| year(word).or(small(word).filter(|_| word.len() == 2).map(|it| 2000 + i16::from(it)));
    let day = |y, m, d: &str| Date::new(y, m, small(d)?).ok().map(|it| Period { first: it, last: it });
    let nearest = |month| nearest_year(month, near);
    let is_named = |word| named_month(word).is_some();
    let is_small = |word| small(word).is_some();
    let (mut rest, mut found) = (&all[..], Vec::new());
    while !rest.is_empty() {
        let (days, length) = match *rest {
            [y, m, d, "t", ..] if year(y).is_some() => (day(year(y)?, month(m)?, d)?, rest.len()),
            [y, m, d, ..] if year(y).is_some() && month(m).is_some() && is_small(d) => {
                (day(year(y)?, month(m)?, d)?, 3)
            }
            [m, from, to, y, ..] | [from, to, m, y, ..]
                if is_named(m) && is_small(from) && is_small(to) && year(y).is_some() =>
            {
                found.push(day(year(y)?, month(m)?, from)?);
                (day(year(y)?, month(m)?, to)?, 4)
            }
            [from, one, to, other, ..] | [one, from, other, to, ..]
                if is_named(one) && is_named(other) && is_small(from) && is_small(to) =>
            {
                let (one, other, stated) = (month(one)?, month(other)?, rest.get(4).and_then(|it| year(it)));
                let y = stated.unwrap_or(nearest(other));
                found.push(day(y - i16::from(one > other), one, from)?);
                (day(y, other, to)?, 4 + usize::from(stated.is_some()))
            }
            [m, d, y, ..] | [d, m, y, ..] if is_named(m) && is_small(d) && any_year(y).is_some() => {
                (day(any_year(y)?, month(m)?, d)?, 3)
            }
            [a, b, y, ..] if is_small(a) && is_small(b) && any_year(y).is_some() => {
                let (m, d) = if reading == Reading::MonthFirst { (a, b) } else { (b, a) };
                (day(any_year(y)?, month(m)?, d)?, 3)
            }
            [m, y, ..] | [y, m, ..]
                if year(y).is_some() && (is_named(m) || (rest[0] == y && m.len() == 2 && is_small(m))) =>
            {
                (Period::months(year(y)?, month(m)?, 1)?, 2)
            }
            _ if is_title => {
                rest = &rest[1..];
                continue;
            }
            [m, y, ..] if is_named(m) && any_year(y).is_some() && reading == Reading::DayFirst => {
                (Period::months(any_year(y)?, month(m)?, 1)?, 2)
            }
            [m, d, ..] | [d, m, ..] if is_named(m) && is_small(d) => {
                (day(nearest(month(m)?), month(m)?, d)?, 2)
            }
            [m, ..] if is_named(m) => (Period::months(nearest(month(m)?), month(m)?, 1)?, 1),
            [all, ..] if all.len() == 8 && year(&all[..4]).is_some() => {
                (day(year(&all[..4])?, month(&all[4..6])?, &all[6..])?, 1)
            }
            _ => {
                rest = &rest[1..];
                continue;
            }
        };
        found.push(days);
        rest = &rest[length..];
    }
    Some(found)
}
