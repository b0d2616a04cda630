//! The lead's part of a run, from setting up to saving what was measured. On one machine, that is the whole run.

use std::{
    path::Path,
    sync::Arc,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, try_join_all};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout, timeout_at},
};
use veilpay_checker::{Record, Recorder, now_ms};
use veilpay_node::identity_file;
use veilpay_scenario::{Pad, Role, Scenario};

use crate::{
    args::NetworkArgs,
    attack::{Attacks, census},
    commit,
    context::{LoadContext, Sockets},
    generator::{LoadGenerator, Prepared, add_gas},
    indexer::ChainIndexer,
    measure::{
        AskMeter, Attacked, Measurements, Operations, OperatorWork, Probe, Reading, Sampler, read_all,
    },
    milestone::Milestone,
    population::{Population, Shard},
    quotas::Registrar,
    records::LEAD,
    setup,
    start::StartArgs,
    target::Target,
};

const POLL: Duration = Duration::from_millis(100);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(60);
/// On a network that was started elsewhere, a person may have to do it.
const PAD_OFF_PATIENCE: Duration = Duration::from_secs(300);
/// Set-up on a network that has stalled is an error and not a hang: this long, and a bit for each worker.
const SETUP_PATIENCE_BLOCKS: u32 = 300;
const SETUP_PATIENCE_PER_WORKER: Duration = Duration::from_millis(200);

/// Plays all of the scenario's load from this process, and leaves its history and measurements in the folder `history`.
pub async fn run(args: &NetworkArgs, scenario: Scenario, history: &Path) -> Result<()> {
    #[cfg(target_os = "linux")]
    if let Some(regions) = scenario.regions {
        return crate::regions::run(args, scenario, regions, history).await;
    }
    ensure!(scenario.regions.is_none(), "`[regions]` on one machine needs Linux");
    ensure!(args.regions.layout.is_none(), "--layout is for a scenario with `[regions]`");
    let (began, sampler) = (Instant::now(), &Sampler::new(history, LEAD));
    let recorder = Recorder::create(history, LEAD)
        .with_context(|| format!("cannot start a history in {}; use a new folder", history.display()))?;
    let mut target = match args.elsewhere.read()? {
        Some((network, funder)) => {
            let registrar = args.registrar.as_deref().map(identity_file::read).transpose()?;
            Target::join(network, funder, registrar, args.control.as_deref(), recorder.clone())?
        }
        None => {
            eprintln!("starting the network, and generating its key");
            Target::start(&scenario, args.gateway_tls.clone(), recorder.clone(), sampler).await?
        }
    };
    let cores = args.cores.unwrap_or_else(|| available_parallelism().map_or(1, usize::from));
    let measured = Measurements {
        commit: commit::current(),
        machines: args.machines.unwrap_or(1),
        cores,
        ..Measurements::new(scenario)
    };
    let NetworkArgs { ref start, junk_input_bytes, .. } = *args;
    let sockets = if args.gateway_tls.is_some() { Sockets::Own } else { Sockets::Shared };
    let lead =
        Lead { sockets, shard: Shard::WHOLE, history, recorder, sampler, start, junk_input_bytes, began };
    let outcome = lead.measure(&mut target, measured).await;
    sampler.stop().await;
    target.close(history).context("cannot keep the nodes' logs")?;
    outcome
}

pub struct Lead<'a> {
    pub shard: Shard,
    pub history: &'a Path,
    pub recorder: Recorder,
    pub sampler: &'a Sampler,
    pub start: &'a StartArgs,
    pub junk_input_bytes: u16,
    pub sockets: Sockets,
    /// Set-up is timed from here.
    pub began: Instant,
}

