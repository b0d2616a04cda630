//! What a key may read: lists that were granted to it, and the rows of tables whose rule names it.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use alloy_primitives::{Address, B256, Bytes, FixedBytes};
use alloy_sol_types::{SolCall, SolEvent};
use futures::future::{Either, select};

use crate::{
    Error, Firm, Host, HostError,
    abi::network::{self, Table, TableRan},
    firm::{CALLS_PER_QUERY, HANDLES_PER_REQUEST, decode, events, in_parallel},
};

/// The first bytes of all of a table's handles.
pub(crate) type TableId = FixedBytes<23>;

/// Set in a handle's width.
pub(crate) const IN_TABLE: u8 = 0x80;

/// Where a handle lies in its table (`Tables.sol`).
#[derive(Clone, Copy)]
pub(crate) struct Cell {
    pub table: TableId,
    pub row: usize,
    step: usize,
}

impl Cell {
    /// `None` for the result of an ordinary program.
    pub fn of(handle: B256) -> Option<Self> {
        let (table, row, step) =
            (FixedBytes::from_slice(&handle[..23]), handle[23].into(), handle[24].into());
        (handle[25] & IN_TABLE != 0).then_some(Self { table, row, step })
    }

    /// Whether the rule of its table lets `reader` read it.
    fn is_granted(self, table: &Table, reader: Address) -> bool {
        table.reader == reader && table.readerGrants.bit(self.step)
            || table.accounts.get(self.row) == Some(&reader) && table.rowGrants.bit(self.step)
    }
}

impl<H: Host> Firm<H> {
    pub(crate) async fn has_granted(&self, reader: Address, list: &[B256]) -> Result<bool, Error> {
        Ok(self.have_granted(reader, [list.to_vec()]).await?[0])
    }

    /// A rule counts only while the ledger has its table's log, since a reader must show it.
    pub(crate) async fn have_granted(
        &self,
        reader: Address,
        lists: impl IntoIterator<Item = Vec<B256>>,
    ) -> Result<Vec<bool>, Error> {
        let lists = Vec::from_iter(lists);
        let by_rule = self.granted_by_rule(reader, &lists.concat()).await?;
        let ruled = Vec::from_iter(lists.iter().map(|list| list.iter().all(|it| by_rule.contains(it))));
        let others = lists.into_iter().zip(&ruled).filter(|(_, is_ruled)| !**is_ruled);
        let calls = Vec::from_iter(others.map(|(list, _)| network::appThatGrantedCall { reader, list }));
        let mut apps = self.view_executor(&calls).await?.into_iter();
        Ok(ruled.into_iter().map(|is_ruled| is_ruled || apps.next() == Some(self.address)).collect())
    }

    /// Those of `handles` whose tables name `reader`.
    pub(crate) async fn granted_by_rule(
        &self,
        reader: Address,
        handles: &[B256],
    ) -> Result<BTreeSet<B256>, Error> {
        let cells = Vec::from_iter(handles.iter().filter_map(|&it| Some((it, Cell::of(it)?))));
        let tables =
            self.tables(Vec::from_iter(BTreeSet::from_iter(cells.iter().map(|(_, it)| it.table)))).await?;
        let is_granted = |cell: &Cell| tables.get(&cell.table).is_some_and(|it| cell.is_granted(it, reader));
        Ok(cells.iter().filter(|(_, cell)| is_granted(cell)).map(|it| it.0).collect())
    }

    /// Those of many salaries and limits that `reader` was not granted. One call clears as many as one read takes.
    pub(crate) async fn hidden_terms(
        &self,
        reader: Address,
        terms: &[B256],
    ) -> Result<BTreeSet<B256>, Error> {
        let groups = terms.chunks(HANDLES_PER_REQUEST);
        let call =
            |some: &[B256]| network::accessOfCall { reader, handles: some.to_vec(), grants: Vec::new() };
        let cleared = self.view_executor(&Vec::from_iter(groups.clone().map(call))).await?;
        let doubtful =
            groups.zip(cleared).filter(|(_, access)| !access.isPermanent).flat_map(|(some, _)| some);
        let doubtful = Vec::from_iter(doubtful.copied());
        let granted = self.have_granted(reader, Vec::from_iter(doubtful.iter().map(|&it| vec![it]))).await?;
        Ok(doubtful.into_iter().zip(granted).filter(|(_, is_granted)| !is_granted).map(|it| it.0).collect())
    }

    /// Opens a list, or gives `None` if `reader` was not granted it. Nearly always it was, so both are asked at once.
    pub(crate) async fn open_if_granted(
        &self,
        reader: Address,
        list: &[B256],
    ) -> Result<Option<Vec<i128>>, Error> {
        match select(pin!(self.open_list(reader, list)), pin!(self.has_granted(reader, list))).await {
            Either::Left((Ok(values), _)) => Ok(Some(values)),
            Either::Left((Err(error), is_granted)) => is_granted.await?.then_some(Err(error)).transpose(),
            Either::Right((Ok(true), values)) => values.await.map(Some),
            Either::Right((Ok(false), _)) => Ok(None),
            Either::Right((Err(error), values)) => values.await.map(Some).map_err(|_| error),
        }
    }

    /// One of the firm's tables, from the block that ran it. `None` if the ledger has pruned that.
    pub(crate) async fn table(&self, id: TableId, block: u64) -> Result<Option<Table>, Error> {
        let executor = self.host.network().newest_executor();
        let topics = vec![Some(TableRan::SIGNATURE_HASH), Some(B256::right_padding_from(id.as_slice()))];
        // An id hashes all of its table, so a log from any fork will do. Only the final block's lack of one is a verdict.
        let logs = match self.host.logs_between((block, block), executor, topics.clone()).await {
            Ok(logs) if !logs.is_empty() => logs.into_iter().map(|(_, it)| it).collect(),
            _ => match self.host.logs(block, executor, topics).await {
                Err(HostError::Pruned) => return Ok(None),
                logs => logs?,
            },
        };
        let mut ran = events::<TableRan>(executor, logs.iter().map(|it| &it.log));
        Ok(ran.find(|it| it.app == self.address).map(|it| it.table))
    }

    async fn tables(&self, ids: Vec<TableId>) -> Result<BTreeMap<TableId, Table>, Error> {
        let places =
            self.view_executor(&Vec::from_iter(ids.iter().map(|&id| network::tableOfCall { id }))).await?;
        let tables = Vec::from_iter(ids.iter().zip(places).map(|(&id, it)| self.table(id, it.blockNumber)));
        let tables = in_parallel(tables.into_iter()).await?;
        Ok(ids.into_iter().zip(tables).filter_map(|(id, table)| Some((id, table?))).collect())
    }

    /// The newest Executor answers for both. On an upgraded network it has no code until a firm or a token needs it.
    pub(crate) async fn view_executor<C: SolCall>(&self, calls: &[C]) -> Result<Vec<C::Return>, Error> {
        let pages = Vec::from_iter(
            calls
                .chunks(CALLS_PER_QUERY)
                .map(|some| self.ask_executor(some.iter().map(|it| it.abi_encode().into()).collect())),
        );
        in_parallel(pages.into_iter()).await?.iter().flatten().map(decode::<C>).collect()
    }

    async fn ask_executor(&self, calls: Vec<Bytes>) -> Result<Vec<Bytes>, Error> {
        let network = self.host.network();
        match self.host.view(network.newest_executor(), calls.clone()).await? {
            outputs if outputs[0].is_empty() => Ok(self.host.view(network.executor, calls).await?),
            outputs => Ok(outputs),
        }
    }
}
