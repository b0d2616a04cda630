//! Best-effort programs, which wait on disk from when their block is final until their batch is complete.
//!
//! Memory holds one bit for each program, and a window of programs that are being computed. Half of the window
//! is filled in ledger order. The [`Rotation`] fills the other half, giving each contract a turn, so that one
//! contract's long chain does not hold up all the others.
//!
//! A program in the window may wait for one on disk, by way of covered work, but only for an older one. The half
//! that is filled in order has no older one on disk. So it always drains, and every handle resolves in the end.
//! For the same reason that half does not pass a block that was skipped and is still unread.

mod batch;
mod rotation;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::{RangeBounds, RangeInclusive},
};

use alloy_primitives::map::HashMap;
use veilpay_protocol::{Address, B256, Block, Handle, Program, ProgramId, Tier};

use self::{batch::Batch, rotation::Rotation};
use crate::{
    Archive, Home, Record,
    archive::{BACKLOG, FIRST_EXECUTORS, PROGRAMS, StoredBatch},
    graph::node_bytes,
};

/// After a restart the rotation is rebuilt from disk, this much with each block.
const RESCAN_BYTES_PER_BLOCK: u64 = 16 << 20;

/// The halves of the window. Neither can borrow from the other.
#[derive(Clone, Copy)]
enum Half {
    /// Every older program had been started.
    InOrder,
    InTurn,
}

/// A program whose operations are in the graph.
struct Running {
    app: Address,
    half: Half,
    bytes: u64,
    results: Vec<Handle>,
    missing: usize,
}

/// What a covered program finds when it builds on a best-effort one.
pub enum Standing {
    Finished,
    /// The committee has recorded it, so it costs no quota, and its ciphertexts are to be copied.
    Recorded(Home),
    Unfinished(Home),
}

pub struct Backlog {
    batches: BTreeMap<u64, Batch>,
    finalized: u64,
    /// Every program before this one has been started.
    oldest: ProgramId,
    first_unread: Option<u64>,
    rotation: Rotation,
    rescan: Option<ProgramId>,
    oldest_goes_next: bool,
    running: HashMap<ProgramId, Running>,
    /// By [`Half`].
    running_bytes: [u64; 2],
    window_bytes: u64,
    /// Batches whose last program has finished, and which the archive has not been given yet.
    complete: BTreeSet<u64>,
    /// Batches whose record may yet be reverted, or which are incomplete in spite of it.
    recorded: BTreeSet<u64>,
    /// Records of blocks that are not final here yet, since a ledger endpoint may be late to say so.
    early_records: BTreeMap<u64, Record>,
    operations: u64,
}

impl Backlog {
    /// Programs that were finished before a restart are simply started again, and find their results there.
    /// Batches after `finalized` are left out, and overwritten when their blocks are read again.
    pub fn new(archive: &impl Archive, finalized: u64, window_bytes: u64) -> io::Result<Self> {
        let mut batches = BTreeMap::new();
        for block in BACKLOG.keys(archive)?.into_iter().filter(|&block| block <= finalized) {
            batches.insert(
                block,
                Batch::new(BACKLOG.require(archive, block)?, FIRST_EXECUTORS.get(archive, block)?),
            );
        }
        let first = ProgramId { block: 0, index: 0 };
        let those =
            |test: fn(&Batch) -> bool| batches.iter().filter(move |(_, it)| test(it)).map(|(&n, _)| n);
        Ok(Self {
            complete: those(Batch::is_complete).collect(),
            recorded: those(|batch| batch.record.is_some()).collect(),
            operations: batches.values().map(|batch| batch.stored.operations).sum(),
            early_records: BTreeMap::new(),
            rescan: Some(first),
            oldest: first,
            first_unread: None,
            batches,
            finalized,
            rotation: Rotation::default(),
            oldest_goes_next: true,
            running: HashMap::default(),
            running_bytes: [0; 2],
            window_bytes,
        })
    }

    /// Operations of programs that are not finished.
    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// Writes a final block's best-effort programs to disk.
    pub fn defer(&mut self, archive: &mut impl Archive, block: &Block) {
        let operations = block.batch(Tier::BestEffort).count() as u64;
        if operations == 0 {
            return;
        }
        let ids = || block.programs().filter_map(|program| program.id);
        let (programs, firsts) =
            (ids().count() as u32, ids().filter(|id| !id.is_of_second_executor()).count() as u32);
        let stored = StoredBatch { block: block.id(), programs, operations, recorded_root: None };
        let batch = Batch::new(stored, (firsts < programs).then_some(firsts));
        for (id, program) in batch.programs_from(0).zip(block.programs_of(Tier::BestEffort)) {
            PROGRAMS.put(archive, id, program);
            self.rotation.push(program.app, id);
        }
        batch.first_executors.inspect(|firsts| FIRST_EXECUTORS.put(archive, block.number, firsts));
        BACKLOG.put(archive, block.number, &stored);
        self.batches.insert(block.number, batch);
        self.operations += operations;
    }

