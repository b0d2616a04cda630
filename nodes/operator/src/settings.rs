//! The `[operator]` table of `node.toml`.

use std::{ops::RangeInclusive, path::PathBuf};

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};
use veilpay_node::{BadConfig, Context};
use veilpay_scheduler::{Capacity, Costs};

const MAX_SLOTS: usize = 4096;
const MAX_COST_MS: f64 = 60_000.0;
const WINDOWS_GB: RangeInclusive<f64> = 0.001..=1e6;

/// The mode and the costs are read again on SIGHUP.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub mode: PadMode,
    /// Operations that may run at once, over all of the operator's machines.
    pub slots: usize,
    pub add_ms: f64,
    pub mul_ms: f64,
    pub input_ms: f64,
    // Off by default. Gain: one operator can use many machines. With 1 and 12 workers of eight cores it did
    // 545 and 7,318 operations a second, and 98.9% and 97.9% of their cores went into the pad (single runs).
    // Why off: it takes a NATS server of the operator's own, and whoever can log in there can make it vote
    // wrongly. Turn on: when one machine has too few cores. See journal/many-machines.md and
    // journal/bugs/shared-nats.md.
    /// With this, the work is done by `veilpay worker` processes instead of threads.
    pub nats: Option<NatsSettings>,
    // Off by default. Gain: the disk holds a window and the index, where a national year adds 4 TB. Why off: it takes a
    // bucket of the operator's own. Turn on: before the disk holds two pay periods. See journal/history-in-buckets.md.
    /// With this, old values leave the disk.
    pub bucket: Option<BucketSettings>,
}

/// Either `folder`, or `url` with its keys. Nothing is taken from the environment.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BucketSettings {
    /// How much of the packs stays on the disk.
    pub window_gb: f64,
    pub folder: Option<PathBuf>,
    /// An S3 server, a bucket, and any folders within it.
    pub url: Option<String>,
    #[serde(default = "first_region")]
    pub region: String,
    pub access_key_id: Option<String>,
    pub secret_key_file: Option<PathBuf>,
}

/// What servers without regions expect.
fn first_region() -> String {
    "us-east-1".into()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PadMode {
    /// Burns each cost on the thread's CPU clock.
    #[default]
    Cpu,
    // Off by default. Gain: a small machine can play large operators. `payday-slice` ran on 184 cores this
    // way, and on 1,528 with the real pad (journal/many-machines.md). Why off: the pad's work is not done, so the
    // figures are only emulated. Turn on: for a benchmark on too few cores. See journal/many-machines.md.
    /// Holds the slot without burning, to emulate a large operator on a small machine.
    Wait,
}

/// Whoever can log in to the server can make this operator vote wrongly, so protect it.
#[derive(Clone, Debug, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct NatsSettings {
    /// The operator's own NATS server, as tls://HOST:PORT, or nats://HOST:PORT on this machine
    #[arg(long = "nats", env = "VEILPAY_NATS", hide_env_values = true, value_name = "URL")]
    pub url: String,
    // Off by default. Gain: this, or `credentials_file`, logs in to a server that keeps strangers out. Not
    // measured. Why off: only the server's owner has the secret. Turn on: whenever anyone else can reach the
    // server. No journal entry covers it.
    /// A file with the server's token
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// A NATS .creds file
    #[arg(long, value_name = "FILE")]
    pub credentials_file: Option<PathBuf>,
    // Off by default. Gain: TLS to a server with a private authority. Not measured. Why off: the system's
    // authorities do for a public certificate. Turn on: when they do not know the server's. No journal entry
    // covers it.
    /// The certificate authority of a tls:// server, if the system does not know it
    #[arg(long, value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            mode: PadMode::Cpu,
            slots: cores(),
            add_ms: 5.0,
            mul_ms: 25.0,
            input_ms: 50.0,
            nats: None,
            bucket: None,
        }
    }
}

impl Settings {
    pub(crate) fn read(ctx: &Context) -> Result<Self> {
        let mut settings: Self = ctx.settings()?;
        settings.check().context(BadConfig)?;
        if let Some(NatsSettings { url: _, token_file, credentials_file, ca_file }) = &mut settings.nats {
            for file in [token_file, credentials_file, ca_file].into_iter().flatten() {
                *file = ctx.config_dir().join(&*file);
            }
        }
        if let Some(BucketSettings { folder, secret_key_file, .. }) = &mut settings.bucket {
            for path in [folder, secret_key_file].into_iter().flatten() {
                *path = ctx.config_dir().join(&*path);
            }
        }
        Ok(settings)
    }

    fn check(&self) -> Result<()> {
        ensure!((1..=MAX_SLOTS).contains(&self.slots), "operator.slots must be 1 to {MAX_SLOTS}");
        let costs = [self.add_ms, self.mul_ms, self.input_ms];
        ensure!(
            costs.iter().all(|ms| (0.0..=MAX_COST_MS).contains(ms)),
            "a pad must be 0 to {MAX_COST_MS} ms"
        );
        ensure!(
            self.bucket.as_ref().is_none_or(|it| WINDOWS_GB.contains(&it.window_gb)),
            "operator.bucket.window_gb must be {} to {}",
            WINDOWS_GB.start(),
            WINDOWS_GB.end()
        );
        Ok(())
    }

    pub(crate) fn capacity(&self, slots: usize) -> Capacity {
        let us = |ms: f64| (ms * 1000.0).round() as u64;
        let costs = Costs { add_us: us(self.add_ms), mul_us: us(self.mul_ms), input_us: us(self.input_ms) };
        Capacity { slots: slots as u64, costs }
    }
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
