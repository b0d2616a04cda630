//! Plays a scenario against the real scheduler on a virtual clock, and prints the waits as one line of JSON.
//!
//! It models one honest operator with no overhead: pay runs and their funding, statements, advances, chains, hot
//! accounts, floods, junk, and the times when operators have no quorum. It has no other faults, and decryption is free.
//! Small runs hide long backlogs, and this plays the whole two-hour payday in a minute or two.
//!
//! `cargo run --release -p veilpay-scheduler --example payday -- scenarios/payday.toml --slots 72`

mod load;
mod recipe;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque},
    io,
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use alloy_primitives::map::HashMap;
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use serde_json::json;
use veilpay_protocol::{B256, BatchId, BlockId, ChainUpdate, Handle, Tier, table::TableId};
use veilpay_scenario::{FINALITY_BLOCKS, Fault, FaultKind, Role, Scenario};
use veilpay_scheduler::{
    Archive, Capacity, CompleteBatch, Computed, Costs, Engine, Home, JobId, LanePolicy, Listing,
    MemoryArchive, Place, Policy, Row,
};

use crate::load::{Action, Load, Read, serial};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// From a block until operators hear that people ask for what it holds, by way of a gateway and the key nodes.
const DEMAND_DELAY_US: u64 = 500_000;
const MOST_BAD_OPERATORS: usize = 6;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    /// Instead of the scenario's
    #[arg(long)]
    slots: Option<usize>,
    /// Instead of the scenario's
    #[arg(long)]
    seed: Option<i64>,
    /// Instead of the scenario's
    #[arg(long)]
    payslip_share: Option<f64>,
    /// Each job holds its slot this much longer than its pad. Real slots lose about 0.5.
    #[arg(long, default_value_t = 0.0)]
    lost_percent: f64,
    /// Instead of the policy's, as AFTER_BLOCKS/PERCENT/SAVINGS_S/LIGHTEST_PERCENT
    #[arg(long, value_parser = lane)]
    awaited_lane: Option<LanePolicy>,
    /// The same
    #[arg(long, value_parser = lane)]
    requested_lane: Option<LanePolicy>,
    /// The same
    #[arg(long, value_parser = lane)]
    statement_lane: Option<LanePolicy>,
    /// The same
    #[arg(long, value_parser = lane)]
    total_lane: Option<LanePolicy>,
    /// The same
    #[arg(long, value_parser = lane)]
    long_total_lane: Option<LanePolicy>,
    // Off by default. Gain: shows what late readers pay for the pace of late work. At 10 blocks, that pace
    // took the payslip p99 of `rush` from 10.1 to 19.7 s on one of two seeds. Why off: the scenarios' readers
    // ask at once. Turn on: after a change to `queue/pace.rs`. See journal/bugs/parked-refill.md.
    /// Everyone asks late, by LEAST to MOST blocks. A wait then counts from so much later.
    #[arg(long, num_args = 2, default_values_t = [0, 0])]
    late: Vec<u64>,
}

fn lane(text: &str) -> Result<LanePolicy> {
    let numbers = text.split('/').map(str::parse).collect::<Result<Vec<_>, _>>()?;
    let [after_blocks, percent, savings_s, lightest_percent] = numbers[..] else {
        bail!("it takes four numbers")
    };
    Ok(LanePolicy { after_blocks, percent, savings_s, lightest_percent })
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scenario: Scenario = std::fs::read_to_string(&args.scenario)?.parse()?;
    let is_late = scenario.faults.iter().any(|fault| fault.kind == FaultKind::Late);
    ensure!(
        !is_late && scenario.regions.is_none() && scenario.spares == 0,
        "one operator with no network cannot play `late`, `[regions]` or `spares`; use `veilpay-lab bench`"
    );
    scenario.pad.slots = args.slots.unwrap_or(scenario.pad.slots);
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.pay.payslip_share = args.payslip_share.unwrap_or(scenario.pay.payslip_share);
    let mut policy = Policy::default();
    policy.awaited_lane = args.awaited_lane.unwrap_or(policy.awaited_lane);
    policy.requested_lane = args.requested_lane.unwrap_or(policy.requested_lane);
    policy.statement_lane = args.statement_lane.unwrap_or(policy.statement_lane);
    policy.total_lane = args.total_lane.unwrap_or(policy.total_lane);
    policy.long_total_lane = args.long_total_lane.unwrap_or(policy.long_total_lane);
    println!("{}", play(&scenario, policy, args.late[0]..args.late[1] + 1, args.lost_percent)?);
    Ok(())
}

