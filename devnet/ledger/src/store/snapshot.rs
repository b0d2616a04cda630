//! A whole store at one block, for an empty replica: the index's rows, and the log's bytes up to that block.
//!
//! Nothing is decoded, and nothing synced until the end, so a copy goes at the speed of the disks.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::thread;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use veilpay_node::folder::{create_whole, discard_draft};

use super::index::Row;
use super::ranges::{Digest, Ranges};
use super::{INDEX_FOLDER, Index, IndexSnapshot, LOG_FILE, LogReader, StoreError, log};

/// Within the data folder. It is there only when it is whole, and until the next start. It then replaces the store,
/// so its name is one that no person gives to a copy.
const FOLDER: &str = ".incoming-snapshot";
const PIECE_BYTES: u64 = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The last in the snapshot.
    pub block: u64,
    pub log_bytes: u64,
    ranges: Ranges,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Piece {
    Log(u64),
    /// Those of one range.
    Rows(usize),
}

impl Manifest {
    /// Of the log, and of the index.
    pub fn pieces(&self) -> [Vec<Piece>; 2] {
        let log = (0..self.log_bytes.div_ceil(PIECE_BYTES)).map(Piece::Log);
        [log.collect(), (0..self.ranges.len()).map(Piece::Rows).collect()]
    }
}

/// While it lives, the index keeps the rows that it had at that block.
pub struct Source {
    pub manifest: Manifest,
    index: IndexSnapshot,
    log: LogReader,
}

impl Source {
    pub fn new(index: IndexSnapshot, log: LogReader) -> Result<Self, StoreError> {
        let block = index.last_block()?.ok_or(StoreError::IndexDamaged)?;
        let (_, last) = index.header(block)?.ok_or(StoreError::IndexDamaged)?;
        Ok(Self { manifest: Manifest { block, log_bytes: last.end(), ranges: index.ranges()? }, index, log })
    }

    pub fn read(&self, piece: Piece) -> Result<Vec<u8>, StoreError> {
        match piece {
            Piece::Log(at) => {
                self.log.bytes(at * PIECE_BYTES..self.manifest.log_bytes.min((at + 1) * PIECE_BYTES))
            }
            Piece::Rows(at) => {
                let (mut firsts, mut bytes) = (self.manifest.ranges.keys().skip(at), Vec::new());
                let first = firsts.next().ok_or_else(|| StoreError::corrupt("there is no such range"))?;
                for row in self.index.rows(first, firsts.next().map(Vec::as_slice)) {
                    for part in <[_; 2]>::from(row?) {
                        bytes.put_u32(part.len() as u32);
                        bytes.put_slice(&part);
                    }
                }
                Ok(bytes)
            }
        }
    }
}

/// Checks the pieces, which `log` and `rows` give in the manifest's order, and saves them in `folder` for [`install`].
pub fn save(
    folder: &Path,
    manifest: &Manifest,
    log: impl FnMut() -> io::Result<Bytes> + Send,
    mut rows: impl FnMut() -> io::Result<Bytes>,
) -> Result<(), StoreError> {
    let (path, salt) = (folder.join(FOLDER), log::new_salt());
    let saved = create_whole(&path, |draft| {
        fs::create_dir(draft)?;
        thread::scope(|scope| {
            let copy_log =
                || log::copy(Joined(Bytes::new(), log), manifest.log_bytes, &draft.join(LOG_FILE), salt);
            let copier = thread::Builder::new().spawn_scoped(scope, copy_log)?;
            let ranges = manifest.ranges.values().map(|digest| checked_rows(&rows()?, *digest));
            let rows = ranges.flat_map(|range| match range {
                Ok(rows) => rows.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            });
            Index::ingest(&draft.join(INDEX_FOLDER), salt, &manifest.ranges, rows)?;
            copier.join().unwrap_or_else(|_| Err(StoreError::corrupt("copying the log panicked")))
        })
    });
    saved.inspect_err(|_| _ = discard_draft(&path))
}

/// What is left of a piece, and the source of the next.
struct Joined<F>(Bytes, F);

impl<F: FnMut() -> io::Result<Bytes>> Read for Joined<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.0.is_empty() {
            self.0 = self.1()?;
        }
        (&mut self.0).reader().read(buffer)
    }
}

fn checked_rows(mut bytes: &[u8], expected: Digest) -> Result<Vec<Row>, StoreError> {
    let (mut rows, mut digest) = (Vec::new(), Digest::default());
    let mut part = || bytes.try_get_u32().ok().and_then(|length| bytes.split_off(..length as usize));
    while let Some((key, value)) = part().zip(part()) {
        digest.put(key, None, value);
        rows.push((key.into(), value.into()));
    }
    if digest == expected { Ok(rows) } else { Err(StoreError::corrupt("the source's index is damaged")) }
}

/// Puts a saved snapshot, if there is one, in the place of the store, which had only block 0. If that is cut short,
/// the next start does the rest.
pub(super) fn install(folder: &Path) -> io::Result<()> {
    let saved = folder.join(FOLDER);
    // It may be as large as the chain.
    discard_draft(&saved)?;
    if !saved.try_exists()? {
        return Ok(());
    }
    if saved.join(INDEX_FOLDER).try_exists()? && folder.join(INDEX_FOLDER).try_exists()? {
        fs::remove_dir_all(folder.join(INDEX_FOLDER))?;
    }
    for name in [INDEX_FOLDER, LOG_FILE] {
        if saved.join(name).try_exists()? {
            fs::rename(saved.join(name), folder.join(name))?;
            File::open(folder)?.sync_all()?;
        }
    }
    fs::remove_dir(saved)?;
    File::open(folder)?.sync_all()
}
