//! Folders that are either whole or absent, and that hold nothing of anybody else's.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};

use crate::BadConfig;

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

/// Fails unless `folder` is absent, or has only names that `is_own`. A node that deletes a folder when it is damaged
/// must ask this first, since somebody else's folder of the same name looks just like a damaged one.
pub fn check_is_own(folder: &Path, is_own: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    let refuse = |path: &Path| {
        anyhow!(
            "{} is not this node's, and lies where its data goes; move it, or name another folder",
            path.display()
        )
        .context(BadConfig)
    };
    if folder.try_exists()? {
        ensure!(folder.is_dir(), refuse(folder));
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            // Drafts are hidden files, and so is what file managers and network disks leave everywhere.
            let is_litter = (name.starts_with('.') && !path.is_dir()) || name == "lost+found";
            ensure!(is_litter || is_own(&name), refuse(&path));
        }
    }
    Ok(())
}

/// Whether the embedded database gives this name to something in its folder.
pub fn is_of_a_database(name: &str) -> bool {
    ["keyspaces", "lock", "version"].contains(&name)
        || name.strip_suffix(".jnl").is_some_and(|number| number.parse::<u64>().is_ok())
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
