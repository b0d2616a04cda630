//! Readers who hedge as the client does, and verify nothing.
//!
//! The other two gateways are taken to be exactly as slow as this one. So whenever a read here is late, a reader of
//! theirs calls this one, and hangs up when the read here ends. That is how slowness becomes more work.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use axum::body::Bytes;
use parking_lot::Mutex;
use rand::{Rng, seq::SliceRandom};
use reqwest::{Client, header};
use serde_json::{Value, json};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};
use veilpay_node::{http, http::Patience, tls};
use veilpay_protocol::{
    B256, Handle, Network, Read,
    frames::{Encoding, FrameReader},
    gateway::{Ask, DECRYPT_PATH, DecryptCall, DecryptLine, DirectReads, HEDGE_STEP_MS, Problem},
    permit::{Permit, Ticket},
    wire,
};

use crate::{
    Args,
    ledger::Chain,
    payments::{GRANTED, Payment, STUCK, ciphertext},
    peers::OLD_PAYMENTS,
    site::Site,
};

/// As `national` has load machines.
const ADDRESSES: u32 = 12;
const PAYMENTS_CONNECTIONS: usize = 12;
const FLOODS_CONNECTIONS: usize = 16;
const PACKED_CALLS: usize = 128;
/// One payslip's reader in so many comes at finality, on a connection of its own.
const COLD_ONE_IN: u32 = 50;
/// After the last read begins. One that is still open then counts with its wait so far.
const DRAIN: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const CROWDS_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Payslip,
    ColdPayslip,
    Statement,
    OldValue,
    RecentValue,
    StuckValue,
}

impl Kind {
    /// Nobody waits for its payment.
    fn is_of_the_flood(self) -> bool {
        self >= Self::OldValue
    }
}

/// The connections that one address's readers share, as they do in the Rust client.
struct Machine {
    for_payments: Vec<Arc<Client>>,
    /// For the flood's first calls, and for its copies.
    for_flood: [Vec<Arc<Client>>; 2],
}

impl Machine {
    fn new(address: u32) -> Result<Self> {
        let some = |count, patience| {
            (0..count).map(|_| connection(address, patience).map(Arc::new)).collect::<Result<_>>()
        };
        let for_flood =
            [some(FLOODS_CONNECTIONS, Patience::First)?, some(FLOODS_CONNECTIONS, Patience::Copy)?];
        Ok(Self { for_payments: some(PAYMENTS_CONNECTIONS, Patience::None)?, for_flood })
    }

    fn connection_for(&self, kind: Kind, hedge: u8) -> Arc<Client> {
        let client = match kind.is_of_the_flood() {
            true => self.for_flood[usize::from(hedge > 0)]
                .iter()
                .min_by_key(|it| Arc::strong_count(it) / PACKED_CALLS),
            false => self.for_payments.iter().min_by_key(|it| Arc::strong_count(it)),
        };
        client.expect("a machine has connections").clone()
    }
}

struct Readers {
    network: Arc<Network>,
    chain: Arc<Chain>,
    url: String,
    /// One for each address, or none if every call has a connection of its own.
    machines: Vec<Machine>,
    began: Instant,
    /// How many reads opened in each second.
    opened: Mutex<BTreeMap<u64, u64>>,
    ends: Instant,
    calls: AtomicU64,
    /// From finality, or from its start if that is later, and whether it was answered.
    waits: Mutex<BTreeMap<Kind, Vec<(Duration, bool)>>>,
}

/// Fails if a reader gets what is not its own.
pub async fn play(args: &Args, site: &Site) -> Result<Value> {
    let readers = Arc::new(Readers {
        network: site.network.clone(),
        chain: site.chain.clone(),
        url: format!("{}{DECRYPT_PATH}", site.url),
        machines: (0..if args.tls { 0 } else { ADDRESSES }).map(Machine::new).collect::<Result<_>>()?,
        began: Instant::now(),
        opened: Mutex::default(),
        ends: Instant::now() + Duration::from_secs(args.seconds) + DRAIN,
        calls: AtomicU64::new(0),
        waits: Mutex::default(),
    });
    let _crowd: JoinSet<_> = (0..args.crowd).map(|index| readers.clone().crowd_in(index)).collect();
    let (new, old, recent, _stuck) = tokio::join!(
        readers.read_payments(args),
        readers.flood(args, Kind::OldValue, args.old_values),
        readers.flood(args, Kind::RecentValue, args.recent_values),
        readers.flood(args, Kind::StuckValue, args.stuck_values),
    );
    for reads in [new, old, recent] {
        reads.join_all().await.into_iter().collect::<Result<()>>()?;
    }
    let waits = std::mem::take(&mut *readers.waits.lock());
    let waits: BTreeMap<_, _> = waits.into_iter().map(|(kind, waits)| (kind, summary(waits))).collect();
    let opened =
        readers.opened.lock().range(args.seconds / 2..args.seconds).map(|(_, count)| count).sum::<u64>();
    // Over the second half of the time in which reads begin.
    let opened_per_s = opened / args.seconds.div_ceil(2);
    let (calls, opened) = (readers.calls.load(Relaxed), readers.opened.lock().values().sum::<u64>());
    Ok(json!({ "calls": calls, "opened": opened, "opened_per_s": opened_per_s, "wait_ms": waits }))
}

