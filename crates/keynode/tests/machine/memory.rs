//! Everything is bounded, and reaching a bound or losing all memory costs only time.

use veilpay_keynode::{Action, Asker, Bounds};
use veilpay_protocol::wire::ShareState;

use crate::world::{World, handle, request};

const SMALL: Bounds = Bounds {
    waiting_handles: 20,
    answered_handles: 10,
    ciphertexts: 5,
    votes_per_operator: 50,
    grants: 4,
    best_effort_limbs_per_s: 1_000,
};

#[test]
fn spam_evicts_only_the_spammers_own_votes() {
    let mut world = World::bounded(SMALL);
    world.compute([10]);
    for (spammer, round) in (0..6).flat_map(|spammer| (0..20).map(move |round| (spammer, round))) {
        world.feed(spammer, &(0..25).map(|n| handle(1_000 + 25 * round + n)).collect::<Vec<_>>());
    }
    assert_eq!(world.node.stats().held_votes, 14 + 6 * SMALL.votes_per_operator);
    world.commit_final([request(1, &[10])]);
    assert!(world.is_answered_within(1, 1, 100));
}

#[test]
fn a_pool_full_of_unfinished_requests_does_not_hold_up_a_ready_one() {
    let mut world = World::bounded(SMALL);
    world.commit_final((100..200).map(|n| request(n, &[n])));
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    assert!(world.is_answered_within(1, 2, 50));
    assert!(world.node.stats().waiting_handles <= SMALL.waiting_handles);
}

#[test]
fn requests_and_answers_that_were_evicted_come_back_when_asked_for() {
    let mut world = World::bounded(SMALL);
    world.commit_final((0..100).map(|n| request(n, &[n])));
    world.compute(0..100);
    for n in (0..100).chain(0..100) {
        assert!(world.is_answered_within(n, 1, 1_000), "request {n}");
        assert!(world.node.stats().held_answers <= SMALL.answered_handles);
    }
    assert_eq!(world.node.stats().reloaded, 0);
}

#[test]
fn a_node_with_no_memory_answers_a_request_from_before_it_started() {
    let mut world = World::new();
    world.commit_final([request(1, &[10, 11])]);
    world.commit_final([]);
    world.compute([10, 11]);
    world.restart();
    assert!(world.is_answered_within(1, 1, 500));
    assert!(!world.is_answered_within(2, 1, 500));
    assert_eq!(world.ask(2, 1), ShareState::Unknown);
}

#[test]
fn asking_about_every_old_block_makes_only_a_bounded_stream_of_ledger_reads() {
    // Each asker gets its rate, and a burst of eight seconds' worth.
    for (asker, ticks, blocks) in [(Asker::Other, 200, 20), (Asker::Gateway(0), 500, 416)] {
        let mut world = World::new();
        (0..500).for_each(|_| world.commit_final([]));
        world.restart();
        world.asker = asker;
        for _ in 0..ticks {
            (0..1_000).for_each(|block| drop(world.ask(1, block)));
            world.run_ms(10);
        }
        assert_eq!(world.total(|action| usize::from(matches!(action, Action::Reload { .. }))), blocks);
    }
}

#[test]
fn a_node_that_fell_behind_prepares_only_what_is_still_asked_for() {
    let mut world = World::new();
    world.node.on_ledger_finalized(50);
    world.compute(0..30);
    world.commit_final((0..30).map(|n| request(n, &[n])));
    assert!(world.is_answered_within(7, 1, 500));
    assert_eq!(world.node.stats().prepared, 1);
}

#[test]
fn many_requests_for_one_handle_fetch_it_once() {
    let mut world = World::new();
    world.commit_final((0..5).map(|n| request(n, &[10])));
    world.compute([10]);
    world.run_ms(100);
    world.commit_final([request(5, &[10])]);
    assert!(world.is_answered_within(5, 2, 50) && (0..5).all(|n| world.is_answered(n, 1)));
    assert_eq!(world.log.iter().filter(|action| matches!(action, Action::Fetch(_))).count(), 1);
}

#[test]
fn requests_that_come_back_do_not_evict_one_whose_answer_is_being_made() {
    let mut world = World::bounded(SMALL);
    world.commit_final((100..200).map(|n| request(n, &[n])));
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    world.ask(100, 1);
    world.run_ms(10);
    let Some(Action::Prepare(job)) = world.node.poll(world.now_ms).pop() else {
        panic!("nothing to prepare")
    };
    (100..200).for_each(|n| drop(world.ask(n, 1)));
    world.node.on_prepared(job.ticket, world.sealer.answer(job, &mut rand::thread_rng()));
    assert!(world.is_answered(1, 2));
}

#[test]
fn an_evicted_request_gets_its_turn_in_a_pool_full_of_unfinished_ones() {
    let mut world = World::bounded(SMALL);
    world.commit_final([request(255, &[10])]);
    world.commit_final((100..200).map(|n| request(n, &[n])));
    world.compute([10]);
    assert_eq!(world.ask(255, 1), ShareState::Busy, "it is last in the common order");
    assert!(world.is_answered_within(255, 1, 20_000));
}
