//! An append-only file of checksummed records, each synced before the next begins.
//!
//! So only the last record can be torn by a crash. Damage anywhere else is an error, never a reason to
//! drop what follows.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::StoreError;

/// Length (8), payload checksum (4), header checksum (4). Records start at multiples of this, so that a
/// header never spans two sectors: after a power cut it is whole, or all zeros.
const HEADER_BYTES: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    offset: u64,
    payload_bytes: u64,
}

impl Location {
    /// Where the next record starts.
    pub fn end(self) -> u64 {
        self.offset + HEADER_BYTES + self.payload_bytes.next_multiple_of(HEADER_BYTES)
    }
}

#[derive(Clone)]
pub struct LogReader(Arc<File>);

impl LogReader {
    pub fn read(&self, location: Location) -> Result<Vec<u8>, StoreError> {
        self.read_if_intact(location)?.ok_or_else(|| damaged(location.offset))
    }

    fn read_if_intact(&self, location: Location) -> Result<Option<Vec<u8>>, StoreError> {
        let mut payload = vec![0; location.payload_bytes as usize];
        self.0.read_exact_at(&mut payload, location.offset + HEADER_BYTES)?;
        Ok((self.header_at(location.offset)? == header_for(&payload)).then_some(payload))
    }

    /// If so, what is at `offset` was once synced, and is damaged rather than torn.
    fn has_record_after(&self, offset: u64, file_bytes: u64) -> Result<bool, StoreError> {
        for offset in (offset..=file_bytes - HEADER_BYTES).step_by(HEADER_BYTES as usize) {
            let room = file_bytes - offset - HEADER_BYTES;
            if let Some(payload_bytes) =
                payload_bytes(&self.header_at(offset)?).filter(|&bytes| bytes <= room)
                && self.read_if_intact(Location { offset, payload_bytes })?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn header_at(&self, offset: u64) -> Result<[u8; HEADER_BYTES as usize], StoreError> {
        let mut header = [0; HEADER_BYTES as usize];
        self.0.read_exact_at(&mut header, offset)?;
        Ok(header)
    }
}

pub struct Log {
    reader: LogReader,
    end: u64,
}

impl Log {
    /// Opens the log with its cursor at `start`. Call [`Self::next_record`] until it returns `None`
    /// before appending.
    pub fn open(path: &Path, start: u64) -> Result<Self, StoreError> {
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
        if file.metadata()?.len() < start {
            return Err(StoreError::corrupt("the block log is shorter than its index says"));
        }
        // A killed process may have left its last record in the page cache only, and a new file is
        // not safe until the folders that name it are.
        file.sync_all()?;
        for folder in path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(Self { reader: LogReader(Arc::new(file)), end: start })
    }

    pub fn reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Reads the record at the cursor. A torn last record is cut off.
    pub fn next_record(&mut self) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        let file_bytes = self.reader.0.metadata()?.len();
        if self.end + HEADER_BYTES > file_bytes {
            return self.cut().map(|()| None);
        }
        let header = self.reader.header_at(self.end)?;
        if header == [0; HEADER_BYTES as usize] && !self.reader.has_record_after(self.end, file_bytes)? {
            return self.cut().map(|()| None);
        }
        let payload_bytes = payload_bytes(&header).ok_or_else(|| damaged(self.end))?;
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
        let mut record = [&header_for(payload), payload].concat();
        record.resize((location.end() - location.offset) as usize, 0);
        self.reader.0.write_all_at(&record, location.offset)?;
        self.reader.0.sync_data()?;
        self.end = location.end();
        Ok(location)
    }

    fn cut(&self) -> Result<(), StoreError> {
        let file = &self.reader.0;
        if file.metadata()?.len() > self.end {
            file.set_len(self.end)?;
            file.sync_all()?;
        }
        Ok(())
    }
}

fn header_for(payload: &[u8]) -> [u8; HEADER_BYTES as usize] {
    let mut header = [0; HEADER_BYTES as usize];
    header[..8].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    header[8..12].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let checksum = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&checksum.to_le_bytes());
    header
}

fn payload_bytes(header: &[u8; HEADER_BYTES as usize]) -> Option<u64> {
    let intact = header[12..] == crc32fast::hash(&header[..12]).to_le_bytes();
    header.first_chunk().copied().map(u64::from_le_bytes).filter(|_| intact)
}

fn damaged(offset: u64) -> StoreError {
    StoreError::corrupt(format!("the block log is damaged at byte {offset}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(path: &Path) -> Result<(Log, Vec<Vec<u8>>), StoreError> {
        let mut log = Log::open(path, 0)?;
        let mut records = Vec::new();
        while let Some((_, payload)) = log.next_record()? {
            records.push(payload);
        }
        Ok((log, records))
    }

    /// The bytes of a log with two records, and where the second starts.
    fn two_records(path: &Path) -> (Vec<u8>, usize) {
        let (mut log, _) = read_all(path).unwrap();
        let first = log.append(&[1; 32]).unwrap();
        log.append(&[2; 48]).unwrap();
        (std::fs::read(path).unwrap(), first.end() as usize)
    }

    #[test]
    fn a_last_record_cut_at_any_byte_is_dropped_and_the_log_goes_on() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (bytes, second) = two_records(&path);
        for length in second..bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            read_all(&path).unwrap().0.append(&[3; 5]).unwrap();
            assert_eq!(read_all(&path).unwrap().1, [vec![1; 32], vec![3; 5]]);
        }
    }

    #[test]
    fn a_last_record_with_any_sector_unwritten_is_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (bytes, second) = two_records(&path);
        for hole in (second..bytes.len()).step_by(16) {
            let mut torn = bytes.clone();
            torn[hole..hole + 16].fill(0);
            std::fs::write(&path, torn).unwrap();
            assert_eq!(read_all(&path).unwrap().1, [vec![1; 32]]);
        }
    }

    #[test]
    fn zeros_before_the_last_record_are_an_error_and_nothing_is_cut() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (bytes, second) = two_records(&path);
        for end in (16..=second).step_by(16) {
            let mut zeroed = bytes.clone();
            zeroed[..end].fill(0);
            std::fs::write(&path, &zeroed).unwrap();
            assert!(matches!(read_all(&path), Err(StoreError::Corrupt(_))));
            assert_eq!(std::fs::read(&path).unwrap(), zeroed);
        }
    }

    #[test]
    fn damage_before_the_last_record_is_an_error_and_nothing_is_cut() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (bytes, second) = two_records(&path);
        for at in 0..second {
            let mut flipped = bytes.clone();
            flipped[at] ^= 0x40;
            std::fs::write(&path, &flipped).unwrap();
            assert!(matches!(read_all(&path), Err(StoreError::Corrupt(_))));
            assert_eq!(std::fs::read(&path).unwrap(), flipped);
        }
    }
}
