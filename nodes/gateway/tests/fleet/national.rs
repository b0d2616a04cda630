//! The shape of `national`: a peak, two key nodes killed in it, and then the large flood.

use crate::fleet::{FINALITY_BLOCKS, Fleet};
use crate::key_node::Health;
use crate::{DEAD, SLOW, WELL, measure};

/// Of the other reads, three in ten have no checkpoint.
fn load(payments: u32, others: u32) -> [u32; 5] {
    [payments * 68 / 100, payments / 4, others * 7 / 10, others * 3 / 10, 0]
}

/// So many key nodes are slow, and two others have just been killed.
fn at_the_peak(slow: usize, per_s: u32) -> Fleet {
    let mut fleet = Fleet::new(WELL);
    fleet.health[2..2 + slow].fill(Health { per_s, ..SLOW });
    fleet.play(FINALITY_BLOCKS, load(2_500, 5_000));
    fleet.health[..2].fill(DEAD);
    fleet
}

#[test]
fn five_slow_key_nodes_keep_up_with_the_flood_that_follows_the_peak() {
    let mut fleet = at_the_peak(5, SLOW.per_s);
    fleet.play(6, load(5_000, 5_000));
    fleet.health[..2].fill(WELL);
    assert!(measure(&mut fleet, 8, load(1_667, 20_000)).opened_per_s > 16_000);
}

#[test]
fn three_very_slow_key_nodes_share_the_peak_when_two_others_die() {
    let opened_per_s = measure(&mut at_the_peak(3, 1_000), 10, load(5_000, 5_000)).opened_per_s;
    assert!(opened_per_s > 2_000, "three slow key nodes together served {opened_per_s} reads a second");
}

// Known issue: national-reads-collapse
#[test]
#[should_panic(expected = "three slow key nodes together served")]
fn they_also_share_the_payslips_that_all_of_them_were_given_before() {
    let mut fleet = at_the_peak(3, 500);
    let opened_per_s = measure(&mut fleet, 10, [1_700, 0, 0, 0, 0]).opened_per_s;
    assert!(opened_per_s > 1_200, "three slow key nodes together served {opened_per_s} reads a second");
}
