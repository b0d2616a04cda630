//! Dollars as spreadsheets write them.

use super::table::{Cell, Held, quoted};
use crate::{
    Cents,
    matching::{has_any, has_only},
};

const DOLLARS: &str = "usd us u s united states dollar dollars usdc usdt";
/// Not all of ISO 4217, since its `ALL`, `TOP` and `TRY` are words.
const OTHER_CURRENCIES: &str = "aed ars aud bdt bgn brl btc cad chf clp cny czk dkk egp eur gbp ghs hkd huf idr ils inr \
    isk jpy kes krw kwd kzt lkr mxn myr ngn nok nzd php pkr pln qar rmb rsd rub sek sgd thb twd uah vnd zar euros francs \
    pesos pounds rupees sterling yen kr franken reais kronor kroner zloty rubles roubles shekels dirhams naira \
    baht teur keur tchf tusd kusd";

/// What marks the cents in a file. It is the same for all its amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Notation {
    /// `1,250.50`
    Point,
    /// `1.250,50`
    Comma,
    /// No amount shows which, so only those are read that mean the same in both.
    Unknown,
}

impl Notation {
    /// Where commas mark cents, spreadsheets part cells with something else, and most often with semicolons.
    pub fn of<'a>(separator: Option<char>, mut amounts: impl Iterator<Item = &'a str>) -> Self {
        let shown_by = |cell| match (Self::Point.cents(cell), Self::Comma.cents(cell)) {
            (Some(_), None) if str::contains(cell, '.') => Some(Self::Point),
            (None, Some(_)) if cell.contains(',') => Some(Self::Comma),
            _ => None,
        };
        match separator {
            None | Some(',') => Self::Point,
            Some(';') => amounts.find_map(shown_by).unwrap_or(Self::Unknown),
            Some(_) => amounts.find_map(shown_by).unwrap_or(Self::Point),
        }
    }

    /// Also takes `-900`, `900-` and `(900)`. An empty cell is zero.
    pub fn read_signed(self, cell: &str) -> Result<i32, String> {
        let text = without_dollars(cell);
        let negated = text
            .strip_prefix(['-', '−'])
            .or(text.strip_suffix('-'))
            .or(text.strip_prefix('(').and_then(|it| it.strip_suffix(')')));
        let (sign, cents) = match negated.filter(|rest| !rest.is_empty()) {
            _ if cell.is_empty() => return Ok(0),
            Some(rest) => (-1, self.read(rest)?),
            None => (1, self.read(cell)?),
        };
        i32::try_from(cents.0).map(|cents| sign * cents).map_err(|_| format!("{} is too large", quoted(cell)))
    }

    /// The amount that a cell both shows and holds.
    pub(super) fn read_cell(self, cell: &Cell) -> Result<Cents, String> {
        match cell.held {
            Held::Text => self.read(&cell.text),
            Held::Time => Err(format!("{} is a date or a time", quoted(&cell.text))),
            // A format may show a zero in any way, such as `nil`.
            Held::Number(0.0) if !cell.text.contains(|it| matches!(it, '1'..='9')) => Ok(Cents(0)),
            Held::Number(number) => {
                let shown = Self::Point
                    .cents(unpadded(&cell.text))
                    .map_or_else(|| Self::Point.read(&cell.text), Ok)?;
                if shown != Self::Point.read(&number.to_string())? {
                    return Err(format!(
                        "shows {}, but its cell holds {number}. Give the cell a plain format with two decimals",
                        quoted(&cell.text)
                    ));
                }
                Ok(shown)
            }
        }
    }

    /// The same, for an amount that may be negative.
    pub(super) fn shows_what_it_holds(self, cell: &Cell) -> bool {
        match cell.held {
            Held::Text => true,
            Held::Time => false,
            Held::Number(number) => {
                !self.read_signed(&cell.text).is_ok_and(|it| f64::from(it) / 100.0 != number)
            }
        }
    }

    /// The amount that a cell holds, whatever it shows.
    pub(super) fn held(self, cell: &Cell) -> Option<Cents> {
        match cell.held {
            Held::Number(number) => Self::Point.cents(&format!("{number:.2}")),
            Held::Text | Held::Time => self.cents(&cell.text),
        }
    }

    pub fn cents(self, cell: &str) -> Option<Cents> {
        let text = without_dollars(cell);
        match self {
            // An accountant's zero.
            _ if matches!(text, "-" | "--" | "–" | "—") => Some(Cents(0)),
            _ if text.len() > 100 || !text.ends_with(|it: char| it.is_ascii_digit()) => None,
            Self::Point => number(text, '.', ','),
            Self::Comma => number(text, ',', '.'),
            Self::Unknown => Self::Point.cents(cell).filter(|&cents| Some(cents) == Self::Comma.cents(cell)),
        }
    }

    /// The error completes a sentence that begins with the name of the field.
    pub fn read(self, cell: &str) -> Result<Cents, String> {
        let text = without_dollars(cell);
        let why = match self.cents(cell) {
            Some(cents) => return Ok(cents),
            _ if text.starts_with(['-', '−', '(']) || text.ends_with('-') => {
                "is not allowed, since an amount cannot be negative"
            }
            _ if text.contains('%') || has_other_currency(cell) => "is not in dollars",
            _ if Self::Point.cents(cell).or(Self::Comma.cents(cell)).is_some() => match self {
                Self::Comma => "is not written like the file's other amounts, whose commas mark the cents",
                _ => "could be misread. Write it like 1250.50, with a point before the cents",
            },
            _ if text.parse::<f64>().is_ok() && text.contains(['e', 'E']) => {
                "has an exponent, so it may have lost digits. Write it out"
            }
            _ if text.parse::<f64>().is_ok()
                && text.rsplit_once('.').is_some_and(|(_, end)| end.len() > 2) =>
            {
                "is not written in whole cents. Round it to two decimals"
            }
            _ => "is not an amount in dollars, such as 1250.50",
        };
        Err(format!("{} {why}", quoted(cell)))
    }
}

