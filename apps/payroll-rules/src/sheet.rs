//! The CSV files that an employer hires and pays from.
//!
//! A file is read whole, and every bad line is named, before anything is encrypted or sent. Columns are
//! found by the header, so a file may have others, such as names, which never leave this machine.
//!
//! One line is one worker. CSV lets a quoted cell go on over several lines, but then one stray quotation mark
//! hides every worker after it. `vectors/sheets.json` has examples.

use std::{collections::HashMap, fmt};

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

pub use crate::unused::Column;
use crate::{
    AMOUNT_LIMBS, AmountError, Cents,
    unused::{is_label, is_quantity},
};

/// A file that was read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet<T> {
    pub rows: Vec<Row<T>>,
    pub unused: Vec<Column>,
}

/// One worker's line in a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row<T> {
    pub line: u64,
    pub worker: Address,
    pub value: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// For each run.
    pub salary: Cents,
    pub limit: Option<Cents>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    pub line: u64,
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

/// Reads the columns `address`, `salary` and, if it is there, `limit`. An empty limit gives no credit.
pub fn hires(file: &[u8]) -> Result<Sheet<Terms>, SheetError> {
    read(file, &["address", "salary"], &["limit"], |cells| {
        let salary = cells.amount("salary")?.ok_or("the salary is missing")?;
        Ok(Terms { salary, limit: cells.amount("limit")? })
    })
}

/// Reads the columns `address` and `bonus`. An empty bonus is zero.
pub fn bonuses(file: &[u8]) -> Result<Sheet<Cents>, SheetError> {
    read(file, &["address", "bonus"], &[], |cells| Ok(cells.amount("bonus")?.unwrap_or_default()))
}

/// Reads the column `address` alone.
pub fn workers(file: &[u8]) -> Result<Vec<Address>, SheetError> {
    Ok(read(file, &["address"], &[], |_| Ok(()))?.rows.into_iter().map(|row| row.worker).collect())
}

/// Reads a cell that holds dollars.
pub(crate) fn amount(cell: &str) -> Result<Cents, AmountError> {
    without_currency_format(cell).parse::<Cents>()?.within(AMOUNT_LIMBS)
}

fn read<T>(
    file: &[u8],
    required: &[&str],
    optional: &[&str],
    parse: impl Fn(&Cells) -> Result<T, String>,
) -> Result<Sheet<T>, SheetError> {
    let bad_file = |reason: String| SheetError(vec![Problem { line: 1, reason }]);
    // Names may be in any encoding that leaves ASCII alone.
    let text = String::from_utf8_lossy(file).replace("\r\n", "\n");
    let mut lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']);
    let header = split_cells(lines.next().unwrap_or_default()).map_err(bad_file)?;
    let header: Vec<_> = header.iter().map(|cell| cell.text).collect();
    for name in required.iter().chain(optional) {
        let count = columns(&header, name).count();
        if count > 1 || (count == 0 && required.contains(name)) {
            return Err(bad_file(format!("the header must have one column named {name:?}")));
        }
    }

    let is_used = |name: &&str| required.iter().chain(optional).any(|it| it.eq_ignore_ascii_case(name));
    let used: Vec<_> = header.iter().map(is_used).collect();
    let unused = (0..header.len()).filter(|&column| !used[column]);
    let mut unused: Vec<_> = unused.map(|column| (column, Column::new(column, header[column]))).collect();

    let (mut rows, mut problems, mut first_lines) = (Vec::new(), Vec::new(), HashMap::new());
    for (line, text) in (2..).zip(lines).filter(|(_, text)| !text.trim().is_empty()) {
        let row = Cells::of(text, &header, &used).and_then(|cells| {
            unused.iter_mut().for_each(|(index, column)| column.note(line, cells.cells[*index].text));
            let worker = cells.worker()?;
            match *first_lines.entry(worker).or_insert(line) {
                first if first != line => Err(format!("{worker} is already on line {first}")),
                _ => Ok(Row { line, worker, value: parse(&cells)? }),
            }
        });
        match row {
            Ok(row) => rows.push(row),
            Err(reason) => problems.push(Problem { line, reason }),
        }
    }
    if !problems.is_empty() {
        return Err(SheetError(problems));
    }
    if rows.is_empty() {
        return Err(bad_file("there is a header but no worker".into()));
    }
    Ok(Sheet { rows, unused: unused.into_iter().map(|(_, column)| column).collect() })
}

#[derive(Clone, Copy)]
struct Cell<'a> {
    /// As it stands between the commas.
    raw: &'a str,
    text: &'a str,
}

