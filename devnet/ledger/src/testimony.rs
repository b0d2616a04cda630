//! What a lone node cannot know by itself, and the key nodes of its network tell it: the time, and whether its chain
//! has been given up for a restore.
//!
//! Anyone can found a network, so only one that the ledger's owner deployed is heard. No number of key nodes that may
//! be bad has any effect.

use std::collections::HashMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use alloy_primitives::{Address, B256, keccak256};
use alloy_rpc_types_eth::Filter;
use alloy_sol_types::{SolCall, SolValue};
use parking_lot::Mutex;
use revm::context::TxEnv;
use serde::{Deserialize, Serialize};
use veilpay_protocol::Signature;
use veilpay_protocol::abi::Committees::{Roster, sittingCall};
use veilpay_protocol::abi::Create2Factory::createCall;

use crate::certificates::lineage::Landmark;
use crate::evm::{self, Mode};
use crate::limits::{MAX_RUN_TIME, MAX_TRANSACTION_GAS};
use crate::node::Node;
use crate::rpc::{RpcError, locate, logs};
use crate::state::State;
use crate::store::StoreError;
use crate::transaction::Transaction;
use crate::view::View;

const SEATED_EVENT: &str = "Seated(uint8,uint32,uint8,address[])";
/// No deployment is spread over more.
const DEPLOYMENT_BLOCKS: u64 = 1_000;
/// A busy ledger may miss its turns for less than this.
const SHORTEST_STANDSTILL: Duration = Duration::from_secs(30);
/// A testimony that was held up for longer tells of a time that is past.
const CHALLENGE_LASTS_S: u64 = 30;

/// What a key node signs, once a second.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Testimony {
    /// The contract in which it sits.
    pub committees: Address,
    /// Any block of that contract's deployment.
    pub deployed_at: u64,
    /// Of the chain on which it last served.
    pub restore_mark: u64,
    /// The Unix time of that chain's restore, by that chain.
    pub restored_at_ms: u64,
    /// When it first served on that chain, or else zero.
    pub serving_since_ms: u64,
    /// Both are Unix times by its own clock.
    pub now_ms: u64,
    /// From the last [`Acknowledgement`], so that nobody can send this again.
    pub challenge: B256,
}

impl Testimony {
    /// Takes a testimony and the signature of its hash. Gives an [`Acknowledgement`], or null to a signer that is not
    /// heeded.
    pub const METHOD: &str = "ledger_testify";

    pub fn hash(&self) -> B256 {
        let Self {
            committees,
            deployed_at,
            restore_mark,
            restored_at_ms,
            serving_since_ms,
            now_ms,
            challenge,
        } = *self;
        let said =
            (committees, deployed_at, restore_mark, restored_at_ms, serving_since_ms, now_ms, challenge);
        keccak256((keccak256(Self::METHOD), said).abi_encode())
    }
}

/// The ledger's answer to a sitting key node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// False if the testimony had the wrong challenge.
    pub counted: bool,
    /// For the next one.
    pub challenge: B256,
}

/// The latest that a key node has said.
struct Heard {
    time: Duration,
    at: Instant,
    has_given_this_chain_up: bool,
    next_seed: B256,
}

pub struct Testimonies {
    owner: Address,
    shortest_standstill: Duration,
    first_seed: B256,
    started: Instant,
    /// By the committees' contract and the key node. It has only the owner's networks.
    heard: Mutex<HashMap<Address, HashMap<Address, Heard>>>,
}

impl Testimonies {
    pub fn new(owner: Address, block_interval: Duration) -> Self {
        let shortest_standstill = SHORTEST_STANDSTILL.saturating_add(block_interval);
        Self {
            owner,
            shortest_standstill,
            first_seed: B256::new(rand::random()),
            started: Instant::now(),
            heard: Mutex::default(),
        }
    }

    pub fn hear(
        &self,
        node: &Node,
        testimony: Testimony,
        signature: Signature,
    ) -> Result<Option<Acknowledgement>, RpcError> {
        let Some(signer) = signature.signer(testimony.hash()) else { return Ok(None) };
        let is_known = self.heard.lock().contains_key(&testimony.committees);
        if !is_known && deployer(node, &testimony)? != Some(self.owner) {
            return Ok(None);
        }
        let Roster { members, threshold, .. } = key_nodes(&node.chain.view(), testimony.committees)?;
        if !members.contains(&signer) {
            return Ok(None);
        }
        let (threshold, at) = (usize::from(threshold), Instant::now());
        let mut has_given_this_chain_up = self.has_given_this_chain_up(node, &testimony)?;

        let mut all = self.heard.lock();
        let heard = all.entry(testimony.committees).or_default();
        let challenge = self.challenge(heard.get(&signer).map_or(self.first_seed, |it| it.next_seed));
        if testimony.challenge != challenge {
            return Ok(Some(Acknowledgement { counted: false, challenge }));
        }
        // One that had saved no final block can go on to serve this chain, before the others have called.
        has_given_this_chain_up |= heard.get(&signer).is_some_and(|it| it.has_given_this_chain_up);
        let (time, next_seed) = (Duration::from_millis(testimony.now_ms), B256::new(rand::random()));
        heard.insert(signer, Heard { time, at, has_given_this_chain_up, next_seed });

        let sitting = || members.iter().filter_map(|member| heard.get(member));
        if sitting().filter(|it| it.has_given_this_chain_up).count() + threshold > members.len() {
            node.certifier.halt_for_a_restore("key nodes");
        }
        let mut times = Vec::from_iter(sitting().map(|it| it.time.saturating_add(it.at.elapsed())));
        times.sort_unstable();
        if let Some(&latest) = times.get(threshold.saturating_sub(1)) {
            node.inbox.limit_time(latest);
        }
        Ok(Some(Acknowledgement { counted: true, challenge: self.challenge(next_seed) }))
    }

    fn challenge(&self, seed: B256) -> B256 {
        keccak256((seed, self.started.elapsed().as_secs() / CHALLENGE_LASTS_S).abi_encode())
    }

    /// Whether the key node's chain was restored, or joined by it, while this one stood still. Marks cannot tell: any
    /// other was only a trial, and one from before this chain's restore has itself been given up.
    fn has_given_this_chain_up(&self, node: &Node, testimony: &Testimony) -> Result<bool, StoreError> {
        if testimony.serving_since_ms == 0 || testimony.restore_mark == node.restore_mark()? {
            return Ok(false);
        }
        // Only the span is taken from its clock, which may differ from this machine's.
        let ago = Duration::from_millis(testimony.now_ms.saturating_sub(testimony.serving_since_ms));
        let (view, now) = (node.chain.view(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let own_restore = Duration::from_millis(State::latest(&view).restored_at_ms()?);
        for time in [now.saturating_sub(ago), Duration::from_millis(testimony.restored_at_ms)] {
            if time > own_restore
                && (node.certifier.was_idle_at(time.as_secs())
                    || pause_at(&view, time.as_secs(), now.as_secs())? > self.shortest_standstill)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The time from the last block before `time_s` to the next one, or else to `now_s`.
fn pause_at(view: &View, time_s: u64, now_s: u64) -> Result<Duration, StoreError> {
    let (mut before, mut after) = ((0, time_s), (view.head().number() + 1, now_s));
    while before.0 + 1 < after.0 {
        let middle = before.0.midpoint(after.0);
        let sealed_at = Landmark::at(view, middle)?.map_or(time_s, |block| block.timestamp);
        *(if sealed_at <= time_s { &mut before } else { &mut after }) = (middle, sealed_at);
    }
    Ok(Duration::from_secs(after.1.saturating_sub(before.1)))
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
