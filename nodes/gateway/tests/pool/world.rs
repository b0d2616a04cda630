//! A pool for 9 of 13 key nodes, with the test as its callers, ledger, key nodes and clock.

use std::collections::HashMap;
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use bytes::Bytes;
use veilpay_gateway::pool::{
    Action, Batch, Call, Cursor, POLL_MS, ReadKey, Screening, SharesCall, Verdict, Verdicts,
};
use veilpay_gateway::{RequestPool, Settings};
use veilpay_protocol::gateway::{Problem, ProblemKind, Stage};
use veilpay_protocol::permit::{Permit, SignedPermit};
use veilpay_protocol::shares::{Accusation, Refused, ShareAsk, Shares, Warrant};
use veilpay_protocol::{
    Block, BlockId, ChainUpdate, Class, Committee, Event, GatewayInfo, Grantor, Handle, Identity,
    KeyNodeInfo, Network, OperatorInfo, PermanentGrant, Program, Request, RequestId, Requested, Signature,
    SignedRequest, Via,
};
use veilpay_reads::Question;

use crate::operators::{Conduct, Operators, identity};

pub const FIRM: Grantor = Grantor { account: Address::repeat_byte(1), has_quota: true };
pub const OTHER_FIRM: Grantor = Grantor { account: Address::repeat_byte(2), has_quota: true };
pub const NO_QUOTA: Grantor = Grantor { account: Address::repeat_byte(3), has_quota: false };
/// The memory that a read of 32 handles is charged.
pub const WIDE_LIMBS: u64 = 32 + 32 * 8;
/// Enough for a read to get its values from prompt operators, even if they have no checkpoint.
pub const FINDING_MS: u64 = 120;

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

pub fn numbered(number: usize) -> Handle {
    let mut handle = handle(1);
    handle.0[..8].copy_from_slice(&number.to_be_bytes());
    handle
}

pub fn reader() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

/// A call for one read. Unless it is `via` the ledger, the request stands for a permit and a direct read.
#[derive(Clone, Debug)]
pub struct Asking {
    pub request: Request,
    pub hedge: u8,
    pub skip: Vec<u8>,
}

impl From<Request> for Asking {
    fn from(request: Request) -> Self {
        Self { request, hedge: 0, skip: Vec::new() }
    }
}

