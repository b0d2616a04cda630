//! Prints one key node's processor time for each kind of read, from a batch's bytes to its reply's, without the network:
//! `cargo run --release --example keynode-costs`. Given a word, it measures only the kinds whose names have it.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use veilpay_cipher::SessionKey;
use veilpay_cipher::testing::Dealer;
use veilpay_keynode::{Bounds, CheckedVotes, Checker, Judge, Sealer, Tally};
use veilpay_node::thread_cpu_time;
use veilpay_protocol::permit::{Permit, SignedPermit};
use veilpay_protocol::shares::{Acceptance, AskShares, CheckpointPath, ShareAsk, Values, Warrant};
use veilpay_protocol::{
    Address, B256, BatchId, Block, ChainUpdate, Class, Committee, Digest, Event, Grantor, Handle, Identity,
    Network, OperatorInfo, PermanentGrant, Read, SignedVotes, Vote, wire,
};

const READS: usize = 512;
/// So many lists share one operator's signature.
const VOTES_SIGNED: usize = 64;
/// In a national block's checkpoint.
const PATH_BYTES: usize = 16 * 32;
/// Each value's limbs, and whether they are small enough for two to be folded.
const PAYSLIP: &[(u8, bool)] = &[(5, false)];
const STATEMENT: &[(u8, bool)] = [[(5, false); 7], [(4, true); 7]].as_flattened();

#[derive(Clone, Copy)]
enum Evidence {
    Listed,
    Path,
    Votes,
}

struct Rig {
    network: Arc<Network>,
    operators: Vec<Identity>,
    dealer: Dealer,
}

impl Rig {
    fn new() -> Self {
        let operators = Vec::from_iter((0..20).map(|_| Identity::generate(&mut rand::thread_rng())));
        let seats = operators.iter().map(|it| OperatorInfo { address: it.address(), url: String::new() });
        let mut network = Network { operators: Committee::new(14, seats.collect()), ..Network::default() };
        network.key_nodes.threshold = 9;
        Self { network: network.into(), operators, dealer: Dealer::new(9, 13, 1) }
    }

    fn permit(&self) -> SignedPermit {
        let (reader, key) =
            (Identity::generate(&mut rand::thread_rng()), SessionKey::from_bytes(&rand::random()));
        let (account, session_key) = (reader.address(), key.public_key().into());
        let permit = Permit { account, session_key, expires_at: 60, ..Permit::default() };
        permit.sign(&self.network, &reader)
    }

    /// Of each of a quorum. Operators sort their votes, and no two sign quite the same.
    fn sign(&self, votes: &[Vote]) -> Vec<SignedVotes> {
        let sign = |(seat, operator)| {
            let own = (0..seat).map(|_| Vote { handle: handle(&PAYSLIP[0]), ..votes[0] });
            let mut votes = Vec::from_iter(own.chain(votes.iter().copied()));
            votes.sort_by_key(|vote| vote.handle);
            SignedVotes::sign(&self.network, operator, votes)
        };
        (0..14).zip(&self.operators).map(sign).collect()
    }

