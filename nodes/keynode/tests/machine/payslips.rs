//! A payslip stays one, and nothing else can take its place or its turn.

use veilpay_keynode::{Bounds, Caller};
use veilpay_protocol::Class::{self, Awaited, BestEffort, Covered};
use veilpay_protocol::stream::Want;
use veilpay_protocol::{Event, MAX_GRANTS, Program, ProgramId, RequestId};

use crate::committee::Conduct;
use crate::world::{BAD_GATEWAY, FIRM, GATEWAY, World, by, grant, grantor, handles, mark, request, word};

fn sealed_as(world: &World, id: RequestId) -> Vec<Class> {
    world.jobs().filter(|job| job.request.id == id).map(|job| job.ticket.class).collect()
}

#[test]
fn a_payslip_passes_its_own_firms_backlog_by_either_way() {
    let mut world = World::slow(Bounds::default());
    world.submit_final((1..10_000).map(|id| request(id, &[10])));
    world.run_ms(100);
    world.commit_events([mark(&[11, 12]), grant(FIRM, &[11]), Event::Requested(request(u64::MAX, &[12]))]);
    world.finalize(2);
    world.on(GATEWAY, Awaited).ask(u64::MAX, 2);
    assert!(world.read_within(&world.direct(0, &[11], &[]), 100).is_some() && world.is_answered(u64::MAX));
}

#[test]
fn a_restarted_node_serves_the_payslips_in_its_backlog_first() {
    let mut world = World::slow(Bounds::default());
    world.commit_events([mark(&[11]), grant(FIRM, &[10, 11])]);
    (0..200).for_each(|_| world.commit_final([]));
    world.restart();
    (0..3_000).for_each(|nonce| _ = world.ask_direct(&world.direct(nonce, &[10], &[&[10, 11]])));
    world.run_ms(100);
    world.on(GATEWAY, Awaited);
    let payslips = [0, 1, 2, 3].map(|nonce| world.ask_direct(&world.direct(nonce, &[11], &[&[10, 11]])));
    world.run_ms(100);
    assert!(payslips.iter().all(|&id| world.outcome(id).is_some() && sealed_as(&world, id) == [Awaited]));
    world.run_ms(2_900);
    assert_eq!(world.node.stats().sealed, 3_004, "the rest is cleared as fast as workers can seal");
}

#[test]
fn a_payslip_whose_block_is_pruned_opens_as_an_old_value_but_one_failed_read_does_not_demote_it() {
    for (failing_loads, class) in [(usize::MAX, Covered), (1, Awaited)] {
        let mut world = World::slow(Bounds::default());
        world.commit_events([mark(&[11, 12]), grant(FIRM, &[10, 11])]);
        world.commit_final([]);
        world.restart();
        world.on(GATEWAY, Awaited).failing_loads = failing_loads;
        let [payslip, not_granted] =
            [11, 12].map(|net| world.ask_direct(&world.direct(0, &[net], &[&[10, 11]])));
        assert!(matches!(world.outcome_within(payslip, 200), Some(Ok(_))));
        assert!(matches!(world.outcome_within(not_granted, 200), Some(Err(_))));
        assert_eq!(sealed_as(&world, payslip), [class]);
    }
}

#[test]
fn a_payslip_stays_one_however_long_it_waits_and_however_often_it_is_brought() {
    let mut world = World::slow(Bounds::default());
    world.commit_events([mark(&[20]), grant(FIRM, &[20])]);
    let (payslip, world) = (world.direct(0, &[20], &[]), world.on(GATEWAY, Awaited));
    for _ in 0..9 {
        world.reconnect();
        world.ask_direct(&payslip);
        (0..100).for_each(|_| world.commit_final([]));
        world.run_ms(1_000);
    }
    world.compute([20]);
    let id = payslip.request.id(&world.network);
    assert!(matches!(world.outcome_within(id, 100), Some(Ok(_))));
    assert_eq!(sealed_as(world, id), [Awaited]);
}

