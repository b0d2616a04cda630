//! The votes that operators list unasked.

use veilpay_keynode::Bounds;
use veilpay_protocol::{Class, RequestId};

use crate::committee::Conduct;
use crate::world::{FIRM, GATEWAY, World, ciphertext, grant, handle, handles, mark};

/// Pays these handles in a new block, and asks for each as a payslip.
fn pay_all(world: &mut World, numbers: std::ops::Range<u64>) -> Vec<RequestId> {
    world.commit_events(numbers.clone().flat_map(|n| [mark(&[n]), grant(FIRM, &[n])]));
    world.on(GATEWAY, Class::Awaited);
    numbers.map(|n| world.ask_direct(&world.direct(n, &[n], &[]))).collect()
}

fn pay(world: &mut World, n: u64) -> RequestId {
    pay_all(world, n..n + 1)[0]
}

/// Nine readers have come and gone in the newest block.
fn busy_world() -> World {
    let mut world = World::new();
    pay_all(&mut world, 900..909);
    world.reconnect();
    world
}

fn list(world: &mut World, operators: impl IntoIterator<Item = usize>, numbers: &[u64]) {
    operators.into_iter().for_each(|operator| world.vote(operator, Class::Awaited, &handles(numbers)));
}

fn told_of(world: &World, n: u64) -> Vec<usize> {
    world.operators.owing[Class::Awaited].get(&handle(n)).map_or(Vec::new(), |told| told.iter().collect())
}

#[test]
fn a_payslip_that_is_listed_in_time_is_answered_without_a_question() {
    for early in [0, 3, 20] {
        let mut world = busy_world();
        list(&mut world, 0..early, &[1]);
        let id = pay(&mut world, 1);
        world.run_ms(900);
        list(&mut world, early..20, &[1]);
        world.commit([]);
        world.run_ms(100);
        assert_eq!(world.outcome(id), None);
        world.finalize(2);
        assert_eq!(world.outcome(id).unwrap().unwrap().ciphertexts, [ciphertext(handle(1))]);
        assert_eq!((world.operators.questions, world.operators.fetched), (0, 1));
    }
}

#[test]
fn what_is_late_is_demanded_with_the_next_block_and_at_once_while_operators_are_behind() {
    let mut world = busy_world();
    pay(&mut world, 1);
    world.run_ms(900);
    assert_eq!(told_of(&world, 1), [0; 0]);
    pay_all(&mut world, 2..199);
    pay(&mut world, 199);
    world.run_ms(100);
    assert_eq!([1, 199].map(|n| told_of(&world, n).len()), [20, 20]);
}

#[test]
fn a_payslip_stands_at_operators_that_have_not_listed_it_or_have_restarted_since() {
    let mut world = World::new();
    list(&mut world, 0..18, &[1]);
    world.restart_operator(3, Conduct::Honest);
    pay(&mut world, 1);
    world.commit([]);
    world.run_ms(100);
    assert_eq!(told_of(&world, 1), [3, 18, 19]);
}

#[test]
fn a_list_counts_once_however_often_it_comes() {
    let mut world = World::new();
    (0..3).for_each(|_| list(&mut world, 0..13, &[1, 1]));
    let id = pay(&mut world, 1);
    world.finalize(1);
    list(&mut world, 0..13, &[1]);
    assert_eq!(world.outcome_within(id, 5_000), None);
    list(&mut world, [13], &[1]);
    assert!(world.outcome_within(id, 100).unwrap().is_ok());
}

#[test]
fn a_wrong_digest_in_a_list_is_evidence_though_nobody_reads_the_value() {
    let mut world = World::new();
    [0, 19].into_iter().for_each(|liar| world.restart_operator(liar, Conduct::Lying));
    list(&mut world, 0..20, &[1]);
    world.run_ms(10);
    let voters: Vec<_> = world.evidence().iter().map(|exhibit| exhibit.voter(&world.network)).collect();
    assert_eq!(voters, [Some(0), Some(19)]);
}

#[test]
fn junk_in_lists_is_bounded_pushes_out_no_honest_vote_and_is_forgotten() {
    let mut world = World::bounded(Bounds { digests: 0, ..Bounds::default() });
    list(&mut world, 6..20, &[1]);
    list(&mut world, [6], &[2]);
    for round in 0..120 {
        let junk: Vec<u64> = (0..4_096).map(|n| 1_000 + 4_096 * round + n).collect();
        list(&mut world, [round as usize % 6], &junk);
    }
    assert_eq!(world.node.stats().unasked_votes, 6 * 16_384 + 1);
    list(&mut world, 7..20, &[2]);
    let ids = [1, 2].map(|n| pay(&mut world, n));
    world.finalize(2);
    assert!(ids.into_iter().all(|id| world.outcome_within(id, 100).is_some_and(|it| it.is_ok())));
    world.run_ms(121_000);
    assert_eq!(world.node.stats().unasked_votes, 0);
}
