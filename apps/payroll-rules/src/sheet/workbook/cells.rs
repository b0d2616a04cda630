//! The cells of one sheet: what each shows and holds, and whether it is hidden or merged.

use std::{collections::BTreeMap, ops::RangeInclusive};

use super::{
    package::{Error, Node, Package, Tag, damaged},
    strings::{Runs, Strings, unescaped},
    styles::Styles,
};
use crate::sheet::table::{Cell, Flaw, Held, MAX_CELLS, MAX_COLUMNS, MAX_ROWS, Record, clipped};

/// What all sheets of a workbook share.
#[derive(Default)]
pub(super) struct Book {
    pub strings: Strings,
    pub styles: Styles,
    pub counts_from_1904: bool,
    /// Libraries that write formulas store a zero for each, and leave the real values to whoever opens the file.
    pub asks_to_be_calculated: bool,
}

/// Of all texts and number formats, counted for each cell, since many cells can share a long one.
const MAX_SHOWN_BYTES: usize = 96 << 20;

/// What the sheets that are not read yet may still take.
pub(super) struct Room {
    rows: usize,
    cells: usize,
    shown_bytes: usize,
    /// Of the cells and columns that are merged, hidden or under a condition.
    marks: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { rows: MAX_ROWS, cells: MAX_CELLS, shown_bytes: MAX_SHOWN_BYTES, marks: MAX_CELLS }
    }
}

fn spend(left: &mut usize, cost: usize) -> Result<(), Error> {
    *left = left.checked_sub(cost).ok_or(Error::TooLarge)?;
    Ok(())
}

/// Lines count from 1, and columns from 0.
struct Range {
    lines: RangeInclusive<u32>,
    columns: RangeInclusive<u16>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Kind {
    #[default]
    Number,
    Shared,
    Truth,
    Text,
}

/// The cell that is being read.
#[derive(Default)]
struct Open {
    column: usize,
    kind: Kind,
    style: usize,
    has_formula: bool,
    has_value: bool,
}

struct Grid<'a> {
    book: &'a Book,
    room: &'a mut Room,
    /// Only those that hold something, since one stray cell in a far corner would make a whole range billions large.
    rows: BTreeMap<u32, (Vec<Cell>, bool)>,
    hidden_columns: Vec<bool>,
    line: u32,
    is_row_hidden: bool,
    next_column: usize,
    open: Open,
    value: Runs,
}

/// With the header and the footer of its printed pages.
pub(super) fn records(
    package: &mut Package,
    path: &str,
    book: &Book,
    room: &mut Room,
) -> Result<(Vec<Record>, String), Error> {
    let (rows, hidden_columns, open, value) = Default::default();
    let mut grid =
        Grid { book, room, rows, hidden_columns, line: 0, is_row_hidden: false, next_column: 0, open, value };
    let (mut merged, mut conditional, mut ranges_of_rule) = (Vec::new(), Vec::new(), String::new());
    let (mut margins, mut is_in_margin) = (String::new(), false);
    package.walk(path, |node| {
        match node {
            Node::Open("c", tag) => grid.open_cell(tag)?,
            Node::Close("c") => grid.close_cell()?,
            Node::Open("v" | "is", _) => grid.open.has_value = true,
            Node::Open("f", _) => grid.open.has_formula = true,
            Node::Open("row", tag) => grid.open_row(tag)?,
            Node::Open("headerFooter", _) => is_in_margin = true,
            Node::Close("headerFooter") => is_in_margin = false,
            Node::Text(text) if is_in_margin && margins.len() < 1000 => margins.push_str(clipped(text, 300)),
            Node::Open("col", tag) => grid.note_columns(tag)?,
            Node::Open("mergeCell", tag) => merged.push(grid.range(&tag.get("ref")?.unwrap_or_default())?),
            Node::Open("conditionalFormatting", tag) => {
                ranges_of_rule = tag.get("sqref")?.unwrap_or_default().into();
            }
            Node::Open("cfRule", tag)
                if tag.number("dxfId")?.is_some_and(|it| book.styles.condition_matters(it)) =>
            {
                for range in std::mem::take(&mut ranges_of_rule).split_whitespace() {
                    conditional.push(grid.range(range)?);
                }
            }
            _ => {}
        }
        grid.value.take_in(&node)
    })?;
    merged.into_iter().try_for_each(|range| grid.merge(range))?;
    conditional.into_iter().try_for_each(|range| grid.put_under_condition(range))?;
    let record = |(line, (cells, is_hidden))| Record { line: u64::from(line), cells: Ok(cells), is_hidden };
    Ok((grid.rows.into_iter().map(record).filter(|record| !record.is_blank()).collect(), margins))
}

