//! Plays a scenario against the real scheduler on a virtual clock, and prints the waits as one line of JSON.
//!
//! It models one honest operator with no overhead: pay runs, chains and hot accounts, but no faults, floods or
//! advances. Small runs hide long backlogs, and this plays the whole two-hour payday in a minute or two.
//!
//! `cargo run --release -p veilpay-scheduler --example payday -- scenarios/payday.toml --slots 72`

mod load;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashMap, VecDeque},
    io,
    path::PathBuf,
    sync::Arc,
};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use serde_json::json;
use veilpay_protocol::{B256, BlockId, ChainUpdate, Handle, Vote};
use veilpay_scenario::{FINALITY_BLOCKS, Scenario};
use veilpay_scheduler::{Archive, Capacity, Computed, Costs, Engine, Home, JobId, Policy, Row, Seal};

use crate::load::{Load, Read, serial};

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    /// Instead of the scenario's
    #[arg(long)]
    slots: Option<usize>,
    /// Instead of the scenario's
    #[arg(long)]
    seed: Option<i64>,
    #[arg(long, default_value_t = Policy::default().ageing_s)]
    ageing_s: u64,
    #[arg(long, default_value_t = Policy::default().patience)]
    patience: u64,
    #[arg(long, default_value_t = Policy::default().small_tenant_ms)]
    small_tenant_ms: u64,
    #[arg(long, default_value_t = Policy::default().lane_percent)]
    lane_percent: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scenario: Scenario = std::fs::read_to_string(&args.scenario)?.parse()?;
    scenario.pad.slots = args.slots.unwrap_or(scenario.pad.slots);
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    let Args { ageing_s, patience, small_tenant_ms, lane_percent, .. } = args;
    let policy = Policy { ageing_s, patience, small_tenant_ms, lane_percent, ..Policy::default() };
    println!("{}", play(&scenario, policy)?);
    Ok(())
}

fn play(scenario: &Scenario, policy: Policy) -> Result<serde_json::Value> {
    let (pad, block_us) = (&scenario.pad, scenario.ledger.block_ms * 1000);
    let us = |ms: f64| (ms * 1000.0) as u64;
    let costs = Costs { add_us: us(pad.add_ms), mul_us: us(pad.mul_ms), input_us: us(pad.input_ms) };
    let mut engine = Engine::new(Finished::default(), Capacity { slots: pad.slots as u64, costs }, policy);
    let (mut load, mut waits) = (Load::new(scenario), Waits::default());
    let mut running = BinaryHeap::<Reverse<(u64, JobId, Vec<Handle>)>>::new();
    let mut unread = VecDeque::new();
    let (mut head, mut idle_at_us, mut peak_backlog) = (0, 0, 0);

    while !load.is_spent() || engine.backlog() > 0 || !unread.is_empty() {
        let next_block_us = (head + 1) * block_us;
        let now_us;
        if running.peek().is_some_and(|Reverse((end_us, ..))| *end_us < next_block_us)
            && let Some(Reverse((end_us, job, handles))) = running.pop()
        {
            (now_us, idle_at_us) = (end_us, end_us);
            engine.finish(
                job,
                handles.into_iter().map(|handle| Computed { handle, ciphertext: Bytes::new() }).collect(),
            );
        } else {
            (head, now_us) = (head + 1, next_block_us);
            let (block, reads) = load.block(head, now_us);
            waits.open(reads, now_us + FINALITY_BLOCKS * block_us);
            if !block.events.is_empty() || !load.is_spent() {
                unread.push_back(ChainUpdate::Commit(Arc::new(block)));
            }
            let number = head.saturating_sub(FINALITY_BLOCKS);
            unread.push_back(ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }));
        }
        while let Some(update) = unread.pop_front_if(|_| !engine.is_full()) {
            engine.apply(&update)?;
        }
        peak_backlog = peak_backlog.max(engine.backlog());
        while engine.running_jobs() < pad.slots
            && let Some(job) = engine.next_job()?
        {
            running.push(Reverse((
                now_us + job.pad_us(),
                job.id,
                job.steps.iter().map(|step| step.result).collect(),
            )));
        }
        engine.take_votes().into_iter().for_each(|vote| waits.voted(vote.handle, now_us));
        engine.take_seals();
    }

    let counters = engine.counters();
    Ok(json!({
        "scenario": scenario.name, "seed": scenario.seed, "slots": pad.slots, "simulated": true,
        "operations": counters.evaluated, "extra_adds": counters.extra_adds, "peak_backlog": peak_backlog,
        "wait_s": waits.summary(),
        "computed_after_last_due_s": tenths(idle_at_us as f64 / 1e6 - scenario.last_due_s()),
    }))
}

/// Remembers only which handles are finished, one bit each.
#[derive(Default)]
struct Finished(Vec<u64>);

impl Archive for Finished {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        let serial = serial(handle);
        let finished =
            serial == 0 || self.0.get(serial / 64).is_some_and(|word| word >> (serial % 64) & 1 == 1);
        let home = BlockId { number: 0, hash: B256::ZERO }.into();
        Ok(finished.then(|| Row { home, rejected: false, ciphertext: Bytes::new() }))
    }

    fn put_row(&mut self, handle: Handle, _: Row) {
        let serial = serial(handle);
        self.0.resize(self.0.len().max(serial / 64 + 1), 0);
        self.0[serial / 64] |= 1 << (serial % 64);
    }

    fn seal(&self, _: u64) -> io::Result<Option<Seal>> {
        Ok(None)
    }

    fn remove_row(&mut self, _: Handle) {}

    fn put_seal(&mut self, _: Seal, _: Vec<Vote>) {}

    fn put_draft(&mut self, _: Home, _: Vec<Handle>) {}

    fn draft(&self, _: Home) -> io::Result<Option<Vec<Handle>>> {
        Ok(None)
    }

    fn remove_draft(&mut self, _: Home) {}

    fn drafts(&self) -> Vec<Home> {
        Vec::new()
    }
}

/// A read ends when its request is final and its last handle has been voted on.
#[derive(Default)]
struct Waits {
    reads: Vec<(Read, u64)>,
    by_handle: HashMap<Handle, Vec<usize>>,
}

impl Waits {
    fn open(&mut self, reads: Vec<Read>, final_us: u64) {
        for read in reads {
            read.handles
                .iter()
                .for_each(|&handle| self.by_handle.entry(handle).or_default().push(self.reads.len()));
            self.reads.push((read, final_us));
        }
    }

    fn voted(&mut self, handle: Handle, now_us: u64) {
        for index in self.by_handle.remove(&handle).unwrap_or_default() {
            self.reads[index].1 = self.reads[index].1.max(now_us);
        }
    }

    fn summary(self) -> BTreeMap<&'static str, serde_json::Value> {
        assert!(self.by_handle.is_empty(), "some requests were never answered");
        let mut classes = BTreeMap::<_, Vec<f64>>::new();
        for (read, end_us) in self.reads {
            read.classes
                .iter()
                .for_each(|&class| classes.entry(class).or_default().push(end_us as f64 / 1e6 - read.due_s));
        }
        let describe = |mut waits: Vec<f64>| {
            waits.sort_by(f64::total_cmp);
            let at = |share: f64| tenths(waits[(share * waits.len() as f64).ceil() as usize - 1]);
            json!({"count": waits.len(), "p50": at(0.5), "p99": at(0.99), "max": at(1.0)})
        };
        classes.into_iter().map(|(class, waits)| (class, describe(waits))).collect()
    }
}

fn tenths(seconds: f64) -> f64 {
    (seconds * 10.0).round() / 10.0
}
