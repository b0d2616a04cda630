//! What it takes for a ciphertext to be accepted, and what bad operators can and cannot do about it.

use veilpay_keynode::Action;
use veilpay_keynode::{CheckedVotes, Evidence};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Class, Digest, Vote};

use crate::committee::Conduct;
use crate::world::{World, ciphertext, handle, handles, request, word};

fn with_bad(count: usize, conduct: Conduct) -> World {
    let mut world = World::new();
    world.operators.conduct[..count].fill(conduct);
    world
}

#[test]
fn thirteen_votes_accept_nothing_however_often_they_are_cast_and_the_fourteenth_does() {
    let mut world = with_bad(7, Conduct::Silent);
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    assert!(!world.is_answered_within(1, 1, 30_000));
    (0..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
    assert_eq!(world.outcome_within(word(1), 1_000), None);

    world.restart_operator(3, Conduct::Honest);
    world.run_ms(100);
    assert!(world.is_answered(1));
}

#[test]
fn thirteen_liars_who_agree_accept_nothing_and_count_again_once_repaired() {
    let mut world = with_bad(13, Conduct::Lying);
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    assert!(!world.is_answered_within(1, 1, 30_000));

    (0..13).for_each(|operator| world.restart_operator(operator, Conduct::Honest));
    world.run_ms(100);
    assert!(world.is_answered(1));
}

#[test]
fn a_handle_is_voted_on_at_once_whether_it_is_computed_before_its_request_or_long_after() {
    let mut world = with_bad(6, Conduct::Silent);
    world.compute(0..20);
    world.submit_final((0..40).map(|n| request(n, &[n])));
    world.run_ms(100);
    assert!((0..40).all(|n| world.is_answered(n) == (n < 20)));
    world.run_ms(60_000);
    world.compute(20..40);
    world.run_ms(100);
    assert!((0..40).all(|n| world.is_answered(n)));
}

#[test]
fn each_operator_is_told_of_a_handle_once_however_long_it_waits() {
    let mut world = World::new();
    world.submit_final((0..100).map(|n| request(n, &[n])));
    world.run_ms(60_000);
    assert_eq!((world.operators.questions, world.log.len()), (100 * 20, 0));
}

#[test]
fn an_operator_that_voted_on_an_earlier_stream_is_not_left_holding_a_want() {
    let mut world = World::new();
    world.submit_final([request(1, &[10])]);
    world.run_ms(100);
    world.vote(0, Class::Covered, &[handle(10)]);
    world.restart_operator(0, Conduct::Honest);
    world.run_ms(100);
    world.reconnect();
    world.run_ms(100);
    assert!(world.operators.owing[Class::Covered][&handle(10)].is_empty());
}

#[test]
fn a_checkpointed_handle_stays_readable_with_one_honest_operator_left() {
    let mut world = with_bad(19, Conduct::Silent);
    world.operators.conduct[..6].fill(Conduct::Lying);
    world.compute([10, 11, 12]);
    world.checkpoint();
    world.compute([13]);
    world.commit_final([request(1, &[11]), request(2, &[13])]);
    assert!(world.is_answered_within(1, 1, 60_000));
    assert!(!world.is_answered_within(2, 1, 60_000), "handle 13 has neither a quorum nor a checkpoint");
}

#[test]
fn a_checkpointed_handle_stays_readable_when_liars_outnumber_the_honest() {
    let mut world = with_bad(13, Conduct::Lying);
    world.compute([10, 11]);
    world.checkpoint();
    world.commit_final([request(1, &[11])]);
    assert!(world.is_answered_within(1, 1, 60_000));
}

#[test]
fn operators_that_serve_wrong_bytes_or_none_cost_time_once_and_are_then_passed_over() {
    for conduct in [Conduct::Corrupting, Conduct::Hoarding] {
        let mut world = with_bad(6, conduct);
        world.commit_final([request(1, &[10])]);
        world.compute([10]);
        assert!(world.is_answered_within(1, 1, 2_000));
        for n in 2..10 {
            world.run_ms(3_000);
            world.commit_final([request(n, &[10 + n])]);
            world.compute([10 + n]);
            assert!(world.is_answered_within(n, n, 50), "{conduct:?}");
        }
    }
}

#[test]
fn liars_are_named_with_their_own_signatures_whether_they_vote_before_or_after_the_quorum() {
    let mut world = World::new();
    (world.operators.conduct[0], world.operators.conduct[19]) = (Conduct::Lying, Conduct::Lying);
    world.submit_final((0..10).map(|n| request(n, &[n])));
    world.run_ms(100);
    world.compute(0..10);
    world.run_ms(100);

    let wrong_votes = world.node.stats().wrong_votes;
    assert_eq!((wrong_votes[0], wrong_votes[19], wrong_votes.iter().sum()), (10, 10, 20));
    assert_eq!(world.evidence().len(), 2 * Evidence::MAX_PER_OPERATOR);
    for exhibit @ Evidence { operator, handle, accepted, voted, .. } in world.evidence() {
        assert_eq!(exhibit.voter(&world.network), Some(operator));
        assert!(accepted == Digest::of(&ciphertext(handle)) && voted != accepted);
    }
}

/// The operators that the key node has an exhibit against, if operator 0 lies on a wanted handle before anyone else
/// has voted, and then tries to hide that.
fn named_after(hide: fn(&mut World)) -> Vec<usize> {
    let mut world = with_bad(1, Conduct::Lying);
    world.submit_final([request(1, &[10])]);
    world.run_ms(100);
    world.vote(0, Class::Covered, &Vec::from_iter((10..11).chain(1_000..1_100).map(handle)));
    world.operators.conduct[0] = Conduct::Honest;
    hide(&mut world);
    (1..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
    world.run_ms(100);
    assert!(world.is_answered(1));
    assert!(world.evidence().iter().all(|exhibit| exhibit.voted != exhibit.accepted));
    world.evidence().iter().map(|exhibit| exhibit.voter(&world.network).unwrap()).collect()
}

fn bury(world: &mut World) {
    let others = Vec::from_iter((2_000..).take(MAX_ASK).map(handle));
    (0..3).for_each(|_| world.vote(0, Class::Covered, &others));
}

fn take_back(world: &mut World) {
    world.vote(0, Class::Covered, &[handle(10)]);
}

#[test]
fn a_wrong_vote_that_is_buried_under_others_is_kept() {
    assert_eq!(named_after(bury), [0]);
}

#[test]
fn a_wrong_vote_that_is_taken_back_before_the_quorum_forms_is_kept() {
    assert_eq!(named_after(take_back), [0]);
    assert_eq!(named_after(|world| [take_back, bury, take_back].iter().for_each(|hide| hide(world))), [0]);
}

/// Operator 0 has lied on 40,960 wanted handles, from 100,000 on, that nobody has computed yet.
fn with_backlog_of_lies() -> World {
    let mut world = with_bad(1, Conduct::Lying);
    let backlog = Vec::from_iter((100_000..).take(10 * MAX_ASK));
    world.submit_final(backlog.chunks(32).map(|asked| request(asked[0], asked)));
    world.run_ms(1_000);
    assert_eq!(world.node.stats().waiting_handles, backlog.len());
    backlog.chunks(MAX_ASK).for_each(|batch| world.vote(0, Class::Covered, &handles(batch)));
    world
}

#[test]
fn a_liar_has_only_so_many_votes_kept_however_long_the_backlog_and_the_first_still_names_it() {
    let mut world = with_backlog_of_lies();
    assert_eq!(world.node.stats().doubtful_votes, 8 * MAX_ASK);
    (1..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(100_000)]));
    world.run_ms(10);
    assert!(world.evidence().iter().map(|exhibit| exhibit.voter(&world.network)).eq([Some(0)]));
    assert_eq!(world.node.stats().doubtful_votes, 8 * MAX_ASK - 1);
    world.reconnect();
    world.run_ms(10);
    assert_eq!(world.node.stats().doubtful_votes, 0, "nobody wants those handles any more");
}

