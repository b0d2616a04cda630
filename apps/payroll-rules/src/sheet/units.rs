//! Whether a text names another currency or scale than dollars.

use std::{collections::HashSet, sync::LazyLock};

use iso_currency::Currency;

use super::{
    vocabulary::{Sense, Word, clauses, parse, sense},
    words::{has_any, has_only, is_among, words},
};

/// These count wherever they stand. The rest of ISO 4217 could be any acronym, so it counts only where a unit belongs.
const CODES: &str = "aed ars aud bdt bgn brl btc chf clp cny czk dkk egp eur gbp ghs hkd huf idr ils inr isk jpy kes krw \
    kwd kzt lkr mxn myr ngn nok nzd pkr pln qar rmb rsd rub sar sek sgd thb twd uah vnd zar teur keur tchf tusd kusd";
/// These count unless they are part of a name.
const UNITS: &str = "cad php euro euros francs franken pesos rupees reais kronor kroner zloty rubles roubles shekels \
    dirhams naira baht cents hundreds thousands millions lakhs 000s x100 x1000 percent";
/// What ISO 4217 lacks of those that count only where a unit belongs.
const LONE_UNITS: &str = "sterling renminbi yuan won crowns tausend milliers dong eth tl rs rm k % 000 円 元 원 руб 千円 万円 万元 人民币 points shares";
/// What else amounts are said to be in.
const NO_UNITS: &str =
    "arrears column row cell cells bold italics brackets parentheses blue green yellow red grey gray";
const DOLLARS: &str = "usd us u s united states dollar dollars usdc usdt";
/// What announces a currency.
pub(super) const CURRENCY: &str = "currency ccy curr cur währung devise moneda moeda valuta waluta";

/// In small letters, each currency's last word, such as `forint`, and its last two, such as `canadian dollar`.
static NAMES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let ends = |currency: Currency| {
        let name = currency.name().to_lowercase();
        let all = Vec::from_iter(words(&name));
        [1, 2].map(|count| all[all.len().saturating_sub(count)..].join(" "))
    };
    currencies().flat_map(ends).filter(|it| !is_among(it, "dollar gold")).collect()
});

/// Such as `kr` and `zł`. One in capitals could be anybody's initials.
static SYMBOLS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let symbols = currencies().map(|it| it.symbol().symbol.trim_end_matches('.').to_owned());
    symbols.filter(|it| !it.bytes().all(|byte| byte.is_ascii_uppercase())).collect()
});

fn currencies() -> impl Iterator<Item = Currency> {
    (0..1000)
        .filter_map(Currency::from_numeric)
        .filter(|it| *it != Currency::USD && !it.is_fund() && !it.is_special())
}

fn is_name(text: &str) -> bool {
    let text = text.to_lowercase();
    NAMES.contains(text.strip_suffix('s').unwrap_or(&text))
}

pub(super) fn is_sure_code(word: &str) -> bool {
    is_among(word, CODES)
}

/// Whether all of it is a unit, or else a word that looks like one, such as `Real` or `MAD`.
pub(super) fn is_unit(text: &str) -> bool {
    let text = text.trim_end_matches('.');
    let is_of_iso = || Currency::from_code(text).is_some() || SYMBOLS.contains(text) || is_name(text);
    [CODES, UNITS, LONE_UNITS].iter().any(|list| is_among(text, list))
        || (is_of_iso() && sense(text).is_none())
}

