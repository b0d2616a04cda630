//! Exit codes, so that a script can tell what to do next.

use serde::Serialize;
use veilpay_chain::VerifyError;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed
  2  bad command line
  3  bad input; nothing was sent
  4  refused by the network or a contract
  5  no answer yet; try again later
  6  the network is down, or lacks a quorum
  7  a node halted with an alarm; do not restart it before a person has looked
  8  outcome unknown: something was sent, and may yet take effect

Any command is safe to run again, from any machine.";

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Failed = 1,
    BadInput = 3,
    Refused = 4,
    Delayed = 5,
    Down = 6,
    Alarm = 7,
    Unknown = 8,
}

#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
struct Failure {
    exit: Exit,
    reason: String,
}

impl Exit {
    /// An error that ends the program with this code.
    pub fn because(self, reason: impl std::fmt::Display) -> anyhow::Error {
        Failure { exit: self, reason: format!("{reason:#}") }.into()
    }

    pub fn stated_in(error: &anyhow::Error) -> Option<Self> {
        error.downcast_ref::<Failure>().map(|failure| failure.exit)
    }

    pub fn of_unverified(error: &VerifyError) -> Self {
        if error.is_mismatch() { Self::BadInput } else { Self::Down }
    }
}
