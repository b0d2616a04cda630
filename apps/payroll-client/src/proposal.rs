//! A job on its way to being approved.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    Approval, Check, Step,
    approval::LONGEST_VALIDITY_S,
    keyring::{Exposures, Keyring},
    message::PayrollApproval,
    secret::Secret,
};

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
    /// The most that a worker needs to bring its sums along from earlier code. Other pay could change that meanwhile.
    #[serde(default)]
    pub(crate) carrying_gas: u64,
    /// Its last batch may. A second approver could not make that step again, since it cannot open the treasury.
    #[serde(skip)]
    pub(crate) asks_for_funding: bool,
    pub(crate) seed: B256,
    /// The firm's, before any renewal.
    pub(crate) secret: Secret,
    /// As the firm's own profile has it.
    pub firm_name: String,
    /// The parts of the calls that only their preparer can make, and that the contract checks: carries and consents.
    pub(crate) evidence: Vec<Bytes>,
    /// Whose secrets it renews. Were that found anew each time, a worker could void it by changing its keys.
    pub(crate) exposed: Exposures,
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
    /// How long one should last.
    pub const VALID_S: u64 = LONGEST_VALIDITY_S;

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
