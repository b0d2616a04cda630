//! A program's code, decoded by hand. `contracts/src/executor/Interpreter.sol` gives the format.

use alloy_primitives::{B256, keccak256};

const VERSION: u8 = 1;
const MARK: u8 = 7;
/// In bytes, by the operation's code.
const STEP_SIZES: [usize; 8] = [22, 9, 5, 5, 3, 5, 3, 3];

/// An operation's code, and the two words that its handle hashes.
pub struct Operation {
    pub op: u8,
    pub lhs: B256,
    pub rhs: B256,
}

pub struct Program<'a> {
    pub code: &'a [u8],
    pub operands: Vec<B256>,
    pub inputs: Vec<&'a [u8]>,
    pub results: Vec<B256>,
}

impl Program<'_> {
    /// One operation for each result, or `None` if the code is not that.
    pub fn operations(&self) -> Option<Vec<Operation>> {
        let (mut code, mut inputs) = (self.code.strip_prefix(&[VERSION])?, self.inputs.iter());
        let mut operations = Vec::with_capacity(self.results.len());
        while let Some(&op) = code.first() {
            let step = code.split_off(..*STEP_SIZES.get(usize::from(op))?)?;
            let value = |at: usize| match usize::from(u16::from_be_bytes([step[at], step[at + 1]])) {
                index @ ..256 => self.results.get(..operations.len())?.get(index).copied(),
                name => self.operands.get(name - 256).copied(),
            };
            let (lhs, rhs) = match op {
                0 => {
                    (keccak256(inputs.next()?), B256::left_padding_from(&[&step[2..], &step[1..2]].concat()))
                }
                1 => (B256::left_padding_from(&step[1..]), B256::ZERO),
                2 | 3 => (value(1)?, value(3)?),
                5 => (value(1)?, B256::left_padding_from(&step[3..])),
                _ => (value(1)?, B256::ZERO),
            };
            if op != MARK {
                operations.push(Operation { op, lhs, rhs });
            }
        }
        (operations.len() == self.results.len()).then_some(operations)
    }
}
