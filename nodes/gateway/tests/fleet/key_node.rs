//! A key node as gateways see it: streams that it reads in turn at a limited rate, and credit for what it has judged.

use std::collections::{BTreeMap, VecDeque};

use foldhash::{HashMap, HashSet};
use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::RequestId;
use veilpay_protocol::stream::{Shares, Want, WantShares};
use veilpay_protocol::wire::Answer;

use crate::fleet::{FINALITY_BLOCKS, ciphertext, uncomputed};

const WINDOW_LIMBS: u64 = 1 << 16;
/// As parts of the work for a new request.
const REPEAT: f64 = 0.5;
const CANCEL: f64 = 0.1;

#[derive(Clone, Copy)]
pub struct Health {
    /// New requests. With none, the node is dead, and its streams are closed.
    pub per_s: u32,
    pub blocks_behind: u64,
    /// It stands still for so long in every second.
    pub stall_ms: u64,
    /// Its workers are the limit, so it returns credit as soon as a want comes, and heeds a cancellation as soon.
    pub is_generous: bool,
    /// To any gateway and back.
    pub round_trip_ms: u64,
}

#[derive(Default)]
pub struct KeyNode {
    /// By gateway.
    pub streams: BTreeMap<(usize, Lane), Stream>,
    sealed: HashSet<RequestId>,
    budget: f64,
}

#[derive(Default)]
pub struct Stream {
    /// A cancellation has no want.
    unread: VecDeque<(RequestId, Option<Want>)>,
    /// With whether it has been judged.
    wanted: HashMap<RequestId, (Want, bool)>,
    by_head: BTreeMap<u64, Vec<RequestId>>,
    /// Credit that has been returned early.
    advanced: u64,
    push: Shares,
    /// By when they arrive. The whole round trip is spent on the way back.
    on_the_wire: VecDeque<(u64, Shares)>,
}

impl Stream {
    pub fn new(lane: Lane) -> Self {
        let credit = lane.class().part_of(WINDOW_LIMBS);
        Self { push: Shares { credit, ..Shares::default() }, ..Self::default() }
    }

    pub fn receive(&mut self, WantShares { cancel, add }: WantShares, id_of: impl Fn(&Want) -> RequestId) {
        self.unread.extend(cancel.into_iter().map(|id| (id, None)));
        self.unread.extend(add.into_iter().map(|want| (id_of(&want), Some(want))));
    }

    pub fn take_pushes(&mut self, health: Health, now_ms: u64) -> impl Iterator<Item = Shares> {
        let unread = self.unread.iter().filter_map(|(_, want)| want.as_ref());
        let early = if health.is_generous { unread.map(Want::credit).sum() } else { 0 };
        self.push.credit = self.push.credit + early - std::mem::replace(&mut self.advanced, early);
        self.on_the_wire.push_back((now_ms + health.round_trip_ms, std::mem::take(&mut self.push)));
        let arrived = self.on_the_wire.iter().take_while(|(at_ms, _)| *at_ms <= now_ms).count();
        self.on_the_wire.drain(..arrived).map(|(_, push)| push)
    }

    /// Returns how many there were. Like a real key node, it drops the wants that no worker has taken yet.
    fn heed_cancellations(&mut self) -> usize {
        let mut cancelled = HashSet::default();
        for (id, want) in std::mem::take(&mut self.unread).into_iter().rev() {
            match want {
                None => _ = cancelled.insert(id),
                Some(want) if cancelled.contains(&id) => self.push.credit += want.credit(),
                want => self.unread.push_front((id, want)),
            }
        }
        cancelled.iter().for_each(|&id| self.forget(id));
        cancelled.len()
    }

    fn forget(&mut self, id: RequestId) {
        if let Some((want, false)) = self.wanted.remove(&id) {
            self.push.credit += want.credit();
        }
    }

    fn advance(&mut self, id: RequestId, head: u64) {
        let Some((want, was_judged)) = self.wanted.remove(&id) else { return };
        let Want::Direct { signed, block, delivery } = &want else { unreachable!("all reads are direct") };
        let is_judged = *block <= head;
        self.push.credit += if is_judged && !was_judged { want.credit() } else { 0 };
        if block + FINALITY_BLOCKS > head {
            self.by_head.entry(block + if is_judged { FINALITY_BLOCKS } else { 0 }).or_default().push(id);
            self.wanted.insert(id, (want, is_judged || was_judged));
            return;
        }
        if signed.request.handles == [uncomputed()] {
            return;
        }
        let ciphertexts = vec![ciphertext(); signed.request.handles.len()];
        let mut answer = Answer { ciphertexts, ..Answer::default() };
        if delivery.omits_ciphertexts {
            answer.omit_ciphertexts();
        }
        self.push.answers.push((id, answer));
    }
}

impl KeyNode {
    /// For one poll's time.
    pub fn work(&mut self, health: Health, head: u64, own_ms: u64) {
        if own_ms % 1_000 < health.stall_ms {
            return;
        }
        let head = head.saturating_sub(health.blocks_behind);
        for stream in self.streams.values_mut() {
            let later = stream.by_head.split_off(&(head + 1));
            let due = std::mem::replace(&mut stream.by_head, later);
            due.into_values().flatten().for_each(|id| stream.advance(id, head));
        }
        self.budget = self.budget.min(0.0)
            + f64::from(health.per_s) * POLL_MS as f64 / (1_000 - health.stall_ms) as f64;
        for stream in self.streams.values_mut().filter(|_| health.is_generous) {
            self.budget -= CANCEL * stream.heed_cancellations() as f64;
        }
        while self.budget > 0.0 && self.streams.values().any(|stream| !stream.unread.is_empty()) {
            for stream in self.streams.values_mut() {
                let Some((id, want)) = stream.unread.pop_front() else { continue };
                stream.forget(id);
                let Some(want) = want else {
                    self.budget -= CANCEL;
                    continue;
                };
                self.budget -= if self.sealed.insert(id) { 1.0 } else { REPEAT };
                stream.wanted.insert(id, (want, false));
                stream.advance(id, head);
            }
        }
    }
}
