//! Puts payday through one key node's machine, with no sockets and no sealing, and prints its memory and its time.
//!
//! `cargo run --release -p veilpay-keynode --example soak [MINUTES [national]]`
//!
//! Each half hour has five minutes of rush, in which statements fall 100 s behind, and 2,000 old values are read a
//! second. Fourteen operators are honest, two lie and four are silent. `national` is that scenario's peak throughout,
//! with a key node's part of its largest flood.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use veilpay_keynode::{Action, Bounds, Caller, CheckedVotes, KeyNode, SubscriberId, WantChecker};
use veilpay_node::usage::Usage;
use veilpay_protocol::checkpoint::{ProvedValue, Tree};
use veilpay_protocol::stream::{Delivery, Want};
use veilpay_protocol::wire::{Answer, MAX_ASK};
use veilpay_protocol::{
    B256, BatchId, Block, BlockId, ChainUpdate, Class, Committee, Digest, Event, Grantor, Handle, Identity,
    Network, OperatorInfo, PerClass, PermanentGrant, Program, Request, SignedVotes, Vote,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRM: Grantor = Grantor { account: veilpay_protocol::Address::repeat_byte(1), has_quota: true };
const LISTS_PER_BLOCK: usize = 10;
const LIARS: usize = 2;
const VOTERS: usize = 16;

struct Payday {
    network: Arc<Network>,
    /// The operators, and then the one reader.
    identities: Vec<Identity>,
    node: Timed,
    checker: WantChecker,
    streams: PerClass<SubscriberId>,
    now_ms: u64,
    answers: u64,
    votes: u32,
    checking: Duration,
    counting: Duration,
}

/// The machine, which the shell keeps under one lock, and the time spent in it.
struct Timed {
    node: KeyNode,
    total: Duration,
    longest: Duration,
}

impl Timed {
    fn with<T>(&mut self, work: impl FnOnce(&mut KeyNode) -> T) -> T {
        let begun = thread_time();
        let outcome = work(&mut self.node);
        let took = thread_time() - begun;
        (self.total, self.longest) = (self.total + took, self.longest.max(took));
        outcome
    }
}

/// What one second brings.
struct Rates {
    payments: u64,
    /// One in so many statements is read.
    statement_step: usize,
    /// The payments whose statements operators finish.
    finished: usize,
    old_values: u64,
}

const CALM: Rates = Rates { payments: 160, statement_step: 1, finished: 300, old_values: 0 };
const RUSH: Rates = Rates { payments: 450, old_values: 2_000, ..CALM };
const NATIONAL: Rates = Rates { payments: 4_500, statement_step: 3, finished: 4_200, old_values: 14_000 };

fn main() {
    let minutes: u64 = std::env::args().nth(1).map_or(120, |it| it.parse().expect("a number of minutes"));
    let is_national = std::env::args().nth(2).is_some_and(|it| it == "national");
    let (mut day, mut paid, mut unlisted) = (Payday::new(), 0, VecDeque::new());
    println!(
        "minute  payments   answers  waiting     MB  ns to check a vote  to count it  % locked  longest ms"
    );
    for number in 1..=minutes * 60 {
        let rates = match number % 1_800 {
            // No value is old yet.
            1..15 if is_national => Rates { old_values: 0, ..NATIONAL },
            _ if is_national => NATIONAL,
            900..1_200 => RUSH,
            _ => CALM,
        };
        let lists: Vec<_> = (paid..paid + rates.payments).map(amounts).collect();
        paid += rates.payments;
        let old = (0..rates.old_values).map(|at| (number * rates.old_values + at) * 7_919 % (paid / 2));
        let old: Vec<_> = old.map(amounts).collect();
        let tree = Tree::new(&Vec::from_iter(old.iter().map(|list| vote(list[1]))));
        day.commit(number, &lists, tree.root());
        unlisted.extend(lists.clone());
        let mut old = old.iter().enumerate();
        for payslips in lists.chunks(lists.len() / LISTS_PER_BLOCK) {
            payslips.iter().for_each(|list| day.ask(Class::Awaited, &list[..1], list, number, Vec::new()));
            day.list(Class::Awaited, payslips.iter().map(|list| list[0]));
            let finished = unlisted.drain(..unlisted.len().min(rates.finished / LISTS_PER_BLOCK));
            // Of a large block, operators list only the payslips, and send the other votes that are wanted.
            let statements = finished.step_by(rates.statement_step).flat_map(|list| list.into_iter().skip(1));
            day.list(Class::Covered, statements.chain(payslips.iter().map(|list| list[0])));
            let mut statements = payslips.iter().step_by(rates.statement_step);
            let per_poll = statements.len().div_ceil(10);
            for _ in 0..10 {
                for list in statements.by_ref().take(per_poll) {
                    day.ask(Class::Covered, &list[1..], list, number, Vec::new());
                }
                for (at, list) in old.by_ref().take(rates.old_values as usize / 100) {
                    let (path, ciphertext) = (tree.path(at).concat().into(), ciphertext(list[1]));
                    let value = ProvedValue { batch: BatchId(number), path, ciphertext };
                    day.ask(Class::Covered, &list[1..2], list, number, vec![value]);
                }
                day.poll();
            }
        }
        let every_s = if is_national { 60 } else { 300 };
        if number % every_s == 0 {
            day.report(number / 60, paid, every_s);
        }
    }
}

impl Payday {
    fn new() -> Self {
        let identities: Vec<_> = (0..=20).map(|_| Identity::generate(&mut rand::thread_rng())).collect();
        let operator = |it: &Identity| OperatorInfo { address: it.address(), url: String::new() };
        let operators = Committee::new(14, identities[..20].iter().map(operator).collect());
        let network = Arc::new(Network { operators, ..Network::default() });
        let bounds = Bounds { cores: 8.try_into().ok(), ..Bounds::default() };
        let mut node = KeyNode::new(&network, 0, bounds, BlockId { number: 0, hash: B256::ZERO }, 0);
        let streams = PerClass::new(|class| {
            (0..20).for_each(|operator| node.on_stream(operator, class, true, 0));
            let stream = node.subscribe(Caller::Gateway(0), class);
            node.next_push(stream, 0);
            stream
        });
        let (checker, (checking, counting)) = (WantChecker::new(network.clone()), Default::default());
        Self {
            network,
            identities,
            node: Timed { node, total: Duration::ZERO, longest: Duration::ZERO },
            checker,
            streams,
            now_ms: 0,
            answers: 0,
            votes: 0,
            checking,
            counting,
        }
    }

    fn commit(&mut self, number: u64, lists: &[Vec<Handle>], root: B256) {
        let (reader, hash) = (self.identities[20].address(), B256::ZERO);
        let mut events = vec![Event::Recorded { batch: BatchId(number), root }];
        for list in lists {
            events.push(Event::Program(Program { awaited: vec![list[0]], ..Program::default() }));
            events.push(Event::GrantedForever(PermanentGrant {
                reader,
                grantor: FIRM,
                handles: list.clone(),
            }));
        }
        let block = Block { number, hash, parent: hash, timestamp: number, events };
        let commit = ChainUpdate::Commit(block.into());
        self.node.with(|node| node.on_chain(&commit));
        let finalized = BlockId { number: number.saturating_sub(6), hash };
        self.node.with(|node| node.on_chain(&ChainUpdate::Finalize(finalized)));
    }

    fn ask(&mut self, class: Class, asked: &[Handle], list: &[Handle], block: u64, values: Vec<ProvedValue>) {
        let reader = &self.identities[20];
        let request =
            Request::new(reader.address(), asked.to_vec(), B256::new(rand::random()), block + 3_600);
        let signed = Request { grants: vec![list.to_vec()], ..request }.sign(&self.network, reader).into();
        let want = Want::Direct { signed, block, delivery: Delivery { values, omits_ciphertexts: true } };
        let want = self.checker.check(want);
        self.node.with(|node| node.add(self.streams[class], want)).expect("a block's wants fit the window");
    }

    fn list(&mut self, class: Class, handles: impl Iterator<Item = Handle>) {
        let right: Vec<_> = handles.map(vote).collect();
        let first = self.now_ms as usize / 100;
        let batches = |turn| right.chunks(MAX_ASK).map(move |right| ((first + turn) % VOTERS, right));
        for (operator, right) in (0..VOTERS).flat_map(batches) {
            let lie = |&vote| Vote { digest: Digest(B256::repeat_byte(operator as u8)), ..vote };
            let votes = if operator < LIARS { right.iter().map(lie).collect() } else { right.to_vec() };
            let signed = SignedVotes::sign(&self.network, &self.identities[operator], votes);
            let begun = thread_time();
            let checked = CheckedVotes::check(&self.network, operator, signed).expect("it was just signed");
            let middle = thread_time();
            self.node.with(|node| node.on_votes(class, &checked, self.now_ms));
            self.checking += middle - begun;
            self.counting += thread_time() - middle;
            self.votes += right.len() as u32;
        }
    }

    fn poll(&mut self) {
        self.now_ms += 10;
        self.answers += self.node.with(|node| Self::turn(node, &self.streams, self.now_ms));
    }

    /// Plays the workers, the ledger, the operators and the gateway, and counts the answers.
    fn turn(node: &mut KeyNode, streams: &PerClass<SubscriberId>, now_ms: u64) -> u64 {
        let mut answers = 0;
        for action in node.poll(now_ms) {
            match action {
                Action::Seal(job) => {
                    let sealed = vec![0; 144 + 160 * job.ciphertexts.len()].into();
                    node.on_sealed(
                        job.ticket,
                        Answer { ciphertexts: job.ciphertexts, sealed, ..Answer::default() },
                    );
                }
                Action::CheckAccess(check) => {
                    let verdicts = check.requests().map(|it| Some(vec![FIRM; it.request.handles.len()]));
                    node.on_access(&check, Some(verdicts.collect()));
                }
                _ => {}
            }
        }
        for class in Class::ALL {
            for operator in 0..20 {
                let fetch = node.next_message(operator, class, now_ms).unwrap_or_default().fetch;
                if operator < VOTERS && !fetch.is_empty() {
                    let reply = fetch.into_iter().map(|handle| (handle, ciphertext(handle)));
                    node.on_ciphertexts(operator, class, reply.collect(), now_ms);
                }
            }
            while let Some(push) = node.next_push(streams[class], now_ms) {
                assert!(push.refused.is_empty(), "a request was refused");
                answers += push.answers.len() as u64;
                push.answers.into_iter().for_each(|(id, _)| node.cancel(streams[class], id));
            }
        }
        answers
    }

    fn report(&mut self, minute: u64, paid: u64, seconds: u64) {
        let votes = std::mem::take(&mut self.votes);
        let [checking, counting] =
            [&mut self.checking, &mut self.counting].map(|time| (std::mem::take(time) / votes).as_nanos());
        let (answers, waiting, mb) =
            (self.answers, self.node.node.stats().waiting_requests, Usage::own().rss_mb as u64);
        let locked = std::mem::take(&mut self.node.total).as_millis() as u64 / (10 * seconds);
        let longest = std::mem::take(&mut self.node.longest).as_millis();
        print!("{minute:6} {paid:9} {answers:9} {waiting:8} {mb:6} {checking:19} {counting:12}");
        println!(" {locked:9} {longest:11}");
    }
}

/// A payment's granted values. The first is its payslip.
fn amounts(payment: u64) -> Vec<Handle> {
    let handle = |at: u64| {
        let Digest(mut word) = Digest::of(&(payment << 4 | at).to_le_bytes());
        word[25] = 7;
        Handle(word)
    };
    (0..14).map(handle).collect()
}

fn ciphertext(handle: Handle) -> Bytes {
    handle.0.repeat(14).into()
}

fn vote(handle: Handle) -> Vote {
    Vote { handle, digest: Digest::of(&ciphertext(handle)) }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
