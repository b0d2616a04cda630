//! Everything is bounded, and reaching a bound or losing all memory costs only time.

use veilpay_keynode::{Action, Bounds, Caller};
use veilpay_protocol::stream::{Refused, Want};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Class, Requested};

use crate::world::{BAD_GATEWAY, GATEWAY, World, handle, request, word};

/// It has room for twenty requests of one handle.
const SMALL: Bounds = Bounds {
    cores: None,
    waiting_handles: 60,
    answered_handles: 10,
    ciphertexts: 5,
    digests: 5,
    grants: 1_000,
    best_effort_limbs_per_s: 1_000,
};

fn unfinished() -> impl Iterator<Item = Requested> {
    (100..200).map(|n| request(n, &[n]))
}

/// Asks again for each of these that was shed.
fn ask_again(world: &mut World, ids: impl Iterator<Item = u64>, block: u64) {
    let shed: Vec<_> = ids.filter(|&id| world.outcome(word(id)) == Some(Err(Refused::Shed))).collect();
    shed.into_iter().for_each(|id| world.ask(id, block));
}

#[test]
fn spam_evicts_only_the_spammers_own_votes() {
    let mut world = World::bounded(SMALL);
    world.submit_final([request(1, &[10])]);
    (6..19).for_each(|operator| world.vote(operator, Class::Covered, &[handle(10)]));
    for (spammer, round) in (0..6).flat_map(|spammer| (0..6).map(move |round| (spammer, round))) {
        let spam: Vec<_> = (0..1_024).map(|n| handle(1_000 + 1_024 * round + n)).collect();
        world.vote(spammer, Class::Covered, &spam);
    }
    world.vote(19, Class::Covered, &[handle(10)]);
    let stats = world.node.stats();
    assert_eq!((stats.held_votes, stats.waiting_handles), (14 + 6 * MAX_ASK, 1));
    world.run_ms(100);
    assert!(world.is_answered(1));
}

#[test]
fn a_pool_full_of_unfinished_requests_does_not_hold_up_a_ready_one() {
    for (id, blocks) in
        [B256::ZERO, word(1), B256::repeat_byte(0xff)].into_iter().flat_map(|id| [(id, 0), (id, 20)])
    {
        let mut world = World::bounded(SMALL);
        world.submit_final(unfinished());
        world.run_ms(100);
        (0..blocks).for_each(|_| world.commit_final([]));
        world.compute([10]);
        world.submit_final([Requested { id, ..request(0, &[10]) }]);
        assert!(world.node.stats().waiting_requests <= 20);
        assert!(matches!(world.outcome_within(id, 50), Some(Ok(_))), "{id} after {blocks} blocks");
    }
}

#[test]
fn requests_and_answers_that_were_evicted_come_back_when_asked_for() {
    let mut world = World::bounded(SMALL);
    world.submit_final((0..100).map(|n| request(n, &[n])));
    world.compute(0..100);
    for n in (0..100).chain(0..100) {
        assert!(world.is_answered_within(n, 1, 1_000), "request {n}");
        assert!(world.node.stats().held_answers as u64 <= SMALL.answered_handles);
    }
    assert_eq!(world.node.stats().loaded, 0);
}

#[test]
fn a_caller_that_asks_at_once_for_all_that_is_shed_still_gets_every_answer() {
    let mut world = World::slow(SMALL);
    world.compute(100..200);
    world.submit_final(unfinished());
    for _ in 0..100 {
        world.run_ms(10);
        ask_again(&mut world, 100..200, 1);
    }
    assert!((100..200).all(|n| world.is_answered(n)));
}

#[test]
fn two_requests_of_a_flow_that_has_room_for_one_do_not_keep_evicting_each_other() {
    let mut world = World::slow(Bounds { waiting_handles: 3, ..SMALL });
    world.compute(100..102);
    world.submit_final(unfinished().take(2));
    for _ in 0..100 {
        world.run_ms(10);
        ask_again(&mut world, 100..102, 1);
    }
    assert!((100..102).all(|n| world.is_answered(n)));
}

#[test]
fn requests_that_come_back_do_not_evict_one_whose_answer_is_being_made() {
    let mut world = World::bounded(SMALL);
    world.submit_final(unfinished());
    world.submit_final([request(1, &[10])]);
    world.compute([10]);
    let job = world.next_job();
    for _ in 0..10 {
        world.commit_final([]);
        ask_again(&mut world, 100..200, 1);
    }
    world.seal(job);
    assert!(world.is_answered(1));
}

