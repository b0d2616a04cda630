//! Recent tables, whose rules allow reads.

use std::sync::Arc;

use lru::LruCache;
use veilpay_protocol::table::{TableGrants, TableId};

/// Bounded in bytes, since a table's notes can make it a hundred times as large as another.
#[derive(Debug)]
pub(crate) struct RecentTables {
    /// Each with the block from which it holds.
    tables: LruCache<TableId, (u64, Arc<TableGrants>)>,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl RecentTables {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { tables: LruCache::unbounded(), size_bytes: 0, capacity_bytes }
    }

    pub fn get(&mut self, id: TableId) -> Option<(u64, &TableGrants)> {
        self.tables.get(&id).map(|(block, table)| (*block, &**table))
    }

    /// The newest stays even if it is too large.
    pub fn learn(&mut self, block: u64, table: &Arc<TableGrants>) {
        let known = self.tables.get_or_insert_mut(table.table.id(), || {
            self.size_bytes += table.size_bytes();
            (block, table.clone())
        });
        known.0 = known.0.min(block);
        while self.size_bytes > self.capacity_bytes && self.tables.len() > 1 {
            self.size_bytes -= self.tables.pop_lru().map_or(0, |(_, (_, oldest))| oldest.size_bytes());
        }
    }

    /// Returns whether it has the table now. Nothing gives way to it.
    pub fn add_as_oldest(&mut self, block: u64, table: &Arc<TableGrants>) -> bool {
        let id = table.table.id();
        if !self.tables.contains(&id) && self.size_bytes + table.size_bytes() <= self.capacity_bytes {
            self.learn(block, table);
            self.tables.demote(&id);
        }
        self.tables.contains(&id)
    }

    /// A table that an earlier block ran too stays.
    pub fn revert(&mut self, block: u64, id: TableId) {
        if self.tables.peek(&id).is_some_and(|known| known.0 >= block) {
            self.size_bytes -= self.tables.pop(&id).map_or(0, |(_, table)| table.size_bytes());
        }
    }
}
