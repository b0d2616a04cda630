//! Writes a damaged pack again, from what is left of it and from peers.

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

const POLL: Duration = Duration::from_millis(100);
/// For peers that are all starting at once. If none has given anything by then, the pack must be computed again.
const PATIENCE: Duration = Duration::from_secs(60);

pub async fn run(operator: &Operator) -> io::Result<Infallible> {
    loop {
        match operator.store.packs().next_damaged() {
            Some(damaged) => repair(operator, damaged).await?,
            None => sleep(POLL).await,
        }
    }
}

async fn repair(operator: &Operator, damaged: Damaged) -> io::Result<()> {
    let (batch, contracts) = (damaged.batch(), operator.ctx.network.contracts);
    let block =
        until_answered(|| operator.rpc.final_block(batch.block.number, contracts, operator.scope())).await;
    let mut listed = HashSet::<Handle>::default();
    let manifest: Vec<_> = block.batch(batch.tier).filter(|it| listed.insert(it.result)).collect();

    let store = operator.store.clone();
    let intact = spawn_blocking(move || store.packs().salvage(&damaged)).await?;
    let mut values = intact.into_iter().map(|record| (record.handle, record.ciphertext)).collect();
    fetch_missing(operator, batch, &manifest, &mut values).await;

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
) {
    let others = operator.peers.iter().enumerate().filter(|&(index, _)| index != operator.index);
    let mut helped_at = Instant::now();
    for (turn, (_, peer)) in others.cycle().skip(rand::random::<usize>() % operator.peers.len()).enumerate() {
        let missing: Vec<_> =
            manifest.iter().map(|it| it.result).filter(|it| !values.contains_key(it)).collect();
        let Some(first) = manifest.iter().position(|it| missing.first() == Some(&it.result)) else { return };
        if turn > operator.peers.len() && helped_at.elapsed() > PATIENCE {
            return;
        }
        let take = async |right: Vec<Computed>| {
            helped_at = if right.is_empty() { helped_at } else { Instant::now() };
            values.extend(right.into_iter().map(|it| (it.handle, it.ciphertext)));
        };
        let first_page = (first / veilpay_protocol::checkpoint::PAGE_ENTRIES) as u32;
        let mut search = PageSearch::new(Gap { batch: batch.id(), root: batch.root, missing }, first_page);
        if copy(peer, &mut search, take).await.is_err() {
            sleep(POLL).await;
        }
    }
}
