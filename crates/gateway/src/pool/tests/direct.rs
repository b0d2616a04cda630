use super::*;

fn are_all_direct(world: &World) -> bool {
    !world.asks.is_empty() && world.asks.iter().all(|ask| matches!(ask.call(), AskCall::Direct(_)))
}

#[test]
fn an_old_value_is_fetched_at_once_and_costs_no_gas() {
    let mut world = World::new();
    let (_, poll) = world.open(permanent(FIRM));
    assert!(are_all_direct(&world));
    world.answer(0..10, &ready());
    assert_eq!(world.served(poll), Some((0..10).collect()));
    assert!(world.submitted().is_empty());
}

#[test]
fn a_payslip_is_not_screened_is_sealed_early_and_is_fetched_when_its_grant_is_final() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let poll = world.call(&call);
    assert_eq!(world.screen(stranger()), 0);
    assert!(are_all_direct(&world));
    assert_eq!(world.answer(0..13, &ShareState::NotFinal), 13);

    world.pass(6000);
    assert!(world.asks.is_empty());
    world.finalize(block.number);
    world.pass(TICK_MS);
    assert_eq!(world.asks.len(), 13);
    world.answer(0..13, &ready());
    assert!(world.served(poll).is_some() && world.submitted().is_empty());
}

#[test]
fn a_key_node_that_was_a_block_behind_is_told_again_to_seal_early() {
    let mut world = World::new();
    let (_, call) = world.pay(handle(1));
    world.call(&call);
    world.answer(0..13, &ShareState::NotAllowed);
    world.pass(300);
    assert_eq!(world.answer(0..13, &ShareState::NotFinal), 13);
    assert_eq!(world.stage(&call), Stage::NotFinal);
}

#[test]
fn a_verdict_from_a_block_that_has_not_come_yet_waits_for_it() {
    let (_, call) = World::new().pay(handle(1));
    let mut world = World::new();
    world.call(&call);
    world.pass(10);
    let verdicts = Verdicts { block: 1, verdicts: vec![permanent(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    let (reader, handles) = (call.request.reader, call.request.grants[0].clone());
    let grant = veilpay_protocol::PermanentGrant { reader, grantor: FIRM, handles };
    world.commit(vec![veilpay_protocol::Event::GrantedForever(grant)]);
    assert_eq!(world.stage(&call), Stage::NotFinal);
}

#[test]
fn a_grant_that_is_reorganized_away_ends_its_request_and_one_that_moves_is_waited_for_anew() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let poll = world.call(&call);
    world.revert(block.clone());
    world.commit(Vec::new());
    let moved = world.commit(block.events.clone());
    world.screen(stranger());
    world.finalize(1);
    assert_eq!(world.stage(&call), Stage::NotFinal);

    world.revert(moved);
    world.screen(stranger());
    assert_eq!(world.refusal(poll), Some(ProblemKind::Denied));
}

#[test]
fn a_recent_grant_lets_in_only_its_own_reader_and_only_for_its_own_handles() {
    let mut world = World::new();
    let worker = reader();
    let (_, call) = world.pay_to(&worker, handle(1));
    let thief = world.request_with(&reader(), &[handle(1)], call.request.grants, Via::Any);
    let longer =
        world.request_with(&worker, &[handle(1)], vec![vec![handle(0), handle(1), handle(2)]], Via::Any);
    let polls = [world.call(&thief), world.call(&longer)];
    world.screen(stranger());
    assert_eq!(polls.map(|poll| world.refusal(poll)), [Some(ProblemKind::Denied); 2]);
    assert!(world.asks.is_empty());
}

#[test]
fn lists_that_were_never_granted_do_not_hide_the_one_that_was() {
    let mut world = World::new();
    let granted = vec![handle(0), handle(1)];
    let grants = vec![vec![handle(1)], vec![handle(1), handle(2)], granted.clone()];
    let call = world.request_with(&reader(), &[handle(1)], grants, Via::Any);
    let poll = world.call(&call);
    world.screen_by(
        |signed| if signed.request.grants.contains(&granted) { permanent(FIRM) } else { stranger() },
    );
    world.answer(0..13, &ready());
    assert!(world.served(poll).is_some());
}

#[test]
fn a_copy_without_its_grants_or_forced_onto_the_ledger_is_forged() {
    let mut world = World::new();
    let call = world.request_with(&reader(), &[handle(1)], vec![vec![handle(0), handle(1)]], Via::Any);
    let (mut stripped, mut forced) = (call.clone(), call);
    stripped.request.grants.clear();
    forced.request.via = Via::Ledger;
    for copy in [stripped, forced] {
        let problem = Call::check(&world.network, copy).err();
        assert_eq!(problem.map(|problem| problem.error), Some(ProblemKind::Forged));
    }
}

#[test]
fn a_grant_that_the_key_nodes_go_on_denying_is_screened_again_but_not_on_the_word_of_four() {
    let mut world = World::new();
    let (_, poll) = world.open(permanent(FIRM));
    for _ in 0..100 {
        world.answer(0..4, &ShareState::NotAllowed);
    }
    assert_eq!(world.screen(stranger()), 0);
    world.answer([4], &ShareState::NotAllowed);
    world.screen(stranger());
    assert_eq!(world.refusal(poll), Some(ProblemKind::Denied));
}

#[test]
fn a_direct_request_that_expires_while_it_waits_is_refused() {
    let mut world = World::new();
    let (_, poll) = world.open(permanent(FIRM));
    (0..1001).for_each(|_| drop(world.commit(Vec::new())));
    world.pass(SWEEP_INTERVAL_MS);
    world.screen(permanent(FIRM));
    assert_eq!(world.refusal(poll), Some(ProblemKind::Expired));
}

#[test]
fn an_expired_request_that_the_ledger_took_in_time_is_served_though_its_grants_are_permanent() {
    let mut world = World::new();
    (0..1001).for_each(|_| drop(world.commit(Vec::new())));
    world.finalize(995);
    let (_, poll) = world.open(Verdict { requested_at: Some(3), ..permanent(FIRM) });
    assert_eq!(world.refusal(poll), None);
    world.answer(0..13, &ready());
    assert!(world.served(poll).is_some());
}
