//! When a key node is short of time or memory: payslips first, grantors alike, and the same choice on every node.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use veilpay_keynode::{Action, Bounds};
use veilpay_protocol::wire::ShareState;
use veilpay_protocol::{Event, Grantor, Program, ProgramId, Requested};

use crate::world::{FIRM, World, grant, grantor, handles, mark, request};

/// A node that seals 1,000 answers a second, and has the ciphertexts of handles 10 to 19.
fn slow(bounds: Bounds) -> World {
    let mut world = World::bounded(bounds);
    world.answers_per_tick = Some(10);
    world.commit_final([request(0, &(10..20).collect::<Vec<_>>())]);
    world.compute(10..20);
    world.run_ms(100);
    world.log.clear();
    world
}

pub fn by(grantor: Grantor, id: u64, asked: &[u64]) -> Requested {
    Requested { grantors: vec![grantor; asked.len()], ..request(id, asked) }
}

pub fn handles_sealed_for(world: &World, grantor: Grantor) -> usize {
    world.total(|action| match action {
        Action::Prepare(job) if job.request.grantors[0] == grantor => job.request.handles.len(),
        _ => 0,
    })
}

#[test]
fn a_payslip_passes_its_own_firms_backlog_by_either_way() {
    let mut world = slow(Bounds::default());
    world.commit_final((1..10_000).map(|id| request(id, &[10])));
    world.run_ms(100);
    world.commit_events([mark(&[11, 12]), grant(FIRM, &[11]), Event::Requested(request(u64::MAX, &[12]))]);
    world.finalize(3);
    assert!(world.read_within(&world.direct(0, &[11], &[]), 400).is_some());
    assert!(world.is_answered(u64::MAX, 3));
}

#[test]
fn a_restarted_node_serves_the_payslips_in_its_backlog_first() {
    let mut world = slow(Bounds::default());
    world.commit_events([mark(&[11]), grant(FIRM, &[10, 11])]);
    world.finalize(2);
    world.restart();
    world.node.recall(&world.chain[2].clone());
    (0..3_000).for_each(|nonce| drop(world.ask_direct(&world.direct(nonce, &[10], &[&[10, 11]]))));
    world.run_ms(100);
    let payslips = [0, 1, 2, 3].map(|nonce| world.direct(nonce, &[11], &[&[10, 11]]));
    payslips.iter().for_each(|payslip| drop(world.ask_direct(payslip)));
    world.run_ms(500);
    assert!(payslips.iter().all(|payslip| matches!(world.ask_direct(payslip), ShareState::Ready(_))));
    world.run_ms(2_500);
    assert_eq!(world.node.stats().waiting_requests, 0, "the rest is cleared as fast as workers can seal");
}

#[test]
fn neither_reading_a_payslip_over_and_over_nor_a_best_effort_mark_gets_ahead_of_other_payslips() {
    let mut world = slow(Bounds::default());
    let id = Some(ProgramId { block: 2, index: 0 });
    let junk = Program { id, awaited: handles(&(100..5_000).collect::<Vec<_>>()), ..Program::default() };
    world.commit_events([mark(&[10, 11]), Event::Program(junk)]);
    world.commit((1..5_000).map(|id| request(id, &[10])));
    world.commit((100..5_000).map(|n| request(5_000 + n, &[n])));
    (1..50).for_each(|hundred| {
        world.compute(100 * hundred..100 * (hundred + 1));
        world.run_ms(10);
    });
    world.commit_final([request(u64::MAX, &[11])]);
    assert!(world.is_answered_within(u64::MAX, 5, 400));
}

/// Another firm marks 2,048 handles and reads each four times, on a node that seals 400 answers a second.
fn flooded_with_marked_reads() -> World {
    let (mut world, marked) = (World::new(), (1_000..3_048).collect::<Vec<u64>>());
    world.answers_per_tick = Some(4);
    world.commit_events([grant(FIRM, &[11])]);
    world.commit_events(marked.chunks(256).map(mark));
    world.commit((0..4 * 2_048).map(|id| by(grantor(2, true), id, &[1_000 + id / 4])));
    world.finalize(3);
    world.compute(marked.into_iter().chain([11]));
    world.run_ms(100);
    world
}

