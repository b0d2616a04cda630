//! A key node's decisions, with no sockets, clock or secrets.
//!
//! ```text
//! wants --> INTAKE --allowed--> POOL --handles--> FETCHER <--> operators' streams
//!             ^                 | ^                  |
//!     blocks, and checks        | +---ciphertexts----+
//!     at a final one            +--> Seal --> answer, pushed once the block that allows it is final
//! ```
//!
//! Each class has its own pool and fetcher. The classes share only what is known of the ledger. [`Requests`] is the
//! intake and the pools. It and the fetchers share no memory, and only pass each other [`Orders`] and what is [`Fetched`].

mod budget;
mod digests;
mod fetcher;
mod intake;
mod interface;
mod key_node;
mod offers;
mod pool;
mod prover;
mod roll;
mod sources;
mod subscriber;
mod tally;
mod votes;
mod want;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use lru::LruCache;
use veilpay_protocol::stream::Shares;
use veilpay_protocol::wire::{Answer, ClaimRefusal};
use veilpay_protocol::{BlockId, ChainUpdate, Class, Handle, PerClass, RequestId};
use veilpay_reads::{LedgerIndex, Roots};

use budget::Budget;
pub use fetcher::CiphertextFetcher;
use interface::Order;
pub use interface::{
    AccessCheck, Action, Bounds, Caller, Fetched, Job, Load, NoCredit, Orders, RootQuery, Stats,
    SubscriberId, Ticket,
};
pub use key_node::KeyNode;
use pool::{Outcome, RequestPool};
pub use roll::{Attendance, Roll, Sample};
use subscriber::{Subscriber, Wait};
pub use tally::{Evidence, Useful};
pub use votes::CheckedVotes;
pub use want::{CheckedWant, WantChecker};

/// For each gateway, since a bad one may cancel nothing.
const MAX_OPEN_PAYSLIPS: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();
/// Callers can fill this cache of grants at no cost to themselves.
const MAX_LOOKED_UP: u64 = 1 << 18;
/// A long wait ends in a crowd, which takes a gateway longer to serve. So its head start is a twentieth of the wait.
const HEAD_START_MS_PER_S: u64 = 50;
const MAX_HEAD_START_MS: u64 = 2_500;

/// All of a key node but its dealings with operators. Times are milliseconds on any clock that never runs backward.
pub struct Requests {
    bounds: Bounds,
    head: u64,
    /// Unix seconds, by the newest block. Expiry is held against it, so the node needs no clock while blocks come.
    timestamp: u64,
    polled_ms: u64,
    finalized: BlockId,
    index: LedgerIndex,
    subscribers: BTreeMap<SubscriberId, Subscriber>,
    /// What callers have had looked up in final blocks. It is kept apart, or they could push out what is new.
    looked_up: LedgerIndex,
    roots: Roots,
    /// The streams, with the one that last began to read an old block at the end.
    load_order: Vec<SubscriberId>,
    last_subscriber: u64,
    /// For each caller, a stream that nobody reads. It brings in the requests of that caller's claims.
    claimants: BTreeMap<Caller, SubscriberId>,
    budgets: BTreeMap<Caller, PerClass<Budget>>,
    pools: PerClass<RequestPool>,
    /// The payslips that were answered, and that their gateway has not cancelled: the reader still lacks shares.
    open_payslips: BTreeMap<Caller, LruCache<(SubscriberId, RequestId), Handle>>,
    asked: u64,
    sealed: u64,
    released: u64,
    loaded: u64,
    proved: u64,
}

impl Requests {
    /// Starts after the block `finalized`, which has this timestamp. It needs nothing older.
    pub fn new(bounds: Bounds, finalized: BlockId, timestamp: u64) -> Self {
        let looked_up = bounds.grants.min(MAX_LOOKED_UP);
        Self {
            bounds,
            head: finalized.number,
            timestamp,
            polled_ms: 0,
            finalized,
            index: LedgerIndex::new(bounds.grants, bounds.grants),
            subscribers: BTreeMap::new(),
            looked_up: LedgerIndex::new(looked_up, looked_up),
            roots: Roots::default(),
            load_order: Vec::new(),
            last_subscriber: 0,
            claimants: BTreeMap::new(),
            budgets: BTreeMap::new(),
            pools: PerClass::new(|class| RequestPool::new(class, bounds, finalized.number)),
            open_payslips: BTreeMap::new(),
            asked: 0,
            sealed: 0,
            released: 0,
            loaded: 0,
            proved: 0,
        }
    }

