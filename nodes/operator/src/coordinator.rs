//! Drives the scheduler: chain updates and results in, jobs and votes out.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::mpsc;
use veilpay_chain::follow;
use veilpay_protocol::{Block, ChainUpdate, Tier, wire::HandleReport};
use veilpay_scheduler::{CatchUp, Computed, Demand, Engine, LAST_FINAL, Plan, Policy, Recording, SETTLED};

use crate::{
    Operator, Settings,
    catch_up::{check_last_final, choose_start, fetch_operands},
    command::Command,
    intake::Intake,
    store::Store,
    voter::{self, Notice},
    workers::{Crew, InputRules, JOBS_AT_ONCE, Progress, Reserve, WorkerEvent, Workers},
};

const REPORT_EVERY: Duration = Duration::from_millis(100);
/// A standby may get a block later than the leader. What it misses beyond this it copies once that is recorded.
const KEEP_EARLY_RESULTS: Duration = Duration::from_secs(8);
const EVENTS_AT_ONCE: usize = 32;
/// To take in so many takes about 5 ms.
const OPERATIONS_AT_ONCE: usize = 4096;
/// A block gets this many times as long as the breaks between its slices take. Otherwise a coordinator that is short of
/// time would keep the slots busy with unrequested work, while payslips waited in blocks that it had not taken in.
const BLOCK_TIME_PER_BREAK: u32 = 2;

enum Event {
    Ledger((ChainUpdate, Option<Plan>)),
    Worker(WorkerEvent),
    Command(Command),
    Tick,
}

pub struct Coordinator {
    operator: Arc<Operator>,
    settings: Settings,
    engine: Engine<Store>,
    catch_up: CatchUp,
    intake: Intake,
    voter: crossbeam_channel::Sender<Notice>,
    demand: crossbeam_channel::Receiver<Demand>,
    commands: mpsc::Receiver<Command>,
    workers: Workers,
    crew: Crew,
    reserve: Reserve,
    /// Results that no block which has been taken in asks for, each with when it came.
    early: VecDeque<(Instant, Vec<Computed>)>,
    /// Of those that it has taken in.
    highest_block: u64,
    /// The number of the store's [`LAST_FINAL`].
    last_final: u64,
    /// Blocks reverted since the last commit.
    reverted: u64,
    /// Since when it has been too busy to hand out jobs.
    busy_since: Instant,
    /// The time that it has not spent waiting for something to do.
    busy: Duration,
    /// As the workers have measured it.
    pad: Duration,
    started: Instant,
}

