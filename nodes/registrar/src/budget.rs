//! How many calls the relayer pays for. It has no clock or IO of its own.

use std::num::NonZeroUsize;

use veilpay_fair::{TokenBucket, TokenBuckets};
use veilpay_payroll::Employee;
use veilpay_protocol::Address;

/// A first advance takes four calls, and each later one two. A spend takes up to three.
const WORKER_CALLS_PER_DAY: u64 = 40;
/// The day's calls are cut into this many shares, and each sponsor has one.
const SHARES: u64 = 10;
/// For the sponsors who have used up their own, as on a payday. So one leaves the others half of the calls.
const SPARE_SHARES: u64 = 4;
/// A call costs as many tokens as a day has seconds, so that calls a day are tokens a second.
const CALL: u64 = 86_400;
const REMEMBERED: NonZeroUsize = NonZeroUsize::new(100_000).unwrap();

pub struct Budget {
    everyone: TokenBucket,
    sponsors: TokenBuckets<Address>,
    spare: TokenBucket,
    workers: TokenBuckets<Employee>,
}

impl Budget {
    pub fn new(calls_per_day: u64) -> Self {
        let bucket = |calls: u64| TokenBucket::new(calls, calls.saturating_mul(CALL));
        Self {
            everyone: bucket(calls_per_day),
            sponsors: TokenBuckets::new(bucket(calls_per_day / SHARES), REMEMBERED),
            spare: bucket(calls_per_day / SHARES * SPARE_SHARES),
            workers: TokenBuckets::new(bucket(WORKER_CALLS_PER_DAY), REMEMBERED),
        }
    }

    /// Charges one call, unless a limit is used up.
    pub fn charge(&mut self, sponsor: Address, worker: Employee, now_ms: u64) -> bool {
        let has_own = self.sponsors.wait_ms(&sponsor, now_ms) == 0;
        if !self.everyone.has_any(now_ms)
            || !(has_own || self.spare.has_any(now_ms))
            || self.workers.wait_ms(&worker, now_ms) > 0
        {
            return false;
        }
        self.everyone.spend(CALL);
        match has_own {
            true => self.sponsors.spend(sponsor, CALL, now_ms),
            false => self.spare.spend(CALL),
        }
        self.workers.spend(worker, CALL, now_ms);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(firm: u8, account: u8) -> Employee {
        Employee { firm: Address::repeat_byte(firm), account: Address::repeat_byte(account) }
    }

    /// How many calls the worker gets before the first denial. Its firm is its own sponsor.
    fn flood(budget: &mut Budget, worker: Employee, now_ms: u64) -> usize {
        (0..).take_while(|_| budget.charge(worker.firm, worker, now_ms)).count()
    }

    #[test]
    fn a_worker_a_sponsor_and_everyone_each_have_a_limit_that_returns_in_a_day() {
        let mut budget = Budget::new(1_000);
        assert_eq!((0..20).map(|it| flood(&mut budget, worker(0, it), 0)).sum::<usize>(), 500);
        for firm in 1..6 {
            assert_eq!([0, 1, 2, 3].map(|it| flood(&mut budget, worker(firm, it), 0)), [40, 40, 20, 0]);
        }
        assert_eq!(flood(&mut budget, worker(10, 0), 0), 0);
        assert_eq!(flood(&mut budget, worker(0, 0), 86_400_000), 40);
    }

    #[test]
    fn by_default_all_workers_of_a_firm_of_500_can_spend_their_pay_on_payday() {
        let mut budget = Budget::new(crate::Settings::default().relayed_calls_per_day);
        for number in 0..500_u16 {
            let worker =
                Employee { account: Address::left_padding_from(&number.to_be_bytes()), ..worker(1, 0) };
            assert!((0..3).all(|_| budget.charge(worker.firm, worker, 0)), "worker {number} was refused");
        }
    }
}
