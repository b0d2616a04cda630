//! From a command line to the change that it approves, and what that would cost.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{sleep, timeout};
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::DealingKey;
use veilpay_localnet::changes::{
    self, KEY_NODE, OPERATOR, SPARE, replacement, role_of, same_roster, same_spares,
};
use veilpay_localnet::{Role, release, upgrade};
use veilpay_node::{cleartext::is_safe_for_credentials, http};
use veilpay_protocol::abi::Committees::{Change, cardOfCall, ceremonyOfCall, isBarredCall, sittingCall};
use veilpay_protocol::{Address, MAX_KEY_NODES, Network};

use super::history::History;
use super::{HOW_TO_CALL_OFF, JUST_CHANGED, Proposal, Seat, ThresholdArg};
use crate::exit::Exit;

impl Proposal {
    /// `None` if this very change has been made, and none that is under way would undo it.
    pub async fn left_to_do(&self, rpc: &Rpc, network: &Network) -> Result<Option<Change>> {
        let coming = changes::under_way(rpc, network).await?;
        let change = match self {
            Self::Release { factory, .. } if release::is_running(rpc, network, *factory).await? => None,
            Self::Release { factory, .. } if !release::is_deployed(rpc, *factory).await? => {
                return Err(Exit::BadInput.because(format!(
                    "{factory} is not this program's code. Check the address, and that you and whoever ran \
                     `veilpay network deploy-code` have the same release"
                )));
            }
            _ => self.change(network).map_err(|error| Exit::BadInput.because(error))?,
        };
        if change.is_none() {
            if let Some((serial, _)) = coming.filter(|(_, coming)| self.is_undone_by(coming, network)) {
                let reason = format!("nothing was sent. Change {serial} is under way, and does the opposite");
                return Err(Exit::Refused.because(format!("{reason}. {HOW_TO_CALL_OFF}")));
            }
            self.check_made(&History::read(rpc, network).await?, network)
                .map_err(|it| Exit::BadInput.because(it))?;
            ensure!(!rpc.is_outdated(network).await?, Exit::Refused.because(JUST_CHANGED));
        }
        Ok(change)
    }

    fn is_undone_by(&self, coming: &Change, network: &Network) -> bool {
        let seats = |member| coming.members.contains(member);
        let unseats = |member: &Address| {
            let own = role_of(network, *member).map(|role| same_roster(network, role).role);
            own.or(network.is_spare(*member).then_some(SPARE)) == Some(coming.role)
                && !coming.members.contains(member)
        };
        match self {
            Self::Replace { seats: pairs, .. } => pairs.iter().any(|(old, new)| seats(old) || unseats(new)),
            Self::Add { members, .. } => members.iter().any(unseats),
            Self::Remove { members, .. } => members.iter().any(seats),
            Self::Refresh { .. } | Self::Release { .. } => !coming.codes.is_empty(),
        }
    }

