//! Reads the disk back after a restart, and believes none of it unchecked.
//!
//! | What is wrong | A lone node | A replica |
//! |---|---|---|
//! | Anything in the index | Rebuilds it from the log | The same |
//! | The log has lost its end | Refuses to start | Takes the blocks from its engine, or from the others |
//! | Only the log is left, as after a restore | Puts empty blocks in the place of those that were lost, and voids what they held | The same in seat 0. The others take its blocks |
//! | A record that it must replay is damaged | Refuses to start | Sets its log aside, and copies the chain from the others |
//! | An older record is damaged | Finds that in the background, and reports it | Also fetches it again |

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::B256;
use anyhow::{Context, anyhow, ensure};
use tokio_util::sync::CancellationToken;
use veilpay_node::BadConfig;
use veilpay_node::folder::{check_is_own, is_of_a_database};

use super::keeper::Disk;
use super::log::{self, Log};
use super::log_end::LogEndFile;
use super::{INDEX_FOLDER, Index, LOG_FILE, Location, MustReopen, Segments, StoreError, snapshot};
use crate::Args;
use crate::block::Block;
use crate::finality::Rules;
use crate::producer::empty_child;
use crate::restore::{LOST_FILE, remove_lost_file, void_the_past};
use crate::thread_pool::NEW_BLOCKS;
use crate::view::View;

/// Some thousands of empty blocks share a sync.
const REPLAY_BATCH_BYTES: usize = 1 << 20;
/// An earlier release left it in a folder that it had found to be old. New witnesses cannot know that.
const OUTDATED_FILE: &str = "blocks.outdated";
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

const IF_END_IS_LOST: &str = "final blocks may be lost. Put back the whole files. Or, to go on from what is left, \
                              move blocks.end away, and make a new folder from this one with `veilpay ledger restore`";

/// Opens the node's folder, and replays the blocks that the log has and the index lacks.
pub fn recover(args: &Args, genesis: Block, stop: &CancellationToken) -> anyhow::Result<(View, Disk, Index)> {
    let (folder, is_alone) = (&args.data, args.is_alone());
    let lock = lock(folder)?;
    ensure!(
        !folder.join(OUTDATED_FILE).try_exists()?,
        anyhow!("it is an old copy, as its {OUTDATED_FILE} says").context(BadConfig)
    );
    check_is_own(&folder.join(INDEX_FOLDER), is_of_a_database)?;
    if !args.replicas.is_empty() {
        snapshot::install(folder)?;
    }
    let mut end_file = is_alone.then(|| LogEndFile::in_folder(folder));
    let log = match &mut end_file {
        Some(end_file) => open_lone_log(folder, end_file),
        None => Log::open(&folder.join(LOG_FILE), 0),
    };
    let mut log = log.map_err(|error| answer_to(error.into(), args))?;
    args.segment_mb.inspect(|mb| log.limit_segments(u64::from(mb.get()) << 20));
    let (view, index) =
        replay(args, &mut log, end_file.as_mut(), genesis, stop).map_err(|it| answer_to(it, args))?;
    let min_free_bytes = args.min_free_bytes();
    Ok((
        view,
        Disk {
            log,
            end_file,
            folder: folder.clone(),
            min_free_bytes,
            may_use_reserve: is_alone,
            _lock: lock,
        },
        index,
    ))
}

/// Block 0, if the folder has it.
pub fn first_block_in(folder: &Path) -> Option<Block> {
    crate::record::decode(&log::first_record(&folder.join(LOG_FILE))?, &NEW_BLOCKS).ok()
}

/// It tries for a second, since a node that has just stopped may still be closing its files.
fn lock(folder: &Path) -> anyhow::Result<File> {
    let lock = File::open(folder)?;
    for _ in 0..LOCK_TRIES {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            taken => return Ok(taken.map(|()| lock)?),
        }
    }
    Err(anyhow!("another process is using the folder").context(BadConfig))
}

fn answer_to(error: anyhow::Error, args: &Args) -> anyhow::Error {
    // Its engine then knows that it had blocks, so it cannot take part in beginning a new chain.
    let may_copy = !args.replicas.is_empty() && crate::replica::written_sequence(&args.data).1 > 0;
    let advice = match error.downcast_ref() {
        Some(StoreError::LostEnd(_)) => IF_END_IS_LOST,
        Some(StoreError::Corrupt(_)) if may_copy => {
            return set_log_aside(&args.data, &error).err().unwrap_or(MustReopen.into());
        }
        Some(StoreError::Corrupt(_)) => super::how_to_mend_the_log(args.is_alone()),
        Some(StoreError::Io(io)) if matches!(io.kind(), ErrorKind::NotFound | ErrorKind::TimedOut) => {
            let files = Segments::paths(&args.data.join(LOG_FILE)).unwrap_or_default();
            let Some(link) = files.into_iter().rfind(|path| path.is_symlink()) else { return error };
            return error.context(format!(
                "it needs the blocks that its index lacks; see that the disk to which {} leads works",
                link.display()
            ));
        }
        _ => return error,
    };
    anyhow!("{error:#}; {advice}").context(BadConfig)
}

