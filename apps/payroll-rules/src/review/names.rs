//! Holding a file's names against its addresses. They part when a clerk sorts or pastes only some of the columns.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use alloy_primitives::Address;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::Line;
use crate::sheet::{About, Row, quoted};

/// What a firm calls each of its workers, past ones too. A name may be empty.
pub type Names = BTreeMap<Address, String>;

/// So many bearers of each word are tried as the one whom a line means.
const BEARERS_TRIED: usize = 30;

/// `LEE, Zoë` has the same as `Zoe Lee`.
pub(super) type Words = BTreeSet<String>;

/// How a line's name goes with its address, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    Same,
    /// Such as with a middle name, a nickname or a new surname.
    Alike,
    Unlike,
    /// It is more like another worker's name.
    Anothers,
}

pub(super) struct Directory<'a> {
    names: &'a Names,
    known: BTreeMap<Words, &'a str>,
    bearers: HashMap<String, Vec<&'a str>>,
}

impl<'a> Directory<'a> {
    pub fn new(names: &'a Names) -> Self {
        let (mut known, mut bearers) = (BTreeMap::new(), HashMap::<_, Vec<_>>::new());
        for name in names.values() {
            let words = words(name);
            words.iter().for_each(|word| bearers.entry(word.clone()).or_default().push(name.as_str()));
            known.insert(words, name.as_str());
        }
        Self { names, known, bearers }
    }

    pub fn has(&self, name: &str) -> bool {
        is_name(name) && self.known.contains_key(&words(name))
    }

    /// The lines whose names fit as `is_meant` picks. A worker whom the firm has no name for goes by its first line.
    pub fn lines<'l>(
        &self,
        lines: impl Iterator<Item = &'l Row<About>>,
        is_meant: impl Fn(Fit) -> bool,
    ) -> Vec<Line> {
        let mut firsts = HashMap::new();
        let judge = |&Row { line, worker, ref value }: &'l Row<About>| {
            let own = self.names.get(&worker).map(String::as_str).filter(|it| !it.is_empty());
            let given = value.names.iter().map(String::as_str).filter(|it| is_name(it));
            if own.is_none()
                && let Some(name) = given.clone().find(|it| self.has(it))
            {
                let remark = format!("has no name, but is called {} there", quoted(name));
                return is_meant(Fit::Anothers).then_some(Line { line, worker, remark });
            }
            let own = own.or_else(|| Some(*firsts.entry(worker).or_insert(given.clone().next()?)))?;
            let fits: Vec<_> = given.map(|it| (self.fit(it, own), it)).collect();
            // A second column may hold something else than names, but hardly a colleague's name.
            let &(fit, name) = fits.iter().find(|it| it.0 == Fit::Anothers).or(fits.iter().min())?;
            let remark = || {
                format!(
                    "is {}, but is called {} there",
                    quoted(own),
                    quoted(self.known.get(&words(name)).copied().unwrap_or(name))
                )
            };
            is_meant(fit).then(|| Line { line, worker, remark: remark() })
        };
        lines.filter_map(judge).collect()
    }

    fn fit(&self, given: &str, own: &str) -> Fit {
        if given == own {
            return Fit::Same;
        }
        // Such as `Ann Oak (do not pay)`.
        let has_remark = given.contains(['(', '[', '*']) || given.contains(" - ");
        let (given, own) = (words(given), words(own));
        let score = likeness(&given, &own);
        let bearers = given.iter().filter_map(|word| self.bearers.get(word));
        let mut others = bearers.flat_map(|names| names.iter().take(BEARERS_TRIED));
        match () {
            _ if given == own => Fit::Same,
            _ if self.known.contains_key(&given) => Fit::Anothers,
            _ if given.is_subset(&own) => Fit::Alike,
            _ if others.any(|other| likeness(&given, &words(other)) > score) => Fit::Anothers,
            _ if has_remark || given.difference(&own).count() > 2 => Fit::Unlike,
            _ if score >= 2 => Fit::Alike,
            _ => Fit::Unlike,
        }
    }
}

/// A staff number such as `E1024` is none.
fn is_name(text: &str) -> bool {
    text.contains(char::is_alphabetic)
        && (text.contains(' ') || !text.contains(|it: char| it.is_ascii_digit()))
}

pub(super) fn words(name: &str) -> Words {
    let letters: String = name.nfkd().filter(|&it| !is_combining_mark(it) && !"'’".contains(it)).collect();
    letters
        .split(|it: char| !it.is_alphanumeric())
        .filter(|it| !it.is_empty())
        .take(12)
        .map(str::to_lowercase)
        .collect()
}

/// Three for each word in common, two for one that is shortened, and one for an initial.
pub(super) fn likeness(given: &Words, other: &Words) -> usize {
    let score = |one: &String, other: &String| match one.len().min(other.len()) {
        _ if one == other => 3,
        _ if !(one.starts_with(other) || other.starts_with(one)) => 0,
        ..3 => 1,
        _ => 2,
    };
    other.iter().filter_map(|word| given.iter().map(|it| score(word, it)).max()).sum()
}
