//! The list of packs, in the order in which they were written. A pack exists once its entry is in this file.
//!
//! Entries have one length, so a start reads only the first and the newest.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use alloy_primitives::keccak256;
use anyhow::{bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_node::{folder::create_whole, whole_file};
use veilpay_protocol::{B256, BatchId, BlockId, wire};
use veilpay_scheduler::CompleteBatch;

use super::{
    record::{CHECKSUM_BYTES, append_checksum, damage, has_checksum, is_damage, read_at},
    refusal,
};

const ENTRY_BYTES: usize = 128;
/// A power cut can tear only what one write holds.
const ENTRIES_PER_WRITE: u32 = if cfg!(test) { 16 } else { 1024 };
/// Raise it with any change to the files of values.
const FORMAT: u8 = 1;
const CATALOG: &str = "catalog";
/// Holds the number of packs that the next start is to keep.
const CUT: &str = "cut";
/// Holds the first and the end of the packs that the next start is to drop.
const DROP: &str = "drop";
/// Holds the place of an entry that the disk did not give. The next start takes it for lost if that happens again.
const SUSPECT: &str = "suspect";

#[derive(Serialize, Deserialize)]
struct Header {
    format: u8,
    network: B256,
    seed: u64,
}

/// Where one complete batch is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub batch: BatchId,
    pub block_hash: B256,
    pub root: B256,
    /// None once the pack is dropped.
    pub values: u32,
    pub segment: u32,
    pub offset: u64,
    /// The length of its chunks, which its tree follows.
    pub chunk_bytes: u64,
    /// Of this pack and all before it.
    pub newest_block: u64,
}

impl Pack {
    pub const NOTHING: Self = Self {
        batch: BatchId(0),
        block_hash: B256::ZERO,
        root: B256::ZERO,
        values: 0,
        segment: 0,
        offset: 0,
        chunk_bytes: 0,
        newest_block: 0,
    };

    pub fn is_dropped(&self) -> bool {
        self.values == 0
    }

    pub fn complete(&self) -> CompleteBatch {
        let block = BlockId { number: self.batch.block(), hash: self.block_hash };
        CompleteBatch { block, tier: self.batch.tier(), root: self.root, record: None }
    }
}

pub struct Catalog {
    /// Drawn when the store was made. It keys every hash, and tells this store from any other.
    pub seed: u64,
    folder: PathBuf,
    file: File,
    end: Mutex<End>,
}

#[derive(Default)]
struct End {
    saved: u32,
    unsaved: Vec<Pack>,
    last: Option<Pack>,
}

