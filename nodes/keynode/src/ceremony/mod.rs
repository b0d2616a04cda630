//! A key node's part in its committee: it registers, deals, confirms, and rebuilds its share from the ledger.
//!
//! Each step is decided from what the ledger shows, so a node may be killed or wiped at any point, and carries on from
//! there. The share is never written to disk. Every start rebuilds it, so recovery from a lost disk is not a special
//! path that is tried for the first time on the worst day.

mod dealings;
mod founding;
mod keyring;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, Error, Result, ensure};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::{info, warn};
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher};
use veilpay_cipher::{KeyShare, PublicKeys};
use veilpay_node::Context;
use veilpay_protocol::abi::Committees::{
    Ceremony, cardOfCall, ceremonyOfCall, confirmCall, confirmationOfCall, dealCall, executeCall,
    progressCall, registerCall, sittingCall,
};
use veilpay_protocol::{Address, B256};

use dealings::Dealings;
use keyring::Keyring;

const BUSY_POLL: Duration = Duration::from_millis(100);
const IDLE_POLL: Duration = Duration::from_secs(1);
const ERASE_EVERY: Duration = Duration::from_secs(3600);
const INCLUSION_TIMEOUT: Duration = Duration::from_secs(60);
/// Whoever happens to confirm last also pays for seating the committee.
const SEATING_GAS_PER_KEY_NODE: u64 = 70_000;

/// The committee's public keys, and this node's share.
pub type Key = (PublicKeys, Arc<KeyShare>);

