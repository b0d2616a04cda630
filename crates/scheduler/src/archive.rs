//! Where finished work goes.

use std::{collections::BTreeMap, io};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_protocol::{B256, BlockId, Handle, Vote};

/// The first block that emits a handle. If that block is abandoned, so is the handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    pub number: u64,
    /// Enough of the block's hash to tell it from its rivals, since every row carries one.
    hash: [u8; 8],
}

impl From<BlockId> for Home {
    fn from(block: BlockId) -> Self {
        Self { number: block.number, hash: std::array::from_fn(|index| block.hash[index]) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub home: Home,
    /// An input whose proof failed.
    pub rejected: bool,
    pub ciphertext: Bytes,
}

/// A finalized block whose every handle is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub block: BlockId,
    pub root: B256,
}

/// Reads see all earlier writes. A crash may lose the newest writes, but never one without all after it.
pub trait Archive {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>>;
    fn seal(&self, block: u64) -> io::Result<Option<Seal>>;
    fn put_row(&mut self, handle: Handle, row: Row);
    fn remove_row(&mut self, handle: Handle);
    fn put_seal(&mut self, seal: Seal, manifest: Vec<Vote>);

    /// A draft lists the handles of a block that is not known to be final. Should the block be abandoned,
    /// perhaps while the operator is down, nothing else can say which rows it left.
    fn put_draft(&mut self, block: Home, handles: Vec<Handle>);
    fn draft(&self, block: Home) -> io::Result<Option<Vec<Handle>>>;
    fn remove_draft(&mut self, block: Home);
    /// The blocks that had a draft when this archive was opened.
    fn drafts(&self) -> Vec<Home>;
}

/// An archive for tests and simulations.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    pub rows: HashMap<Handle, Row>,
    pub seals: BTreeMap<u64, (Seal, Vec<Vote>)>,
    pub drafts: BTreeMap<Home, Vec<Handle>>,
}

impl Archive for MemoryArchive {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        Ok(self.rows.get(&handle).cloned())
    }

    fn seal(&self, block: u64) -> io::Result<Option<Seal>> {
        Ok(self.seals.get(&block).map(|(seal, _)| *seal))
    }

    fn put_row(&mut self, handle: Handle, row: Row) {
        self.rows.insert(handle, row);
    }

    fn remove_row(&mut self, handle: Handle) {
        self.rows.remove(&handle);
    }

    fn put_seal(&mut self, seal: Seal, manifest: Vec<Vote>) {
        self.seals.insert(seal.block.number, (seal, manifest));
    }

    fn put_draft(&mut self, block: Home, handles: Vec<Handle>) {
        self.drafts.insert(block, handles);
    }

    fn draft(&self, block: Home) -> io::Result<Option<Vec<Handle>>> {
        Ok(self.drafts.get(&block).cloned())
    }

    fn remove_draft(&mut self, block: Home) {
        self.drafts.remove(&block);
    }

    fn drafts(&self) -> Vec<Home> {
        self.drafts.keys().copied().collect()
    }
}
