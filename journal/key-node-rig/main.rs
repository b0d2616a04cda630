//! One real key node at national rates, among stand-ins for 20 operators and 12 gateways.
#![allow(dead_code)]
mod feed; mod ledger; mod payments; mod site;
use std::{collections::{HashMap, VecDeque}, path::PathBuf, sync::{Arc, LazyLock}, time::{Duration, Instant, UNIX_EPOCH}};
use alloy_primitives::hex;
use anyhow::Result;
use clap::Parser;
use parking_lot::Mutex;
use payments::Payment;
use tokio::time::{interval, sleep};
use veilpay_node::{Peer, Subscriber, Subscribers, usage::Usage};
use veilpay_protocol::{checkpoint::{ProvedValue, Tree}, stream::*, *};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
const GATEWAYS: u32 = 12;
const OLD: u32 = 30_000;
static BYTES: LazyLock<bytes::Bytes> = LazyLock::new(|| hex!("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76").repeat(14).into());
static DIGEST: LazyLock<Digest> = LazyLock::new(|| Digest::of(&BYTES));

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 20)] seconds: u64,
    #[arg(long, default_value_t = 6000)] payments: u32,
    #[arg(long, default_value_t = 3600)] old_values: u32,
    #[arg(long)] cores: Option<String>,
    #[arg(long)] binary: Option<PathBuf>,
    #[arg(long)] metrics: Option<PathBuf>,
}

/// Old values are those of the first seconds' payments, whose grants the key node has seen.
fn old(at: u32, payments: u32) -> Payment { let at = at % (2 * payments); Payment { second: 1 + at / payments, index: at % payments } }

pub fn operator(index: usize, me: Arc<Identity>, network: Arc<Network>, chain: Arc<ledger::Chain>, args: Args) -> axum::Router {
    Subscribers::router(|_| 4, || Ok(()), move |(), Subscriber { class, outbox, mut inbox, .. }: Subscriber<WantResults>| {
        let (me, network, chain, args) = (me.clone(), network.clone(), chain.clone(), args.clone());
        async move {
            let (mut due, mut listed, mut second, mut ticks) = (Vec::new(), VecDeque::new(), 1, interval(Duration::from_millis(50)));
            let digest = if index < 2 { Digest(B256::repeat_byte(index as u8)) } else { *DIGEST };
            loop {
                tokio::select! {
                    message = inbox.recv() => {
                        let Some(message) = message else { return };
                        if index >= 16 { continue }
                        due.extend(message.add.into_iter().chain(message.stand_by));
                        if !message.fetch.is_empty() {
                            outbox.send(Results::Ciphertexts(message.fetch.into_iter().map(|it| (it, BYTES.clone())).collect())).await;
                        }
                    }
                    () = chain.until_included(second), if class == Class::Awaited && index < 16 && u64::from(second) <= args.seconds => {
                        listed.extend((0..args.payments).map(|index| Payment { second, index }.handle(0)));
                        second += 1;
                    }
                    _ = ticks.tick() => {
                        due.extend(listed.drain(..listed.len().min(args.payments as usize / 15)));
                        for handles in std::mem::take(&mut due).chunks(4096) {
                            let votes = handles.iter().map(|&handle| Vote { handle, digest }).collect();
                            outbox.send(Results::Votes(SignedVotes::sign(&network, &me, votes))).await;
                        }
                    }
                }
            }
        }
    })
}

type Waits = Arc<Mutex<[(usize, Vec<f64>); 3]>>;

