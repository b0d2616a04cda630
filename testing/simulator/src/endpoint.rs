//! The ledger as nodes reach it: each call goes to a healthy backend, or to one that stopped on an abandoned fork.

use std::{
    cell::{Cell, RefCell},
    ops::RangeInclusive,
    sync::Arc,
};

use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use veilpay_chain::{Backends, FinalHashes, Link, RpcError, Tips, Want};
use veilpay_protocol::{B256, Block, BlockId};

use crate::ledger::{FINALITY_BLOCKS, Ledger};

pub struct Endpoint {
    /// Half of all runs have no stale backend, and half have only the standard calls.
    is_balanced: bool,
    has_final_hashes: bool,
    /// Its chain and its finalized height, as they were when it was cut off.
    stale: Option<(Vec<Arc<Block>>, usize)>,
    rng: RefCell<ChaCha8Rng>,
    pub stale_calls: Cell<u64>,
}

/// An endpoint with the ledger that its healthy backend shows.
pub struct Calls<'a>(pub &'a Endpoint, pub &'a Ledger);

impl Endpoint {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let (is_balanced, has_final_hashes) = rng.r#gen();
        Self { is_balanced, has_final_hashes, stale: None, rng: rng.into(), stale_calls: 0.into() }
    }

    /// Call it before each reorganization. The stale backend may be left with the fork that is about to go.
    pub fn maybe_cut_off(&mut self, ledger: &Ledger) {
        if self.is_balanced && (self.stale.is_none() || self.rng.get_mut().gen_bool(0.3)) {
            self.stale = Some((ledger.chain.clone(), ledger.finalized));
        }
    }
}

impl Calls<'_> {
    /// Two calls, which may reach different backends.
    pub fn tips(&self) -> Tips {
        let (chain, _) = self.backend();
        Tips { head: chain[chain.len() - 1].id(), finalized: self.finalized_id() }
    }

    /// As the real shell downloads: by hash, and from a height only through [`FinalHashes`].
    pub fn download(&self, want: Want) -> Option<Arc<Block>> {
        let hash = match want {
            Want::Hash(hash) => hash,
            Want::Final(height) => {
                let hashes = FinalHashes::new(FINALITY_BLOCKS as u64);
                hashes.get(self, height).now_or_never().expect("no call waits").ok()?
            }
        };
        self.1.block(hash)
    }

    fn backend(&self) -> (&[Arc<Block>], usize) {
        let Self(endpoint, ledger) = self;
        match endpoint.stale.as_ref().filter(|_| endpoint.rng.borrow_mut().r#gen()) {
            Some((chain, finalized)) => {
                endpoint.stale_calls.set(endpoint.stale_calls.get() + 1);
                (chain, *finalized)
            }
            None => (&ledger.chain, ledger.finalized),
        }
    }

    fn finalized_id(&self) -> BlockId {
        let (chain, finalized) = self.backend();
        chain[finalized].id()
    }
}

fn link(block: &Block) -> Link {
    Link { id: block.id(), parent: block.parent }
}

impl Backends for Calls<'_> {
    async fn final_hash(&self, number: u64) -> Result<Option<B256>, RpcError> {
        if !self.0.has_final_hashes {
            return Ok(None);
        }
        let (chain, finalized) = self.backend();
        chain[..=finalized].get(number as usize).map(|block| Some(block.hash)).ok_or(RpcError::Missing)
    }

    async fn finalized(&self) -> Result<BlockId, RpcError> {
        Ok(self.finalized_id())
    }

    async fn at_heights(&self, numbers: RangeInclusive<u64>) -> Result<Vec<Link>, RpcError> {
        Ok(numbers.filter_map(|number| Some(link(self.backend().0.get(number as usize)?))).collect())
    }

    async fn by_hash(&self, hash: B256) -> Result<Link, RpcError> {
        self.1.block(hash).map(|block| link(&block)).ok_or(RpcError::Missing)
    }
}
