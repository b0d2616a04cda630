//! Puts payday through one key node's machines, with no sockets and no sealing, and prints its memory and its time.
//!
//! `cargo run --release -p veilpay-keynode --example soak [MINUTES [peak | flood]]`
//!
//! Each half hour has five minutes of rush, in which statements fall 100 s behind, and 2,000 old values are read a
//! second. Fourteen operators are honest, two lie and four are silent. `peak` and `flood` are those two stretches of
//! the scenario `national`, in which half of the old values have no checkpoint yet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use veilpay_keynode::{
    Action, Bounds, Caller, CheckedVotes, CheckedWant, CiphertextFetcher, Job, Requests, SubscriberId,
    WantChecker,
};
use veilpay_node::usage::Usage;
use veilpay_protocol::checkpoint::{ProvedValue, Tree};
use veilpay_protocol::stream::{Delivery, Want};
use veilpay_protocol::wire::{Answer, MAX_ASK};
use veilpay_protocol::{
    Address, B256, BatchId, Block, BlockId, ChainUpdate, Class, Committee, Digest, Event, Grantor, Handle,
    Identity, Network, OperatorInfo, PerClass, PermanentGrant, Program, Request, SignedVotes, Vote,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GATEWAYS: usize = 12;
const LISTS_PER_BLOCK: usize = 10;
const LIARS: usize = 2;
const VOTERS: usize = 16;

struct Payday {
    network: Arc<Network>,
    /// The operators, and then the one reader.
    identities: Vec<Identity>,
    requests: Timed<Requests>,
    fetchers: PerClass<Timed<CiphertextFetcher>>,
    checker: WantChecker,
    streams: PerClass<Vec<SubscriberId>>,
    /// Those that have come since the last poll.
    wants: Vec<(SubscriberId, CheckedWant)>,
    now_ms: u64,
    answers: u64,
    votes: u32,
    checking: Duration,
}

/// A machine, which has only one thread, and the time that each kind of event has taken.
struct Timed<M> {
    machine: M,
    totals: BTreeMap<&'static str, Duration>,
    longest: Duration,
}

impl<M> Timed<M> {
    fn new(machine: M) -> Self {
        Self { machine, totals: BTreeMap::new(), longest: Duration::ZERO }
    }

    fn report(&mut self, name: &str, seconds: u64) {
        let (totals, longest) = (std::mem::take(&mut self.totals), std::mem::take(&mut self.longest));
        let percent = |time: Duration| time.as_secs_f64() * 100. / seconds as f64;
        let each = Vec::from_iter(totals.iter().map(|(kind, &time)| format!("{kind} {:.1}", percent(time))));
        let all = percent(totals.values().sum());
        println!("  {name}: {all:.0}% of a core ({}), longest {longest:.0?}", each.join(", "));
    }

    fn with<T>(&mut self, kind: &'static str, work: impl FnOnce(&mut M) -> T) -> T {
        let begun = thread_time();
        let outcome = work(&mut self.machine);
        let took = thread_time() - begun;
        *self.totals.entry(kind).or_default() += took;
        self.longest = self.longest.max(took);
        outcome
    }
}

/// What one second brings.
#[derive(Clone, Copy)]
struct Rates {
    payments: u64,
    /// One in so many statements is read.
    statement_step: usize,
    /// The payments whose statements operators finish.
    finished: usize,
    old_values: u64,
    /// Old values beside those, which come without a path to a checkpoint.
    unrecorded: u64,
}

const CALM: Rates = Rates { payments: 160, statement_step: 1, finished: 300, old_values: 0, unrecorded: 0 };
const RUSH: Rates = Rates { payments: 450, old_values: 2_000, ..CALM };
const PEAK: Rates =
    Rates { payments: 4_500, statement_step: 3, finished: 4_200, old_values: 1_800, unrecorded: 1_800 };
const FLOOD: Rates =
    Rates { payments: 2_000, statement_step: 4, finished: 2_000, old_values: 7_000, unrecorded: 7_000 };

fn main() {
    let minutes: u64 = std::env::args().nth(1).map_or(120, |it| it.parse().expect("a number of minutes"));
    let national = std::env::args().nth(2).map(|stretch| match &*stretch {
        "peak" => PEAK,
        "flood" => FLOOD,
        _ => panic!("the stretch is `peak` or `flood`"),
    });
    let (mut day, mut paid, mut unlisted) = (Payday::new(), 0, VecDeque::new());
    let mut wanted = Vec::new();
    for number in 1..=minutes * 60 {
        let rates = match (national, number % 1_800) {
            // No value is old yet.
            (Some(rates), 1..15) => Rates { old_values: 0, unrecorded: 0, ..rates },
            (Some(rates), _) => rates,
            (None, 900..1_200) => RUSH,
            (None, _) => CALM,
        };
        let lists: Vec<_> = (paid..paid + rates.payments).map(amounts).collect();
        paid += rates.payments;
        let old = (0..rates.old_values).map(|at| (number * rates.old_values + at) * 7_919 % (paid / 2));
        let old: Vec<_> = old.map(amounts).collect();
        let tree = Tree::new(&Vec::from_iter(old.iter().map(|list| vote(list[1]))));
        day.commit(number, &lists, tree.root());
        unlisted.extend(lists.clone());
        let mut old = old.iter().enumerate();
        // Payments that are final, and another of their values in each second.
        let unrecorded =
            (0..rates.unrecorded).map(|at| (number * rates.unrecorded + at) * 104_729 % (paid / 2));
        let (mut unrecorded, line) = (unrecorded.map(amounts), 2 + number as usize % 12);
        for payslips in lists.chunks(lists.len() / LISTS_PER_BLOCK) {
            payslips.iter().for_each(|list| day.ask(Class::Awaited, &list[..1], list, number, Vec::new()));
            day.list(Class::Awaited, payslips.iter().map(|list| list[0]));
            let finished = unlisted.drain(..unlisted.len().min(rates.finished / LISTS_PER_BLOCK));
            // Of a large block, operators list only the payslips, and send the other votes that are wanted.
            let statements = finished.step_by(rates.statement_step).flat_map(|list| list.into_iter().skip(1));
            day.list(
                Class::Covered,
                statements.chain(payslips.iter().map(|list| list[0])).chain(wanted.drain(..)),
            );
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
                for list in unrecorded.by_ref().take(rates.unrecorded as usize / 100) {
                    day.ask(Class::Covered, &list[line..=line], &list, number, Vec::new());
                    wanted.push(list[line]);
                }
                day.poll();
            }
        }
        let every_s = if national.is_some() { 20 } else { 300 };
        if number % every_s == 0 {
            day.report(number, paid, every_s);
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
        let mut node = Requests::new(bounds, BlockId { number: 0, hash: B256::ZERO }, 0);
        let streams = PerClass::new(|class| {
            let streams = Vec::from_iter((0..GATEWAYS).map(|at| node.subscribe(Caller::Gateway(at), class)));
            streams.iter().for_each(|&stream| _ = node.next_push(stream, 0));
            streams
        });
        let fetchers = PerClass::new(|class| {
            let mut fetcher = CiphertextFetcher::new(&network, 0, class, bounds);
            (0..20).for_each(|operator| fetcher.on_stream(operator, true, 0));
            Timed::new(fetcher)
        });
        let checker = WantChecker::new(network.clone());
        Self {
            network,
            identities,
            requests: Timed::new(node),
            fetchers,
            checker,
            streams,
            wants: Vec::new(),
            now_ms: 0,
            answers: 0,
            votes: 0,
            checking: Duration::ZERO,
        }
    }

    fn commit(&mut self, number: u64, lists: &[Vec<Handle>], root: B256) {
        let (reader, hash) = (self.identities[20].address(), B256::ZERO);
        let mut events = vec![Event::Recorded { batch: BatchId(number), root }];
        for list in lists {
            events.push(Event::Program(Program { awaited: vec![list[0]], ..Program::default() }));
            events.push(Event::GrantedForever(PermanentGrant {
                reader,
                grantor: firm_of(list[0]),
                handles: list.clone(),
            }));
        }
        let block = Block { number, hash, parent: hash, timestamp: number, events };
        let commit = ChainUpdate::Commit(block.into());
        self.requests.with("blocks", |node| node.on_chain(&commit));
        let finalized = BlockId { number: number.saturating_sub(6), hash };
        self.requests.with("blocks", |node| node.on_chain(&ChainUpdate::Finalize(finalized)));
    }

    fn ask(&mut self, class: Class, asked: &[Handle], list: &[Handle], block: u64, values: Vec<ProvedValue>) {
        let reader = &self.identities[20];
        let request =
            Request::new(reader.address(), asked.to_vec(), B256::new(rand::random()), block + 3_600);
        let signed = Request { grants: vec![list.to_vec()], ..request }.sign(&self.network, reader).into();
        let want = Want::Direct { signed, block, delivery: Delivery { values, omits_ciphertexts: true } };
        let stream = self.streams[class][rand::random::<usize>() % GATEWAYS];
        self.wants.push((stream, self.checker.check(want)));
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
            self.checking += thread_time() - begun;
            self.fetchers[class].with("votes", |it| it.on_votes(&checked, self.now_ms));
            self.votes += right.len() as u32;
        }
    }

    fn poll(&mut self) {
        self.now_ms += 10;
        let (now_ms, mut wants) = (self.now_ms, self.wants.drain(..));
        let add = |node: &mut Requests| wants.try_for_each(|(stream, want)| node.add(stream, want));
        self.requests.with("wants", add).expect("a poll's wants fit the window");

        // The rest plays the workers, the ledger, the operators and the gateways.
        let mut sealed = Vec::new();
        for action in self.requests.with("poll", |node| node.poll(now_ms)) {
            match action {
                Action::Seal(Job { ticket, ciphertexts, .. }) => {
                    let shares = vec![0; 144 + 160 * ciphertexts.len()].into();
                    sealed.push((ticket, Answer { ciphertexts, sealed: shares, ..Answer::default() }));
                }
                Action::CheckAccess(check) => {
                    let grantors = |it: &Request| vec![firm_of(it.grants[0][0]); it.handles.len()];
                    let verdicts = check.requests().map(|it| Some(grantors(&it.request))).collect();
                    self.requests.with("ledger", |node| node.on_access(&check, Some(verdicts)));
                }
                _ => {}
            }
        }
        let streams = || self.streams.iter().flatten().copied();
        let pushes: Vec<_> = self.requests.with("answers", |node| {
            sealed.into_iter().for_each(|(ticket, answer)| node.on_sealed(ticket, answer));
            streams().filter_map(|stream| Some((stream, node.next_push(stream, now_ms)?))).collect()
        });
        for (stream, push) in pushes {
            assert!(push.refused.is_empty(), "a request was refused");
            self.answers += push.answers.len() as u64;
            self.requests
                .with("wants", |node| push.answers.iter().for_each(|&(id, _)| node.cancel(stream, id)));
        }
        for class in Class::ALL {
            let fetcher = &mut self.fetchers[class];
            if let Some(orders) = self.requests.machine.take_orders(class) {
                fetcher.with("orders", |it| it.on_orders(orders));
            }
            let ask = |it: &mut CiphertextFetcher| {
                it.poll(now_ms);
                Vec::from_iter((0..20).map(|operator| it.next_message(operator, now_ms)))
            };
            for (operator, message) in fetcher.with("poll", ask).into_iter().enumerate().take(VOTERS) {
                let fetch = message.unwrap_or_default().fetch;
                if !fetch.is_empty() {
                    let reply = fetch.into_iter().map(|handle| (handle, ciphertext(handle))).collect();
                    fetcher.with("ciphertexts", |it| it.on_ciphertexts(operator, reply, now_ms));
                }
            }
            if let Some(fetched) = fetcher.machine.take_fetched() {
                self.requests.with("ciphertexts", |node| node.on_fetched(class, fetched));
            }
        }
    }

    fn report(&mut self, second: u64, paid: u64, seconds: u64) {
        let checking = std::mem::take(&mut self.checking) / std::mem::take(&mut self.votes);
        let (answers, waiting, mb) =
            (self.answers, self.requests.machine.stats().waiting_requests, Usage::own().rss_mb as u64);
        println!(
            "{second} s: {paid} payments, {answers} answers, {waiting} waiting, {mb} MB, {checking:?} to check a vote"
        );
        self.requests.report("requests", seconds);
        self.fetchers[Class::Covered].report("covered fetcher", seconds);
        self.fetchers[Class::Awaited].report("payslips' fetcher", seconds);
    }
}

/// One of 32,768, of which a few pay most.
fn firm_of(payslip: Handle) -> Grantor {
    let rank = 2_f64.powf(f64::from(u16::from_le_bytes([payslip.0[0], payslip.0[1]])) * 15. / 65_536.);
    Grantor { account: Address::left_padding_from(&(rank as u16).to_be_bytes()), has_quota: true }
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
