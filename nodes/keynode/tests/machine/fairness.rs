//! When a key node is short of time or memory, each class keeps going, and within it grantors are treated alike.

use veilpay_keynode::Bounds;
use veilpay_protocol::Class::{Awaited, BestEffort, Covered};
use veilpay_protocol::{Requested, cost_of_reading};

use crate::world::{FIRM, GATEWAY, World, by, grant, grantor, handle, mark, request, word};

/// Another firm marks 2,048 handles and reads each four times, on a node that seals 400 answers a second.
fn flooded_with_marked_reads() -> World {
    let (mut world, marked) = (World::new(), (1_000..3_048).collect::<Vec<u64>>());
    world.answers_per_tick = Some(4);
    world.commit_events([grant(FIRM, &[11])]);
    world.commit_events(marked.chunks(256).map(mark));
    world.compute(marked.into_iter().chain([11]));
    world
        .on(GATEWAY, Awaited)
        .submit_final((0..4 * 2_048).map(|id| by(grantor(2, true), id, &[1_000 + id / 4])));
    world.on(GATEWAY, Covered).run_ms(100);
    world
}

#[test]
fn a_flood_of_marked_reads_does_not_starve_another_firms_statement() {
    let mut world = flooded_with_marked_reads();
    assert!(world.read_within(&world.direct(0, &[11], &[]), 100).is_some());
}

/// How the cores are shared among the classes' threads is for the kernel to decide.
#[test]
fn each_class_keeps_its_own_workers_busy_and_hands_them_only_a_little_in_advance() {
    let mut world = flooded_with_marked_reads();
    world.submit_final((10_000..20_000).map(|id| request(id, &[11])));
    world.run_ms(2_000);
    assert!(world.jobs().count() as u64 <= world.node.stats().sealed + 2 * 512);
    world.log.clear();
    world.run_ms(10_000);
    assert_eq!([FIRM, grantor(2, true)].map(|grantor| world.handles_sealed_for(grantor)), [2_000, 2_000]);
}

#[test]
fn grantors_get_equal_work_however_many_and_however_wide_their_requests() {
    let (mut world, wide) = (World::slow(Bounds::default()), grantor(2, true));
    world.submit_final(
        (0..200).map(|id| by(wide, 10_000 + id, &[10; 32])).chain((1..4_000).map(|id| request(id, &[10]))),
    );
    world.run_ms(1_500);
    // A request for 32 handles costs 264 limbs, and one for a single handle 16.
    let limbs = [world.handles_sealed_for(wide) / 32 * 264, world.handles_sealed_for(FIRM) * 16];
    assert!((25_000..50_000).contains(&limbs[0]) && limbs[0].abs_diff(limbs[1]) <= 264, "{limbs:?}");
}

#[test]
fn a_grantor_gains_no_work_by_having_narrow_wide_and_public_requests_at_once() {
    let (mut world, greedy) = (World::slow(Bounds::default()), grantor(2, true));
    let kinds = |id| {
        let public = Requested { is_public: true, ..by(greedy, 10_000 + id, &[10]) };
        [request(id, &[10]), public, by(greedy, 20_000 + id, &[10]), by(greedy, 30_000 + id, &[10; 3])]
    };
    world.submit_final((1..1_000).flat_map(kinds));
    // From when the workers are full, until before the modest firm has nothing left at the key node.
    world.run_ms(200);
    world.log.clear();
    world.run_ms(500);
    let limbs = [greedy, FIRM].map(|grantor| {
        let jobs = world.jobs().filter(|job| job.request.grantors[0] == grantor);
        jobs.map(|job| cost_of_reading(&job.request.handles)).sum::<u64>()
    });
    assert!(limbs[1] > 2_000 && limbs[0].abs_diff(limbs[1]) <= 64, "{limbs:?}");
}

#[test]
fn a_firms_narrow_requests_alternate_with_its_wide_ones_and_each_kind_goes_oldest_first() {
    let mut world = World::slow(Bounds::default());
    // The ids fall, so that they cannot pass for the order of arrival.
    let requests: Vec<_> =
        (0..200).map(|n| request(200 - n, &[10; 3][..if n < 100 { 3 } else { 1 }])).collect();
    world.submit_final(requests.clone());
    world.run_ms(1_000);
    let sealed: Vec<_> = world.jobs().map(|job| (*job.request).clone()).collect();
    let (wide, narrow): (Vec<_>, Vec<_>) = sealed.iter().cloned().partition(|it| it.handles.len() > 1);
    assert_eq!([wide, narrow].concat(), requests);
    assert!(sealed[..150].chunks(3).all(|turn| turn.iter().filter(|it| it.handles.len() == 1).count() == 2));
}

