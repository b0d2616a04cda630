//! The requests that a key node holds, from their admission to their answer.
//!
//! A request is parked until all its ciphertexts are here. It holds no worker meanwhile, and stands in no
//! queue. Each lane has one bound for unanswered requests and one for answers, so nothing can crowd out another
//! kind. What is shed is not lost: it comes back when someone asks for it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Approval, Handle, MAX_REQUEST_HANDLES, RequestId, Requested};

use super::Bounds;
use super::fair::{FairQueue, Holdings};
use super::lane::{Charge, Lane, PerLane};

/// After this long, a parked request gives way to a newcomer, which could otherwise wait for hours behind junk.
/// Time enough to pull votes from a slow operator and fetch the bytes.
const TURN_MS: u64 = 15_000;

/// One signed request can come both ways. They are kept apart, since different things allow them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Way {
    Ledger,
    Direct,
}

/// Keys are in the common order, in which all key nodes serve one grantor's requests.
pub type Key = (RequestId, Way);

/// Ties an answer to the admission that it was made for. After a reorganization, a request may be back in
/// another block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    key: Key,
    serial: u64,
    pub(super) lane: Lane,
    pub(super) cost_limbs: u64,
}

impl Ticket {
    /// Whether its request is for a marked value, such as a payslip.
    pub fn is_awaited(self) -> bool {
        self.lane == Lane::Awaited
    }
}

/// A request, with the accepted ciphertext of each of its handles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub ticket: Ticket,
    pub request: Requested,
    /// The block that allows it, which the answer names.
    pub block: u64,
    pub ciphertexts: Vec<Bytes>,
}

/// A request that `block` allows, if that block becomes final.
pub struct Allowed {
    pub request: Requested,
    pub block: u64,
    /// The reader's signature, if the request came directly.
    pub signature: Option<Approval>,
}

impl Allowed {
    pub fn key(&self) -> Key {
        (self.request.id, if self.signature.is_some() { Way::Direct } else { Way::Ledger })
    }
}

pub struct Entry {
    pub allowed: Allowed,
    pub answer: Option<Answer>,
    charge: Charge,
    serial: u64,
    is_released: bool,
    ciphertexts: Vec<Option<Bytes>>,
}

#[derive(Default)]
struct Requests {
    max_waiting_handles: usize,
    max_answered_handles: usize,
    /// All that are unanswered, but for those being sealed.
    waiting: Holdings<Key>,
    /// Those that lack a ciphertext, oldest first, each with the time of its admission.
    parked: BTreeMap<u64, (Key, u64)>,
    complete: FairQueue<Key>,
    /// In order of eviction: first the answers that have been released, then the oldest.
    answered: BTreeMap<(bool, u64), Key>,
    answered_handles: usize,
}

#[derive(Default)]
pub struct RequestPool {
    serial: u64,
    entries: HashMap<Key, Entry>,
    lanes: PerLane<Requests>,
    parked_on: HashMap<Handle, BTreeSet<Key>>,
    abandoned: Vec<Handle>,
    shed: u64,
}

impl RequestPool {
    pub fn new(bounds: Bounds) -> Self {
        let part = |lane, whole: usize| {
            let divisor = match lane {
                Lane::Awaited => 4,
                Lane::Covered => 1,
                Lane::BestEffort => 16,
            };
            (whole / divisor).max(whole.min(MAX_REQUEST_HANDLES))
        };
        let lanes = PerLane::new(|lane| Requests {
            max_waiting_handles: part(lane, bounds.waiting_handles),
            max_answered_handles: part(lane, bounds.answered_handles),
            ..Requests::default()
        });
        Self { lanes, ..Self::default() }
    }

    pub fn get(&self, key: Key) -> Option<&Entry> {
        self.entries.get(&key)
    }

    /// Takes a request, unless it is the one to shed. `want` gives a ciphertext if it is at hand.
    pub fn admit(
        &mut self,
        allowed: Allowed,
        charge: Charge,
        want: impl FnMut(&Handle) -> Option<Bytes>,
        now_ms: u64,
    ) {
        let key = allowed.key();
        self.remove(key);
        if !self.make_room(key, allowed.request.handles.len(), charge, now_ms) {
            return;
        }
        self.serial += 1;
        let ciphertexts = allowed.request.handles.iter().map(want).collect();
        let entry =
            Entry { allowed, answer: None, charge, serial: self.serial, is_released: false, ciphertexts };
        for handle in entry.missing() {
            self.parked_on.entry(handle).or_default().insert(key);
        }
        let lane = &mut self.lanes[charge.lane];
        if entry.missing().next().is_some() {
            lane.parked.insert(entry.serial, (key, now_ms));
        } else {
            lane.complete.push(charge.account, key, charge.cost_limbs);
        }
        self.entries.insert(key, entry);
    }

    pub fn remove(&mut self, key: Key) {
        let Some(entry) = self.entries.remove(&key) else { return };
        let lane = &mut self.lanes[entry.charge.lane];
        lane.waiting.remove(entry.charge.account, key, entry.handles());
        lane.parked.remove(&entry.serial);
        lane.complete.remove(entry.charge.account, key);
        if lane.answered.remove(&entry.eviction_order()).is_some() {
            lane.answered_handles -= entry.handles();
        }
        for handle in entry.missing() {
            if let Some(keys) = self.parked_on.get_mut(&handle)
                && keys.remove(&key)
                && keys.is_empty()
            {
                self.parked_on.remove(&handle);
                self.abandoned.push(handle);
            }
        }
    }

