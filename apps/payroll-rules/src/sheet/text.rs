//! Splits CSV and its relatives into cells.
//!
//! CSV libraries read on after a stray quotation mark, and then take every worker up to the next one for a part of
//! a cell. Here a cell is quoted whole or has no quotation mark, and one of several lines may hold no address.

use std::iter;

use encoding_rs::Encoding;

use super::table::{Cell, MAX_COLUMNS, Record, is_control, quoted};

pub(super) const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

/// A byte order mark goes before the `encoding` that the user names. Nothing is guessed.
pub(super) fn decode(file: &[u8], encoding: Option<&str>) -> Result<String, String> {
    let name = encoding.unwrap_or("utf-8");
    let encoding = Encoding::for_label_no_replacement(name.as_bytes());
    let (text, ..) =
        encoding.ok_or(format!("{} is no encoding, such as windows-1252", quoted(name)))?.decode(file);
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n"))
}

/// All that are not blank.
pub(super) fn records(text: &str, separator: char) -> impl Iterator<Item = Record> {
    let leaves_quote_open = |line: &str| line.matches('"').count() % 2 == 1;
    let mut lines = (1..).zip(text.split('\n'));
    let next = move || {
        let (line, first) = lines.next()?;
        let mut ahead = lines.clone();
        if leaves_quote_open(first)
            && let Some(last) = ahead.position(|(_, text)| leaves_quote_open(text))
        {
            let more = lines.clone().take(last + 1).flat_map(|(_, text)| ["\n", text]);
            let cells = split(&iter::once(first).chain(more).collect::<String>(), separator);
            if cells.is_ok() {
                lines = ahead;
                return Some(Record { line, cells, is_hidden: false });
            }
        }
        Some(Record { line, cells: split(first, separator), is_hidden: false })
    };
    iter::from_fn(next).filter(|record| !record.is_blank())
}

fn split(record: &str, separator: char) -> Result<Vec<Cell>, &'static str> {
    if record.contains(is_control) {
        return Err("it holds a control character");
    }
    let mut is_quoted = false;
    let cells = record.split(|it| {
        is_quoted ^= it == '"';
        it == separator && !is_quoted
    });
    let cells: Vec<_> = cells.take(MAX_COLUMNS + 1).collect();
    if cells.len() > MAX_COLUMNS {
        return Err("it has more cells than a spreadsheet has columns");
    }
    let cell = |raw: &str| {
        let may_hide_a_worker = raw.contains('\n') && (raw.contains("0x") || raw.contains("0X"));
        let text = match raw.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(inner) if !may_hide_a_worker && !inner.replace("\"\"", "").contains('"') => inner.trim(),
            None if !raw.contains('"') => raw.trim(),
            _ => return Err("a quotation mark is left open, or misplaced"),
        };
        Ok(Cell {
            follows_comma: separator == ',' && raw.starts_with(text),
            precedes_comma: separator == ',' && raw.ends_with(text),
            follows_space: separator == ',' && raw.starts_with(' '),
            ..if text.contains('"') {
                Cell::showing(&text.replace("\"\"", "\""))
            } else {
                Cell::showing(text)
            }
        })
    };
    let mut row = Vec::with_capacity(cells.len());
    for raw in cells {
        row.push(cell(raw)?);
    }
    Ok(row)
}
