//! A table that the nodes' decoder and the checker's must both make the same of.

use alloy_primitives::{Address, B256, U256, keccak256};
use veilpay_checker::{Opened, Record, Released, Way};
use veilpay_protocol::abi::{Checkpoints, Executor};
use veilpay_protocol::checkpoint::Tree;
use veilpay_protocol::table::code::{self, Step, Value};
use veilpay_protocol::table::{FOOTER, RanTable, Table};
use veilpay_protocol::{Digest, Operation, Vote};

use crate::story::*;

const READER: Address = Address::repeat_byte(0xb1);
const NET: u8 = 2;
const TOTAL: u8 = 3;
const REFUSED: u8 = 5;
const INPUTS: &[u8] = &[7; 2000];
/// Of four rows, of which the table skips the second, and then of the footer.
const AMOUNTS: [i128; 5] = [10, 999, 20, 30, 4];

/// The honest story, with a table in its second block whose second row is the worker's.
fn story_with_table(change: impl FnOnce(&mut Executor::TableRan)) -> (Story, Table) {
    let mut story = Story::honest();
    let steps = [
        Step::Input(4),
        Step::Compute(Operation::Add(Value::Step(0), Value::Column(0))),
        Step::Compute(Operation::Mul(Value::Step(1), 300)),
        Step::Total(Value::Shared(0), Value::Step(NET)),
        Step::Drain(Value::Step(TOTAL), Value::Column(0)),
        Step::Refused,
        Step::Input(1),
        Step::Check(Value::Step(REFUSED)),
    ];
    let call = Executor::Table {
        code: code::encode(&steps).into(),
        rowSteps: 3,
        shared: story.salary.into(),
        cells: [story.net, story.salary, story.salary].concat().into(),
        accounts: vec![APP, WORKER, APP],
        notes: vec![[1].into(), [].into(), [2, 3].into()],
        inputs: INPUTS.into(),
        skipped: U256::from(0b10),
        rowGrants: U256::ONE << NET,
        reader: READER,
        readerGrants: U256::ONE << TOTAL,
        ..Default::default()
    };
    let mut event = Table::event_of(9, EXECUTOR, APP, call).unwrap();
    let ran = RanTable::from_abi(&event).unwrap();
    change(&mut event);
    story.logs(2).insert(0, log(EXECUTOR, &event));

    let vote = |handle: veilpay_protocol::Handle| Vote { handle, digest: Digest(digest_of(handle.0)) };
    let manifest: Vec<_> = ran.program.computations.iter().map(|it| vote(it.result)).collect();
    let root = Tree::new(&manifest).root();
    story.logs(3).push(log(CHECKPOINTS, &Checkpoints::Recorded { blockHash: hash_of(2), batch: 4, root }));
    story.add(
        ENDED_MS,
        Record::Manifest { batch: 4, digests: manifest.iter().map(|it| it.digest.0).collect() },
    );
    (0..3).for_each(|operator| story.add(0, Record::Endorsement { operator, batch: 4, root }));
    story.add(0, Record::Batch { hash: keccak256(INPUTS), values: Some(AMOUNTS.into()) });
    (story, ran.grants.table.clone())
}

/// The worker asks on the ledger, in block 3, and is given `value`.
fn read(story: &mut Story, handle: B256, value: i128) {
    let (id, digest) = (keccak256(handle), digest_of(handle));
    story.logs(3).push(request(id, handle, false));
    story.add(0, Record::Asked { request: id, reader: WORKER, handles: vec![handle], entitled: false });
    for key_node in 0..3 {
        let released = vec![Released { request: id, way: Way::Ledger, block: 3, digests: vec![digest] }];
        story.add(SHARED_MS, Record::Shares { key_node, finalized: 3, tampered: false, released });
    }
    let opened = vec![Opened { value, digest, key_nodes: vec![0, 1, 2] }];
    story.add(ANSWERED_MS, Record::Answered { request: id, opened });
}

fn expect(story: &mut Story, table: &Table, values: &[(u8, u8, i128)]) {
    for &(row, step, value) in values {
        story.add(
            0,
            Record::Expected { handle: table.handle(row, step).unwrap().0, value, what: String::new() },
        );
    }
}

#[test]
fn a_tables_values_grants_and_checkpoint_follow_from_its_event() {
    let (mut story, table) = story_with_table(|_| {});
    let total = 5000 + 300 * (10 + NET_PAY + 20 + 5000 + 30 + 5000);
    let footer = [(TOTAL, total), (4, total - NET_PAY - 10_000), (REFUSED, 0), (6, 4)];
    expect(&mut story, &table, &footer.map(|(step, value)| (FOOTER, step, value)));
    read(&mut story, table.handle(1, NET).unwrap().0, 300 * 5020);
    read(&mut story, table.handle(FOOTER, 7).unwrap().0, 0);
    assert_eq!(story.violations(), []);
    assert_eq!(story.verdict().checked.plaintexts, 3);
}

#[test]
fn a_batch_that_must_be_rejected_makes_every_input_zero() {
    let (mut story, table) = story_with_table(|_| {});
    edit!(story, Record::Batch { values, .. } => *values = None);
    expect(&mut story, &table, &[(1, NET, 300 * 5000), (FOOTER, REFUSED, 1), (FOOTER, 6, 0)]);
    assert_eq!(story.violations(), []);
    read(&mut story, table.handle(1, NET).unwrap().0, 300 * 5020);
    assert_eq!(story.violations(), [("wrong", 1)]);
}

#[test]
fn another_row_another_step_or_the_footer_is_a_leak() {
    let total = 5000 + 300 * (10 + NET_PAY + 20 + 5000 + 30 + 5000);
    for (row, step, value) in [(2, NET, 300 * 5030), (1, 1, 5020), (FOOTER, TOTAL, total)] {
        let (mut story, table) = story_with_table(|_| {});
        read(&mut story, table.handle(row, step).unwrap().0, value);
        assert_eq!(story.violations(), [("leaked", 1)]);
    }
}

#[test]
fn a_table_whose_id_does_not_cover_its_contents_is_wrong() {
    let changes: [fn(&mut Executor::TableRan); 4] = [
        |it| it.table.accounts[0] = WORKER,
        |it| it.table.notes[1] = [9].into(),
        |it| it.table.rowGrants = U256::from(7),
        |it| it.table.sender = WORKER,
    ];
    for change in changes {
        assert_eq!(story_with_table(change).0.violations(), [("wrong", 1)]);
    }
}
