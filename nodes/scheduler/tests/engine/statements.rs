//! Statements at an operator that payslips fill.

use veilpay_protocol::{Handle, Operation};

use crate::order::{payslips, play_second};
use crate::rig::Rig;

const SLOTS: u64 = 8;

/// An addition of 5 ms beside each of these marks.
fn statements(rig: &mut Rig, payslips: &[Handle]) -> Vec<Handle> {
    let statement = |&payslip: &Handle| {
        let to_date = rig.emit(1, Operation::Neg(payslip));
        rig.mark_in_last_program(payslip);
        to_date
    };
    payslips.iter().map(statement).collect()
}

/// For a minute, payslips alone fill the slots, and so many of every 270 come with a statement that is asked for.
/// `each_second` may ask for more. Returns the most seconds that a payslip waited, and that such a statement did.
fn rush(read: usize, mut each_second: impl FnMut(&mut Rig, &[Handle])) -> [usize; 2] {
    let (mut rig, mut asked, mut longest) = (Rig::new(SLOTS), [Vec::new(), Vec::new()], [0; 2]);
    for now in 0..60 {
        let payslips = payslips(&mut rig, 1, 270);
        let mut statements = statements(&mut rig, &payslips);
        let unread = statements.split_off(read);
        statements.iter().for_each(|&it| rig.request(it));
        each_second(&mut rig, &unread);
        play_second(&mut rig, SLOTS);
        for ((asked, new), longest) in asked.iter_mut().zip([payslips, statements]).zip(&mut longest) {
            asked.push(new);
            let oldest = asked.iter().position(|all| all.iter().any(|&it| !rig.has(it)));
            *longest = oldest.map_or(0, |then| now + 1 - then).max(*longest);
        }
    }
    longest
}

#[test]
fn statements_do_not_wait_for_a_rush_of_payslips_to_end() {
    let [payslips_s, statements_s] = rush(70, |_, _| {});
    assert!(payslips_s <= 4 && statements_s <= 11, "they waited {payslips_s} and {statements_s} s");
}

#[test]
fn nor_for_readers_of_the_past() {
    let mut past = Vec::new();
    let [payslips_s, statements_s] = rush(70, |rig, unread| {
        past.push(unread.to_vec());
        past.iter().nth_back(10).into_iter().for_each(|old| rig.engine.demand(old));
    });
    assert!(payslips_s <= 4 && statements_s <= 11, "they waited {payslips_s} and {statements_s} s");
}

#[test]
fn more_statements_than_their_lane_could_serve_cost_payslips_nothing() {
    assert_eq!(rush(270, |_, _| {})[0], rush(0, |_, _| {})[0]);
}

#[test]
fn a_statement_that_is_asked_for_late_still_passes_what_nobody_waits_for() {
    let mut rig = Rig::new(1);
    let unread = rig.products(1, 1000);
    let late = statements(&mut rig, &unread)[999];
    rig.commit();
    rig.work_until(|rig| rig.has(unread[400]));
    rig.engine.demand(&[late]);
    assert!(rig.work_until(|rig| rig.has(late)) < 0.1);
}
