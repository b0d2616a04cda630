//! The requests that wait for screening. Nothing is known of them yet but who brought them, and accounts are free.
//! So network addresses take turns, and the readers at one address share its turn. Those that are
//! [passed over](crate::departures) get the turns that are left, newest first.
//!
//! None is refused here, since an honest one cannot be told from the rest. The server charges each to its caller.

use std::collections::BTreeSet;
use std::net::IpAddr;

use foldhash::HashMap;
use veilpay_fair::FairQueue;
use veilpay_protocol::Address;

use super::Serial;
use crate::departures::Departures;

/// The ledger may be screening a hedged call for another gateway too, so one goes for so many first calls.
const FIRST_CALLS_PER_HEDGED: usize = 15;

#[derive(Clone, Copy, Debug)]
pub struct Waiting {
    pub caller: IpAddr,
    pub reader: Address,
    pub cost: u64,
    pub is_hedged: bool,
}

#[derive(Debug, Default)]
pub struct Unscreened {
    waiting: HashMap<Serial, Waiting>,
    /// Of first calls, and of hedged ones.
    lines: [Lines; 2],
    first_calls_since_hedged: usize,
    pub departures: Departures,
}

#[derive(Debug, Default)]
struct Lines {
    readers: HashMap<IpAddr, FairQueue<Address, Serial>>,
    /// One item for each address, at the cost of what it was last served.
    turns: FairQueue<IpAddr, IpAddr>,
    passed_over: BTreeSet<Serial>,
}

impl Unscreened {
    pub fn push(&mut self, serial: Serial, waiting @ Waiting { caller, reader, cost, is_hedged }: Waiting) {
        if self.waiting.is_empty() {
            self.departures = Departures::default();
        }
        self.waiting.insert(serial, waiting);
        let Lines { readers, turns, .. } = &mut self.lines[usize::from(is_hedged)];
        if !readers.contains_key(&caller) {
            turns.push(caller, caller, cost);
        }
        readers.entry(caller).or_default().push(reader, serial, cost);
    }

    /// A request waits at the less crowded of the addresses that bring it. Otherwise whoever has seen one could
    /// bring it first, and put it behind its own flood.
    pub fn join(&mut self, serial: Serial, caller: IpAddr, is_hedged: bool) {
        let Some(&before) = self.waiting.get(&serial) else { return };
        let is_better = self.held_at(caller) + before.cost < self.held_at(before.caller);
        if is_better || before.is_hedged && !is_hedged {
            let caller = if is_better { caller } else { before.caller };
            self.remove(serial);
            self.push(serial, Waiting { caller, is_hedged: before.is_hedged && is_hedged, ..before });
        }
    }

    pub fn held_at(&self, caller: IpAddr) -> u64 {
        self.lines.iter().filter_map(|lines| lines.readers.get(&caller)).map(FairQueue::total).sum()
    }

    pub fn contains(&self, serial: Serial) -> bool {
        self.waiting.contains_key(&serial)
    }

    pub fn remove(&mut self, serial: Serial) {
        let Some(Waiting { caller, reader, is_hedged, .. }) = self.waiting.remove(&serial) else { return };
        let lines = &mut self.lines[usize::from(is_hedged)];
        lines.passed_over.remove(&serial);
        if lines.readers.get_mut(&caller).is_some_and(|readers| readers.remove(reader, serial)) {
            lines.close_if_empty(caller);
        }
    }

    pub fn pop(&mut self, has_just_come: impl Fn(Serial) -> bool) -> Option<Serial> {
        let may_go = |serial| !self.departures.are_readers_leaving() || has_just_come(serial);
        let next = usize::from(self.first_calls_since_hedged >= FIRST_CALLS_PER_HEDGED);
        let serial = self.lines[next].pop(may_go).or_else(|| self.lines[1 - next].pop(may_go))?;
        let is_hedged = self.waiting.remove(&serial)?.is_hedged;
        self.first_calls_since_hedged = if is_hedged { 0 } else { self.first_calls_since_hedged + 1 };
        Some(serial)
    }
}

impl Lines {
    fn pop(&mut self, may_go: impl Fn(Serial) -> bool) -> Option<Serial> {
        while let Some((caller, _)) = self.turns.pop() {
            let (serial, cost) = self.readers.get_mut(&caller)?.pop()?;
            self.turns.push(caller, caller, cost);
            self.close_if_empty(caller);
            if may_go(serial) {
                return Some(serial);
            }
            self.passed_over.insert(serial);
        }
        self.passed_over.pop_last()
    }

    fn close_if_empty(&mut self, caller: IpAddr) {
        if self.readers[&caller].is_empty() {
            self.readers.remove(&caller);
            self.turns.remove(caller, caller);
        }
    }
}