#[test]
fn votes_count_at_once_though_their_operators_have_no_room_for_more_in_doubt() {
    let mut world = with_backlog_of_lies();
    let backlog = handles(&Vec::from_iter((100_001..).take(9 * MAX_ASK)));
    for operator in 1..=6 {
        backlog.chunks(MAX_ASK).for_each(|batch| world.vote(operator, Class::Covered, batch));
    }
    assert_eq!(world.node.stats().doubtful_votes, 7 * 8 * MAX_ASK);
    world.vote(0, Class::Covered, &[handle(100_000)]);
    (1..=13).for_each(|operator| world.vote(operator, Class::Covered, &[handle(100_000)]));
    assert_eq!(world.node.stats().wrong_votes[0], 0, "thirteen have decided it");
    world.vote(14, Class::Covered, &[handle(100_000)]);
    assert_eq!(world.node.stats().wrong_votes[..7], [1, 0, 0, 0, 0, 0, 0]);
}

/// Known issue: buried-vote
#[test]
#[should_panic(expected = "the wrong vote left no exhibit")]
fn a_wrong_vote_is_kept_while_its_operator_has_no_room_for_more_in_doubt() {
    let mut world = with_backlog_of_lies();
    world.submit_final([request(1, &[10])]);
    world.run_ms(100);
    world.vote(0, Class::Covered, &[handle(10)]);
    bury(&mut world);
    (1..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
    world.run_ms(10);
    assert_eq!(world.node.stats().wrong_votes[0], 1);
    assert!(!world.evidence().is_empty(), "the wrong vote left no exhibit");
}

#[test]
fn a_wrong_vote_can_be_shown_wherever_it_stands_in_its_batch_and_shows_no_other() {
    for (size, at) in (1..20).flat_map(|size| (0..size).map(move |at| (size, at))) {
        let mut world = with_bad(1, Conduct::Lying);
        world.submit_final([request(1, &[at])]);
        world.vote(0, Class::Covered, &Vec::from_iter((0..size).map(handle)));
        (1..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(at)]));
        world.run_ms(10);
        let exhibit = world.evidence().remove(0);
        assert_eq!(exhibit.voter(&world.network), Some(0), "vote {at} of {size}");
        assert_eq!(Evidence { voted: exhibit.accepted, ..exhibit }.voter(&world.network), None);
    }
}

