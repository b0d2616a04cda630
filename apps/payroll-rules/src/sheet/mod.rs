//! The files that an employer hires and pays from: CSV with any usual separator, and `.xlsx`.
//!
//! A file is read whole, and every bad line is named, before anything is encrypted or sent. It gives what its
//! author sees in it, or is refused. Columns are found by the header, so a file may have others, such as names,
//! which never leave this machine. Text and workbooks become one kind of table, and each of its cells is used, or
//! is harmless, or is named. `vectors/sheets.json` has examples.

mod amount;
mod answers;
mod cuts;
mod export;
mod field;
mod header;
mod kinds;
mod peers;
mod prose;
mod remarks;
mod role;
mod rows;
mod statements;
mod table;
mod text;
mod times;
mod totals;
mod units;
mod unused;
mod used;
mod vocabulary;
mod words;
mod workbook;

use std::{collections::BTreeMap, fmt};

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use self::{
    amount::Notation,
    field::Form,
    header::Header,
    table::{Aside, MAX_CELLS, MAX_ROWS, Record, Stands, Tab, Table},
};
pub use self::{
    export::guarded,
    field::Field,
    kinds::{Amounts, Items, NewTerms, Newcomer, Pay, Terms},
    unused::Column,
};
pub(crate) use self::{
    role::Dated,
    table::quoted,
    times::Time,
    vocabulary::{is_subject, without_names},
    words::{has_any, has_digit},
};
use crate::{Cents, Hex, Period};

/// The largest file that is read.
pub const MAX_BYTES: usize = 32 << 20;
/// So many sheets without workers are searched for the currency.
const MAX_COVERS: usize = 30;

/// A file that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sheet<T> {
    /// One for each worker.
    pub rows: Vec<Row<T>>,
    /// The columns from which no field was read.
    pub unused: Vec<Column>,
    /// The lines that are not blank and are no worker's, such as titles and totals.
    pub skipped: Vec<u64>,
    /// Each line that is a worker's, before any are added up.
    pub(crate) lines: Vec<Row<About>>,
    /// What the titles and the closing remarks say.
    pub(crate) remarks: Vec<(u64, String)>,
    /// Whatever suggests that the file does not mean what was read of it.
    pub(crate) doubts: Vec<Problem>,
    /// The words that nothing was made of, for a clerk to read.
    pub(crate) unread: Vec<Problem>,
    pub(crate) timing: Timing,
}

/// What a file says of times, which only its firm can show to be wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timing {
    /// The name of the workbook's sheet.
    pub tab: Option<String>,
    /// The texts that every line has in one column, each with its first line.
    pub refrains: Vec<(u64, String)>,
    pub odd_dates: Vec<OddDate>,
    /// Each line that says what time salaries are for, with where it does.
    pub claims: Vec<(u64, String, Time)>,
    /// The firm's last period, if it has had one.
    pub period: Option<Period>,
}

impl Timing {
    /// The claims that do not fit the firm. Until it has paid, it is taken to pay by the month.
    pub fn doubts(&self) -> impl Iterator<Item = Problem> {
        let usual = self.period.map_or(Time::MONTH, |it| Time(it.days()));
        let last = self.period.map(|it| format!(", and the last had {} days", it.days())).unwrap_or_default();
        self.claims.iter().filter(move |(.., time)| !time.is_like(usual)).map(move |(line, place, _)| {
            Problem {
                line: *line,
                reason: format!("{place} changes nothing: the whole salary is paid in each period{last}"),
            }
        })
    }
}

/// A date that sets its line apart from others, which have none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OddDate {
    pub line: u64,
    pub header: String,
    pub text: String,
}

/// What a line says of whom and of which days it is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct About {
    /// One for each way in which the file names its workers.
    pub names: Box<[String]>,
    /// If no header announces names, the cells of each column that may hold them.
    pub maybe_names: Box<[Box<str>]>,
    pub dates: Box<[(Dated, Box<str>)]>,
    pub has_checksum: bool,
}

impl<T> Sheet<T> {
    /// The same file, with another value for each row.
    pub fn with_values<U>(&self, values: impl IntoIterator<Item = U>) -> Sheet<U> {
        let rows = self.rows.iter().zip(values).map(|(row, value)| Row {
            line: row.line,
            worker: row.worker,
            value,
        });
        Sheet {
            rows: rows.collect(),
            unused: self.unused.clone(),
            skipped: self.skipped.clone(),
            lines: self.lines.clone(),
            remarks: self.remarks.clone(),
            doubts: self.doubts.clone(),
            unread: self.unread.clone(),
            timing: self.timing.clone(),
        }
    }

    /// The same file, in which the rows that are not `kept` count as skipped lines.
    pub fn keeping(mut self, kept: impl IntoIterator<Item = bool>) -> Self {
        let mut kept = kept.into_iter();
        self.skipped.extend(self.rows.extract_if(.., |_| kept.next() == Some(false)).map(|row| row.line));
        self.skipped.sort_unstable();
        self
    }

