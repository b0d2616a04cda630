//! What was asked for while an operator stood still goes before all newer work.
//!
//! Those readers have waited for the whole standstill already. Behind every new payslip they would wait as long again.
//! The backlog of a long rush is older than that, and passes nothing. See `journal/after-a-standstill.md`.

use std::ops::Range;

use super::pace::Pace;
use crate::graph::{Node, Priority};

/// An operator stood still if a payslip has waited this long, and all slots have had work for less than this meanwhile.
const LEAST_BLOCKS: u64 = 12;
const MOST_WORK_US: u64 = 2_000_000;

#[derive(Default)]
pub struct Standstill {
    /// Those of the last standstill, and as many before it, whose work it may have interrupted.
    blocks: Range<u64>,
}

impl Standstill {
    /// `first` is the first of some line.
    pub fn watch(&mut self, first: &Node, head: u64, pace: &Pace) {
        let waited = head.saturating_sub(first.covered_in);
        let is_payslip = first.priority == Priority::Awaited && !first.is_put_off();
        if is_payslip && waited >= LEAST_BLOCKS && pace.now_us < first.due_us + MOST_WORK_US * pace.slots {
            if !self.blocks.contains(&first.covered_in) {
                self.blocks.start = first.covered_in.saturating_sub(waited);
            }
            self.blocks.end = head + 1;
        }
    }

    pub fn held_up(&self, node: &Node) -> bool {
        node.priority > Priority::Covered && !node.is_put_off() && self.blocks.contains(&node.covered_in)
    }
}
