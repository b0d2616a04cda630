//! The block log's bytes, in one file or several: `blocks.log`, and then `blocks.OFFSET.log` for each later part.
//!
//! Only the last is written, or kept open. So any other can be moved, if a symbolic link takes its place.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

use super::archive::Archive;

pub struct Segments {
    first: PathBuf,
    /// Where each file begins, ascending, and the last file.
    files: RwLock<(Vec<u64>, Arc<File>)>,
    archive: Archive,
}

impl Segments {
    /// Makes `first`, if there is no file at all.
    pub fn open(first: &Path) -> io::Result<Self> {
        let starts = starts(first)?;
        let last = open_to_write(&path_of(first, starts[starts.len() - 1]))?;
        Ok(Self {
            first: first.into(),
            files: RwLock::new((starts, last.into())),
            archive: Archive::default(),
        })
    }

    /// In order.
    pub fn paths(first: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(starts(first)?.into_iter().map(|start| path_of(first, start)).collect())
    }

    /// Where the last file ends. It makes none.
    pub fn end_of(first: &Path) -> io::Result<u64> {
        let start = starts(first)?.pop().unwrap_or(0);
        let last = path_of(first, start);
        Ok(start + if last.try_exists()? { last.metadata()?.len() } else { 0 })
    }

    /// With the offset at which it begins.
    pub fn last(&self) -> (u64, Arc<File>) {
        let (starts, file) = &*self.files.read();
        (starts[starts.len() - 1], file.clone())
    }

    pub fn end(&self) -> io::Result<u64> {
        let (start, file) = self.last();
        Ok(start + file.metadata()?.len())
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (start, file) = self.last();
        if offset >= start {
            return file.read_exact_at(bytes, offset - start);
        }
        let (start, end) = {
            let starts = &self.files.read().0;
            let next = starts.partition_point(|start| *start <= offset);
            (starts[next - 1], starts[next])
        };
        let (here, rest) = bytes.split_at_mut(bytes.len().min((end - offset) as usize));
        match path_of(&self.first, start) {
            link if link.is_symlink() => self.archive.read_exact_at(&link, here, offset - start)?,
            path => File::open(path)?.read_exact_at(here, offset - start)?,
        }
        if rest.is_empty() { Ok(()) } else { self.read_exact_at(rest, end) }
    }

    /// The file that holds this byte, and the offset at which it begins.
    pub fn file_at(&self, offset: u64) -> (PathBuf, u64) {
        let starts = &self.files.read().0;
        let start = starts[starts.partition_point(|start| *start <= offset) - 1];
        (path_of(&self.first, start), start)
    }

    /// Deletes all from `end` on. Nothing may be read or written afterward.
    pub fn truncate(&self, end: u64) -> io::Result<()> {
        let (path, start) = self.file_at(end - 1);
        for &later in self.files.read().0.iter().filter(|later| **later > start) {
            fs::remove_file(path_of(&self.first, later))?;
        }
        open_to_write(&path)?.set_len(end - start)
    }

    /// `end` must be that of the last file, which must be synced. After an error, nothing more may be written to that.
    pub fn begin_another(&self, end: u64) -> io::Result<()> {
        let file = open_to_write(&path_of(&self.first, end))?;
        File::open(self.first.with_file_name("."))?.sync_all()?;
        let (starts, last) = &mut *self.files.write();
        starts.push(end);
        *last = file.into();
        Ok(())
    }
}

fn open_to_write(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)
}

fn path_of(first: &Path, start: u64) -> PathBuf {
    if start == 0 { first.into() } else { first.with_extension(format!("{start:016}.log")) }
}

fn starts(first: &Path) -> io::Result<Vec<u64>> {
    let mut starts = vec![0];
    for entry in fs::read_dir(first.with_file_name("."))? {
        let name = entry?.file_name();
        let start = name.to_str().and_then(|name| name.split('.').nth(1)?.parse().ok());
        starts.extend(start.filter(|&start| path_of(first, start).file_name() == Some(&name)));
    }
    starts.sort_unstable();
    Ok(starts)
}
