//! Splits CSV and its relatives into cells.
//!
//! CSV libraries read on after a stray quotation mark, and then take every worker up to the next one for a part of
//! a cell. Here a cell is quoted whole or has no quotation mark, and one of several lines may hold no address.

use std::iter;

use super::table::{Cell, Record, may_hold_address};

pub(super) const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

/// A byte order mark tells UTF-16. Otherwise names may be in any encoding that leaves ASCII alone.
pub(super) fn decode(file: &[u8]) -> String {
    let (text, ..) = encoding_rs::UTF_8.decode(file);
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n")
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
                return Some(Record { line, cells });
            }
        }
        Some(Record { line, cells: split(first, separator) })
    };
    iter::from_fn(next).filter(|record| !record.is_blank())
}

fn split(record: &str, separator: char) -> Result<Vec<Cell>, String> {
    // An editor may show any of these as the end of a line.
    let is_odd =
        |it: char| (it.is_control() && !"\t\n".contains(it)) || matches!(it, '\u{2028}' | '\u{2029}');
    if record.contains(is_odd) {
        return Err("it holds a control character".into());
    }
    let mut is_quoted = false;
    let cells = record.split(|it| {
        is_quoted ^= it == '"';
        it == separator && !is_quoted
    });
    let cell = |raw: &str| {
        let may_hide_a_worker = raw.contains('\n') && may_hold_address(raw);
        let text = match raw.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(inner) if !may_hide_a_worker && !inner.replace("\"\"", "").contains('"') => inner.trim(),
            None if !raw.contains('"') => raw.trim(),
            _ => return Err("a quotation mark is left open, or misplaced".into()),
        };
        Ok(Cell {
            text: text.replace("\"\"", "\""),
            follows_comma: separator == ',' && raw.starts_with(text),
            precedes_comma: separator == ',' && raw.ends_with(text),
        })
    };
    cells.map(cell).collect()
}
