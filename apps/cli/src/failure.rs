//! Ends the program after an error.

use std::{
    io::{Write, stderr},
    process::ExitCode,
};

use veilpay_chain::SendError;
use veilpay_node::{Alarm, BadConfig};

use crate::{exit::Exit, output::Output};

pub fn exit_of(error: &anyhow::Error) -> Exit {
    Exit::stated_in(error)
        .or_else(|| error.is::<Alarm>().then_some(Exit::Alarm))
        .or_else(|| error.is::<BadConfig>().then_some(Exit::BadInput))
        .or_else(|| crate::payroll::failures::exit_in(error))
        .or_else(|| error.downcast_ref().map(Exit::of_unverified))
        .or_else(|| matches!(error.downcast_ref(), Some(SendError::TooDear { .. })).then_some(Exit::Delayed))
        .unwrap_or(Exit::Failed)
}

/// Prints the error with its causes, on standard error.
pub fn report(error: &anyhow::Error, output: Output) -> ExitCode {
    let exit = exit_of(error);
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
        assert_eq!(exit_of(&Alarm("its final blocks differ".into()).into()) as u8, 7);
    }
}