    /// Addresses that are mistyped or swapped would otherwise pass for a change that has been made.
    fn check_made(&self, history: &History, network: &Network) -> Result<()> {
        let has_threshold = |ThresholdArg { threshold }: &ThresholdArg, role| {
            let present = same_roster(network, role).threshold;
            ensure!(
                threshold.is_none_or(|it| it == present),
                "the seats are so already, but with a threshold of {present}"
            );
            Ok(())
        };
        match self {
            Self::Replace { seats, .. } => seats.iter().try_for_each(|&(old, new)| {
                history.left_by(old, Some(new)).map(drop).with_context(|| {
                    format!(
                        "{old} has no seat, and {new} has one, by no change that the ledger has on record. \
                         Whoever is to leave comes before the `=`"
                    )
                })
            }),
            Self::Remove { members, threshold, .. } => members.iter().try_for_each(|&member| {
                let never = || format!("{member} has never had a seat, as far as the ledger has on record");
                has_threshold(threshold, history.left_by(member, None).with_context(never)?)
            }),
            Self::Add { role: Seat::Spare, .. } => Ok(()),
            Self::Add { role: seat, threshold, .. } => has_threshold(threshold, seat.role()),
            Self::Refresh { .. } | Self::Release { .. } => Ok(()),
        }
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
            Self::Add { role: Seat::Spare, members, threshold, .. } => {
                let newcomers = BTreeSet::from_iter(members.iter().filter(|&&it| !network.is_spare(it)));
                if newcomers.is_empty() {
                    return Ok(None);
                }
                if let Some(member) = newcomers.iter().find(|member| role(member).is_some()) {
                    bail!("{member} has a seat");
                }
                let (mut change, most) = (same_spares(network), network.most_spares());
                change.members.extend(newcomers);
                ensure!(change.members.len() <= most, "these operators can have at most {most} spares");
                threshold.refuse(change)?
            }
            Self::Remove { members, threshold, .. } if members.iter().any(|&it| network.is_spare(it)) => {
                if let Some(member) = members.iter().find(|&&it| !network.is_spare(it)) {
                    bail!("{member} is no spare, as the others are");
                }
                let mut change = same_spares(network);
                change.members.retain(|spare| !members.contains(spare));
                threshold.refuse(change)?
            }
            Self::Add { role: seat, members, threshold, .. } => {
                let own = seat.role();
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
            Self::Release { factory, .. } => release::change(*factory),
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

impl Seat {
    fn role(self) -> Role {
        if matches!(self, Self::Operator) { Role::Operator } else { Role::Key }
    }
}

impl ThresholdArg {
    fn refuse(&self, change: Change) -> Result<Change> {
        ensure!(self.threshold.is_none(), "spares have no threshold");
        Ok(change)
    }

    fn apply(&self, change: Change) -> Result<Change> {
        let size = change.members.len();
        let threshold = self.threshold.map_or(size * 2 / 3 + 1, usize::from);
        Network::check_committee("members", threshold, size)?;
        Ok(Change { threshold: threshold as u8, ..change })
    }
}

/// Key nodes that make a fresh dealing key for each epoch, and have not registered the next, as when they are down.
pub async fn with_spent_keys(rpc: &Rpc, network: &Network, change: &Change) -> Result<Vec<Address>> {
    let (contract, mut spent) = (network.contracts.committees, Vec::new());
    let sitting = rpc.call(contract, &sittingCall, Tag::Finalized).await?.keyNodes;
    let before = rpc.call(contract, &ceremonyOfCall { serial: sitting.previous }, Tag::Finalized).await?;
    // The first release's keys were of another kind.
    let is_comparable = network.contracts.founding.is_none() || sitting.previous != 0;
    for (account, key) in sitting.roster.members.into_iter().zip(sitting.dealingKeys) {
        let makes_fresh_keys = before.roster.members.contains(&account) && !before.dealingKeys.contains(&key);
        if is_comparable
            && makes_fresh_keys
            && change.members.contains(&account)
            && rpc.call(contract, &cardOfCall { account }, Tag::Head).await?.dealingKey == key
        {
            spent.push(account);
        }
    }
    Ok(spent)
}

/// It outwaits a node that is starting again.
async fn answers(url: &str) -> bool {
    const PATIENCE: Duration = Duration::from_secs(15);
    let (client, health) = (http::client(), format!("{}/healthz", url.trim_end_matches('/')));
    let answered = async {
        while !client.get(&health).send().await.is_ok_and(|reply| reply.status().is_success()) {
            sleep(PATIENCE / 30).await;
        }
    };
    is_safe_for_credentials(url) && timeout(PATIENCE, answered).await.is_ok()
}

/// What a person must have seen before approving. It fails for a change that is surely a mistake.
pub async fn consequences(rpc: &Rpc, network: &Network, change: &Change) -> Result<Vec<String>> {
    let (contract, tag, mut found) = (network.contracts.committees, Tag::Finalized, Vec::new());
    if let Some((serial, _)) = changes::under_way(rpc, network).await?.filter(|(_, begun)| begun != change) {
        found.push(format!("It cancels change {serial}, which is under way."));
    }
    let has_spares = rpc.lineup(network, tag).await?.is_some();
    if change.role == SPARE && !has_spares {
        return Err(
            Exit::Refused.because("the contracts' code has no spares yet; see `veilpay committee release`")
        );
    }
    let is_new =
        |member| role_of(network, member).is_none() && !(change.role == SPARE && network.is_spare(member));
    for &account in change.members.iter().filter(|&&member| is_new(member)) {
        if has_spares && rpc.call(contract, &isBarredCall { account }, tag).await? {
            return Err(
                Exit::Refused.because(format!("{account} has lost a seat for lying, and needs a new key"))
            );
        }
        // Only a key node registers a dealing key.
        let card = rpc.call(contract, &cardOfCall { account }, tag).await?;
        let (role, name) =
            if card.dealingKey.is_zero() { (OPERATOR, "an operator") } else { (KEY_NODE, "a key node") };
        if !card.url.is_empty() && (role == KEY_NODE) != (change.role == KEY_NODE) {
            found.push(format!("{account} has registered as {name}, and would sit in the other committee."));
        }
        let url = network.urls.get(&account).unwrap_or(&card.url);
        if !card.url.is_empty() && !answers(url).await {
            found.push(format!("{account} does not answer at {url:?}, so its seat may be of no use."));
        }
    }
    if matches!(change.role, OPERATOR | SPARE)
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
    let mut served = change.members.len();
    for call in calls {
        if !DealingKey::is_usable(&rpc.call(contract, &call, tag).await?.dealingKey.0) {
            served -= 1;
            found.push(format!(
                "{} has registered no dealing key, and so gets no share until a later refresh.",
                call.account
            ));
        }
    }
    if served < change.threshold.into() {
        return Err(Exit::Refused.because(format!(
            "nothing was sent. The ceremony could not end, since fewer than {} would get a share:\n  {}",
            change.threshold,
            found.join("\n  ")
        )));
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