    /// The same for a block that was skipped, and whose checkpoint may have come and gone unseen.
    pub fn defer_old(&mut self, archive: &mut impl Archive, block: &Block, record: Option<Record>) {
        self.defer(archive, block);
        let Some(record) = record else { return };
        self.on_record(block.number, record);
        self.keep_final_record(archive, block.number);
    }

    /// Older batches than those of this block have all been deferred. `None` if no block is left out.
    pub fn set_first_unread(&mut self, block: Option<u64>) {
        self.first_unread = block;
    }

    /// Call it with each block, once all batches up to `finalized` have been deferred or skipped.
    pub fn advance(&mut self, archive: &mut impl Archive, finalized: u64) -> io::Result<()> {
        self.finalized = finalized;
        self.rotation.unpark();
        for (block, record) in std::mem::take(&mut self.early_records) {
            self.on_record(block, record);
        }
        for block in self.recorded.clone() {
            self.keep_final_record(archive, block);
        }
        let mut read_bytes = 0;
        while read_bytes < RESCAN_BYTES_PER_BLOCK
            && let Some(from) = self.rescan
        {
            self.rescan = self.waiting_from(from);
            if let Some(id) = &mut self.rescan {
                let program = PROGRAMS.require(archive, *id)?;
                read_bytes += program_bytes(&program);
                self.rotation.push(program.app, *id);
                id.index += 1;
            }
        }
        Ok(())
    }

    pub fn on_record(&mut self, block: u64, record: Record) {
        if let Some(batch) = self.batches.get_mut(&block) {
            batch.record.get_or_insert(record);
            self.recorded.insert(block);
        } else if block > self.finalized {
            self.early_records.entry(block).or_insert(record);
        }
    }

    pub fn on_record_reverted(&mut self, block: u64, holder: u64) {
        self.early_records.retain(|_, record| record.holder != holder);
        if self.batches.get_mut(&block).and_then(|it| it.record.take_if(|it| it.holder == holder)).is_some() {
            self.recorded.remove(&block);
        }
    }

    /// Notes that covered work waits for this program, which is of a final block.
    pub fn need(&mut self, id: ProgramId) -> Standing {
        let is_running = self.running.contains_key(&id);
        match self.batches.get_mut(&id.block).filter(|batch| is_running || !batch.is_started(id.index)) {
            None => Standing::Finished,
            Some(batch) => {
                batch.is_needed = true;
                if batch.record.is_some() {
                    Standing::Recorded(batch.home())
                } else {
                    Standing::Unfinished(batch.home())
                }
            }
        }
    }

    /// A program for the window, whose operands are all computed or in the graph.
    pub fn next(&mut self, archive: &impl Archive) -> io::Result<Option<(ProgramId, Program)>> {
        for _ in 0..2 {
            self.oldest_goes_next ^= true;
            let next =
                if self.oldest_goes_next { self.next_in_turn(archive)? } else { self.next_oldest(archive)? };
            if next.is_some() {
                return Ok(next);
            }
        }
        Ok(None)
    }

    fn has_room(&self, half: Half) -> bool {
        self.running_bytes[half as usize] < self.window_bytes.div_ceil(2)
    }

    fn next_oldest(&mut self, archive: &impl Archive) -> io::Result<Option<(ProgramId, Program)>> {
        if !self.has_room(Half::InOrder) {
            return Ok(None);
        }
        let end = self.first_unread.unwrap_or(self.finalized + 1);
        let id = self.waiting_from(self.oldest).filter(|id| id.block < end);
        self.oldest = id.unwrap_or(ProgramId { block: end, index: 0 });
        id.map(|id| Ok((id, PROGRAMS.require(archive, id)?))).transpose()
    }

    fn next_in_turn(&mut self, archive: &impl Archive) -> io::Result<Option<(ProgramId, Program)>> {
        if !self.has_room(Half::InTurn) {
            return Ok(None);
        }
        let is_waiting =
            |id: ProgramId| self.batches.get(&id.block).is_some_and(|it| !it.is_started(id.index));
        while let Some(id) = self.rotation.next(is_waiting) {
            let program = PROGRAMS.require(archive, id)?;
            if !program.builds_on.iter().copied().any(is_waiting) {
                return Ok(Some((id, program)));
            }
            self.rotation.park_last();
        }
        Ok(None)
    }

    pub fn home(&self, id: ProgramId) -> Home {
        self.batches[&id.block].home()
    }

    /// Takes a program into the window. So many of its results are `missing`.
    pub fn start(&mut self, id: ProgramId, program: &Program, missing: usize) {
        let results = program.computations.iter().map(|it| it.result).collect();
        let bytes = program_bytes(program);
        self.batch_mut(id).start(id.index);
        let half = if id == self.oldest { Half::InOrder } else { Half::InTurn };
        self.running_bytes[half as usize] += bytes;
        self.rotation.on_started(program.app, bytes);
        self.running.insert(id, Running { app: program.app, half, bytes, results, missing });
        self.finish_if_done(id);
    }