/// Such as `€`, `C$` or `$K`.
fn has_foreign_sign(text: &str) -> bool {
    let is_other_dollar = |(before, after): (&str, &str)| {
        let country = &before[before.trim_end_matches(|it: char| it.is_ascii_alphabetic()).len()..];
        let scale = after.split(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
        ((1..=3).contains(&country.len()) && !is_among(country, "us usd pay net"))
            || is_among(scale, "k m mm 000")
    };
    (!text.is_ascii()
        && text
            .contains(|it| matches!(it, '¢'..='¥' | '฿' | '\u{20a0}'..='\u{20cf}' | '\u{ffe0}'..='\u{ffe6}')))
        || text.split_once('$').is_some_and(is_other_dollar)
}

/// Such as `Korean won`, or dollars of any unknown kind, such as `NZ dollars` and `dollars canadiens`.
fn has_full_name(text: &str) -> bool {
    let is_other = |dollars, kind| {
        is_among(dollars, "dollars dólares") && sense(kind).is_none() && !is_among(kind, "american whole")
    };
    let nexts = words(text).skip(1).chain(text.trim_end_matches(')').ends_with('$').then_some("dollar"));
    words(text).zip(nexts).any(|(one, next)| {
        let next = if is_among(next, "funds currency") { "dollar" } else { next };
        is_other(next, one)
            || is_other(one, next)
            || (one.len() > 2 && next.len() > 2 && is_name(&format!("{one} {next}")))
    })
}

/// Whether a cell that gives a currency gives this one.
pub(super) fn says_dollars(text: &str) -> bool {
    has_only(text, DOLLARS) && !has_foreign_sign(text)
}

/// The same for any cell, in which `US` would be a country.
pub(super) fn names_dollars(text: &str) -> bool {
    says_dollars(text) && (text.contains('$') || has_any(text, "usd dollar dollars"))
}

/// Such as `CHF 9,000` or `R$ 5`.
pub(super) fn has_other_currency(text: &str) -> bool {
    has_foreign_sign(text) || words(text).any(is_common_unit)
}

fn is_common_unit(word: &str) -> bool {
    is_sure_code(word) || is_among(word, UNITS) || is_among(word, "eth")
}

/// Whether it is nothing but the currency of a number after it.
pub(super) fn is_any_currency(text: &str) -> bool {
    words(text).all(is_common_unit) || (text.len() > 2 && has_only(text, DOLLARS))
}

/// Such as `EUR - Euro` or `to be paid in yen`, and not `CAD designer`.
pub(super) fn says_other_unit(text: &str) -> bool {
    let mut pairs = words(text).zip(words(text).skip(1));
    let is_choice = || text.split_once(" - ").is_some_and(|(code, name)| is_unit(code) && is_unit(name));
    pairs.any(|(one, next)| one.eq_ignore_ascii_case("in") && is_unit(next))
        || has_foreign_sign(text)
        || has_full_name(text)
        || is_choice()
}

fn is_capitalized(word: &str) -> bool {
    word.starts_with(char::is_uppercase)
        && word.len() > 2
        && word.is_ascii()
        && word.ends_with(char::is_lowercase)
}

/// Where a unit belongs, as after `Amounts in`, any word counts that is not known to be something else.
pub(super) fn title_says_other_unit(title: &str) -> bool {
    let title = &title.replace("dollars and cents", "dollars");
    let all = parse(title);
    let is_in_place_of_unit = |index: usize| {
        let (before, word) = (all[index - 1].text, &all[index]);
        let follows_subject = || {
            let is_of_amounts = |it: &Word| {
                (it.is(Sense::Subject) || is_among(it.text, "paid"))
                    && !is_among(it.text, "payroll report list")
            };
            all[..index].iter().rev().take(4).any(is_of_amounts) && !is_among(word.text, NO_UNITS)
        };
        (is_among(before, CURRENCY)
            && !word.is_known()
            && !says_dollars(word.text)
            && !word.gap.contains('$')
            && !is_among(word.text, "code"))
            || (is_among(before, "in en em")
                && !word.is_known()
                && !says_dollars(word.text)
                && follows_subject())
            || (index + 1 == all.len()
                && word.text.len() > 1
                && !word.is_name
                && is_unit(word.text)
                && (!is_capitalized(word.text) || is_unit(before) || all[index - 1].is(Sense::Subject)))
    };
    let is_lone_unit = |clause: &[Word]| matches!(clause, [it] if !it.is_name && it.text.len() > 1 && is_unit(it.text) && it.text != "ETH");
    let has_bare_percent =
        title.split_once('%').is_some_and(|(it, _)| !it.trim_end().ends_with(|it: char| it.is_ascii_digit()));
    all.iter().any(|it| !it.is_name && is_common_unit(it.text) && it.text != "ETH")
        || (1..all.len()).any(is_in_place_of_unit)
        || clauses(&all).any(is_lone_unit)
        || has_bare_percent
        || says_other_unit(title)
}
