//! Who gets the gateway's gas, memory and calls to key nodes.

use std::num::NonZeroU64;

use super::*;

/// Requests for 32 handles, each from an account of its own.
fn flood(world: &mut World, count: usize, verdict: Verdict) -> Vec<PollId> {
    let mut call = |_| {
        let call = world.request_of(&reader(), &[handle(9); 32]);
        world.call(&call)
    };
    let polls = (0..count).map(&mut call).collect();
    world.screen(verdict);
    polls
}

fn limited(world: &mut World, polls: &[PollId]) -> usize {
    polls.iter().filter(|&&poll| world.refusal(poll) == Some(ProblemKind::RateLimited)).count()
}

#[test]
fn any_number_of_readers_of_one_grantor_do_not_keep_anothers_request_from_the_key_nodes() {
    let mut world = World::new();
    flood(&mut world, 1000, permanent(FIRM));
    world.pass(2000);
    let (call, _) = world.open(permanent(OTHER_FIRM));
    let first = world.asks.iter().position(|ask| ask.key_node == 0).unwrap();
    let (ask, asked_before) = (world.asks.remove(first), world.asked_of(0).len());
    let states = vec![ready_for(32, 100); ask.asked.len()];
    world.pool.on_shares(ask, Some(states), world.now_ms);
    world.pass(20);
    assert!(asked_before < 600, "most of the flood was still queued");
    assert_eq!(world.asked_of(0)[asked_before], world.id(&call));
}

#[test]
fn a_payslip_does_not_wait_for_its_own_firms_other_reads() {
    let mut world = World::new();
    flood(&mut world, 1000, permanent(FIRM));
    world.pass(2000);
    let (block, payslip) = world.pay(handle(1));
    world.finalize(block.number);
    world.call(&payslip);
    world.pass(TICK_MS);
    assert!(world.asked_of(0).contains(&world.id(&payslip)));
}

#[test]
fn a_payslip_gets_in_while_strangers_fill_the_queue_for_screening() {
    let mut world = World::new();
    let strangers: Vec<_> = (0..20).map(|_| world.request()).collect();
    let polls: Vec<_> = strangers.iter().cycle().take(33_000).map(|call| world.call(call)).collect();
    assert!(limited(&mut world, &polls) > 0);
    let (block, payslip) = world.pay(handle(1));
    world.finalize(block.number);
    let poll = world.call(&payslip);
    world.answer(0..13, &ready());
    assert!(world.served(poll).is_some());
}

/// What a bad gateway can do with a request that it was sent: more copies than may wait.
fn copy(world: &mut World, call: &DecryptCall) -> Vec<PollId> {
    (0..2100).map(|_| world.call(call)).collect()
}

#[test]
fn copies_of_a_request_neither_keep_out_nor_hold_up_its_readers_other_requests() {
    let (mut world, worker) = (World::new(), reader());
    let [overheard, call] = [1, 2].map(|n| world.request_of(&worker, &[handle(n)]));
    copy(&mut world, &overheard);
    let poll = world.call(&call);
    assert_eq!(world.refusal(poll), None);
    world.pass(20);
    let screened = world.screenings.iter().flat_map(|screening| &screening.requests);
    assert!(screened.take(3).any(|(id, _)| *id == world.id(&call)));
}

#[test]
fn a_readers_own_call_is_served_whether_it_comes_before_the_copies_or_after_them() {
    for is_first in [true, false] {
        let mut world = World::new();
        let call = world.request_of(&reader(), &[handle(1)]);
        let first = is_first.then(|| world.call(&call));
        let copies = copy(&mut world, &call);
        let poll = first.unwrap_or_else(|| world.call(&call));
        assert!(limited(&mut world, &copies) > 0);
        for _ in 0..20 {
            world.screen_by(
                |signed| if signed.request.grants.is_empty() { permanent(FIRM) } else { stranger() },
            );
            world.answer(0..13, &ready());
        }
        assert!(world.served(poll).is_some());
    }
}

#[test]
fn grantors_without_a_quota_share_a_small_rate_and_delay_nobody_who_has_one() {
    let mut world = World::new();
    let polls = flood(&mut world, 1000, permanent(NO_QUOTA));
    assert!(limited(&mut world, &polls) > 850);

    let modest = Grantor { account: Address::ZERO, ..NO_QUOTA };
    let [(covered, _), (modest, _)] = [FIRM, modest].map(|grantor| world.open(permanent(grantor)));
    world.pass(20);
    assert!(world.asked_of(0).contains(&world.id(&covered)));
    world.pass(300);
    assert!(world.asked_of(0).contains(&world.id(&modest)));

    let answer =
        |ask: &Ask| Some(ask.asked.iter().map(|it| ready_for(it.signed.request.handles.len(), 1)).collect());
    let served: usize = (0..200).map(|_| world.answer_by([0], answer)).sum();
    assert!((40..65).contains(&served), "{served} of 260 limbs in ten seconds and a burst");
}

#[test]
fn a_reader_whose_request_without_a_quota_was_shed_is_not_screened_for_a_while() {
    let (mut world, attacker) = (World::new(), reader());
    let ask = |world: &mut World, count| {
        let calls: Vec<_> = (0..count).map(|_| world.request_of(&attacker, &[handle(9); 32])).collect();
        calls.iter().for_each(|call| _ = world.call(call));
        world.screen(permanent(NO_QUOTA))
    };
    assert_eq!([ask(&mut world, 200), ask(&mut world, 200)], [200, 0]);
    world.pass(1000);
    assert_eq!(ask(&mut world, 1), 1);
}

