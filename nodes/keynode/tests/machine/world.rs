//! One key node, and a chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Ciphertext, SessionKey};
use veilpay_keynode::{
    Bounds, CheckedBatch, CheckedVotes, Checker, Findings, Job, Judge, LookUp, Sealer, Tally,
};
use veilpay_protocol::permit::Permit;
use veilpay_protocol::shares::{Acceptance, Accusation, Refused, ShareAsk, Values, Warrant};
use veilpay_protocol::{
    ANYONE, Address, B256, BatchId, Block, ChainUpdate, Committee, Digest, Event, Grantor, Handle, Identity,
    KeyNodeInfo, Network, OperatorInfo, PermanentGrant, Read, Request, Requested, SignedVotes, Vote,
    VoteProof,
};
use veilpay_reads::Question;

pub const READER_SECRET: [u8; 32] = [9; 32];
pub const FIRM: Grantor = Grantor { account: Address::repeat_byte(1), has_quota: true };
/// The contract that gives every grant.
pub const APP: Address = Address::repeat_byte(2);
pub const EXPIRES_AT: u64 = 1_000;

pub struct World {
    pub network: Arc<Network>,
    pub checker: Checker,
    pub judge: Judge,
    pub tally: Tally,
    pub dealer: Dealer,
    /// Unix seconds.
    pub clock: u64,
    pub now_ms: u64,
    /// By number. Block 0 is empty.
    pub chain: Vec<Arc<Block>>,
    /// What the ledger's state says when it is asked for roots.
    pub recorded: BTreeMap<BatchId, B256>,
    pub is_ledger_down: bool,
    /// The reads and the roots that the ledger has been asked about.
    pub checks: usize,
    pub roots_asked: usize,
}

/// Handle `n` holds the constant `n`, and counts as eight limbs.
pub fn handle(n: u64) -> Handle {
    let mut word = B256::right_padding_from(&n.to_le_bytes());
    word[25] = 8;
    Handle(word)
}

pub fn handles(numbers: &[u64]) -> Vec<Handle> {
    numbers.iter().copied().map(handle).collect()
}

pub fn ciphertext(handle: Handle) -> Bytes {
    Ciphertext::constant(u64::from_le_bytes(handle.0[..8].try_into().unwrap())).to_bytes().into()
}

pub fn true_vote(handles: &[Handle]) -> Vote {
    Vote::on_list(handles, &Vec::from_iter(handles.iter().map(|&it| Digest::of(&ciphertext(it)))))
}

pub fn identity(number: usize) -> Identity {
    Identity::from_secret(&[number as u8 + 1; 32]).unwrap()
}

pub fn reader() -> Identity {
    identity(40)
}

/// A permanent grant to [`reader`].
pub fn grant(list: &[u64]) -> Event {
    Event::GrantedForever(PermanentGrant {
        reader: reader().address(),
        grantor: FIRM,
        handles: handles(list),
    })
}

pub fn permit() -> Permit {
    let session_key = SessionKey::from_bytes(&READER_SECRET).public_key().into();
    Permit { account: reader().address(), session_key, expires_at: EXPIRES_AT, ..Permit::default() }
}

/// Each `nonce` gives another id.
pub fn request(nonce: u64, asked: &[u64]) -> Request {
    Request::new(reader().address(), handles(asked), permit().session_key, nonce)
}

impl World {
    pub fn new() -> Self {
        Self::bounded(Bounds::default())
    }

    pub fn bounded(bounds: Bounds) -> Self {
        let operator = |i| OperatorInfo { address: identity(i).address(), url: String::new() };
        let key_node =
            |i| KeyNodeInfo { address: identity(i).address(), sealing_key: B256::ZERO, url: String::new() };
        let network = Network {
            chain_id: 1,
            operators: Committee::new(14, (0..20).map(operator).collect()),
            key_nodes: Committee::new(9, (20..33).map(key_node).collect()),
            ..Network::default()
        };
        let genesis =
            Block { number: 0, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events: Vec::new() };
        Self {
            checker: Checker::default(),
            judge: Judge::new(bounds, genesis.id(), 0),
            tally: Tally::new(&network, bounds),
            network: Arc::new(network),
            dealer: Dealer::new(9, 13, 1),
            clock: 0,
            now_ms: 0,
            chain: vec![Arc::new(genesis)],
            recorded: BTreeMap::new(),
            is_ledger_down: false,
            checks: 0,
            roots_asked: 0,
        }
    }

    pub fn sealer(&self) -> Sealer {
        let (keys, share) = (self.dealer.public_keys(), self.dealer.key_share(0));
        Sealer::new(self.network.clone(), identity(20).into(), keys, share).unwrap()
    }

    pub fn head(&self) -> u64 {
        self.chain.len() as u64 - 1
    }

    /// A block's timestamp is its number.
    pub fn commit(&mut self, events: impl IntoIterator<Item = Event>) {
        self.commit_at(self.head() + 1, events);
    }

    pub fn commit_at(&mut self, timestamp: u64, events: impl IntoIterator<Item = Event>) {
        let (number, hash, events) = (self.head() + 1, B256::ZERO, events.into_iter().collect());
        let block = Arc::new(Block { number, hash, parent: hash, timestamp, events });
        self.chain.push(block.clone());
        self.judge.on_chain(&ChainUpdate::Commit(block));
    }

    pub fn revert(&mut self) {
        self.judge.on_chain(&ChainUpdate::Revert(self.chain.pop().unwrap()));
    }

    pub fn finalize(&mut self, number: u64) {
        self.judge.on_chain(&ChainUpdate::Finalize(self.chain[number as usize].id()));
    }

