//! Decides when the clock starts.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

use crate::{
    clock::{Clock, unix_s},
    indexer::ChainIndexer,
};

const POLL: Duration = Duration::from_millis(50);
/// Time for the operators' figures to be read before anything is due.
const LEAST_LEAD_S: f64 = 0.5;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct StartArgs {
    // Off by default. Gain: with this or `lead_s`, the load and faults from outside start at one
    // moment. Not measured. Why off: on one machine there is nobody to wait for. Turn on: with faults
    // from outside. No journal entry covers it.
    /// After set-up, wait for this file. If it holds a Unix time, the clock starts then
    #[arg(long, value_name = "FILE")]
    pub start_file: Option<PathBuf>,
    /// Otherwise, announce the start at least this many seconds ahead
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub lead_s: u32,
}

impl StartArgs {
    /// Waits for the start file, if there is one, and gives the time that it names, if it does.
    pub async fn named_clock(&self) -> Result<Option<Clock>> {
        let Some(file) = &self.start_file else { return Ok(None) };
        eprintln!("ready: waiting for {}", file.display());
        while !file.exists() {
            sleep(POLL).await;
        }
        // Whoever made the file may not have written to it yet.
        sleep(POLL).await;
        let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        if text.trim().is_empty() {
            return Ok(None);
        }
        let at_s = text.trim().parse::<f64>().ok().filter(|at_s| (at_s - unix_s()).abs() < 86_400.0);
        let at_s =
            at_s.with_context(|| format!("{} must be empty, or a Unix time within a day", file.display()))?;
        Ok(Some(Clock::starting_at(at_s)))
    }

    /// Unless told otherwise, the clock starts just after a block, as it does in `scenarios/ideal.py`.
    pub async fn clock(&self, indexer: &ChainIndexer, block_ms: u64) -> Result<Clock> {
        if let Some(clock) = self.named_clock().await? {
            return Ok(clock);
        }
        let block_s = block_ms as f64 / 1e3;
        let since_block_s =
            indexer.counter.lock().last_block_at.unwrap_or_else(Instant::now).elapsed().as_secs_f64();
        let blocks = ((since_block_s + f64::from(self.lead_s).max(LEAST_LEAD_S)) / block_s).ceil();
        Ok(Clock::starting_at(unix_s() - since_block_s + blocks * block_s))
    }
}
