//! The links of workers who were hired without an address: listing, replacing and claiming them.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use veilpay_payroll::{Error as HostError, Native};
use veilpay_payroll_client::{Enrolment, Error, Firm, Host, Job, Link, LinkStatus, Worker};

use super::{
    office::Office,
    party::{AtFirm, Party},
    results::{Done, name_employer},
    table::Table,
    worker_arg::WorkerArg,
};
use crate::{exit::Exit, output::Output};

const HOW_TO_EXPORT: &str = "`veilpay payroll links --pages URL` lists the links to send.";
const HOW_TO_REPLACE: &str = "`veilpay payroll new-link --unclaimed` makes new ones, to send again";

#[derive(Args)]
pub struct LinksArgs {
    /// Where the web pages are, such as https://pay.example. Without it, the list has no links
    #[arg(long, env = "VEILPAY_PAGES", value_name = "URL", value_parser = pages)]
    pages: Option<String>,
    /// Also list who has claimed, and when
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    pub at: AtFirm,
}

#[derive(Args)]
pub struct NewLinkArgs {
    /// Staff numbers or addresses
    #[arg(value_name = "WORKER", required_unless_present_any = ["unclaimed", "start_over"])]
    workers: Vec<WorkerArg>,
    /// Replace every link that is not claimed
    #[arg(long, conflicts_with = "workers")]
    unclaimed: bool,
    /// For a worker who has lost its key, or whose link somebody else has claimed. Dismisses it, and hires it again
    /// with a link. All that it was paid stays with the old key
    #[arg(long, value_name = "STAFF_NUMBER", conflicts_with_all = ["workers", "unclaimed"])]
    start_over: Option<String>,
    #[command(flatten)]
    pub at: AtFirm,
}

#[derive(Args)]
pub struct ClaimArgs {
    /// The link that your employer has sent you, in quotes
    link: String,
    /// Another account's key, which sends your signed claim and pays for its gas. It can read nothing
    #[arg(long, value_name = "FILE")]
    payer: Option<PathBuf>,
    #[command(flatten)]
    party: Party,
}

/// A link goes into a CSV cell and a mail as it is.
fn pages(text: &str) -> Result<String, &'static str> {
    let host = text.strip_prefix("https://").or(text.strip_prefix("http://")).unwrap_or_default();
    let host = host.trim_end_matches('/');
    match !host.is_empty() && host.chars().all(|it| it.is_alphanumeric() || ".-:".contains(it)) {
        true => Ok(text.into()),
        false => Err("give the address of the pages with no path, such as https://pay.example"),
    }
}

