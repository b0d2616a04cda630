//! Old copies of data folders.

use std::path::Path;
use std::{fs, io};

/// Makes `to` a copy of `from`, whatever it held before.
pub async fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (from.to_owned(), to.to_owned());
    let replace = move || {
        if to.exists() {
            fs::remove_dir_all(&to)?;
        }
        copy(&from, &to)
    };
    tokio::task::spawn_blocking(replace).await?
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