    pub fn on_chain(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => {
                (self.head, self.timestamp) = (block.number, block.timestamp);
                self.index.learn(block);
                self.roots.learn(block);
                self.each_pool(|pool| pool.on_commit(block.timestamp));
                self.wake(Wait::Head, block.number);
            }
            ChainUpdate::Revert(block) => {
                assert!(block.number > self.finalized(), "the follower never reverts a finalized block");
                self.head = block.number - 1;
                self.index.revert(block);
                self.each_pool(|pool| pool.on_revert(block.number));
            }
            ChainUpdate::Finalize(block) => {
                self.finalized = *block;
                self.each_pool(|pool| pool.on_finalize(block.number));
                self.wake(Wait::Finality, block.number);
            }
        }
    }

    /// Lets requests expire by the node's own clock, in Unix seconds, until the next block says what time it is.
    pub fn pass_time(&mut self, timestamp: u64) {
        if timestamp > self.timestamp {
            self.timestamp = timestamp;
            self.each_pool(|pool| pool.on_commit(timestamp));
        }
    }

    /// What the fetcher of this class must be told, if anything.
    pub fn take_orders(&mut self, class: Class) -> Option<Orders> {
        self.pools[class].take_orders()
    }

    pub fn on_fetched(&mut self, class: Class, fetched: Fetched) {
        self.pools[class].on_fetched(fetched);
    }

    pub fn on_sealed(&mut self, ticket: Ticket, answer: Answer) {
        self.sealed += 1;
        self.pools[ticket.class].on_sealed(ticket, answer);
        self.deliver(ticket.class);
    }

    /// What to do now. Call it every few milliseconds, and then send what the streams have room for.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Action> {
        self.polled_ms = now_ms;
        let mut actions = Vec::new();
        self.poll_intake(now_ms, &mut actions);
        self.poll_roots(now_ms, &mut actions);
        for pool in self.pools.iter_mut() {
            actions.extend(std::iter::from_fn(|| pool.next_job()).map(Action::Seal));
        }
        actions
    }

    /// The next message for a subscriber. Ask only when its stream has room.
    pub fn next_push(&mut self, id: SubscriberId, now_ms: u64) -> Option<Shares> {
        let caller = self.subscribers.get(&id)?.caller;
        for class in Class::ALL {
            let callers = self.budgets.values().filter(|budgets| budgets[class].debts() > 0).count() as u64;
            let budget = &mut self.budgets.get_mut(&caller)?[class];
            while let Some(debt) = budget.pay(|width| self.pools[class].congestion(width), callers, now_ms) {
                self.subscribers
                    .get_mut(&debt.stream)
                    .expect("a stream's debts go with it")
                    .on_paid(class, &debt);
            }
        }
        self.subscriber(id).next_push(now_ms)
    }

    /// What a claim must be tested against, if its request is on the ledger, final and public. After
    /// [`NotReady`](ClaimRefusal::NotReady) the node looks for the request in `block`, so asking again may succeed.
    pub fn claimable(
        &mut self,
        id: RequestId,
        block: u64,
        caller: Caller,
        now_ms: u64,
    ) -> Result<Job, ClaimRefusal> {
        let want = CheckedWant::on_ledger(id, block);
        if let Some(released) = self.pools.iter().find_map(|pool| pool.released(want.key())) {
            return released.job.clone().ok_or(ClaimRefusal::NotPublic);
        }
        let claimant = self.claimants.get(&caller).copied();
        let claimant = claimant.unwrap_or_else(|| self.subscribe(caller, Class::Covered));
        self.claimants.insert(caller, claimant);
        while self.next_push(claimant, now_ms).is_some() {}
        if !self.subscriber(claimant).wants(id) && block <= self.finalized() {
            self.add(claimant, want).map_err(|NoCredit| ClaimRefusal::Busy)?;
        }
        Err(ClaimRefusal::NotReady)
    }

    pub fn finalized(&self) -> u64 {
        self.finalized.number
    }

    /// Each fetcher [adds](CiphertextFetcher::add_to) its part.
    pub fn stats(&self) -> Stats {
        let sum = |each: &dyn Fn(&RequestPool) -> usize| self.pools.iter().map(each).sum();
        Stats {
            head: self.head,
            finalized: self.finalized(),
            waiting_requests: sum(&RequestPool::held_requests),
            held_answers: sum(&RequestPool::kept_answers),
            asked: self.asked,
            sealed: self.sealed,
            released: self.released,
            shed: self.pools.iter().map(|pool| pool.shed).sum(),
            loaded: self.loaded,
            proved: self.proved,
            ..Stats::default()
        }
    }

    /// How many requests wait for each of these. Sealing is counted in limbs.
    pub fn queues(&self, class: Class) -> [(&'static str, usize); 4] {
        let streams = || self.subscribers.values().filter(|it| it.class == class);
        [
            ("ledger", streams().map(Subscriber::unproven).sum()),
            ("credit", self.budgets.values().map(|budgets| budgets[class].debts()).sum()),
            ("sealing", self.pools[class].unsealed_limbs() as usize),
            ("subscriber", streams().map(Subscriber::unsent).sum()),
        ]
    }

    fn each_pool(&mut self, change: impl Fn(&mut RequestPool)) {
        for class in Class::ALL {
            change(&mut self.pools[class]);
            self.deliver(class);
        }
    }

    /// Passes a pool's outcomes to those who wanted them.
    ///
    /// A reader who waits for operators comes to ask every gateway, and needs only one to answer. So each gateway has a
    /// head start on the next, in which the reader usually hangs up. Payslips and public values go to all at once.
    fn deliver(&mut self, class: Class) {
        for Outcome { request, subscribers, waited_s, answer: outcome } in self.pools[class].take_outcomes() {
            self.released += if outcome.is_ok() { subscribers.len() as u64 } else { 0 };
            let head_start_ms = (waited_s * HEAD_START_MS_PER_S).min(MAX_HEAD_START_MS);
            let mut gateways = Vec::new();
            for id in subscribers {
                let caller = self.subscriber(id).caller;
                if caller != Caller::Other && !gateways.contains(&caller) {
                    gateways.push(caller);
                }
                let may_wait = class != Class::Awaited && !request.is_public;
                let rank = gateways.iter().position(|&it| it == caller).filter(|&rank| rank > 0 && may_wait);
                let held_until_ms = rank.map(|rank| self.polled_ms + rank as u64 * head_start_ms);
                self.subscriber(id).conclude(request.id, outcome.clone(), held_until_ms);
                if let (Class::Awaited, Ok(_), &[handle]) = (class, &outcome, &request.handles[..])
                    && caller != Caller::Other
                {
                    let open =
                        self.open_payslips.entry(caller).or_insert_with(|| LruCache::new(MAX_OPEN_PAYSLIPS));
                    let pool = &mut self.pools[class];
                    pool.stand_by(handle);
                    open.push((id, request.id), handle).into_iter().for_each(|(_, old)| pool.stand_down(old));
                }
            }
        }
    }
}
