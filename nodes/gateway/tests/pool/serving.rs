//! What key nodes are told, and what callers hear of their answers.

use veilpay_gateway::pool::Cursor;
use veilpay_gateway::pool::Lane;
use veilpay_protocol::gateway::Stage;
use veilpay_protocol::stream::{Refused, Shares};

use crate::world::{FIRM, World, answer_of, handle, permanent, revocable};

#[test]
fn a_key_node_is_told_of_a_request_once_however_long_it_waits_and_however_many_callers_come() {
    let mut world = World::new();
    let (call, parked) = world.open(permanent(FIRM));
    for number in 1..=300 {
        world.call(&call);
        world.commit_empty(1);
        world.finalize(number);
        world.pass(1000);
    }
    assert_eq!((world.told, world.screenings.len()), (13, 0));
    world.answer(0..13);
    assert!(world.is_served(parked));
}

#[test]
fn hanging_up_cancels_just_what_is_still_owed() {
    let mut world = World::new();
    world.connect(12, 0);
    let (_, id) = world.open(permanent(FIRM));
    world.answer(0..9);
    world.pool.close(id);
    world.give_credit(12, Lane::Narrow, 1_000);
    world.pass(10);
    assert!(world.held.iter().all(Vec::is_empty) && world.told == 12 + 3);
}

#[test]
fn key_nodes_that_are_down_or_holding_back_are_told_apart_from_computation() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    (0..4).for_each(|key_node| world.disconnect(key_node));
    assert_eq!(world.stage(id), Stage::Computing);
    world.disconnect(4);
    assert_eq!(world.stage(id), Stage::TooFewKeyNodes);

    (0..5).for_each(|key_node| world.connect(key_node, u64::MAX));
    world.answer(5..13);
    assert_eq!(world.stage(id), Stage::TooFewKeyNodes);
}

#[test]
fn a_caller_gets_the_ninth_answer_at_once_and_then_each_further_one_and_only_that() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    world.answer(0..8);
    assert!(world.heard[&id].key_nodes.is_empty());
    world.answer([8]);
    assert!(world.is_served(id));
    world.answer([11]);
    assert_eq!(world.heard[&id].key_nodes, Vec::from_iter((0..9).chain([11])));
}

#[test]
fn a_reader_who_comes_back_finds_the_answers_and_a_repaired_key_node_answers_again() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    world.answer(0..9);
    world.pass(60_000);
    assert_eq!(world.pool.next_update(id, &mut Cursor::default()).unwrap().answers[0].shares.len(), 9);

    world.connect(0, u64::MAX);
    assert_eq!(world.answer(0..9), 1);
    assert_eq!(world.heard[&id].key_nodes, Vec::from_iter((0..9).chain([0])));
}

#[test]
fn a_key_node_cannot_make_the_gateway_hold_an_oversized_answer_or_one_that_it_does_not_owe() {
    let mut world = World::new();
    let (_, id) = world.open(permanent(FIRM));
    world.conclude([0], &Ok(answer_of(1, 1 << 20)));
    world.conclude([1], &Ok(answer_of(2, 100)));
    for (key_node, lane) in [(2, Lane::Narrow), (2, Lane::Narrow), (3, Lane::Awaited)] {
        let push = Shares { answers: vec![(id, answer_of(1, 100))], ..Shares::default() };
        world.pool.on_push(key_node, lane, push, world.now_ms);
        world.pass(20_000);
    }
    assert_eq!(world.heard[&id].key_nodes, [2]);
}

#[test]
fn a_key_node_that_refuses_or_answers_wrongly_is_asked_again_after_ever_longer_pauses() {
    for outcome in [Err(Refused::Shed), Err(Refused::NotAllowed), Ok(answer_of(0, 100))] {
        let mut world = World::new();
        world.open(permanent(FIRM));
        let asks: Vec<_> =
            (0..5_000).filter_map(|_| (world.conclude([0], &outcome) > 0).then_some(world.now_ms)).collect();
        let pauses: Vec<_> = asks.windows(2).map(|pair| (pair[1] - pair[0] + 125) / 250).collect();
        assert_eq!(pauses, [1, 2, 4, 8, 16, 32, 64, 64, 64, 64, 64]);
    }
}

#[test]
fn key_nodes_that_all_go_on_denying_what_the_ledger_allows_are_asked_again_after_ever_longer_pauses() {
    let mut world = World::new();
    let (_, call) = world.pay(handle(1));
    world.call(&call);
    let deny = |_| (world.conclude(0..13, &Err(Refused::NotAllowed)) > 0).then_some(world.now_ms);
    let asks: Vec<_> = (0..5_000).filter_map(deny).collect();
    let pauses: Vec<_> = asks.windows(2).map(|pair| (pair[1] - pair[0] + 125) / 250).collect();
    assert_eq!(pauses, [1, 2, 4, 8, 16, 32, 64, 64, 64, 64, 64]);
}

#[test]
fn a_dead_key_node_is_sent_nothing_and_once_it_is_back_the_payslip_first_and_then_the_whole_backlog() {
    let mut world = World::new();
    world.disconnect(0);
    for _ in 0..2000 {
        let call = world.request();
        world.call(&call);
    }
    world.screen(permanent(FIRM));
    let (_, payslip) = world.pay(handle(2));
    let payslip = world.call(&payslip);
    world.pass(1000);
    assert!(world.asked_of(0).is_empty());

    world.connect(0, 1);
    world.pass(10);
    assert!(world.asked_of(0).contains(&payslip) && world.asked_of(0).len() == 2);
    world.give_credit(0, Lane::Narrow, u64::MAX);
    assert_eq!(world.answer([0]), 2001);
}

#[test]
fn a_caller_hears_of_each_stage_within_a_quarter_of_a_second_however_often_a_key_node_has_refused() {
    let stages = [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::Ready];
    for refusals in [0, 100] {
        let mut world = World::new();
        let (call, id) = world.open(revocable(FIRM));
        world.pass(250);
        assert_eq!(world.heard[&id].stages, stages[..1]);
        world.commit(vec![world.requested(&call)]);
        world.pass(250);
        assert_eq!(world.heard[&id].stages, stages[..2]);
        for _ in 0..refusals {
            world.conclude([0], &Err(Refused::Shed));
            world.pass(1000);
        }
        world.finalize(1);
        world.pass(250);
        assert_eq!(world.heard[&id].stages, stages[..3]);
        world.answer(0..13);
        assert_eq!(world.heard[&id].stages, stages);
    }
}
