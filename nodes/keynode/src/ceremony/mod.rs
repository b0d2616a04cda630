//! A key node's part in its committee: it registers, deals, confirms, and rebuilds its share from the ledger.
//!
//! Each step is decided from what the ledger shows, so a node may be killed or wiped at any point, and carries on from
//! there. The share is never written to disk. Every start rebuilds it, so recovery from a lost disk is not a special
//! path that is tried for the first time on the worst day.

mod contract;
mod dealings;
mod founding;
mod handovers;
mod keyring;
mod proofs;
mod registration;
mod vouchers;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Error, Result, ensure};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::{info, warn};
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::{KeyShare, PublicKeys};
use veilpay_node::Context;
use veilpay_protocol::B256;
use veilpay_protocol::abi::Committees::{
    Ceremony, confirmCall, confirmationOfCall, dealCall, executeCall, progressCall,
};

use contract::Contract;
use dealings::Dealings;
use handovers::Handovers;
use keyring::Keyring;
pub use keyring::{check_backup_choice, founding_key};
pub use registration::KeyTrouble;
use registration::Registration;

const BUSY_POLL: Duration = Duration::from_millis(100);
const IDLE_POLL: Duration = Duration::from_secs(1);
const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// Whoever happens to confirm last also pays for seating the committee.
const SEATING_GAS_PER_KEY_NODE: u64 = 70_000;

/// The committee's public keys, and this node's share.
pub type Key = (PublicKeys, Arc<KeyShare>);

/// Runs until the node has to halt. It sends this node's share of its view's epoch, once that is final.
pub async fn attend(ctx: &Context, rpc: &Rpc, on_key: oneshot::Sender<Key>, trouble: KeyTrouble) -> Error {
    let (contract, keyring) = (&Contract::new(ctx, rpc), Arc::new(Keyring::new(ctx)));
    let mut registration = Registration::new(contract, keyring.clone(), trouble.clone());
    let mut handovers = Handovers::new(contract, trouble);
    let seat = ctx.network.key_node_index(ctx.identity.address()).map(|seat| seat as u8);
    let mut member =
        Member { ctx, rpc, contract, seat, keyring, on_key: Some(on_key), share: None, round: None };

    // A node that cannot do one of these, or waits for a disk in it, still does the others.
    let ceremonies = async {
        let (mut round_of_share, mut problems) = (None, Problems::default());
        loop {
            let outcomes = [member.obtain_share(&mut round_of_share).await, member.take_part().await];
            if let Some(alarm) = ctx.alarm() {
                return Error::from(alarm);
            }
            problems.note_and_pause(outcomes).await;
        }
    };
    let keys = async {
        let mut problems = Problems::default();
        loop {
            problems.note_and_pause([registration.attend().await.map(|()| Pace::Idle)]).await;
        }
    };
    let proofs = async {
        let mut problems = Problems::default();
        loop {
            problems.note_and_pause([handovers.attend().await.map(|()| Pace::Idle)]).await;
        }
    };
    tokio::select! { alarm = ceremonies => alarm, never = keys => never, never = proofs => never }
}

/// Logs each only when it begins.
#[derive(Default)]
struct Problems(Vec<String>);

impl Problems {
    async fn note_and_pause<const N: usize>(&mut self, outcomes: [Result<Pace>; N]) {
        let is_busy = outcomes.iter().any(|outcome| matches!(outcome, Ok(Pace::Busy)));
        let problems: Vec<_> =
            outcomes.into_iter().filter_map(|outcome| Some(format!("{:#}", outcome.err()?))).collect();
        for problem in problems.iter().filter(|problem| !self.0.contains(*problem)) {
            warn!(problem, "its part in the committee is held up; trying again");
        }
        self.0 = problems;
        tokio::time::sleep(if is_busy { BUSY_POLL } else { IDLE_POLL }).await;
    }
}

enum Pace {
    Busy,
    Idle,
}

