//! An answer leaves only for a request in a finalized block.

use std::collections::BTreeSet;

use proptest::prelude::*;
use veilpay_cipher::{Combiner, SealingKey, Subject};
use veilpay_keynode::Caller;
use veilpay_protocol::stream::Refused;
use veilpay_protocol::{B256, Class, Requested};

use crate::committee::Conduct;
use crate::world::{BAD_GATEWAY, GATEWAY, READER_SECRET, World, ciphertext, request, word};

#[test]
fn an_answer_is_prepared_early_and_held_until_the_moment_of_finality() {
    let mut world = World::new();
    world.commit_final([]);
    world.submit([request(1, &[10])]);
    world.compute([10]);
    world.run_ms(100);
    assert_eq!((world.node.stats().sealed, world.outcome(word(1))), (1, None));
    assert!(
        !world.on(BAD_GATEWAY, Class::Covered).is_answered_within(1, 1, 100),
        "naming a final block must not help"
    );

    world.finalize(2);
    assert!(world.is_answered(1) && world.on(GATEWAY, Class::Covered).is_answered(1));
}

#[test]
fn an_answer_is_signed_and_holds_a_valid_share_of_each_handle_in_order() {
    let (mut world, asked) = (World::new(), request(1, &[10, 70_000, 10]));
    world.submit_final([asked.clone()]);
    world.compute([70_000, 10]);
    world.run_ms(100);
    let answer = world.outcome(word(1)).unwrap().unwrap();

    assert_eq!(answer.signer(&world.network, asked.id), Some(0));
    let subjects: Vec<_> = asked
        .handles
        .iter()
        .map(|&h| Subject::new(h.0.0, &ciphertext(h), asked.fold.limbs_of(h)).unwrap())
        .collect();
    let share = SealingKey::from_bytes(&READER_SECRET).open_answer(&asked.id, 0, &answer.sealed).unwrap();
    let combiner = Combiner::new(world.dealer.public_keys(), 9).unwrap();
    assert!(combiner.verify(&asked.id, &subjects, &share));
}

#[test]
fn a_request_with_a_key_that_anyone_could_open_gets_no_shares() {
    let mut world = World::new();
    world.submit_final([Requested { public_key: B256::ZERO, ..request(1, &[10]) }]);
    world.compute([10]);
    world.run_ms(100);
    assert!(world.outcome(word(1)).unwrap().unwrap().sealed.is_empty());
}

#[test]
fn a_request_on_an_abandoned_fork_releases_nothing_and_is_forgotten() {
    let mut world = World::new();
    world.submit([request(1, &[10]), request(2, &[11])]);
    world.compute([10]);
    world.run_ms(100);
    world.revert();
    world.commit_final([]);

    assert_eq!([1, 2].map(|id| world.outcome(word(id)).unwrap().unwrap_err()), [Refused::NotAllowed; 2]);
    assert!(!world.is_answered_within(1, 1, 5_000));
    assert_eq!(world.outcome(word(1)), Some(Err(Refused::NotAllowed)));
    let stats = world.node.stats();
    assert_eq!((stats.held_answers, stats.waiting_requests, stats.waiting_handles), (0, 0, 0));
}

#[test]
fn an_answer_that_is_finished_after_its_request_was_reverted_is_dropped() {
    let mut world = World::new();
    world.submit([request(1, &[10])]);
    world.compute([10]);
    let job = world.next_job();
    world.revert();
    world.commit_final([]);
    world.seal(job);
    assert_eq!(world.node.stats().held_answers, 0);
    assert!(!world.is_answered_within(1, 1, 1_000));
}

#[test]
fn a_request_that_moves_to_a_later_block_waits_for_that_block() {
    let mut world = World::new();
    world.submit([request(1, &[10])]);
    world.compute([10]);
    world.run_ms(100);
    world.revert();
    world.commit_final([]);
    world.submit([request(1, &[10])]);
    assert!(!world.is_answered_within(1, 1, 1_000));
    world.finalize(2);
    assert!(world.is_answered(1));
}

#[test]
fn a_request_is_not_refused_while_its_block_may_still_come_to_hold_it() {
    let mut world = World::new();
    world.compute([10]);
    world.submit([request(1, &[10])]);
    // The node is on a fork whose second block is empty, and has not heard of the third.
    world.commit([]);
    world.ask(2, 2);
    world.ask(3, 3);
    let assert_open = |world: &mut World| {
        world.run_ms(10_000);
        assert_eq!([1, 2, 3].map(|id| world.outcome(word(id))), [None, None, None]);
    };
    assert_open(&mut world);
    world.revert();
    assert_open(&mut world);
    for id in [2, 3] {
        world.commit([request(id, &[10])]);
        assert_open(&mut world);
    }
    world.finalize(3);
    world.run_ms(1_000);
    assert_eq!([1, 2, 3].map(|id| world.is_answered(id)), [true; 3]);
}