/// A cell is either quoted whole, with the quotation marks inside it doubled, or has none.
fn split_cells(line: &str) -> Result<Vec<Cell<'_>>, String> {
    // An editor may show any of these as the end of a line.
    if line.contains(|it: char| (it.is_control() && it != '\t') || matches!(it, '\u{2028}' | '\u{2029}')) {
        return Err("it holds a control character".into());
    }
    let mut is_quoted = false;
    let cells = line.split(|it| {
        is_quoted ^= it == '"';
        it == ',' && !is_quoted
    });
    cells
        .map(|cell| match cell.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(inner) if !inner.replace("\"\"", "").contains('"') => {
                Ok(Cell { raw: cell, text: inner.trim() })
            }
            None if !cell.contains('"') => Ok(Cell { raw: cell, text: cell.trim() }),
            _ => Err("a quotation mark is left open, or misplaced".into()),
        })
        .collect()
}

fn columns(header: &[&str], name: &str) -> impl Iterator<Item = usize> {
    (0..header.len()).filter(move |&column| header[column].eq_ignore_ascii_case(name))
}

/// `$1,234.50`, as a spreadsheet exports it, becomes `1234.50`. Commas that do not part thousands stay.
fn without_currency_format(text: &str) -> String {
    let text = text.strip_prefix('$').unwrap_or(text);
    let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let mut groups = whole.split(',');
    let is_grouped = groups.next().is_some_and(|first| (1..=3).contains(&first.len()))
        && groups.all(|group| group.len() == 3)
        && !whole.starts_with('0');
    if is_grouped { whole.replace(',', "") + fraction } else { text.to_owned() }
}

struct Cells<'a> {
    header: &'a [&'a str],
    used: &'a [bool],
    cells: Vec<Cell<'a>>,
}

impl<'a> Cells<'a> {
    fn of(line: &'a str, header: &'a [&'a str], used: &'a [bool]) -> Result<Self, String> {
        let cells = split_cells(line)?;
        // An unquoted `1,500.00` would otherwise be read as one dollar.
        if cells.len() != header.len() {
            return Err(format!("it has {} cells, and the header has {}", cells.len(), header.len()));
        }
        Ok(Self { header, used, cells })
    }

    fn text(&self, name: &str) -> &str {
        columns(self.header, name).next().map_or("", |column| self.cells[column].text)
    }

    fn worker(&self) -> Result<Address, String> {
        let text = self.text("address");
        let address = text.parse::<Address>().ok().filter(|_| text.starts_with("0x"));
        let address = address.ok_or_else(|| format!("{text:?} is not an address"))?;
        let digits = &text[2..];
        let is_mixed_case = digits != digits.to_lowercase() && digits != digits.to_uppercase();
        if is_mixed_case && address.to_checksum(None) != text {
            return Err(format!("{text} fails its checksum, so it was probably mistyped"));
        }
        Ok(address)
    }

    fn amount(&self, name: &str) -> Result<Option<Cents>, String> {
        let text = self.text(name);
        if text.is_empty() {
            return Ok(None);
        }
        if let Some(tail) = columns(self.header, name).find_map(|column| self.severed_tail(column)) {
            return Err(format!(
                "the {name} may be {text},{tail}, cut in two at its comma. Write it without the comma, or write \
                 {text}.00 if that is meant"
            ));
        }
        amount(text).map(Some).map_err(|error| format!("the {name} {error}"))
    }

    /// The next cell, if it may be the end of this amount. A line that leaves its last cell out has the right number
    /// of cells even with an unquoted `1,250.50` or `12,50`.
    fn severed_tail(&self, column: usize) -> Option<&str> {
        let (head, tail) = (self.cells[column].raw.trim_start(), self.cells.get(column + 1)?.raw.trim_end());
        let head = head.strip_prefix('$').unwrap_or(head);
        let (group, cents) = tail.split_once('.').map_or((tail, None), |(group, cents)| (group, Some(cents)));
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_thousands = head.len() <= 3 && !head.starts_with('0') && group.len() == 3;
        let is_decimals = group.len() <= 2 && cents.is_none();
        let joins = is_digits(head)
            && is_digits(group)
            && cents.is_none_or(is_digits)
            && (is_thousands || is_decimals);
        // A limit of 500 after a salary of 900 is in its place, and so is department 205.
        let next = self.header[column + 1];
        let is_in_place = match self.used[column + 1] || is_quantity(next) {
            true => group == "0" || !group.starts_with('0'),
            false => group == "0" || (is_label(next) && cents.is_none() && group != "000"),
        };
        (joins && !is_in_place).then_some(tail)
    }
}
