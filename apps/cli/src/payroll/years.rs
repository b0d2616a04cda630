//! The table of each worker's year.

use anyhow::Result;
use serde_json::json;
use veilpay_payroll_client::{Lack, Lines, YearLine};

use super::{statements::shown, table::Table};
use crate::output::Output;

pub fn show_years(years: Vec<YearLine>, output: Output) -> Result<()> {
    if years.iter().any(|it| it.lacks == Some(Lack::Savings)) {
        output.warn(
            "the old firm changed its retirement rate between bonuses, so some rows have only their gross and taxes. To \
             fill them, give that year's pay files with --old-file, with the key that paid them and a ledger that has their blocks",
        );
    }
    let mut table = Table::of_workers(shown(Lines::default()).map(|(name, _)| name));
    for it in years {
        let known = match it.lacks {
            None => usize::MAX,
            Some(Lack::Savings) => 4,
            Some(Lack::Everything) => 0,
        };
        let cells =
            shown(it.lines).enumerate().map(|(index, (_, amount))| json!((index < known).then_some(amount)));
        table.push(&it.name, &it.number, it.worker, cells);
    }
    output.figures(&table)
}
