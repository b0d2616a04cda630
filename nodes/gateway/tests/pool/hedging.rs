//! A gateway that was not asked first.

use veilpay_gateway::pool::{POLL_MS, ReadKey};
use veilpay_protocol::gateway::HEDGE_STEP_MS;
use veilpay_protocol::{Class, Event, Grantor, PermanentGrant};

use crate::world::{Asking, FINDING_MS, FIRM, OTHER_FIRM, World, handle, permanent, reader, revocable};

fn on_the_ledger_way(world: &mut World, hedge: u8) -> (Asking, ReadKey) {
    let call = Asking { hedge, ..world.request() };
    let id = world.call(&call);
    world.screen(revocable(FIRM));
    (call, id)
}

fn old_values(world: &mut World, count: usize, hedge: u8, grantor: Grantor) -> Vec<ReadKey> {
    let calls: Vec<_> = (0..count).map(|_| Asking { hedge, ..world.request() }).collect();
    let ids = calls.iter().map(|call| world.call(call)).collect();
    world.screen(permanent(grantor));
    ids
}

#[test]
fn it_asks_for_a_payslip_one_step_after_finality_for_each_gateway_that_can_be_before_it() {
    for (hedge, steps) in [(1, 1), (2, 2), (u8::MAX, 2)] {
        let mut world = World::new();
        let (block, call) = world.pay(handle(1));
        world.call(&Asking { hedge, ..call });
        world.pass(6000);
        world.finalize(block.number);
        world.pass(steps * HEDGE_STEP_MS - POLL_MS);
        assert_eq!(world.asks.len(), 0);
        world.pass(POLL_MS);
        assert_eq!(world.asks.len(), 9);
    }
}

#[test]
fn so_it_does_after_a_long_wait_for_operators() {
    let mut world = World::new();
    world.operators.uncomputed.insert(handle(20));
    let (block, call) = world.pay(handle(20));
    world.finalize(block.number);
    world.call(&Asking { hedge: 1, ..call });
    world.pass(20_000);
    world.operators.uncomputed.clear();
    world.pass(HEDGE_STEP_MS);
    assert_eq!(world.asks.len(), 0);
    world.pass(FINDING_MS);
    assert_eq!(world.asks.len(), 9);
}

#[test]
fn it_asks_nothing_for_a_reader_who_has_hung_up() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&Asking { hedge: 1, ..call });
    world.pass(1_000);
    world.finalize(block.number);
    world.pass(100);
    world.pool.close(id);
    world.pass(60_000);
    assert_eq!((world.asks.len(), world.open_requests()), (0, 0));
}

#[test]
fn it_asks_for_an_old_value_at_once_since_its_caller_has_given_the_others_their_head_start() {
    let mut world = World::new();
    let id = old_values(&mut world, 1, 1, FIRM)[0];
    world.pass(POLL_MS);
    assert_eq!(world.asked_for(id).len(), 9);
}

#[test]
fn a_gateway_that_is_slow_itself_gives_the_others_as_long_but_never_over_a_second_and_a_half() {
    for (own_ms, held_ms) in [(600, 600), (20_000, 1_200)] {
        let mut world = World::new();
        old_values(&mut world, 200, 0, FIRM);
        world.pass(own_ms - 50);
        world.serve();
        let id = old_values(&mut world, 1, 1, FIRM)[0];
        world.pass(held_ms - 150);
        assert!(world.asked_for(id).is_empty(), "after {own_ms} ms");
        world.pass(350);
        assert!(!world.asked_for(id).is_empty(), "after {own_ms} ms");
    }
}

#[test]
fn while_first_calls_wait_no_copy_is_even_fetched_but_for_one_turn_in_sixteen_which_tenants_share() {
    let mut world = World::new().busy();
    let crowd = old_values(&mut world, 2_000, 1, FIRM);
    let modest = old_values(&mut world, 1, 2, OTHER_FIRM)[0];
    assert_eq!(world.operators.called, []);
    let first = old_values(&mut world, 6_000, 0, FIRM);
    let order = world.drain(Class::Covered);
    let last_first = order.iter().position(|id| first.last() == Some(id)).unwrap();
    assert!(order[..last_first].contains(&modest) && order.len() == 8_001);
    let copies = last_first + 1 - first.len();
    assert!(copies <= 6_000 / 15, "{copies} copies passed first calls");
    assert!(crowd.iter().all(|&id| world.is_served(id)));
}

#[test]
fn the_newest_copies_go_first_and_yet_the_oldest_waits_for_only_three() {
    let mut world = World::new().busy();
    let copies = old_values(&mut world, 4_000, 1, FIRM);
    world.set_up(0..9, true);
    world.pass(FINDING_MS);
    let is_asked = [0, 100, 2_000, 3_750, 3_999].map(|at| !world.asked_for(copies[at]).is_empty());
    assert_eq!(is_asked, [true, true, false, true, true]);
}

#[test]
fn it_spends_no_gas_on_a_request_that_another_gateway_has_sent() {
    let mut world = World::by_ledger();
    let (call, _) = on_the_ledger_way(&mut world, 1);
    world.pass(900);
    world.commit(vec![world.requested(&call)]);
    world.commit_empty(3);
    assert!(world.submitted().is_empty());
}

#[test]
fn it_submits_after_one_block_what_the_others_only_acknowledged() {
    for hedge in [1, 2, u8::MAX] {
        let mut world = World::by_ledger();
        let (_, id) = on_the_ledger_way(&mut world, hedge);
        world.pass(60_000);
        assert!(world.submitted().is_empty(), "only a block shows that the others have not sent it");
        world.commit_empty(1);
        world.pass(POLL_MS);
        assert_eq!(world.batches.len(), 1, "it waits for nothing but that block");
        assert_eq!(world.submitted(), [id]);
    }
}

#[test]
fn a_copy_that_claims_to_be_a_hedge_does_not_hold_up_the_readers_own_call_on_either_way() {
    let mut world = World::by_ledger();
    let (call, id) = on_the_ledger_way(&mut world, 8);
    world.call(&Asking { hedge: 0, ..call });
    assert_eq!(world.submitted(), [id]);

    let (block, payslip) = world.pay(handle(1));
    let id = world.call(&Asking { hedge: 8, ..payslip.clone() });
    world.pass(FINDING_MS);
    world.finalize(block.number);
    [0, 8].into_iter().for_each(|hedge| _ = world.call(&Asking { hedge, ..payslip.clone() }));
    world.pass(POLL_MS);
    assert_eq!(world.asked_for(id).len(), 9);
}

#[test]
fn a_gateway_that_is_slow_itself_asks_no_operator_for_a_copy_of_a_newer_value_until_the_head_start_ends() {
    let (mut world, worker) = (World::new(), reader());
    old_values(&mut world, 200, 0, FIRM);
    world.pass(2_000);
    world.serve();
    let grant = PermanentGrant { reader: worker.address(), grantor: FIRM, handles: vec![handle(20)] };
    world.commit(vec![Event::GrantedForever(grant)]);
    world.finalize_all();
    let copy = Asking { hedge: 1, ..world.request_of(&worker, &[handle(20)]) };
    let id = world.call(&copy);
    world.pass(1_000);
    assert_eq!(world.operators.told, 0);
    world.pass(2_000);
    assert_eq!(world.asked_for(id).len(), 9);
}
