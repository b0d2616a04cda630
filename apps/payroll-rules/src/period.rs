//! What a run pays for: a range of dates, however it is spelled.

use std::{fmt, str::FromStr};

use alloy_primitives::B256;
use jiff::{
    ToSpan,
    civil::{Date, ISOWeekDate, Weekday},
};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

const YEARS: std::ops::RangeInclusive<i16> = 1970..=2999;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const MAX_DAYS: u32 = 366;

/// The days from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Period {
    /// The first day that is paid for.
    #[ts(as = "String")]
    pub first: Date,
    /// The last day that is paid for.
    #[ts(as = "String")]
    pub last: Date,
}

/// Why a text is no period.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum PeriodError {
    #[error(
        "{0:?} does not say which days are paid. Give a month such as 2027-01, a week such as 2027-W05, or the \
         first and last day, such as 2027-01-01..2027-01-15. Every period pays a whole salary, so do not make \
         one up for a forgotten bonus"
    )]
    NotDates(String),
    #[error("{0:?} ends before it begins")]
    Backwards(String),
    #[error("{0:?} is longer than a year")]
    TooLong(String),
}

impl Period {
    /// How many days it has.
    pub fn days(self) -> u32 {
        (self.last - self.first).get_days() as u32 + 1
    }

    /// Whether the two have a day in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// Months have 28 to 31 days and their halves 13 to 16, so a half more or less is another kind of period.
    pub(crate) fn are_alike(days: u32, other: u32) -> bool {
        2 * days.max(other) <= 3 * days.min(other)
    }

    /// Whether every day of `other` is one of these.
    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// The one name under which these days go on the ledger.
    pub fn name(self) -> PeriodName {
        let text = match self.is_month() {
            true => self.first.strftime("%Y-%m").to_string(),
            false => format!("{}-to-{}", self.first, self.last),
        };
        text.parse().expect("two dates fit a name")
    }

    /// Common names of periods that overlap this one or end just before it. A ledger that has lost its old
    /// transactions cannot list a firm's names, but can still be asked about each.
    pub fn spellings(self) -> Vec<PeriodName> {
        const FORMATS: [&str; 16] = [
            "%Y-%m", "%Y%m", "%m-%Y", "%b-%Y", "%B-%Y", "%Y-%b", "%Y-%B", "%b%Y", "%B%Y", "%b-%y", "%b%y",
            "%b", "%B", "%G-W%V", "%GW%V", "%Y-Q%q",
        ];
        let eve = self.first - 1.day();
        let ranges = eve.series(-1.day()).take(31).map(|first| Self { first, last: eve }).chain([self]);
        let days = eve.series(1.day()).take_while(|day| *day <= self.last);
        let texts = days.flat_map(|day| FORMATS.map(|format| day.strftime(format).to_string()));
        let mut names: Vec<_> =
            texts.filter_map(|text| text.parse().ok()).chain(ranges.map(Self::name)).collect();
        names.sort_unstable_by_key(|name| name.0);
        names.dedup();
        names
    }

    fn is_month(self) -> bool {
        Self::months(self.first.year(), self.first.month(), 1) == Some(self)
    }

    pub(crate) fn months(year: i16, month: i8, count: i8) -> Option<Self> {
        let first = Date::new(year, month, 1).ok()?;
        Some(Self { first, last: (first + (count - 1).months()).last_of_month() })
    }

    /// Reads words that are a period and nothing else.
    fn of_words(words: &[&str]) -> Option<Self> {
        let week = |y, number| {
            let day = |day| Some(ISOWeekDate::new(year(y)?, small(number)?, day).ok()?.date());
            Some(Self { first: day(Weekday::Monday)?, last: day(Weekday::Sunday)? })
        };
        let quarter = |y, number| Self::months(year(y)?, small(number)?.checked_mul(3)? - 2, 3);
        let month = |y, name| Self::months(year(y)?, month(name)?, 1);
        let whole = match *words {
            [y, "w" | "wk" | "week", number] | ["w" | "wk" | "week", number, y] => week(y, number),
            [y, "q", number] | ["q", number, y] => quarter(y, number),
            [y, "m", number] | ["m", number, y] => month(y, number),
            [one, other] => month(one, other).or_else(|| month(other, one)),
            [both] if both.len() == 6 => {
                month(&both[..4], &both[4..]).or_else(|| month(&both[2..], &both[..2]))
            }
            _ => None,
        };
        whole.or_else(|| {
            let words: Vec<_> = words.iter().copied().filter(|word| *word != "to").collect();
            let (first, last) = words.split_at(words.len() / 2);
            Some(Self { first: date(first)?, last: date(last)? })
        })
    }
}

impl FromStr for Period {
    type Err = PeriodError;

