//! A file that was read, or why it was refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::{Hex, Period, Staff};

/// A file that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sheet<T> {
    /// One for each worker.
    pub rows: Vec<Row<T>>,
    /// The columns with content that was not read. Each stops the file until it is ignored.
    pub unread: Vec<Column>,
    /// The lines that are not blank and are no worker's, such as titles and totals.
    pub skipped: Vec<u64>,
    /// Each line that is a worker's, before any are added up.
    pub(crate) lines: Vec<Row<About>>,
    pub(crate) margins: Margins,
}

/// What a file says beside its workers' lines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Margins {
    /// The titles, and the closing lines that are about the file.
    pub titles: Vec<(u64, String)>,
    /// The name of the workbook's sheet.
    pub tab: Option<String>,
    /// Comments, text boxes, other sheets and closing remarks.
    pub outside: Vec<Problem>,
    /// Whatever suggests that the file does not mean what was read of it.
    pub doubts: Vec<Problem>,
    /// Each title that says how many days salaries are for, with its line.
    pub claims: Vec<(u64, String, u32)>,
    /// The firm's last period, if it has had one.
    pub period: Option<Period>,
    /// That of the run which pays the file.
    pub pay_date: Option<Date>,
    /// The headers of the columns that only describe the workers.
    pub descriptive: Vec<String>,
}

/// A column with content that was not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[ts(rename = "UnreadColumn")]
pub struct Column {
    /// Its header, or its place if that is empty, such as `#5`.
    pub name: String,
    /// From 1.
    pub place: usize,
    /// Who has said to ignore it, if anybody.
    pub ignored_by: Option<IgnoredBy>,
    /// What a firm remembers it by. A column without a header may hold anything the next time, and so has none.
    #[serde(skip)]
    pub key: Option<String>,
    /// Its first different cells, each with the first line that has it.
    #[serde(skip)]
    pub(crate) cells: Vec<(u64, String)>,
    /// How many more there are.
    #[serde(skip)]
    pub(crate) more: usize,
    /// Its amounts on the lines from which none was read.
    #[serde(skip)]
    pub(crate) amounts: Vec<(u64, String)>,
}

/// Who has said to ignore a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum IgnoredBy {
    /// The clerk, for this file.
    Clerk,
    /// The firm, for an earlier file of this kind.
    Firm,
}

/// What a line says of whom and of which days it is for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct About {
    /// One for each way in which the file names its workers.
    pub names: Vec<String>,
    pub dates: Vec<(Dated, Box<str>)>,
    /// What a pay file gives as the worker's salary. It is not paid, but held against the real one.
    pub salaries: Vec<Box<str>>,
    pub has_checksum: bool,
    /// Its staff number, or nothing.
    pub number: String,
    /// The row then has a stand-in, until the file is [identified](Sheet::identified).
    pub lacks_address: bool,
}

/// What a date in a worker's line is the date of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dated {
    /// The days that are paid for, or one end of them.
    Period,
    /// A month, which may be given by its number.
    Month,
    Year,
    Payday,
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
            unread: self.unread.clone(),
            skipped: self.skipped.clone(),
            lines: self.lines.clone(),
            margins: self.margins.clone(),
        }
    }

    /// Just these of its rows, and nothing that the file says beside them.
    pub(crate) fn part<R, U>(&self, rows: &[Row<R>], value: impl Fn(&Row<R>) -> U) -> Sheet<U> {
        let numbers = BTreeSet::from_iter(rows.iter().map(|row| row.line));
        Sheet {
            rows: rows
                .iter()
                .map(|row| Row { line: row.line, worker: row.worker, value: value(row) })
                .collect(),
            unread: Vec::new(),
            skipped: Vec::new(),
            lines: self.lines.iter().filter(|it| numbers.contains(&it.line)).cloned().collect(),
            margins: Margins::default(),
        }
    }

    /// The lines of some of its rows, and nothing else of it.
    pub fn only(&self, is_wanted: impl Fn(&Row<T>) -> bool) -> Sheet<()> {
        let rows = self.rows.iter().filter(|row| is_wanted(row));
        self.part(
            &Vec::from_iter(rows.map(|row| Row { line: row.line, worker: row.worker, value: () })),
            |_| (),
        )
    }

    /// Whether a line has only a staff number, so that the file must be [identified](Self::identified).
    pub fn lacks_addresses(&self) -> bool {
        self.lone_numbers().next().is_some()
    }

    /// The staff numbers that stand alone.
    pub fn lone_numbers(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().filter(|it| it.value.lacks_address).map(|it| it.value.number.as_str())
    }

    /// The same file, with the address of each staff number that stands alone. It fails for one that nobody has.
    pub fn identified(self, staff: &Staff) -> Result<Self, SheetError> {
        let alone = self.lines.iter().filter(|it| it.value.lacks_address);
        let unknown = alone
            .filter_map(|it| Some(Problem { line: it.line, reason: staff.find(&it.value.number).err()? }));
        let problems = Vec::from_iter(unknown);
        if !problems.is_empty() {
            return Err(SheetError(problems));
        }
        let accounts = self.accounts_by(|number| staff.find(number).ok().map(|it| it.worker));
        Ok(self.under(&accounts))
    }

    /// Each row's address, or what `find` gives for a staff number that stands alone.
    pub fn accounts_by(&self, mut find: impl FnMut(&str) -> Option<Address>) -> Vec<Address> {
        let alone = self.lines.iter().filter(|it| it.value.lacks_address);
        let found: BTreeMap<_, _> =
            alone.filter_map(|it| Some((it.worker, find(&it.value.number)?))).collect();
        self.rows.iter().map(|row| *found.get(&row.worker).unwrap_or(&row.worker)).collect()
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
        self.margins.period = period;
        self
    }

    /// Whether it says what time its salaries are for.
    pub fn states_times(&self) -> bool {
        !self.margins.claims.is_empty()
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

    /// What a firm remembers the columns by that the clerk has said to ignore.
    pub fn ignored_keys(&self) -> Vec<String> {
        let ignored = self.unread.iter().filter(|it| it.ignored_by == Some(IgnoredBy::Clerk));
        ignored.filter_map(|it| it.key.clone()).collect()
    }

    /// Whether it gives salaries that are not used, which a review holds against the real ones.
    pub fn states_salaries(&self) -> bool {
        self.lines.iter().any(|line| !line.value.salaries.is_empty())
    }

    /// Whether it gives names, which a review holds against the firm's.
    pub fn states_names(&self) -> bool {
        self.lines.iter().any(|line| !line.value.names.is_empty())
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
