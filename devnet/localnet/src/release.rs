//! This program's code for the contracts that can change, as a release for a running network.
//!
//! A release is named by the factory that created it. Each address in it is a hash of that factory and of the code, so
//! whoever approves one approves the code of its own program, and trusts the deployer in nothing.

use alloy_primitives::{Bytes, keccak256};
use anyhow::Result;
use serde_json::json;
use veilpay_chain::{Rpc, RpcError, Sender, Tag};
use veilpay_protocol::abi::{Committees::Change, Releases::codeOfCall};
use veilpay_protocol::{Address, Creation, Network, Platform, Released, code_name};

use crate::deployment::create_from_new_factory;

fn creations(factory: Address) -> Vec<Creation> {
    Platform::release(factory).into_iter().flat_map(|part| part.modules).collect()
}

/// Puts the code on the ledger, and gives its factory once that is final. Nothing runs it yet.
pub async fn deploy(deployer: &Sender) -> Result<Address> {
    let (factory, _) = create_from_new_factory(deployer, creations).await?;
    Ok(factory)
}

/// Whether `factory` has created all of this program's code, in final blocks.
pub async fn is_deployed(rpc: &Rpc, factory: Address) -> Result<bool> {
    for creation in creations(factory) {
        let code: Bytes = rpc.read_state("eth_getCode", json!(creation.address), Tag::Finalized).await?;
        if keccak256(code) != creation.code_hash() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The change that has a network run the code which `factory` created.
pub fn change(factory: Address) -> Change {
    let entry = |part: Released| Some((code_name(part.name), part.modules.last()?.address));
    let (names, codes) = Platform::release(factory).into_iter().filter_map(entry).unzip();
    Change { names, codes, ..Change::default() }
}

/// Whether the final block runs the code which `factory` created.
pub async fn is_running(rpc: &Rpc, network: &Network, factory: Address) -> Result<bool> {
    let Change { names, codes, .. } = change(factory);
    let calls: Vec<_> = names.into_iter().map(|name| codeOfCall { name }).collect();
    Ok(rpc.call_each(network.contracts.releases, &calls, Tag::Finalized).await? == codes)
}

/// Whether the final block runs this program's code, whichever factory created it, and has any second executor.
pub async fn runs_own_code(rpc: &Rpc, network: &Network) -> Result<bool, RpcError> {
    Ok(has_own_modules(rpc, network).await? && !lacks_second_executor(rpc, network).await?)
}

/// Whether this program's code is released, but no firm or token can be made until the operators follow its executor.
pub(crate) async fn awaits_operators(rpc: &Rpc, network: &Network) -> Result<bool, RpcError> {
    Ok(lacks_second_executor(rpc, network).await? && has_own_modules(rpc, network).await?)
}

async fn lacks_second_executor(rpc: &Rpc, network: &Network) -> Result<bool, RpcError> {
    let Some(second) = network.contracts.second else { return Ok(false) };
    Ok(second != rpc.newest(&network.contracts, Tag::Finalized).await?)
}

async fn has_own_modules(rpc: &Rpc, network: &Network) -> Result<bool, RpcError> {
    for Released { name, modules } in Platform::release(Address::ZERO) {
        let entry = codeOfCall { name: code_name(name) };
        let mut address = rpc.call(network.contracts.releases, &entry, Tag::Finalized).await?;
        for module in modules.iter().rev() {
            let code: Bytes = rpc.read_state("eth_getCode", json!(address), Tag::Finalized).await?;
            let Some(next) = module.immutables_in(&code) else { return Ok(false) };
            address = Address::from_word(next.first().copied().unwrap_or_default());
        }
    }
    Ok(true)
}
