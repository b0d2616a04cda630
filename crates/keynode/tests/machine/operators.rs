//! What it takes for a ciphertext to be accepted, and what bad operators can and cannot do about it.

use veilpay_keynode::{Action, CheckedVotes, Evidence};
use veilpay_protocol::wire::{MAX_ASK, ShareState};
use veilpay_protocol::{Digest, Vote};

use crate::world::{Conduct, World, ciphertext, handle, request};

fn with_bad(count: usize, conduct: Conduct) -> World {
    let mut world = World::new();
    world.conduct[..count].fill(conduct);
    world
}

#[test]
fn thirteen_votes_accept_nothing_however_often_they_are_cast_and_the_fourteenth_does() {
    let mut world = with_bad(7, Conduct::Silent);
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    world.compute([10]);
    assert!(!world.is_answered_within(1, 1, 30_000));
    assert_eq!(world.ask(1, 1), ShareState::Computing);

    world.conduct[3] = Conduct::Honest;
    assert!(world.is_answered_within(1, 1, 10_000));
}

#[test]
fn thirteen_liars_who_agree_accept_nothing_and_count_again_once_repaired() {
    let mut world = with_bad(13, Conduct::Lying);
    world.commit_final([request(1, &[10])]);
    world.compute([10]);
    assert!(!world.is_answered_within(1, 1, 30_000));

    world.conduct = [Conduct::Honest; 20];
    world.compute([10]);
    assert!(world.is_answered_within(1, 1, 100));
}

#[test]
fn votes_that_come_before_their_request_need_no_pull() {
    let mut world = with_bad(6, Conduct::Silent);
    world.compute([10]);
    world.commit_final([request(1, &[10])]);
    assert!(world.is_answered_within(1, 1, 100));
    assert!(!world.log.iter().any(|action| matches!(action, Action::AskVotes { .. })));
}

#[test]
fn votes_that_no_feed_carried_are_pulled_before_six_blocks_have_passed() {
    let mut world = with_bad(6, Conduct::Silent);
    world.commit_final((0..40).map(|n| request(n, &[n])));
    world.compute_quietly(0..40);
    world.run_ms(5_000);
    assert!((0..40).all(|n| world.is_answered(n, 1)));
}

#[test]
fn a_backlog_is_polled_at_a_small_fraction_of_the_operators() {
    let mut world = World::new();
    world.commit_final((0..100).map(|n| request(n, &[n])));
    world.run_ms(60_000);
    let asked = world.log.iter().map(|action| match action {
        Action::AskVotes { handles, .. } | Action::AskProofs { handles, .. } => handles.len(),
        _ => 0,
    });
    assert!(asked.sum::<usize>() < 100 * 60, "under one question a second for each handle");
}

#[test]
fn a_checkpointed_handle_stays_readable_with_one_honest_operator_left() {
    let mut world = with_bad(19, Conduct::Silent);
    world.conduct[..6].fill(Conduct::Lying);
    world.compute_quietly([10, 11, 12]);
    world.checkpoint();
    world.compute_quietly([13]);
    world.commit_final([request(1, &[11]), request(2, &[13])]);
    assert!(world.is_answered_within(1, 1, 60_000));
    assert!(!world.is_answered_within(2, 1, 60_000), "handle 13 has neither a quorum nor a checkpoint");
}

#[test]
fn a_checkpointed_handle_stays_readable_when_liars_outnumber_the_honest() {
    let mut world = with_bad(13, Conduct::Lying);
    world.compute_quietly([10, 11]);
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
    (world.conduct[0], world.conduct[19]) = (Conduct::Lying, Conduct::Lying);
    world.commit_final((0..10).map(|n| request(n, &[n])));
    world.compute(0..10);
    world.run_ms(100);

    let wrong_votes = world.node.stats().wrong_votes;
    assert_eq!((wrong_votes[0], wrong_votes[19], wrong_votes.iter().sum()), (10, 10, 20));
    assert_eq!(world.evidence().len(), 2 * Evidence::MAX_PER_OPERATOR);
    for Evidence { operator, handle, accepted, voted, batch } in world.evidence() {
        assert_eq!(batch.voter(&world.network), Some(operator));
        assert!(batch.votes.contains(&Vote { handle, digest: voted }));
        assert!(accepted == Digest::of(&ciphertext(handle)) && voted != accepted);
    }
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
