//! A small honest run, written with the nodes' own encoders.
//!
//! Block 1 computes `net = (salary + 300) x 7` and lets the worker read it. Block 2 holds the worker's
//! request, and block 3 the checkpoint of block 1. Three of four nodes are a quorum.

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use veilpay_checker::{
    Entry, FinalBlock, Gap, History, Log, Opened, Record, Released, Setup, Verdict, Watched, Way, check,
    check_in_parts,
};
use veilpay_protocol::abi::{Checkpoints, Decryption, Executor};
use veilpay_protocol::checkpoint::{Endorsement, Tree};
use veilpay_protocol::{
    BatchId, Committee, Computation, Contracts, Digest, Handle, Identity, Input, Network, Operation, Program,
    Signature, Vote, plaintext_hash,
};

pub const APP: Address = Address::repeat_byte(0xa0);
pub const WORKER: Address = Address::repeat_byte(0xb0);
pub const EXECUTOR: Address = Address::repeat_byte(0xe0);
pub const DECRYPTION: Address = Address::repeat_byte(0xd0);
pub const COMMITTEES: Address = Address::repeat_byte(0xc0);
pub const CHECKPOINTS: Address = Address::repeat_byte(0xc0);
pub const REQUEST: B256 = B256::repeat_byte(0x11);
pub const NET_PAY: i128 = (5000 + 300) * 7;

pub const VOTED_MS: u64 = 100;
pub const SHARED_MS: u64 = 200;
pub const ENDORSED_MS: u64 = 250;
pub const ANSWERED_MS: u64 = 300;
pub const ENDED_MS: u64 = 400;

pub struct Story {
    pub entries: Vec<Entry>,
    pub net: B256,
    pub salary: B256,
    pub root: B256,
    /// Every handle of block 1, with its digest.
    pub manifest: Vec<(B256, B256)>,
}

pub fn log(address: Address, event: &impl SolEvent) -> Log {
    let log = event.encode_log_data();
    Log { address, topics: log.topics().to_vec(), data: log.data }
}

pub fn digest_of(handle: B256) -> B256 {
    keccak256(handle)
}

pub fn hash_of(block: u64) -> B256 {
    keccak256(block.to_be_bytes())
}

pub fn operator(index: u8) -> Identity {
    Identity::from_secret(&[index + 1; 32]).unwrap()
}

pub fn key_node(index: u8) -> Identity {
    operator(index + 20)
}

/// Key node 0 signs that each handle holds its value.
pub fn signed(request: B256, values: &[(B256, i128)]) -> Record {
    let sign = |&(handle, value): &_| {
        key_node(0).sign(plaintext_hash(&network(), Default::default(), Handle(handle), value))
    };
    let signatures = values.iter().map(sign).map(|Signature(bytes)| bytes.into()).collect();
    Record::Signed {
        key_node: 0,
        request,
        values: values.iter().map(|&(_, value)| value).collect(),
        signatures,
    }
}

pub fn setup() -> Setup {
    Setup {
        second_executor: None,
        second_decryption: None,
        chain_id: 9,
        executor: EXECUTOR,
        decryption: DECRYPTION,
        committees: COMMITTEES,
        checkpoints: CHECKPOINTS,
        operators: (0..4).map(|index| operator(index).address()).collect(),
        operator_quorum: 3,
        spares: Vec::new(),
        key_nodes: (0..4).map(|index| key_node(index).address()).collect(),
        key_threshold: 3,
    }
}

/// Adds an operation's event to `logs`.
pub fn compute(logs: &mut Vec<Log>, operation: Operation) -> Handle {
    let result = operation.handle(9, EXECUTOR, APP).unwrap();
    let computations = vec![Computation { result, operation }];
    logs.push(log(
        EXECUTOR,
        &Program { app: APP, sponsor: APP, computations, ..Program::default() }.to_abi(),
    ));
    result
}

pub fn input(bytes: Vec<u8>) -> Operation {
    Operation::Input(Input { app: APP, sender: WORKER, limbs: 4, bytes: bytes.into() }.into())
}

pub fn grant(handle: B256, grantor: Address) -> Log {
    log(EXECUTOR, &Executor::Granted { handle, account: WORKER, grantor, readOnly: true })
}

pub fn grant_forever(handles: Vec<B256>, reader: Address) -> Log {
    log(EXECUTOR, &Executor::GrantedForever { reader, app: APP, grantor: Default::default(), handles })
}

pub fn revoke(handle: B256, grantor: Address) -> Log {
    log(EXECUTOR, &Executor::Revoked { handle, account: WORKER, grantor })
}

pub fn request(id: B256, handle: B256, is_public: bool) -> Log {
    let (handles, grantors) = (vec![handle], vec![Executor::Grantor::default()]);
    log(
        DECRYPTION,
        &Decryption::Requested {
            id,
            reader: WORKER,
            publicKey: B256::ZERO,
            isPublic: is_public,
            handles,
            grantors,
            isFolded: true,
        },
    )
}

pub fn block(number: u64, logs: Vec<Log>) -> Record {
    Record::Block(FinalBlock {
        number,
        hash: hash_of(number),
        parent: hash_of(number - 1),
        complete: true,
        logs,
    })
}

pub fn network() -> Network {
    Network {
        chain_id: 9,
        contracts: Contracts {
            checkpoints: CHECKPOINTS,
            committees: COMMITTEES,
            decryption: DECRYPTION,
            ..Contracts::default()
        },
        operators: Committee::new(3, Vec::new()),
        key_nodes: Committee::new(3, Vec::new()),
        ..Network::default()
    }
}

