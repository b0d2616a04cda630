//! Stands in for 13 key nodes and 3 gateways, at the read rates of a national payday's peak and its flood together.
//!
//! Real gateways spread their fetches over the committee. These send all of them to the one operator.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::map::HashMap;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{sync::mpsc, task::JoinSet, time::interval};
use veilpay_chain::Tag;
use veilpay_localnet::{Localnet, NodeId};
use veilpay_node::Peer;
use veilpay_protocol::{
    B256, Class, Digest, Handle, MAX_REQUEST_HANDLES, Vote, list_name,
    stream::WantResults,
    wire::{AskCiphertexts, AskValues, MAX_ASK, MAX_VALUES},
};

use crate::{
    payroll::Round,
    site::{GATEWAYS, KEY_NODES, OPERATOR},
};

const PAYSLIP_SHARE: f64 = 0.68;
const STATEMENT_SHARE: f64 = 0.25;
/// One worker in so many asks only once its payment is final, so that nothing hides the wait.
const LATE_EVERY: usize = 50;
const FINALITY_BLOCKS: usize = 6;
const OLD_VALUES_PER_S: f64 = 20_000.0;
/// A gateway asks for the votes on an old value that has no checkpoint yet.
const UNPROVED_SHARE: f64 = 0.25;
/// A gateway's pace.
const TICK: Duration = Duration::from_millis(50);

/// By kind of read, in seconds.
type Waits = Arc<Mutex<BTreeMap<&'static str, Vec<f32>>>>;

struct Read {
    kind: &'static str,
    handles: Vec<Handle>,
    due: Instant,
}

/// Reads `round` as its blocks appear, and `earlier` all along. Returns each kind's p99 wait for checked bytes.
pub async fn play(
    net: &Localnet,
    earlier: &Round,
    round: &Round,
    scale: f64,
) -> Result<BTreeMap<&'static str, f32>> {
    let (waits, mut tasks) = (Waits::default(), JoinSet::new());
    let take_over = |id| {
        net.kill(id);
        let (caller, callee) = (net.identity(id).clone(), net.identity(OPERATOR).address());
        Peer::new(net.plan().node(OPERATOR).direct_url()).calling_as(
            net.network().clone(),
            caller.into(),
            callee,
        )
    };
    let _lists: JoinSet<_> = (0..KEY_NODES).map(|index| key_node(take_over(NodeId::key(index)))).collect();
    let peers = Vec::from_iter((0..GATEWAYS).map(|index| take_over(NodeId::gateway(index))));
    let [awaited, covered] = [Class::Awaited, Class::Covered].map(|class| {
        let start = |peer: &Peer| {
            let (sender, reads) = mpsc::unbounded_channel();
            tasks.spawn(by_votes(peer.clone(), class, reads, waits.clone()));
            sender
        };
        Vec::from_iter(peers.iter().map(start))
    });
    let start = |peer: &Peer| {
        let (sender, reads) = mpsc::unbounded_channel();
        tasks.spawn(by_paths(peer.clone(), earlier.roots.clone(), reads, waits.clone()));
        sender
    };
    let gateways = Vec::from_iter(peers.iter().map(start));

    let (mut rng, mut ticks, mut unread) =
        (ChaCha8Rng::seed_from_u64(0), interval(TICK), round.blocks.clone());
    let old: Vec<_> = earlier.payments.iter().flatten().flat_map(|it| it.statement.iter().copied()).collect();
    while !unread.is_empty() {
        let due = ticks.tick().await.into_std();
        let ask = |gateways: &[mpsc::UnboundedSender<Read>], kind, handles: &[Handle]| {
            let gateway = &gateways[usize::from(list_name(handles).0[24]) % GATEWAYS];
            _ = gateway.send(Read { kind, handles: handles.to_vec(), due });
        };
        if net.rpc().header(Tag::Latest).await?.number >= unread.start {
            let (before, newest) = round.payments.split_at((unread.start - round.blocks.start) as usize);
            for payment in
                before.iter().nth_back(FINALITY_BLOCKS - 1).into_iter().flatten().step_by(LATE_EVERY)
            {
                ask(&awaited, "payslip_once_final", &[payment.net]);
            }
            for payment in newest[0].chunks(LATE_EVERY).flat_map(|it| &it[1..]) {
                if rng.gen_bool(PAYSLIP_SHARE) {
                    ask(&awaited, "payslip", &[payment.net]);
                    if rng.gen_bool(STATEMENT_SHARE) {
                        ask(&covered, "statement", &payment.statement);
                    }
                }
            }
            unread.start += 1;
        }
        for &handle in old.choose_multiple(&mut rng, (OLD_VALUES_PER_S * scale * TICK.as_secs_f64()) as usize)
        {
            match rng.gen_bool(UNPROVED_SHARE) {
                true => ask(&covered, "old_value_by_votes", &[handle]),
                false => ask(&gateways, "old_value_by_path", &[handle]),
            }
        }
    }
    drop((awaited, covered, gateways));
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    let p99 = |(&kind, waits): (_, &mut Vec<f32>)| {
        let rank = waits.len() * 99 / 100;
        (kind, *waits.select_nth_unstable_by(rank, f32::total_cmp).1)
    };
    Ok(waits.lock().iter_mut().map(p99).collect())
}

