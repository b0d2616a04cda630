use futures::future::join_all;
use futures::{FutureExt, poll};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};

use super::*;

fn gate(capacity: usize) -> Gate {
    Gate::new(1, capacity, Instant::now())
}

fn call(queued_ms: u64) -> Caller {
    caller(1, queued_ms)
}

fn spare(host: u8, queued_ms: u64) -> Caller {
    Caller { is_spare: true, ..caller(host, queued_ms) }
}

fn caller(host: u8, queued_ms: u64) -> Caller {
    Caller { queued_ms, address: [10, 0, 0, host].into(), is_spare: false }
}

/// What happens to each, in the order in which it happens, if all come while the one turn is taken.
async fn served(capacity: usize, arrivals: &[Caller]) -> Vec<Result<Caller, (Caller, u64)>> {
    let (gate, served) = (gate(capacity), Mutex::new(Vec::new()));
    let taken = gate.take_turn().await;
    tokio::time::advance(Duration::from_secs(1)).await;
    let all = join_all(arrivals.iter().map(async |&work| {
        let turn = gate.turn(work).await;
        served.lock().push(turn.as_ref().map(|_| work).map_err(|full| (work, full.oldest_ms)));
    }));
    tokio::join!(biased; all, async { drop(taken) });
    assert_eq!((gate.waiting(), gate.0.lock().free_turns), (0, 1));
    served.into_inner()
}

#[tokio::test(start_paused = true)]
async fn calls_go_by_their_time() {
    let order = served(9, &[call(7), call(3), call(5)]).await;
    assert_eq!(order, [call(3), call(5), call(7)].map(Ok));
}

#[tokio::test(start_paused = true)]
async fn spare_calls_get_every_sixteenth_turn_once_their_time_has_come_and_all_that_nobody_else_wants() {
    let arrivals = [vec![spare(2, 0); 4], vec![spare(3, 5_900)], vec![call(900); 80]].concat();
    let order = served(99, &arrivals).await;
    let places: Vec<_> = (0..order.len()).filter(|&at| order[at] != Ok(call(900))).collect();
    assert_eq!(places, [15, 31, 47, 63, 84]);
}

#[tokio::test(start_paused = true)]
async fn an_address_that_fills_the_gate_with_spare_calls_keeps_only_itself_out() {
    let arrivals = [vec![spare(1, 0); 100], vec![call(0), spare(2, 0), caller(3, 0)]].concat();
    let order = served(100, &arrivals).await;
    assert_eq!(order[..2], [Err((call(0), 0)), Ok(caller(3, 0))]);
    assert!(order[2..4].contains(&Ok(spare(2, 0))));
}

#[tokio::test(start_paused = true)]
async fn an_address_that_fills_the_gate_neither_keeps_another_out_nor_stands_ahead_of_it() {
    let mut arrivals = vec![call(0); 1_001];
    arrivals.extend([caller(2, 900), caller(2, 900), caller(3, 5_900)]);
    let order = served(1_000, &arrivals).await;
    assert_eq!(order[0], Err((call(0), 0)));
    assert!(order[1..].iter().all(Result::is_ok));
    let last_of_other = order.iter().rposition(|it| *it == Ok(caller(2, 900))).unwrap();
    assert!(last_of_other < 100, "it waited for {last_of_other} calls");
    assert_eq!(order.last(), Some(&Ok(caller(3, 5_900))), "a hedged call still stands back");
}

#[tokio::test(start_paused = true)]
async fn a_full_gate_refuses_a_new_call_wherever_it_would_stand() {
    let order = served(2, &[call(9), call(3), call(5)]).await;
    assert_eq!(order, [Err((call(5), 3)), Ok(call(3)), Ok(call(9))]);
}

#[tokio::test]
async fn a_caller_who_hangs_up_leaves_the_queue_and_takes_no_turn_away() {
    let gate = gate(9);
    let taken = gate.take_turn().await;
    let [mut early, mut given, mut last] = [1, 2, 3].map(|at_ms| gate.turn(call(at_ms)).boxed());
    for waiter in [&mut early, &mut given, &mut last] {
        assert!(poll!(waiter).is_pending());
    }
    drop(early);
    assert_eq!(gate.waiting(), 2);
    drop((taken, given));
    assert!(last.await.is_ok());
    assert_eq!(gate.0.lock().free_turns, 1);
}

#[tokio::test(start_paused = true)]
async fn no_mix_of_arrivals_and_hang_ups_loses_a_turn_or_starves_a_kind_of_call() {
    const TURNS: usize = 3;
    for seed in 0..20 {
        let (gate, rng) = (Gate::new(TURNS, 40, Instant::now()), &mut StdRng::seed_from_u64(seed));
        let (mut waiting, mut held) = (Vec::new(), Vec::new());
        // One turn ends in each step, and about two are asked for. A call waits for ever, or is likely to hang up.
        for step in 0..3_000 {
            tokio::time::advance(Duration::from_millis(SPACING_MS)).await;
            let (host, now_ms) = (rng.gen_range(0..4), step * SPACING_MS);
            let kinds = [caller(host, now_ms), spare(host, now_ms)];
            for (work, chance) in kinds.into_iter().zip([1.0, 1.0]) {
                if rng.gen_bool(chance) {
                    waiting.push((step, work, rng.gen_bool(0.3), gate.turn(work).boxed()));
                }
            }
            held.pop();
            waiting.retain_mut(|(since, work, is_restless, turn)| {
                assert!(step - *since < 1_500, "seed {seed}: {work:?} is starved");
                let is_over = turn.now_or_never().map(|turn| held.extend(turn)).is_some();
                !(is_over || *is_restless && rng.gen_bool(0.2))
            });
            assert!(held.len() <= TURNS && gate.waiting() < 80);
        }
        drop((waiting, held));
        assert_eq!((gate.waiting(), gate.0.lock().free_turns), (0, TURNS));
    }
}

