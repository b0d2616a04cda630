//! `payroll history`, and the sums of several paydays.

use std::fmt;

use anyhow::Result;
use clap::Args;
use jiff::civil::{Date, date};
use serde::Serialize;
use veilpay_payroll::{Micros, Period, write_row};
use veilpay_payroll_client::{History, HistorySums};

use super::{office::Office, statements::write_lines};
use crate::exit::Exit;

#[derive(Args)]
pub struct HistoryArgs {
    /// The first day [default: the firm's first]
    #[arg(long, value_name = "DATE")]
    from: Option<Date>,
    /// The last day [default: the firm's last]
    #[arg(long, value_name = "DATE")]
    to: Option<Date>,
    /// Both days at once, such as 2027-Q1
    #[arg(long, value_name = "DATES", conflicts_with_all = ["from", "to"])]
    period: Option<Period>,
    /// Print only the journal, as CSV
    #[arg(long)]
    csv: bool,
}

#[derive(Serialize)]
struct Listed(History);

/// The journal has a row for each of its lines.
struct Journal(History);

#[derive(Serialize)]
struct Summed {
    days: Period,
    #[serde(flatten)]
    sums: HistorySums,
    notes: Vec<String>,
}

impl Office<'_> {
    pub async fn history(&self, args: &HistoryArgs) -> Result<()> {
        let (first, last) = (args.from.unwrap_or(date(1970, 1, 1)), args.to.unwrap_or(date(2999, 12, 31)));
        if last < first {
            return Err(Exit::BadInput.because("--to lies before --from"));
        }
        let history = self.employer.history(args.period.unwrap_or(Period { first, last })).await?;
        self.warn_of_deposits().await?;
        self.warn_of_withdrawal().await?;
        if !args.csv || self.output.is_json() {
            return self.output.figures(&Listed(history));
        }
        history.notes.iter().for_each(|it| self.output.warn(it));
        self.output.result(&Journal(history).to_string())
    }

    /// For days that are no payday's period, such as a quarter.
    pub async fn sums(&self, days: Period) -> Result<()> {
        let History { sums, notes, .. } = self.employer.history(days).await?;
        self.output.figures(&Summed { days, sums, notes })
    }
}

fn write_sums(f: &mut fmt::Formatter<'_>, columns: &[(&str, HistorySums)], notes: &[String]) -> fmt::Result {
    let sums = || columns.iter().map(|it| it.1);
    write_row(f, "Sums", columns.iter().map(|it| it.0))?;
    write_row(f, "Runs", sums().map(|it| it.runs))?;
    write_row(f, "Payments", sums().map(|it| it.payments))?;
    write_lines(f, &Vec::from_iter(sums().map(|it| it.amounts)))?;
    write_row(f, "Deposited", sums().map(|it| it.deposited))?;
    write_row(f, "Withdrawn", sums().map(|it| it.withdrawn))?;
    notes.iter().try_for_each(|it| writeln!(f, "{it}"))
}

impl fmt::Display for Listed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let History { entries, sums, quarters, notes, .. } = &self.0;
        let shown = |it: Micros| if it.0 == 0 { String::new() } else { it.to_string() };
        for entry in entries {
            writeln!(f, "{}  {}", entry.date, entry.words)?;
            for line in &entry.journal {
                let row =
                    format!("  {:<28}{:>18}{:>18}", line.account, shown(line.debit), shown(line.credit));
                writeln!(f, "{}", row.trim_end())?;
            }
        }
        let all = (quarters.len() != 1).then_some(("In all", *sums));
        write_sums(
            f,
            &Vec::from_iter(quarters.iter().map(|(name, it)| (name.as_str(), *it)).chain(all)),
            notes,
        )
    }
}

impl fmt::Display for Journal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "entry,date,description,account,debit,credit")?;
        for (number, entry) in (1..).zip(&self.0.entries) {
            let words = entry.words.replace('"', "\"\"");
            for line in &entry.journal {
                let [debit, credit] =
                    [line.debit, line.credit].map(|it| it.to_string().replace(['$', ','], ""));
                writeln!(f, "{number},{},\"{words}\",{},{debit},{credit}", entry.date, line.account)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Summed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<18}{}", "Pay dates", self.days)?;
        write_sums(f, &[("In all", self.sums)], &self.notes)
    }
}
