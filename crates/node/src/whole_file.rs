//! Small files that no crash, power cut or full disk leaves in part: a draft is written, synced and renamed.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use tempfile::{Builder, NamedTempFile, PersistError};

/// The modes of a file that holds a secret, and of one that does not. The umask still applies.
pub const SECRET: u32 = 0o600;
/// The mode of a file that holds no secret, before the umask.
pub const PUBLIC: u32 = 0o666;

/// Fails if `path` exists, even if another process has only just made it.
pub fn create(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    write(path, mode, bytes, |draft| draft.persist_noclobber(path))
}

/// Writes a file in place of any other, so that a crash leaves the old one or the new one.
pub fn replace(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    write(path, mode, bytes, |draft| draft.persist(path))
}

fn write(
    path: &Path,
    mode: u32,
    bytes: &[u8],
    rename: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut draft =
        Builder::new().prefix(".draft").permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    rename(draft)?;
    File::open(folder)?.sync_all()
}
