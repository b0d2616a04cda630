//! Tables, and the second executor that runs them on an upgraded network.

use veilpay_protocol::table::code::{Step, Value};
use veilpay_protocol::table::{FOOTER, RanTable};
use veilpay_protocol::{Address, Handle, Operation, ProgramId, Tier};
use veilpay_scheduler::Policy;
use veilpay_scheduler::plain::{self, TableCall};

use crate::order::play_second;
use crate::rig::Rig;

const NET: u8 = 2;
const TOTAL: u8 = 4;

/// In each row an input, a product, the net pay and its sum with a cell, and then a running total.
fn pay(rows: u8, balance: Handle, total: Handle) -> RanTable {
    let row = vec![
        Step::Input(1),
        Step::Compute(Operation::Mul(Value::Step(0), 3)),
        Step::Compute(Operation::Sub(Value::Step(1), Value::Step(0))),
        Step::Compute(Operation::Add(Value::Column(0), Value::Step(NET))),
    ];
    plain::table(TableCall {
        app: Address::repeat_byte(1),
        rows,
        row,
        footer: vec![Step::Total(Value::Shared(0), Value::Step(NET))],
        shared: vec![total],
        cells: vec![balance; rows.into()],
        first_input: Some(1),
        marked: Some(NET),
    })
}

fn at(table: &RanTable, row: u8, step: u8) -> Handle {
    table.grants.table.handle(row, step).unwrap()
}

fn with_two_executors(slots: u64) -> Rig {
    Rig::with_policy(slots, Policy { has_two_executors: true, ..Policy::default() })
}

#[test]
fn a_proof_is_checked_once_and_then_all_rows_go_at_once_and_each_input_pays_its_pad() {
    let mut rig = Rig::new(100);
    let zero = rig.fresh(1);
    rig.commit();
    rig.drain();
    let table = pay(50, zero, zero);
    rig.run_table(table.clone());
    rig.commit();

    let verdict = rig.next_job().unwrap();
    assert!(matches!(verdict.steps[..], [ref only] if matches!(only.operation, Operation::Verdict(_))));
    assert!(rig.next_job().is_none());
    rig.finish(verdict);
    let took_s = rig.work_until(|rig| (0..50).all(|row| rig.has(at(&table, row, NET))));
    assert!(took_s < 0.1, "{took_s} s");
    rig.drain();
    assert!(rig.has(at(&table, FOOTER, TOTAL)));
    // The constant and the verdict, and for each row an input, a product and three additions.
    assert_eq!(rig.engine.counters().owed_pad_us, 2 * 5000 + 50 * (50_000 + 25_000 + 3 * 5000));
}

#[test]
fn a_row_that_is_asked_for_goes_before_the_rest_of_its_table_and_before_earlier_tables() {
    let mut rig = Rig::new(1);
    let zero = rig.fresh(1);
    let first = pay(50, zero, zero);
    let second = pay(50, zero, at(&first, FOOTER, TOTAL));
    let asked = at(&second, 40, NET);
    [first, second].into_iter().for_each(|table| rig.run_table(table));
    rig.request(asked);
    rig.commit();
    let took_s = rig.work_until(|rig| rig.has(asked));
    assert!(took_s < 0.1, "{took_s} s");
}

#[test]
fn in_a_backlog_a_verdict_comes_before_the_rows_ahead_of_it_run_out() {
    let mut rig = Rig::new(8);
    let zero = rig.fresh(1);
    let (mut total, mut last_rows) = (zero, Vec::new());
    // Each block brings 19 s of work, and the slots do 8.
    for _ in 0..20 {
        let table = pay(200, zero, total);
        total = at(&table, FOOTER, TOTAL);
        last_rows.push(at(&table, 199, NET));
        rig.run_table(table);
        play_second(&mut rig, 8);
    }
    let mut verdicts = 0;
    while let Some(job) = rig.next_job() {
        if matches!(job.steps[0].operation, Operation::Verdict(_)) {
            let table = last_rows.iter().position(|it| it.table() == job.steps[0].result.table()).unwrap();
            assert!(!rig.has(last_rows[table - 1]), "the rows before table {table} had run out");
            assert!(rig.has(last_rows[table - 4]), "the verdict of table {table} came far too early");
            verdicts += 1;
        }
        rig.finish(job);
    }
    assert!(verdicts > 5);
}

