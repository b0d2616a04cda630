//! A cell is judged by the others in its column, so a word need not be known to be noticed.
//!
//! A column in which one line says `USD`, `Monthly` or `yes` answers that question for every line. Whatever else it
//! holds is then another answer. A column that only some lines fill in singles those out.

use super::{
    Problem,
    table::{clipped, quoted},
};

/// So many different texts of a column are shown.
const LABELS_SHOWN: usize = 8;
const REMARKS_SHOWN: usize = 200;
/// A column of nothing but one such pair gives each amount its sign.
const SIGNS: [(&str, &str); 2] = [("+", "-"), ("cr", "dr")];

/// What one cell is, beside its peers.
#[derive(Clone, Copy)]
pub(super) enum Answer {
    /// It confirms how its line is read.
    Agrees,
    /// A currency, or somebody's initials. One that is not sure may be any word, such as `Real`.
    Unit {
        is_sure: bool,
    },
    Unknown,
}

/// The first cell of each sort in a column, with its line.
#[derive(Default)]
pub(super) struct Peers {
    agreeing: Option<String>,
    unit: Option<(u64, String)>,
    has_sure_unit: bool,
    unknown: Option<(u64, String)>,
    has_initials: bool,
    names_people: bool,
    samples: Vec<(u64, String)>,
    most_samples: usize,
    has_more: bool,
    filled: usize,
}

impl Peers {
    pub fn new(names_people: bool, has_remarks: bool) -> Self {
        let most_samples = if has_remarks { REMARKS_SHOWN } else { LABELS_SHOWN };
        Self { has_initials: names_people, names_people, most_samples, ..Self::default() }
    }

    pub fn see(&mut self, line: u64, text: &str, answer: Answer) {
        match answer {
            Answer::Agrees => _ = self.agreeing.get_or_insert_with(|| quoted(text)),
            Answer::Unit { is_sure } => {
                self.has_sure_unit |= is_sure;
                self.unit.get_or_insert_with(|| (line, quoted(text)));
            }
            Answer::Unknown if !text.contains(char::is_alphabetic) => {}
            Answer::Unknown => {
                self.has_initials |= text.len() <= 4 && text.bytes().all(|it| it.is_ascii_uppercase());
                self.unknown.get_or_insert_with(|| (line, quoted(text)));
            }
        }
    }

    pub fn compare(&mut self, line: u64, text: &str) {
        self.filled += 1;
        if self.has_more || self.samples.iter().any(|(_, it)| it == clipped(text, 80)) {
            return;
        }
        self.has_more = self.samples.len() == self.most_samples;
        self.samples.extend((!self.has_more).then(|| (line, clipped(text, 80).into())));
    }

    /// A cell that another is merged over says the same as that.
    pub fn count_covered(&mut self) {
        self.filled += 1;
    }

    pub fn samples(&self) -> impl Iterator<Item = &(u64, String)> {
        self.samples.iter()
    }

    pub fn is_sparse(&self, lines: usize) -> bool {
        self.filled < lines
    }

    /// What all of several lines say is said of the file, like a title.
    pub fn title(&self, lines: usize) -> Option<(u64, String)> {
        self.samples.first().filter(|_| lines > 1 && self.samples.len() == 1 && self.filled == lines).cloned()
    }

    /// What the column says, for a clerk to read.
    pub fn digest(&self, header: &str) -> Option<Problem> {
        let texts = Vec::from_iter(self.samples.iter().map(|(_, text)| quoted(text))).join(", ");
        let reason =
            format!("{} has {texts}{}", quoted(header), if self.has_more { " and more" } else { "" });
        Some(Problem { line: self.samples.first()?.0, reason })
    }

    pub fn doubt(&self, header: &str) -> Option<Problem> {
        let header = quoted(header);
        let with = |sign: &str| self.samples.iter().find(|(_, it)| it.eq_ignore_ascii_case(sign));
        if let Some((_, (line, minus))) = SIGNS
            .iter()
            .find_map(|(plus, minus)| with(plus).zip(with(minus)))
            .filter(|_| self.samples.len() == 2)
        {
            let reason = format!("{} under {header} changes nothing: every amount is paid", quoted(minus));
            return Some(Problem { line: *line, reason });
        }
        let is_among_words = self.has_initials || (self.unknown.is_some() && !self.has_sure_unit);
        if let (Some((line, unit)), false) = (&self.unit, is_among_words && self.agreeing.is_none()) {
            let reason = format!("{unit} under {header} changes nothing: the amounts count as dollars");
            return Some(Problem { line: *line, reason });
        }
        let ((line, odd), usual) =
            self.unknown.as_ref().zip(self.agreeing.as_ref()).filter(|_| !self.names_people)?;
        Some(Problem {
            line: *line,
            reason: format!("{odd} under {header} changes nothing: every line counts as if it had {usual}"),
        })
    }
}