#[test]
fn an_evicted_request_gets_its_turn_in_a_pool_full_of_unfinished_ones_that_keep_coming_back() {
    let mut world = World::bounded(SMALL);
    world.commit_final([request(255, &[10])]);
    world.on(BAD_GATEWAY, Class::Covered).submit_final(unfinished());
    world.compute([10]);
    world.on(GATEWAY, Class::Covered).ask(255, 1);
    ask_again(world.on(BAD_GATEWAY, Class::Covered), 100..200, 2);
    assert_eq!(world.on(GATEWAY, Class::Covered).outcome(word(255)), Some(Err(Refused::Shed)));
    for _ in 0..5 {
        world.commit_final([]);
        ask_again(world.on(GATEWAY, Class::Covered), 255..256, 1);
        for _ in 0..10 {
            ask_again(world.on(BAD_GATEWAY, Class::Covered), 100..200, 2);
            world.run_ms(10);
        }
    }
    assert!(world.on(GATEWAY, Class::Covered).is_answered(255));
}

#[test]
fn a_node_with_no_memory_answers_a_request_from_before_it_started() {
    let mut world = World::new();
    world.commit_final([request(1, &[10, 11])]);
    world.commit_final([]);
    world.compute([10, 11]);
    world.restart();
    assert!(world.is_answered_within(1, 1, 500));
    assert!(!world.is_answered_within(2, 1, 500));
    assert_eq!(world.outcome(word(2)), Some(Err(Refused::NotAllowed)));
}

#[test]
fn asking_about_every_old_block_makes_only_a_bounded_stream_of_ledger_reads() {
    // Each caller gets its rate, and a burst of eight seconds' worth.
    for (caller, duration_ms, blocks) in [(Caller::Other, 2_010, 20), (GATEWAY, 5_010, 416)] {
        let mut world = World::new();
        (0..500).for_each(|_| world.commit_final([]));
        world.restart();
        world
            .on(caller, Class::Covered)
            .flood((0..500).map(|block| Want::OnLedger { id: word(block), block }));
        world.run_ms(duration_ms);
        assert_eq!(world.total(|action| usize::from(matches!(action, Action::Load { .. }))), blocks);
    }
}

#[test]
fn a_block_that_two_gateways_wait_for_is_needed_only_until_one_read_of_it_has_ended() {
    let mut world = World::new();
    world.commit_final([request(1, &[10]), request(2, &[11])]);
    world.commit_final([request(3, &[12])]);
    world.restart();
    world.block_bytes = None;
    for (caller, id, block) in [(GATEWAY, 1, 1), (BAD_GATEWAY, 2, 1), (BAD_GATEWAY, 3, 2)] {
        world.on(caller, Class::Covered).flood([Want::OnLedger { id: word(id), block }]);
        world.run_ms(50);
    }
    let load = |action: &Action| if let Action::Load(load) = *action { Some(load) } else { None };
    let loads: [_; 3] = Vec::from_iter(world.log.iter().filter_map(load)).try_into().unwrap();
    assert_eq!(loads.map(|load| world.node.needs(load)), [true; 3]);
    world.node.on_loaded(loads[0], Some((&world.chain[1], 0)));
    assert_eq!(loads.map(|load| world.node.needs(load)), [false, false, true]);
}

/// How many blocks a key node begins to read in ten seconds, when 48 streams of strangers each want a request in the
/// block that `block_of` gives for the stream's number.
fn loads_for_strangers(block_bytes: Option<usize>, block_of: fn(u64) -> u64) -> usize {
    let mut world = World::new();
    (0..50).for_each(|_| world.commit_final([]));
    world.restart();
    world.block_bytes = block_bytes;
    let classes = (0..48).zip(Class::ALL.into_iter().cycle());
    let streams: Vec<_> = classes.map(|(n, class)| (n, world.node.subscribe(Caller::Other, class))).collect();
    for (n, stream) in streams {
        while world.node.next_push(stream, world.now_ms).is_none() {
            world.run_ms(10);
        }
        let want = world.checker.check(Want::OnLedger { id: word(n), block: block_of(n) });
        world.node.add(stream, want).unwrap();
    }
    world.run_ms(10_000);
    world.total(|action| usize::from(matches!(action, Action::Load { .. })))
}

#[test]
fn strangers_have_one_block_under_way_however_many_streams_they_open() {
    assert_eq!(loads_for_strangers(None, |_| 7), 1);
    assert_eq!(loads_for_strangers(None, |stream| stream), 1);
}

#[test]
fn a_block_that_is_full_of_junk_costs_a_stranger_its_size() {
    assert!(loads_for_strangers(Some(0), |stream| stream) >= 30);
    let loads = loads_for_strangers(Some(40 << 20), |stream| stream);
    assert!(loads <= 4, "{loads} blocks of 40 MB were read");
}

