//! The secrets that a job writes under.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};

use crate::{Names, lineage::Lineage, secret::Secret};

/// A profile whose secret a former key knows.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Exposure {
    pub key_changes: u32,
    pub text_hash: B256,
}

/// By worker, or the firm's own address.
pub(crate) type Exposures = BTreeMap<Address, Exposure>;

#[derive(Clone, Default)]
pub(crate) struct Keyring {
    pub firm: Lineage,
    /// `None` unless that opens the firm's profile.
    pub firm_name: Option<String>,
    /// Those that the job writes to, if they have a profile.
    pub workers: BTreeMap<Address, (Lineage, Names)>,
    /// Of the firm's profile and theirs, as the ledger has them.
    pub text_hashes: BTreeMap<Address, B256>,
}

impl Keyring {
    /// Whether the job writes to this worker's profile.
    pub fn writes_to(&self, account: Address) -> bool {
        self.text_hashes.contains_key(&account)
    }

    pub fn of_worker(&self, account: Address) -> Lineage {
        let first = || Lineage::first(self.firm.present.of_worker(account, 0));
        self.workers.get(&account).map_or_else(first, |(it, _)| it.clone())
    }

    /// As it is after a proposal's renewals, in which `firm` would get `next_secret`.
    pub fn renewed(&self, exposed: &Exposures, firm: Address, next_secret: Secret) -> Self {
        let mut next = self.clone();
        if let Some(key_changes) = self.renewal(exposed, firm) {
            next.firm.renew(next_secret, key_changes);
        }
        for (&account, (own, _)) in &mut next.workers {
            if let Some(key_changes) = self.renewal(exposed, account) {
                own.renew(next.firm.present.of_worker(account, own.earlier.len() + 1), key_changes);
            }
        }
        next
    }

    /// The count of key changes with which a proposal renews a secret, unless another one has come first.
    pub fn renewal(&self, exposed: &Exposures, account: Address) -> Option<u32> {
        let exposure = exposed.get(&account)?;
        (self.text_hashes.get(&account) == Some(&exposure.text_hash)).then_some(exposure.key_changes)
    }
}
