//! One key node, a chain, and twenty operators that each behave as a test tells them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Ciphertext, SealingKey};
use veilpay_keynode::{Action, Asker, Bounds, CheckedRequest, CheckedVotes, Evidence, Job, KeyNode, Sealer};
use veilpay_protocol::checkpoint::{BatchId, InclusionProof, Tree};
use veilpay_protocol::wire::{Answer, ShareState};
use veilpay_protocol::{
    Address, B256, Block, ChainUpdate, Contracts, Digest, Event, Grantor, Handle, Identity, KeyNodeInfo,
    Network, OperatorInfo, PermanentGrant, Program, Request, Requested, Signature, SignedRequest,
    SignedVotes, Vote,
};

pub const READER_SECRET: [u8; 32] = [9; 32];
pub const GATEWAY: Asker = Asker::Gateway(0);
pub const FIRM: Grantor = grantor(1, true);
const TICK_MS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    Silent,
    /// Wrong digests, with bytes and proofs to match.
    Lying,
    /// Right digests, wrong bytes.
    Corrupting,
    /// Right digests, and no reply to a call for bytes.
    Hoarding,
}

pub struct World {
    pub network: Arc<Network>,
    pub node: KeyNode,
    pub sealer: Sealer,
    pub dealer: Dealer,
    pub conduct: [Conduct; 20],
    /// What the operators have finished.
    pub computed: BTreeSet<Handle>,
    /// Every action so far.
    pub log: Vec<Action>,
    pub now_ms: u64,
    /// By number. Block 0 is empty.
    pub chain: Vec<Arc<Block>>,
    pub asker: Asker,
    /// If set, workers seal only this many answers in a tick, in the order given, and leave out the shares.
    pub answers_per_tick: Option<usize>,
    jobs: VecDeque<Job>,
    manifest: Vec<Vote>,
    roots: BTreeMap<BatchId, B256>,
}

