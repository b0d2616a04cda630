//! The values whose batches are not complete yet. They are appended to a log, and found by a table in memory.
//!
//! Any of them can be computed again, so the log is never synced. A file of it is deleted once all its values are
//! packed, and in calm times that is before the kernel has written it out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::{Buf, Bytes};
use parking_lot::{Mutex, MutexGuard};
use veilpay_protocol::{Handle, table::TableId};
use veilpay_scheduler::{HandleMap, Home};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::{
    CHECKSUM_BYTES, Record, append_checksum, damage, has_checksum, is_damage, numbered_files, open_to_write,
    read_at,
};

const FILE_BYTES: usize = if cfg!(test) { 64 << 10 } else { 32 << 20 };
/// A table that doubles holds up only the readers of its own shard, and not for long.
const SHARDS: usize = 256;
/// Values that lie this close are read together.
const NEARBY_BYTES: usize = 4096;
/// Best-effort work may wait for days. So a file is rewritten once it has this many successors, and so few live values.
const STALE_AFTER_FILES: usize = 16;
const STALE_BELOW_ONE_IN: usize = 8;

pub struct Loose {
    folder: PathBuf,
    seed: u64,
    shards: Vec<Mutex<HandleMap<Slot>>>,
    /// The last is appended to. Lock a shard before this, and this before a file's tail.
    files: Mutex<Vec<Tenancy>>,
    unwritten_bytes: AtomicUsize,
}

#[derive(Clone)]
struct Slot {
    group: Arc<Group>,
    offset: u32,
    length: u32,
}

/// The values of one block in one file. Its reference count says how many are live.
struct Group {
    home: Home,
    file: Arc<LogFile>,
    is_discarded: AtomicBool,
}

/// A file, and what lives in it.
struct Tenancy {
    file: Arc<LogFile>,
    groups: BTreeMap<Home, Arc<Group>>,
    appended: usize,
    has_discarded: bool,
}

struct LogFile {
    number: u64,
    file: OnceLock<File>,
    tail: Mutex<Tail>,
}

/// A file's bytes are those that are written, then those being written, and then the newest.
#[derive(Default)]
struct Tail {
    written: usize,
    writing: Bytes,
    newest: Vec<u8>,
}

impl Loose {
    /// Reads the log again. What follows damage in a file is forgotten.
    pub fn open(folder: &Path, seed: u64) -> io::Result<Self> {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        let loose =
            Self { folder: folder.into(), seed, shards, files: Mutex::default(), unwritten_bytes: 0.into() };
        let mut next = 0;
        for ([number], path) in numbered_files(folder)? {
            let bytes = fs::read(&path)
                .or_else(|error| if is_damage(&error) { Ok(Vec::new()) } else { Err(error) })?;
            let (bytes, mut tenancy, mut offset) = (Bytes::from(bytes), Tenancy::new(number), 0);
            while let Some((home, record, length)) = loose.decode(bytes.slice(offset..)) {
                loose.shard(record.handle).insert(record.handle, tenancy.add(home, offset, length));
                offset += length;
            }
            (tenancy.file.tail.lock().written, tenancy.appended) = (offset, tenancy.appended.max(1));
            _ = tenancy.file.file.set(File::open(path)?);
            loose.files.lock().push(tenancy);
            next = number + 1;
        }
        loose.files.lock().push(Tenancy::new(next));
        Ok(loose)
    }

    pub fn home(&self, handle: Handle) -> Option<Home> {
        self.slot(handle).map(|slot| slot.group.home)
    }

    pub fn put(&self, home: Home, record: &Record<impl Deref<Target = [u8]>>) {
        self.shard(record.handle).insert(record.handle, self.append(home, record));
    }

