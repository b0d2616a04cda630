//! Calls that wait at the gate, in a line for each address.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;

use tokio::sync::oneshot;

use super::{SPACING_MS, Turn};
use crate::departures::FRESH_MS;

/// A call's time, and its place among all arrivals.
type Key = (u64, u64);

#[derive(Default)]
pub struct Lines {
    lines: HashMap<IpAddr, Line>,
    /// Each line, by the time at which its first call counts as having come.
    order: BTreeSet<(u64, IpAddr)>,
    /// The same by the newest of its calls that were passed over.
    later_order: BTreeSet<(u64, IpAddr)>,
    calls: usize,
}

#[derive(Default)]
struct Line {
    calls: BTreeMap<Key, oneshot::Sender<Turn>>,
    passed_over: BTreeMap<Key, oneshot::Sender<Turn>>,
    not_before_ms: u64,
}

impl Line {
    fn len(&self) -> usize {
        self.calls.len() + self.passed_over.len()
    }
}

impl Lines {
    pub fn push(&mut self, caller: IpAddr, key: Key, call: oneshot::Sender<Turn>) {
        self.change_line(caller, |line| line.calls.insert(key, call));
    }

    pub fn remove(&mut self, caller: IpAddr, key: Key) -> Option<oneshot::Sender<Turn>> {
        self.change_line(caller, |line| line.calls.remove(&key).or_else(|| line.passed_over.remove(&key)))
    }

    pub fn len(&self) -> usize {
        self.calls
    }

    pub fn addresses(&self) -> usize {
        self.lines.len()
    }

    pub fn len_at(&self, caller: IpAddr) -> usize {
        self.lines.get(&caller).map_or(0, Line::len)
    }

    pub fn oldest_ms_at(&self, caller: IpAddr) -> Option<u64> {
        let line = self.lines.get(&caller)?;
        line.passed_over.keys().chain(line.calls.keys()).next().map(|&(queued_ms, _)| queued_ms)
    }

    pub fn next_ms(&self) -> Option<u64> {
        self.order.first().or(self.later_order.last()).map(|&(at_ms, _)| at_ms)
    }

    /// Until the next in order has just come.
    pub fn pass_over(&mut self, now_ms: u64) {
        while let Some(&(_, caller)) = self.order.first()
            && self.lines[&caller].calls.keys().next().is_some_and(|(at_ms, _)| at_ms + FRESH_MS < now_ms)
        {
            self.change_line(caller, |line| {
                let stale = line.calls.extract_if(..(now_ms - FRESH_MS, 0), |_, _| true);
                line.passed_over.extend(stale);
            });
        }
    }

    /// Those that were passed over get the turns that nobody's time has come for, newest first.
    pub fn pop(&mut self, now_ms: u64) -> Option<oneshot::Sender<Turn>> {
        if self.order.first().is_none_or(|&(at_ms, _)| at_ms > now_ms)
            && let Some(&(_, caller)) = self.later_order.last()
        {
            return self.change_line(caller, |line| line.passed_over.pop_last().map(|(_, call)| call));
        }
        let &(at_ms, caller) = self.order.first()?;
        self.change_line(caller, |line| {
            line.not_before_ms = now_ms.min(at_ms + SPACING_MS);
            line.calls.pop_first().map(|(_, call)| call)
        })
    }

    fn change_line<T>(&mut self, caller: IpAddr, change: impl FnOnce(&mut Line) -> T) -> T {
        let mut line = self.lines.remove(&caller).unwrap_or_default();
        let place = |line: &Line| Some((line.calls.keys().next()?.0.max(line.not_before_ms), caller));
        let later_place = |line: &Line| Some((line.passed_over.keys().next_back()?.0, caller));
        place(&line).inspect(|old| _ = self.order.remove(old));
        later_place(&line).inspect(|old| _ = self.later_order.remove(old));
        self.calls -= line.len();
        let outcome = change(&mut line);
        self.calls += line.len();
        self.order.extend(place(&line));
        self.later_order.extend(later_place(&line));
        if line.len() > 0 {
            self.lines.insert(caller, line);
        }
        outcome
    }
}
