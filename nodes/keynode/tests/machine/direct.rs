//! A direct request is answered only if permanent grants allow it at the node's own finalized block.

use proptest::prelude::*;
use veilpay_keynode::Action;
use veilpay_protocol::stream::{Refused, Want};
use veilpay_protocol::wire::ClaimRefusal;
use veilpay_protocol::{
    ANYONE, Address, Class, Event, Identity, PermanentGrant, Request, Requested, SignedRequest, Via,
};

use crate::committee::Conduct;
use crate::world::{FIRM, GATEWAY, World, ciphertext, grant, grantor, handle, handles, reader, request};

/// A node that has restarted since these grants became final, and whose operators have all the handles.
fn with_old(grants: impl IntoIterator<Item = Event>) -> World {
    let mut world = World::new();
    world.commit_events(grants);
    world.commit_final([]);
    world.compute(10..20);
    world.restart();
    world
}

fn checks(world: &World) -> usize {
    world.total(|action| if let Action::CheckAccess(check) = action { check.requests().count() } else { 0 })
}

fn is_refused(world: &mut World, signed: &SignedRequest) -> bool {
    let id = world.ask_direct(signed);
    world.outcome_within(id, 500) == Some(Err(Refused::NotAllowed))
}

#[test]
fn an_answer_is_sealed_early_and_released_the_moment_that_its_grant_is_final() {
    let mut world = World::new();
    world.commit([]);
    world.commit_events([grant(FIRM, &[10, 11])]);
    world.compute([10]);
    let payslip = world.direct(0, &[10], &[&[10, 11]]);
    world.finalize(1);
    let id = world.ask_direct(&payslip);
    assert_eq!((world.outcome_within(id, 100), world.node.stats().sealed), (None, 1));

    world.finalize(2);
    let answer = world.outcome(id).unwrap().unwrap();
    assert_eq!(answer.signer(&world.network, id), Some(0));
    assert_eq!((answer.block, answer.ciphertexts, checks(&world)), (2, vec![ciphertext(handle(10))], 0));
}

#[test]
fn a_grant_to_the_reader_whose_key_everyone_has_opens_nothing() {
    let mut world = World::new();
    let granted = PermanentGrant { reader: ANYONE, grantor: FIRM, handles: handles(&[10]) };
    world.commit_events([Event::GrantedForever(granted)]);
    world.finalize(1);
    world.compute([10]);
    let request = Request { reader: ANYONE, ..world.direct(0, &[10], &[]).request };
    let signed = request.sign(&world.network, &Identity::anyone());
    assert!(is_refused(&mut world, &signed));
}

#[test]
fn a_request_waits_for_the_newest_of_its_grants_and_not_for_a_needless_one() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10])]);
    world.commit_events([grant(FIRM, &[10, 11])]);
    world.finalize(1);
    world.compute([10, 11]);
    assert!(world.read_within(&world.direct(0, &[10], &[&[10, 11]]), 100).is_some());
    assert!(world.read_within(&world.direct(0, &[10, 11], &[]), 100).is_none());
}

#[test]
fn an_old_value_is_read_in_under_a_second_whatever_six_operators_do() {
    for conduct in [Conduct::Silent, Conduct::Lying, Conduct::Corrupting, Conduct::Hoarding] {
        let mut world = with_old([grant(FIRM, &[10, 11])]);
        world.operators.conduct[..6].fill(conduct);
        let answer = world.read_within(&world.direct(0, &[10], &[&[10, 11]]), 500).expect("no answer");
        assert_eq!((answer.block, answer.ciphertexts), (2, vec![ciphertext(handle(10))]), "{conduct:?}");
    }
}

#[test]
fn lists_that_were_never_granted_do_not_hide_the_one_that_was() {
    let mut world = with_old([grant(FIRM, &[10, 11])]);
    // The ledger is asked about the first, and the cache answers the second.
    for nonce in 0..2 {
        let request = world.direct(nonce, &[10], &[&[10], &[10, 12], &[10, 11]]);
        assert!(world.read_within(&request, 500).is_some());
    }
    assert_eq!(checks(&world), 1);
}

#[test]
fn the_ledger_is_asked_once_about_an_old_grant() {
    let mut world = with_old([grant(FIRM, &[10, 11])]);
    assert!(
        (0..3).all(|nonce| world.read_within(&world.direct(nonce, &[11, 10], &[&[10, 11]]), 500).is_some())
    );
    assert_eq!(checks(&world), 1);
}

