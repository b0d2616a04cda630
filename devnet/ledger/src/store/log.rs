//! An append-only file of checksummed records, each synced before the next begins.
//!
//! So only the last record can be torn by a crash. Damage anywhere else is an error, never a reason to
//! drop what follows. Nor is a record dropped that is known to have been synced (see `log_end`).
//!
//! Telling the two apart means searching a torn record for later ones, and a record holds strangers' calldata.
//! So each header is tied to its offset, and to a random salt that no client sees.

use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::keccak256;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use veilpay_node::whole_file;

use super::StoreError;
use super::archive::Archive;
use super::log_end::{LogEnd, Salt};
use super::segments::Segments;

/// Length (4), payload checksum (4), header checksum (8). Records start at multiples of this, so that a
/// header never spans two sectors: after a power cut it is whole, or all zeros.
const HEADER_BYTES: u64 = 16;
/// Even an empty payload is padded, so a shorter tail is torn whatever it holds.
const SHORTEST_RECORD_BYTES: u64 = 2 * HEADER_BYTES;
/// The file begins with its format's name and version, and then its salt.
const FORMAT: &[u8; 8] = b"vpblog\0\x01";
const PREAMBLE_BYTES: usize = size_of::<Salt>();
/// A copy of that beginning, for a start at which the first file is on a disk that is away.
const PREAMBLE_FILE: &str = "blocks.salt";

type RecordHeader = [u8; HEADER_BYTES as usize];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    offset: u64,
    payload_bytes: u64,
}

impl Location {
    pub fn offset(self) -> u64 {
        self.offset
    }

    /// Where the next record starts.
    pub fn end(self) -> u64 {
        self.offset + HEADER_BYTES + self.payload_bytes.max(1).next_multiple_of(HEADER_BYTES)
    }
}

#[derive(Clone)]
pub struct LogReader {
    file: Arc<Segments>,
    preamble: Salt,
    /// The first record that a read has failed to find, until [`Self::check`] finds it.
    damaged_at: watch::Sender<Option<u64>>,
}

impl LogReader {
    pub fn read(&self, location: Location) -> Result<Vec<u8>, StoreError> {
        let payload = self.read_if_intact(location).and_then(|it| it.ok_or_else(|| damaged(location.offset)));
        payload.inspect_err(|error| self.note(location, error))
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
        checked.inspect_err(|error| self.note(location, error))
    }

    /// Unchecked, for [`copy`].
    pub(super) fn bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    fn note(&self, location: Location, error: &StoreError) {
        if error.is_damage() {
            self.damaged_at
                .send_modify(|first| *first = Some(first.unwrap_or(u64::MAX).min(location.offset)));
        }
    }

    pub fn damage(&self) -> Option<u64> {
        *self.damaged_at.borrow()
    }

    pub fn is_damaged(&self) -> bool {
        self.damage().is_some()
    }

    pub async fn damaged_at(&self) -> u64 {
        let found = self.damaged_at.subscribe().wait_for(Option::is_some).await.ok().and_then(|first| *first);
        found.expect("the sender is borrowed, so it is alive")
    }

    pub fn end_after(&self, location: Location) -> LogEnd {
        LogEnd { salt: self.preamble, bytes: location.end() }
    }

    pub fn file_at(&self, offset: u64) -> PathBuf {
        self.file.file_at(offset).0
    }

    /// The link that stands for the file with this byte, if that has moved to another disk.
    pub fn archived_file_at(&self, offset: u64) -> Option<PathBuf> {
        Some(self.file_at(offset)).filter(|path| path.is_symlink())
    }

    /// Reads every record in these bytes, which begin with the log or with a record. Gives the first that it cannot.
    pub fn check(&self, bytes: Range<u64>, stop: &CancellationToken) -> Option<u64> {
        let mut offset = bytes.start.max(PREAMBLE_BYTES as u64);
        while offset < bytes.end && !stop.is_cancelled() {
            let location = self.location_at(offset);
            if self.read(location).is_err() {
                return Some(offset);
            }
            self.damaged_at.send_if_modified(|first| first.take_if(|first| *first == offset).is_some());
            offset = location.end();
        }
        None
    }

    /// If the header is damaged, no length matches it.
    fn location_at(&self, offset: u64) -> Location {
        let length =
            self.header_at(offset).ok().and_then(|header| payload_bytes(&self.preamble, offset, &header));
        Location { offset, payload_bytes: length.unwrap_or(0) }
    }

    /// Writes a damaged record again. It touches no other, and makes no file where one is missing.
    pub fn rewrite(&self, location: Location, payload: &[u8]) -> Result<(), StoreError> {
        if payload.len() as u64 != location.payload_bytes {
            return Err(StoreError::corrupt("the other node has stored that block in another form"));
        }
        let (path, start) = self.file.file_at(location.offset);
        let file = File::options().write(true).open(path)?;
        file.write_all_at(&self.record_of(location, payload)?, location.offset - start)?;
        Ok(file.sync_data()?)
    }