    /// The same file, for a firm whose last period this was. A review holds a `Weekly` in it against that.
    pub fn paid_like(mut self, period: Option<Period>) -> Self {
        self.timing.period = period;
        self
    }

    /// Whether it says what time its salaries are for.
    pub fn states_times(&self) -> bool {
        !self.timing.claims.is_empty()
    }

    /// The same file, with each row's worker under the address that it was hired at.
    pub fn under(mut self, accounts: &[Address]) -> Self {
        let pairs = self.rows.iter().map(|row| row.worker).zip(accounts.iter().copied());
        let moved: BTreeMap<_, _> = pairs.filter(|(worker, account)| worker != account).collect();
        let rows = self.rows.iter_mut().map(|row| &mut row.worker);
        for worker in rows.chain(self.lines.iter_mut().map(|line| &mut line.worker)) {
            *worker = *moved.get(worker).unwrap_or(worker);
        }
        self
    }

    /// Whether it gives salaries that are not used, which a review holds against the real ones.
    pub fn states_salaries(&self) -> bool {
        self.unused.iter().any(|column| column.is_salary)
    }

    /// Whether it gives names, which a review holds against the firm's.
    pub fn states_names(&self) -> bool {
        self.lines.iter().any(|line| !line.value.names.is_empty() || !line.value.maybe_names.is_empty())
    }
}

/// One worker's line in a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Row<T> {
    /// Its number in the file, from 1.
    pub line: u64,
    /// The worker's address.
    #[ts(as = "Hex")]
    pub worker: Address,
    /// What the line gives that worker.
    pub value: T,
}

/// Why one line of a file is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
pub struct Problem {
    /// Its number in the file, from 1.
    pub line: u64,
    /// What is wrong with it, for a clerk to read.
    pub reason: String,
}

/// All that is wrong with a file, in order of line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
pub struct SheetError(pub Vec<Problem>);

impl SheetError {
    /// Fails unless there are no `rows`, and gives each of them as a problem.
    pub fn of_all<T>(rows: &[Row<T>], reason: impl Fn(&Row<T>) -> String) -> Result<(), Self> {
        let problems: Vec<_> =
            rows.iter().map(|row| Problem { line: row.line, reason: reason(row) }).collect();
        if problems.is_empty() { Ok(()) } else { Err(Self(problems)) }
    }
}

impl fmt::Display for SheetError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("nothing was sent, because of these lines")?;
        self.0.iter().try_for_each(|Problem { line, reason }| write!(f, "\n  line {line}: {reason}"))
    }
}

impl From<Problem> for SheetError {
    fn from(problem: Problem) -> Self {
        Self(vec![problem])
    }
}

/// What its user says about a file. By default, nothing.
#[derive(Clone, Debug, Default, Deserialize, TS)]
#[serde(default)]
pub struct Layout {
    /// The header of a field's column, or its place, such as `#1`. An empty one says that there is no such column.
    pub columns: BTreeMap<Field, String>,
    /// Needed if several sheets of a workbook list workers.
    pub sheet: Option<String>,
    /// Of text that is neither UTF-8 nor has a byte order mark, such as `windows-1252`.
    pub encoding: Option<String>,
    // Off by default. Gain: reads an export that has a line for each kind of earning. Why off: a line that was
    // pasted twice would be paid twice. Turn on: for such an export. See journal/reading-files.md.
    /// A worker may have several lines, whose bonuses are added up.
    pub add_up: bool,
}

/// What there is to choose from in a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, TS)]
pub struct Outline {
    /// Those of a workbook that list workers.
    pub sheets: Vec<String>,
    /// The name of each column.
    pub header: Vec<String>,
    /// Whether it is text in another encoding than it was read in.
    pub has_lost_letters: bool,
    /// The column of each field that was found, from 0.
    pub columns: BTreeMap<Field, usize>,
}

impl Layout {
    /// As much as can be told, even of a file that is refused.
    pub fn outline(&self, file: &[u8]) -> Outline {
        let mut outline = Outline::default();
        if let Ok(table) = self.table(file, &mut outline.sheets) {
            let (_, header, body) = table.parts();
            let named = Header::new(header, self);
            let found = |field| Some((field, named.column_of(field, body)?));
            let mut texts = table.records.iter().flat_map(Record::texts);
            outline.has_lost_letters =
                table.separator.is_some() && texts.any(|it| it.contains(char::REPLACEMENT_CHARACTER));
            outline.header = header.texts().map(String::from).collect();
            outline.columns = Field::all().filter_map(found).collect();
        }
        outline
    }

    fn open(&self, file: &[u8]) -> Result<Table, Problem> {
        self.table(file, &mut Vec::new()).map_err(|reason| Problem { line: 1, reason })
    }

