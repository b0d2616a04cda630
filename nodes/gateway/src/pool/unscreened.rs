//! The requests that wait for screening. Nothing is known of them yet but who brought them, and accounts are free.
//! So network addresses take turns, and the readers at one address share its turn.
//!
//! None is refused here, since an honest one cannot be told from the rest. The server charges each to its caller.

use std::net::IpAddr;

use foldhash::HashMap;
use veilpay_fair::FairQueue;
use veilpay_protocol::Address;

use super::Serial;

#[derive(Clone, Copy, Debug)]
struct Waiting {
    caller: IpAddr,
    reader: Address,
    cost: u64,
}

#[derive(Debug, Default)]
pub struct Unscreened {
    waiting: HashMap<Serial, Waiting>,
    readers: HashMap<IpAddr, FairQueue<Address, Serial>>,
    /// One item for each address, at the cost of what it was last served.
    turns: FairQueue<IpAddr, IpAddr>,
}

impl Unscreened {
    pub fn push(&mut self, serial: Serial, caller: IpAddr, reader: Address, cost: u64) {
        if !self.readers.contains_key(&caller) {
            self.turns.push(caller, caller, cost);
        }
        self.waiting.insert(serial, Waiting { caller, reader, cost });
        self.readers.entry(caller).or_default().push(reader, serial, cost);
    }

    /// A request waits at the less crowded of the addresses that bring it. Otherwise whoever has seen one could
    /// bring it first, and put it behind its own flood.
    pub fn join(&mut self, serial: Serial, caller: IpAddr) {
        let is_better = |it: &Waiting| self.held_at(caller) + it.cost < self.held_at(it.caller);
        if let Some(Waiting { reader, cost, .. }) = self.waiting.get(&serial).copied().filter(is_better) {
            self.remove(serial);
            self.push(serial, caller, reader, cost);
        }
    }

    pub fn held_at(&self, caller: IpAddr) -> u64 {
        self.readers.get(&caller).map_or(0, FairQueue::total)
    }

    pub fn remove(&mut self, serial: Serial) {
        let Some(Waiting { caller, reader, .. }) = self.waiting.remove(&serial) else { return };
        let readers = self.readers.entry(caller).or_default();
        readers.remove(reader, serial);
        if readers.is_empty() {
            self.readers.remove(&caller);
            self.turns.remove(caller, caller);
        }
    }

    pub fn pop(&mut self) -> Option<Serial> {
        let (caller, _) = self.turns.pop()?;
        let (serial, cost) = self.readers.get_mut(&caller)?.pop()?;
        self.turns.push(caller, caller, cost);
        self.remove(serial);
        Some(serial)
    }
}
