//! One ciphertext as it is written, and what all files of values have in common.

use std::{
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::{Buf, BufMut, Bytes};
use veilpay_protocol::{B256, Handle};
use xxhash_rust::xxh3::xxh3_64;

pub const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<B = Bytes> {
    pub handle: Handle,
    /// An input whose proof failed.
    pub rejected: bool,
    pub ciphertext: B,
}

impl<B: Deref<Target = [u8]>> Record<B> {
    pub fn write(&self, out: &mut Vec<u8>) {
        let length = u16::try_from(2 * self.ciphertext.len()).expect("a ciphertext has at most 512 bytes");
        out.put_slice(self.handle.0.as_slice());
        out.put_u16_le(length | u16::from(self.rejected));
        out.put_slice(&self.ciphertext);
    }
}

impl Record {
    /// Takes one from the front of `bytes`.
    pub fn take(bytes: &mut Bytes) -> Option<Self> {
        let mut handle = Handle(B256::ZERO);
        bytes.try_copy_to_slice(handle.0.as_mut_slice()).ok()?;
        let word = usize::from(bytes.try_get_u16_le().ok()?);
        (word / 2 <= bytes.len()).then(|| Self {
            handle,
            rejected: word % 2 == 1,
            ciphertext: bytes.split_to(word / 2),
        })
    }
}

/// Appends the checksum of `out[start..]`. The `salt` says where those bytes belong, so that they pass nowhere else.
pub fn append_checksum(out: &mut Vec<u8>, start: usize, salt: u64) {
    out.put_u64_le(xxh3_64(&out[start..]) ^ salt);
}

pub fn has_checksum(bytes: &[u8], salt: u64) -> bool {
    bytes.split_last_chunk().is_some_and(|(body, sum)| xxh3_64(body) ^ salt == u64::from_le_bytes(*sum))
}

pub fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

/// Whether writing the same bytes again could cure this error of a read. It cures no shortage or lack of permission.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    use rustix::io::Errno;
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// What was to be read is in the bucket, and not at hand.
pub fn away() -> io::Error {
    io::ErrorKind::WouldBlock.into()
}

pub fn is_away(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock && error.raw_os_error().is_none()
}

pub fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "the store is closed")
}

pub fn remove_if_there(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub fn read_at(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes.into())
}

pub fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The files of a folder, which is made if it is missing, in the order of the numbers that their names consist of.
/// Any other file is a draft that a crash left, and is deleted.
pub fn numbered_files<const N: usize>(folder: &Path) -> io::Result<Vec<([u64; N], PathBuf)>> {
    fs::create_dir_all(folder)?;
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let numbers: Option<Vec<u64>> =
            entry.file_name().to_string_lossy().split('-').map(|it| it.parse().ok()).collect();
        match numbers.and_then(|numbers| numbers.try_into().ok()) {
            Some(numbers) => files.push((numbers, entry.path())),
            None => _ = fs::remove_file(entry.path()),
        }
    }
    files.sort();
    Ok(files)
}