fn summary(mut waits: Vec<(Duration, bool)>) -> Value {
    waits.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| waits[(waits.len() * percent).div_ceil(100) - 1].0.as_millis());
    let unanswered = waits.iter().filter(|(_, is_answered)| !is_answered).count();
    json!({ "count": waits.len(), "unanswered": unanswered, "p50": p50, "p99": p99, "max": max })
}

fn connection(index: u32, patience: Patience) -> Result<Client> {
    let from = IpAddr::from([127, 0, 1, 1 + (index % ADDRESSES) as u8]);
    let builder = http::builder().http2_prior_knowledge().http2_initial_connection_window_size(16 << 20);
    let mut tls = (*tls::client_config()).clone();
    (tls.alpn_protocols, tls.resumption) = (vec![b"h2".to_vec()], rustls::client::Resumption::disabled());
    Ok(patience.declare(builder).tls_backend_preconfigured(tls).local_address(from).build()?)
}

impl Readers {
    async fn read_payments(self: &Arc<Self>, args: &Args) -> JoinSet<Result<()>> {
        let mut reads = JoinSet::new();
        for second in 1..=args.seconds as u32 {
            self.chain.until_included(second).await;
            for index in 0..args.payments {
                let payslip = if index % COLD_ONE_IN == 0 { Kind::ColdPayslip } else { Kind::Payslip };
                for (kind, count) in [(payslip, args.payslips), (Kind::Statement, args.statements)] {
                    if index < count {
                        reads.spawn(self.clone().read(kind, Payment { second, index }, None));
                    }
                }
            }
        }
        reads
    }

    async fn flood(self: &Arc<Self>, args: &Args, kind: Kind, per_s: u32) -> JoinSet<Result<()>> {
        if per_s > 0 && kind != Kind::OldValue {
            self.chain.until_final(1).await;
        }
        let (mut reads, start) = (JoinSet::new(), Instant::now());
        for count in 0..args.seconds * u64::from(per_s) {
            let due = start + Duration::from_secs(count) / per_s;
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let (second, payments) = match kind {
                Kind::OldValue => (0, OLD_PAYMENTS),
                _ => (
                    rand::thread_rng().gen_range(1..=self.chain.final_second().min(args.seconds)),
                    args.payments,
                ),
            };
            let index = (rand::random::<f64>().powi(2) * f64::from(payments)) as u32;
            reads.spawn(self.clone().read(kind, Payment { second: second as u32, index }, Some(due)));
        }
        reads
    }

    async fn read(self: Arc<Self>, kind: Kind, payment: Payment, mut since: Option<Instant>) -> Result<()> {
        let hedged = async {
            if !kind.is_of_the_flood() {
                self.chain.until_final(payment.second).await;
                since = Some(Instant::now());
            }
            let later = async |hedge: u8| {
                sleep(Duration::from_millis(HEDGE_STEP_MS * u64::from(hedge))).await;
                Box::pin(self.ask(kind, payment, hedge)).await
            };
            tokio::select! { outcome = later(1) => outcome, outcome = later(2) => outcome }
        };
        let any = async {
            tokio::select! { outcome = self.ask(kind, payment, 0) => outcome, outcome = hedged => outcome }
        };
        let outcome = timeout_at(self.ends, any).await;
        *self.opened.lock().entry(self.began.elapsed().as_secs()).or_default() += u64::from(outcome.is_ok());
        let wait = since.map_or(Duration::ZERO, |since| since.elapsed());
        self.waits.lock().entry(kind).or_default().push((wait, outcome.is_ok()));
        outcome.unwrap_or(Ok(()))
    }

