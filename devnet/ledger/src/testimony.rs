//! What a lone node cannot know by itself, and the key nodes of its network tell it: the time, and whether its chain
//! has been given up for a restore.
//!
//! Anyone can found a network, so only one that the ledger's owner deployed is heard. No number of key nodes that may
//! be bad has any effect.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, keccak256};
use alloy_rpc_types_eth::Filter;
use alloy_sol_types::{SolCall, SolValue};
use parking_lot::Mutex;
use revm::context::TxEnv;
use serde::{Deserialize, Serialize};
use veilpay_protocol::Signature;
use veilpay_protocol::abi::Committees::{Roster, sittingCall};
use veilpay_protocol::abi::Create2Factory::createCall;

use crate::evm::{self, Mode};
use crate::limits::{MAX_RUN_TIME, MAX_TRANSACTION_GAS};
use crate::node::Node;
use crate::rpc::{RpcError, locate, logs};
use crate::state::State;
use crate::transaction::Transaction;
use crate::view::View;

const SEATED_EVENT: &str = "Seated(uint8,uint32,uint8,address[])";
/// No deployment is spread over more.
const DEPLOYMENT_BLOCKS: u64 = 1_000;

/// What a key node signs, once a second.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Testimony {
    /// The contract in which it sits.
    pub committees: Address,
    /// Any block of that contract's deployment.
    pub deployed_at: u64,
    /// Of the chain on which it last began to serve.
    pub restore_mark: u64,
    /// By its own clock.
    pub unix_time_s: u64,
}

impl Testimony {
    /// Takes a testimony, and the signature of its hash.
    pub const METHOD: &str = "ledger_testify";

    pub fn hash(&self) -> B256 {
        let Self { committees, deployed_at, restore_mark, unix_time_s } = *self;
        keccak256((keccak256(Self::METHOD), committees, deployed_at, restore_mark, unix_time_s).abi_encode())
    }
}

/// The latest of each sitting key node, and when it came.
type Heard = HashMap<Address, (Testimony, Instant)>;

pub struct Testimonies {
    owner: Address,
    /// By the committees' contract. It has only the owner's networks.
    heard: Mutex<HashMap<Address, Heard>>,
}

impl Testimonies {
    pub fn for_networks_of(owner: Address) -> Self {
        Self { owner, heard: Mutex::default() }
    }

    /// Says whether it counts.
    pub fn hear(&self, node: &Node, testimony: Testimony, signature: Signature) -> Result<bool, RpcError> {
        let Some(signer) = signature.signer(testimony.hash()) else { return Ok(false) };
        let is_known = self.heard.lock().contains_key(&testimony.committees);
        if !is_known && deployer(node, &testimony)? != Some(self.owner) {
            return Ok(false);
        }
        let Roster { members, threshold, .. } = key_nodes(&node.chain.view(), testimony.committees)?;
        let (threshold, own_mark) = (usize::from(threshold), node.restore_mark()?);

        let mut all = self.heard.lock();
        let heard = all.entry(testimony.committees).or_default();
        heard.insert(signer, (testimony, Instant::now()));
        heard.retain(|signer, _| members.contains(signer));
        if heard.values().filter(|(it, _)| it.restore_mark > own_mark).count() + threshold > members.len() {
            node.certifier.halt("the key nodes have gone on with a ledger that was restored since");
        }
        let time_by = |(it, at): &(Testimony, Instant)| {
            Duration::from_secs(it.unix_time_s).saturating_add(at.elapsed())
        };
        let mut times = Vec::from_iter(heard.values().map(time_by));
        times.sort_unstable();
        if let Some(&latest) = times.get(threshold.saturating_sub(1)) {
            node.inbox.limit_time(latest);
        }
        Ok(heard.contains_key(&signer))
    }
}

fn deployer(node: &Node, testimony: &Testimony) -> Result<Option<Address>, RpcError> {
    let (view, mut first) = (node.chain.view(), None);
    let filter = Filter::new()
        .address(testimony.committees)
        .event(SEATED_EVENT)
        // Later epochs are seated by whoever comes first.
        .topic2(B256::ZERO)
        .from_block(testimony.deployed_at.saturating_sub(DEPLOYMENT_BLOCKS))
        .to_block(testimony.deployed_at.saturating_add(DEPLOYMENT_BLOCKS).min(view.finalized()));
    logs::search(&node.chain, &filter, |log| {
        first = first.or(log.transaction_hash);
        Ok(())
    })?;
    let Some((block, position)) = first.map(|hash| locate(&view, hash)).transpose()?.flatten() else {
        return Ok(None);
    };
    let Some(sent) = block.transaction(position)? else { return Ok(None) };
    let call = Transaction::trusted(sent.raw_transaction.clone(), sent.sender)?.env().data;
    // A stranger's contract can log anything when the owner sends it gas.
    Ok(call.starts_with(&createCall::SELECTOR).then_some(sent.sender))
}

fn key_nodes(view: &View, committees: Address) -> Result<Roster, RpcError> {
    let call = TxEnv {
        kind: committees.into(),
        chain_id: Some(view.rules().chain_id),
        gas_limit: MAX_TRANSACTION_GAS,
        data: sittingCall.abi_encode().into(),
        ..TxEnv::default()
    };
    let (result, _) =
        evm::run(State::latest(view), &view.head().header, call, Mode::Simulation, MAX_RUN_TIME)?;
    let output = result.map_err(RpcError::refused)?.into_output().unwrap_or_default();
    Ok(sittingCall::abi_decode_returns(&output).map_err(RpcError::refused)?.keyNodes.roster)
}
