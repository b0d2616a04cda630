//! Finds the upgrade from the first release that a ledger holds, whichever program made it.
//!
//! Inputs count only under the upgrade that they were made for, so a network must never get a second. Each upgrade
//! has logged its founders. Anyone can log that, or upgrade anyone's network, so only one counts whose contracts are
//! genuine and with which the key nodes have registered.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, Bytes, U64};
use alloy_sol_types::{SolCall, SolEvent, SolValue, sol};
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{Rpc, RpcError, Tag, VerifyError, check_adoption, verify_network};
use veilpay_protocol::abi::{Committees::Founders, Create2Factory::createCall};
use veilpay_protocol::{Network, Platform};

use crate::upgrade::{has_code, with_its_seed};

sol! {
    event Seated(uint8 indexed role, uint32 indexed epoch, uint8 threshold, address[] members);
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Log {
    address: Address,
    data: Bytes,
    transaction_hash: B256,
}

#[derive(Deserialize)]
struct Transaction {
    to: Option<Address>,
    input: Bytes,
}

/// `network` with that upgrade's contracts, or with the newest one's if an earlier program has made several.
pub async fn find(rpc: &Rpc, network: &Network) -> Result<Option<Network>> {
    let (logs, mut seen) = (foundings(rpc, network).await?, BTreeSet::new());
    for log in logs.into_iter().rev().filter(|log| seen.insert(log.address)) {
        if let Some(upgraded) = upgrade_in(rpc, network, log).await? {
            return Ok(Some(upgraded));
        }
    }
    Ok(None)
}

/// The logs that seat this network's founding key nodes, oldest first.
async fn foundings(rpc: &Rpc, network: &Network) -> Result<Vec<Log>> {
    let key_nodes = &network.as_deployed().key_nodes;
    let members = key_nodes.iter().map(|node| node.address).collect();
    let founders = Seated { role: 0, epoch: 0, threshold: key_nodes.threshold as u8, members }.encode_data();
    let end = rpc.header(Tag::Finalized).await?.number + 1;
    let (mut first, mut span, mut found) = (network.deployed_at, end, Vec::new());
    while first < end {
        span = span.min(end - first);
        let [from, to] = [first, first + span - 1].map(U64::from);
        let filter = json!([{ "fromBlock": from, "toBlock": to, "topics": [Seated::SIGNATURE_HASH, null, B256::ZERO] }]);
        match rpc.request::<Vec<Log>>("eth_getLogs", filter).await {
            Ok(logs) => {
                found.extend(logs.into_iter().filter(|log| log.data == founders));
                (first, span) = (first + span, span * 2);
            }
            // Each endpoint has its own limits, and its own words for them.
            Err(error) if span > 1 && (error.is_an_answer() || error == RpcError::TimedOut) => {
                span = span.div_ceil(4)
            }
            Err(error) => return Err(error).context("cannot search the ledger for an earlier upgrade"),
        }
    }
    Ok(found)
}

async fn upgrade_in(rpc: &Rpc, network: &Network, log: Log) -> Result<Option<Network>> {
    let creation: Transaction =
        rpc.request("eth_getTransactionByHash", json!([log.transaction_hash])).await?;
    let Some((factory, delay_s)) = creation.to.zip(delay_in(&creation.input, network)) else {
        return Ok(None);
    };
    let mut upgraded = network.clone();
    upgraded.contracts.change_delay_s = delay_s;
    let is_its = |platform: &Platform| platform.contracts.committees == log.address;
    let Some(platform) = Platform::of_each_release(&upgraded, factory).find(is_its) else { return Ok(None) };
    upgraded.contracts = platform.contracts;
    // An upgrade that was cut short may lack its checkpoints.
    if !has_code(rpc, upgraded.contracts.checkpoints).await? {
        return Ok(None);
    }
    let mut upgraded = with_its_seed(rpc, upgraded).await?;
    // A token belongs to one upgrade.
    if let Some(token) = upgraded.token
        && !has_code(rpc, token).await?
    {
        upgraded.token = None;
    }
    match verify_network(rpc, &upgraded).await.and(check_adoption(rpc, &upgraded).await) {
        Ok(()) => Ok(Some(upgraded)),
        Err(VerifyError::Ledger(error)) => Err(error.into()),
        Err(_) => Ok(None),
    }
}

/// From the founders, with which the creation code ends. Asking the contract would run a stranger's code.
fn delay_in(call: &[u8], network: &Network) -> Option<u32> {
    let (code, deployed) = (createCall::abi_decode(call).ok()?.initCode, network.as_deployed());
    let as_long = Founders {
        operators: vec![Address::ZERO; deployed.operators.len()],
        operatorQuorum: 0,
        keyNodes: vec![Address::ZERO; deployed.key_nodes.len()],
        dealingKeys: vec![B256::ZERO; deployed.key_nodes.len()],
        keyThreshold: 0,
        delay: 0,
        foundingKey: Address::ZERO,
    };
    let start = code.len().checked_sub(as_long.abi_encode().len())?;
    Some(Founders::abi_decode(&code[start..]).ok()?.delay)
}
