//! Drives the scheduler: chain updates and results in, jobs and votes out.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use veilpay_chain::{Scope, Updates, follow};
use veilpay_protocol::{ChainUpdate, Handle, Tier, wire::HandleState};
use veilpay_scheduler::{Computed, Engine, Gap, Policy, SETTLED};

use crate::{
    Operator, Settings,
    store::Store,
    workers::{Crew, InputRules, Task, WorkerEvent, Workers},
};

const REPORT_EVERY: Duration = Duration::from_millis(100);

pub enum Command {
    Recalibrate(Settings),
    /// What is still to be adopted, once all earlier commands have had their effect?
    Gaps(oneshot::Sender<Vec<Gap>>),
    /// These match a recorded checkpoint.
    Adopt(Vec<Computed>),
    Locate(Handle, oneshot::Sender<HandleState>),
}

pub struct Coordinator {
    operator: Arc<Operator>,
    settings: Settings,
    rules: InputRules,
    engine: Engine<Store>,
    updates: Updates,
    commands: mpsc::Receiver<Command>,
    workers: Workers,
    crew: Crew,
    /// Blocks reverted since the last commit.
    reverted: u64,
}

impl Coordinator {
    pub async fn new(
        operator: Arc<Operator>,
        settings: Settings,
        public_keys: Bytes,
        commands: mpsc::Receiver<Command>,
    ) -> Result<Self> {
        let network = &operator.ctx.network;
        let settled = operator.recording.lock().settled();
        Ok(Self {
            rules: InputRules {
                chain_id: network.chain_id,
                executor: network.contracts.executor,
                public_keys,
            },
            engine: Engine::new(
                operator.store.clone(),
                settled.map_or(0, |block| block.number),
                settings.capacity(settings.slots),
                Policy::default(),
            )?,
            updates: follow(operator.rpc.clone(), network, Scope::All, settled),
            workers: Workers::start(&settings).await?,
            crew: Crew::default(),
            reverted: 0,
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
            tokio::select! {
                () = ctx.shutdown.cancelled() => return Ok(()),
                Some(update) = self.updates.recv(), if self.has_room() => {
                    self.on_update(&update.map_err(|fatal| ctx.halt(fatal))?)?;
                }
                event = self.workers.next_event() => self.on_worker(event?),
                Some(command) = self.commands.recv() => self.on_command(command)?,
                _ = reports.tick() => self.report()?,
            }
            self.serve_subscribers();
            self.dispatch()?;
            for batch in self.engine.take_complete()? {
                self.operator.recording.lock().completed(batch);
            }
        }
    }

    fn serve_subscribers(&mut self) {
        let votes = self.engine.take_votes();
        for subscriptions in self.operator.subscriptions.iter() {
            let demand = {
                let mut subscriptions = subscriptions.lock();
                subscriptions.on_computed(&votes);
                subscriptions.take_demand()
            };
            if !demand.is_empty() {
                self.engine.demand(&demand);
            }
        }
    }

    fn has_room(&self) -> bool {
        !self.engine.is_full() && !self.operator.store.is_congested()
    }

    fn on_update(&mut self, update: &ChainUpdate) -> Result<()> {
        self.engine.apply(update)?;
        self.operator.recording.lock().apply(update);
        if let ChainUpdate::Commit(block) = update {
            let handles = || block.batch(Tier::Covered).map(|computation| computation.result);
            self.operator
                .subscriptions
                .iter()
                .for_each(|subscriptions| subscriptions.lock().on_block(handles()));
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

    fn on_worker(&mut self, event: WorkerEvent) {
        match event {
            WorkerEvent::Finished(report) => {
                self.operator.status.lock().pad_s += report.pad.as_secs_f64();
                self.engine.finish(report.job, report.results);
            }
            WorkerEvent::Late(report) => {
                self.operator.status.lock().pad_s += report.pad.as_secs_f64();
                self.engine.evaluated(report.results);
            }
            WorkerEvent::Lost(job) => {
                self.operator.status.lock().retried_jobs += 1;
                self.engine.finish(job, Vec::new());
            }
            WorkerEvent::Crew(crew) => {
                self.crew = crew;
                self.engine.resize(self.settings.capacity(crew.slots.max(1)));
            }
        }
    }

    fn on_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Recalibrate(settings) => {
                self.engine.resize(settings.capacity(self.crew.slots.max(1)));
                self.operator.status.lock().show_pad(&settings);
                self.settings = settings;
            }
            Command::Gaps(reply) => {
                let gaps = self.engine.gaps(self.operator.recording.lock().adoptable());
                // Best-effort work can be any amount, so being ready does not wait for it.
                let is_done = gaps.is_empty() && self.operator.ctx.is_ready();
                _ = reply.send(if is_done { self.engine.best_effort_gaps()? } else { gaps });
            }
            Command::Adopt(accepted) => self.engine.adopt(accepted),
            Command::Locate(handle, reply) => _ = reply.send(self.engine.state(handle)?),
        }
        Ok(())
    }

    /// Until it has read the ledger, an operator computes nothing: most of what it reads is about to turn out
    /// recorded, and is adopted for a fraction of the cost. It starts on the rest at once, but votes only when ready.
    fn dispatch(&mut self) -> Result<()> {
        let ctx = &self.operator.ctx;
        let has_read_all = self.updates.caught_up() || self.engine.is_full();
        self.operator.has_read_all.store(has_read_all, Ordering::Relaxed);
        self.engine.set_catching_up(!ctx.is_ready());
        while (has_read_all || ctx.is_ready())
            && self.engine.running_jobs() < self.crew.room
            && !self.operator.store.is_congested()
            && let Some(job) = self.engine.next_job()?
        {
            self.workers.send(Task::new(job, self.settings.mode, self.rules.clone()));
        }
        Ok(())
    }

    fn report(&self) -> Result<()> {
        let (settled, outvoted) = {
            let recording = self.operator.recording.lock();
            (recording.settled(), recording.outvoted())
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
        (status.slots, status.workers, status.cpu_s) =
            (self.crew.slots, self.crew.workers, self.crew.cpu.as_secs_f64());
        (status.evaluated, status.extra_adds, status.adopted) =
            (counters.evaluated, counters.extra_adds, counters.adopted);
        status.owed_pad_s = counters.owed_pad_us as f64 / 1e6;
        status.adopted_pad_s = counters.adopted_pad_us as f64 / 1e6;
        status.export();
        Ok(())
    }
}
