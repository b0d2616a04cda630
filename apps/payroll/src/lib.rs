//! The employer's and the worker's side of the Payroll contract.
//!
//! [`Employer`] and [`Worker`] each act with one key and keep nothing on disk. The ledger says what is done,
//! so whatever was interrupted is resumed by asking for it again. A call that changes the firm returns once
//! the change is final, or with [`Error::Unknown`] if it cannot tell in time.

pub mod contract;
pub mod cover;
mod debt;
mod disclosure;
mod employer;
mod error;
mod fingerprint;
mod firm;
mod founding;
mod idempotency;
mod money;
mod outcome;
mod payslips;
mod period;
mod rejection;
pub mod sheet;
mod statement;
mod worker;

pub use debt::Debt;
pub use employer::{Employer, Outcome, PayOptions, PayPlan, Progress};
pub use error::Error;
pub use fingerprint::FingerprintKey;
pub use firm::Firm;
pub use founding::Founding;
pub use idempotency::When;
pub use money::{AmountError, Cents, Micros, Rate};
pub use payslips::Payslips;
pub use period::PeriodName;
pub use rejection::Rejection;
pub use statement::{LatestRun, Payslip, Split, Summary, Taxes, Totals};
pub use worker::{Advance, AdvanceStep, Worker};
