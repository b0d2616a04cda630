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
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_protocol::{Computation, Handle};
use veilpay_scheduler::{CompleteBatch, Computed, CostClass, Gap, PageSearch};

use crate::{
    Operator,
    adopter::copy,
    catch_up::until_answered,
    store::{Damaged, Record},
};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
/// A peer that gives a pack this quickly is asked first for the next. A slower one must not set the pace.
const QUICK: Duration = Duration::from_millis(20);
/// For peers that are all starting at once. A pack that is not whole by then is computed again.
const PATIENCE: Duration = Duration::from_secs(60);
/// About what computing takes. What a peer gives earns it no time, or a liar with the only copy could set the pace.
const PATIENCE_PER_VALUE: Duration = Duration::from_micros(100);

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
    let (batch, contracts) = (damaged.batch(), operator.ctx.network.contracts);
    let block =
        until_answered(|| operator.rpc.final_block(batch.block.number, contracts, operator.scope())).await;
    let mut listed = HashSet::<Handle>::default();
    let manifest: Vec<_> = block.batch(batch.tier).filter(|it| listed.insert(it.result)).collect();

    let store = operator.store.clone();
    let intact = spawn_blocking(move || store.packs().salvage(&damaged)).await?;
    let mut values = intact.into_iter().map(|record| (record.handle, record.ciphertext)).collect();
    fetch_missing(operator, batch, &manifest, &mut values, quick_peer).await;

    let record = |it: &&Computation| {
        let ciphertext = values.remove(&it.result)?;
        Some(Record {
            handle: it.result,
            rejected: CostClass::of(&it.operation).is_rejected(&ciphertext),
            ciphertext,
        })
    };
    let (records, store) = (manifest.iter().map(record).collect::<Option<Vec<_>>>(), operator.store.clone());
    let write = move || match records {
        Some(records) => store.packs().repair(&damaged, &records),
        None => Err(store.packs().give_up(&damaged, "no peer has it")),
    };
    spawn_blocking(write).await?.inspect(|()| tracing::info!(batch = %batch.id(), "a pack is repaired"))
}

async fn fetch_missing(
    operator: &Operator,
    batch: CompleteBatch,
    manifest: &[&Computation],
    values: &mut HashMap<Handle, Bytes>,
    quick_peer: &mut Option<usize>,
) {
    let others = operator.peers.iter().enumerate().filter(|&(index, _)| index != operator.index);
    let deadline = Instant::now() + PATIENCE + PATIENCE_PER_VALUE * manifest.len() as u32;
    let start = quick_peer.take().unwrap_or_else(|| rand::random::<usize>() % operator.peers.len());
    for (turn, (place, (_, peer))) in others.enumerate().cycle().skip(start).enumerate() {
        let missing: Vec<_> =
            manifest.iter().map(|it| it.result).filter(|it| !values.contains_key(it)).collect();
        let Some(first) = manifest.iter().position(|it| missing.first() == Some(&it.result)) else { return };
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
        let first_page = (first / veilpay_protocol::checkpoint::PAGE_ENTRIES) as u32;
        let mut search = PageSearch::new(Gap { batch: batch.id(), root: batch.root, missing }, first_page);
        let is_copied = copy(peer, &mut search, take).await.is_ok();
        *quick_peer = (is_copied && asked_at.elapsed() < QUICK).then_some(place);
    }
}