    /// Puts one record that holds nothing in the place of those from `offset` up to `next`.
    pub fn blank(&self, offset: u64, next: Location) -> Result<(), StoreError> {
        let payload_bytes = next.offset - offset - HEADER_BYTES;
        self.rewrite(Location { offset, payload_bytes }, &vec![0; payload_bytes as usize])
    }

    fn record_of(&self, location: Location, payload: &[u8]) -> Result<Vec<u8>, StoreError> {
        let mut record = [&header_for(&self.preamble, location.offset, payload)?, payload].concat();
        record.resize((location.end() - location.offset) as usize, 0);
        Ok(record)
    }

    pub(super) fn read_if_intact(&self, location: Location) -> Result<Option<Vec<u8>>, StoreError> {
        let mut payload = vec![0; location.payload_bytes as usize];
        match self.file.read_exact_at(&mut payload, location.offset + HEADER_BYTES) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        Ok((self.header_at(location.offset)? == header_for(&self.preamble, location.offset, &payload)?)
            .then_some(payload))
    }

    /// If so, what is at `offset` was once synced, and is damaged rather than torn.
    fn has_record_after(&self, offset: u64, file_bytes: u64) -> Result<bool, StoreError> {
        for offset in (offset..=file_bytes - HEADER_BYTES).step_by(HEADER_BYTES as usize) {
            let room = file_bytes - offset - HEADER_BYTES;
            if let Some(payload_bytes) =
                payload_bytes(&self.preamble, offset, &self.header_at(offset)?).filter(|&bytes| bytes <= room)
                && self.read_if_intact(Location { offset, payload_bytes })?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn header_at(&self, offset: u64) -> Result<RecordHeader, StoreError> {
        let mut header = [0; HEADER_BYTES as usize];
        match self.file.read_exact_at(&mut header, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(damaged(offset)),
            read => Ok(read.map(|()| header)?),
        }
    }
}

fn header_for(salt: &Salt, offset: u64, payload: &[u8]) -> Result<RecordHeader, StoreError> {
    let length = u32::try_from(payload.len()).map_err(StoreError::corrupt)?;
    let mut header = [0; HEADER_BYTES as usize];
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let checksum = header_checksum(salt, offset, &header);
    header[8..].copy_from_slice(&checksum);
    Ok(header)
}

/// `None` unless this header was written at this offset of the log with this salt.
fn payload_bytes(salt: &Salt, offset: u64, header: &RecordHeader) -> Option<u64> {
    let length = u32::from_le_bytes(*header.first_chunk()?);
    (header[8..] == header_checksum(salt, offset, header)).then_some(length.into())
}

fn header_checksum(salt: &Salt, offset: u64, header: &RecordHeader) -> [u8; 8] {
    let hash = keccak256([&salt[..], &offset.to_le_bytes(), &header[..8]].concat());
    std::array::from_fn(|at| hash[at])
}

pub fn new_salt() -> Salt {
    let mut salt: Salt = rand::random();
    salt[..FORMAT.len()].copy_from_slice(FORMAT);
    salt
}

/// Makes a log with this salt from the first `bytes` of another, and checks every record. Each keeps its place, so
/// the other's index fits. The caller must sync it.
pub fn copy(mut from: impl Read, bytes: u64, path: &Path, salt: Salt) -> Result<(), StoreError> {
    let mut to = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
    let (mut old_salt, mut offset, mut padded) = (salt, PREAMBLE_BYTES as u64, Vec::new());
    from.read_exact(&mut old_salt)?;
    to.write_all(&salt)?;
    while offset < bytes {
        let mut header = [0; HEADER_BYTES as usize];
        from.read_exact(&mut header)?;
        let payload_bytes = payload_bytes(&old_salt, offset, &header).ok_or_else(|| damaged(offset))?;
        let end = Location { offset, payload_bytes }.end();
        padded.resize((end - offset - HEADER_BYTES) as usize, 0);
        from.read_exact(&mut padded)?;
        let new_header = header_for(&salt, offset, &padded[..payload_bytes as usize])?;
        if new_header[..8] != header[..8] {
            return Err(damaged(offset));
        }
        to.write_all(&new_header)?;
        to.write_all(&padded)?;
        offset = end;
    }
    Ok(to.flush()?)
}

pub struct Log {
    reader: LogReader,
    end: u64,
    synced_bytes: u64,
    segment_bytes: u64,
}

impl Log {
    /// Opens a log whose first `synced_bytes` are known to have been synced. Call [`Self::next_block`] until
    /// it returns `None` before appending.
    pub fn open(path: &Path, synced_bytes: u64) -> Result<Self, StoreError> {
        let file_bytes = Segments::end_of(path)?;
        if file_bytes < synced_bytes {
            return Err(lost_end(file_bytes, synced_bytes));
        }
        let file = Segments::open(path)?;
        let preamble = read_or_write_preamble(&file)?;
        // A killed process may have left its last record in the page cache only, and a new file is
        // not safe until the folders that name it are.
        file.last().1.sync_all()?;
        for folder in path.with_file_name(".").canonicalize()?.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        let reader = LogReader { file: Arc::new(file), preamble, damaged_at: watch::Sender::default() };
        Ok(Self { reader, end: PREAMBLE_BYTES as u64, synced_bytes, segment_bytes: u64::MAX })
    }

    /// From now on, a file that has reached this size is followed by another.
    pub fn limit_segments(&mut self, bytes: u64) {
        self.segment_bytes = bytes;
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

    /// [`Self::next_record`], but for those that were [blanked](LogReader::blank).
    pub fn next_block(&mut self) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        loop {
            match self.next_record()? {
                Some((_, payload)) if payload.iter().all(|byte| *byte == 0) => {}
                next => return Ok(next),
            }
        }
    }

    /// Reads the record at the cursor. A torn last record is cut off.
    fn next_record(&mut self) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        let file_bytes = self.reader.file.end()?;
        if self.end + SHORTEST_RECORD_BYTES > file_bytes {
            return self.cut().map(|()| None);
        }
        let header = self.reader.header_at(self.end)?;
        if header == [0; HEADER_BYTES as usize] && !self.reader.has_record_after(self.end, file_bytes)? {
            return self.cut().map(|()| None);
        }
        let payload_bytes =
            payload_bytes(&self.reader.preamble, self.end, &header).ok_or_else(|| damaged(self.end))?;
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
        let record = self.reader.record_of(location, payload)?;
        if self.end - self.reader.file.last().0 >= self.segment_bytes {
            copy_preamble(&self.reader.file, self.reader.preamble)?;
            self.reader.file.begin_another(self.end)?;
        }
        let (start, file) = self.reader.file.last();
        file.write_all_at(&record, location.offset - start)?;
        file.sync_data()?;
        self.end = location.end();
        Ok(location)
    }

    /// For a copy of a log, of which only the beginning is wanted.
    pub fn drop_after(self, last: Location) -> Result<(), StoreError> {
        Ok(self.reader.file.truncate(last.end())?)
    }

    /// Drops all that follows the cursor.
    pub fn cut(&self) -> Result<(), StoreError> {
        if self.end < self.synced_bytes {
            return Err(lost_end(self.end, self.synced_bytes));
        }
        // A file is whole before the next is begun.
        let (start, file) = self.reader.file.last();
        let kept_bytes = self.end.checked_sub(start).ok_or_else(|| damaged(self.end))?;
        if file.metadata()?.len() > kept_bytes {
            file.set_len(kept_bytes)?;
            file.sync_all()?;
        }
        Ok(())
    }
}

/// No record is written before the preamble is synced, so a file with none may have a torn one, and loses nothing.
fn read_or_write_preamble(file: &Segments) -> Result<Salt, StoreError> {
    let mut preamble = new_salt();
    if file.end()? <= PREAMBLE_BYTES as u64 {
        file.last().1.write_all_at(&preamble, 0)?;
        return Ok(preamble);
    }
    let first = file.file_at(0).0;
    match file.read_exact_at(&mut preamble, 0) {
        Err(error) if first.is_symlink() => {
            let copy = fs::read(first.with_file_name(PREAMBLE_FILE)).ok().and_then(|it| it.try_into().ok());
            let advice =
                format!("cannot read {}; see that the disk to which it leads works", first.display());
            preamble = copy.ok_or_else(|| std::io::Error::new(error.kind(), advice))?;
        }
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            return Err(damaged(0));
        }
        read => read?,
    }
    if !preamble.starts_with(FORMAT) {
        return Err(StoreError::corrupt("the block log is damaged at its start, or has another format"));
    }
    if file.last().0 > 0 {
        copy_preamble(file, preamble)?;
    }
    Ok(preamble)
}

