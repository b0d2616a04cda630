//! Which of two chains that have parted is the true one.
//!
//! An old copy can run past the true chain's height. But where they part, its block is the later. So a node notes one
//! of the first blocks after each of its starts, and whatever speaks for its chain names those too.

use std::fs;
use std::path::{Path, PathBuf};

use alloy_sol_types::{SolValue, sol};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use veilpay_node::whole_file;

use crate::parts::Parts;
use crate::store::StoreError;
use crate::view::View;

const STARTS_FILE: &str = "blocks.starts";
const STARTS_KEPT: usize = 16;
/// The time of a start whose clock was behind its chain. Its blocks' timestamps stood still, and would pass for early.
const UNKNOWN_TIME: u64 = u64::MAX;

sol! {
    /// A final block.
    struct Landmark {
        uint64 number;
        bytes32 hash;
        uint64 timestamp;
    }
}

impl Landmark {
    pub fn at(view: &View, number: u64) -> Result<Option<Self>, StoreError> {
        Ok(view.block(number)?.map(|block| Self {
            number,
            hash: block.hash,
            timestamp: block.header.timestamp,
        }))
    }
}

/// What a chain is to the one in a view.
#[derive(PartialEq)]
pub enum Kinship {
    Same,
    /// It has blocks that the view lacks, or has replaced since.
    Original,
    Copy,
}

/// `landmarks` are of one chain, in ascending order. `own_starts` are the view's.
pub fn kinship(view: &View, own_starts: &[Landmark], landmarks: &[Landmark]) -> Result<Kinship, StoreError> {
    for &Landmark { number, hash, timestamp } in landmarks {
        if view.hash_of(number)? != Some(hash) {
            let start = own_starts.iter().rfind(|start| start.number <= number + view.rules().depth);
            let is_later = start.is_none_or(|start| start.timestamp != UNKNOWN_TIME)
                && Landmark::at(view, number)?.is_some_and(|own| own.timestamp < timestamp);
            return Ok(if is_later { Kinship::Copy } else { Kinship::Original });
        }
    }
    Ok(Kinship::Same)
}

pub struct Lineage {
    file: PathBuf,
    /// `None` until this start has its own.
    starts: Mutex<Option<Vec<Landmark>>>,
}

impl Lineage {
    pub fn in_folder(folder: &Path) -> Self {
        Self { file: folder.join(STARTS_FILE), starts: Mutex::default() }
    }

    pub fn starts(&self) -> Option<Vec<Landmark>> {
        self.starts.lock().clone()
    }

    pub async fn note_this_start(&self, node: &Parts) -> anyhow::Result<()> {
        node.ready.subscribe().wait_for(|is_ready| *is_ready).await?;
        let (first, file) = (node.chain.view().head().number() + 1, self.file.clone());
        // A block bears the time at which it was due, rounded down.
        let is_behind = node.inbox.now().as_secs() + 1 < node.chain.view().head().header.timestamp;
        let view = node.chain.when(|view| view.finalized() >= first).await;
        let note = move || {
            let mut starts =
                Vec::<Landmark>::abi_decode(&fs::read(&file).unwrap_or_default()).unwrap_or_default();
            starts.retain(|start| view.hash_of(start.number).is_ok_and(|hash| hash == Some(start.hash)));
            let own = Landmark::at(&view, first).ok().flatten();
            starts.extend(
                own.map(|it| if is_behind { Landmark { timestamp: UNKNOWN_TIME, ..it } } else { it }),
            );
            starts.drain(..starts.len().saturating_sub(STARTS_KEPT));
            // The block log reports a disk that fails.
            _ = whole_file::replace(&file, whole_file::PUBLIC, &starts.abi_encode());
            starts
        };
        let starts = spawn_blocking(note).await?;
        *self.starts.lock() = Some(starts);
        Ok(())
    }
}
