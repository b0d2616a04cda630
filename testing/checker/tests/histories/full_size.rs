//! A history in the shape of a payday: many firms whose payments share blocks and checkpoints.

use std::fs;
use std::time::Instant;

use alloy_primitives::{B256, keccak256};
use veilpay_checker::{
    Entry, Gap, Opened, Record, Recorder, Verdict, check, check_folder, check_in_parts, checkpoint_root,
};
use veilpay_protocol::abi::Checkpoints;
use veilpay_protocol::{Computation, Handle, Operation, Program};

use crate::story::*;

const OPERATIONS: usize = 27;
const AMOUNTS: usize = 14;
const UNRECORDED: [Gap; 4] =
    [Gap::UnwatchedOperator, Gap::UnwatchedKeyNode, Gap::UnwatchedFinality, Gap::UnknownSigners];

#[derive(Clone, Copy)]
struct Shape {
    payments: u64,
    firms: u64,
    payments_in_a_transaction: u64,
    payments_in_a_block: u64,
    /// For each payment, beside its payslip and statement.
    flood_reads: usize,
}

const WHOLE: Shape = Shape {
    payments: 1_500_000,
    firms: 3_000,
    payments_in_a_transaction: 50,
    payments_in_a_block: 200,
    flood_reads: 2,
};
/// Every block is one of the peak.
const NATIONAL: Shape = Shape {
    payments: 625_000,
    firms: 25_000,
    payments_in_a_transaction: 25,
    payments_in_a_block: 6_250,
    flood_reads: 4,
};

/// The multiples of one input, the last of which goes into the firm's total.
fn payment(serial: u64, total: Option<Handle>) -> Vec<Computation> {
    let compute =
        |operation: Operation| Computation { result: operation.handle(9, EXECUTOR, APP).unwrap(), operation };
    let proof = (0..32).flat_map(|word| keccak256((32 * serial + word).to_be_bytes()).0);
    let mut all = vec![compute(input(proof.collect()))];
    let bonus = all[0].result;
    for count in 1..OPERATIONS {
        let other = total.filter(|_| count + 1 == OPERATIONS).unwrap_or(bonus);
        all.push(compute(Operation::Add(all[count - 1].result, other)));
    }
    all
}

fn record_reads(serial: u64, amounts: &[B256], flood_reads: usize, record: &mut impl FnMut(Record)) {
    let value = |place: usize| i128::from(serial) * (place as i128 + 1);
    for (place, &handle) in amounts.iter().enumerate() {
        record(Record::Expected { handle, value: value(place), what: "a payslip".into() });
    }
    for (from, to) in [(0, 1), (1, AMOUNTS)].into_iter().chain((2..).zip(3..).take(flood_reads)) {
        let (request, handles) = (keccak256(&amounts[from][1..]), amounts[from..to].to_vec());
        record(Record::Asked { request, reader: WORKER, handles, entitled: true });
        let open = |place| Opened {
            value: value(place),
            digest: digest_of(amounts[place]),
            key_nodes: (0..9).collect(),
        };
        record(Record::Answered { request, opened: (from..to).map(open).collect() });
    }
}

fn payday(shape: Shape, mut record: impl FnMut(Record)) {
    let Shape { payments, firms, payments_in_a_transaction, payments_in_a_block, flood_reads } = shape;
    record(Record::Setup(setup()));
    let mut totals = vec![None; firms as usize];
    for number in 1..=payments / payments_in_a_block {
        let (mut logs, mut handles) = (Vec::new(), Vec::new());
        for serial in number * payments_in_a_block..(number + 1) * payments_in_a_block {
            let total = &mut totals[(serial / payments_in_a_transaction % firms) as usize];
            let computations = payment(serial, *total);
            *total = Some(computations[OPERATIONS - 1].result);
            let results: Vec<_> = computations.iter().map(|it| it.result.0).collect();
            let program = Program { app: APP, sponsor: APP, computations, ..Program::default() };
            logs.extend([
                log(EXECUTOR, &program.to_abi()),
                grant_forever(results[..AMOUNTS].to_vec(), WORKER),
            ]);
            record(Record::Input { handle: results[0], value: serial.into() });
            record_reads(serial, &results[..AMOUNTS], flood_reads, &mut record);
            handles.extend(results);
        }
        let digests: Vec<_> = handles.iter().copied().map(digest_of).collect();
        let root = checkpoint_root(handles.into_iter().zip(digests.iter().copied())).unwrap();
        logs.push(log(
            CHECKPOINTS,
            &Checkpoints::Recorded { blockHash: hash_of(number), batch: 2 * number, root },
        ));
        record(block(number, logs));
        record(Record::Manifest { batch: 2 * number, digests });
    }
}

#[test]
fn a_payday_that_is_checked_firm_by_firm_has_the_same_faults_as_the_whole() {
    let (mut entries, mut answers) = (Vec::new(), 0);
    payday(Shape { payments: 600, firms: 5, ..WHOLE }, |mut record| {
        if let Record::Answered { opened, .. } = &mut record {
            answers += 1;
            match answers % 200 {
                1 => opened[0].value += 1,
                2 => opened[0].digest = B256::ZERO,
                3 => return,
                _ => {}
            }
        }
        entries.push(Entry { at_ms: 0, record });
    });
    let split = check_in_parts(4_000, |visit| {
        entries.iter().cloned().for_each(visit);
        Ok(())
    });
    let whole = check(&entries.into_iter().collect());
    let found = whole.violations;
    assert_eq!([found.wrong, found.changed, found.unanswered, found.total()], [12, 12, 12, 36]);
    assert_eq!(Verdict { examples: whole.examples.clone(), ..split.unwrap() }, whole);
}

// Off by default. Gain: times the checker on a whole payday. Why off: it needs a release build, minutes, and 7 GB of
// disk. Turn on: after a change to the checker's cost. See journal/a-benchmark-for-the-whole-payday.md.
#[test]
#[ignore = "a measurement: run it with --release --ignored --nocapture"]
fn a_whole_payday() {
    time_the_check(WHOLE);
}

#[test]
#[ignore = "a measurement, like `a_whole_payday`"]
fn a_national_payday() {
    time_the_check(NATIONAL);
}

fn time_the_check(shape @ Shape { payments, flood_reads, .. }: Shape) {
    let dir = tempfile::tempdir().unwrap();
    let recorder = Recorder::create(dir.path(), "all").unwrap();
    payday(shape, |record| recorder.record(record));
    recorder.flush().unwrap();

    let started = Instant::now();
    let verdict = check_folder(dir.path()).unwrap();
    let megabytes = dir.path().join("all.history").metadata().unwrap().len() >> 20;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default();
    println!("{verdict}{megabytes} MiB, read and checked in {:.1?}; {peak}", started.elapsed());
    assert!(verdict.is_clean_but_for(&UNRECORDED));
    assert_eq!(
        (verdict.checked.handles, verdict.checked.plaintexts),
        (27 * payments, (AMOUNTS + flood_reads) as u64 * payments)
    );
}
