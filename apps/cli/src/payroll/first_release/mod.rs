//! The commands of a firm of the first release, until it moves.

pub mod earlier;
mod moving;
pub mod worker;

use std::sync::Arc;

use anyhow::{Context, Result};
use veilpay_chain::Watcher;
use veilpay_client::Error as ClientError;
use veilpay_payroll::{
    Employer, Error, Firm, Founding, PayOptions, Progress, Rate, When, contract::batch_within, sheet::Layout,
};
use veilpay_payroll_client::{Error as FirmError, Host, OldFirm};
use veilpay_protocol::{Address, Identity};

use self::moving::Guard;
use super::{
    books::show_years,
    command::{Change, Command, NewCommand, OldPayArgs, TermArgs, YearArg},
    failures::needs_move,
    founding::introduce,
    party::{AtFirm, Party},
    results::{Counted, Done, Forecast, HOW_TO_REPEAT, Treasury},
    revoke::nothing_revoked,
};
use crate::{exit::Exit, output::Output};

pub async fn run(command: Command, output: Output) -> Result<()> {
    let report = |Progress { included, total }| {
        let rest = if included == total { "; waiting for finality" } else { "" };
        output.progress(format!("{included} of {total} workers are in a block{rest}"));
    };
    let guard = Guard::before(&command, output).await?;
    match command {
        Command::Create { year, name, rates, reference, party, .. } => {
            if !name.is_empty() {
                return Err(needs_move());
            }
            let rates = rates.check()?;
            let (client, identity) = (party.client().await?, party.identity()?);
            let watcher = party.watcher().await?;
            output.progress("Deploying, and waiting for finality");
            let founding = Founding { rates, year, reference: &reference.reference };
            let (employer, when) =
                founding.ensure(client, &watcher, identity, party.host().await?.timeout()).await?;
            if when == When::Before {
                output.progress(format!("This firm was created before. {HOW_TO_REPEAT}"));
            }
            output.result(&employer.firm().summary().await.map_err(Error::after_change)?)?;
            introduce(client, employer.firm().address(), output).await;
            Ok(())
        }
        Command::Move { paid_until, name, yes, at } => {
            at.party.conclude(moving::move_firm(&at, &name, paid_until, yes, output).await)
        }
        Command::New(NewCommand::Statements { year, old_files, at }) => {
            let employer = at.employer().await?;
            let old = OldFirm::at(at.party.host().await?.clone(), at.payroll);
            let bonuses = earlier::bonuses(&employer, &old_files).await?;
            show_years(old.years(year.at(employer.firm()).await?, &bonuses).await?, output)
        }
        Command::New(_) => Err(needs_move()),
        Command::Show { at } => output.result(&at.open().await?.0.summary().await?),
        Command::Fund { amount, restart, reference, at } => {
            let employer = at.employer().await?;
            let when = match restart {
                true => employer.restart_treasury(amount, &reference.reference).await?,
                false => employer.fund(amount, &reference.reference).await?,
            };
            guard.after().await?;
            output.result(&Done::of_deposit(amount, restart, when))
        }
        Command::Treasury { at } => output.result(&Treasury {
            treasury: at.employer().await?.treasury().await?,
            set_aside: None,
            withdrawing: None,
        }),
        Command::Hire { file, rehire, review, quota, batch, at } => {
            let mut sheet = file.read(Layout::hires)?;
            if rehire && guard.is_moving() {
                // Without an input, the contract ends a former limit just as a move does, which would restore it.
                sheet.rows.iter_mut().for_each(|row| _ = row.value.limit.get_or_insert_default());
            }
            let rows = &sheet.rows;
            let employer = batch.apply_to(at.employer().await?);
            if quota.check_quota && !rehire {
                employer.refuse_rehire(rows).await?;
            }
            let shortfall = employer.shortfall_of_hiring(rows).await?;
            if quota.check_quota {
                return output.result(&Forecast { shortfall });
            }
            shortfall.inspect(|shortfall| output.warn(shortfall));
            let found = employer.review_hire(&sheet).await?;
            if review.dry_run {
                employer.check_hire(rows, rehire).await?;
                return review.settle(&found, output);
            }
            review.settle(&found, output)?;
            let outcome = match rehire {
                true => employer.rehire(rows, report).await?,
                false => employer.hire(rows, report).await?,
            };
            guard.after().await?;
            output.result(&Counted { verb: "Hired", outcome })
        }
        Command::Pay { file, run, period, off_cycle, hold, old, review, quota, batch, at } => {
            if hold || off_cycle.off_cycle.is_some() {
                return Err(needs_move());
            }
            let OldPayArgs { rest, rest_of, again, despite_run, despite_change } = old;
            let run = run
                .ok_or_else(|| Exit::BadInput.because("this firm needs a number for each run: give --run"))?;
            let sheet = file.read(Layout::bonuses)?;
            let employer = batch.apply_to(at.employer().await?);
            let rest = rest || rest_of.is_some();
            let options =
                PayOptions { period, rest, rest_of, again, despite_runs: despite_run, despite_change };
            let plan = employer.plan_pay(run, &sheet.rows, &options).await?;
            let shortfall = employer.shortfall_of_paying(&plan).await?;
            if quota.check_quota {
                return output.result(&Forecast { shortfall });
            }
            shortfall.inspect(|shortfall| output.warn(shortfall));
            // Confirming a run opens nothing, so it works while key nodes are down.
            if review.dry_run || !plan.is_done() {
                review.settle(&employer.review_pay(&sheet, &plan, review.yes).await?, output)?;
            }
            if review.dry_run {
                return Ok(());
            }
            output.result(&Counted { verb: "Paid", outcome: employer.pay_as_planned(&plan, report).await? })
        }
        Command::Totals { which, at } => {
            let run = which.of_first_release()?;
            totals(&at.open().await?.0, &at.party, run, output).await
        }
        Command::Taxes { worker, year, at } => {
            let (firm, reader) = at.open().await?;
            let year = year.at(&firm).await?;
            let advice =
                format!("the employer has not granted this worker's {year} (`veilpay payroll grant-tax`)");
            output.progress("Asking the key nodes, who answer once the request is final");
            output.result(&advise_if_denied(firm.taxes(&reader, worker, year).await, &advice)?)
        }
        Command::Debt { worker, at } => {
            let employer = at.employer().await?;
            output.progress("Asking the key nodes, who answer once the request is final");
            output.result(&employer.debt(worker).await?)
        }
        Command::Change(change) => {
            let done = apply(change).await?;
            guard.after().await?;
            output.result(&Done::new(done))
        }
    }
}

