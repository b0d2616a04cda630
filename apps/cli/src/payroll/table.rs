//! A list of workers, as CSV or as JSON.

use std::fmt;

use serde::{Serialize, Serializer};
use serde_json::{Map, Value, json};
use veilpay_payroll_rules::sheet::guarded;
use veilpay_protocol::Address;

/// Each row begins with a name and an address.
pub struct Table {
    header: Vec<&'static str>,
    rows: Vec<Vec<Value>>,
}

impl Table {
    pub fn of_workers(columns: impl IntoIterator<Item = &'static str>) -> Self {
        Self { header: ["name", "address"].into_iter().chain(columns).collect(), rows: Vec::new() }
    }

    /// A cell is text of our own, or null.
    pub fn push(&mut self, name: &str, worker: Address, cells: impl IntoIterator<Item = Value>) {
        self.rows.push([json!(name), json!(worker.to_string())].into_iter().chain(cells).collect());
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let names = || self.header.iter().map(|name| name.to_string());
        serializer.collect_seq(self.rows.iter().map(|row| Map::from_iter(names().zip(row.iter().cloned()))))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.header.join(","))?;
        for row in &self.rows {
            let cells: Vec<_> = row.iter().map(|cell| cell.as_str().unwrap_or_default()).collect();
            writeln!(f, "\"{}\",{}", guarded(&plain(cells[0])).replace('"', "\"\""), cells[1..].join(","))?;
        }
        Ok(())
    }
}

/// Somebody else's text, with nothing that a terminal would obey.
pub fn plain(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_text_in_a_spreadsheet_and_on_a_terminal() {
        let mut table = Table::of_workers(["net"]);
        table.push("=1+1,\"x\"\n\x1b[2J", Address::ZERO, [json!("-1.00")]);
        let expected =
            format!("name,address,net\n\"'=1+1,\"\"x\"\"\u{fffd}\u{fffd}[2J\",{},-1.00\n", Address::ZERO);
        assert_eq!(table.to_string(), expected);
    }
}