#[test]
fn one_handle_without_a_quota_makes_the_whole_request_best_effort() {
    let mut world = World::new();
    let mut mixed = permanent(FIRM);
    mixed.grantors[31] = NO_QUOTA;
    let polls = flood(&mut world, 200, mixed);
    assert!(limited(&mut world, &polls) > 0);
}

#[test]
fn when_memory_is_full_the_grantor_that_holds_most_gives_way_and_keeps_its_payslips() {
    let mut world = World::with(Settings { open_limbs: 10 * 260, ..Settings::default() });
    let flood = flood(&mut world, 10, permanent(FIRM));
    let (_, payslip) = world.pay(handle(1));
    let mut polls = vec![world.call(&payslip)];
    polls.extend((0..50).map(|_| world.open(permanent(OTHER_FIRM)).1));
    assert_eq!((limited(&mut world, &flood), limited(&mut world, &polls)), (3, 0));
}

#[test]
fn places_come_free_when_their_callers_leave() {
    let mut world = World::with(Settings { open_limbs: 260, ..Settings::default() });
    let polls = flood(&mut world, 2, permanent(FIRM));
    assert_eq!(limited(&mut world, &polls), 1);
    world.pass(20_000 + KEEP_OPEN_MS + SWEEP_INTERVAL_MS);
    let polls = flood(&mut world, 1, permanent(FIRM));
    assert_eq!(limited(&mut world, &polls), 0);
}

#[test]
fn gas_stays_within_its_budget_and_another_grantor_is_in_the_very_next_batch() {
    let gas_per_s = 2_000_000;
    let mut world =
        World::with(Settings { gas_per_s: NonZeroU64::new(gas_per_s).unwrap(), ..Settings::default() });
    flood(&mut world, 200, revocable(FIRM));
    world.pass(10_000);
    let gas: u64 = world.batches.drain(..).map(|batch| batch.gas).sum();
    // The last request may overdraw the budget.
    let most_gas = 11 * gas_per_s + 50_000 + 32 * 20_000;
    assert!((10 * gas_per_s..=most_gas).contains(&gas), "{gas} gas in ten seconds and a burst");

    let (call, _) = world.open(revocable(OTHER_FIRM));
    world.pass(1000);
    assert!(world.submitted()[..2].contains(&world.id(&call)));
}

#[test]
fn what_anyone_can_send_in_a_grantors_name_takes_nothing_from_its_readers() {
    let public = Verdict { is_public: true, ..revocable(FIRM) };
    let replay = Verdict { requested_at: Some(0), ..revocable(FIRM) };
    for verdict in [public, replay] {
        let mut world = World::with(Settings { open_limbs: 100 * 260, ..Settings::default() });
        flood(&mut world, 500, verdict);
        let polls = flood(&mut world, 49, revocable(FIRM));
        assert_eq!(limited(&mut world, &polls), 0);
    }
}

#[test]
fn what_one_reader_asks_beyond_its_allowance_is_best_effort() {
    let (mut world, greedy) = (World::new(), reader());
    let calls: Vec<_> = (0..1000).map(|_| world.request_of(&greedy, &[handle(9); 32])).collect();
    let polls: Vec<_> = calls.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(FIRM));
    assert_eq!(limited(&mut world, &polls[..300]), 0);
    assert!(limited(&mut world, &polls) > 500);
}

/// Best effort gets nothing, so whatever is submitted was covered.
fn without_best_effort() -> World {
    World::with(Settings { best_effort_limbs_per_s: NonZeroU64::MIN, ..Settings::default() })
}

#[test]
fn a_reader_who_asks_for_seven_handles_forty_times_a_second_is_never_limited() {
    let (mut world, busy) = (without_best_effort(), reader());
    for second in 1..=120 {
        let calls: Vec<_> = (0..40).map(|_| world.request_of(&busy, &[handle(1); 7])).collect();
        calls.iter().for_each(|call| _ = world.call(call));
        world.screen(revocable(FIRM));
        assert_eq!(world.submitted().len(), 40);
        world.pass(1000 * second - world.now_ms);
    }
}

#[test]
fn fresh_accounts_cannot_multiply_the_allowance_of_a_public_handle() {
    let (mut world, public) = (without_best_effort(), Verdict { is_public: true, ..revocable(FIRM) });
    let calls: Vec<_> = (0..250).map(|_| world.request_of(&reader(), &[handle(9); 4])).collect();
    calls.iter().for_each(|call| _ = world.call(call));
    world.screen(public.clone());
    world.pass(500);
    assert_eq!(world.submitted().len(), 200);

    let (other, _) = world.open(public);
    assert_eq!(world.submitted(), [world.id(&other)]);
}

#[test]
fn replaying_a_readers_requests_does_not_use_up_its_allowance() {
    let (mut world, victim) = (without_best_effort(), reader());
    let replays: Vec<_> =
        (0..400).map(|_| world.request_with(&victim, &[handle(9); 32], Vec::new(), Via::Ledger)).collect();
    world.commit(replays.iter().map(|call| world.requested(call)).collect());
    let polls: Vec<_> = replays.into_iter().map(|call| world.call(&call)).collect();
    assert!(limited(&mut world, &polls) > 0);

    let call = world.request_of(&victim, &[handle(9); 32]);
    world.call(&call);
    world.screen(revocable(FIRM));
    assert_eq!(world.submitted(), [world.id(&call)]);
}
