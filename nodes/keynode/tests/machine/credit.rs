//! Credit is all that bounds what a subscriber can make a key node do.

use veilpay_keynode::{Bounds, Caller, CheckedWant, NoCredit};
use veilpay_protocol::Class::{self, Awaited, BestEffort, Covered};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Refused, Want};
use veilpay_protocol::{Grantor, wire};

use crate::world::{BAD_GATEWAY, FIRM, GATEWAY, World, by, grant, grantor, request, word};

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
fn a_node_that_lacks_cores_takes_in_less_than_it_seals_however_many_gateways_have_a_backlog() {
    let mut world = World::new();
    world.answers_per_tick = Some(1);
    world.compute([10]);
    for gateway in 0..3 {
        let requests = (0..10_000).map(|id| request(10_000 * gateway + id, &[10]));
        world.on(Caller::Gateway(gateway as usize), Covered).submit_final(requests);
    }
    world.run_ms(10_000);
    let before = world.node.stats();
    world.run_ms(10_000);
    let after = world.node.stats();
    let (taken, sealed) = (after.asked - before.asked, after.sealed - before.sealed);
    assert!((sealed / 2..sealed).contains(&taken), "it took {taken} and sealed {sealed}");
}

#[test]
fn a_crowd_of_statements_does_not_slow_the_credit_for_single_values() {
    let mut world = World::slow(Bounds::default());
    world.submit_final((0..20_000).map(|id| request(id, &[10; 13])));
    world.run_ms(500);
    world.commit_final((20_000..28_000).map(|id| by(grantor(2, true), id, &[11])));
    world.open_another();
    for first in (20_000..28_000).step_by(8) {
        world.flood((first..first + 8).map(|id| Want::OnLedger { id: word(id), block: 2 }));
        world.run_ms(10);
    }
    assert!(world.earlier_streams[0].backlog.len() > 10_000, "the workers are not behind");
    assert_eq!(world.stream().backlog.len(), 0);
    assert!(world.outcome_within(word(27_999), 500).is_some_and(|it| it.is_ok()));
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

#[test]
fn a_strangers_older_stream_does_not_take_all_credit() {
    let mut world = World::slow(Bounds::default());
    world.commit_final((0..100).map(|id| request(id, &[10])));
    let replays = (0..50_000).map(|n| Want::OnLedger { id: word(n % 90), block: 1 });
    world.on(Caller::Other, Covered).flood(replays);
    world.run_ms(1_000);
    assert!(world.open_another().is_answered_within(99, 1, 2_000));
}

/// The workers are behind with a backlog of covered reads. All the while an insider brings reads of `insiders` that only
/// the gateway takes for payslips. `first` is the class of the gateway's older stream.
fn backlog_and_insider(first: Class, insiders: &[u64]) -> World {
    let mut world = World::new();
    world.answers_per_tick = Some(1);
    world.compute([10]);
    world.on(GATEWAY, first).reconnect();
    world.on(GATEWAY, if first == Covered { Awaited } else { Covered }).reconnect();
    world.on(GATEWAY, Covered).submit_final((0..20_000).map(|id| request(id, &[10; 4])));
    world.on(GATEWAY, Awaited).commit_final((50_000..55_000).map(|id| by(grantor(2, true), id, insiders)));
    (0..100).for_each(|_| pester(&mut world));
    world
}

/// For 100 ms, the insider brings more than the covered budget pays for.
fn pester(world: &mut World) {
    let start = world.now_ms / 2;
    let wants = (start..start + 50).map(|n| Want::OnLedger { id: word(50_000 + n % 5_000), block: 2 });
    world.on(GATEWAY, Awaited).flood(wants);
    world.run_ms(100);
}

#[test]
fn an_insiders_debt_gets_no_other_firms_read_shed() {
    for (first, width) in [(Covered, 4), (Awaited, 4), (Covered, 32)] {
        let mut world = backlog_and_insider(first, &vec![10; width]);
        for id in 60_000..60_020 {
            pester(&mut world);
            world.commit_final([by(grantor(3, true), id, &[10])]);
            world.ask(id, world.node.finalized());
        }
        (0..100).for_each(|_| pester(&mut world));
        let shed = (60_000..60_020).filter(|&id| world.outcome(word(id)) == Some(Err(Refused::Shed))).count();
        assert_eq!(shed, 0, "the older stream is {first:?}");
        assert!((60_000..60_020).all(|id| world.is_answered(id)));
    }
}

#[test]
fn an_insiders_debt_does_not_take_all_credit_from_the_stream_of_that_class() {
    for first in [Covered, Awaited] {
        let mut world = backlog_and_insider(first, &[10; 4]);
        let before = world.on(GATEWAY, Covered).stream().backlog.len();
        (0..200).for_each(|_| pester(&mut world));
        let sent = before - world.on(GATEWAY, Covered).stream().backlog.len();
        assert!(sent > 1_000, "{sent} covered reads were taken in 20 s, and the older stream is {first:?}");
    }
}

/// A read through the ledger takes the same credit however wide it is.
#[test]
fn an_insiders_wide_reads_get_no_more_of_the_covered_budget_than_its_narrow_ones() {
    let covered_reads_taken = |insiders: &[u64]| {
        let mut world = backlog_and_insider(Covered, insiders);
        let before = world.on(GATEWAY, Covered).stream().backlog.len();
        (0..600).for_each(|_| pester(&mut world));
        before - world.on(GATEWAY, Covered).stream().backlog.len()
    };
    let (narrow, wide) = (covered_reads_taken(&[10; 4]), covered_reads_taken(&[10; 32]));
    assert!(
        narrow > 3_000 && wide > narrow * 3 / 4,
        "{wide} beside wide reads, and {narrow} beside narrow ones"
    );
}

/// How long a window's worth of old values takes, if the ledger must be asked for all their grants.
fn old_values_take_ms(check_ms: u64) -> u64 {
    let mut world = World::bounded(Bounds { grants: 0, ..Bounds::default() });
    (world.answers_per_tick, world.check_ms) = (Some(1_000), check_ms);
    let list: Vec<_> = (10..24).collect();
    world.commit_events([grant(FIRM, &list), grant(FIRM, &[1])]);
    world.finalize(1);
    world.compute(10..24);
    let read = |nonce| Want::direct(world.direct(nonce, &[10 + nonce % 14], &[&list]), 1);
    let reads: Vec<_> = (0..2_800).map(read).collect();
    world.flood(reads);
    while world.node.stats().released < 2_800 && world.now_ms < 60_000 {
        world.run_ms(10);
    }
    world.now_ms
}

#[test]
fn a_slow_ledger_costs_old_values_one_round_trip_however_many_wait() {
    assert!(old_values_take_ms(0) < 300);
    let took_ms = old_values_take_ms(500);
    assert!((500..800).contains(&took_ms), "{took_ms} ms");
}

#[test]
fn a_gateways_budget_and_the_workers_load_grow_with_the_cores() {
    let taken_and_sealing = |cores: u16| {
        let mut world = World::bounded(Bounds { cores: cores.try_into().ok(), ..Bounds::default() });
        world.answers_per_tick = Some(0);
        world.submit_final((0..6_000).map(|id| request(id, &[10; 32])));
        world.run_ms(500);
        let before = world.node.stats().asked;
        world.run_ms(200);
        let taken = world.node.stats().asked - before;
        world.compute([10]);
        world.run_ms(200);
        [taken, world.jobs().count() as u64]
    };
    let [one, four, eight] = [1, 4, 8].map(taken_and_sealing);
    assert_eq!((one, four[1]), (four, 32));
    assert!(four[0] > 100 && (0..2).all(|at| eight[at].abs_diff(2 * four[at]) <= 2), "{four:?}, {eight:?}");
}