#[test]
fn the_grantor_that_holds_most_is_shed_and_not_the_one_that_came_last() {
    let mut world = World::slow(Bounds { waiting_handles: 300, ..Bounds::default() });
    world.submit((1..200).map(|id| by(grantor(2, true), id, &[1_000 + id])));
    world.submit((200..250).map(|id| request(id, &[1_000 + id])));
    world.submit_final((250..500).map(|id| by(grantor(2, true), id, &[1_000 + id])));
    world.compute(1_000..1_500);
    world.run_ms(1_000);
    assert_eq!([FIRM, grantor(2, true)].map(|grantor| world.handles_sealed_for(grantor)), [50, 50]);
}

#[test]
fn best_effort_keeps_its_share_under_a_covered_flood_and_one_handle_without_quota_makes_a_request_best_effort()
 {
    let (mut world, poor) =
        (World::slow(Bounds { best_effort_limbs_per_s: 240, ..Bounds::default() }), grantor(2, false));
    let mixed = |id: u64| Requested { grantors: vec![poor, FIRM], ..request(20_000 + id, &[10, 11]) };
    world.submit_final([mixed(1_000)].into_iter().chain((1..10_000).map(|id| request(id, &[10]))));
    world.on(GATEWAY, BestEffort).submit_final((0..1_000).map(mixed));
    world.run_ms(1_000);
    assert!(world.jobs().all(|job| (job.ticket.class == BestEffort) == (job.request.handles.len() == 2)));
    world.log.clear();
    world.run_ms(5_000);
    assert!((100..110).contains(&world.handles_sealed_for(poor)), "ten requests of 24 limbs a second");
}

/// Another sponsor has 19,200 handles waiting.
fn with_a_sponsors_backlog() -> World {
    let mut world = World::new();
    let wide = |id| by(grantor(2, true), id, &Vec::from_iter(1_000 + 32 * id..1_032 + 32 * id));
    world.submit_final((100..700).map(wide));
    world.run_ms(5_000);
    world
}

/// An operator that comes back is told once of each of so many handles, and of handle 10 in the first turns.
fn assert_it_is_told_early(world: &mut World, waiting: usize) {
    world.run_ms(1_000);
    assert_eq!(world.node.stats().waiting_handles, waiting);
    world.node.on_stream(0, Covered, true, world.now_ms);
    let messages = (0..6).filter_map(|at| world.node.next_message(0, Covered, world.now_ms + 50 * at));
    let told: Vec<_> = messages.flat_map(|message| message.add).collect();
    assert_eq!(told.len(), waiting);
    let ahead = told.iter().position(|&it| it == handle(10)).unwrap();
    assert!(ahead <= 32, "{ahead} of the sponsor's handles stood ahead of it");
}

#[test]
fn operators_that_come_back_hear_of_a_firms_one_read_without_first_hearing_all_of_anothers_backlog() {
    let mut world = with_a_sponsors_backlog();
    world.submit_final([request(1, &[10])]);
    assert_it_is_told_early(&mut world, 600 * 32 + 1);
}

#[test]
fn a_sponsor_who_asks_first_for_a_firms_value_does_not_put_it_behind_its_own_backlog() {
    for is_public in [true, false] {
        let mut world = with_a_sponsors_backlog();
        world.submit_final([by(grantor(2, true), 2, &[10, 11])]);
        world.run_ms(1_000);
        assert_eq!(world.node.stats().waiting_handles, 600 * 32 + 2);
        world.submit_final([Requested { is_public, ..request(1, &[10]) }]);
        assert_it_is_told_early(&mut world, 600 * 32 + 2);
    }
}

#[test]
fn operators_go_on_owing_a_handle_for_just_as_long_as_any_flow_wants_it() {
    let mut world = with_a_sponsors_backlog();
    world.submit_final([by(grantor(2, true), 2, &[10, 11]), request(1, &[10, 10])]);
    world.run_ms(1_000);
    world.node.on_stream(0, Covered, true, world.now_ms);
    let mut is_owed = false;
    let mut hear = |world: &mut World, messages| {
        for _ in 0..messages {
            world.now_ms += 50;
            let message = world.node.next_message(0, Covered, world.now_ms).unwrap_or_default();
            is_owed &= !message.cancel.contains(&handle(10));
            is_owed |= message.add.contains(&handle(10));
        }
        is_owed
    };
    let stream = world.stream().id;
    assert!(hear(&mut world, 1), "it is told in the firm's turn");
    world.node.cancel(stream, word(1));
    assert!(!hear(&mut world, 1), "nothing would cancel it if the sponsor left before its own turn");
    assert!(hear(&mut world, 6), "it is told in the sponsor's turn");
    world.node.cancel(stream, word(2));
    assert!(!hear(&mut world, 1));
}
