//! `veilpay payslip` and `veilpay advance`.

use std::fmt;

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use veilpay_payroll::{AdvanceStep, Cents, Micros, Worker};

use super::AtFirm;
use crate::output::Output;

#[derive(Args)]
pub struct PayslipArgs {
    /// The pay run [default: the one that you were paid in last]
    #[arg(long)]
    run: Option<u32>,
    #[command(flatten)]
    at: AtFirm,
}

#[derive(Args)]
pub struct AdvanceArgs {
    /// How much to draw, such as 250.00. Without it, shows how much you could
    #[arg(value_name = "DOLLARS")]
    amount: Option<Cents>,
    #[command(flatten)]
    at: AtFirm,
}

#[derive(Serialize)]
struct Credit {
    #[serde(skip_serializing_if = "Option::is_none")]
    drawn: Option<Micros>,
    headroom: Micros,
}

impl fmt::Display for Credit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(drawn) = self.drawn {
            writeln!(f, "Drew {drawn}. It will be repaid from your next pay.")?;
        }
        write!(f, "You can still draw {}.", self.headroom.max(Micros(0)))
    }
}

pub async fn payslip(args: PayslipArgs, output: Output) -> Result<()> {
    let (firm, identity) = args.at.open().await?;
    output.progress("Asking the key nodes, who answer once the request is final");
    output.result(&Worker::new(firm, identity).payslip(args.run).await?)
}

pub async fn advance(args: AdvanceArgs, output: Output) -> Result<()> {
    let (firm, identity) = args.at.open().await?;
    let worker = Worker::new(firm, identity);
    let report = |step| {
        output.progress(match step {
            AdvanceStep::OpeningHeadroom => "Opening your headroom",
            AdvanceStep::Checking => "The key nodes are checking that the amount fits, without seeing it",
            AdvanceStep::Settling => "Settling; from here on it is drawn even if you interrupt",
        });
    };
    let Some(amount) = args.amount else {
        report(AdvanceStep::OpeningHeadroom);
        return output.result(&Credit { drawn: None, headroom: worker.headroom().await? });
    };
    let advance = worker.advance(amount, report).await?;
    output.result(&Credit { drawn: Some(advance.drawn), headroom: advance.headroom })
}
