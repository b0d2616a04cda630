//! Payroll's rules: reading files, amounts and periods, and reviewing a run before anything is sent.
//!
//! Nothing here reads a ledger, a clock or a disk. The command line and the employer's page each gather the facts,
//! and both run these functions on them, the page as WebAssembly. So no message names a flag or a button.
#![warn(missing_docs)]

mod cutoff;
mod dates;
mod history;
mod matching;
mod money;
mod period;
mod review;
pub mod sheet;
mod staff;
mod typos;
mod waiting;
mod withholding;

pub use cutoff::{Cutoff, PaidBeyond};
pub use history::{ChosenPeriod, EarlierPeriod, choose_period, rivals};
pub use money::{AMOUNT_LIMBS, AmountError, Cents, Micros, Rate};
pub use period::{Period, PeriodError, PeriodName};
pub use review::{
    Employee, Finding, HireFacts, Hired, Line, Member, Names, PayFacts, Review, Roster, RosterFacts,
    RosterOptions, Severity, Summary, Verdict, changes_since, earlier_salaries, is_contract,
    is_unusual_raise, lost_raises, new_numbers, paid_elsewhere, plan_roster, raises_in, review_dismissals,
    review_hire, review_pay, review_terms, review_unopened, second_wallets, wrong_numbers,
};
pub use staff::{Raise, Staff, StaffMember, number_key};
pub use typos::means;
pub use waiting::WaitingTax;
pub use withholding::{OldRun, retirement_by_runs, retirement_of};

/// What addresses, hashes and bytes are in the pages' types.
#[derive(ts_rs::TS)]
#[ts(type = "`0x${string}`")]
pub struct Hex;