#[test]
fn neither_reading_a_payslip_over_and_over_nor_a_best_effort_mark_gets_ahead_of_other_payslips() {
    let mut world = World::slow(Bounds::default());
    let id = Some(ProgramId { block: 1, index: 0 });
    let junk = Program { id, awaited: handles(&(100..1_000).collect::<Vec<_>>()), ..Program::default() };
    world.commit_events([mark(&[10, 11]), Event::Program(junk)]);
    world.compute(100..1_000);
    let again = (1..1_000).map(|id| request(id, &[10]));
    world.on(BAD_GATEWAY, Awaited).submit_final(again.chain((100..1_000).map(|n| request(5_000 + n, &[n]))));
    world.run_ms(100);
    world.commit_final([request(u64::MAX, &[11])]);
    assert!(world.on(GATEWAY, Awaited).is_answered_within(u64::MAX, 3, 100));
    world.run_ms(3_000);
    let awaited = world.jobs().filter(|job| job.ticket.class == Awaited).count();
    assert_eq!((awaited, world.node.stats().sealed), (4 + 1, 1_900));
}

#[test]
fn a_bad_gateway_neither_demotes_nor_delays_a_payslip_by_bringing_it_first() {
    for (class, block) in [(Covered, 1), (BestEffort, 1), (Awaited, 2), (Awaited, u64::MAX)] {
        let mut world = World::slow(Bounds::default());
        world.commit_events([mark(&[11]), grant(FIRM, &[11])]);
        world.commit_final([]);
        world.restart();
        world.submit_final((0..5_000).map(|id| request(id, &[10])));
        world.run_ms(100);
        let payslip = world.direct(0, &[11], &[]);
        let id = world.on(BAD_GATEWAY, class).want(Want::direct(payslip.clone(), block));
        world.run_ms(50);
        world.on(GATEWAY, Awaited).ask_direct(&payslip);
        world.on(BAD_GATEWAY, class).reconnect();
        assert!(matches!(world.on(GATEWAY, Awaited).outcome_within(id, 100), Some(Ok(_))), "{class:?}");
        assert!(sealed_as(&world, id).contains(&Awaited));
    }
}

#[test]
fn payslips_have_places_that_nothing_else_can_fill_on_whichever_stream_it_comes() {
    let mut world = World::slow(Bounds { waiting_handles: 120, ..Bounds::default() });
    world.commit_events([mark(&(20..30).collect::<Vec<_>>())]);
    world.on(GATEWAY, Awaited).submit_final((20..30).map(|n| request(n, &[n])));
    for class in Class::ALL {
        let junk =
            (0..500).map(|n| by(grantor(n as u8, n % 2 == 0), 1_000 * (class as u64 + 1) + n, &[1_000 + n]));
        world.on(BAD_GATEWAY, class).submit_final(junk);
        (0..10).for_each(|_| world.commit_final([]));
    }
    world.compute(20..30);
    world.run_ms(100);
    assert!(world.node.stats().shed > 500);
    assert!((20..30).all(|n| matches!(world.on(GATEWAY, Awaited).outcome(word(n)), Some(Ok(_)))));
}

/// An insider makes an honest gateway take its reads for payslips by showing the key node something else first.
#[test]
fn padded_reads_that_only_the_gateway_takes_for_payslips_hold_none_of_the_payslips_credit() {
    for has_quota in [true, false] {
        let mut world = World::new();
        world.answers_per_tick = Some(200);
        world.compute((10..12).chain(1_000..3_000));
        // It has used up its mark elsewhere, or has an earlier grant from a contract without a quota.
        world.commit_events([mark(&[11]), grant(grantor(2, has_quota), &[11])]);
        world.on(Caller::Other, Awaited).submit_final((0..4).map(|id| request(id, &[11])));
        for gateway in [BAD_GATEWAY, GATEWAY] {
            world.on(gateway, Covered).submit_final((100_000..108_000).map(|id| request(id, &[10; 32])));
        }
        world.run_ms(100);

        world.commit_events([mark(&Vec::from_iter(1_000..3_000))]);
        world.commit_final((1_000..9_000).map(|id| request(id, &[1_000 + id % 2_000])));
        let (block, junk) = (world.node.finalized(), [[7; 32].as_slice(); MAX_GRANTS]);
        // The gateway gives the two firms equal turns.
        for turn in 0..250 {
            let padded = Want::direct(world.direct(turn, &[11], &junk), 1);
            let payslips = (0..32).map(|at| Want::OnLedger { id: word(1_000 + 32 * turn + at), block });
            world.on(GATEWAY, Awaited).flood(payslips.chain([padded]));
        }
        let start_ms = world.now_ms;
        assert!(matches!(world.outcome_within(word(8_999), 120_000), Some(Ok(_))));
        assert!(world.now_ms - start_ms < 1_500, "{} ms, quota: {has_quota}", world.now_ms - start_ms);
    }
}

