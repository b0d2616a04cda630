//! Random histories for an operator that has a tiny window and no peer to copy from.
//!
//! The ledger records best-effort batches whenever it likes, as if the others had finished them and then lost
//! their disks. `HISTORIES=100000` plays more of them.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Range,
    panic::RefUnwindSafe,
};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{B256, BatchId, Event, Handle, Network, Operation, Program, Tier, wire::HandleState};
use veilpay_scheduler::{Archive, Job, MemoryArchive, Policy, Recording, Stage, plain};

use crate::rig::Rig;

const TIERS: [Tier; 2] = [Tier::Covered, Tier::BestEffort];

#[test]
fn every_final_handle_resolves_with_a_tiny_window_and_no_peer() {
    play_all(false, false, Policy::default());
}

#[test]
fn the_same_when_each_restart_skips_old_blocks_and_peers_come_and_go() {
    play_all(true, false, Policy::default());
}

#[test]
fn the_same_when_the_newest_skipped_blocks_are_hurried() {
    play_all(true, true, Policy::default());
}

#[test]
fn the_same_when_hurried_blocks_fill_the_memory() {
    play_all(true, true, Policy { max_backlog_bytes: 1000, ..Policy::default() });
}

#[test]
fn the_same_when_the_ledger_often_cannot_give_an_old_block() {
    play_each(|seed| History {
        misses: true,
        hurries: seed % 3 == 2,
        ..History::new(seed, true, Policy::default())
    });
}

/// Any payslip is late once a job has been handed out since it was paid for, and work soon ages.
#[test]
fn the_same_when_payslips_are_asked_for_late_paid_for_again_and_grow_old() {
    play_each(|seed| {
        let policy = Policy { late_after_s: 0, ageing_blocks: seed % 5, ..Policy::default() };
        History { marks: true, hurries: seed % 3 == 2, ..History::new(seed, seed % 3 > 0, policy) }
    });
}

/// As in a block that is too large for its repeats to be looked up.
#[test]
fn the_same_when_packed_values_are_computed_again_and_power_cuts_lose_loose_ones() {
    play_each(|seed| {
        let policy = Policy { look_ups_per_block: 0, ..Policy::default() };
        let history = History::new(seed, seed % 3 > 0, policy);
        History { forgets: true, marks: seed % 2 == 0, hurries: seed % 3 == 2, ..history }
    });
}

#[test]
fn the_same_when_jobs_and_demand_come_between_the_slices_of_a_block() {
    play_each(|seed| {
        let forgets = seed % 5 == 0;
        let policy = Policy { look_ups_per_block: if forgets { 0 } else { 256 }, ..Policy::default() };
        let history = History::new(seed, seed % 3 > 0, policy);
        History { slices: true, forgets, marks: seed % 2 == 0, hurries: seed % 3 == 2, ..history }
    });
}

#[test]
fn the_same_when_covered_work_goes_to_disk_for_want_of_memory() {
    play_each(|seed| {
        let forgets = seed % 5 == 0;
        let policy = Policy {
            max_backlog_bytes: 1_000 << (seed % 6),
            operations_per_page: 1 + seed as usize % 11,
            look_ups_per_block: if forgets { 0 } else { 256 },
            ..Policy::default()
        };
        let history = History::new(seed, seed % 7 == 0, policy);
        History { slices: seed % 13 < 4, forgets, marks: seed % 17 < 9, ..history }
    });
}

fn play_all(skips: bool, hurries: bool, policy: Policy) {
    play_each(|seed| History { hurries, ..History::new(seed, skips, policy) });
}

