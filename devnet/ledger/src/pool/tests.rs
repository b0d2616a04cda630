use std::convert::Infallible;

use alloy_consensus::TxEnvelope;

use super::*;
use crate::limits::{BASE_FEE_WEI, MAX_TRANSACTION_GAS};
use crate::transaction::unsigned;

const GAS: u64 = 1_000_000;
const QUICK: Duration = Duration::from_micros(100);

fn tx(sender: u8, nonce: u64, max_fee_per_gas: u128) -> Arc<Transaction> {
    Arc::new(unsigned(sender, nonce, GAS, max_fee_per_gas))
}

fn tipping(sender: u8, nonce: u64, gas_limit: u64, tip_wei: u128) -> Arc<Transaction> {
    let mut tx = unsigned(sender, nonce, gas_limit, u128::from(BASE_FEE_WEI) + tip_wei);
    let TxEnvelope::Eip1559(signed) = &mut tx.envelope else { unreachable!() };
    signed.tx_mut().max_priority_fee_per_gas = tip_wei;
    Arc::new(tx)
}

/// A pool, and the nonces of accounts that are named by one byte.
struct Rig {
    pool: Pool,
    nonces: [u64; 256],
}

impl Rig {
    fn new(transactions: usize) -> Self {
        Self { pool: Pool::new(transactions * weight(&tx(1, 1, 100)), 0), nonces: [0; 256] }
    }

    fn add(&mut self, tx: Arc<Transaction>) -> Result<(), Rejection> {
        let nonce = self.nonces[usize::from(tx.sender[19])];
        self.pool.insert(tx, nonce)
    }

    /// Tries the next transaction, which needs the time that `needs` gives for its sender. Returns the sender.
    fn step(&mut self, slow_may_run: bool, needs: impl Fn(u8) -> Duration) -> Option<u8> {
        let nonce_of = |sender: Address| Ok::<_, Infallible>(self.nonces[usize::from(sender[19])]);
        let attempt = self.pool.take(slow_may_run, |_| true, nonce_of).unwrap()?;
        let sender = attempt.tx.sender[19];
        let ends = needs(sender) <= attempt.time_limit || attempt.is_for_its_tip;
        self.nonces[usize::from(sender)] += u64::from(ends);
        let cost = Cost { time: needs(sender).min(attempt.time_limit), ..Cost::default() };
        self.pool.settle(&attempt, if ends { Outcome::Included } else { Outcome::OutOfTime }, cost);
        Some(sender)
    }

    fn drain(&mut self) -> Vec<u8> {
        std::iter::from_fn(|| self.step(true, |_| QUICK)).collect()
    }

    fn seal(&mut self, number: u64) {
        self.pool.sealed(number, (0..=255).map(Address::with_last_byte).zip(self.nonces));
    }
}

#[test]
fn senders_take_turns_and_a_gap_holds_up_only_its_sender() {
    let mut rig = Rig::new(100);
    for (sender, nonce) in [(3, 1), (1, 1), (1, 0), (1, 2), (2, 0)] {
        rig.add(tx(sender, nonce, 100)).unwrap();
    }
    assert_eq!(rig.drain(), [1, 2, 1, 1]);
}

#[test]
fn senders_get_equal_time_and_not_equal_turns_whatever_they_pay() {
    let mut rig = Rig::new(1_000);
    for nonce in 0..200 {
        rig.add(tx(1, nonce, u128::MAX)).unwrap();
        rig.add(tx(2, nonce, 100)).unwrap();
    }
    let needs = |sender| if sender == 1 { 50 * QUICK } else { QUICK };
    assert_eq!((0..130).filter(|_| rig.step(true, needs) == Some(1)).count(), 3);
}

#[test]
fn the_highest_tips_go_first_but_get_only_a_quarter_of_each_block() {
    let mut rig = Rig::new(1_000);
    for nonce in 0..10 {
        (1..=20).for_each(|sender| rig.add(tipping(sender, nonce, 30_000_000, sender.into())).unwrap());
    }
    for block in 0..3 {
        rig.add(tx(0, block, 100)).unwrap();
        let ran = [(); 4].map(|()| rig.step(false, |sender| if sender == 0 { QUICK } else { 1_000 * QUICK }));
        assert_eq!(ran, [20, 20, 20, 0].map(Some), "in block {block}");
        rig.seal(block + 1);
    }
}

