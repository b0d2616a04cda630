//! Credit is all that bounds what a subscriber can make a key node do.

use veilpay_keynode::{Caller, CheckedWant, NoCredit};
use veilpay_protocol::Class::{self, Awaited, BestEffort, Covered};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Want};
use veilpay_protocol::{Grantor, wire};

use crate::world::{BAD_GATEWAY, FIRM, GATEWAY, World, by, grantor, request, word};

#[test]
fn a_busy_node_gives_credit_slowly_so_that_the_backlog_stays_at_the_gateway() {
    let left_at_gateway = |answers_per_tick| {
        let mut world = World::new();
        world.answers_per_tick = Some(answers_per_tick);
        world.compute([10]);
        world.submit_final((0..30_000).map(|id| request(id, &[10])));
        world.run_ms(3_000);
        (world.stream().backlog.len(), world.node.stats().waiting_requests)
    };
    assert_eq!(left_at_gateway(1_000), (0, 0));
    let (left, held) = left_at_gateway(1);
    assert!((20_000..24_000).contains(&left), "{left} are left, and {held} held");
}

#[test]
fn a_subscriber_that_reads_nothing_runs_out_of_credit_and_gets_none_before_all_its_outcomes() {
    let mut world = World::new();
    world.answers_per_tick = Some(100);
    world.compute([10]);
    world.commit_final((0..2_000).map(|id| request(id, &[10; 32])));
    let id = world.node.subscribe(BAD_GATEWAY, Awaited);
    let add = |world: &mut World, n| world.node.add(id, CheckedWant::on_ledger(word(n), 1));
    assert_eq!(add(&mut world, 0), Err(NoCredit));
    let window = world.node.next_push(id, 0).unwrap().credit;
    assert_eq!((0..2_000).filter(|&n| add(&mut world, n).is_ok()).count() as u64, window / 16);

    world.run_ms(1_000);
    let pushes: Vec<_> = std::iter::from_fn(|| world.node.next_push(id, world.now_ms)).collect();
    assert!(pushes.len() > 1 && pushes.iter().rev().skip(1).all(|push| push.credit == 0));
    assert!(pushes.iter().all(|push| wire::encode(push).len() <= MAX_MESSAGE_BYTES));
    assert_eq!(pushes.iter().map(|push| push.answers.len() as u64).sum::<u64>(), window / 16);
}

#[test]
fn reconnecting_earns_no_fresh_budget_on_the_stream_of_any_class() {
    let taken = |caller, class: Class, grantor: Grantor, reconnects| {
        let mut world = World::new();
        world.commit_final((0..4_096).map(|id| by(grantor, id, &[10])));
        world.on(caller, class);
        for _ in 0..20 {
            if reconnects {
                world.reconnect();
            }
            world.flood((0..4_096).map(|id| Want::OnLedger { id: word(id), block: 1 }));
            world.run_ms(100);
        }
        world.node.stats().asked
    };
    let poor = grantor(2, false);
    for (caller, class, grantor) in [
        (Caller::Other, Covered, FIRM),
        (GATEWAY, BestEffort, poor),
        (GATEWAY, Covered, poor),
        (GATEWAY, Awaited, poor),
    ] {
        let [staying, reconnecting] =
            [false, true].map(|reconnects| taken(caller, class, grantor, reconnects));
        // A stream that has paid its debts may overdraw by a window once more, and strangers' is 64 requests.
        assert!(reconnecting <= staying + 64, "{caller:?} on {class:?}: {reconnecting} against {staying}");
    }
}
