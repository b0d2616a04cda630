//! The waits that an operator with no overhead and no faults would give. Some limits are stated in terms of them.
//! The arithmetic follows `scenarios/ideal.py`, which is the definition.

use std::collections::VecDeque;

use crate::{FINALITY_BLOCKS, PayTransaction, Scenario};

/// To a tenth of a second, as `ideal.py` prints them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IdealWaits {
    pub payslip_p99_s: f64,
    /// Zero if nobody opens a statement.
    pub statement_p99_s: f64,
}

impl Scenario {
    /// Opened payslips are computed first, in ledger order, and the rest of opened statements only when none waits.
    pub fn ideal_waits(&self) -> IdealWaits {
        let (payments, block_s) = (self.pay_transactions(), self.ledger.block_ms as f64 / 1e3);
        let (opened, add_s) = (self.pay.payslip_share / self.pad.slots as f64, self.pad.add_ms / 1e3);
        let payslip_s = opened * ((self.pad.input_ms + 5.0 * self.pad.mul_ms) / 1e3 + 6.0 * add_s);
        let rest_s = opened * self.pay.statement_share * 8.0 * add_s;
        IdealWaits {
            payslip_p99_s: p99(payslip_waits(&payments, payslip_s, block_s)),
            statement_p99_s: if rest_s > 0.0 {
                p99(statement_waits(&payments, payslip_s, rest_s, block_s))
            } else {
                0.0
            },
        }
    }
}

fn block_of(pay: &PayTransaction, block_s: f64) -> u64 {
    (pay.due_s / block_s) as u64 + 1
}

/// A payment opens when it is computed and final.
fn wait_s(pay: &PayTransaction, computed_s: f64, block_s: f64) -> f64 {
    computed_s.max((block_of(pay, block_s) + FINALITY_BLOCKS) as f64 * block_s) - pay.due_s
}

fn payslip_waits(payments: &[PayTransaction], payslip_s: f64, block_s: f64) -> Vec<f64> {
    let mut busy_until_s = 0.0_f64;
    let each = payments.iter().flat_map(|pay| std::iter::repeat_n(pay, pay.workers.len()));
    each.map(|pay| {
        busy_until_s = busy_until_s.max(block_of(pay, block_s) as f64 * block_s) + payslip_s;
        wait_s(pay, busy_until_s, block_s)
    })
    .collect()
}

fn statement_waits(payments: &[PayTransaction], payslip_s: f64, rest_s: f64, block_s: f64) -> Vec<f64> {
    let (mut arrivals, mut queue, mut waits) = (payments.iter().peekable(), VecDeque::new(), Vec::new());
    let (mut ahead_s, mut block) = (0.0_f64, 0);
    while arrivals.peek().is_some() || !queue.is_empty() {
        while let Some(pay) = arrivals.next_if(|pay| block_of(pay, block_s) == block) {
            ahead_s += pay.workers.len() as f64 * payslip_s;
            queue.push_back((pay, pay.workers.len() as f64 * rest_s));
        }
        let mut free_s = (block_s - ahead_s).max(0.0);
        (ahead_s, block) = ((ahead_s - block_s).max(0.0), block + 1);
        while let Some((pay, cost_s)) = queue.pop_front_if(|(_, cost_s)| *cost_s <= free_s) {
            free_s -= cost_s;
            waits.extend(std::iter::repeat_n(
                wait_s(pay, block as f64 * block_s - free_s, block_s),
                pay.workers.len(),
            ));
        }
        queue.front_mut().into_iter().for_each(|(_, cost_s)| *cost_s -= free_s);
    }
    waits
}

fn p99(mut waits_s: Vec<f64>) -> f64 {
    waits_s.sort_by(f64::total_cmp);
    let rank = (waits_s.len() * 99).div_ceil(100).saturating_sub(1);
    waits_s.get(rank).map_or(0.0, |wait_s| (wait_s * 10.0).round() / 10.0)
}
