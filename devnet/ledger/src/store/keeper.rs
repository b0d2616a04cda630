//! Keeps the disk up with the chain, off the producer's thread.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::log::Log;
use super::log_end::LogEndFile;
use super::{Index, StoreError};
use crate::Args;
use crate::block::Block;
use crate::chain::Chain;
use crate::lanes::cores;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// For so many of the newest blocks. A follower that is later has them encoded again.
const RAW_RECEIPTS_KEPT: usize = 3;
const TRIAL_BYTES: usize = 1 << 20;

/// Since a snapshot has been saved, or the index takes no more writes after one that failed.
#[derive(Debug, thiserror::Error)]
#[error("the folder must be opened again")]
pub struct MustReopen;

pub struct Disk {
    pub(super) log: Log,
    /// A replica has none: its engine's log says which blocks it once had.
    pub(super) end_file: Option<LogEndFile>,
    pub(super) folder: PathBuf,
    pub(super) min_free_bytes: u64,
    /// For the one empty block that a lone node must write before it answers anyone.
    pub(super) may_use_reserve: bool,
    pub(super) _lock: File,
}

impl Disk {
    fn write(&mut self, blocks: &[Arc<Block>]) -> anyhow::Result<()> {
        for block in blocks.iter().filter(|block| block.location.get().is_none()) {
            // The log survives a failed write, but the index must then be opened again. Stopping early spares it.
            if !self.may_use_reserve {
                check_free_space(&self.folder, self.min_free_bytes)?;
            }
            let location = self.log.append(&block.encode()?)?;
            self.may_use_reserve = false;
            block.location.get_or_init(|| location);
        }
        Ok(self.end_file.iter_mut().try_for_each(|file| file.write(self.log.end()))?)
    }
}

fn check_free_space(folder: &Path, min_free_bytes: u64) -> anyhow::Result<()> {
    let space = rustix::fs::statvfs(folder)?;
    ensure!(
        space.f_bavail.saturating_mul(space.f_frsize) >= min_free_bytes,
        io::Error::new(io::ErrorKind::StorageFull, "the disk is full")
    );
    Ok(())
}

/// Returns once the folder takes writes. Free space alone does not show that, since a quota may be what is full.
pub async fn wait_for_room(args: &Args) -> anyhow::Result<()> {
    loop {
        sleep(RETRY_PAUSE).await;
        let (folder, min_free_bytes) = (args.data.clone(), args.min_free_bytes());
        let try_writing = move || {
            fs::create_dir_all(&folder)?;
            check_free_space(&folder, min_free_bytes)?;
            let mut file = tempfile::tempfile_in(&folder)?;
            file.write_all(&vec![1; TRIAL_BYTES])?;
            anyhow::Ok(file.sync_data()?)
        };
        match spawn_blocking(try_writing).await? {
            Ok(()) => return Ok(()),
            Err(error) => tracing::error!(%error, "waiting for room on the disk"),
        }
    }
}

/// Appends new blocks to the log. A lone node retries a failed write for as long as it takes; meanwhile
/// nothing more becomes final, and the producer soon pauses. A replica stops, so that another can lead.
pub async fn keep_written(chain: Chain, mut disk: Disk, is_alone: bool) -> anyhow::Result<()> {
    loop {
        let mut blocks: Vec<_> =
            chain.when(|view| view.unwritten().next().is_some()).await.unwritten().cloned().collect();
        if disk.may_use_reserve {
            blocks.truncate(1);
        }
        let chain = chain.clone();
        let write = move || {
            let written = disk.write(&blocks);
            if let (Ok(()), Some(last)) = (&written, blocks.last()) {
                chain.update(|view| view.mark_written(last));
            }
            (disk, written)
        };
        let written;
        (disk, written) = spawn_blocking(write).await?;
        if let Err(error) = written {
            ensure!(is_alone, error.context("cannot write the block log"));
            tracing::error!(%error, "cannot write the block log; finality is on hold");
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Moves old final blocks from memory into the index. If that fails, a lone node goes on serving until its disk
/// takes writes again, and then ends with [`MustReopen`].
pub async fn keep_indexed(chain: Chain, index: Index, args: Args) -> anyhow::Result<()> {
    loop {
        let block = chain.when(|view| view.next_to_index().is_some()).await.next_to_index().cloned();
        let (chain, index) = (chain.clone(), index.clone());
        let apply = move || {
            let Some(block) = block else { return Ok(()) };
            let view = chain.view();
            let unsettled = view.recent().rev().take_while(|block| block.number() >= view.finalized());
            unsettled.skip(RAW_RECEIPTS_KEPT).for_each(|block| block.forget_raw_receipts());
            drop(view);
            let applied =
                index.apply(&block).map(|old| chain.update(|view| view.mark_indexed(index.snapshot(), old)));
            // Before the handle on the chain, whose end tells a stopping node that its folder is free.
            drop(index);
            applied
        };
        match spawn_blocking(apply).await? {
            Err(error) if args.replicas.is_empty() => {
                tracing::error!(%error, "cannot write the index");
                wait_for_room(&args).await?;
                return Err(error).context(MustReopen);
            }
            applied => applied.context("writing the index")?,
        }
    }
}

/// Checks the ranges of the index that no read has needed yet. Ends once anyone has found one damaged.
pub async fn check_index(chain: Chain, stop: CancellationToken) -> anyhow::Result<()> {
    let (checker, threads) = (chain.view().index().checker().clone(), cores() / 2);
    let check_all = async {
        while checker.unchecked() > 0 {
            let check = |first| {
                // The handle on the chain makes a stopping node wait for this before it frees its folder.
                let (checker, stop, chain) = (checker.clone(), stop.clone(), chain.clone());
                spawn_blocking(move || (checker.check_every(first, threads, &stop), chain).0)
            };
            join_all((0..threads).map(check)).await;
            sleep(RETRY_PAUSE).await;
        }
        std::future::pending::<()>().await
    };
    checker.found_damage.run_until_cancelled(check_all).await;
    Err(StoreError::IndexDamaged.into())
}
