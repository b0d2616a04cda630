//! What is on disk: the block log, which is the truth, and an index that can be rebuilt from it.

mod archive;
mod index;
mod keeper;
mod known_slots;
mod log;
mod log_copy;
mod log_end;
mod ranges;
mod recovery;
mod segments;
pub mod snapshot;

use std::error::Error;
use std::path::Path;
use std::{fs, io};

use rustix::io::Errno;
use veilpay_node::BadConfig;

pub use index::{Index, IndexSnapshot};
pub use keeper::{MustReopen, check_index, keep_indexed, keep_written, wait_for_room};
pub use log::{Location, LogReader};
pub use log_copy::LogCopy;
pub use log_end::{LogEnd, LogEndFile};
pub use recovery::{first_block_in, recover};
pub use segments::Segments;

pub const LOG_FILE: &str = "blocks.log";
const INDEX_FOLDER: &str = "index";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("disk: {0}")]
    Io(#[from] io::Error),
    #[error("index: {0}")]
    Index(#[from] fjall::Error),
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    #[error("the rows of the index are not those that were written")]
    IndexDamaged,
    #[error("{0}")]
    LostEnd(String),
    #[error("the node is stopping")]
    Stopped,
}

impl StoreError {
    pub fn corrupt(reason: impl ToString) -> Self {
        Self::Corrupt(reason.to_string())
    }

    /// Whether the fault is in the files that were read, and not in what the machine allows at the moment.
    fn is_damage(&self) -> bool {
        let is_refusal = is_out_of_room(self)
            || is_caused_by(
                self,
                &[Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::ACCESS, Errno::ROFS],
            );
        !is_refusal && !matches!(self, Self::Index(fjall::Error::Locked) | Self::LostEnd(_) | Self::Stopped)
    }
}

impl revm::database_interface::DBErrorMarker for StoreError {}

pub fn make_folder(folder: &Path) -> anyhow::Result<()> {
    use io::ErrorKind::{AlreadyExists, NotADirectory, PermissionDenied};
    fs::create_dir_all(folder).map_err(|error| match error.kind() {
        AlreadyExists | NotADirectory | PermissionDenied => anyhow::Error::from(error).context(BadConfig),
        _ => error.into(),
    })
}

/// The next start then rebuilds the index.
pub fn is_index_damaged(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| matches!(cause.downcast_ref(), Some(StoreError::IndexDamaged)))
}

/// By kind, since a library that adds a path to an error hides its number.
pub fn is_out_of_room(error: &(dyn Error + 'static)) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    io_causes(error).any(|cause| matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge))
}

fn is_caused_by(error: &(dyn Error + 'static), codes: &[Errno]) -> bool {
    io_causes(error).filter_map(Errno::from_io_error).any(|code| codes.contains(&code))
}

fn io_causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a io::Error> {
    std::iter::successors(Some(error), |error| (*error).source()).filter_map(|cause| cause.downcast_ref())
}

pub fn how_to_mend_the_log(is_alone: bool) -> &'static str {
    if is_alone {
        "copy that part of the log back from a backup of this folder's own files, where it is at the same place. \
         One that `ledger backup` made has other bytes: bring it up to date if this node runs, and restore it"
    } else {
        "start this replica, mirror or backup on an empty folder, and keep this one until it has copied the chain"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_no_damage_even_if_a_library_has_reworded_the_error() {
        let error = StoreError::Index(io::Error::new(io::ErrorKind::StorageFull, "at some path").into());
        assert!(is_out_of_room(&error) && !error.is_damage());
    }
}
