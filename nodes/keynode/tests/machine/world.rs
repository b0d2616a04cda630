//! One key node with its workers, and a chain.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Ciphertext, SealingKey};
use veilpay_keynode::{AccessCheck, Action, Bounds, Caller, Evidence, Job, KeyNode, Sealer, WantChecker};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{
    Address, B256, BatchId, Block, ChainUpdate, Class, Event, Grantor, Handle, Identity, KeyNodeInfo,
    Network, OperatorInfo, PerClass, PermanentGrant, Program, Request, Requested, Signature, SignedRequest,
};

use crate::committee::Committee;
use crate::gateways::Stream;

pub const READER_SECRET: [u8; 32] = [9; 32];
pub const GATEWAY: Caller = Caller::Gateway(0);
pub const BAD_GATEWAY: Caller = Caller::Gateway(1);
pub const FIRM: Grantor = grantor(1, true);
pub const TICK_MS: u64 = 10;

pub struct World {
    pub network: Arc<Network>,
    pub node: KeyNode,
    pub sealer: Sealer,
    pub dealer: Dealer,
    pub operators: Committee,
    pub streams: BTreeMap<(Caller, Class), Stream>,
    /// Streams on which the test no longer speaks. They go on sending their backlogs.
    pub earlier_streams: Vec<Stream>,
    /// The stream on which the test speaks. At first it is the honest gateway's covered one.
    pub speaker: (Caller, Class),
    pub checker: WantChecker,
    /// Every action so far.
    pub log: Vec<Action>,
    pub now_ms: u64,
    /// By number. Block 0 is empty.
    pub chain: Vec<Arc<Block>>,
    /// If set, workers seal only this many answers in a tick, and leave out the shares. Classes take turns.
    pub answers_per_tick: Option<usize>,
    /// The size of an old block's receipts. Without one, the ledger never finishes sending them.
    pub block_bytes: Option<usize>,
    /// It fails so many reads of old blocks first.
    pub failing_loads: usize,
    /// What the ledger's state says when it is asked for roots.
    pub recorded: BTreeMap<BatchId, B256>,
    /// How long the ledger takes over an access check.
    pub check_ms: u64,
    /// The block that answers access checks, if the ledger no longer keeps the state of the one that they name.
    pub checked_at: Option<u64>,
    checks: VecDeque<(u64, AccessCheck)>,
    jobs: PerClass<VecDeque<Job>>,
}

pub fn word(number: u64) -> B256 {
    B256::right_padding_from(&number.to_le_bytes())
}

/// Handle `n` holds the constant `n`, and counts as eight limbs.
pub fn handle(n: u64) -> Handle {
    let mut word = word(n);
    word[25] = 8;
    Handle(word)
}

pub fn handles(numbers: &[u64]) -> Vec<Handle> {
    numbers.iter().copied().map(handle).collect()
}

pub const fn grantor(number: u8, has_quota: bool) -> Grantor {
    Grantor { account: Address::repeat_byte(number), has_quota }
}

pub fn reader() -> Identity {
    identity(40)
}

/// A permanent grant to [`reader`].
pub fn grant(grantor: Grantor, list: &[u64]) -> Event {
    Event::GrantedForever(PermanentGrant { reader: reader().address(), grantor, handles: handles(list) })
}

/// A covered program says that people wait for these handles.
pub fn mark(marked: &[u64]) -> Event {
    Event::Program(Program { awaited: handles(marked), ..Program::default() })
}

pub fn ciphertext(handle: Handle) -> Bytes {
    Ciphertext::constant(u64::from_le_bytes(handle.0[..8].try_into().unwrap())).to_bytes().into()
}

pub fn request(id: u64, handles: &[u64]) -> Requested {
    Requested {
        id: word(id),
        grantors: vec![FIRM; handles.len()],
        reader: Address::ZERO,
        public_key: SealingKey::from_bytes(&READER_SECRET).public_key().into(),
        is_public: false,
        fold: veilpay_protocol::Fold::High,
        handles: handles.iter().copied().map(handle).collect(),
    }
}

pub fn by(grantor: Grantor, id: u64, asked: &[u64]) -> Requested {
    Requested { grantors: vec![grantor; asked.len()], ..request(id, asked) }
}

