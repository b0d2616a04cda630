//! Who may read what of a table that has run.

use alloy_primitives::{Address, U256};

use super::{FOOTER, Row, RowProof, Table, prove_row, steps_in};
use crate::{Grantor, Handle, Tier};

/// All that a reader's nodes need of a table: its rule, its rows and its marks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableGrants {
    /// Its header holds the rule.
    pub table: Table,
    /// As it stood when the table ran.
    pub grantor: Grantor,
    /// Those of the header's root.
    pub rows: Vec<Row>,
    /// The steps whose results people will wait for.
    pub marked: U256,
    /// Only a covered table's marks count.
    pub tier: Tier,
}

impl TableGrants {
    /// What [`Table::grants`] says when it is shown the right proof.
    pub fn allows(&self, account: Address, handle: Handle) -> bool {
        self.table.allows(account, handle, |row| self.account_of(row) == Some(account))
    }

    /// `None` for the footer.
    pub fn account_of(&self, row: u8) -> Option<Address> {
        self.rows.get(usize::from(row)).map(|row| row.account)
    }

    /// What a row's own account may read.
    pub fn readable(&self, row: u8) -> impl Iterator<Item = Handle> {
        self.table.handles(row, self.table.header.row_grants).filter(move |_| row != FOOTER)
    }

    /// All that anybody may read, row by row.
    pub fn granted(&self) -> impl Iterator<Item = Handle> {
        let header = &self.table.header;
        self.in_every_row(header.row_grants | header.reader_grants)
    }

    /// The marked handles, row by row.
    pub fn marks(&self) -> impl Iterator<Item = Handle> {
        self.in_every_row(self.marked)
    }

    /// `None` if there is no such row.
    pub fn prove(&self, row: u8) -> Option<RowProof> {
        prove_row(&self.rows, row)
    }

    /// The lists that show the ledger what `account` may read of this row.
    pub fn shown_by(&self, account: Address, row: u8) -> [Vec<Handle>; 2] {
        let proof = (self.account_of(row) == Some(account)).then(|| self.prove(row)).flatten();
        self.table.as_grants(proof.as_ref())
    }

    /// As few such lists as show what `account` may read of these handles: two for each row that needs a proof.
    pub fn shown_for(&self, account: Address, handles: &[Handle]) -> Vec<Vec<Handle>> {
        let allowed = || handles.iter().filter(|&&handle| self.allows(account, handle));
        let needs_proof = |handle: &&Handle| !self.table.grants(account, **handle, None);
        let mut rows: Vec<u8> = allowed().filter(needs_proof).filter_map(|handle| handle.row()).collect();
        rows.sort_unstable();
        rows.dedup();
        if rows.is_empty() && allowed().next().is_some() {
            rows.push(FOOTER);
        }
        rows.into_iter().flat_map(|row| self.shown_by(account, row)).collect()
    }

    /// Roughly what it takes in memory.
    pub fn size_bytes(&self) -> usize {
        let rows: usize = self.rows.iter().map(|row| size_of::<Row>() + row.note.len()).sum();
        size_of::<Self>() + self.table.header.shapes.len() + rows
    }

    fn in_every_row(&self, mask: U256) -> impl Iterator<Item = Handle> {
        let rows = (0..self.table.header.rows).chain([FOOTER]);
        rows.flat_map(move |row| steps_in(mask).filter_map(move |step| self.table.handle(row, step)))
    }
}