#[test]
fn a_total_that_runs_through_many_tables_waits_for_one_addition_in_each() {
    let mut rig = Rig::new(2000);
    let zero = rig.fresh(1);
    let mut total = zero;
    for _ in 0..40 {
        let table = pay(50, zero, total);
        total = at(&table, FOOTER, TOTAL);
        rig.run_table(table);
    }
    rig.commit();
    // One after another, the 2,000 additions would take 10 s.
    let took_s = rig.work_until(|rig| rig.has(total));
    assert!(took_s < 1.0, "{took_s} s");
    assert_eq!(rig.engine.counters().extra_adds, 0);
}

#[test]
fn both_executors_best_effort_work_of_one_block_survives_a_restart_and_is_listed_by_its_ids() {
    let mut rig = with_two_executors(4);
    let zero = rig.fresh(1);
    rig.tier = Tier::BestEffort;
    let early = pay(3, zero, zero);
    rig.run_table(early.clone());
    let of_first = rig.fresh(2);
    let late = pay(3, of_first, at(&early, FOOTER, TOTAL));
    rig.run_table(late.clone());
    rig.commit();
    rig.finalize();
    rig.work_until(|rig| rig.has(zero));
    rig.take_complete();
    rig.restart();
    rig.commit();
    rig.drain();
    assert!(rig.has(at(&late, 2, 3)) && rig.has(at(&late, FOOTER, TOTAL)));
    assert!(rig.take_complete().iter().any(|batch| batch.tier == Tier::BestEffort));
    assert_eq!(rig.chain[0].batch(Tier::BestEffort).next().unwrap().result, of_first);
}

#[test]
fn covered_work_pays_for_a_best_effort_table_whether_or_not_its_block_is_final() {
    for is_final in [false, true] {
        let mut rig = with_two_executors(4);
        let zero = rig.fresh(1);
        rig.tier = Tier::BestEffort;
        let (unpaid, paid) = (rig.fresh(2), pay(3, zero, zero));
        rig.run_table(paid.clone());
        rig.commit();
        if is_final {
            rig.finalize();
        }
        rig.tier = Tier::Covered;
        let id = ProgramId { block: 1, index: ProgramId::SECOND_EXECUTOR };
        let user = rig.run(1, vec![Operation::Neg(at(&paid, FOOTER, TOTAL))], [id].into());
        rig.commit();
        assert_eq!(rig.engine.counters().promoted, 1);
        rig.work_until(|rig| rig.has(user.computations[0].result));
        assert!(is_final || !rig.has(unpaid));
    }
}

#[test]
fn a_table_waits_for_the_first_executors_best_effort_work_that_it_does_not_name() {
    for is_final in [false, true] {
        let mut rig = with_two_executors(4);
        let zero = rig.fresh(1);
        rig.tier = Tier::BestEffort;
        let balance = rig.products(2, 20)[19];
        rig.commit();
        if is_final {
            rig.finalize();
        }
        rig.tier = Tier::Covered;
        let table = pay(3, balance, zero);
        rig.run_table(table.clone());
        rig.commit();
        rig.work_until(|rig| rig.has(at(&table, 2, NET)));
        assert_eq!(rig.engine.counters().promoted, 0);
        rig.finalize();
        rig.drain();
        assert!(rig.has(at(&table, 2, 3)));
    }
}

#[test]
fn the_largest_tables_take_one_job_for_many_operations_in_either_tier() {
    for tier in [Tier::Covered, Tier::BestEffort] {
        let mut rig = Rig::new(64);
        rig.tier = tier;
        let chain = (0..63).map(|step| Step::Compute(Operation::Neg(Value::Step(step))));
        let table = plain::table(TableCall {
            rows: 255,
            row: [Step::Input(1)].into_iter().chain(chain).collect(),
            first_input: Some(1),
            marked: Some(63),
            ..TableCall::default()
        });
        let operations = table.program.computations.len();
        rig.run_table(table.clone());
        rig.commit();
        rig.finalize();
        assert!(rig.engine.backlog_bytes() < 500 * operations as u64);
        let mut jobs = 0;
        while let Some(job) = rig.next_job() {
            jobs += 1;
            rig.finish(job);
        }
        assert!(rig.has(at(&table, 254, 63)) && jobs < operations / 5, "{jobs} jobs");
    }
}