/// A row or a column that was dragged shut is as hidden as one that says so.
fn is_hidden(tag: Tag, size: &str, least: f64) -> Result<bool, Error> {
    let [hidden, size] = tag.get_each(["hidden", size])?;
    let is_shut = size.and_then(|it| it.parse::<f64>().ok()).is_some_and(|it| (0.0..least).contains(&it));
    Ok(is_shut || matches!(hidden.as_deref(), Some("1" | "true")))
}

/// The line and the column of `B7`. A range of whole rows or columns leaves one of them out.
pub(super) fn place(text: &str) -> Result<(Option<u32>, Option<u16>), Error> {
    let text = text.trim_start_matches('$');
    let (letters, digits) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    let add = |sum: usize, letter: u8| sum * 26 + usize::from(letter.to_ascii_uppercase() - b'A') + 1;
    let column = letters.bytes().take(4).fold(0, add);
    if column > MAX_COLUMNS {
        return Err(damaged("a cell lies outside the sheet"));
    }
    let line = (!digits.is_empty()).then(|| digits.trim_start_matches('$').parse().map_err(damaged));
    Ok((line.transpose()?, (column as u16).checked_sub(1)))
}

impl Grid<'_> {
    fn note_columns(&mut self, tag: Tag) -> Result<(), Error> {
        if is_hidden(tag, "width", 0.5)? {
            let last = tag.number("max")?.unwrap_or(0).min(MAX_COLUMNS);
            let first = tag.number("min")?.unwrap_or(1_usize).saturating_sub(1).min(last);
            spend(&mut self.room.marks, last - first)?;
            self.hidden_columns.resize(self.hidden_columns.len().max(last), false);
            self.hidden_columns[first..last].fill(true);
        }
        Ok(())
    }

    fn open_row(&mut self, tag: Tag) -> Result<(), Error> {
        self.line = tag.number("r")?.unwrap_or(self.line.saturating_add(1));
        (self.is_row_hidden, self.next_column) = (is_hidden(tag, "ht", 2.0)?, 0);
        Ok(())
    }

    fn open_cell(&mut self, tag: Tag) -> Result<(), Error> {
        let [at, kind, style] = tag.get_each(["r", "t", "s"])?;
        let (line, column) = at.map_or(Ok((None, None)), |at| place(&at))?;
        let kind = match kind.as_deref() {
            None | Some("n") => Kind::Number,
            Some("s") => Kind::Shared,
            Some("b") => Kind::Truth,
            Some(_) => Kind::Text,
        };
        let style = style.filter(|it| !it.is_empty()).map_or(Ok(0), |it| it.parse()).map_err(damaged)?;
        self.open =
            Open { column: column.map_or(self.next_column, usize::from), kind, style, ..Open::default() };
        (self.line, self.next_column) = (line.unwrap_or(self.line), self.open.column + 1);
        self.value.clear();
        if self.next_column > MAX_COLUMNS { Err(Error::TooLarge) } else { Ok(()) }
    }

    fn close_cell(&mut self) -> Result<(), Error> {
        if self.value.text.is_empty() && !self.open.has_formula {
            return Ok(());
        }
        let (mut cell, column) = (self.cell()?, self.open.column);
        let style = self.book.styles.of_cell(self.open.style);
        if !cell.text.is_empty() {
            let is_hidden = self.hidden_columns.get(column) == Some(&true);
            cell.flaw = cell.flaw.or(style.flaw).or(is_hidden.then_some(Flaw::InHiddenColumn));
        }
        spend(&mut self.room.shown_bytes, cell.text.len() + style.format.cost())?;
        let (row, _) = self.rows.entry(self.line).or_insert((Vec::new(), self.is_row_hidden));
        spend(&mut self.room.rows, row.is_empty().into())?;
        spend(&mut self.room.cells, (column < row.len()).into())?;
        widen(row, column + 1, self.room)?;
        row[column] = cell;
        Ok(())
    }

    fn cell(&mut self) -> Result<Cell, Error> {
        let (Open { kind, has_formula, has_value, style, .. }, value) = (&self.open, &*self.value.text);
        let format = &self.book.styles.of_cell(*style).format;
        // A program that writes a formula may leave out its value, which must not pass for an empty cell.
        let lacks_value = !has_value || (value.is_empty() && *kind != Kind::Text);
        if *has_formula && (lacks_value || self.book.asks_to_be_calculated) {
            return Ok(Cell { flaw: Some(Flaw::Uncalculated), ..Cell::showing("=…") });
        }
        let (text, is_struck) = match (kind, value.trim().parse::<f64>()) {
            (Kind::Number, Ok(number)) if number.is_finite() => {
                let number = without_noise(number);
                let (shown, flaw) = match format.show_number(number, self.book.counts_from_1904) {
                    None => (format!("{number:?}"), Some(Flaw::UnknownFormat)),
                    Some(shown) if number != 0.0 && shown.trim().is_empty() => (shown, Some(Flaw::Invisible)),
                    Some(shown) => (shown, None),
                };
                let held = if format.is_of_time() { Held::Time } else { Held::Number(number) };
                return Ok(Cell {
                    held,
                    flaw,
                    has_other_dollar: format.has_other_dollar(),
                    ..Cell::showing(shown.trim())
                });
            }
            (Kind::Shared, _) => self.book.strings.get(value)?,
            (Kind::Truth, _) => {
                (if matches!(value.trim(), "1" | "true" | "True" | "TRUE") { "TRUE" } else { "FALSE" }, false)
            }
            (Kind::Number | Kind::Text, _) => (value, self.value.is_struck),
        };
        let plain = unescaped(text);
        let mut cell = Cell::showing(format.show_text(&plain).as_deref().unwrap_or(&plain).trim());
        // What was trimmed or hidden took time too.
        spend(&mut self.room.shown_bytes, text.len().saturating_sub(cell.text.len()) * format.cost().max(1))?;
        if cell.text.is_empty() {
            cell.flaw = (!plain.trim().is_empty()).then_some(Flaw::Invisible);
        } else if is_struck {
            cell.flaw = Some(Flaw::Struck);
        }
        Ok(cell)
    }

    fn range(&mut self, text: &str) -> Result<Range, Error> {
        spend(&mut self.room.marks, 1)?;
        let (from, to) = text.split_once(':').unwrap_or((text, text));
        let ((top, left), (bottom, right)) = (place(from)?, place(to)?);
        let (top, bottom) = (top.unwrap_or(1), bottom.unwrap_or(u32::MAX));
        let (left, right) = (left.unwrap_or(0), right.unwrap_or(MAX_COLUMNS as u16 - 1));
        Ok(Range { lines: top.min(bottom)..=top.max(bottom), columns: left.min(right)..=left.max(right) })
    }

    /// Only the first cell of a merged range is shown, whatever the others still hold.
    fn merge(&mut self, Range { lines, columns }: Range) -> Result<(), Error> {
        let (top, left, right) = (*lines.start(), usize::from(*columns.start()), usize::from(*columns.end()));
        let first = self.rows.get(&top).and_then(|(row, _)| row.get(left));
        let flaw = first.is_some_and(|cell| !cell.text.is_empty()).then_some(Flaw::Covered);
        for (&line, (row, _)) in self.rows.range_mut(lines) {
            spend(&mut self.room.marks, columns.len())?;
            widen(row, right + 1, self.room)?;
            row[left + usize::from(line == top)..right + 1].fill(Cell { flaw, ..Cell::default() });
        }
        Ok(())
    }

    fn put_under_condition(&mut self, Range { lines, columns }: Range) -> Result<(), Error> {
        for (row, _) in self.rows.range_mut(lines).map(|(_, row)| row) {
            let cells = row.iter_mut().skip(usize::from(*columns.start())).take(columns.len());
            spend(&mut self.room.marks, cells.len().max(1))?;
            cells.for_each(|cell| cell.may_look_otherwise = true);
        }
        Ok(())
    }
}

fn widen(row: &mut Vec<Cell>, width: usize, room: &mut Room) -> Result<(), Error> {
    let more = width.saturating_sub(row.len());
    spend(&mut room.cells, more)?;
    if width > row.capacity() {
        // Doubling would let a sheet take twice the memory.
        row.reserve_exact(more + width / 4);
    }
    row.resize(row.len() + more, Cell::default());
    Ok(())
}

/// A spreadsheet hides the error of binary fractions, by which 1100.1 - 1000 is 100.09999999999991.
fn without_noise(number: f64) -> f64 {
    // Adding zero takes the sign off a negative one.
    if number.abs() < 1e8 { (number * 1e7).round() / 1e7 + 0.0 } else { number }
}