    pub fn fill(&mut self, id: ProgramId) {
        self.running.get_mut(&id).expect("a program runs while a result is missing").missing -= 1;
        self.finish_if_done(id);
    }

    /// Has one complete batch packed. That is done once in each process, until its record is final.
    pub fn pack_one(&mut self, archive: &mut impl Archive) -> io::Result<()> {
        if let Some(block) = self.complete.pop_first() {
            archive.pack(self.batches[&block].listing(archive)?);
        }
        Ok(())
    }

    /// Returns the batch's checkpoint, if it has one.
    pub fn on_packed(&mut self, archive: &mut impl Archive, block: u64) -> Option<Record> {
        let batch = self.batches.get_mut(&block).expect("a batch stays until it is packed");
        batch.on_packed(archive);
        batch.record.inspect(|_| self.keep_final_record(archive, block))
    }

    /// Whether this block's batch is here.
    pub fn holds(&self, home: Home) -> bool {
        self.batches.get(&home.number).is_some_and(|batch| batch.home() == home)
    }

    /// The batches that the committee has recorded and this operator has not finished, with their roots. Those
    /// that covered work waits for come first.
    pub fn adoptable(&self) -> Vec<(u64, B256)> {
        let mut batches: Vec<_> = self.recorded.iter().map(|block| &self.batches[block]).collect();
        batches.retain(|batch| !batch.is_complete());
        batches.sort_by_key(|batch| !batch.is_needed);
        batches.iter().filter_map(|batch| Some((batch.stored.block.number, batch.record?.root))).collect()
    }

    /// Those of these blocks that have such a batch.
    pub fn uncopied(&self, blocks: impl RangeBounds<u64>) -> impl Iterator<Item = u64> {
        self.recorded.range(blocks).copied().filter(|block| !self.batches[block].is_complete())
    }

    /// The blocks whose batches have no checkpoint that this operator knows of.
    pub fn unrecorded(&self) -> impl Iterator<Item = u64> {
        self.batches.iter().filter(|(_, batch)| batch.record.is_none()).map(|(&block, _)| block)
    }

    pub fn has_unfinished(&self, blocks: RangeInclusive<u64>) -> bool {
        self.batches.range(blocks).any(|(_, batch)| !batch.is_packed)
    }

    /// The programs of this block that are not finished, and the handles of those that are in the window.
    pub fn unfinished(&self, block: u64) -> Vec<(ProgramId, Option<Vec<Handle>>)> {
        let batch = &self.batches[&block];
        let with_handles =
            batch.programs_from(0).map(|id| (id, self.running.get(&id).map(|it| it.results.clone())));
        with_handles.filter(|(id, handles)| Option::is_some(handles) || !batch.is_started(id.index)).collect()
    }

    fn finish_if_done(&mut self, id: ProgramId) {
        if self.running[&id].missing > 0 {
            return;
        }
        let Some(Running { app, half, bytes, results, .. }) = self.running.remove(&id) else { return };
        self.running_bytes[half as usize] -= bytes;
        self.operations -= results.len() as u64;
        self.rotation.on_finished(app, bytes);
        if self.batch_mut(id).finish_one() {
            self.complete.insert(id.block);
        }
    }

    /// A restart does not see a final record again, so it is written down, until the batch needs nothing more.
    fn keep_final_record(&mut self, archive: &mut impl Archive, block: u64) {
        let Some(batch) = self.batches.get_mut(&block) else { return };
        let Some(record) = batch.record.filter(|it| it.holder <= self.finalized) else { return };
        if batch.is_packed {
            BACKLOG.remove(archive, block);
            batch.first_executors.inspect(|_| FIRST_EXECUTORS.remove(archive, block));
            self.batches.remove(&block);
            self.recorded.remove(&block);
        } else if batch.stored.recorded_root.replace(record.root).is_none() {
            BACKLOG.put(archive, block, &batch.stored);
        }
    }

    fn waiting_from(&self, from: ProgramId) -> Option<ProgramId> {
        self.batches.range(from.block..).find_map(|(&block, batch)| {
            let first = if block == from.block { from.index } else { 0 };
            batch.programs_from(first).find(|id| !batch.is_started(id.index))
        })
    }

    fn batch_mut(&mut self, id: ProgramId) -> &mut Batch {
        self.batches.get_mut(&id.block).expect("a batch stays until its programs are finished")
    }
}

fn program_bytes(program: &Program) -> u64 {
    450 + program
        .computations
        .iter()
        .map(|computation| node_bytes(std::slice::from_ref(computation)))
        .sum::<u64>()
}
