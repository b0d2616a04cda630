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
    /// The same for all stragglers together.
    stragglers_until_us: u64,
}

impl Pace {
    pub fn new(policy: Policy, slots: u64) -> Self {
        Self { now_us: 0, slots, policy, busy_until_us: HashMap::default(), stragglers_until_us: 0 }
    }

    /// Puts off work that has just become a payslip's, if it is late and its sponsor has had enough for now.
    /// What waits for work that is put off is late too, or it would gather there.
    pub fn admit(&mut self, node: &mut Node, operands_due_us: u64) {
        let in_time_us = self.in_time_us();
        if node.paid_us >= in_time_us && operands_due_us <= self.now_us {
            return;
        }
        let takes_us = self.takes_us(node.work_us);
        let until_us = self.busy_until_us.entry(node.sponsor).or_default();
        let not_before_us = if operands_due_us > self.now_us { operands_due_us } else { in_time_us };
        *until_us = not_before_us.max(*until_us) + takes_us;
        if *until_us > self.now_us {
            node.due_us = *until_us;
        }
    }

    /// Stragglers join the back of the line, all together at one sponsor's pace.
    pub fn admit_straggler(&mut self, node: &mut Node) {
        self.stragglers_until_us = self.stragglers_until_us.max(self.now_us) + self.takes_us(node.work_us);
        (node.due_us, node.is_for_stragglers) = (self.stragglers_until_us, true);
    }

    /// Counts others' work toward `sponsor`'s pace, if it is then due before `due_us`. Returns when that is.
    pub fn take_over(&mut self, sponsor: Address, work_us: u64, due_us: u64) -> Option<u64> {
        let busy_until_us = self.busy_until_us.get(&sponsor).copied().unwrap_or(0);
        let until_us = self.in_time_us().max(busy_until_us) + self.takes_us(work_us);
        (until_us < due_us).then_some(until_us).inspect(|&it| _ = self.busy_until_us.insert(sponsor, it))
    }

    /// A sponsor has its percentage or one slot, whichever is more.
    fn takes_us(&self, work_us: u64) -> u64 {
        work_us * (100 / self.policy.saved_percent.max(1)).min(self.slots)
    }

    /// Lets go of the sponsors that owe nothing. That is all of them if no payslip waits.
    pub fn advance(&mut self, has_payslips: bool) {
        let in_time_us = self.in_time_us();
        self.busy_until_us.retain(|_, until_us| has_payslips && *until_us > in_time_us);
        if !has_payslips {
            self.stragglers_until_us = 0;
        }
    }

    /// Work that was paid for before this is late.
    pub fn in_time_us(&self) -> u64 {
        self.now_us.saturating_sub(self.policy.late_after_s * SECOND_US * self.slots)
    }
}