    pub fn read(&self, handles: &[Handle]) -> io::Result<Vec<Option<(Home, Record)>>> {
        let mut slots: Vec<_> =
            handles.iter().enumerate().filter_map(|(at, &it)| Some((at, self.slot(it)?))).collect();
        slots.sort_unstable_by_key(|(_, slot)| (Arc::as_ptr(&slot.group.file), slot.offset));
        let are_near = |(_, a): &(_, Slot), (_, b): &(_, Slot)| {
            Arc::ptr_eq(&a.group.file, &b.group.file) && (b.offset - a.offset) as usize <= NEARBY_BYTES
        };
        let mut found = vec![None; handles.len()];
        for near in slots.chunk_by(are_near) {
            let (first, last) = (&near[0].1, &near[near.len() - 1].1);
            let bytes = first.group.file.read(first.offset as usize, (last.offset + last.length) as usize)?;
            for (at, slot) in near {
                let decoded = self.decode(bytes.slice((slot.offset - first.offset) as usize..));
                let (home, record, _) = decoded
                    .filter(|(_, record, _)| record.handle == handles[*at])
                    .ok_or_else(|| damage("a recent value is damaged"))?;
                found[*at] = Some((home, record));
            }
        }
        Ok(found)
    }

    pub fn remove(&self, handle: Handle) {
        self.shard(handle).remove(handle);
    }

    pub fn homes(&self) -> BTreeSet<Home> {
        let files = self.files.lock();
        files.iter().flat_map(|it| it.groups.values()).filter(|it| live(it) > 0).map(|it| it.home).collect()
    }

    /// The block's values are gone at once, though their memory is freed only by [`Self::take_unused`].
    pub fn discard(&self, home: Home) {
        for tenancy in self.files.lock().iter_mut() {
            if let Some(group) = tenancy.groups.remove(&home) {
                group.is_discarded.store(true, Relaxed);
                tenancy.has_discarded = true;
            }
        }
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes.load(Relaxed)
    }

    /// Hands what has gathered to the kernel. Only one thread may do so.
    pub fn write(&self) -> io::Result<()> {
        let files: Vec<_> = self.files.lock().iter().map(|it| it.file.clone()).collect();
        for log in files {
            let (offset, bytes) = {
                let mut tail = log.tail.lock();
                // The next bytes are about as many, and to grow the buffer would copy them again and again.
                let next = Vec::with_capacity(tail.newest.len() + tail.newest.len() / 2);
                tail.writing = std::mem::replace(&mut tail.newest, next).into();
                (tail.written, tail.writing.clone())
            };
            if bytes.is_empty() {
                continue;
            }
            if log.file.get().is_none() {
                _ = log.file.set(open_to_write(&self.folder.join(log.number.to_string()))?);
            }
            log.file.wait().write_all_at(&bytes, offset as u64)?;
            let mut tail = log.tail.lock();
            (tail.written, tail.writing) = (offset + bytes.len(), Bytes::new());
            self.unwritten_bytes.fetch_sub(bytes.len(), Relaxed);
        }
        Ok(())
    }

    /// The files that hold nothing any more. Delete them once all that has been packed is synced.
    pub fn take_unused(&self) -> Vec<PathBuf> {
        let has_discarded =
            self.files.lock().iter_mut().fold(false, |any, it| any | std::mem::take(&mut it.has_discarded));
        for shard in self.shards.iter().filter(|_| has_discarded) {
            shard.lock().retain(|slot| !slot.group.is_discarded.load(Relaxed));
        }
        let mut files = self.files.lock();
        let newest = files[files.len() - 1].file.number;
        let is_unused =
            |it: &mut Tenancy| it.appended > 0 && it.live() == 0 && it.file.tail.lock().is_written();
        let unused: Vec<_> = files.extract_if(.., is_unused).map(|it| it.file).collect();
        if unused.last().is_some_and(|file| file.number == newest) {
            files.push(Tenancy::new(newest + 1));
        }
        drop(files);
        unused.iter().map(|file| self.folder.join(file.number.to_string())).collect()
    }

