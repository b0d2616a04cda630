//! The files that hold packs, one after another.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    num::NonZeroUsize,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use lru::LruCache;
use parking_lot::Mutex;

use super::{
    catalog::Pack,
    record::{numbered_files, open_to_write, remove_if_there, sync_folder},
};

/// A segment takes no further pack once it has this many.
pub const SEGMENT_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 1 << 30 };
const OPEN_SEGMENTS: NonZeroUsize = NonZeroUsize::new(256).unwrap();

pub struct Segments {
    folder: PathBuf,
    open: Mutex<LruCache<u32, Arc<File>>>,
    unsynced: Mutex<BTreeMap<u32, Arc<File>>>,
}

impl Segments {
    /// Segments beyond that of the `last` pack are deleted.
    pub fn open(folder: &Path, last: Option<Pack>) -> io::Result<Self> {
        for ([number], path) in numbered_files(folder)? {
            if last.is_none_or(|last| number > last.segment.into()) {
                fs::remove_file(path)?;
            }
        }
        Ok(Self {
            folder: folder.into(),
            open: LruCache::new(OPEN_SEGMENTS).into(),
            unsynced: Mutex::default(),
        })
    }

    pub fn write(&self, pack: &Pack, bytes: &[u8]) -> io::Result<()> {
        let file = self.file(pack.segment)?;
        file.write_all_at(bytes, pack.offset)?;
        self.unsynced.lock().insert(pack.segment, file);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut *self.unsynced.lock());
        unsynced.values().try_for_each(|file| file.sync_data())
    }

    /// A segment that is lost comes back empty, and its packs are then found to be damaged.
    pub fn file(&self, segment: u32) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.lock().get(&segment) {
            return Ok(file.clone());
        }
        let file = Arc::new(open_to_write(&self.path(segment))?);
        if file.metadata()?.len() == 0 {
            sync_folder(&self.folder)?;
        }
        self.open.lock().put(segment, file.clone());
        Ok(file)
    }

    pub fn bytes(&self, segment: u32) -> u64 {
        self.path(segment).metadata().map_or(0, |it| it.len())
    }

    pub fn remove(&self, segment: u32) -> io::Result<()> {
        remove_if_there(&self.path(segment))?;
        self.open.lock().pop(&segment);
        Ok(())
    }

    fn path(&self, segment: u32) -> PathBuf {
        self.folder.join(segment.to_string())
    }
}
