//! The CSV files that an employer hires and pays from.
//!
//! A file is read whole, and every bad line is named, before anything is encrypted or sent. Columns are
//! found by the header, so a file may have others, such as names, which never leave this machine.

use std::{collections::HashMap, fmt};

use alloy_primitives::Address;
use csv::{ByteRecord, ReaderBuilder, Trim};

use crate::{Cents, contract::AMOUNT_LIMBS};

const MAX_PROBLEMS_SHOWN: usize = 20;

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
        for Problem { line, reason } in self.0.iter().take(MAX_PROBLEMS_SHOWN) {
            write!(f, "\n  line {line}: {reason}")?;
        }
        match self.0.len().saturating_sub(MAX_PROBLEMS_SHOWN) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}

/// Reads the columns `address`, `salary` and, if it is there, `limit`. An empty limit gives no credit.
pub fn hires(file: &[u8]) -> Result<Vec<Row<Terms>>, SheetError> {
    read(file, &["address", "salary"], |cells| {
        let salary = cells.amount("salary")?.ok_or("the salary is missing")?;
        Ok(Terms { salary, limit: cells.amount("limit")? })
    })
}

/// Reads the columns `address` and `bonus`. An empty bonus is zero.
pub fn bonuses(file: &[u8]) -> Result<Vec<Row<Cents>>, SheetError> {
    read(file, &["address", "bonus"], |cells| Ok(cells.amount("bonus")?.unwrap_or_default()))
}

/// Reads the column `address` alone.
pub fn workers(file: &[u8]) -> Result<Vec<Address>, SheetError> {
    Ok(read(file, &["address"], |_| Ok(()))?.into_iter().map(|row| row.worker).collect())
}

fn read<T>(
    file: &[u8],
    required: &[&str],
    parse: impl Fn(&Cells) -> Result<T, String>,
) -> Result<Vec<Row<T>>, SheetError> {
    let bad_file = |reason: String| SheetError(vec![Problem { line: 1, reason }]);
    let mut reader = ReaderBuilder::new().trim(Trim::All).flexible(true).from_reader(file);
    let header = reader.byte_headers().map_err(|error| bad_file(error.to_string()))?.clone();
    for name in required {
        if columns(&header, name).count() != 1 {
            return Err(bad_file(format!("the header must have one column named {name:?}")));
        }
    }

    let (mut rows, mut problems, mut first_lines) = (Vec::new(), Vec::new(), HashMap::new());
    for record in reader.byte_records() {
        let record = record.map_err(|error| bad_file(error.to_string()))?;
        let line = line_of(&record, file);
        let cells = Cells { header: &header, record: &record };
        let row = cells.worker().and_then(|worker| match *first_lines.entry(worker).or_insert(line) {
            first if first != line => Err(format!("{worker} is already on line {first}")),
            _ => Ok(Row { line, worker, value: parse(&cells)? }),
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

/// A record's position is where the one before it ended, so blank lines and a CRLF's line feed lie between.
fn line_of(record: &ByteRecord, file: &[u8]) -> u64 {
    let Some(position) = record.position() else { return 1 };
    let gap = file.iter().skip(position.byte() as usize).take_while(|byte| matches!(byte, b'\r' | b'\n'));
    position.line() + gap.filter(|&&byte| byte == b'\n').count() as u64
}

fn columns(header: &ByteRecord, name: &str) -> impl Iterator<Item = usize> {
    (0..header.len()).filter(move |&column| header[column].eq_ignore_ascii_case(name.as_bytes()))
}

struct Cells<'a> {
    header: &'a ByteRecord,
    record: &'a ByteRecord,
}

impl Cells<'_> {
    fn text(&self, name: &str) -> String {
        let cell = columns(self.header, name).next().and_then(|column| self.record.get(column));
        String::from_utf8_lossy(cell.unwrap_or_default()).into_owned()
    }

    fn worker(&self) -> Result<Address, String> {
        // An unquoted `1,500.00` would otherwise be read as one dollar.
        let (cells, expected) = (self.record.len(), self.header.len());
        if cells != expected {
            return Err(format!("it has {cells} cells, and the header has {expected}"));
        }
        let text = self.text("address");
        let address: Address = text.parse().map_err(|_| format!("{text:?} is not an address"))?;
        let digits = text.trim_start_matches("0x");
        let is_mixed_case = digits != digits.to_lowercase() && digits != digits.to_uppercase();
        if is_mixed_case && !address.to_checksum(None).ends_with(digits) {
            return Err(format!("{text} fails its checksum, so it was probably mistyped"));
        }
        Ok(address)
    }

    fn amount(&self, name: &str) -> Result<Option<Cents>, String> {
        let text = self.text(name);
        if text.is_empty() {
            return Ok(None);
        }
        let amount = text.parse().and_then(|cents: Cents| cents.within(AMOUNT_LIMBS));
        amount.map(Some).map_err(|error| format!("the {name} {error}"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ANN: &str = "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf";

    fn account(number: u8) -> Address {
        Address::with_last_byte(number)
    }

    fn bad_lines<T: fmt::Debug>(result: Result<T, SheetError>) -> Vec<u64> {
        result.unwrap_err().0.iter().map(|problem| problem.line).collect()
    }

    #[test]
    fn a_spreadsheets_export_is_read_by_its_header() {
        let bob = account(2);
        let file = format!(
            "\u{feff}Salary,Name,Address,Limit\r\n5000.5,\"Lee, Ann\",{ANN},100\r\n7, Bob, {bob} ,\r\n"
        );
        let ann = Terms { salary: Cents(500_050), limit: Some(Cents(10_000)) };
        assert_eq!(
            hires(file.as_bytes()).unwrap(),
            [
                Row { line: 2, worker: ANN.parse().unwrap(), value: ann },
                Row { line: 3, worker: bob, value: Terms { salary: Cents(700), limit: None } }
            ]
        );
    }

    #[test]
    fn every_bad_line_is_named_whatever_ends_the_lines() {
        let lines = [
            "address,bonus".to_owned(),
            format!("{ANN},"),
            String::new(),
            format!("{},1", ANN.to_lowercase()),
            format!("{},1", ANN.replace("7E5F", "7E5E")),
            "bob,1".to_owned(),
            format!("{},1,500.00", account(3)),
            format!("{},42949672.95", account(4)),
            format!("{},42949672.96", account(5)),
            format!("{},-1", account(6)),
        ];
        for ending in ["\n", "\r\n"] {
            assert_eq!(bad_lines(bonuses(lines.join(ending).as_bytes())), [4, 5, 6, 7, 9, 10]);
        }
    }

    #[test]
    fn a_misspelt_column_is_an_error_not_a_run_without_bonuses() {
        assert_eq!(bad_lines(bonuses(format!("address,bonsu\n{ANN},5").as_bytes())), [1]);
        assert_eq!(bad_lines(bonuses(b"address,bonus\n")), [1]);
        assert_eq!(bad_lines(hires(format!("address,salary\n{ANN},").as_bytes())), [2]);
    }

    proptest! {
        #[test]
        fn arbitrary_files_never_panic(bytes: Vec<u8>, text in "[0-9x,.\"\r\n]{0,80}") {
            let _ = hires(&bytes);
            let _ = hires(&[b"address,salary\n", text.as_bytes(), &bytes].concat());
        }
    }
}
