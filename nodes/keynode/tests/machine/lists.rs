//! The votes that operators list unasked.

use veilpay_keynode::{Bounds, CheckedVotes, Evidence};
use veilpay_protocol::shares::{ShareAsk, Values};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Digest, Vote};

use crate::world::{World, ciphertext, grant, handle, true_vote};

fn right(numbers: impl IntoIterator<Item = u64>) -> Vec<Vote> {
    numbers.into_iter().map(|n| true_vote(&[handle(n)])).collect()
}

fn wrong(numbers: impl IntoIterator<Item = u64>) -> Vec<Vote> {
    numbers
        .into_iter()
        .map(|n| Vote { handle: handle(n), digest: Digest::of(&ciphertext(handle(0))) })
        .collect()
}

fn list(world: &mut World, operators: impl IntoIterator<Item = usize>, votes: &[Vote]) {
    operators.into_iter().for_each(|operator| _ = world.list(operator, votes.to_vec()));
}

/// Whether handle `n` opens with the bytes of `bytes_of`, and no votes.
fn opens(world: &mut World, n: u64, bytes_of: u64) -> bool {
    world.commit_final([grant(&[n])]);
    let values = Values::listed(vec![ciphertext(handle(bytes_of))]);
    world.ask(&ShareAsk { values, ..world.direct(&[n], &[]) }).is_ok()
}

fn named(world: &mut World) -> Vec<usize> {
    let evidence = world.tally.take_evidence();
    assert!(
        evidence.iter().all(|it| it.voted != it.accepted && it.accepted == true_vote(&[it.handle]).digest)
    );
    evidence.iter().map(|exhibit| exhibit.voter(&world.network).unwrap()).collect()
}

#[test]
fn a_list_counts_once_however_often_it_comes_and_accepts_only_its_own_bytes() {
    let mut world = World::new();
    (0..3).for_each(|_| list(&mut world, 0..13, &right([1, 1])));
    assert!(!opens(&mut world, 1, 1));
    list(&mut world, [13], &right([1]));
    assert!(opens(&mut world, 1, 1) && !opens(&mut world, 1, 2));
}

#[test]
fn thirteen_liars_who_agree_accept_nothing_and_count_again_once_repaired() {
    let mut world = World::new();
    list(&mut world, 0..13, &wrong([1]));
    list(&mut world, 13..20, &right([1]));
    assert!(!opens(&mut world, 1, 0) && !opens(&mut world, 1, 1));
    list(&mut world, 0..7, &right([1]));
    assert!(opens(&mut world, 1, 1));
    assert_eq!(named(&mut world), Vec::from_iter(7..13));
}

#[test]
fn liars_are_named_with_their_own_signatures_though_nobody_reads_whether_they_vote_before_or_after_the_quorum()
 {
    let mut world = World::new();
    list(&mut world, [0], &wrong(1..11));
    list(&mut world, 1..19, &right(1..11));
    list(&mut world, [19], &wrong(1..11));
    let wrong_votes = world.tally.wrong_votes();
    assert_eq!((wrong_votes[0], wrong_votes[19], wrong_votes.iter().sum()), (10, 10, 20));
    assert_eq!(
        named(&mut world),
        [[0; Evidence::MAX_PER_OPERATOR], [19; Evidence::MAX_PER_OPERATOR]].concat()
    );
}

#[test]
fn a_wrong_vote_that_is_buried_under_others_or_taken_back_before_the_quorum_forms_is_kept() {
    let (bury, take_back) = (wrong((2_000..).take(MAX_ASK)), right([10]));
    for hiding in [vec![&bury; 3], vec![&take_back], vec![&take_back, &bury, &bury, &take_back]] {
        let mut world = World::new();
        list(&mut world, [0], &wrong((10..11).chain(1_000..1_100)));
        hiding.into_iter().for_each(|votes| list(&mut world, [0], votes));
        list(&mut world, 1..20, &right([10]));
        assert_eq!(named(&mut world), [0]);
    }
}

