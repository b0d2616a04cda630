//! The options that name a payday.

use anyhow::Result;
use clap::Args;
use veilpay_payroll::{Period, PeriodName};

use super::failures::needs_move;

#[derive(Args)]
pub struct OffCycleArg {
    /// The reference of pay beside the ordinary, such as spot-bonus-7. It is public, includes no salary, and reaches
    /// each worker once
    #[arg(long, value_name = "REFERENCE", value_parser = reference)]
    pub off_cycle: Option<String>,
}

/// It is kept as it was typed, since the ledger's name for it has no capitals.
fn reference(text: &str) -> Result<String, &'static str> {
    text.parse::<PeriodName>().map(|_| text.into())
}

/// A payday that has begun.
#[derive(Args)]
pub struct Selection {
    /// The days that it paid for, such as 2027-01 [default: the latest]
    #[arg(long, value_name = "DATES", conflicts_with = "run")]
    pub period: Option<Period>,
    /// Its reference, if it was off-cycle
    #[arg(long, value_name = "REFERENCE", conflicts_with = "run")]
    pub off_cycle: Option<PeriodName>,
    /// Its number
    #[arg(long)]
    pub run: Option<u32>,
}

impl Selection {
    pub fn is_empty(&self) -> bool {
        self.period.is_none() && self.off_cycle.is_none() && self.run.is_none()
    }

    pub fn ordinary_days(&self) -> Option<Period> {
        self.period.filter(|_| self.off_cycle.is_none())
    }

    pub fn of_first_release(&self) -> Result<Option<u32>> {
        if self.period.is_some() || self.off_cycle.is_some() { Err(needs_move()) } else { Ok(self.run) }
    }
}