#[test]
fn an_answer_names_the_later_block_that_allowed_it_and_waits_until_the_node_holds_that_final() {
    let mut world = with_old([grant(FIRM, &[10])]);
    (3..=4).for_each(|_| world.commit([]));
    world.checked_at = Some(4);
    let id = world.ask_direct(&world.direct(0, &[10], &[]));
    world.finalize(3);
    assert_eq!(world.outcome_within(id, 500), None);
    world.finalize(4);
    assert_eq!(world.outcome(id).unwrap().unwrap().block, 4);
}

#[test]
fn every_handle_needs_a_permanent_grant_to_this_very_reader() {
    let to_another = PermanentGrant { reader: Address::ZERO, grantor: FIRM, handles: handles(&[12]) };
    for is_old in [false, true] {
        let mut world = World::new();
        world.commit_events([grant(FIRM, &[10, 11]), Event::GrantedForever(to_another.clone())]);
        world.commit_final([]);
        world.compute(10..20);
        if is_old {
            world.restart();
        }
        let cheats: [(&[u64], &[&[u64]]); 4] = [
            (&[12], &[]),
            (&[10, 12], &[&[10, 11]]),
            (&[12], &[&[10, 11, 12]]),
            (&[13], &[&[13], &[10, 11]]),
        ];
        for (asked, lists) in cheats {
            let cheat = world.direct(0, asked, lists);
            assert!(is_refused(&mut world, &cheat), "{asked:?}");
        }
        assert!(world.read_within(&world.direct(0, &[10], &[&[10, 11]]), 500).is_some());
    }
}

#[test]
fn what_the_ledger_allowed_once_by_a_revocable_grant_is_not_allowed_directly() {
    let mut world = World::new();
    let signed = world.direct(0, &[10], &[]);
    let id = signed.request.id(&world.network);
    world.commit_final([Requested { id, reader: signed.request.reader, ..request(0, &[10]) }]);
    world.compute([10]);
    world.want(Want::OnLedger { id, block: 1 });
    assert!(matches!(world.outcome_within(id, 100), Some(Ok(_))));
    assert!(is_refused(&mut world, &signed));
}

#[test]
fn a_direct_request_is_not_on_the_ledger_and_cannot_be_claimed() {
    let mut world = with_old([grant(FIRM, &[10])]);
    let id = world.ask_direct(&world.direct(0, &[10], &[]));
    assert!(matches!(world.outcome_within(id, 500), Some(Ok(_))));
    world.want(Want::OnLedger { id, block: 1 });
    assert_eq!(world.outcome_within(id, 500), Some(Err(Refused::NotAllowed)));
    for _ in 0..2 {
        assert_eq!(world.node.claimable(id, 1, GATEWAY, world.now_ms), Err(ClaimRefusal::NotReady));
        world.run_ms(500);
    }
}

#[test]
fn a_request_whose_reader_asked_for_a_record_on_the_ledger_is_not_answered_directly() {
    let mut world = with_old([grant(FIRM, &[10])]);
    let signed =
        Request { via: Via::Ledger, ..world.direct(0, &[10], &[]).request }.sign(&world.network, &reader());
    assert!(is_refused(&mut world, &signed));
}

#[test]
fn a_grant_on_an_abandoned_fork_releases_nothing() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10])]);
    world.compute([10]);
    let early = world.direct(0, &[10], &[]);
    world.read_within(&early, 100);
    assert_eq!(world.node.stats().sealed, 1);
    world.revert();
    world.commit_final([]);
    assert!(is_refused(&mut world, &early));
}

#[test]
fn an_answer_made_for_a_reverted_block_is_not_passed_off_for_the_grants_new_one() {
    let mut world = World::new();
    world.commit_events([grant(FIRM, &[10])]);
    world.compute([10]);
    let payslip = world.direct(0, &[10], &[]);
    world.ask_direct(&payslip);
    let job = world.next_job();
    world.revert();
    world.commit([]);
    world.commit_events([grant(FIRM, &[10])]);
    world.ask_direct(&payslip);
    world.seal(job);
    world.finalize(2);
    assert_eq!(world.read_within(&payslip, 100).map(|answer| answer.block), Some(2));
}

#[test]
fn a_forged_or_expired_request_is_refused_even_if_its_answer_is_held() {
    let mut world = with_old([grant(FIRM, &[10])]);
    let signed = world.direct(0, &[10], &[]);
    assert!(world.read_within(&signed, 500).is_some());

    let forged = SignedRequest { signature: world.direct(1, &[10], &[]).signature, ..signed.clone() };
    assert!(is_refused(&mut world, &forged));

    while world.chain.len() as u64 <= signed.request.expiry + 1 {
        assert!(world.read_within(&signed, 0).is_some());
        world.commit([]);
    }
    assert!(is_refused(&mut world, &signed));
}