struct Member<'a> {
    ctx: &'a Context,
    rpc: &'a Rpc,
    contract: &'a Contract<'a>,
    /// In the epoch of the node's view.
    seat: Option<u8>,
    keyring: Arc<Keyring>,
    on_key: Option<oneshot::Sender<Key>>,
    share: Option<Arc<KeyShare>>,
    /// Of the latest ceremony that it has seen under way.
    round: Option<Round>,
}

/// What is too dear to work out at each look at a ceremony.
struct Round {
    dealings: Dealings,
    own_dealing: Option<Vec<u8>>,
    key: Option<Key>,
}

impl Round {
    async fn enter<'a>(
        kept: &'a mut Option<Self>,
        ctx: &Context,
        rpc: &Rpc,
        ceremony: &Ceremony,
    ) -> Result<&'a mut Self> {
        let round = match kept.take().filter(|round| round.dealings.sharing.serial == ceremony.roster.epoch) {
            Some(round) => round,
            None => Self {
                dealings: Dealings::of(rpc, &ctx.network, ceremony).await?,
                own_dealing: None,
                key: None,
            },
        };
        Ok(kept.insert(round))
    }

    /// What `seat` gets, once the ceremony has enough valid dealings.
    async fn key(
        &mut self,
        rpc: &Rpc,
        ceremony: &Ceremony,
        seat: u8,
        keyring: &Arc<Keyring>,
    ) -> Result<Option<Key>> {
        if self.key.is_none() {
            let public = ceremony.dealingKeys[usize::from(seat)];
            let keyring = keyring.clone();
            let find = move || {
                keyring.find(public).with_context(|| {
                    format!(
                        "it has no share, since it lacks the dealing key {public} ({}); restore that, or have the \
                         shares refreshed",
                        keyring.explain_lack(public)
                    )
                })
            };
            let secret = spawn_blocking(find).await??;
            let Some(chosen) = self.dealings.chosen(rpc, &ceremony.dealers).await? else { return Ok(None) };
            let sharing = self.dealings.sharing.clone();
            let open = move || {
                anyhow::Ok((sharing.combine(&chosen)?, Arc::new(sharing.share(seat, &secret, &chosen)?)))
            };
            self.key = Some(spawn_blocking(open).await??);
        }
        Ok(self.key.clone())
    }
}