/// A number format may show `12.500`, `12.` or `+12`, and there the number that is held says what is meant.
fn unpadded(shown: &str) -> &str {
    let text = without_dollars(shown.trim_start_matches('+'));
    match text.trim_end_matches('0') {
        "." => "0",
        short if short.contains('.') => short.trim_end_matches('.'),
        _ => text,
    }
}

pub(super) fn without_dollars(cell: &str) -> &str {
    let without = |sign| cell.strip_prefix(sign).or(cell.strip_suffix(sign));
    ["USD", "US$", "US $", "$US", "$ US", "$"].into_iter().find_map(without).unwrap_or(cell).trim()
}

fn number(text: &str, point: char, thousands: char) -> Option<Cents> {
    let (whole, fraction) = text.split_once(point).unwrap_or((text, "0"));
    // A database pads to four decimals. Three could be thousands.
    let is_padded = fraction.len() > 3 && fraction.bytes().skip(2).all(|digit| digit == b'0');
    let fraction = if is_padded { fraction.get(..2)? } else { fraction };
    let groups: Vec<_> = whole.split([thousands, ' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’']).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !whole.starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let is_number = !text.is_empty() && (groups.len() == 1 || is_grouped);
    is_number.then(|| format!("0{}.{fraction}", groups.concat()).parse().ok())?
}

/// Whether a cell that gives a currency gives this one.
pub(super) fn says_dollars(text: &str) -> bool {
    has_only(text, DOLLARS) && !has_other_currency(text)
}

/// Such as `CHF 9,000`, `5 €` or `R$ 5`.
pub(super) fn has_other_currency(text: &str) -> bool {
    let is_other_dollar = |(at, _)| {
        let before: &str = &text[..at];
        before.ends_with(char::is_alphabetic) && !before.ends_with("US") && !before.ends_with("USD")
    };
    text.contains(|it| matches!(it, '¢'..='¥' | '₠'..='₿' | '฿' | '円' | '元' | '원'))
        || text.match_indices('$').any(is_other_dollar)
        || has_any(text, OTHER_CURRENCIES)
}

/// Whether it has a number with a dollar sign or with cents, also within a sentence.
pub(super) fn is_written_as_money(cell: &str) -> bool {
    let has_cents = |number: &str| {
        let parts = number.trim_end_matches('.').split_once('.');
        parts.is_some_and(|(whole, cents)| !whole.is_empty() && cents.len() == 2 && !cents.contains('.'))
    };
    cell.bytes().any(|byte| matches!(byte, b'1'..=b'9'))
        && (cell.contains('$')
            || (cell.contains('.')
                && cell.split(|it: char| !it.is_ascii_digit() && it != '.').any(has_cents)))
}
