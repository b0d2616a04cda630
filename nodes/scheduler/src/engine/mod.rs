//! Joins the graph, the queue, the open blocks and the backlog. [`follow`] takes in the chain, [`admit`] builds the graph, [`demand`] decides
//! what is urgent, [`best_effort`] brings deferred work into memory, [`history`] takes in the blocks that were skipped,
//! [`paging`] makes room in memory, and [`work`] hands out jobs.

mod admit;
mod best_effort;
mod demand;
mod follow;
mod history;
mod paging;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use veilpay_protocol::{Address, B256, BatchId, Digest, Handle, ProgramId, Tier, wire::HandleState};

pub use self::follow::Admission;
use self::paging::{PAGES_PER_CALL, Pager};
use crate::{
    Archive, Capacity, CompleteBatch, Computed, Gap, Home, JobId, Listing, Place, Policy,
    backlog::Backlog,
    blocks::Blocks,
    graph::{Graph, Node, NodeId, Priority},
    history::History,
    paid::PaidPrograms,
    plan::Steps,
    queue::Queue,
    shelf::Shelf,
};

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
    /// Best-effort programs that covered ones paid for, and that went ahead with them.
    pub promoted: u64,
    /// How often a mark or a request raised an operation's priority.
    pub raised: u64,
    /// Links that were looked at in search of shortcuts, or to see how much of a chain is left.
    pub walked_links: u64,
}

pub struct Engine<A> {
    archive: A,
    policy: Policy,
    capacity: Capacity,
    graph: Graph,
    queue: Queue,
    blocks: Blocks,
    backlog: Backlog,
    shelf: Shelf,
    pager: Pager,
    /// Until all work of the skipped blocks is done.
    history: Option<History>,
    /// Operands of skipped blocks that nobody has been asked for yet, each with the tier of what uses it.
    lacking: Vec<(Handle, Tier)>,
    /// Best-effort programs that covered work builds on, and whose handles are therefore pending or done. It only
    /// saves reading them again.
    promoted: BTreeSet<ProgramId>,
    newly_promoted: Vec<Handle>,
    paid: PaidPrograms,
    jobs: HashMap<JobId, Vec<Steps>>,
    /// The steps of jobs whose nodes a reorganization has removed. It may bring them back while the jobs still run.
    orphans: HashMap<Handle, JobId>,
    last_job_before_revert: JobId,
    partial_sums: HashMap<Handle, Bytes>,
    /// By sponsor, the requested handles at the end of long chains that wait for slots to spare, and their serial time.
    long_chains: BTreeMap<Address, Vec<(Handle, u64)>>,
    /// No walk starts in this block once `walked_links` has reached this.
    walk_limit: u64,
    /// The links that each sponsor of this block may still walk besides, to see how much of its chains is left.
    walk_shares: HashMap<Address, usize>,
    /// While a block is being taken in, the demand for its handles, which must come after its marks.
    early_demand: Option<Vec<Handle>>,
    is_catching_up: bool,
    head: u64,
    next_position: u64,
    next_job: JobId,
    results: Vec<Computed>,
    counters: Counters,
}

impl<A: Archive> Engine<A> {
    /// Feed it the chain from after `settled`, a finalized block up to which `archive` has completed every covered batch.
    pub fn new(archive: A, settled: u64, capacity: Capacity, policy: Policy) -> io::Result<Self> {
        Ok(Self {
            blocks: Blocks::new(settled),
            backlog: Backlog::new(&archive, settled, policy.best_effort_window_bytes)?,
            paid: PaidPrograms::new(&archive, settled)?,
            shelf: Shelf::new(&archive)?,
            pager: Pager::default(),
            history: None,
            lacking: Vec::new(),
            archive,
            policy,
            capacity,
            graph: Graph::default(),
            queue: Queue::new(policy, capacity),
            promoted: BTreeSet::new(),
            newly_promoted: Vec::new(),
            jobs: HashMap::default(),
            orphans: HashMap::default(),
            last_job_before_revert: 0,
            partial_sums: HashMap::default(),
            long_chains: BTreeMap::new(),
            walk_limit: 0,
            walk_shares: HashMap::default(),
            early_demand: None,
            is_catching_up: false,
            head: 0,
            next_position: 0,
            next_job: 0,
            results: Vec::new(),
            counters: Counters::default(),
        })
    }