#[test]
fn a_request_expires_at_a_node_that_gets_no_blocks() {
    let mut world = with_old([grant(FIRM, &[10])]);
    let signed = world.direct(0, &[10], &[]);
    world.node.pass_time(signed.request.expiry);
    assert!(world.read_within(&signed, 500).is_some());
    world.node.pass_time(signed.request.expiry + 1);
    assert!(is_refused(&mut world, &signed));
}

#[test]
fn a_request_that_expires_while_it_waits_is_not_answered() {
    let mut world = with_old([grant(FIRM, &[20])]);
    let id = world.ask_direct(&world.direct(0, &[20], &[]));
    assert_eq!(world.outcome_within(id, 100), None);
    (0..1_000).for_each(|_| world.commit([]));
    world.compute([20]);
    assert_eq!(world.outcome_within(id, 100), Some(Err(Refused::NotAllowed)));
}

#[test]
fn a_refusal_sticks_neither_to_a_request_whose_lists_were_stripped_nor_to_one_that_came_too_early() {
    let mut world = with_old([grant(FIRM, &[10, 11])]);
    let (stripped, early) = (world.direct(0, &[10], &[]), world.direct(0, &[12], &[]));
    assert!(is_refused(&mut world, &stripped));
    assert!(world.read_within(&world.direct(0, &[10], &[&[10, 11]]), 200).is_some());

    assert!(is_refused(&mut world, &early));
    world.commit_events([grant(FIRM, &[12])]);
    let id = world.ask_direct(&early);
    world.finalize(3);
    assert!(matches!(world.outcome_within(id, 200), Some(Ok(_))));
}

#[test]
fn operators_hear_on_their_urgent_streams_only_of_readers_with_a_quota_and_again_after_a_restart() {
    let mut world = World::new();
    world.commit_events([
        grant(FIRM, &[10, 11]),
        grant(grantor(2, false), &[12]),
        Event::Requested(request(1, &[13])),
    ]);
    world.compute([10]);
    world.ask_direct(&world.direct(0, &[10, 11], &[]));
    world.ask_direct(&world.direct(0, &[12], &[]));
    for _ in 0..2 {
        world.run_ms(100);
        let owed = |class| -> Vec<_> {
            let owing = world.operators.owing[class].iter();
            owing.filter(|(_, owing)| owing.contains(0)).map(|(&handle, _)| handle).collect()
        };
        assert_eq!(Class::ALL.map(owed), [vec![], handles(&[11]), handles(&[12])]);
        world.restart_operator(0, Conduct::Honest);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Commit(Vec<usize>),
    Revert,
    Finalize,
    Wait(u64),
    Restart,
}

const LISTS: [&[u64]; 5] = [&[10], &[11], &[10, 11], &[11, 12], &[12, 13]];

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => prop::collection::vec(0..LISTS.len(), 0..2).prop_map(Step::Commit),
        3 => Just(Step::Revert),
        3 => Just(Step::Finalize),
        4 => (0..300u64).prop_map(Step::Wait),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn whatever_the_chain_does_exactly_the_requests_with_final_grants_are_answered(
        steps in prop::collection::vec(step(), 1..30),
    ) {
        let mut world = World::new();
        world.answers_per_tick = Some(1);
        world.compute(10..14);
        let asked: [&[u64]; 5] = [&[10], &[12], &[10, 11], &[13, 10], &[11, 12, 13]];
        let requests = asked.map(|asked| world.direct(0, asked, &LISTS));
        for step in steps {
            let (head, finalized) = (world.chain.len() as u64 - 1, world.node.finalized());
            match step {
                Step::Commit(lists) => world.commit_events(lists.iter().map(|&at| grant(FIRM, LISTS[at]))),
                Step::Revert if head > finalized => world.revert(),
                Step::Finalize if head > finalized => world.finalize(finalized + 1),
                Step::Wait(duration_ms) => world.run_ms(duration_ms),
                Step::Restart if head == finalized => world.restart(),
                _ => {}
            }
            for signed in &requests {
                let pushed = world.outcome(signed.request.id(&world.network));
                let id = world.ask_direct(signed);
                for answer in [pushed, world.outcome(id)].into_iter().flatten().flatten() {
                    prop_assert!(answer.block <= world.node.finalized() && world.access(signed, answer.block).is_some());
                }
            }
        }
        world.commit_final([]);
        for signed in &requests {
            let is_allowed = world.access(signed, world.node.finalized()).is_some();
            prop_assert_eq!(world.read_within(signed, 3_000).is_some(), is_allowed);
        }
    }
}