pub fn identity(number: usize) -> Identity {
    Identity::from_secret(&[number as u8 + 1; 32]).unwrap()
}

fn network() -> Network {
    let operator = |i| OperatorInfo { address: identity(i).address(), url: String::new() };
    let key_node =
        |i| KeyNodeInfo { address: identity(i).address(), sealing_key: B256::ZERO, url: String::new() };
    Network {
        chain_id: 1,
        operators: veilpay_protocol::Committee::new(14, (0..20).map(operator).collect()),
        key_nodes: veilpay_protocol::Committee::new(9, (20..33).map(key_node).collect()),
        ..Network::default()
    }
}

impl World {
    pub fn new() -> Self {
        Self::bounded(Bounds::default())
    }

    pub fn bounded(bounds: Bounds) -> Self {
        let (network, dealer) = (Arc::new(network()), Dealer::new(9, 13, 1));
        let sealer =
            Sealer::new(network.clone(), identity(20).into(), dealer.public_keys(), dealer.key_share(0));
        let genesis =
            Block { number: 0, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events: Vec::new() };
        let mut world = Self {
            node: KeyNode::new(&network, 0, bounds, genesis.id(), 0),
            sealer: sealer.unwrap(),
            operators: Committee::default(),
            streams: BTreeMap::new(),
            earlier_streams: Vec::new(),
            speaker: (GATEWAY, Class::Covered),
            checker: WantChecker::new(network.clone()),
            log: Vec::new(),
            now_ms: 0,
            chain: vec![Arc::new(genesis)],
            answers_per_tick: None,
            block_bytes: Some(0),
            failing_loads: 0,
            recorded: BTreeMap::new(),
            check_ms: 0,
            checked_at: None,
            checks: VecDeque::new(),
            jobs: PerClass::default(),
            network,
            dealer,
        };
        world.connect();
        world
    }

    /// A node that seals 1,000 answers a second, whose operators have handles 10 to 19.
    pub fn slow(bounds: Bounds) -> Self {
        let mut world = Self::bounded(bounds);
        world.answers_per_tick = Some(10);
        world.compute(10..20);
        world
    }

    pub fn commit(&mut self, requests: impl IntoIterator<Item = Requested>) {
        self.commit_events(requests.into_iter().map(Event::Requested));
    }

    /// A block's timestamp is its number.
    pub fn commit_events(&mut self, events: impl IntoIterator<Item = Event>) {
        let (number, events) = (self.chain.len() as u64, events.into_iter().collect());
        let block = Arc::new(Block {
            number,
            hash: word(number),
            parent: word(number - 1),
            timestamp: number,
            events,
        });
        self.chain.push(block.clone());
        self.node.on_chain(&ChainUpdate::Commit(block));
    }

    pub fn revert(&mut self) {
        self.node.on_chain(&ChainUpdate::Revert(self.chain.pop().unwrap()));
    }

    pub fn finalize(&mut self, number: u64) {
        self.node.on_chain(&ChainUpdate::Finalize(self.chain[number as usize].id()));
    }

    pub fn commit_final(&mut self, requests: impl IntoIterator<Item = Requested>) {
        self.commit(requests);
        self.finalize(self.chain.len() as u64 - 1);
    }

    /// A new process with no memory, which starts at the ledger's finalized block.
    pub fn restart(&mut self) {
        let finalized = &self.chain[self.node.finalized() as usize];
        self.node = KeyNode::new(&self.network, 0, Bounds::default(), finalized.id(), finalized.timestamp);
        (self.streams, self.earlier_streams, self.jobs, self.operators.owing) = Default::default();
        self.checks.clear();
        self.connect();
    }

