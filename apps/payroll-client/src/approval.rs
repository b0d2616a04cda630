//! Steps, and the one signature that approves them all (`Approvals.sol`).

use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use serde::{Deserialize, Serialize};

use crate::{
    Message, Network,
    abi::{Approvals, Contract},
    message::PayrollApproval,
};

/// The longest that an approval is made to last. A second approver may be away for a long weekend.
pub(crate) const LONGEST_VALIDITY_S: u64 = 4 * 86_400;

/// Calls that take effect together, in one transaction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    /// Each is a call of the firm.
    pub calls: Vec<Bytes>,
    /// From a formula, since an estimate would run a large batch several times more. `None` for a small call.
    pub gas: Option<u64>,
}

impl Step {
    pub(crate) fn of(call: impl SolCall, gas: Option<u64>) -> Self {
        Self { calls: vec![call.abi_encode().into()], gas }
    }
}

/// Steps under their root, which is what the officers sign.
pub struct Approval<'a> {
    steps: &'a [Step],
    tree: Tree,
    signed: PayrollApproval,
}

impl<'a> Approval<'a> {
    /// It holds while the firm's terms have this version, and until a time in Unix seconds.
    pub fn new(steps: &'a [Step], terms_version: u64, expires_at: u64) -> Self {
        let tree = Tree::new(steps);
        let signed =
            PayrollApproval { steps: tree.root(), termsVersion: terms_version, expiresAt: expires_at };
        Self { steps, tree, signed }
    }

    /// What to sign.
    pub fn message(&self, network: &Network, firm: Address) -> Message {
        Message::new(network, firm, &self.signed)
    }

    /// The calldata and the gas of each step, given the employer's signature and any second approver's.
    pub fn transactions(self, signatures: [Bytes; 2]) -> impl Iterator<Item = (Bytes, Option<u64>)> {
        let Self { steps, tree, signed: PayrollApproval { steps: root, termsVersion, expiresAt } } = self;
        let approval = Approvals::Approval { steps: root, termsVersion, expiresAt };
        (0..).zip(steps).map(move |(index, Step { calls, gas })| {
            let step = Approvals::Step { index, proof: tree.proof(index as usize), calls: calls.clone() };
            let call =
                Contract::executeCall { approval: approval.clone(), signatures: signatures.clone(), step };
            (call.abi_encode().into(), *gas)
        })
    }
}

/// A Merkle tree of sorted pairs, level by level from the leaves. A node without a sibling moves up as it is.
pub(crate) struct Tree(Vec<Vec<B256>>);

impl Tree {
    pub fn new(steps: &[Step]) -> Self {
        let leaf = |(index, step): (u32, &Step)| {
            let hashes: Vec<_> = step.calls.iter().map(keccak256).collect();
            keccak256((index, keccak256(hashes.abi_encode_packed())).abi_encode())
        };
        let above = |level: &Vec<B256>| {
            (level.len() > 1)
                .then(|| level.chunks(2).flat_map(|pair| pair.iter().copied().reduce(parent)).collect())
        };
        Self(std::iter::successors(Some((0..).zip(steps).map(leaf).collect()), above).collect())
    }

    pub fn root(&self) -> B256 {
        self.0.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    fn proof(&self, index: usize) -> Vec<B256> {
        self.0
            .iter()
            .enumerate()
            .filter_map(|(height, level)| level.get(index >> height ^ 1).copied())
            .collect()
    }
}

fn parent(a: B256, b: B256) -> B256 {
    keccak256([a.min(b), a.max(b)].abi_encode())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_steps_proof_leads_to_the_root_in_a_tree_of_any_size() {
        for size in 1..=33 {
            let tree = Tree::new(&vec![Step { calls: vec![Bytes::new()], gas: None }; size]);
            for (index, &leaf) in tree.0[0].iter().enumerate() {
                assert_eq!(tree.proof(index).into_iter().fold(leaf, parent), tree.root());
            }
        }
    }
}