fn copy_preamble(file: &Segments, preamble: Salt) -> std::io::Result<()> {
    let path = file.file_at(0).0.with_file_name(PREAMBLE_FILE);
    if fs::read(&path).is_ok_and(|copy| copy == preamble) {
        return Ok(());
    }
    whole_file::replace(&path, whole_file::PUBLIC, &preamble)
}

/// Changes nothing, and so needs no lock on the folder.
pub(super) fn first_record(path: &Path) -> Option<Vec<u8>> {
    let (archive, offset) = (Archive::default(), PREAMBLE_BYTES as u64);
    let (mut salt, mut header) = (Salt::default(), RecordHeader::default());
    archive
        .read_exact_at(path, &mut salt, 0)
        .and_then(|()| archive.read_exact_at(path, &mut header, offset))
        .ok()?;
    let mut payload = vec![0; payload_bytes(&salt, offset, &header)? as usize];
    archive.read_exact_at(path, &mut payload, offset + HEADER_BYTES).ok()?;
    (header_for(&salt, offset, &payload).ok()? == header).then_some(payload)
}

fn lost_end(intact_bytes: u64, synced_bytes: u64) -> StoreError {
    StoreError::LostEnd(format!("the block log had {synced_bytes} bytes, and only {intact_bytes} are left"))
}

fn damaged(offset: u64) -> StoreError {
    StoreError::corrupt(format!("the block log is damaged at byte {offset}"))
}

#[cfg(test)]
mod tests;