    /// Drops every request that rests on this block, which was the newest, with its answer.
    pub fn revert(&mut self, block: u64) {
        let undone = self.entries.iter().filter(|(_, entry)| entry.allowed.block >= block);
        undone.map(|(&key, _)| key).collect::<BTreeSet<_>>().into_iter().for_each(|key| self.remove(key));
    }

    /// The handles whose last request has gone since this was last called.
    pub fn take_abandoned(&mut self) -> Vec<Handle> {
        let mut abandoned = std::mem::take(&mut self.abandoned);
        abandoned.retain(|handle| !self.parked_on.contains_key(handle));
        abandoned
    }

    pub fn supply(&mut self, handle: Handle, ciphertext: &Bytes) {
        for key in self.parked_on.remove(&handle).unwrap_or_default() {
            let entry = self.entries.get_mut(&key).expect("parked requests are held");
            let slots = entry.allowed.request.handles.iter().zip(&mut entry.ciphertexts);
            slots
                .filter(|(named, _)| **named == handle)
                .for_each(|(_, slot)| *slot = Some(ciphertext.clone()));
            if entry.missing().next().is_none() {
                let Charge { lane, account, cost_limbs } = entry.charge;
                self.lanes[lane].parked.remove(&entry.serial);
                self.lanes[lane].complete.push(account, key, cost_limbs);
            }
        }
    }

    pub fn next_job(&mut self, lane: Lane) -> Option<Job> {
        let (key, _) = self.lanes[lane].complete.pop()?;
        let entry = &self.entries[&key];
        self.lanes[lane].waiting.remove(entry.charge.account, key, entry.handles());
        Some(entry.job(entry.ciphertexts.iter().flatten().cloned().collect()))
    }

    /// Files an answer, and gives its request. If that was reverted meanwhile, drops the answer.
    pub fn file(&mut self, ticket: Ticket, answer: Answer) -> Option<&Allowed> {
        let entry = self.entries.get_mut(&ticket.key).filter(|entry| entry.serial == ticket.serial)?;
        // It is numbered anew, so that a request which waited long is not evicted at once.
        self.serial += 1;
        (entry.serial, entry.answer, entry.ciphertexts) = (self.serial, Some(answer), Vec::new());
        let (order, handles) = (entry.eviction_order(), entry.handles());
        self.lanes[ticket.lane].answered_handles += handles;
        while let lane = &self.lanes[ticket.lane]
            && lane.answered_handles > lane.max_answered_handles
            && let Some(&first) = lane.answered.values().next()
        {
            self.remove(first);
        }
        self.lanes[ticket.lane].answered.insert(order, ticket.key);
        self.get(ticket.key).map(|entry| &entry.allowed)
    }

    /// Notes that an answer has left. It is kept for other gateways only while there is room.
    pub fn on_released(&mut self, key: Key) {
        let Some(entry) = self.entries.get_mut(&key) else { return };
        let answered = &mut self.lanes[entry.charge.lane].answered;
        answered.remove(&entry.eviction_order());
        entry.is_released = true;
        answered.insert(entry.eviction_order(), key);
    }

    pub fn unanswered(&self) -> usize {
        self.entries.len() - self.answered()
    }

    pub fn answered(&self) -> usize {
        self.lanes.iter().map(|lane| lane.answered.len()).sum()
    }

    pub fn shed(&self) -> u64 {
        self.shed
    }

    /// Counts the newcomer in, and sheds until its lane is within its bound. Says whether the newcomer is left.
    fn make_room(&mut self, key: Key, handles: usize, charge: Charge, now_ms: u64) -> bool {
        let held_before = self.lanes[charge.lane].waiting.of(charge.account);
        self.lanes[charge.lane].waiting.insert(charge.account, key, handles);
        while let lane = &self.lanes[charge.lane]
            && lane.waiting.total() > lane.max_waiting_handles
        {
            let had_turn = lane.parked.values().next().filter(|(oldest, since_ms)| {
                since_ms + TURN_MS <= now_ms
                    && lane.waiting.of(self.entries[oldest].charge.account) >= held_before
            });
            self.shed += 1;
            match had_turn.map(|&(oldest, _)| oldest).or(lane.waiting.last()) {
                Some(other) if other != key => self.remove(other),
                _ => {
                    self.lanes[charge.lane].waiting.remove(charge.account, key, handles);
                    return false;
                }
            }
        }
        true
    }
}

impl Entry {
    pub fn job(&self, ciphertexts: Vec<Bytes>) -> Job {
        let (Allowed { request, block, .. }, Charge { lane, cost_limbs, .. }) = (&self.allowed, self.charge);
        let ticket = Ticket { key: self.allowed.key(), serial: self.serial, lane, cost_limbs };
        Job { ticket, request: request.clone(), block: *block, ciphertexts }
    }

    fn handles(&self) -> usize {
        self.allowed.request.handles.len()
    }

    fn eviction_order(&self) -> (bool, u64) {
        (!self.is_released, self.serial)
    }

    fn missing(&self) -> impl Iterator<Item = Handle> {
        let slots = self.allowed.request.handles.iter().zip(&self.ciphertexts);
        slots.filter(|(_, slot)| slot.is_none()).map(|(&handle, _)| handle)
    }
}
