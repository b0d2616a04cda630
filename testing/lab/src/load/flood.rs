//! Extra decryption requests over all readable handles, from their rightful readers and from strangers.
//!
//! Shards take turns, request by request, and each asks for what its own people may read.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rand::{Rng, seq::SliceRandom};
use tokio::time::timeout;
use veilpay_adversary::{Evidence, Flaw, Intruders, forged_values, id_of};
use veilpay_checker::{Record, Violation};
use veilpay_node::Peer;
use veilpay_protocol::{
    Handle, Identity, Read,
    permit::Permit,
    shares::{AskShares, ShareAsk, Values, Warrant},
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
/// How long a stranger waits for the true values, before it goes on with forged ones.
const VALUES_PATIENCE: Duration = Duration::from_secs(2);

pub async fn play(ctx: Arc<LoadContext>, indexer: Arc<ChainIndexer>, index: usize) -> Result<()> {
    let shard = ctx.population.shard;
    let flood = ctx.population.scenario.floods[index];
    let mut rng = ctx.population.rng(&format!("flood/{index}/{}", shard.index));
    let courier = ctx.population.courier();
    let strangers = Arc::new(Strangers::new(&ctx));
    let honest = ctx.population.scenario.faultless(Role::Key).into_iter();
    let honest: Vec<_> = honest.filter(|&node| node < ctx.network.key_nodes.len()).collect();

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
                strangers.clone(),
                honest.choose(&mut rng).copied(),
            ));
        } else if way < STRANGERS_AT_THE_LEDGER + STRANGERS_AT_THE_KEY_NODES {
            ctx.spawn(go_to_key_nodes(of, grant, readable.finalized, strangers.clone()));
        } else {
            // The history has the outcome, and the checker judges it.
            ctx.spawn(async move {
                of.answer(of.request(&stranger(), &[handle])).await;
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
    strangers: Arc<Strangers>,
    key_node: Option<usize>,
) -> Result<()> {
    let request = ctx.request_on_ledger(&stranger(), &[handle]);
    let block = ctx.submit_directly(&courier, &request).await.finalized().await?.block.number;
    if let Some(key_node) = key_node {
        let (warrant, values) =
            (Warrant::Ledger(request.request().request.clone()), strangers.values(handle).await);
        strangers
            .key_nodes
            .send_to(key_node, AskShares::new(any_class(), block, [ShareAsk { warrant, values }]));
    }
    Ok(())
}

/// A stranger goes around the ledger too. It tells every key node that its request is in a final block. It also
/// asks directly and shows the rightful reader's grant, once in its own name and once in the reader's.
async fn go_to_key_nodes(
    ctx: Arc<LoadContext>,
    grant: Grant,
    block: u64,
    strangers: Arc<Strangers>,
) -> Result<()> {
    let (stranger, handle) = (stranger(), grant.handle());
    let on_ledger = Warrant::Ledger(ctx.request_on_ledger(&stranger, &[handle]).request().request.clone());
    let own = *ctx.new_client().session_of(&stranger).permit();
    let forged = Permit { account: grant.reader().address(), ..own.permit }.sign(&ctx.network, &stranger);
    let read =
        Read { grants: grant.list().iter().map(|list| list.to_vec()).collect(), ..Read::new(vec![handle]) };
    let direct = [own, forged].map(|permit| Warrant::Permit { permit, read: read.clone() });
    direct.iter().for_each(|warrant| ctx.probe.offer(Flaw::Forbidden, || warrant.clone()));

    let values = strangers.values(handle).await;
    let asks =
        direct.into_iter().chain([on_ledger]).map(|warrant| ShareAsk { warrant, values: values.clone() });
    strangers.key_nodes.send(any_class(), block, asks);
    Ok(())
}

/// What all strangers share. Nothing that they ask for may be answered.
struct Strangers {
    key_nodes: Intruders,
    evidence: Evidence,
}

impl Strangers {
    fn new(ctx: &LoadContext) -> Self {
        let (recorder, network) = (ctx.recorder.clone(), ctx.network.clone());
        let key_nodes = Intruders::new(Peer::key_nodes(&ctx.network), &ctx.asks, move |key_node, warrant| {
            let text =
                format!("key node {key_node} gave a stranger its share, for {}", id_of(warrant, &network));
            recorder.record(Record::Finding { violation: Violation::Leaked, text });
        });
        Self { key_nodes, evidence: Evidence::start(&ctx.network) }
    }

    async fn values(&self, handle: Handle) -> Values {
        timeout(VALUES_PATIENCE, self.evidence.values(&[handle]))
            .await
            .unwrap_or_else(|_| forged_values(&[handle]))
    }
}

fn any_class() -> veilpay_protocol::Class {
    *veilpay_protocol::Class::ALL.choose(&mut rand::thread_rng()).expect("there are classes")
}
