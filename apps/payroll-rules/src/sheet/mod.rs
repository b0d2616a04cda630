//! The files that an employer hires and pays from: CSV with any usual separator, and `.xlsx`.
//!
//! A file is read whole, and every bad line is named, before anything is encrypted or sent. It gives what its
//! author sees in it, or is refused. Columns are found by the header. Each is read, or only describes the workers, or
//! stops the file until a clerk says to ignore it. `vectors/sheets.json` has examples.
//!
//! A module imports only from the groups above its own.

// Cells, whatever the format.
mod table;

mod text;
mod workbook;

// What is asked for, and what comes of it.
mod amount;
mod contents;
mod export;
mod field;

mod layout;

// Which column holds what.
mod header;

mod columns;
mod opening;

// What each row is.
mod reader;

mod cuts;
mod totals;

mod times;
mod titles;

mod rows;

mod kinds;

mod links;
mod roster;

pub(crate) use self::{
    amount::Notation,
    contents::{About, Dated, Margins},
    links::refuse_nameless,
    table::quoted,
};
pub use self::{
    columns::column_keys,
    contents::{Column, IgnoredBy, Problem, Row, Sheet, SheetError},
    export::guarded,
    field::Field,
    kinds::{Amounts, Items, NewLink, NewTerms, Newcomer, Pay, Terms, bonuses, hires},
    layout::Layout,
    opening::{MAX_BYTES, Outline},
    reader::MAX_NUMBER_BYTES,
    roster::Listing,
};
