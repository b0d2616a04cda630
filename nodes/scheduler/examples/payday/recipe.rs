//! A table of payments, in the shape of `Recipe.sol` and `Requests.sol`. It shares the seven totals, and then any stored value.

use veilpay_protocol::{
    Operation::{Add, Mul, Sub},
    table::code::{Step, Value},
};

pub const BONUS: u8 = 0;
pub const NET: u8 = 11;
pub const FIRST_TOTAL: u8 = 20;
const GROSS: u8 = 2;
const EARNED: u8 = 10;
const STORED: Value = Value::Shared(7);

/// The gross, the four withholdings and the year's sums.
pub fn statement() -> impl Iterator<Item = u8> {
    (GROSS..GROSS + 5).chain(NET + 1..FIRST_TOTAL)
}

pub fn row() -> Vec<Step> {
    let mut steps = vec![Step::Input(1)];
    let mut emit = |operation| push(&mut steps, 0, Step::Compute(operation));
    let bonus = Value::Step(BONUS);
    let pay = emit(Add(STORED, bonus));
    let [gross, federal, state, social, retirement] = [(); 5].map(|()| emit(Mul(pay, 1)));
    let tax = [state, social].into_iter().fold(federal, |tax, part| emit(Add(tax, part)));
    let net = [tax, retirement, STORED].into_iter().fold(gross, |net, part| emit(Sub(net, part)));
    for amount in [net, gross, federal, state, social, retirement, net, bonus] {
        emit(Add(STORED, amount));
    }
    steps
}

/// The totals, of which the last is the treasury. A run's last table also proves that this covers the run, and with a
/// token it shows the gross and works out each payee's share.
pub fn footer(is_last: bool, has_token: bool) -> Vec<Step> {
    let parts = (GROSS..GROSS + 5).chain([EARNED, GROSS]);
    let mut steps =
        Vec::from_iter((0..).zip(parts).map(|(at, it)| Step::Total(Value::Shared(at), Value::Step(it))));
    let mut emit = |step| push(&mut steps, FIRST_TOTAL, step);
    if is_last {
        let witness = emit(Step::Input(1));
        let left = [witness, STORED]
            .into_iter()
            .fold(Value::Step(FIRST_TOTAL + 6), |left, it| emit(Step::Compute(Sub(left, it))));
        emit(Step::Check(left));
    }
    if is_last && has_token {
        let witness = emit(Step::Input(1));
        let [gross, shares @ ..] = [(); 5].map(|()| emit(Step::Compute(Mul(witness, 1))));
        let left = emit(Step::Compute(Sub(Value::Step(FIRST_TOTAL), gross)));
        let left = shares.into_iter().fold(left, |left, share| emit(Step::Compute(Add(left, share))));
        emit(Step::Check(left));
    }
    steps
}

fn push(steps: &mut Vec<Step>, first: u8, step: Step) -> Value {
    steps.push(step);
    Value::Step(first + steps.len() as u8 - 1)
}
