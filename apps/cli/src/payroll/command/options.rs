//! Groups of options.

use anyhow::Result;
use clap::Args;
use veilpay_payroll::{Cents, Rate};
use veilpay_payroll_client::abi::Rates;
use veilpay_protocol::Address;

use crate::{money_arg::payee, payroll::party::AtFirm};

const PAYEES: &str = "Who gets what a firm with a token withholds. At first it is the employer";

#[derive(Args)]
#[group(id = "payees")]
pub struct PayeeArgs {
    /// For federal tax
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    federal_to: Option<Address>,
    /// For state tax
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    state_to: Option<Address>,
    /// For social security
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    social_to: Option<Address>,
    /// For retirement savings
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    retirement_to: Option<Address>,
    /// For all garnishments
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    garnishment_to: Option<Address>,
    /// For all other deductions
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    deductions_to: Option<Address>,
}

impl PayeeArgs {
    pub fn names_any(&self) -> bool {
        self.over([Address::ZERO; 6]) != [Address::ZERO; 6]
    }

    /// Those that are not given stay as in `present`.
    pub fn over(&self, present: [Address; 6]) -> [Address; 6] {
        let given = [
            self.federal_to,
            self.state_to,
            self.social_to,
            self.retirement_to,
            self.garnishment_to,
            self.deductions_to,
        ];
        std::array::from_fn(|line| given[line].unwrap_or(present[line]))
    }
}

#[derive(Args)]
pub struct OfficerArgs {
    /// The employer's address from now on
    #[arg(long, value_name = "ADDRESS")]
    pub employer: Address,
    /// Who must approve each change too. Without it, nobody
    #[arg(long, value_name = "ADDRESS")]
    pub approver: Option<Address>,
}

#[derive(Args)]
pub struct SampleArg {
    // Off by default. Gain: a trial firm can use the sample's auditor. Why off: the pages give that key to every
    // visitor. Turn on: for made-up figures only. See journal/bugs/sample-auditor.md.
    /// Accept one of the sample's accounts as the reader, although its key is public
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(Args)]
pub struct TermArgs {
    /// The worker's address or staff number
    pub worker: crate::payroll::worker_arg::WorkerArg,
    /// Such as 4200.00
    #[arg(value_name = "DOLLARS")]
    pub amount: Cents,
    #[command(flatten)]
    pub at: AtFirm,
}

#[derive(Args)]
pub struct YearArg {
    /// The tax year [default: the firm's current one]
    #[arg(long)]
    pub year: Option<u16>,
}

#[derive(Args)]
pub struct QuotaArg {
    // Off by default. Gain: the clerk learns beforehand whether the work would be best effort. Not measured.
    // Why off: with it, nobody is hired or paid. Turn on: before a large file. No journal entry covers the
    // flag; journal/best-effort.md explains quotas.
    /// Only say whether the firm's quota covers the file, and send nothing
    #[arg(long, conflicts_with = "dry_run")]
    pub check_quota: bool,
}

#[derive(Args)]
pub struct RateArgs {
    /// Federal tax, such as 22
    #[arg(long, value_name = "PERCENT")]
    federal: Rate,
    /// State tax, such as 5
    #[arg(long, value_name = "PERCENT")]
    state: Rate,
    /// Social security, such as 6.2
    #[arg(long, value_name = "PERCENT")]
    social: Rate,
    /// Retirement savings, such as 4
    #[arg(long, value_name = "PERCENT")]
    retirement: Rate,
}

impl RateArgs {
    pub fn check(&self) -> Result<Rates> {
        Ok(Rates::of([self.federal, self.state, self.social, self.retirement])?)
    }
}
