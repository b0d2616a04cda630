//! Old values, which the gateway fetches with their paths.

use veilpay_gateway::pool::{POLL_MS, ReadKey, Wanted};
use veilpay_protocol::shares::Acceptance;
use veilpay_protocol::{Handle, MAX_REQUEST_HANDLES, wire};

use crate::operators::{Conduct, ciphertext};
use crate::world::{FINDING_MS, FIRM, World, handle, numbered, permanent, reader};

pub fn read(world: &mut World, handles: &[Handle]) -> ReadKey {
    let call = world.request_of(&reader(), handles);
    let id = world.call(&call);
    world.screen(permanent(FIRM));
    id
}

fn has_its_path(world: &World, id: ReadKey) -> bool {
    let ask = world.ask_of(id);
    assert!(
        ask.warrant.handles().iter().map(|&it| ciphertext(it)).eq(ask.values.ciphertexts.iter().cloned())
    );
    matches!(ask.values.evidence, Acceptance::Checkpoints(_))
}

#[test]
fn no_forgery_is_passed_on_or_asked_for_again_and_a_value_is_fetched_once() {
    let mut world = World::new();
    world.operators.conduct[..2].copy_from_slice(&[Conduct::Lying, Conduct::Evasive]);
    for (old, expected) in [(1, &[0, 1, 2][..]), (2, &[2]), (1, &[])] {
        let id = read(&mut world, &[handle(old)]);
        world.serve();
        assert!(world.operators.called.drain(..).map(|it| it.0).eq(expected.iter().copied()));
        assert!(has_its_path(&world, id) && world.operators.told == 0);
    }
}

#[test]
fn a_value_that_turns_out_to_have_no_checkpoint_gets_votes() {
    let mut world = World::new();
    let id = read(&mut world, &[handle(1), handle(20)]);
    world.serve();
    assert!(world.is_served(id) && !has_its_path(&world, id));
    assert_eq!(world.operators.called.iter().filter(|it| it.1 == Wanted::Paths).count(), 3);
}

#[test]
fn a_value_that_once_went_by_votes_goes_by_its_path_as_soon_as_it_has_one() {
    let mut world = World::new();
    for has_checkpoint in [false, true] {
        let id = read(&mut world, &[handle(20)]);
        world.serve();
        assert_eq!(has_its_path(&world, id), has_checkpoint);
        world.checkpoint(&[handle(20)]);
    }
}

#[test]
fn an_old_value_is_read_in_half_a_second_whatever_six_operators_do_and_the_next_at_once() {
    for conduct in [Conduct::Silent, Conduct::Lying, Conduct::Corrupting, Conduct::Hoarding, Conduct::Evasive]
    {
        let mut world = World::new();
        world.operators.conduct[..6].fill(conduct);
        for (old, within_ms) in [(1, 490), (2, 2 * POLL_MS), (3, 2 * POLL_MS)] {
            let id = read(&mut world, &[handle(old)]);
            world.pass(within_ms);
            assert!(!world.asked_for(id).is_empty(), "{conduct:?}");
        }
    }
}

#[test]
fn a_burst_of_the_largest_reads_fits_its_calls() {
    let mut world = World::new();
    let old: Vec<_> = (0..3_200).map(numbered).collect();
    world.checkpoint(&old);
    let ids: Vec<_> = old.chunks(MAX_REQUEST_HANDLES).map(|handles| read(&mut world, handles)).collect();
    world.pass(FINDING_MS);
    assert!(world.calls.iter().flatten().all(|it| wire::encode(&it.call).len() < 1 << 20));
    world.serve();
    assert!(ids.iter().all(|&id| world.is_served(id) && has_its_path(&world, id)));
}

/// Twenty reads a second for 40 s, with two quick liars and four silent operators. Gives how long after its start, and
/// after the honest operators' stall, the slowest went to key nodes.
fn longest_wait_ms(delay_ms: u64, stall_ms: u64) -> u64 {
    let mut world = World::new();
    [2, 9].into_iter().for_each(|liar| world.operators.conduct[liar] = Conduct::Lying);
    [5, 13, 16, 19].into_iter().for_each(|silent| world.operators.conduct[silent] = Conduct::Silent);
    world.checkpoint(&Vec::from_iter((0..800).map(numbered)));
    let (mut waiting, mut longest_ms) = (Vec::new(), 0);
    for number in 0..1_000 {
        if number == 100 {
            (world.operators.delay_ms, world.operators.stalled_until_ms) =
                (delay_ms, world.now_ms + stall_ms);
        }
        if number < 800 {
            waiting.push((world.now_ms, read(&mut world, &[numbered(number)])));
        }
        world.pass(POLL_MS);
        world.answer(0..13);
        for (since_ms, _) in waiting.extract_if(.., |(_, id)| world.is_served(*id)) {
            longest_ms =
                longest_ms.max(world.now_ms.saturating_sub(since_ms.max(world.operators.stalled_until_ms)));
        }
    }
    assert!(waiting.is_empty(), "{} reads still wait", waiting.len());
    longest_ms
}

#[test]
fn after_a_stall_of_any_length_no_quick_liar_keeps_old_values_waiting() {
    for stall_ms in [500, 4_000, 25_000] {
        let longest_ms = longest_wait_ms(20, stall_ms);
        assert!(longest_ms < 2_000, "{longest_ms} ms after a stall of {stall_ms}");
    }
}

#[test]
fn replies_that_are_all_late_still_count() {
    for delay_ms in [500, 1_500, 3_000] {
        let longest_ms = longest_wait_ms(delay_ms, 0);
        assert!(longest_ms < 2 * delay_ms + 2_000, "{longest_ms} ms, with replies after {delay_ms}");
    }
}
