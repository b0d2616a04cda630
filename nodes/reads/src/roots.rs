//! The roots of checkpoints, as the ledger has recorded them.

use std::collections::BTreeMap;

use veilpay_protocol::{B256, BatchId, Block, Event};

use crate::Generations;

/// Some days of blocks that all have work.
const CAPACITY: usize = 7 << 16;

/// A cache. A record need not be final: a reorganization can drop it, but not unsign its quorum.
#[derive(Debug)]
pub struct Roots(Generations<BatchId, B256>);

impl Default for Roots {
    fn default() -> Self {
        Self(Generations::new(CAPACITY))
    }
}

impl Roots {
    /// Keeps the checkpoints that `block` records.
    pub fn learn(&mut self, block: &Block) {
        for event in &block.events {
            if let Event::Recorded { batch, root } = *event {
                self.0.insert(batch, root);
            }
        }
    }

    /// Keeps what the ledger's state says. Zero stands for no checkpoint yet, and is not kept.
    pub fn extend(&mut self, roots: &BTreeMap<BatchId, B256>) {
        roots
            .iter()
            .filter(|(_, root)| !root.is_zero())
            .for_each(|(&batch, &root)| _ = self.0.insert(batch, root));
    }

    /// `None` if the ledger has to be asked.
    pub fn get(&self, batch: BatchId) -> Option<B256> {
        self.0.get(&batch).copied()
    }
}
