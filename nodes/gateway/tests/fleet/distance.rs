//! Key nodes and ledgers that are far away, which is not the same as busy.

use crate::fleet::{Fleet, Kind};
use crate::key_node::Health;
use crate::{DEAD, WELL, measure};

#[test]
fn an_idle_key_node_that_every_read_needs_costs_only_its_round_trip() {
    for (round_trip_ms, far) in [(800, 1), (1_500, 1), (1_500, 9), (3_000, 1)] {
        for (kind, per_s) in [
            (Kind::Payslip, 1_600),
            (Kind::Statement, 320),
            (Kind::OldValue, 1_600),
            (Kind::Unrecorded, 1_600),
        ] {
            let mut fleet = Fleet::new(WELL);
            fleet.health[..4].fill(DEAD);
            fleet.health[4..4 + far].fill(Health { round_trip_ms, ..WELL });
            fleet.play(7, [0; 5]);
            fleet.play(20, Kind::ALL.map(|it| if it == kind { per_s } else { 0 }));
            let p99_ms = fleet.p99_ms(kind);
            assert!(p99_ms < round_trip_ms + 200, "{kind:?} took {p99_ms} ms, {round_trip_ms} ms from {far}");
        }
    }
}

#[test]
fn five_key_nodes_that_are_far_and_lack_cores_still_share_a_light_load() {
    for round_trip_ms in [30, 200, 1_000] {
        let mut fleet = Fleet::new(WELL);
        fleet.health[..5].fill(Health { per_s: 64, round_trip_ms, ..WELL });
        let load = [0, 0, 128, 0, 0];
        fleet.play(60, load);
        assert!(measure(&mut fleet, 120, load).opened_per_s >= 124, "{round_trip_ms} ms away");
    }
}

#[test]
fn a_ledger_that_comes_to_be_far_away_is_still_given_all_that_there_is_to_screen() {
    let (mut fleet, load) = (Fleet::new(WELL), [0, 0, 1_600, 0, 0]);
    fleet.play(3, load);
    fleet.ledger_round_trip_ms = 1_500;
    // Screenings leave in waves, so a read can wait for one to come back, and then for its own.
    assert!(measure(&mut fleet, 30, load).old_value_p99_ms < 2 * 1_500);
}

#[test]
fn a_far_key_node_is_not_replaced_by_one_that_is_just_as_far() {
    let (mut fleet, load) = (Fleet::new(WELL), [0, 0, 1_600, 0, 0]);
    fleet.health[5..].fill(Health { round_trip_ms: 200, ..WELL });
    fleet.play(2, load);
    assert!(measure(&mut fleet, 5, load).asks_per_s < 10 * 1_600);
}
