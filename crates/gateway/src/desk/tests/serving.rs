use super::*;

#[test]
fn an_unfinished_handle_is_asked_for_again_apart_from_fresh_requests() {
    let mut world = World::new(Settings::default());
    let parked = world.finalized_request();
    world.reply(0..13, Round::First, &ShareState::Computing);
    let fresh = world.finalized_request();
    assert_eq!(world.reply(0..13, Round::First, &ready(1)), 13);
    assert_eq!((world.stage(&parked), world.stage(&fresh)), (Stage::Computing, Stage::Ready));

    world.reply(0..13, Round::Again, &ready(1));
    assert_eq!(world.stage(&parked), Stage::Ready);
}

#[test]
fn key_nodes_that_are_down_or_holding_back_are_told_apart_from_computation() {
    let mut world = World::new(Settings::default());
    let poll = world.finalized_request();
    (0..4).for_each(|key_node| world.desk.set_key_node_up(key_node, false));
    assert_eq!(world.stage(&poll), Stage::Computing);
    world.desk.set_key_node_up(4, false);
    assert_eq!(world.stage(&poll), Stage::TooFewKeyNodes);

    (0..5).for_each(|key_node| world.desk.set_key_node_up(key_node, true));
    world.reply(5..13, Round::First, &ready(1));
    assert_eq!(world.stage(&poll), Stage::TooFewKeyNodes);
}

#[test]
fn a_dead_key_node_is_not_waited_for() {
    let mut world = World::new(Settings::default());
    let poll = world.finalized_request();
    world.reply(0..12, Round::First, &ready(1));
    assert!(!world.desk.view(poll.id, wanting(9, [])).unwrap().is_complete);
    world.desk.set_key_node_up(12, false);
    assert!(world.desk.view(poll.id, wanting(9, [])).unwrap().is_complete);
}

#[test]
fn a_reader_who_found_a_bad_share_gets_the_rest_and_only_the_rest() {
    let mut world = World::new(Settings::default());
    let poll = world.finalized_request();
    world.reply(0..9, Round::First, &ready(1));
    assert_eq!(world.collect(&poll, wanting(9, [])).len(), 9);

    let id = poll.id;
    drop(poll);
    assert_eq!(world.reply(9..13, Round::First, &ready(1)), 0, "nobody was waiting");

    let poll = Poll { id, changes: world.desk.rejoin(id, 0).unwrap() };
    assert_eq!(world.desk.view(id, wanting(1, 0..9)).unwrap().stage, Stage::TooFewKeyNodes);
    world.reply([11], Round::First, &ready(1));
    assert_eq!(world.collect(&poll, wanting(1, 0..9)), [11]);
}

#[test]
fn a_reader_who_still_waits_has_the_key_nodes_asked_afresh() {
    let mut world = World::new(Settings::default());
    let poll = world.finalized_request();
    world.reply(0..13, Round::First, &ready(1));
    world.collect(&poll, wanting(9, []));
    world.pass(KEEP_SERVED_MS);
    world.stage(&poll);
    assert_eq!(world.reply(0..13, Round::First, &ready(1)), 13);
}

#[test]
fn a_key_node_cannot_make_the_gateway_hold_an_oversized_answer() {
    let mut world = World::new(Settings::default());
    let poll = world.finalized_request();
    world.reply([0], Round::First, &ready(1 << 20));
    assert!(world.collect(&poll, wanting(1, [])).is_empty());
}

#[test]
fn a_key_node_that_answers_too_little_is_asked_again() {
    let mut world = World::new(Settings::default());
    let _polls = [world.finalized_request(), world.finalized_request()];
    let asked = world.desk.take_asks(0, Round::First, 10);
    world.desk.on_shares(0, &asked, vec![ready(1)]);
    assert_eq!(world.desk.take_asks(0, Round::Again, 10), asked[1..]);
}

#[test]
fn a_poller_is_woken_by_the_answer_that_it_needs_and_not_by_those_before() {
    for need in [1, 9] {
        let mut world = World::new(Settings::default());
        let mut poll = world.finalized_request();
        world.desk.view(poll.id, wanting(need.into(), []));
        poll.changes.mark_unchanged();
        world.reply(1..need, Round::First, &ready(1));
        assert!(!poll.changes.has_changed().unwrap());
        world.reply([0], Round::First, &ready(1));
        assert!(poll.changes.has_changed().unwrap());
    }
}