    /// Moves the few values that keep old files alive to the end of the log.
    pub fn compact(&self) -> io::Result<()> {
        let is_stale = |it: &&Tenancy| (1..it.appended / STALE_BELOW_ONE_IN).contains(&it.live());
        let stale =
            self.files.lock().iter().rev().skip(STALE_AFTER_FILES).rfind(is_stale).map(|it| it.file.clone());
        let Some(file) = stale else { return Ok(()) };
        let written = file.tail.lock().written;
        let (bytes, mut offset) = (file.read(0, written)?, 0);
        while let Some((home, record, length)) = self.decode(bytes.slice(offset..)) {
            let mut shard = self.shard(record.handle);
            let is_this = |it: &&mut Slot| Arc::ptr_eq(&it.group.file, &file) && it.offset as usize == offset;
            if let Some(slot) =
                shard.get_mut(record.handle).filter(is_this).filter(|it| !it.group.is_discarded.load(Relaxed))
            {
                *slot = self.append(home, &record);
            }
            offset += length;
        }
        Ok(())
    }

    fn append(&self, home: Home, record: &Record<impl Deref<Target = [u8]>>) -> Slot {
        let mut files = self.files.lock();
        let tenancy = files.last_mut().expect("there is always a file to append to");
        let mut tail = tenancy.file.tail.lock();
        let start = tail.newest.len();
        tail.newest.extend(home.to_bytes());
        record.write(&mut tail.newest);
        append_checksum(&mut tail.newest, start, self.seed);
        let (offset, length) = (tail.written + tail.writing.len() + start, tail.newest.len() - start);
        self.unwritten_bytes.fetch_add(length, Relaxed);
        drop(tail);
        let (slot, number) = (tenancy.add(home, offset, length), tenancy.file.number);
        if offset + length >= FILE_BYTES {
            files.push(Tenancy::new(number + 1));
        }
        slot
    }

    /// The entry that `bytes` begin with, and its length.
    fn decode(&self, bytes: Bytes) -> Option<(Home, Record, usize)> {
        let (mut rest, mut home) = (bytes.clone(), [0; _]);
        rest.try_copy_to_slice(&mut home).ok()?;
        let record = Record::take(&mut rest)?;
        let length = bytes.len() - rest.len() + CHECKSUM_BYTES;
        has_checksum(bytes.get(..length)?, self.seed).then(|| (Home::from_bytes(home), record, length))
    }

    fn slot(&self, handle: Handle) -> Option<Slot> {
        self.shard(handle).get(handle).filter(|slot| !slot.group.is_discarded.load(Relaxed)).cloned()
    }

    /// A table's handles share one.
    fn shard(&self, handle: Handle) -> MutexGuard<'_, HandleMap<Slot>> {
        let hash = xxh3_64_with_seed(&handle.0[..size_of::<TableId>()], self.seed);
        self.shards[hash as usize % SHARDS].lock()
    }
}

fn live(group: &Arc<Group>) -> usize {
    Arc::strong_count(group) - 1
}

impl Tenancy {
    fn new(number: u64) -> Self {
        let file = Arc::new(LogFile { number, file: OnceLock::new(), tail: Mutex::default() });
        Self { file, groups: BTreeMap::new(), appended: 0, has_discarded: false }
    }

    fn add(&mut self, home: Home, offset: usize, length: usize) -> Slot {
        self.appended += 1;
        let new = || Arc::new(Group { home, file: self.file.clone(), is_discarded: false.into() });
        Slot {
            group: self.groups.entry(home).or_insert_with(new).clone(),
            offset: offset as u32,
            length: length as u32,
        }
    }

    fn live(&self) -> usize {
        self.groups.values().map(live).sum()
    }
}

impl Tail {
    fn is_written(&self) -> bool {
        self.writing.is_empty() && self.newest.is_empty()
    }
}

impl LogFile {
    fn read(&self, start: usize, end: usize) -> io::Result<Bytes> {
        let tail = self.tail.lock();
        let (written, mut unwritten) = (tail.written, Vec::new());
        for (from, part) in [(written, &tail.writing[..]), (written + tail.writing.len(), &tail.newest[..])] {
            let within = |offset: usize| offset.saturating_sub(from).min(part.len());
            unwritten.extend_from_slice(&part[within(start)..within(end)]);
        }
        drop(tail);
        if start >= written {
            return Ok(unwritten.into());
        }
        let bytes = read_at(self.file.wait(), start as u64, end.min(written) - start)?;
        Ok(if unwritten.is_empty() { bytes } else { [&bytes[..], &unwritten].concat().into() })
    }
}
