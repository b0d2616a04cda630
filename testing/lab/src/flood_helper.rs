//! Offers one part of a scenario's flood, for a network whose answers one machine cannot verify alone.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout_at};
use veilpay_checker::Recorder;
use veilpay_node::usage::Usage;

use crate::{
    args::FloodArgs,
    context::LoadContext,
    load::flood::{self, Part},
    measure::{Class, Percentiles, Wait},
    population::Population,
    report::Outcome,
};

const POLL: Duration = Duration::from_millis(100);

/// Says whether it could play all of its part. Its answers are judged with the rest of the history.
pub async fn run(args: &FloodArgs) -> Result<Outcome> {
    let part = Part { index: args.part, of: args.of };
    ensure!(part.index < part.of, "--part counts from 0, and must be below --of");
    ensure!(
        args.start.start_file.is_some(),
        "a flood helper needs --start-file, to learn when the clock starts"
    );
    let (network, funder) = args.elsewhere.read()?.context("a flood helper needs --network and --funder")?;
    let recorder = Recorder::create(&args.history, &format!("flood-{}", part.index))
        .with_context(|| format!("cannot start a history in {}; use a new folder", args.history.display()))?;
    let ctx =
        LoadContext::connect(Population::new(args.scenario.read()?, &funder), Arc::new(network), recorder)
            .await?;
    let readable = flood::gather(&ctx).await;

    let clock = args.start.named_clock().await?.context("the start file must hold the start's Unix time")?;
    ctx.start(clock);
    flood::play(&ctx, &readable, part);
    clock.until(0.0).await;
    let cpu_before_s = Usage::own().cpu_s;
    let answered = async {
        while !ctx.is_load_over() {
            sleep(POLL).await;
        }
    };
    let _ = timeout_at(clock.instant(ctx.deadline_s), answered).await;

    let offered = ctx.close(Usage::own().cpu_s - cpu_before_s).await;
    ctx.recorder.flush().context("cannot write the history")?;
    offered.save_as_helper(&args.history, part.index)?;
    let floods = offered.waits.iter().filter(|wait| wait.class == Class::Flood);
    if let Some(Percentiles { count, p99, .. }) = Percentiles::of(floods.map(Wait::length_s)) {
        let (cpu_s, late_s) = (offered.cpu_s, offered.lateness_s);
        println!(
            "{count} requests for {cpu_s:.0} s of CPU, at most {late_s:.3} s late; flood p99 {p99:.2} s"
        );
    }
    Ok(if offered.errors.is_empty() { Outcome::Passed } else { Outcome::Failed })
}
