//! The network file: all that a node or a client must know beforehand.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::{Eip712Domain, SolStruct, eip712_domain};
use serde::{Deserialize, Serialize};

use crate::abi::Committees::{Ceremony, Roster};
use crate::{Committee, Contracts, Platform, Verifier, contracts::wrap_founding_contracts};

/// Sets of committee members fit in one machine word.
pub(crate) const MAX_COMMITTEE: usize = 64;
/// A dealing to more would not fit Ethereum's cap on a transaction's gas. The first release allowed 64.
pub const MAX_KEY_NODES: usize = 32;
/// With six bad seats of 20 and six bad spares, the bad are still short of a quorum.
pub const MAX_SPARES: usize = 6;

/// What the network file says, or a later view of who sits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "NetworkFile", into = "NetworkFile")]
pub struct Network {
    /// The ledger's.
    pub chain_id: u64,
    /// The JSON-RPC endpoint for those who have none of their own. A ledger with replicas has several, with
    /// commas between them.
    pub ledger: String,
    /// No block before this one holds an event of the contracts.
    pub deployed_at: u64,
    // Off by default. Gain: quotas keep a stranger's work behind payslips; `CommitteeFile` in devnet/localnet has
    // the figures. Why off: somebody has to say who is an employer. Turn on: in the committee's file, for any
    // network that strangers can reach. This field only repeats what was deployed. See journal/best-effort.md
    // and journal/bugs/free-sponsors.md.
    /// The account that gives out quotas. With none, every program is covered.
    pub registrar: Option<Address>,
    // Off by default. Gain: sponsors get a quota by asking, with no person involved. Not measured. Why off:
    // so does any stranger, who can then hold up payslips. Turn on: only for trials and private networks. See
    // journal/bugs/free-sponsors.md.
    /// Where it can be asked for a quota, if it grants on request.
    pub registrar_url: Option<String>,
    /// The confidential token that new firms pay in, unless they choose otherwise.
    pub token: Option<Address>,
    /// Where its contracts are.
    pub contracts: Contracts,
    /// The operators that sit, and their quorum.
    pub operators: Committee<OperatorInfo>,
    /// Those who get the seats of absent or lying operators, in this order. The file lists none.
    pub spares: Vec<OperatorInfo>,
    /// The ledger gives another after each change within an epoch: a swap, other spares, or a member's new URL.
    pub revision: B256,
    /// The key nodes that sit, and their threshold.
    pub key_nodes: Committee<KeyNodeInfo>,
    /// Any of them will do for a read.
    pub gateways: Vec<GatewayInfo>,
    /// This party's own ways to members, in place of the URLs that they have registered.
    pub urls: BTreeMap<Address, String>,
    /// The file's view, if this one is of a later epoch.
    pub deployed: Option<Arc<Network>>,
}

/// A [`Network`] as it is written down. It lists the members of epoch 0.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    chain_id: u64,
    ledger: String,
    deployed_at: u64,
    operator_quorum: usize,
    key_threshold: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    registrar: Option<Address>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    registrar_url: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token: Option<Address>,
    contracts: Contracts,
    operators: Vec<OperatorInfo>,
    key_nodes: Vec<KeyNodeInfo>,
    gateways: Vec<GatewayInfo>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    urls: BTreeMap<Address, String>,
}

impl From<NetworkFile> for Network {
    fn from(mut file: NetworkFile) -> Self {
        let operators = file.operators.iter_mut().map(|node| (node.address, &mut node.url));
        for (address, url) in
            operators.chain(file.key_nodes.iter_mut().map(|node| (node.address, &mut node.url)))
        {
            file.urls.get(&address).inspect(|own| url.clone_from(own));
        }
        let NetworkFile {
            chain_id, ledger, deployed_at, registrar, registrar_url, contracts, gateways, ..
        } = file;
        let operators = Committee::new(file.operator_quorum, file.operators);
        let key_nodes = Committee::new(file.key_threshold, file.key_nodes);
        Self {
            chain_id,
            ledger,
            deployed_at,
            registrar,
            registrar_url,
            token: file.token,
            contracts,
            operators,
            spares: Vec::new(),
            revision: B256::ZERO,
            key_nodes,
            gateways,
            urls: file.urls,
            deployed: None,
        }
    }
}

impl From<Network> for NetworkFile {
    fn from(network: Network) -> Self {
        let network = network.as_deployed().clone();
        Self {
            chain_id: network.chain_id,
            ledger: network.ledger,
            deployed_at: network.deployed_at,
            operator_quorum: network.operators.threshold,
            key_threshold: network.key_nodes.threshold,
            registrar: network.registrar,
            registrar_url: network.registrar_url,
            token: network.token,
            contracts: network.contracts,
            operators: network.operators.members,
            key_nodes: network.key_nodes.members,
            gateways: network.gateways,
            urls: network.urls,
        }
    }
}

