//! Copies the skipped blocks' recorded batches straight into the store, newest first.
//!
//! The next payday builds on the last one, and most reads are of recent values. The scheduler's own reading of the past
//! goes oldest first, as it must to compute anything again. So that waits until this is over, and then finds these
//! batches packed. This ends as soon as no peer delivers promptly, and leaves the rest to it.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_protocol::{
    B256, BatchId, BlockId, Computation, Digest, Handle, Tier, Vote, checkpoint::PAGE_ENTRIES,
};
use veilpay_scheduler::{Capacity, Computed, CostClass, Gap, Round, Sources};

use crate::{
    Operator,
    adopter::copy,
    catch_up::until_answered,
    checkpoints::final_roots,
    command::Command,
    repair::listed,
    store::{Record, Window},
};

const POLL: Duration = Duration::from_millis(100);
/// The ledger is asked for so many checkpoints at once.
const BLOCKS_PER_CALL: u64 = 256;
const BLOCKS_AT_ONCE: usize = 4;
/// A round takes batches until it has this many, or this many values.
const BATCHES_PER_ROUND: usize = 32;
const VALUES_PER_ROUND: usize = 1 << 15;

struct Copy {
    block: BlockId,
    root: B256,
    /// With the pad of each.
    manifest: Vec<(Handle, CostClass, u64)>,
    values: HashMap<Handle, Bytes>,
    /// How long this operator's slots would take over each of its values.
    to_compute: Duration,
}

pub async fn run(operator: &Arc<Operator>, capacity: Capacity) -> io::Result<Infallible> {
    copy_back_to(operator, *operator.skipped_after.wait().await, capacity).await?;
    _ = operator.commands.send(Command::ReadInOrder).await;
    std::future::pending().await
}

/// From the block that peers have settled.
async fn copy_back_to(operator: &Arc<Operator>, settled: u64, capacity: Capacity) -> io::Result<()> {
    let mut sources = Sources::new(operator.index, operator.peers.len());
    let (mut newest, mut copied_bytes) = (operator.surveyed.load(Relaxed), 0);
    while newest > settled {
        let oldest = (settled + 1).max(newest.saturating_sub(BLOCKS_PER_CALL - 1));
        let (store, batches) =
            (operator.store.clone(), (oldest..=newest).map(|it| BatchId::new(it, Tier::Covered)));
        let lacks =
            move |batch| store.packs().complete(batch).map(|it| it.is_none().then_some(batch)).transpose();
        let lacking: Vec<_> =
            spawn_blocking(|| batches.filter_map(lacks).collect::<io::Result<_>>()).await??;
        let roots = until_answered(|| final_roots(operator, &lacking)).await.into_iter().rev();
        let copies = stream::iter(roots).map(|(batch, root)| Copy::begin(operator, batch, root, capacity));
        let (mut copies, mut round) = (copies.buffered(BLOCKS_AT_ONCE).fuse(), Vec::<Copy>::new());
        loop {
            // Votes come first. And a disk takes no more of the past than a window, unless its bucket keeps up.
            let is_full = |window: &Window| window.is_overfull() && copied_bytes > window.bucket.window_bytes;
            while !operator.ctx.is_serving() || operator.store.window().is_some_and(is_full) {
                sleep(POLL).await;
            }
            while round.len() < BATCHES_PER_ROUND
                && round.iter().map(|it| it.manifest.len()).sum::<usize>() < VALUES_PER_ROUND
                && let Some(copy) = copies.next().await
            {
                round.extend(copy);
            }
            if round.is_empty() {
                break;
            }
            ask_a_peer(operator, &mut sources, &mut round).await;
            let (operator, whole) =
                (operator.clone(), Vec::from_iter(round.extract_if(.., |it| it.is_whole())));
            copied_bytes +=
                whole.iter().flat_map(|it| it.values.values()).map(|it| it.len() as u64).sum::<u64>();
            spawn_blocking(move || whole.into_iter().try_for_each(|it| it.pack(&operator))).await??;
            if sources.have_all_disappointed() {
                return Ok(());
            }
        }
        newest = oldest - 1;
    }
    Ok(())
}

