//! When a payslip is due that is asked for long after it was paid for.
//!
//! Work that nobody asks for is not done in a rush, so a sponsor can save up any amount of it, whatever its bucket
//! holds. If all of that kept its place in the ledger's order, it would stand ahead of everyone's payslips. So each
//! sponsor's late work joins their line at a steady pace. It still passes all other work, and takes any spare slot.
//!
//! Time is measured here in work that has been handed out. So nothing becomes late while an operator stands still.

use alloy_primitives::map::HashMap;
use veilpay_protocol::Address;

use crate::{Policy, graph::Node};

const SECOND_US: u64 = 1_000_000;

pub struct Pace {
    pub now_us: u64,
    pub slots: u64,
    policy: Policy,
    /// By sponsor, when the last of its late work is due.
    busy_until_us: HashMap<Address, u64>,
}

impl Pace {
    pub fn new(policy: Policy, slots: u64) -> Self {
        Self { now_us: 0, slots, policy, busy_until_us: HashMap::default() }
    }

    /// Puts off work that has just become a payslip's, if it is late and its sponsor has had enough for now.
    /// What waits for work that is put off is late too, or it would gather there.
    pub fn admit(&mut self, node: &mut Node, operands_due_us: u64) {
        let in_time_us = self.in_time_us();
        if node.paid_us >= in_time_us && operands_due_us <= self.now_us {
            return;
        }
        // A sponsor has its percentage or one slot, whichever is more.
        let takes_us = node.work_us * (100 / self.policy.saved_percent.max(1)).min(self.slots);
        let until_us = self.busy_until_us.entry(node.sponsor).or_default();
        let not_before_us = if operands_due_us > self.now_us { operands_due_us } else { in_time_us };
        *until_us = not_before_us.max(*until_us) + takes_us;
        if *until_us > self.now_us {
            node.due_us = *until_us;
        }
    }

    /// Lets go of the sponsors that owe nothing. That is all of them if no payslip waits.
    pub fn advance(&mut self, has_payslips: bool) {
        let in_time_us = self.in_time_us();
        self.busy_until_us.retain(|_, until_us| has_payslips && *until_us > in_time_us);
    }

    /// Work that was paid for before this is late.
    fn in_time_us(&self) -> u64 {
        self.now_us.saturating_sub(self.policy.late_after_s * SECOND_US * self.slots)
    }
}
