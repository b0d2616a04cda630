//! A list of workers, as CSV or as JSON.

use std::fmt;

use serde::{Serialize, Serializer};
use serde_json::{Map, Value, json};
use veilpay_payroll_rules::sheet::guarded;
use veilpay_protocol::Address;

/// Each row begins with a name and an address. Staff numbers come last, if any worker has one.
pub struct Table {
    header: Vec<&'static str>,
    rows: Vec<Vec<Value>>,
}

impl Table {
    pub fn of_workers(columns: impl IntoIterator<Item = &'static str>) -> Self {
        let header = ["name", "address"].into_iter().chain(columns).chain(["staff_number"]);
        Self { header: header.collect(), rows: Vec::new() }
    }

    /// A cell is text of our own, or null.
    pub fn push(
        &mut self,
        name: &str,
        number: &str,
        worker: Address,
        cells: impl IntoIterator<Item = Value>,
    ) {
        let first = [json!(name), json!(worker.to_string())];
        self.rows.push(first.into_iter().chain(cells).chain([json!(number)]).collect());
    }

    fn has_numbers(&self) -> bool {
        self.rows.iter().any(|row| row[row.len() - 1] != "")
    }

    fn columns(&self) -> &[&'static str] {
        &self.header[..self.header.len() - usize::from(!self.has_numbers())]
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let columns = self.columns();
        let names = || columns.iter().map(|name| name.to_string());
        serializer.collect_seq(self.rows.iter().map(|row| Map::from_iter(names().zip(row.iter().cloned()))))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = self.columns();
        writeln!(f, "{}", columns.join(","))?;
        for row in &self.rows {
            let cells =
                columns.iter().zip(row).map(|(&column, cell)| match cell.as_str().unwrap_or_default() {
                    text if matches!(column, "name" | "staff_number") => {
                        format!("\"{}\"", guarded(&plain(text)).replace('"', "\"\""))
                    }
                    text => text.into(),
                });
            writeln!(f, "{}", Vec::from_iter(cells).join(","))?;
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
        table.push("=1+1,\"x\"\n\x1b[2J", "", Address::ZERO, [json!("-1.00")]);
        let expected =
            format!("name,address,net\n\"'=1+1,\"\"x\"\"\u{fffd}\u{fffd}[2J\",{},-1.00\n", Address::ZERO);
        assert_eq!(table.to_string(), expected);
        table.push("Ann", "=1", Address::ZERO, [json!("1.00")]);
        assert!(table.to_string().ends_with(",1.00,\"'=1\"\n"), "{table}");
    }
}
