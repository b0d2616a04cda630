//! The requests that a key node holds, from their block to their answer.
//!
//! A request is parked until all its ciphertexts are here. It holds no worker meanwhile, and stands in no
//! queue. Parked and answered requests have separate bounds, so neither kind can crowd out the other. What
//! is evicted is not lost: it is on the ledger, and comes back when someone asks for it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Handle, RequestId, Requested};

use super::Bounds;

/// Numbers requests in order of arrival.
type Ticket = u64;

/// How long a request is safe from those that come back, which would otherwise evict each other for ever.
/// Time enough to pull votes from a slow operator, fetch the bytes and seal an answer.
const TURN_MS: u64 = 15_000;

/// A request, with the accepted ciphertext of each of its handles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub request: Requested,
    /// The block that allows it, which the answer names.
    pub block: u64,
    pub ciphertexts: Vec<Bytes>,
}

pub struct Entry {
    pub request: Requested,
    pub block: u64,
    pub answer: Option<Answer>,
    ticket: Ticket,
    admitted_at_ms: u64,
    ciphertexts: Vec<Option<Bytes>>,
}

/// Requests, oldest first, and how many handles they name in all.
#[derive(Default)]
struct Pile {
    requests: BTreeMap<Ticket, RequestId>,
    handles: usize,
}

impl Pile {
    fn insert(&mut self, entry: &Entry) {
        self.requests.insert(entry.ticket, entry.request.id);
        self.handles += entry.request.handles.len();
    }

    fn remove(&mut self, entry: &Entry) {
        if self.requests.remove(&entry.ticket).is_some() {
            self.handles -= entry.request.handles.len();
        }
    }

    fn oldest_beyond(&self, max_handles: usize) -> Option<RequestId> {
        self.requests.values().next().copied().filter(|_| self.handles > max_handles)
    }
}

pub struct Desk {
    bounds: Bounds,
    next_ticket: Ticket,
    entries: HashMap<RequestId, Entry>,
    unanswered: Pile,
    /// Ordered by when they were answered, so that a request which waited long is not evicted at once.
    answered: Pile,
    parked: HashMap<Handle, BTreeSet<Ticket>>,
    /// Unanswered requests that have all their ciphertexts, and are not being prepared yet.
    complete: BTreeSet<Ticket>,
    abandoned: Vec<Handle>,
}

impl Desk {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            bounds,
            next_ticket: 0,
            entries: HashMap::new(),
            unanswered: Pile::default(),
            answered: Pile::default(),
            parked: HashMap::new(),
            complete: BTreeSet::new(),
            abandoned: Vec::new(),
        }
    }

    pub fn get(&self, id: RequestId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    /// Whether admitting `request` would evict only requests that have had their turn.
    pub fn has_room_for(&self, request: &Requested, now_ms: u64) -> bool {
        let needed = request.handles.len();
        let oldest = self.unanswered.requests.values().take(needed).map(|id| &self.entries[id]);
        let had_turn = oldest.take_while(|entry| entry.admitted_at_ms + TURN_MS <= now_ms);
        let freed: usize = had_turn.map(|entry| entry.request.handles.len()).sum();
        self.unanswered.handles + needed <= self.bounds.waiting_handles + freed
    }

    /// Takes a request of a canonical block, with those of its ciphertexts that are at hand.
    pub fn admit(&mut self, request: &Requested, block: u64, ciphertexts: Vec<Option<Bytes>>, now_ms: u64) {
        self.remove(request.id);
        let entry = Entry {
            request: request.clone(),
            block,
            answer: None,
            ticket: self.ticket(),
            admitted_at_ms: now_ms,
            ciphertexts,
        };
        for handle in entry.missing() {
            self.parked.entry(handle).or_default().insert(entry.ticket);
        }
        if entry.missing().next().is_none() {
            self.complete.insert(entry.ticket);
        }
        self.unanswered.insert(&entry);
        self.entries.insert(request.id, entry);
        while let Some(oldest) = self.unanswered.oldest_beyond(self.bounds.waiting_handles) {
            self.remove(oldest);
        }
    }

    pub fn remove(&mut self, id: RequestId) {
        let Some(entry) = self.entries.remove(&id) else { return };
        self.unanswered.remove(&entry);
        self.answered.remove(&entry);
        self.complete.remove(&entry.ticket);
        for handle in entry.missing() {
            if let Some(tickets) = self.parked.get_mut(&handle)
                && tickets.remove(&entry.ticket)
                && tickets.is_empty()
            {
                self.parked.remove(&handle);
                self.abandoned.push(handle);
            }
        }
    }

    /// The handles whose last request has gone since this was last called.
    pub fn take_abandoned(&mut self) -> Vec<Handle> {
        let mut abandoned = std::mem::take(&mut self.abandoned);
        abandoned.retain(|handle| !self.parked.contains_key(handle));
        abandoned
    }

    pub fn supply(&mut self, handle: Handle, ciphertext: &Bytes) {
        for ticket in self.parked.remove(&handle).unwrap_or_default() {
            let entry =
                self.entries.get_mut(&self.unanswered.requests[&ticket]).expect("parked requests are held");
            let slots = entry.request.handles.iter().zip(&mut entry.ciphertexts);
            slots
                .filter(|(named, _)| **named == handle)
                .for_each(|(_, slot)| *slot = Some(ciphertext.clone()));
            if entry.missing().next().is_none() {
                self.complete.insert(ticket);
            }
        }
    }

    /// The oldest request that can be answered.
    pub fn next_job(&mut self) -> Option<Job> {
        let entry = &self.entries[&self.unanswered.requests[&self.complete.pop_first()?]];
        Some(Job {
            request: entry.request.clone(),
            block: entry.block,
            ciphertexts: entry.ciphertexts.iter().flatten().cloned().collect(),
        })
    }

    /// Files an answer, and gives its request's block. If the request was reverted meanwhile, drops it.
    pub fn file(&mut self, id: RequestId, answer: Answer) -> Option<u64> {
        let ticket = self.ticket();
        let entry = self
            .entries
            .get_mut(&id)
            .filter(|entry| entry.answer.is_none() && entry.missing().next().is_none())?;
        self.complete.remove(&entry.ticket);
        self.unanswered.remove(entry);
        (entry.ticket, entry.answer, entry.ciphertexts) = (ticket, Some(answer), Vec::new());
        self.answered.insert(entry);
        let block = entry.block;
        while let Some(oldest) = self.answered.oldest_beyond(self.bounds.answered_handles) {
            self.remove(oldest);
        }
        Some(block)
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.requests.len()
    }

    pub fn answered(&self) -> usize {
        self.answered.requests.len()
    }

    fn ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket
    }
}

impl Entry {
    fn missing(&self) -> impl Iterator<Item = Handle> {
        self.request
            .handles
            .iter()
            .zip(&self.ciphertexts)
            .filter(|(_, slot)| slot.is_none())
            .map(|(&handle, _)| handle)
    }
}
