//! From a table's handle alone to its grants.
//!
//! The executor says in which block a table first ran, and that block's log has its header and rows. The id hashes both,
//! so an endpoint cannot change who may read what. A final table never changes, so none is asked for twice while it is kept.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use futures::future::try_join_all;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use veilpay_protocol::abi::Decryption::Read;
use veilpay_protocol::abi::Executor::{Access, TableRan, appThatGrantedCall, tableOfCall};
use veilpay_protocol::table::{TableGrants, TableId};
use veilpay_protocol::{ANYONE, Contracts, Handle, Network};

use crate::checkpoints::CALLS_AT_ONCE;
use crate::{Answered, AskedAt, Header, Rpc, RpcError, Tag};

/// A table of a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalTable {
    /// Its grants hold from this block on.
    pub block: u64,
    /// Their grantor is the endpoint's word.
    pub grants: Arc<TableGrants>,
}

/// Looks tables up on the ledger, and keeps those that were used last. Clones share them.
#[derive(Clone, Debug)]
pub struct Tables {
    rpc: Rpc,
    chain_id: u64,
    contracts: Contracts,
    cache: Arc<Mutex<Cache>>,
}

#[derive(Debug)]
struct Cache {
    tables: LruCache<TableId, FinalTable>,
    size_bytes: usize,
    capacity_bytes: usize,
    /// A table's workers all ask at about the same time, and share one download.
    downloads: HashMap<TableId, Weak<OnceCell<FinalTable>>>,
}

impl Tables {
    /// A table of 50 rows without notes takes about 3.5 KB.
    pub fn new(rpc: Rpc, network: &Network, capacity_bytes: usize) -> Self {
        let cache =
            Cache { tables: LruCache::unbounded(), size_bytes: 0, capacity_bytes, downloads: HashMap::new() };
        Self { rpc, chain_id: network.chain_id, contracts: network.contracts, cache: Arc::new(cache.into()) }
    }

    /// The same tables, looked up through another endpoint or under another limit.
    pub fn through(&self, rpc: Rpc) -> Self {
        Self { rpc, ..self.clone() }
    }

    /// The table, if it is kept. It makes no call.
    pub fn known(&self, id: TableId) -> Option<FinalTable> {
        self.cache.lock().tables.get(&id).cloned()
    }

    /// `None` if no final block has it, as of one that is at least as new as any that the endpoint has shown.
    pub async fn get(&self, id: TableId) -> Result<Option<FinalTable>, RpcError> {
        Ok(self.get_all([id]).await?.remove(&id))
    }

    /// Those of these tables that [`Self::get`] would find.
    pub async fn get_all(
        &self,
        ids: impl IntoIterator<Item = TableId>,
    ) -> Result<BTreeMap<TableId, FinalTable>, RpcError> {
        let (mut found, mut unknown) = (BTreeMap::new(), Vec::new());
        for id in BTreeSet::from_iter(ids) {
            match self.known(id) {
                Some(table) => _ = found.insert(id, table),
                None => unknown.push(id),
            }
        }
        let fetch = async |(id, block)| {
            let download = self.cache.lock().download(id);
            let read = async || {
                let grants = self.read(id, &self.rpc.final_header(block).await?).await?.into();
                Ok::<_, RpcError>(FinalTable { block, grants })
            };
            let table = download.get_or_try_init(read).await?.clone();
            self.cache.lock().keep(table.clone());
            Ok::<_, RpcError>((id, table))
        };
        for ids in unknown.chunks(CALLS_AT_ONCE) {
            let fetches: Vec<_> = self.blocks_of(ids, Tag::Finalized).await?.into_iter().map(fetch).collect();
            found.extend(try_join_all(fetches).await?);
        }
        Ok(found)
    }

    /// The tables of these handles that the chain up to `head` has, whether or not they are final. None is kept.
    pub async fn as_of(&self, head: &Header, handles: &[Handle]) -> Result<Vec<TableGrants>, RpcError> {
        let ids = BTreeSet::from_iter(handles.iter().filter_map(|handle| handle.table()));
        let read = async |(id, block)| self.read(id, &self.rpc.ancestor(head, block).await?).await;
        let reads: Vec<_> =
            self.blocks_of(&Vec::from_iter(ids), head.tag()).await?.into_iter().map(read).collect();
        try_join_all(reads).await
    }

