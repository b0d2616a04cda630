//! What strangers cost a gateway in the long run.

use veilpay_gateway::pool::POLL_MS;
use veilpay_protocol::gateway::ProblemKind;

use crate::world::{FIRM, NO_QUOTA, World, revocable};

#[test]
fn a_stranger_who_stays_for_two_weeks_leaves_a_gateway_most_of_its_balance() {
    const GIVEN_WEI: u128 = 20_000_000;
    let (mut world, mut balance_wei) = (World::new(), GIVEN_WEI);
    world.pool.on_funds(balance_wei, 1);
    let ids: Vec<_> = (0..200).map(|_| world.open(revocable(NO_QUOTA)).1).collect();
    for _ in 0..14 * 24 {
        world.now_ms += 3_600_000;
        world.pass(POLL_MS);
        balance_wei -= world.batches.drain(..).map(|batch| u128::from(batch.gas)).sum::<u128>();
        world.pool.on_funds(balance_wei, 1);
    }
    assert!(balance_wei > GIVEN_WEI / 2, "a stranger has left it {balance_wei} of {GIVEN_WEI} wei");
    assert_eq!(world.refusal(ids[199]), Some(ProblemKind::Unpaid));

    // A stranger's gift frees no more than half of itself.
    for (given_wei, grantor, is_paid) in [(1, NO_QUOTA, false), (0, FIRM, true), (2_000_000, NO_QUOTA, true)]
    {
        balance_wei += given_wei;
        world.pool.on_funds(balance_wei, 1);
        let (_, id) = world.open(revocable(grantor));
        assert_eq!(world.submitted() == [id], is_paid);
    }
}
