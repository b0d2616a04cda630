//! One final block's best-effort programs, and how far each has come.

use std::io;

use alloy_primitives::map::HashSet;
use fixedbitset::FixedBitSet;
use veilpay_protocol::{Handle, ProgramId, Tier};

use crate::{
    Archive, Home, Listing, Record,
    archive::{BACKLOG, PROGRAMS, StoredBatch},
};

pub struct Batch {
    pub stored: StoredBatch,
    pub record: Option<Record>,
    /// Covered work waits for one of its programs.
    pub is_needed: bool,
    /// In this process.
    pub is_packed: bool,
    /// If a second executor has programs here, how many of the first's come before them.
    pub first_executors: Option<u32>,
    /// By [place](Self::place).
    started: FixedBitSet,
    unfinished: u32,
}

impl Batch {
    pub fn new(stored: StoredBatch, first_executors: Option<u32>) -> Self {
        let record = stored.recorded_root.map(Record::long_final);
        Self {
            stored,
            record,
            first_executors,
            is_needed: false,
            is_packed: false,
            started: FixedBitSet::new(),
            unfinished: stored.programs,
        }
    }

    pub fn home(&self) -> Home {
        self.stored.block.into()
    }

    pub fn is_started(&self, index: u32) -> bool {
        self.place(index) >= self.stored.programs || self.started.contains(self.place(index) as usize)
    }

    pub fn start(&mut self, index: u32) {
        self.started.grow_and_insert(self.place(index) as usize);
    }

    /// Its programs from this index on.
    pub fn programs_from(&self, index: u32) -> impl Iterator<Item = ProgramId> + use<> {
        let (block, firsts) = (self.stored.block.number, self.first_executors.unwrap_or(u32::MAX));
        let index_at =
            move |place: u32| place.checked_sub(firsts).map_or(place, |it| ProgramId::SECOND_EXECUTOR + it);
        (self.place(index)..self.stored.programs)
            .map(move |place| ProgramId { block, index: index_at(place) })
    }

    /// How many of its programs have a lower index.
    fn place(&self, index: u32) -> u32 {
        let Some(firsts) = self.first_executors else { return index };
        index.min(firsts) + index.saturating_sub(ProgramId::SECOND_EXECUTOR)
    }

    /// Returns whether that was the last program.
    pub fn finish_one(&mut self) -> bool {
        self.unfinished -= 1;
        self.is_complete()
    }

    pub fn is_complete(&self) -> bool {
        self.unfinished == 0
    }

    /// It has no handles if an earlier process packed the batch.
    pub fn listing(&self, archive: &impl Archive) -> io::Result<Listing> {
        let (mut handles, mut listed) = (Vec::new(), HashSet::<Handle>::default());
        for id in self.programs_from(0) {
            let computations = PROGRAMS.require(archive, id)?.computations;
            handles.extend(computations.iter().map(|it| it.result).filter(|&it| listed.insert(it)));
        }
        Ok(Listing { block: self.stored.block, tier: Tier::BestEffort, handles })
    }

    pub fn on_packed(&mut self, archive: &mut impl Archive) {
        let programs = self.programs_from(0);
        // In this order, a crash leaves no batch that lacks a program.
        (self.stored.programs, self.stored.operations) = (0, 0);
        (self.started, self.is_packed) = (FixedBitSet::new(), true);
        BACKLOG.put(archive, self.stored.block.number, &self.stored);
        programs.for_each(|id| PROGRAMS.remove(archive, id));
    }
}
