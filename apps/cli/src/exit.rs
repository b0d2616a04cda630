//! Exit codes, so that a script can tell what to do next.

use std::{
    io::{Write, stderr},
    process::ExitCode,
};

use serde::Serialize;
use veilpay_chain::{SendError, VerifyError};
use veilpay_node::{Alarm, BadConfig};

use crate::output::Output;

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

    fn of(error: &anyhow::Error) -> Self {
        let stated = error.downcast_ref::<Failure>().map(|failure| failure.exit);
        stated
            .or_else(|| error.is::<Alarm>().then_some(Self::Alarm))
            .or_else(|| error.is::<BadConfig>().then_some(Self::BadInput))
            .or_else(|| error.downcast_ref().map(crate::payroll::exit_of))
            .or_else(|| error.downcast_ref().map(Self::of_unverified))
            .or_else(|| {
                matches!(error.downcast_ref(), Some(SendError::TooDear { .. })).then_some(Self::Delayed)
            })
            .unwrap_or(Self::Failed)
    }

    pub fn of_unverified(error: &VerifyError) -> Self {
        if error.is_mismatch() { Self::BadInput } else { Self::Down }
    }
}

/// Prints the error with its causes, on standard error.
pub fn report(error: &anyhow::Error, output: Output) -> ExitCode {
    let exit = Exit::of(error);
    let line = if output.is_json() {
        serde_json::json!({ "error": exit, "message": format!("{error:#}") }).to_string()
    } else {
        format!("error: {error:#}")
    };
    // The error may be that the disk which holds the log is full. The exit code must still tell.
    let _ = writeln!(stderr(), "{line}");
    ExitCode::from(exit as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_that_a_node_returns_ends_it_with_code_7() {
        assert_eq!(Exit::of(&Alarm("its final blocks differ".into()).into()) as u8, 7);
    }
}