#[test]
fn strangers_are_read_four_megabytes_a_second_whatever_the_size_of_the_blocks() {
    for block_bytes in [1 << 20, (2 << 20) - 1, (4 << 20) - 1] {
        let mut world = World::new();
        (0..500).for_each(|_| world.commit_final([]));
        world.restart();
        world.block_bytes = Some(block_bytes);
        for (class, block) in Class::ALL.into_iter().cycle().zip(0..500) {
            world.on(Caller::Other, class).flood([Want::OnLedger { id: word(block), block }]);
        }
        world.run_ms(60_000);
        let read_mb = (world.node.stats().loaded as usize * block_bytes) >> 20;
        // A minute, and a burst of eight seconds' worth.
        assert!((120..=4 * 68).contains(&read_mb), "{read_mb} MB in blocks of {block_bytes} bytes");
    }
}

#[test]
fn a_strangers_older_stream_does_not_take_all_reads_of_old_blocks() {
    let mut world = World::new();
    world.commit_final([request(1_000, &[10])]);
    (0..500).for_each(|_| world.commit_final([]));
    world.compute([10]);
    world.restart();
    let unknown = (2..500).map(|block| Want::OnLedger { id: word(block), block });
    world.on(Caller::Other, Class::Covered).flood(unknown);
    world.run_ms(1_000);
    assert!(world.open_another().is_answered_within(1_000, 1, 2_000));
}

/// The audit's intruder asks for about 580 old blocks, and the audit gives what is left of them two minutes.
#[test]
fn a_strangers_requests_in_many_small_old_blocks_are_answered_within_the_audits_wait() {
    let mut world = World::new();
    (1..=580).for_each(|n| world.commit_final([request(n, &[10])]));
    world.compute([10]);
    world.restart();
    let wants = || (1..=580).zip(Class::ALL.into_iter().cycle());
    wants().for_each(|(n, class)| world.on(Caller::Other, class).ask(n, n));
    world.run_ms(120_000);
    let waiting = wants().filter(|&(n, class)| !world.on(Caller::Other, class).is_answered(n)).count();
    assert!(waiting == 0, "{waiting} of the stranger's requests still wait");
}

#[test]
fn wants_that_keep_coming_for_older_and_newer_blocks_starve_no_other() {
    let mut world = World::new();
    (0..10).for_each(|_| world.commit_final([]));
    world.commit_final([request(1_000, &[10])]);
    world.compute([10]);
    world.restart();
    for tick in 0..10 {
        (0..10).for_each(|_| world.commit_final([]));
        (0..10).chain(12 + 10 * tick..22 + 10 * tick).for_each(|block| world.ask(block, block));
        if tick == 2 {
            world.ask(1_000, 11);
        }
        world.run_ms(10);
    }
    assert!(world.is_answered(1_000));
}

#[test]
fn a_node_seals_only_what_is_still_asked_for_and_keeps_nothing_of_the_rest() {
    let mut world = World::new();
    world.commit_final((0..30).map(|n| request(n, &[n])));
    (0..20).for_each(|n| world.on(BAD_GATEWAY, Class::Covered).ask(n, 1));
    (5..10).for_each(|n| world.on(GATEWAY, Class::Covered).ask(n, 1));
    world.on(BAD_GATEWAY, Class::Covered).reconnect();
    let stream = world.on(GATEWAY, Class::Covered).stream().id;
    [5, 6, 8, 9].into_iter().for_each(|n| world.node.cancel(stream, word(n)));
    world.compute(0..30);
    world.run_ms(500);
    let stats = world.node.stats();
    assert!(world.is_answered(7));
    assert_eq!((stats.sealed, stats.waiting_requests, stats.waiting_handles), (1, 0, 0));
}

#[test]
fn many_requests_for_one_handle_fetch_it_once_and_many_gateways_for_one_request_seal_it_once() {
    let mut world = World::new();
    world.submit_final((0..5).map(|n| request(n, &[10])));
    world.on(BAD_GATEWAY, Class::Covered).ask(0, 1);
    world.compute([10]);
    world.run_ms(100);
    assert!(world.is_answered(0) && world.is_answered_within(1, 1, 0));
    world.commit_final([request(5, &[10])]);
    assert!(
        world.on(GATEWAY, Class::Covered).is_answered_within(5, 2, 50)
            && (0..5).all(|n| world.is_answered(n))
    );
    assert_eq!((world.operators.fetched, world.node.stats().sealed), (1, 6));
}

/// As when operators are slow to answer a long queue of wants, which they take in order.
#[test]
fn requests_that_keep_coming_back_to_a_full_pool_do_not_push_out_those_that_operators_will_answer_next() {
    let mut world = World::bounded(SMALL);
    world.submit_final(unfinished());
    for _ in 0..20 {
        world.commit_final([]);
        ask_again(&mut world, 100..200, 1);
        world.run_ms(100);
        assert!((100..110).all(|n| world.outcome(word(n)).is_none()), "the oldest were shed");
    }
    world.compute(100..110);
    world.run_ms(100);
    assert!((100..110).all(|n| world.is_answered(n)));
}
