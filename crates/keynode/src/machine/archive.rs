//! The ledger's requests that are not in the pool: shed ones, and those from before the node started.
//!
//! Anyone can ask for one, so each asker may have blocks read from the ledger only at a limited rate.

use std::collections::{BTreeMap, HashMap, VecDeque};

use lru::LruCache;
use veilpay_protocol::{Block, RequestId, Requested};

use super::Asker;
use super::bucket::Bucket;

/// A block's weight stands for both the memory that it takes and the work of reading it. A handle weighs one.
const BLOCK_WEIGHT: u64 = 1_024;
const REQUEST_WEIGHT: u64 = 4;
const MAX_HELD_WEIGHT: u64 = 1 << 19;
const GATEWAY_WEIGHT_PER_S: u64 = 32 * BLOCK_WEIGHT;
const OTHERS_WEIGHT_PER_S: u64 = 2 * BLOCK_WEIGHT;
/// Lets a gateway catch up at once with a node that was away.
const BURST_S: u64 = 8;
const QUEUED_BLOCKS: usize = 64;
const LOADS_AT_ONCE: usize = 2;
/// A block that has not come by now may be asked for again.
const LOAD_PATIENCE_MS: u64 = 2_000;

pub enum Lookup<'a> {
    Found(&'a Requested),
    Absent,
    /// The block is not loaded yet.
    Later,
}

struct Line {
    queue: VecDeque<u64>,
    weight: Bucket,
    /// Each block under way, and since when.
    loading: Vec<(u64, u64)>,
}

pub struct Archive {
    blocks: LruCache<u64, (HashMap<RequestId, Requested>, u64)>,
    held_weight: u64,
    lines: BTreeMap<Asker, Line>,
}

impl Archive {
    pub fn new() -> Self {
        Self { blocks: LruCache::unbounded(), held_weight: 0, lines: BTreeMap::new() }
    }

    pub fn store(&mut self, block: &Block) {
        self.remove(block.number);
        let weight: u64 = block.requests().map(|request| REQUEST_WEIGHT + request.handles.len() as u64).sum();
        self.held_weight += BLOCK_WEIGHT + weight;
        while self.held_weight > MAX_HELD_WEIGHT
            && let Some((_, (_, freed))) = self.blocks.pop_lru()
        {
            self.held_weight -= freed;
        }
        let requests = block.requests().map(|request| (request.id, request.clone())).collect();
        self.blocks.put(block.number, (requests, BLOCK_WEIGHT + weight));
        for line in self.lines.values_mut() {
            line.queue.retain(|&number| number != block.number);
            if line.loading.extract_if(.., |(number, _)| *number == block.number).count() > 0 {
                line.weight.spend(weight);
            }
        }
    }

    pub fn remove(&mut self, block: u64) {
        self.held_weight -= self.blocks.pop(&block).map_or(0, |(_, weight)| weight);
    }

    /// Looks in a finalized block, which is queued for loading if need be.
    pub fn find(&mut self, id: RequestId, block: u64, asker: Asker) -> Lookup<'_> {
        if let Some((requests, _)) = self.blocks.get(&block) {
            return requests.get(&id).map_or(Lookup::Absent, Lookup::Found);
        }
        let line = self.lines.entry(asker).or_insert_with(|| {
            let per_s = if asker == Asker::Other { OTHERS_WEIGHT_PER_S } else { GATEWAY_WEIGHT_PER_S };
            Line { queue: VecDeque::new(), weight: Bucket::new(per_s, BURST_S * per_s), loading: Vec::new() }
        });
        let is_loading = line.loading.iter().any(|&(number, _)| number == block);
        if !is_loading && line.queue.len() < QUEUED_BLOCKS && !line.queue.contains(&block) {
            line.queue.push_back(block);
        }
        Lookup::Later
    }

    /// The blocks to load now.
    pub fn poll(&mut self, now_ms: u64) -> impl Iterator<Item = u64> {
        self.lines.values_mut().filter_map(move |line| {
            line.loading.retain(|&(_, since_ms)| now_ms < since_ms + LOAD_PATIENCE_MS);
            if line.loading.len() >= LOADS_AT_ONCE || !line.weight.has_any(now_ms) {
                return None;
            }
            let block = line.queue.pop_front()?;
            line.weight.spend(BLOCK_WEIGHT);
            line.loading.push((block, now_ms));
            Some(block)
        })
    }
}
