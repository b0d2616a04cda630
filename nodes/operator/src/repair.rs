//! Writes a damaged pack again, from what is left of it and from peers.
//!
//! A lost file damages thousands of packs, which are found one by one. So no repair may wait for a timer.

use std::{
    convert::Infallible,
    io,
    time::{Duration, Instant},
};

use alloy_primitives::map::{HashMap, HashSet};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_node::Peer;
use veilpay_protocol::{
    Block, Computation, Handle, Tier,
    checkpoint::{PAGE_ENTRIES, Tree},
    wire::{AskHandle, AskManifest, HandleState},
};
use veilpay_scheduler::{CompleteBatch, Computed, CostClass, Gap, PageSearch};

use crate::{
    Operator,
    adopter::{CALL_TIMEOUT, copy},
    store::{Damaged, Record},
};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
/// A peer that gives a pack this quickly is asked first for the next. A slower one must not set the pace.
const QUICK: Duration = Duration::from_millis(20);
/// For peers that are all starting at once. A pack that is not whole by then is computed again.
const PATIENCE: Duration = Duration::from_secs(60);
/// About what computing takes. What a peer gives earns it no time, or a liar with the only copy could set the pace.
const PATIENCE_PER_VALUE: Duration = Duration::from_micros(100);

/// A batch's handles, in order.
struct Manifest {
    handles: Vec<Handle>,
    /// Of their operations. Only the block tells those.
    classes: Option<Vec<CostClass>>,
}

/// The operations of a batch, in the order of its manifest.
pub fn listed(block: &Block, tier: Tier) -> impl Iterator<Item = &Computation> {
    let mut listed = HashSet::<Handle>::default();
    block.batch(tier).filter(move |it| listed.insert(it.result))
}

pub async fn run(operator: &Operator) -> io::Result<Infallible> {
    let mut quick_peer = None;
    loop {
        match operator.store.packs().next_damaged() {
            Some(damaged) => repair(operator, damaged, &mut quick_peer).await?,
            None => operator.store.packs().damage_found().await,
        }
    }
}

async fn repair(operator: &Operator, damaged: Damaged, quick_peer: &mut Option<usize>) -> io::Result<()> {
    let (batch, Manifest { handles, classes }) = (damaged.batch(), find_manifest(operator, damaged).await);

    let store = operator.store.clone();
    let intact = spawn_blocking(move || store.packs().salvage(&damaged)).await?;
    let were_rejected: HashMap<_, _> = intact.iter().map(|record| (record.handle, record.rejected)).collect();
    let mut values = intact.into_iter().map(|record| (record.handle, record.ciphertext)).collect();
    fetch_missing(operator, batch, &handles, &mut values, quick_peer).await;

    let mut records = Vec::new();
    for (place, &handle) in handles.iter().enumerate() {
        let Some(ciphertext) = values.remove(&handle) else { break };
        let rejected = match (were_rejected.get(&handle), &classes) {
            (Some(&rejected), _) => rejected,
            (None, Some(classes)) => classes[place].is_rejected(&ciphertext),
            (None, None) => is_said_rejected(operator, handle, &ciphertext).await,
        };
        records.push(Record { handle, rejected, ciphertext });
    }
    let (records, store) = ((records.len() == handles.len()).then_some(records), operator.store.clone());
    let write = move || match records {
        Some(records) => store.packs().repair(&damaged, &records),
        None => Err(store.packs().give_up(&damaged, "no peer has it")),
    };
    spawn_blocking(write).await?.inspect(|()| tracing::info!(batch = %batch.id(), "a pack is repaired"))
}

