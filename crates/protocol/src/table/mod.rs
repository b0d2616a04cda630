//! Tables: one program that runs on many rows. A row is the unit of a grant, a vote and a read.
//!
//! A table's id hashes its [`Header`], which holds the rule of who reads what. So a row's grant is shown, and never
//! stored: the header and a Merkle path prove it for any table that a final block has.
//!
//! `vectors/tables.json` fixes the format.

pub mod code;
mod event;
mod expand;
mod grants;
mod stand_in;

use alloy_primitives::{Address, B256, Bytes, FixedBytes, U256, keccak256};
use alloy_sol_types::SolValue;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

pub use self::{event::RanTable, grants::TableGrants};
use crate::{Digest, Handle, Vote, bounded::at_most};

/// The row of the steps that run once, such as totals. It belongs to no account, and a table has at most this many others.
pub const FOOTER: u8 = 255;
/// The bytes of one step in [`Header::shapes`].
const SHAPE_BYTES: usize = 7;
const MAX_PATH: usize = 8;
const ID_BYTES: usize = 23;
/// Set in a handle's width, where no handle of a single operation has it.
pub(crate) const IN_TABLE: u8 = 0x80;
/// The step and the shape of a verdict: one limb, which is 0 or 1.
const VERDICT: (u8, [u8; SHAPE_BYTES]) = (u8::MAX, [1, 0, 0, 0, 0, 0, 1]);
const LEAF: u8 = 0;
const BRANCH: u8 = 1;

/// The first bytes of all of a table's handles.
pub type TableId = FixedBytes<ID_BYTES>;

impl Handle {
    /// The table that made it, if one did.
    pub fn table(self) -> Option<TableId> {
        self.is_in_table().then(|| TableId::from_slice(&self.0[..ID_BYTES]))
    }

    /// Its row in that table.
    pub fn row(self) -> Option<u8> {
        self.is_in_table().then(|| self.0[ID_BYTES])
    }

    /// Its step in that table.
    pub fn step(self) -> Option<u8> {
        self.is_in_table().then(|| self.0[ID_BYTES + 1])
    }

    /// A number by which to share work out or to sample. A handle's first bytes will not do, since a table's are alike.
    pub fn spread(self) -> u64 {
        let first = u64::from_be_bytes(std::array::from_fn(|at| self.0[at]));
        let Some((row, step)) = self.row().zip(self.step()) else { return first };
        // Each step is a bijection, so no two handles of one table get the same number.
        let mixed = (first ^ u64::from(u16::from_be_bytes([row, step]))).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ mixed >> 32
    }

    fn is_in_table(self) -> bool {
        self.0[ID_BYTES + 2] & IN_TABLE != 0
    }
}

/// All that a table's handles and grants follow from. In a mask, bit `n` stands for step `n`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Header {
    /// The contract that ran it, and that gives its grants.
    pub app: Address,
    /// The hash of its program, operands and inputs.
    pub content: B256,
    /// Public, and the app's own. A payroll puts its pay date and period here.
    pub label: B256,
    /// See [`rows_root`].
    pub rows_root: B256,
    /// Without the footer.
    pub rows: u8,
    /// So many of the first steps run in each row. The others are the footer's.
    pub row_steps: u8,
    /// For each step, its width and then its bound in six bytes. All rows share them.
    pub shapes: Bytes,
    /// What the app may use in later tables, or grant later.
    pub kept: U256,
    /// What each row's account may read of that row, for ever.
    pub row_grants: U256,
    /// An account. A firm names its own, whose readers are its officers' keys, so that a handover grants nothing anew.
    pub reader: Address,
    /// What that account may read of every row and of the footer, for ever.
    pub reader_grants: U256,
    /// Anyone may read these, which decode only if they are zero.
    pub zero_tests: U256,
}

/// Whose a row is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Its grants are this account's.
    pub account: Address,
    /// Bytes that the app has sealed for the account, such as a payslip's named lines. Their length is public.
    pub note: Bytes,
}

/// That a row is an account's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RowProof {
    /// The hash of [`Row::note`], so that a read need not carry it.
    pub note_hash: B256,
    /// The siblings, from the row up to the root.
    #[serde(deserialize_with = "at_most::<MAX_PATH, _, _>")]
    pub path: Vec<B256>,
}

/// A header with its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    header: Header,
    id: TableId,
}

impl Table {
    /// Any header has an id. The table exists only once `executor` has run it.
    pub fn new(chain_id: u64, executor: Address, header: Header) -> Self {
        let Header { app, content, label, rows_root, row_grants, reader, reader_grants, zero_tests, .. } =
            header;
        let (rows, row_steps) = (u16::from(header.rows), u16::from(header.row_steps));
        let fields = (
            (chain_id, executor, app, content, label, rows_root),
            (rows, row_steps, keccak256(&header.shapes), header.kept),
            (row_grants, reader, reader_grants, zero_tests),
        );
        Self { id: TableId::from_slice(&keccak256(fields.abi_encode())[..ID_BYTES]), header }
    }

    /// The first 23 bytes of the hash of the chain, the executor and the header.
    pub fn id(&self) -> TableId {
        self.id
    }

    /// What its id hashes.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Whether the id is that of the header, which an event only claims.
    pub fn is_derived(&self, chain_id: u64, executor: Address) -> bool {
        Self::new(chain_id, executor, self.header.clone()).id == self.id
    }

    /// The id, the row, the step, the width with its top bit set, and the bound. `None` if that row lacks that step.
    pub fn handle(&self, row: u8, step: u8) -> Option<Handle> {
        let runs = if step < self.header.row_steps { row < self.header.rows } else { row == FOOTER };
        self.name(row, step).filter(|_| runs)
    }