impl Catalog {
    /// Without its catalog's first entry nothing in `folder` can be read, so it is then begun anew.
    pub fn open(folder: &Path, network: &str) -> anyhow::Result<Self> {
        let open = || {
            create_whole(folder, |draft| fs::create_dir_all(draft).and_then(|()| begin(draft, network)))?;
            let file = File::options().read(true).write(true).open(folder.join(CATALOG))?;
            look_again(&file, folder)?;
            io::Result::Ok((read::<Header>(&file, folder, 0, 0)?, file))
        };
        let is_away = folder.is_symlink() && !folder.join("segments").exists();
        let (header, file) = match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound && is_away => {
                let advice = "links to a folder without a store; mount its disk, or else delete the link";
                bail!("{} {advice}", folder.display());
            }
            Err(error) if is_lost(&error) => {
                tracing::error!(%error, "discarding the damaged store, whose catalog is lost");
                begin(folder, network).and_then(|()| open())?
            }
            opened => opened?,
        };
        ensure!(header.format == FORMAT, refusal("it was written by another version"));
        ensure!(header.network == keccak256(network), refusal("it belongs to another network"));
        let catalog = Self { seed: header.seed, folder: folder.into(), file, end: Mutex::default() };
        catalog.find_end()?;
        catalog.drop_packs()?;
        Ok(catalog)
    }

    /// Drops the entries that a crash tore, and those that an earlier process gave up.
    fn find_end(&self) -> io::Result<()> {
        let cut = read_note(&self.folder, CUT);
        let mut saved = (self.file.metadata()?.len() / ENTRY_BYTES as u64 - 1)
            .min(cut.map_or(u64::MAX, u64::from)) as u32;
        let is_torn = |&place: &u32| self.entry(place).is_err_and(|it| is_lost(&it));
        if let Some(torn) = (saved.saturating_sub(ENTRIES_PER_WRITE) + 1..=saved).find(is_torn) {
            saved = torn - 1;
        }
        let mut last = None;
        while saved > 0 && last.is_none() {
            match self.entry(saved) {
                Err(error) if is_lost(&error) => saved -= 1,
                entry => last = Some(entry?),
            }
        }
        self.file.set_len(offset_of(saved + 1))?;
        self.file.sync_all()?;
        *self.end.lock() = End { saved, unsaved: Vec::new(), last };
        cut.map_or(Ok(()), |_| fs::remove_file(self.folder.join(CUT)))
    }

    /// Has the next start forget this pack and all after it.
    pub fn cut_at_next_start(&self, number: u32) -> io::Result<()> {
        write_note(&self.folder, CUT, number)
    }

    /// Has the next start forget these packs, and no others.
    pub fn drop_at_next_start(&self, packs: Range<u32>) -> io::Result<()> {
        let note = format!("{} {}", packs.start, packs.end);
        whole_file::replace(&self.folder.join(DROP), whole_file::PUBLIC, note.as_bytes())
    }

    /// Whether opening it will do that. Nothing may then rely on any of its packs.
    pub fn will_drop_packs(folder: &Path) -> bool {
        folder.join(DROP).exists()
    }

    /// Their entries stay, since the index names packs by number. One that is lost takes the place of the one before.
    fn drop_packs(&self) -> io::Result<()> {
        let Ok(note) = fs::read_to_string(self.folder.join(DROP)) else { return Ok(()) };
        let numbers: Vec<u32> = note.split(' ').filter_map(|it| it.parse().ok()).collect();
        let (first, end) = if let [first, end] = numbers[..] { (first, end.min(self.len())) } else { (0, 0) };
        for place in first + 1..=end {
            let own_or_earlier =
                (1..=place).rev().find_map(|it| self.entry(it).ok()).unwrap_or(Pack::NOTHING);
            let dropped = Pack { values: 0, ..own_or_earlier };
            self.file.write_all_at(&encode(&dropped, self.seed ^ u64::from(place)), offset_of(place))?;
        }
        self.file.sync_data()?;
        self.find_end()?;
        fs::remove_file(self.folder.join(DROP))
    }

    fn entry(&self, place: u32) -> io::Result<Pack> {
        read(&self.file, &self.folder, place, self.seed)
    }

    pub fn len(&self) -> u32 {
        let end = self.end.lock();
        end.saved + end.unsaved.len() as u32
    }

    pub fn last(&self) -> Option<Pack> {
        self.end.lock().last
    }

    pub fn get(&self, number: u32) -> io::Result<Pack> {
        let unsaved = {
            let end = self.end.lock();
            number.checked_sub(end.saved).and_then(|at| end.unsaved.get(at as usize).copied())
        };
        unsaved.map_or_else(|| self.entry(number + 1), Ok)
    }

    pub fn push(&self, pack: Pack) {
        let mut end = self.end.lock();
        end.unsaved.push(pack);
        end.last = Some(pack);
    }

    /// Call it on the thread that pushes, once the packs themselves are synced.
    pub fn sync(&self) -> io::Result<()> {
        let (saved, unsaved) = {
            let end = self.end.lock();
            (end.saved, end.unsaved.clone())
        };
        let step = ENTRIES_PER_WRITE as usize;
        for (packs, first) in unsaved.chunks(step).zip((saved + 1..).step_by(step)) {
            let entries = packs
                .iter()
                .zip(first..)
                .flat_map(|(pack, place)| encode(pack, self.seed ^ u64::from(place)));
            self.file.write_all_at(&Vec::from_iter(entries), offset_of(first))?;
            self.file.sync_data()?;
        }
        let mut end = self.end.lock();
        end.saved += std::mem::take(&mut end.unsaved).len() as u32;
        Ok(())
    }
}

