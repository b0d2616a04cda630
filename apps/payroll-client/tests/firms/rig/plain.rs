//! What the operators would compute, limb by limb, in the clear.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::SolValue;
use veilpay_payroll_client::{Network, Opened, Plaintext, Plaintexts};
use veilpay_protocol::{Computation, Handle, Operation};

type Limbs = [i64; 8];

const LIMB_BYTES: usize = 64;
// After a value's eight bytes.
const WIDTH: usize = 8;
const SPOILED: usize = 9;

#[derive(Clone, Default)]
pub struct Values(BTreeMap<Handle, Limbs>);

impl Values {
    pub fn compute(&mut self, Computation { result, operation }: Computation) {
        let limbs = match operation.map(|it| self.0[&it]) {
            Operation::Input(input) => std::array::from_fn(|i| input.bytes[i].into()),
            Operation::Verdict(batch) => {
                std::array::from_fn(|i| (i == 0 && batch.bytes[SPOILED] == 1).into())
            }
            Operation::BatchedInput([0, ..], ciphertext) => std::array::from_fn(|i| ciphertext[i].into()),
            Operation::BatchedInput(..) => Limbs::default(),
            Operation::Constant(value) => value.to_le_bytes().map(i64::from),
            Operation::Add(a, b) => std::array::from_fn(|i| a[i] + b[i]),
            Operation::Sub(a, b) => std::array::from_fn(|i| a[i] - b[i]),
            Operation::Neg(a) => a.map(|it| -it),
            Operation::Mul(a, factor) => {
                let [low, high] = factor.to_le_bytes().map(i64::from);
                std::array::from_fn(|i| a[i] * low + i.checked_sub(1).map_or(0, |it| a[it] * high))
            }
            Operation::Fold(a) => folded(a),
            Operation::Both(a, b) => folded(if value_of(&b) == 0 { a } else { b }),
        };
        self.0.insert(result, limbs);
    }

    pub fn open(&self, handle: B256) -> Opened {
        let limbs = self.0[&Handle(handle)][..Handle(handle).limbs().into()].to_vec();
        Opened { value: value_of(&limbs), limbs }
    }
}

fn folded(limbs: Limbs) -> Limbs {
    std::array::from_fn(|i| if i == 0 { value_of(&limbs) as i64 } else { 0 })
}

fn value_of(limbs: &[i64]) -> i128 {
    limbs.iter().rfold(0, |high, &limb| high * 256 + i128::from(limb))
}

/// It begins with its value, and has the length and the tag that `Veil.sol` asks for.
pub fn input(network: &Network, app: Address, Plaintext { value, limbs, sender, seed }: Plaintext) -> Bytes {
    assert!(u128::from(value) < 1 << (8 * limbs), "{value} does not fit {limbs} limbs");
    let mut body = [&value.to_le_bytes()[..], &seed[..]].concat();
    body.resize(560 + 96 * usize::from(limbs) + 64 * limbs.next_power_of_two().ilog2() as usize, 1);
    tagged(network, app, sender, limbs.into(), body)
}

/// Each ciphertext begins with its value and its width. If it `is_spoiled`, its proof fails.
pub fn batch(
    network: &Network,
    app: Address,
    Plaintexts { values, sender, seed }: Plaintexts,
    is_spoiled: bool,
) -> Bytes {
    let mut body = Vec::new();
    for &(value, limbs) in &values {
        assert!(u128::from(value) < 1 << (8 * limbs), "{value} does not fit {limbs} limbs");
        let end = body.len() + LIMB_BYTES * usize::from(limbs);
        body.extend([&value.to_le_bytes()[..], &[limbs, is_spoiled.into()], &seed[..]].concat());
        body.resize(end, 1);
    }
    let limbs = body.len() / LIMB_BYTES;
    body.resize(veilpay_cipher::batch_len(limbs) - 8, 0);
    tagged(network, app, sender, limbs, body)
}

/// What [`batch`] was given.
pub fn values_in(mut batch: &[u8]) -> Vec<(u64, u8)> {
    let mut values = Vec::new();
    while let limbs @ 1.. = batch[WIDTH] {
        values.push((u64::from_le_bytes(batch[..WIDTH].try_into().unwrap()), limbs));
        batch = &batch[LIMB_BYTES * usize::from(limbs)..];
    }
    values
}

fn tagged(network: &Network, app: Address, sender: Address, limbs: usize, body: Vec<u8>) -> Bytes {
    let context = (network.chain_id, network.executor, app, sender, limbs as u64, keccak256(&body));
    [&body[..], &keccak256(context.abi_encode())[..8]].concat().into()
}
