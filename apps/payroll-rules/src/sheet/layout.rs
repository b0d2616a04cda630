//! What its user says about a file.

use std::collections::BTreeMap;

use serde::Deserialize;
use ts_rs::TS;

use super::field::Field;

/// What its user says about a file. By default, nothing.
#[derive(Clone, Debug, Default, Deserialize, TS)]
#[serde(default)]
pub struct Layout {
    /// The header of a field's column, or its place, such as `#1`. An empty one says that there is no such column.
    pub columns: BTreeMap<Field, String>,
    /// The headers or places of columns that count for nothing. A file need not have them.
    pub ignore: Vec<String>,
    /// Needed if several sheets of a workbook list workers. It also says that the others count for nothing.
    pub sheet: Option<String>,
    /// Of text that is neither UTF-8 nor has a byte order mark, such as `windows-1252`.
    pub encoding: Option<String>,
    // Off by default. Gain: reads an export that has a line for each kind of earning. Why off: a line that was
    // pasted twice would be paid twice. Turn on: for such an export. See journal/reading-files.md.
    /// A worker may have several lines, whose bonuses are added up.
    pub add_up: bool,
}
