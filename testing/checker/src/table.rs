//! A table, decoded by hand from its event: its id, its operations and its grants. `contracts/src/lib/Tables.sol` gives the format.

use alloy_primitives::{Address, B256, U256, keccak256};

use crate::Setup;
use crate::events::Abi;
use crate::program::Operation;
use crate::signature::{hash_words, word};

const FOOTER: u8 = 255;
const INPUT: u8 = 0;
const ADD: u8 = 2;
const SUB: u8 = 3;
const FOLD: u8 = 6;
const TOTAL: u8 = 8;
const DRAIN: u8 = 9;
const CHECK: u8 = 10;
const REFUSED: u8 = 11;
const BOTH: u8 = 12;
/// In bytes, by the step's code.
const STEP_SIZES: [usize; 13] = [2, 9, 5, 5, 3, 5, 3, 0, 5, 5, 3, 1, 5];

/// How one of a table's results comes about.
pub enum Source {
    /// Zero if the inputs' proof holds, and otherwise one.
    Verdict,
    /// So many inputs come before it in the batch.
    Input {
        index: u16,
        limbs: u8,
    },
    Operation(Operation),
    /// The sum of some of a total's rows. It states the whole total's shape.
    PartialSum(B256, B256),
    /// A fold that decodes only if it is zero.
    Check(B256),
    /// Zero only if both are.
    Both(B256, B256),
}

pub struct Table<'a> {
    /// With zeros after it.
    pub id: B256,
    pub app: Address,
    pub program_id: u64,
    pub shared: Vec<B256>,
    pub cells: Vec<B256>,
    pub inputs: &'a [u8],
    shapes: &'a [u8],
    code: &'a [u8],
    steps: Vec<&'a [u8]>,
    row_steps: u8,
    accounts: Vec<Address>,
    /// The event's tuple, for the fields of one word.
    call: Abi<'a>,
}

impl<'a> Table<'a> {
    pub fn decode(id: B256, data: Abi<'a>) -> Option<Self> {
        let call = data.nested(7)?;
        let code = call.bytes(0)?;
        let (mut rest, mut steps) = (code, Vec::new());
        while let Some(&op) = rest.first() {
            steps.push(rest.split_off(..*STEP_SIZES.get(usize::from(op)).filter(|&&size| size > 0)?)?);
        }
        let accounts: Vec<_> = call.words(4)?.into_iter().map(Address::from_word).collect();
        ((1..=255).contains(&accounts.len()) && steps.len() < 255).then_some(())?;
        Some(Self {
            id,
            app: data.address(0)?,
            program_id: data.number(2)?,
            shared: call.packed_words(2)?,
            cells: call.packed_words(3)?,
            inputs: call.bytes(6)?,
            shapes: data.bytes(6)?,
            code,
            steps,
            row_steps: call.byte(1)?,
            accounts,
            call,
        })
    }

    /// The id that its contents call for.
    pub fn derived_id(&self, setup: &Setup) -> Option<B256> {
        let [sender, skipped, label, kept, marked, row_grants, reader, reader_grants] =
            [7, 8, 9, 10, 11, 12, 13, 14].map(|slot| self.call.word(slot).unwrap_or_default());
        let parts =
            [keccak256(self.code), hash_words(&self.shared), hash_words(&self.cells), keccak256(self.inputs)];
        let content = hash_words(&[&parts[..], &[sender, skipped, marked]].concat());
        let checks = self.steps_with(CHECK).fold(U256::ZERO, |mask, step| mask | U256::ONE << step);
        let header = [
            [
                word(setup.chain_id),
                setup.executor.into_word(),
                self.app.into_word(),
                content,
                label,
                self.root()?,
                word(self.rows().into()),
            ],
            [
                word(self.row_steps.into()),
                keccak256(self.shapes),
                kept,
                row_grants,
                reader,
                reader_grants,
                checks.into(),
            ],
        ];
        Some(B256::right_padding_from(&hash_words(header.as_flattened())[..23]))
    }

