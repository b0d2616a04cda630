//! How far a lone node's log was synced. The log alone cannot tell a record that a crash tore, which nobody was
//! promised, from records that the disk lost afterward.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A log's whole preamble, which no two share.
pub type Salt = [u8; 32];

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LogEnd {
    /// Says which log it is.
    pub salt: Salt,
    pub bytes: u64,
}

impl LogEnd {
    fn encode(self) -> Vec<u8> {
        let mut bytes = [&self.salt[..], &self.bytes.to_le_bytes()].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    fn decode(stored: &[u8]) -> Option<Self> {
        let (salt, rest) = stored.split_first_chunk()?;
        Some(Self { salt: *salt, bytes: u64::from_le_bytes(*rest.first_chunk()?) })
            .filter(|end| end.encode() == stored)
    }
}

pub struct LogEndFile {
    path: PathBuf,
    /// Kept open, so that a node which has run out of descriptors still seals.
    file: Option<File>,
    stored: Option<LogEnd>,
}

impl LogEndFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self::at(folder.join("blocks.end"))
    }

    /// Says where the last final block of a backup ends.
    pub fn of_backup(folder: &Path) -> Self {
        Self::at(folder.join("blocks.final"))
    }

    fn at(path: PathBuf) -> Self {
        Self { path, file: None, stored: None }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.path.try_exists()
    }

    /// Whether no end has been read or written.
    pub fn is_unknown(&self) -> bool {
        self.stored.is_none()
    }

    /// `None` if it is missing or damaged.
    pub fn read(&mut self) -> io::Result<Option<LogEnd>> {
        self.stored = if self.exists()? { LogEnd::decode(&fs::read(&self.path)?) } else { None };
        Ok(self.stored)
    }

    /// Returns once it is on disk. It lies within one sector, so a power cut leaves the old value or the new.
    pub fn write(&mut self, end: LogEnd) -> io::Result<()> {
        if self.stored == Some(end) {
            return Ok(());
        }
        if let Some(file) = &self.file {
            file.write_all_at(&end.encode(), 0)?;
            file.sync_data()?;
        } else {
            let draft = self.path.with_added_extension("unfinished");
            let file = File::create(&draft)?;
            file.write_all_at(&end.encode(), 0)?;
            file.sync_all()?;
            fs::rename(draft, &self.path)?;
            File::open(self.path.with_file_name("."))?.sync_all()?;
            self.file = Some(file);
        }
        self.stored = Some(end);
        Ok(())
    }
}
