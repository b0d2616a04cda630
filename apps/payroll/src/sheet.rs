//! The CSV files that an employer hires and pays from.
//!
//! A file is read whole, and every bad line is named, before anything is encrypted or sent. Columns are
//! found by the header, so a file may have others, such as names, which never leave this machine.
//!
//! One line is one worker. CSV lets a quoted cell go on over several lines, but then one stray quotation mark
//! hides every worker after it. The pages read files in the same way, and `vectors/sheets.json` holds both to that.

use std::{collections::HashMap, fmt};

use alloy_primitives::Address;

use crate::{Cents, contract::AMOUNT_LIMBS};

/// One worker's line in a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<T> {
    pub line: u64,
    pub worker: Address,
    pub value: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// For each run.
    pub salary: Cents,
    pub limit: Option<Cents>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    pub line: u64,
    pub reason: String,
}

/// All that is wrong with a file, in order of line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct SheetError(pub Vec<Problem>);

impl SheetError {
    /// Fails unless there are no `rows`, and gives each of them as a problem.
    pub(crate) fn of_all<T>(rows: &[Row<T>], reason: impl Fn(&Row<T>) -> String) -> Result<(), Self> {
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
pub fn hires(file: &[u8]) -> Result<Vec<Row<Terms>>, SheetError> {
    read(file, &["address", "salary"], &["limit"], |cells| {
        let salary = cells.amount("salary")?.ok_or("the salary is missing")?;
        Ok(Terms { salary, limit: cells.amount("limit")? })
    })
}

/// Reads the columns `address` and `bonus`. An empty bonus is zero.
pub fn bonuses(file: &[u8]) -> Result<Vec<Row<Cents>>, SheetError> {
    read(file, &["address", "bonus"], &[], |cells| Ok(cells.amount("bonus")?.unwrap_or_default()))
}

/// Reads the column `address` alone.
pub fn workers(file: &[u8]) -> Result<Vec<Address>, SheetError> {
    Ok(read(file, &["address"], &[], |_| Ok(()))?.into_iter().map(|row| row.worker).collect())
}

fn read<T>(
    file: &[u8],
    required: &[&str],
    optional: &[&str],
    parse: impl Fn(&Cells) -> Result<T, String>,
) -> Result<Vec<Row<T>>, SheetError> {
    let bad_file = |reason: String| SheetError(vec![Problem { line: 1, reason }]);
    // Names may be in any encoding that leaves ASCII alone.
    let text = String::from_utf8_lossy(file).replace("\r\n", "\n");
    let mut lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']);
    let header = split_cells(lines.next().unwrap_or_default()).map_err(bad_file)?;
    for name in required.iter().chain(optional) {
        let count = columns(&header, name).count();
        if count > 1 || (count == 0 && required.contains(name)) {
            return Err(bad_file(format!("the header must have one column named {name:?}")));
        }
    }

    let (mut rows, mut problems, mut first_lines) = (Vec::new(), Vec::new(), HashMap::new());
    for (line, text) in (2..).zip(lines).filter(|(_, text)| !text.trim().is_empty()) {
        let row = Cells::of(text, &header).and_then(|cells| {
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
    Ok(rows)
}

/// A cell is either quoted whole, with the quotation marks inside it doubled, or has none.
fn split_cells(line: &str) -> Result<Vec<&str>, String> {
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
            Some(inner) if !inner.replace("\"\"", "").contains('"') => Ok(inner.trim()),
            None if !cell.contains('"') => Ok(cell.trim()),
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
    cells: Vec<&'a str>,
}

impl<'a> Cells<'a> {
    fn of(line: &'a str, header: &'a [&'a str]) -> Result<Self, String> {
        let cells = split_cells(line)?;
        // An unquoted `1,500.00` would otherwise be read as one dollar.
        if cells.len() != header.len() {
            return Err(format!("it has {} cells, and the header has {}", cells.len(), header.len()));
        }
        Ok(Self { header, cells })
    }

    fn text(&self, name: &str) -> &str {
        columns(self.header, name).next().map_or("", |column| self.cells[column])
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
        let amount =
            without_currency_format(text).parse().and_then(|cents: Cents| cents.within(AMOUNT_LIMBS));
        amount.map(Some).map_err(|error| format!("the {name} {error}"))
    }
}
