//! Folders that are either whole or absent.

use std::{fs, io, path::Path};

/// Unless `path` exists, has `create` make it under another name, and then moves it into place. An embedded
/// database can neither open nor finish a folder that it was killed while creating.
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
        fs::rename(&draft, path)?;
    }
    Ok(())
}