async fn ask_a_peer(operator: &Operator, sources: &mut Sources, round: &mut [Copy]) {
    let gaps = Vec::from_iter(round.iter().map(Copy::gap));
    let to_compute = round.iter().zip(&gaps).map(|(copy, gap)| copy.to_compute * gap.missing.len() as u32);
    sources.begin_round(gaps.iter().map(|gap| gap.missing.len()).sum(), to_compute.sum());
    let mut searches = Vec::from_iter(gaps.into_iter().map(|gap| sources.begin_search(gap)));
    let (peer, start) = (&operator.peers[sources.favourite()], Instant::now());
    let copies = searches.iter_mut().zip(round).map(async |(search, Copy { values, .. })| {
        let take = async |right: Vec<Computed>| {
            values.extend(right.into_iter().map(|it| (it.handle, it.ciphertext)))
        };
        copy(peer, search, take).await
    });
    let outcomes = join_all(copies.collect::<Vec<_>>()).await;
    let (adopted, failed) = (outcomes.iter().flatten().sum(), outcomes.iter().any(Result::is_err));
    searches.into_iter().for_each(|search| sources.end_search(search));
    sources.note(Round { adopted, failed, took: start.elapsed() });
}

impl Copy {
    /// `None` if the ledger does not give the block. Only that says which zeros are rejected inputs.
    async fn begin(operator: &Operator, batch: BatchId, root: B256, capacity: Capacity) -> Option<Self> {
        let (contracts, scope) = (operator.ctx.network.contracts, operator.scope());
        let block = operator.rpc.final_block(batch.block(), contracts, scope).await.ok()?;
        let entry = |it: &Computation| {
            (it.result, CostClass::of(&it.operation), capacity.costs.pad_us(&it.operation))
        };
        let manifest = Vec::from_iter(listed(&block, Tier::Covered).map(entry));
        let pad_us: u64 = manifest.iter().map(|it| it.2).sum();
        let to_compute = Duration::from_micros(pad_us / capacity.slots).checked_div(manifest.len() as u32)?;
        Some(Self { block: block.id(), root, manifest, values: HashMap::default(), to_compute })
    }

    fn gap(&self) -> Gap {
        let missing =
            self.manifest.iter().map(|it| it.0).filter(|it| !self.values.contains_key(it)).collect();
        Gap { batch: BatchId::new(self.block.number, Tier::Covered), root: self.root, missing }
    }

    fn is_whole(&self) -> bool {
        self.values.len() == self.manifest.len()
    }

    fn pack(self, operator: &Operator) -> io::Result<()> {
        let record = |&(handle, class, _): &(Handle, CostClass, u64)| {
            let ciphertext = self.values[&handle].clone();
            Record { handle, rejected: class.is_rejected(&ciphertext), ciphertext }
        };
        let records = Vec::from_iter(self.manifest.iter().map(record));
        let are_new = operator.store.pack_copy(self.block, &records)?;
        {
            let mut copied = operator.copied.lock();
            for ((.., pad_us), _) in self.manifest.iter().zip(are_new).filter(|(_, is_new)| *is_new) {
                (copied.adopted, copied.adopted_pad_us) =
                    (copied.adopted + 1, copied.adopted_pad_us + pad_us);
            }
        }
        // Streams may have asked for these before they were here.
        for subscriptions in operator.subscriptions.iter() {
            for page in records.chunks(PAGE_ENTRIES) {
                let mut subscriptions = subscriptions.lock();
                let wanted = page.iter().filter(|it| subscriptions.is_wanted(it.handle));
                let vote = |it: &Record| Vote { handle: it.handle, digest: Digest::of(&it.ciphertext) };
                let votes = Vec::from_iter(wanted.map(vote));
                subscriptions.on_computed(&votes);
            }
        }
        Ok(())
    }
}
