//! A cell is judged by the others in its column, so a word need not be known to be noticed.
//!
//! A column in which one line says `USD`, `Monthly` or `yes` answers that question for every line. Whatever else it
//! holds is then another answer.

use super::{
    Problem,
    table::{clipped, quoted},
};

/// What one cell is, beside its peers.
#[derive(Clone, Copy)]
pub(super) enum Answer {
    /// It confirms how its line is read.
    Agrees,
    /// Three capitals that are a currency, or somebody's initials.
    Code,
    Unknown,
}

/// The first cell of each sort in a column, with its line.
#[derive(Default)]
pub(super) struct Peers {
    agreeing: Option<String>,
    code: Option<(u64, String)>,
    unknown: Option<(u64, String)>,
    has_initials: bool,
    names_people: bool,
    first: Option<(u64, String)>,
    /// How many lines have the first one's text.
    alike: usize,
}

impl Peers {
    pub fn new(names_people: bool) -> Self {
        Self { has_initials: names_people, names_people, ..Self::default() }
    }

    pub fn see(&mut self, line: u64, text: &str, answer: Answer) {
        match answer {
            Answer::Agrees => _ = self.agreeing.get_or_insert_with(|| quoted(text)),
            Answer::Code => _ = self.code.get_or_insert_with(|| (line, quoted(text))),
            Answer::Unknown if !text.contains(char::is_alphabetic) => {}
            Answer::Unknown => {
                self.has_initials |= text.len() <= 4 && text.bytes().all(|it| it.is_ascii_uppercase());
                self.unknown.get_or_insert_with(|| (line, quoted(text)));
            }
        }
    }

    pub fn compare(&mut self, line: u64, text: &str) {
        let (_, first) = self.first.get_or_insert_with(|| (line, clipped(text, 60).into()));
        self.alike += usize::from(first == text);
    }

    /// What all of several lines say is said of the file, like a title.
    pub fn title(&self, lines: usize) -> Option<(u64, String)> {
        self.first.clone().filter(|_| lines > 1 && self.alike == lines)
    }

    pub fn doubt(&self, header: &str) -> Option<Problem> {
        let header = quoted(header);
        if let (Some((line, code)), false) = (&self.code, self.has_initials && self.agreeing.is_none()) {
            let reason = format!("{code} under {header} changes nothing: the amounts count as dollars");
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
