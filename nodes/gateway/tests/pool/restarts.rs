//! Payments from before a gateway's start.

use veilpay_gateway::Settings;
use veilpay_gateway::pool::POLL_MS;
use veilpay_protocol::Class;

use crate::world::{FIRM, World, handle, permanent};

#[test]
fn a_payslip_from_long_before_the_start_gets_its_class_whether_it_comes_before_its_block_is_recalled_or_after()
 {
    let (mut before, mut world) = (World::new(), World::new().busy());
    let [(first, early), (second, late)] = [1, 2].map(|net| before.pay(handle(net)));
    world.commit_empty(500);
    world.finalize(494);
    let early = world.call(&early);
    world.screen(permanent(FIRM));
    assert_eq!(world.class_of(early), Some(Class::Covered));

    assert!(world.pool.recall(&second) && world.pool.recall(&first));
    world.pool.reclass_recalled(world.now_ms);
    let late = world.call(&late);
    world.pass(POLL_MS);
    assert_eq!([early, late].map(|id| world.class_of(id)), [Some(Class::Awaited); 2]);
}

#[test]
fn recalled_payslips_push_out_no_newer_ones_and_are_forgotten_first() {
    let (mut before, mut world) = (World::new(), World::with(Settings { grants: 8, ..Settings::default() }));
    let [oldest, old] = [1, 2].map(|net| before.pay(handle(net)).0);
    world.pay(handle(3));
    assert!(world.pool.recall(&old) && !world.pool.recall(&oldest));
    world.pay(handle(4));
    let are_marked = [1, 2, 3, 4].map(|net| world.pool.marks().await_reads_of(&[handle(net)]));
    assert_eq!(are_marked, [false, false, true, true]);
}
