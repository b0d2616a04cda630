//! A gateway that was not asked first.

use std::collections::HashSet;

use veilpay_gateway::pool::{Lane, POLL_MS};
use veilpay_protocol::gateway::{DecryptCall, HEDGE_STEP_MS};
use veilpay_protocol::{Address, Event, Grantor, PermanentGrant, RequestId};

use crate::world::{FIRM, World, handle, permanent, reader, revocable};

fn on_the_ledger_way(world: &mut World, hedge: u8) -> (DecryptCall, RequestId) {
    let call = DecryptCall { hedge, ..world.request() };
    let id = world.call(&call);
    world.screen(revocable(FIRM));
    (call, id)
}

#[test]
fn it_fetches_a_payslip_one_step_after_finality_for_each_gateway_that_can_be_before_it() {
    for (hedge, steps) in [(1, 1), (2, 2), (u8::MAX, 2)] {
        let mut world = World::new();
        let (block, call) = world.pay(handle(1));
        world.call(&DecryptCall { hedge, ..call });
        world.pass(6000);
        world.finalize(block.number);
        world.pass(steps * HEDGE_STEP_MS - POLL_MS);
        assert_eq!(world.told, 0);
        world.pass(POLL_MS);
        assert_eq!(world.told, 13);
    }
}

#[test]
fn it_fetches_nothing_for_a_reader_who_has_hung_up() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let id = world.call(&DecryptCall { hedge: 1, ..call });
    world.finalize(block.number);
    world.pass(100);
    world.pool.close(id);
    world.pass(60_000);
    assert_eq!((world.told, world.open_requests()), (0, 0));
}

#[test]
fn it_fetches_an_old_value_at_once_since_its_caller_has_given_the_others_their_head_start() {
    let mut world = World::new();
    let call = DecryptCall { hedge: 1, ..world.request() };
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    assert_eq!(world.asked_of(0), [id]);
}

#[test]
fn it_fetches_no_old_value_that_slow_key_nodes_give_the_first_gateway_meanwhile() {
    let mut world = World::busy();
    let call = DecryptCall { hedge: 1, ..world.request() };
    let hedged = world.call(&call);
    world.screen(permanent(FIRM));
    // For four seconds, key nodes take just as much as callers bring who asked this gateway first.
    for _ in 0..8 {
        let (_, id) = world.open(permanent(FIRM));
        (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 16));
        world.pass(480);
        assert_eq!(world.asked_of(0).last(), Some(&id));
    }
    world.pool.close(hedged);
    (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, 16));
    world.pass(60_000);
    assert_eq!(world.told, 8 * 13);
}

#[test]
fn values_that_many_tenants_await_from_operators_hold_up_its_calls_for_five_seconds_unless_key_nodes_are_busy()
 {
    for (credit, expected) in [(u64::MAX, 1_000..=1_000), (0, 1..=30)] {
        let (mut world, reader) = (World::new(), reader());
        (0..13).for_each(|key_node| world.connect(key_node, credit));
        let grant = |firm| {
            let grantor = Grantor { account: Address::repeat_byte(firm), has_quota: true };
            Event::GrantedForever(PermanentGrant {
                reader: reader.address(),
                grantor,
                handles: vec![handle(firm)],
            })
        };
        world.commit((0..=50).map(grant).collect());
        world.finalize(1);
        for firm in 1..=50 {
            let call = world.request_of(&reader, &[handle(firm)]);
            world.call(&call);
        }
        world.pass(1_000);
        let call = |_| {
            let call = DecryptCall { hedge: 1, ..world.request_of(&reader, &[handle(0)]) };
            world.call(&call)
        };
        let ids: HashSet<_> = (0..1_000).map(call).collect();
        world.pass(5_050);
        (0..13).for_each(|key_node| world.give_credit(key_node, Lane::Narrow, u64::MAX));
        world.pass(2 * POLL_MS);
        let asked: HashSet<_> = (0..13).flat_map(|key_node| world.asked_of(key_node)).collect();
        assert!(expected.contains(&asked.intersection(&ids).count()));
    }
}

#[test]
fn it_spends_no_gas_on_a_request_that_another_gateway_has_sent() {
    let mut world = World::new();
    let (call, _) = on_the_ledger_way(&mut world, 1);
    world.pass(900);
    world.commit(vec![world.requested(&call)]);
    world.commit_empty(3);
    assert!(world.submitted().is_empty());
}

#[test]
fn it_submits_after_one_block_what_the_others_only_acknowledged() {
    for hedge in [1, 2, u8::MAX] {
        let mut world = World::new();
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
    let mut world = World::new();
    let (call, id) = on_the_ledger_way(&mut world, 8);
    world.call(&DecryptCall { hedge: 0, ..call });
    assert_eq!(world.submitted(), [id]);

    let (_, payslip) = world.pay(handle(1));
    let [.., id] = [8, 0, 8].map(|hedge| world.call(&DecryptCall { hedge, ..payslip.clone() }));
    world.pass(POLL_MS);
    assert_eq!(world.asked_of(0), [id]);
}
