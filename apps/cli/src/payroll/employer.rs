//! What each command of `veilpay payroll` does.

use std::fmt;

use anyhow::{Context, Result};
use serde::Serialize;
use veilpay_client::{Error as ClientError, Shortfall};
use veilpay_payroll::{
    Employer, Error, Founding, Micros, Outcome, PayOptions, Progress, Rate, When, sheet::Layout,
};

use super::{
    AtFirm, HOW_TO_REPEAT,
    command::{Change, Command, TermArgs},
};
use crate::output::Output;

pub async fn run(command: Command, output: Output) -> Result<()> {
    let report = |Progress { included, total }| {
        let rest = if included == total { "; waiting for finality" } else { "" };
        output.progress(format!("{included} of {total} workers are in a block{rest}"));
    };
    match command {
        Command::Create { year, rates, reference, party } => {
            let rates = rates.check()?;
            let (client, watcher, identity) = party.connect().await?;
            output.progress("Deploying, and waiting for finality");
            let founding = Founding { rates, year, reference: &reference.reference };
            let (employer, when) = founding.ensure(&client, &watcher, identity, party.timeout()).await?;
            if when == When::Before {
                output.progress(format!("This firm was created before. {HOW_TO_REPEAT}"));
            }
            output.result(&employer.firm().summary().await.map_err(Error::after_change)?)?;
            let payroll = employer.firm().address();
            // The firm exists whether or not its quota can be read.
            match client.quotas().paying_for(payroll).await.ok().flatten() {
                Some(quota) if quota.bucket.capacity_ms == 0 => output.warn(format!(
                    "{quota} Until the registrar gives it one, this firm's work waits behind all covered work."
                )),
                Some(quota) => output.progress(format!("Quota       {quota}")),
                None => {}
            }
            output.progress(format!("\nFor the commands that follow:\n  export VEILPAY_PAYROLL={payroll}"));
            Ok(())
        }
        Command::Show { at } => output.result(&at.open().await?.0.summary().await?),
        Command::Fund { amount, restart, reference, at } => {
            let employer = at.employer().await?;
            let when = match restart {
                true => employer.restart_treasury(amount, &reference.reference).await?,
                false => employer.fund(amount, &reference.reference).await?,
            };
            let done = match (restart, when) {
                (true, When::Now) => format!("The treasury is now {amount}."),
                (false, When::Now) => {
                    format!("Deposited {amount}. `veilpay payroll treasury` shows the sum.")
                }
                (true, When::Before) => format!(
                    "The treasury was restarted at {amount} before, and is left as it is. {HOW_TO_REPEAT}"
                ),
                (false, When::Before) => {
                    format!("{amount} was deposited before, and nothing was added now. {HOW_TO_REPEAT}")
                }
            };
            output.result(&Done { done, when: Some(when) })
        }
        Command::Treasury { at } => {
            output.result(&Treasury { treasury: at.employer().await?.treasury().await? })
        }
        Command::Hire { file, rehire, review, quota, batch, at } => {
            let sheet = file.read(Layout::hires)?;
            let rows = &sheet.rows;
            let employer = at.employer().await?.with_batch_size(batch.batch.into());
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
            output.result(&Counted { verb: "Hired", outcome })
        }
        Command::Pay {
            file,
            run,
            period,
            rest,
            rest_of,
            again,
            despite_run,
            despite_change,
            review,
            quota,
            batch,
            at,
        } => {
            let sheet = file.read(Layout::bonuses)?;
            let employer = at.employer().await?.with_batch_size(batch.batch.into());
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
        Command::Totals { run, at } => {
            let (firm, reader) = at.open().await?;
            output.progress("Asking the key nodes, who answer once the request is final");
            let advice = "the employer has not granted this run (`veilpay payroll grant-auditor`)";
            output.result(&advise_if_denied(firm.totals(&reader, run).await, advice)?)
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
        Command::Change(change) => output.result(&Done::new(apply(change).await?)),
    }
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
        Change::GrantAuditor { auditor, run, at } => {
            at.employer().await?.grant_auditor(auditor, run).await?;
            format!("{auditor} may read the totals of run {run}.")
        }
        Change::GrantTax { authority, file, year, at } => {
            let workers = file.read(Layout::workers)?;
            let employer = at.employer().await?;
            let year = year.at(employer.firm()).await?;
            employer.grant_tax_authority(authority, year, &workers).await?;
            format!("{authority} may read the taxes of {} workers for {year}.", workers.len())
        }
        Change::Revoke { reader, at } => super::revoke::revoke(&at.employer().await?, reader).await?,
    })
}

impl AtFirm {
    async fn employer(&self) -> Result<Employer> {
        let (firm, identity) = self.open().await?;
        Ok(Employer::new(firm, identity)?)
    }
}

/// The network speaks of handles. An auditor needs to hear whom to ask, and for what.
fn advise_if_denied<T>(opened: Result<T, Error>, advice: &str) -> Result<T> {
    match opened {
        Err(Error::NotDisclosed | Error::Client(ClientError::Denied)) => opened.context(advice.to_owned()),
        _ => Ok(opened?),
    }
}

#[derive(Serialize)]
struct Done {
    done: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    when: Option<When>,
}

impl Done {
    fn new(done: String) -> Self {
        Self { done, when: None }
    }
}

impl fmt::Display for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.done)
    }
}

#[derive(Serialize)]
struct Treasury {
    treasury: Micros,
}

impl fmt::Display for Treasury {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The treasury is {}.", self.treasury)
    }
}

#[derive(Serialize)]
struct Forecast {
    shortfall: Option<Shortfall>,
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shortfall {
            Some(shortfall) => shortfall.fmt(f),
            None => f.write_str("The quota covers this."),
        }
    }
}

#[derive(Serialize)]
struct Counted {
    #[serde(skip)]
    verb: &'static str,
    #[serde(flatten)]
    outcome: Outcome,
}

impl fmt::Display for Counted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { now, before, left_out } = self.outcome;
        write!(f, "{} {now} of the file's {} workers.", self.verb, now + before + left_out)?;
        if before > 0 {
            let which = if left_out == 0 { "The other" } else { "Another" };
            write!(f, " {which} {before} were done before, as the file says.")?;
        }
        if left_out > 0 {
            write!(
                f,
                " The other {left_out} were left out, since an earlier run paid them for this period."
            )?;
        }
        Ok(())
    }
}
