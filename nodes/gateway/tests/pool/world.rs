//! A pool for 9 of 13 key nodes, with the test as its callers, ledger, key nodes and clock.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use veilpay_gateway::pool::{
    Action, Batch, Call, Cursor, Fetch, Lane, POLL_MS, Screening, Verdict, Verdicts,
};
use veilpay_gateway::{RequestPool, Settings};
use veilpay_protocol::gateway::{DecryptCall, Problem, ProblemKind, Stage};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Refused, Shares, Want};
use veilpay_protocol::wire::{self, Answer};
use veilpay_protocol::{
    Block, BlockId, ChainUpdate, Class, Committee, Event, GatewayInfo, Grantor, Handle, Identity,
    KeyNodeInfo, Network, PermanentGrant, Program, Request, RequestId, Requested, Signature, SignedRequest,
};

pub const FIRM: Grantor = Grantor { account: Address::repeat_byte(1), has_quota: true };
pub const OTHER_FIRM: Grantor = Grantor { account: Address::repeat_byte(2), has_quota: true };
pub const NO_QUOTA: Grantor = Grantor { account: Address::repeat_byte(3), has_quota: false };
/// The memory that a request for 32 handles is charged.
pub const WIDE_LIMBS: u64 = 32 + 32 * 8;

pub fn permanent(grantor: Grantor) -> Verdict {
    Verdict { is_permanent: true, ..revocable(grantor) }
}

pub fn revocable(grantor: Grantor) -> Verdict {
    Verdict { is_allowed: true, grantors: vec![grantor; 32], ..Verdict::default() }
}

pub fn stranger() -> Verdict {
    Verdict::default()
}

/// Of eight limbs.
pub fn handle(byte: u8) -> Handle {
    let mut word = B256::repeat_byte(byte);
    word[25] = 8;
    Handle(word)
}

pub fn answer_of(handles: usize, sealed_bytes: usize) -> Answer {
    let (ciphertexts, sealed) = (vec![vec![0; 64].into(); handles], vec![0; sealed_bytes].into());
    Answer {
        omitted: Vec::new(),
        path: Default::default(),
        epoch: 0,
        block: 0,
        ciphertexts,
        sealed,
        signature: Signature(Default::default()),
    }
}

pub fn reader() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

/// A want that a key node holds.
pub struct Held {
    pub id: RequestId,
    pub lane: Lane,
    pub want: Want,
}

/// What a request's caller has been told.
#[derive(Default)]
pub struct Heard {
    pub key_nodes: Vec<u8>,
    pub stages: Vec<Stage>,
    pub problem: Option<Problem>,
    cursor: Cursor,
}

