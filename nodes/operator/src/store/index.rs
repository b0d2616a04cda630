//! Says in which chunks a handle is. It is a log-structured merge tree without deletions, and can be made again from
//! the packs.
//!
//! The newest entries are in memory, and the rest in [`Run`]s. Packs that neither covers are a *gap*: those that were
//! in memory when the last process ended, and those of a run that is lost or damaged.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    record::{is_damage, sync_folder},
    run::{Entry, Run},
};

/// A start reads the packs of about this many entries again.
pub const ENTRIES_IN_MEMORY: usize = if cfg!(test) { 1 << 10 } else { 1 << 18 };
const RUNS_PER_MERGE: usize = 4;

pub struct Index {
    folder: PathBuf,
    seed: u64,
    view: Mutex<Arc<View>>,
}

#[derive(Clone)]
pub struct View {
    pub runs: Vec<Arc<Run>>,
    /// Sorted lists, each much shorter than the one before.
    in_memory: Vec<Arc<Vec<Entry>>>,
    packs_in_memory: Range<u32>,
}

#[derive(Clone, Copy)]
pub enum Prefer {
    Newest,
    Oldest,
}

impl View {
    /// The newest gap.
    pub fn gap(&self) -> Option<Range<u32>> {
        let ends = [0].into_iter().chain(self.runs.iter().map(|run| run.packs.end));
        let starts = self.runs.iter().map(|run| run.packs.start).chain([self.packs_in_memory.start]);
        ends.zip(starts).map(|(end, start)| end..start).filter(|gap| !gap.is_empty()).last()
    }

    /// Files cover all packs before this one.
    pub fn packs_on_disk(&self) -> u32 {
        if self.gap().is_some() { 0 } else { self.packs_in_memory.start }
    }

    pub fn packs_in_memory(&self) -> Range<u32> {
        self.packs_in_memory.clone()
    }

    /// Neighbours of which none outweighs the others together. So an entry's run at least doubles with each merge.
    fn to_merge(&self) -> Option<&[Arc<Run>]> {
        let total = |runs: &[Arc<Run>]| runs.iter().map(|run| run.entries).sum::<u64>();
        let is_fit = |runs: &&[Arc<Run>]| {
            runs.is_sorted_by(|a, b| a.packs.end == b.packs.start)
                && runs.iter().all(|it| 2 * it.entries <= total(runs))
        };
        self.runs.windows(RUNS_PER_MERGE).filter(is_fit).min_by_key(|runs| total(runs))
    }
}

impl Index {
    pub fn open(folder: &Path, seed: u64, packs: u32) -> io::Result<Self> {
        let (mut found, mut runs) = (Run::open_all(folder, seed)?, Vec::<Arc<Run>>::new());
        // A crash may have left a merged run beside its parts.
        found.sort_by_key(|run| (run.packs.start, std::cmp::Reverse(run.packs.end)));
        for run in found {
            if run.packs.end <= packs && runs.last().is_none_or(|last| last.packs.end <= run.packs.start) {
                runs.push(run.into());
            } else {
                fs::remove_file(run.path)?;
                sync_folder(folder)?;
            }
        }
        let view = View { runs, in_memory: Vec::new(), packs_in_memory: packs..packs };
        Ok(Self { folder: folder.into(), seed, view: Mutex::new(view.into()) })
    }

    /// The seed is secret, so nobody can search for handles that crowd one page.
    pub fn key(&self, name: &[u8]) -> u64 {
        xxh3_64_with_seed(name, self.seed)
    }

    pub fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    /// The first thing that `pick` makes of an entry with this key.
    pub fn find<T>(
        &self,
        view: &View,
        key: u64,
        prefer: Prefer,
        mut pick: impl FnMut(Entry) -> io::Result<Option<T>>,
    ) -> io::Result<Result<Option<T>, Incomplete>> {
        let (sources, mut is_whole) = (view.runs.len() + view.in_memory.len(), true);
        for turn in 0..sources {
            let source = if matches!(prefer, Prefer::Oldest) { turn } else { sources - 1 - turn };
            let Some(run) = view.runs.get(source) else {
                let list = &view.in_memory[source - view.runs.len()];
                let mut entries =
                    list[list.partition_point(|it| it.key < key)..].iter().take_while(|it| it.key == key);
                match entries.find_map(|&entry| pick(entry).transpose()) {
                    Some(found) => return Ok(Ok(Some(found?))),
                    None => continue,
                }
            };
            let picked = run.find(key).and_then(|mut entries| {
                entries.find_map(|entry| entry.map(|entry| pick(entry).transpose()).transpose()).transpose()
            });
            match self.unless_damaged(run, picked)? {
                Some(Some(found)) => return Ok(Ok(Some(found?))),
                Some(None) => {}
                None => is_whole = false,
            }
        }
        Ok(if is_whole && view.gap().is_none() { Ok(None) } else { Err(Incomplete) })
    }

