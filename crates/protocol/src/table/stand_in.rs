//! A table's event without the executor, for whoever stands in for the ledger. It checks no right and rounds no bound.

use alloy_primitives::{Address, B256};

use super::code::{self, Step, Value};
use super::{SHAPE_BYTES, Table, TableGrants};
use crate::abi::Executor::{self, TableRan};
use crate::{Handle, INPUT_BOUND, MAX_BOUND, MAX_LIMBS, Operation};

impl Table {
    /// The event of `call` if `app` made it and had a quota. `None` if the executor would refuse its code or its shapes.
    pub fn event_of(
        chain_id: u64,
        executor: Address,
        app: Address,
        call: Executor::Table,
    ) -> Option<TableRan> {
        let mut event = TableRan {
            id: Default::default(),
            app,
            sponsor: app,
            programId: 0,
            buildsOn: Vec::new(),
            grantor: Executor::Grantor { account: app, hasQuota: true },
            shapes: shapes(&call)?.into(),
            table: call,
        };
        event.id = Self::new(chain_id, executor, TableGrants::from_abi(&event).ok()?.table.header).id;
        Some(event)
    }
}

/// A shape is worked on as a handle that has nothing else.
fn shapes(call: &Executor::Table) -> Option<Vec<u8>> {
    let handles = |packed: &[u8]| Vec::from_iter(packed.as_chunks().0.iter().map(|word| Handle(word.into())));
    let (shared, cells, rows) = (handles(&call.shared), handles(&call.cells), call.accounts.len());
    let (columns, mut results) = (cells.len().checked_div(rows)?, Vec::<Handle>::new());
    for step in code::parse(&call.code).ok()? {
        let of = |value| match value {
            Value::Step(index) => results.get(usize::from(index)).copied(),
            Value::Shared(index) => shared.get(usize::from(index)).copied(),
            Value::Column(index) if usize::from(index) < columns => {
                let column = || cells.iter().skip(index.into()).step_by(columns);
                shape(
                    column().map(|it| it.limbs()).max()?.into(),
                    column().map(|it| it.bound()).max()?.into(),
                )
            }
            Value::Column(_) => None,
        };
        let (limbs, bound) = match step {
            Step::Input(limbs) => (limbs.into(), INPUT_BOUND.into()),
            Step::Compute(operation) => operation.try_map(|value| of(value).ok_or(())).ok()?.shape()?,
            Step::Total(start, part) | Step::Drain(start, part) => {
                let all = shape(of(part)?.limbs().into(), u128::from(of(part)?.bound()) * rows as u128)?;
                Operation::Add(of(start)?, all).shape()?
            }
            Step::Check(_) | Step::Both(..) => (1, 0),
            Step::Refused => (1, 1),
        };
        results.push(shape(limbs, bound)?);
    }
    Some(results.iter().flat_map(|it| &it.0[32 - SHAPE_BYTES..]).copied().collect())
}

fn shape(limbs: u16, bound: u128) -> Option<Handle> {
    let fits = (1..=MAX_LIMBS.into()).contains(&limbs) && bound <= MAX_BOUND.into();
    fits.then(|| Handle(B256::left_padding_from(&(u128::from(limbs) << 48 | bound).to_be_bytes())))
}