/// The ledger may have pruned the block, so peers are asked too. While neither has it, nothing could be computed again
/// either, so no pack is given up.
async fn find_manifest(operator: &Operator, damaged: Damaged) -> Manifest {
    let (batch, contracts) = (damaged.batch(), operator.ctx.network.contracts);
    let (mut others, mut has_warned) = (Vec::from_iter(others(operator)), false);
    others.shuffle(&mut rand::thread_rng());
    loop {
        let error = match operator.rpc.final_block(batch.block.number, contracts, operator.scope()).await {
            Ok(block) => {
                let (handles, classes) =
                    listed(&block, batch.tier).map(|it| (it.result, CostClass::of(&it.operation))).unzip();
                return Manifest { handles, classes: Some(classes) };
            }
            Err(error) => error,
        };
        for peer in &others {
            if let Some(handles) = listed_by(peer, damaged).await {
                return Manifest { handles, classes: None };
            }
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::error!(batch = %batch.id(), %error, "a repair waits for the ledger or a peer to give its batch");
        }
        sleep(BETWEEN_ROUNDS).await;
    }
}

async fn listed_by(peer: &Peer, damaged: Damaged) -> Option<Vec<Handle>> {
    let (batch, mut votes) = (damaged.batch(), Vec::new());
    for page in 0..damaged.values().div_ceil(PAGE_ENTRIES) as u32 {
        let page = peer.call(&AskManifest { batch: batch.id(), page }, CALL_TIMEOUT).await.ok()??;
        page.check(batch.root)?;
        votes.extend(page.votes);
    }
    // True pages can come in a false order.
    (Tree::new(&votes).root() == batch.root).then(|| votes.iter().map(|vote| vote.handle).collect())
}

/// Whether it is a rejected input. No root says so, so for a zero this goes by the word of more peers than may be bad.
pub async fn is_said_rejected(operator: &Operator, handle: Handle, ciphertext: &[u8]) -> bool {
    if !CostClass::Input.is_rejected(ciphertext) {
        return false;
    }
    let (call, may_be_bad) =
        (AskHandle(handle), operator.peers.len() - operator.ctx.network.operators.threshold);
    loop {
        let mut replies: FuturesUnordered<_> =
            others(operator).map(|peer| peer.call(&call, CALL_TIMEOUT)).collect();
        let mut said = [0, 0];
        while let Some(reply) = replies.next().await {
            if let Ok(HandleState::Computed { rejected, .. }) = reply.map(|report| report.state) {
                said[usize::from(rejected)] += 1;
                if said[usize::from(rejected)] > may_be_bad {
                    return rejected;
                }
            }
        }
        sleep(BETWEEN_ROUNDS).await;
    }
}

pub fn others(operator: &Operator) -> impl Iterator<Item = &Peer> + Clone {
    operator.peers[..operator.index].iter().chain(&operator.peers[operator.index + 1..])
}

async fn fetch_missing(
    operator: &Operator,
    batch: CompleteBatch,
    manifest: &[Handle],
    values: &mut HashMap<Handle, Bytes>,
    quick_peer: &mut Option<usize>,
) {
    let deadline = Instant::now() + PATIENCE + PATIENCE_PER_VALUE * manifest.len() as u32;
    let start = quick_peer.take().unwrap_or_else(|| rand::random::<usize>() % operator.peers.len());
    for (turn, (place, peer)) in others(operator).enumerate().cycle().skip(start).enumerate() {
        let missing: Vec<_> = manifest.iter().copied().filter(|it| !values.contains_key(it)).collect();
        let Some(first) = manifest.iter().position(|it| missing.first() == Some(it)) else { return };
        if turn > operator.peers.len() && Instant::now() > deadline {
            return;
        }
        if turn > 0 && turn % operator.peers.len() == 0 {
            sleep(BETWEEN_ROUNDS).await;
        }
        let asked_at = Instant::now();
        let take = async |right: Vec<Computed>| {
            values.extend(right.into_iter().map(|it| (it.handle, it.ciphertext)));
        };
        let first_page = (first / PAGE_ENTRIES) as u32;
        let mut search = PageSearch::new(Gap { batch: batch.id(), root: batch.root, missing }, first_page);
        let is_copied = copy(peer, &mut search, take).await.is_ok();
        *quick_peer = (is_copied && asked_at.elapsed() < QUICK).then_some(place);
    }
}