    pub fn run_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            for action in self.node.poll(self.now_ms) {
                self.log.push(action.clone());
                self.perform(action);
            }
            while let Some((_, check)) = self.checks.pop_front_if(|(due_ms, _)| *due_ms <= self.now_ms) {
                let block = self.checked_at.unwrap_or(check.block.number);
                let verdicts = check.requests().map(|it| self.access(it, block)).collect();
                self.node.on_access_at(block, &check, Some(verdicts));
            }
            self.serve_streams();
            self.work();
            self.exchange();
        }
    }

    /// Runs until there is something to seal, and leaves that to the test.
    pub fn next_job(&mut self) -> Job {
        let before = self.answers_per_tick.replace(0);
        self.run_ms(200);
        self.answers_per_tick = before;
        self.jobs.iter_mut().find_map(VecDeque::pop_front).expect("nothing to seal")
    }

    pub fn seal(&mut self, job: Job) {
        let ticket = job.ticket;
        let answer = match self.answers_per_tick {
            None => self.sealer.answer_all(vec![job], &mut rand::thread_rng()).remove(0),
            Some(_) => {
                let (sealed, signature) = (Bytes::new(), Signature(Default::default()));
                Answer {
                    omitted: Vec::new(),
                    path: Default::default(),
                    epoch: 0,
                    block: job.block,
                    ciphertexts: job.ciphertexts,
                    sealed,
                    signature,
                }
            }
        };
        self.node.on_sealed(ticket, answer);
    }

    /// A request of [`reader`] that shows `lists`. Each `nonce` gives another id.
    pub fn direct(&self, nonce: u64, asked: &[u64], lists: &[&[u64]]) -> SignedRequest {
        let public_key = SealingKey::from_bytes(&READER_SECRET).public_key().into();
        let request = Request::new(reader().address(), handles(asked), public_key, 1_000 + nonce);
        let grants = lists.iter().map(|list| handles(list)).collect();
        Request { grants, ..request }.sign(&self.network, &reader())
    }

    /// What the contract would say: each handle's grantor, if permanent grants allow the request at `block`.
    pub fn access(&self, SignedRequest { request, .. }: &SignedRequest, block: u64) -> Option<Vec<Grantor>> {
        // No handle is public here.
        if request.reader == veilpay_protocol::ANYONE {
            return None;
        }
        let grantor = |handle: &Handle| {
            let mut granted = self.chain[..=block as usize].iter().flat_map(|block| block.permanent_grants());
            let is_shown = |list: &Vec<Handle>| {
                list.len() == 1 || *list == request.handles || request.grants.contains(list)
            };
            granted.find(|grant| {
                grant.reader == request.reader && grant.handles.contains(handle) && is_shown(&grant.handles)
            })
        };
        request.handles.iter().map(|handle| Some(grantor(handle)?.grantor)).collect()
    }

    /// Sums a measure over every action so far.
    pub fn total(&self, measure: impl Fn(&Action) -> usize) -> usize {
        self.log.iter().map(measure).sum()
    }

    /// All that the workers were given, in order.
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.log.iter().filter_map(|action| if let Action::Seal(job) = action { Some(job) } else { None })
    }

    pub fn handles_sealed_for(&self, grantor: Grantor) -> usize {
        self.jobs()
            .filter(|job| job.request.grantors[0] == grantor)
            .map(|job| job.request.handles.len())
            .sum()
    }

    pub fn evidence(&self) -> Vec<Evidence> {
        self.log
            .iter()
            .filter_map(|action| if let Action::Keep(kept) = action { Some(kept.clone()) } else { None })
            .collect()
    }

    fn connect(&mut self) {
        (0..20).for_each(|operator| self.restart_operator(operator, self.operators.conduct[operator]));
        self.on(self.speaker.0, self.speaker.1);
    }

    fn work(&mut self) {
        let (mut room, mut turns) =
            (self.answers_per_tick.unwrap_or(usize::MAX), Class::ALL.into_iter().cycle());
        while room > 0 && self.jobs.iter().any(|jobs| !jobs.is_empty()) {
            if let Some(job) = self.jobs[turns.next().unwrap()].pop_front() {
                self.seal(job);
                room -= 1;
            }
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::AskProofs { operator, class, handles } => self.prove(operator, class, handles),
            Action::AskRoots(query) => self.node.on_roots(&query, &self.recorded),
            Action::Load(load) if self.failing_loads > 0 => {
                self.failing_loads -= 1;
                self.node.on_loaded(load, None);
            }
            Action::Load(load) => {
                if let Some(size_bytes) = self.block_bytes {
                    self.node.on_loaded(load, Some((&self.chain[load.block as usize], size_bytes)));
                }
            }
            Action::CheckAccess(check) => self.checks.push_back((self.now_ms + self.check_ms, check)),
            Action::Seal(job) => self.jobs[job.ticket.class].push_back(job),
            Action::Keep(_) => {}
        }
    }
}
