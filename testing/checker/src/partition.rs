//! Splits a history that is too large for memory into parts that can be checked apart.
//!
//! Handles that one program touches belong together, and so does a request with its handles. These groups are the
//! connected components of the data flow, about one for each firm, and no promise relates two of them. Only a
//! checkpoint's root spans groups, and the part that has a batch's first handle checks that.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;

use alloy_primitives::map::HashMap;
use alloy_primitives::{B256, keccak256};

use crate::events::Event;
use crate::{Entry, History, HistoryError, Record, Setup, Verdict, check, storage};

/// A part takes about 600 bytes for each of its handles and requests.
const KEYS_PER_PART: usize = 4 << 20;
const MAX_PARTS_AT_ONCE: usize = 8;
/// Entries go to the parts in batches of so many. A block or a manifest, which may take megabytes, ends one early.
const ENTRIES_PER_BATCH: usize = 4096;
const BATCHES_AHEAD: usize = 32;

/// The start of a handle or of a request's id. Two that collide are only checked in the same part, as a table's are.
type Fingerprint = [u8; 8];

fn fingerprint(key: &B256) -> Fingerprint {
    std::array::from_fn(|byte| key[byte])
}

/// A union-find over handles and requests.
#[derive(Default)]
struct Groups {
    setup: Setup,
    group_of: HashMap<Fingerprint, u32>,
    parents: Vec<u32>,
    /// How many keys each root has.
    sizes: Vec<u32>,
}