#[test]
fn a_crowd_that_outbids_a_pay_run_pays_in_every_block_and_the_suggested_tip_passes_it() {
    let mut rig = Rig::new(1_000);
    (1..=255).for_each(|sender| rig.add(tipping(sender, 0, 30_000_000, 1_000)).unwrap());
    rig.add(tipping(0, 0, 231_000_000, 100)).unwrap();
    for block in 1..=30 {
        // Seven first tries take the block's second.
        (0..7).for_each(|_| _ = rig.step(false, |sender| if sender == 0 { QUICK } else { Duration::MAX }));
        let tip_wei = rig.pool.suggested_tip_wei(0);
        rig.seal(block);
        assert_eq!(rig.nonces[1..].iter().sum::<u64>(), block, "the crowd did not pay");
        if block == 29 {
            rig.add(tipping(0, 0, 231_000_000, tip_wei)).unwrap();
        }
    }
    assert_eq!(rig.nonces[0], 1, "the pay run never ran");
}

#[test]
fn a_crowd_that_outbids_by_a_wei_cannot_keep_the_suggested_tip_low_or_set_it_back() {
    const GWEI: u128 = 1_000_000_000;
    let (mut rig, mut suggested) = (Rig::new(1_000), 0);
    rig.add(tipping(0, 0, 231_000_000, 1)).unwrap();
    for block in 1..=30 {
        rig.add(tipping(block, 0, 30_000_000, if block == 29 { 5 * GWEI } else { 2 })).unwrap();
        assert_eq!(rig.step(false, |_| Duration::MAX), Some(block));
        suggested = rig.pool.suggested_tip_wei(suggested);
        rig.seal(block.into());
    }
    assert_eq!(suggested, GWEI);
}

#[test]
fn a_sender_that_was_once_slow_can_still_bid_and_a_bid_that_comes_late_waits_for_the_next_block() {
    let mut rig = Rig::new(100);
    assert_eq!(rig.step(false, |_| QUICK), None);
    rig.add(tipping(1, 0, GAS, 1)).unwrap();
    assert_eq!([(); 2].map(|()| rig.step(false, |_| MAX_RUN_TIME)), [Some(1), None]);
    assert_eq!(rig.nonces[1], 0);
    rig.seal(1);
    assert_eq!((rig.step(false, |_| MAX_RUN_TIME), rig.nonces[1]), (Some(1), 1));
}

#[test]
fn a_tip_buys_a_place_in_a_full_pool_and_keeps_it() {
    let mut rig = Rig::new(8);
    (1..=8).for_each(|sender| rig.add(tx(sender, 0, 100)).unwrap());
    // It is the largest, so by rank it would be the first to go.
    let pay_run = tipping(0, 0, 231_000_000, 1);
    rig.add(pay_run.clone()).unwrap();
    (9..=255).for_each(|sender| _ = rig.add(tx(sender, 0, 100)));
    assert!(rig.pool.get(pay_run.hash).is_some());
}

#[test]
fn high_bids_take_only_a_quarter_of_a_full_pool_and_only_if_they_must_pay() {
    let mut rig = Rig::new(41);
    (1..=41).for_each(|sender| rig.add(tx(sender, 0, 100)).unwrap());
    assert_eq!(rig.add(tipping(1, 1, GAS, 1_000_000)), Err(Rejection::PoolFull));
    assert_eq!((100..200).filter(|sender| rig.add(tipping(*sender, 0, GAS, 1_000_000)).is_ok()).count(), 10);
    assert_eq!(rig.add(tx(100, 0, 2_000_000)), Err(Rejection::Underpriced));
}

#[test]
fn a_crowd_of_huge_transactions_stays_behind_a_steady_sender() {
    let mut rig = Rig::new(1_000);
    (1..=255).for_each(|sender| rig.add(Arc::new(unsigned(sender, 0, MAX_TRANSACTION_GAS, 100))).unwrap());
    let needs = |sender| if sender == 0 { Duration::from_millis(80) } else { Duration::MAX };
    for block in 0..40 {
        rig.add(Arc::new(unsigned(0, block, 231_000_000, 100))).unwrap();
        let tried: Vec<_> = (0..6).map(|_| rig.step(false, needs).unwrap()).collect();
        assert_eq!(tried[0], 0, "in block {block}");
        rig.seal(block + 1);
    }
}

