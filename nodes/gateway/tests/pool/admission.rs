//! Who is let in, who gives way, and what a refusal costs.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{POLL_MS, Verdict};
use veilpay_protocol::gateway::{ProblemKind, Stage};
use veilpay_protocol::{Class, Event, Grantor, Handle, Identity, Request, RequestId, Requested, Via};

use crate::world::{
    Asking, FIRM, NO_QUOTA, OTHER_FIRM, WIDE_LIMBS, World, handle, permanent, reader, revocable,
};

fn with_room_for(wide_requests: u64) -> World {
    World::with(Settings { open_limbs: wide_requests * WIDE_LIMBS, ..Settings::default() })
}

fn ask_wide(world: &mut World, reader: &Identity, count: usize) -> Vec<RequestId> {
    let calls: Vec<_> = (0..count).map(|_| world.request_of(reader, &[handle(9); 32])).collect();
    calls.iter().map(|call| world.call(call)).collect()
}

/// For how long a call is sent away, before the ledger is asked about it.
fn sent_away_ms(world: &mut World, call: &Asking) -> Option<u64> {
    let id = world.call(call);
    world.pool.close(id);
    world.heard[&id].problem.as_ref()?.retry_after_ms
}

#[test]
fn copies_of_a_read_cost_no_room_and_hold_up_neither_it_nor_its_readers_others() {
    let (mut world, worker) = (with_room_for(1), reader());
    let [overheard, other] = [1, 2].map(|n| world.request_of(&worker, &[handle(n)]));
    let copies: Vec<_> = (0..2100).map(|_| world.call(&Asking { hedge: 9, ..overheard.clone() })).collect();

    let ids = [copies[0], world.call(&overheard), world.call(&other)];
    assert_eq!(world.screen(permanent(FIRM)), 2);
    world.serve();
    assert_eq!(world.asks.len(), 2 * 9);
    assert!(ids.iter().all(|&id| world.is_served(id)));
}

#[test]
fn a_full_gateway_sends_a_read_away_for_as_long_as_others_have_waited() {
    let (mut world, worker) = (with_room_for(1), reader());
    let (_, payslip) = world.pay_to(&worker, handle(1));
    let grants = payslip.request.grants;
    let statement =
        |world: &mut World| world.sign(&worker, &[handle(0)], |it| Request { grants: grants.clone(), ..it });
    for _ in 0..7 {
        let call = statement(&mut world);
        world.call(&call);
    }
    for waited_ms in [1_000, 5_000, 20_000] {
        world.pass(waited_ms - world.now_ms);
        let call = statement(&mut world);
        assert_eq!(sent_away_ms(&mut world, &call), Some(waited_ms));
    }
}

#[test]
fn a_reader_beyond_its_allowance_is_refused_unscreened_until_just_when_it_is_told_to_come_back() {
    let (mut world, greedy) = (World::new(), reader());
    let ids = ask_wide(&mut world, &greedy, 1000);
    world.screen(permanent(FIRM));
    assert!(world.limited(&ids[..300]) == 0 && world.limited(&ids) > 500);

    let call = world.request_of(&greedy, &[handle(9); 32]);
    ask_wide(&mut world, &greedy, 1);
    world.screen(permanent(FIRM));
    ask_wide(&mut world, &greedy, 1);
    let retry_after_ms = sent_away_ms(&mut world, &call).unwrap();
    world.now_ms += retry_after_ms - 1;
    assert!(sent_away_ms(&mut world, &call).is_some());
    world.now_ms += 1;
    assert_eq!(sent_away_ms(&mut world, &call), None);

    let (_, payslip) = world.pay_to(&greedy, handle(1));
    ask_wide(&mut world, &greedy, 10);
    world.screen(permanent(FIRM));
    assert_eq!(sent_away_ms(&mut world, &payslip), None, "a payslip does not count");
}