#[test]
fn an_old_payslip_whose_mark_is_remembered_takes_none_of_the_few_blocks_that_a_stream_may_read() {
    let mut world = World::slow(Bounds { grants: 64, ..Bounds::default() });
    world.commit_events([mark(&[11]), grant(FIRM, &[10, 11])]);
    world.commit_events((100..200).map(|handle| grant(FIRM, &[handle])));
    world.finalize(2);
    world.compute([11]);
    let payslip = world.direct(0, &[11], &[&[10, 11]]);
    assert!(world.on(GATEWAY, Awaited).read_within(&payslip, 200).is_some());
    assert_eq!(sealed_as(&world, payslip.request.id(&world.network)), [Awaited]);
    assert_eq!(world.node.stats().loaded, 0);
}

#[test]
fn old_blocks_and_grants_that_a_bad_gateway_has_looked_up_push_out_nothing_of_a_new_payslip() {
    let mut world = World::slow(Bounds { grants: 64, ..Bounds::default() });
    let old = |block: u64| Vec::from_iter(100 * block..100 * block + 20);
    for block in 1..=10 {
        world.commit_events(old(block).into_iter().map(|n| grant(FIRM, &[n])).chain([mark(&old(block))]));
    }
    (0..4).for_each(|n| {
        world.commit_events(old(20 + n).into_iter().flat_map(|n| [mark(&[n]), grant(FIRM, &[n])]))
    });
    world.commit_final([]);
    world.commit_events([mark(&[11]), grant(FIRM, &[11])]);

    world.on(BAD_GATEWAY, Covered).flood((1..=10).map(|block| Want::OnLedger { id: word(block), block }));
    world.run_ms(100);
    (1..=10).flat_map(old).for_each(|n| _ = world.ask_direct(&world.direct(0, &[n], &[])));
    world.run_ms(100);

    let payslip = world.direct(0, &[11], &[]);
    let id = world.on(GATEWAY, Awaited).ask_direct(&payslip);
    world.run_ms(200);
    assert_eq!(sealed_as(&world, id), [Awaited], "it is sealed before its block is final");
}

/// How many handles an operator that restarts is asked to vote on.
fn told_after_a_restart(world: &mut World) -> usize {
    let before = world.operators.questions;
    world.restart_operator(7, Conduct::Honest);
    world.run_ms(1_000);
    world.operators.questions - before
}

/// Four other key nodes may have missed that operator's vote, and they alone are no demand.
#[test]
fn an_operator_that_returns_is_told_of_a_payslip_for_as_long_as_its_reader_waits() {
    let mut world = World::slow(Bounds::default());
    world.commit_events([mark(&[11]), grant(FIRM, &[11])]);
    let payslip = world.direct(0, &[11], &[]);
    let id = world.on(GATEWAY, Awaited).ask_direct(&payslip);
    world.run_ms(1_000);
    assert_eq!((world.node.stats().sealed, world.outcome(id)), (1, None));
    assert_eq!(told_after_a_restart(&mut world), 1, "while the answer waits for finality");

    world.finalize(1);
    assert!(matches!(world.outcome_within(id, 100), Some(Ok(_))));
    assert_eq!(told_after_a_restart(&mut world), 1, "once it has been answered");
    let stream = world.stream().id;
    world.node.cancel(stream, id);
    assert_eq!(told_after_a_restart(&mut world), 0, "once it has been cancelled");

    assert!(world.read_within(&payslip, 100).is_some());
    world.reconnect();
    assert_eq!(told_after_a_restart(&mut world), 0, "once its gateway has gone");
    assert!(world.on(Caller::Other, Awaited).read_within(&payslip, 1_000).is_some());
    assert_eq!(told_after_a_restart(&mut world), 0, "for a stranger");
}

#[test]
fn a_gateway_that_cancels_nothing_puts_only_so_many_payslips_first_at_an_operator_that_returns() {
    let (mut world, nets) = (World::slow(Bounds::default()), (100..5_100).collect::<Vec<_>>());
    world.commit_events([mark(&nets)]);
    world.compute(nets.clone());
    world.on(BAD_GATEWAY, Awaited).submit_final(nets.iter().map(|&net| request(net, &[net])));
    world.run_ms(20_000);
    assert_eq!((world.node.stats().released, told_after_a_restart(&mut world)), (5_000, 4_096));
}
