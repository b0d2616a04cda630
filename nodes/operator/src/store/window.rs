//! Holds the packs on the disk within a window, by moving segments to the [`Bucket`].
//!
//! What was least recently made or used as an operand goes first, counted in the ledger's blocks. So a salary
//! [stays](super::kept) for as long as it is paid, and old history that is being copied displaces nothing newer.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    convert::Infallible,
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use metrics::gauge;
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use serde::{Deserialize, Serialize};
use veilpay_node::whole_file;
use veilpay_protocol::wire;

use super::{
    bucket::{BLOCK_BYTES, Bucket, Moved},
    catalog::Pack,
    kept::{Kept, PAGE_BYTES},
    packed::Packed,
    record::{append_checksum, has_checksum, is_damage, numbered_files},
};

pub const MOVED: &str = "moved";
/// Each round reads a block of one segment, so a day's rounds reach all of four national years.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(5);
/// The window is kept to within one segment.
pub const LEAST_SEGMENTS: u64 = 16;

pub struct Window {
    pub bucket: Bucket,
    pub kept: Kept,
    /// A file for each segment that is in the bucket.
    folder: PathBuf,
    /// Of this store's folder in the bucket. A standby has another, and so has a store that is begun anew.
    name: String,
    seed: u64,
    moved: RwLock<BTreeMap<u32, Arc<Moved>>>,
    last_round: Mutex<LastRound>,
}

#[derive(Default)]
struct LastRound {
    local_bytes: u64,
    failure: Option<String>,
}

/// What the rounds remember.
#[derive(Default)]
pub struct Rounds {
    /// By segment, a block up to which it is known to be worth its room.
    worth_until: BTreeMap<u32, u64>,
    last_probed: u32,
    has_reached_bucket: bool,
}

/// For an operator's status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WindowStatus {
    /// This store's folder in the bucket. No other there is of use to it.
    pub folder: String,
    pub window_bytes: u64,
    /// What the packs take on the disk.
    pub local_bytes: u64,
    pub moved_bytes: u64,
}

impl Window {
    /// Segments beyond that of the `last` pack are forgotten.
    pub fn open(folder: &Path, seed: u64, last: Option<Pack>, bucket: Bucket) -> io::Result<Self> {
        let exists = |segment| last.is_some_and(|last| segment <= last.segment);
        let mut moved = BTreeMap::new();
        for ([segment], path) in numbered_files(&folder.join(MOVED))? {
            let bytes =
                fs::read(&path).or_else(|it| if is_damage(&it) { Ok(Vec::new()) } else { Err(it) })?;
            // Without its key, a segment counts as one that the disk has lost.
            match wire::decode::<Moved>(&bytes) {
                Ok(it) if exists(segment as u32) && has_checksum(&bytes, seed ^ segment) => {
                    // The last process may have been repairing it.
                    let is_local = folder.join("segments").join(segment.to_string()).metadata();
                    it.is_damaged.store(is_local.is_ok_and(|it| it.len() > 0), Relaxed);
                    moved.insert(segment as u32, Arc::new(it));
                }
                _ => fs::remove_file(path)?,
            }
        }
        Ok(Self {
            bucket,
            kept: Kept::open(folder, |segment| moved.contains_key(&segment), exists)?,
            folder: folder.join(MOVED),
            name: alloy_primitives::hex::encode(&alloy_primitives::keccak256(seed.to_le_bytes())[..8]),
            seed,
            moved: moved.into(),
            last_round: Mutex::default(),
        })
    }

    pub fn moved(&self, segment: u32) -> Option<Arc<Moved>> {
        self.moved.read().get(&segment).cloned()
    }

    pub fn status(&self) -> WindowStatus {
        WindowStatus {
            folder: self.name.clone(),
            window_bytes: self.bucket.window_bytes,
            local_bytes: self.last_round.lock().local_bytes,
            moved_bytes: self.moved.read().values().map(|it| it.len()).sum(),
        }
    }

    /// It follows the operator's number in `veilpay status`.
    pub fn trouble(&self) -> Option<String> {
        let (damaged, failure) = (self.damaged().len(), self.last_round.lock().failure.clone());
        let troubles = [
            (damaged > 0).then(|| format!("repairs {damaged} segments that its bucket has lost or changed")),
            self.bucket.trouble().map(|it| format!("cannot read its bucket well: {it}")),
            failure.map(|it| format!("cannot move history to its bucket: {it}")),
        ];
        troubles.into_iter().flatten().reduce(|a, b| format!("{a}; {b}"))
    }

