//! Which blocks of a copy a restore keeps.

use std::fs::{self, File};
use std::path::Path;
use std::{io, thread};

use anyhow::{Context, anyhow, ensure};
use veilpay_node::BadConfig;

use super::NAME_FILE;
use crate::block::Block;
use crate::store::{LOG_FILE, LogCopy, LogEnd, LogEndFile, Segments, first_block_in};
use crate::witness::{Point, WitnessOptions, Witnesses};

pub struct CheckedCopy {
    log: LogCopy,
    pub last: Block,
    /// Where a backup has noted that its last final block ends.
    final_end: Option<LogEnd>,
}

pub struct Kept {
    pub block: Block,
    pub was_surely_final: bool,
    pub had_a_mark: bool,
}

impl CheckedCopy {
    /// Shows `note` every block.
    pub fn make(from: &Path, to: &Path, note: impl FnMut(&Block)) -> anyhow::Result<Self> {
        let lacks_blocks = |file: &Path| {
            format!(
                "{} is damaged, or shows that the block log has lost its end. Put back the whole files. Or, to give up \
             the blocks that are missing, move it away and restore again",
                file.display()
            )
        };
        // These come first, since a node that runs writes them after the blocks that they speak of.
        let mut notes = [LogEndFile::in_folder(from), LogEndFile::of_backup(from)];
        let mut ends = [None, None];
        for (note, end) in notes.iter_mut().zip(&mut ends) {
            let exists = note.exists()?;
            *end = note.read().with_context(|| format!("cannot read {}", note.path().display()))?;
            ensure!(end.is_some() || !exists, lacks_blocks(note.path()));
        }
        let (engine, written) = crate::replica::written_sequence(from);

        for path in Segments::paths(&from.join(LOG_FILE))? {
            // `fs::copy` would keep the mode of a backup that is read-only.
            let target = to.join(path.file_name().unwrap_or_default());
            let copy = || io::copy(&mut File::open(&path)?, &mut File::create_new(target)?);
            copy().with_context(|| format!("cannot copy {}", path.display()))?;
        }
        let log = LogCopy::check(to, note).with_context(|| format!("checking {}", from.display()))?;
        let last = log.last()?;
        for (note, end) in notes.iter().zip(ends) {
            ensure!(end.is_none_or(|end| log.reaches(end)), lacks_blocks(note.path()));
        }
        ensure!(last.stamp.sequence >= written, lacks_blocks(&engine));

        let [_, final_end] = ends;
        Ok(Self { log, last, final_end })
    }

    /// Drops the blocks that were not final, and has the witnesses accept `folder` alone.
    pub fn cut_and_mark(self, folder: &Path, options: &WitnessOptions) -> anyhow::Result<Kept> {
        if !options.names_any() {
            return self.cut(folder, None);
        }
        let genesis = first_block_in(folder).context("the copy has no block 0")?.hash;
        let witnesses = Witnesses::new(options.links_for_a_restore(genesis).context(BadConfig)?, true, false);
        let mut kept = None;
        let cut = |old: Option<Point>| {
            let Kept { block, .. } = kept.insert(self.cut(folder, old)?);
            // Several replicas' folders may be made from one backup.
            let unstarted = old.filter(|old| old.hash == block.hash).and_then(|old| old.restore);
            let name = unstarted.unwrap_or_else(rand::random);
            fs::write(folder.join(NAME_FILE), name.to_string())?;
            let (number, hash, sequence) = (block.number(), block.hash, block.stamp.sequence);
            let forked_at = old.map_or(0, |old| old.forked_at.max(old.sequence));
            Ok(Point { genesis, number, hash, sequence, forked_at, restore: Some(name) })
        };
        // On a thread of its own, since the caller's may belong to a runtime.
        let start_over = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(witnesses.start_over(genesis, cut))
        };
        thread::scope(|scope| scope.spawn(start_over).join())
            .map_err(|_| anyhow!("calling the witnesses panicked"))??;
        kept.context("the copy was not cut")
    }

    fn cut(self, folder: &Path, mark: Option<Point>) -> anyhow::Result<Kept> {
        let Self { log, last, final_end } = self;
        let (floor, sequence) = (last.stamp.floor, last.stamp.sequence);
        // A node may call one more block final than its log shows (see `finality`), or go on to drop that block. A
        // backup has noted whether it did. For any other copy the mark shows whether the block has stayed on the chain.
        let has_stayed = |mark: Point| {
            let has_only_grown = mark.forked_at < sequence && sequence < mark.sequence;
            mark.number > floor && (has_only_grown || log.ends_with(mark.number, mark.hash))
        };
        // Nothing is lost with block 1, which is sealed before the ledger takes a transaction.
        let through = floor + u64::from(floor > 0 && mark.is_none_or(has_stayed));
        let (block, end) = log.cut_after(|block, end| match final_end {
            Some(noted) => end <= noted.bytes || block.number() <= floor,
            None => block.number() <= through,
        })?;
        // The blocks that showed these to be final are gone, and this folder may be restored in its turn.
        LogEndFile::of_backup(folder).write(end)?;
        let was_surely_final = final_end.is_some() || mark.is_some() || block.number() <= floor;
        Ok(Kept { block, was_surely_final, had_a_mark: mark.is_some() })
    }
}
