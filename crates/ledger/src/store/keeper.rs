//! Keeps the disk up with the chain, off the producer's thread, and reads it back after a restart.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::log::Log;
use super::{Index, Location, StoreError};
use crate::block::Block;
use crate::chain::Chain;
use crate::finality::Rules;
use crate::view::View;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Disk {
    log: Log,
    folder: PathBuf,
    min_free_bytes: u64,
}

impl Disk {
    fn write(&mut self, block: &Block) -> anyhow::Result<()> {
        if block.location.get().is_none() {
            // The log survives a failed write, but the index needs a restart. Stopping early spares it.
            let space = rustix::fs::statvfs(&self.folder)?;
            ensure!(space.f_bavail.saturating_mul(space.f_frsize) >= self.min_free_bytes, "the disk is full");
            let location = self.log.append(&block.encode()?)?;
            block.location.get_or_init(|| location);
        }
        Ok(())
    }
}

/// Opens `folder`, and replays the blocks that the log has and the index lacks.
pub fn recover(
    folder: &Path,
    genesis: Block,
    rules: Rules,
    min_free_bytes: u64,
) -> anyhow::Result<(View, Disk, Index)> {
    std::fs::create_dir_all(folder)?;
    // Once the index is open, its own lock keeps a second process away, from the log too.
    let lock = File::open(folder)?;
    lock.try_lock().context("another process is opening the folder")?;
    let index = Index::open(&folder.join("index")).context("opening the index")?;
    lock.unlock()?;
    let mut indexed = index.snapshot();
    let last_indexed = indexed.last_block()?.map(|number| indexed.header(number)).transpose()?.flatten();
    let last_indexed = last_indexed.map(|(_, location)| location);

    let mut log = Log::open(&folder.join("blocks.log"), last_indexed.map_or(0, Location::end))?;
    let genesis_hash = genesis.hash;
    let first = match last_indexed {
        Some(location) => located(location, &log.reader().read(location)?)?,
        None => match log.next_record()? {
            Some((location, record)) => located(location, &record)?,
            None => {
                let record = genesis.encode()?;
                located(log.append(&record)?, &record)?
            }
        },
    };
    if last_indexed.is_none() {
        index.apply(&first)?;
        indexed = index.snapshot();
    }

    let mut view = View::new(rules, first, indexed, log.reader());
    ensure!(
        view.hash_of(0)? == Some(genesis_hash),
        "{} holds another chain: its chain id, finality depth or genesis accounts differ",
        folder.display()
    );
    while let Some((location, record)) = log.next_record()? {
        let block = located(location, &record)?;
        view.extend(vec![block.clone()]).context("replaying the block log")?;
        view.mark_written(&block);
        while let Some(old) = view.next_to_index().cloned() {
            index.apply(&old)?;
            view.mark_indexed(index.snapshot());
        }
    }
    Ok((view, Disk { log, folder: folder.into(), min_free_bytes }, index))
}

fn located(location: Location, record: &[u8]) -> Result<Arc<Block>, StoreError> {
    let block = Block::decode(record)?;
    block.location.get_or_init(|| location);
    Ok(Arc::new(block))
}

/// Appends new blocks to the log. A lone node retries a failed write for as long as it takes; meanwhile
/// nothing more becomes final, and the producer soon pauses. A replica stops, so that another can lead.
pub async fn keep_written(chain: Chain, mut disk: Disk, is_alone: bool) -> anyhow::Result<()> {
    loop {
        let blocks: Vec<_> =
            chain.when(|view| view.unwritten().next().is_some()).await.unwritten().cloned().collect();
        let chain = chain.clone();
        let write = move || {
            let written = blocks.iter().try_for_each(|block| disk.write(block));
            if let (Ok(()), Some(last)) = (&written, blocks.last()) {
                chain.update(|view| view.mark_written(last));
            }
            (disk, written)
        };
        let written;
        (disk, written) = spawn_blocking(write).await?;
        if let Err(error) = written {
            ensure!(is_alone, "cannot write the block log: {error:#}");
            tracing::error!(%error, "cannot write the block log; finality is on hold");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Moves old final blocks from memory into the index.
pub async fn keep_indexed(chain: Chain, index: Index, stop: CancellationToken) -> anyhow::Result<()> {
    // The scan's handle on the chain makes a stopping node wait until the index is closed.
    let scanning = (index.clone(), chain.clone());
    let scan = spawn_blocking(move || {
        let (index, _chain) = &scanning;
        index.learn_slots(&stop)
    });
    tokio::try_join!(async { scan.await?.context("reading the index") }, index_blocks(chain, index)).map(drop)
}

async fn index_blocks(chain: Chain, index: Index) -> anyhow::Result<()> {
    loop {
        let block = chain.when(|view| view.next_to_index().is_some()).await.next_to_index().cloned();
        let (chain, index) = (chain.clone(), index.clone());
        let apply = move || {
            let Some(block) = block else { return Ok(()) };
            index.apply(&block).map(|()| chain.update(|view| view.mark_indexed(index.snapshot())))
        };
        spawn_blocking(apply).await?.context("writing the index")?;
    }
}