// Known issue: buried-vote
#[test]
#[should_panic(expected = "the wrong vote left no evidence")]
fn a_wrong_vote_is_kept_while_its_operator_has_no_room_for_more_in_doubt() {
    let mut world = World::new();
    let junk = |round: u64| wrong((0..4_096).map(move |n| 1_000 + 4_096 * round + n));
    (0..4).for_each(|round| list(&mut world, [0], &junk(round)));
    list(&mut world, [0], &wrong([10]));
    (4..6).for_each(|round| list(&mut world, [0], &junk(round)));
    list(&mut world, 1..20, &right([10]));
    assert_eq!(named(&mut world), [0], "the wrong vote left no evidence");
}

#[test]
fn a_wrong_vote_can_be_shown_wherever_it_stands_in_its_batch_and_shows_no_other() {
    for (size, at) in (1..20).flat_map(|size| (1..=size).map(move |at| (size, at))) {
        let mut world = World::new();
        list(&mut world, [0], &wrong(1..=size));
        list(&mut world, 1..15, &right([at]));
        let exhibit = world.tally.take_evidence().remove(0);
        assert_eq!(exhibit.voter(&world.network), Some(0), "vote {at} of {size}");
        assert_eq!(Evidence { voted: exhibit.accepted, ..exhibit }.voter(&world.network), None);
    }
}

#[test]
fn junk_in_lists_is_bounded_pushes_out_no_honest_vote_and_is_forgotten() {
    let mut world = World::bounded(Bounds { digests: 0, ..Bounds::default() });
    list(&mut world, 6..20, &right([1]));
    list(&mut world, [6], &right([2]));
    for round in 0..120 {
        list(&mut world, [round as usize % 6], &wrong((0..4_096).map(|n| 1_000 + 4_096 * round + n)));
    }
    assert_eq!(world.tally.doubtful_votes(), 6 * 16_384 + 1);
    assert!(world.tally.held_votes() <= 6 * MAX_ASK + 15);
    list(&mut world, 7..20, &right([2]));
    assert!(opens(&mut world, 1, 1) && opens(&mut world, 2, 2));
    for _ in 0..4 {
        world.now_ms += 30_000;
        list(&mut world, [19], &right([2]));
    }
    assert_eq!(world.tally.doubtful_votes(), 0);
}

#[test]
fn the_new_holder_of_a_seat_is_neither_credited_with_the_old_ones_votes_nor_blamed_for_them() {
    let mut world = World::new();
    list(&mut world, [0], &[right([1]), wrong([2])].concat());
    world.tally.on_reseated(0);
    list(&mut world, 1..14, &right([1, 2]));
    assert!(!opens(&mut world, 1, 1));
    list(&mut world, [0], &right([1, 2]));
    assert!(opens(&mut world, 1, 1) && world.tally.wrong_votes()[0] == 0);
}

#[test]
fn a_batch_counts_only_from_its_signer_untouched_and_of_bounded_size() {
    let world = World::new();
    let check = |operator, batch| CheckedVotes::check(&world.network, operator, batch).is_some();
    let mut batch = world.sign(3, right([1]));
    assert!(check(3, batch.clone()) && !check(4, batch.clone()));
    batch.votes = wrong([1]);
    assert!(!check(3, batch) && !check(3, world.sign(3, right([1]).repeat(MAX_ASK + 1))));
}

#[test]
fn an_operator_earns_time_only_with_its_first_right_vote() {
    let (mut world, mut earned) = (World::new(), [0; 20]);
    for (operator, earned) in earned.iter_mut().enumerate() {
        *earned = world.list(operator, if operator == 0 { wrong([10]) } else { right([10, 10]) });
    }
    (0..20).for_each(|operator| earned[operator] += world.list(operator, right([11 + operator as u64 % 2])));
    assert_eq!(earned, std::array::from_fn(|operator| u32::from(operator > 0)));
}
