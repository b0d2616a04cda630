//! What the flood can ask for: every handle that a finalized grant lets a worker or an employer read.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use alloy_primitives::Log;
use alloy_sol_types::SolEvent;
use parking_lot::RwLock;
use rand::Rng;
use tokio::{sync::oneshot, time::Instant};
use veilpay_chain::{LogBlock, RawLog, Start, follow_logs};
use veilpay_protocol::{
    BatchId, ChainUpdate, Contracts, Handle, Identity, Tier,
    abi::{
        Checkpoints::Recorded,
        Executor::{Granted, GrantedForever},
    },
};

use super::zipf::Ranking;
use crate::{apps, context::LoadContext};

#[derive(Clone)]
pub struct Grant {
    pub handle: Handle,
    pub reader: Arc<Identity>,
    /// The list that it was granted in, if that was for ever.
    pub list: Option<Arc<[Handle]>>,
    /// Payroll grants a handle in the transaction that makes it, so this is the handle's block too.
    block: u64,
}

#[derive(Default)]
pub struct Readable(RwLock<Seen>);

#[derive(Default)]
struct Seen {
    grants: Ranking<Grant>,
    /// When each block's checkpoint appeared on the ledger, unless a reorganization took it away again.
    recorded_at: HashMap<u64, Instant>,
    finalized: u64,
}

/// Returns once it has caught up with the ledger, and goes on following.
pub async fn gather(ctx: &Arc<LoadContext>) -> Arc<Readable> {
    let readable = Arc::new(Readable::default());
    let (caught_up, has_caught_up) = oneshot::channel::<()>();
    let (of, gathered) = (ctx.clone(), readable.clone());
    let Contracts { executor, checkpoints, .. } = ctx.network.contracts;
    ctx.spawn_service(async move {
        let wanted = [
            (executor, Granted::SIGNATURE_HASH),
            (executor, GrantedForever::SIGNATURE_HASH),
            (checkpoints, Recorded::SIGNATURE_HASH),
        ];
        let keep = move |log: &RawLog<'_>| {
            log.topics().first().is_some_and(|&topic| wanted.contains(&(log.address, topic)))
        };
        let mut updates = follow_logs(of.rpc().clone(), keep, Start::At(of.network.deployed_at));
        let (mut not_final, mut caught_up) = (VecDeque::new(), Some(caught_up));
        while let Some(update) = updates.recv().await {
            match update? {
                ChainUpdate::Commit(block) => {
                    gathered.commit(&block);
                    not_final.push_back(block);
                }
                ChainUpdate::Revert(_) => {
                    not_final.pop_back().iter().for_each(|block| gathered.revert(block))
                }
                ChainUpdate::Finalize(_) => {
                    not_final.pop_front().iter().for_each(|block| gathered.finalize(&of, block))
                }
            }
            caught_up.take_if(|_| updates.caught_up());
        }
        Ok(())
    });
    // Nothing is ever sent: the sender is dropped.
    let _ = has_caught_up.await;
    readable
}

/// The blocks whose payments are recorded in this one. Firms stay within their quotas, so those are covered.
fn checkpoints_in(block: &LogBlock) -> impl Iterator<Item = u64> {
    let batches = block.logs.iter().filter_map(|log| Some(BatchId(apps::event::<Recorded>(&log.log)?.batch)));
    batches.filter(|batch| batch.tier() == Tier::Covered).map(BatchId::block)
}

fn grants_in(ctx: &LoadContext, log: &Log, block: u64) -> Option<Vec<Grant>> {
    if let Some(Granted { handle, account, .. }) = apps::event(log) {
        let reader = ctx.population.worker_or_employer(account)?.clone();
        return Some(vec![Grant { handle: Handle(handle), reader, list: None, block }]);
    }
    let GrantedForever { reader, handles, .. } = apps::event(log)?;
    let reader = ctx.population.worker_or_employer(reader)?;
    let list: Arc<[Handle]> = handles.into_iter().map(Handle).collect();
    let grant = |&handle| Grant { handle, reader: reader.clone(), list: Some(list.clone()), block };
    Some(list.iter().map(grant).collect())
}

impl Readable {
    pub fn pick(&self, zipf: f64, rng: &mut impl Rng) -> Option<Grant> {
        self.0.read().grants.pick(zipf, rng).cloned()
    }

    /// Whether the handle had its checkpoint before `time`. All of set-up has, when the clock starts.
    pub fn was_recorded_before(&self, grant: &Grant, time: Instant) -> bool {
        self.0.read().recorded_at.get(&grant.block).is_some_and(|&at| at < time)
    }

    pub fn finalized(&self) -> u64 {
        self.0.read().finalized
    }

    fn commit(&self, block: &LogBlock) {
        self.0.write().recorded_at.extend(checkpoints_in(block).map(|recorded| (recorded, Instant::now())));
    }

    fn revert(&self, block: &LogBlock) {
        checkpoints_in(block).for_each(|recorded| _ = self.0.write().recorded_at.remove(&recorded));
    }

    fn finalize(&self, ctx: &LoadContext, block: &LogBlock) {
        let number = block.header.number;
        let mut fresh: Vec<_> =
            block.logs.iter().filter_map(|log| grants_in(ctx, &log.log, number)).flatten().collect();
        // A salary has two readers, and still only one rank.
        fresh.dedup_by_key(|grant| grant.handle);
        let mut rng = ctx.population.rng(&format!("ranks/{number}"));
        let mut seen = self.0.write();
        fresh.into_iter().for_each(|grant| seen.grants.insert(grant, &mut rng));
        seen.finalized = number;
    }
}
