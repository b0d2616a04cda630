//! Several real pools in simulated time, with readers who hedge as the client does. One prompt operator stands for all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use axum::body::Bytes;
use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use veilpay_gateway::pool::{
    Action, Call, Cursor, OperatorVotes, POLL_MS, ReadKey, Screening, Verdict, Verdicts, Wanted,
};
use veilpay_gateway::{RequestPool, Settings};
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::gateway::HEDGE_STEP_MS;
use veilpay_protocol::permit::{Permit, SignedPermit};
use veilpay_protocol::{
    BatchId, Block, BlockId, ChainUpdate, Class, Committee, Digest, Event, GatewayInfo, Grantor, Handle,
    Identity, KeyNodeInfo, Network, OperatorInfo, PermanentGrant, Program, Signature, SignedVotes, Tier,
    Vote,
};
use veilpay_reads::NodeSet;

use crate::key_node::{Health, KeyNode};

pub const FINALITY_BLOCKS: u64 = 6;
/// Of the eight. All rates are given for eight, and each of these gets its true share.
const GATEWAYS: usize = 3;
const FIRMS: u32 = 25_000;
const BATCH: BatchId = BatchId::new(0, Tier::Covered);
/// A reader verifies its answers before it hangs up.
const VERIFYING_MS: u64 = 40;

fn uncomputed() -> Handle {
    handle(usize::MAX)
}

fn ciphertext() -> Bytes {
    Bytes::from_static(&[0; 32])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Payslip,
    Statement,
    OldValue,
    /// One value that is final, and has no checkpoint.
    Unrecorded,
    /// One that operators will not compute for minutes.
    Uncomputed,
}

impl Kind {
    pub const ALL: [Self; 5] =
        [Self::Payslip, Self::Statement, Self::OldValue, Self::Unrecorded, Self::Uncomputed];
}

struct Read {
    kind: Kind,
    id: ReadKey,
    permit: SignedPermit,
    handles: Vec<Handle>,
    /// When an answer could first exist.
    due_ms: u64,
    opened_ms: Option<u64>,
    has_timed_out: bool,
    /// By the order in which it calls its gateways.
    calls: [Option<Cursor>; 3],
    answers: NodeSet,
}

impl Read {
    fn is_waiting(&self) -> bool {
        self.opened_ms.is_none() && !self.has_timed_out
    }
}

enum Step {
    Call(usize),
    HangUp,
    TimeOut,
}

pub struct Fleet {
    network: Network,
    operator: Identity,
    pools: Vec<RequestPool>,
    key_nodes: Vec<KeyNode>,
    pub health: [Health; 13],
    /// The first so many gateways take calls, and do nothing.
    pub silent_gateways: usize,
    /// After so long a reader hangs up, and signs a new request.
    pub timeout_ms: Option<u64>,
    /// A few of them have most readers, unless `firms_are_equal`.
    pub firms: u32,
    pub firms_are_equal: bool,
    /// The most accounts that make one firm's reads.
    pub readers: usize,
    /// The requests that the ledger screens, for all gateways and the oldest first. With `None` it is prompt.
    pub screened_per_s: Option<u32>,
    pub ledger_round_trip_ms: u64,
    ledger_free_us: u64,
    /// Each gateway's, by the time at which they come back.
    screenings: [VecDeque<(u64, Screening)>; GATEWAYS],
    reads: Vec<Read>,
    places: HashMap<ReadKey, usize>,
    steps: BTreeMap<u64, Vec<(usize, Step)>>,
    rng: StdRng,
    now_ms: u64,
    head: u64,
    asks: usize,
}

