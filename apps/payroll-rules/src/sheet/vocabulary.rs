//! The words of a text, each with what it does to the amounts near it, and whether it is part of a name.

use std::{collections::HashMap, sync::LazyLock};

use super::{
    Time,
    table::clipped,
    units::{is_sure_code, is_unit},
    words::{has_digit, has_letter, is_among, words},
};
use crate::dates::is_month;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sense {
    /// It names the money, such as `bonus`.
    Subject,
    /// It says nothing by itself, such as `the`.
    Neutral,
    /// It shows that its text is about a person or a reason, such as `referral`.
    Plain,
    /// Beside one worker it asks for something, such as `only`. A title may well have it.
    Hedge,
    /// Such as `not` or `draft`.
    Against,
}

static SENSES: LazyLock<HashMap<&str, Sense>> = LazyLock::new(|| {
    let all = [Sense::Subject, Sense::Neutral, Sense::Plain, Sense::Hedge, Sense::Against];
    let section = |text: &'static str| {
        let (name, words) = text.split_once(']')?;
        let sense = all.into_iter().find(|it| format!("{it:?}") == name)?;
        Some(words.split_whitespace().map(move |word| (word, sense)))
    };
    include_str!("vocabulary.txt").split('[').filter_map(section).flatten().collect()
});

pub(super) fn sense(word: &str) -> Option<Sense> {
    if !has_letter(word) {
        return Some(Sense::Neutral);
    }
    let word = word.to_lowercase();
    let stems = ["s", "d", "es", "ed"].into_iter().filter_map(|it| word.strip_suffix(it));
    [&*word].into_iter().chain(stems.filter(|it| it.len() > 3)).find_map(|it| SENSES.get(it).copied())
}

pub(super) fn has_sense(text: &str, wanted: Sense) -> bool {
    words(text).any(|it| sense(it) == Some(wanted))
}

pub(crate) fn is_subject(word: &str) -> bool {
    sense(word) == Some(Sense::Subject)
}

pub(super) struct Word<'a> {
    pub text: &'a str,
    pub sense: Option<Sense>,
    /// What stands between it and the word before.
    pub gap: &'a str,
    pub is_name: bool,
}

impl Word<'_> {
    pub fn is_known(&self) -> bool {
        self.sense.is_some()
            || (self.text.len() > 2 && (is_month(self.text) || Time::in_title(self.text).is_some()))
    }

    pub fn is(&self, sense: Sense) -> bool {
        self.sense == Some(sense) && !self.is_name
    }

    fn begins_clause(&self) -> bool {
        !matches!(self.gap, "-" | "'" | "’" | ".") && !matches!(self.gap.trim(), "" | "&")
    }

    fn may_be_of_name(&self) -> bool {
        self.text.starts_with(char::is_uppercase) && self.sense != Some(Sense::Subject)
    }
}

/// A name is a run of words with capitals that ends in an unknown one, such as `Daily Grind Coffee`.
pub(super) fn parse(text: &str) -> Vec<Word<'_>> {
    let (mut all, mut rest) = (Vec::<Word>::new(), clipped(text, 300));
    for word in words(text) {
        let (gap, after) = rest.split_at(rest.find(char::is_alphanumeric).unwrap_or(0));
        rest = &after[word.len()..];
        let before = all.last().map_or("", |it| it.text);
        let sense = sense(word);
        // As in `No. 12`, `second half` and `bank holiday`.
        let is_idiom = || {
            (is_among(word, "no") && (rest.starts_with('.') || has_digit(clipped(rest, 3))))
                || (is_among(word, "half") && is_among(before, "first second 1st 2nd"))
                || (is_among(word, "third bank paid")
                    && words(rest).next().is_some_and(|it| is_among(it, "quarter party holiday time leave")))
        };
        let sense = if matches!(sense, Some(Sense::Hedge | Sense::Against)) && is_idiom() {
            Some(Sense::Neutral)
        } else {
            sense
        };
        let is_name = word.starts_with(char::is_uppercase) && is_among(before, "by initials signed");
        all.push(Word { text: word, sense, gap, is_name });
    }
    let mut start = 0;
    for end in 1..=all.len() {
        let next = all.get(end).filter(|it| !it.begins_clause());
        if next.is_some_and(Word::may_be_of_name) && all[end - 1].may_be_of_name() {
            continue;
        }
        // `Weekly Factory` describes the `Wages` after it, but a payroll often has its firm's name before it.
        let describes_pay = next
            .is_some_and(|it| it.is(Sense::Subject) && !(is_among(it.text, "payroll") && end - start > 2));
        let run = &mut all[std::mem::replace(&mut start, end)..end];
        let last = run.iter().rposition(|it| it.may_be_of_name() && !it.is_known() && !is_unit(it.text));
        for word in &mut run[..last.map_or(0, |it| it + 1)] {
            // Overlooking these would cost the most, and hardly a firm is called so.
            let counts = is_sure_code(word.text) || Time::in_title(word.text) == Some(Time::YEAR);
            let describes = describes_pay && (word.is_known() || (is_unit(word.text) && word.text != "Euro"));
            word.is_name |= !counts && !describes;
        }
    }
    all
}

pub(super) fn clauses<'w, 'a>(all: &'w [Word<'a>]) -> impl Iterator<Item = &'w [Word<'a>]> {
    all.chunk_by(|_, next| !next.begins_clause())
}

/// A text without the names of firms and people in it.
pub(crate) fn without_names(text: &str) -> String {
    let text = clipped(text, 300);
    let end = &text[text.trim_end_matches(|it: char| !it.is_alphanumeric()).len()..];
    let kept = parse(text).into_iter().flat_map(|it| [it.gap, if it.is_name { "" } else { it.text }]);
    kept.chain([end]).collect()
}
