//! A key node calls the roll: it finds out which operators vote, and marks on the ledger those that should lose their seats.
//!
//! It decides no read, and shares nothing with the way that reads take. [`Roll`] makes the decisions, and [`RollCall`]
//! does their IO.

mod calling;
mod listing;
mod machine;
mod marking;
mod sampling;
mod values;

pub use calling::RollCall;
pub use machine::{Attendance, Findings, Reply, Roll};
pub use marking::Spare;
pub use values::Sample;
