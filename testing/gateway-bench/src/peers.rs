//! Operators and key nodes that are never the limit. Their messages have the real sizes.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use tokio::time::{MissedTickBehavior, interval};
use veilpay_node::{RouterExt, Subscriber, Subscribers};
use veilpay_protocol::{
    B256, BatchId, Digest, Handle, Network, RequestId, Tier, Vote,
    checkpoint::{ProvedValue, Tree},
    stream::{MAX_MESSAGE_BYTES, Shares, Want, WantShares},
    wire::{Answer, AskValues},
};

use crate::{
    ledger::{Chain, ROUND_TRIP},
    payments::{LIMBS, Payment, ciphertext},
};

/// Their handles make a tree as high as a full block's.
pub const OLD_PAYMENTS: u32 = 9_000;
const WINDOW_LIMBS: u64 = 1 << 16;
const PUSH_INTERVAL: Duration = Duration::from_millis(10);
/// A share's proof, and its seal.
const SEAL_BYTES: usize = 144;
const SIGNED_PATH_BYTES: usize = 4 * 32;

pub struct Peers {
    tree: Tree,
    places: HashMap<Handle, usize>,
    wants: AtomicU64,
}

impl Peers {
    pub fn new() -> Arc<Self> {
        let handles = (0..OLD_PAYMENTS).flat_map(|index| Payment { second: 0, index }.granted());
        let manifest: Vec<_> =
            handles.map(|handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) }).collect();
        let places = manifest.iter().map(|vote| vote.handle).zip(0..).collect();
        Arc::new(Self { tree: Tree::new(&manifest), places, wants: AtomicU64::new(0) })
    }

    pub fn root(&self) -> B256 {
        self.tree.root()
    }

    /// How many all key nodes together have got.
    pub fn wants(&self) -> u64 {
        self.wants.load(Relaxed)
    }

    pub fn operator(self: Arc<Self>) -> Router {
        Router::new().answer(move |AskValues(handles)| {
            let value = |handle| {
                let path = self.tree.path(*self.places.get(&handle)?).concat().into();
                Some(ProvedValue {
                    batch: BatchId::new(1, Tier::Covered),
                    path,
                    ciphertext: ciphertext(handle).into(),
                })
            };
            let values = handles.into_iter().map(value).collect();
            async move {
                tokio::time::sleep(2 * ROUND_TRIP).await;
                Ok(values)
            }
        })
    }

    pub fn key_node(
        self: Arc<Self>,
        network: Arc<Network>,
        chain: Arc<Chain>,
        statement_lag_s: u64,
    ) -> Router {
        let serve =
            move |(), stream| self.clone().serve(stream, network.clone(), chain.clone(), statement_lag_s);
        Subscribers::router(|_| 4, || Ok(()), serve)
    }

    async fn serve(
        self: Arc<Self>,
        Subscriber { outbox, mut inbox, .. }: Subscriber<WantShares>,
        network: Arc<Network>,
        chain: Arc<Chain>,
        statement_lag_s: u64,
    ) {
        let (mut wanted, mut by_second) = (HashMap::new(), BTreeMap::<u64, Vec<RequestId>>::new());
        let (mut pushes, mut credit) = (interval(PUSH_INTERVAL), 0);
        pushes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        outbox.send(Shares { credit: WINDOW_LIMBS, ..Shares::default() }).await;
        loop {
            tokio::select! {
                message = inbox.recv() => {
                    let Some(WantShares { cancel, add }) = message else { return };
                    cancel.iter().for_each(|id| drop(wanted.remove(id)));
                    self.wants.fetch_add(add.len() as u64, Relaxed);
                    for want in add {
                        credit += want.credit();
                        let Want::Direct { signed, delivery, .. } = want else { continue };
                        let (id, handles) = (signed.request.id(&network), signed.request.handles.clone());
                        let lag_s = match handles.len() {
                            1 => 0,
                            // The crowd's.
                            2 => continue,
                            _ => statement_lag_s,
                        };
                        by_second.entry(u64::from(Payment::of(handles[0]).second) + lag_s).or_default().push(id);
                        wanted.insert(id, (handles, delivery.omits_ciphertexts));
                    }
                }
                _ = pushes.tick() => {
                    let (mut push, mut bytes) = (Shares { credit: std::mem::take(&mut credit), ..Shares::default() }, 0);
                    let later = by_second.split_off(&(chain.final_second() + 1));
                    for id in std::mem::replace(&mut by_second, later).into_values().flatten() {
                        let Some((handles, omits_ciphertexts)) = wanted.remove(&id) else { continue };
                        bytes += push.answers.push_mut((id, answer(id, &handles, omits_ciphertexts))).1.size_bytes();
                        if bytes > MAX_MESSAGE_BYTES / 4 {
                            outbox.send(std::mem::take(&mut push)).await;
                            bytes = 0;
                        }
                    }
                    if push != Shares::default() {
                        outbox.send(push).await;
                    }
                }
            }
        }
    }
}

/// Its share begins with the request's id.
fn answer(id: RequestId, handles: &[Handle], omits_ciphertexts: bool) -> Answer {
    let mut sealed = id.to_vec();
    sealed.resize(SEAL_BYTES + 32 * usize::from(LIMBS) * handles.len(), 0);
    let mut answer =
        Answer { sealed: sealed.into(), path: vec![0; SIGNED_PATH_BYTES].into(), ..Answer::default() };
    let ciphertexts = handles.iter().map(|&handle| ciphertext(handle));
    if omits_ciphertexts {
        answer.omitted = ciphertexts.map(|bytes| Digest::of(&bytes)).collect();
    } else {
        answer.ciphertexts = ciphertexts.map(Into::into).collect();
    }
    answer
}
