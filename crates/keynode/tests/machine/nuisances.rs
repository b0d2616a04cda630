//! Greedy readers, junk and strangers cost a bounded amount of everything, and payslips nothing.

use veilpay_keynode::{Action, Asker, Bounds};
use veilpay_protocol::wire::ShareState;
use veilpay_protocol::{Event, Grantor, Requested};

use crate::fairness::{by, handles_sealed_for};
use crate::world::{Conduct, FIRM, World, grant, grantor, handles, mark, request};

fn poor(number: u64) -> Grantor {
    grantor(2 + (number % 250) as u8, false)
}

fn questions(world: &World) -> usize {
    world.total(|action| match action {
        Action::AskVotes { handles, .. } | Action::AskProofs { handles, .. } => handles.len(),
        _ => 0,
    })
}

/// For ten seconds, 600 requests a second for 32 handles each, and one payslip whose votes no feed carries.
fn flood(world: &mut World, grantor: fn(u64) -> Grantor, are_computed: bool) {
    world.answers_per_tick = Some(10);
    world.conduct[..6].fill(Conduct::Silent);
    for second in 0..10 {
        let requests = (600 * second..600 * (second + 1)).map(|id| {
            let asked: Vec<_> = (0..32).map(|at| 1_000 + 32 * id + at).collect();
            by(grantor(id), id, &asked)
        });
        let requests: Vec<_> = requests.collect();
        if are_computed {
            world.computed.extend(requests.iter().flat_map(|request| request.handles.clone()));
        }
        world.commit_events(
            requests.into_iter().map(Event::Requested).chain([mark(&[second]), grant(FIRM, &[second])]),
        );
        world.finalize(world.chain.len() as u64 - 1);
        world.compute_quietly([second]);
        let start_ms = world.now_ms;
        assert!(world.read_within(&world.direct(0, &[second], &[]), 250).is_some(), "second {second}");
        world.run_ms(start_ms + 1_000 - world.now_ms);
    }
}

#[test]
fn readers_without_quota_get_a_fixed_amount_of_sealing_memory_and_pulls_however_many_they_are() {
    let mut world = World::new();
    flood(&mut world, poor, true);
    let sealed: usize = (0..250).map(|number| handles_sealed_for(&world, poor(number))).sum();
    assert!((1_000..4_100).contains(&sealed), "{sealed} handles of 10 limbs");
    assert!(world.node.stats().waiting_handles <= Bounds::default().waiting_handles / 16);
    assert!(questions(&world) < 10 * 600 * 20);
}

#[test]
fn requests_for_junk_that_is_never_computed_cost_a_fixed_number_of_pulls() {
    let mut world = World::new();
    flood(&mut world, poor, false);
    assert!(questions(&world) < 10 * 600 * 20);
    let payslips = handles(&(0..10).collect::<Vec<_>>());
    let junk_demanded = |action: &Action| match action {
        Action::Demand(all) => all.iter().filter(|handle| !payslips.contains(handle)).count(),
        _ => 0,
    };
    assert_eq!(world.total(junk_demanded), 0);
}

#[test]
fn junk_with_a_quota_holds_up_neither_payslips_nor_another_firms_old_values() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[500])]);
    world.compute_quietly([500]);
    flood(&mut world, |_| grantor(2, true), false);
    assert!(world.read_within(&world.direct(0, &[500], &[]), 400).is_some());
}

#[test]
fn a_small_reader_without_quota_is_served_beside_a_greedy_one() {
    let mut world = World::new();
    flood(&mut world, |_| poor(0), true);
    world.commit_final([by(poor(1), u64::MAX, &[500])]);
    world.compute_quietly([500]);
    assert!(world.is_answered_within(u64::MAX, 11, 3_000));
}

#[test]
fn grants_without_quota_push_no_firms_grant_out_of_the_cache() {
    let mut world = World::bounded(Bounds { grants: 8, ..Bounds::default() });
    world.commit_events([grant(FIRM, &[10])].into_iter().chain((100..200).map(|n| grant(poor(n), &[n]))));
    assert_eq!(world.ask_direct(&world.direct(0, &[10], &[])), ShareState::NotFinal);
}

#[test]
fn checks_for_strangers_bad_gateways_and_heavy_reads_delay_no_payslips_check() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10, 11])]);
    world.commit_final([]);
    world.compute_quietly([10]);
    world.restart();
    let wide: Vec<_> = (100..132).collect();
    for nonce in 0..3_000 {
        let (light, heavy) = (world.direct(nonce, &[12], &[]), world.direct(nonce, &wide, &[]));
        for (asker, request) in
            [(Asker::Other, &light), (Asker::Gateway(1), &light), (Asker::Gateway(0), &heavy)]
        {
            world.node.ask_direct(request, asker, world.now_ms);
        }
    }
    assert!(world.read_within(&world.direct(0, &[10], &[&[10, 11]]), 50).is_some());
    world.run_ms(5_000);
    let heavy = world.total(|action| match action {
        Action::CheckAccess(check) => {
            check.requests().filter(|signed| signed.request.handles.len() > 1).count()
        }
        _ => 0,
    });
    assert!((1..100).contains(&heavy), "{heavy} heavy reads were checked");
}

#[test]
fn strangers_who_replay_old_requests_get_a_small_allowance_and_use_up_no_gateways() {
    let mut world = World::new();
    world.answers_per_tick = Some(100);
    world.commit_final((0..5_000).map(|id| request(id, &[10])));
    (0..200).for_each(|_| world.commit_final([]));
    world.commit_final([request(5_000, &[10])]);
    world.compute_quietly([10]);
    world.restart();

    world.asker = Asker::Other;
    for _ in 0..20 {
        (0..5_000).for_each(|id| drop(world.ask(id, 1)));
        (2..200).for_each(|block| drop(world.ask(0xdead, block)));
        world.run_ms(100);
    }
    assert!((500..800).contains(&world.node.stats().prepared));
    world.asker = Asker::Gateway(0);
    assert!(world.is_answered_within(5_000, 202, 200));
}

#[test]
fn strangers_who_ask_for_a_firms_public_handle_do_not_hold_up_its_workers_statements() {
    let mut world = World::new();
    world.answers_per_tick = Some(10);
    world.commit_events([grant(FIRM, &[11])]);
    world.commit_final((0..8_000).map(|id| Requested { is_public: true, ..request(id << 8, &[10; 32]) }));
    world.compute([10, 11]);
    world.run_ms(100);
    assert!(world.read_within(&world.direct(0, &[11], &[]), 400).is_some());
}
