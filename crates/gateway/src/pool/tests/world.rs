//! A pool for 9 of 13 key nodes, with the test as its callers, ledger, key nodes and clock.

use alloy_primitives::{B256, U256};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{
    Block, BlockId, ChainUpdate, Contracts, Event, Handle, Identity, KeyNodeInfo, PermanentGrant, Program,
    Request, Requested, Signature,
};

use super::*;

pub const FIRM: Grantor = Grantor { account: Address::repeat_byte(1), has_quota: true };
pub const OTHER_FIRM: Grantor = Grantor { account: Address::repeat_byte(2), has_quota: true };
pub const NO_QUOTA: Grantor = Grantor { account: Address::repeat_byte(3), has_quota: false };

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

pub fn ready() -> ShareState {
    ready_for(1, 100)
}

pub fn ready_for(handles: usize, sealed_bytes: usize) -> ShareState {
    let (ciphertexts, sealed) = (vec![vec![0; 64].into(); handles], vec![0; sealed_bytes].into());
    ShareState::Ready(Answer { block: 0, ciphertexts, sealed, signature: Signature(Default::default()) })
}

pub fn reader() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

pub struct World {
    pub pool: RequestPool,
    pub now_ms: u64,
    /// What the pool has asked for, and the test has not answered yet.
    pub screenings: Vec<Screening>,
    pub batches: Vec<Batch>,
    pub asks: Vec<Ask>,
    pub is_reading_pending: bool,
    replies: HashMap<PollId, Result<DecryptReply, Problem>>,
    pub network: Network,
    requests: u64,
    head: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with(Settings::default())
    }

    pub fn with(settings: Settings) -> Self {
        let key_node = KeyNodeInfo { address: Address::ZERO, sealing_key: B256::ZERO, url: String::new() };
        let network = Network {
            chain_id: 1,
            ledger: String::new(),
            deployed_at: 0,
            registrar: None,
            registrar_url: None,
            operator_quorum: 0,
            key_threshold: 9,
            contracts: Contracts::default(),
            operators: Vec::new(),
            key_nodes: vec![key_node; 13],
            gateways: Vec::new(),
        };
        Self {
            pool: RequestPool::new(&network, settings),
            now_ms: 0,
            screenings: Vec::new(),
            batches: Vec::new(),
            asks: Vec::new(),
            is_reading_pending: false,
            replies: HashMap::new(),
            network,
            requests: 0,
            head: 0,
        }
    }

    pub fn request_of(&mut self, reader: &Identity, handles: &[Handle]) -> DecryptCall {
        self.request_with(reader, handles, Vec::new(), Via::Any)
    }

    pub fn request_with(
        &mut self,
        reader: &Identity,
        handles: &[Handle],
        grants: Vec<Vec<Handle>>,
        via: Via,
    ) -> DecryptCall {
        self.requests += 1;
        let public_key = U256::from(self.requests).into();
        let request =
            Request { grants, via, ..Request::new(reader.address(), handles.to_vec(), public_key, 1000) };
        DecryptCall { wait_ms: 20_000, ..request.sign(&self.network, reader).into() }
    }

    pub fn request(&mut self) -> DecryptCall {
        self.request_of(&reader(), &[handle(1)])
    }

    pub fn id(&self, call: &DecryptCall) -> RequestId {
        call.request.id(&self.network)
    }

    pub fn call(&mut self, call: &DecryptCall) -> PollId {
        let poll = self.pool.call(Call::check(&self.network, call.clone()).unwrap(), self.now_ms);
        self.collect();
        poll
    }

    /// A new request, screened.
    pub fn open(&mut self, verdict: Verdict) -> (DecryptCall, PollId) {
        let call = self.request();
        let poll = self.call(&call);
        self.screen(verdict);
        (call, poll)
    }

    /// Gives every waiting call one verdict, and counts them.
    pub fn screen(&mut self, verdict: Verdict) -> usize {
        self.screen_by(|_| verdict.clone())
    }

    pub fn screen_by(&mut self, judge: impl Fn(&SignedRequest) -> Verdict) -> usize {
        let mut screened = 0;
        self.pass(10);
        while let Some(screening) = self.screenings.pop() {
            let verdicts: Vec<_> = screening.requests.iter().map(|(_, signed)| judge(signed)).collect();
            screened += verdicts.len();
            self.pool.on_screened(screening, Some(Verdicts { block: self.head, verdicts }), self.now_ms);
            self.pass(10);
        }
        screened
    }

    pub fn pass(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(TICK_MS) {
            self.now_ms += TICK_MS;
            self.pool.tick(self.now_ms);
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

    pub fn show_pending(&mut self, pending: Option<&[RequestId]>) {
        self.pass(100);
        assert!(std::mem::take(&mut self.is_reading_pending));
        let pending =
            pending.map(|ids| PendingRequests { ids: ids.iter().copied().collect(), block: self.head });
        self.pool.on_pending(pending.as_ref());
    }

    pub fn commit(&mut self, events: Vec<Event>) -> Arc<Block> {
        self.head += 1;
        let (number, hash) = (self.head, B256::ZERO);
        let block = Arc::new(Block { number, hash, parent: hash, timestamp: number, events });
        self.pool.on_chain(&ChainUpdate::Commit(block.clone()), self.now_ms);
        self.collect();
        block
    }

    pub fn revert(&mut self, block: Arc<Block>) {
        self.head -= 1;
        self.pool.on_chain(&ChainUpdate::Revert(block), self.now_ms);
    }

    pub fn finalize(&mut self, number: u64) {
        self.pool.on_chain(&ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }), self.now_ms);
        self.collect();
    }

    pub fn requested(&self, call: &DecryptCall) -> Event {
        let Request { reader, public_key, handles, fold, .. } = call.request.clone();
        let grantors = vec![FIRM; handles.len()];
        Event::Requested(Requested {
            id: self.id(call),
            reader,
            public_key,
            is_public: false,
            handles,
            grantors,
            fold,
        })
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
        (block, self.request_with(worker, &[net], vec![list], Via::Any))
    }

    /// What a key node's open calls ask for, in order.
    pub fn asked_of(&self, key_node: u8) -> Vec<RequestId> {
        let asks = self.asks.iter().filter(|ask| ask.key_node == key_node);
        asks.flat_map(|ask| &ask.asked).map(|asked| asked.id).collect()
    }

    /// Has these key nodes say one thing to all that is due, and counts what they were asked.
    pub fn answer(&mut self, key_nodes: impl IntoIterator<Item = u8>, state: &ShareState) -> usize {
        self.answer_by(key_nodes, |ask| Some(vec![state.clone(); ask.asked.len()]))
    }

    pub fn answer_by(
        &mut self,
        key_nodes: impl IntoIterator<Item = u8>,
        reply: impl Fn(&Ask) -> Option<Vec<ShareState>>,
    ) -> usize {
        self.pass(50);
        let key_nodes: Nodes = key_nodes.into_iter().collect();
        let asks: Vec<_> = self.asks.extract_if(.., |ask| key_nodes.contains(ask.key_node)).collect();
        let asked = asks.iter().map(|ask| ask.asked.len()).sum();
        for ask in asks {
            let states = reply(&ask);
            self.pool.on_shares(ask, states, self.now_ms);
        }
        self.collect();
        asked
    }

    /// The key nodes whose answers a poll has ended with, in order.
    pub fn served(&mut self, poll: PollId) -> Option<Vec<u8>> {
        self.collect();
        let answers = &self.replies.get(&poll)?.as_ref().unwrap().answers;
        Some(answers.iter().flat_map(|group| &group.shares).map(|shares| shares.key_node).collect())
    }

    pub fn refusal(&mut self, poll: PollId) -> Option<ProblemKind> {
        self.collect();
        Some(self.replies.get(&poll)?.as_ref().err()?.error)
    }

    /// What a caller that does not wait is told.
    pub fn stage(&mut self, call: &DecryptCall) -> Stage {
        let poll = self.call(&DecryptCall { wait_ms: 0, ..call.clone() });
        self.replies[&poll].as_ref().unwrap().stage
    }

    fn collect(&mut self) {
        for action in self.pool.take_actions() {
            match action {
                Action::Reply(poll, reply) => assert!(self.replies.insert(poll, reply).is_none()),
                Action::Screen(screening) => self.screenings.push(screening),
                Action::ReadPending => self.is_reading_pending = true,
                Action::Submit(batch) => self.batches.push(batch),
                Action::Ask(ask) => self.asks.push(ask),
            }
        }
    }
}
