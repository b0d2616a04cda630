//! A gateway that was not asked first.

use veilpay_protocol::gateway::STANDBY_STEP_MS;

use super::*;

fn on_the_ledger_way(world: &mut World, standby: u8) -> DecryptCall {
    let call = DecryptCall { standby, ..world.request() };
    world.call(&call);
    world.screen(revocable(FIRM));
    call
}

#[test]
fn it_fetches_a_payslip_one_step_after_finality_for_each_gateway_before_it() {
    for standby in [1, 2] {
        let mut world = World::new();
        let (block, call) = world.pay(handle(1));
        world.call(&DecryptCall { standby, ..call });
        world.answer(0..13, &ShareState::NotFinal);
        world.finalize(block.number);
        world.pass(u64::from(standby) * STANDBY_STEP_MS - TICK_MS);
        assert!(world.asks.is_empty());
        world.pass(TICK_MS);
        assert_eq!(world.asks.len(), 13);
    }
}

#[test]
fn it_fetches_nothing_for_a_reader_who_has_hung_up() {
    let mut world = World::new();
    let (block, call) = world.pay(handle(1));
    let poll = world.call(&DecryptCall { standby: 1, ..call });
    world.answer(0..13, &ShareState::NotFinal);
    world.finalize(block.number);
    world.pass(100);
    world.pool.hang_up(poll, world.now_ms);
    world.pass(KEEP_DONE_MS + SWEEP_INTERVAL_MS);
    assert!(world.asks.is_empty() && world.pool.is_idle());
}

#[test]
fn it_fetches_an_old_value_at_once_unless_its_own_reads_show_that_the_key_nodes_are_slow() {
    for (took_ms, is_held_back) in [(0, false), (500, true)] {
        let mut world = World::new();
        for _ in 0..40 {
            let call = world.request();
            world.call(&call);
        }
        world.screen(permanent(FIRM));
        world.pass(took_ms);
        world.answer(0..13, &ready());

        let (first, second) = (world.request(), DecryptCall { standby: 1, ..world.request() });
        [&first, &second].into_iter().for_each(|call| _ = world.call(call));
        world.screen(permanent(FIRM));
        assert!(world.asked_of(0).contains(&world.id(&first)));
        assert_eq!(world.asked_of(0).contains(&world.id(&second)), !is_held_back);
        world.pass(1500);
        assert!(world.asked_of(0).contains(&world.id(&second)));
    }
}

#[test]
fn it_spends_no_gas_on_a_request_that_another_gateway_has_sent() {
    let mut world = World::new();
    let call = on_the_ledger_way(&mut world, 1);
    world.show_pending(Some(&[world.id(&call)]));
    world.pass(800);
    world.commit(vec![world.requested(&call)]);
    assert!(world.submitted().is_empty());
}

#[test]
fn it_submits_within_the_same_block_what_the_others_only_acknowledged() {
    let mut world = World::new();
    let call = on_the_ledger_way(&mut world, 2);
    world.show_pending(Some(&[]));
    assert_eq!(world.submitted(), [world.id(&call)]);
}

#[test]
fn it_submits_after_one_block_if_the_others_transaction_fails_or_the_ledger_hides_its_pool() {
    for is_pool_shown in [true, false] {
        let mut world = World::new();
        let call = on_the_ledger_way(&mut world, 1);
        let ids = [world.id(&call)];
        world.show_pending(is_pool_shown.then_some(&ids));
        assert!(world.submitted().is_empty());
        world.commit(Vec::new());
        assert_eq!(world.submitted(), ids);
    }
}

#[test]
fn a_request_that_left_the_pool_for_a_block_not_yet_seen_is_not_sent_again() {
    let mut world = World::new();
    let call = on_the_ledger_way(&mut world, 1);
    world.pool.on_pending(Some(&PendingRequests { ids: Default::default(), block: 1 }));
    world.pass(100);
    world.commit(vec![world.requested(&call)]);
    assert!(world.submitted().is_empty());
}

#[test]
fn a_copy_that_claims_to_be_a_standby_does_not_hold_up_the_readers_own_call() {
    let mut world = World::new();
    let call = on_the_ledger_way(&mut world, 8);
    world.call(&DecryptCall { standby: 0, ..call.clone() });
    assert_eq!(world.submitted(), [world.id(&call)]);
}
