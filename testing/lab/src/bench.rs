//! One run of the benchmark, from starting the network to saving what was measured.

use std::{
    path::Path,
    sync::Arc,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout, timeout_at};
use veilpay_checker::{Record, Recorder, now_ms};
use veilpay_node::identity_file;
use veilpay_scenario::{Pad, Role, Scenario};

use crate::{
    args::BenchArgs,
    attack::{Attacks, census},
    commit,
    context::LoadContext,
    indexer::ChainIndexer,
    load::{
        Load,
        flood::{self, Part},
    },
    measure::{AskMeter, Attacked, Measurements, Meters, OperatorWork, PaymentGas, Probe, Reading, read_all},
    model::miscounted,
    population::Population,
    progress::Progress,
    quotas::Registrar,
    setup,
    target::Target,
};

const POLL: Duration = Duration::from_millis(100);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(60);
/// On a network that was started elsewhere, a person may have to do it.
const PAD_OFF_PATIENCE: Duration = Duration::from_secs(300);
/// Set-up on a network that has stalled is an error and not a hang: this long, and a bit for each worker.
const SETUP_PATIENCE_BLOCKS: u32 = 300;
const SETUP_PATIENCE_PER_WORKER: Duration = Duration::from_millis(200);

/// Plays the scenario, and leaves its history and measurements in the folder `history`.
pub async fn run(args: &BenchArgs, scenario: Scenario, history: &Path) -> Result<()> {
    let began = Instant::now();
    let recorder = Recorder::create(history, "bench")
        .with_context(|| format!("cannot start a history in {}; use a new folder", history.display()))?;
    let mut target = match args.elsewhere.read()? {
        Some((network, funder)) => {
            let registrar = args.registrar.as_deref().map(identity_file::read).transpose()?;
            Target::join(network, funder, registrar, args.control.as_deref(), recorder.clone())?
        }
        None => {
            eprintln!("starting the network, and generating its key");
            Target::start(&scenario, recorder.clone()).await?
        }
    };
    let measured = measure(args, scenario, &mut target, recorder, began).await;
    target.injections().save(history, "bench")?;
    target.close(&history.join("logs")).context("cannot keep the nodes' logs")?;
    measured?.save(history)
}