    fn read<T>(
        &self,
        table: &Table,
        form: Form,
        value: impl Fn(&rows::Cells) -> Result<T, String>,
    ) -> Result<Sheet<T>, SheetError> {
        let Sheet { rows: cells, unused, skipped, lines, remarks, doubts, unread, timing } =
            rows::read(table, form, self)?;
        let (mut rows, mut problems) = (Vec::new(), Vec::new());
        for Row { line, worker, value: cells } in cells {
            match value(&cells) {
                Ok(value) => rows.push(Row { line, worker, value }),
                Err(reason) => problems.push(Problem { line, reason }),
            }
        }
        if !problems.is_empty() {
            return Err(SheetError(problems));
        }
        Ok(Sheet { rows, unused, skipped, lines, remarks, doubts, unread, timing })
    }

    fn table(&self, file: &[u8], sheets: &mut Vec<String>) -> Result<Table, String> {
        let (mut tab, mut asides) = (None, Vec::new());
        let (records, separator) = match file {
            _ if file.len() > MAX_BYTES => {
                return Err(format!("the file is larger than {} MiB", MAX_BYTES >> 20));
            }
            [b'P', b'K', 3, 4, ..] => {
                let sheet = self.chosen_sheet(file, sheets)?;
                (tab, asides) = (Some(sheet.name), sheet.asides);
                (sheet.records, None)
            }
            [0xd0, 0xcf, 0x11, 0xe0, ..] => {
                return Err(
                    "this workbook is an old .xls, or has a password. Save it as plain .xlsx or CSV".into()
                );
            }
            _ => {
                let text = text::decode(file, self.encoding.as_deref())?;
                if text.starts_with("%PDF") || text.lines().next().is_some_and(|line| line.contains('\0')) {
                    return Err(
                        "this is neither text nor a workbook. Save it as .xlsx, or as CSV in UTF-8".into()
                    );
                }
                if text.matches(|it| it == '\n' || text::SEPARATORS.contains(&it)).count() > MAX_CELLS
                    || text.lines().filter(|line| !line.is_empty()).count() > MAX_ROWS
                {
                    return Err(
                        "the file has too many cells. Save only the rows and columns that are needed".into(),
                    );
                }
                let likeness = |separator: &char| {
                    let top: Vec<_> = text::records(&text, *separator).take(header::ROWS_SEARCHED).collect();
                    header::find(&top, self).map(|(_, likeness)| likeness)
                };
                // Of equals the last wins, and that is to be the comma.
                let separator = text::SEPARATORS.into_iter().rev().max_by_key(likeness).unwrap_or(',');
                (text::records(&text, separator).collect(), Some(separator))
            }
        };
        let (header, _) = header::find(&records, self)
            .ok_or("there is no header. The first line must have one column named \"address\"")?;
        Ok(Table { records, header, separator, tab, asides })
    }

    fn chosen_sheet(&self, file: &[u8], names: &mut Vec<String>) -> Result<Tab, String> {
        let sheets = workbook::sheets(file).map_err(|error| error.to_string())?;
        let (mut sheets, covers): (Vec<_>, Vec<_>) =
            sheets.into_iter().partition(|it| it.records.iter().any(Record::has_address));
        names.extend(sheets.iter().map(|it| it.name.clone()));
        sheets.retain(|it| self.sheet.as_ref().is_none_or(|chosen| chosen.eq_ignore_ascii_case(&it.name)));
        let aside = |record| Aside { line: 1, text: remarks::sentence(record), stands: Stands::OnOtherSheet };
        match <[_; 1]>::try_from(sheets) {
            Ok([mut sheet]) => {
                sheet.asides.extend(
                    covers
                        .iter()
                        .take(MAX_COVERS)
                        .flat_map(|it| it.records.iter().take(header::ROWS_SEARCHED))
                        .map(aside),
                );
                Ok(sheet)
            }
            Err(_) if names.is_empty() => Err("no sheet of the workbook has a worker's address".into()),
            Err(_) => {
                let names: Vec<_> = names.iter().take(30).map(|name| quoted(name)).collect();
                Err(format!("say which sheet is meant. These list workers: {}", names.join(", ")))
            }
        }
    }
}

/// [`Layout::hires`], for a file of which nothing is said.
pub fn hires(file: &[u8]) -> Result<Sheet<Terms>, SheetError> {
    Layout::default().hires(file)
}

/// [`Layout::bonuses`], for a file of which nothing is said.
pub fn bonuses(file: &[u8]) -> Result<Sheet<Cents>, SheetError> {
    Layout::default().bonuses(file)
}

/// Reads a cell of an unused [`Column`] as dollars.
pub(crate) fn amount(cell: &str) -> Result<Cents, String> {
    Notation::Point.read(cell)
}
