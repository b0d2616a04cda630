//! What is on disk: the block log, which is the truth, and an index that can be rebuilt from it.

mod index;
mod keeper;
mod known_slots;
mod log;
mod log_end;
mod ranges;
mod recovery;
mod segments;
pub mod snapshot;

use std::error::Error;
use std::io;

use rustix::io::Errno;

pub use index::{Index, IndexSnapshot};
pub use keeper::{MustReopen, check_index, keep_indexed, keep_written, report_damage, wait_for_room};
pub use log::{Location, LogReader};
pub use log_end::LogEndFile;
pub use recovery::{LOST_FILE, last_block_in, recover};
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

/// The next start then rebuilds the index.
pub fn is_index_damaged(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| matches!(cause.downcast_ref(), Some(StoreError::IndexDamaged)))
}

pub fn is_out_of_room(error: &(dyn Error + 'static)) -> bool {
    is_caused_by(error, &[Errno::NOSPC, Errno::DQUOT, Errno::FBIG])
}

fn is_caused_by(error: &(dyn Error + 'static), codes: &[Errno]) -> bool {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    causes.filter_map(|cause| Errno::from_io_error(cause.downcast_ref()?)).any(|code| codes.contains(&code))
}

fn how_to_mend_the_log(is_alone: bool) -> &'static str {
    if is_alone {
        "copy that part of the log back from a backup of this folder's own files, where it is at the same place. \
         One that `ledger backup` made has other bytes: bring it up to date if this node runs, and restore it"
    } else {
        "start this replica on an empty folder, and keep this one until it has copied the chain"
    }
}
