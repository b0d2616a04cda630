//! The code of a table. A step is one byte and its arguments, and has one result in each row that it runs in.

use bytes::Buf;

use crate::{Operation, ProgramError};

/// The executor takes no more, so the steps after these can name what is nobody's.
pub const MAX_STEPS: usize = 128;

const INPUT: u8 = 0;
const TOTAL: u8 = 8;
const DRAIN: u8 = 9;
const CHECK: u8 = 10;
const REFUSED: u8 = 11;
const BOTH: u8 = 12;

/// What a step works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    /// The result of an earlier step.
    Step(u8),
    /// One of the handles that all rows share.
    Shared(u8),
    /// The row's handle in this column.
    Column(u8),
}

/// One step of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next of the table's inputs, of so many limbs.
    Input(u8),
    /// A constant, or arithmetic within a row.
    Compute(Operation<Value>),
    /// In the footer: the first value, plus the second of every row.
    Total(Value, Value),
    /// In the footer: the first value, less the second of every row.
    Drain(Value, Value),
    /// In the footer: a public fold that decodes only if it is zero.
    Check(Value),
    /// In the footer: one if the inputs' proof fails, and otherwise zero.
    Refused,
    /// In the footer: [`Operation::Both`], which only another and a check can name.
    Both(Value, Value),
}

/// The steps of this code.
pub fn parse(mut code: &[u8]) -> Result<Vec<Step>, ProgramError> {
    let mut steps = Vec::new();
    while let Ok(op) = code.try_get_u8() {
        let code = &mut code;
        steps.push(match op {
            _ if steps.len() == MAX_STEPS => return Err(ProgramError::Malformed),
            INPUT => Step::Input(code.try_get_u8()?),
            TOTAL => Step::Total(value(code)?, value(code)?),
            DRAIN => Step::Drain(value(code)?, value(code)?),
            CHECK => Step::Check(value(code)?),
            REFUSED => Step::Refused,
            BOTH => Step::Both(value(code)?, value(code)?),
            _ => Step::Compute(Operation::read(op, code, value)?),
        });
    }
    Ok(steps)
}

/// The code of these steps.
pub fn encode(steps: &[Step]) -> Vec<u8> {
    let name = |value| match value {
        Value::Step(index) => [0, index],
        Value::Shared(index) => [1, index],
        Value::Column(index) => [2, index],
    };
    let mut code = Vec::new();
    for step in steps {
        match *step {
            Step::Input(limbs) => code.extend([INPUT, limbs]),
            Step::Compute(ref operation) => operation.write(&mut code, name),
            Step::Total(start, part) => code.extend([&[TOTAL][..], &name(start), &name(part)].concat()),
            Step::Drain(start, part) => code.extend([&[DRAIN][..], &name(start), &name(part)].concat()),
            Step::Check(value) => code.extend([&[CHECK][..], &name(value)].concat()),
            Step::Refused => code.push(REFUSED),
            Step::Both(a, b) => code.extend([&[BOTH][..], &name(a), &name(b)].concat()),
        }
    }
    code
}

fn value(code: &mut &[u8]) -> Result<Value, ProgramError> {
    match code.try_get_u16()?.to_be_bytes() {
        [0, index] => Ok(Value::Step(index)),
        [1, index] => Ok(Value::Shared(index)),
        [2, index] => Ok(Value::Column(index)),
        _ => Err(ProgramError::Malformed),
    }
}
