//! Whether words that nothing is paid from can be passed over. That depends on where they stand.
//!
//! A status has few meanings, so it is doubted unless it is understood. Notes, titles and labels are mostly reasons and
//! names, which no reader can know, so they are doubted by their grammar. The review shows the rest.

use super::{
    vocabulary::{Sense, Word, clauses, parse, sense},
    words::{has_digit, has_letter, is_among, words},
};

/// A clause with one of these says what the file lacks, and not what is to be left out of it.
const OF_ITS_SCOPE: &str = "excludes excluding without include included includes";

/// A harmless one names a reason, such as `Q4 referral`. Any other orders, asks, denies, restricts or reports a state:
/// `Pay half only`, `Forfeited`.
pub(super) fn is_harmless_remark(text: &str) -> bool {
    let all = parse(text);
    let is_order = matches!(&all[..], [verb, next, ..] if (is_among(verb.text, "pay send to non") && !next.is(Sense::Plain) && next.gap != "-") || (is_among(next.text, "this out") && !verb.is(Sense::Plain)));
    let is_state = all
        .last()
        .is_some_and(|it| it.sense.is_none() && is_participle(it.text) && (all.len() == 1 || !it.is_name));
    let asks = |clause: &[Word]| {
        let is_thanks =
            is_among(clause[0].text, "thanks thank") && !clause.iter().any(|it| it.is(Sense::Subject));
        !is_thanks && clause.iter().any(|it| matches!(it.sense, Some(Sense::Hedge | Sense::Against)))
    };
    // One unknown word may be any reason. A sentence in English has a small word that is known.
    let is_opaque =
        all.len() > 1 && all.iter().all(|it| !(it.is_known() || it.is_name || has_digit(it.text)));
    let is_leaving =
        all.windows(2).any(|it| is_among(it[0].text, "last final") && is_among(it[1].text, "day"));
    !(is_opaque
        || is_leaving
        || is_order
        || is_state
        || text.contains(['?', '？'])
        || clauses(&all).any(asks)
        || is_foreign(&all))
}

/// Such as `Active` or `Full-time`.
pub(super) fn is_harmless_status(text: &str) -> bool {
    is_among(text, "wallet") || (is_harmless_remark(text) && parse(text).iter().all(Word::is_known))
}

fn is_participle(word: &str) -> bool {
    word.len() > 5 && (word.ends_with("ed") || word.ends_with("ED"))
}

/// Such as `Suspended`, and neither `Not enrolled` nor `Draft beer`. A bare `No` means what its header asks.
pub(super) fn is_label_against(text: &str) -> bool {
    let mut is_against = false;
    for word in words(text) {
        match sense(word) {
            None if is_among(word, "deduction debit") => is_against = true,
            None | Some(Sense::Plain) => return false,
            Some(sense) => {
                is_against |= sense == Sense::Against && !is_among(text, "no nein nee never half pending")
            }
        }
    }
    is_against
}

/// Such as `DRAFT` or `Rows in red are excluded`, and not `Draft House Cinema`.
pub(super) fn is_title_against(title: &str) -> bool {
    clauses(&parse(title)).any(|clause| {
        let is_of_pay =
            clause.iter().any(|it| it.is(Sense::Subject) || is_among(it.text, "row rows line lines"));
        clause.iter().any(|it| it.is(Sense::Against) || (clause.len() == 1 && is_among(it.text, "paid")))
            && (is_of_pay || clause.iter().all(|it| it.sense.is_some() || has_digit(it.text)))
            && !clause.iter().any(|it| is_among(it.text, OF_ITS_SCOPE))
    })
}

pub(super) fn is_foreign_title(title: &str) -> bool {
    is_foreign(&parse(title)) && !["会社", "公司", "회사"].iter().any(|it| title.contains(it))
}

/// Whether it is more than a name, and has letters that English lacks, and no word of it is known.
fn is_foreign(all: &[Word]) -> bool {
    let all = || all.iter().filter(|it| has_letter(it.text) && !has_digit(it.text));
    all().any(|it| !it.is_name) && all().any(|it| !it.text.is_ascii()) && !all().any(Word::is_known)
}
