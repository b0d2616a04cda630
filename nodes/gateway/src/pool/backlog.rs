//! One lane's reads that wait for key nodes to have room, and the order in which they go.
//!
//! It is oldest first, until [readers are leaving](crate::departures). Those that it then passes over together have one
//! flow's turns and all spare ones, newest first.

use std::cmp::Reverse;

use foldhash::HashMap;
use veilpay_reads::Flow;

use super::{ReaderQueue, Route, Serial};
use crate::departures::{Departures, FRESH_MS};

/// The time by which a request stands in its flow.
pub type Place = (u64, Serial);
/// The same among those that were passed over, where a setback makes a request older.
type LaterPlace = Reverse<(i64, Serial)>;

#[derive(Clone, Copy)]
pub struct Wait {
    /// From when it could have been answered.
    pub since_ms: u64,
    /// How far it stands behind a new first call that came with it.
    pub setback_ms: u64,
}

#[derive(Debug, Default)]
pub struct Backlog {
    in_order: ReaderQueue<Place>,
    passed_over: ReaderQueue<LaterPlace>,
    later_places: HashMap<Serial, LaterPlace>,
    /// Since those that were passed over had one.
    turns: usize,
    pub departures: Departures,
}

impl Backlog {
    pub(super) fn push(&mut self, Route { flow, reader, .. }: Route, place: Place, cost: u64) {
        if self.is_empty() {
            self.departures = Departures::default();
        }
        self.in_order.push(flow, reader, place, cost);
    }

    /// Returns whether the request was here.
    pub(super) fn remove(&mut self, Route { flow, reader, .. }: Route, place @ (_, serial): Place) -> bool {
        self.in_order.remove(flow, reader, place)
            || self
                .later_places
                .remove(&serial)
                .is_some_and(|later| self.passed_over.remove(flow, reader, later))
    }

    /// A tenant's turn is shared with what it has in the backlog `beside` this one, which the same workers serve.
    pub fn pop(
        &mut self,
        beside: Option<&Self>,
        now_ms: u64,
        wait_of: impl Fn(Serial) -> Wait,
    ) -> Option<Serial> {
        let is_beside = |flow| {
            beside.is_some_and(|it| {
                it.in_order.by_key().held_by(flow) + it.passed_over.by_key().held_by(flow) > 0
            })
        };
        if self.departures.are_readers_leaving() {
            self.pass_over(now_ms, wait_of);
        }
        if self.turns >= self.in_order.by_key().flows()
            && let Some(Reverse((_, serial))) = self.passed_over.pop_sharing(Flow::siblings, is_beside)
        {
            self.turns = 0;
            self.later_places.remove(&serial);
            return Some(serial);
        }
        self.turns += usize::from(!self.later_places.is_empty());
        self.in_order.pop_sharing(Flow::siblings, is_beside).map(|(_, serial)| serial)
    }

    pub fn are_readers_leaving(&self) -> bool {
        self.departures.are_readers_leaving() && !self.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.by_key().is_empty() && self.later_places.is_empty()
    }

    pub fn limbs(&self) -> u64 {
        self.in_order.by_key().total() + self.passed_over.by_key().total()
    }

    pub fn passed_over(&self) -> usize {
        self.later_places.len()
    }

    /// Until the next in order has just come. A replay gains nothing on its own flow by that.
    fn pass_over(&mut self, now_ms: u64, wait_of: impl Fn(Serial) -> Wait) {
        while let Some((flow, cost)) = self.in_order.by_key().next_turn() {
            let (place @ (_, serial), reader) =
                self.in_order.by_key().keys(flow).next().expect("it is that flow's turn");
            let Wait { since_ms, setback_ms } = wait_of(serial);

            if now_ms <= since_ms + FRESH_MS
                && (setback_ms == 0 || self.passed_over.by_key().held_by(flow) == 0)
            {
                return;
            }
            let later = Reverse(((since_ms as i64).saturating_sub_unsigned(setback_ms), serial));
            self.in_order.remove(flow, reader, place);
            self.passed_over.push(flow, reader, later, cost);
            self.later_places.insert(serial, later);
        }
    }
}