#[test]
fn liars_who_are_more_than_may_be_bad_are_named_too() {
    let mut world = with_bad(13, Conduct::Lying);
    world.compute([10]);
    world.checkpoint();
    world.commit_final([request(1, &[10])]);
    assert!(world.is_answered_within(1, 1, 60_000));
    assert!(world.evidence().iter().map(|exhibit| exhibit.voter(&world.network)).eq((0..13).map(Some)));
}

#[test]
fn a_batch_counts_only_from_its_signer_untouched_and_of_bounded_size() {
    let world = World::new();
    let vote = Vote { handle: handle(1), digest: Digest::of(b"right") };
    let check = |operator, batch| CheckedVotes::check(&world.network, operator, batch).is_some();
    let mut batch = world.sign(3, vec![vote]);
    assert!(check(3, batch.clone()));
    assert!(!check(4, batch.clone()));
    batch.votes[0].digest = Digest::of(b"wrong");
    assert!(!check(3, batch));
    assert!(!check(3, world.sign(3, vec![vote; MAX_ASK + 1])));
}

#[test]
fn operators_that_reply_at_once_with_other_handles_do_not_stay_the_first_to_be_asked() {
    let mut world = with_bad(6, Conduct::Evasive);
    world.compute(0..20);
    world.commit_final((0..20).map(|n| request(n, &[n])));
    let wait_ms = |n| {
        let start_ms = world.now_ms;
        assert!(world.is_answered_within(n, 1, 1_000));
        world.now_ms - start_ms
    };
    let waits_ms: Vec<_> = (0..20).map(wait_ms).collect();
    assert!(waits_ms[1..].iter().all(|&wait_ms| wait_ms < 100), "{waits_ms:?}");
}

