//! A table's event, as nodes decode it.

use std::collections::HashSet;

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolEvent;
use proptest::prelude::*;
use veilpay_protocol::abi::Executor::{self, TableRan};
use veilpay_protocol::table::code::{self, Step, Value};
use veilpay_protocol::table::{FOOTER, RanTable, Table};
use veilpay_protocol::{Contracts, Event, Handle, Operation};

const APP: Address = Address::repeat_byte(0xa0);
const READER: Address = Address::repeat_byte(0xb0);

fn constant(value: u64) -> Handle {
    Operation::Constant(value).handle(1, Address::ZERO, APP).unwrap()
}

/// Each row adds its input to its cell. The footer has a total of those, and one more input.
fn event(rows: u8, skipped: u8) -> TableRan {
    let steps = [
        Step::Input(2),
        Step::Compute(Operation::Add(Value::Step(0), Value::Column(0))),
        Step::Total(Value::Shared(0), Value::Step(1)),
        Step::Input(1),
    ];
    let limbs = 2 * (usize::from(rows) + skipped.count_ones() as usize) + 1;
    let call = Executor::Table {
        code: code::encode(&steps).into(),
        rowSteps: 2,
        shared: constant(1000).0.into(),
        cells: (0..rows).flat_map(|row| constant(u64::from(row) << 16).0).collect(),
        accounts: (0..rows).map(Address::with_last_byte).collect(),
        inputs: (0..limbs).flat_map(|limb| [limb as u8; 64]).collect(),
        skipped: U256::from(skipped),
        marked: U256::from(0b10),
        rowGrants: U256::from(0b10),
        reader: READER,
        readerGrants: U256::from(0b101),
        ..Default::default()
    };
    Table::event_of(1, Address::ZERO, APP, call).unwrap()
}

#[test]
fn a_table_is_its_verdict_then_its_rows_then_its_sums_and_skipped_rows_keep_their_inputs() {
    let RanTable { grants, program } = RanTable::from_abi(&event(3, 0b10)).unwrap();
    let at = |row, step| grants.table.handle(row, step).unwrap();
    let results: Vec<_> = program.computations.iter().map(|it| it.result).collect();
    let (verdict, sums) = (results[0], &results[7..9]);
    let input =
        |limbs: &[u8]| Operation::BatchedInput(verdict, limbs.iter().flat_map(|&it| [it; 64]).collect());
    let expected = [
        input(&[0, 1]),
        Operation::Add(at(0, 0), constant(0)),
        input(&[4, 5]),
        Operation::Add(at(1, 0), constant(1 << 16)),
        input(&[6, 7]),
        Operation::Add(at(2, 0), constant(2 << 16)),
        Operation::Add(at(0, 1), at(1, 1)),
        Operation::Add(sums[0], at(2, 1)),
        Operation::Add(constant(1000), sums[1]),
        input(&[8]),
    ];
    assert_eq!(Vec::from_iter(program.computations[1..].iter().map(|it| it.operation.clone())), expected);
    let Operation::Verdict(batch) = &program.computations[0].operation else { panic!("no verdict") };
    assert_eq!(batch.widths[..], [2, 2, 2, 2, 1]);
    assert_eq!(results[9..], [at(FOOTER, 2), at(FOOTER, 3)]);
    assert_eq!(program.awaited, [at(0, 1), at(1, 1), at(2, 1)]);
    // The first row's cell has one limb, and the others' three.
    assert_eq!(at(0, 1).limbs(), 3);
    for nobodys in [verdict, sums[0], sums[1]] {
        assert!(!grants.allows(READER, nobodys) && !grants.allows(Address::with_last_byte(1), nobodys));
    }
}

#[test]
fn each_account_reads_its_own_row_and_can_prove_that() {
    let grants = RanTable::from_abi(&event(5, 0)).unwrap().grants;
    let (table, worker) = (&grants.table, Address::with_last_byte(3));
    let all = (0..=FOOTER).flat_map(|row| table.handles(row, U256::MAX));
    let readable: Vec<_> = all.filter(|&handle| grants.allows(worker, handle)).collect();
    assert_eq!(readable, [table.handle(3, 1).unwrap()]);
    assert!(grants.readable(3).eq(readable.iter().copied()));
    assert!(table.grants(worker, readable[0], grants.prove(3).as_ref()));
    assert!(!table.grants(worker, table.handle(2, 1).unwrap(), grants.prove(2).as_ref()));
    assert_eq!(grants.shown_for(worker, &readable), table.as_grants(grants.prove(3).as_ref()));

    let readers = [table.handle(0, 0), table.handle(4, 0), table.handle(FOOTER, 2)].map(Option::unwrap);
    assert!(readers.iter().all(|&handle| grants.allows(READER, handle)));
    assert_eq!(grants.shown_for(READER, &readers), table.as_grants(None));
    assert!(grants.shown_for(worker, &readers).is_empty());
}

