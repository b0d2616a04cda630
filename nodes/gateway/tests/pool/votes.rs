//! What it takes for new values to be accepted, and what bad operators can and cannot do about it.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::{OperatorVotes, POLL_MS, ReadKey};
use veilpay_protocol::shares::Acceptance;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Class, Digest, Event, Grantor, Handle, PermanentGrant, SignedVotes, Vote};

use crate::operators::{Conduct, ciphertext, identity};
use crate::world::{Asking, FINDING_MS, FIRM, NO_QUOTA, OTHER_FIRM, World, handle, numbered, reader};

fn with_bad(count: usize, conduct: Conduct) -> World {
    let mut world = World::new();
    world.operators.conduct[..count].fill(conduct);
    world
}

/// Reads of lists that a new block grants, which is then final.
fn read_all(world: &mut World, grantor: Grantor, lists: &[Vec<Handle>]) -> Vec<ReadKey> {
    let readers: Vec<_> = lists.iter().map(|_| reader()).collect();
    let grants = readers.iter().zip(lists).map(|(reader, list)| PermanentGrant {
        reader: reader.address(),
        grantor,
        handles: list.clone(),
    });
    world.commit(grants.map(Event::GrantedForever).collect());
    world.finalize_all();
    let calls: Vec<_> =
        readers.iter().zip(lists).map(|(reader, list)| world.request_of(reader, list)).collect();
    calls.iter().map(|call| world.call(call)).collect()
}

fn read(world: &mut World, handles: &[Handle]) -> ReadKey {
    read_all(world, FIRM, &[handles.to_vec()])[0]
}

fn is_found_within(world: &mut World, id: ReadKey, ms: u64) -> bool {
    (0..ms / POLL_MS).any(|_| (world.pass(POLL_MS), !world.asked_for(id).is_empty()).1)
}

/// The operators that every key node has been shown a wrong vote of.
fn accused(world: &mut World) -> Vec<usize> {
    world.pass(8_000);
    assert!(world.accusations.iter().all(|its| *its == world.accusations[0]));
    let voter = |it: &veilpay_protocol::shares::Accusation| {
        assert!(
            it.handles.iter().map(|&handle| ciphertext(handle)).eq(it.values.ciphertexts.iter().cloned())
        );
        let accepted = Vote::on_list(&it.handles, &it.values.digests());
        assert_ne!(it.voted, accepted.digest);
        let root = it.proof.root(Vote { digest: it.voted, ..accepted }).unwrap();
        SignedVotes::voter_of_root(&world.network, root, &it.proof.signature).unwrap()
    };
    world.accusations[0].iter().map(voter).collect()
}

#[test]
fn thirteen_votes_accept_nothing_however_often_they_are_cast_and_the_fourteenth_does() {
    let (mut world, list) = (with_bad(7, Conduct::Silent), vec![handle(20), handle(21)]);
    let id = read(&mut world, &list);
    assert!(!is_found_within(&mut world, id, 30_000));
    assert!((7..20).all(|operator| world.vote(operator, Class::Covered, std::slice::from_ref(&list)) == 0));
    assert!(!is_found_within(&mut world, id, 1_000));
    world.restart_operator(3, Conduct::Honest);
    assert!(is_found_within(&mut world, id, FINDING_MS));
    assert!(matches!(&world.ask_of(id).values.evidence, Acceptance::Votes(votes) if votes.len() == 14));
}

#[test]
fn thirteen_liars_who_agree_accept_nothing_and_count_again_once_repaired() {
    let mut world = with_bad(13, Conduct::Lying);
    let id = read(&mut world, &[handle(20)]);
    assert!(!is_found_within(&mut world, id, 30_000));
    (0..13).for_each(|operator| world.restart_operator(operator, Conduct::Honest));
    assert!(is_found_within(&mut world, id, FINDING_MS));
    assert_eq!(accused(&mut world), Vec::from_iter(0..13));
}

#[test]
fn each_operator_is_told_of_a_list_once_however_long_and_however_many_wait_and_votes_once_all_of_it_is_computed()
 {
    let mut world = with_bad(6, Conduct::Silent);
    world.operators.uncomputed.insert(handle(21));
    let ids = read_all(&mut world, FIRM, &vec![vec![handle(20), handle(21)]; 100]);
    assert!(!is_found_within(&mut world, ids[0], 60_000));
    assert_eq!((world.operators.told, world.operators.called.len()), (20, 0));
    world.operators.uncomputed.clear();
    world.serve();
    assert!(ids.iter().all(|&id| world.is_served(id)) && world.operators.called.len() == 1);
}

