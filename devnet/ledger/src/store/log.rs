//! An append-only file of checksummed records, each synced before the next begins.
//!
//! So only the last record can be torn by a crash. Damage anywhere else is an error, never a reason to
//! drop what follows. Nor is a record dropped that is known to have been synced (see `log_end`).
//!
//! Telling the two apart means searching a torn record for later ones, and a record holds strangers' calldata.
//! So each header is tied to its offset, and to a random salt that never leaves the file.

use std::fs::{File, OpenOptions};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::keccak256;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::StoreError;
use super::log_end::LogEnd;

/// Length (4), payload checksum (4), header checksum (8). Records start at multiples of this, so that a
/// header never spans two sectors: after a power cut it is whole, or all zeros.
const HEADER_BYTES: u64 = 16;
/// Even an empty payload is padded, so a shorter tail is torn whatever it holds.
const SHORTEST_RECORD_BYTES: u64 = 2 * HEADER_BYTES;
/// The file begins with its format's name and version, and then its salt.
const FORMAT: &[u8; 8] = b"vpblog\0\x01";
const PREAMBLE_BYTES: usize = 32;

/// The whole preamble, which no two logs share.
pub type Salt = [u8; PREAMBLE_BYTES];
type RecordHeader = [u8; HEADER_BYTES as usize];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    offset: u64,
    payload_bytes: u64,
}

impl Location {
    /// Where the next record starts.
    pub fn end(self) -> u64 {
        self.offset + HEADER_BYTES + self.payload_bytes.max(1).next_multiple_of(HEADER_BYTES)
    }
}

#[derive(Clone)]
pub struct LogReader {
    file: Arc<File>,
    preamble: Salt,
    /// Where a read first failed to find a record that had been written.
    damaged_at: Arc<SetOnce<u64>>,
}

impl LogReader {
    pub fn read(&self, location: Location) -> Result<Vec<u8>, StoreError> {
        let payload = self.read_if_intact(location).and_then(|it| it.ok_or_else(|| damaged(location.offset)));
        payload.inspect_err(|_| _ = self.damaged_at.set(location.offset))
    }

    /// Reads some of a record. The record's own checksum cannot vouch for that, so `check` must.
    pub fn read_part<T>(
        &self,
        location: Location,
        part: Range<usize>,
        check: impl FnOnce(&[u8]) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut bytes = vec![0; part.end.min(location.payload_bytes as usize).saturating_sub(part.start)];
        let read = self.file.read_exact_at(&mut bytes, location.offset + HEADER_BYTES + part.start as u64);
        let checked =
            read.map_err(StoreError::from).and_then(|()| check(&bytes).map_err(|_| damaged(location.offset)));
        checked.inspect_err(|_| _ = self.damaged_at.set(location.offset))
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged_at.initialized()
    }

    pub async fn damaged_at(&self) -> u64 {
        *self.damaged_at.wait().await
    }

    /// Reads every record up to `last`, or up to the first damage.
    pub fn check_through(&self, last: Location, stop: &CancellationToken) {
        let mut offset = PREAMBLE_BYTES as u64;
        while offset <= last.offset && !stop.is_cancelled() {
            let payload_bytes =
                self.header_at(offset).ok().and_then(|header| self.payload_bytes(offset, &header));
            // If the header is damaged, no length matches it.
            let location = Location { offset, payload_bytes: payload_bytes.unwrap_or(0) };
            if self.read(location).is_err() {
                return;
            }
            offset = location.end();
        }
    }

    pub(super) fn read_if_intact(&self, location: Location) -> Result<Option<Vec<u8>>, StoreError> {
        let mut payload = vec![0; location.payload_bytes as usize];
        match self.file.read_exact_at(&mut payload, location.offset + HEADER_BYTES) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        Ok((self.header_at(location.offset)? == self.header_for(location.offset, &payload)?)
            .then_some(payload))
    }