async fn measure(
    args: &BenchArgs,
    scenario: Scenario,
    target: &mut Target,
    recorder: Recorder,
    began: Instant,
) -> Result<Measurements> {
    let ctx = LoadContext::connect(
        Population::new(scenario.clone(), &target.funder),
        target.network.clone(),
        recorder,
    )
    .await?;
    let (indexer, load, attacks) = set_up(args, target, &ctx, began).await?;
    let floods_here = args.flood_helpers == 0 && !scenario.floods.is_empty();
    let readable = if floods_here { Some(flood::gather(&ctx).await) } else { None };
    let setup_s = began.elapsed().as_secs_f64();

    let asks = AskMeter::start(target.key_nodes()).await;
    let clock = args.start.clock(&indexer, scenario.ledger.block_ms).await?;
    eprintln!("the clock starts at Unix time {:.3}", clock.start_unix_s());
    ctx.start(clock);
    let start_block = indexer.counter.lock().finalized;
    let mut notes = target.play_faults(&ctx);
    if target.registrar.is_none() {
        notes.push("the network has no registrar, so all work was covered, that of attackers too".into());
    }
    load.play(&ctx);
    attacks.play();
    readable.inspect(|readable| flood::play(&ctx, readable, Part { index: 0, of: 1 }));
    indexer.counter.lock().restart();
    indexer.attack_counter.lock().restart();
    // Before the start, and before any block can bring work, but late enough for the pad to be on.
    tokio::time::sleep_until(clock.instant(0.0) - 3 * POLL).await;
    let probes = Arc::new(target.probes(scenario.faultless(Role::Operator)));
    let before = Meters::read(target, &probes).await;

    let progress = Progress::start(ctx.clone(), indexer.clone(), probes.clone());
    let deadline_ms = now_ms() + ((ctx.deadline_s - ctx.now_s()).max(0.0) * 1e3) as u64;
    let _ = timeout_at(clock.instant(ctx.deadline_s), drained(&ctx, &indexer, args.flood_helpers > 0)).await;
    let mut offered = ctx.close(Meters::clients_cpu_s() - before.clients_cpu_s).await;
    offered.rig_asks += target.rig_asks();
    let asks = tokio::spawn(asks.stop());
    let (operations, best_effort, drained_at_s) = {
        let counter = indexer.counter.lock();
        let recorded_at_s = counter.last_recorded_at.map_or(0.0, |at| clock.reading_s(at));
        (counter.operations, counter.best_effort, (counter.backlog() == 0).then_some(recorded_at_s))
    };
    attacks.played().await;
    let samples = progress.stop().await;
    if scenario.attacks.is_empty() {
        // A quorum can finish before the slowest operator does, and that one owes its pad too.
        let finished = until_all(&probes, |reading| reading.backlog == 0, OPERATOR_PATIENCE);
        let _ = timeout_at(clock.instant(ctx.deadline_s), finished).await;
    }
    // In this order, all that is found to be owed has been paid when the meters are read.
    let for_attackers = census(&indexer, &probes, &mut notes).await;
    let ended_s = ctx.now_s();
    let after = Meters::read(target, &probes).await;

    let (can_accept, can_answer) = (scenario.can_accept_at_end(), scenario.quorum_at_end());
    ctx.recorder.record_at(deadline_ms, Record::Ended { can_accept, can_answer });
    if scenario.has_quorum_at_end(Role::Ledger) {
        for (worker, run) in indexer.model.lock().unpaid() {
            ctx.recorder.record(miscounted(format!("worker {worker} was never paid in run {run}")));
        }
    }
    let mut operators = Vec::new();
    let readings = before.operators.iter().zip(&after.operators);
    for ((probe, readings), for_attackers) in probes.iter().zip(readings).zip(for_attackers) {
        let (index, work) =
            (probe.index, readings.0.zip(*readings.1).and_then(|(start, end)| end.since(&start)));
        match readings.0.map(|start| start.pad()) {
            Some(pad) if pad != scenario.pad => notes.push(format!("operator {index} started with {pad:?}")),
            _ if work.is_none() => notes.push(format!("operator {index} restarted or did not answer")),
            _ => {}
        }
        operators.extend(work.map(|work| OperatorWork { for_attackers, ..work }));
    }
    let attacked = end_attacks(&attacks, target, &ctx, &indexer, &probes, &mut notes).await?;
    ctx.end_services();
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    eprintln!("saving the ledger, and checking");
    // What was measured is reported even if the network is too far gone for the rest.
    match target.finish().await {
        Ok(mishaps) => offered.errors.extend(mishaps),
        Err(error) => offered.errors.push(format!("the history is incomplete: {error:#}")),
    }
    let gas = ctx.gas.total(ctx.rpc(), &ctx.network, start_block).await.unwrap_or_else(|error| {
        offered.errors.push(format!("the gas is unknown: {error:#}"));
        PaymentGas::default()
    });

    Ok(Measurements {
        commit: commit::current(),
        machines: args.machines,
        cores: args.cores.unwrap_or_else(|| available_parallelism().map_or(1, usize::from)),
        setup_s,
        start_unix_s: clock.start_unix_s(),
        ended_s,
        operations,
        best_effort,
        drained_at_s,
        gas,
        asks: asks.await?,
        injections: Vec::new(),
        operators,
        cpu_s: after.cpu_s_since(&before),
        samples,
        offered,
        attacked,
        flood_helpers: args.flood_helpers,
        notes,
        scenario,
    })
}

