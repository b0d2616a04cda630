//! The allowed requests of one class, from their admission to their answer.
//!
//! A request is parked until all its ciphertexts are here, and costs only memory meanwhile. It is then sealed in its
//! flow's turn. Every answer leaves through [`RequestPool::release`].

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use lru::LruCache;
use veilpay_fair::FairQueue;
use veilpay_protocol::stream::{MAX_WANTED_HANDLES, Refused};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Class, Handle, RequestId, Requested, cost_of_reading};
use veilpay_reads::{Allowed, Flow};

use super::budget::{Congestion, Width};
use super::want::ReadPath;
use super::{Bounds, Fetched, Job, Order, Orders, SubscriberId, Ticket};

/// Keeps four workers busy for a few polls. The rest stays in the queue, where other flows can pass it.
const SEALING_LIMBS: u64 = 8_192;
/// A request takes as much memory as this many of its handles.
const HANDLES_PER_REQUEST: u64 = 2;
/// In a full pool, a request has about this long to get its ciphertexts before a newcomer takes its place.
const GRACE_S: u64 = 3;
/// Of a flow's parked requests, only the newer half can be shed, and no more than this many.
const MAX_EXPOSED: usize = 512;
/// With no more new requests than this in two blocks, asking for each at once costs next to nothing.
const FEW_REQUESTS: usize = 8;

pub type Key = (RequestId, ReadPath);

/// How a request ended.
pub struct Outcome {
    pub request: Arc<Requested>,
    /// In the order in which they came.
    pub subscribers: Vec<SubscriberId>,
    pub waited_s: u64,
    pub answer: Result<Answer, Refused>,
}

struct Entry {
    key: Key,
    allowed: Allowed,
    expiry: u64,
    /// The time of the newest block when it came.
    admitted_at: u64,
    flow: Flow,
    subscribers: Vec<SubscriberId>,
    ciphertexts: Vec<Option<Bytes>>,
    answer: Option<Answer>,
}

/// An answer that has been released, so its block is final.
pub struct Released {
    pub allowed: Allowed,
    answer: Answer,
    /// What a claim is tested against. Only a public request has it.
    pub job: Option<Job>,
}

pub struct RequestPool {
    class: Class,
    ciphertexts: LruCache<Handle, Bytes>,
    /// What the fetcher is yet to be told.
    orders: Vec<Order>,
    are_operators_behind: bool,
    /// The newest final block's number, and the newest block's time.
    finalized: u64,
    timestamp: u64,
    /// By serial number, which is never used twice.
    entries: HashMap<u64, Entry>,
    serials: HashMap<Key, u64>,
    last_serial: u64,
    /// All entries, by the memory that they take. In each flow, those that have their ciphertexts come last.
    held: FairQueue<Flow, (bool, u64)>,
    max_held: u64,
    parked: BTreeSet<(Handle, u64)>,
    /// The entries of which the fetcher is told only with the next block.
    deferred: BTreeSet<u64>,
    /// The requests that have rested on the newest block, and on the one before it while that was the newest.
    new_requests: [usize; 2],
    to_seal: FairQueue<Flow, u64>,
    /// What `to_seal` holds of each [`Width`], and what it has given out.
    queued_limbs: [u64; Width::ALL.len()],
    begun_limbs: [u64; Width::ALL.len()],
    sealing_limbs: u64,
    max_sealing_limbs: u64,
    /// The entries that rest on each block that is not final.
    unsettled: BTreeSet<(u64, u64)>,
    released: LruCache<Key, Released>,
    released_handles: u64,
    max_released_handles: u64,
    outcomes: Vec<Outcome>,
    pub shed: u64,
}

impl RequestPool {
    pub fn new(class: Class, bounds: Bounds, finalized: u64) -> Self {
        let part = |whole| Bounds::part(class, whole);
        let ciphertexts = NonZeroUsize::new(part(bounds.ciphertexts as u64) as usize);
        Self {
            class,
            ciphertexts: LruCache::new(ciphertexts.unwrap_or(NonZeroUsize::MIN)),
            orders: Vec::new(),
            are_operators_behind: false,
            finalized,
            timestamp: 0,
            entries: HashMap::default(),
            serials: HashMap::default(),
            last_serial: 0,
            held: FairQueue::default(),
            max_held: part(bounds.waiting_handles.min(MAX_WANTED_HANDLES)),
            parked: BTreeSet::new(),
            deferred: BTreeSet::new(),
            new_requests: [0; 2],
            to_seal: FairQueue::default(),
            queued_limbs: Default::default(),
            begun_limbs: Default::default(),
            sealing_limbs: 0,
            max_sealing_limbs: bounds.for_cores(SEALING_LIMBS),
            unsettled: BTreeSet::new(),
            released: LruCache::unbounded(),
            released_handles: 0,
            max_released_handles: part(bounds.answered_handles),
            outcomes: Vec::new(),
            shed: 0,
        }
    }