#[test]
fn a_reader_whose_requests_without_a_quota_find_no_room_is_not_screened_for_a_while() {
    let (mut world, attacker) = (World::new(), reader());
    world.flood(500, permanent(NO_QUOTA));
    let ask = |world: &mut World, count| {
        ask_wide(world, &attacker, count);
        world.screen(permanent(NO_QUOTA))
    };
    let screened: usize = (0..20).map(|_| ask(&mut world, 100)).sum();
    assert_eq!(screened, 400, "its allowance is 313 of them, and ends with the hundred in which that falls");
    world.pass(5000);
    assert_eq!(ask(&mut world, 1), 1);
}

#[test]
fn when_memory_is_full_the_grantor_that_holds_most_gives_way_and_keeps_its_payslips() {
    let mut world = with_room_for(10);
    let flood = world.flood(10, permanent(FIRM));
    let (_, payslip) = world.pay(handle(1));
    let mut ids = vec![world.call(&payslip)];
    ids.extend((0..21).map(|_| world.open(permanent(OTHER_FIRM)).1));
    assert_eq!((world.limited(&flood), world.limited(&flood[7..]), world.limited(&ids)), (3, 3, 0));
}

#[test]
fn places_come_free_when_their_callers_leave() {
    let mut world = with_room_for(1);
    let ids = world.flood(2, permanent(FIRM));
    assert_eq!(world.limited(&ids), 1);
    ids.into_iter().for_each(|id| world.pool.close(id));
    let ids = world.flood(1, permanent(FIRM));
    assert_eq!(world.limited(&ids), 0);
}

#[test]
fn what_anyone_can_send_in_a_grantors_name_takes_nothing_from_its_readers() {
    let public = Verdict { is_public: true, ..revocable(FIRM) };
    let replay = Verdict { requested_at: Some(0), ..revocable(FIRM) };
    for verdict in [public, replay] {
        let mut world = with_room_for(100);
        world.flood(500, verdict);
        let ids = world.flood(49, revocable(FIRM));
        assert_eq!(world.limited(&ids), 0);
    }
}

#[test]
fn a_reader_who_asks_for_seven_handles_forty_times_a_second_is_never_limited() {
    let (mut world, busy) = (World::by_ledger(), reader());
    for second in 1..=120 {
        let calls: Vec<_> = (0..40).map(|_| world.request_of(&busy, &[handle(1); 7])).collect();
        calls.iter().for_each(|call| _ = world.call(call));
        world.screen(revocable(FIRM));
        assert_eq!(world.submitted().len(), 40);
        world.pass(1000 * second - world.now_ms);
    }
}

#[test]
fn strangers_who_ask_for_public_handles_share_a_small_budget_and_hold_up_nobodys_own_request() {
    for publisher in [FIRM, NO_QUOTA] {
        let (mut world, public) = (World::by_ledger(), Verdict { is_public: true, ..revocable(publisher) });
        let shared = |at| Asking::from(Request::public(vec![handle(at)]));
        let mut gas = 0;
        for second in 1..=10 {
            // From fresh accounts, and in the name that all share, for the victim's handle and for others.
            for at in (0..200).cycle().take(1_000) {
                let stranger = if at % 2 == 0 { reader() } else { Identity::anyone() };
                let call = world.request_of(&stranger, &[handle(9), handle(10 + at), handle(9), handle(9)]);
                world.call(&call);
            }
            world.screen(public.clone());
            world.pass(1_000 * second - world.now_ms);
            gas += world.batches.drain(..).map(|batch| batch.gas).sum::<u64>();
        }
        assert!(gas <= 11_200_000, "strangers had {gas} gas spent in ten seconds");

        let own = shared(9);
        let ids = [world.call(&own), world.call(&shared(9))];
        world.screen(public);
        world.pass(500);
        assert_eq!(world.submitted().iter().filter(|id| ids.contains(id)).count(), 1);
    }
}

