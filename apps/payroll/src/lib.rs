//! Payroll outside a browser. [`Native`] does the IO of `veilpay_payroll_client`, which decides what is done.
//!
//! A call that changes a firm returns once the change is final, or with [`Error::Unknown`] if it cannot tell in time.
#![warn(missing_docs)]

mod approving;
mod error;
pub mod first_release;
mod host;
mod outcome;
mod relayed;

pub use approving::approve;
pub use error::Error;
pub use first_release::statement::{DUE, Taxes, write_row};
pub use host::{Keys, Native, network_of};
pub use outcome::{Outcome, When};
pub use relayed::Employee;
pub use veilpay_payroll_rules::{
    AmountError, Cents, Micros, Period, PeriodName, Rate, Review, Verdict, sheet,
};
