//! Results go to standard output, for people or as JSON. Progress goes to standard error.

use std::{
    fmt::Display,
    io::{Write, stderr},
};

use anyhow::Result;
use serde::Serialize;
use veilpay_protocol::Address;

#[derive(Serialize)]
struct AtEmployer<'a, T> {
    employer: Address,
    #[serde(flatten)]
    result: &'a T,
}

impl<T: Display> Display for AtEmployer<'_, T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.result.fmt(f)
    }
}

#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints a command's one result.
    pub fn result(self, result: &(impl Serialize + Display)) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(result)? } else { result.to_string() };
        Ok(veilpay_node::process::print(text)?)
    }

    /// The same for a worker. Anyone can create a genuine payroll and hire anyone, so a script is told whose it is.
    pub fn result_at(self, employer: Address, result: &(impl Serialize + Display)) -> Result<()> {
        self.result(&AtEmployer { employer, result })
    }

    /// Says what a person should know before the command goes on. A script gets it as one line of JSON.
    pub fn warn(self, message: impl Display) {
        let _ = match self.json {
            true => writeln!(stderr(), "{}", serde_json::json!({ "warning": message.to_string() })),
            false => writeln!(stderr(), "warning: {message}"),
        };
    }

    /// Says what the command is waiting for. Nobody listening is no reason to stop.
    pub fn progress(self, message: impl Display) {
        if !self.json {
            let _ = writeln!(stderr(), "{message}");
        }
    }
}
