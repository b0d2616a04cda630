//! What is on disk: the block log, which is the truth, and an index that can be rebuilt from it.

mod index;
mod keeper;
mod known_slots;
mod log;

pub use index::{Index, IndexSnapshot};
pub use keeper::{keep_indexed, keep_written, recover};
pub use log::{Location, LogReader};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("disk: {0}")]
    Io(#[from] std::io::Error),
    #[error("index: {0}")]
    Index(#[from] fjall::Error),
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
}

impl StoreError {
    pub fn corrupt(reason: impl ToString) -> Self {
        Self::Corrupt(reason.to_string())
    }
}

impl revm::database_interface::DBErrorMarker for StoreError {}