fn play(
    scenario: &Scenario,
    policy: Policy,
    late_blocks: Range<u64>,
    lost_percent: f64,
) -> Result<serde_json::Value> {
    let (pad, block_us) = (&scenario.pad, scenario.ledger.block_ms * 1000);
    let us = |ms: f64| (ms * 1000.0) as u64;
    let costs = Costs { add_us: us(pad.add_ms), mul_us: us(pad.mul_ms), input_us: us(pad.input_ms) };
    let mut engine =
        Engine::new(Finished::default(), 0, Capacity { slots: pad.slots as u64, costs }, policy)?;
    let (mut load, mut waits, mut batches) = (Load::new(scenario), Waits::default(), Waits::default());
    let mut running = BinaryHeap::<Reverse<(u64, JobId, Vec<Handle>)>>::new();
    let (mut unread, mut demand) = (VecDeque::new(), VecDeque::<(u64, Vec<Handle>)>::new());
    let (mut head, mut idle_at_us, mut peak_backlog) = (0, 0, 0);
    let outages_s = outages_s(scenario);
    let (mut lateness, mut unasked) = (late_blocks.cycle(), BTreeMap::<u64, Vec<Read>>::new());

    while !load.is_spent() || engine.backlog(Tier::Covered) > 0 || !unread.is_empty() || !unasked.is_empty() {
        let next_us = demand.front().map_or(u64::MAX, |&(at_us, _)| at_us).min((head + 1) * block_us);
        let mut now_us = next_us;
        if running.peek().is_some_and(|Reverse((end_us, ..))| *end_us < next_us)
            && let Some(Reverse((end_us, job, handles))) = running.pop()
        {
            (now_us, idle_at_us) = (end_us, end_us);
            handles.iter().for_each(|&handle| waits.computed(handle, now_us));
            engine.finish(
                job,
                handles.into_iter().map(|handle| Computed { handle, ciphertext: Bytes::new() }).collect(),
            );
        } else if let Some((_, handles)) = demand.pop_front_if(|(at_us, _)| *at_us == next_us) {
            engine.demand(&handles);
        } else {
            head += 1;
            let (block, reads) = load.block(head, now_us);
            for (read, blocks) in reads.into_iter().zip(&mut lateness) {
                let due_s = read.due_s + (blocks * block_us) as f64 / 1e6;
                unasked.entry(head + blocks).or_default().push(Read { due_s, ..read });
            }
            let reads = unasked.remove(&head).unwrap_or_default();
            let handles = reads.iter().flat_map(|read| &read.handles).copied().collect();
            demand.push_back((now_us + DEMAND_DELAY_US, handles));
            waits.open(reads, now_us + FINALITY_BLOCKS * block_us, engine.archive());
            unread.push_back(ChainUpdate::Commit(Arc::new(block)));
            let number = head.saturating_sub(FINALITY_BLOCKS);
            unread.push_back(ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }));
        }
        waits.sequels.drain(..).for_each(|(due_us, action)| load.schedule(due_us, action));
        while let Some(update) = unread.pop_front_if(|_| !engine.is_full()) {
            engine.apply(&update)?;
        }
        peak_backlog = peak_backlog.max(engine.backlog(Tier::Covered));
        while engine.running_jobs() < pad.slots
            && !outages_s.iter().any(|outage_s| outage_s.contains(&(now_us as f64 / 1e6)))
            && let Some(job) = engine.next_job()?
        {
            running.push(Reverse((
                now_us + (job.pad_us() as f64 * (1.0 + lost_percent / 100.0)) as u64,
                job.id,
                job.steps().map(|step| step.result).collect(),
            )));
        }
        engine.take_results();
        for batch in engine.take_complete()?.iter().filter(|it| it.tier == Tier::Covered) {
            batches.reads.push((&["batch"], (batch.block.number * block_us) as f64 / 1e6, now_us));
        }
    }

    let counters = engine.counters();
    Ok(json!({
        "scenario": scenario.name, "seed": scenario.seed, "slots": pad.slots, "simulated": true,
        "operations": counters.evaluated, "extra_adds": counters.extra_adds, "peak_backlog": peak_backlog,
        "recovery_s": outages_s.iter().map(|outage_s| waits.recovery_s(outage_s.end)).reduce(f64::max),
        "until_complete_s": batches.summary(),
        "wait_s": waits.summary(),
        "computed_after_last_due_s": tenths(idle_at_us as f64 / 1e6 - scenario.last_due_s()),
    }))
}

/// When an operator is away whose vote is needed. Nothing is accepted meanwhile, so it must compute all of that itself.
fn outages_s(scenario: &Scenario) -> Vec<Range<f64>> {
    let faults = || scenario.faults.iter().filter(|fault| fault.role == Role::Operator);
    let span_s = |fault: &Fault| fault.at_s..fault.at_s + fault.for_s.unwrap_or(f64::INFINITY);
    let bad = |at_s| faults().filter(|it| span_s(it).contains(&at_s)).map(|it| it.nodes.len()).sum::<usize>();
    faults()
        .filter(|fault| fault.for_s.is_some() && bad(fault.at_s) > MOST_BAD_OPERATORS)
        .map(span_s)
        .collect()
}