    /// The row's handles of the steps in `mask`.
    pub fn handles(&self, row: u8, mask: U256) -> impl Iterator<Item = Handle> {
        steps_in(mask).filter_map(move |step| self.handle(row, step))
    }

    /// The name of the operators' verdict on its inputs, unless a step shows that.
    fn verdict(&self) -> Handle {
        self.name_in_shape(FOOTER, VERDICT.0, &VERDICT.1)
    }

    /// Whether the rule lets `account` read `handle`. The table's reader needs no proof.
    pub fn grants(&self, account: Address, handle: Handle, proof: Option<&RowProof>) -> bool {
        self.allows(account, handle, |row| {
            proof.is_some_and(|proof| {
                let bottom = leaf(row, account, proof.note_hash);
                proof.path.iter().copied().fold(bottom, branch) == self.header.rows_root
            })
        })
    }

    /// The header and the proof as two lists among a request's grants, which is how the ledger is shown them.
    pub fn as_grants(&self, proof: Option<&RowProof>) -> [Vec<Handle>; 2] {
        let it = &self.header;
        let sizes = [it.rows, it.row_steps, (it.shapes.len() / SHAPE_BYTES) as u8];
        let id = B256::right_padding_from(self.id.as_slice());
        let origin =
            [id, it.app.into_word(), it.content, it.label, it.rows_root, B256::left_padding_from(&sizes)];
        let rule = [
            it.kept.into(),
            it.row_grants.into(),
            it.reader.into_word(),
            it.reader_grants.into(),
            it.zero_tests.into(),
        ];
        let (note_hash, path) = proof.map_or((B256::ZERO, &[][..]), |proof| (proof.note_hash, &proof.path));
        let words = [&origin[..], &rule, &[note_hash], path].concat();
        let shapes = it.shapes.chunks(32).map(B256::right_padding_from);
        [words.into_iter().map(Handle).collect(), shapes.map(Handle).collect()]
    }

    /// All of a row's handles that are kept, or that anybody may read or test, in the order of their steps.
    pub fn list(&self, row: u8) -> impl Iterator<Item = Handle> {
        let Header { kept, row_grants, reader_grants, zero_tests, .. } = self.header;
        self.handles(row, kept | row_grants | reader_grants | zero_tests)
    }

    /// One vote for a row's whole [list](Self::list), whose ciphertexts have these digests.
    pub fn vote(&self, row: u8, digests: &[Digest]) -> Vote {
        let handle = self.name_of(row);
        let start = Sha256::new_with_prefix("veilpay/row/v1").chain_update(handle.0);
        let hash = digests.iter().fold(start, |hash, digest| hash.chain_update(digest.0));
        Vote { handle, digest: Digest(B256::new(hash.finalize().into())) }
    }

    fn allows(&self, account: Address, handle: Handle, owns: impl FnOnce(u8) -> bool) -> bool {
        let (row, step, header) = (handle.0[ID_BYTES], handle.0[ID_BYTES + 1], &self.header);
        self.handle(row, step) == Some(handle)
            && (account == header.reader && header.reader_grants.bit(step.into())
                || header.row_grants.bit(step.into()) && row != FOOTER && owns(row))
    }

    /// As [`Self::handle`], whether or not the step runs in that row.
    fn name(&self, row: u8, step: u8) -> Option<Handle> {
        Some(self.name_in_shape(row, step, self.header.shapes.as_chunks().0.get(usize::from(step))?))
    }

    fn name_in_shape(&self, row: u8, step: u8, shape: &[u8; SHAPE_BYTES]) -> Handle {
        let mut word = self.name_of(row).0;
        word[ID_BYTES + 1] = step;
        word[ID_BYTES + 2..].copy_from_slice(shape);
        word[ID_BYTES + 2] |= IN_TABLE;
        Handle(word)
    }

    /// Its width is zero, so it is no value's handle.
    fn name_of(&self, row: u8) -> Handle {
        let mut word = B256::right_padding_from(self.id.as_slice());
        word[ID_BYTES] = row;
        Handle(word)
    }
}

/// In order.
fn steps_in(mut mask: U256) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let step = u8::try_from(mask.trailing_zeros()).ok()?;
        mask.set_bit(step.into(), false);
        Some(step)
    })
}

/// The root of a Merkle tree whose pairs are hashed in sorted order, and whose odd nodes move up.
/// `None` unless there are 1 to 255 rows.
pub fn rows_root(rows: &[Row]) -> Option<B256> {
    u8::try_from(rows.len()).ok()?;
    levels(rows).last()?.first().copied()
}

/// `None` if there is no such row.
pub fn prove_row(rows: &[Row], row: u8) -> Option<RowProof> {
    let index = usize::from(row);
    let note_hash = keccak256(&rows.get(index)?.note);
    let sibling = |(height, level): (usize, Vec<B256>)| level.get((index >> height) ^ 1).copied();
    Some(RowProof { note_hash, path: levels(rows).enumerate().filter_map(sibling).collect() })
}

fn levels(rows: &[Row]) -> impl Iterator<Item = Vec<B256>> {
    let leaves = (0..FOOTER).zip(rows).map(|(index, row)| leaf(index, row.account, keccak256(&row.note)));
    std::iter::successors(Some(leaves.collect()), |level: &Vec<B256>| {
        (level.len() > 1)
            .then(|| level.chunks(2).filter_map(|it| it.iter().copied().reduce(branch)).collect())
    })
}

fn leaf(row: u8, account: Address, note_hash: B256) -> B256 {
    keccak256([&[LEAF, row], account.as_slice(), note_hash.as_slice()].concat())
}

fn branch(a: B256, b: B256) -> B256 {
    keccak256([&[BRANCH], a.min(b).as_slice(), a.max(b).as_slice()].concat())
}