async fn gateway(site: Arc<site::Site>, seat: u32, class: Class, args: Args, tree: Arc<Tree>, waits: Waits) {
    let callee = site.network.key_nodes.iter().next().unwrap();
    let peer = Peer::new(&callee.url).calling_as(site.network.clone(), site.gateways[seat as usize].clone(), callee.address);
    let (outbox, mut inbox) = peer.subscribe::<WantShares>(class).await.unwrap();
    let (mut credit, mut backlog, mut cancel, mut open) = (0_i64, VecDeque::new(), Vec::new(), HashMap::new());
    let (mut ticks, mut second, mut count) = (interval(Duration::from_millis(10)), 1, seat);
    let key = veilpay_cipher::SealingKey::from_bytes(&[7; 32]).public_key().into();
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    loop {
        let mut ask = |kind: usize, payment: Payment, steps: std::ops::Range<usize>, nonce: u32, values| {
            waits.lock()[kind].0 += 1;
            backlog.push_back((kind, Instant::now(), payment, steps, nonce, values));
        };
        tokio::select! {
            push = inbox.recv() => {
                let Shares { credit: more, answers, refused } = push.expect("the stream ended");
                assert!(refused.is_empty());
                credit += more as i64;
                for (id, answer) in answers {
                    assert!(!answer.sealed.is_empty());
                    let (kind, at): (usize, Instant) = open.remove(&id).unwrap();
                    waits.lock()[kind].1.push(at.elapsed().as_secs_f64());
                    cancel.extend((kind == 0).then_some(id));
                }
            }
            () = site.chain.until_included(second), if u64::from(second) <= args.seconds => {
                let (kind, share, steps) = if class == Class::Awaited { (0, 68, 0..1) } else { (1, 17, 1..14) };
                for index in (seat..args.payments * share / 100).step_by(GATEWAYS as usize) {
                    ask(kind, Payment { second, index }, steps.clone(), 0, Vec::new());
                }
                second += 1;
            }
            _ = ticks.tick() => {
                let floods = class == Class::Covered && site.chain.final_second() >= 2 && u64::from(second) <= args.seconds;
                for turn in (0..args.old_values / 100 / GATEWAYS).filter(|_| floods) {
                    count += GATEWAYS;
                    let at = (u64::from(count) * 104_729 % u64::from(2 * args.payments * 7)) as u32;
                    let (payment, step) = (old(at / 7, args.payments), at as usize % 7);
                    if (turn + seat) % 2 == 0 {
                        let value = ProvedValue { batch: BatchId::new(1, Tier::Covered), path: tree.path(at as usize).concat().into(), ciphertext: BYTES.clone() };
                        ask(2, payment, step..step + 1, count, vec![value]);
                    } else {
                        let second = 1 + rand::random::<u32>() % site.chain.final_second() as u32;
                        ask(2, Payment { second, ..payment }, step + 7..step + 8, count, Vec::new());
                    }
                }
                outbox.fill(|| {
                    let mut add = Vec::new();
                    while credit > 0 && add.len() < 141 && let Some((kind, at, payment, steps, nonce, values)) = backlog.pop_front() {
                        let (reader, list) = (site.chain.workers.of(payment), payment.granted());
                        let request = Request::new(reader.address(), list[steps].to_vec(), key, now + 600 + u64::from(nonce));
                        let signed = Request { grants: vec![list], ..request }.sign(&site.network, reader);
                        open.insert(signed.request.id(&site.network), (kind, at));
                        let want = Want::Direct { signed: signed.into(), block: site.chain.block_of(payment.second), delivery: Delivery { values, omits_ciphertexts: true } };
                        credit -= want.credit() as i64;
                        add.push(want);
                    }
                    (!add.is_empty() || !cancel.is_empty()).then(|| WantShares { add, cancel: cancel.drain(..cancel.len().min(4096)).collect() })
                });
            }
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let votes = (0..2 * args.payments * 7).map(|at| Vote { handle: old(at / 7, args.payments).handle((at % 7) as u8), digest: *DIGEST });
    let (tree, waits) = (Arc::new(Tree::new(&Vec::from_iter(votes))), Waits::default());
    let site = Arc::new(site::Site::start(&args, tree.root()).await?);
    let mut gateways = tokio::task::JoinSet::new();
    site.chain.pay(&args).await;
    for (seat, class) in (0..GATEWAYS).flat_map(|seat| [(seat, Class::Awaited), (seat, Class::Covered)]) {
        gateways.spawn(gateway(site.clone(), seat, class, args.clone(), tree.clone(), waits.clone()));
    }
    let (began, cpu, own) = (Instant::now(), Usage::of(site.node.pid()).unwrap().cpu_s, Usage::own().cpu_s);
    let (client, mut lag) = (veilpay_node::http::client(), 0);
    let get = async |path| client.get(format!("http://{}{path}", site.address)).send().await?.text().await;
    let mut series = String::new();
    let is_open = || waits.lock().iter().any(|(asked, done)| *asked > done.len());
    while began.elapsed().as_secs() < args.seconds || is_open() && began.elapsed().as_secs() < args.seconds + 12 {
        sleep(Duration::from_millis(370)).await;
        let status: serde_json::Value = serde_json::from_str(&get("/v1/status").await?)?;
        let queued = get("/metrics").await?;
        series.extend(queued.lines().filter(|it| it.contains("queued{class=\"covered") && !it.ends_with(" 0")).map(|it| format!("# {} {it}\n", began.elapsed().as_secs())));
        lag = lag.max(site.chain.tips.borrow().0.saturating_sub(status["head"].as_u64().unwrap()));
    }
    for (name, (asked, done)) in ["payslip", "statement", "old"].iter().zip(&mut *waits.lock()) {
        done.resize(*asked, f64::INFINITY);
        done.sort_by(f64::total_cmp);
        print!("{name} {asked}: {:.2}/{:.2}  ", done[*asked / 2], done[*asked * 99 / 100]);
    }
    println!("lag {lag}, cpu {:.1} s, rig {:.1} s", Usage::of(site.node.pid()).unwrap().cpu_s - cpu, Usage::own().cpu_s - own);
    if let Some(file) = &args.metrics { std::fs::write(file, series + &get("/metrics").await?)?; }
    gateways.shutdown().await;
    Ok(())
}