impl Member<'_> {
    /// Nothing about a ceremony changes once it has ended, so the calls need not name one block. A slow ledger would
    /// have dropped that block's state before the last of them.
    async fn obtain_share(&mut self, round: &mut Option<Round>) -> Result<Pace> {
        let Some(seat) = self.seat.filter(|_| self.share.is_none()) else { return Ok(Pace::Idle) };
        let epoch = self.ctx.network.key_nodes.epoch;
        let ceremony = self.contract.ceremony(epoch, Tag::Finalized).await?;
        if ceremony.publicKeys.is_empty() {
            return Ok(Pace::Busy);
        }
        let key = match self.ctx.network.contracts.founding.filter(|_| epoch == 0) {
            Some(founding) => {
                let rebuilt = founding::rebuild(self.ctx, self.rpc, founding.key_generation, seat).await?;
                rebuilt.ok().map(|(keys, share)| (keys, Arc::new(share)))
            }
            None => {
                *round =
                    round.take().or_else(|| self.round.take_if(|it| it.dealings.sharing.serial == epoch));
                Round::enter(round, self.ctx, self.rpc, &ceremony)
                    .await?
                    .key(self.rpc, &ceremony, seat, &self.keyring)
                    .await?
            }
        };
        let Some(key) = key.filter(|(keys, _)| keys.to_bytes() == ceremony.publicKeys[..]) else {
            return Err(self.ctx.halt("the active key cannot be rebuilt from the ledger's dealings").into());
        };
        info!(epoch, "rebuilt the key share from the ledger; it matches its public share");
        (self.share, *round) = (Some(key.1.clone()), None);
        if let Some(on_key) = self.on_key.take() {
            _ = on_key.send(key);
        }
        Ok(Pace::Idle)
    }

    /// The head only says what need not be sent again. Whom to deal to and what to confirm is read from final blocks.
    async fn take_part(&mut self) -> Result<Pace> {
        let newest = self.contract.call(&progressCall, Tag::Latest).await?;
        if newest.readyAt != 0 {
            return self.execute().await;
        }
        if !newest.isDealing {
            return Ok(Pace::Idle);
        }
        let settled = self.contract.call(&progressCall, Tag::Finalized).await?;
        if settled.isDealing && settled.serial == newest.serial {
            let ceremony = self.contract.ceremony(settled.serial, Tag::Finalized).await?;
            let dealt = match self.endorse(&ceremony).await {
                Ok(()) => self.deal(&ceremony).await,
                unsigned => unsigned,
            };
            self.confirm(&ceremony).await.and(dealt)?;
        }
        Ok(Pace::Busy)
    }

    async fn execute(&mut self) -> Result<Pace> {
        // It reverts until the delay has passed and the newcomers have registered.
        if self.contract.call(&executeCall, Tag::Latest).await.is_err() {
            return Ok(Pace::Idle);
        }
        // Every key node tries, and all but the first are too late.
        let sent = self.contract.send(&executeCall, 0).await;
        let is_done = self.contract.call(&progressCall, Tag::Head).await?.readyAt == 0;
        if is_done { Ok(Pace::Busy) } else { sent.map(|()| Pace::Busy) }
    }

    async fn deal(&mut self, ceremony: &Ceremony) -> Result<()> {
        let serial = ceremony.roster.epoch;
        let seat = match ceremony.previous == serial {
            true => self.contract.seat_in(ceremony),
            false => self.seat.filter(|_| ceremony.previous == self.ctx.network.key_nodes.epoch),
        };
        let Some(seat) = seat else { return Ok(()) };
        if ceremony.dealers.contains(&seat)
            || self.contract.ceremony(serial, Tag::Head).await?.dealers.contains(&seat)
        {
            return Ok(());
        }
        let round = Round::enter(&mut self.round, self.ctx, self.rpc, ceremony).await?;
        let (sharing, share) = (round.dealings.sharing.clone(), self.share.clone());
        ensure!(sharing.previous.is_some() == share.is_some(), "it has no share to deal");
        let dealing = match round.own_dealing.take() {
            Some(dealing) => dealing,
            None => {
                spawn_blocking(move || sharing.deal(seat, share.as_deref(), &mut rand::thread_rng()))
                    .await??
            }
        };
        let dealing = round.own_dealing.insert(dealing).clone().into();
        info!(serial, "dealing");
        self.contract.send(&dealCall { serial, dealing }, 0).await
    }

    /// One who leaves may never run again, so it signs its part of the proof before its dealing can count.
    async fn endorse(&self, ceremony: &Ceremony) -> Result<()> {
        let hands_over = self.seat.is_some() && ceremony.previous != ceremony.roster.epoch;
        if hands_over { handovers::endorse(self.contract, ceremony, B256::ZERO).await } else { Ok(()) }
    }

    /// A node confirms only a share that it holds, so an epoch begins with a threshold that can answer.
    async fn confirm(&mut self, ceremony: &Ceremony) -> Result<()> {
        let (serial, own) = (ceremony.roster.epoch, self.ctx.identity.address());
        let Some(seat) = self.contract.seat_in(ceremony) else { return Ok(()) };
        let round = Round::enter(&mut self.round, self.ctx, self.rpc, ceremony).await?;
        let Some((keys, _)) = round.key(self.rpc, ceremony, seat, &self.keyring).await? else {
            return Ok(());
        };
        if !self.contract.call(&confirmationOfCall { serial, keyNode: own }, Tag::Head).await?.is_zero() {
            return Ok(());
        }
        info!(serial, "confirming");
        let spare_gas = SEATING_GAS_PER_KEY_NODE
            * (ceremony.roster.members.len() + self.ctx.network.key_nodes.len()) as u64;
        let call = confirmCall { serial, publicKeys: keys.to_bytes().into() };
        let sent = self.contract.send(&call, spare_gas).await;
        // Those after the threshold are too late.
        if self.contract.call(&progressCall, Tag::Head).await?.isDealing { sent } else { Ok(()) }
    }
}
