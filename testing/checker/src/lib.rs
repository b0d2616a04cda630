//! The promise checker.
//!
//! Clients, fronts and a witness of the ledger append [`Record`]s to a folder through a [`Recorder`].
//! [`check`] replays the finalized ledger in plaintext and holds all that was recorded against each
//! promise. Log decoding, handle derivation, evaluation, the access list and the checkpoint tree are
//! written here a second time, from the specification, so that a bug in the nodes cannot hide itself.

mod access;
mod certificate;
mod events;
mod history;
mod list;
mod partition;
mod program;
mod promises;
mod record;
mod reference;
mod replay;
mod sample;
mod signature;
mod storage;
mod table;
mod verdict;

pub use certificate::checkpoint_root;
pub use history::History;
pub use partition::{check_folder, check_in_parts};
pub use promises::check;
pub use record::{DirectRequest, Entry, FinalBlock, Log, Opened, Record, Released, Setup, Watched, Way};
pub use sample::Sample;
pub use storage::{HistoryError, Recorder, now_ms, read};
pub use verdict::{Checked, Gap, Verdict, Violation, Violations};
