//! Finds an amount in a sentence by its shape, in any language. The lists here can only spare a clerk a question.

use super::{
    amount::Notation,
    table::clipped,
    units::{has_other_currency, says_dollars},
    words::{is_among, is_year, words},
};
use crate::{Cents, dates::is_month};

/// Below this, a number is a level, a count or a rank far more often than it is money.
const LEAST_AMOUNT: Cents = Cents(2_000);
/// A number after one of these is a name.
const NUMBERED: &str = "no nr number id code ref ticket invoice order project room suite floor store shop branch site \
    unit team level grade band building bldg route box form run batch page week wk version ext extension dept \
    department center centre account employee employees workers headcount count zip tel phone fax office studio \
    plant age ending";
/// A number before one of these counts something else than dollars.
const COUNTED: &str = "days weeks months year years yr yrs percent employees workers people staff records rows lines k street st road rd \
    avenue ave lane ln drive dr boulevard blvd way";
/// After one of these, a small number is money too.
const SUMS: &str = "plus add extra less minus deduct";

/// Whether a number stands among the words that may be dollars, and is none of `known`. `header` is above the text.
pub(super) fn has_stray_number(text: &str, header: &str, is_known: impl Fn(Cents) -> bool) -> bool {
    let mut follows_letter = false;
    // Some scripts have no spaces.
    let parts = Vec::from_iter(
        clipped(text, 300)
            .split(|it: char| {
                let joins = std::mem::replace(&mut follows_letter, it.is_alphabetic())
                    && matches!(it, ':' | '=' | '/');
                joins || it.is_whitespace() || it >= '\u{2e80}'
            })
            .filter(|it| !it.is_empty()),
    );
    let word = |index: usize| parts.get(index).and_then(|it| words(it).next()).unwrap_or_default();
    parts.iter().enumerate().any(|(index, part)| {
        let number =
            part.trim_start_matches(['(', '+', '-', '~']).trim_end_matches([')', '.', ',', ';', '!', '-']);
        let Some(cents) = amount(number).filter(|&it| !is_known(it)) else { return false };
        let (before, after) = (word(index.wrapping_sub(1)), word(index + 1));
        let is_small = || cents < LEAST_AMOUNT && !is_among(before, SUMS);
        let is_day = || cents.0 <= 3_100 && (is_month(before) || is_month(after));
        // As in `NY 10001` and `555 0100`.
        let is_code = || {
            (number.len() == 5 && before.len() == 2 && before.bytes().all(|it| it.is_ascii_uppercase()))
                || number.starts_with('0')
                || (after.len() > 2 && after.bytes().all(|it| it.is_ascii_digit()))
        };
        let is_named = || is_among(before, NUMBERED);
        let is_counted =
            || is_among(after, COUNTED) || (is_capitalized(after) && is_among(word(index + 2), COUNTED));
        let repeats_header = || words(header).any(|it| it.eq_ignore_ascii_case(before));
        !(is_small() || is_code() || is_counted() || is_named() || repeats_header() || is_day())
            && (!is_year(number) || number == "2000" || is_among(before, SUMS))
    })
}

/// Such as `1,200`, `2k` or `250EUR`.
fn amount(word: &str) -> Option<Cents> {
    word.starts_with(|it: char| it.is_ascii_digit()).then_some(())?;
    let (number, unit) = word.split_at(word.trim_end_matches(char::is_alphabetic).len());
    let whole = number.parse::<u32>().ok().map(|dollars| Cents(u64::from(dollars) * 100));
    let cents = whole.or_else(|| Notation::Point.cents(number)).or_else(|| Notation::Comma.cents(number))?;
    match unit {
        "k" | "K" if number != "401" => Some(Cents(cents.0.saturating_mul(1_000))),
        _ => (says_dollars(unit) || has_other_currency(unit)).then_some(cents),
    }
}

/// Whether a header announces such as `Downtown 104`.
pub(super) fn is_numbered(header: &str) -> bool {
    words(header).next_back().is_some_and(|it| is_among(it, NUMBERED))
}

fn is_capitalized(word: &str) -> bool {
    word.starts_with(|it: char| it.is_uppercase() || it.is_ascii_digit() || it == '&')
}