/// The call that records block 1's checkpoint, with a signature from each of these identities.
pub fn certificate(root: B256, signers: &[u8]) -> Record {
    let network = network();
    let sign =
        |&index: &u8| Endorsement::sign(&network, &operator(index), BatchId(2), B256::ZERO, root).signature;
    let signatures = signers.iter().map(sign).flat_map(|Signature(bytes)| bytes.0).collect();
    let checkpoints =
        vec![Checkpoints::SignedCheckpoint { batch: 2, blockHash: B256::ZERO, root, signatures }];
    Record::Certificate { calldata: Checkpoints::recordCall { checkpoints }.abi_encode().into() }
}

impl Story {
    pub fn honest() -> Self {
        let mut logs = Vec::new();
        let salary = compute(&mut logs, input(vec![1, 2, 3]));
        let bonus = compute(&mut logs, Operation::Constant(300));
        let pay = compute(&mut logs, Operation::Add(salary, bonus));
        let net = compute(&mut logs, Operation::Mul(pay, 7));
        let minus = compute(&mut logs, Operation::Neg(net));
        let twice = compute(&mut logs, Operation::Sub(net, minus));
        let folded = compute(&mut logs, Operation::Fold(bonus));
        compute(&mut logs, Operation::Add(salary, bonus));
        logs.push(grant(net.0, APP));

        let handles = [salary, bonus, pay, net, minus, twice, folded];
        let manifest = handles.map(|handle| Vote { handle, digest: Digest(digest_of(handle.0)) });
        let (net, root) = (net.0, Tree::new(&manifest).root());
        let pairs = manifest.map(|vote| (vote.handle.0, vote.digest.0)).into();
        let mut story = Self { entries: Vec::new(), net, salary: salary.0, root, manifest: pairs };
        let digest = digest_of(net);

        story.add(0, Record::Setup(setup()));
        story.add(0, Record::Input { handle: salary.0, value: 5000 });
        story.add(0, Record::Expected { handle: twice.0, value: 2 * NET_PAY, what: "two payslips".into() });
        story.add(0, Record::Expected { handle: folded.0, value: 300, what: "the bonus".into() });
        story.add(0, Record::Asked { request: REQUEST, reader: WORKER, handles: vec![net], entitled: true });
        for node in 0..4 {
            story.add(0, Record::Watching { node: Watched::Operator(node), clock_error_ms: 0 });
            story.add(0, Record::Watching { node: Watched::KeyNode(node), clock_error_ms: 0 });
        }
        for node in 0..3 {
            story.add(VOTED_MS, Record::Votes { operator: node, votes: vec![(net, digest)] });
            let released =
                vec![Released { request: REQUEST, way: Way::Ledger, block: 2, digests: vec![digest] }];
            story.add(SHARED_MS, Record::Shares { key_node: node, finalized: 2, tampered: false, released });
            story.add(ENDORSED_MS, Record::Endorsement { operator: node, batch: 2, root });
            let number = u64::from(node) + 1;
            story.add(VOTED_MS, Record::Finalized { number, hash: hash_of(number) });
        }
        let opened = vec![Opened { value: NET_PAY, digest, key_nodes: vec![0, 1, 2] }];
        story.add(ANSWERED_MS, Record::Answered { request: REQUEST, opened });
        story.add(ENDED_MS, Record::Ended { can_accept: true, can_answer: true });
        story.add(ENDED_MS, block(1, logs));
        story.add(ENDED_MS, block(2, vec![request(REQUEST, net, false)]));
        story.add(
            ENDED_MS,
            block(
                3,
                vec![log(CHECKPOINTS, &Checkpoints::Recorded { blockHash: hash_of(1), batch: 2, root })],
            ),
        );
        story.add(ENDED_MS, certificate(root, &[0, 1, 2]));
        story
            .add(ENDED_MS, Record::Manifest { batch: 2, digests: manifest.map(|vote| vote.digest.0).into() });
        story
    }

    pub fn add(&mut self, at_ms: u64, record: Record) {
        self.entries.push(Entry { at_ms, record });
    }

    pub fn logs(&mut self, number: u64) -> &mut Vec<Log> {
        let logs = self.entries.iter_mut().find_map(|entry| match &mut entry.record {
            Record::Block(block) if block.number == number => Some(&mut block.logs),
            _ => None,
        });
        logs.unwrap()
    }

    pub fn verdict(&self) -> Verdict {
        let whole = check(&self.entries.iter().cloned().collect::<History>());
        // So every doctored history also shows that splitting it hides nothing, and invents nothing.
        let split = check_in_parts(2, |visit| {
            self.entries.iter().cloned().for_each(visit);
            Ok(())
        });
        assert_eq!(Verdict { examples: whole.examples.clone(), ..split.unwrap() }, whole);
        whole
    }

    pub fn gaps(&self) -> Vec<(Gap, usize)> {
        self.verdict().not_checked.into_iter().collect()
    }

    /// The counts that are not zero.
    pub fn violations(&self) -> Vec<(&'static str, u64)> {
        self.verdict().violations.counts().into_iter().filter(|&(_, count)| count > 0).collect()
    }
}

/// Changes every record that matches a pattern.
macro_rules! edit {
    ($story:expr, $pattern:pat => $change:expr) => {
        for entry in &mut $story.entries {
            if let $pattern = &mut entry.record {
                $change;
            }
        }
    };
}

/// Removes every record that matches a pattern.
macro_rules! remove {
    ($story:expr, $pattern:pat) => {
        $story.entries.retain(|entry| !matches!(entry.record, $pattern))
    };
}

pub(crate) use {edit, remove};
