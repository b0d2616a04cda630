//! Joins the graph, the queue and the open blocks. [`follow`] takes in the chain, and [`work`] hands out jobs.

mod follow;
mod work;

use std::{collections::VecDeque, io};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_protocol::{B256, Digest, Handle, Vote, wire::HandleState};

use crate::{Archive, Capacity, Gap, JobId, Policy, Seal, blocks::Blocks, graph::Graph, queue::Queue};

const GAPS_AT_ONCE: usize = 8;

/// Totals since the engine was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Handles of the ledger that a job resolved.
    pub evaluated: u64,
    /// Additions that no contract asked for, made to shorten chains.
    pub extra_adds: u64,
    /// Handles that were taken from peers.
    pub adopted: u64,
    /// The pad of the evaluated handles and the extra additions.
    pub owed_pad_us: u64,
    /// The pad that adopting saved.
    pub adopted_pad_us: u64,
    /// Links that were looked at in search of shortcuts.
    pub walked_links: u64,
}

pub struct Engine<A> {
    archive: A,
    policy: Policy,
    capacity: Capacity,
    graph: Graph,
    queue: Queue,
    blocks: Blocks,
    jobs: HashMap<JobId, Vec<Handle>>,
    partial_sums: HashMap<Handle, Bytes>,
    /// Requested handles at the end of long chains, which wait for slots to spare, and their serial time.
    long_chains: Vec<(Handle, u64)>,
    /// What each of the newest blocks' requests demanded.
    demands: VecDeque<(u64, Vec<Handle>)>,
    /// No walk starts in this block once `walked_links` has reached this.
    walk_limit: u64,
    next_position: u64,
    next_job: JobId,
    votes: Vec<Vote>,
    seals: Vec<Seal>,
    counters: Counters,
}

impl<A: Archive> Engine<A> {
    /// Feed it the chain from any finalized block up to which `archive` has sealed everything.
    pub fn new(archive: A, capacity: Capacity, policy: Policy) -> Self {
        Self {
            blocks: Blocks::new(&archive),
            archive,
            policy,
            capacity,
            graph: Graph::default(),
            queue: Queue::new(policy, capacity),
            jobs: HashMap::default(),
            partial_sums: HashMap::default(),
            long_chains: Vec::new(),
            demands: VecDeque::new(),
            walk_limit: 0,
            next_position: 0,
            next_job: 0,
            votes: Vec::new(),
            seals: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub fn resize(&mut self, capacity: Capacity) {
        self.capacity = capacity;
        self.queue.resize(capacity);
    }

    /// Votes on requested handles, since the last call.
    pub fn take_votes(&mut self) -> Vec<Vote> {
        std::mem::take(&mut self.votes)
    }

    /// Blocks that were sealed since the last call.
    pub fn take_seals(&mut self) -> Vec<Seal> {
        std::mem::take(&mut self.seals)
    }

    pub fn archive(&self) -> &A {
        &self.archive
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Operations that are not computed yet.
    pub fn backlog(&self) -> usize {
        self.graph.len()
    }

    /// While this holds, further blocks should be left on the ledger.
    pub fn is_full(&self) -> bool {
        self.graph.bytes() >= self.policy.max_backlog_bytes
    }

    pub fn running_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// The oldest of these recorded blocks that lack something. It is empty only if none of them does.
    pub fn gaps(&self, recorded: impl Iterator<Item = (u64, B256)>) -> Vec<Gap> {
        let gaps = recorded.map(|(block, root)| Gap { block, root, missing: self.missing(block) });
        gaps.filter(|gap| !gap.missing.is_empty()).take(GAPS_AT_ONCE).collect()
    }

    fn missing(&self, block: u64) -> Vec<Handle> {
        let manifest = self.blocks.open.get(&block).into_iter().flat_map(|open| &open.manifest);
        manifest.map(|entry| entry.handle).filter(|&handle| self.graph.get(handle).is_some()).collect()
    }

    pub fn state(&self, handle: Handle) -> io::Result<HandleState> {
        if let Some(node) = self.graph.get(handle) {
            let block = node.home.number;
            return Ok(match (self.graph.is_running(handle), self.graph.ready(handle)) {
                (true, _) => HandleState::Running { block },
                (false, Some(_)) => HandleState::Queued { block },
                (false, None) => HandleState::Waiting { block },
            });
        }
        Ok(match self.archive.row(handle)? {
            Some(row) if self.blocks.is_canonical(&self.archive, row.home)? => HandleState::Computed {
                block: row.home.number,
                digest: Digest::of(&row.ciphertext),
                rejected: row.rejected,
            },
            _ => HandleState::Unknown,
        })
    }

    fn seal_if_done(&mut self, block: u64) {
        if let Some(open) = self.blocks.close(block) {
            let seal = open.seal();
            self.discard(&open.partial_sums);
            self.archive.put_seal(seal, open.manifest);
            self.seals.push(seal);
        }
    }

    fn discard(&mut self, partial_sums: &[Handle]) {
        for &sum in partial_sums {
            self.graph.remove(sum);
            self.partial_sums.remove(&sum);
        }
    }
}
