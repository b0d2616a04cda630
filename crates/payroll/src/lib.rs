//! The employer's and the worker's side of the Payroll contract.

pub mod contract;
mod money;
pub mod sheet;

pub use money::{AmountError, Cents, Micros, Rate};