#[tokio::test(start_paused = true)]
async fn calls_wait_once_the_pool_has_enough_and_a_refused_call_does_not_count() {
    let gate = gate(9);
    gate.allow(1);
    drop(gate.turn(call(1)).await);
    gate.turn(call(2)).await.unwrap().opened(1);
    let mut waiting = pin!(gate.turn(call(3)));
    assert!(timeout(BLOCK_LAG, &mut waiting).await.is_err());
    assert_eq!(gate.waiting(), 1);
    gate.allow(1);
    assert!(timeout(BLOCK_LAG, waiting).await.unwrap().is_ok());
    assert_eq!(gate.0.lock().free_turns, 1);
}

/// With the one turn taken for ever: how a call ends if it shows itself a payslip after this long, and when.
async fn outcome(capacity: usize, marked_after_ms: u64) -> Option<(Result<bool, Full>, u128)> {
    let (gate, start) = (gate(capacity), Instant::now());
    let _taken = gate.take_turn().await;
    let turn = gate.call_turn(caller(1, 7), || start.elapsed() >= Duration::from_millis(marked_after_ms));
    let turn = timeout_at(start + 60 * BLOCK_LAG, turn).await.ok()?;
    assert_eq!(gate.waiting(), 0);
    Some((turn.map(|turn| turn.is_some()), start.elapsed().as_millis()))
}

#[tokio::test(start_paused = true)]
async fn a_payslip_passes_a_busy_or_a_full_gate_even_if_its_call_is_ahead_of_its_block() {
    for capacity in [0, 9] {
        assert_eq!(outcome(capacity, 0).await, Some((Ok(false), 0)));
        assert_eq!(outcome(capacity, 900).await, Some((Ok(false), 1_000)));
    }
    assert_eq!(outcome(0, u64::MAX).await, Some((Err(Full { oldest_ms: 7 }), 1_000)));
    assert_eq!(outcome(9, u64::MAX).await, None);
}

#[tokio::test]
async fn however_many_wait_for_a_turn_other_tasks_wait_for_at_most_one_of_them() {
    let (gate, served) = (Arc::new(gate(10_000)), Arc::new(Mutex::new(0)));
    for at_ms in 0..5_000 {
        let (gate, served) = (gate.clone(), served.clone());
        tokio::spawn(async move { gate.turn(call(at_ms)).await.map(|_turn| *served.lock() += 1) });
    }
    while gate.waiting() + *served.lock() < 4_999 {
        tokio::task::yield_now().await;
    }
    let before = *served.lock();
    let after = tokio::spawn(async move { *served.lock() }).await.unwrap();
    assert!(after <= before + 1 && after < 2_500, "{before}, then {after}");
}

#[tokio::test(start_paused = true)]
async fn a_payslip_leaves_the_queue_however_late_the_gateway_reads_its_block() {
    assert_eq!(outcome(9, 1_500).await, Some((Ok(false), 2_000)));
    assert_eq!(outcome(9, 7_000).await, Some((Ok(false), 8_000)));
}

#[tokio::test(start_paused = true)]
async fn readers_who_give_up_and_ask_again_are_served_at_the_gates_capacity_during_a_flood_and_after_it() {
    const PER_S: u64 = 100;
    for (addresses, percent) in [(1, 250), (250, 250), (250, 160)] {
        let (gate, start, served) = (Arc::new(gate(1 << 20)), Instant::now(), Arc::new(Mutex::new(0)));
        let (readers, now_ms) = (60 * PER_S * percent / 100, move || start.elapsed().as_millis() as u64);
        for reader in 0..readers {
            let (gate, served) = (gate.clone(), served.clone());
            tokio::spawn(async move {
                sleep(Duration::from_millis(reader * 60_000 / readers)).await;
                loop {
                    let (came_ms, mut gated_ms) = (now_ms(), 0);
                    let read = async {
                        let turn =
                            gate.call_turn(caller((reader % addresses) as u8, came_ms), || false).await;
                        gated_ms = now_ms() - came_ms;
                        // The work on a call is done whether or not its reader stays.
                        tokio::spawn(sleep(Duration::from_millis(1_000 / PER_S)).map(|()| drop(turn)));
                        sleep(Duration::from_millis(300)).await;
                    };
                    let is_served = timeout(Duration::from_secs(10), read).await.is_ok();
                    gate.on_ended(gated_ms, is_served);
                    if is_served {
                        return *served.lock() += 1;
                    }
                }
            });
        }
        let count = || *served.lock();
        while count() < readers {
            let least = (count() + 8 * PER_S).min(count() + (readers - count()) * 8 / 10 + 1);
            sleep(Duration::from_secs(10)).await;
            assert!(count() >= least, "{} by {} ms, at {percent}% from {addresses}", count(), now_ms());
        }
    }
}