/// It deletes nothing, since the others may have lost blocks too. If this is cut short, the log lacks its first file,
/// which the next start takes for damage again.
fn set_log_aside(folder: &Path, damage: &anyhow::Error) -> anyhow::Result<()> {
    let suffix = format!("log.damaged-{}", UNIX_EPOCH.elapsed()?.as_micros());
    for path in Segments::paths(&folder.join(LOG_FILE))?.iter().filter(|path| path.symlink_metadata().is_ok())
    {
        fs::rename(path, path.with_extension(&suffix))?;
        File::open(folder)?.sync_all()?;
    }
    tracing::error!(
        "{damage:#}; the chain is copied from the other replicas. Once this one is ready, delete *.{suffix}"
    );
    Ok(())
}

fn open_lone_log(folder: &Path, end_file: &mut LogEndFile) -> Result<Log, StoreError> {
    let end = end_file.read()?;
    // The index is made after that file, so only a first start, or a person, leaves a folder without both.
    if end.is_none() && (end_file.exists()? || folder.join(INDEX_FOLDER).try_exists()?) {
        return Err(StoreError::LostEnd(
            "blocks.end, which says how long the block log is, is missing or damaged".into(),
        ));
    }
    let log = Log::open(&folder.join(LOG_FILE), end.map_or(0, |end| end.bytes))?;
    if end.is_some_and(|end| end.salt != log.end().salt) {
        return Err(StoreError::LostEnd(
            "the block log is damaged at its start, or is another node's".into(),
        ));
    }
    Ok(log)
}

fn replay(
    args: &Args,
    log: &mut Log,
    mut end_file: Option<&mut LogEndFile>,
    genesis: Block,
    stop: &CancellationToken,
) -> anyhow::Result<(View, Index)> {
    let (path, genesis_hash) = (args.data.join(INDEX_FOLDER), genesis.hash);
    // Replicas must all have the same blocks, so only one of them appends those that follow a restore.
    let leads_a_restore = args.seat == Some(0) && !crate::replica::has_run(&args.data)?;
    let kept = if path.try_exists()? { Some(open_index(&path, log, end_file.is_some(), stop)) } else { None };
    let (index, first) = match kept {
        Some(Ok(kept)) => kept,
        Some(Err(error)) if !error.is_damage() => return Err(error).context("opening the index"),
        unusable => {
            let (first, last) = check_whole_log(log, genesis, stop)?;
            if end_file.as_ref().is_some_and(|file| file.is_unknown())
                || (leads_a_restore && args.data.join(LOST_FILE).try_exists()?)
            {
                fill_lost_heights(args, log, last, stop)?;
            }
            if let Some(Err(error)) = unusable {
                tracing::warn!(%error, "the index cannot be trusted, so it is rebuilt from the block log");
            }
            end_file.iter_mut().try_for_each(|file| file.write(log.end()))?;
            let index = Index::create(&path, log.end().salt)?;
            index.apply(&first)?;
            (index, first)
        }
    };
    log.seek_after(*first.location.get().context("a replayed block has no location")?);

    let rules = Rules { chain_id: args.chain_id, depth: args.finality_depth };
    let mut view = View::new(rules, first, index.snapshot(), log.reader());
    check_chain(view.hash_of(0)?, genesis_hash)?;
    let mut batch_bytes = 0;
    while let Some((location, record)) = next_to_replay(args, log)? {
        ensure!(!stop.is_cancelled(), StoreError::Stopped);
        let block = located(location, &record)?;
        batch_bytes += record.len() + block.size_bytes();
        adopt(&mut view, block)?;
        if batch_bytes >= REPLAY_BATCH_BYTES {
            catch_up(&index, &mut view)?;
            batch_bytes = 0;
        }
    }
    let was_restored = match check_lost_heights(args, view.head().number()) {
        Err(_) if args.seat > Some(0) => false,
        verdict => verdict?,
    };
    if was_restored && (end_file.is_some() || leads_a_restore) {
        void_the_past(&mut view, &args.data, |view, block| {
            let record = block.encode()?;
            adopt(view, located(log.append(&record)?, &record)?)
        })?;
    }
    catch_up(&index, &mut view)?;
    end_file.iter_mut().try_for_each(|file| file.write(log.end()))?;
    if was_restored {
        remove_lost_file(&args.data)?;
    }
    Ok((view, index))
}

/// A mirror drops the few blocks beyond its index from a damaged one on, and takes them from its source again.
fn next_to_replay(args: &Args, log: &mut Log) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
    match log.next_block() {
        Err(error @ StoreError::Corrupt(_)) if !args.mirror_of.is_empty() => {
            tracing::warn!(%error, "the newest blocks are fetched again");
            log.cut().map(|()| None)
        }
        read => read,
    }
}

