//! Eight gateways at a national payday's rates, with key nodes that are slow, behind or dead.
//!
//! Each test prints its figures, which `--nocapture` shows.

mod distance;
mod fleet;
mod key_node;
mod national;
mod timeouts;

use fleet::{Fleet, Kind};
use key_node::Health;

const WELL: Health = Health { per_s: 24_000, blocks_behind: 0, stall_ms: 0, round_trip_ms: 0 };
/// As on a machine of which other tenants take a third.
const SLOW: Health = Health { per_s: 7_000, stall_ms: 200, ..WELL };
const DEAD: Health = Health { per_s: 0, ..WELL };
const PEAK: [u32; 5] = [3_400, 1_250, 3_500, 1_500, 0];
const FLOOD: [u32; 5] = [1_150, 420, 11_000, 7_000, 2_000];

#[derive(Debug)]
struct Figures {
    opened_per_s: usize,
    asks_per_s: usize,
    payslip_p99_ms: u64,
    old_value_p99_ms: u64,
}

/// The first of its new values are about to be final.
fn fleet_before([payslips, statements, _, unrecorded, uncomputed]: [u32; 5]) -> Fleet {
    let mut fleet = Fleet::new(WELL);
    fleet.play(fleet::FINALITY_BLOCKS, [payslips, statements, 0, unrecorded, uncomputed]);
    fleet
}

fn measure(fleet: &mut Fleet, seconds: u64, load: [u32; 5]) -> Figures {
    let (opened, asks) = (fleet.opened(), fleet.asks());
    fleet.play(seconds, load);
    let figures = Figures {
        opened_per_s: (fleet.opened() - opened) / seconds as usize,
        asks_per_s: (fleet.asks() - asks) / seconds as usize,
        payslip_p99_ms: fleet.p99_ms(Kind::Payslip),
        old_value_p99_ms: fleet.p99_ms(Kind::OldValue),
    };
    println!("{}: {figures:?}", std::thread::current().name().unwrap_or_default());
    figures
}

#[test]
fn five_slow_key_nodes_share_a_flood_and_uncomputed_values_do_not_triple_it() {
    let mut fleet = fleet_before(FLOOD);
    fleet.health[..5].fill(SLOW);
    let figures = measure(&mut fleet, 12, FLOOD);
    assert!(figures.old_value_p99_ms < 1_000 && figures.asks_per_s < 11 * 21_570);
}

#[test]
fn five_slow_key_nodes_share_old_values_though_they_are_unequal() {
    let mut fleet = Fleet::new(WELL);
    for (health, per_s) in fleet.health.iter_mut().zip([1_000, 2_000, 2_000, 3_000, 4_000]) {
        *health = Health { per_s, ..SLOW };
    }
    assert!(measure(&mut fleet, 15, [0, 0, 8_000, 0, 0]).old_value_p99_ms < 2_000);
}

#[test]
fn five_key_nodes_that_lack_cores_share_a_light_load_of_any_kind() {
    for kind in [Kind::Payslip, Kind::Statement, Kind::OldValue, Kind::Unrecorded] {
        let mut fleet = Fleet::new(WELL);
        fleet.health[..5].fill(Health { per_s: 64, ..WELL });
        // Twice what one of them can do.
        let load = Kind::ALL.map(|it| if it == kind { 128 } else { 0 });
        fleet.play(60, load);
        assert!(measure(&mut fleet, 120, load).opened_per_s >= 124, "{kind:?}");
    }
}

#[test]
fn old_values_are_quick_while_two_key_nodes_are_dead_and_two_are_slow_and_twenty_blocks_behind() {
    let mut fleet = fleet_before(PEAK);
    fleet.health[..2].fill(DEAD);
    fleet.health[2..4].fill(Health { blocks_behind: 20, ..SLOW });
    assert!(measure(&mut fleet, 12, PEAK).old_value_p99_ms < 1_000);
}

#[test]
fn a_slow_key_node_is_not_replaced_by_one_that_is_just_as_slow() {
    let mut fleet = fleet_before(PEAK);
    fleet.health[..2].fill(DEAD);
    fleet.health[2..6].fill(SLOW);
    let figures = measure(&mut fleet, 16, PEAK);
    assert!(figures.old_value_p99_ms < 2_000 && figures.payslip_p99_ms < 1_000);
}

#[test]
fn key_nodes_that_are_a_block_behind_cost_payslips_only_that_block() {
    let mut fleet = fleet_before(PEAK);
    fleet.health[..2].fill(DEAD);
    fleet.health[2..5].fill(Health { blocks_behind: 1, ..SLOW });
    let figures = measure(&mut fleet, 16, PEAK);
    assert!(figures.old_value_p99_ms < 2_000 && figures.payslip_p99_ms < 1_500);
}

#[test]
fn a_backlog_whose_readers_all_hedge_drains_nearly_as_fast_as_key_nodes_can_answer() {
    let load = [0, 0, 20_000, 0, 0];
    let mut fleet = Fleet::new(Health { per_s: 1_000, ..SLOW });
    fleet.play(12, load);
    fleet.health.fill(WELL);
    fleet.health[..5].fill(SLOW);
    let possible_per_s = (5 * SLOW.per_s + 8 * WELL.per_s) as usize / 9;
    // Together that is the whole backlog.
    let [first, rest] = [8, 6].map(|seconds| measure(&mut fleet, seconds, [0, 0, 5_000, 0, 0]).opened_per_s);
    assert!(first.min((8 * first + 6 * rest) / 14) > possible_per_s * 8 / 10);
}

#[test]
fn two_silent_gateways_cost_payslips_and_old_values_only_their_head_starts_even_in_a_flood() {
    let mut fleet = Fleet::new(WELL);
    fleet.silent_gateways = 2;
    fleet.health[..4].fill(SLOW);
    let figures = measure(&mut fleet, 10, FLOOD);
    assert!(figures.old_value_p99_ms < 1_000 && figures.payslip_p99_ms < 1_000);
}
