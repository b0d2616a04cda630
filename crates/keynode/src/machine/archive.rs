//! Finalized requests that are not on the desk: evicted ones, and those from before the node started.
//!
//! Anyone can ask for one, so both the blocks read from the ledger and the requests put back on the desk
//! are limited in rate.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroUsize;

use lru::LruCache;
use veilpay_protocol::{Block, RequestId, Requested};

const LOADED_BLOCKS: NonZeroUsize = NonZeroUsize::new(32).unwrap();
const QUEUED_BLOCKS: usize = 64;
const LOAD_GAP_MS: u64 = 100;
/// A block that has not come by now may be asked for again.
const LOAD_PATIENCE_MS: u64 = 2_000;
/// Twice the network's target rate, so that a restarted node gains on its backlog.
const RESTORED_HANDLES_PER_MS: u64 = 4;
const RESTORED_BURST_HANDLES: u64 = 8_192;

pub enum Lookup<'a> {
    Found(&'a Requested),
    Absent,
    /// The block is not loaded yet, or the rate is used up.
    Later,
}

pub struct Archive {
    blocks: LruCache<u64, HashMap<RequestId, Requested>>,
    queue: VecDeque<u64>,
    /// When each load under way began, oldest first.
    loading: VecDeque<(u64, u64)>,
    next_load_ms: u64,
    allowance_handles: u64,
    refilled_at_ms: u64,
}

impl Archive {
    pub fn new() -> Self {
        Self {
            blocks: LruCache::new(LOADED_BLOCKS),
            queue: VecDeque::new(),
            loading: VecDeque::new(),
            next_load_ms: 0,
            allowance_handles: RESTORED_BURST_HANDLES,
            refilled_at_ms: 0,
        }
    }

    pub fn store(&mut self, block: &Block) {
        self.blocks
            .put(block.number, block.requests().map(|request| (request.id, request.clone())).collect());
        self.queue.retain(|&number| number != block.number);
        self.loading.retain(|&(_, number)| number != block.number);
    }

    pub fn remove(&mut self, block: u64) {
        self.blocks.pop(&block);
    }

    /// Looks in a finalized block, which is queued for loading if need be.
    pub fn find(&mut self, id: RequestId, block: u64) -> Lookup<'_> {
        let Some(requests) = self.blocks.get(&block) else {
            let is_loading = self.loading.iter().any(|&(_, number)| number == block);
            if !is_loading && self.queue.len() < QUEUED_BLOCKS && !self.queue.contains(&block) {
                self.queue.push_back(block);
            }
            return Lookup::Later;
        };
        let Some(request) = requests.get(&id) else { return Lookup::Absent };
        match self.allowance_handles.checked_sub(request.handles.len() as u64) {
            Some(left) => {
                self.allowance_handles = left;
                Lookup::Found(request)
            }
            None => Lookup::Later,
        }
    }

    /// The next block to load, if one is due.
    pub fn poll(&mut self, now_ms: u64) -> Option<u64> {
        let earned = now_ms.saturating_sub(self.refilled_at_ms) * RESTORED_HANDLES_PER_MS;
        self.allowance_handles = RESTORED_BURST_HANDLES.min(self.allowance_handles + earned);
        self.refilled_at_ms = now_ms;
        self.loading.retain(|&(since_ms, _)| now_ms < since_ms + LOAD_PATIENCE_MS);
        if now_ms < self.next_load_ms {
            return None;
        }
        let block = self.queue.pop_front()?;
        self.next_load_ms = now_ms + LOAD_GAP_MS;
        self.loading.push_back((now_ms, block));
        Some(block)
    }
}
