//! This program's code for the contracts that can change, as a release for a running network.
//!
//! A release is named by the factory that created it. Each address in it is a hash of that factory and of the code, so
//! whoever approves one approves the code of its own program, and trusts the deployer in nothing.

use alloy_primitives::{Bytes, keccak256};
use anyhow::Result;
use serde_json::json;
use veilpay_chain::{Rpc, RpcError, Sender, Tag};
use veilpay_protocol::{Address, Creation, Network, Platform, abi::Committees::Change, code_name};

use crate::deployment::create_from_new_factory;

alloy_sol_types::sol!(Releases, "../../contracts/artifacts/Releases.abi.json");

/// Each name in `Releases`, and what [`Platform`] calls its code.
const PARTS: [(&str, &str); 4] = [
    ("checkpoints", "checkpoints' code"),
    ("committees", "committees' code"),
    ("payroll", "payroll's code"),
    ("token", "token's code"),
];

fn creations(network: &Network, factory: Address) -> Vec<Creation> {
    let mut creations = Platform::derive(network, factory).creations;
    creations.retain(|creation| PARTS.iter().any(|&(_, code)| code == creation.name));
    creations
}

/// Puts the code on the ledger, and gives its factory once that is final. Nothing runs it yet.
pub async fn deploy(deployer: &Sender, network: &Network) -> Result<Address> {
    let (factory, _) = create_from_new_factory(deployer, |factory| creations(network, factory)).await?;
    Ok(factory)
}

/// Whether `factory` has created all of this program's code, in final blocks.
pub async fn is_deployed(rpc: &Rpc, network: &Network, factory: Address) -> Result<bool> {
    for creation in creations(network, factory) {
        let code: Bytes = rpc.read_state("eth_getCode", json!(creation.address), Tag::Finalized).await?;
        if keccak256(code) != creation.code_hash() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The change that has a network run the code which `factory` created.
pub fn change(network: &Network, factory: Address) -> Change {
    let creations = creations(network, factory);
    // Payroll has several modules, of which the last to be created leads to the others.
    let entry = |code| creations.iter().rfind(|it| it.name == code).expect("every part has code").address;
    let (names, codes) = PARTS.into_iter().map(|(name, code)| (code_name(name), entry(code))).unzip();
    Change { names, codes, ..Change::default() }
}

/// Whether the final block runs the code which `factory` created.
pub async fn is_running(rpc: &Rpc, network: &Network, factory: Address) -> Result<bool> {
    let Change { names, codes, .. } = change(network, factory);
    let calls: Vec<_> = names.into_iter().map(|name| Releases::codeOfCall { name }).collect();
    Ok(rpc.call_each(network.contracts.releases, &calls, Tag::Finalized).await? == codes)
}

/// Whether the final block runs this program's code, whichever factory created it.
pub async fn runs_own_code(rpc: &Rpc, network: &Network) -> Result<bool, RpcError> {
    let creations = creations(network, Address::ZERO);
    for (name, part) in PARTS {
        let entry = Releases::codeOfCall { name: code_name(name) };
        let mut address = rpc.call(network.contracts.releases, &entry, Tag::Finalized).await?;
        for module in creations.iter().rev().filter(|creation| creation.name == part) {
            let code: Bytes = rpc.read_state("eth_getCode", json!(address), Tag::Finalized).await?;
            let Some(next) = module.immutables_in(&code) else { return Ok(false) };
            address = Address::from_word(next.first().copied().unwrap_or_default());
        }
    }
    Ok(true)
}
