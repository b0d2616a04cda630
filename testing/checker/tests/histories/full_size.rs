//! How long a large history takes, for `docs/faults.md`. It asserts no speed.

use std::time::Instant;

use alloy_primitives::keccak256;
use veilpay_checker::{History, Opened, Record, Recorder, Released, Watched, Way, check, checkpoint_root};
use veilpay_protocol::Operation;
use veilpay_protocol::abi::Checkpoints;

use crate::story::*;

const BLOCKS: u64 = 400;
const REQUESTS_IN_A_BLOCK: u64 = 1000;

// Off by default. Gain: times the checker on a large history. No figure of it is in the journal. Why off: it
// is a measurement, and needs a release build. Turn on: after a change to the checker's cost. No journal
// entry covers it.
#[test]
#[ignore = "a measurement: run it with --release --ignored --nocapture"]
fn two_million_operations_and_400_000_requests() {
    let dir = tempfile::tempdir().unwrap();
    let recorder = Recorder::create(dir.path(), "all").unwrap();
    recorder.record(Record::Setup(setup()));
    for node in (0..4).flat_map(|index| [Watched::Operator(index), Watched::KeyNode(index)]) {
        recorder.record(Record::Watching { node, clock_error_ms: 0 });
    }
    for number in 1..=BLOCKS {
        let (mut logs, mut handles, mut asked) = (Vec::new(), Vec::new(), Vec::new());
        for serial in number * REQUESTS_IN_A_BLOCK..(number + 1) * REQUESTS_IN_A_BLOCK {
            let first = compute(&mut logs, input(serial.to_be_bytes().repeat(16)));
            recorder.record(Record::Input { handle: first.0, value: serial.into() });
            let mut sum = first;
            handles.push(first.0);
            for _ in 0..4 {
                sum = compute(&mut logs, Operation::Add(sum, first));
                handles.push(sum.0);
            }
            let id = keccak256(serial.to_be_bytes());
            logs.extend([grant(sum.0, APP), request(id, sum.0, false)]);
            asked.push((id, sum.0, 5 * i128::from(serial)));
        }
        let root = checkpoint_root(handles.iter().map(|&handle| (handle, digest_of(handle)))).unwrap();
        logs.push(log(CHECKPOINTS, &Checkpoints::Recorded { batch: 2 * number, root }));
        recorder.record(block(number, logs));
        recorder.record(Record::Manifest {
            batch: 2 * number,
            digests: handles.into_iter().map(digest_of).collect(),
        });

        let votes: Vec<_> = asked.iter().map(|&(_, handle, _)| (handle, digest_of(handle))).collect();
        (0..20).for_each(|operator| recorder.record(Record::Votes { operator, votes: votes.clone() }));
        let shares = |&(request, handle, _): &_| Released {
            request,
            way: Way::Ledger,
            block: number,
            digests: vec![digest_of(handle)],
        };
        let released: Vec<_> = asked.iter().map(shares).collect();
        for key_node in 0..13 {
            recorder.record(Record::Shares {
                key_node,
                finalized: number,
                tampered: false,
                released: released.clone(),
            });
        }
        for (request, handle, value) in asked {
            recorder.record(Record::Asked { request, reader: WORKER, handles: vec![handle], entitled: true });
            let opened = vec![Opened { value, digest: digest_of(handle), key_nodes: (0..9).collect() }];
            recorder.record(Record::Answered { request, opened });
        }
    }
    recorder.flush().unwrap();

    let started = Instant::now();
    let verdict = check(&History::load(dir.path()).unwrap());
    let megabytes = dir.path().join("all.history").metadata().unwrap().len() >> 20;
    println!("{verdict}{megabytes} MB, read and checked in {:.1?}", started.elapsed());
    assert!(verdict.violations.total() == 0);
    assert_eq!((verdict.checked.handles, verdict.checked.plaintexts), (2_000_000, 400_000));
}