impl Office<'_> {
    pub async fn links(&self, LinksArgs { pages, all, .. }: &LinksArgs) -> Result<()> {
        self.host.wait_for_earlier().await?;
        let mut found = self.employer.enrolments(pages.as_deref()).await?;
        found.retain(|it| *all || it.status != LinkStatus::Claimed);
        let count = |status| found.iter().filter(|it| it.status == status).count();
        if let unknown @ 1.. = count(LinkStatus::Unknown) {
            self.output.warn(format!(
                "{unknown} of the links were made on the page, or by another signer, and cannot be shown here. {HOW_TO_REPLACE}"
            ));
        }
        warn_of_void_links(self.firm(), self.output).await;
        if pages.is_some() && count(LinkStatus::Open) != 0 {
            self.ensure_relaying().await?;
            self.output
                .progress("Whoever has a link can take that worker's pay. Send each to its worker alone");
        }
        let columns = ["employed", "status"].into_iter().chain(pages.as_ref().map(|_| "link"));
        let mut table = Table::of_workers(columns.chain(all.then_some("claimed_at")));
        for Enrolment { worker, name, number, is_employed, status, link, claimed_at } in found {
            let cells = [json!(if is_employed { "yes" } else { "no" }), json!(status)].into_iter();
            let cells =
                cells.chain(pages.as_ref().map(|_| json!(link))).chain(all.then(|| json!(claimed_at)));
            table.push(&name, &number, worker, cells);
        }
        self.output.figures(&table)
    }

    /// The relayer pays only for a firm with a quota, and the registrar may have been away when the firm was created.
    async fn ensure_relaying(&self) -> Result<()> {
        let quotas = self.host.client().quotas();
        let quota = quotas.paying_for(self.firm().address()).await.map_err(HostError::from)?;
        let refusal = match quota {
            Some(quota) if quota.bucket.capacity_ms == 0 => quotas.request(quota.sponsor).await.err(),
            _ => None,
        };
        if let Some(why) = refusal {
            self.output
                .warn(format!("no worker can claim without gas until this firm has a quota, and {why}"));
        }
        Ok(())
    }

    pub async fn new_links(&self, args: &NewLinkArgs) -> Result<()> {
        self.begin_review().await?;
        if let Some(number) = &args.start_over {
            let job = self.employer.plan_fresh_start(number).await?;
            return self
                .change(&job, format!("{number} has a link that is not claimed. {HOW_TO_EXPORT}"))
                .await;
        }
        let mut workers = Vec::new();
        for worker in &args.workers {
            workers.push(self.find(worker).await?);
        }
        if args.unclaimed {
            let all = self.employer.enrolments(None).await?.into_iter();
            workers.extend(all.filter(|it| it.status != LinkStatus::Claimed).map(|it| it.worker));
        }
        let job = self.employer.plan_new_links(&workers).await.map_err(|error| match error {
            Error::HasOwnKey { .. } => Exit::Refused.because(format!(
                "nothing was sent: {error}. If the worker does not have that key, `--start-over` sends its later pay to a \
                 new link"
            )),
            other => other.into(),
        })?;
        let count = job.workers().len();
        self.change(&job, format!("Replaced {count} of the links. {HOW_TO_EXPORT}")).await
    }

    /// For after a job that may have hired workers without an address.
    pub fn mention_links(&self, job: &Job) {
        let hires = match job {
            Job::Hire { rows, .. } => rows,
            Job::Roster(roster) => &roster.hires,
            _ => return,
        };
        if hires.iter().any(|it| it.value.link.is_some()) {
            self.output.progress(HOW_TO_EXPORT);
        }
    }
}

/// It never fails, since the command itself is done.
pub async fn warn_of_void_links(firm: &Firm<Native>, output: Output) {
    if let Ok(count @ 1..) = firm.void_links().await {
        output.warn(format!(
            "{count} of the workers' links are void, since the firm's keys have changed or the ledger was restored. \
             {HOW_TO_REPLACE}"
        ));
    }
}

pub async fn claim(ClaimArgs { link, payer, mut party }: ClaimArgs, output: Output) -> Result<()> {
    let link: Link = link.parse()?;
    party.payer = payer;
    let claiming = async {
        let host = party.host().await?;
        let firm = Firm::open(host.clone(), link.firm).await?;
        host.relay_without_gas().await?;
        let employer = firm.summary().await?.officers.employer;
        name_employer(employer, output);
        host.wait_for_earlier().await?;
        link.claim(&firm, party.identity()?.address()).await?;
        let names = Worker::open(firm, link.account).await?.names().await.unwrap_or_default();
        if !names.worker.is_empty() {
            output.progress(format!(
                "Your employer knows you as {:?}. If that is not you, tell them at once",
                names.worker
            ));
        }
        let done = format!(
            "This pay now goes to {}. `veilpay payslip --payroll {}` opens it. Name a spare key with `veilpay recovery set`.",
            Host::actor(host),
            link.firm
        );
        output.result_at(employer, &Done::new(done))
    };
    party.conclude(claiming.await)
}

#[cfg(test)]
mod tests {
    use super::pages;

    #[test]
    fn only_the_bare_address_of_the_pages_makes_a_link() {
        assert!(pages("https://pay.example/").is_ok() && pages("http://127.0.0.1:8080").is_ok());
        for bad in ["pay.example", "https://", "https://pay.example/#/employer", "https://a,b", "=1+1"] {
            assert!(pages(bad).is_err(), "{bad}");
        }
    }
}