fn note(waits: &Waits, reads: impl IntoIterator<Item = Read>) {
    let (now, mut waits) = (Instant::now(), waits.lock());
    reads.into_iter().for_each(|it| waits.entry(it.kind).or_default().push((now - it.due).as_secs_f32()));
}

/// Takes the votes on marked values.
async fn key_node(operator: Peer) -> Result<()> {
    let (_outbox, mut inbox) = operator.subscribe::<WantResults>(Class::Awaited).await?;
    while inbox.recv().await.is_some() {}
    Ok(())
}

/// Wants each list, and on its vote cancels that and fetches the bytes, with one fetch under way at a time.
async fn by_votes(
    operator: Peer,
    class: Class,
    mut reads: mpsc::UnboundedReceiver<Read>,
    waits: Waits,
) -> Result<()> {
    let (outbox, mut inbox) = operator.subscribe::<WantResults>(class).await?;
    let (voted, mut unfetched) = mpsc::unbounded_channel::<(Read, Vote)>();
    let vote = async move {
        let (mut wanted, mut cancel, mut ticks) =
            (HashMap::<Handle, Read>::default(), Vec::new(), interval(TICK));
        while !(reads.is_closed() && reads.len() + wanted.len() == 0) {
            tokio::select! {
                _ = ticks.tick() => outbox.fill(|| {
                    let cancelled = cancel.drain(..cancel.len().min(MAX_ASK)).collect();
                    let room = if cancel.is_empty() { MAX_ASK / 4 } else { 0 };
                    let new = std::iter::from_fn(|| reads.try_recv().ok()).take(room);
                    let add = new.map(|read| wanted.entry(list_name(&read.handles)).or_insert(read).handles.clone());
                    Some(WantResults { cancel: cancelled, add: add.collect() }).filter(|it| *it != WantResults::default())
                }),
                list = inbox.recv() => for vote in list.context("the operator closed a stream")?.votes {
                    if let Some(read) = wanted.remove(&vote.handle) {
                        _ = voted.send((read, vote));
                        cancel.push(vote.handle);
                    }
                },
            }
        }
        anyhow::Ok(())
    };
    let fetch = async {
        let mut asked = Vec::new();
        while unfetched.recv_many(&mut asked, MAX_ASK / MAX_REQUEST_HANDLES).await > 0 {
            let call = AskCiphertexts(asked.iter().flat_map(|(read, _)| read.handles.clone()).collect());
            let found = operator.call(&call, Duration::from_secs(60)).await?;
            let mut digests = found.iter().flatten().map(|bytes| Digest::of(bytes));
            for (Read { handles, .. }, vote) in &asked {
                let digests = Vec::from_iter(digests.by_ref().take(handles.len()));
                ensure!(Vote::on_list(handles, &digests) == *vote, "a ciphertext is missing or wrong");
            }
            note(&waits, asked.drain(..).map(|it| it.0));
        }
        Ok(())
    };
    tokio::try_join!(vote, fetch).map(drop)
}

async fn by_paths(
    operator: Peer,
    roots: Vec<B256>,
    mut reads: mpsc::UnboundedReceiver<Read>,
    waits: Waits,
) -> Result<()> {
    let mut asked = Vec::new();
    while reads.recv_many(&mut asked, MAX_VALUES).await > 0 {
        let call = AskValues(asked.iter().map(|read| read.handles[0]).collect());
        let values = operator.call(&call, Duration::from_secs(60)).await?;
        let reached = call.0.iter().zip(values).filter_map(|(&handle, value)| value?.root(handle));
        ensure!(reached.filter(|it| roots.contains(it)).count() == asked.len(), "an old value has no proof");
        note(&waits, asked.drain(..));
    }
    Ok(())
}