/// An operator's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorInfo {
    /// Of its identity key.
    pub address: Address,
    /// Where it is called.
    pub url: String,
}

/// A key node's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyNodeInfo {
    /// Of its identity key.
    pub address: Address,
    /// What its share is encrypted to: its dealing key, or an X25519 key for a founder of the first release.
    pub sealing_key: B256,
    /// Where it is called.
    pub url: String,
}

/// A gateway's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayInfo {
    /// Of its identity key.
    pub address: Address,
    /// Where it is called.
    pub url: String,
}

/// Why a network file cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum NetworkError {
    #[error("the network file does not parse: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error(
        "it describes a network of the first release; get the new file, or see `veilpay network upgrade --help`"
    )]
    NotUpgraded,
    #[error("there must be 1 to {most} {committee}, not {size}")]
    Size { committee: &'static str, size: usize, most: usize },
    #[error("{needed} of {size} {committee} is unsafe: it takes more than two thirds, and at most all")]
    Threshold { committee: &'static str, needed: usize, size: usize },
    #[error("{0} is listed twice")]
    Duplicate(Address),
    #[error(
        "the `{name}` contract is named as {named}, but this release's code and the file's committees give \
         {expected}; the file was altered, or the network was not deployed from this release"
    )]
    NotGenuine { name: &'static str, named: Address, expected: Address },
}