    /// What allowed a request that is held, or was answered lately.
    pub fn allowed(&self, key: Key) -> Option<Allowed> {
        let held = self.serials.get(&key).map(|serial| &self.entries[serial].allowed);
        held.or_else(|| Some(&self.released(key)?.allowed)).cloned()
    }

    pub fn released(&self, key: Key) -> Option<&Released> {
        self.released.peek(&key)
    }

    /// However many want a request, it is sealed once. It must not have expired.
    ///
    /// If it rests on a grant in the newest block, `head`, operators are about to list its digests, and its answer could
    /// not leave anyway. So on a busy day they are given until the next block, unless they are behind.
    pub fn admit(&mut self, key: Key, allowed: Allowed, expiry: u64, subscriber: SubscriberId, head: u64) {
        if let Some(released) = self.released.get(&key) {
            let (subscribers, answer) = (vec![subscriber], Ok(released.answer.clone()));
            return self.outcomes.push(Outcome {
                request: allowed.request,
                subscribers,
                waited_s: 0,
                answer,
            });
        }
        if let Some(entry) = self.serials.get(&key).and_then(|serial| self.entries.get_mut(serial)) {
            return entry.subscribers.push(subscriber);
        }
        self.last_serial += 1;
        let (serial, flow) = (self.last_serial, Flow::of(&allowed.request));
        let ciphertexts = vec![None; allowed.request.handles.len()];
        let is_new = key.1 != ReadPath::Ledger
            && self.class != Class::BestEffort
            && allowed.block == head
            && head > self.finalized;
        self.new_requests[0] += usize::from(is_new);
        let is_busy = self.new_requests.iter().sum::<usize>() > FEW_REQUESTS;
        if allowed.block > self.finalized {
            self.unsettled.insert((allowed.block, serial));
        }
        let entry = Entry {
            key,
            allowed,
            expiry,
            admitted_at: self.timestamp,
            flow,
            subscribers: vec![subscriber],
            ciphertexts,
            answer: None,
        };
        self.held.push(flow, (false, serial), entry.size());
        self.serials.insert(key, serial);
        self.entries.insert(serial, entry);
        self.deferred.insert(serial);
        if !is_new || !is_busy || self.are_operators_behind {
            self.fetch(serial);
        }

        // Key nodes need not agree on what goes: a gateway keeps the answers that it has, and asks the others again.
        while self.held.total() > self.max_held
            && self.entries.len() > 1
            && let Some(victim) = self.next_to_shed(serial)
        {
            self.shed += 1;
            self.refuse(victim, Refused::Shed);
        }
    }

    pub fn leave(&mut self, key: Key, subscriber: SubscriberId) {
        let Some(&serial) = self.serials.get(&key) else { return };
        let subscribers = &mut self.entries.get_mut(&serial).expect("a serial names an entry").subscribers;
        subscribers.retain(|&other| other != subscriber);
        if subscribers.is_empty() {
            self.remove(serial);
        }
    }

    pub fn on_commit(&mut self, timestamp: u64) {
        (self.timestamp, self.new_requests) = (timestamp, [0, self.new_requests[0]]);
        self.fetch_deferred();
    }

    /// Drops every request that rests on this block, which was the newest, with its answer.
    pub fn on_revert(&mut self, block: u64) {
        for (_, serial) in self.unsettled.split_off(&(block, 0)) {
            self.refuse(serial, Refused::NotAllowed);
        }
    }

    pub fn on_finalize(&mut self, block: u64) {
        self.finalized = block;
        let later = self.unsettled.split_off(&(block + 1, 0));
        for (_, serial) in std::mem::replace(&mut self.unsettled, later) {
            self.fetch(serial);
            self.release(serial);
        }
    }

    pub fn take_orders(&mut self) -> Option<Orders> {
        (!self.orders.is_empty()).then(|| Orders(std::mem::take(&mut self.orders)))
    }

