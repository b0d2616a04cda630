//! From the executor's event of a table to its header and its grants.

use std::sync::Arc;

use alloy_primitives::{U256, keccak256};
use alloy_sol_types::SolValue;

use super::code::{self, Step};
use super::{Header, Row, Table, TableGrants, rows_root};
use crate::{Program, ProgramError, Tier, abi::Executor::TableRan};

/// A table as nodes act on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RanTable {
    /// Indexes keep this for longer than its block.
    pub grants: Arc<TableGrants>,
    /// The verdict on its inputs, each row's operations in turn, and then the footer's.
    pub program: Program,
}

impl RanTable {
    /// Decodes the executor's event. The id is the event's word until it is [checked](Table::is_derived).
    pub fn from_abi(event: &TableRan) -> Result<Self, ProgramError> {
        let grants = TableGrants::from_abi(event)?;
        Ok(Self { program: super::expand::program(event, &grants)?, grants: grants.into() })
    }
}

impl TableGrants {
    /// The part of [`RanTable::from_abi`] that takes no time for each operation.
    pub fn from_abi(event: &TableRan) -> Result<Self, ProgramError> {
        let call = &event.table;
        if !call.notes.is_empty() && call.notes.len() != call.accounts.len() {
            return Err(ProgramError::Malformed);
        }
        // The event's buffer may be a whole block's.
        let notes = call
            .notes
            .iter()
            .map(|note| note.to_vec().into())
            .chain(std::iter::repeat_with(Default::default));
        let rows: Vec<Row> =
            call.accounts.iter().zip(notes).map(|(&account, note)| Row { account, note }).collect();
        let [code, shared, cells, inputs] =
            [&call.code, &call.shared, &call.cells, &call.inputs].map(keccak256);
        let steps = code::parse(&call.code)?;
        let checks = steps.iter().enumerate().filter(|(_, step)| matches!(step, Step::Check(_)));
        let header = Header {
            app: event.app,
            content: keccak256(
                (code, shared, cells, inputs, call.sender, call.skipped, call.marked).abi_encode(),
            ),
            label: call.label,
            rows_root: rows_root(&rows).ok_or(ProgramError::Malformed)?,
            rows: rows.len() as u8,
            row_steps: call.rowSteps,
            shapes: event.shapes.to_vec().into(),
            kept: call.kept,
            row_grants: call.rowGrants,
            reader: call.reader,
            reader_grants: call.readerGrants,
            zero_tests: checks.fold(U256::ZERO, |mask, (index, _)| mask | U256::ONE << index),
        };
        let tier = if event.programId == 0 { Tier::Covered } else { Tier::BestEffort };
        let grantor = event.grantor.clone().into();
        Ok(Self { table: Table { header, id: event.id }, grantor, rows, marked: call.marked, tier })
    }
}
