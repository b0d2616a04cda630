//! Finds a file's header, and in it the column of each field.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{
    Field, Layout, Problem,
    field::Form,
    table::{Record, begins_as_address, quoted},
};

/// A header is looked for in so many rows.
pub(super) const ROWS_SEARCHED: usize = 50;
const COLUMNS_NAMED: usize = 30;

/// `Credit limit (USD)` becomes `creditlimit`. Any other unit stays, such as `%` or `€`.
pub(super) fn simplified(header: &str) -> String {
    let is_filler = |it: &char| it.is_whitespace() || "_-.:*()[]$".contains(*it);
    let letters: String = header.to_lowercase().chars().filter(|it| !is_filler(it)).collect();
    letters.trim_end_matches("inusd").trim_end_matches("usd").to_owned()
}

/// The columns that may be a field's. Its own name goes before any synonym.
pub(super) fn candidates(header: &Record, field: Field, layout: &Layout) -> Vec<usize> {
    let matching = |test: &dyn Fn(&str) -> bool| -> Vec<usize> {
        header.texts().enumerate().filter(|(_, text)| test(text)).map(|(column, _)| column).collect()
    };
    let chosen = layout.columns.get(&field);
    let name = chosen.map_or(field.name(), |name| name.trim()).to_lowercase();
    match matching(&|text| !name.is_empty() && text.to_lowercase() == name) {
        exact if !exact.is_empty() => exact,
        _ if chosen.is_some() => {
            let columns = 0..header.texts().count();
            columns.filter(|column| name == format!("#{}", column + 1)).collect()
        }
        _ => matching(&|text| field.is_called(&simplified(text))),
    }
}

pub(super) fn column_of(header: &Record, field: Field, layout: &Layout) -> Option<usize> {
    <[usize; 1]>::try_from(candidates(header, field, layout)).ok().map(|[column]| column)
}

/// The row that is most like a header, and how much so. It names the most fields, and a worker follows it.
pub(super) fn find(records: &[Record], layout: &Layout) -> Option<(usize, impl Ord + use<>)> {
    let likeness = |(index, record): (usize, &Record)| {
        let named = Field::all().filter(|&field| !candidates(record, field, layout).is_empty()).count();
        let leads = record.cells.is_ok() && records.get(index + 1).is_some_and(Record::has_address);
        (index, (named, leads, record.filled(), Reverse(index)))
    };
    let rows = records.iter().take(ROWS_SEARCHED).enumerate();
    rows.filter(|(_, record)| !record.has_address()).map(likeness).max_by_key(|(_, likeness)| *likeness)
}

/// Where each field is. `above` are the rows before the header, which must hold no worker.
pub(super) fn columns(
    above: &[Record],
    header: &Record,
    form: Form,
    layout: &Layout,
) -> Result<BTreeMap<Field, usize>, Problem> {
    let problem = |record: &Record, reason| Problem { line: record.line, reason };
    header.cells.as_ref().map_err(|reason| problem(header, reason.clone()))?;
    let mut columns = BTreeMap::new();
    for field in form.fields() {
        let chosen = layout.columns.get(&field).filter(|name| !name.is_empty());
        match candidates(header, field, layout)[..] {
            [column] if columns.values().any(|&other| other == column) => {
                return Err(problem(
                    header,
                    format!("the column {} is used twice", quoted(header.text(column))),
                ));
            }
            [column] => _ = columns.insert(field, column),
            [] if !form.needs(field) && chosen.is_none() => {}
            _ => {
                let found: Vec<_> = header.texts().take(COLUMNS_NAMED).map(quoted).collect();
                let reason = format!(
                    "the header must have one column named {:?}, and has {}. Rename a column, or say which one \
                     holds the {field}",
                    chosen.map_or(field.name(), String::as_str),
                    found.join(", "),
                );
                return Err(problem(header, reason));
            }
        }
    }
    for record in above {
        record.cells.as_ref().map_err(|reason| problem(record, reason.clone()))?;
        if begins_as_address(record.text(columns[&Field::Address])) {
            return Err(problem(
                record,
                format!("a worker stands above the header, which is line {}", header.line),
            ));
        }
    }
    Ok(columns)
}
