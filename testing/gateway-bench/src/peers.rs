//! Operators and key nodes that are never the limit. Their messages have the real sizes.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use tokio::time::{MissedTickBehavior, interval};
use veilpay_node::{Refusal, RouterExt, Subscriber, Subscribers};
use veilpay_protocol::{
    B256, BatchId, Digest, Handle, Identity, Network, SignedVotes, Tier, Vote,
    checkpoint::{ProvedValue, Tree},
    list_name,
    shares::{AskShares, ShareAsk, Shares},
    stream::WantResults,
    wire::{AskCiphertexts, AskValues, MAX_ASK},
};

use crate::{
    ledger::{Chain, ROUND_TRIP},
    payments::{LIMBS, Payment, STUCK, ciphertext},
};

/// Their handles make a tree as high as a full block's.
pub const OLD_PAYMENTS: u32 = 9_000;
const PUSH_INTERVAL: Duration = Duration::from_millis(10);
/// A share's proof, and its seal.
const SEAL_BYTES: usize = 144;

pub struct Peers {
    tree: Tree,
    places: HashMap<Handle, usize>,
    asks: AtomicU64,
}

impl Peers {
    pub fn new() -> Arc<Self> {
        let handles = (0..OLD_PAYMENTS).flat_map(|index| Payment { second: 0, index }.granted());
        let manifest: Vec<_> =
            handles.map(|handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) }).collect();
        let places = manifest.iter().map(|vote| vote.handle).zip(0..).collect();
        Arc::new(Self { tree: Tree::new(&manifest), places, asks: AtomicU64::new(0) })
    }

    pub fn root(&self) -> B256 {
        self.tree.root()
    }

    /// How many all key nodes together have got.
    pub fn asks(&self) -> u64 {
        self.asks.load(Relaxed)
    }

    pub fn operator(self: Arc<Self>, voter: Arc<Voter>) -> Router {
        let values = move |AskValues(handles)| {
            let value = |handle| {
                let path = self.tree.path(*self.places.get(&handle)?).concat().into();
                Some(ProvedValue {
                    batch: BatchId::new(1, Tier::Covered),
                    path,
                    ciphertext: ciphertext(handle).into(),
                })
            };
            after_a_while(handles.into_iter().map(value).collect())
        };
        let ciphertexts = |AskCiphertexts(handles)| {
            after_a_while(handles.into_iter().map(|handle| Some(ciphertext(handle).into())).collect())
        };
        let votes = Subscribers::router(|_| 4, || Ok(()), move |(), stream| voter.clone().serve(stream));
        votes.answer(values).answer(ciphertexts)
    }

    /// Its shares begin with the reader's session key.
    pub fn key_node(self: Arc<Self>, epoch: u32) -> Router {
        Router::new().answer(move |AskShares { block, asks, .. }| {
            self.asks.fetch_add(asks.len() as u64, Relaxed);
            let answer = |ask: &Arc<ShareAsk>| {
                let mut sealed = ask.warrant.session_key().to_vec();
                sealed.resize(SEAL_BYTES + 32 * usize::from(LIMBS) * ask.warrant.handles().len(), 0);
                Ok(sealed.into())
            };
            after_a_while(Shares {
                epoch,
                finalized: block,
                answers: asks.iter().map(answer).collect(),
                ..Shares::default()
            })
        })
    }
}

async fn after_a_while<T>(reply: T) -> Result<T, Refusal> {
    tokio::time::sleep(2 * ROUND_TRIP).await;
    Ok(reply)
}

/// It has a net pay as soon as that is in a block, and the other amounts some time after finality.
pub struct Voter {
    pub identity: Identity,
    pub network: Arc<Network>,
    pub chain: Arc<Chain>,
    pub statement_lag_s: u64,
    /// It has yet to compute the values that are stuck.
    pub is_slow: bool,
}

impl Voter {
    async fn serve(self: Arc<Self>, Subscriber { outbox, mut inbox, .. }: Subscriber<WantResults>) {
        let (mut wanted, mut due) = (HashSet::new(), Vec::new());
        let (mut by_second, mut pushes) = (BTreeMap::<u64, Vec<Vote>>::new(), interval(PUSH_INTERVAL));
        pushes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                message = inbox.recv() => {
                    let Some(WantResults { cancel, add }) = message else { return };
                    cancel.iter().for_each(|name| _ = wanted.remove(name));
                    // The crowd's lists have two.
                    let is_stuck = |list: &[Handle]| self.is_slow && list == [Payment::of(list[0]).handle(STUCK)];
                    for list in add.into_iter().filter(|list| list.len() != 2 && !is_stuck(list)) {
                        let digests = Vec::from_iter(list.iter().map(|&handle| Digest::of(&ciphertext(handle))));
                        let second = u64::from(Payment::of(list[0]).second) + self.statement_lag_s;
                        let line = if list.len() == 1 { &mut due } else { by_second.entry(second).or_default() };
                        line.push(Vote::on_list(&list, &digests));
                        wanted.insert(list_name(&list));
                    }
                }
                _ = pushes.tick() => {
                    let later = by_second.split_off(&(self.chain.final_second() + 1));
                    due.extend(std::mem::replace(&mut by_second, later).into_values().flatten());
                    due.retain(|vote| wanted.remove(&vote.handle));
                    for votes in std::mem::take(&mut due).chunks(MAX_ASK) {
                        outbox.send(SignedVotes::sign(&self.network, &self.identity, votes.to_vec())).await;
                    }
                }
            }
        }
    }
}