    pub fn on_fetched(&mut self, Fetched { ciphertexts, are_operators_behind }: Fetched) {
        self.are_operators_behind = are_operators_behind;
        ciphertexts.into_iter().for_each(|(handle, ciphertext)| self.on_ciphertext(handle, ciphertext));
        if are_operators_behind {
            self.fetch_deferred();
        }
    }

    /// `ciphertext` must be the handle's accepted one.
    pub fn on_ciphertext(&mut self, handle: Handle, ciphertext: Bytes) {
        let parked: Vec<_> = self.parked.extract_if((handle, 0)..=(handle, u64::MAX), |_| true).collect();
        // Even the fetcher that sent it may have begun anew, on a want that crossed it.
        self.orders.extend((!parked.is_empty()).then_some(Order::Forget(handle)));
        for (_, serial) in parked {
            let entry = self.entries.get_mut(&serial).expect("parked requests are held");
            let slots = entry.allowed.request.handles.iter().zip(&mut entry.ciphertexts);
            slots
                .filter(|(named, _)| **named == handle)
                .for_each(|(_, slot)| *slot = Some(ciphertext.clone()));
            self.queue_if_complete(serial);
        }
        self.ciphertexts.put(handle, ciphertext);
    }

    pub fn stand_by(&mut self, handle: Handle) {
        self.orders.push(Order::StandBy(handle));
    }

    pub fn stand_down(&mut self, handle: Handle) {
        self.orders.push(Order::StandDown(handle));
    }

    pub fn next_job(&mut self) -> Option<Job> {
        if self.sealing_limbs >= self.max_sealing_limbs {
            return None;
        }
        let (serial, cost) = self.to_seal.pop_sharing(Flow::siblings)?;
        let flow = self.entries[&serial].flow;
        *self.queued_limbs(flow) -= cost;
        self.begun_limbs[Width::of(self.class, flow) as usize] += cost;
        self.sealing_limbs += cost;
        Some(self.entries[&serial].job(Ticket { class: self.class, serial, cost }))
    }

    /// If its request has gone meanwhile, the answer is dropped.
    pub fn on_sealed(&mut self, ticket: Ticket, answer: Answer) {
        self.sealing_limbs -= ticket.cost;
        if let Some(entry) = self.entries.get_mut(&ticket.serial) {
            entry.answer = Some(answer);
            self.release(ticket.serial);
        }
    }

    /// `None` unless the workers are behind with requests of this width.
    pub fn congestion(&self, width: Width) -> Option<Congestion> {
        let (begun_limbs, batch_limbs) = (self.begun_limbs[width as usize], self.max_sealing_limbs);
        (self.queued_limbs[width as usize] > batch_limbs).then_some(Congestion { begun_limbs, batch_limbs })
    }

    pub fn take_outcomes(&mut self) -> Vec<Outcome> {
        std::mem::take(&mut self.outcomes)
    }

    pub fn held_requests(&self) -> usize {
        self.entries.len()
    }

    pub fn unsealed_limbs(&self) -> u64 {
        self.queued_limbs.iter().sum::<u64>() + self.sealing_limbs
    }

    pub fn kept_answers(&self) -> usize {
        self.released.len()
    }

    /// A revert takes with it every request that rests on its block. So the block that is final at an entry's height
    /// is the very one that allowed it.
    fn release(&mut self, serial: u64) {
        let entry = &self.entries[&serial];
        let Some(answer) = entry.answer.clone().filter(|_| entry.allowed.block <= self.finalized) else {
            return;
        };
        if self.timestamp > entry.expiry {
            return self.refuse(serial, Refused::NotAllowed);
        }
        let ticket = Ticket { class: self.class, serial, cost: 0 };
        let job = entry.allowed.request.is_public.then(|| entry.job(ticket));
        let (key, allowed) = self.conclude(serial, Ok(answer.clone()));

        self.released_handles += allowed.request.handles.len() as u64;
        while self.released_handles > self.max_released_handles
            && let Some((_, oldest)) = self.released.pop_lru()
        {
            self.released_handles -= oldest.allowed.request.handles.len() as u64;
        }
        self.released.put(key, Released { allowed, answer, job });
    }