impl Network {
    /// Refuses a file whose committees are unsafe, or whose contracts cannot be the genuine ones.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        let network = Self::from_toml_of_any_release(text)?;
        if network.needs_upgrade() { Err(NetworkError::NotUpgraded) } else { Ok(network) }
    }

    /// Also takes a file of the first release. That network [needs an upgrade](Self::needs_upgrade) before any use.
    pub fn from_toml_of_any_release(text: &str) -> Result<Self, NetworkError> {
        let mut network: Self = match wrap_founding_contracts(toml::from_str(text)?) {
            Some(file) => file.try_into()?,
            None => toml::from_str(text)?,
        };
        network.validate()?;
        let second = Platform::check(&network)?.contracts.second;
        network.contracts.second = second.filter(|_| !network.needs_upgrade());
        Ok(network)
    }

    /// Whether it has only its founding contracts.
    pub fn needs_upgrade(&self) -> bool {
        self.contracts.founding.is_some_and(|founding| founding.since == 0)
    }

    /// The view of epoch 0, which the file gives and from which the contracts' addresses follow.
    pub fn as_deployed(&self) -> &Self {
        self.deployed.as_deref().unwrap_or(self)
    }

    /// The view in which these sit. A member's URL is the first that `urls`, `registered` and the file give.
    pub fn seated(
        &self,
        operators: &Roster,
        key_nodes: &Ceremony,
        spares: &[Address],
        registered: &BTreeMap<Address, String>,
    ) -> Self {
        let file = self.as_deployed();
        let url = |address| {
            let of_operator = || Some(&file.operators[file.operator_index(address)?].url);
            let of_key_node = || Some(&file.key_nodes[file.key_node_index(address)?].url);
            let known = file.urls.get(&address).or(registered.get(&address));
            known.or_else(of_operator).or_else(of_key_node).cloned().unwrap_or_default()
        };
        let operator = |&address| OperatorInfo { address, url: url(address) };
        let seats = key_nodes.roster.members.iter().zip(&key_nodes.dealingKeys);
        Self {
            operators: Committee {
                epoch: operators.epoch,
                members: operators.members.iter().map(operator).collect(),
                threshold: operators.threshold.into(),
            },
            spares: spares.iter().map(operator).collect(),
            key_nodes: Committee {
                epoch: key_nodes.roster.epoch,
                members: seats
                    .map(|(&address, &sealing_key)| KeyNodeInfo { address, sealing_key, url: url(address) })
                    .collect(),
                threshold: key_nodes.roster.threshold.into(),
            },
            deployed: Some(Arc::new(file.clone())),
            ..file.clone()
        }
    }

    /// The operators' seats that another holds in `next`.
    pub fn reseated<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = usize> + 'a {
        let holders = self.operators.iter().zip(&next.operators).enumerate();
        holders.filter(|(_, (old, new))| old.address != new.address).map(|(seat, _)| seat)
    }

    /// How many spares it may have.
    pub fn most_spares(&self) -> usize {
        most_spares(self.operators.len(), self.operators.threshold)
    }

    /// Whether this operator waits as a spare.
    pub fn is_spare(&self, address: Address) -> bool {
        self.spares.iter().any(|spare| spare.address == address)
    }

    /// Those whose signatures on a public value this contract takes.
    pub fn key_nodes_known_to(&self, verifier: Verifier) -> &Committee<KeyNodeInfo> {
        match verifier {
            Verifier::Current => &self.key_nodes,
            Verifier::Founding => &self.as_deployed().key_nodes,
        }
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a network has only strings, numbers and tables")
    }

    /// Tells it from every other network, whatever its nodes' URLs are.
    pub fn label(&self) -> String {
        format!("chain {}, executor {}", self.chain_id, self.contracts.executor)
    }

    /// Checks the committees' sizes and thresholds, and that no address is listed twice.
    pub fn validate(&self) -> Result<(), NetworkError> {
        Self::check_committee("operators", self.operators.threshold, self.operators.len())?;
        Self::check_committee("key nodes", self.key_nodes.threshold, self.key_nodes.len())?;
        let (size, most) = (self.key_nodes.len(), MAX_KEY_NODES);
        if size > most && self.contracts.founding.is_none() {
            return Err(NetworkError::Size { committee: "key nodes", size, most });
        }
        let mut seen = HashSet::new();
        let operators = self.operators.iter().map(|operator| operator.address);
        let mut members = operators.chain(self.key_nodes.iter().map(|node| node.address));
        members
            .find(|&address| !seen.insert(address))
            .map_or(Ok(()), |twice| Err(NetworkError::Duplicate(twice)))
    }

    /// Above two thirds, any two quorums share an honest member even if all whom one can do without lie.
    pub fn check_committee(committee: &'static str, needed: usize, size: usize) -> Result<(), NetworkError> {
        if !(1..=MAX_COMMITTEE).contains(&size) {
            return Err(NetworkError::Size { committee, size, most: MAX_COMMITTEE });
        }
        if needed > size || 3 * needed <= 2 * size {
            return Err(NetworkError::Threshold { committee, needed, size });
        }
        Ok(())
    }

    /// The seat of this operator, if it has one.
    pub fn operator_index(&self, address: Address) -> Option<usize> {
        self.operators.iter().position(|operator| operator.address == address)
    }

    /// The seat of this key node, if it has one.
    pub fn key_node_index(&self, address: Address) -> Option<usize> {
        self.key_nodes.iter().position(|node| node.address == address)
    }

    /// The EIP-712 hash of `message`, which is valid for one contract on one chain.
    pub(crate) fn signing_hash(&self, contract: Address, message: &impl SolStruct) -> B256 {
        self.signing_hash_of(contract, message.eip712_hash_struct())
    }

    pub(crate) fn signing_hash_of(&self, contract: Address, struct_hash: B256) -> B256 {
        signing_hash(self.chain_id, contract, struct_hash)
    }
}

/// How many spares a committee may have. Bad seats and bad spares together must stay short of a quorum.
pub fn most_spares(seats: usize, quorum: usize) -> usize {
    MAX_SPARES.min((2 * quorum).saturating_sub(seats + 1))
}

pub(crate) fn signing_hash(chain_id: u64, contract: Address, struct_hash: B256) -> B256 {
    let domain = domain_separator(chain_id, contract);
    keccak256([&[0x19, 0x01], domain.as_slice(), struct_hash.as_slice()].concat())
}

/// It costs more to hash than most messages do, and a thread nearly always needs the same one again.
fn domain_separator(chain_id: u64, contract: Address) -> B256 {
    thread_local!(static LAST: Cell<Option<((u64, Address), B256)>> = const { Cell::new(None) });
    if let Some((_, separator)) = LAST.get().filter(|(of, _)| *of == (chain_id, contract)) {
        return separator;
    }
    let domain: Eip712Domain = eip712_domain! {
        name: "Veilpay",
        version: "1",
        chain_id: chain_id,
        verifying_contract: contract,
    };
    let separator = domain.separator();
    LAST.set(Some(((chain_id, contract), separator)));
    separator
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threshold_must_be_above_two_thirds_and_reachable() {
        let safe = |needed, size| Network::check_committee("nodes", needed, size).is_ok();
        assert!(safe(14, 20) && safe(9, 13) && safe(3, 4) && safe(1, 1));
        assert!(!safe(13, 20) && !safe(8, 13) && !safe(2, 3) && !safe(21, 20) && !safe(0, 0));
    }
}
