//! Requests that permanent grants allow go straight to the key nodes.

use veilpay_gateway::pool::{Call, Signature, Verdict, Verdicts};
use veilpay_protocol::gateway::{DecryptCall, ProblemKind, Stage};
use veilpay_protocol::stream::{Refused, Want};
use veilpay_protocol::{Class, Request, Via};

use crate::world::{FIRM, World, handle, permanent, reader, stranger};

fn is_asked_directly_of_all(world: &World) -> bool {
    world.held.iter().all(|held| matches!(&held[..], [held] if matches!(held.want, Want::Direct { .. })))
}

#[test]
fn an_old_value_is_fetched_at_once_and_costs_no_gas() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    assert!(is_asked_directly_of_all(&world));
    world.answer(0..10);
    assert_eq!(world.heard[&id].key_nodes, Vec::from_iter(0..10));
    assert!(world.submitted().is_empty());
}

#[test]
fn a_payslip_is_not_screened_and_is_asked_for_before_its_grant_is_final_so_that_it_is_sealed_early() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&call);
    assert_eq!(world.screen(stranger()), 0);
    assert!(is_asked_directly_of_all(&world));
    assert!(
        matches!(world.held[0][0].want, Want::Direct { block: 1, .. }),
        "a key node behind must wait for it"
    );

    world.pass(6000);
    world.finalize(block.number);
    world.answer(0..13);
    assert!(world.is_served(id) && world.submitted().is_empty() && world.told == 13);
}

#[test]
fn a_key_node_that_was_on_another_fork_is_told_again_to_seal_early() {
    let mut world = World::new();
    let (_, call) = world.pay(handle(1));
    let id = world.call(&call);
    world.conclude(0..13, &Err(Refused::NotAllowed));
    world.pass(300);
    assert!(is_asked_directly_of_all(&world));
    assert_eq!(world.stage(id), Stage::NotFinal);
}

#[test]
fn a_verdict_from_a_block_that_has_not_come_yet_waits_for_it() {
    let (block, call) = World::new().pay(handle(1));
    let mut world = World::new();
    let id = world.call(&call);
    world.pass(10);
    let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    world.commit(block.events.clone());
    assert_eq!(world.stage(id), Stage::NotFinal);
}

#[test]
fn an_old_value_does_not_wait_for_a_block_that_is_on_its_way_but_a_payslip_of_that_block_does() {
    let (block, call) = World::new().pay(handle(2));
    let mut world = World::new();
    let [old, payslip] = [world.request(), call].map(|call| world.call(&call));
    world.pass(10);
    let mut screening = world.screenings.remove(0);
    let at_first = |id| if id == old { permanent(FIRM) } else { stranger() };
    let earlier =
        Verdicts { block: 0, verdicts: screening.requests.iter().map(|it| at_first(it.0)).collect() };
    world.pool.on_screened_earlier(&mut screening, earlier, world.now_ms);
    let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(screening, Some(verdicts), world.now_ms);
    world.pass(10);
    assert_eq!((world.asked_of(0), world.refusal(payslip)), (vec![old], None));

    world.commit(block.events.clone());
    world.pass(10);
    assert_eq!(world.class_of(payslip), Some(Class::Awaited));
}

#[test]
fn a_crowd_whose_verdicts_wait_for_a_block_holds_up_no_other_screening() {
    let mut world = World::new();
    for _ in 0..100 {
        let call = world.request();
        world.call(&call);
        world.pass(10);
        let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
        world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    }
    let (_, old) = world.open(permanent(FIRM));
    assert_eq!(world.asked_of(0), [old]);
}

#[test]
fn a_grant_that_is_reorganized_away_ends_its_request_and_one_that_moves_is_waited_for_anew() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&call);
    world.revert(block.clone());
    world.commit(Vec::new());
    let moved = world.commit(block.events.clone());
    world.screen(stranger());
    world.finalize(1);
    assert_eq!(world.stage(id), Stage::NotFinal);

    world.revert(moved);
    world.screen(stranger());
    assert_eq!((world.refusal(id), world.asked_of(0)), (Some(ProblemKind::Denied), vec![]));
}

