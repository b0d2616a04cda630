use super::*;

#[test]
fn no_key_node_is_asked_before_the_request_is_final_and_then_all_are() {
    let mut world = World::new(Settings::default());
    let poll = world.ask(1, ALLOWED);
    let batch = world.submit();
    assert_eq!(world.stage(&poll), Stage::Queued);

    world.commit(5, &batch);
    world.desk.landed(&batch);
    world.finalize(4);
    assert_eq!(world.stage(&poll), Stage::NotFinal);
    assert_eq!((world.screen(ALLOWED), world.reply(0..13, Round::First, &ready(1))), (0, 0));

    world.finalize(5);
    assert_eq!(world.reply(0..13, Round::First, &ready(1)), 13);
    assert_eq!(world.stage(&poll), Stage::Ready);
}

#[test]
fn strangers_and_expired_requests_cost_no_gas() {
    let mut world = World::new(Settings::default());
    assert_eq!(world.ask(1, STRANGER).refusal(), Some(ProblemKind::Denied));
    world.commit(101, &[]);
    assert_eq!(world.ask(1, ALLOWED).refusal(), Some(ProblemKind::Expired));
    assert!(world.submit().is_empty() && world.desk.entries.is_empty());
}

#[test]
fn a_request_already_on_the_ledger_is_served_though_it_has_since_expired_and_been_revoked() {
    let mut world = World::new(Settings::default());
    world.commit(101, &[]);
    world.finalize(95);
    let poll = world.ask(1, Verdict { requested_at: Some(3), ..STRANGER });
    assert_eq!(world.stage(&poll), Stage::Computing);
    assert!(world.submit().is_empty());
}

#[test]
fn a_request_that_its_block_denied_is_sent_again_only_if_it_is_allowed_now() {
    let mut world = World::new(Settings::default());
    let poll = world.ask(1, ALLOWED);
    for verdict in [ALLOWED, STRANGER] {
        let batch = world.submit();
        assert_eq!(batch, [poll.id]);
        world.desk.landed(&batch);
        world.screen(verdict);
    }
    assert_eq!(poll.refusal(), Some(ProblemKind::Denied));
}

#[test]
fn a_reorganization_sends_again_just_what_the_new_branch_lacks() {
    let mut world = World::new(Settings::default());
    let (kept, lost) = (world.ask(1, ALLOWED), world.ask(2, ALLOWED));
    let batch = world.submit();
    let abandoned = world.commit(5, &batch);
    world.desk.on_chain(&ChainUpdate::Revert(abandoned));
    world.commit(5, &[]);
    world.commit(6, &[kept.id]);
    world.screen(ALLOWED);
    assert_eq!(world.submit(), [lost.id]);

    world.finalize(5);
    assert_eq!((world.stage(&kept), world.stage(&lost)), (Stage::NotFinal, Stage::Queued));
}

#[test]
fn a_block_outranks_a_screening_that_was_under_way() {
    let mut world = World::new(Settings::default());
    let poll = world.open(1, &[HANDLE]).unwrap();
    world.desk.take_unscreened();
    world.commit(5, &[poll.id]);
    world.desk.screened(poll.id, STRANGER, 0);
    assert_eq!(world.stage(&poll), Stage::NotFinal);
}

#[test]
fn a_wrong_block_is_looked_up_again_but_not_on_the_word_of_four_key_nodes() {
    let mut world = World::new(Settings::default());
    let _poll = world.finalized_request();
    world.reply(0..4, Round::First, &ShareState::Unknown);
    assert_eq!(world.screen(ALLOWED), 0);
    world.reply([4], Round::First, &ShareState::Unknown);
    assert_eq!(world.screen(ALLOWED), 1);
}