fn play_each(history: impl Fn(u64) -> History + RefUnwindSafe) {
    let histories = std::env::var("HISTORIES").map_or(1500, |count| count.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(|| history(seed).play()).is_err();
    let failed: Vec<_> = (0..histories).filter(fails).collect();
    assert!(failed.is_empty(), "{} of {histories} histories failed: {failed:?}", failed.len());
}

struct History {
    rig: Rig,
    rng: ChaCha8Rng,
    jobs: Vec<Job>,
    skips: bool,
    hurries: bool,
    /// Programs mark results, readers ask for them between blocks too, and jobs fail.
    marks: bool,
    forgets: bool,
    slices: bool,
    /// The ledger often fails to give an old block.
    misses: bool,
    /// The skipped blocks that the engine has not read in order yet.
    unread: Range<u64>,
    now_ms: u64,
}

impl History {
    fn new(seed: u64, skips: bool, policy: Policy) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let policy =
            Policy { best_effort_window_bytes: rng.gen_range(1000..8000), long_chain_ms: 50, ..policy };
        Self {
            rig: Rig::with_policy([1, 4, 64][rng.gen_range(0..3)], policy),
            rng,
            jobs: Vec::new(),
            skips,
            hurries: false,
            marks: false,
            forgets: false,
            slices: false,
            misses: false,
            unread: 0..0,
            now_ms: 0,
        }
    }

    fn play(mut self) {
        for _ in 0..60 {
            let (finalized, head) = (self.rig.finalized, self.rig.chain.len());
            match self.rng.gen_range(0..20) {
                0..7 => self.commit(),
                7..10 => self.rig.finalize_through(self.rng.gen_range(finalized..=head)),
                10..13 if head > finalized => self.rig.revert(),
                13 => self.restart(),
                14 => _ = self.rig.engine.best_effort_gaps().unwrap(),
                _ => self.work(),
            }
            if self.marks {
                self.ask_late();
            }
            if self.skips {
                self.backfill();
            }
            self.take_complete();
            self.check_resumable();
        }
        self.rig.finalize();
        self.jobs.drain(..).for_each(|job| self.rig.finish(job));
        for round in 0.. {
            if !self.skips || self.rig.catch_up.stage() == Stage::Complete {
                break;
            }
            assert!(round < 10_000, "the history is stuck");
            self.rig.fail_to_copy();
            self.read_history();
            self.rig.next_job().into_iter().for_each(|job| self.rig.finish(job));
            self.rig.take_complete();
            self.check_resumable();
        }
        self.rig.drain();
        self.take_complete();
        for batch in self.batches(self.rig.chain.len()) {
            assert!(self.is_complete(batch), "{batch} is not complete");
            assert!(self.handles(batch).all(|handle| self.rig.has(handle)));
        }
    }

    fn commit(&mut self) {
        for batch in self.batches(self.rig.finalized) {
            let is_its_record =
                |event: &Event| matches!(event, Event::Recorded { batch: it, .. } if *it == batch);
            let is_recorded = self.rig.chain.iter().flat_map(|block| &block.events).any(is_its_record);
            if (self.skips || batch.tier() == Tier::BestEffort) && !is_recorded && self.rng.gen_bool(0.5) {
                self.rig.record(batch, B256::ZERO);
            }
        }
        let mut earlier: Vec<_> = self.rig.chain.iter().flat_map(|block| block.programs()).cloned().collect();
        for _ in 0..self.rng.gen_range(0..6) {
            let program = self.program(&earlier);
            if self.marks {
                let marked = [&program, earlier.choose(&mut self.rng).unwrap_or(&program)];
                for computation in marked.map(|it| it.computations.choose(&mut self.rng).unwrap()) {
                    self.rig.mark_in_last_program(computation.result);
                }
            }
            if self.rng.gen_bool(0.3) {
                self.rig.request(last_result(earlier.choose(&mut self.rng).unwrap_or(&program)));
            }
            earlier.push(program);
        }
        if !self.slices {
            return self.rig.commit();
        }
        let block = self.rig.seal();
        let mut admission = self.rig.begin_commit(&block);
        while let Some(rest) = self.rig.engine.admit_slice(admission, 1).unwrap() {
            admission = rest;
            self.ask_late();
            (0..self.rng.gen_range(0..3)).for_each(|_| self.work());
        }
    }

    /// A constant, a repeat of an earlier program, or a chain of additions on the results of two.
    fn program(&mut self, earlier: &[Program]) -> Program {
        let rng = &mut self.rng;
        let recent = &earlier[earlier.len().saturating_sub(8)..];
        let (operations, builds_on) = match (rng.gen_range(0..8), recent.choose(rng), earlier.choose(rng)) {
            (1..3, _, Some(repeated)) => (
                repeated.computations.iter().map(|it| it.operation.clone()).collect(),
                repeated.builds_on.iter().copied().collect(),
            ),
            (3.., Some(base), Some(term)) => {
                let first = Operation::Add(last_result(base), last_result(term));
                let next = |link: &Operation| Some(Operation::Add(plain::handle(link), last_result(term)));
                let links = [1, 1, 2, 12, 25][rng.gen_range(0..5)];
                let chain = std::iter::successors(Some(first), next).take(links);
                (chain.collect(), base.id.into_iter().chain(term.id).collect())
            }
            _ => (vec![Operation::Constant(rng.gen_range(0..30))], BTreeSet::new()),
        };
        self.rig.tier = TIERS[usize::from(rng.gen_bool(if self.marks { 0.2 } else { 0.6 }))];
        self.rig.run(rng.gen_range(0..8), operations, builds_on)
    }

    fn work(&mut self) {
        if self.jobs.len() < 3 {
            self.start_job();
        }
        self.jobs.shuffle(&mut self.rng);
        if let Some(job) = self.jobs.pop_if(|_| self.rng.gen_bool(0.6)) {
            self.rig.finish(job);
        }
    }

    /// No operation runs twice at once or after it is done, and none that is ready is left out of every line.
    fn start_job(&mut self) {
        let Some(job) = self.rig.next_job() else {
            let mut covered = self.rig.chain.iter().flat_map(|block| block.batch(Tier::Covered));
            let is_queued = |handle| matches!(self.rig.engine.state(handle), Ok(HandleState::Queued { .. }));
            // An operator that catches up leaves recorded work to be copied.
            return assert!(
                self.skips || !covered.any(|it| is_queued(it.result)),
                "ready work is in no line"
            );
        };
        let mut running: HashSet<_> =
            self.jobs.iter().flat_map(|job| &job.steps).map(|it| it.result).collect();
        for step in &job.steps {
            let is_loose = self.rig.engine.archive().home(step.result).is_some();
            let is_done = self.rig.has(step.result) && (is_loose || !self.forgets);
            assert!((running.insert(step.result) || self.forgets) && !is_done, "work was handed out twice");
        }
        self.jobs.push(job);
    }

    fn ask_late(&mut self) {
        let programs = self.rig.chain.iter().flat_map(|block| block.programs());
        let marked = programs.flat_map(|program| &program.awaited).copied();
        let asked: Vec<_> = marked.filter(|_| self.rng.gen_bool(0.2)).collect();
        self.rig.engine.demand(&asked);
        if let Some(failed) = self.jobs.pop_if(|_| self.rng.gen_bool(0.2)) {
            self.rig.engine.finish(failed.id, Vec::new());
        }
    }

    /// On an empty disk or on its own, from any block that it could have settled.
    fn restart(&mut self) {
        self.jobs.clear();
        if self.rng.gen_bool(0.5) {
            return self.resume(MemoryArchive::default(), 0);
        }
        let mut batches = self.batches(self.rig.finalized).into_iter();
        let open = batches.find(|&batch| batch.tier() == Tier::Covered && !self.is_complete(batch));
        let settled = open.map_or(self.rig.finalized, |batch| batch.block() as usize - 1);
        let read = if self.unread.is_empty() { settled } else { self.unread.start as usize - 1 };
        let mut archive = self.rig.engine.archive().clone();
        archive.lose_loose_values(|handle| self.forgets && handle.0[settled % 25] % 2 == 0);
        self.resume(archive, settled.min(read));
    }

    /// It skips to any final block, as if its peers had lied about where to start.
    fn resume(&mut self, archive: MemoryArchive, settled: usize) {
        let start = if self.skips { self.rng.gen_range(settled..=self.rig.finalized) } else { settled };
        self.unread = settled as u64 + 1..start as u64 + 1;
        self.rig.skip(archive, settled, start);
        if self.hurries {
            self.rig.engine.hurry_after(self.rng.gen_range(settled..=start) as u64);
        }
    }

    fn backfill(&mut self) {
        self.now_ms += 1000;
        match self.rng.gen_range(0..12) {
            0 => self.read_history(),
            1 => self.rig.copy(),
            2 => self.rig.fail_to_copy(),
            3..6 => {
                let mut asked = self.rig.ask_for_operands(self.now_ms);
                let old = self.rig.chain[..self.rig.finalized].iter().flat_map(|block| block.computations());
                let old: HashSet<_> = old.map(|it| it.result).collect();
                assert!(
                    asked.iter().all(|handle| old.contains(handle)),
                    "no checkpoint could prove one of these"
                );
                asked.retain(|_| self.rng.gen_bool(0.5));
                self.rig.adopt(asked);
            }
            _ => {}
        }
    }

    fn read_history(&mut self) {
        self.rig.catch_up.advance(&mut self.rig.engine, true).unwrap();
        for block in self.rig.catch_up.wanted_blocks(&self.rig.engine) {
            if self.misses && self.rng.gen_ratio(1, 4) {
                self.rig.engine.miss_old_block(block);
                break;
            }
            self.rig.read_old_block(block);
            self.unread.start += u64::from(block == self.unread.start);
        }
    }

    /// Whatever else is unfinished, each handle of a complete batch can be proved.
    fn take_complete(&mut self) {
        self.rig.take_complete();
        let archive = self.rig.engine.archive();
        let mut complete = self.batches(self.rig.finalized);
        complete.retain(|&batch| self.is_complete(batch));
        let listed: HashSet<_> =
            complete.iter().flat_map(|&it| self.handles(it).map(move |handle| (it, handle))).collect();
        for &(batch, handle) in &listed {
            let proves = |batch| listed.contains(&(batch, handle));
            assert!(archive.proofs(handle).map(|proof| proof.batch).any(proves), "no proof in {batch}");
        }
    }

    /// A restart would not come back to these batches.
    fn check_resumable(&self) {
        let last = (self.unread.end as usize).checked_sub(2);
        let recording = Recording::new(&Network::default(), 0, last.map(|it| self.rig.chain[it].id()));
        let through = self.rig.engine.resumable(&recording).map_or(0, |block| block.number);
        for batch in self.batches(through as usize).into_iter().filter(|it| it.tier() == Tier::Covered) {
            assert!(self.is_complete(batch), "a crash would lose {batch}");
        }
    }

    fn batches(&self, through: usize) -> Vec<BatchId> {
        let all = (1..=through as u64).flat_map(|block| TIERS.map(|tier| BatchId::new(block, tier)));
        all.filter(|&batch| self.handles(batch).next().is_some()).collect()
    }

    fn handles(&self, batch: BatchId) -> impl Iterator<Item = Handle> {
        self.rig.chain[batch.block() as usize - 1].batch(batch.tier()).map(|it| it.result)
    }

    fn is_complete(&self, batch: BatchId) -> bool {
        self.rig.engine.archive().root(batch).is_some()
    }
}

fn last_result(program: &Program) -> Handle {
    program.computations.last().unwrap().result
}
