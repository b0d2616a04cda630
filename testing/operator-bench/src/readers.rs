//! Stands in for 13 key nodes and 3 gateways, at the read rates of a national payday's peak and its flood together.
//!
//! Real ones spread their fetches over the committee. These send all of them to the one operator.

use std::{
    collections::{BTreeMap, VecDeque},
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
    B256, Class, Digest, Handle,
    stream::{MAX_FETCH, Results, WantResults},
    wire::{AskValues, MAX_ASK, MAX_VALUES},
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
/// A key node asks for the votes on an old value that its gateway could not prove.
const UNPROVED_SHARE: f64 = 0.25;
/// A key node's pace.
const TICK: Duration = Duration::from_millis(50);

/// By kind of read, in seconds.
type Waits = Arc<Mutex<BTreeMap<&'static str, Vec<f32>>>>;

#[derive(Clone, Copy)]
struct Read {
    kind: &'static str,
    handle: Handle,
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
    let [awaited, covered] = [Class::Awaited, Class::Covered].map(|class| {
        let start = |index| {
            let (sender, reads) = mpsc::unbounded_channel();
            tasks.spawn(key_node(take_over(NodeId::key(index)), class, reads, waits.clone()));
            sender
        };
        Vec::from_iter((0..KEY_NODES).map(start))
    });
    let start = |index| {
        let (sender, reads) = mpsc::unbounded_channel();
        tasks.spawn(gateway(take_over(NodeId::gateway(index)), earlier.roots.clone(), reads, waits.clone()));
        sender
    };
    let gateways = Vec::from_iter((0..GATEWAYS).map(start));

    let (mut rng, mut ticks, mut unread) =
        (ChaCha8Rng::seed_from_u64(0), interval(TICK), round.blocks.clone());
    let old: Vec<_> = earlier.payments.iter().flatten().flat_map(|it| it.statement.iter().copied()).collect();
    while !unread.is_empty() {
        let due = ticks.tick().await.into_std();
        let ask = |readers: &[mpsc::UnboundedSender<Read>], kind, handle| {
            readers.iter().for_each(|reader| _ = reader.send(Read { kind, handle, due }));
        };
        if net.rpc().header(Tag::Latest).await?.number >= unread.start {
            let (before, newest) = round.payments.split_at((unread.start - round.blocks.start) as usize);
            for payment in
                before.iter().nth_back(FINALITY_BLOCKS - 1).into_iter().flatten().step_by(LATE_EVERY)
            {
                ask(&awaited, "payslip_once_final", payment.net);
            }
            for payment in newest[0].chunks(LATE_EVERY).flat_map(|it| &it[1..]) {
                if rng.gen_bool(PAYSLIP_SHARE) {
                    ask(&awaited, "payslip", payment.net);
                    if rng.gen_bool(STATEMENT_SHARE) {
                        payment.statement.iter().for_each(|&handle| ask(&covered, "statement", handle));
                    }
                }
            }
            unread.start += 1;
        }
        for &handle in old.choose_multiple(&mut rng, (OLD_VALUES_PER_S * scale * TICK.as_secs_f64()) as usize)
        {
            match rng.gen_bool(UNPROVED_SHARE) {
                true => ask(&covered, "old_value_by_votes", handle),
                false => ask(&gateways[rng.gen_range(0..GATEWAYS)..][..1], "old_value_by_path", handle),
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

/// Wants each handle, and on its vote cancels that and fetches the bytes, with one fetch under way at a time.
async fn key_node(
    operator: Peer,
    class: Class,
    mut reads: mpsc::UnboundedReceiver<Read>,
    waits: Waits,
) -> Result<()> {
    let (outbox, mut inbox) = operator.subscribe::<WantResults>(class).await?;
    let (mut wanted, mut cancel) = (HashMap::<Handle, Read>::default(), Vec::new());
    let (mut voted, mut fetching) = (VecDeque::<(Read, Digest)>::new(), Vec::<(Read, Digest)>::new());
    let mut ticks = interval(TICK);
    while !(reads.is_closed() && reads.len() + wanted.len() + voted.len() + fetching.len() == 0) {
        let mut may_add = false;
        tokio::select! {
            _ = ticks.tick() => may_add = true,
            results = inbox.recv() => match results.context("the operator closed a stream")? {
                Results::Votes(list) => for vote in list.votes {
                    if let Some(read) = wanted.remove(&vote.handle) {
                        voted.push_back((read, vote.digest));
                        cancel.push(vote.handle);
                    }
                },
                Results::Ciphertexts(found) => {
                    let digests = found.iter().map(|(_, bytes)| Digest::of(bytes));
                    ensure!(digests.eq(fetching.iter().map(|it| it.1)), "a ciphertext is missing or wrong");
                    note(&waits, fetching.drain(..).map(|it| it.0));
                }
            },
        }
        outbox.fill(|| {
            let mut message = WantResults::default();
            if fetching.is_empty() {
                fetching.extend(voted.drain(..voted.len().min(MAX_FETCH)));
                message.fetch.extend(fetching.iter().map(|(read, _)| read.handle));
            }
            if std::mem::take(&mut may_add) {
                message.cancel.extend(cancel.drain(..cancel.len().min(MAX_ASK)));
                let room = if cancel.is_empty() { MAX_ASK } else { 0 };
                for read in std::iter::from_fn(|| reads.try_recv().ok()).take(room) {
                    message.add.push(wanted.entry(read.handle).or_insert(read).handle);
                }
            }
            (message != WantResults::default()).then_some(message)
        });
    }
    Ok(())
}

async fn gateway(
    operator: Peer,
    roots: Vec<B256>,
    mut reads: mpsc::UnboundedReceiver<Read>,
    waits: Waits,
) -> Result<()> {
    let mut asked = Vec::new();
    while reads.recv_many(&mut asked, MAX_VALUES).await > 0 {
        let call = AskValues(asked.iter().map(|read| read.handle).collect());
        let values = operator.call(&call, Duration::from_secs(60)).await?;
        let reached = call.0.iter().zip(values).filter_map(|(&handle, value)| value?.root(handle));
        ensure!(reached.filter(|it| roots.contains(it)).count() == asked.len(), "an old value has no proof");
        note(&waits, asked.drain(..));
    }
    Ok(())
}
