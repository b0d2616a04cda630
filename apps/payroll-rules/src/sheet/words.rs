//! What the words of a title, a header or a cell say about the amounts near them.

use super::{table::clipped, times::Time};

/// Codes that are also common words or names, such as ALL, count only under a header such as `Currency`.
const CURRENCIES: &str = "aed ars aud bdt bgn brl btc cad chf clp cny czk dkk egp eth eur gbp ghs hkd huf idr ils \
    inr isk jpy kes krw kwd kzt lkr mxn myr ngn nok nzd php pkr pln qar rmb rsd rub sar sek sgd thb twd uah vnd zar \
    euro euros francs pesos rupees reais kronor kroner zloty rubles roubles shekels dirhams naira baht";
/// These name a unit only after `in`.
const UNITS: &str = "pounds sterling yen yuan won rand lira swiss british canadian australian mexican japanese \
    try ron cop pen cents thousands millions 000 000s";
const DOLLARS: &str = "usd us u s united states dollar dollars usdc usdt";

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

fn has_foreign_sign(text: &str) -> bool {
    let is_other_dollar = |before: &str| {
        let country = &before[before.trim_end_matches(|it: char| it.is_ascii_alphabetic()).len()..];
        is_among(country, "r c ca a au nz hk s sg mx mex nt")
    };
    (!text.is_ascii()
        && text
            .contains(|it| matches!(it, '¢'..='¥' | '฿' | '\u{20a0}'..='\u{20cf}' | '\u{ffe0}'..='\u{ffe6}')))
        || text.split_once('$').is_some_and(|(before, _)| is_other_dollar(before))
}

/// Whether a cell that gives a currency gives this one.
pub(super) fn says_dollars(text: &str) -> bool {
    has_only(text, DOLLARS) && !has_foreign_sign(text)
}

/// The same for any cell, in which `US` would be a country.
pub(super) fn names_dollars(text: &str) -> bool {
    says_dollars(text) && (text.contains('$') || has_any(text, "usd dollar dollars"))
}

/// A currency only if it is a whole cell, in capitals.
pub(super) fn is_wordlike_code(text: &str) -> bool {
    !text.contains(char::is_lowercase) && is_among(text, "bam cop crc dop gel mad pen ron try")
}

/// Such as `CHF 9,000` or `R$ 5`.
pub(super) fn has_other_currency(text: &str) -> bool {
    has_foreign_sign(text) || has_any(text, CURRENCIES)
}

/// Such as `EUR` or `All amounts in cents`, and not `CAD designer`.
pub(super) fn says_other_unit(text: &str) -> bool {
    let (mut before, mut count) = ("", 0);
    for word in words(text) {
        if before.eq_ignore_ascii_case("in")
            && word.len() > 2
            && (is_among(word, CURRENCIES) || is_among(word, UNITS))
        {
            return true;
        }
        (before, count) = (word, count + 1);
    }
    let is_code = |word: &str| word.len() > 2 && is_among(word, CURRENCIES);
    // A list to choose from has such as `CAD - Canadian Dollar`.
    let is_spelled_out =
        || is_code(before) || is_among(before, "dollar dollars pound pounds sterling franc peso rupee yen");
    (count <= 4 && words(text).next().is_some_and(is_code) && is_spelled_out())
        || is_among(text, "cents thousands")
        || has_foreign_sign(text)
}

/// In a title any mention counts, except that a firm may be called Euro Foods, and a column ETH Address.
pub(super) fn title_says_other_unit(title: &str) -> bool {
    let is_unit =
        |it| (is_among(it, CURRENCIES) && !is_among(it, "euro eth")) || is_among(it, "000s thousands cents");
    words(title).any(is_unit) || title.contains("$000") || (says_other_unit(title) && title != "ETH")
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
        _ => has_only(before, CURRENCIES) || (before.len() > 2 && has_only(before, DOLLARS)),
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
