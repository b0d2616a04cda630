//! `veilpay payslip` and `veilpay advance`.

use std::fmt;

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use veilpay_payroll::{AdvanceStep, Cents, Micros, Payslips, When, Worker};
use veilpay_protocol::Address;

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

/// Anyone can create a genuine payroll and hire anyone, so a worker is told whose it is.
fn name_employer(employer: Address, output: Output) {
    output.progress(format!("This is the payroll of {employer}"));
}

pub async fn payslip(args: PayslipArgs, output: Output) -> Result<()> {
    let AtFirm { payroll, party } = args.at;
    let (client, identity) = party.connect_to_read().await?;
    let payslips = Payslips::at(&client, payroll, identity).await?.with_timeout(party.timeout());
    name_employer(payslips.employer(), output);
    output.progress("Asking the key nodes, who answer once the payment is final");
    let show_net = |run, net| output.progress(format!("Net pay for run {run}: {net}"));
    output.result(&payslips.open(args.run, show_net).await?)
}

pub async fn advance(args: AdvanceArgs, output: Output) -> Result<()> {
    let (firm, identity) = args.at.open().await?;
    name_employer(firm.employer(), output);
    let worker = Worker::new(firm, identity);
    let report = |step| {
        output.progress(match step {
            AdvanceStep::OpeningHeadroom => "Opening your headroom",
            AdvanceStep::ProvingCover => "Proving that your pay covers your limit, once for these terms",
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