    /// One of the flow that holds most, and never one of its oldest: operators are asked for those first, so all their
    /// work would be thrown away. The oldest of the others goes once it has had its time, so that requests which are
    /// never computed cannot keep every place. Until then newcomers take each other's place, or a caller that asked for
    /// whatever was shed would turn them over before any was done.
    fn next_to_shed(&self, newcomer: u64) -> Option<u64> {
        let flow = self.held.largest()?;
        let newest_first = || self.held.keys_in(flow, ..(true, 0)).rev().map(|(_, serial)| serial);
        let exposed = || newest_first().take(newest_first().take(2 * MAX_EXPOSED).count() / 2 + 1);
        let Some(oldest) = exposed().last() else { return Some(self.held.keys(flow).next_back()?.1) };
        if self.timestamp >= self.entries[&oldest].admitted_at + GRACE_S {
            return Some(oldest);
        }
        // The one before the newcomer goes, unless it is the flow's oldest: two would evict each other for ever.
        let spares_newcomer = newest_first().nth(2).is_some();
        newest_first().find(|&serial| !spares_newcomer || serial != newcomer)
    }

    fn fetch_deferred(&mut self) {
        self.deferred.clone().into_iter().for_each(|serial| self.fetch(serial));
    }

    fn fetch(&mut self, serial: u64) {
        if !self.deferred.remove(&serial) {
            return;
        }
        let entry = self.entries.get_mut(&serial).expect("deferred requests are held");
        for (&handle, slot) in entry.allowed.request.handles.iter().zip(&mut entry.ciphertexts) {
            *slot = self.ciphertexts.get(&handle).cloned();
            self.orders.extend(slot.is_none().then_some(Order::Want(handle, entry.flow)));
            if self.class == Class::Awaited {
                self.orders.push(Order::StandBy(handle));
            }
        }
        self.parked.extend(entry.missing().map(|handle| (handle, serial)));
        self.queue_if_complete(serial);
    }

    fn queue_if_complete(&mut self, serial: u64) {
        let entry = &self.entries[&serial];
        if entry.missing().next().is_none() {
            self.held.remove(entry.flow, (false, serial));
            self.held.push(entry.flow, (true, serial), entry.size());
            let (flow, cost) = (entry.flow, entry.cost());
            self.to_seal.push(flow, serial, cost);
            *self.queued_limbs(flow) += cost;
        }
    }

    fn queued_limbs(&mut self, flow: Flow) -> &mut u64 {
        &mut self.queued_limbs[Width::of(self.class, flow) as usize]
    }

    fn refuse(&mut self, serial: u64, refused: Refused) {
        self.conclude(serial, Err(refused));
    }

    fn conclude(&mut self, serial: u64, answer: Result<Answer, Refused>) -> (Key, Allowed) {
        let Entry { key, allowed, subscribers, admitted_at, .. } = self.remove(serial);
        let waited_s = self.timestamp.saturating_sub(admitted_at);
        self.outcomes.push(Outcome { request: allowed.request.clone(), subscribers, waited_s, answer });
        (key, allowed)
    }

    fn remove(&mut self, serial: u64) -> Entry {
        let entry = self.entries.remove(&serial).expect("an entry is removed once");
        self.serials.remove(&entry.key);
        self.held.remove(entry.flow, (entry.missing().next().is_none(), serial));
        if self.to_seal.remove(entry.flow, serial) {
            *self.queued_limbs(entry.flow) -= entry.cost();
        }
        self.unsettled.remove(&(entry.allowed.block, serial));
        if self.deferred.remove(&serial) {
            return entry;
        }
        for handle in entry.missing() {
            self.parked.remove(&(handle, serial));
            if self.parked.range((handle, 0)..=(handle, u64::MAX)).next().is_none() {
                self.orders.push(Order::Forget(handle));
            } else {
                self.orders.push(Order::Leave(handle, entry.flow));
            }
        }
        if self.class == Class::Awaited {
            entry.allowed.request.handles.iter().for_each(|&handle| self.stand_down(handle));
        }
        entry
    }
}

impl Entry {
    fn cost(&self) -> u64 {
        cost_of_reading(&self.allowed.request.handles)
    }

    fn size(&self) -> u64 {
        HANDLES_PER_REQUEST + self.ciphertexts.len() as u64
    }

    fn job(&self, ticket: Ticket) -> Job {
        let ciphertexts = self.ciphertexts.iter().flatten().cloned().collect();
        Job { ticket, request: self.allowed.request.clone(), block: self.allowed.block, ciphertexts }
    }

    fn missing(&self) -> impl Iterator<Item = Handle> {
        let slots = self.allowed.request.handles.iter().zip(&self.ciphertexts);
        slots.filter(|(_, slot)| slot.is_none()).map(|(&handle, _)| handle)
    }
}
