//! Reads the sheets of an `.xlsx` workbook.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Cursor, Read},
};

use calamine::{DataRef, Reader, Sheet, SheetType, SheetVisible, Xlsx, XlsxError};
use zip::ZipArchive;

use super::table::{Cell, MAX_CELLS, Record};

/// Of the unpacked XML. 200,000 workers with ten columns take about half.
const MAX_UNPACKED_BYTES: u64 = 256 << 20;

type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;
type Book<'a> = Xlsx<Cursor<&'a [u8]>>;

#[derive(Debug, thiserror::Error)]
pub(super) enum Error {
    #[error("the workbook is too large. Save only the sheet and the columns that are needed")]
    TooLarge,
    #[error("the file is damaged, or is no .xlsx workbook ({0}). Save it again as .xlsx or CSV")]
    Unreadable(#[from] XlsxError),
}

/// The name and the rows of each sheet that is not hidden.
pub(super) fn sheets(file: &[u8]) -> Result<Vec<(String, Vec<Record>)>, Error> {
    let mut archive = ZipArchive::new(Cursor::new(file)).map_err(XlsxError::from)?;
    if unpacks_too_large(&mut archive)? {
        return Err(Error::TooLarge);
    }
    let mut book = Xlsx::new(Cursor::new(file))?;
    let mut sheets = book.sheets_metadata().to_vec();
    sheets.retain(|sheet| sheet.visible == SheetVisible::Visible && sheet.typ == SheetType::WorkSheet);
    let mut room = MAX_CELLS;
    let are_all_stale = asks_to_be_calculated(&mut archive)?;
    let read = |Sheet { name, .. }| {
        let uncalculated = uncalculated(&mut book, &name, are_all_stale)?;
        records(&mut book, &name, &uncalculated, &mut room).map(|records| (name, records))
    };
    sheets.into_iter().map(read).collect()
}

/// Libraries that write formulas store a zero for each, and leave the real values to whoever opens the file.
fn asks_to_be_calculated(archive: &mut Archive) -> Result<bool, XlsxError> {
    let settings = io::read_to_string(archive.by_name("xl/workbook.xml")?)?;
    Ok(["1", "true"].iter().any(|yes| settings.contains(&format!("fullCalcOnLoad=\"{yes}\""))))
}

/// Counts the bytes, since an archive may lie about its sizes.
fn unpacks_too_large(archive: &mut Archive) -> Result<bool, XlsxError> {
    let mut room = MAX_UNPACKED_BYTES;
    for index in 0..archive.len() {
        room -= io::copy(&mut archive.by_index(index)?.take(room), &mut io::sink())?;
    }
    Ok(room == 0)
}

/// Cell by cell, since one stray cell in a far corner would make a whole range billions large.
fn records(
    book: &mut Book,
    sheet: &str,
    uncalculated: &BTreeSet<(u32, u32)>,
    room: &mut usize,
) -> Result<Vec<Record>, Error> {
    let mut rows = BTreeMap::<u32, Vec<Cell>>::new();
    let mut reader = book.worksheet_cells_reader(sheet)?;
    while let Some((cell, style)) = reader.next_cell_with_style_id()? {
        let format = reader.styles().get(style).and_then(|style| style.number_format.as_ref());
        let text = match uncalculated.contains(&cell.get_position()) {
            true => "a formula that was never calculated".into(),
            false => text_of(cell.get_value(), format.map_or("", |format| &format.format_code)),
        };
        if text.is_empty() {
            continue;
        }
        let (row, column) = (rows.entry(cell.get_position().0).or_default(), cell.get_position().1 as usize);
        let width = row.len().max(column + 1);
        // Many cells can share one long text, so a text counts by its length too.
        let cost = width - row.len() + text.len() / size_of::<Cell>() / 2;
        *room = room.checked_sub(cost).ok_or(Error::TooLarge)?;
        row.resize(width, Cell::default());
        row[column].text = text;
    }
    Ok(rows.into_iter().map(|(row, cells)| Record { line: u64::from(row) + 1, cells: Ok(cells) }).collect())
}

/// A program that writes a formula may leave out its value, which must not pass for an empty cell.
fn uncalculated(
    book: &mut Book,
    sheet: &str,
    are_all_stale: bool,
) -> Result<BTreeSet<(u32, u32)>, XlsxError> {
    let (mut reader, mut places) = (book.worksheet_cells_reader(sheet)?, BTreeSet::new());
    while let Some(cell) = reader.next_cell_with_formula_metadata()? {
        if cell.formula.is_some() && (are_all_stale || cell.value == DataRef::Empty) {
            places.insert(cell.pos);
        }
    }
    Ok(places)
}

/// A number keeps what its format says of its unit, so that neither 10% nor €5 passes for dollars.
fn text_of(value: &DataRef, format: &str) -> String {
    let number = |value: f64| match format.chars().find(|it| "%€£¥₹".contains(*it)) {
        Some('%') => format!("{}%", as_shown(value * 100.0)),
        Some(currency) if !format.contains(&format!("_{currency}")) => {
            format!("{currency}{}", as_shown(value))
        }
        _ => as_shown(value).to_string(),
    };
    match value {
        DataRef::Int(value) => number(*value as f64),
        DataRef::Float(value) => number(*value),
        DataRef::String(text) => text.trim().into(),
        DataRef::SharedString(text) => text.trim().into(),
        DataRef::Bool(value) => value.to_string(),
        DataRef::DateTime(_) | DataRef::DateTimeIso(_) | DataRef::DurationIso(_) => "a date or a time".into(),
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    }
}

/// A spreadsheet hides the error of binary fractions, by which 1100.1 - 1000 is 100.09999999999991.
fn as_shown(value: f64) -> f64 {
    // Adding zero takes the sign off a negative one.
    (value * 1e7).round() / 1e7 + 0.0
}
