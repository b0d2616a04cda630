//! Greedy readers, junk and strangers cost a bounded amount of everything, and payslips nothing.

use veilpay_keynode::{Action, Bounds, Caller};
use veilpay_protocol::Class::{Awaited, BestEffort, Covered};
use veilpay_protocol::stream::Want;
use veilpay_protocol::{Grantor, Requested};

use crate::committee::Conduct;
use crate::world::{BAD_GATEWAY, FIRM, GATEWAY, World, by, grant, grantor, mark, request, word};

fn poor(number: u64) -> Grantor {
    grantor(2 + (number % 250) as u8, false)
}

/// For ten seconds, 600 requests a second for 32 handles each, and one payslip.
fn flood(world: &mut World, grantor: fn(u64) -> Grantor, are_computed: bool) {
    world.answers_per_tick = Some(10);
    world.operators.conduct[..6].fill(Conduct::Silent);
    world.compute((0..10).chain((1_000..200_000).filter(|_| are_computed)));
    for second in 0..10 {
        let requests = (600 * second..600 * (second + 1)).map(|id| {
            let asked: Vec<_> = (0..32).map(|at| 1_000 + 32 * id + at).collect();
            by(grantor(id), id, &asked)
        });
        world.commit_events([mark(&[second]), grant(FIRM, &[second])]);
        world.on(GATEWAY, if grantor(0).has_quota { Covered } else { BestEffort }).submit_final(requests);
        let (start_ms, payslip) = (world.now_ms, world.direct(0, &[second], &[]));
        assert!(world.on(GATEWAY, Awaited).read_within(&payslip, 50).is_some(), "second {second}");
        world.run_ms(start_ms + 1_000 - world.now_ms);
    }
}

#[test]
fn readers_without_quota_get_a_fixed_amount_of_sealing_memory_and_pulls_however_many_they_are() {
    let mut world = World::new();
    flood(&mut world, poor, true);
    let sealed: usize = (0..250).map(|number| world.handles_sealed_for(poor(number))).sum();
    assert!((1_000..4_100).contains(&sealed), "{sealed} handles of 8 limbs");
    assert!(world.node.stats().waiting_handles as u64 <= Bounds::default().waiting_handles / 64);
    assert!(world.operators.questions < 10 * 600 * 20);
}

#[test]
fn requests_for_junk_that_is_never_computed_cost_a_fixed_number_of_pulls() {
    let mut world = World::new();
    flood(&mut world, poor, false);
    assert!(world.operators.questions < 10 * 600 * 20);
    assert!(
        [Awaited, Covered].iter().all(|&class| world.operators.owing[class].is_empty()),
        "junk is demanded"
    );
}

#[test]
fn junk_with_a_quota_holds_up_neither_payslips_nor_another_firms_old_values() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[500])]);
    world.compute([500]);
    flood(&mut world, |_| grantor(2, true), false);
    world.on(GATEWAY, Covered);
    assert!(world.read_within(&world.direct(0, &[500], &[]), 400).is_some());
}

#[test]
fn a_small_reader_without_quota_is_served_beside_a_greedy_one() {
    let mut world = World::new();
    flood(&mut world, |_| poor(0), true);
    world.commit_final([by(poor(1), u64::MAX, &[500])]);
    world.compute([500]);
    assert!(world.on(GATEWAY, BestEffort).is_answered_within(u64::MAX, 21, 3_000));
}

#[test]
fn grants_without_quota_push_no_firms_grant_out_of_the_cache() {
    let mut world = World::bounded(Bounds { grants: 8, ..Bounds::default() });
    world.commit_events([grant(FIRM, &[10])].into_iter().chain((100..200).map(|n| grant(poor(n), &[n]))));
    world.ask_direct(&world.direct(0, &[10], &[]));
    assert_eq!(world.node.stats().waiting_requests, 1);
}

#[test]
fn checks_for_strangers_bad_gateways_and_heavy_reads_delay_no_payslips_check() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10, 11])]);
    world.commit_final([]);
    world.compute([10]);
    world.restart();
    let wide: Vec<_> = (100..132).collect();
    let heavy = |nonce| Want::direct(world.direct(nonce, &wide, &[]), 2);
    let heavy: Vec<_> = (0..300).map(heavy).collect();
    world.on(Caller::Other, Awaited).flood(heavy.clone());
    world.run_ms(5_000);
    let size =
        |action: &Action| if let Action::CheckAccess(check) = action { check.requests().count() } else { 0 };
    assert!((1..100).contains(&world.total(size)), "{} heavy reads were checked", world.total(size));

    world.on(BAD_GATEWAY, Awaited).flood(heavy.clone());
    world.on(GATEWAY, Covered).flood(heavy);
    // The ledger never replies to these. Only a gateway's covered streams have more than one question open.
    let open: Vec<_> = (0..10).flat_map(|_| world.node.poll(world.now_ms)).collect();
    let is_covered = |action: &&Action| matches!(action, Action::CheckAccess(it) if it.class == Covered);
    let covered = open.iter().filter(is_covered).count();
    assert!(covered <= 16 && open.len() - covered <= 2);
    // The block that the gateway names lacks the grant, so the ledger must be asked.
    let signed = world.direct(0, &[10], &[&[10, 11]]);
    let id = world.on(GATEWAY, Awaited).want(Want::direct(signed, 2));
    assert!(matches!(world.outcome_within(id, 50), Some(Ok(_))));
    assert!(world.log.iter().all(|action| size(action) <= 16));
}

