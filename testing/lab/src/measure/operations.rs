//! Operations, by what they cost.

use serde::{Deserialize, Serialize};
use veilpay_protocol::Operation;
use veilpay_scenario::Pad;

/// Distinct finalized handles, by what they cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Operations {
    pub adds: u64,
    pub muls: u64,
    pub inputs: u64,
}

impl Operations {
    pub fn add(&mut self, cost: Cost) {
        match cost {
            Cost::Add => self.adds += 1,
            Cost::Mul => self.muls += 1,
            Cost::Input => self.inputs += 1,
        }
    }

    pub fn total(&self) -> u64 {
        self.adds + self.muls + self.inputs
    }

    pub fn pad_s(&self, pad: &Pad) -> f64 {
        (self.adds as f64 * pad.add_ms + self.muls as f64 * pad.mul_ms + self.inputs as f64 * pad.input_ms)
            / 1e3
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Cost {
    Add,
    Mul,
    Input,
}

impl Cost {
    pub fn of(operation: &Operation) -> Self {
        match operation {
            Operation::Input(_) | Operation::BatchedInput(..) => Self::Input,
            Operation::Mul(..) | Operation::Fold(_) | Operation::Both(..) => Self::Mul,
            Operation::Add(..)
            | Operation::Sub(..)
            | Operation::Neg(_)
            | Operation::Constant(_)
            | Operation::Verdict(_) => Self::Add,
        }
    }
}
