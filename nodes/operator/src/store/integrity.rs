//! Whether the store's tables still hold what was written to them.
//!
//! `fjall` does not say. It cuts a damaged journal short, or starts a keyspace anew, without an error, and keeps what
//! was written later. So every commit also saves a [`Checksum`] of all entries, and every start compares that with
//! what can be read. Tables that fail are condemned, and the next start begins with empty ones.

use std::io::ErrorKind::{FileTooLarge, PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
use std::{
    error::Error,
    fmt::Display,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustix::io::Errno;
use tokio::sync::watch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

/// Files beside the store's folder, by which one process tells the next what it found.
const DAMAGED: &str = "damaged";
const SUSPECT: &str = "suspect";

/// The sum of the hashes of a set of entries, so that it follows each change without reading the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum(pub u128);

impl Checksum {
    /// `None` stands for no entry.
    pub fn replace(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        let hash = |value: Option<&[u8]>| value.map_or(0, |value| xxh3_128_with_seed(value, xxh3_64(key)));
        self.0 = self.0.wrapping_sub(hash(old)).wrapping_add(hash(new));
    }
}

/// Damage that is found is never forgotten, so these only rise.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    Unchecked,
    Whole,
    Damaged,
}

/// What is known of the store in one folder.
#[derive(Clone)]
pub struct Integrity {
    folder: Arc<Path>,
    finding: watch::Sender<Finding>,
    /// The disk failed a read of the last process.
    is_second_look: bool,
}

impl Integrity {
    pub fn new(folder: &Path) -> Self {
        let is_second_look = folder.with_extension(SUSPECT).exists();
        Self { folder: folder.into(), finding: watch::Sender::new(Finding::Unchecked), is_second_look }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn is_whole(&self) -> bool {
        *self.finding.borrow() == Finding::Whole
    }

    pub fn is_damaged(&self) -> bool {
        *self.finding.borrow() == Finding::Damaged
    }

    pub async fn damaged(&self) {
        _ = self.finding.subscribe().wait_for(|&finding| finding == Finding::Damaged).await;
    }

    pub fn pass(&self) {
        if self.is_second_look {
            _ = fs::remove_file(self.mark(SUSPECT));
        }
        self.finding.send_modify(|finding| *finding = Finding::Whole.max(*finding));
    }

    pub fn condemn(&self, reason: impl Display) -> io::Error {
        self.give_up(DAMAGED, reason, "It will be rebuilt")
    }

    fn give_up(&self, mark: &str, reason: impl Display, outlook: &str) -> io::Error {
        let error = io::Error::other(format!("the store is {mark}: {reason}"));
        // Failing this, the next start finds the damage anew.
        _ = File::create(self.mark(mark));
        if self.finding.send_replace(Finding::Damaged) != Finding::Damaged {
            tracing::error!(folder = %self.folder.display(), "{error}. {outlook}; check the disk");
        }
        error
    }

    /// Condemns the store for an error in reading it, unless that is the machine's, such as too many open files.
    /// The disk's own error may pass, so the first only has the next start check the store.
    pub fn judge(&self, error: fjall::Error) -> io::Error {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
        // A library that adds a path to an error keeps only its kind.
        let errno =
            causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).find_map(|it| match it.kind() {
                StorageFull | QuotaExceeded | FileTooLarge => Some(Errno::NOSPC),
                ReadOnlyFilesystem | PermissionDenied => Some(Errno::ACCESS),
                _ => Errno::from_io_error(it),
            });
        // `fjall` answers the loss of some files by creating others that exist. A damaged offset makes an invalid
        // argument, and a file system that keeps checksums reports a bad message.
        let is_of_files =
            |errno| [Errno::NOENT, Errno::EXIST, Errno::IO, Errno::INVAL, Errno::BADMSG].contains(&errno);
        if errno == Some(Errno::IO) && !self.is_second_look {
            self.give_up(SUSPECT, error, "It will be checked again")
        } else if errno.is_none_or(is_of_files)
            && !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned)
        {
            self.condemn(error)
        } else {
            io::Error::other(error)
        }
    }

    /// Each keyspace lists its files in `vN`, and `current` holds N and that list's hash. `fjall` never compares them,
    /// and aborts on a damaged count without a panic. What cannot be read here is left for it to report.
    pub fn check_lists_of_files(&self) -> io::Result<()> {
        let is_intact = |keyspace: &Path| {
            let current = fs::read(keyspace.join("current")).ok()?;
            let (number, rest) = current.split_first_chunk()?;
            let list = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number)))).ok()?;
            Some(rest.starts_with(&xxh3_128(&list).to_le_bytes()))
        };
        let mut keyspaces = fs::read_dir(self.folder.join("keyspaces")).into_iter().flatten().flatten();
        if keyspaces.any(|keyspace| is_intact(&keyspace.path()) == Some(false)) {
            return Err(self.condemn("a list of its files does not match its hash"));
        }
        Ok(())
    }

    /// `fjall` panics on some damaged files, and a release build cannot catch that. It would panic at every start.
    pub fn condemn_on_panic(&self, then: impl Fn() + Send + Sync + 'static) {
        let (integrity, report) = (self.clone(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            if panic
                .location()
                .is_some_and(|at| ["fjall", "lsm-tree"].iter().any(|it| at.file().contains(it)))
            {
                integrity.condemn(panic);
                then();
            }
            report(panic);
        }));
    }

    /// Whether the next start will discard the store.
    pub fn is_marked(&self) -> bool {
        self.mark(DAMAGED).exists()
    }

    /// Whether the next start will get further than this one, by discarding the store or by a second look.
    pub fn is_worth_restarting(&self) -> bool {
        self.is_marked() || !self.is_second_look && self.mark(SUSPECT).exists()
    }

    /// Deletes the store if an earlier process condemned it, and says whether it did.
    pub fn discard_if_marked(&self) -> io::Result<bool> {
        if !self.is_marked() {
            return Ok(false);
        }
        tracing::warn!(
            "discarding the damaged store's tables; the ledger will be read again for what is missing"
        );
        if self.folder.try_exists()? {
            fs::remove_dir_all(&self.folder)?;
        }
        fs::remove_file(self.mark(DAMAGED))?;
        Ok(true)
    }

    fn mark(&self, name: &str) -> PathBuf {
        self.folder.with_extension(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_condemns_no_store_even_if_a_library_has_reworded_the_error() {
        let folder = tempfile::tempdir().unwrap();
        let integrity = Integrity::new(&folder.path().join("store"));
        integrity.judge(io::Error::new(StorageFull, "at some path").into());
        assert!(!integrity.is_marked());
    }
}