impl Lead<'_> {
    /// Plays `measured`'s scenario, and saves it with all that is found.
    pub async fn measure(&self, target: &mut Target, mut measured: Measurements) -> Result<()> {
        let scenario = measured.scenario.clone();
        let population = block_in_place(|| Population::new(scenario.clone(), &target.funder, self.shard));
        let ctx =
            LoadContext::connect(population, target.network.clone(), self.sockets, self.recorder.clone())
                .await?;
        let (indexer, prepared, attacks) = self.set_up(target, &ctx).await?;
        measured.setup_s = self.began.elapsed().as_secs_f64();
        measured.other_shards = target.other_shards().iter().map(|shard| shard.writer.clone()).collect();
        measured.plays_faults = target.is_ours();
        if target.registrar.is_none() {
            measured
                .notes
                .push("the network has no registrar, so all work was covered, that of attackers too".into());
        }

        let asks = AskMeter::start(target.key_nodes()).await;
        let clock = self.start.clock(&indexer, scenario.ledger.block_ms).await?;
        eprintln!("the clock starts at Unix time {:.3}", clock.start_unix_s());
        ctx.start(clock);
        measured.notes.extend(target.play_faults(&ctx)?);
        let generator = prepared.play(&ctx, self.sampler, self.history, LEAD);
        attacks.play();
        if !attacks.is_empty() {
            self.sampler.attackers();
        }
        indexer.counters().into_iter().for_each(|counter| counter.lock().restart());
        // Before the start, and before any block can bring work, but late enough for the pad to be on.
        tokio::time::sleep_until(clock.instant(0.0) - 3 * POLL).await;
        let probes = target.probes(scenario.faultless(Role::Operator));
        let followed_before = indexer.rpc.received_bytes();
        let before = read_all(&probes).await;
        // With this much, a report can be made of a run that is still going, or whose lead is lost.
        measured.start_unix_s = clock.start_unix_s();
        measured.save(self.history)?;
        let deadline_ms = now_ms() + ((ctx.deadline_s - ctx.now_s()).max(0.0) * 1e3) as u64;
        let (can_accept, can_answer) = (scenario.can_accept_at_end(), scenario.quorum_at_end());
        ctx.recorder.record_at(deadline_ms, Record::Ended { can_accept, can_answer });

        let _ = timeout_at(clock.instant(ctx.deadline_s), drained(&ctx, &generator, &indexer, target)).await;
        measured.offered = generator.close().await;
        measured.offered.rig_asks += target.rig_asks();
        measured.followed_bytes = indexer.rpc.received_bytes() - followed_before;
        let asks = tokio::spawn(asks.stop());
        {
            let counter = indexer.counter.lock();
            let recorded_at_s = counter.last_recorded_at.map_or(0.0, |at| clock.reading_s(at));
            (measured.operations, measured.best_effort) = (counter.operations, counter.best_effort);
            measured.checkpoint_lag_blocks = counter.most_lag_blocks;
            measured.drained_at_s = (counter.backlog() == 0).then_some(recorded_at_s);
        }
        measured.funding_operations = indexer.funding_counter.lock().operations.total();
        attacks.played().await;
        if scenario.attacks.is_empty() {
            // A quorum can finish before the slowest operator does, and that one owes its pad too.
            let finished = until_all(&probes, |reading| reading.backlog == 0, OPERATOR_PATIENCE);
            let _ = timeout_at(clock.instant(ctx.deadline_s), finished).await;
        }
        // In this order, all that is found to be owed has been paid when the meters are read.
        let for_attackers = census(&indexer, &probes, &mut measured.notes).await;
        measured.ended_s = ctx.now_s();
        note_work(&mut measured, &probes, [before, read_all(&probes).await], for_attackers);
        measured.attacked =
            end_attacks(&attacks, target, &ctx, &indexer, &probes, &mut measured.notes).await?;
        measured.asks = asks.await?;
        ctx.end_services();
        self.complete_history(target, &ctx, measured).await
    }

    async fn set_up(
        &self,
        target: &Target,
        ctx: &Arc<LoadContext>,
    ) -> Result<(Arc<ChainIndexer>, Prepared, Attacks)> {
        let scenario = &ctx.population.scenario;
        let say = |what: &str| eprintln!("{what} ({:.0} s)", self.began.elapsed().as_secs_f64());
        say(&format!("setting up {} firms with {} workers", scenario.firms.count, scenario.firms.workers));
        let set_up = async {
            let registrar = target.registrar.as_ref().map(|identity| Registrar::new(ctx, identity));
            let registrar = OptionFuture::from(registrar).await.transpose()?;
            let opening = setup::open(ctx, &ctx.sender(&target.funder), registrar.as_ref()).await?;
            let opening = if target.has_large_machines { opening.on_large_machines() } else { opening };
            target.note(Milestone::Opened, &opening)?;
            say("deploying the firms' contracts");
            let (fixtures, finalizing) = setup::found(ctx, opening).await?;
            say("hiring, and proving bonuses ahead");
            let (indexer, prover) = (fixtures.indexer.clone(), fixtures.prover.clone());
            let (prepared, last_blocks, attacks) = tokio::try_join!(
                Prepared::new(ctx, fixtures, finalizing),
                try_join_all(
                    target.other_shards().iter().map(|shard| shard.reached::<u64>(Milestone::Hired))
                ),
                Attacks::prepare(ctx, &indexer, &prover, self.junk_input_bytes)
            )?;
            say("all of set-up is final");
            let accepted =
                indexer.accepted_through(last_blocks.into_iter().fold(prepared.last_block, u64::max));
            let covered = OptionFuture::from(registrar.as_ref().map(Registrar::cover_the_run));
            tokio::try_join!(accepted, async { covered.await.transpose() })?;
            anyhow::Ok((indexer, prepared, attacks))
        };
        let patience = Duration::from_millis(scenario.ledger.block_ms.max(1000)) * SETUP_PATIENCE_BLOCKS
            + SETUP_PATIENCE_PER_WORKER.mul_f64((scenario.firms.workers + scenario.firms.count) as f64);
        let ready = timeout(patience, set_up).await.context("set-up was not accepted in time")??;

        if target.is_ours() {
            // A quorum has accepted set-up, but a straggler must not pay the pad for it on the clock. One with a machine
            // of half the size may need as long again.
            let all = target.probes(0..ctx.network.operators.len());
            until_all(&all, |reading| reading.backlog == 0, OPERATOR_PATIENCE.max(self.began.elapsed()))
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

    /// What was measured is saved first, and is reported even if the network is too far gone for the rest.
    async fn complete_history(
        &self,
        target: &mut Target,
        ctx: &LoadContext,
        mut measured: Measurements,
    ) -> Result<()> {
        measured.notes.iter().for_each(|note| eprintln!("note: {note}"));
        measured.save(self.history)?;
        eprintln!("saving the ledger");
        let (began, others, offered) = (Instant::now(), target.gather().await?, &mut measured.offered);
        measured.round_trips = others.round_trips;
        offered.errors.extend(others.mishaps);
        offered.rig_asks += others.rig_asks;
        offered.delays_s.extend(others.fronts_delay_s.map(|delay_s| ("fronts".into(), delay_s)));
        match tokio::join!(target.finish(), add_gas(ctx, offered)).0 {
            Ok(mishaps) => offered.errors.extend(mishaps),
            Err(error) => offered.errors.push(format!("the history is incomplete: {error:#}")),
        }
        match target.seats_swapped(ctx.rpc()).await {
            Ok(seats) => {
                let faultless = ctx.population.scenario.faultless(Role::Operator);
                let wronged = seats.iter().filter(|seat| faultless.contains(seat));
                offered
                    .errors
                    .extend(wronged.map(|seat| format!("operator {seat} had no fault, and lost its seat")));
                measured.seats_swapped = seats.len();
            }
            Err(error) => offered.errors.push(format!("the seats are unknown: {error:#}")),
        }
        measured.saving_s = began.elapsed().as_secs_f64();
        measured.save(self.history)
    }
}

/// Notes what each operator did between two readings.
fn note_work(
    measured: &mut Measurements,
    probes: &[Probe],
    [before, after]: [Vec<Option<Reading>>; 2],
    for_attackers: Vec<Operations>,
) {
    let restarted: Vec<_> = after.iter().flatten().map(Reading::since_restart).collect();
    for ((Probe { index, .. }, (start, end)), for_attackers) in
        probes.iter().zip(before.into_iter().zip(after)).zip(for_attackers)
    {
        // A change of members restarts each operator within its process, which its CPU time does not show.
        let has_restarted = measured.scenario.replaces.iter().any(|replace| !replace.nodes.is_empty());
        let work = start.zip(end).filter(|_| !has_restarted).and_then(|(start, end)| end.since(&start));
        match start.map(|start| start.pad()) {
            Some(pad) if pad != measured.scenario.pad => {
                measured.notes.push(format!("operator {index} started with {pad:?}"))
            }
            _ if work.is_none() => {
                measured.notes.push(format!("operator {index} restarted or did not answer"))
            }
            _ => {}
        }
        measured.operators.extend(work.map(|work| OperatorWork { for_attackers, ..work }));
    }
    if measured.operators.is_empty() && !restarted.is_empty() {
        measured
            .notes
            .push("the pad is measured since each operator's restart, against its own count".into());
        measured.operators = restarted;
    }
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
    if !target.is_ours() {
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
async fn drained(ctx: &LoadContext, generator: &LoadGenerator, indexer: &ChainIndexer, target: &Target) {
    let scenario = &ctx.population.scenario;
    let faults = scenario.faults.iter().map(|fault| fault.until_s().unwrap_or(fault.at_s));
    let reorgs = scenario.reorg_schedule().into_iter().map(|reorg| reorg.at_s);
    let last_change_s = faults.chain(reorgs).filter(|&at_s| at_s < ctx.deadline_s).fold(0.0, f64::max);
    // A node that comes back gets a moment in which to show that it cannot.
    ctx.clock().until((last_change_s + 2.0).max(scenario.last_due_s())).await;
    generator.answered().await;
    indexer.finalized_through(target.played_elsewhere().await).await;
    while !indexer.counter.lock().is_drained() || !target.has_changed_committees(scenario) {
        sleep(POLL).await;
    }
}
