//! Extra decryption requests over all readable handles, from their rightful readers and from strangers.
//!
//! Shards take turns, request by request, and each asks for what its own people may read.

use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, seq::SliceRandom};
use veilpay_adversary::{Flaw, Intruders};
use veilpay_checker::{Record, Violation};
use veilpay_node::Peer;
use veilpay_protocol::{
    Handle, Identity, Request,
    stream::{Want, WantShares},
};
use veilpay_scenario::{Role, Via};

use super::reading::Person;
use crate::{
    context::LoadContext,
    indexer::{ChainIndexer, Grant},
    measure::Class,
};

const STRANGERS_AT_THE_LEDGER: f64 = 0.1;
const STRANGERS_AT_THE_KEY_NODES: f64 = 0.1;

pub async fn play(ctx: Arc<LoadContext>, indexer: Arc<ChainIndexer>, index: usize) -> Result<()> {
    let shard = ctx.population.shard;
    let flood = ctx.population.scenario.floods[index];
    let mut rng = ctx.population.rng(&format!("flood/{index}/{}", shard.index));
    let courier = ctx.population.courier();
    let key_nodes = Arc::new(strangers_streams(&ctx));
    let honest = ctx.population.scenario.faultless(Role::Key).into_iter();
    let honest: Vec<_> = honest.filter(|&node| node < ctx.network.key_nodes.len()).collect();
    // A stranger's answer could come long after the flood's last request.
    let kept = key_nodes.clone();
    ctx.spawn_service(async move {
        let _kept = kept;
        std::future::pending().await
    });

    for due_s in flood.stream().due_times_s().skip(shard.index).step_by(shard.count) {
        ctx.until(due_s).await;
        let readable = indexer.readable.read();
        let Some(grant) = readable.pick(flood.zipf, shard, &mut rng) else {
            anyhow::bail!("the flood finds no handle of this scenario")
        };
        let (of, handle) = (ctx.clone(), grant.handle());
        if !rng.gen_bool(flood.forbidden_share) {
            let is_via_ledger = flood.via == Some(Via::Ledger);
            let is_old = !is_via_ledger && readable.was_recorded_before(&grant, ctx.clock().instant(due_s));
            let reader = Person::new(grant.reader(), ctx.new_flood_client()).via_ledger(is_via_ledger);
            ctx.spawn_in_flood(read(of, reader, grant, due_s, is_old));
            continue;
        }
        let way: f64 = rng.r#gen();
        if way < STRANGERS_AT_THE_LEDGER {
            ctx.spawn(go_to_ledger(
                of,
                courier.clone(),
                handle,
                key_nodes.clone(),
                honest.choose(&mut rng).copied(),
            ));
        } else if way < STRANGERS_AT_THE_LEDGER + STRANGERS_AT_THE_KEY_NODES {
            ctx.spawn(go_to_key_nodes(of, grant, readable.finalized, key_nodes.clone()));
        } else {
            // The history has the outcome, and the checker judges it.
            ctx.spawn(async move {
                of.answer(of.request(&stranger(), &[handle], false)).await;
                Ok(())
            });
        }
    }
    Ok(())
}

async fn read(ctx: Arc<LoadContext>, reader: Person, grant: Grant, due_s: f64, is_old: bool) -> Result<()> {
    let old_value = is_old.then(|| ctx.waits.begin(Class::OldValue, due_s));
    ctx.read(Class::Flood, due_s, &reader, grant.list(), || vec![grant.handle()]).await;
    old_value.into_iter().for_each(|wait| ctx.waits.end(wait, ctx.now_s()));
    Ok(())
}

fn stranger() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

/// A stranger goes around the gateways: to the ledger, and once that is final, to a key node.
async fn go_to_ledger(
    ctx: Arc<LoadContext>,
    courier: Arc<Identity>,
    handle: Handle,
    key_nodes: Arc<Intruders>,
    key_node: Option<usize>,
) -> Result<()> {
    let request = ctx.request(&stranger(), &[handle], false);
    let block = ctx.submit_directly(&courier, &request).await.finalized().await?.block.number;
    if let Some(key_node) = key_node {
        let add = vec![Want::OnLedger { id: request.id(), block }];
        key_nodes.send_to(key_node, any_class(), WantShares { cancel: Vec::new(), add });
    }
    Ok(())
}

/// A stranger goes around the ledger too. It tells every key node that its request is in a final block. It also
/// asks directly and shows the rightful reader's grant, once in its own name and once in the reader's.
async fn go_to_key_nodes(
    ctx: Arc<LoadContext>,
    grant: Grant,
    block: u64,
    key_nodes: Arc<Intruders>,
) -> Result<()> {
    let (stranger, handle) = (stranger(), grant.handle());
    let own = ctx.request(&stranger, &[handle], false);
    let grants = grant.list().iter().map(|list| list.to_vec()).collect();
    let showing = Request { grants, ..own.request().request.clone() };
    let forged = Request { reader: grant.reader().address(), ..showing.clone() };
    let requests = [showing, forged].map(|request| request.sign(&ctx.network, &stranger));
    requests.iter().for_each(|request| ctx.probe.offer(Flaw::Forbidden, request));

    let direct = requests.map(|signed| Want::direct(signed, block));
    let add = direct.into_iter().chain([Want::OnLedger { id: own.id(), block }]).collect();
    key_nodes.send(any_class(), &WantShares { cancel: Vec::new(), add });
    Ok(())
}

/// The strangers share their streams, since more of them would only push each other out. Nothing that they ask for
/// may be answered.
fn strangers_streams(ctx: &LoadContext) -> Intruders {
    let key_nodes: Vec<_> = ctx.network.key_nodes.iter().map(|node| Peer::new(&node.url)).collect();
    let recorder = ctx.recorder.clone();
    Intruders::start(&key_nodes, &ctx.asks, move |key_node, id| {
        let text = format!("key node {key_node} gave a stranger its share, for request {id}");
        recorder.record(Record::Finding { violation: Violation::Leaked, text });
    })
}

fn any_class() -> veilpay_protocol::Class {
    *veilpay_protocol::Class::ALL.choose(&mut rand::thread_rng()).expect("there are classes")
}
