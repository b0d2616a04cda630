//! Changing a network: what key nodes approve, and how. `veilpay committee` and a local network do it the same way.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use veilpay_chain::{Header, Rpc, RpcError, Sender, Tag, Tx, until_found};
use veilpay_cipher::DealingKey;
use veilpay_protocol::abi::Committees::{
    Change, approvalOfCall, approveCall, cardOfCall, ceremonyOfCall, idOfCall, latestChangeCall, progressCall,
};
use veilpay_protocol::{Address, Network};

use crate::{Role, nodes::POLL};

/// `Committees.Role`
pub const OPERATOR: u8 = 1;
/// `Committees.Role`
pub const KEY_NODE: u8 = 2;
/// `Committees.Role`
pub const SPARE: u8 = 3;
/// Whoever happens to approve last also pays for storing the change.
const STORING_GAS_PER_ITEM: u64 = 50_000;
const STORING_GAS: u64 = 400_000;

/// The change that leaves a committee as it is. For key nodes that is a refresh of their shares.
pub fn same_roster(network: &Network, role: Role) -> Change {
    let Network { operators, key_nodes, .. } = network;
    let (role, members, threshold) = match role {
        Role::Operator => {
            (OPERATOR, operators.iter().map(|node| node.address).collect(), operators.threshold)
        }
        _ => (KEY_NODE, key_nodes.iter().map(|node| node.address).collect(), key_nodes.threshold),
    };
    Change { role, members, threshold: threshold as u8, ..Change::default() }
}

/// The change that leaves the spares as they are.
pub fn same_spares(network: &Network) -> Change {
    Change {
        role: SPARE,
        members: network.spares.iter().map(|spare| spare.address).collect(),
        ..Change::default()
    }
}

