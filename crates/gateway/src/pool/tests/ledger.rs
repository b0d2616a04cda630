use super::*;

#[test]
fn no_key_node_is_asked_before_the_request_is_final_and_then_all_are() {
    let mut world = World::new();
    let (call, poll) = world.open(revocable(FIRM));
    let batch = world.batches.remove(0);
    assert_eq!(world.stage(&call), Stage::Queued);

    world.commit(vec![world.requested(&call)]);
    world.pool.on_landed(batch, world.now_ms);
    assert_eq!(world.stage(&call), Stage::NotFinal);
    assert_eq!((world.screen(stranger()), world.answer(0..13, &ready())), (0, 0));

    world.finalize(1);
    world.pass(TICK_MS);
    assert!(world.asks.iter().all(|ask| matches!(ask.call(), AskCall::Ledger(_))));
    assert_eq!(world.answer(0..13, &ready()), 13);
    assert!(world.served(poll).is_some());
}

#[test]
fn strangers_and_expired_requests_cost_no_gas() {
    let mut world = World::new();
    let (_, denied) = world.open(stranger());
    (0..1001).for_each(|_| drop(world.commit(Vec::new())));
    let (_, expired) = world.open(revocable(FIRM));
    assert_eq!(world.refusal(denied), Some(ProblemKind::Denied));
    assert_eq!(world.refusal(expired), Some(ProblemKind::Expired));
    assert!(world.submitted().is_empty() && world.pool.is_idle());
}

#[test]
fn a_request_already_on_the_ledger_is_served_though_it_has_since_expired_and_been_revoked() {
    let mut world = World::new();
    (0..1001).for_each(|_| drop(world.commit(Vec::new())));
    world.finalize(995);
    let (_, poll) = world.open(Verdict { requested_at: Some(3), ..stranger() });
    world.answer(0..13, &ready());
    assert!(world.served(poll).is_some() && world.submitted().is_empty());
}

#[test]
fn a_request_that_its_block_denied_is_sent_again_only_if_it_is_allowed_now() {
    let mut world = World::new();
    let (_, poll) = world.open(revocable(FIRM));
    for verdict in [revocable(FIRM), stranger()] {
        world.pass(20);
        world.pool.on_landed(world.batches.remove(0), world.now_ms);
        world.screen(verdict);
    }
    assert_eq!(world.refusal(poll), Some(ProblemKind::Denied));
}

#[test]
fn a_reorganization_sends_again_just_what_the_new_branch_lacks() {
    let mut world = World::new();
    let ((kept, _), (lost, _)) = (world.open(revocable(FIRM)), world.open(revocable(FIRM)));
    world.submitted();
    let abandoned = world.commit(vec![world.requested(&kept), world.requested(&lost)]);
    world.revert(abandoned);
    world.commit(Vec::new());
    world.commit(vec![world.requested(&kept)]);
    world.screen(revocable(FIRM));
    assert_eq!(world.submitted(), [world.id(&lost)]);

    world.finalize(1);
    assert_eq!((world.stage(&kept), world.stage(&lost)), (Stage::NotFinal, Stage::Queued));
}

#[test]
fn a_block_outranks_a_screening_that_was_under_way() {
    let mut world = World::new();
    let call = world.request();
    world.call(&call);
    world.pass(10);
    world.commit(vec![world.requested(&call)]);
    world.screen(stranger());
    assert_eq!(world.stage(&call), Stage::NotFinal);
}

#[test]
fn a_wrong_block_is_looked_up_again_but_not_on_the_word_of_four_key_nodes() {
    let mut world = World::new();
    world.finalize(1);
    world.open(Verdict { requested_at: Some(1), ..revocable(FIRM) });
    world.answer(0..4, &ShareState::Unknown);
    assert_eq!(world.screen(revocable(FIRM)), 0);
    world.answer([4], &ShareState::Unknown);
    assert_eq!(world.screen(revocable(FIRM)), 1);
}

#[test]
fn a_screening_that_takes_longer_than_the_poll_still_opens_the_request() {
    let mut world = World::new();
    let call = DecryptCall { wait_ms: 2000, ..world.request() };
    let poll = world.call(&call);
    world.pass(15_000);
    assert_eq!(world.served(poll), Some(Vec::new()));
    world.screen(revocable(FIRM));
    assert_eq!(world.submitted(), [world.id(&call)]);
}

#[test]
fn a_screening_that_fails_is_repeated() {
    let mut world = World::new();
    let call = world.request();
    world.call(&call);
    world.pass(10);
    world.pool.on_screened(world.screenings.remove(0), None, world.now_ms);
    world.pass(200);
    assert_eq!(world.screen(revocable(FIRM)), 1);
}
