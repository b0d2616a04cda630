//! `veilpay payslip` and `veilpay advance`, at a firm of the first release.

use anyhow::Result;
use veilpay_payroll::{
    Cents, Micros,
    first_release::{Payslips, Split},
};
use veilpay_payroll_client::Lines;
use veilpay_protocol::Address;

use crate::{
    exit::Exit,
    output::Output,
    payroll::{
        party::{AtFirm, Party},
        results::{Credit, name_employer},
    },
};

pub async fn payslips(party: &Party, firm: Address) -> Result<Payslips> {
    Ok(Payslips::at(party.client().await?, firm, party.identity()?)
        .await?
        .with_timeout(party.host().await?.timeout()))
}

pub async fn payslip(party: &Party, firm: Address, run: Option<u32>, output: Output) -> Result<()> {
    let payslips = payslips(party, firm).await?;
    name_employer(payslips.employer(), output);
    output.progress("Asking the key nodes, who answer once the payment is final");
    let show_net = |run, net| output.progress(format!("Net pay for run {run}: {net}"));
    output.result_at(payslips.employer(), &payslips.open(run, show_net).await?)
}

/// The sums of a tax year, and the bonuses in them.
pub async fn year(party: &Party, firm: Address, year: u16) -> Result<(Lines, Micros)> {
    let last = payslips(party, firm).await?.open_last_of(year).await?;
    let Split { gross, federal, state, social, retirement, net } = last.year_to_date;
    let repaid = last.year_to_date.repaid();
    Ok((
        Lines { gross, federal, state, social, retirement, repaid, net, ..Lines::default() },
        last.bonus_to_date,
    ))
}

pub async fn advance(at: &AtFirm, amount: Option<Cents>, output: Output) -> Result<()> {
    const CLOSED: &str = "nothing can be drawn from a firm of the first release. Its employer must first run `veilpay \
        payroll move`";
    let (firm, identity) = at.open().await?;
    if amount.is_some() {
        return Err(Exit::Refused.because(CLOSED));
    }
    name_employer(firm.employer(), output);
    let headroom = firm.headroom(&identity).await?;
    output.warn(CLOSED);
    output.result_at(firm.employer(), &Credit { drawn: None, when: None, headroom })
}