/// Empties the folder where it is, since it may be a link or a mount point. The catalog is replaced last.
fn begin(folder: &Path, network: &str) -> io::Result<()> {
    let folders = ["index", "kept", "loose", "moved", "segments", "used"]
        .map(|name| fs::remove_dir_all(folder.join(name)));
    let notes = [CUT, DROP, SUSPECT].map(|name| fs::remove_file(folder.join(name)));
    for removed in folders.into_iter().chain(notes) {
        removed.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    let header = Header { format: FORMAT, network: keccak256(network), seed: rand::random() };
    whole_file::replace(&folder.join(CATALOG), whole_file::PUBLIC, &encode(&header, 0))
}

/// Cuts the catalog before a bad sector that has outlasted a restart.
fn look_again(file: &File, folder: &Path) -> io::Result<()> {
    let Some(suspect) = read_note(folder, SUSPECT) else { return Ok(()) };
    let fails =
        |&place: &u32| read_at(file, offset_of(place), ENTRY_BYTES).is_err_and(|it| is_unreadable(&it));
    match (0..=suspect).rev().take_while(fails).last() {
        Some(0) => return Err(damage("the catalog's first entry cannot be read")),
        Some(first) => {
            tracing::error!(
                "entry {first} of the catalog cannot be read, so packs are copied again from there"
            );
            write_note(folder, CUT, read_note(folder, CUT).unwrap_or(u32::MAX).min(first - 1))?;
        }
        None => {}
    }
    fs::remove_file(folder.join(SUSPECT))
}

fn read_note(folder: &Path, name: &str) -> Option<u32> {
    fs::read_to_string(folder.join(name)).ok()?.parse().ok()
}

fn write_note(folder: &Path, name: &str, number: u32) -> io::Result<()> {
    whole_file::replace(&folder.join(name), whole_file::PUBLIC, number.to_string().as_bytes())
}

fn is_unreadable(error: &io::Error) -> bool {
    is_damage(error) && !is_lost(error)
}

/// An error of the disk itself may pass, and is no reason to drop anything at once.
pub fn is_lost(error: &io::Error) -> bool {
    is_damage(error) && (error.raw_os_error().is_none() || error.kind() == io::ErrorKind::NotFound)
}

fn offset_of(place: u32) -> u64 {
    u64::from(place) * ENTRY_BYTES as u64
}

fn encode(entry: &impl Serialize, salt: u64) -> Vec<u8> {
    let mut bytes = wire::encode(entry);
    assert!(bytes.len() + CHECKSUM_BYTES <= ENTRY_BYTES);
    bytes.resize(ENTRY_BYTES - CHECKSUM_BYTES, 0);
    append_checksum(&mut bytes, 0, salt);
    bytes
}

fn read<T: DeserializeOwned>(file: &File, folder: &Path, place: u32, seed: u64) -> io::Result<T> {
    let bytes = read_at(file, offset_of(place), ENTRY_BYTES).inspect_err(|error| {
        if is_unreadable(error) && read_note(folder, SUSPECT).is_none() {
            tracing::error!(%error, "cannot read entry {place} of {}; check the disk", folder.join(CATALOG).display());
            _ = write_note(folder, SUSPECT, place);
        }
    })?;
    let entry = has_checksum(&bytes, seed ^ u64::from(place)).then(|| wire::decode(&bytes).ok());
    entry.flatten().ok_or_else(|| damage(format!("entry {place} of the catalog is damaged")))
}
