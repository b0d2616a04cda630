//! Backing up a running ledger.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::Url;
use serde::Serialize;
use tokio::time::timeout;
use veilpay_node::BadConfig;

use crate::mirror::Mirror;
use crate::store::LogEndFile;
use crate::{Args, Ledger, launch, mending};

/// For how long a backup waits for the next byte.
const PATIENCE: Duration = Duration::from_secs(30);
const SILENT: &str = "the ledger gives no blocks, so the backup is not up to date";

/// What to back up, and where to.
#[derive(clap::Args)]
pub struct BackupArgs {
    /// The ledger: a lone node, its replicas or a mirror
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    pub from: Vec<Url>,
    /// The backup's folder. One that holds an earlier backup gets only the blocks that are newer, or damaged in it
    #[arg(long, value_name = "DIR")]
    pub to: PathBuf,
}

/// What a backup holds.
#[derive(Debug, Serialize)]
pub struct Copied {
    /// The newest final block of the copy.
    pub through: u64,
}

impl fmt::Display for Copied {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Copied and checked every block through {}.", self.through)
    }
}

/// Runs a mirror until it has, on its disk, all that the ledger had when this was called. Then reads it all back.
pub async fn back_up(BackupArgs { from, to }: BackupArgs) -> anyhow::Result<Copied> {
    let mut args = Args { mirror_of: from, ..Args::local(&to) };
    let source = Mirror::of(&args).context(BadConfig)?.context("no ledger is named")?;
    let genesis = timeout(PATIENCE / 6, source.adopt_genesis(&mut args)).await.ok().context(SILENT)??;
    let mirror = launch::start_on(args, genesis, None, Some(source.clone())).await?;
    let copied = copy(&mirror, &source, &to).await;
    mirror.stop().await.and(copied)
}

async fn copy(mirror: &Ledger, source: &Mirror, folder: &Path) -> anyhow::Result<Copied> {
    let chain = mirror.chain();
    let progress = || (chain.view().head().number(), source.bytes_on_their_way());
    let mut furthest = None;
    while timeout(PATIENCE, mirror.ready()).await.ok().transpose()?.is_none() {
        ensure!(furthest.replace(progress()) < furthest, SILENT);
    }
    let finalized = source.finalized_at_source();
    let head = chain.view().head().number();
    let (through, end) = {
        let written = chain.when(|view| view.progress().written >= head);
        let view = timeout(PATIENCE, written).await.context("cannot write the backup")?;
        let through = finalized.max(view.last_written().stamp.floor);
        (through, view.recent_block(through).and_then(|block| view.end_of(block)))
    };
    timeout(PATIENCE, chain.when(|view| view.next_to_index().is_none_or(|next| next.number() > head)))
        .await
        .ok();
    let whole = mending::make_whole(chain, source).await;
    whole.context("`restore` would refuse this backup; keep it, and back up into a new folder")?;
    LogEndFile::of_backup(folder).write(end.context("the last final block is not written")?)?;
    Ok(Copied { through })
}
