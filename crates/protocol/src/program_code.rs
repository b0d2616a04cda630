//! A program as the executor's event holds it. `contracts/src/executor/Interpreter.sol` gives the format.

use alloy_primitives::{Address, Bytes};
use bytes::{Buf, TryGetError};

use crate::{Computation, Handle, Input, Operation, Program, ProgramId, abi::Executor::ProgramRan};

const VERSION: u8 = 1;
const INPUT: u8 = 0;
const MARK: u8 = 7;
/// Code names a result by its index, and an operand by this plus its index.
const FIRST_OPERAND: u16 = 256;

/// Why an event holds no program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum ProgramError {
    #[error("its format has version {0}")]
    Version(u8),
    #[error("it has the unknown operation {0}")]
    Operation(u8),
    #[error("it is cut short, or its operands or results do not match its operations")]
    Malformed,
}

impl From<TryGetError> for ProgramError {
    fn from(_: TryGetError) -> Self {
        Self::Malformed
    }
}

impl Program {
    /// Decodes the executor's event.
    pub fn from_abi(event: ProgramRan) -> Result<Self, ProgramError> {
        let ProgramRan { app, sponsor, id, buildsOn, ref code, ref operands, ref inputs, ref results } =
            event;
        let ((operands, []), (results, [])) = (operands.as_chunks(), results.as_chunks()) else {
            return Err(ProgramError::Malformed);
        };
        let id = (id != 0).then(|| ProgramId::from_abi(id));
        let builds_on = buildsOn.into_iter().map(ProgramId::from_abi).collect();
        let computations = Vec::with_capacity(results.len());
        let mut program = Self { app, sponsor, id, builds_on, computations, awaited: Vec::new() };

        let mut reader = Reader { app, code, operands, inputs, results: &[] };
        match reader.code.try_get_u8()? {
            VERSION => {}
            other => return Err(ProgramError::Version(other)),
        }
        while let Ok(op) = reader.code.try_get_u8() {
            if op == MARK {
                program.awaited.push(value(&mut reader.code, operands, reader.results)?);
            } else {
                let (operation, index) = (reader.operation(op)?, program.computations.len());
                reader.results = results.get(..=index).ok_or(ProgramError::Malformed)?;
                program.computations.push(Computation { result: Handle(results[index].into()), operation });
            }
        }
        program.awaited.shrink_to_fit();
        if reader.results.len() == results.len() { Ok(program) } else { Err(ProgramError::Malformed) }
    }

    /// An event that decodes to this program, for whoever stands in for the ledger. Every value is an operand.
    pub fn to_abi(&self) -> ProgramRan {
        let (mut code, mut operands, mut inputs) = (vec![VERSION], Vec::new(), Vec::new());
        let mut name = |handle: Handle| {
            operands.extend(handle.0);
            (FIRST_OPERAND + (operands.len() / 32) as u16 - 1).to_be_bytes()
        };
        for Computation { operation, .. } in &self.computations {
            operation.write(&mut code, &mut name);
            if let Operation::Input(input) = operation {
                code.extend([&[input.limbs], input.sender.as_slice()].concat());
                inputs.push(input.bytes.clone().into());
            }
        }
        for &handle in &self.awaited {
            code.push(MARK);
            code.extend(name(handle));
        }
        ProgramRan {
            app: self.app,
            sponsor: self.sponsor,
            id: self.id.map_or(0, ProgramId::to_abi),
            buildsOn: self.builds_on.iter().map(|id| id.to_abi()).collect(),
            code: code.into(),
            operands: operands.into(),
            inputs,
            results: self.computations.iter().flat_map(|computation| computation.result.0).collect(),
        }
    }
}

/// The code and the inputs that are left, and the values that a step may name.
struct Reader<'a> {
    app: Address,
    code: &'a [u8],
    inputs: &'a [Bytes],
    operands: &'a [[u8; 32]],
    results: &'a [[u8; 32]],
}

impl Reader<'_> {
    fn operation(&mut self, op: u8) -> Result<Operation, ProgramError> {
        if op != INPUT {
            return Operation::read(op, &mut self.code, |code| value(code, self.operands, self.results));
        }
        let (limbs, mut sender) = (self.code.try_get_u8()?, Address::ZERO);
        self.code.try_copy_to_slice(sender.as_mut_slice())?;
        let bytes = self.inputs.split_off_first().ok_or(ProgramError::Malformed)?.0.clone();
        Ok(Operation::Input(Box::new(Input { app: self.app, sender, limbs, bytes })))
    }
}

fn value(code: &mut &[u8], operands: &[[u8; 32]], results: &[[u8; 32]]) -> Result<Handle, ProgramError> {
    let name = code.try_get_u16()?;
    let word = match name.checked_sub(FIRST_OPERAND) {
        Some(index) => operands.get(usize::from(index)),
        None => results.get(usize::from(name)),
    };
    word.map(|word| Handle(word.into())).ok_or(ProgramError::Malformed)
}

/// The steps that a program's code and a table's have in common. They differ in how they name a value.
impl<T: Copy> Operation<T> {
    pub(crate) fn read(
        op: u8,
        code: &mut &[u8],
        value: impl Fn(&mut &[u8]) -> Result<T, ProgramError>,
    ) -> Result<Self, ProgramError> {
        Ok(match op {
            1 => Self::Constant(code.try_get_u64()?),
            2 => Self::Add(value(code)?, value(code)?),
            3 => Self::Sub(value(code)?, value(code)?),
            4 => Self::Neg(value(code)?),
            5 => Self::Mul(value(code)?, code.try_get_u16()?),
            6 => Self::Fold(value(code)?),
            _ => return Err(ProgramError::Operation(op)),
        })
    }

    pub(crate) fn write(&self, code: &mut Vec<u8>, name: impl FnMut(T) -> [u8; 2]) {
        code.push(self.code());
        code.extend(self.operands().flat_map(name));
        match self {
            Self::Constant(value) => code.extend(value.to_be_bytes()),
            Self::Mul(_, factor) => code.extend(factor.to_be_bytes()),
            _ => {}
        }
    }
}

impl ProgramId {
    pub(crate) fn from_abi(id: u64) -> Self {
        Self { block: id >> 32, index: id as u32 }
    }

    pub(crate) fn to_abi(self) -> u64 {
        self.block << 32 | u64::from(self.index)
    }
}
