use rayon::prelude::*;
use veilpay_protocol::Class;
use veilpay_simulator::{
    Counted, Counts, Mishap, run, run_roll_call, run_with_changes, run_with_tables,
    served_payslips_ahead_of_a_new_one, wait_of_a_new_payslip_ms, work_ahead_of_a_straggler,
};

#[test]
fn three_hundred_seeds_keep_every_invariant_and_reach_every_hazard() {
    let named =
        |seed| std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"));
    let counts: Counts = (0..300).into_par_iter().map(named).sum();
    for hazard in [
        Counted::Reorganizations,
        Counted::Crashes,
        Counted::CrashesBeforeStarting,
        Counted::CrashesWhileSyncing,
        Counted::CrashesWhileBackfilling,
        Counted::BlocksSkipped,
        Counted::OperandsOffered,
        Counted::ForgedOperandsOffered,
        Counted::VotesWhileBackfilling,
        Counted::PromotedFromHistory,
        Counted::Adopted,
        Counted::ForgeriesOffered,
        Counted::ExtraAdds,
        Counted::BestEffortAdopted,
        Counted::Promoted,
        Counted::Lists,
        Counted::ValuesBrought,
        Counted::ForgedValuesBrought,
        Counted::LiesCaught,
        Counted::StaleCalls,
        Counted::Freezes,
        Counted::BrokenStreams,
        Counted::RateLimited,
        Counted::PayslipsSealed,
        Counted::ServedDirectly,
        Counted::ServedByLedger,
        Counted::ServedInACrowd,
        Counted::RefusedAsNotFinal,
        Counted::RefusedAsRevocable,
        Counted::RefusedAsRevokedSince,
    ] {
        assert!(counts.0[&hazard] > 300, "too few of {hazard:?}: {counts:?}");
    }
}

#[test]
fn every_invariant_holds_while_the_committees_change() {
    let named = |seed| {
        std::panic::catch_unwind(|| run_with_changes(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let counts: Counts = (0..60).into_par_iter().map(named).sum();
    for hazard in [Counted::OperatorsReplaced, Counted::KeyEpochs] {
        assert!(counts.0[&hazard] > 20, "too few of {hazard:?}: {counts:?}");
    }
}

#[test]
fn every_invariant_holds_with_tables_and_two_executors() {
    let named = |seed| {
        std::panic::catch_unwind(|| run_with_tables(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let counts: Counts = (0..100).into_par_iter().map(named).sum();
    for hazard in [Counted::Tables, Counted::Promoted, Counted::BestEffortAdopted, Counted::BlocksSkipped] {
        assert!(counts.0[&hazard] > 100, "too few of {hazard:?}: {counts:?}");
    }
}

#[test]
fn spares_take_every_bad_seat_in_time_and_no_honest_one() {
    let named = |seed| {
        std::panic::catch_unwind(|| run_roll_call(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let counts: Counts = (0..200).into_par_iter().map(named).sum();
    for hazard in [
        Counted::OperatorsReplaced,
        Counted::LiesCaught,
        Counted::Crashes,
        Counted::Freezes,
        Counted::Reorganizations,
    ] {
        assert!(counts.0[&hazard] > 50, "too few of {hazard:?}: {counts:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        assert_eq!(run(seed), run(seed));
    }
}

#[test]
fn a_payslip_that_too_few_key_nodes_lack_does_not_wait_for_the_rush() {
    let ahead = [Mishap::Wiped, Mishap::WipedBetweenCalls, Mishap::Paused]
        .map(|mishap| (mishap, [0, 1, 2, 3].map(|seed| work_ahead_of_a_straggler(seed, mishap))));
    assert!(ahead.iter().flat_map(|it| it.1).all(|percent| percent < 25), "of the backlog: {ahead:?}");
}

#[test]
fn served_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns() {
    assert_eq!(served_payslips_ahead_of_a_new_one(0, None), 0);
}

// Known issue: replays-at-an-operator
#[test]
#[should_panic(expected = "replays were computed")]
fn replays_on_the_covered_stream_ask_no_operator_for_what_has_been_listed() {
    assert_eq!(served_payslips_ahead_of_a_new_one(0, Some(Class::Covered)), 0, "replays were computed");
}

// Known issue: replays-at-an-operator
#[test]
#[should_panic(expected = "replays were computed")]
fn replays_of_payslips_that_no_key_node_lacks_are_no_demand() {
    let ahead = [0, 1].map(|seed| served_payslips_ahead_of_a_new_one(seed, Some(Class::Awaited)));
    assert_eq!(ahead, [0, 0], "replays were computed");
}

#[test]
fn replayed_payslips_do_not_stand_ahead_of_a_new_one_at_an_operator_that_returns() {
    for seed in [0, 1] {
        let [without, with @ ..] = [None, Some(Class::Awaited), Some(Class::Covered)]
            .map(|replays| wait_of_a_new_payslip_ms(seed, replays));
        assert!(
            with.iter().all(|&ms| ms <= without) && without <= 8_000,
            "replays stood ahead: {with:?} ms, and {without} without"
        );
    }
}