    /// Whether history comes faster than the bucket takes it.
    pub fn is_overfull(&self) -> bool {
        let window = self.bucket.window_bytes;
        self.last_round.lock().local_bytes > window + window / LEAST_SEGMENTS
    }

    fn damaged(&self) -> Vec<(u32, Arc<Moved>)> {
        let moved = self.moved.read();
        moved.iter().filter(|(_, it)| it.is_damaged.load(Relaxed)).map(|(&at, it)| (at, it.clone())).collect()
    }

    /// Reads one block of it. An error that is damage says that the bucket has lost or changed that.
    pub fn probe(&self, moved: &Moved) -> io::Result<()> {
        let block = rand::thread_rng().gen_range(0..moved.blocks);
        self.bucket.read(moved, block * BLOCK_BYTES as u64, BLOCK_BYTES).map(drop)
    }

    fn check_takes_objects(&self) -> io::Result<()> {
        self.bucket.put(&format!("{}/probe", self.name), self.name.clone().into())
    }

    fn record(&self, segment: u32, moved: Moved) -> io::Result<()> {
        let mut bytes = wire::encode(&moved);
        append_checksum(&mut bytes, 0, self.seed ^ u64::from(segment));
        whole_file::replace(&self.folder.join(segment.to_string()), whole_file::SECRET, &bytes)?;
        self.moved.write().insert(segment, moved.into());
        Ok(())
    }
}

impl Packed {
    /// No error of the bucket's ends it.
    pub(super) fn keep_window(&self) -> io::Result<Infallible> {
        let is_in_trouble = gauge!("veilpay_operator_bucket_trouble");
        let Some(window) = &self.window else { return Err(self.wait_until_closed()) };
        let mut rounds = Rounds::default();
        loop {
            self.tend_window(window, &mut rounds);
            let WindowStatus { local_bytes, moved_bytes, .. } = window.status();
            gauge!("veilpay_operator_window_bytes").set(local_bytes as f64);
            gauge!("veilpay_operator_bucket_bytes").set(moved_bytes as f64);
            is_in_trouble.set(f64::from(window.trouble().is_some()));
            self.pause(BETWEEN_ROUNDS)?;
        }
    }

    /// It has a thread of its own, since a round may wait long for the bucket.
    pub(super) fn keep_logging_uses(&self) -> io::Result<Infallible> {
        loop {
            let paused = self.pause(BETWEEN_ROUNDS);
            self.log_uses().and(paused)?;
        }
    }

    pub(super) fn log_uses(&self) -> io::Result<()> {
        let block = self.catalog.last().map_or(0, |last| last.newest_block);
        self.window.as_ref().map_or(Ok(()), |window| window.kept.log_uses(block))
    }

    pub(super) fn tend_window(&self, window: &Window, rounds: &mut Rounds) {
        let round = |rounds: &mut Rounds| {
            if !rounds.has_reached_bucket {
                self.measure(window)?;
                window.check_takes_objects()?;
                rounds.has_reached_bucket = true;
            }
            self.trim(window, rounds)?;
            window.damaged().into_iter().try_for_each(|(segment, moved)| {
                self.mend(window, segment, &moved).and_then(|()| self.trim(window, rounds))
            })
        };
        let error = round(rounds).err().filter(|it| it.kind() != io::ErrorKind::Interrupted);
        let failure = error.as_ref().map(io::Error::to_string);
        if std::mem::replace(&mut window.last_round.lock().failure, failure.clone()) != failure
            && let Some(error) = error
        {
            tracing::error!(?error, "cannot move history to the bucket, so the disk may outgrow its window");
        }
        let next = {
            let moved = window.moved.read();
            moved.range(rounds.last_probed + 1..).chain(&*moved).next().map(|(&at, it)| (at, it.clone()))
        };
        if let Some((segment, moved)) = next {
            (rounds.last_probed, _) = (segment, window.probe(&moved));
        }
    }

    /// What each segment takes on the disk.
    fn measure(&self, window: &Window) -> io::Result<Vec<u64>> {
        let segments = 0..self.catalog.last().map_or(0, |last| last.segment + 1);
        let sizes: Vec<_> = segments
            .map(|it| self.segments.bytes(it).next_multiple_of(PAGE_BYTES) + window.kept.bytes(it))
            .collect();
        window.last_round.lock().local_bytes = sizes.iter().sum();
        Ok(sizes)
    }