#[test]
fn a_recent_grant_lets_in_only_its_own_reader_and_only_for_its_own_handles() {
    let (mut world, worker) = (World::new(), reader());
    let (_, call) = world.pay_to(&worker, handle(1));
    let thief =
        world.sign(&reader(), &[handle(1)], |it| Request { grants: call.request.grants.clone(), ..it });
    let list = vec![handle(0), handle(1), handle(2)];
    let longer = world.sign(&worker, &[handle(1)], |it| Request { grants: vec![list.clone()], ..it });
    let other = world.sign(&worker, &[handle(2)], |it| Request { grants: call.request.grants.clone(), ..it });
    let ids = [thief, longer, other].map(|call| world.call(&call));
    world.screen(stranger());
    assert_eq!((ids.map(|id| world.refusal(id)), world.told), ([Some(ProblemKind::Denied); 3], 0));
}

#[test]
fn lists_that_were_never_granted_do_not_hide_the_one_that_was() {
    let (worker, granted) = (reader(), vec![handle(0), handle(1)]);
    let grants = vec![vec![handle(1)], vec![handle(1), handle(2)], granted.clone()];
    for is_recent in [false, true] {
        let mut world = World::new();
        is_recent.then(|| world.pay_to(&worker, handle(1)));
        let call = world.sign(&worker, &[handle(1)], |it| Request { grants: grants.clone(), ..it });
        let id = world.call(&call);
        let screened = world
            .screen_by(|it| if it.request.grants.contains(&granted) { permanent(FIRM) } else { stranger() });
        world.answer(0..13);
        assert!(world.is_served(id) && screened == usize::from(!is_recent));
    }
}

#[test]
fn a_copy_with_other_lists_another_way_or_another_signature_is_forged_and_leaves_the_reader_alone() {
    let mut world = World::new();
    let (_, call) = world.pay(handle(1));
    let (id, other) = (world.call(&call), world.request());
    let copies = [
        DecryptCall { request: Request { grants: Vec::new(), ..call.request.clone() }, ..call.clone() },
        DecryptCall { request: Request { via: Via::Ledger, ..call.request.clone() }, ..call.clone() },
        DecryptCall { signature: other.signature, ..call },
    ];
    for copy in copies {
        let copy = Call::new(&world.network, copy).unwrap();
        assert_eq!(world.pool.precheck(&copy, 0), Ok(Signature::Unchecked));
        assert_eq!(copy.verify(&world.network).unwrap_err().error, ProblemKind::Forged);
    }
    world.answer(0..13);
    assert!(world.is_served(id) && world.submitted().is_empty());
}

#[test]
fn a_request_that_someone_else_has_put_on_the_ledger_still_goes_directly() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    world.finalize(block.number);
    world.commit(vec![world.requested(&call)]);
    let id = world.call(&call);
    world.pass(10);
    assert!(is_asked_directly_of_all(&world) && world.stage(id) == Stage::Computing);

    // Its grant is too old to be remembered.
    let mut world = World::new();
    world.commit(vec![world.requested(&call)]);
    world.call(&call);
    world.screen(permanent(FIRM));
    assert!(is_asked_directly_of_all(&world) && world.stage(id) == Stage::Computing);
}

#[test]
fn a_reader_who_asks_for_a_record_goes_by_the_ledger() {
    let (mut world, worker) = (World::new(), reader());
    world.pay_to(&worker, handle(1));
    let call = world.sign(&worker, &[handle(0), handle(1)], |it| Request { via: Via::Ledger, ..it });
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    assert_eq!((world.submitted(), world.told), (vec![id], 0));
}

#[test]
fn a_grant_that_the_key_nodes_go_on_denying_is_screened_again_but_not_on_the_word_of_four() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    for _ in 0..100 {
        world.conclude(0..4, &Err(Refused::NotAllowed));
        world.pass(1000);
    }
    assert_eq!(world.screen(stranger()), 0);
    world.pass(16_000);
    world.conclude(0..5, &Err(Refused::NotAllowed));
    world.pass(250);
    world.screen(stranger());
    assert_eq!(world.refusal(id), Some(ProblemKind::Denied));
}

#[test]
fn a_direct_request_that_expires_while_it_waits_is_refused() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    world.commit_empty(1000);
    assert_eq!(world.screen(permanent(FIRM)), 0);
    world.commit_empty(1);
    world.screen(permanent(FIRM));
    assert_eq!((world.refusal(id), world.asked_of(0)), (Some(ProblemKind::Expired), vec![]));
}

#[test]
fn an_expired_request_that_the_ledger_took_in_time_is_served_though_its_grants_are_permanent() {
    let mut world = World::new();
    world.commit_empty(1001);
    world.finalize(995);
    let (_, id) = world.open(Verdict { requested_at: Some(3), ..permanent(FIRM) });
    assert_eq!(world.held[0][0].want, Want::OnLedger { id, block: 3 });
    world.answer(0..13);
    assert!(world.is_served(id));
}