/// Puts a block that is in the log on the chain.
fn adopt(view: &mut View, block: Arc<Block>) -> anyhow::Result<()> {
    view.extend(vec![block.clone()]).context("replaying the block log")?;
    view.mark_written(&block);
    Ok(())
}

fn catch_up(index: &Index, view: &mut View) -> Result<(), StoreError> {
    if view.next_to_index().is_some() {
        index.apply_all(&view.to_index().cloned().collect::<Vec<_>>())?;
        view.mark_all_indexed(index.snapshot());
    }
    Ok(())
}

/// Says whether there is a `blocks.lost`, and fails if it names a height that has not been filled.
fn check_lost_heights(args: &Args, head: u64) -> anyhow::Result<bool> {
    let path = args.data.join(LOST_FILE);
    let exists = path.try_exists()?;
    if exists {
        ensure!(
            fs::read_to_string(&path)?.trim().parse::<u64>().is_ok_and(|reached| reached <= head),
            anyhow!("the log ends at block {head}, and {LOST_FILE} does not name that or a lower one. Lost heights are \
                 filled only on a folder that `veilpay ledger restore` has made, by a lone node or the replica in seat 0").context(BadConfig)
        );
    }
    Ok(exists)
}

/// Also returns the last block in it.
fn open_index(
    path: &Path,
    log: &Log,
    is_alone: bool,
    stop: &CancellationToken,
) -> Result<(Index, Arc<Block>), StoreError> {
    let index = Index::open(path, log.end().salt, stop)?;
    let indexed = index.snapshot();
    let last = indexed.last_block()?.map(|number| indexed.header(number)).transpose()?.flatten();
    let (header, location) = last.ok_or_else(|| StoreError::corrupt("the index has no block"))?;
    let block = match log.reader().read_if_intact(location)? {
        Some(record) => Some(located(location, &record)?).filter(|block| block.header == header),
        None => None,
    };
    match block {
        Some(block) => Ok((index, block)),
        None if is_alone && location.end() > log.synced_bytes() => {
            Err(StoreError::LostEnd("the block log is older than the index".into()))
        }
        None => Err(StoreError::corrupt("the block log lacks the last block of the index")),
    }
}

/// Makes sure that an index can be built from the log, before the old one is deleted. Returns its first and last block.
fn check_whole_log(
    log: &mut Log,
    genesis: Block,
    stop: &CancellationToken,
) -> anyhow::Result<(Arc<Block>, Arc<Block>)> {
    let first = match log.next_block()? {
        Some((location, record)) => located(location, &record)?,
        None => {
            let record = genesis.encode()?;
            located(log.append(&record)?, &record)?
        }
    };
    check_chain(Some(first.hash), genesis.hash)?;
    let mut last = None;
    while let Some(record) = log.next_block()? {
        ensure!(!stop.is_cancelled(), StoreError::Stopped);
        last = Some(record);
    }
    let last = last.map_or(Ok(first.clone()), |(location, record)| located(location, &record))?;
    Ok((first, last))
}

/// What was signed about a lost block names only its height, and anyone may have kept it. So no such height may get
/// other transactions. `blocks.end` is written after this, so a start that is cut short leaves the rest to the next.
fn fill_lost_heights(
    args: &Args,
    log: &mut Log,
    mut last: Arc<Block>,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let (path, kept) = (args.data.join(LOST_FILE), last.number());
    let reached = match path.try_exists()? {
        true => fs::read_to_string(path)?.trim().parse::<u64>().ok(),
        false if kept == 0 => return Ok(()),
        false => None,
    };
    let reached = reached.filter(|&reached| reached >= kept).ok_or_else(|| {
        anyhow!(
            "the log ends at block {kept}, and later blocks may be lost, beyond any that {LOST_FILE} names. Make a new \
             folder from this one with `veilpay ledger restore`"
        ).context(BadConfig)
    })?;
    tracing::warn!(kept, reached, "empty blocks take the place of those that were lost");
    while last.number() < reached {
        ensure!(!stop.is_cancelled(), StoreError::Stopped);
        last = empty_child(&last, args.finality_depth).into();
        log.append(&last.encode()?)?;
    }
    Ok(())
}

fn check_chain(stored: Option<B256>, genesis: B256) -> anyhow::Result<()> {
    ensure!(
        stored == Some(genesis),
        anyhow!("it holds another chain: its chain id, finality depth or genesis accounts differ")
            .context(BadConfig)
    );
    Ok(())
}

fn located(location: Location, record: &[u8]) -> Result<Arc<Block>, StoreError> {
    let block = crate::record::decode(record, &NEW_BLOCKS)?;
    block.location.get_or_init(|| location);
    Ok(Arc::new(block))
}