    fn trim(&self, window: &Window, Rounds { worth_until, .. }: &mut Rounds) -> io::Result<()> {
        self.log_uses()?;
        let mut sizes = self.measure(window)?;
        // A start reads the packs that no file of the index covers, and must not need the bucket for that.
        let indexed = self.index.view().packs_on_disk();
        let Some(last) = self.catalog.last().filter(|_| indexed > 0) else { return Ok(()) };
        let first_to_stay =
            if indexed < self.catalog.len() { self.pack(indexed)?.segment } else { last.segment };
        let staying: u64 = sizes.split_off(first_to_stay.min(last.segment) as usize).iter().sum();

        let room = window.bucket.window_bytes.saturating_sub(staying.max(self.segment_bytes()));
        let mut total: u64 = sizes.iter().sum();
        let present = (0..).zip(&sizes).filter(|(_, size)| **size > 0).map(|(segment, _)| segment);
        let mut line: BinaryHeap<_> =
            present.map(|it| Reverse((worth_until.get(&it).copied().unwrap_or(0), it))).collect();
        while total > room
            && let Some(Reverse((thought, segment))) = line.pop()
        {
            self.pause(Duration::ZERO)?;
            let block = self.worth_until(window, segment)?;
            worth_until.insert(segment, block);
            if block > thought {
                line.push(Reverse((block, segment)));
                continue;
            }
            match window.moved(segment) {
                None => self.move_out(window, segment, block)?,
                Some(moved) => {
                    let (file, uses) =
                        (window.kept.file(segment).ok(), window.kept.uses_after(segment, block)?);
                    window.kept.replace(segment, moved.len(), file.as_ref(), &uses)?;
                }
            }
            let (before, after) = (sizes[segment as usize], window.kept.bytes(segment));
            (sizes[segment as usize], total) = (after, total + after - before);
            line.extend((after > 0).then_some(Reverse((block, segment))));
            let local_bytes = &mut window.last_round.lock().local_bytes;
            *local_bytes = (*local_bytes + after).saturating_sub(before);
        }
        Ok(())
    }

    /// The block since which no more than half of what the disk holds of a segment was made or used. To drop the
    /// rest at that point frees as much as it copies.
    fn worth_until(&self, window: &Window, segment: u32) -> io::Result<u64> {
        let mut uses = Vec::from_iter(window.kept.uses_after(segment, 0)?.into_values());
        uses.sort_unstable_by_key(|&block| Reverse(block));
        if window.moved(segment).is_some() {
            return Ok(uses.get(uses.len() / 2).copied().unwrap_or(0));
        }
        let half = self.segments.bytes(segment) / 2;
        let middle = self.first_pack_from(segment, half + 1)?.checked_sub(1).map(|it| self.pack(it));
        let made = middle.transpose()?.map_or(0, |pack| pack.batch.block());
        Ok(uses.get((half / PAGE_BYTES) as usize).map_or(made, |&used| used.max(made)))
    }

    /// What was used after `block` stays.
    fn move_out(&self, window: &Window, segment: u32, block: u64) -> io::Result<()> {
        self.packs_of(segment)?.try_for_each(|number| self.check_on_disk(number))?;
        let file = self.segments.file(segment)?;
        let moved = window.bucket.upload(format!("{}/{segment}", window.name), &file)?;
        self.log_uses()?;
        window.kept.replace(segment, moved.len(), Some(&file), &window.kept.uses_after(segment, block)?)?;
        window.record(segment, moved)?;
        self.segments.remove(segment)
    }

    /// Brings back what the bucket still has of a segment, has the rest repaired as on a damaged disk, and sends it anew.
    fn mend(&self, window: &Window, segment: u32, moved: &Moved) -> io::Result<()> {
        // A bucket that is gone, or misspelt, also seems to have lost everything.
        window.check_takes_objects()?;
        let file = self.segments.file(segment)?;
        for piece in Moved::pieces(0..moved.blocks) {
            let blocks = match window.bucket.download(moved, piece.clone()) {
                Err(error) if is_damage(&error) => continue,
                blocks => blocks?,
            };
            for (number, block) in piece.zip(blocks) {
                block.map_or(Ok(()), |it| file.write_all_at(&it, number * BLOCK_BYTES as u64))?;
            }
        }
        self.move_out(window, segment, 0)
    }

    fn packs_of(&self, segment: u32) -> io::Result<Range<u32>> {
        Ok(self.first_pack_from(segment, 0)?..self.first_pack_from(segment + 1, 0)?)
    }

    fn first_pack_from(&self, segment: u32, offset: u64) -> io::Result<u32> {
        let (mut low, mut high) = (0, self.catalog.len());
        while low < high {
            let (middle, pack) = (low.midpoint(high), self.pack(low.midpoint(high))?);
            if (pack.segment, pack.offset) < (segment, offset) { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }
}