#[test]
fn operators_hear_on_their_urgent_streams_only_of_readers_with_a_quota_and_again_after_a_restart() {
    let mut world = World::new();
    world.operators.uncomputed.extend([20, 21, 22].map(handle));
    let (_, payslip) = world.pay(handle(20));
    world.call(&payslip);
    [(FIRM, 21), (NO_QUOTA, 22)]
        .into_iter()
        .for_each(|(it, new)| drop(read_all(&mut world, it, &[vec![handle(new)]])));
    for _ in 0..2 {
        world.pass(FINDING_MS);
        let wanted = |class| Vec::from_iter(world.operators.wanted[&(class, 0)].keys().copied());
        assert_eq!(Class::ALL.map(wanted), [20, 21, 22].map(|new| vec![handle(new)]));
        world.restart_operator(0, Conduct::Honest);
    }
}

#[test]
fn operators_go_on_owing_a_list_for_just_as_long_as_any_flow_wants_it() {
    for is_second_told in [false, true] {
        let (mut world, list) = (World::new(), [vec![handle(20)]]);
        world.operators.uncomputed.insert(handle(20));
        let first = read_all(&mut world, OTHER_FIRM, &list)[0];
        world.pass(FINDING_MS);
        // It is not left holding the want for having voted on an earlier stream.
        world.vote(0, Class::Covered, &list);
        world.restart_operator(0, Conduct::Honest);
        world.pass(FINDING_MS);
        let second = read_all(&mut world, FIRM, &list)[0];
        world.pool.close(first);
        if is_second_told {
            world.pass(FINDING_MS);
            assert!((0..20).all(|operator| world.operators.wanted[&(Class::Covered, operator)].len() == 1));
        }
        world.pool.close(second);
        world.pass(FINDING_MS);
        assert!(world.operators.wanted.values().all(|wanted| wanted.is_empty()));
    }
}

#[test]
fn a_checkpointed_value_stays_readable_with_one_honest_operator_left_and_six_liars() {
    let mut world = with_bad(19, Conduct::Silent);
    world.operators.conduct[..6].fill(Conduct::Lying);
    let [old, new] = [1, 20].map(|byte| read(&mut world, &[handle(byte)]));
    assert!(is_found_within(&mut world, old, 60_000));
    assert!(!is_found_within(&mut world, new, 60_000), "it has neither a quorum nor a checkpoint");
}

#[test]
fn so_it_does_when_liars_outnumber_the_honest_and_they_are_all_named() {
    let mut world = with_bad(13, Conduct::Lying);
    let id = read(&mut world, &[handle(1)]);
    assert!(is_found_within(&mut world, id, 60_000));
    assert_eq!(accused(&mut world), Vec::from_iter(0..13));
}

#[test]
fn so_it_does_while_many_statements_wait_for_the_quorum() {
    let mut world = with_bad(7, Conduct::Silent);
    let statements: Vec<_> =
        (0..1_500).map(|at| Vec::from_iter((13 * at..).take(13).map(numbered))).collect();
    read_all(&mut world, FIRM, &statements);
    let old = read_all(&mut world, FIRM, &Vec::from_iter((0..10).map(|byte| vec![handle(byte)])));
    world.pass(120_000);
    assert!(old.iter().all(|&id| !world.asked_for(id).is_empty()));
}

#[test]
fn operators_that_serve_wrong_bytes_or_none_cost_time_once_and_are_then_passed_over() {
    for conduct in [Conduct::Corrupting, Conduct::Hoarding, Conduct::Evasive] {
        let mut world = with_bad(6, conduct);
        let id = read(&mut world, &[handle(20)]);
        assert!(is_found_within(&mut world, id, 2_000), "{conduct:?}");
        for new in 21..30 {
            world.answer(0..13);
            world.pass(3_000);
            let id = read(&mut world, &[handle(new)]);
            assert!(is_found_within(&mut world, id, 50), "{conduct:?}");
            assert_eq!(world.ask_of(id).values.ciphertexts, [ciphertext(handle(new))]);
        }
    }
}

#[test]
fn an_operator_that_never_ends_a_call_gets_no_second() {
    let mut world = with_bad(20, Conduct::Hoarding);
    read_all(&mut world, FIRM, &Vec::from_iter((0..200).map(|at| vec![numbered(at)])));
    world.pass(120_000);
    let mut called: Vec<_> = world.operators.called.iter().map(|it| it.0).collect();
    called.sort_unstable();
    assert_eq!(called, Vec::from_iter(0..20));
}

#[test]
fn liars_are_shown_to_every_key_node_whether_they_vote_before_the_quorum_or_after_the_read() {
    let mut world = with_bad(1, Conduct::Lying);
    world.operators.conduct[19] = Conduct::Silent;
    let lists = Vec::from_iter((0..10).map(|at| vec![numbered(at), handle(20)]));
    read_all(&mut world, FIRM, &lists);
    world.serve();
    world.operators.conduct[19] = Conduct::Lying;
    world.vote(19, Class::Covered, &lists);
    assert_eq!(accused(&mut world), [0, 0, 0, 0, 19, 19, 19, 19]);
    // One that has been away may have lost them.
    world.set_up([5], false);
    world.accusations[5].clear();
    world.set_up([5], true);
    assert_eq!(accused(&mut world).len(), 8);
}

