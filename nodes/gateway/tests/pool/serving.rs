//! What key nodes are asked, and what callers hear of their answers.

use bytes::Bytes;
use veilpay_gateway::pool::{POLL_MS, ReadKey};
use veilpay_protocol::Class;
use veilpay_protocol::gateway::Stage;
use veilpay_protocol::shares::{Acceptance, Refused};

use crate::world::{Asking, FINDING_MS, FIRM, World, handle, permanent, reader, revocable};

/// An old value that has just gone to key nodes, and which those are.
fn old_value(world: &mut World) -> (ReadKey, Vec<usize>) {
    let (_, id) = world.open(permanent(FIRM));
    world.pass(POLL_MS);
    (id, world.asked_for(id))
}

fn final_payslip(world: &mut World, net: u8) -> ReadKey {
    let (block, call) = world.pay(handle(net));
    let id = world.call(&call);
    world.pass(FINDING_MS);
    world.finalize(block.number);
    world.pass(POLL_MS);
    id
}

#[test]
fn a_read_goes_to_exactly_nine_key_nodes_once_however_many_callers_come_and_ends_with_the_ninth_answer() {
    let mut world = World::new();
    let (call, id) = world.open(permanent(FIRM));
    (0..10).for_each(|_| _ = world.call(&call));
    world.pass(POLL_MS);
    let asked = world.asked_for(id);
    world.answer(asked[..8].to_vec());
    assert!(asked.len() == 9 && !world.is_served(id));
    world.answer([asked[8]]);
    assert!(world.is_served(id));
    world.pass(60_000);
    assert_eq!((world.asks.len(), world.pool.progress(id).unwrap().shares.len()), (9, 9));
}

#[test]
fn waiting_for_operators_or_for_key_nodes_causes_no_traffic() {
    let mut world = World::new();
    world.operators.uncomputed.insert(handle(20));
    world.set_up(0..5, false);
    let (uncomputed, (old, _)) = (final_payslip(&mut world, 20), old_value(&mut world));
    let before = (world.operators.told, world.operators.called.len());
    world.pass(300_000);
    assert_eq!(
        (world.operators.told, world.operators.called.len(), world.asks.len()),
        (before.0, before.1, 0)
    );
    assert_eq!([uncomputed, old].map(|id| world.stage(id)), [Stage::TooFewKeyNodes; 2]);
    world.set_up([4], true);
    world.serve();
    assert_eq!([uncomputed, old].map(|id| world.stage(id)), [Stage::Computing, Stage::Ready]);
}

#[test]
fn a_reader_who_has_found_a_liar_gets_the_other_four_and_what_there_is_of_them_if_some_are_down() {
    for down in [0, 1] {
        let mut world = World::new();
        world.set_up(13 - down..13, false);
        let call = Asking { skip: (0..9).collect(), ..world.request() };
        let id = world.call(&call);
        world.screen(permanent(FIRM));
        world.serve();
        world.pass(250);
        assert_eq!(world.heard[&id].key_nodes, Vec::from_iter(9..13 - down as u8));
        assert_eq!(world.stage(id), if down == 0 { Stage::Ready } else { Stage::TooFewKeyNodes });
        world.set_up([12], true);
        world.serve();
        assert_eq!((world.stage(id), world.asks.len()), (Stage::Ready, 4));
    }
}

#[test]
fn four_key_nodes_that_withhold_cost_one_read_less_than_a_head_start_and_the_next_nothing() {
    let mut world = World::new();
    let (id, asked) = old_value(&mut world);
    let honest = Vec::from_iter((0..13).filter(|at| !asked[..4].contains(at)));
    world.answer(honest.clone());
    world.pass(160);
    world.answer(honest.clone());
    assert!(world.is_served(id));
    for pause_ms in [0, 60_000] {
        world.pass(pause_ms);
        let (_, mut asked) = old_value(&mut world);
        asked.sort_unstable();
        assert_eq!(asked, honest);
        world.answer(honest.clone());
    }
}

#[test]
fn a_straggler_is_replaced_by_one_key_node_and_its_late_answer_still_counts() {
    let mut world = World::new();
    let (id, asked) = old_value(&mut world);
    world.answer(asked[1..].to_vec());
    world.pass(160);
    assert_eq!(world.asked_for(id).len(), 10);
    world.answer([asked[0]]);
    assert!(world.is_served(id));
}

#[test]
fn key_nodes_that_are_all_slow_are_not_asked_in_each_others_place() {
    let mut world = World::new();
    for _ in 0..10 {
        (0..200).for_each(|_| drop(world.open(permanent(FIRM))));
    }
    let (id, _) = old_value(&mut world);
    world.serve();
    assert!(world.is_served(id) && world.asks.len() < 2_001 * 9 + 200, "{} asks", world.asks.len());
}

#[test]
fn a_permit_has_expired_only_once_an_honest_key_node_says_that_its_block_is_outdated() {
    for (count, refusal) in [(4, None), (5, Some(veilpay_protocol::gateway::ProblemKind::Expired))] {
        let mut world = World::new();
        let (id, asked) = old_value(&mut world);
        world.conclude(asked[..count].to_vec(), &Err(Refused::Outdated));
        world.serve();
        assert_eq!((world.refusal(id), world.is_served(id)), (refusal, refusal.is_none()));
    }
}

