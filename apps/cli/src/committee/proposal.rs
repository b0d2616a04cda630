//! From a command line to the change that it approves, and what that would cost.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::DealingKey;
use veilpay_localnet::changes::{KEY_NODE, OPERATOR, replacement, role_of, same_roster};
use veilpay_localnet::{Role, release, upgrade};
use veilpay_protocol::abi::Committees::{Change, cardOfCall, latestChangeCall, progressCall};
use veilpay_protocol::{Address, MAX_KEY_NODES, Network};

use super::{Proposal, Seat, ThresholdArg};
use crate::exit::Exit;

impl Proposal {
    /// `None` if the network is so already.
    pub async fn left_to_do(&self, rpc: &Rpc, network: &Network) -> Result<Option<Change>> {
        match self {
            Self::Release { factory, .. } if release::is_running(rpc, network, *factory).await? => {
                return Ok(None);
            }
            Self::Release { factory, .. } if !release::is_deployed(rpc, network, *factory).await? => {
                return Err(Exit::BadInput.because(format!(
                    "{factory} is not this program's code. Check the address, and that you and whoever ran \
                     `veilpay network deploy-code` have the same release"
                )));
            }
            // A mistyped address would otherwise pass for one that has left already.
            Self::Remove { members, .. } => {
                for &member in members {
                    if !is_or_was_a_node(rpc, network, member).await? {
                        return Err(Exit::BadInput.because(format!("{member} has never had a seat")));
                    }
                }
            }
            _ => {}
        }
        self.change(network).map_err(|error| Exit::BadInput.because(error))
    }

    /// The order of the arguments does not matter, so that all approve the same.
    fn change(&self, network: &Network) -> Result<Option<Change>> {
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
            Self::Release { factory, .. } => release::change(network, *factory),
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

/// Nobody but a founder gets a seat without registering.
async fn is_or_was_a_node(rpc: &Rpc, network: &Network, account: Address) -> Result<bool> {
    let card = rpc.call(network.contracts.committees, &cardOfCall { account }, Tag::Finalized).await?;
    Ok(!card.url.is_empty()
        || [network, network.as_deployed()].iter().any(|view| role_of(view, account).is_some()))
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
    for &account in change.members.iter().filter(|&&member| role_of(network, member).is_none()) {
        // Only a key node registers a dealing key.
        let card = rpc.call(contract, &cardOfCall { account }, tag).await?;
        let (role, name) =
            if card.dealingKey.is_zero() { (OPERATOR, "an operator") } else { (KEY_NODE, "a key node") };
        if !card.url.is_empty() && role != change.role {
            found.push(format!("{account} has registered as {name}, and would sit in the other committee."));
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
