//! A file as rows of cells, whatever its format.

/// Empty ones count too. This bounds the memory that a file can take.
pub(super) const MAX_CELLS: usize = 5_000_000;

pub(super) struct Table {
    /// All that are not blank.
    pub records: Vec<Record>,
    pub header: usize,
    /// A workbook has none.
    pub separator: Option<char>,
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
    pub cells: Result<Vec<Cell>, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Cell {
    /// Without the quotation marks and spaces around it.
    pub text: String,
    /// Whether the text touches a comma before it, and so may be the end of a number that was cut there.
    pub follows_comma: bool,
    pub precedes_comma: bool,
}

impl Record {
    /// None, if the cells cannot be told apart.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().flatten().map(|cell| cell.text.as_str())
    }

    pub fn text(&self, column: usize) -> &str {
        self.cells.as_ref().ok().and_then(|cells| cells.get(column)).map_or("", |cell| &cell.text)
    }

    pub fn filled(&self) -> usize {
        self.texts().filter(|text| !text.is_empty()).count()
    }

    pub fn is_blank(&self) -> bool {
        self.cells.is_ok() && self.filled() == 0
    }

    /// Whether a cell is an address, even a mistyped one.
    pub fn has_address(&self) -> bool {
        self.texts().any(begins_as_address)
    }
}

pub(super) fn begins_as_address(text: &str) -> bool {
    text.starts_with("0x") || text.starts_with("0X")
}

pub(super) fn may_hold_address(text: &str) -> bool {
    text.contains("0x") || text.contains("0X")
}

/// A cell in quotation marks for a message, cut short if it is long.
pub(super) fn quoted(text: &str) -> String {
    const SHOWN: usize = 60;
    match text.char_indices().nth(SHOWN) {
        Some((end, _)) => format!("{:?}…", &text[..end]),
        None => format!("{text:?}"),
    }
}