impl Fleet {
    pub fn new(health: Health) -> Self {
        let (address, url) = (Address::ZERO, String::new);
        let operator = Identity::from_secret(&[1; 32]).unwrap();
        let network = Network {
            key_nodes: Committee::new(
                9,
                vec![KeyNodeInfo { address, sealing_key: B256::ZERO, url: url() }; 13],
            ),
            operators: Committee::new(1, vec![OperatorInfo { address: operator.address(), url: url() }]),
            gateways: vec![GatewayInfo { address, url: url() }; GATEWAYS],
            ..Network::default()
        };
        let pool = |_| {
            let mut pool = RequestPool::new(&network, Settings::default());
            Class::ALL.into_iter().for_each(|class| pool.on_stream(0, class, true));
            pool
        };
        Self {
            pools: (0..GATEWAYS).map(pool).collect(),
            network,
            operator,
            key_nodes: (0..13).map(|_| KeyNode::default()).collect(),
            health: [health; 13],
            silent_gateways: 0,
            timeout_ms: None,
            firms: FIRMS,
            firms_are_equal: false,
            readers: usize::MAX,
            screened_per_s: None,
            ledger_round_trip_ms: 0,
            ledger_free_us: 0,
            screenings: Default::default(),
            reads: Vec::new(),
            places: HashMap::default(),
            steps: BTreeMap::new(),
            rng: StdRng::seed_from_u64(1),
            now_ms: 0,
            head: 100,
            asks: 0,
        }
    }

    /// The rates are in the order of [`Kind::ALL`].
    pub fn play(&mut self, seconds: u64, per_s: [u32; 5]) {
        for _ in 0..seconds {
            let mut events =
                vec![Event::Recorded { batch: BATCH, root: old_value().root(handle(0)).unwrap() }];
            for (kind, count) in Kind::ALL.into_iter().zip(per_s) {
                (0..share(count)).for_each(|_| self.plan(kind, &mut events));
            }
            self.head += 1;
            let (number, hash) = (self.head, B256::ZERO);
            let block = Arc::new(Block { number, hash, parent: hash, timestamp: number, events });
            let finalized = BlockId { number: number - FINALITY_BLOCKS, hash };
            for update in [ChainUpdate::Commit(block), ChainUpdate::Finalize(finalized)] {
                self.pools.iter_mut().for_each(|pool| pool.on_chain(&update, self.now_ms));
            }
            for _ in 0..1_000 / POLL_MS {
                self.now_ms += POLL_MS;
                self.move_readers();
                (self.silent_gateways..GATEWAYS).for_each(|gateway| self.move_gateway(gateway));
                (0..13).for_each(|key_node| self.move_key_node(key_node));
            }
        }
    }

    /// From when an answer could exist. A read that is still open counts with its wait so far.
    pub fn p99_ms(&self, kind: Kind) -> u64 {
        let reads = self.reads.iter().filter(|read| read.kind == kind);
        let mut waits: Vec<_> =
            reads.map(|read| read.opened_ms.unwrap_or(self.now_ms).saturating_sub(read.due_ms)).collect();
        waits.sort_unstable();
        waits.get(waits.len() * 99 / 100).copied().unwrap_or(0)
    }

    /// As for eight gateways.
    pub fn opened(&self) -> usize {
        self.reads.iter().filter(|read| read.opened_ms.is_some()).count() * 8 / GATEWAYS
    }

    /// As for eight gateways.
    pub fn waiting(&self) -> usize {
        self.reads.iter().filter(|read| read.is_waiting()).count() * 8 / GATEWAYS
    }

    /// Of all key nodes together, as for eight gateways.
    pub fn asks(&self) -> usize {
        self.asks * 8 / GATEWAYS
    }

