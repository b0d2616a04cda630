use veilpay_protocol::gateway::Report;

use super::*;

#[test]
fn an_unfinished_handle_is_asked_of_five_key_nodes_apart_from_fresh_requests_and_then_of_all() {
    let mut world = World::new();
    let (_, parked) = world.open(permanent(FIRM));
    world.answer(0..13, &ShareState::Computing);
    world.open(permanent(FIRM));
    world.pass(50);
    assert!(world.asks.iter().all(|ask| ask.asked.len() == 1));
    assert_eq!(world.answer(0..13, &ready()), 13 + 5);
    assert_eq!(world.answer(0..13, &ready()), 8);
    assert!(world.served(parked).is_some());
}

#[test]
fn key_nodes_that_are_down_or_holding_back_are_told_apart_from_computation() {
    let mut world = World::new();
    let (call, _) = world.open(permanent(FIRM));
    (0..4).for_each(|key_node| world.pool.set_key_node_up(key_node, false));
    assert_eq!(world.stage(&call), Stage::Computing);
    world.pool.set_key_node_up(4, false);
    assert_eq!(world.stage(&call), Stage::TooFewKeyNodes);

    (0..5).for_each(|key_node| world.pool.set_key_node_up(key_node, true));
    world.answer(5..13, &ready());
    assert_eq!(world.stage(&call), Stage::TooFewKeyNodes);
}

#[test]
fn a_spare_answer_is_awaited_for_a_moment_but_not_from_key_nodes_that_have_gone_silent() {
    let mut world = World::new();
    let (_, first) = world.open(permanent(FIRM));
    world.answer(0..9, &ready());
    assert_eq!(world.served(first), None);
    world.pass(20);
    assert!(world.served(first).is_some());

    world.pass(2000);
    let (_, later) = world.open(permanent(FIRM));
    world.answer(0..9, &ready());
    assert!(world.served(later).is_some());
}

#[test]
fn a_reported_key_node_is_listed_last_and_the_ninth_honest_one_is_waited_for() {
    let mut world = World::new();
    let (call, _) = world.open(permanent(FIRM));
    world.answer(0..13, &ready());
    world.pool.report(&Report { id: world.id(&call), key_nodes: vec![0] });

    let (_, poll) = world.open(permanent(FIRM));
    (10..13).for_each(|key_node| world.pool.set_key_node_up(key_node, false));
    world.answer(0..9, &ready());
    world.answer([9], &ready());
    assert_eq!(world.served(poll), Some((1..10).chain([0]).collect()));
}

#[test]
fn false_reports_keep_no_answer_from_anyone_and_free_accounts_have_no_say() {
    for (grantor, suspects) in [(FIRM, 4), (NO_QUOTA, 0)] {
        let mut world = World::new();
        let (call, _) = world.open(permanent(grantor));
        world.answer(0..13, &ready());
        world.pool.report(&Report { id: world.id(&call), key_nodes: (0..=255).collect() });
        assert_eq!(world.pool.suspects().len(), suspects);

        let (_, poll) = world.open(permanent(FIRM));
        world.answer(0..9, &ready());
        world.pass(150);
        assert_eq!(world.served(poll).unwrap().len(), 9);
    }
}

#[test]
fn a_reader_who_found_a_bad_share_gets_the_rest_and_only_the_rest() {
    let mut world = World::new();
    let (call, _) = world.open(permanent(FIRM));
    world.answer(0..9, &ready());
    world.answer(9..13, &ShareState::Computing);
    assert_eq!(world.answer(9..13, &ready()), 0, "nobody was waiting");

    let poll = world.call(&DecryptCall { have: (0..9).collect(), need: Some(1), ..call });
    world.answer([11], &ready());
    world.pass(20);
    assert_eq!(world.served(poll), Some(vec![11]));
}

#[test]
fn answers_are_fetched_afresh_if_the_reader_threw_them_away_and_not_if_it_kept_them() {
    let mut world = World::new();
    let (call, _) = world.open(permanent(FIRM));
    world.answer(0..8, &ready());
    world.pass(20_000 + 2000);
    world.call(&DecryptCall { have: (1..8).collect(), ..call });
    assert_eq!((world.answer([0], &ready()), world.answer(1..8, &ready())), (1, 0));
}

#[test]
fn a_key_node_cannot_make_the_gateway_hold_an_oversized_answer() {
    let mut world = World::new();
    let (_, poll) = world.open(permanent(FIRM));
    world.answer([0], &ready_for(1, 1 << 20));
    world.pass(20_000);
    assert_eq!(world.served(poll), Some(Vec::new()));
}

#[test]
fn a_key_node_that_answers_too_little_is_asked_again_and_a_busy_one_only_after_a_pause() {
    let mut world = World::new();
    world.open(permanent(FIRM));
    world.answer_by([0], |_| Some(Vec::new()));
    world.pass(200);
    assert_eq!(world.answer([0], &ShareState::Busy), 1);
    world.pass(900);
    assert!(world.asked_of(0).is_empty());
    world.pass(100);
    assert_eq!(world.asked_of(0).len(), 1);
}

#[test]
fn a_dead_key_node_gets_small_calls_and_once_it_is_back_the_payslip_first_and_then_the_whole_backlog() {
    let mut world = World::new();
    for _ in 0..2000 {
        let call = world.request();
        world.call(&call);
    }
    world.screen(permanent(FIRM));
    let (block, payslip) = world.pay(handle(2));
    world.finalize(block.number);
    world.call(&payslip);
    (0..10).for_each(|_| _ = world.answer_by([0], |_| None));
    assert!((0..20).map(|_| world.answer_by([0], |_| None)).sum::<usize>() <= 50);

    world.pass(200);
    assert!(world.asked_of(0).contains(&world.id(&payslip)));
    assert_eq!((0..10).map(|_| world.answer([0], &ready())).sum::<usize>(), 2001);
}

#[test]
fn a_caller_that_names_a_stage_hears_of_the_next() {
    let mut world = World::new();
    let (call, _) = world.open(revocable(FIRM));
    let poll = world.call(&DecryptCall { seen: Some(Stage::Queued), ..call.clone() });
    assert_eq!(world.served(poll), None);
    world.commit(vec![world.requested(&call)]);
    assert_eq!(world.served(poll), Some(Vec::new()));
}
