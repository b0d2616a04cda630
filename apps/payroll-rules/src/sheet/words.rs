//! What the words of a title, a header or a cell say about the amounts near them.

use super::{table::clipped, times::Time, units::is_any_currency};

/// The runs of letters and digits in a text, as far as anybody reads it.
pub(crate) fn words(text: &str) -> impl DoubleEndedIterator<Item = &str> + Clone {
    clipped(text, 300).split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// `list` has words in small letters, with spaces between them.
pub(crate) fn is_among(word: &str, list: &str) -> bool {
    let mut room = [b' '; 20];
    let Some(padded) = room.get_mut(..word.len() + 2).filter(|_| !word.is_empty()) else { return false };
    padded[1..=word.len()].copy_from_slice(word.as_bytes());
    padded.make_ascii_lowercase();
    str::from_utf8(padded).is_ok_and(|it| {
        list.contains(it)
            || list.starts_with(&it[1..])
            || list.ends_with(&it[..=word.len()])
            || list == it.trim()
    })
}

pub(crate) fn has_any(text: &str, list: &str) -> bool {
    words(text).any(|word| is_among(word, list))
}

pub(super) fn has_only(text: &str, list: &str) -> bool {
    words(text).all(|word| is_among(word, list))
}

pub(super) fn has_letter(text: &str) -> bool {
    text.contains(char::is_alphabetic)
}

pub(crate) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}

/// Whether it says that amounts are sums over more than this payment, such as `Year to date`.
pub(super) fn says_running_sum(text: &str) -> bool {
    has_any(text, "ytd qtd cumulative") || ["year", "to", "date"].iter().all(|word| has_any(text, word))
}

/// Whether it says that a salary is for a time that is nobody's pay period.
pub(super) fn says_other_time(text: &str) -> bool {
    Time::in_title(text).is_some_and(Time::is_no_period)
}

/// Such as `160`, `(1.250,50 €)`, `CHF 800` or `40 x 25`, and not a date, an address or a sentence.
pub(super) fn is_number(cell: &str) -> bool {
    let before = cell.split(|it: char| it.is_ascii_digit()).next().unwrap_or_default();
    let is_unit = match before.chars().filter(|it| it.is_alphabetic()).count() {
        0 => true,
        3 if before.ends_with(' ') && !before.contains(char::is_lowercase) => true,
        _ => is_any_currency(before),
    };
    let is_other = || is_date(cell) || cell.starts_with("0x") || (cell.contains('@') && !cell.contains(' '));
    is_written_as_money(cell) || (is_unit && !is_other())
}

pub(super) fn is_date(cell: &str) -> bool {
    const MONTHS: &str = "jan feb mar apr may jun jul aug sep sept oct nov dec january february march april june \
        july august september october november december";
    // `1.02.500` could be thousands, as India groups them.
    let is_dotted =
        || matches!(Vec::from_iter(cell.splitn(4, '.').map(str::len))[..], [1 | 2, 1 | 2, 2 | 4] | [4, 2, 2]);
    let is_spelled = || {
        let is_part = |it: &str| {
            it.len() <= 2 || is_year(it) || !has_digit(it) || is_among(&it[it.len() - 2..], "st nd rd th")
        };
        cell.is_ascii() && has_letter(cell) && has_any(cell, MONTHS) && words(cell).all(is_part)
    };
    cell.len() > 4
        && !is_written_as_money(cell)
        && (cell.trim_start_matches('-').matches(['-', '/']).count() >= 2 || is_dotted() || is_spelled())
}

pub(super) fn is_year(word: &str) -> bool {
    word.len() == 4 && word.parse().is_ok_and(|year: u16| (1900..2100).contains(&year))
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