    fn plan(&mut self, kind: Kind, events: &mut Vec<Event>) {
        let (place, firms, lot) = (self.reads.len(), f64::from(self.firms), self.rng.r#gen::<f64>());
        let firm = if self.firms_are_equal { firms * lot } else { firms.powf(lot) } as u32;
        let reader = Address::left_padding_from(
            &[&(place % self.readers).to_be_bytes()[..], &firm.to_be_bytes()].concat(),
        );
        let (final_ms, within_ms) = (self.now_ms + FINALITY_BLOCKS * 1_000, self.rng.gen_range(0..1_000));
        let (handles, calls_ms, due_ms) = match kind {
            Kind::Payslip => (vec![handle(place + 1)], self.now_ms + within_ms / 4, final_ms),
            Kind::Statement => (vec![handle(place + 1); 7], self.now_ms + within_ms / 4, final_ms),
            Kind::OldValue => (vec![handle(0)], self.now_ms + within_ms, self.now_ms + within_ms),
            Kind::Uncomputed => (vec![uncomputed()], final_ms + within_ms, final_ms + within_ms),
            Kind::Unrecorded => (vec![handle(place + 1)], final_ms + within_ms, final_ms + within_ms),
        };
        if kind == Kind::Payslip {
            events.push(Event::Program(Program { awaited: handles.clone(), ..Program::default() }));
        }
        if kind != Kind::OldValue {
            let grant = PermanentGrant { reader, grantor: firm_of(reader), handles: handles.clone() };
            events.push(Event::GrantedForever(grant));
        }
        self.ask(kind, reader, handles, calls_ms, due_ms);
    }

    fn ask(&mut self, kind: Kind, reader: Address, handles: Vec<Handle>, calls_ms: u64, due_ms: u64) {
        let place = self.reads.len();
        if let Some(timeout_ms) = self.timeout_ms {
            self.steps.entry(due_ms + timeout_ms).or_default().push((place, Step::TimeOut));
        }
        let (session_key, expires_at) = (U256::from(place).into(), self.head + 3_000);
        let permit = Permit {
            account: reader,
            session_key,
            app: Address::ZERO,
            expires_at,
            gateways: B256::ZERO,
            ..Permit::default()
        };
        let (permit, answers) =
            (SignedPermit { permit, signature: Signature::default() }, NodeSet::default());
        let id = call(&self.network, permit, &handles, 0).key;
        self.places.insert(id, place);
        self.reads.push(Read {
            kind,
            id,
            permit,
            handles,
            due_ms,
            opened_ms: None,
            has_timed_out: false,
            calls: [None; 3],
            answers,
        });
        for (rank, at_ms) in
            [calls_ms, due_ms + HEDGE_STEP_MS, due_ms + 2 * HEDGE_STEP_MS].into_iter().enumerate()
        {
            self.steps.entry(at_ms).or_default().push((place, Step::Call(rank)));
        }
    }

    fn move_readers(&mut self) {
        let later = self.steps.split_off(&(self.now_ms + 1));
        for (place, step) in std::mem::replace(&mut self.steps, later).into_values().flatten() {
            let read = &mut self.reads[place];
            match step {
                Step::Call(rank) if read.is_waiting() => {
                    let call = call(
                        &self.network,
                        read.permit,
                        &read.handles,
                        read.calls.iter().flatten().count() as u8,
                    );
                    read.calls[rank] = Some(Cursor::default());
                    self.pools[(place + rank) % GATEWAYS].open(call, [127, 0, 0, 1].into(), self.now_ms);
                }
                Step::TimeOut if read.is_waiting() => {
                    read.has_timed_out = true;
                    self.pools.iter_mut().for_each(|pool| pool.close(read.id));
                    let (kind, reader, handles) =
                        (read.kind, read.permit.permit.account, read.handles.clone());
                    self.ask(kind, reader, handles, self.now_ms + 1, self.now_ms + 1);
                }
                Step::Call(_) | Step::TimeOut => {}
                Step::HangUp => (0..3).for_each(|rank| self.pools[(place + rank) % GATEWAYS].close(read.id)),
            }
        }
    }

    fn move_gateway(&mut self, gateway: usize) {
        let (pool, now_ms) = (&mut self.pools[gateway], self.now_ms);
        let rank_of = |place: usize| (gateway + GATEWAYS - place % GATEWAYS) % GATEWAYS;
        pool.poll(now_ms);
        for action in pool.take_actions() {
            match action {
                Action::Notify(id) => {
                    let (place, read) = (self.places[&id], &mut self.reads[self.places[&id]]);
                    let update = read.calls[rank_of(place)]
                        .as_mut()
                        .and_then(|it| pool.progress(id)?.next_update(0, it));
                    let shares = update.iter().flat_map(|it| &it.answers).flat_map(|it| &it.shares);
                    read.answers = shares.fold(read.answers, |all, share| all.with(share.key_node.into()));
                    if read.answers.len() >= 9 && read.opened_ms.is_none() {
                        read.opened_ms = Some(now_ms + VERIFYING_MS);
                        self.steps.entry(now_ms + VERIFYING_MS).or_default().push((place, Step::HangUp));
                    }
                }
                Action::Refuse(id, problem) => {
                    let (place, pause_ms) = (self.places[&id], problem.retry_after_ms.unwrap().min(30_000));
                    self.reads[place].calls[rank_of(place)] = None;
                    self.steps
                        .entry(now_ms + pause_ms)
                        .or_default()
                        .push((place, Step::Call(rank_of(place))));
                }
                Action::Screen(screening) => {
                    let cost_us = self.screened_per_s.map_or(0, |per_s| 1_000_000 / u64::from(share(per_s)));
                    self.ledger_free_us = self.ledger_free_us.max(now_ms * 1_000)
                        + cost_us * screening.questions().len() as u64;
                    self.screenings[gateway]
                        .push_back((self.ledger_free_us / 1_000 + self.ledger_round_trip_ms, screening));
                }
                Action::Fetch(mut fetch) => {
                    match fetch.wanted {
                        Wanted::Paths => fetch.set_values(vec![Some(old_value()); fetch.handles.len()]),
                        Wanted::Ciphertexts => {
                            fetch.set_ciphertexts(vec![Some(ciphertext()); fetch.handles.len()])
                        }
                    }
                    pool.on_fetched(fetch, &BTreeMap::new(), now_ms);
                }
                Action::Ask(call) => {
                    self.asks += call.call.asks.len();
                    self.key_nodes[call.key_node].receive(gateway, call, now_ms);
                }
                Action::Submit(_) => unreachable!("all reads are direct"),
            }
        }
        while let Some((_, mut screening)) =
            self.screenings[gateway].pop_front_if(|(at_ms, _)| *at_ms <= now_ms)
        {
            let verdicts = screening.questions().map(|asked| Verdict {
                is_allowed: true,
                is_permanent: true,
                grantors: vec![firm_of(asked.read.reader); asked.read.handles.len()],
                ..Verdict::default()
            });
            let verdicts = Verdicts { block: self.head - FINALITY_BLOCKS, verdicts: verdicts.collect() };
            pool.on_screened_earlier(&mut screening, verdicts, now_ms);
            pool.on_screened(screening, Some(Verdicts { block: self.head, verdicts: Vec::new() }), now_ms);
        }
        for class in Class::ALL {
            let wanted = pool.next_message(0, class, now_ms).into_iter().flat_map(|it| it.add);
            let vote = |list: Vec<_>| Vote::on_list(&list, &vec![Digest::of(&ciphertext()); list.len()]);
            let votes: Vec<_> = wanted.filter(|list| *list != [uncomputed()]).map(vote).collect();
            if !votes.is_empty() {
                let signed = SignedVotes::sign(&self.network, &self.operator, votes);
                pool.on_votes(class, &OperatorVotes::check(&self.network, 0, signed).unwrap(), now_ms);
            }
        }
    }

    fn move_key_node(&mut self, at: usize) {
        let health = Health { per_s: share(self.health[at].per_s), ..self.health[at] };
        for (gateway, call, shares) in
            self.key_nodes[at].work(health, self.head, self.now_ms, 370 * at as u64)
        {
            self.pools[gateway].on_shares(call, shares, self.now_ms);
        }
    }
}

fn call(network: &Network, permit: SignedPermit, handles: &[Handle], hedge: u8) -> Call {
    Call::direct(network, permit, veilpay_protocol::Read::new(handles.to_vec()), &[], hedge).unwrap()
}

/// Of 14 limbs.
fn handle(number: usize) -> Handle {
    let mut word = B256::right_padding_from(&number.to_be_bytes());
    word[25] = 14;
    Handle(word)
}

fn old_value() -> ProvedValue {
    ProvedValue { batch: BATCH, path: vec![7; 32].into(), ciphertext: ciphertext() }
}

fn firm_of(reader: Address) -> Grantor {
    Grantor { account: Address::left_padding_from(&reader[16..]), has_quota: true }
}

fn share(of_eight: u32) -> u32 {
    of_eight * GATEWAYS as u32 / 8
}
