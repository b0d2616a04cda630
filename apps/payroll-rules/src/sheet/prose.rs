//! What is found in a sentence by its shape, in any language. The lists here can only spare a clerk a question.

use super::{
    amount::Notation,
    table::clipped,
    words::{has_any, is_among, is_year, words},
};
use crate::{Cents, dates::is_month};

/// Below this, a number is a level, a count or a rank far more often than it is money.
const LEAST_AMOUNT: Cents = Cents(2_000);
/// A number after one of these is a name.
const NUMBERED: &str = "no nr number id code ref ticket invoice order project room suite floor store shop branch site \
    unit team level grade band building bldg route box form run batch page of week wk version ext extension dept \
    department center centre account employee employees workers headcount count zip tel phone fax office studio";
/// A number before one of these counts something else than dollars.
const COUNTED: &str = "year years yr yrs percent employees workers people staff records rows lines k street st road rd \
    avenue ave lane ln drive dr boulevard blvd way";
const LEGAL_FORMS: &str = "llc llp inc ltd limited corp corporation co company plc gmbh ag sa sarl bv pty";
/// What a title is about, as opposed to whose it is.
pub(crate) const SUBJECTS: &str = "salary salaries wage wages pay payroll payment payments bonus bonuses commission \
    commissions compensation remuneration earnings rate rates amount amounts figures list report hires terms";

/// Whether a number stands among the words that may be dollars, and is none of `known`. `header` is above the text.
pub(super) fn has_stray_number(text: &str, header: &str, is_known: impl Fn(Cents) -> bool) -> bool {
    // Some scripts have no spaces.
    let parts = Vec::from_iter(clipped(text, 300).split(|it: char| it.is_whitespace() || it >= '\u{2e80}'));
    let word = |index: usize| parts.get(index).and_then(|it| words(it).next()).unwrap_or_default();
    parts.iter().enumerate().any(|(index, part)| {
        let number =
            part.trim_start_matches(['(', '+', '-', '~']).trim_end_matches([')', '.', ',', ';', '!', '-']);
        let cents = match number.strip_suffix(['k', 'K']).filter(|&it| it != "401") {
            Some(thousands) => Notation::Point.cents(thousands).map(|it| Cents(it.0.saturating_mul(1_000))),
            None => Notation::Point.cents(number).or_else(|| Notation::Comma.cents(number)),
        };
        let Some(cents) = cents.filter(|&it| it >= LEAST_AMOUNT && !is_known(it)) else { return false };
        let (before, after) = (word(index.wrapping_sub(1)), word(index + 1));
        let is_day = cents.0 <= 3_100 && (is_month(before) || is_month(after));
        // As in `NY 10001`.
        let follows_code = before.len() == 2 && before.bytes().all(|it| it.is_ascii_uppercase());
        let is_named = is_among(before, NUMBERED) && (before != "of" || cents.0 < 10_000);
        let is_counted =
            is_among(after, COUNTED) || (is_capitalized(after) && is_among(word(index + 2), COUNTED));
        let repeats_header = words(header).any(|it| it.eq_ignore_ascii_case(before));
        !(is_day || follows_code || is_named || is_counted || repeats_header || number.starts_with('0'))
            && (!is_year(number) || number == "2000")
    })
}

/// A title without the names of firms and people in it, such as `The Daily Planet` or `by SAR`.
pub(super) fn without_names(title: &str) -> String {
    let parts = Vec::from_iter(title.split_whitespace());
    let is_of_name = |part: &&str| is_capitalized(part) && !has_any(part, SUBJECTS);
    let runs = parts.chunk_by(|one, next| is_of_name(one) && is_of_name(next) && !has_any(one, LEGAL_FORMS));
    let (mut kept, mut before) = (Vec::new(), "");
    let mut runs = runs.peekable();
    while let Some(run) = runs.next() {
        let leads_to_subject = runs.peek().is_some_and(|next| has_any(next[0], SUBJECTS));
        let is_name = has_any(run[run.len() - 1], LEGAL_FORMS)
            || (run[0].eq_ignore_ascii_case("the") && run.len() > 2 && !leads_to_subject)
            || (has_any(before, "by initials signed") && run.len() == 1);
        if !is_name {
            kept.extend_from_slice(run);
        }
        before = run[run.len() - 1];
    }
    kept.join(" ")
}

fn is_capitalized(word: &str) -> bool {
    word.starts_with(|it: char| it.is_uppercase() || it.is_ascii_digit() || it == '&')
}