#[test]
fn best_effort_costs_a_tenth_of_what_the_account_is_given_however_long_it_goes_on() {
    const PRICE_WEI: u128 = 7;
    let (mut world, mut balance_wei) = (World::new(), 0);
    // A gift of one wei must not start the count afresh.
    for (given_gas, crumb_wei) in [(20_000_000, 0), (0, 1), (10_000_000, 0)] {
        balance_wei += given_gas * PRICE_WEI + crumb_wei;
        let (mut gas, mut last) = (0, None);
        for _ in 0..10 {
            world.pool.on_funds(balance_wei, PRICE_WEI);
            last = (0..10).map(|_| world.open(revocable(NO_QUOTA)).1).reduce(|_, later| later);
            world.pass(2_000);
            let spent = world.batches.drain(..).map(|batch| u128::from(batch.gas)).sum::<u128>();
            (gas, balance_wei) = (gas + spent, balance_wei - spent * PRICE_WEI);
        }
        assert!(gas.abs_diff(given_gas / 10) < 120_000, "{gas} gas of {given_gas}");
        assert_eq!(world.stage(last.unwrap()), Stage::Queued);

        assert!(world.pool.on_funds(balance_wei, PRICE_WEI));
        let (_, covered) = world.open(revocable(FIRM));
        assert_eq!(world.submitted(), [covered]);
    }
}

#[test]
fn a_stranger_who_has_spent_the_tenth_and_stays_only_delays_a_reader_without_a_quota() {
    const BALANCE_WEI: u128 = 27_300_000;
    const HOUR_MS: u64 = 3_600_000;
    let mut world = World::new();
    world.pool.on_funds(BALANCE_WEI, 1);
    let stranger = Grantor { account: reader().address(), has_quota: false };
    (0..100).for_each(|_| drop(world.open(revocable(stranger))));
    world.pass(5_000);
    world.batches.clear();

    let (_, honest) = world.open(revocable(NO_QUOTA));
    let mut submitted = Vec::new();
    for hour in 1..=24 {
        world.now_ms += HOUR_MS;
        world.pass(POLL_MS);
        world.pool.on_funds(BALANCE_WEI, 1);
        submitted.extend(world.submitted());
        assert!(hour < 4 || submitted.contains(&honest), "{:?}", world.refusal(honest));
    }
    // Each is alone in its batch, and so counts 150,100 gas.
    assert!((17..=19).contains(&submitted.len()), "{} in a day", submitted.len());

    // One that the account could never pay for would otherwise stand in the way for good.
    world.pool.on_funds(1_000_000, 1);
    let (_, too_costly) = world.open(revocable(NO_QUOTA));
    world.pass(2_000);
    assert_eq!(world.refusal(too_costly), Some(ProblemKind::Unavailable));
}

/// A stranger's requests for a firm's public value are on the ledger, and it fills the gateway with them.
#[test]
fn a_strangers_public_requests_on_the_ledger_take_no_room_from_the_shared_one() {
    for (junk_is_old, own_is_old) in [(false, false), (true, true), (true, false)] {
        let mut world = with_room_for(64);
        world.via = Via::Ledger;
        let verdict =
            |is_old: bool| Verdict { is_public: true, requested_at: is_old.then_some(0), ..revocable(FIRM) };
        let junk: Vec<_> = (0..1_000).map(|_| world.request_of(&Identity::anyone(), &[handle(9)])).collect();
        if !junk_is_old {
            let as_public = |call| match world.requested(call) {
                Event::Requested(request) => Event::Requested(Requested { is_public: true, ..request }),
                _ => unreachable!(),
            };
            world.commit(junk.iter().map(as_public).collect());
            world.finalize(1);
        }
        let junk: Vec<_> = junk.iter().map(|call| world.call(call)).collect();
        world.screen(verdict(true));
        assert!(world.limited(&junk) > 0, "the gateway is not full");

        let own = Request::public(vec![handle(1)]);
        let own = world.call(&own.into());
        world.screen(verdict(own_is_old));
        assert_eq!(world.refusal(own), None, "old junk: {junk_is_old}, old request: {own_is_old}");
    }
}