    fn from_str(text: &str) -> Result<Self, PeriodError> {
        let lower = text.to_ascii_lowercase();
        match text.is_ascii().then(|| Self::of_words(&words(&lower))).flatten() {
            None => Err(PeriodError::NotDates(text.into())),
            Some(period) if period.last < period.first => Err(PeriodError::Backwards(text.into())),
            Some(period) if period.days() > MAX_DAYS => Err(PeriodError::TooLong(text.into())),
            Some(period) => Ok(period),
        }
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.first, self.last)
    }
}

/// A period's public name on the ledger. The first release took any letters, digits and hyphens for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(into = "String", try_from = "String")]
#[ts(type = "string")]
pub struct PeriodName(pub B256);

/// What a name on the ledger says of the days that were paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Days {
    Exactly(Period),
    /// Some or all of these, as in `2027-01-a`.
    Within(Period),
    Unknown,
}

impl PeriodName {
    /// The latest whole date in it.
    pub(crate) fn last_date(self) -> Option<Date> {
        let text = self.to_string();
        words(&text)
            .windows(3)
            .filter_map(|words| date(words).or(date(&[words[2], words[1], words[0]])))
            .max()
    }

    /// `tax_year` stands in for a year that the name leaves out or shortens.
    pub(crate) fn days(self, tax_year: Option<u16>) -> Days {
        let (text, tax_year) = (self.to_string(), tax_year.map(|year| year.to_string()));
        let words = words(&text);
        let read = |words: &[&str]| {
            Period::of_words(words).filter(|it| it.first <= it.last).or_else(|| {
                let year = tax_year.as_deref()?;
                match *words {
                    [name] if small(name).is_none() => Period::of_words(&[year, name]),
                    [name, short] | [short, name]
                        if Some(short) == year.get(2..) && month(name).is_some() =>
                    {
                        Period::of_words(&[year, name])
                    }
                    [kind, number] => Period::of_words(&[year, kind, number]),
                    _ => None,
                }
            })
        };
        if let Some(period) = read(&words) {
            return Days::Exactly(period);
        }
        // One date is most often the day of payment, which may lie before, in or after the days that were paid.
        if self.last_date().is_some() {
            return Days::Unknown;
        }
        let names_two_months = words.iter().filter(|word| named_month(word).is_some()).count() > 1;
        let mut parts = (1..words.len()).rev().flat_map(|length| words.windows(length));
        parts.find_map(read).filter(|_| !names_two_months).map_or(Days::Unknown, Days::Within)
    }
}

impl FromStr for PeriodName {
    type Err = &'static str;

    /// Capitals do not count, and `2027-1` is `2027-01`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pad = |part: &str| match part.as_bytes() {
            [b'0'..=b'9'] => format!("0{part}"),
            _ => part.to_owned(),
        };
        let text = text.split('-').map(pad).collect::<Vec<_>>().join("-");
        let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        match is_plain && (1..=B256::len_bytes()).contains(&text.len()) {
            true => Ok(Self(B256::right_padding_from(text.to_ascii_lowercase().as_bytes()))),
            false => Err("a period's name has up to 32 letters, digits and hyphens, such as 2027-01"),
        }
    }
}

impl fmt::Display for PeriodName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Another program may have put any bytes there.
        let plain = |&byte: &u8| if byte.is_ascii_alphanumeric() { char::from(byte) } else { '-' };
        let text: String = self.0.iter().take_while(|&&byte| byte != 0).map(plain).collect();
        f.pad(&text.to_ascii_lowercase())
    }
}

impl From<PeriodName> for String {
    fn from(name: PeriodName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for PeriodName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// The runs of letters and the runs of digits in an ASCII text.
pub(crate) fn words(text: &str) -> Vec<&str> {
    let kind = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    let runs = text.as_bytes().chunk_by(|one, next| kind(one) == kind(next));
    runs.filter(|run| run[0].is_ascii_alphanumeric()).filter_map(|run| str::from_utf8(run).ok()).collect()
}

pub(crate) fn year(word: &str) -> Option<i16> {
    word.parse().ok().filter(|year| word.len() == 4 && YEARS.contains(year))
}

pub(crate) fn small(word: &str) -> Option<i8> {
    word.parse().ok().filter(|_| word.len() <= 2)
}

pub(crate) fn month(word: &str) -> Option<i8> {
    small(word).or_else(|| named_month(word))
}

pub(crate) fn named_month(word: &str) -> Option<i8> {
    (1..).zip(MONTHS).find(|(_, name)| word.len() >= 3 && name.starts_with(word)).map(|(number, _)| number)
}

/// The year comes first, since `01-02-2027` is another day on each side of the Atlantic.
fn date(words: &[&str]) -> Option<Date> {
    match *words {
        [y, m, d] => Date::new(year(y)?, month(m)?, small(d)?).ok(),
        [all] if all.len() == 8 => date(&[&all[..4], &all[4..6], &all[6..]]),
        _ => None,
    }
}