#[test]
fn a_slow_sender_gets_only_idle_time_until_it_sends_something_quick() {
    let mut rig = Rig::new(100);
    let needs = |sender| if sender == 1 { MAX_RUN_TIME } else { QUICK };
    (0..4).for_each(|nonce| rig.add(tx(1, nonce, 100)).unwrap());
    assert_eq!([rig.step(false, needs), rig.step(false, needs)], [Some(1), None]);
    (0..2).for_each(|nonce| rig.add(tx(2, nonce, 100)).unwrap());
    assert_eq!([(); 3].map(|()| rig.step(true, needs)), [Some(2), Some(2), Some(1)]);
    assert_eq!((rig.nonces[1], rig.step(false, needs)), (1, None));
    assert_eq!([rig.step(true, |_| QUICK), rig.step(false, |_| QUICK)], [Some(1), Some(1)]);
}

#[test]
fn a_transaction_that_overruns_twice_is_refused_with_the_reason_and_frees_its_nonce() {
    let mut rig = Rig::new(100);
    rig.add(tx(1, 0, 100)).unwrap();
    assert_eq!(std::iter::from_fn(|| rig.step(true, |_| Duration::MAX)).count(), 2);
    assert_eq!(rig.add(tx(1, 0, 100)), Err(Rejection::TooSlow));
    rig.add(tx(1, 0, 99)).unwrap();
    assert_eq!(rig.drain(), [1]);
}

#[test]
fn a_replacement_must_pay_a_tenth_more_and_come_before_execution() {
    let mut rig = Rig::new(100);
    rig.add(tx(1, 0, 100)).unwrap();
    assert_eq!(rig.add(tx(1, 0, 109)), Err(Rejection::Underpriced));
    rig.add(tx(1, 0, 110)).unwrap();
    assert!(rig.pool.get(tx(1, 0, 100).hash).is_none());
    rig.drain();
    assert_eq!(rig.pool.insert(tx(1, 0, 999), 0), Err(Rejection::Underpriced));
}

#[test]
fn transactions_behind_gaps_cannot_fill_the_pool_and_expire() {
    let mut rig = Rig::new(8);
    assert_eq!((1..=8).filter(|sender| rig.add(tx(*sender, 5, 100)).is_ok()).count(), 4);
    assert_eq!((11..=18).filter(|sender| rig.add(tx(*sender, 0, 100)).is_ok()).count(), 4);
    rig.drain();
    rig.seal(1);
    assert_eq!(rig.pool.len(), 4);
    rig.seal(LIFETIME_BLOCKS + SWEEP_EVERY_BLOCKS);
    let Pool { bytes, queues, ranking, by_hash, .. } = rig.pool;
    assert_eq!((by_hash.len(), bytes, queues.len(), ranking.len()), (0, 0, 0, 0));
}

#[test]
fn transactions_behind_one_that_was_discarded_cannot_fill_the_pool() {
    let mut rig = Rig::new(40);
    for sender in 1..=100 {
        (0..2).for_each(|nonce| _ = rig.add(tx(sender, nonce, 100)));
        // As when the one before it has spent the sender's money. That leaves a gap, and costs nothing.
        if let Some(attempt) = rig.pool.take(true, |_| true, |_| Ok::<_, Infallible>(0)).unwrap() {
            rig.pool.settle(&attempt, Outcome::Invalid, Cost::default());
        }
    }
    assert!(rig.pool.len() <= 20, "{} of 40 places are held behind gaps", rig.pool.len());
}

#[test]
fn a_sender_that_was_once_slow_gets_a_turn_again_though_no_block_has_idle_time() {
    let mut rig = Rig::new(100);
    rig.add(tx(1, 0, 100)).unwrap();
    rig.step(false, |_| Duration::MAX);
    for block in 1..=64 {
        rig.add(tx(2, block - 1, 100)).unwrap();
        assert_eq!(rig.step(false, |_| QUICK), Some(2));
        assert!(rig.pool.turns.is_slow(Address::with_last_byte(1)));
        rig.seal(block);
    }
    rig.add(tx(2, 64, 100)).unwrap();
    assert_eq!(rig.step(false, |_| QUICK), Some(1));
}