#[test]
fn strangers_with_many_contracts_do_not_keep_out_a_shared_request_that_is_old() {
    let mut world = with_room_for(64);
    for account in 10..100 {
        world.open(permanent(Grantor { account: [account; 20].into(), has_quota: false }));
    }
    let own = Request::public(vec![handle(1)]);
    let own = world.call(&own.into());
    world.screen(Verdict { is_public: true, requested_at: Some(0), ..revocable(FIRM) });
    assert_eq!(world.refusal(own), None, "an old shared request was refused");
    assert_eq!(world.class_of(own), Some(Class::Covered));
    world.serve();
    assert!(world.is_served(own));
}

#[test]
fn a_firms_old_shared_requests_give_way_to_its_new_one_and_to_its_readers() {
    let mut world = with_room_for(8);
    let shared = |world: &mut World, at, requested_at| {
        let call = Request::public(vec![handle(at)]);
        let id = world.call(&call.into());
        world.screen(Verdict { is_public: true, requested_at, ..revocable(FIRM) });
        id
    };
    let old: Vec<_> = (10..110).map(|at| shared(&mut world, at, Some(0))).collect();
    assert!(world.limited(&old) > 0, "the gateway is not full");
    let ids = [shared(&mut world, 1, None), world.open(revocable(FIRM)).1];
    assert_eq!(world.limited(&ids), 0);
}

#[test]
fn replaying_a_readers_requests_does_not_use_up_its_allowance() {
    let (mut world, victim) = (World::by_ledger(), reader());
    let replay = |_| world.sign(&victim, &[handle(9); 32], |it| Request { via: Via::Ledger, ..it });
    let replays: Vec<_> = (0..400).map(replay).collect();
    world.commit(replays.iter().map(|call| world.requested(call)).collect());
    replays.iter().for_each(|call| _ = world.call(call));

    let ids = ask_wide(&mut world, &victim, 1);
    world.screen(revocable(FIRM));
    assert_eq!(world.submitted(), ids);
}

#[test]
fn opening_an_overheard_request_again_and_again_does_not_use_up_its_readers_allowance() {
    let (mut world, victim) = (World::by_ledger(), reader());
    let overheard = world.request_of(&victim, &[handle(1); 32]);
    for _ in 0..400 {
        let id = world.call(&overheard);
        world.screen(revocable(FIRM));
        world.pool.close(id);
    }
    world.submitted();
    let ids = ask_wide(&mut world, &victim, 300);
    world.screen(revocable(FIRM));
    assert_eq!(world.limited(&ids), 0);
}

/// 512 of them in one screening took 31 million gas, and 171 with lists 45 million. Honest ones take 5.
#[test]
fn handles_that_claim_no_limbs_do_not_swell_a_screening() {
    let mut world = World::new();
    for _ in 0..600 {
        let call = world.request_of(&reader(), &[Handle(Default::default()); 32]);
        world.call(&call);
    }
    world.pass(1);
    assert_eq!(world.screenings[0].questions().len(), 4_096_usize.div_ceil(8 + 32));
}

/// How many others are screened before a reader who comes from `caller`, after a flood from free accounts.
fn screened_before_a_reader_at(caller: [u8; 4], is_overheard: bool) -> usize {
    let mut world = with_room_for(1);
    let flood: Vec<_> = (0..2_000).map(|_| world.request_of(&reader(), &[handle(9); 31])).collect();
    flood.iter().for_each(|call| _ = world.call(call));
    let honest = world.request_of(&reader(), &[handle(1); 32]);
    if is_overheard {
        world.call(&honest);
    }
    world.caller = caller.into();
    let id = world.call(&honest);
    let order = std::cell::RefCell::new(Vec::new());
    world.screen_by(|asked| {
        order.borrow_mut().push(asked.read.reader);
        if asked.read.reader == honest.request.reader { permanent(FIRM) } else { Verdict::default() }
    });
    assert_eq!(world.limited(&[id]), 0);
    order.into_inner().iter().position(|&reader| reader == honest.request.reader).unwrap()
}

