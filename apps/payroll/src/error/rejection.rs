use std::fmt;

use alloy_primitives::Address;

/// An amount whose proof failed, and which the firm's books therefore hold as zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Rejection {
    Salary(Address),
    /// A salary that a run has paid as zero.
    PaidSalary {
        worker: Address,
        run: u32,
    },
    /// A salary that a run has paid, and that may have counted as zero. It has been replaced, and the ledger has lost
    /// the only logs that name it.
    UncheckedSalary {
        worker: Address,
        run: u32,
    },
    Limit(Address),
    Bonus {
        worker: Address,
        run: u32,
    },
    Deposit,
    Draw(Address),
    /// A part of the proof that the worker's pay covers its limit.
    Cover(Address),
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Salary(worker) => write!(f, "the salary of {worker}: set it again before the next pay"),
            Self::PaidSalary { worker, run } => {
                write!(f, "the salary of {worker}: run {run} paid the bonus alone, so make up for it")
            }
            Self::UncheckedSalary { worker, run } => {
                write!(f, "the salary of {worker}: ask whether the payslip of run {run} shows it")
            }
            Self::Limit(worker) => write!(f, "the credit limit of {worker}: set it again"),
            Self::Bonus { worker, run } => {
                write!(f, "the bonus of {worker}: run {run} paid the salary alone, so add it to the next run")
            }
            Self::Deposit => write!(f, "the deposit: make it again, with a new reference"),
            Self::Draw(worker) => write!(f, "the advance of {worker}: nothing was drawn, so ask again"),
            Self::Cover(worker) => write!(f, "a proof about the terms of {worker}: run the command again"),
        }
    }
}