    /// If so, what is at `offset` was once synced, and is damaged rather than torn.
    fn has_record_after(&self, offset: u64, file_bytes: u64) -> Result<bool, StoreError> {
        for offset in (offset..=file_bytes - HEADER_BYTES).step_by(HEADER_BYTES as usize) {
            let room = file_bytes - offset - HEADER_BYTES;
            if let Some(payload_bytes) =
                self.payload_bytes(offset, &self.header_at(offset)?).filter(|&bytes| bytes <= room)
                && self.read_if_intact(Location { offset, payload_bytes })?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn header_at(&self, offset: u64) -> Result<RecordHeader, StoreError> {
        let mut header = [0; HEADER_BYTES as usize];
        self.file.read_exact_at(&mut header, offset)?;
        Ok(header)
    }

    fn header_for(&self, offset: u64, payload: &[u8]) -> Result<RecordHeader, StoreError> {
        let length = u32::try_from(payload.len()).map_err(StoreError::corrupt)?;
        let mut header = [0; HEADER_BYTES as usize];
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..8].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
        let checksum = self.header_checksum(offset, &header);
        header[8..].copy_from_slice(&checksum);
        Ok(header)
    }

    /// `None` unless this header was written at this offset of this file.
    fn payload_bytes(&self, offset: u64, header: &RecordHeader) -> Option<u64> {
        let length = u32::from_le_bytes(*header.first_chunk()?);
        (header[8..] == self.header_checksum(offset, header)).then_some(length.into())
    }

    fn header_checksum(&self, offset: u64, header: &RecordHeader) -> [u8; 8] {
        let hash = keccak256([&self.preamble[..], &offset.to_le_bytes(), &header[..8]].concat());
        std::array::from_fn(|at| hash[at])
    }
}

pub struct Log {
    reader: LogReader,
    end: u64,
    synced_bytes: u64,
}

impl Log {
    /// Opens a log whose first `synced_bytes` are known to have been synced. Call [`Self::next_record`] until
    /// it returns `None` before appending.
    pub fn open(path: &Path, synced_bytes: u64) -> Result<Self, StoreError> {
        let file_bytes = if path.try_exists()? { path.metadata()?.len() } else { 0 };
        if file_bytes < synced_bytes {
            return Err(lost_end(file_bytes, synced_bytes));
        }
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
        let preamble = read_or_write_preamble(&file)?;
        // A killed process may have left its last record in the page cache only, and a new file is
        // not safe until the folders that name it are.
        file.sync_all()?;
        for folder in path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(folder)?.sync_all()?;
        }
        let reader = LogReader { file: Arc::new(file), preamble, damaged_at: Arc::default() };
        Ok(Self { reader, end: PREAMBLE_BYTES as u64, synced_bytes })
    }

    pub fn synced_bytes(&self) -> u64 {
        self.synced_bytes
    }

    pub fn seek_after(&mut self, location: Location) {
        self.end = location.end();
    }

    /// Where the cursor is.
    pub fn end(&self) -> LogEnd {
        LogEnd { salt: self.reader.preamble, bytes: self.end }
    }

    pub fn reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Reads the record at the cursor. A torn last record is cut off.
    pub fn next_record(&mut self) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        let file_bytes = self.reader.file.metadata()?.len();
        if self.end + SHORTEST_RECORD_BYTES > file_bytes {
            return self.cut().map(|()| None);
        }
        let header = self.reader.header_at(self.end)?;
        if header == [0; HEADER_BYTES as usize] && !self.reader.has_record_after(self.end, file_bytes)? {
            return self.cut().map(|()| None);
        }
        let payload_bytes = self.reader.payload_bytes(self.end, &header).ok_or_else(|| damaged(self.end))?;
        let location = Location { offset: self.end, payload_bytes };
        if location.end() > file_bytes {
            return self.cut().map(|()| None);
        }
        match self.reader.read_if_intact(location)? {
            Some(payload) => {
                self.end = location.end();
                Ok(Some((location, payload)))
            }
            None if location.end() == file_bytes => self.cut().map(|()| None),
            None => Err(damaged(self.end)),
        }
    }

    /// Returns once the record is on disk. After an error the same or another record may be appended.
    pub fn append(&mut self, payload: &[u8]) -> Result<Location, StoreError> {
        // A failed sync leaves pages that look written and are not, so a retry starts from scratch.
        self.cut()?;
        let location = Location { offset: self.end, payload_bytes: payload.len() as u64 };
        let mut record = [&self.reader.header_for(self.end, payload)?, payload].concat();
        record.resize((location.end() - location.offset) as usize, 0);
        self.reader.file.write_all_at(&record, location.offset)?;
        self.reader.file.sync_data()?;
        self.end = location.end();
        Ok(location)
    }

    fn cut(&self) -> Result<(), StoreError> {
        if self.end < self.synced_bytes {
            return Err(lost_end(self.end, self.synced_bytes));
        }
        let file = &self.reader.file;
        if file.metadata()?.len() > self.end {
            file.set_len(self.end)?;
            file.sync_all()?;
        }
        Ok(())
    }
}

/// No record is written before the preamble is synced, so a file with none may have a torn one, and loses nothing.
fn read_or_write_preamble(file: &File) -> Result<Salt, StoreError> {
    let mut preamble: Salt = rand::random();
    if file.metadata()?.len() <= PREAMBLE_BYTES as u64 {
        preamble[..FORMAT.len()].copy_from_slice(FORMAT);
        file.write_all_at(&preamble, 0)?;
        return Ok(preamble);
    }
    file.read_exact_at(&mut preamble, 0)?;
    if !preamble.starts_with(FORMAT) {
        return Err(StoreError::corrupt("the block log is damaged at its start, or has another format"));
    }
    Ok(preamble)
}

fn lost_end(intact_bytes: u64, synced_bytes: u64) -> StoreError {
    StoreError::LostEnd(format!("the block log had {synced_bytes} bytes, and only {intact_bytes} are left"))
}

fn damaged(offset: u64) -> StoreError {
    StoreError::corrupt(format!("the block log is damaged at byte {offset}"))
}

#[cfg(test)]
mod tests;
