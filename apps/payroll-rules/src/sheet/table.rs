//! A file as rows of cells, whatever its format.

/// Empty ones count too. With the two below, which are a spreadsheet's own, this bounds a file's memory and time.
pub(super) const MAX_CELLS: usize = 5_000_000;
pub(super) const MAX_ROWS: usize = 1 << 20;
pub(super) const MAX_COLUMNS: usize = 1 << 14;

/// What a spreadsheet shows for a formula that failed. It saves them so in text too.
const ERRORS: [&str; 10] =
    ["#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!", "#SPILL!", "#CALC!", "#ERROR!"];

pub(super) struct Table {
    /// All that are not blank.
    pub records: Vec<Record>,
    pub header: usize,
    /// A workbook has none.
    pub separator: Option<char>,
    /// The name of a workbook's sheet.
    pub tab: Option<String>,
    pub asides: Vec<Aside>,
}

/// One sheet of a workbook.
pub(super) struct Tab {
    pub name: String,
    pub records: Vec<Record>,
    pub asides: Vec<Aside>,
}

/// Words of a workbook that are in no cell of the table.
pub(super) struct Aside {
    pub line: u64,
    pub text: String,
    pub stands: Stands,
}

impl Aside {
    /// Names it in a message.
    pub fn place(&self) -> String {
        match self.stands {
            Stands::InComment => format!("the comment {:?}", self.text),
            Stands::InBox => format!("the text box {:?}", self.text),
            Stands::InMargin => format!("{} in the margin of its pages", quoted(&self.text)),
            Stands::OnOtherSheet => format!("the other sheet {}", quoted(&self.text)),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stands {
    InComment,
    InBox,
    InMargin,
    /// Of a sheet that lists no worker, such as a cover.
    OnOtherSheet,
}

impl Table {
    /// The rows above the header, the header, and the rows below it.
    pub fn parts(&self) -> (&[Record], &Record, &[Record]) {
        (&self.records[..self.header], &self.records[self.header], &self.records[self.header + 1..])
    }
}

/// One row of a file.
pub(super) struct Record {
    /// The line on which it begins, or its row in a workbook.
    pub line: u64,
    /// Or why they cannot be told apart.
    pub cells: Result<Vec<Cell>, &'static str>,
    /// By hand, by a filter, or in a group that is folded up.
    pub is_hidden: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Cell {
    /// What it shows, without the quotation marks and spaces around it.
    pub text: Box<str>,
    pub held: Held,
    pub flaw: Option<Flaw>,
    /// A conditional format may strike it through, or show another number.
    pub may_look_otherwise: bool,
    /// Its format has the `$` of another country.
    pub has_other_dollar: bool,
    /// Whether the text touches a comma before it, and so may be the end of a number that was cut there.
    pub follows_comma: bool,
    pub precedes_comma: bool,
    /// A comma and a space stand before it, as within a sentence.
    pub follows_space: bool,
}

/// What is behind a cell's text. Only a workbook has anything else than the text.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Held {
    #[default]
    Text,
    Number(f64),
    Time,
}

/// Why a cell's text cannot be taken at its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flaw {
    Uncalculated,
    Failed,
    UnknownFormat,
    /// Another cell is merged over it.
    Covered,
    Struck,
    /// Its format or its colour shows nothing.
    Invisible,
    InHiddenColumn,
}

impl Flaw {
    /// Completes a sentence that begins with the name of a field.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Uncalculated => "is a formula that was never calculated. Open the workbook and save it",
            Self::Failed => "is the error of a formula",
            Self::UnknownFormat => "has a number format that cannot be read. Give it a plain one",
            Self::Covered => "is merged with another cell. Unmerge them, and give each its own value",
            Self::Struck => "is struck through. Delete what is not meant, or take the stroke off",
            Self::Invisible => "is hidden by the format or the colour of its cell. Show it, or delete it",
            Self::InHiddenColumn => "is in a hidden column. Show the column, or delete it",
        }
    }
}

impl Cell {
    pub fn showing(text: &str) -> Self {
        let has_failed = text.starts_with('#') && ERRORS.contains(&text);
        Self { text: text.into(), flaw: has_failed.then_some(Flaw::Failed), ..Self::default() }
    }

    /// Whether its text is more than a stand-in for a formula's result.
    pub fn has_value(&self) -> bool {
        !matches!(self.flaw, Some(Flaw::Uncalculated | Flaw::Failed))
    }
}

impl Record {
    /// None, if the cells cannot be told apart.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().flatten().map(|cell| &*cell.text)
    }

    /// In text, a cell of several lines takes as many of the file.
    pub fn last_line(&self, is_text: bool) -> u64 {
        let breaks = self.texts().filter(|_| is_text).map(|text| text.matches('\n').count() as u64);
        self.line + breaks.sum::<u64>()
    }

    pub fn width(&self) -> usize {
        self.cells.as_ref().map_or(0, Vec::len)
    }

    pub fn cell(&self, column: usize) -> Option<&Cell> {
        self.cells.as_ref().ok()?.get(column)
    }

    pub fn text(&self, column: usize) -> &str {
        self.cell(column).map_or("", |cell| &cell.text)
    }

    /// The column and the text of each cell that shows something.
    pub fn filled(&self) -> impl Iterator<Item = (usize, &str)> {
        self.texts().enumerate().filter(|(_, text)| !text.is_empty())
    }

    /// All that it shows, as one text.
    pub fn sentence(&self, between: &str) -> String {
        Vec::from_iter(self.filled().take(20).map(|(_, text)| clipped(text, 300))).join(between)
    }

    pub fn is_blank(&self) -> bool {
        self.cells.is_ok() && self.filled().next().is_none()
    }

    /// Whether a cell is or holds an address, even a mistyped one.
    pub fn has_address(&self) -> bool {
        self.texts().any(|text| begins_as_address(text) || holds_address(text))
    }
}

pub(super) fn begins_as_address(text: &str) -> bool {
    text.starts_with("0x") || text.starts_with("0X")
}

/// `10x growth` holds none.
fn holds_address(text: &str) -> bool {
    let is_start =
        |it: &[u8]| matches!(it, [b'0', b'x' | b'X', rest @ ..] if rest.iter().all(u8::is_ascii_hexdigit));
    text.as_bytes().windows(10).any(is_start)
}

/// An editor may show any of these as the end of a line.
pub(super) fn is_control(letter: char) -> bool {
    (letter.is_control() && !matches!(letter, '\t' | '\n' | '\r'))
        || matches!(letter, '\u{2028}' | '\u{2029}')
}

/// The first `letters` of a text.
pub(super) fn clipped(text: &str, letters: usize) -> &str {
    if text.len() <= letters {
        return text;
    }
    text.char_indices().nth(letters).map_or(text, |(end, _)| &text[..end])
}

/// A cell in quotation marks for a message, cut short if it is long.
pub(crate) fn quoted(text: &str) -> String {
    match clipped(text, 60) {
        start if start.len() < text.len() => format!("{start:?}…"),
        _ => format!("{text:?}"),
    }
}
