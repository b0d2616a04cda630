//! Who sits, and how far a change has come. All of it is final.

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use veilpay_chain::{Header, Rpc, RpcError, Tag};
use veilpay_localnet::Role;
use veilpay_localnet::changes::{KEY_NODE, OPERATOR, SPARE, at_one_block, role_of, same_roster, same_spares};
use veilpay_node::cleartext::is_safe_for_credentials;
use veilpay_protocol::abi::Committees::{
    cardOfCall, ceremonyOfCall, confirmationOfCall, latestChangeCall, progressCall,
};
use veilpay_protocol::{Address, Committee, KeyNodeInfo, Network, OperatorInfo};

/// The view of the final block, with the URLs at which nodes look for each other.
pub async fn sitting(rpc: &Rpc, file: &Network) -> Result<Network, RpcError> {
    match rpc.is_outdated(file).await? || !rpc.revision(file, Tag::Finalized).await?.is_zero() {
        true => rpc.sitting_with_urls(file, Tag::Finalized, is_safe_for_credentials).await,
        false => Ok(file.clone()),
    }
}

#[derive(Serialize)]
pub struct Report {
    operators: Committee<OperatorInfo>,
    spares: Vec<OperatorInfo>,
    key_nodes: Committee<KeyNodeInfo>,
    change: Option<Underway>,
}

/// A change that a threshold has approved, and that has not ended.
#[derive(Default, Serialize)]
pub struct Underway {
    serial: u32,
    joining: Vec<Address>,
    leaving: Vec<Address>,
    threshold: Option<u8>,
    code: Vec<(String, Address)>,
    /// By the ledger's clock.
    delay_left_s: u64,
    not_registered: Vec<Address>,
    not_dealt: Vec<Address>,
    not_confirmed: Vec<Address>,
}

impl Report {
    pub async fn read(rpc: &Rpc, file: &Network) -> Result<Self> {
        let network = sitting(rpc, file).await?;
        let change = Underway::read(rpc, &network).await?;
        Ok(Self {
            operators: network.operators,
            spares: network.spares,
            key_nodes: network.key_nodes,
            change,
        })
    }
}

impl Underway {
    pub async fn read(rpc: &Rpc, network: &Network) -> Result<Option<Self>, RpcError> {
        at_one_block(rpc, |block| Self::read_at(rpc, network, block)).await
    }

    async fn read_at(rpc: &Rpc, network: &Network, block: Header) -> Result<Option<Self>, RpcError> {
        let contract = network.contracts.committees;
        let (tag, progress) = (block.tag(), rpc.call(contract, &progressCall, block.tag()).await?);
        if progress.readyAt == 0 && !progress.isDealing {
            return Ok(None);
        }
        let (serial, change) = (progress.serial, rpc.call(contract, &latestChangeCall, tag).await?);
        let sitting = match change.role {
            OPERATOR => same_roster(network, Role::Operator).members,
            KEY_NODE => same_roster(network, Role::Key).members,
            SPARE => same_spares(network).members,
            _ => Vec::new(),
        };
        let names = change
            .names
            .iter()
            .map(|name| String::from_utf8_lossy(&name[..]).trim_end_matches('\0').escape_debug().to_string());
        let mut found = Self {
            serial,
            joining: change
                .members
                .iter()
                .copied()
                .filter(|&member| role_of(network, member).is_none() && !sitting.contains(&member))
                .collect(),
            leaving: sitting.into_iter().filter(|member| !change.members.contains(member)).collect(),
            threshold: matches!(change.role, OPERATOR | KEY_NODE).then_some(change.threshold),
            code: names.zip(change.codes).collect(),
            delay_left_s: progress.readyAt.saturating_sub(block.timestamp),
            ..Self::default()
        };
        if !progress.isDealing {
            for &account in &found.joining {
                let card = rpc.call(contract, &cardOfCall { account }, Tag::Finalized).await?;
                if card.url.is_empty() || (change.role == KEY_NODE && card.dealingKey.is_zero()) {
                    found.not_registered.push(account);
                }
            }
            return Ok(Some(found));
        }
        let ceremony = rpc.call(contract, &ceremonyOfCall { serial }, tag).await?;
        let dealers = rpc.call(contract, &ceremonyOfCall { serial: ceremony.previous }, tag).await?.roster;
        let silent = (0..).zip(dealers.members).filter(|(seat, _)| !ceremony.dealers.contains(seat));
        found.not_dealt = silent.map(|(_, node)| node).collect();
        let calls: Vec<_> = ceremony
            .roster
            .members
            .iter()
            .map(|&node| confirmationOfCall { serial, keyNode: node })
            .collect();
        let confirmations = calls.iter().zip(rpc.call_each(contract, &calls, tag).await?);
        found.not_confirmed =
            confirmations.filter(|(_, keys)| keys.is_zero()).map(|(call, _)| call.keyNode).collect();
        Ok(Some(found))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operators, spares, key_nodes, change } = self;
        writeln!(
            f,
            "operators  epoch {}, in which {} of {} must agree",
            operators.epoch,
            operators.threshold,
            operators.len()
        )?;
        for (seat, node) in operators.iter().enumerate() {
            writeln!(f, "  {seat:>2}  {}  {}", node.address, node.url.escape_debug())?;
        }
        writeln!(
            f,
            "spares     {}",
            if spares.is_empty() { "none" } else { "in the order in which they get seats" }
        )?;
        spares
            .iter()
            .try_for_each(|node| writeln!(f, "      {}  {}", node.address, node.url.escape_debug()))?;
        writeln!(
            f,
            "key nodes  epoch {}, in which {} of {} must take part",
            key_nodes.epoch,
            key_nodes.threshold,
            key_nodes.len()
        )?;
        for (seat, node) in key_nodes.iter().enumerate() {
            writeln!(f, "  {seat:>2}  {}  {}", node.address, node.url.escape_debug())?;
        }
        match change {
            Some(change) => change.fmt(f),
            None => writeln!(f, "No change is under way."),
        }
    }
}

impl fmt::Display for Underway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.serial, self.delay_left_s) {
            (0, _) => writeln!(f, "The key is being made.")?,
            (serial, 0) => writeln!(f, "Change {serial} is under way.")?,
            (serial, left) => writeln!(f, "Change {serial} is approved, and begins in {left} s.")?,
        }
        self.code.iter().try_for_each(|(name, code)| writeln!(f, "  {name} gets the code at {code}"))?;
        self.threshold
            .iter()
            .try_for_each(|threshold| writeln!(f, "  the committee's threshold will be {threshold}"))?;
        let lists = [
            (&self.joining, "joins"),
            (&self.leaving, "leaves"),
            (&self.not_registered, "has not registered, and the change waits for that"),
            (&self.not_dealt, "has not dealt"),
            (&self.not_confirmed, "has not confirmed"),
        ];
        lists
            .iter()
            .try_for_each(|(nodes, what)| nodes.iter().try_for_each(|node| writeln!(f, "  {node} {what}")))
    }
}
