//! Backing up a running ledger, and making a lone node's folder from the backup.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use reqwest::Url;
use serde::Serialize;
use tokio::time::timeout;
use veilpay_node::BadConfig;
use veilpay_node::folder::create_whole;

use crate::Args;
use crate::store::{LOG_FILE, LOST_FILE, Segments, last_block_in};

/// For how long a backup waits for its next block.
const PATIENCE: Duration = Duration::from_secs(30);
/// For clocks that differ, and the block that a node seals at each start.
const MARGIN_BLOCKS: u64 = 300;

/// What to back up, and where to.
#[derive(clap::Args)]
pub struct BackupArgs {
    /// The ledger: a lone node, its replicas or a mirror
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    pub from: Vec<Url>,
    /// The backup's folder. One that holds an earlier backup gets only the newer blocks
    #[arg(long, value_name = "DIR")]
    pub to: PathBuf,
}

/// What to restore, and where to.
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or any node's folder. It is only read
    #[arg(long, value_name = "DIR")]
    pub from: PathBuf,
    /// The new node's folder, which must not exist yet
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// The lost ledger's time between blocks, which says how high it can have got since the backup
    #[arg(long, value_parser = value_parser!(u64).range(1..), required_unless_present = "reached")]
    pub block_ms: Option<u64>,
    /// The highest block that the lost ledger can have reached, if you know it. Too high does no harm
    #[arg(long, value_name = "HEIGHT")]
    pub reached: Option<u64>,
}

/// What a backup or a restore has copied.
#[derive(Debug, Serialize)]
pub struct Copied {
    /// The newest block of the copy.
    pub through: u64,
    /// After a restore, empty blocks will follow up to this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_through: Option<u64>,
}

impl fmt::Display for Copied {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Copied and checked every block through {}.", self.through)?;
        let Some(lost) = self.lost_through else { return Ok(()) };
        write!(
            f,
            " Now start the ledger on that folder, with its old genesis options. It will add empty blocks through \
             {lost}, and void every transaction that was signed before. Start all other nodes on empty folders."
        )
    }
}

/// Runs a mirror until it has, on its disk, all that the ledger had when this was called.
pub async fn back_up(BackupArgs { from, to }: BackupArgs) -> anyhow::Result<Copied> {
    const SILENT: &str = "the ledger gives no blocks, so the backup is not up to date";
    let args = Args { mirror_of: from, ..Args::local(to) };
    let source = crate::mirror::Mirror::of(&args).context(BadConfig)?.context("no ledger is named")?;
    timeout(PATIENCE / 6, source.fetch_genesis()).await.ok().context(SILENT)?;
    let mirror = crate::start(args).await?;
    let copy = async {
        let head = || mirror.chain().view().head().number();
        let mut before = None;
        while timeout(PATIENCE, mirror.ready()).await.ok().transpose()?.is_none() {
            ensure!(before.replace(head()) != Some(head()), SILENT);
        }
        let through = head();
        let written = mirror.chain().when(|view| view.progress().written >= through);
        timeout(PATIENCE, written).await.context("cannot write the backup")?;
        Ok(Copied { through, lost_through: None })
    };
    let copied = copy.await;
    mirror.stop().await.and(copied)
}

/// Makes the folder whole or not at all. The node that first starts on it does the rest.
pub fn restore(RestoreArgs { from, data, block_ms, reached }: RestoreArgs) -> anyhow::Result<Copied> {
    let refuse = |path: &Path, why| anyhow!("{} {why}", path.display()).context(BadConfig);
    ensure!(from.join(LOG_FILE).try_exists()?, refuse(&from, "holds no block log"));
    ensure!(!data.try_exists()?, refuse(&data, "exists, and may hold newer blocks; name a new folder"));
    let mut copied = None;
    create_whole(&std::path::absolute(data)?, |draft| {
        fs::create_dir_all(draft)?;
        for path in Segments::paths(&from.join(LOG_FILE))? {
            fs::copy(&path, draft.join(path.file_name().unwrap_or_default()))?;
        }
        let last = last_block_in(draft)?;
        let since_ms = UNIX_EPOCH.elapsed()?.as_secs().saturating_sub(last.header.timestamp) * 1_000;
        // A quarter more, so that a second restore of this copy passes the heights that the first one filled.
        let estimate = block_ms.map(|ms| last.number() + since_ms / ms * 5 / 4 + MARGIN_BLOCKS);
        let lost_through = reached.max(estimate).filter(|height| *height >= last.number());
        let height = lost_through.ok_or_else(|| refuse(&from, "has blocks beyond --reached"))?;
        copied = Some(Copied { through: last.number(), lost_through });
        anyhow::Ok(fs::write(draft.join(LOST_FILE), height.to_string())?)
    })?;
    copied.context("another process made the folder meanwhile")
}