#[test]
fn one_high_bid_in_every_block_cannot_keep_out_a_transaction_that_needs_more_than_its_first_try() {
    let mut rig = Rig::new(1_000);
    (0..200).for_each(|nonce| rig.add(tipping(1, nonce, GAS, 5_000_000_000)).unwrap());
    rig.add(tipping(0, 0, 231_000_000, 1_000_000_000)).unwrap();
    let needs = |sender| if sender == 0 { Duration::from_millis(200) } else { MAX_RUN_TIME };
    for block in 1..=64 {
        // The bid takes so long that it is no longer early.
        while rig.step(false, needs).is_some() {}
        rig.seal(block);
    }
    assert_eq!(rig.nonces[0], 1, "it never ran");
}

#[test]
fn a_crowd_of_slow_senders_gets_a_long_turn_in_few_busy_blocks() {
    let mut rig = Rig::new(1_000);
    (0..=255).for_each(|sender| rig.add(tx(sender, 0, 100)).unwrap());
    for block in 1..=200 {
        while rig.step(false, |_| Duration::MAX).is_some() {}
        rig.seal(block);
    }
    let dropped = 256 - rig.pool.len();
    assert!((1..=10).contains(&dropped), "{dropped} had their last try");
}

#[test]
fn one_sender_gets_only_a_share_but_can_always_fill_its_gap() {
    let mut rig = Rig::new(8);
    assert_eq!((1..=8).filter(|nonce| rig.add(tx(1, *nonce, 100)).is_ok()).count(), 2);
    rig.add(tx(1, 0, 100)).unwrap();
    assert_eq!(rig.pool.next_nonce(Address::with_last_byte(1), 0), 3);
}

#[test]
fn a_full_pool_makes_room_at_the_expense_of_slow_senders_and_then_of_long_queues() {
    let mut rig = Rig::new(8);
    rig.add(tx(1, 0, 100)).unwrap();
    rig.step(false, |_| Duration::MAX);
    for (sender, nonce) in [(2, 0), (2, 1), (3, 0), (4, 0), (5, 0), (6, 0), (7, 0)] {
        rig.add(tx(sender, nonce, 100)).unwrap();
    }
    for (newcomer, victim) in [(8, tx(1, 0, 100)), (9, tx(2, 1, 100))] {
        assert!(rig.pool.get(victim.hash).is_some());
        rig.add(tx(newcomer, 0, 100)).unwrap();
        assert!(rig.pool.get(victim.hash).is_none());
    }
    assert_eq!(rig.add(tx(10, 0, 100)), Err(Rejection::PoolFull));
}

#[test]
fn a_transaction_too_large_for_this_block_holds_up_nobody_and_is_first_in_the_next() {
    let mut rig = Rig::new(100);
    (1..=3).for_each(|sender| rig.add(tx(sender, 0, 100)).unwrap());
    let taken = rig.pool.take(false, |tx| tx.sender[19] != 1, |_| Ok::<_, Infallible>(0)).unwrap();
    assert_eq!(taken.unwrap().tx.sender[19], 2);
    rig.step(false, |_| QUICK);
    rig.seal(1);
    rig.add(tx(4, 0, 100)).unwrap();
    assert_eq!(rig.drain(), [1, 4]);
}

