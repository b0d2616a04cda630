//! Keeps operands that are still in use on the disk, when their segments have left it.
//!
//! Each segment has a log of the pages from which operands were read, and at which block. What stays of it is a sparse
//! file with those pages in their places. Both are only hints: a chunk that fails its checksum comes from the bucket.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

use super::record::{numbered_files, open_to_write, read_at, remove_if_there};

pub const PAGE_BYTES: u64 = 4096;

/// By page, the block of its last use.
pub type Uses = BTreeMap<u32, u64>;

pub struct Kept {
    pages: PathBuf,
    logs: PathBuf,
    /// Segments and pages that are not logged yet.
    used: Mutex<Vec<(u32, u32)>>,
    logging: Mutex<()>,
}

impl Kept {
    pub fn open(
        folder: &Path,
        is_moved: impl Fn(u32) -> bool,
        exists: impl Fn(u32) -> bool,
    ) -> io::Result<Self> {
        let (pages, logs) = (folder.join("kept"), folder.join("used"));
        for (folder, stays) in [(&pages, &is_moved as &dyn Fn(u32) -> bool), (&logs, &exists)] {
            let stale = numbered_files(folder)?.into_iter().filter(|&([segment], _)| !stays(segment as u32));
            stale.into_iter().try_for_each(|(_, path)| fs::remove_file(path))?;
        }
        Ok(Self { pages, logs, used: Mutex::default(), logging: Mutex::default() })
    }

    pub fn note_use(&self, segment: u32, offset: u64, length: usize) {
        let pages = offset / PAGE_BYTES..(offset + length as u64).div_ceil(PAGE_BYTES);
        self.used.lock().extend(pages.map(|page| (segment, page as u32)));
    }

    /// Logs what was noted as used at this block.
    pub fn log_uses(&self, block: u64) -> io::Result<()> {
        let _alone = self.logging.lock();
        let mut used = std::mem::take(&mut *self.used.lock());
        used.sort_unstable();
        used.dedup();
        for pages in used.chunk_by(|a, b| a.0 == b.0) {
            let mut log = File::options().append(true).create(true).open(self.log(pages[0].0))?;
            // A crash may have torn the last entry.
            log.set_len(log.metadata()?.len() / ENTRY_BYTES as u64 * ENTRY_BYTES as u64)?;
            log.write_all(&encode(pages.iter().map(|&(_, page)| (page, block))))?;
        }
        Ok(())
    }

    /// The uses after this block. The log then holds only those, and each page once.
    pub fn uses_after(&self, segment: u32, block: u64) -> io::Result<Uses> {
        let (_alone, path) = (self.logging.lock(), self.log(segment));
        let log = fs::read(&path).unwrap_or_default();
        let entries = log.as_chunks().0.iter().map(decode);
        let uses: Uses = entries.filter(|&(_, used_at)| used_at > block).collect();
        if uses.is_empty() {
            remove_if_there(&path)?;
        } else if uses.len() < log.len() / ENTRY_BYTES {
            let draft = path.with_extension("draft");
            fs::write(&draft, encode(uses.iter().map(|(&page, &block)| (page, block))))?;
            fs::rename(draft, path)?;
        }
        Ok(uses)
    }

    pub fn file(&self, segment: u32) -> io::Result<File> {
        File::open(self.path(segment))
    }

    /// From now on it keeps only these pages of the segment, which it takes from `source`.
    pub fn replace(&self, segment: u32, length: u64, source: Option<&File>, uses: &Uses) -> io::Result<()> {
        let path = self.path(segment);
        let Some(source) = source.filter(|_| !uses.is_empty()) else { return remove_if_there(&path) };
        let (draft, end) = (path.with_extension("draft"), source.metadata()?.len().min(length));
        let file = File::create(&draft)?;
        file.set_len(length)?;
        for offset in uses.keys().map(|&page| u64::from(page) * PAGE_BYTES).filter(|&offset| offset < end) {
            if let Ok(page) = read_at(source, offset, PAGE_BYTES.min(end - offset) as usize) {
                file.write_all_at(&page, offset)?;
            }
        }
        file.sync_data()?;
        fs::rename(draft, path)
    }

    /// Takes back a chunk of a segment that has this length.
    pub fn add(&self, segment: u32, length: u64, offset: u64, chunk: &[u8]) -> io::Result<()> {
        let file = open_to_write(&self.path(segment))?;
        self.note_use(segment, offset, chunk.len());
        file.set_len(length).and_then(|()| file.write_all_at(chunk, offset))
    }

    /// What a segment's pages and log take on the disk.
    pub fn bytes(&self, segment: u32) -> u64 {
        let files = [self.path(segment), self.log(segment)];
        files.iter().filter_map(|path| path.metadata().ok()).map(|it| it.blocks() * 512).sum()
    }

    fn path(&self, segment: u32) -> PathBuf {
        self.pages.join(segment.to_string())
    }

    fn log(&self, segment: u32) -> PathBuf {
        self.logs.join(segment.to_string())
    }
}

const ENTRY_BYTES: usize = 12;

fn encode(uses: impl Iterator<Item = (u32, u64)>) -> Vec<u8> {
    uses.flat_map(|(page, block)| page.to_le_bytes().into_iter().chain(block.to_le_bytes())).collect()
}

fn decode(entry: &[u8; ENTRY_BYTES]) -> (u32, u64) {
    let mut entry = &entry[..];
    (bytes::Buf::get_u32_le(&mut entry), bytes::Buf::get_u64_le(&mut entry))
}
