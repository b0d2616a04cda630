//! Results go to standard output, for people or as JSON. Progress goes to standard error.

use std::{
    fmt::Display,
    io::{Write, stderr},
    sync::OnceLock,
};

use anyhow::Result;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_client::AsOf;
use veilpay_protocol::Address;

/// A process runs one command, on one ledger.
static AS_OF: OnceLock<AsOf> = OnceLock::new();

pub fn note_as_of(as_of: AsOf) {
    AS_OF.get_or_init(|| as_of);
}

/// For a command that reads the ledger alone, and asks no gateway.
pub async fn note_final_block(rpc: &Rpc) -> Result<(), RpcError> {
    let block = rpc.header(Tag::Finalized).await?;
    note_as_of(AsOf { block: block.number, time_s: block.timestamp, final_elsewhere: None });
    Ok(())
}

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

    /// The same for figures from the ledger, which say as of when they hold. No client can always tell an endpoint that
    /// has stopped from a ledger that is idle.
    pub fn figures(self, result: &(impl Serialize + Display)) -> Result<()> {
        let Some(&AsOf { block, time_s, final_elsewhere }) = AS_OF.get() else { return self.result(result) };
        if let Some(height) = final_elsewhere {
            self.warn(format!(
                "block {height} is final, but the ledger's endpoint has heard so only of block {block}"
            ));
        }
        let time = Timestamp::from_second(time_s.try_into()?)?;
        let (mut value, line) = (serde_json::to_value(result)?, format!("As of block {block}, at {time}."));
        let is_table = value.is_array();
        let objects = match &mut value {
            Value::Array(rows) => &mut rows[..],
            object => std::slice::from_mut(object),
        };
        for object in objects.iter_mut().filter_map(Value::as_object_mut) {
            object.extend([("as_of_block".into(), json!(block)), ("as_of_time".into(), json!(time))]);
        }
        let text = match self.json {
            true => serde_json::to_string_pretty(&value)?,
            // A table is CSV, which other programs read.
            false if is_table => {
                self.progress(line);
                result.to_string()
            }
            false => format!("{}\n{line}", result.to_string().trim_end()),
        };
        Ok(veilpay_node::process::print(text)?)
    }

    /// The same for a worker. Anyone can create a genuine payroll and hire anyone, so a script is told whose it is.
    pub fn result_at(self, employer: Address, result: &(impl Serialize + Display)) -> Result<()> {
        self.figures(&AtEmployer { employer, result })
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
