//! Folders that are either whole or absent.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Unless `path` exists, has `create` make it under another name, and then moves it into place. An embedded
/// database can neither open nor finish a folder that it was killed while creating. Nor does it sync all that it
/// creates, so that is done here: once this returns, no power cut takes a part of the folder away.
///
/// The caller must keep other processes away meanwhile, or lock the draft.
pub fn create_whole<E: From<io::Error>>(
    path: &Path,
    create: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    if !path.try_exists()? {
        let draft = draft_of(path);
        discard_draft(path)?;
        create(&draft)?;
        sync_tree(&draft)?;
        fs::rename(&draft, path)?;
    }
    // Also if it existed: a process that was killed may have renamed it without making that durable.
    Ok(File::open(path.join(".."))?.sync_all()?)
}

/// Deletes what an interrupted [`create_whole`] of `path` has left.
pub fn discard_draft(path: &Path) -> io::Result<()> {
    let draft = draft_of(path);
    if draft.try_exists()? {
        File::open(&draft)?
            .try_lock()
            .map_err(|_| io::Error::other("another process is making that folder"))?;
        fs::remove_dir_all(&draft)?;
    }
    Ok(())
}

/// Whatever has this name gets deleted. So it is one that no person gives, and that no two folders share.
fn draft_of(path: &Path) -> PathBuf {
    path.with_file_name(format!(".veilpay.{}.unfinished", path.file_name().unwrap_or_default().display()))
}

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}