impl Coordinator {
    pub async fn new(
        operator: Arc<Operator>,
        settings: Settings,
        public_keys: Bytes,
        commands: mpsc::Receiver<Command>,
    ) -> Result<Self> {
        let network = &operator.ctx.network;
        let own = SETTLED.get(&operator.store, ())?;
        let last_final = check_last_final(&operator, LAST_FINAL.get(&operator.store, ())?).await?;
        let (settled, capacity) = (own.map_or(0, |block| block.number), settings.capacity(settings.slots));
        let policy = Policy { has_two_executors: network.contracts.second.is_some(), ..Policy::default() };
        let mut engine = Engine::new(operator.store.clone(), settled, capacity, policy)?;
        let mut catch_up = CatchUp::new(operator.index, network.operators.len());
        let start = choose_start(&operator, &mut engine, own).await?;
        if start != own {
            catch_up.hold_back(true);
            _ = operator.skipped_after.set(settled);
        }
        *operator.recording.lock() = Recording::new(network, operator.index, start);
        operator.status.lock().recorded_through = settled;
        let rules = InputRules {
            chain_id: network.chain_id,
            executor: network.contracts.executor,
            public_keys,
            seed: network.contracts.input_seed().0,
        };
        // Callers must be sent to whichever process leads, even if this one's coordinator is stuck.
        let shown = operator.clone();
        let show = move |crew| shown.status.lock().show_crew(crew);
        let (voter, demand) = voter::spawn(operator.clone())?;
        Ok(Self {
            engine,
            catch_up,
            intake: Intake::new(follow(operator.rpc.clone(), network, operator.scope(), start)),
            voter,
            demand,
            workers: Workers::start(
                &settings,
                operator.ctx.identity.address(),
                &rules,
                &operator.store,
                show,
            )
            .await?,
            crew: Crew::default(),
            reserve: Reserve::default(),
            early: VecDeque::new(),
            highest_block: 0,
            last_final,
            reverted: 0,
            busy_since: Instant::now(),
            busy: Duration::ZERO,
            pad: Duration::ZERO,
            started: Instant::now(),
            operator,
            settings,
            commands,
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let ctx = self.operator.ctx.clone();
        let mut reports = tokio::time::interval(REPORT_EVERY);
        reports.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let costs = self.settings.capacity(self.crew.slots).costs;
            let event = tokio::select! {
                () = ctx.shutdown.cancelled() => return Ok(()),
                next = self.intake.next(&self.operator, costs), if self.has_room() => Event::Ledger(next?),
                event = self.workers.next_event() => Event::Worker(event?),
                Some(command) = self.commands.recv() => Event::Command(command),
                _ = reports.tick() => Event::Tick,
            };
            self.busy_since = Instant::now();
            match event {
                Event::Ledger((update, plan)) => {
                    self.on_update(&update, plan)?;
                    ctx.note_update(self.intake.is_progressing());
                }
                Event::Worker(event) => self.on_workers(Some(event), EVENTS_AT_ONCE)?,
                Event::Command(command) => self.on_command(command)?,
                Event::Tick => self.report()?,
            }
            self.catch_up()?;
            self.serve_subscribers();
            self.dispatch()?;
            for batch in self.engine.take_complete()? {
                self.operator.recording.lock().completed(batch);
            }
        }
    }

    fn catch_up(&mut self) -> Result<()> {
        let before = self.catch_up.stage();
        if self.intake.has_reached_the_head() {
            self.catch_up.end_syncing(&self.engine);
        }
        self.catch_up.advance(&mut self.engine, self.intake.caught_up())?;
        let stage = self.catch_up.stage();
        if stage != before {
            tracing::info!(?stage, "catching up");
            self.operator.status.lock().stage = stage;
            self.operator.ctx.set_serving(true);
        }
        let now_ms = self.started.elapsed().as_millis() as u64;
        for (peer, call) in self.catch_up.operand_calls(&mut self.engine, now_ms) {
            tokio::spawn(fetch_operands(self.operator.clone(), peer, call));
        }
        Ok(())
    }

    fn serve_subscribers(&mut self) {
        let (results, promoted) = (self.engine.take_results(), self.engine.take_promoted());
        if !results.is_empty() {
            _ = self.voter.send(Notice::Results(results));
        }
        if !promoted.is_empty() {
            _ = self.voter.send(Notice::Promoted(promoted));
        }
        for demand in self.demand.try_iter().take(self.demand.len()) {
            self.engine.demand(&demand.of_readers);
            self.engine.demand_for_stragglers(&demand.of_stragglers);
        }
    }

    fn has_room(&self) -> bool {
        !self.engine.is_full() && !self.operator.store.is_congested()
    }

    /// A block of the rush takes a third of a second, so results, demand and jobs go on between its slices.
    fn commit(&mut self, block: &Arc<Block>, plan: Plan) -> Result<()> {
        let (mut admission, mut next_break) = (self.engine.commit(block, plan)?, Instant::now());
        while let Some(rest) = self.engine.admit_slice(admission, OPERATIONS_AT_ONCE)? {
            admission = rest;
            let began = Instant::now();
            if began >= next_break {
                self.on_workers(None, self.engine.running_jobs())?;
                self.serve_subscribers();
                self.dispatch()?;
                next_break = Instant::now() + BLOCK_TIME_PER_BREAK * began.elapsed();
            }
        }
        std::mem::take(&mut self.early)
            .into_iter()
            .for_each(|(came, results)| self.take_or_keep(came, results));
        Ok(())
    }

    fn take_or_keep(&mut self, came: Instant, results: Vec<Computed>) {
        let early = self.engine.evaluated(results);
        self.early.extend((!early.is_empty()).then_some((came, early)));
    }

    fn on_update(&mut self, update: &ChainUpdate, plan: Option<Plan>) -> Result<()> {
        if let ChainUpdate::Finalize(block) = update
            && block.number > self.last_final
        {
            LAST_FINAL.put(&mut self.operator.store.clone(), (), block);
            self.last_final = block.number;
        }
        match (update, plan) {
            (ChainUpdate::Commit(block), Some(plan)) => self.commit(block, plan)?,
            _ => self.engine.apply(update)?,
        }
        self.operator.recording.lock().apply(update);
        if let ChainUpdate::Commit(block) = update {
            self.highest_block = self.highest_block.max(block.number);
            _ = self.voter.send(Notice::Block(block.clone()));
        }
        let mut status = self.operator.status.lock();
        match update {
            ChainUpdate::Commit(block) => (status.head, self.reverted) = (block.number, 0),
            ChainUpdate::Finalize(block) => status.finalized = block.number,
            ChainUpdate::Revert(_) => {
                self.reverted += 1;
                status.reorganizations += u64::from(self.reverted == 1);
                status.last_reorganization_depth = self.reverted;
            }
        }
        Ok(())
    }

    fn on_workers(&mut self, first: Option<WorkerEvent>, more: usize) -> Result<()> {
        let waiting: Vec<_> = std::iter::from_fn(|| self.workers.try_next_event()).take(more).collect();
        first.into_iter().chain(waiting).try_for_each(|event| self.on_worker(event))
    }

    fn on_worker(&mut self, event: WorkerEvent) -> Result<()> {
        match event {
            WorkerEvent::Finished(report) => {
                self.pad += report.pad;
                report.ready_at.inspect(|at| self.reserve.note_pause(at.elapsed()));
                self.engine.finish(report.job, report.results);
            }
            WorkerEvent::Late(report) => {
                self.pad += report.pad;
                self.take_or_keep(Instant::now(), report.results);
            }
            WorkerEvent::Lost(job) => {
                self.operator.status.lock().retried_jobs += 1;
                self.engine.finish(job, Vec::new());
            }
            WorkerEvent::CannotLoad(job, operand) => self.engine.cannot_load(job, operand?)?,
            WorkerEvent::Crew(crew) => {
                self.crew = crew;
                self.engine.resize(self.settings.capacity(crew.slots.max(1)));
            }
        }
        Ok(())
    }

    fn on_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Recalibrate(settings) => {
                self.engine.resize(settings.capacity(self.crew.slots.max(1)));
                self.operator.status.lock().show_pad(&settings);
                self.settings = settings;
            }
            Command::BeginRound(reply) => {
                let recorded = self.operator.recording.lock().adoptable().collect::<Vec<_>>();
                _ = reply.send(self.catch_up.begin_round(&mut self.engine, recorded.into_iter())?);
            }
            Command::EndRound(searches, round) => self.catch_up.end_round(searches, round),
            Command::Adopt(accepted) => self.engine.adopt(accepted),
            Command::Operands(peer, checked) => self.catch_up.on_operands(&mut self.engine, peer, checked),
            Command::WantedBlocks(reply) => _ = reply.send(self.catch_up.wanted_blocks(&self.engine)),
            Command::ReadInOrder => self.catch_up.hold_back(false),
            Command::OldBlock(block) => self.engine.take_old_block(block)?,
            Command::MissedBlock(number) => self.engine.miss_old_block(number),
            Command::Locate(handle, reply) => {
                let finalized = self.operator.status.lock().finalized;
                let state = self.catch_up.state(&self.engine, handle)?;
                _ = reply.send(state.map(|state| HandleReport { state, finalized }));
            }
        }
        Ok(())
    }

    /// Hands out jobs for every slot and the reserve.
    fn dispatch(&mut self) -> Result<()> {
        // Late arithmetic should idle no slot. But if the cores are too few for it, more jobs would only wait longer.
        let (mut jobs, past_their_slots) = (Vec::new(), self.workers.past_their_slots().min(self.crew.slots));
        while self.reserve.wants_job(&self.crew, self.engine.running_jobs().saturating_sub(past_their_slots))
            && !self.crew.is_led_by_another
            && self.catch_up.may_work(&self.engine)
            && !self.operator.store.is_congested()
            && let Some(job) = self.engine.next_job()?
        {
            self.reserve.note_job(job.work_us());
            jobs.push(job);
            if jobs.len() == JOBS_AT_ONCE {
                self.workers.send(std::mem::take(&mut jobs), self.settings.mode);
            }
        }
        if !jobs.is_empty() {
            self.workers.send(jobs, self.settings.mode);
        }
        let pause = std::mem::replace(&mut self.busy_since, Instant::now()).elapsed();
        self.reserve.note_pause(pause);
        self.busy += pause;
        Ok(())
    }

    fn report(&mut self) -> Result<()> {
        _ = self.voter.send(Notice::Tick);
        self.reserve.fade(REPORT_EVERY);
        metrics::gauge!("veilpay_operator_coordinator_busy_seconds").set(self.busy);
        while self.early.pop_front_if(|(came, _)| came.elapsed() > KEEP_EARLY_RESULTS).is_some() {}
        let is_stalled = self.operator.store.is_stalled(Instant::now());
        self.operator.ctx.set_stalled_by(is_stalled.then_some("its disk, or a repair of its store"));
        // An engine that is full falls behind the ledger, and so would a standby's.
        let follows = self.operator.ctx.is_ready() || self.engine.is_full();
        if follows && !is_stalled && !self.operator.store.is_congested() {
            let checks = self.operator.leader_checks.load(Relaxed);
            self.workers.keep_the_lead(Progress { blocks: self.highest_block, checks });
        }
        let (settled, outvoted) = {
            let recording = self.operator.recording.lock();
            (self.engine.resumable(&recording), recording.outvoted())
        };
        if let Some(batch) = outvoted {
            let reason = format!("the checkpoint of {batch} differs from this operator's results");
            return Err(self.operator.ctx.halt(reason).into());
        }
        let (counters, mut status) = (self.engine.counters(), self.operator.status.lock());
        if let Some(settled) = settled.filter(|settled| settled.number > status.recorded_through) {
            SETTLED.put(&mut self.operator.store.clone(), (), &settled);
            status.recorded_through = settled.number;
        }
        status.best_effort_backlog = self.engine.backlog(Tier::BestEffort);
        status.backlog = self.engine.backlog(Tier::Covered) + status.best_effort_backlog;
        status.awaited_backlog_s = self.engine.awaited_backlog().as_secs_f64();
        status.running_jobs = self.engine.running_jobs();
        let copied = *self.operator.copied.lock();
        (status.evaluated, status.extra_adds, status.adopted) =
            (counters.evaluated, counters.extra_adds, counters.adopted + copied.adopted);
        status.pad_s = self.pad.as_secs_f64();
        status.owed_pad_s = counters.owed_pad_us as f64 / 1e6;
        status.adopted_pad_s = (counters.adopted_pad_us + copied.adopted_pad_us) as f64 / 1e6;
        status.export();
        self.operator.ctx.set_lacking((status.workers == 0).then_some("workers"));
        Ok(())
    }
}