/// Remembers one bit for each handle, and no manifests.
#[derive(Default)]
struct Finished {
    handles: Vec<u64>,
    rows: HashMap<(TableId, u8), u64>,
    tables: MemoryArchive,
}

impl Finished {
    fn has(&self, handle: Handle) -> bool {
        if let Some((row, bit)) = row_and_bit(handle) {
            return self.rows.get(&row).is_some_and(|steps| steps & bit != 0);
        }
        let serial = serial(handle);
        serial == 0 || self.handles.get(serial / 64).is_some_and(|word| word >> (serial % 64) & 1 == 1)
    }
}

/// Only a verdict has a step beyond 62.
fn row_and_bit(handle: Handle) -> Option<((TableId, u8), u64)> {
    Some(((handle.table()?, handle.row()?), 1 << handle.step()?.min(63)))
}

impl Archive for Finished {
    fn row(&self, handle: Handle) -> io::Result<Option<Row>> {
        Ok(self.has(handle).then(|| Row {
            place: Place::Packed(BatchId(0)),
            rejected: false,
            ciphertext: Bytes::new(),
        }))
    }

    fn put(&mut self, _: Home, _: bool, value: &Computed) {
        if let Some((row, bit)) = row_and_bit(value.handle) {
            return *self.rows.entry(row).or_default() |= bit;
        }
        let serial = serial(value.handle);
        self.handles.resize(self.handles.len().max(serial / 64 + 1), 0);
        self.handles[serial / 64] |= 1 << (serial % 64);
    }

    fn home(&self, _: Handle) -> Option<Home> {
        None
    }

    fn homes(&self) -> BTreeSet<Home> {
        BTreeSet::new()
    }

    fn discard(&mut self, _: Home) {}

    fn pack(&mut self, listing: Listing) {
        self.tables.pack(Listing { handles: Vec::new(), ..listing });
    }

    fn take_packed(&mut self) -> Vec<CompleteBatch> {
        self.tables.take_packed()
    }

    fn is_packed(&self, _: BlockId, _: Tier) -> io::Result<bool> {
        Ok(false)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.tables.get(key)
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Bytes>) {
        self.tables.set(key, value);
    }

    fn keys(&self, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        self.tables.keys(prefix)
    }
}

/// A read ends when its block is final and its last handle is computed.
#[derive(Default)]
struct Waits {
    /// Each one's classes, due time and end.
    reads: Vec<(&'static [&'static str], f64, u64)>,
    by_handle: HashMap<Handle, Vec<usize>>,
    /// For each open read that has a sequel, how many handles it lacks.
    unfinished: HashMap<usize, (usize, Action)>,
    /// The sequels of reads whose end is known, and that end.
    sequels: Vec<(u64, Action)>,
}

impl Waits {
    fn open(&mut self, reads: Vec<Read>, final_us: u64, finished: &Finished) {
        for Read { classes, due_s, mut handles, then } in reads {
            handles.retain(|&handle| !finished.has(handle));
            match then {
                Some(action) if handles.is_empty() => self.sequels.push((final_us, action)),
                then => self.unfinished.extend(then.map(|it| (self.reads.len(), (handles.len(), it)))),
            }
            for handle in handles {
                self.by_handle.entry(handle).or_default().push(self.reads.len());
            }
            self.reads.push((classes, due_s, final_us));
        }
    }

    fn computed(&mut self, handle: Handle, now_us: u64) {
        for index in self.by_handle.remove(&handle).unwrap_or_default() {
            self.reads[index].2 = self.reads[index].2.max(now_us);
            if let Some((lacking, action)) = self.unfinished.remove(&index) {
                match lacking {
                    1 => self.sequels.push((self.reads[index].2, action)),
                    _ => _ = self.unfinished.insert(index, (lacking - 1, action)),
                }
            }
        }
    }

    fn recovery_s(&self, repaired_s: f64) -> f64 {
        let ends_us =
            self.reads.iter().filter(|(_, due_s, _)| *due_s < repaired_s).map(|&(.., end_us)| end_us);
        tenths(ends_us.max().unwrap_or(0) as f64 / 1e6 - repaired_s)
    }

    fn summary(self) -> BTreeMap<&'static str, serde_json::Value> {
        assert!(self.by_handle.is_empty(), "some requests were never answered");
        let mut classes = BTreeMap::<_, Vec<f64>>::new();
        for (of_read, due_s, end_us) in self.reads {
            of_read
                .iter()
                .for_each(|&class| classes.entry(class).or_default().push(end_us as f64 / 1e6 - due_s));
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
