//! `veilpay payslip` and `veilpay advance`, at a firm of the first release.

use anyhow::Result;
use veilpay_payroll::{AdvanceStep, Cents, Micros, Payslips, Split, Worker};
use veilpay_payroll_client::Lines;
use veilpay_protocol::Address;

use crate::{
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

pub async fn advance(at: &AtFirm, amount: Option<Cents>, reference: &str, output: Output) -> Result<()> {
    let (firm, identity) = at.open().await?;
    let employer = firm.employer();
    name_employer(employer, output);
    let worker = Worker::new(firm, identity);
    let report = |step| {
        output.progress(match step {
            AdvanceStep::OpeningHeadroom => "Opening your headroom",
            AdvanceStep::ProvingCover => "Proving that your pay covers your limit, once for these terms",
            AdvanceStep::Checking => "The key nodes are checking that the amount fits, without seeing it",
            AdvanceStep::Settling => "Settling; if you interrupt, run the same command again",
        });
    };
    let Some(amount) = amount else {
        report(AdvanceStep::OpeningHeadroom);
        return output
            .result_at(employer, &Credit { drawn: None, when: None, headroom: worker.headroom().await? });
    };
    let advance = worker.advance(amount, reference, report).await?;
    output.result_at(
        employer,
        &Credit { drawn: Some(advance.drawn), when: Some(advance.when), headroom: advance.headroom },
    )
}
