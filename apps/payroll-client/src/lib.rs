//! The employer's and the worker's side of a firm (`contracts/src/payroll`).
//!
//! All that touches a ledger, a key or a clock goes through [`Host`], so that a program and a page can run the same
//! code. Nothing is kept between calls. The final state says what is done, so whatever was interrupted is resumed by
//! asking for it again.
#![warn(missing_docs)]

pub mod abi;
mod approval;
mod attesting;
pub mod bindings;
mod cover;
mod dead_ends;
mod describe;
mod due;
mod earlier_code;
mod employer;
mod error;
mod firm;
mod funds;
mod grants;
mod handover;
mod history;
mod host;
mod job;
mod journal;
mod keyring;
mod lineage;
mod link;
mod log_search;
mod message;
mod moving;
mod order;
mod outsider;
mod overtaken;
mod progress;
mod proposal;
mod revival;
mod secret;
mod statement;
mod typos;
mod unpaid;
mod version;
mod wallet;
mod witnesses;
mod worker;

pub use approval::{Approval, Step};
pub use attesting::checks_in;
pub use cover::Claim;
pub use dead_ends::is_keyless;
pub use describe::{Check, Description, Effect, Facts, WorkerFacts};
pub use due::{Due, DueRun, Waiting};
pub use employer::{
    Cancellation, Contents, Cost, Employer, Enrolment, Examined, LinkStatus, Paid, ProposalFile,
    ProposalState, ProposalStatus, Sent, StaffMember, Submitted, Work,
};
pub use error::Error;
pub use firm::{Backing, Firm, Founding};
pub use funds::Funds;
pub use history::Posting;
pub use host::{Host, HostError, Opened, Opening, Plaintext, Plaintexts, TxLog};
pub use job::{Job, PayPeriod, Payday, PaymentId, Withdrawal};
pub use journal::{BookedRun, Entry as HistoryEntry, EntryKind, History, JournalLine, Sums as HistorySums};
pub use link::Link;
pub use message::{Message, Network, earlier_reader_secrets, reader_secret};
pub use moving::{Intent, Move, OldBonuses, OldFirm, Predecessor, Stage, check_cutoff};
pub use order::{Order, Percents};
pub use progress::Progress;
pub use proposal::{Prepared, Proposal};
pub use revival::{Revival, SpareOf};
pub use secret::Names;
pub use statement::{Lack, Lines, Payslip, RegisterLine, Taxes, Totals, YearLine};
pub use unpaid::Unpaid;
pub use veilpay_payroll_rules::{
    Cutoff, EarlierPeriod, means,
    sheet::{Amounts, Items, NewTerms, Newcomer, Pay},
};
pub use version::check_version;
pub use wallet::{Left, Wallet, Why};
pub use witnesses::{Remittance, Witnesses};
pub use worker::{Holder, WholeYear, Worker};