#[test]
fn a_flood_of_marked_reads_does_not_starve_another_firms_statement() {
    let mut world = flooded_with_marked_reads();
    assert!(world.read_within(&world.direct(0, &[11], &[]), 60_000).is_some());
    assert!(world.now_ms < 1_200, "it took until {} ms", world.now_ms);
}

#[test]
fn a_covered_flood_gets_a_sixteenth_of_the_workers_while_marked_reads_wait() {
    let mut world = flooded_with_marked_reads();
    world.commit_final((10_000..20_000).map(|id| request(id, &[11])));
    world.run_ms(2_000);
    world.log.clear();
    world.run_ms(10_000);
    let [covered, awaited] = [FIRM, grantor(2, true)].map(|grantor| handles_sealed_for(&world, grantor));
    assert!(covered > 0 && (15..=16).contains(&(awaited / covered)), "{covered} beside {awaited}");
}

#[test]
fn grantors_get_equal_work_however_many_and_however_wide_their_requests() {
    let (mut world, wide) = (slow(Bounds::default()), grantor(2, true));
    world.commit_final((0..1_000).map(|id| by(wide, 10_000 + id, &[10; 32])));
    world.commit_final((1..9_000).map(|id| request(id, &[10])));
    world.run_ms(3_000);
    // A request for 32 handles costs 323 limbs, and one for a single handle 13. The firm had used 103 before.
    let limbs = [handles_sealed_for(&world, wide) / 32 * 323, handles_sealed_for(&world, FIRM) * 13 + 103];
    assert!(limbs[0] > 30_000 && limbs[0].abs_diff(limbs[1]) <= 323, "{limbs:?}");
}

#[test]
fn the_grantor_that_holds_most_is_shed_and_not_the_one_that_came_last() {
    let mut world = slow(Bounds { waiting_handles: 100, ..Bounds::default() });
    world.commit((1..200).map(|id| by(grantor(2, true), id, &[1_000 + id])));
    world.commit((200..250).map(|id| request(id, &[1_000 + id])));
    world.commit_final((250..500).map(|id| by(grantor(2, true), id, &[1_000 + id])));
    world.compute(1_000..1_500);
    world.run_ms(1_000);
    assert_eq!([FIRM, grantor(2, true)].map(|grantor| handles_sealed_for(&world, grantor)), [50, 50]);
}

#[test]
fn nodes_that_get_requests_in_different_orders_serve_and_shed_the_same_ones() {
    let served = |seed| {
        let mut world = slow(Bounds { waiting_handles: 100, ..Bounds::default() });
        world.commit_events((10..20).map(|n| grant(grantor(n as u8, true), &[n])));
        world.finalize(2);
        let mut requests: Vec<_> =
            (0..300).map(|nonce| world.direct(nonce, &[10 + nonce % 10], &[])).collect();
        requests.shuffle(&mut StdRng::seed_from_u64(seed));
        requests.iter().for_each(|request| drop(world.ask_direct(request)));
        world.run_ms(1_000);
        let id =
            |action: &Action| if let Action::Prepare(job) = action { Some(job.request.id) } else { None };
        world.log.iter().filter_map(id).collect::<Vec<_>>()
    };
    let first = served(0);
    assert_eq!(first.iter().collect::<BTreeSet<_>>().len(), 100);
    assert!((1..9).all(|seed| served(seed) == first));
}

#[test]
fn best_effort_keeps_its_share_under_a_covered_flood_and_one_handle_without_quota_makes_a_request_best_effort()
 {
    let (mut world, poor) =
        (slow(Bounds { best_effort_limbs_per_s: 230, ..Bounds::default() }), grantor(2, false));
    let mixed = |id: u64| Requested { grantors: vec![poor, FIRM], ..request(20_000 + id, &[10, 11]) };
    world.commit_final((1..10_000).map(|id| request(id, &[10])).chain((0..1_000).map(mixed)));
    world.run_ms(5_000);
    assert!((100..110).contains(&handles_sealed_for(&world, poor)), "ten requests of 23 limbs a second");
}