#[test]
fn addresses_take_turns_at_screening_and_a_reader_at_a_floods_own_address_only_waits() {
    assert!(screened_before_a_reader_at([127, 0, 0, 2], false) <= 1);
    assert!(screened_before_a_reader_at([127, 0, 0, 2], true) <= 1);
    assert!(screened_before_a_reader_at([127, 0, 0, 1], false) <= 2_000);
}

#[test]
fn a_request_that_a_flooder_brought_first_keeps_its_readers_address_when_a_screening_fails() {
    let mut world = World::new();
    let flood: Vec<_> = (0..2_000).map(|_| world.request_of(&reader(), &[handle(9); 31])).collect();
    let honest = world.request_of(&reader(), &[handle(1); 32]);
    flood.iter().chain([&honest]).for_each(|call| _ = world.call(call));
    world.caller = [127, 0, 0, 2].into();
    world.call(&honest);
    for attempt in 0..2 {
        world.pass(1);
        let screening = world.screenings.pop().unwrap();
        assert!(screening.questions().any(|it| it.read.reader == honest.request.reader), "attempt {attempt}");
        world.pool.on_screened(screening, None, world.now_ms);
    }
}

/// The flooder's address is the better one until its flood begins, and the reader may come while the ledger is asked.
#[test]
fn a_request_whose_screening_fails_waits_at_the_least_crowded_address_that_brought_it() {
    let (flooders, readers) = ([127, 0, 0, 2].into(), [127, 0, 0, 3].into());
    for reader_is_late in [false, true] {
        let mut world = World::new();
        let honest = world.request_of(&reader(), &[handle(1); 32]);
        world.caller = flooders;
        world.call(&honest);
        world.pass(u64::from(reader_is_late));
        world.caller = readers;
        world.call(&honest);
        world.pass(u64::from(!reader_is_late));
        let failed = world.screenings.pop().unwrap();

        world.caller = flooders;
        for _ in 0..500 {
            let junk = world.request_of(&reader(), &[handle(9); 31]);
            world.call(&junk);
        }
        world.pool.on_screened(failed, None, world.now_ms);
        world.pass(1);
        let next = world.screenings.pop().unwrap();
        assert!(
            next.questions().any(|it| it.read.reader == honest.request.reader),
            "the reader was late: {reader_is_late}"
        );
    }
}

#[test]
fn a_request_that_starts_over_waits_at_an_address_that_joined_it_after_its_admission() {
    let mut world = World::by_ledger();
    let call = world.request_of(&reader(), &[handle(1); 32]);
    let id = world.call(&call);
    world.screen(revocable(FIRM));
    let abandoned = world.commit(vec![world.requested(&call)]);
    for _ in 0..500 {
        let junk = world.request_of(&reader(), &[handle(9); 31]);
        world.call(&junk);
    }
    world.caller = [127, 0, 0, 2].into();
    world.call(&call);
    world.revert(abandoned);
    world.pass(1);
    assert!(world.screenings[0].questions().any(|it| it.request == Some(id)));
}

/// `test_publicValuesBesideAPrivateOneAreChargedToItsGrantor` holds the ledger to these grantors.
#[test]
fn a_stranger_who_adds_a_value_of_its_own_to_a_firms_public_ones_takes_no_room_from_the_firm() {
    let mut world = with_room_for(8);
    world.via = Via::Ledger;
    let junk: Vec<_> =
        (0..500).map(|_| world.request_of(&reader(), &[handle(7), handle(8), handle(9)])).collect();
    let junk: Vec<_> = junk.iter().map(|call| world.call(call)).collect();
    world.screen(Verdict { grantors: vec![OTHER_FIRM; 3], ..revocable(FIRM) });
    assert!(world.limited(&junk) > 0, "the gateway is not full");

    let own = world.request_of(&reader(), &[handle(1); 3]);
    let own = world.call(&own);
    world.screen(revocable(FIRM));
    assert_eq!(world.refusal(own), None, "the firm's own reader was refused");
}
