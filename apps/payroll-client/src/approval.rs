//! Steps, and the one signature that approves them all (`Approvals.sol`).

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use serde::{Deserialize, Serialize};

use crate::{
    Check, Message, Network,
    abi::{Approvals, Contract},
    employer::{Exposure, Keyring},
    message::PayrollApproval,
    secret::Secret,
};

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

/// All that a second approver needs, beside the job, to make the very same steps. Whoever has it can read the job's
/// amounts and the firm's names, so it travels as a [`ProposalFile`](crate::ProposalFile), which seals what is
/// serialized here.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    #[serde(skip)]
    pub(crate) firm: Address,
    #[serde(skip)]
    pub(crate) root: B256,
    /// What it was checked against. Compare it with the version that a review saw.
    #[serde(skip)]
    pub terms_version: u64,
    /// In Unix seconds.
    #[serde(skip)]
    pub expires_at: u64,
    /// The second approver's. It is empty until then, and in a firm that has none.
    #[serde(skip)]
    pub countersignature: Bytes,
    /// How many it has. Zero in a file of an earlier release.
    #[serde(skip)]
    pub(crate) steps: u16,
    /// Those of the employer's review. Nothing bears them out.
    #[serde(default)]
    pub checks: Vec<Check>,
    /// The secrets of its workers' profiles, if it lacks the firm's.
    #[serde(default)]
    pub(crate) name_keys: BTreeMap<Address, Secret>,
    /// The most that a step may take. A ledger's limit can change, and an approver must get the same steps.
    pub(crate) step_gas: u64,
    pub(crate) seed: B256,
    /// The firm's, before any renewal.
    pub(crate) secret: Secret,
    /// As the firm's own profile has it.
    pub firm_name: String,
    /// The parts of the calls that only their preparer can make, and that the contract checks: carries and consents.
    pub(crate) evidence: Vec<Bytes>,
    /// Whose secrets it renews. Were that found anew each time, a worker could void it by changing its keys.
    pub(crate) exposed: BTreeMap<Address, Exposure>,
    /// What no former officer knows: the key of proposals, or a lone employer's chance.
    #[serde(skip)]
    pub(crate) salt: Secret,
    /// The due runs in which earlier approvals have paid a part of its file.
    #[serde(skip)]
    pub(crate) continues: Vec<u32>,
    /// It follows from the rest, and from the ledger.
    #[serde(skip)]
    pub(crate) keyring: Keyring,
}

impl Proposal {
    /// How long one should last, since a second approver may be away for a long weekend.
    pub const VALID_S: u64 = 4 * 86_400;

    /// Whether the two are for the same signature.
    pub fn is_same(&self, other: &Self) -> bool {
        let id = |it: &Self| (it.firm, it.root, it.terms_version, it.expires_at, it.steps);
        id(self) == id(other)
    }

    /// The firm's, if this renews it. It is the same in all proposals of the same officers.
    pub(crate) fn next_secret(&self) -> Secret {
        Secret::derive(&[self.secret.0, self.salt.0].concat())
    }

    pub(crate) fn approval(&self) -> PayrollApproval {
        PayrollApproval { steps: self.root, termsVersion: self.terms_version, expiresAt: self.expires_at }
    }
}

/// A job that is encrypted, and ready to be approved.
#[derive(Clone)]
pub struct Prepared {
    /// What to give a second approver.
    pub proposal: Proposal,
    pub(crate) steps: Vec<Step>,
    /// So many of the first steps renew the firm's secret, and so many of the next the workers'.
    pub(crate) renewals: [usize; 2],
}

impl Prepared {
    /// How many transactions it takes. None, if the job is done already.
    pub fn steps(&self) -> usize {
        self.steps.len()
    }

    /// The calldata and the gas of each step, which anyone may send to the firm.
    pub fn transactions(&self, signatures: [Bytes; 2]) -> impl Iterator<Item = (Bytes, Option<u64>)> {
        Approval::new(&self.steps, self.proposal.terms_version, self.proposal.expires_at)
            .transactions(signatures)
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
