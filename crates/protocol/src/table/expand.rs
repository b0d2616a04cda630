//! A table's operations: the same that a program of single steps has, so that nothing after this knows of tables.
//!
//! Two kinds of results have no step, and so cannot be granted or used. Both are in their block's checkpoint.
//!
//! - The verdict on the inputs. Each input waits for it, so the proof is carried and checked once. If the code has
//!   a `Refused` step, the verdict is that step instead.
//! - A total's partial sums, each named as that step in the last row that it has. The rows are summed before the start
//!   is added, so a total that runs through many tables waits for only one addition in each.

use bytes::Bytes;

use super::code::{self, Step, Value};
use super::{FOOTER, SHAPE_BYTES, Table, TableGrants};
use crate::abi::Executor::TableRan;
use crate::{BatchInput, Computation, Handle, Operation, Program, ProgramError, ProgramId};

/// The bytes of one limb's ciphertext. A batch begins with its inputs' ciphertexts, end to end.
const LIMB_BYTES: usize = 64;

pub fn program(event: &TableRan, grants: &TableGrants) -> Result<Program, ProgramError> {
    let (call, table) = (&event.table, &grants.table);
    let (steps, rows) = (code::parse(&call.code)?, table.header.rows);
    let (row_steps, footer_steps) =
        steps.split_at_checked(call.rowSteps.into()).ok_or(ProgramError::Malformed)?;
    let ((shared, []), (cells, [])) = (call.shared.as_chunks(), call.cells.as_chunks()) else {
        return Err(ProgramError::Malformed);
    };
    if cells.len() % usize::from(rows) != 0 || event.shapes.len() != SHAPE_BYTES * steps.len() {
        return Err(ProgramError::Malformed);
    }
    let refused = (call.rowSteps..).zip(footer_steps).find(|(_, step)| **step == Step::Refused);
    let mut expansion = Expansion {
        table,
        verdict: refused.and_then(|(step, _)| table.handle(FOOTER, step)).unwrap_or(table.verdict()),
        shared,
        cells,
        columns: cells.len() / usize::from(rows),
        inputs: &call.inputs.0,
        computations: Vec::with_capacity(1 + usize::from(rows) * steps.len()),
    };

    // The inputs also have rows that the table leaves out.
    let (row_widths, footer_widths) = (widths(row_steps), widths(footer_steps));
    let input_rows = usize::from(rows) + call.skipped.count_ones();
    let row_bytes = LIMB_BYTES * row_widths.iter().map(|&limbs| usize::from(limbs)).sum::<usize>();
    let widths = Bytes::from([row_widths.repeat(input_rows), footer_widths].concat());
    if !widths.is_empty() {
        let batch = BatchInput { app: event.app, sender: call.sender, widths, bytes: call.inputs.0.clone() };
        expansion.push(expansion.verdict, Operation::Verdict(batch.into()));
    } else if refused.is_some() {
        expansion.push(expansion.verdict, Operation::Constant(0));
    }
    for (row, input_row) in (0..rows).zip((0..).filter(|&it| !call.skipped.bit(it))) {
        expansion.run(row, (0..).zip(row_steps), input_row * row_bytes)?;
    }
    expansion.run(FOOTER, (call.rowSteps..).zip(footer_steps), input_rows * row_bytes)?;

    expansion.computations.shrink_to_fit();
    Ok(Program {
        app: event.app,
        sponsor: event.sponsor,
        id: (event.programId != 0).then(|| ProgramId::from_abi(event.programId)),
        builds_on: event.buildsOn.iter().copied().map(ProgramId::from_abi).collect(),
        computations: expansion.computations,
        awaited: grants.marks().collect(),
    })
}

fn widths(steps: &[Step]) -> Vec<u8> {
    steps.iter().filter_map(|step| if let Step::Input(limbs) = step { Some(*limbs) } else { None }).collect()
}

struct Expansion<'a> {
    table: &'a Table,
    verdict: Handle,
    shared: &'a [[u8; 32]],
    cells: &'a [[u8; 32]],
    columns: usize,
    inputs: &'a Bytes,
    computations: Vec<Computation>,
}

impl Expansion<'_> {
    /// The row's first input is at this byte of the batch.
    fn run<'a>(
        &mut self,
        row: u8,
        steps: impl Iterator<Item = (u8, &'a Step)>,
        mut input_at: usize,
    ) -> Result<(), ProgramError> {
        for (index, step) in steps {
            let result = self.table.name(row, index).ok_or(ProgramError::Malformed)?;
            let operation = match *step {
                Step::Input(limbs) => {
                    let range = input_at..input_at + LIMB_BYTES * usize::from(limbs);
                    input_at = range.end;
                    // A batch that is too short fails its verdict.
                    let ciphertext = self.inputs.get(range).map(|it| self.inputs.slice_ref(it));
                    Operation::BatchedInput(self.verdict, ciphertext.unwrap_or_default())
                }
                Step::Compute(ref operation) => operation.try_map(|value| self.operand(value, row, index))?,
                Step::Refused if result == self.verdict => continue,
                Step::Refused if row == FOOTER => Operation::Fold(self.verdict),
                Step::Check(value) if row == FOOTER => Operation::Fold(self.operand(value, row, index)?),
                Step::Both(a, b) if row == FOOTER => {
                    Operation::Both(self.operand(a, row, index)?, self.operand(b, row, index)?)
                }
                Step::Total(start, part) if row == FOOTER => {
                    Operation::Add(self.operand(start, row, index)?, self.sum(part, index)?)
                }
                Step::Drain(start, part) if row == FOOTER => {
                    Operation::Sub(self.operand(start, row, index)?, self.sum(part, index)?)
                }
                _ => return Err(ProgramError::Malformed),
            };
            self.push(result, operation);
        }
        Ok(())
    }

    /// Adds up `part` over all rows, for this step.
    fn sum(&mut self, part: Value, step: u8) -> Result<Handle, ProgramError> {
        let mut sum = self.operand(part, 0, step)?;
        for row in 1..self.table.header.rows {
            let operation = Operation::Add(sum, self.operand(part, row, step)?);
            sum = self.table.name(row, step).ok_or(ProgramError::Malformed)?;
            self.push(sum, operation);
        }
        Ok(sum)
    }

    fn operand(&self, value: Value, row: u8, of_step: u8) -> Result<Handle, ProgramError> {
        let handle = |word: &[u8; 32]| Handle(word.into());
        let found = match value {
            Value::Step(step) => self.table.handle(row, step).filter(|_| step < of_step),
            Value::Shared(index) => self.shared.get(usize::from(index)).map(handle),
            Value::Column(index) => Some(usize::from(index))
                .filter(|&column| column < self.columns)
                .and_then(|column| self.cells.get(usize::from(row) * self.columns + column).map(handle)),
        };
        found.ok_or(ProgramError::Malformed)
    }

    fn push(&mut self, result: Handle, operation: Operation) {
        self.computations.push(Computation { result, operation });
    }
}
