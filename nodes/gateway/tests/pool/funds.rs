//! What strangers cost a gateway in the long run.

use veilpay_gateway::pool::POLL_MS;

use crate::world::{NO_QUOTA, World, revocable};

// Known issue: gateway-gas-drain
#[test]
#[should_panic(expected = "a stranger has left it")]
fn a_stranger_who_stays_for_two_weeks_leaves_a_gateway_most_of_its_balance() {
    const GIVEN_WEI: u128 = 20_000_000;
    let (mut world, mut balance_wei) = (World::new(), GIVEN_WEI);
    world.pool.on_funds(balance_wei, 1);
    (0..200).for_each(|_| drop(world.open(revocable(NO_QUOTA))));
    for _ in 0..14 * 24 {
        world.now_ms += 3_600_000;
        world.pass(POLL_MS);
        balance_wei -= world.batches.drain(..).map(|batch| u128::from(batch.gas)).sum::<u128>();
        world.pool.on_funds(balance_wei, 1);
    }
    assert!(balance_wei > GIVEN_WEI / 2, "a stranger has left it {balance_wei} of {GIVEN_WEI} wei");
}