    /// Its results in the order of their checkpoint, or `None` if its code does not make sense.
    pub fn results(&self) -> Option<Vec<(B256, Source)>> {
        let verdict = match self.steps_with(REFUSED).next() {
            Some(step) => self.handle(FOOTER, step)?,
            None => self.named(FOOTER, 255, &[1, 0, 0, 0, 0, 0, 1]),
        };
        let mut results = Vec::new();
        if self.steps_with(INPUT).next().is_some() {
            results.push((verdict, Source::Verdict));
        } else if self.steps_with(REFUSED).next().is_some() {
            results.push((verdict, operation(1, B256::ZERO, B256::ZERO)));
        }
        let skipped = U256::from_be_bytes(self.call.word(8)?.0);
        let per_row = self.steps_with(INPUT).filter(|&step| step < self.row_steps).count();
        let input_rows = (0..).filter(|&row| !skipped.bit(row));
        let rows =
            (0..self.rows()).zip(input_rows).chain([(FOOTER, self.accounts.len() + skipped.count_ones())]);
        for (row, input_row) in rows {
            let mut inputs = (input_row * per_row) as u16..;
            for (step, &code) in (0..).zip(&self.steps).filter(|&(step, _)| self.runs(row, step)) {
                let (result, value) = (self.handle(row, step)?, |at| self.value(row, &code[at..]));
                let source = match code[0] {
                    INPUT => Source::Input { index: inputs.next()?, limbs: code[1] },
                    1 => operation(1, B256::left_padding_from(&code[1..]), B256::ZERO),
                    op @ (ADD | SUB) => operation(op, value(1)?, value(3)?),
                    5 => operation(5, value(1)?, B256::left_padding_from(&code[3..])),
                    op @ (TOTAL | DRAIN) => {
                        let mut sum = self.value(0, &code[3..])?;
                        for row in 1..self.rows() {
                            let longer = self.handle(row, step)?;
                            results.push((longer, Source::PartialSum(sum, self.value(row, &code[3..])?)));
                            sum = longer;
                        }
                        operation(if op == TOTAL { ADD } else { SUB }, value(1)?, sum)
                    }
                    CHECK => Source::Check(value(1)?),
                    BOTH => Source::Both(value(1)?, value(3)?),
                    REFUSED if result == verdict => continue,
                    REFUSED => operation(FOLD, verdict, B256::ZERO),
                    op => operation(op, value(1)?, B256::ZERO),
                };
                results.push((result, source));
            }
        }
        Some(results)
    }

    /// Each handle that its rule lets somebody read, with who that is.
    pub fn grants(&self) -> impl Iterator<Item = (B256, Address)> {
        let mask = |slot| U256::from_be_bytes(self.call.word(slot).unwrap_or_default().0);
        let (of_rows, of_reader, reader) = (mask(12), mask(14), self.call.address(13).unwrap_or_default());
        let own = (0..).zip(&self.accounts).map(move |(row, &account)| (row, account, of_rows));
        let readers = (0..self.rows()).chain([FOOTER]).map(move |row| (row, reader, of_reader));
        own.chain(readers).flat_map(move |(row, account, mask)| {
            let steps = (0..self.steps.len() as u8)
                .filter(move |&step| mask.bit(step.into()) && self.runs(row, step));
            steps.filter_map(move |step| Some((self.handle(row, step)?, account)))
        })
    }

    /// At most so many results.
    pub fn size(&self) -> usize {
        self.accounts.len() * self.steps.len()
    }

    fn rows(&self) -> u8 {
        self.accounts.len() as u8
    }

    fn runs(&self, row: u8, step: u8) -> bool {
        (row == FOOTER) == (step >= self.row_steps)
    }

    fn steps_with(&self, op: u8) -> impl Iterator<Item = u8> {
        (0..).zip(&self.steps).filter(move |(_, code)| code[0] == op).map(|(step, _)| step)
    }

    fn value(&self, row: u8, name: &[u8]) -> Option<B256> {
        let (index, columns) = (usize::from(name[1]), self.cells.len() / self.accounts.len());
        match name[0] {
            0 if self.runs(row, name[1]) => self.handle(row, name[1]),
            1 => self.shared.get(index).copied(),
            2 if index < columns => self.cells.get(usize::from(row) * columns + index).copied(),
            _ => None,
        }
    }

    fn handle(&self, row: u8, step: u8) -> Option<B256> {
        Some(self.named(row, step, self.shapes.get(7 * usize::from(step)..)?.first_chunk()?))
    }

    fn named(&self, row: u8, step: u8, shape: &[u8; 7]) -> B256 {
        let mut handle = self.id;
        handle[23..26].copy_from_slice(&[row, step, shape[0] | 0x80]);
        handle[26..].copy_from_slice(&shape[1..]);
        handle
    }

    fn root(&self) -> Option<B256> {
        let (count, notes) = self.call.array(5)?;
        let leaf = |(row, account): (u8, &Address)| {
            let note = if count == 0 { &[] } else { notes.bytes(row.into())? };
            Some(keccak256([&[0, row], account.as_slice(), keccak256(note).as_slice()].concat()))
        };
        let mut level: Vec<B256> = (0..FOOTER).zip(&self.accounts).map(leaf).collect::<Option<_>>()?;
        while level.len() > 1 {
            let parent = |pair: &[B256]| match *pair {
                [a, b] => keccak256([&[1], a.min(b).as_slice(), a.max(b).as_slice()].concat()),
                _ => pair[0],
            };
            level = level.chunks(2).map(parent).collect();
        }
        level.pop()
    }
}

fn operation(op: u8, lhs: B256, rhs: B256) -> Source {
    Source::Operation(Operation { op, lhs, rhs })
}
