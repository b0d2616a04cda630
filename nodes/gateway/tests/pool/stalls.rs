//! Old values, while the honest operators are late and six are bad.

use std::collections::BTreeMap;

use veilpay_gateway::pool::Lane;
use veilpay_protocol::stream::Shares;

use crate::values::{ask, brought, value, world};
use crate::world::{answer_of, handle};

const LIARS: [usize; 2] = [2, 9];
const WITHHOLDERS: [usize; 4] = [5, 13, 16, 19];

/// Twenty reads a second for 40 s. `honest` says when a call that is sent now is answered. Liars forge at once.
/// Gives when each read was made that went to the key nodes without its path.
fn pathless(honest: impl Fn(u64) -> u64) -> Vec<u64> {
    let (mut world, reader) = world();
    let (mut calls, mut reads, mut pathless) = (Vec::new(), Vec::new(), Vec::new());
    for now_ms in (0..50_000).step_by(10) {
        if now_ms % 50 == 0 && now_ms < 40_000 {
            reads.push((now_ms, ask(&mut world, &reader, &[handle(1)])));
        }
        world.pass(10);
        for fetch in world.fetches.drain(..).filter(|fetch| !WITHHOLDERS.contains(&fetch.operator)) {
            calls.push((if LIARS.contains(&fetch.operator) { now_ms } else { honest(now_ms) }, fetch));
        }
        for (_, mut fetch) in calls.extract_if(.., |(due_ms, _)| *due_ms <= now_ms) {
            fetch.set_reply(vec![Some(value(LIARS.contains(&fetch.operator).into())); fetch.handles.len()]);
            world.pool.on_fetched(fetch, &BTreeMap::new(), world.now_ms);
        }
        reads.retain(|&(asked_ms, id)| {
            let Some(values) = brought(&world, id).pop() else { return true };
            pathless.extend((values != [value(0)]).then_some(asked_ms));
            for key_node in 0..13 {
                let push = Shares { credit: 64, answers: vec![(id, answer_of(1, 100))], ..Shares::default() };
                world.pool.on_push(key_node, Lane::Narrow, push, world.now_ms);
                world.held[key_node].retain(|held| held.id != id);
            }
            world.pool.close(id);
            false
        });
    }
    assert!(reads.is_empty(), "{} reads still wait", reads.len());
    pathless
}

#[test]
fn after_a_stall_of_any_length_no_quick_liar_keeps_old_values_from_their_paths() {
    for ends_ms in [5_500, 9_000, 30_000] {
        let pathless =
            pathless(|now_ms| 20 + if (5_000..ends_ms).contains(&now_ms) { ends_ms } else { now_ms });
        assert!(
            pathless.iter().all(|at_ms| (5_000..ends_ms + 20).contains(at_ms)),
            "{ends_ms}: {pathless:?}"
        );
    }
}

#[test]
fn paths_that_are_all_late_still_count() {
    for late_ms in [500, 1_500, 3_000] {
        let pathless = pathless(|now_ms| now_ms + if now_ms < 5_000 { 20 } else { late_ms });
        assert!(pathless.iter().all(|&at_ms| at_ms < 10_000), "{late_ms}: {pathless:?}");
    }
}