/// Runs until the node has to halt. It sends this node's share of its view's epoch, once that is final.
pub async fn attend(ctx: &Context, rpc: &Rpc, on_key: oneshot::Sender<Key>) -> Error {
    let mut member = Member {
        ctx,
        rpc,
        contract: ctx.network.contracts.committees,
        seat: ctx.network.key_node_index(ctx.identity.address()).map(|seat| seat as u8),
        keyring: Keyring::new(ctx),
        on_key: Some(on_key),
        share: None,
        round: None,
        next_key: None,
        is_registered: false,
        erased_at: None,
        sender: None,
    };
    let (mut round_of_share, mut last_problems) = (None, Vec::new());
    loop {
        // A node that cannot do one of these still does the others.
        let outcomes = [
            member.obtain_share(&mut round_of_share).await,
            member.take_part().await,
            member.keep_keys().await,
        ];
        let is_busy = outcomes.iter().any(|outcome| matches!(outcome, Ok(Pace::Busy)));
        let problems: Vec<_> =
            outcomes.into_iter().filter_map(|outcome| Some(format!("{:#}", outcome.err()?))).collect();
        if let Some(alarm) = ctx.alarm() {
            return alarm.into();
        }
        for problem in problems.iter().filter(|problem| !last_problems.contains(*problem)) {
            warn!(problem, "its part in the committee is held up; trying again");
        }
        last_problems = problems;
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
    contract: Address,
    /// In the epoch of the node's view.
    seat: Option<u8>,
    keyring: Keyring,
    on_key: Option<oneshot::Sender<Key>>,
    share: Option<Arc<KeyShare>>,
    /// Of the latest ceremony that it has seen under way.
    round: Option<Round>,
    next_key: Option<B256>,
    is_registered: bool,
    erased_at: Option<Instant>,
    /// It follows the chain for itself, so it is made only if there is something to send.
    sender: Option<Sender>,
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
        keyring: &Keyring,
    ) -> Result<Option<Key>> {
        if self.key.is_none() {
            let public = ceremony.dealingKeys[usize::from(seat)];
            let secret = keyring.find(public).with_context(|| {
                format!("it has no share, since it lacks the dealing key {public}; restore that, or have the shares refreshed")
            })?;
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
        let ceremony = self.ceremony(epoch, Tag::Finalized).await?;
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
        let newest = self.rpc.call(self.contract, &progressCall, Tag::Latest).await?;
        if newest.readyAt != 0 {
            return self.execute().await;
        }
        if !newest.isDealing {
            return Ok(Pace::Idle);
        }
        let settled = self.rpc.call(self.contract, &progressCall, Tag::Finalized).await?;
        if settled.isDealing && settled.serial == newest.serial {
            let ceremony = self.ceremony(settled.serial, Tag::Finalized).await?;
            let dealt = self.deal(&ceremony).await;
            self.confirm(&ceremony).await.and(dealt)?;
        }
        Ok(Pace::Busy)
    }

    async fn execute(&mut self) -> Result<Pace> {
        let tx = Tx::call(self.contract, &executeCall);
        // It reverts until the delay has passed and the newcomers have registered.
        if self.rpc.call(self.contract, &executeCall, Tag::Latest).await.is_err() {
            return Ok(Pace::Idle);
        }
        // Every key node tries, and all but the first are too late.
        let sent = self.send(tx).await;
        let is_done = self.rpc.call(self.contract, &progressCall, Tag::Head).await?.readyAt == 0;
        if is_done { Ok(Pace::Busy) } else { sent.map(|()| Pace::Busy) }
    }

    async fn deal(&mut self, ceremony: &Ceremony) -> Result<()> {
        let serial = ceremony.roster.epoch;
        let seat = match ceremony.previous == serial {
            true => self.seat_in(ceremony),
            false => self.seat.filter(|_| ceremony.previous == self.ctx.network.key_nodes.epoch),
        };
        let Some(seat) = seat else { return Ok(()) };
        if ceremony.dealers.contains(&seat) || self.ceremony(serial, Tag::Head).await?.dealers.contains(&seat)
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
        self.send(Tx::call(self.contract, &dealCall { serial, dealing })).await
    }

    /// A node confirms only a share that it holds, so an epoch begins with a threshold that can answer.
    async fn confirm(&mut self, ceremony: &Ceremony) -> Result<()> {
        let (serial, own) = (ceremony.roster.epoch, self.ctx.identity.address());
        let Some(seat) = self.seat_in(ceremony) else { return Ok(()) };
        let round = Round::enter(&mut self.round, self.ctx, self.rpc, ceremony).await?;
        let Some((keys, _)) = round.key(self.rpc, ceremony, seat, &self.keyring).await? else {
            return Ok(());
        };
        if !self
            .rpc
            .call(self.contract, &confirmationOfCall { serial, keyNode: own }, Tag::Head)
            .await?
            .is_zero()
        {
            return Ok(());
        }
        info!(serial, "confirming");
        let spare_gas = SEATING_GAS_PER_KEY_NODE
            * (ceremony.roster.members.len() + self.ctx.network.key_nodes.len()) as u64;
        let call = confirmCall { serial, publicKeys: keys.to_bytes().into() };
        let sent = self.send(Tx::call(self.contract, &call).spare_gas(spare_gas)).await;
        // Those after the threshold are too late.
        if self.rpc.call(self.contract, &progressCall, Tag::Head).await?.isDealing { sent } else { Ok(()) }
    }

    /// Registers the key for the next ceremony, once for each start, and erases those that are long out of use.
    async fn keep_keys(&mut self) -> Result<Pace> {
        if self.is_registered && self.erased_at.is_some_and(|at| at.elapsed() < ERASE_EVERY) {
            return Ok(Pace::Idle);
        }
        let (own, tag) = (self.ctx.identity.address(), Tag::Finalized);
        // A key moves through these three in this order, so none is missed.
        let card = self.rpc.call(self.contract, &cardOfCall { account: own }, tag).await?;
        let latest =
            self.ceremony(self.rpc.call(self.contract, &progressCall, tag).await?.serial, tag).await?;
        let sitting = self.rpc.call(self.contract, &sittingCall, tag).await?.keyNodes;
        let [latest, sitting] =
            [latest, sitting].map(|it| self.seat_in(&it).map(|seat| it.dealingKeys[usize::from(seat)]));

        let key = match self.next_key {
            Some(key) => key,
            None => *self.next_key.insert(self.keyring.next(card.dealingKey, sitting)?),
        };
        let url = self.ctx.config().url.clone().unwrap_or_else(|| card.url.clone());
        self.is_registered |= (key, &url) == (card.dealingKey, &card.url);
        if self.is_registered {
            let in_use = [Some(key), Some(card.dealingKey), latest, sitting];
            self.erased_at = Some(Instant::now());
            self.keyring.erase_unused(&Vec::from_iter(in_use.into_iter().flatten()), SystemTime::now())?;
            return Ok(Pace::Idle);
        }
        let newest = self.rpc.call(self.contract, &cardOfCall { account: own }, Tag::Head).await?;
        if (key, &url) != (newest.dealingKey, &newest.url) {
            info!(%key, url, "registering");
            self.send(Tx::call(self.contract, &registerCall { dealingKey: key, url })).await?;
        }
        Ok(Pace::Idle)
    }

    fn seat_in(&self, ceremony: &Ceremony) -> Option<u8> {
        let own = self.ctx.identity.address();
        ceremony.roster.members.iter().position(|&member| member == own).map(|seat| seat as u8)
    }

    async fn ceremony(&self, serial: u32, tag: Tag) -> Result<Ceremony> {
        Ok(self.rpc.call(self.contract, &ceremonyOfCall { serial }, tag).await?)
    }

    async fn send(&mut self, tx: Tx) -> Result<()> {
        let sender = match &self.sender {
            Some(sender) => sender,
            None => self
                .sender
                .insert(Sender::new(&Watcher::start(self.rpc.clone()).await?, self.ctx.identity.clone())),
        };
        let pending = sender.send(tx.known_widths()).await?;
        tokio::time::timeout(INCLUSION_TIMEOUT, pending.included()).await??;
        Ok(())
    }
}
