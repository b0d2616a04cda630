//! `veilpay demo`: a small payday on a whole network, with every answer checked against plain arithmetic.

mod stage;

use std::{fmt, thread::available_parallelism};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use veilpay_client::Error as ClientError;
use veilpay_localnet::{Localnet, Options, Plan};
use veilpay_node::{CancellationToken, process::cancel_on_signal};
use veilpay_payroll::{Cents, Micros, Native, When};
use veilpay_payroll_client::{Firm, Lines, Worker};
use veilpay_protocol::{Handle, Identity};

use self::stage::Stage;
use crate::{
    local::Shape,
    output::Output,
    payroll::{
        results::Credit,
        statements::{Payslip, Totals},
    },
    sample::{CREDIT_LIMIT, DEPOSIT, Person, RATES, Sample},
};

const ADVANCE: Cents = Cents(25_000);
const PAYSLIPS_SHOWN: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// Workers to pay [default: one for each core, since each costs the 20 operators 8 s of CPU]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..), value_name = "COUNT")]
    workers: Option<u16>,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Serialize)]
struct Report {
    payslips: Vec<Payslip>,
    totals: Totals,
    advance: Credit,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let workers = self.payslips.len();
        writeln!(
            f,
            "\nAll {workers} payslips and the totals equal plain arithmetic. No node saw an amount."
        )?;
        writeln!(f, "To keep a network and try its pages: make build && bin/veilpay up --sample")
    }
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let workers = args.workers.map_or(available_parallelism()?.get().clamp(3, 64), usize::from);
    let mut dir = tempfile::Builder::new().prefix("veilpay-demo-").tempdir()?;
    let options = args.shape.options(dir.path())?;
    let interrupted = CancellationToken::new();
    cancel_on_signal(interrupted.clone())?;

    let plan = Plan::new(dir.path(), options)?;
    let report = interrupted.run_until_cancelled(play(plan, workers, Stage::new(output))).await;
    let report = report.context("interrupted; nothing is left running")?;
    dir.disable_cleanup(report.is_err());
    output.result(
        &report.with_context(|| format!("the demo failed; its logs are in {}", dir.path().display()))?,
    )
}

async fn play(plan: Plan, workers: usize, stage: Stage) -> Result<Report> {
    let Options { operators, operator_quorum, key_nodes, key_threshold, gateways, pad, .. } = *plan.options();
    stage.show(format_args!(
        "A ledger, {operators} operators ({operator_quorum} must agree), {key_nodes} key nodes \
         ({key_threshold} must take part) and {gateways} gateways.\n\
         The cipher is a stand-in for FHE: each operator burns {} ms on an addition, {} on a multiplication \
         and {} on an input.",
        pad.add_ms, pad.mul_ms, pad.input_ms,
    ));
    let start = format!("Start {} processes, deploy the contracts, make the key", plan.processes());
    let net = stage.step(&start, plan.start()).await?;
    let stage = stage.watching(&net);
    let report = payday(&net, workers, &stage).await;
    net.stop().await;
    report
}

async fn payday(net: &Localnet, workers: usize, stage: &Stage) -> Result<Report> {
    let firm = Sample::gather(net, workers).await?;
    let employer = stage.step("Create a firm", firm.found(net)).await?;
    stage.step(&format!("Hire {workers} workers at encrypted salaries"), firm.hire(&employer)).await?;
    stage.step(&format!("Pay them, in {} encrypted operations", 27 * workers), firm.pay(&employer)).await?;
    stage.step("Prove that the encrypted treasury covers that", employer.fund()).await?;

    let worker = async |Person { identity, .. }: &Person| {
        Worker::open(Firm::open(firm.host(identity), employer.firm().address()).await?, identity.address())
            .await
    };
    let payslips = firm.people.iter().map(async |person| {
        let worker = worker(person).await?;
        Ok(Payslip::new(1, worker.payslip(&worker.postings(1).await?[0]).await?))
    });
    let open = async { tokio::try_join!(try_join_all(payslips), employer.totals(1)) };
    let (payslips, books) =
        stage.step("Each worker opens a payslip, and the employer the totals", open).await?;
    let totals = Totals::of_one(1, books);
    check(&firm.people, &payslips, &totals)?;
    for (person, payslip) in firm.people.iter().zip(&payslips).take(PAYSLIPS_SHOWN) {
        stage.show(format_args!("With {}'s key:\n{payslip}", person.name));
    }
    stage.show(format_args!("With the employer's key:\n{totals}"));

    let first = &firm.people[0];
    let title = format!("{} draws an advance, checked against a limit that stays encrypted", first.name);
    let drawer = worker(first).await?;
    stage.step(&title, drawer.advance(ADVANCE, "")).await?;
    let advance =
        Credit { drawn: Some(ADVANCE.into()), when: Some(When::Now), headroom: drawer.headroom().await? };
    ensure!(advance.headroom == Cents(CREDIT_LIMIT.0 - ADVANCE.0).into(), "the headroom is wrong");
    stage.show(format_args!("Drew {ADVANCE}, and can still draw {}.", advance.headroom));

    let refusal = stage.step("A stranger asks for the totals", pry(&firm, employer.firm())).await?;
    stage.show(format_args!("Refused: {refusal}."));
    Ok(Report { payslips, totals, advance })
}

async fn pry(sample: &Sample, firm: &Firm<Native>) -> Result<ClientError> {
    let books: Vec<_> = firm.run(1).await?.books.into_iter().filter(|it| !it.is_zero()).map(Handle).collect();
    match sample.client.decrypt(&Identity::generate(&mut rand::thread_rng()), &books).grants([]).await {
        Err(refusal @ ClientError::Denied) => Ok(refusal),
        Err(other) => Err(other.into()),
        Ok(_) => bail!("a stranger could read the totals"),
    }
}

fn check(people: &[Person], payslips: &[Payslip], totals: &Totals) -> Result<()> {
    let pay_cents = |person: &Person| i128::from(person.salary.0 + person.bonus.0);
    for (person, payslip) in people.iter().zip(payslips) {
        ensure!(payslip.amounts == split(pay_cents(person)), "{}'s payslip is wrong", person.name);
    }
    let sum = split(people.iter().map(pay_cents).sum());
    let treasury = Micros(Micros::from(DEPOSIT).0 - sum.gross.0);
    ensure!((totals.amounts, totals.treasury) == (sum, treasury), "the totals are wrong");
    Ok(())
}

fn split(cents: i128) -> Lines {
    let gross = Micros::from_cents(cents);
    let withheld =
        [RATES.federal, RATES.state, RATES.social, RATES.retirement].map(|rate| cents * i128::from(rate));
    let [federal, state, social, retirement] = withheld.map(Micros);
    let net = Micros(gross.0 - withheld.iter().sum::<i128>());
    Lines { gross, federal, state, social, retirement, net, ..Lines::default() }
}
