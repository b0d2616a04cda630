//! A stand-in for the cipher and the executor, for tests and simulations: a ciphertext is a plain integer.

use std::collections::HashMap;

use alloy_primitives::keccak256;
use bytes::Bytes;
use veilpay_protocol::{Handle, Operation};

use crate::{Computed, Job};

/// Like the executor's, but always of one limb and with no bound, so that any graph is allowed.
pub fn handle(operation: &Operation) -> Handle {
    let (code, lhs, rhs) = operation.words();
    let mut word = keccak256([&[code], lhs.as_slice(), rhs.as_slice()].concat());
    word[25] = 1;
    Handle(word)
}

pub fn ciphertext(value: i64) -> Bytes {
    value.to_be_bytes().to_vec().into()
}

/// Folding changes the value here, so that a skipped fold shows.
pub fn evaluate(operation: &Operation, values: &HashMap<Handle, i64>) -> i64 {
    match operation.map(|operand| values[&operand]) {
        Operation::Constant(value) => value as i64,
        Operation::Add(a, b) => a.wrapping_add(b),
        Operation::Sub(a, b) => a.wrapping_sub(b),
        Operation::Neg(a) => a.wrapping_neg(),
        Operation::Mul(a, factor) => a.wrapping_mul(factor.into()),
        Operation::Fold(a) => a.rotate_left(7),
        Operation::Input(_) => unreachable!("plain graphs have constants instead"),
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