#[test]
fn checkpointed_handles_stay_readable_while_many_statements_wait_for_the_quorum() {
    const STATEMENTS: usize = 1_500;
    const HANDLES_PER_STATEMENT: usize = 13;
    let mut world = with_bad(7, Conduct::Silent);
    let old: Vec<u64> = (0..256).step_by(8).collect();
    world.compute(old.clone());
    world.checkpoint();

    // The thirteen that are left compute a pay run, and its workers ask for their statements.
    let new: Vec<u64> = (1_000..).take(STATEMENTS * HANDLES_PER_STATEMENT).collect();
    world.compute(new.clone());
    world.submit_final(new.chunks(HANDLES_PER_STATEMENT).map(|statement| request(statement[0], statement)));
    world.submit_final(old.iter().map(|&n| request(n, &[n])));
    world.run_ms(120_000);

    assert_eq!(world.node.stats().shed, 0);
    let waiting = old.iter().filter(|&&n| !world.is_answered(n)).count();
    assert_eq!(waiting, 0, "so many of {} old values still wait after two minutes", old.len());
}

#[test]
fn an_operator_that_never_finishes_its_proofs_is_not_asked_for_more() {
    let mut world = with_bad(7, Conduct::Silent);
    world.compute(0..200);
    world.submit_final((0..200).map(|n| request(n, &[n])));
    world.run_ms(500);

    let mut calls = [0; 20];
    for action in (1..120).flat_map(|second| world.node.poll(second * 1_000)) {
        if let Action::AskProofs { operator, .. } = action {
            calls[operator] += 1;
        }
    }
    assert_eq!(calls.iter().max(), Some(&1), "{calls:?}");
}

#[test]
fn an_operator_earns_time_only_with_its_first_right_vote_and_with_bytes_that_were_lacking() {
    let mut world = with_bad(1, Conduct::Lying);
    for _ in 0..3 {
        (0..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
        (1..7).for_each(|operator| world.vote(operator, Class::Covered, &[handle(11)]));
    }
    world.submit_final([request(1, &[10])]);
    for (operator, sent) in [(0, 11), (1, 10), (1, 10), (2, 10)] {
        let reply = vec![(handle(10), crate::world::ciphertext(handle(sent)))];
        world.node.on_ciphertexts(operator, Class::Covered, reply, world.now_ms);
    }
    let useful = [0, 1, 2, 19].map(|operator| world.node.take_useful(operator, Class::Covered));
    assert_eq!(useful.map(|it| (it.votes, it.ciphertexts)), [(0, 0), (1, 1), (1, 0), (1, 0)]);
}

#[test]
fn after_a_spell_of_slow_fetches_one_that_fails_is_tried_elsewhere_within_seconds() {
    let mut world = World::new();
    // Asks for a listed handle, and says which operator its bytes are fetched from.
    let fetch = |world: &mut World, number| {
        (0..20).for_each(|operator| world.vote(operator, Class::Covered, &[handle(number)]));
        world.submit_final([request(number, &[number])]);
        world.node.poll(world.now_ms);
        let mut message = |operator| world.node.next_message(operator, Class::Covered, world.now_ms);
        (0..20).find(|&operator| message(operator).is_some_and(|it| !it.fetch.is_empty())).unwrap()
    };
    for number in 100..200 {
        let operator = fetch(&mut world, number);
        world.now_ms += 100_000;
        let reply = vec![(handle(number), crate::world::ciphertext(handle(number)))];
        world.node.on_ciphertexts(operator, Class::Covered, reply, world.now_ms);
        world.run_ms(10);
    }
    let operator = fetch(&mut world, 10);
    world.node.on_ciphertexts(operator, Class::Covered, Vec::new(), world.now_ms);
    world.compute([10]);
    world.run_ms(2_100);
    assert!(world.is_answered(10));
}

#[test]
fn a_want_that_crosses_its_ciphertext_is_answered_and_leaves_no_search_behind() {
    let mut world = World::new();
    (0..14).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
    world.submit_final([request(1, &[10])]);
    let reply = vec![(handle(10), crate::world::ciphertext(handle(10)))];
    world.node.on_ciphertexts(0, Class::Covered, reply, world.now_ms);
    // The pool has not heard of the ciphertext yet, and no operator will send it again.
    world.submit_final([request(2, &[10])]);
    world.run_ms(100);
    assert!(world.is_answered(1) && world.is_answered(2));
    assert_eq!(world.node.stats().waiting_handles, 0);
}