pub struct World {
    pub pool: RequestPool,
    pub network: Network,
    /// The address from which calls come.
    pub caller: std::net::IpAddr,
    pub now_ms: u64,
    /// What the pool has asked for, and the test has not answered yet.
    pub screenings: Vec<Screening>,
    pub batches: Vec<Batch>,
    pub fetches: Vec<Fetch>,
    pub held: [Vec<Held>; 13],
    /// All wants and cancellations so far.
    pub told: usize,
    pub heard: HashMap<RequestId, Heard>,
    requests: u64,
    head: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with(Settings::default())
    }

    /// Every stream is open, and has endless credit.
    pub fn with(settings: Settings) -> Self {
        Self::with_operators(settings, 0)
    }

    /// With none, no value is fetched.
    pub fn with_operators(settings: Settings, operators: usize) -> Self {
        let key_node = KeyNodeInfo { address: Address::ZERO, sealing_key: B256::ZERO, url: String::new() };
        let network = Network {
            chain_id: 1,
            key_nodes: Committee::new(9, vec![key_node; 13]),
            operators: Committee::new(
                operators,
                vec![
                    veilpay_protocol::OperatorInfo { address: Address::ZERO, url: String::new() };
                    operators
                ],
            ),
            gateways: vec![GatewayInfo { address: Address::ZERO, url: String::new() }; 3],
            ..Network::default()
        };
        let (screenings, batches, held, heard) = Default::default();
        let pool = RequestPool::new(&network, settings);
        let mut world = Self {
            caller: [127, 0, 0, 1].into(),
            pool,
            network,
            now_ms: 0,
            screenings,
            batches,
            fetches: Vec::new(),
            held,
            told: 0,
            heard,
            requests: 0,
            head: 0,
        };
        (0..13).for_each(|key_node| world.connect(key_node, u64::MAX));
        world
    }

    /// Key nodes give no credit until the test does.
    pub fn busy() -> Self {
        let mut world = Self::new();
        (0..13).for_each(|key_node| world.connect(key_node, 0));
        world
    }

    pub fn disconnect(&mut self, key_node: usize) {
        self.held[key_node].clear();
        Lane::ALL.into_iter().for_each(|lane| self.pool.on_stream(key_node, lane, false));
    }

    pub fn connect(&mut self, key_node: usize, credit: u64) {
        self.disconnect(key_node);
        for lane in Lane::ALL {
            self.pool.on_stream(key_node, lane, true);
            self.give_credit(key_node, lane, credit);
        }
    }

    pub fn give_credit(&mut self, key_node: usize, lane: Lane, credit: u64) {
        self.pool.on_push(key_node, lane, Shares { credit, ..Shares::default() }, self.now_ms);
    }

    pub fn sign(
        &mut self,
        reader: &Identity,
        handles: &[Handle],
        change: impl Fn(Request) -> Request,
    ) -> DecryptCall {
        self.requests += 1;
        let request =
            Request::new(reader.address(), handles.to_vec(), U256::from(self.requests).into(), 1000);
        change(request).sign(&self.network, reader).into()
    }

    pub fn request_of(&mut self, reader: &Identity, handles: &[Handle]) -> DecryptCall {
        self.sign(reader, handles, |request| request)
    }

    pub fn request(&mut self) -> DecryptCall {
        self.request_of(&reader(), &[handle(1)])
    }

    /// As the shell does it, but that a right signature is taken on trust.
    pub fn call(&mut self, call: &DecryptCall) -> RequestId {
        let call = Call::new(&self.network, call.clone()).unwrap();
        let (id, problem) = (call.id, self.pool.precheck(&call, self.now_ms).err());
        if problem.is_none() {
            self.pool.open(call, self.caller, self.now_ms);
        }
        self.heard.insert(id, Heard { problem, ..Heard::default() });
        self.collect();
        id
    }

    /// A new request, screened.
    pub fn open(&mut self, verdict: Verdict) -> (DecryptCall, RequestId) {
        let call = self.request();
        let id = self.call(&call);
        self.screen(verdict);
        (call, id)
    }

    /// Requests for 32 handles, each from an account of its own.
    pub fn flood(&mut self, count: usize, verdict: Verdict) -> Vec<RequestId> {
        let open = |_| {
            let call = self.request_of(&reader(), &[handle(9); 32]);
            let id = self.call(&call);
            if self.requests.is_multiple_of(10) {
                self.screen(verdict.clone());
            }
            id
        };
        let ids = (0..count).map(open).collect();
        self.screen(verdict);
        ids
    }

    /// Gives every waiting call one verdict, and counts them.
    pub fn screen(&mut self, verdict: Verdict) -> usize {
        self.screen_by(|_| verdict.clone())
    }

    pub fn screen_by(&mut self, judge: impl Fn(&SignedRequest) -> Verdict) -> usize {
        let mut screened = 0;
        self.pass(POLL_MS);
        while let Some(screening) = self.screenings.pop() {
            let verdicts: Vec<_> = screening.requests.iter().map(|(_, signed, _)| judge(signed)).collect();
            screened += verdicts.len();
            self.pool.on_screened(screening, Some(Verdicts { block: self.head, verdicts }), self.now_ms);
            self.pass(POLL_MS);
        }
        screened
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(POLL_MS) {
            self.now_ms += POLL_MS;
            self.pool.poll(self.now_ms);
            self.collect();
            for (lane, key_node) in Lane::ALL.into_iter().flat_map(|lane| (0..13).map(move |at| (lane, at))) {
                while let Some(message) = self.pool.next_message(key_node, lane) {
                    assert!(key_node > 0 || wire::encode(&message).len() <= MAX_MESSAGE_BYTES);
                    self.told += message.cancel.len() + message.add.len();
                    let cancelled: HashSet<_> = message.cancel.into_iter().collect();
                    self.held[key_node].retain(|held| held.lane != lane || !cancelled.contains(&held.id));
                    for want in message.add {
                        let id = match &want {
                            Want::Direct { signed, .. } => signed.request.id(&self.network),
                            Want::OnLedger { id, .. } => *id,
                            Want::Shared { handle, .. } => Request::public(vec![*handle]).id(&self.network),
                        };
                        self.held[key_node].push(Held { id, lane, want });
                    }
                }
            }
        }
    }

    /// The requests that were sent to the ledger since the last time, in order. Their batches stay on the way.
    pub fn submitted(&mut self) -> Vec<RequestId> {
        self.pass(20);
        let batches = std::mem::take(&mut self.batches);
        batches
            .iter()
            .flat_map(|batch| &batch.requests)
            .map(|signed| signed.request.id(&self.network))
            .collect()
    }

    pub fn commit(&mut self, events: Vec<Event>) -> Arc<Block> {
        self.head += 1;
        let (number, hash) = (self.head, B256::ZERO);
        let block = Arc::new(Block { number, hash, parent: hash, timestamp: number, events });
        self.pool.on_chain(&ChainUpdate::Commit(block.clone()), self.now_ms);
        self.collect();
        block
    }

    pub fn commit_empty(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| drop(self.commit(Vec::new())));
    }

    pub fn revert(&mut self, block: Arc<Block>) {
        self.head -= 1;
        self.pool.on_chain(&ChainUpdate::Revert(block), self.now_ms);
    }

    pub fn finalize(&mut self, number: u64) {
        self.pool.on_chain(&ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }), self.now_ms);
    }

    pub fn requested(&self, call: &DecryptCall) -> Event {
        let Request { reader, public_key, handles, fold, .. } = call.request.clone();
        let (id, grantors) = (call.request.id(&self.network), vec![FIRM; handles.len()]);
        Event::Requested(Requested { id, reader, public_key, is_public: false, handles, grantors, fold })
    }

    /// Commits a payment as Payroll makes it, and gives its worker's request for the net pay.
    pub fn pay(&mut self, net: Handle) -> (Arc<Block>, DecryptCall) {
        self.pay_to(&reader(), net)
    }

    pub fn pay_to(&mut self, worker: &Identity, net: Handle) -> (Arc<Block>, DecryptCall) {
        let list = vec![handle(0), net];
        let grant = PermanentGrant { reader: worker.address(), grantor: FIRM, handles: list.clone() };
        let program = Program { awaited: vec![net], ..Program::default() };
        let block = self.commit(vec![Event::Program(program), Event::GrantedForever(grant)]);
        (block, self.sign(worker, &[net], |request| Request { grants: vec![list.clone()], ..request }))
    }

    /// What a key node holds, in the order in which it came.
    pub fn asked_of(&self, key_node: usize) -> Vec<RequestId> {
        self.held[key_node].iter().map(|held| held.id).collect()
    }

    /// The stream on which the first key node holds a request.
    pub fn class_of(&self, id: RequestId) -> Option<Class> {
        self.held[0].iter().find(|held| held.id == id).map(|held| held.lane.class())
    }

    /// Has these key nodes answer all that they hold, as requests for one handle, and counts it.
    pub fn answer(&mut self, key_nodes: impl IntoIterator<Item = usize>) -> usize {
        self.conclude(key_nodes, &Ok(answer_of(1, 100)))
    }

    pub fn conclude(
        &mut self,
        key_nodes: impl IntoIterator<Item = usize>,
        outcome: &Result<Answer, Refused>,
    ) -> usize {
        let mut concluded = 0;
        self.pass(POLL_MS);
        for key_node in key_nodes {
            for Held { id, lane, .. } in std::mem::take(&mut self.held[key_node]) {
                let mut push = Shares::default();
                match outcome.clone() {
                    Ok(answer) => push.answers.push((id, answer)),
                    Err(refused) => push.refused.push((id, refused)),
                }
                self.pool.on_push(key_node, lane, push, self.now_ms);
                concluded += 1;
            }
        }
        self.pass(POLL_MS);
        concluded
    }

    pub fn is_served(&self, id: RequestId) -> bool {
        self.heard[&id].key_nodes.len() >= 9
    }

    pub fn refusal(&self, id: RequestId) -> Option<ProblemKind> {
        Some(self.heard[&id].problem.as_ref()?.error)
    }

    pub fn limited(&self, ids: &[RequestId]) -> usize {
        ids.iter().filter(|&&id| self.refusal(id) == Some(ProblemKind::RateLimited)).count()
    }

    /// What a caller that came now would be told.
    pub fn stage(&self, id: RequestId) -> Stage {
        self.pool.next_update(id, &mut Cursor::default()).unwrap().stage
    }

    pub fn open_requests(&self) -> usize {
        self.pool.status(true, self.now_ms).open_requests
    }

    fn collect(&mut self) {
        for action in self.pool.take_actions() {
            match action {
                Action::Notify(id) => {
                    let heard = self.heard.get_mut(&id).unwrap();
                    let Some(update) = self.pool.next_update(id, &mut heard.cursor) else { continue };
                    heard
                        .key_nodes
                        .extend(update.answers.iter().flat_map(|it| &it.shares).map(|it| it.key_node));
                    heard.stages.push(update.stage);
                }
                Action::Refuse(id, problem) => self.heard.get_mut(&id).unwrap().problem = Some(problem),
                Action::Screen(screening) => self.screenings.push(screening),
                Action::Fetch(fetch) => self.fetches.push(fetch),
                Action::Submit(batch) => self.batches.push(batch),
            }
        }
    }
}
