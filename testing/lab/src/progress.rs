//! Samples the backlog once a second, for the plot and for whoever is watching.

use std::{
    io::{IsTerminal, stderr},
    sync::Arc,
    time::Duration,
};

use tokio::{
    task::JoinHandle,
    time::{MissedTickBehavior, interval},
};
use tokio_util::sync::CancellationToken;

use crate::{
    context::LoadContext,
    indexer::ChainIndexer,
    measure::{Probe, Sample, read_all},
};

/// A terminal's one line is rewritten each second. A log gets a line this often.
const SAMPLES_PER_LOG_LINE: usize = 10;

pub struct Progress {
    stop: CancellationToken,
    samples: JoinHandle<Vec<Sample>>,
}

impl Progress {
    pub fn start(ctx: Arc<LoadContext>, indexer: Arc<ChainIndexer>, probes: Arc<Vec<Probe>>) -> Self {
        let stop = CancellationToken::new();
        let stopped = stop.clone();
        let samples = tokio::spawn(async move {
            let mut samples = Vec::new();
            stopped.run_until_cancelled(watch(&ctx, &indexer, &probes, &mut samples)).await;
            samples
        });
        Self { stop, samples }
    }

    pub async fn stop(self) -> Vec<Sample> {
        self.stop.cancel();
        let samples = self.samples.await.unwrap_or_default();
        if stderr().is_terminal() {
            eprintln!();
        }
        samples
    }
}

async fn watch(ctx: &LoadContext, indexer: &ChainIndexer, probes: &[Probe], samples: &mut Vec<Sample>) {
    let last_due_s = ctx.deadline_s - ctx.population.scenario.drain_s;
    let mut seconds = interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        seconds.tick().await;
        let backlogs: Vec<_> =
            read_all(probes).await.iter().flatten().map(|reading| reading.backlog).collect();
        let operator_backlog = backlogs.iter().sum::<usize>() as f64 / backlogs.len().max(1) as f64;
        let (operations, unrecorded) = {
            let counter = indexer.counter.lock();
            (counter.operations.total(), counter.backlog())
        };
        let at_s = ctx.now_s().max(0.0);
        let line = format!(
            "{at_s:5.0} s of {last_due_s:.0}: {operations} operations final, {operator_backlog:.0} to compute; \
             {} plaintexts, {} waiting",
            ctx.plaintexts.counts().iter().sum::<u32>(),
            ctx.waits.open_requests(),
        );
        if stderr().is_terminal() {
            eprint!("\r{line}\x1b[K");
        } else if samples.len().is_multiple_of(SAMPLES_PER_LOG_LINE) {
            eprintln!("{line}");
        }
        samples.push(Sample { at_s, unrecorded, operator_backlog });
    }
}