#[test]
fn a_wrong_vote_can_be_neither_taken_back_nor_buried_however_many_others_are_in_doubt() {
    let (mut world, list) = (with_bad(1, Conduct::Lying), [vec![handle(20)]]);
    let backlog = Vec::from_iter((0..10 * MAX_ASK).map(|at| vec![numbered(at)]));
    world.votes_every_ms = u64::MAX;
    read_all(&mut world, OTHER_FIRM, &backlog);
    backlog.chunks(MAX_ASK).for_each(|batch| _ = world.vote(0, Class::Covered, batch));
    let id = read_all(&mut world, FIRM, &list)[0];
    world.vote(0, Class::Covered, &list);
    world.operators.conduct[0] = Conduct::Honest;
    for batch in [&list[..], &backlog[..MAX_ASK], &list] {
        world.vote(0, Class::Covered, batch);
    }
    (1..14).for_each(|operator| _ = world.vote(operator, Class::Covered, &list));
    assert!(is_found_within(&mut world, id, FINDING_MS));
    world.pass(1_000);
    assert!(world.accusations.iter().all(|its| its.len() == 1 && its[0].handles == list[0]));
}

#[test]
fn the_new_holder_of_a_seat_is_not_counted_beside_the_old() {
    let mut world = with_bad(7, Conduct::Silent);
    let id = read(&mut world, &[handle(20)]);
    world.pass(FINDING_MS);
    world.pool.on_reseated(19);
    world.restart_operator(0, Conduct::Honest);
    assert!(!is_found_within(&mut world, id, 1_000));
    world.restart_operator(19, Conduct::Honest);
    assert!(is_found_within(&mut world, id, FINDING_MS));
}

#[test]
fn a_batch_counts_only_from_its_signer_untouched_and_of_bounded_size() {
    let (network, vote) = (World::new().network, Vote { handle: handle(1), digest: Digest::of(b"right") });
    let check = |operator, batch| OperatorVotes::check(&network, operator, batch).is_some();
    let mut batch = SignedVotes::sign(&network, &identity(3), vec![vote]);
    assert!(check(3, batch.clone()) && !check(4, batch.clone()));
    batch.votes[0].digest = Digest::of(b"wrong");
    assert!(
        !check(3, batch) && !check(3, SignedVotes::sign(&network, &identity(3), vec![vote; MAX_ASK + 1]))
    );
}

#[test]
fn those_for_whose_votes_payslips_have_long_waited_are_named_until_there_is_a_quorum() {
    let mut world = with_bad(7, Conduct::Silent);
    let (_, call) = world.pay(handle(20));
    world.finalize_all();
    let id = world.call(&call);
    let named = |world: &World| world.pool.status(true, world.now_ms).operators_withholding;
    assert!(!is_found_within(&mut world, id, 10_000) && named(&world).is_empty());
    assert!(!is_found_within(&mut world, id, 10_000));
    assert_eq!(named(&world), Vec::from_iter(0..7));
    world.restart_operator(3, Conduct::Honest);
    assert!(is_found_within(&mut world, id, FINDING_MS) && named(&world).is_empty());
}

#[test]
fn however_many_reads_are_one_vote_short_few_paths_are_sought_and_a_read_with_a_quorum_passes_them() {
    let mut world = with_bad(7, Conduct::Silent);
    read_all(&mut world, FIRM, &Vec::from_iter((0..5_000).map(|at| vec![numbered(at)])));
    world.pass(10_000);
    assert!(world.operators.values_asked < 10 * 2_000, "{} were asked for", world.operators.values_asked);
    let id = read(&mut world, &[handle(20)]);
    world.vote(0, Class::Covered, &[vec![handle(20)]]);
    assert!(is_found_within(&mut world, id, FINDING_MS));
}

#[test]
fn in_a_full_gateway_copies_that_wait_for_operators_give_way_to_a_value_that_exists() {
    let mut world = World::with(Settings { open_limbs: 1_000, ..Settings::default() });
    let (worker, stuck) = (reader(), Vec::from_iter((0..100).map(numbered)));
    world.operators.uncomputed.extend(&stuck);
    let grant = |&it| PermanentGrant { reader: worker.address(), grantor: FIRM, handles: vec![it] };
    world.commit(stuck.iter().chain([&handle(20)]).map(grant).map(Event::GrantedForever).collect());
    world.finalize_all();
    let mut call = |handle, hedge| {
        let asking = Asking { hedge, ..world.request_of(&worker, &[handle]) };
        world.call(&asking)
    };
    let (first_call, copies) = (call(stuck[0], 0), Vec::from_iter(stuck[1..].iter().map(|&it| call(it, 1))));
    let computed = call(handle(20), 0);
    world.serve();
    assert!(world.limited(&copies) > 50 && world.refusal(first_call).is_none() && world.is_served(computed));
}
