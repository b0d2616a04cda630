//! One file of the index: the entries of consecutive packs, as an ordered hash table.
//!
//! Keys are uniform, so a key says on which page it belongs. Pages have a tenth to spare, and what does not fit goes on
//! to the next. A look-up thus reads one page and needs nothing in memory, and yet the file is sorted and can be merged.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::{Buf, BufMut, Bytes};

use super::{
    pack::ChunkAt,
    record::{CHECKSUM_BYTES, append_checksum, damage, has_checksum, numbered_files, read_at, sync_folder},
};

const PAGE_BYTES: usize = 4096;
const ENTRY_BYTES: usize = 16;
/// The place of one more holds the count and the checksum.
const MOST_PER_PAGE: usize = PAGE_BYTES / ENTRY_BYTES - 1;
const MEAN_PER_PAGE: u64 = 230;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: u64,
    /// Its number in the catalog.
    pub pack: u32,
    pub chunk: ChunkAt,
}

pub struct Run {
    pub packs: Range<u32>,
    pub entries: u64,
    pub path: PathBuf,
    pages: u64,
    salt: u64,
    file: File,
}

struct Page(Bytes);

impl Page {
    fn len(&self) -> usize {
        self.0[MOST_PER_PAGE * ENTRY_BYTES].into()
    }

    fn entry(&self, at: usize) -> Entry {
        let mut bytes = &self.0[at * ENTRY_BYTES..];
        Entry { key: bytes.get_u64_le(), pack: bytes.get_u32_le(), chunk: ChunkAt(bytes.get_u32_le()) }
    }

    fn first_from(&self, key: u64) -> usize {
        self.0.as_chunks::<ENTRY_BYTES>().0[..self.len()]
            .partition_point(|entry| (&entry[..]).get_u64_le() < key)
    }
}

impl Run {
    /// In the order of their first packs. All that is known of a run is in its name.
    pub fn open_all(folder: &Path, seed: u64) -> io::Result<Vec<Self>> {
        let open = |([first, end, entries, pages], path): ([u64; 4], PathBuf)| {
            let packs = first as u32..end as u32;
            Ok(Self { salt: salt(seed, &packs), packs, entries, pages, file: File::open(&path)?, path })
        };
        numbered_files(folder)?.into_iter().map(open).collect()
    }

    /// `sorted` must bring so many `entries`.
    pub fn write(
        folder: &Path,
        seed: u64,
        packs: Range<u32>,
        entries: u64,
        mut sorted: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Self> {
        let (name, salt) = (format!("{}-{}-{entries}", packs.start, packs.end), salt(seed, &packs));
        let draft = folder.join(format!("{name}.draft"));
        let mut out = BufWriter::with_capacity(1 << 20, File::create(&draft)?);
        let (mut pages, mut page, mut next) = (0, Vec::new(), sorted.next().transpose()?);
        while next.is_some() {
            page.clear();
            while let Some(entry) = next.filter(|it| home_page(it.key, entries) <= pages)
                && page.len() < MOST_PER_PAGE * ENTRY_BYTES
            {
                page.put_u64_le(entry.key);
                page.put_u32_le(entry.pack);
                page.put_u32_le(entry.chunk.0);
                next = sorted.next().transpose()?;
            }
            let count = (page.len() / ENTRY_BYTES) as u8;
            page.resize(PAGE_BYTES - CHECKSUM_BYTES, 0);
            page[MOST_PER_PAGE * ENTRY_BYTES] = count;
            append_checksum(&mut page, 0, salt ^ pages);
            out.write_all(&page)?;
            pages += 1;
        }
        out.into_inner()?.sync_all()?;
        let path = folder.join(format!("{name}-{pages}"));
        fs::rename(draft, &path)?;
        sync_folder(folder)?;
        Ok(Self { packs, entries, pages, salt, file: File::open(&path)?, path })
    }

    /// Pages are read only as they are needed, since any number of packs may repeat one handle.
    pub fn find(&self, key: u64) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
        // Such a handle pushes the keys after it far from their pages, so the search gallops, and then bisects.
        let (mut low, mut high, mut step, mut found) = (home_page(key, self.entries), self.pages, 0, None);
        while low < high {
            let number = low + step.min((high - low) / 2);
            let page = self.page(number)?;
            match page.first_from(key) {
                MOST_PER_PAGE => (low, step) = (number + 1, 2 * step + 1),
                at => (high, found) = (number, Some((page, at))),
            }
        }
        let cursor = Cursor { run: self, page: found, next_page: high + 1, stops_at_room: true };
        Ok(cursor.take_while(move |entry| !entry.as_ref().is_ok_and(|entry| entry.key != key)))
    }

    pub fn iter(&self) -> impl Iterator<Item = io::Result<Entry>> {
        Cursor { run: self, page: None, next_page: 0, stops_at_room: false }
    }

    fn page(&self, number: u64) -> io::Result<Page> {
        let bytes = read_at(&self.file, number * PAGE_BYTES as u64, PAGE_BYTES)?;
        if has_checksum(&bytes, self.salt ^ number) {
            Ok(Page(bytes))
        } else {
            Err(damage("a page of the index is damaged"))
        }
    }
}

struct Cursor<'a> {
    run: &'a Run,
    page: Option<(Page, usize)>,
    next_page: u64,
    /// No key of a page that has room goes on to the next.
    stops_at_room: bool,
}

impl Iterator for Cursor<'_> {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            match &mut self.page {
                Some((page, at)) if *at < page.len() => {
                    return Some(Ok(page.entry(std::mem::replace(at, *at + 1))));
                }
                Some((_, at)) if self.stops_at_room && *at < MOST_PER_PAGE => return None,
                _ if self.next_page >= self.run.pages => return None,
                _ => {}
            }
            match self.run.page(self.next_page) {
                Ok(page) => (self.page, self.next_page) = (Some((page, 0)), self.next_page + 1),
                Err(error) => return Some(Err(error)),
            }
        }
    }
}

fn home_page(key: u64, entries: u64) -> u64 {
    ((u128::from(key) * u128::from(entries.div_ceil(MEAN_PER_PAGE))) >> 64) as u64
}

fn salt(seed: u64, packs: &Range<u32>) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed([packs.start, packs.end].map(u32::to_le_bytes).as_flattened(), seed)
}