    /// Takes in the next pack. Only one thread may add and flush.
    pub fn add(&self, mut entries: Vec<Entry>) {
        entries.sort_unstable();
        let mut lists = self.view().in_memory.clone();
        while let Some(before) =
            lists.pop_if(|before| before.len() <= 2 * entries.len() && entries.len() < ENTRIES_IN_MEMORY)
        {
            entries = [&before[..], &entries].concat();
            entries.sort();
        }
        lists.push(entries.into());
        self.change(|view| {
            (view.in_memory, view.packs_in_memory.end) = (lists, view.packs_in_memory.end + 1)
        });
    }

    /// Call it just after the catalog is synced.
    pub fn flush_if_full(&self, is_forced: bool) -> io::Result<()> {
        let view = self.view();
        if !is_forced && view.in_memory.iter().map(|list| list.len()).sum::<usize>() < ENTRIES_IN_MEMORY {
            return Ok(());
        }
        let entries = view.in_memory.iter().flat_map(|list| list.iter().copied()).collect();
        let run = self.write(view.packs_in_memory.clone(), entries)?;
        self.change(|view| {
            (view.in_memory, view.packs_in_memory.start) = (Vec::new(), run.packs.end);
            view.runs.push(run.into());
        });
        Ok(())
    }

    /// `packs` must lie in a gap. Only one thread may fill and merge.
    pub fn fill(&self, packs: Range<u32>, entries: Vec<Entry>) -> io::Result<()> {
        self.write(packs, entries).map(|run| self.insert(run))
    }

    /// Returns whether there was anything to merge. `go_on` is asked now and then.
    pub fn merge(&self, go_on: impl Fn() -> io::Result<()>) -> io::Result<bool> {
        let view = self.view();
        let Some(runs) = view.to_merge() else { return Ok(false) };
        let (mut cursors, mut is_damaged) =
            (Vec::from_iter(runs.iter().map(|run| run.iter().peekable())), false);
        let entries = runs.iter().map(|run| run.entries).sum();
        let merged = (0..entries).map_while(|count| {
            // An error sorts first.
            let heads = cursors
                .iter_mut()
                .enumerate()
                .filter_map(|(at, it)| Some((it.peek()?.as_ref().ok().copied(), at)));
            let (_, least) = heads.min()?;
            let entry = cursors[least]
                .next()?
                .inspect_err(|error| is_damaged = self.drop_if_damaged(&runs[least], error));
            Some(if count % (1 << 20) == 0 { go_on().and(entry) } else { entry })
        });
        match Run::write(
            &self.folder,
            self.seed,
            runs[0].packs.start..runs[runs.len() - 1].packs.end,
            entries,
            merged,
        ) {
            Err(_) if is_damaged => {}
            written => self.insert(written?),
        }
        Ok(true)
    }

    /// `None` if this outcome of a read shows the run to be damaged. It has then become a gap.
    pub fn unless_damaged<T>(&self, run: &Arc<Run>, outcome: io::Result<T>) -> io::Result<Option<T>> {
        outcome
            .map(Some)
            .or_else(|error| if self.drop_if_damaged(run, &error) { Ok(None) } else { Err(error) })
    }

    fn drop_if_damaged(&self, run: &Arc<Run>, error: &io::Error) -> bool {
        // The file goes before the gap shows, since the run that fills the gap may get the same name.
        self.change(|view| {
            for run in view.runs.extract_if(.., |it| is_damage(error) && Arc::ptr_eq(it, run)) {
                tracing::error!(%error, file = %run.path.display(), "making a part of the index again; check the disk");
                _ = fs::remove_file(&run.path);
            }
        });
        is_damage(error)
    }

    fn write(&self, packs: Range<u32>, mut entries: Vec<Entry>) -> io::Result<Run> {
        entries.sort();
        Run::write(&self.folder, self.seed, packs, entries.len() as u64, entries.into_iter().map(Ok))
    }

    /// It takes the place of any runs that it covers.
    fn insert(&self, run: Run) {
        let replaced = self.change(|view| {
            let replaced: Vec<_> =
                view.runs.extract_if(.., |it| run.packs.contains(&it.packs.start)).collect();
            view.runs.insert(view.runs.partition_point(|it| it.packs.start < run.packs.start), run.into());
            replaced
        });
        replaced.iter().for_each(|run| _ = fs::remove_file(&run.path));
    }

    fn change<T>(&self, change: impl FnOnce(&mut View) -> T) -> T {
        change(Arc::make_mut(&mut self.view.lock()))
    }
}

/// What was looked for may be in a gap.
pub struct Incomplete;
