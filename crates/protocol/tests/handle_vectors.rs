//! The executor contract is held to the same file by `contracts/test/Vectors.t.sol`.

use alloy_primitives::Bytes;
use serde::Deserialize;
use veilpay_protocol::{
    Address, B256, Handle, Input, Operation, Program, ProgramId, abi::Executor::ProgramRan,
};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Vectors {
    chain_id: u64,
    executor: Address,
    app: Address,
    sender: Address,
    program: ProgramVector,
    operations: Vec<Vector>,
}

/// All the operations, and marks of the last result and the first.
#[derive(Deserialize)]
struct ProgramVector {
    code: Bytes,
    operands: Bytes,
    inputs: Vec<Bytes>,
}

#[derive(Deserialize)]
struct Vector {
    name: String,
    op: u8,
    input: Option<Bytes>,
    lhs: B256,
    rhs: B256,
    limbs: u8,
    bound: u64,
    handle: Handle,
}

fn vectors() -> Vectors {
    serde_json::from_str(include_str!("../../../vectors/handles.json")).unwrap()
}

#[test]
fn every_operation_gets_the_handle_that_the_executor_mints() {
    let Vectors { chain_id, executor, app, sender, operations, .. } = vectors();
    assert!((0..=6).all(|op| operations.iter().any(|vector| vector.op == op)));

    for Vector { name, op, input, lhs, rhs, limbs, bound, handle } in operations {
        let operation = match input {
            Some(bytes) => Operation::Input(Box::new(Input { app, sender, limbs, bytes: bytes.0 })),
            None => Operation::from_words(op, lhs, rhs).unwrap(),
        };
        assert_eq!(operation.words(), (op, lhs, rhs), "{name}");
        assert_eq!(operation.handle(chain_id, executor, app), Ok(handle), "{name}");
        assert_eq!((handle.limbs(), handle.bound()), (limbs, bound), "{name}");
    }
}

#[test]
fn the_code_that_the_executor_runs_decodes_to_the_operations_of_its_results() {
    let Vectors { chain_id, executor, app, sender, program, operations } = vectors();
    let ProgramVector { code, operands, inputs } = program;
    let results = operations.iter().flat_map(|vector| vector.handle.0).collect();
    let event = ProgramRan {
        app,
        sponsor: sender,
        id: 7 << 32 | 2,
        buildsOn: vec![5 << 32],
        code,
        operands,
        inputs,
        results,
    };
    let program = Program::from_abi(event).unwrap();

    assert_eq!(program.id, Some(ProgramId { block: 7, index: 2 }));
    assert_eq!(program.builds_on, [ProgramId { block: 5, index: 0 }]);
    assert_eq!(program.awaited, [operations[25].handle, operations[0].handle]);
    for (computation, vector) in program.computations.iter().zip(&operations) {
        assert_eq!(
            computation.operation.handle(chain_id, executor, app),
            Ok(vector.handle),
            "{}",
            vector.name
        );
    }
    assert_eq!(Program::from_abi(program.to_abi()), Ok(program));
}