#[test]
fn one_that_dies_or_refuses_or_sends_too_much_is_replaced_at_once_and_spared_for_two_seconds() {
    for outcome in [
        None,
        Some(Err(Refused::Unavailable)),
        Some(Err(Refused::Outdated)),
        Some(Ok(Bytes::from(vec![0; 1 << 20]))),
    ] {
        let mut world = World::new();
        let (id, asked) = old_value(&mut world);
        world.is_up[asked[0]] = outcome.is_some();
        world.conclude([asked[0]], &outcome.unwrap_or(Ok(Bytes::new())));
        world.is_up[asked[0]] = true;
        world.answer(0..13);
        assert!(world.is_served(id) && !world.heard[&id].key_nodes.contains(&(asked[0] as u8)));
        let mut given_after = |pause_ms| {
            world.pass(pause_ms);
            let is_given = |_| {
                let is_given = old_value(&mut world).1.contains(&asked[0]);
                world.answer(0..13);
                usize::from(is_given)
            };
            (0..13).map(is_given).sum::<usize>()
        };
        assert_eq!(given_after(300), 0);
        assert!(given_after(2_000) > 0);
    }
}

#[test]
fn a_needed_key_node_that_refuses_is_asked_again_after_ever_longer_pauses() {
    for refusing in [1, 9] {
        let mut world = World::new();
        world.set_up(9..13, false);
        final_payslip(&mut world, 1);
        world.answer(refusing..9);
        world.pass(1_000);
        let refuse = |_| (world.conclude(0..refusing, &Err(Refused::NotAllowed)) > 0).then_some(world.now_ms);
        let asks: Vec<_> = (0..5_000).filter_map(refuse).collect();
        let pauses: Vec<_> = asks.windows(2).map(|pair| (pair[1] - pair[0] + 100) / 250).collect();
        assert_eq!(pauses, [1, 2, 4, 8, 16, 32, 64, 64, 64, 64, 64]);
    }
}

#[test]
fn a_key_node_that_is_behind_is_given_only_old_values_until_it_has_caught_up() {
    let mut world = World::new();
    world.set_up(9..13, false);
    world.blocks_behind[0] = 1;
    let payslip = final_payslip(&mut world, 20);
    world.conclude([0], &Err(Refused::NotFinal));
    let (old, _) = old_value(&mut world);
    world.pass(5_000);
    world.serve();
    assert!(world.is_served(old) && world.asked_for(payslip).len() == 9);
    world.blocks_behind[0] = 0;
    world.pass(200);
    world.serve();
    assert!(world.is_served(payslip));
}

#[test]
fn a_payslip_goes_without_its_votes_and_with_them_at_once_to_a_key_node_that_lacks_them() {
    let mut world = World::new();
    world.set_up(9..13, false);
    let id = final_payslip(&mut world, 20);
    assert!(world.asks.iter().all(|it| it.3.values.evidence == Acceptance::Listed));
    world.conclude([0], &Err(Refused::NotAccepted));
    world.answer(0..9);
    assert!(world.is_served(id));
    final_payslip(&mut world, 21);
    let has_votes = |evidence: &Acceptance| matches!(evidence, Acceptance::Votes(votes) if votes.len() == 14);
    assert!(world.asks[9..].iter().all(|it| has_votes(&it.3.values.evidence) == (it.0 == 0)));
}

#[test]
fn a_backlog_waits_here_and_a_payslip_does_not_wait_for_it() {
    let mut world = World::new();
    world.flood(2_000, permanent(FIRM));
    let limbs = |key_node| world.asks.iter().filter(|it| it.0 == key_node).map(|it| it.3.cost()).sum::<u64>();
    assert!((0..13).all(|key_node| limbs(key_node) <= (1 << 14) + 264), "a window is overdrawn");
    let payslip = final_payslip(&mut world, 20);
    assert_eq!((world.asked_for(payslip).len(), world.class_of(payslip)), (9, Some(Class::Awaited)));
}

#[test]
fn key_nodes_that_say_that_they_are_busy_are_given_less_and_more_again_afterwards() {
    let mut world = World::new().busy();
    let calls: Vec<_> = (0..30_000).map(|_| world.request_of(&reader(), &[handle(1)])).collect();
    calls.iter().for_each(|call| _ = world.call(call));
    world.screen(permanent(FIRM));
    world.set_up(0..9, true);
    let mut given = |busy_ms| {
        world.busy_ms = busy_ms;
        (0..4).map(|_| (world.pass(busy_ms), world.answer(0..9) / 9).1).last().unwrap()
    };
    let [usual, less, again] = [20, 800, 0].map(&mut given);
    assert!(less * 20 < usual && again > less, "{usual}, {less}, {again}");
}

#[test]
fn a_caller_hears_of_each_stage_within_a_quarter_of_a_second() {
    let stages = [Stage::Queued, Stage::NotFinal, Stage::Computing, Stage::TooFewKeyNodes, Stage::Ready];
    let mut world = World::new();
    world.operators.uncomputed.insert(handle(1));
    let (call, id) = world.open(revocable(FIRM));
    world.pass(250);
    assert_eq!(world.heard[&id].stages, stages[..1]);
    world.commit(vec![world.requested(&call)]);
    world.pass(250);
    assert_eq!(world.heard[&id].stages, stages[..2]);
    world.finalize(1);
    world.pass(250);
    assert_eq!(world.heard[&id].stages, stages[..3]);
    world.operators.uncomputed.clear();
    world.pass(FINDING_MS + 250);
    assert_eq!(world.heard[&id].stages, stages[..4]);
    world.answer(0..13);
    assert_eq!(world.heard[&id].stages, stages);
}