    fn measure(&self, name: &str, shapes: &[(u8, bool)], evidence: Evidence) {
        // Sealing takes as long for any point as for another.
        let point = &self.dealer.public_keys().to_bytes()[..32];
        let ciphertexts =
            Vec::from_iter(shapes.iter().map(|it| Bytes::from(point.repeat(2 * usize::from(it.0)))));
        let digests = Vec::from_iter(ciphertexts.iter().map(|it| Digest::of(it)));
        let reads = Vec::from_iter((0..READS).map(|_| Read::new(shapes.iter().map(handle).collect())));
        let votes = Vec::from_iter(reads.iter().map(|it| Vote::on_list(&it.handles, &digests)));
        let signed = Vec::from_iter(votes.chunks(VOTES_SIGNED).map(|votes| self.sign(votes)));

        let (mut events, mut asks) = (Vec::new(), Vec::new());
        for (at, read) in reads.into_iter().enumerate() {
            let path = CheckpointPath { batch: BatchId(at as u64), path: vec![1; PATH_BYTES].into() };
            events.extend(path.root(votes[at]).map(|root| Event::Recorded { batch: path.batch, root }));
            let proofs = signed[at / VOTES_SIGNED]
                .iter()
                .map(|it| it.proof(it.votes.partition_point(|vote| vote.handle < votes[at].handle)));
            let evidence = match evidence {
                Evidence::Listed => Acceptance::Listed,
                Evidence::Path => Acceptance::Checkpoints(vec![path]),
                Evidence::Votes => Acceptance::Votes(proofs.collect()),
            };
            let (permit, grantor) = (self.permit(), Grantor { account: Address::ZERO, has_quota: true });
            let grant =
                PermanentGrant { reader: permit.permit.account, grantor, handles: read.handles.clone() };
            events.push(Event::GrantedForever(grant));
            let values = Values { ciphertexts: ciphertexts.clone(), evidence };
            asks.push(ShareAsk { warrant: Warrant::Permit { permit, read }, values });
        }
        let block = Arc::new(Block { number: 1, hash: B256::ZERO, parent: B256::ZERO, timestamp: 1, events });
        let mut judge = Judge::new(Bounds::default(), Default::default(), 0);
        [ChainUpdate::Commit(block.clone()), ChainUpdate::Finalize(block.id())]
            .iter()
            .for_each(|it| judge.on_chain(it));

        let (mut tally, before) = (Tally::new(&self.network, Bounds::default()), thread_cpu_time());
        if let Evidence::Listed = evidence {
            for (seat, list) in signed.iter().flat_map(|all| all.iter().enumerate()) {
                let list = wire::decode(&wire::encode(list)).expect("it was just encoded");
                tally
                    .on_votes(&CheckedVotes::check(&self.network, seat, list).expect("it is that seat's"), 0);
            }
            println!("{name}: {:.1} us for its 14 listed votes", each_us(thread_cpu_time() - before));
        }
        for size in [1, 2, 4, 8, 32] {
            let calls = Vec::from_iter(
                asks.chunks(size).map(|asks| AskShares::new(Class::Covered, 1, asks.to_vec())),
            );
            let before = thread_cpu_time();
            let batches = Vec::from_iter(calls.iter().map(wire::encode));
            let encoding = each_us(thread_cpu_time() - before);
            let runs = [(); 5].map(|()| self.answer_twice(&batches, &mut judge, &tally));
            let [new, known] =
                [0, 1].map(|pass| each_us(runs.iter().map(|it| it[pass]).min().unwrap_or_default()));
            let bytes = batches.iter().map(Vec::len).sum::<usize>() / READS;
            println!(
                "{name}, {size:>2} in a batch: {new:6.1} us, or {known:6.1} if its signatures are known; {bytes} bytes, written in {encoding:.1} us"
            );
        }
    }

    /// By a node that has just started.
    fn answer_twice(&self, batches: &[Vec<u8>], judge: &mut Judge, tally: &Tally) -> [Duration; 2] {
        let (identity, keys) = (Arc::new(self.operators[0].clone()), self.dealer.public_keys());
        let sealer = Sealer::new(self.network.clone(), identity, keys, self.dealer.key_share(0));
        let (checker, sealer) = (Checker::default(), sealer.expect("nine of thirteen"));
        [(); 2].map(|()| {
            let before = thread_cpu_time();
            for bytes in batches {
                let call: AskShares = wire::decode(bytes).expect("it was just encoded");
                let mut batch = checker.check(&self.network, call.block, &call.asks, &[]);
                assert!(judge.examine(&mut batch, tally, 1).is_none());
                let jobs = Vec::from_iter(batch.verdicts().into_iter().map(|it| it.expect("it is allowed")));
                let answers = sealer.answer_all(&Vec::from_iter(&jobs), &mut rand::thread_rng());
                assert!(answers.iter().all(|it| !it.is_empty()));
                black_box(wire::encode(&answers));
            }
            thread_cpu_time() - before
        })
    }
}

fn handle(&(limbs, is_small): &(u8, bool)) -> Handle {
    let mut word: [u8; 32] = rand::random();
    word[25..].copy_from_slice(&[limbs, 0, 0, 0, if is_small { 0 } else { 16 }, 255, 255]);
    Handle(word.into())
}

fn each_us(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6 / READS as f64
}

fn main() {
    let (rig, word) = (Rig::new(), std::env::args().nth(1).unwrap_or_default());
    let kinds = [
        ("payslip", PAYSLIP, Evidence::Listed),
        ("old value by path", PAYSLIP, Evidence::Path),
        ("old value by votes", PAYSLIP, Evidence::Votes),
        ("statement by votes", STATEMENT, Evidence::Votes),
    ];
    for (name, shapes, evidence) in kinds.into_iter().filter(|it| it.0.contains(&word)) {
        rig.measure(name, shapes, evidence);
    }
}