    pub fn commit_final(&mut self, events: impl IntoIterator<Item = Event>) {
        self.commit(events);
        self.finalize(self.head());
    }

    /// A new process with no memory, which starts at the ledger's finalized block.
    pub fn restart(&mut self) {
        let finalized = self.chain[self.judge.finalized() as usize].clone();
        self.judge = Judge::new(Bounds::default(), finalized.id(), finalized.timestamp);
        (self.checker, self.tally) = (Checker::default(), Tally::new(&self.network, Bounds::default()));
        let unfinal = self.chain.iter().filter(|block| block.number > finalized.number);
        unfinal.for_each(|block| self.judge.on_chain(&ChainUpdate::Commit(block.clone())));
    }

    pub fn requested(&self, request: &Request, is_public: bool) -> Event {
        let Request { reader, public_key, handles, fold, .. } = request.clone();
        let (id, grantors) = (request.id(&self.network), vec![FIRM; handles.len()]);
        Event::Requested(Requested { id, reader, public_key, is_public, handles, grantors, fold })
    }

    pub fn sign(&self, operator: usize, votes: Vec<Vote>) -> SignedVotes {
        SignedVotes::sign(&self.network, &identity(operator), votes)
    }

    /// Returns what the operator has earned by it.
    pub fn list(&mut self, operator: usize, votes: Vec<Vote>) -> u32 {
        let votes = CheckedVotes::check(&self.network, operator, self.sign(operator, votes)).unwrap();
        self.tally.on_votes(&votes, self.now_ms)
    }

    pub fn proofs(&self, operators: impl IntoIterator<Item = usize>, vote: Vote) -> Vec<VoteProof> {
        let others = true_vote(&handles(&[99]));
        operators
            .into_iter()
            .map(|operator| self.sign(operator, vec![others, vote, others]).proof(1))
            .collect()
    }

    /// The true ones, with a quorum's votes.
    pub fn values(&self, handles: &[Handle]) -> Values {
        let evidence = Acceptance::Votes(self.proofs(0..14, true_vote(handles)));
        Values { ciphertexts: handles.iter().copied().map(ciphertext).collect(), evidence }
    }

    /// A read of [`reader`] that shows `lists`.
    pub fn direct(&self, asked: &[u64], lists: &[&[u64]]) -> ShareAsk {
        self.under(permit(), &reader(), asked, lists)
    }

    pub fn under(&self, permit: Permit, signer: &Identity, asked: &[u64], lists: &[&[u64]]) -> ShareAsk {
        let read =
            Read { grants: lists.iter().map(|list| handles(list)).collect(), ..Read::new(handles(asked)) };
        let values = self.values(&read.handles);
        ShareAsk { warrant: Warrant::Permit { permit: permit.sign(&self.network, signer), read }, values }
    }

    pub fn on_ledger(&self, request: &Request) -> ShareAsk {
        ShareAsk { warrant: Warrant::Ledger(request.clone()), values: self.values(&request.handles) }
    }

    /// As the shell does it.
    pub fn hear(&mut self, block: u64, asks: &[ShareAsk], accusations: &[Accusation]) -> CheckedBatch {
        let asks = Vec::from_iter(asks.iter().cloned().map(Arc::new));
        let mut batch = self.checker.check(&self.network, block, &asks, accusations);
        if let Some(look_up) =
            self.judge.examine(&mut batch, &self.tally, self.clock).filter(|_| !self.is_ledger_down)
        {
            let findings = self.findings(&look_up);
            self.judge.conclude(&mut batch, &look_up, findings, self.clock);
        }
        batch
    }

    pub fn ask(&mut self, ask: &ShareAsk) -> Result<Job, Refused> {
        self.hear(0, std::slice::from_ref(ask), &[]).verdicts().remove(0)
    }

    /// What the contract would say: each handle's grantor, if permanent grants allow the read at `block`.
    pub fn access(&self, Question { read, app, .. }: &Question, block: u64) -> Option<Vec<Grantor>> {
        let grantor = |handle: &B256| {
            let mut granted = self.chain[..=block as usize].iter().flat_map(|block| block.permanent_grants());
            let is_shown = |list: Vec<B256>| {
                list.contains(handle)
                    && (list.len() == 1 || list == read.handles || read.grants.contains(&list))
            };
            granted
                .find(|it| it.reader == read.reader && is_shown(it.handles.iter().map(|it| it.0).collect()))
        };
        (read.reader != ANYONE && app.is_none_or(|app| app == APP)).then_some(())?;
        read.handles.iter().map(|handle| Some(grantor(handle)?.grantor)).collect()
    }

    fn findings(&mut self, LookUp { block, reads, batches, named }: &LookUp) -> Findings {
        (self.checks, self.roots_asked) = (self.checks + reads.len(), self.roots_asked + batches.len());
        let requests = || self.chain[..=block.number as usize].iter().flat_map(|block| block.requests());
        let taken = |id| requests().find(|it| it.id == id).map(|it| it.is_public);
        Findings {
            block: block.number,
            named: named
                .iter()
                .filter_map(|&at| self.chain.get(at as usize))
                .map(|it| (it.id(), it.timestamp))
                .collect(),
            grantors: reads
                .iter()
                .filter(|it| it.request.is_none())
                .map(|it| self.access(it, block.number))
                .collect(),
            taken: reads.iter().filter_map(|it| it.request).map(taken).collect(),
            roots: batches
                .iter()
                .map(|&it| (it, self.recorded.get(&it).copied().unwrap_or_default()))
                .collect(),
        }
    }
}
