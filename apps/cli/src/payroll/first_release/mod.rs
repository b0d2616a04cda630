//! The commands of a firm of the first release, which can be read, settled and moved.

pub mod earlier;
mod moving;
pub mod worker;

use std::sync::Arc;

use anyhow::{Context, Result};
use veilpay_chain::Watcher;
use veilpay_client::Error as ClientError;
use veilpay_payroll::{
    Error,
    first_release::{Employer, Firm},
    sheet::Layout,
};
use veilpay_payroll_client::OldFirm;
use veilpay_payroll_rules::Staff;
use veilpay_protocol::{Address, Identity};

use super::{
    command::{Change, Command, NewCommand, YearArg},
    failures::needs_move,
    party::{AtFirm, Party},
    results::{Counted, Done, Treasury},
    revoke::nothing_revoked,
    years::show_years,
};
use crate::{exit::Exit, output::Output};

pub async fn run(command: &Command, at: &AtFirm, output: Output) -> Result<()> {
    let (firm, identity) = at.open().await?;
    let employer = || Employer::new(firm.clone(), identity.clone());
    moving::mind_the_move(command, at, output).await?;
    match command {
        Command::Move { paid_until, name, yes, .. } => {
            at.party.conclude(moving::move_firm(at, &employer()?, name, *paid_until, *yes, output).await)
        }
        Command::New(NewCommand::Statements { year, old_files, .. }) => {
            let old = OldFirm::at(at.party.host().await?.clone(), at.payroll);
            let bonuses = earlier::bonuses(&employer()?, old_files).await?;
            show_years(old.years(year.at(&firm).await?, &bonuses).await?, output)
        }
        Command::Show { .. } => output.figures(&firm.summary().await?),
        Command::Treasury { .. } => {
            let treasury = employer()?.treasury().await?;
            output.figures(&Treasury { treasury, set_aside: None, withdrawing: None })
        }
        Command::Pay { file, run, period, off_cycle, pay_date: None, hold: false, review, quota, .. }
            if off_cycle.off_cycle.is_none() && !quota.check_quota =>
        {
            let (employer, run) = (employer()?, run.ok_or_else(needs_move)?);
            let sheet = file.read(Layout::bonuses)?;
            let plan = employer.plan_pay(run, &sheet.rows, period.as_deref()).await?;
            // Confirming a run opens nothing, so it works while key nodes are down.
            if review.dry_run || !plan.is_done() {
                review.settle(&employer.review_pay(&sheet, &plan).await?, output)?;
            }
            if review.dry_run {
                return Ok(());
            }
            output.progress("Paying, and waiting for finality");
            output.result(&Counted { verb: "Paid", outcome: employer.pay(&plan).await? })
        }
        Command::Totals { which, .. } => totals(&firm, &at.party, which.of_first_release()?, output).await,
        Command::Taxes { worker, year, .. } => {
            let year = year.at(&firm).await?;
            let advice =
                format!("the employer has not granted this worker's {year} (`veilpay payroll grant-tax`)");
            output.progress("Asking the key nodes, who answer once the request is final");
            output.figures(&advise_if_denied(firm.taxes(&identity, *worker, year).await, &advice)?)
        }
        Command::Debt { worker, .. } => {
            output.progress("Asking the key nodes, who answer once the request is final");
            output.figures(&employer()?.debt(worker.address()?).await?)
        }
        Command::Change(change) => output.result(&Done::new(apply(&employer()?, change, at, output).await?)),
        _ => Err(needs_move()),
    }
}

pub async fn totals(firm: &Firm, party: &Party, run: Option<u32>, output: Output) -> Result<()> {
    output.progress("Asking the key nodes, who answer once the request is final");
    let advice = "the employer has not granted this run (`veilpay payroll grant-auditor`)";
    output.figures(&advise_if_denied(firm.totals(&*party.identity()?, run).await, advice)?)
}

async fn apply(employer: &Employer, change: &Change, at: &AtFirm, output: Output) -> Result<String> {
    Ok(match *change {
        Change::Abandon { run, .. } => {
            let run =
                run.ok_or_else(|| Exit::BadInput.because("nothing was sent: say which run, with --run"))?;
            let record = employer.abandon(run).await?;
            let (unpaid, size) = (record.unpaid(), record.size);
            format!(
                "Run {run} is abandoned. {unpaid} of its {size} workers were not paid. Once the firm has moved, \
                 `--off-cycle` pays them."
            )
        }
        Change::Dismiss { ref worker, .. } => {
            let worker = worker.address()?;
            moving::dismiss(at, employer, worker, output).await?;
            match employer.is_owed_by(worker).await.map_err(Error::after_change)? {
                true => format!(
                    "Dismissed {worker}, whose advances are charged to the treasury in full. Any instalments on \
                     them went back to the worker. `veilpay payroll debt {worker}` shows how much is owed."
                ),
                false => format!("Dismissed {worker}."),
            }
        }
        Change::CloseDebt { ref worker, .. } => {
            let worker = worker.address()?;
            employer.close_debt(worker).await?;
            format!("{worker} no longer owes anything.")
        }
        Change::Year { year, .. } => {
            employer.start_year(year).await?;
            format!("The year is now {year}.")
        }
        Change::GrantAuditor { auditor, ref which, .. } => {
            let run = which.of_first_release()?.ok_or_else(|| Exit::BadInput.because("give --run"))?;
            employer.grant_auditor(auditor, run).await?;
            format!("{auditor} may read the totals of run {run}.")
        }
        Change::GrantTax { authority, ref file, ref year, .. } => {
            let sheet = file.read(Layout::listed)?.identified(&Staff::new([])).map_err(Error::from)?;
            let (workers, year) =
                (Vec::from_iter(sheet.rows.iter().map(|row| row.worker)), year.at(employer.firm()).await?);
            employer.grant_tax_authority(authority, year, &workers).await?;
            format!("{authority} may read the taxes of {} workers for {year}.", workers.len())
        }
        Change::Revoke { reader, .. } => match employer.revoke(reader).await? {
            true => format!("{reader} may no longer read."),
            false => nothing_revoked(reader, employer.firm().readers().await.map_err(Into::into))?,
        },
        _ => return Err(needs_move()),
    })
}

impl Party {
    pub async fn old_firm(&self, address: Address) -> Result<Firm> {
        let host = self.host().await?;
        let watcher = Watcher::start(host.client().rpc().clone()).await.map_err(Error::from)?;
        Ok(Firm::open(host.client(), &watcher, address).await?.with_timeout(host.timeout()))
    }
}

impl YearArg {
    async fn at(&self, firm: &Firm) -> Result<u16> {
        match self.year {
            Some(year) => Ok(year),
            None => Ok(firm.year().await?),
        }
    }
}

impl AtFirm {
    async fn open(&self) -> Result<(Firm, Arc<Identity>)> {
        Ok((self.party.old_firm(self.payroll).await?, self.party.identity()?))
    }
}

/// The network speaks of handles. An auditor needs to hear whom to ask, and for what.
fn advise_if_denied<T>(opened: Result<T, Error>, advice: &str) -> Result<T> {
    match opened {
        Err(Error::NotDisclosed | Error::Client(ClientError::Denied)) => opened.context(advice.to_owned()),
        _ => Ok(opened?),
    }
}