fn word(number: u64) -> B256 {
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

fn identity(number: usize) -> Identity {
    Identity::from_secret(&[number as u8 + 1; 32]).unwrap()
}

fn network() -> Network {
    let operator = |i| OperatorInfo { address: identity(i).address(), url: String::new() };
    let key_node =
        |i| KeyNodeInfo { address: identity(i).address(), sealing_key: B256::ZERO, url: String::new() };
    Network {
        chain_id: 1,
        ledger: String::new(),
        deployed_at: 0,
        registrar: None,
        registrar_url: None,
        operator_quorum: 14,
        key_threshold: 9,
        contracts: Contracts::default(),
        operators: (0..20).map(operator).collect(),
        key_nodes: (20..33).map(key_node).collect(),
        gateways: Vec::new(),
    }
}

impl World {
    pub fn new() -> Self {
        Self::bounded(Bounds::default())
    }

    pub fn bounded(bounds: Bounds) -> Self {
        let (network, dealer) = (Arc::new(network()), Dealer::new(9, 13, 1));
        let sealer = Sealer::new(
            network.clone(),
            identity(20).into(),
            dealer.public_keys(),
            dealer.key_share(0),
            bounds,
        );
        let genesis =
            Block { number: 0, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events: Vec::new() };
        Self {
            node: KeyNode::new(&network, 0, bounds, genesis.id(), 0),
            sealer: sealer.unwrap(),
            conduct: [Conduct::Honest; 20],
            computed: BTreeSet::new(),
            log: Vec::new(),
            now_ms: 0,
            chain: vec![Arc::new(genesis)],
            asker: GATEWAY,
            answers_per_tick: None,
            jobs: VecDeque::new(),
            manifest: Vec::new(),
            roots: BTreeMap::new(),
            network,
            dealer,
        }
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
        self.node.on_chain(&ChainUpdate::Commit(block), self.now_ms);
    }

    pub fn revert(&mut self) {
        self.node.on_chain(&ChainUpdate::Revert(self.chain.pop().unwrap()), self.now_ms);
    }

    pub fn finalize(&mut self, number: u64) {
        self.node.on_chain(&ChainUpdate::Finalize(self.chain[number as usize].id()), self.now_ms);
    }

    pub fn commit_final(&mut self, requests: impl IntoIterator<Item = Requested>) {
        self.commit(requests);
        self.finalize(self.chain.len() as u64 - 1);
    }

    /// A new process with no memory, which starts at the ledger's finalized block.
    pub fn restart(&mut self) {
        let finalized = &self.chain[self.node.finalized() as usize];
        self.node = KeyNode::new(&self.network, 0, Bounds::default(), finalized.id(), finalized.timestamp);
    }

    /// The operators finish these handles, but their feeds do not say so.
    pub fn compute_quietly(&mut self, handles: impl IntoIterator<Item = u64>) -> Vec<Handle> {
        let handles: Vec<Handle> = handles.into_iter().map(handle).collect();
        self.computed.extend(&handles);
        handles
    }

    pub fn compute(&mut self, handles: impl IntoIterator<Item = u64>) {
        let handles = self.compute_quietly(handles);
        (0..20).for_each(|operator| self.feed(operator, &handles));
    }

    pub fn feed(&mut self, operator: usize, handles: &[Handle]) {
        if let Some(votes) = self.votes(operator, handles) {
            self.node.on_votes(&votes, self.now_ms);
        }
    }

    /// Records a checkpoint of all that is computed.
    pub fn checkpoint(&mut self) {
        self.manifest = self
            .computed
            .iter()
            .map(|&handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) })
            .collect();
        self.roots.insert(BatchId(0), Tree::new(&self.manifest).root());
    }

    pub fn run_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            for action in self.node.poll(self.now_ms) {
                self.log.push(action.clone());
                self.perform(action);
            }
            for job in self.jobs.drain(..self.jobs.len().min(self.answers_per_tick.unwrap_or(usize::MAX))) {
                let ticket = job.ticket;
                let answer = match self.answers_per_tick {
                    None => self.sealer.answer(job, &mut rand::thread_rng()),
                    Some(_) => {
                        let (sealed, signature) = (Bytes::new(), Signature(Default::default()));
                        Answer { block: job.block, ciphertexts: job.ciphertexts, sealed, signature }
                    }
                };
                self.node.on_prepared(ticket, answer);
            }
        }
    }

    pub fn ask(&mut self, id: u64, block: u64) -> ShareState {
        self.node.ask(word(id), block, self.asker, self.now_ms)
    }

    /// A request of [`reader`] that shows `lists`. Each `nonce` gives another id.
    pub fn signed(&self, nonce: u64, asked: &[u64], lists: &[&[u64]]) -> SignedRequest {
        let public_key = SealingKey::from_bytes(&READER_SECRET).public_key().into();
        let request = Request::new(reader().address(), handles(asked), public_key, 1_000 + nonce);
        let grants = lists.iter().map(|list| handles(list)).collect();
        Request { grants, ..request }.sign(&self.network, &reader())
    }

    pub fn direct(&self, nonce: u64, asked: &[u64], lists: &[&[u64]]) -> CheckedRequest {
        CheckedRequest::check(&self.network, self.signed(nonce, asked, lists)).unwrap()
    }

    pub fn ask_direct(&mut self, request: &CheckedRequest) -> ShareState {
        self.node.ask_direct(request, self.asker, self.now_ms)
    }

    /// Asks at every tick, until the request is answered or time is up.
    pub fn read_within(&mut self, request: &CheckedRequest, duration_ms: u64) -> Option<Answer> {
        (0..=duration_ms / TICK_MS).find_map(|_| match self.ask_direct(request) {
            ShareState::Ready(answer) => Some(answer),
            _ => {
                self.run_ms(TICK_MS);
                None
            }
        })
    }

    /// What the contract would say: each handle's grantor, if permanent grants allow the request at `block`.
    pub fn access(&self, SignedRequest { request, .. }: &SignedRequest, block: u64) -> Option<Vec<Grantor>> {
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

    /// Whether the request is answered. An answer with any but the true ciphertexts fails the test.
    pub fn is_answered(&mut self, id: u64, block: u64) -> bool {
        let ShareState::Ready(answer) = self.ask(id, block) else { return false };
        let request =
            self.chain.iter().flat_map(|block| block.requests()).find(|request| request.id == word(id));
        assert_eq!(
            answer.ciphertexts,
            request.unwrap().handles.iter().copied().map(ciphertext).collect::<Vec<_>>()
        );
        true
    }

    /// Asks as a gateway would, again and again.
    pub fn is_answered_within(&mut self, id: u64, block: u64, duration_ms: u64) -> bool {
        (0..duration_ms / 50).any(|_| {
            self.run_ms(50);
            self.is_answered(id, block)
        })
    }

    pub fn evidence(&self) -> Vec<Evidence> {
        self.log
            .iter()
            .filter_map(|action| if let Action::Keep(kept) = action { Some(kept.clone()) } else { None })
            .collect()
    }

    pub fn sign(&self, operator: usize, votes: Vec<Vote>) -> SignedVotes {
        SignedVotes::sign(&self.network, &identity(operator), votes)
    }

    fn votes(&self, operator: usize, handles: &[Handle]) -> Option<CheckedVotes> {
        let bytes = |handle| match self.conduct[operator] {
            Conduct::Lying => forged(),
            _ => ciphertext(handle),
        };
        let votes =
            handles.iter().map(|&handle| Vote { handle, digest: Digest::of(&bytes(handle)) }).collect();
        CheckedVotes::check(&self.network, operator, self.sign(operator, votes))
            .filter(|_| self.conduct[operator] != Conduct::Silent)
    }

    fn proof(&self, operator: usize, handle: Handle) -> Option<(Handle, InclusionProof)> {
        let at = self.manifest.iter().position(|vote| vote.handle == handle)?;
        let digest = if self.conduct[operator] == Conduct::Lying {
            Digest::of(&forged())
        } else {
            self.manifest[at].digest
        };
        Some((handle, InclusionProof { batch: BatchId(0), digest, path: Tree::new(&self.manifest).path(at) }))
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::AskVotes { operator, mut handles } => {
                handles.retain(|handle| self.computed.contains(handle));
                if let Some(votes) = self.votes(operator, &handles) {
                    self.node.on_pulled_votes(&votes, self.now_ms);
                }
            }
            Action::AskProofs { operator, handles } if self.conduct[operator] != Conduct::Silent => {
                let proofs: Vec<_> =
                    handles.into_iter().filter_map(|handle| self.proof(operator, handle)).collect();
                self.node.on_proofs(operator, &proofs, &self.roots, self.now_ms);
            }
            Action::Fetch(fetch) => {
                let reply = match self.conduct[fetch.operator] {
                    Conduct::Honest => fetch.handles.iter().map(|&handle| Some(ciphertext(handle))).collect(),
                    Conduct::Lying | Conduct::Corrupting => vec![Some(forged()); fetch.handles.len()],
                    Conduct::Silent | Conduct::Hoarding => return,
                };
                self.node.on_ciphertexts(&fetch, reply, self.now_ms);
            }
            Action::Reload { block } => self.node.on_reloaded(&self.chain[block as usize]),
            Action::CheckAccess(check) => {
                let verdicts =
                    check.requests().map(|request| self.access(request, check.block.number)).collect();
                self.node.on_access(&check, verdicts, self.now_ms);
            }
            Action::Prepare(job) => self.jobs.push_back(job),
            Action::AskProofs { .. } | Action::Demand(_) | Action::Wake(_) | Action::Keep(_) => {}
        }
    }
}

fn forged() -> Bytes {
    Ciphertext::zero(3).to_bytes().into()
}