impl Groups {
    fn add(&mut self, record: Record) {
        match record {
            Record::Setup(setup) => self.setup = setup,
            Record::Asked { request, handles, .. } => self.join_read(request, &handles),
            Record::Direct(request) => self.join_read(request.id, &request.handles),
            Record::Block(block) => {
                for log in &block.logs {
                    match Event::decode(log, &self.setup) {
                        Some(Event::Program { program, .. }) => {
                            self.join(program.operands.iter().chain(&program.results))
                        }
                        Some(Event::Table(table)) => {
                            let inputs = (!table.inputs.is_empty()).then(|| keccak256(table.inputs));
                            self.join(
                                table.shared.iter().chain(&table.cells).chain(&inputs).chain([&table.id]),
                            );
                            let root = self.root(self.group_of[&fingerprint(&table.id)]);
                            self.sizes[root as usize] += table.size() as u32;
                        }
                        Some(Event::Requested { id, handles, .. }) => self.join_read(id, &handles),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }

    fn join_read(&mut self, id: B256, handles: &[B256]) {
        self.join(handles.iter().chain([&id]).chain(&crate::list::name_of(handles)));
    }

    fn join<'a>(&mut self, keys: impl Iterator<Item = &'a B256>) {
        let mut joined = None;
        for key in keys {
            let group = *self.group_of.entry(fingerprint(key)).or_insert_with(|| {
                let group = joined.unwrap_or_else(|| {
                    self.sizes.push(0);
                    *self.parents.push_mut(self.parents.len() as u32)
                });
                self.sizes[group as usize] += 1;
                group
            });
            let root = self.root(group);
            joined = Some(self.unite(joined.unwrap_or(root), root));
        }
    }

    fn root(&self, mut group: u32) -> u32 {
        while self.parents[group as usize] != group {
            group = self.parents[group as usize];
        }
        group
    }

    fn unite(&mut self, one: u32, other: u32) -> u32 {
        let [small, large] =
            if self.sizes[one as usize] < self.sizes[other as usize] { [one, other] } else { [other, one] };
        if small != large {
            self.parents[small as usize] = large;
            self.sizes[large as usize] += std::mem::take(&mut self.sizes[small as usize]);
        }
        large
    }

    /// Gives each group, the largest first, to the part that has least.
    fn split(self, keys_per_part: usize) -> Vec<Part> {
        let mut roots: Vec<usize> = (0..self.sizes.len()).filter(|&group| self.sizes[group] > 0).collect();
        roots.sort_by_key(|&root| Reverse(self.sizes[root]));
        let keys: usize = self.sizes.iter().map(|&size| size as usize).sum();
        let mut loads = vec![0; keys.div_ceil(keys_per_part).max(1)];
        let mut parts = vec![0; self.parents.len()];
        for root in roots {
            parts[root] = (0..loads.len()).min_by_key(|&part| loads[part]).unwrap_or(0);
            loads[parts[root]] += self.sizes[root];
        }
        let part_of = (0..self.parents.len()).map(|group| parts[self.root(group as u32) as usize]).collect();
        let map = Arc::new(PartMap { group_of: self.group_of, part_of });
        (0..loads.len()).map(|index| Part { index, map: map.clone() }).collect()
    }
}

#[derive(Default)]
struct PartMap {
    group_of: HashMap<Fingerprint, u32>,
    part_of: Vec<usize>,
}

/// Which handles and requests a [`History`] keeps. The default keeps all.
#[derive(Clone, Default)]
pub struct Part {
    index: usize,
    map: Arc<PartMap>,
}

impl Part {
    /// A handle or request of which nothing else is known is in the first part.
    pub fn has(&self, key: &B256) -> bool {
        let group = self.map.group_of.get(&fingerprint(key));
        group.map_or(0, |&group| self.map.part_of[group as usize]) == self.index
    }

    /// The first part also judges what concerns no handle, such as the chain of blocks.
    pub fn is_first(&self) -> bool {
        self.index == 0
    }
}

/// Holds a saved history of any size against every promise.
pub fn check_folder(dir: &Path) -> Result<Verdict, HistoryError> {
    check_in_parts(KEYS_PER_PART, |visit| storage::read(dir, visit))
}

/// Like [`check`], with about so many handles and requests in memory for each thread. `read` must give the same
/// entries each time: once to find the parts, and then once for all that are checked at one time.
pub fn check_in_parts(
    keys_per_part: usize,
    read: impl Fn(&mut dyn FnMut(Entry)) -> Result<(), HistoryError>,
) -> Result<Verdict, HistoryError> {
    let mut groups = Groups::default();
    read(&mut |entry| groups.add(entry.record))?;
    let parts = groups.split(keys_per_part);
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_PARTS_AT_ONCE);
    let rounds = parts.len().div_ceil(threads);
    parts
        .chunks(parts.len().div_ceil(rounds))
        .try_fold(Verdict::default(), |verdict, parts| Ok(verdict.and(check_at_once(parts, &read)?)))
}

fn check_at_once(
    parts: &[Part],
    read: impl Fn(&mut dyn FnMut(Entry)) -> Result<(), HistoryError>,
) -> Result<Verdict, HistoryError> {
    let start = |part: &Part| {
        let (queue, batches) = mpsc::sync_channel::<Arc<Vec<Entry>>>(BATCHES_AHEAD);
        let mut history = History::of_part(part.clone());
        let thread = thread::spawn(move || {
            batches.iter().for_each(|batch| batch.iter().for_each(|entry| history.add_shared(entry)));
            check(&history)
        });
        (queue, thread)
    };
    let (queues, threads): (Vec<_>, Vec<_>) = parts.iter().map(start).unzip();
    let hand_out = |batch: Vec<Entry>| {
        let batch = Arc::new(batch);
        queues.iter().for_each(|queue| queue.send(batch.clone()).expect("the checker does not panic"));
    };
    let mut batch = Vec::new();
    let outcome = read(&mut |entry| {
        let is_large = matches!(entry.record, Record::Block(_) | Record::Manifest { .. });
        batch.push(entry);
        if is_large || batch.len() == ENTRIES_PER_BATCH {
            hand_out(std::mem::take(&mut batch));
        }
    });
    hand_out(batch);
    drop(queues);
    let verdicts = threads.into_iter().map(|thread| thread.join().expect("the checker does not panic"));
    let verdict = verdicts.fold(Verdict::default(), Verdict::and);
    outcome.map(|()| verdict)
}