/// Has these key nodes approve further spares, and returns once those are admitted in a final block. Each must register
/// its URL meanwhile.
pub async fn admit(key_nodes: &[Sender], network: &Network, spares: &[Address]) -> Result<()> {
    let rpc = key_nodes.first().context("no key node runs")?.rpc();
    let view = async || rpc.sitting_with_urls(network, Tag::Finalized, |_| true).await;
    let waits = |view: &Network, spare: &Address| !view.is_spare(*spare) && role_of(view, *spare).is_none();
    let sitting = view().await?;
    let (mut change, newcomers) = (same_spares(&sitting), spares.iter().filter(|it| waits(&sitting, it)));
    change.members.extend(newcomers);
    if change == same_spares(&sitting) {
        return Ok(());
    }
    if let Some((serial, begun)) = under_way(rpc, &sitting).await? {
        ensure!(begun == change, "that would cancel change {serial}, which is under way");
    }
    try_join_all(key_nodes.iter().map(|node| approve(node, &sitting, &change))).await?;
    while !view().await.is_ok_and(|view| !spares.iter().any(|it| waits(&view, it))) {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// The committee in which `member` sits.
pub fn role_of(network: &Network, member: Address) -> Option<Role> {
    network
        .operator_index(member)
        .map(|_| Role::Operator)
        .or(network.key_node_index(member).map(|_| Role::Key))
}

/// Gives the seat of the first of each pair to the second.
pub fn replacement(network: &Network, pairs: &[(Address, Address)]) -> Result<Change> {
    let &(first, _) = pairs.first().context("no seat is named")?;
    let mut change =
        same_roster(network, role_of(network, first).with_context(|| format!("{first} has no seat"))?);
    for &(old, new) in pairs {
        ensure!(
            role_of(network, new).is_none() && !change.members.contains(&new),
            "{new} would have two seats"
        );
        let seat = change.members.iter_mut().find(|member| **member == old);
        *seat.with_context(|| format!("{old} is not in the same committee as {first}"))? = new;
    }
    Ok(change)
}

/// Reads all of something at one final block. A ledger keeps only recent states, so after a stall it begins again.
pub async fn at_one_block<T, F>(rpc: &Rpc, read: impl Fn(Header) -> F) -> Result<T, RpcError>
where
    F: Future<Output = Result<T, RpcError>>,
{
    until_found(|| async { read(rpc.header(Tag::Finalized).await?).await }).await
}

/// The change that a threshold has approved, and that has not ended yet, with its number.
pub async fn under_way(rpc: &Rpc, network: &Network) -> Result<Option<(u32, Change)>> {
    let contract = network.contracts.committees;
    let read = |block: Header| async move {
        let progress = rpc.call(contract, &progressCall, block.tag()).await?;
        if progress.readyAt == 0 && !progress.isDealing {
            return Ok(None);
        }
        Ok(Some((progress.serial, rpc.call(contract, &latestChangeCall, block.tag()).await?)))
    };
    Ok(at_one_block(rpc, read).await?)
}

/// Whether a ceremony is under way that may never end, since too few of the keys that it deals to are still registered.
async fn is_stuck(rpc: &Rpc, contract: Address, tag: Tag) -> Result<bool, RpcError> {
    let progress = rpc.call(contract, &progressCall, tag).await?;
    if !progress.isDealing {
        return Ok(false);
    }
    let ceremony = rpc.call(contract, &ceremonyOfCall { serial: progress.serial }, tag).await?;
    let calls: Vec<_> = ceremony.roster.members.iter().map(|&account| cardOfCall { account }).collect();
    let seats = rpc.call_each(contract, &calls, tag).await?.into_iter().zip(ceremony.dealingKeys);
    let served = seats.filter(|(card, key)| card.dealingKey == *key && DealingKey::is_usable(key));
    Ok(served.count() < ceremony.roster.threshold.into())
}

/// Returns once the sender's approval is final, or enough others have approved. `network` is the view that the change
/// was made for: a roster that was edited from an older one would undo whatever has changed since.
pub async fn approve(key_node: &Sender, network: &Network, change: &Change) -> Result<()> {
    let (rpc, contract) = (key_node.rpc(), network.contracts.committees);
    let read = |block: Header| async move {
        let id = rpc.call(contract, &idOfCall { change: change.clone() }, block.tag()).await?;
        Ok((id, rpc.call(contract, &progressCall, block.tag()).await?.serial))
    };
    let (id, serial) = at_one_block(rpc, read).await?;
    if under_way(rpc, network).await?.is_some_and(|(_, begun)| begun == *change)
        && !at_one_block(rpc, |block| is_stuck(rpc, contract, block.tag())).await?
    {
        return Ok(());
    }
    ensure!(
        !rpc.is_outdated(network).await?,
        "the committees have just changed; look at them, and try again"
    );

    let spare_gas = STORING_GAS + STORING_GAS_PER_ITEM * (change.members.len() + change.codes.len()) as u64;
    let tx = Tx::call(contract, &approveCall { id, change: change.clone() }).spare_gas(spare_gas);
    let Err(error) = async { key_node.send(tx).await?.finalized().await }.await else { return Ok(()) };
    let is_next = rpc.call(contract, &progressCall, Tag::Head).await?.serial > serial;
    if is_next && is_latest(rpc, network, change).await? { Ok(()) } else { Err(error.into()) }
}

/// Whether this is the last change that a threshold approved, even if that is not final yet.
pub async fn is_latest(rpc: &Rpc, network: &Network, change: &Change) -> Result<bool> {
    Ok(rpc.call(network.contracts.committees, &latestChangeCall, Tag::Head).await? == *change)
}

/// The sitting key nodes whose final approval is of this change.
pub async fn approvers(rpc: &Rpc, network: &Network, change: &Change) -> Result<Vec<Address>> {
    let contract = network.contracts.committees;
    let calls: Vec<_> =
        network.key_nodes.iter().map(|node| approvalOfCall { keyNode: node.address }).collect();
    let calls = &calls;
    let read = |block: Header| async move {
        let id = rpc.call(contract, &idOfCall { change: change.clone() }, block.tag()).await?;
        Ok((id, rpc.call_each(contract, calls, block.tag()).await?))
    };
    let (id, approvals) = at_one_block(rpc, read).await?;
    Ok(calls
        .iter()
        .zip(approvals)
        .filter(|&(_, approval)| approval == id)
        .map(|(call, _)| call.keyNode)
        .collect())
}