pub async fn totals(firm: &Firm, party: &Party, run: Option<u32>, output: Output) -> Result<()> {
    output.progress("Asking the key nodes, who answer once the request is final");
    let advice = "the employer has not granted this run (`veilpay payroll grant-auditor`)";
    output.result(&advise_if_denied(firm.totals(&*party.identity()?, run).await, advice)?)
}

async fn apply(change: Change) -> Result<String> {
    Ok(match change {
        Change::Salary { terms: TermArgs { worker, amount, at }, yes } => {
            let employer = at.employer().await?;
            if !yes && let Some(present) = employer.review_raise(worker, amount).await? {
                return Err(super::review::unusual_raise(present, amount));
            }
            let debt = match employer.set_salary(worker, amount).await? {
                None | Some(Rate::WHOLE) => String::new(),
                Some(Rate(0)) => {
                    " It is too small to repay any of the worker's advances, which stay owed.".into()
                }
                Some(share) => format!(
                    " Each pay repays {share}% of the worker's advances, until they are repaid. A dismissal \
                     before then hands these instalments back, and charges the whole debt to the treasury."
                ),
            };
            format!("The salary of {worker} is now {amount}.{debt}")
        }
        Change::Abandon { run, at } => {
            let run =
                run.ok_or_else(|| Exit::BadInput.because("nothing was sent: say which run, with --run"))?;
            let record = at.employer().await?.abandon(run).await?;
            let (unpaid, size) = (record.unpaid(), record.size);
            format!(
                "Run {run} is abandoned. {unpaid} of its {size} workers were not paid. A new run with \
                 `--rest-of {run}` pays them. Do that before you start a new tax year."
            )
        }
        Change::Limit(TermArgs { worker, amount, at }) => {
            at.employer().await?.set_limit(worker, amount).await?;
            format!("The credit limit of {worker} is now {amount}.")
        }
        Change::Dismiss { worker, at } => {
            let employer = at.employer().await?;
            employer.dismiss(worker).await?;
            match employer.is_owed_by(worker).await.map_err(Error::after_change)? {
                true => format!(
                    "Dismissed {worker}, whose advances are charged to the treasury in full. Any instalments on \
                     them went back to the worker. `veilpay payroll debt {worker}` shows how much is owed."
                ),
                false => format!("Dismissed {worker}."),
            }
        }
        Change::CloseDebt { worker, at } => {
            at.employer().await?.close_debt(worker).await?;
            format!("{worker} no longer owes anything.")
        }
        Change::Rates { rates, at } => {
            let rates = rates.check()?;
            at.employer().await?.set_rates(rates).await?;
            "The rates are changed.".into()
        }
        Change::Year { year, despite_run, at } => {
            at.employer().await?.start_year(year, &despite_run).await?;
            format!("The year is now {year}.")
        }
        Change::GrantAuditor { auditor, which, at, .. } => {
            let run = which.of_first_release()?.ok_or_else(|| Exit::BadInput.because("give --run"))?;
            at.employer().await?.grant_auditor(auditor, run).await?;
            format!("{auditor} may read the totals of run {run}.")
        }
        Change::GrantTax { authority, file, year, at, .. } => {
            let workers = file.read(Layout::workers)?;
            let employer = at.employer().await?;
            let year = year.at(employer.firm()).await?;
            employer.grant_tax_authority(authority, year, &workers).await?;
            format!("{authority} may read the taxes of {} workers for {year}.", workers.len())
        }
        Change::Revoke { reader, at } => {
            let employer = at.employer().await?;
            match employer.revoke(reader).await? {
                true => format!("{reader} may no longer read."),
                false => nothing_revoked(reader, employer.firm().readers().await.map_err(Into::into))?,
            }
        }
    })
}

impl Party {
    async fn watcher(&self) -> Result<Watcher> {
        Ok(Watcher::start(self.client().await?.rpc().clone()).await.map_err(Error::from)?)
    }

    pub async fn old_firm(&self, address: Address) -> Result<Firm> {
        Ok(Firm::open(self.client().await?, &self.watcher().await?, address)
            .await?
            .with_timeout(self.host().await?.timeout()))
    }
}

impl YearArg {
    async fn at(self, firm: &Firm) -> Result<u16> {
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

    async fn employer(&self) -> Result<Employer> {
        let (firm, identity) = self.open().await?;
        let workers = batch_within(self.party.host().await?.most_gas().await.map_err(FirmError::from)?);
        Ok(Employer::new(firm, identity)?.with_batch_size(workers))
    }
}

/// The network speaks of handles. An auditor needs to hear whom to ask, and for what.
fn advise_if_denied<T>(opened: Result<T, Error>, advice: &str) -> Result<T> {
    match opened {
        Err(Error::NotDisclosed | Error::Client(ClientError::Denied)) => opened.context(advice.to_owned()),
        _ => Ok(opened?),
    }
}
