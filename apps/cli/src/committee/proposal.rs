//! From a command line to the change that it approves, and what that would cost.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Bytes;
use anyhow::{Result, ensure};
use serde_json::json;
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::DealingKey;
use veilpay_localnet::changes::{KEY_NODE, OPERATOR, replacement, role_of, same_roster};
use veilpay_localnet::{Role, upgrade};
use veilpay_protocol::abi::Committees::{Change, cardOfCall, latestChangeCall, progressCall};
use veilpay_protocol::{Address, MAX_KEY_NODES, Network, code_name};

use super::{Proposal, Seat, ThresholdArg};
use crate::exit::Exit;

impl Proposal {
    /// `None` if the committee is so already. The order of the arguments does not matter, so that all approve the same.
    pub fn change(&self, network: &Network) -> Result<Option<Change>> {
        let role = |member: &Address| role_of(network, *member);
        let change = match self {
            Self::Replace { seats, .. }
                if seats.iter().all(|(old, new)| role(old).is_none() && role(new).is_some()) =>
            {
                return Ok(None);
            }
            Self::Replace { seats, .. } => replacement(network, seats)?,
            Self::Add { role: seat, members, threshold, .. } => {
                let own = if matches!(seat, Seat::Operator) { Role::Operator } else { Role::Key };
                let newcomers: BTreeSet<_> =
                    members.iter().filter(|member| role(member) != Some(own)).collect();
                if newcomers.is_empty() {
                    return Ok(None);
                }
                let mut change = same_roster(network, own);
                for member in newcomers {
                    ensure!(role(member).is_none(), "{member} would have two seats");
                    change.members.push(*member);
                }
                threshold.apply(change)?
            }
            Self::Remove { members, threshold, .. } => {
                let Some(own) = members.iter().find_map(role) else { return Ok(None) };
                for member in members {
                    ensure!(role(member) == Some(own), "{member} is not in the same committee as the others");
                }
                let mut change = same_roster(network, own);
                change.members.retain(|member| !members.contains(member));
                threshold.apply(change)?
            }
            Self::Refresh { .. } => same_roster(network, Role::Key),
            Self::Release { codes, .. } => {
                ensure!(
                    codes.iter().all(|(name, _)| (1..=32).contains(&name.len())),
                    "a name has 1 to 32 bytes"
                );
                let sorted: BTreeMap<_, _> =
                    codes.iter().map(|(name, code)| (code_name(name), *code)).collect();
                ensure!(sorted.len() == codes.len(), "a name is given twice");
                let (names, codes) = sorted.into_iter().unzip();
                Change { names, codes, ..Change::default() }
            }
        };
        ensure!(!change.members.contains(&Address::ZERO), "the zero address can have no seat");
        ensure!(
            change.role != KEY_NODE || change.members.len() <= MAX_KEY_NODES,
            "there can be at most {MAX_KEY_NODES} key nodes"
        );
        let (staying, quorum) = (change.members.iter().filter_map(role).count(), network.operators.threshold);
        ensure!(
            change.role != OPERATOR || staying >= quorum,
            "{quorum} operators must stay; make the change in several steps"
        );
        Ok(Some(change))
    }
}

impl ThresholdArg {
    fn apply(&self, change: Change) -> Result<Change> {
        let size = change.members.len();
        let threshold = self.threshold.map_or(size * 2 / 3 + 1, usize::from);
        Network::check_committee("members", threshold, size)?;
        Ok(Change { threshold: threshold as u8, ..change })
    }
}

/// What a person must have seen before approving. It fails for a change that is surely a mistake.
pub async fn consequences(rpc: &Rpc, network: &Network, change: &Change) -> Result<Vec<String>> {
    let (contract, tag, mut found) = (network.contracts.committees, Tag::Finalized, Vec::new());
    let progress = rpc.call(contract, &progressCall, tag).await?;
    if (progress.readyAt != 0 || progress.isDealing)
        && rpc.call(contract, &latestChangeCall, tag).await? != *change
    {
        found.push(format!("It cancels change {}, which is under way.", progress.serial));
    }
    for code in &change.codes {
        // Until it is final, a reorganization could put other code at the address.
        if rpc.read_state::<Bytes>("eth_getCode", json!(code), tag).await?.is_empty() {
            return Err(Exit::BadInput.because(format!("no final block has code at {code}")));
        }
    }
    if change.role == OPERATOR
        && network.operators.epoch == 0
        && !upgrade::uncarried(rpc, network).await?.is_empty()
    {
        return Err(Exit::Refused.because(
            "it would void checkpoints of the first release; run `veilpay network upgrade` again first",
        ));
    }
    if change.role != KEY_NODE {
        return Ok(found);
    }

    // A newcomer's key is waited for.
    let staying = change.members.iter().filter(|&&member| network.key_node_index(member).is_some());
    let calls: Vec<_> = staying.map(|&account| cardOfCall { account }).collect();
    for call in calls {
        if !DealingKey::is_usable(&rpc.call(contract, &call, tag).await?.dealingKey.0) {
            found.push(format!(
                "{} has registered no dealing key, and so gets no share until a later refresh.",
                call.account
            ));
        }
    }
    let founders = &network.as_deployed().key_nodes;
    let suffice = |members: &[Address]| {
        founders.iter().filter(|node| members.contains(&node.address)).count() >= founders.threshold
    };
    if network.contracts.founding.is_some()
        && suffice(&same_roster(network, Role::Key).members)
        && !suffice(&change.members)
    {
        found.push(format!(
            "Fewer than {} founders remain. So no app of the first release can check a public value any more: \
             its firms give no advances, and its tallies cannot reveal. Their data still opens.",
            founders.threshold
        ));
    }
    Ok(found)
}
