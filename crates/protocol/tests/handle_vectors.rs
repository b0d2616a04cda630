//! The executor contract is held to the same file by `contracts/test/Vectors.t.sol`.

use alloy_primitives::Bytes;
use serde::Deserialize;
use veilpay_protocol::{Address, B256, Handle, Input, Operation};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Vectors {
    chain_id: u64,
    executor: Address,
    app: Address,
    sender: Address,
    operations: Vec<Vector>,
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

#[test]
fn every_operation_gets_the_handle_that_the_executor_mints() {
    let Vectors { chain_id, executor, app, sender, operations } =
        serde_json::from_str(include_str!("../../../vectors/handles.json")).unwrap();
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
