//! A network's contracts, as its file names them.

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Where a network's contracts are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contracts {
    /// It created the others, whose addresses follow from its own. See [`Platform`](crate::Platform).
    pub factory: Address,
    /// Says which code each proxy runs.
    pub releases: Address,
    /// Holds the members, and the dealings of the key.
    pub committees: Address,
    /// Holds the roots of accepted results.
    pub checkpoints: Address,
    /// Derives handles, and keeps the access list.
    pub executor: Address,
    /// Takes requests, and checks public values.
    pub decryption: Address,
    /// Creates applications, so that clients can verify them.
    pub app_registry: Address,
    /// From the approval of a change until it can be executed.
    pub change_delay_s: u32,
    /// Only in a network that was upgraded from the first release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founding: Option<Founding>,
    /// Only in a network that began with an executor that cannot change. It follows from the rest of the file.
    #[serde(skip)]
    pub second: Option<Executing>,
}

/// An executor, and the Decryption contract that asks it.
///
/// A network's second pair exists once its code is released, and a quorum of operators follow it. Handles, inputs and
/// signatures go on naming the first pair, and the second's views answer for both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "as in `Contracts`")]
pub struct Executing {
    pub executor: Address,
    pub decryption: Address,
}

impl Contracts {
    /// All of them, with those of the first release.
    pub fn addresses(&self) -> impl Iterator<Item = Address> + use<> {
        let Self { factory, releases, committees, checkpoints, executor, decryption, app_registry, .. } =
            *self;
        let founding = self.founding.into_iter().flat_map(|it| {
            [it.factory, it.committees, it.key_generation, it.checkpoints, it.decryption, it.app_registry]
        });
        [factory, releases, committees, checkpoints, executor, decryption, app_registry]
            .into_iter()
            .chain(founding)
            .chain(self.second.into_iter().flat_map(|it| [it.executor, it.decryption]))
    }

    /// The pair that the network file names.
    pub fn first(&self) -> Executing {
        Executing { executor: self.executor, decryption: self.decryption }
    }

    /// Each one whose events count.
    pub fn executors(&self) -> impl Iterator<Item = Address> + use<> {
        std::iter::once(self.executor).chain(self.second.map(|it| it.executor))
    }

    /// Each one whose requests count.
    pub fn decryptions(&self) -> impl Iterator<Item = Address> + use<> {
        std::iter::once(self.decryption).chain(self.second.map(|it| it.decryption))
    }
}

/// The contracts with which a network of the first release began. Its executor is still the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// The block of the upgrade, or zero before it.
    #[serde(default)]
    pub since: u64,
    /// The hash of the block before that.
    #[serde(default)]
    pub seed: B256,
    /// It created the others.
    pub factory: Address,
    /// Holds the founders.
    pub committees: Address,
    /// Holds their dealings.
    pub key_generation: Address,
    /// Holds the roots from before the upgrade.
    pub checkpoints: Address,
    /// Old applications check public values with this.
    pub decryption: Address,
    /// It created the old applications.
    pub app_registry: Address,
}

/// The Decryption contract that is to check a public value. An app of the first release knows only the founding one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verifier {
    /// The network's `Decryption`, which knows the sitting key nodes.
    #[default]
    Current,
    /// The first release's, which knows only the founders.
    Founding,
}

impl Contracts {
    /// What inputs of format 2 are bound to. Only an upgraded network needs one.
    pub fn input_seed(&self) -> B256 {
        self.founding.unwrap_or_default().seed
    }

    /// The zero address if there is no such contract.
    pub fn decryption_of(&self, verifier: Verifier) -> Address {
        match verifier {
            Verifier::Current => self.decryption,
            Verifier::Founding => self.founding.unwrap_or_default().decryption,
        }
    }

    /// These contracts as the first release's apps know them, if the network has any.
    pub fn for_founding_apps(&self) -> Option<Self> {
        self.founding.map(|Founding { decryption, app_registry, .. }| Self {
            decryption,
            app_registry,
            ..*self
        })
    }
}

/// If this is a network file of the first release, makes its contracts the founding ones.
pub(crate) fn wrap_founding_contracts(mut file: toml::Table) -> Option<toml::Table> {
    let contracts =
        file.get_mut("contracts")?.as_table_mut().filter(|it| it.contains_key("key_generation"))?;
    let mut founding = std::mem::replace(contracts, toml::Table::try_from(Contracts::default()).ok()?);
    contracts.insert("executor".into(), founding.remove("executor")?);
    contracts.insert("founding".into(), founding.into());
    Some(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_contracts_of_an_upgraded_network_include_those_that_it_began_with() {
        let founding = Founding { decryption: Address::repeat_byte(7), ..Founding::default() };
        let contracts = Contracts { founding: Some(founding), ..Contracts::default() };
        assert!(contracts.addresses().any(|it| it == founding.decryption));
    }
}
