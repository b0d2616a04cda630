use std::num::NonZeroU64;

use super::*;

/// Asks until refused, and keeps the requests that were let in open.
fn exhaust(world: &mut World, reader: impl Fn(u64) -> u64, verdict: Verdict) -> Vec<Poll> {
    let polls = (0..100_000).map(|n| world.ask(reader(n), verdict));
    let admitted: Vec<_> = polls.take_while(|poll| poll.refusal().is_none()).collect();
    assert_eq!(world.desk.status(true, 0).rate_limited, 1);
    admitted
}

#[test]
fn a_reader_who_asks_for_seven_handles_forty_times_a_second_is_never_limited() {
    let mut world = World::new(Settings::default());
    for _ in 0..40 * 120 {
        let poll = world.open(1, &[HANDLE; 7]).unwrap();
        world.screen(ALLOWED);
        assert_eq!(world.submit(), [poll.id]);
        world.pass(25);
    }
}

#[test]
fn a_flooding_reader_is_limited_and_another_is_in_the_very_next_batch() {
    let mut world = World::new(Settings::default());
    let _flood = exhaust(&mut world, |_| 1, ALLOWED);
    let modest = world.ask(2, ALLOWED);
    assert_eq!(world.submit()[1], modest.id);
}

#[test]
fn fresh_accounts_cannot_multiply_the_allowance_of_a_public_handle() {
    let mut world = World::new(Settings::default());
    assert_eq!(exhaust(&mut world, |n| n, PUBLIC).len(), 200);
    let other = world.open(1, &[Handle(B256::repeat_byte(2))]).unwrap();
    world.screen(PUBLIC);
    assert_eq!(world.submit()[1], other.id);
}

#[test]
fn replaying_a_readers_old_requests_does_not_use_up_its_allowance() {
    let mut world = World::new(Settings::default());
    let _replays = exhaust(&mut world, |_| 1, Verdict { requested_at: Some(1), ..ALLOWED });
    assert_eq!(world.ask(1, ALLOWED).refusal(), None);
}

#[test]
fn any_number_of_readers_together_stay_within_the_gas_budget() {
    let gas_per_s = 1_000_000;
    let mut world =
        World::new(Settings { gas_per_s: NonZeroU64::new(gas_per_s).unwrap(), ..Settings::default() });
    let _polls: Vec<_> = (0..1000).map(|reader| world.ask(reader, ALLOWED)).collect();
    let mut gas = 0;
    for _ in 0..400 {
        gas += world.desk.take_batch(world.now_ms).map_or(0, |batch| batch.gas);
        world.pass(25);
    }
    assert!(
        (10 * gas_per_s..=11 * gas_per_s + 100_000).contains(&gas),
        "{gas} gas in ten seconds and a burst"
    );
}

#[test]
fn places_are_bounded_and_come_free_when_their_pollers_leave() {
    let mut world =
        World::new(Settings { open_requests: 3, open_requests_per_reader: 2, ..Settings::default() });
    let mut polls = exhaust(&mut world, |_| 1, ALLOWED);
    polls.push(world.ask(2, ALLOWED));
    world.pass(KEEP_OPEN_MS);
    assert!(polls.len() == 3 && world.open(3, &[HANDLE]).is_err());

    drop(polls);
    world.pass(0);
    assert!(!world.desk.has_queued());
    assert_eq!(world.ask(1, ALLOWED).refusal(), None);
}

#[test]
fn public_handles_and_replays_leave_half_of_the_places_to_readers() {
    let replay = Verdict { requested_at: Some(1), ..ALLOWED };
    for verdict in [PUBLIC, replay] {
        let mut world = World::new(Settings { open_requests: 100, ..Settings::default() });
        let mut flood = Vec::new();
        for n in 0..100 {
            flood.push(world.open(n.into(), &[Handle(B256::repeat_byte(n))]).unwrap());
            world.screen(verdict);
            world.pass(10);
        }
        for reader in 0..50 {
            let poll = world.open(1000 + reader, &[HANDLE]).expect("a reader gets a place");
            world.screen(ALLOWED);
            assert_eq!(poll.refusal(), None);
        }

        drop(flood);
        world.pass(KEEP_OPEN_MS);
        assert_eq!(world.ask(1, verdict).refusal(), None);
    }
}
