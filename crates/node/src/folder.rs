//! Folders that are either whole or absent.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Unless `path` exists, has `create` make it under another name, and then moves it into place. An embedded
/// database can neither open nor finish a folder that it was killed while creating. Nor does it sync all that it
/// creates, so that is done here: once this returns, no power cut takes a part of the folder away.
///
/// The caller must keep other processes away meanwhile.
pub fn create_whole<E: From<io::Error>>(
    path: &Path,
    create: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    if !path.try_exists()? {
        let draft = path.with_extension("unfinished");
        if draft.try_exists()? {
            fs::remove_dir_all(&draft)?;
        }
        create(&draft)?;
        sync_tree(&draft)?;
        fs::rename(&draft, path)?;
    }
    // Also if it existed: a process that was killed may have renamed it without making that durable.
    Ok(File::open(path.join(".."))?.sync_all()?)
}

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}