    /// [`Rpc::may_read`] for reads that do not show their rows. The ledger is asked only about the handles that no
    /// final table's rule allows, and the answer's block is no older than those tables. A request that goes on the
    /// ledger must show its rows, so this does not say whether the ledger would take it.
    pub async fn may_read(
        &self,
        reads: impl IntoIterator<Item = Read>,
        at: impl Into<AskedAt<'_>>,
    ) -> Result<Answered<Access>, RpcError> {
        let (mut reads, at) = (Vec::from_iter(reads), at.into());
        // Everyone has that reader's key, so it may read only public values, whatever it was granted.
        let private = reads.iter().filter(|read| read.reader != ANYONE).flat_map(|read| &read.handles);
        let tables = self.get_all(Vec::from_iter(private.filter_map(|&it| Handle(it).table()))).await?;
        let mut by_rule = Vec::with_capacity(reads.len());
        for Read { reader, handles, .. } in &mut reads {
            let table_of = |handle: Handle| {
                tables
                    .get(&handle.table()?)
                    .filter(|it| *reader != ANYONE && it.grants.allows(*reader, handle))
            };
            by_rule.push(Vec::from_iter(handles.iter().map(|&handle| table_of(Handle(handle)))));
            handles.retain(|&handle| table_of(Handle(handle)).is_none());
        }
        reads.retain(|read| !read.handles.is_empty());
        let Answered { block, answers } = self.rpc.may_read(&self.contracts, reads, at).await?;
        let mut of_ledger = answers.into_iter();
        let answer = |tables: &Vec<Option<&FinalTable>>| {
            let mut access = match tables.contains(&None) {
                true => of_ledger.next().unwrap_or_default(),
                false => Access { isAllowed: !tables.is_empty(), isPermanent: true, ..Access::default() },
            };
            if access.isAllowed && tables.iter().any(Option::is_some) {
                let mut others = std::mem::take(&mut access.grantors).into_iter();
                let grantor = |table: &Option<&FinalTable>| {
                    table.map(|it| it.grants.grantor.into()).or_else(|| others.next())
                };
                (access.grantors, access.isPublic) = (tables.iter().filter_map(grantor).collect(), false);
            }
            access
        };
        let block = by_rule.iter().flatten().flatten().map(|table| table.block).fold(block, u64::max);
        Ok(Answered { block, answers: by_rule.iter().map(answer).collect() })
    }

    /// What the ledger itself says, without the rule of any table that a read does not show.
    pub async fn may_request(&self, reads: Vec<Read>, at: AskedAt<'_>) -> Result<Answered<Access>, RpcError> {
        self.rpc.may_read(&self.contracts, reads, at).await
    }

    /// Whether `app` has granted the reader each of the read's handles for ever, by a final table or by the lists that the
    /// ledger looks at.
    pub async fn is_granted_by(&self, app: Address, read: &Read, tag: Tag) -> Result<bool, RpcError> {
        let Read { reader, handles, grants } = read;
        let tables =
            self.get_all(Vec::from_iter(handles.iter().filter_map(|&it| Handle(it).table()))).await?;
        let is_by_rule = |handle: Handle| {
            let table = handle.table().and_then(|id| tables.get(&id));
            table.is_some_and(|it| it.grants.table.header().app == app && it.grants.allows(*reader, handle))
        };
        let others = Vec::from_iter(handles.iter().filter(|&&handle| !is_by_rule(Handle(handle))));
        if others.is_empty() {
            return Ok(true);
        }
        let lists = grants.iter().map(Vec::as_slice).chain([&handles[..]]).chain(handles.chunks(1));
        let calls: Vec<_> =
            lists.map(|list| appThatGrantedCall { reader: *reader, list: list.to_vec() }).collect();
        let executor = self.rpc.newest(&self.contracts, tag).await?.executor;
        let apps = self.rpc.call_each(executor, &calls, tag).await?;
        let granted: Vec<_> =
            calls.iter().zip(apps).filter(|&(_, its)| its == app).flat_map(|it| &it.0.list).collect();
        Ok(others.iter().all(|handle| granted.contains(handle)))
    }

    /// The one that runs tables, once it exists.
    fn executor(&self) -> Address {
        self.contracts.second.map_or(self.contracts.executor, |second| second.executor)
    }

    /// Those of these tables that the state at `tag` has, each with the block in which it first ran.
    async fn blocks_of(&self, ids: &[TableId], tag: Tag) -> Result<Vec<(TableId, u64)>, RpcError> {
        if ids.is_empty() || self.rpc.newest(&self.contracts, tag).await?.executor != self.executor() {
            return Ok(Vec::new());
        }
        let calls: Vec<_> = ids.iter().map(|&id| tableOfCall { id }).collect();
        let blocks =
            self.rpc.call_each(self.executor(), &calls, tag).await?.into_iter().map(|ran| ran.blockNumber);
        Ok(ids.iter().copied().zip(blocks).filter(|&(_, block)| block != 0).collect())
    }

    async fn read(&self, id: TableId, block: &Header) -> Result<TableGrants, RpcError> {
        let topics = [TableRan::SIGNATURE_HASH, B256::right_padding_from(id.as_slice())].map(Some);
        let logs = self.rpc.logs(block, self.executor(), &topics).await?;
        // The state has it, so an endpoint that shows no log has pruned it.
        let event = TableRan::decode_log_data(&logs.first().ok_or(RpcError::Missing)?.data);
        let grants =
            TableGrants::from_abi(&event.map_err(RpcError::malformed)?).map_err(RpcError::malformed)?;
        if grants.table.id() != id || !grants.table.is_derived(self.chain_id, self.contracts.executor) {
            return Err(RpcError::malformed("a table's id does not follow from its event"));
        }
        Ok(grants)
    }
}

impl Cache {
    /// A table may run again, and holds from its first block.
    fn keep(&mut self, table: FinalTable) {
        let id = table.grants.table.id();
        if self.tables.contains(&id) {
            return;
        }
        self.size_bytes += table.grants.size_bytes();
        self.tables.put(id, table);
        while self.size_bytes > self.capacity_bytes
            && let Some((_, oldest)) = self.tables.pop_lru()
        {
            self.size_bytes -= oldest.grants.size_bytes();
        }
    }

    fn download(&mut self, id: TableId) -> Arc<OnceCell<FinalTable>> {
        self.downloads.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            if self.downloads.len() == self.downloads.capacity() {
                self.downloads.retain(|_, download| download.strong_count() > 0);
            }
            let download = Arc::default();
            self.downloads.insert(id, Arc::downgrade(&download));
            download
        })
    }
}
