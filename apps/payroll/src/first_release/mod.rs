//! Firms of the first release, which can be read, settled and moved.
//!
//! Their contract is `contracts/released/b170554/Payroll`, whose source is in that commit. It cannot be upgraded.
//! [`Employer`] acts with one key and keeps nothing on disk. The ledger says what is done, so whatever was interrupted
//! is resumed by asking for it again.

pub mod contract;
mod debt;
mod disclosure;
mod employer;
mod fingerprint;
mod firm;
mod last_pay;
mod moving;
mod payslips;
mod periods;
mod readers;
pub(crate) mod statement;

pub use debt::Debt;
pub use employer::Employer;
pub use fingerprint::FingerprintKey;
pub(crate) use firm::COPY_LIMB;
pub use firm::Firm;
pub use last_pay::LastPay;
pub use payslips::Payslips;
pub use statement::{LatestRun, Payslip, Split, Summary, Totals};

const RECORDS_PER_QUERY: usize = 64;
const REQUESTS_IN_FLIGHT: usize = 32;
