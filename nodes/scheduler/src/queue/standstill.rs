//! What was asked for while an operator stood still goes before newer work.
//!
//! Those readers have waited for the whole standstill already. Behind every new payslip they would wait as long again.
//! Only work passes that a mark would have put ahead of those payslips too. So a sponsor gains nothing by it, and the
//! backlog of a long rush stays where it is. See `journal/what-lanes-cost.md`.

use std::ops::Range;

use super::pace::Pace;
use crate::graph::{Graph, Node, Priority};

/// An operator stood still if a payslip has waited this long, and all slots have had work for less than this meanwhile.
const LEAST_BLOCKS: u64 = 12;
const MOST_WORK_US: u64 = 2_000_000;

/// Its times are in work that has been handed out, as those of a [`Pace`] are.
#[derive(Default)]
pub struct Standstill {
    /// Of the work that was not late when the last standstill ended.
    due_us: Range<u64>,
    lapses_us: u64,
}

impl Standstill {
    /// `firsts` are the first of each line.
    pub fn watch(&mut self, firsts: &[&Node], graph: &Graph, head: u64, pace: &Pace) {
        let stood_still = |it: &&Node| {
            it.priority == Priority::Awaited
                && !it.is_put_off()
                && it.covered_in + LEAST_BLOCKS <= head
                && pace.now_us < it.due_us + MOST_WORK_US * pace.slots
        };
        if firsts.iter().any(stood_still) {
            self.due_us = pace.in_time_us()..pace.now_us + 1;
            // Lanes may take half of the time.
            self.lapses_us = pace.now_us + 2 * graph.work_us(Priority::LongTotal);
        } else if pace.now_us >= self.lapses_us {
            *self = Self::default();
        }
    }

    pub fn held_up(&self, node: &Node) -> bool {
        node.priority > Priority::Covered && !node.is_put_off() && self.due_us.contains(&node.due_us)
    }
}