    pub fn resize(&mut self, capacity: Capacity) {
        self.capacity = capacity;
        self.queue.resize(capacity);
    }

    /// While an operator catches up, its slots work only on what no peer can give it.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        if std::mem::replace(&mut self.is_catching_up, is_catching_up) && !is_catching_up {
            let recorded = self.blocks.open.values().filter(|open| open.was_recorded);
            Vec::from_iter(recorded.map(|open| open.block.number))
                .into_iter()
                .for_each(|it| self.offer_batch(it));
        }
    }

    /// All that was computed or adopted since the last call.
    pub fn take_results(&mut self) -> Vec<Computed> {
        std::mem::take(&mut self.results)
    }

    /// The best-effort handles that covered work has paid for since the last call, and the covered ones of hurried
    /// blocks. Their demand must be given again.
    pub fn take_promoted(&mut self) -> Vec<Handle> {
        std::mem::take(&mut self.newly_promoted)
    }

    /// The batches that were completed and packed since the last call.
    pub fn take_complete(&mut self) -> io::Result<Vec<CompleteBatch>> {
        self.turn_pages(PAGES_PER_CALL)?;
        self.backlog.pack_one(&mut self.archive)?;
        let mut complete = self.archive.take_packed();
        for batch in &mut complete {
            batch.record = if batch.tier == Tier::Covered {
                self.blocks.packing.remove(&batch.block.number);
                self.history.as_mut().and_then(|history| history.records.remove(&batch.id()))
            } else {
                self.forget_promoted(batch.block.number);
                self.backlog.on_packed(&mut self.archive, batch.block.number)
            };
        }
        Ok(complete)
    }

    pub fn archive(&self) -> &A {
        &self.archive
    }

    pub(crate) fn head(&self) -> u64 {
        self.head
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Operations of this tier that are not computed yet. Best-effort ones count once their block is final.
    pub fn backlog(&self, tier: Tier) -> usize {
        match tier {
            Tier::Covered => self.graph.covered_len() + self.shelf.operations(),
            Tier::BestEffort => self.backlog.operations() as usize,
        }
    }

    /// How long all slots would take over the work that people wait for.
    pub fn awaited_backlog(&self) -> Duration {
        Duration::from_micros(self.graph.work_us(Priority::Unread) / self.capacity.slots.max(1))
    }

    /// How long all slots would take over these pending handles.
    pub(crate) fn time_to_compute(&self, handles: impl Iterator<Item = Handle>) -> Duration {
        let costs = handles.filter_map(|handle| self.graph.cost(handle));
        let pad_us: u64 = costs.map(|cost| self.capacity.costs.of_class_us(cost)).sum();
        Duration::from_micros(pad_us / self.capacity.slots.max(1))
    }

    /// Roughly what the undone operations take in memory.
    pub fn backlog_bytes(&self) -> u64 {
        self.graph.bytes() + self.shelf.bytes()
    }

    /// While this holds, further blocks should be left on the ledger. Only covered work can bring it about.
    pub fn is_full(&self) -> bool {
        let mut recent = self.blocks.open.range(self.skipped_through() + 1..);
        let is_copying = self.is_catching_up && recent.next().is_some_and(|(_, oldest)| oldest.was_recorded);
        self.backlog_bytes()
            >= if is_copying { self.policy.max_copying_bytes } else { self.policy.max_backlog_bytes }
    }

    pub fn running_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// The oldest of these recorded covered batches that lack something, then hurried ones. It is empty only if none of them does.
    pub fn gaps(&self, recorded: impl Iterator<Item = (BatchId, B256)>) -> Vec<Gap> {
        let recorded = recorded.chain(self.adoptable_hurried());
        let gaps = recorded.map(|(batch, root)| Gap { batch, root, missing: self.missing(batch.block()) });
        gaps.filter(|gap| !gap.missing.is_empty()).take(GAPS_AT_ONCE).collect()
    }

    fn missing(&self, block: u64) -> Vec<Handle> {
        let handles = self.blocks.open.get(&block).into_iter().flat_map(|open| open.handles.iter().copied());
        handles.filter(|&handle| self.graph.maker(handle).is_some()).collect()
    }

    /// Nothing lists a best-effort handle by name while it waits in its block or on disk. Any handle may be one of those.
    pub fn state(&self, handle: Handle) -> io::Result<HandleState> {
        let with_block = self.archive.row(handle)?.and_then(|row| match row.place {
            Place::Loose(home) => self.is_live(home).then_some((home.number, row)),
            Place::Packed(batch) => Some((batch.block(), row)),
        });
        if let Some((_, node)) = self.graph.maker(handle).filter(|_| with_block.is_none()) {
            let block = node.home.number;
            return Ok(match (node.job, node.needs.is_empty()) {
                (Some(_), _) => HandleState::Running { block },
                (None, true) => HandleState::Queued { block },
                (None, false) => HandleState::Waiting { block },
            });
        }
        Ok(match with_block {
            Some((block, row)) => {
                HandleState::Computed { block, digest: Digest::of(&row.ciphertext), rejected: row.rejected }
            }
            _ if let Some(page) = self.shelf.page_of(handle) => HandleState::Waiting { block: page.block() },
            _ if self.may_hold_best_effort() => HandleState::Undetermined,
            _ => HandleState::Unknown,
        })
    }

    /// Whether any best-effort operation may wait in its block or on disk.
    fn may_hold_best_effort(&self) -> bool {
        self.backlog.operations() > 0 || self.blocks.holds_best_effort()
    }

    /// Whether this block is on the chain and may yet pack its loose values. Those of any other home are left over: it was
    /// abandoned, perhaps while the operator was down, or they are packed as well.
    fn is_live(&self, home: Home) -> bool {
        self.blocks.holds(home) || self.backlog.holds(home)
    }

    fn offer_batch(&mut self, block: u64) {
        for &handle in &self.blocks.open[&block].handles {
            if let Some((id, _)) = self.graph.maker(handle).filter(|(_, node)| node.last() == handle) {
                self.queue.offer(&self.graph, id);
            }
        }
    }

    fn complete_if_done(&mut self, block: u64) {
        if let Some(open) = self.blocks.close(block) {
            self.discard(&open.partial_sums);
            self.archive.pack(Listing { block: open.block, tier: Tier::Covered, handles: open.handles });
        }
    }

    fn discard(&mut self, partial_sums: &[Handle]) {
        for &sum in partial_sums {
            if let Some((id, _)) = self.graph.maker(sum) {
                self.cancel(id);
            }
            self.partial_sums.remove(&sum);
        }
    }

    /// Takes out a node that is not done, and not wanted any more.
    fn cancel(&mut self, id: NodeId) -> Option<Box<Node>> {
        let node = self.graph.remove(id)?;
        self.orphans.extend(node.steps.iter().filter_map(|step| Some((step.result, node.job?))));
        node.dependents.iter().for_each(|&dependent| self.queue.offer(&self.graph, dependent));
        Some(node)
    }

    fn forget_promoted(&mut self, block: u64) {
        let of_block = ProgramId { block, index: 0 }..=ProgramId { block, index: u32::MAX };
        self.promoted.extract_if(of_block, |_| true).for_each(drop);
        self.paid.forget(&mut self.archive, block);
    }
}