#[test]
fn an_id_covers_all_that_decides_a_value_or_a_grant() {
    let changes: [fn(&mut TableRan); 12] = [
        |it| it.app = READER,
        |it| it.shapes = [&it.shapes[..27], &[0]].concat().into(),
        |it| it.table.code = [&it.table.code[..it.table.code.len() - 1], &[2]].concat().into(),
        |it| it.table.shared = constant(7).0.into(),
        |it| it.table.cells = constant(7).0.repeat(2).into(),
        |it| it.table.inputs = Bytes::new(),
        |it| it.table.sender = READER,
        |it| it.table.skipped = U256::ONE,
        |it| it.table.accounts.swap(0, 1),
        |it| it.table.notes = vec![[1].into(), [].into()],
        |it| it.table.rowGrants = U256::ONE,
        |it| it.table.reader = APP,
    ];
    let is_derived =
        |event: &TableRan| RanTable::from_abi(event).unwrap().grants.table.is_derived(1, Address::ZERO);
    assert!(is_derived(&event(2, 0)));
    for (index, change) in changes.into_iter().enumerate() {
        let mut event = event(2, 0);
        change(&mut event);
        assert!(!is_derived(&event), "{index}");
    }
}

#[test]
fn a_follower_without_programs_gets_the_same_grants_and_no_other_contract_can_emit_a_table() {
    let (log, contracts) = (event(3, 0).encode_log_data(), Contracts::default());
    let [all, few] = [Event::decode, Event::decode_without_programs].map(|decode| {
        assert_eq!(decode(&contracts, APP, log.topics(), &log.data).unwrap(), None);
        let Ok(Some(Event::Table(ran))) = decode(&contracts, contracts.executor, log.topics(), &log.data)
        else {
            panic!("no table")
        };
        ran
    });
    assert!(all.grants == few.grants && few.program.computations.is_empty());
}

#[test]
fn a_tables_handles_are_spread_evenly() {
    let marks = RanTable::from_abi(&event(255, 0)).unwrap().program.awaited;
    for shift in [0, 60] {
        let mut counts = [0; 16];
        marks.iter().for_each(|mark| counts[(mark.spread() >> shift) as usize % 16] += 1);
        assert!(counts.iter().all(|count| (4..32).contains(count)), "{counts:?}");
    }
}

fn any_step() -> impl Strategy<Value = Step> {
    let value = || prop_oneof![4 => (0..4u8).prop_map(Value::Step), 1 => (0..2u8).prop_map(Value::Shared), 1 => (0..2u8).prop_map(Value::Column)];
    prop_oneof![
        (0..10u8).prop_map(Step::Input),
        Just(Step::Refused),
        any::<u64>().prop_map(|it| Step::Compute(Operation::Constant(it))),
        (value(), value()).prop_map(|(a, b)| Step::Compute(Operation::Sub(a, b))),
        (value(), value()).prop_map(|(a, b)| Step::Total(a, b)),
        value().prop_map(Step::Check),
        (value(), value()).prop_map(|(a, b)| Step::Both(a, b)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn any_code_is_refused_or_makes_each_handle_once_and_before_it_is_used(
        steps in prop::collection::vec(any_step(), 1..5), row_steps in 0..5u8, rows in 1..4u8, skipped: [u64; 4],
    ) {
        let mut event = event(rows, 0);
        event.shapes = [1, 0, 0, 0, 0, 0, 1].repeat(steps.len()).into();
        (event.table.code, event.table.rowSteps) = (code::encode(&steps).into(), row_steps);
        event.table.skipped = U256::from_limbs(skipped);
        prop_assert_eq!(code::parse(&event.table.code), Ok(steps));
        let mut made = HashSet::new();
        for it in RanTable::from_abi(&event).into_iter().flat_map(|ran| ran.program.computations) {
            prop_assert!(it.operation.operands().all(|operand| operand.table().is_none() || made.contains(&operand)));
            prop_assert!(made.insert(it.result));
        }
    }
}
