//! Readers who give up after ten seconds and ask again, as the shipped clients advise, at 2.5 times what key nodes can do.

use crate::fleet::{FINALITY_BLOCKS, Fleet, Kind};
use crate::key_node::Health;
use crate::{DEAD, WELL, measure};

/// Nine key nodes are left, so each is needed for every read.
const KEY_NODE_PER_S: u32 = 2_000;

fn assert_serves_at_capacity(kind: Kind, firms: u32, firms_are_equal: bool) {
    let mut fleet = Fleet::new(Health { per_s: KEY_NODE_PER_S, ..WELL });
    fleet.health[..4].fill(DEAD);
    (fleet.timeout_ms, fleet.firms, fleet.firms_are_equal) = (Some(10_000), firms, firms_are_equal);
    assert_survives_a_flood(fleet, kind, KEY_NODE_PER_S);
}

fn assert_survives_a_flood(mut fleet: Fleet, kind: Kind, capacity_per_s: u32) {
    let flood = Kind::ALL.map(|it| if it == kind { capacity_per_s * 5 / 2 } else { 0 });
    if kind != Kind::OldValue {
        fleet.play(FINALITY_BLOCKS, flood);
    }
    let least_per_s = capacity_per_s as usize * 8 / 10;
    // Before anybody has given up, and after.
    for seconds in [10, 20] {
        assert!(measure(&mut fleet, seconds, flood).opened_per_s >= least_per_s);
    }
    while let waiting @ 1.. = fleet.waiting() {
        assert!(measure(&mut fleet, 10, [0; 5]).opened_per_s >= least_per_s.min(waiting * 8 / 100));
        assert!(fleet.waiting() < waiting);
    }
}

#[test]
fn one_firms_old_values_are_served_at_capacity_during_a_flood_and_after_it() {
    assert_serves_at_capacity(Kind::OldValue, 1, false);
}

#[test]
fn so_are_those_of_firms_that_have_one_reader_each() {
    assert_serves_at_capacity(Kind::OldValue, 600_000, true);
}

#[test]
fn so_are_the_new_values_of_large_and_small_firms() {
    assert_serves_at_capacity(Kind::Unrecorded, 25_000, false);
}

#[test]
fn so_are_payslips() {
    assert_serves_at_capacity(Kind::Payslip, 20, true);
}

#[test]
fn so_are_old_values_when_it_is_the_ledger_that_lacks_time() {
    let (mut fleet, capacity_per_s) = (Fleet::new(WELL), 2_000);
    (fleet.timeout_ms, fleet.screened_per_s) = (Some(10_000), Some(capacity_per_s));
    // What the ledger has been given when the first readers leave is lost, and takes it 10 s.
    fleet.play(25, [0, 0, capacity_per_s * 5 / 2, 0, 0]);
    assert_survives_a_flood(fleet, Kind::OldValue, capacity_per_s);
}

#[test]
fn so_are_the_reads_of_a_few_accounts_that_have_thousands_open() {
    let mut fleet = Fleet::new(Health { per_s: KEY_NODE_PER_S, ..WELL });
    fleet.health[..4].fill(DEAD);
    (fleet.timeout_ms, fleet.firms, fleet.readers) = (Some(10_000), 1, 32);
    assert_survives_a_flood(fleet, Kind::OldValue, KEY_NODE_PER_S);
}
