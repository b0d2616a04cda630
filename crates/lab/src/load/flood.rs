//! Extra decryption requests over all readable handles, from their rightful readers and from strangers.
//!
//! The flood needs nothing but the ledger and the cast, so other processes can offer parts of it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use alloy_sol_types::SolEvent;
use anyhow::Result;
use parking_lot::RwLock;
use rand::{Rng, seq::SliceRandom};
use tokio::sync::oneshot;
use veilpay_chain::{LogBlock, RawLog, Start, follow_logs};
use veilpay_checker::{Record, Violation};
use veilpay_node::Peer;
use veilpay_protocol::{
    ChainUpdate, Handle, Identity,
    abi::Executor::Granted,
    wire::{AskShares, ShareState},
};
use veilpay_scenario::Role;

use super::zipf::Ranking;
use crate::{apps, measure::Class, stage::Stage};

const STRANGERS_AT_THE_LEDGER: f64 = 0.1;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// One of several processes that share the flood, request by request.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub index: usize,
    pub of: usize,
}

/// Every handle that a finalized grant lets a worker or an employer read, with that reader.
#[derive(Default)]
pub struct Readable(RwLock<Ranking<(Handle, Arc<Identity>)>>);

/// Returns once it has caught up with the ledger, and goes on following.
pub async fn gather(stage: &Arc<Stage>) -> Arc<Readable> {
    let readable = Arc::new(Readable::default());
    let (caught_up, has_caught_up) = oneshot::channel::<()>();
    let (of, gathered, executor) = (stage.clone(), readable.clone(), stage.network.contracts.executor);
    stage.spawn_service(async move {
        let is_grant = move |log: &RawLog<'_>| {
            log.address == executor && log.topics().first() == Some(&Granted::SIGNATURE_HASH)
        };
        let mut updates = follow_logs(of.rpc().clone(), is_grant, Start::At(of.network.deployed_at));
        let (mut not_final, mut caught_up) = (VecDeque::new(), Some(caught_up));
        while let Some(update) = updates.recv().await {
            match update? {
                ChainUpdate::Commit(block) => not_final.push_back(block),
                ChainUpdate::Revert(_) => drop(not_final.pop_back()),
                ChainUpdate::Finalize(_) => {
                    not_final.pop_front().iter().for_each(|block| gathered.add(&of, block))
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

impl Readable {
    fn add(&self, stage: &Stage, block: &LogBlock) {
        let grants = block.logs.iter().filter_map(|log| apps::event::<Granted>(&log.log));
        let mut fresh: Vec<_> = grants
            .filter_map(|grant| {
                Some((Handle(grant.handle), stage.cast.worker_or_employer(grant.account)?.clone()))
            })
            .collect();
        // A salary has two readers, and still only one rank.
        fresh.dedup_by_key(|(handle, _)| *handle);
        let mut rng = stage.cast.rng(&format!("ranks/{}", block.header.number));
        let mut ranking = self.0.write();
        fresh.into_iter().for_each(|item| ranking.insert(item, &mut rng));
    }
}

pub fn play(stage: &Arc<Stage>, readable: &Arc<Readable>, part: Part) {
    for index in 0..stage.cast.scenario.floods.len() {
        stage.spawn(offer(stage.clone(), readable.clone(), index, part));
    }
}

async fn offer(stage: Arc<Stage>, readable: Arc<Readable>, index: usize, part: Part) -> Result<()> {
    let flood = stage.cast.scenario.floods[index];
    let mut rng = stage.cast.rng(&format!("flood/{index}/{}", part.index));
    let courier = stage.cast.courier(part.index);
    let honest = stage.cast.scenario.faultless(Role::Key).into_iter();
    let key_nodes: Vec<_> = honest
        .filter_map(|node| stage.network.key_nodes.get(node))
        .map(|node| Peer::new(&node.url))
        .collect();

    for due_s in flood.stream().due_times_s().skip(part.index).step_by(part.of) {
        stage.until(due_s).await;
        let picked = readable.0.read().pick(flood.zipf, &mut rng).cloned();
        let Some((handle, reader)) = picked else {
            anyhow::bail!("the flood finds no handle of this scenario")
        };
        let of = stage.clone();
        if !rng.gen_bool(flood.forbidden_share) {
            stage.spawn(async move {
                of.read(Class::Flood, due_s, &reader, || vec![handle]).await;
                Ok(())
            });
        } else if rng.gen_bool(STRANGERS_AT_THE_LEDGER) {
            stage.spawn(trespass(of, courier.clone(), handle, key_nodes.choose(&mut rng).cloned()));
        } else {
            // The history has the outcome, and the checker judges it.
            stage.spawn(async move {
                let stranger = Identity::generate(&mut rand::thread_rng());
                of.answer(of.request(&stranger, &[handle], false)).await;
                Ok(())
            });
        }
    }
    Ok(())
}

/// A stranger goes around the gateways: to the ledger, and once that is final, to a key node.
async fn trespass(
    stage: Arc<Stage>,
    courier: Arc<Identity>,
    handle: Handle,
    key_node: Option<Peer>,
) -> Result<()> {
    let stranger = Identity::generate(&mut rand::thread_rng());
    let request = stage.request(&stranger, &[handle], false);
    let (id, pending) = (request.id(), stage.submit_directly(&courier, &request).await);
    let ask = AskShares { requests: vec![(id, pending.finalized().await?.block.number)], wait_ms: 1000 };
    if let Some(key_node) = key_node
        && let Ok(states) = key_node.call(&ask, PROBE_TIMEOUT).await
        && matches!(states[..], [ShareState::Ready(_)])
    {
        let text = format!("a key node gave a stranger its share of {handle}, for request {id}");
        stage.recorder.record(Record::Finding { violation: Violation::Leaked, text });
    }
    Ok(())
}
