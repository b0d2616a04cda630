//! Payroll outside a browser. It has two parts:
//!
//! - [`Native`] does the IO of `veilpay_payroll_client`, which is the client of today's firms.
//! - [`Employer`], [`Worker`] and [`Firm`] are the client of the first release's firms (`contracts/src/apps`).
//!
//! [`Employer`] and [`Worker`] each act with one key and keep nothing on disk. The ledger says what is done,
//! so whatever was interrupted is resumed by asking for it again. A call that changes the firm returns once
//! the change is final, or with [`Error::Unknown`] if it cannot tell in time.
#![warn(missing_docs)]

mod approving;
pub mod contract;
pub mod cover;
mod debt;
mod disclosure;
mod employer;
mod error;
mod fingerprint;
mod firm;
mod founding;
mod host;
mod idempotency;
mod outcome;
mod payslips;
mod rejection;
mod relayed;
mod statement;
mod worker;

pub use approving::approve;
pub use debt::Debt;
pub use employer::{Employer, Outcome, PayOptions, PayPlan, Progress};
pub use error::{Error, Rejection};
pub use fingerprint::FingerprintKey;
pub use firm::Firm;
pub use founding::Founding;
pub use host::{Keys, Native, network_of};
pub use idempotency::When;
pub use payslips::Payslips;
pub use relayed::Employee;
pub use statement::{DUE, LatestRun, Payslip, Split, Summary, Taxes, Totals, write_row};
pub use veilpay_payroll_rules::{
    AmountError, Cents, Micros, Period, PeriodName, Rate, Review, Verdict, sheet,
};
pub use worker::{Advance, AdvanceStep, Worker};
