//! `veilpay payslip` and `veilpay advance`.

use std::fmt;

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use veilpay_payroll::{AdvanceStep, Cents, Micros, When, Worker};

use super::{AtFirm, HOW_TO_REPEAT, ReferenceArg};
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
    reference: ReferenceArg,
    #[command(flatten)]
    at: AtFirm,
}

#[derive(Serialize)]
struct Credit {
    #[serde(skip_serializing_if = "Option::is_none")]
    drawn: Option<Micros>,
    #[serde(skip_serializing_if = "Option::is_none")]
    when: Option<When>,
    headroom: Micros,
}

impl fmt::Display for Credit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.drawn.zip(self.when) {
            Some((drawn, When::Now)) => writeln!(f, "Drew {drawn}. It will be repaid from your next pay.")?,
            Some((drawn, When::Before)) => {
                writeln!(f, "You drew {drawn} before, and nothing was drawn now. {HOW_TO_REPEAT}")?
            }
            None => {}
        }
        write!(f, "You can still draw {}.", self.headroom.max(Micros(0)))
    }
}

impl AtFirm {
    /// Anyone can create a genuine payroll and hire anyone, so a worker is told whose it is.
    async fn worker(&self, output: Output) -> Result<Worker> {
        let (firm, identity) = self.open().await?;
        output.progress(format!("This is the payroll of {}", firm.employer()));
        Ok(Worker::new(firm, identity))
    }
}

pub async fn payslip(args: PayslipArgs, output: Output) -> Result<()> {
    let worker = args.at.worker(output).await?;
    output.progress("Asking the key nodes, who answer once the payment is final");
    let show_net = |run, net| output.progress(format!("Net pay for run {run}: {net}"));
    output.result(&worker.payslip_net_first(args.run, show_net).await?)
}

pub async fn advance(args: AdvanceArgs, output: Output) -> Result<()> {
    let worker = args.at.worker(output).await?;
    let report = |step| {
        output.progress(match step {
            AdvanceStep::OpeningHeadroom => "Opening your headroom",
            AdvanceStep::Checking => "The key nodes are checking that the amount fits, without seeing it",
            AdvanceStep::Settling => "Settling; if you interrupt, run the same command again",
        });
    };
    let Some(amount) = args.amount else {
        report(AdvanceStep::OpeningHeadroom);
        return output.result(&Credit { drawn: None, when: None, headroom: worker.headroom().await? });
    };
    let advance = worker.advance(amount, &args.reference.reference, report).await?;
    output.result(&Credit {
        drawn: Some(advance.drawn),
        when: Some(advance.when),
        headroom: advance.headroom,
    })
}