    async fn ask(&self, kind: Kind, payment: Payment, hedge: u8) -> Result<()> {
        if kind == Kind::ColdPayslip {
            self.chain.until_final(payment.second).await;
        }
        let machine = self.machines.choose(&mut rand::thread_rng()).filter(|_| kind != Kind::ColdPayslip);
        let list = payment.granted();
        let handles = match kind {
            Kind::Payslip | Kind::ColdPayslip => &list[..1],
            Kind::Statement => &list[1..],
            Kind::OldValue => &list[rand::thread_rng().gen_range(0..GRANTED.into())..][..1],
            Kind::RecentValue => &list[rand::thread_rng().gen_range(1..STUCK.into())..][..1],
            Kind::StuckValue => &list[STUCK.into()..],
        };
        let client = match machine {
            Some(machine) => machine.connection_for(kind, hedge),
            None => connection(rand::random(), Patience::None)?.into(),
        };
        let ((id, body), mut pause) = (self.sign(payment, handles, hedge), RETRY_PAUSE);
        while let Some(asked) = self.call(&client, body.clone(), id, handles).await? {
            sleep(pause.max(asked).mul_f64(1.0 + rand::random::<f64>() / 2.0)).await;
            pause = pause.mul_f64(1.5);
        }
        Ok(())
    }

    /// It wants two values that these operators do not have.
    async fn crowd_in(self: Arc<Self>, index: u32) -> Result<()> {
        let payment = Payment { second: 0, index: OLD_PAYMENTS + index };
        let (client, handles) = (connection(index, Patience::None)?, &payment.granted()[..2]);
        let ((id, body), mut pause) =
            (self.sign(payment, handles, 1), 4 * CROWDS_PAUSE.mul_f64(rand::random()));
        loop {
            sleep(pause).await;
            let asked = self.call(&client, body.clone(), id, handles).await?;
            pause = asked.unwrap_or_default().max(CROWDS_PAUSE.mul_f64(rand::random()));
        }
    }

    /// Each read has a permit of its own. Gives its session key too.
    fn sign(&self, payment: Payment, handles: &[Handle], hedge: u8) -> (B256, Bytes) {
        let (reader, session_key) = (self.chain.workers.of(payment), B256::new(rand::random()));
        let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + 1800;
        let addresses = Vec::from_iter(self.network.gateways.iter().map(|it| it.address));
        let (mut tickets, gateways) = Ticket::issue(&rand::random(), &addresses);
        let permit = Permit {
            account: reader.address(),
            session_key,
            app: Default::default(),
            expires_at,
            gateways,
            ..Permit::default()
        };
        let reads =
            vec![Read { handles: handles.to_vec(), grants: vec![payment.granted()], ..Read::default() }];
        let ask = Ask::Direct(DirectReads {
            permit: permit.sign(&self.network, reader),
            ticket: tickets.remove(0),
            reads,
        });
        (session_key, wire::encode(&DecryptCall { ask, skip: Vec::new(), hedge }).into())
    }

    /// `None` once a threshold have answered, or else how long the gateway wants the reader to stay away.
    async fn call(
        &self,
        client: &Client,
        body: Bytes,
        id: B256,
        handles: &[Handle],
    ) -> Result<Option<Duration>> {
        self.calls.fetch_add(1, Relaxed);
        let binary = Encoding::Binary.media_type();
        let call = client.post(&self.url);
        let call = call.header(header::CONTENT_TYPE, binary).header(header::ACCEPT, binary).body(body);
        let Ok(mut reply) = call.send().await else { return Ok(Some(Duration::ZERO)) };
        if !reply.status().is_success() {
            let asked_s =
                reply.headers().get(header::RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
            let asked_ms = reply.json::<Problem>().await.ok().and_then(|problem| problem.retry_after_ms);
            return Ok(Some(Duration::from_millis(asked_ms.unwrap_or(1000 * asked_s.unwrap_or(0)))));
        }
        let (mut frames, mut answered) = (FrameReader::default(), 0_u64);
        while let Ok(Some(chunk)) = reply.chunk().await {
            frames.push(&chunk);
            while let Some(line) = frames.next_line()? {
                let groups = match line {
                    DecryptLine::Update(update) => update.answers,
                    DecryptLine::Problem(it) => {
                        return Ok(Some(Duration::from_millis(it.retry_after_ms.unwrap_or(0))));
                    }
                };
                for group in groups {
                    let is_right = group
                        .ciphertexts
                        .iter()
                        .map(|it| &it[..])
                        .eq(handles.iter().map(|&it| ciphertext(it)))
                        && group.shares.iter().all(|share| share.sealed.starts_with(&id[..]));
                    ensure!(is_right, "session {id} got another's answer");
                    answered = group.shares.iter().fold(answered, |all, share| all | 1 << share.key_node);
                }
                if answered.count_ones() as usize >= self.network.key_nodes.threshold {
                    return Ok(None);
                }
            }
        }
        Ok(Some(Duration::ZERO))
    }
}
