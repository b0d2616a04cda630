//! A stand-in for the cipher and the executor, for tests and simulations: a ciphertext is a plain integer.

use std::collections::HashMap;

use alloy_primitives::{Address, U256, keccak256};
use bytes::Bytes;
use veilpay_protocol::abi::Executor::{self, TableRan};
use veilpay_protocol::table::code::{self, Step};
use veilpay_protocol::table::{RanTable, Table, TableGrants};
use veilpay_protocol::{Handle, Operation};

use crate::{Computed, Engine, Job, MemoryArchive};

/// Like the executor's, but always of one limb and with no bound, so that any graph is allowed.
pub fn handle(operation: &Operation) -> Handle {
    let (code, lhs, rhs) = operation.words();
    let mut word = keccak256([&[code], lhs.as_slice(), rhs.as_slice()].concat());
    word[25] = 1;
    Handle(word)
}

/// What [`table`] runs. Its inputs have one limb.
#[derive(Default)]
pub struct TableCall {
    pub app: Address,
    pub rows: u8,
    pub row: Vec<Step>,
    pub footer: Vec<Step>,
    pub shared: Vec<Handle>,
    pub cells: Vec<Handle>,
    /// The inputs count up from this. With `None`, their proof fails.
    pub first_input: Option<u8>,
    pub marked: Option<u8>,
}

/// A covered table whose handles are like those of [`handle`].
pub fn table(call: TableCall) -> RanTable {
    let (steps, packed) = ([&call.row[..], &call.footer].concat(), |handles: &[Handle]| {
        handles.iter().flat_map(|it| it.0).collect()
    });
    let count = |steps: &[Step]| steps.iter().filter(|step| matches!(step, Step::Input(_))).count();
    let inputs = 0..usize::from(call.rows) * count(&call.row) + count(&call.footer);
    let mut event = TableRan {
        app: call.app,
        sponsor: call.app,
        shapes: [1, 0, 0, 0, 0, 0, 0].repeat(steps.len()).into(),
        table: Executor::Table {
            code: code::encode(&steps).into(),
            rowSteps: call.row.len() as u8,
            shared: packed(&call.shared),
            cells: packed(&call.cells),
            accounts: (0..call.rows).map(Address::with_last_byte).collect(),
            inputs: inputs
                .filter_map(|at| Some([call.first_input?.wrapping_add(at as u8); 64]))
                .flatten()
                .collect(),
            marked: call.marked.map_or(U256::ZERO, |step| U256::ONE << step),
            ..Default::default()
        },
        ..Default::default()
    };
    let grants = TableGrants::from_abi(&event).expect("it has rows");
    event.id = Table::new(1, Address::ZERO, grants.table.header().clone()).id();
    RanTable::from_abi(&event).expect("its steps name what is there")
}

pub fn ciphertext(value: i64) -> Bytes {
    value.to_be_bytes().to_vec().into()
}

/// Folding changes the value here, so that a skipped fold shows. A batch fails only if it is empty, and each of its
/// inputs is its first byte.
pub fn evaluate(operation: &Operation, values: &HashMap<Handle, i64>) -> i64 {
    match operation.map(|operand| values[&operand]) {
        Operation::Constant(value) => value as i64,
        Operation::Add(a, b) => a.wrapping_add(b),
        Operation::Sub(a, b) => a.wrapping_sub(b),
        Operation::Neg(a) => a.wrapping_neg(),
        Operation::Mul(a, factor) => a.wrapping_mul(factor.into()),
        Operation::Fold(a) => a.rotate_left(7),
        Operation::Both(a, 0) | Operation::Both(_, a) => a,
        Operation::Verdict(batch) => batch.bytes.is_empty().into(),
        Operation::BatchedInput(0, ciphertext) => ciphertext.first().map_or(0, |&byte| byte.into()),
        Operation::BatchedInput(..) => 0,
        Operation::Input(_) => unreachable!("plain graphs have constants instead"),
    }
}

/// The next job that loads. It panics if the engine has lost an operand.
pub fn next_job(engine: &mut Engine<MemoryArchive>) -> Option<Job> {
    loop {
        let job = engine.next_job().expect("memory does not fail")?;
        let id = job.id;
        match job.load(engine.archive()).expect("memory does not fail") {
            Ok(job) => return Some(job),
            Err(operand) => engine.cannot_load(id, operand).expect("no operand is lost"),
        }
    }
}

/// What a worker would bring back.
pub fn work(job: &Job) -> Vec<Computed> {
    let number =
        |bytes: &Bytes| i64::from_be_bytes(bytes[..].try_into().expect("a forgery became an operand"));
    let mut values: HashMap<_, _> =
        job.operands.iter().map(|(handle, bytes)| (*handle, number(bytes))).collect();
    let results = job.steps.iter().map(|step| {
        let value = evaluate(&step.operation, &values);
        values.insert(step.result, value);
        Computed { handle: step.result, ciphertext: ciphertext(value) }
    });
    results.collect()
}
