use veilpay_protocol::{Handle, Operation};

use crate::rig::Rig;

/// Pays five workers, who ask for their payslips and statements.
fn pay(rig: &mut Rig) -> (Vec<Handle>, Vec<Handle>) {
    let payment = |_| {
        let payslip = rig.products(1, 1)[0];
        let statement = rig.emit(1, Operation::Neg(payslip));
        rig.mark_in_last_program(payslip);
        [payslip, statement].into_iter().for_each(|handle| rig.request(handle));
        (payslip, statement)
    };
    let payments = (0..5).map(payment).unzip();
    rig.commit();
    payments
}

/// How many of these statements are done when a new payslip is.
fn done_before_a_new_payslip(rig: &mut Rig, statements: &[Handle]) -> usize {
    let new = pay(rig).0[4];
    rig.work_until(|rig| rig.has(new));
    statements.iter().filter(|&&statement| rig.has(statement)).count()
}

/// Nothing is handed out for so many blocks of payments, and then their payslips are. Returns their statements.
fn stand_still(rig: &mut Rig, blocks: usize) -> Vec<Handle> {
    let (payslips, statements): (Vec<_>, Vec<_>) = (0..blocks).map(|_| pay(rig)).unzip();
    rig.work_until(|rig| rig.has(payslips[blocks - 1][0]));
    statements.concat()
}

/// The slot has time for the payslips alone. Returns the statements.
fn rush(rig: &mut Rig, blocks: usize) -> Vec<Handle> {
    let block = |_| {
        let (payslips, statements) = pay(rig);
        rig.work_until(|rig| rig.has(payslips[4]));
        statements
    };
    (0..blocks).flat_map(block).collect()
}

#[test]
fn statements_that_a_standstill_held_up_go_before_newer_payslips_and_no_others_do() {
    let mut rig = Rig::new(1);
    let held_up = stand_still(&mut rig, 20);
    assert_eq!(done_before_a_new_payslip(&mut rig, &held_up), 100);
    let later = rush(&mut rig, 20);
    assert_eq!(done_before_a_new_payslip(&mut rig, &later), 0);
}

#[test]
fn a_standstill_in_a_long_rush_puts_none_of_its_backlog_before_payslips() {
    let mut rig = Rig::new(1);
    let statements = [rush(&mut rig, 60), stand_still(&mut rig, 20)].concat();
    assert_eq!(done_before_a_new_payslip(&mut rig, &statements), 0);
}

#[test]
fn asking_late_for_a_payslip_feigns_no_standstill_even_if_it_is_paid_for_again() {
    let mut rig = Rig::new(1);
    let late = rig.emit(2, Operation::Constant(u64::MAX));
    let statements = rush(&mut rig, 20);
    rig.emit(2, Operation::Constant(u64::MAX));
    rig.mark_in_last_program(late);
    rig.request(late);
    assert_eq!(done_before_a_new_payslip(&mut rig, &statements), 0);
    assert!(rig.has(late));
    assert_eq!(done_before_a_new_payslip(&mut rig, &statements), 0);
}