#[test]
fn a_gateways_further_streams_each_get_only_one_more_check_under_way() {
    let mut world = World::new();
    world.check_ms = 60_000;
    world.commit_final([]);
    let wide: Vec<_> = (100..132).collect();
    let heavy: Vec<_> = (0..300).map(|nonce| Want::direct(world.direct(nonce, &wide, &[]), 1)).collect();
    let checks = |world: &mut World| {
        world.flood(heavy.clone());
        world.run_ms(1_000);
        world.total(|action| usize::from(matches!(action, Action::CheckAccess(_))))
    };
    assert_eq!(checks(world.on(BAD_GATEWAY, Covered)), 16);
    assert_eq!(checks(world.open_another()), 17);
    world.reconnect();
    assert_eq!(checks(&mut world), 18);
    assert_eq!(checks(world.on(GATEWAY, Covered)), 18 + 16);
}

#[test]
fn a_gateways_heavy_reads_that_nothing_allows_are_checked_no_faster_than_its_budget_pays() {
    // The window, and the limbs in a second, of which an eighth may be saved up.
    for (class, window, per_s) in
        [(Awaited, 16_384, 250_000), (Covered, 65_536, 250_000), (BestEffort, 1_024, 1_500)]
    {
        let mut world = World::new();
        world.commit_final([]);
        let wide: Vec<_> = (100..132).collect();
        let heavy = |nonce| Want::direct(world.direct(nonce, &wide, &[]), 1);
        let heavy: Vec<_> = (0..300).map(heavy).collect();
        let most = (window + per_s / 8 + 5 * per_s) / heavy[0].credit() + 2;
        world.on(BAD_GATEWAY, class).flood(heavy.into_iter().cycle().take(10_000));
        world.run_ms(5_000);
        let checked =
            world.total(
                |action| if let Action::CheckAccess(check) = action { check.requests().count() } else { 0 },
            );
        assert!((1..=most).contains(&(checked as u64)), "{checked} of at most {most} in {class:?}");
        assert!(world.node.stats().asked <= most, "{class:?}");
    }
}

#[test]
fn floods_of_light_requests_that_nothing_allows_delay_no_payslips_check() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10, 11])]);
    world.commit_final([]);
    world.compute([10]);
    world.restart();
    let want = |nonce, asked: &[u64]| Want::direct(world.direct(nonce, asked, &[]), 2);
    let light: Vec<_> = (0..3_000).map(|nonce| want(nonce, &[12])).collect();
    let heavy: Vec<_> = (0..300).map(|nonce| want(nonce, &Vec::from_iter(100..132))).collect();
    for caller in [Caller::Other, BAD_GATEWAY] {
        world.on(caller, Awaited).flood(light.clone());
    }
    world.on(GATEWAY, Covered).flood(heavy);
    let signed = world.direct(0, &[10], &[&[10, 11]]);
    let id = world.on(GATEWAY, Awaited).want(Want::direct(signed, 2));
    assert!(matches!(world.outcome_within(id, 50), Some(Ok(_))));
}

#[test]
fn strangers_who_replay_old_requests_get_a_small_allowance_and_use_up_no_gateways() {
    let mut world = World::new();
    world.answers_per_tick = Some(100);
    world.commit_final((0..5_000).map(|id| request(id, &[10])));
    (0..200).for_each(|_| world.commit_final([]));
    world.commit_final([request(5_000, &[10])]);
    world.compute([10]);
    world.restart();

    let replays = (0..5_000).map(|id| (id, 1));
    for (class, wants) in
        [(Covered, replays.collect()), (Awaited, Vec::from_iter((2..200).map(|it| (it << 16, it))))]
    {
        world
            .on(Caller::Other, class)
            .flood(wants.into_iter().map(|(id, block)| Want::OnLedger { id: word(id), block }));
    }
    world.run_ms(2_000);
    assert!((200..300).contains(&world.node.stats().sealed));
    world.on(GATEWAY, Covered);
    assert!(world.is_answered_within(5_000, 202, 200));
}

#[test]
fn strangers_who_ask_for_a_firms_public_handle_do_not_hold_up_its_workers_statements() {
    let mut world = World::new();
    world.answers_per_tick = Some(10);
    world.commit_events([grant(FIRM, &[11])]);
    world.submit_final((0..8_000).map(|id| Requested { is_public: true, ..request(id << 8, &[10; 32]) }));
    world.compute([10, 11]);
    world.run_ms(100);
    assert!(world.read_within(&world.direct(0, &[11], &[]), 400).is_some());
}