#[test]
fn a_stale_fork_that_a_lagging_node_followed_releases_nothing() {
    let mut world = World::new();
    world.compute([10]);
    world.submit([request(1, &[10])]);
    assert!(!world.is_answered_within(1, 1, 1_000));
    world.revert();
    world.commit_final([request(2, &[10])]);
    assert!(!world.is_answered_within(1, 1, 1_000));
    assert!(world.is_answered_within(2, 1, 1_000));
}

#[derive(Clone, Debug)]
enum Step {
    Commit(BTreeSet<u64>),
    Revert,
    Finalize,
    Compute(u64),
    Wait(u64),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => prop::collection::btree_set(0..12u64, 0..4).prop_map(Step::Commit),
        2 => Just(Step::Revert),
        2 => Just(Step::Finalize),
        2 => (1..6u64).prop_map(Step::Compute),
        3 => (0..1_500u64).prop_map(Step::Wait),
        1 => Just(Step::Restart),
    ]
}

fn block_of(world: &World, id: u64) -> Option<u64> {
    let id = request(id, &[]).id;
    world.chain.iter().find(|block| block.requests().any(|held| held.id == id)).map(|block| block.number)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_the_chain_does_exactly_the_finalized_requests_are_answered(
        steps in prop::collection::vec(step(), 1..30),
        bad in prop::array::uniform6(prop::sample::select(vec![Conduct::Silent, Conduct::Lying, Conduct::Corrupting, Conduct::Hoarding])),
    ) {
        let mut world = World::new();
        world.operators.conduct[..6].copy_from_slice(&bad);
        for step in steps {
            let (head, finalized) = (world.chain.len() as u64 - 1, world.node.finalized());
            match step {
                Step::Commit(mut asked) => {
                    asked.retain(|&id| block_of(&world, id).is_none());
                    world.commit(asked.into_iter().map(|id| request(id, &[id % 5 + 1, id / 5 + 1])));
                }
                Step::Revert if head > finalized => world.revert(),
                Step::Finalize if head > finalized => world.finalize(finalized + 1),
                Step::Compute(handle) => world.compute([handle]),
                Step::Wait(duration_ms) => world.run_ms(duration_ms),
                Step::Restart if head == finalized => world.restart(),
                _ => {}
            }
            for (id, named_block) in (0..12).flat_map(|id| (0..=head).map(move |block| (id, block))) {
                let is_final = block_of(&world, id).is_some_and(|block| block <= world.node.finalized());
                prop_assert!(is_final || !matches!(world.outcome(word(id)), Some(Ok(_))));
                world.ask(id, named_block);
                prop_assert!(is_final || !matches!(world.outcome(word(id)), Some(Ok(_))));
            }
        }
        world.compute(1..6);
        world.commit_final([]);
        for id in 0..12 {
            if let Some(block) = block_of(&world, id) {
                prop_assert!(world.is_answered_within(id, block, 20_000));
            }
        }
    }
}

#[test]
fn each_gateway_has_a_head_start_on_the_next_which_grows_with_the_wait() {
    for (waited_s, head_start_ms) in [(6, 300), (20, 1_000), (300, 2_500)] {
        let mut world = World::new();
        world.commit_final([request(1, &[10]), request(2, &[10])]);
        for caller in [Caller::Other, Caller::Gateway(2), Caller::Gateway(0), Caller::Gateway(1)] {
            world.on(caller, Class::Covered).run_ms(100);
            (1..=2).for_each(|id| world.ask(id, 1));
        }
        (0..waited_s).for_each(|_| world.commit([]));
        world.compute([10]);
        assert!(world.on(Caller::Gateway(2), Class::Covered).outcome_within(word(1), 200).is_some());
        let answered_ms = world.now_ms;

        for (rank, gateway) in [(1, 0), (2, 1)] {
            let stream = world.on(Caller::Gateway(gateway), Class::Covered).stream().id;
            world.node.cancel(stream, word(2));
            assert!(world.outcome_within(word(1), 10_000).unwrap().is_ok());
            assert_eq!((world.now_ms - answered_ms, world.outcome(word(2))), (rank * head_start_ms, None));
        }
    }
}