/// What a read's caller has been told.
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
    /// The address from which calls come, and the way that they take.
    pub caller: std::net::IpAddr,
    pub via: Via,
    pub now_ms: u64,
    /// What the pool has asked for, and the test has not answered yet.
    pub screenings: Vec<Screening>,
    pub batches: Vec<Batch>,
    pub calls: [Vec<SharesCall>; 13],
    pub operators: Operators,
    pub votes_every_ms: u64,
    /// Those that are not fail every call at once.
    pub is_up: [bool; 13],
    /// What key nodes say of themselves.
    pub busy_ms: u64,
    pub blocks_behind: [u64; 13],
    /// Every ask so far, in order, with its key node and class.
    pub asks: Vec<(usize, Class, ReadKey, Arc<ShareAsk>)>,
    pub accusations: [Vec<Accusation>; 13],
    pub heard: HashMap<ReadKey, Heard>,
    keys: HashMap<B256, ReadKey>,
    requests: u64,
    head: u64,
    finalized: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with(Settings::default())
    }

    /// Every peer is up, and handles 0 to 9 have a checkpoint.
    pub fn with(settings: Settings) -> Self {
        let key_node = KeyNodeInfo { address: Address::ZERO, sealing_key: B256::ZERO, url: String::new() };
        let operator = |at| OperatorInfo { address: identity(at).address(), url: String::new() };
        let network = Network {
            chain_id: 1,
            key_nodes: Committee::new(9, vec![key_node; 13]),
            operators: Committee::new(14, (0..20).map(operator).collect()),
            gateways: vec![GatewayInfo { address: Address::ZERO, url: String::new() }; 3],
            ..Network::default()
        };
        let (screenings, batches, calls, operators, asks, accusations, heard, keys) = Default::default();
        let mut world = Self {
            pool: RequestPool::new(&network, settings),
            network,
            caller: [127, 0, 0, 1].into(),
            via: Via::Any,
            now_ms: 0,
            screenings,
            batches,
            calls,
            operators,
            votes_every_ms: 1,
            is_up: [true; 13],
            busy_ms: 0,
            blocks_behind: [0; 13],
            asks,
            accusations,
            heard,
            keys,
            requests: 0,
            head: 0,
            finalized: 0,
        };
        (0..20).for_each(|operator| world.restart_operator(operator, Conduct::Honest));
        world.checkpoint(&Vec::from_iter((0..10).map(handle)));
        world.pool.poll(0);
        world.collect();
        world
    }

    /// Its calls go by the ledger.
    pub fn by_ledger() -> Self {
        Self { via: Via::Ledger, ..Self::new() }
    }

    /// No key node takes anything until the test [lets](Self::drain) them.
    pub fn busy(mut self) -> Self {
        self.set_up(0..13, false);
        self
    }

    /// It passes as much time as the gateway may need to notice.
    pub fn set_up(&mut self, key_nodes: impl IntoIterator<Item = usize>, is_up: bool) {
        for key_node in key_nodes {
            self.is_up[key_node] = is_up;
            for call in std::mem::take(&mut self.calls[key_node]) {
                self.pool.on_shares(call, None, self.now_ms);
            }
        }
        self.now_ms += if is_up { 200 } else { 1_000 };
        self.pass(2 * POLL_MS);
    }

    /// Nine key nodes come up, and answer until nothing is left. Gives the reads of this class in the order of their turns.
    pub fn drain(&mut self, class: Class) -> Vec<ReadKey> {
        let before = self.asks.len();
        self.pass(FINDING_MS);
        self.set_up(0..9, true);
        while self.answer(0..9) > 0 {}
        self.asks[before..].iter().filter(|it| (it.0, it.1) == (0, class)).map(|it| it.2).collect()
    }

    pub fn sign(
        &mut self,
        reader: &Identity,
        handles: &[Handle],
        change: impl Fn(Request) -> Request,
    ) -> Asking {
        self.requests += 1;
        let request =
            Request::new(reader.address(), handles.to_vec(), U256::from(self.requests).into(), 1000);
        change(Request { via: self.via, ..request }).into()
    }

    pub fn request_of(&mut self, reader: &Identity, handles: &[Handle]) -> Asking {
        self.sign(reader, handles, |request| request)
    }

    pub fn request(&mut self) -> Asking {
        self.request_of(&reader(), &[handle(1)])
    }

    /// As the shell does it, but that signatures are taken on trust.
    pub fn call(&mut self, Asking { request, hedge, skip }: &Asking) -> ReadKey {
        let (network, signature, zero) = (&self.network, Signature::default(), Default::default());
        let call = if request.via == Via::Ledger {
            Call::on_ledger(
                network,
                SignedRequest { request: request.clone(), signature: signature.into() },
                skip,
                *hedge,
            )
        } else {
            let (account, session_key, expires_at) = (request.reader, request.public_key, request.expiry + 1);
            let permit = Permit {
                account,
                session_key,
                app: Address::ZERO,
                expires_at,
                gateways: zero,
                ..Permit::default()
            };
            Call::direct(network, SignedPermit { permit, signature }, request.read(), skip, *hedge)
        };
        let call = call.unwrap();
        let key = call.key;
        self.keys.insert(request.public_key, key);
        self.heard.insert(key, Heard::default());
        self.pool.open(call, self.caller, self.now_ms);
        self.collect();
        key
    }

    /// A new read, screened. It takes the way that the verdict leaves it.
    pub fn open(&mut self, verdict: Verdict) -> (Asking, ReadKey) {
        let call = self.call_for(&verdict, &[handle(1)]);
        let id = self.call(&call);
        self.screen(verdict);
        (call, id)
    }

    /// The same for reads of 32 handles, each from an account of its own.
    pub fn flood(&mut self, count: usize, verdict: Verdict) -> Vec<ReadKey> {
        let open = |_| {
            let call = self.call_for(&verdict, &[handle(9); 32]);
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

    pub fn screen_by(&mut self, judge: impl Fn(&Question) -> Verdict) -> usize {
        let mut screened = 0;
        self.pass(POLL_MS);
        while let Some(mut screening) = self.screenings.pop() {
            let judged: Vec<_> = screening.questions().map(|it| (it.read.clone(), judge(&it))).collect();
            screened += judged.len();
            let earlier =
                Verdicts { block: self.finalized, verdicts: judged.iter().map(|it| it.1.clone()).collect() };
            self.pool.on_screened_earlier(&mut screening, earlier, self.now_ms);
            let again =
                |question: Question| judged.iter().find(|it| it.0 == question.read).unwrap().1.clone();
            let later = Verdicts { block: self.head, verdicts: screening.questions().map(again).collect() };
            self.pool.on_screened(screening, Some(later), self.now_ms);
            self.pass(POLL_MS);
        }
        screened
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(POLL_MS) {
            self.now_ms += POLL_MS;
            self.pool.poll(self.now_ms);
            self.collect();
            self.serve_operators();
            self.end_fetches();
            self.collect();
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
        self.finalized = number;
        self.pool.on_chain(&ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }), self.now_ms);
        self.collect();
    }

    pub fn finalize_all(&mut self) {
        self.finalize(self.head);
    }

    pub fn requested(&self, call: &Asking) -> Event {
        let Request { reader, public_key, handles, fold, .. } = call.request.clone();
        let (id, grantors) = (call.request.id(&self.network), vec![FIRM; handles.len()]);
        Event::Requested(Requested { id, reader, public_key, is_public: false, handles, grantors, fold })
    }

    /// Commits a payment as Payroll makes it, and gives its worker's read of the net pay.
    pub fn pay(&mut self, net: Handle) -> (Arc<Block>, Asking) {
        self.pay_to(&reader(), net)
    }

    pub fn pay_to(&mut self, worker: &Identity, net: Handle) -> (Arc<Block>, Asking) {
        let list = vec![handle(0), net];
        let grant = PermanentGrant { reader: worker.address(), grantor: FIRM, handles: list.clone() };
        let program = Program { awaited: vec![net], ..Program::default() };
        let block = self.commit(vec![Event::Program(program), Event::GrantedForever(grant)]);
        (block, self.sign(worker, &[net], |it| Request { grants: vec![list.clone()], via: Via::Any, ..it }))
    }

    /// Every key node that has been asked for a read, as often as it has.
    pub fn asked_for(&self, key: ReadKey) -> Vec<usize> {
        self.asks.iter().filter(|it| it.2 == key).map(|it| it.0).collect()
    }

    /// The first ask for a read.
    pub fn ask_of(&self, key: ReadKey) -> &ShareAsk {
        &self.asks.iter().find(|it| it.2 == key).expect("no key node has been asked").3
    }

    pub fn class_of(&self, key: ReadKey) -> Option<Class> {
        self.pool.progress(key)?.class
    }

    /// Has these key nodes answer all that they have been asked, and counts it.
    pub fn answer(&mut self, key_nodes: impl IntoIterator<Item = usize>) -> usize {
        self.conclude(key_nodes, &Ok(Bytes::from_static(&[0; 100])))
    }

    pub fn conclude(
        &mut self,
        key_nodes: impl IntoIterator<Item = usize>,
        outcome: &Result<Bytes, Refused>,
    ) -> usize {
        let mut concluded = 0;
        self.pass(POLL_MS);
        for key_node in key_nodes {
            for call in std::mem::take(&mut self.calls[key_node]) {
                concluded += call.call.asks.len();
                let answers = vec![outcome.clone(); call.call.asks.len()];
                self.reply(call, answers);
            }
        }
        self.pass(POLL_MS);
        concluded
    }

    /// Lets prompt operators and key nodes do all that they can.
    pub fn serve(&mut self) {
        self.pass(FINDING_MS);
        while self.answer(0..13) > 0 {}
    }

    pub fn is_served(&self, key: ReadKey) -> bool {
        self.heard[&key].stages.last() == Some(&Stage::Ready) && self.heard[&key].key_nodes.len() >= 9
    }

    pub fn refusal(&self, key: ReadKey) -> Option<ProblemKind> {
        Some(self.heard[&key].problem.as_ref()?.error)
    }

    pub fn limited(&self, keys: &[ReadKey]) -> usize {
        keys.iter().filter(|&&key| self.refusal(key) == Some(ProblemKind::RateLimited)).count()
    }

    /// What a caller that came now would be told.
    pub fn stage(&self, key: ReadKey) -> Stage {
        self.pool.progress(key).unwrap().stage
    }

    pub fn open_requests(&self) -> usize {
        self.pool.status(true, self.now_ms).open_requests
    }

    fn call_for(&mut self, verdict: &Verdict, handles: &[Handle]) -> Asking {
        let via = if verdict.is_allowed && !verdict.is_permanent { Via::Ledger } else { self.via };
        self.sign(&reader(), handles, |request| Request { via, ..request })
    }

    fn reply(&mut self, call: SharesCall, answers: Vec<Result<Bytes, Refused>>) {
        let finalized = self.finalized.saturating_sub(self.blocks_behind[call.key_node]);
        let shares = Shares { finalized, busy_ms: self.busy_ms, answers, ..Shares::default() };
        let is_up = self.is_up[call.key_node];
        self.pool.on_shares(call, is_up.then_some(shares), self.now_ms);
    }

    fn collect(&mut self) {
        for action in self.pool.take_actions() {
            match action {
                Action::Notify(key) => {
                    let (heard, progress) = (self.heard.get_mut(&key).unwrap(), self.pool.progress(key));
                    let Some(update) = progress.and_then(|it| it.next_update(0, &mut heard.cursor)) else {
                        continue;
                    };
                    heard
                        .key_nodes
                        .extend(update.answers.iter().flat_map(|it| &it.shares).map(|it| it.key_node));
                    heard.stages.push(update.stage);
                }
                Action::Refuse(key, problem) => self.heard.get_mut(&key).unwrap().problem = Some(problem),
                Action::Screen(screening) => self.screenings.push(screening),
                Action::Fetch(fetch) => self.take_fetch(fetch),
                Action::Submit(batch) => self.batches.push(batch),
                Action::Ask(call) => self.take_call(call),
            }
        }
    }

    fn take_call(&mut self, call: SharesCall) {
        assert!(call.call.fits() && call.call.block <= self.finalized);
        for ask in &call.call.asks {
            let key = match &ask.warrant {
                Warrant::Permit { permit, .. } => self.keys[&permit.permit.session_key],
                Warrant::Ledger(request) => request.id(&self.network),
            };
            self.asks.push((call.key_node, call.call.class, key, ask.clone()));
        }
        if call.lane.is_some() && self.is_up[call.key_node] {
            return self.calls[call.key_node].push(call);
        }
        if self.is_up[call.key_node] {
            self.accusations[call.key_node].extend(call.call.accusations.iter().cloned());
        }
        self.reply(call, Vec::new());
    }
}