async fn set_up(
    args: &BenchArgs,
    target: &Target,
    ctx: &Arc<LoadContext>,
    began: Instant,
) -> Result<(Arc<ChainIndexer>, Load, Attacks)> {
    let scenario = &ctx.population.scenario;
    let say = |what: &str| eprintln!("{what} ({:.0} s)", began.elapsed().as_secs_f64());
    say(&format!("setting up {} firms with {} workers", scenario.firms.count, scenario.firms.workers));
    let set_up = async {
        let registrar = target.registrar.as_ref().map(|identity| Registrar::new(ctx, identity));
        let (fixtures, finalizing) =
            setup::open(ctx, &ctx.sender(&target.funder), registrar.as_ref(), args.flood_helpers.max(1))
                .await?;
        let indexer = fixtures.indexer.clone();
        say("proving bonuses ahead, while the operators accept set-up");
        let prover = fixtures.prover.clone();
        let (accepted, load, attacks) = tokio::join!(
            finalizing.accepted(&indexer),
            Load::prepare(ctx, Arc::new(fixtures)),
            Attacks::prepare(ctx, &indexer, &prover, args.junk_input_bytes)
        );
        let attacks = accepted.and(attacks)?;
        if let Some(registrar) = registrar {
            registrar.cover_the_run().await?;
        }
        anyhow::Ok((indexer, load, attacks))
    };
    let patience = Duration::from_millis(scenario.ledger.block_ms.max(1000)) * SETUP_PATIENCE_BLOCKS
        + SETUP_PATIENCE_PER_WORKER.mul_f64((scenario.firms.workers + scenario.firms.count) as f64);
    let ready = timeout(patience, set_up).await.context("set-up was not accepted in time")??;

    if target.is_here() {
        // A quorum has accepted set-up, but a straggler must not pay the pad for it on the clock.
        let all = target.probes(0..ctx.network.operators.len());
        until_all(&all, |reading| reading.backlog == 0, OPERATOR_PATIENCE)
            .await
            .context("an operator did not finish set-up")?;
        target.pad_on(scenario.pad).await?;
        let costs = |pad: Pad| [pad.add_ms, pad.mul_ms, pad.input_ms];
        let is_padded = |reading: &Reading| costs(reading.pad()) == costs(scenario.pad);
        until_all(&all, is_padded, OPERATOR_PATIENCE)
            .await
            .context("an operator did not switch its pad on")?;
    }
    say("set-up is accepted");
    Ok(ready)
}

/// Once the operators' figures are read: turns the pad off, and lets the network work off what attackers left.
async fn end_attacks(
    attacks: &Attacks,
    target: &Target,
    ctx: &LoadContext,
    indexer: &ChainIndexer,
    probes: &[Probe],
    notes: &mut Vec<String>,
) -> Result<Attacked> {
    if attacks.is_empty() {
        return Ok(Attacked::default());
    }
    let scenario = &ctx.population.scenario;
    target.pad_off(scenario.pad)?;
    if !target.is_here() {
        eprintln!("measured: waiting for the pad to be turned off");
        if until_all(probes, Reading::is_unpadded, PAD_OFF_PATIENCE).await.is_err() {
            notes.push("not every operator was seen to turn its pad off".into());
        }
    }
    eprintln!(
        "{} of the attackers' operations are not recorded yet",
        indexer.attack_counter.lock().backlog()
    );
    let resolved_in = if scenario.can_accept_at_end() { attacks.resolved(indexer).await } else { None };
    let outcomes = attacks.close().await;
    let counter = indexer.attack_counter.lock();
    let (operations, best_effort) = (counter.operations, counter.best_effort);
    Ok(Attacked {
        outcomes,
        operations,
        best_effort,
        resolved_in_s: resolved_in.map(|time| time.as_secs_f64()),
    })
}

async fn until_all(probes: &[Probe], holds: impl Fn(&Reading) -> bool, patience: Duration) -> Result<()> {
    let wait = async {
        while !read_all(probes).await.iter().all(|reading| reading.as_ref().is_some_and(&holds)) {
            sleep(POLL).await;
        }
    };
    Ok(timeout(patience, wait).await?)
}

/// Returns once every fault has been played, all load has its answers, and every operation is recorded.
async fn drained(ctx: &LoadContext, indexer: &ChainIndexer, has_helpers: bool) {
    let scenario = &ctx.population.scenario;
    let faults = scenario.faults.iter().map(|fault| fault.until_s().unwrap_or(fault.at_s));
    let reorgs = scenario.reorg_schedule().into_iter().map(|reorg| reorg.at_s);
    let last_change_s = faults.chain(reorgs).filter(|&at_s| at_s < ctx.deadline_s).fold(0.0, f64::max);
    // A node that comes back gets a moment in which to show that it cannot.
    ctx.clock().until((last_change_s + 2.0).max(scenario.last_due_s())).await;
    loop {
        if ctx.is_load_over() {
            let counter = indexer.counter.lock();
            if counter.is_drained() && !(has_helpers && counter.has_open_requests()) {
                return;
            }
        }
        sleep(POLL).await;
    }
}
