//! What the operators would compute, limb by limb, in the clear.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::SolValue;
use veilpay_payroll_client::{Network, Opened, Plaintext};
use veilpay_protocol::{Computation, Handle, Operation};

type Limbs = [i64; 8];

#[derive(Clone, Default)]
pub struct Values(BTreeMap<Handle, Limbs>);

impl Values {
    pub fn compute(&mut self, Computation { result, operation }: Computation) {
        let limbs = match operation.map(|it| self.0[&it]) {
            Operation::Input(input) => std::array::from_fn(|i| input.bytes[i].into()),
            Operation::Constant(value) => value.to_le_bytes().map(i64::from),
            Operation::Add(a, b) => std::array::from_fn(|i| a[i] + b[i]),
            Operation::Sub(a, b) => std::array::from_fn(|i| a[i] - b[i]),
            Operation::Neg(a) => a.map(|it| -it),
            Operation::Mul(a, factor) => {
                let [low, high] = factor.to_le_bytes().map(i64::from);
                std::array::from_fn(|i| a[i] * low + i.checked_sub(1).map_or(0, |it| a[it] * high))
            }
            Operation::Fold(a) => std::array::from_fn(|i| if i == 0 { value_of(&a) as i64 } else { 0 }),
        };
        self.0.insert(result, limbs);
    }

    pub fn open(&self, handle: B256) -> Opened {
        let limbs = self.0[&Handle(handle)][..Handle(handle).limbs().into()].to_vec();
        Opened { value: value_of(&limbs), limbs }
    }
}

fn value_of(limbs: &[i64]) -> i128 {
    limbs.iter().rfold(0, |high, &limb| high * 256 + i128::from(limb))
}

/// It begins with its value, and has the length and the tag that `Veil.sol` asks for.
pub fn input(network: &Network, app: Address, Plaintext { value, limbs, sender, seed }: Plaintext) -> Bytes {
    assert!(u128::from(value) < 1 << (8 * limbs), "{value} does not fit {limbs} limbs");
    let mut body = [&value.to_le_bytes()[..], &seed[..]].concat();
    body.resize(560 + 96 * usize::from(limbs) + 64 * limbs.next_power_of_two().ilog2() as usize, 1);
    let context = (network.chain_id, network.executor, app, sender, u16::from(limbs), keccak256(&body));
    [&body[..], &keccak256(context.abi_encode())[..8]].concat().into()
}