#[test]
fn a_sender_whose_runs_are_long_is_in_few_of_the_waves_of_a_quick_one_even_if_they_are_discarded() {
    for is_discarded in [false, true] {
        let mut rig = Rig::new(10_000);
        (0..1_000)
            .flat_map(|nonce| [1, 2].map(|sender| tx(sender, nonce, 100)))
            .for_each(|tx| rig.add(tx).unwrap());
        for _ in 0..500 {
            let nonces = rig.nonces;
            let nonce_of = |sender: Address| Ok::<_, Infallible>(nonces[usize::from(sender[19])]);
            let first = rig.pool.take(false, |_| true, nonce_of).unwrap().unwrap();
            let second = rig.pool.take_beside(&first, |_| true, nonce_of).unwrap();
            for attempt in [first].into_iter().chain(second) {
                let sender = attempt.tx.sender[19];
                let [quick, long] =
                    [1, 100].map(|ms| Cost { time: Duration::from_millis(ms), ..Cost::default() });
                if sender == 2 && is_discarded {
                    rig.pool.charge_for_discarded(&attempt, long);
                }
                rig.pool.settle(
                    &attempt,
                    Outcome::Included,
                    if sender == 1 || is_discarded { quick } else { long },
                );
                rig.nonces[usize::from(sender)] += 1;
            }
        }
        assert!(rig.nonces[1] > 490 && (4..8).contains(&rig.nonces[2]), "{:?}", &rig.nonces[1..3]);
    }
}

#[test]
fn a_steady_sender_is_slow_only_after_two_overruns_in_a_row() {
    let mut rig = Rig::new(100);
    (0..3).for_each(|nonce| rig.add(tx(1, nonce, 100)).unwrap());
    let tries = [QUICK, Duration::MAX, QUICK, Duration::MAX, Duration::MAX, QUICK];
    let had_turns = tries.map(|needs| rig.step(false, |_| needs).is_some());
    assert_eq!((had_turns, rig.nonces[1]), ([true, true, true, true, true, false], 2));
}

#[test]
fn a_firm_on_a_busy_machine_has_a_batch_in_every_wave() {
    let mut rig = Rig::new(10_000);
    for wave in 0..100 {
        [1, 2].into_iter().for_each(|sender| rig.add(tx(sender, wave, 100)).unwrap());
        let nonce_of = |_| Ok::<_, Infallible>(wave);
        let first = rig.pool.take(false, |_| true, nonce_of).unwrap().unwrap();
        let second = rig.pool.take_beside(&first, |_| true, nonce_of).unwrap();
        assert!(second.is_some(), "in wave {wave}");
        for attempt in [first].into_iter().chain(second) {
            let batch_ms = if wave % 10 == 9 { 80 } else { 22 };
            let time = if attempt.tx.sender[19] == 1 { QUICK } else { Duration::from_millis(batch_ms) };
            rig.pool.settle(&attempt, Outcome::Included, Cost { time, ..Cost::default() });
        }
    }
}

#[test]
fn a_sender_that_uses_all_that_is_forgiven_leaves_another_twenty_transactions_a_second() {
    let patterns: [&[u64]; 5] = [&[39], &[79], &[0, 400], &[0, 0, 0, 149], &[0, 400, 149]];
    for times_ms in patterns {
        let (mut rig, mut hostile) = (Rig::new(100_000), times_ms.iter().cycle());
        for nonce in 0..12_000 {
            rig.add(tx(1, nonce, 100)).and(rig.add(tipping(2, nonce, 30_000_000, 0))).unwrap();
        }
        for block in 1..=10 {
            let (before, mut passed) = (rig.nonces[1], Duration::ZERO);
            while passed < Duration::from_secs(1) {
                let nonces = rig.nonces;
                let nonce_of = |sender: Address| Ok::<_, Infallible>(nonces[usize::from(sender[19])]);
                let first = rig.pool.take(false, |_| true, nonce_of).unwrap().unwrap();
                let second = rig.pool.take_beside(&first, |_| true, nonce_of).unwrap();
                let run = |attempt: Attempt| {
                    let sender = usize::from(attempt.tx.sender[19]);
                    let needs = Duration::from_millis(if sender == 1 { 1 } else { *hostile.next().unwrap() });
                    let (ends, time) = (needs <= attempt.time_limit, needs.min(attempt.time_limit));
                    rig.nonces[sender] += u64::from(ends);
                    let outcome = if ends { Outcome::Included } else { Outcome::OutOfTime };
                    rig.pool.settle(&attempt, outcome, Cost { time, ..Cost::default() });
                    time
                };
                passed += [first].into_iter().chain(second).map(run).max().unwrap();
            }
            let included = rig.nonces[1] - before;
            assert!(included >= 20, "only {included} in block {block}, beside runs of {times_ms:?} ms");
            rig.seal(block);
        }
    }
}
