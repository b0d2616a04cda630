//! What recent blocks say about grants, marks and requests.
//!
//! Payday makes tens of millions of each, so this is only a cache. What it lacks can be asked of the ledger.

use std::hash::Hash;
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use veilpay_protocol::{Address, Block, Class, Digest, Grantor, Handle, RequestId, Requested, Tier};

use crate::grants::{GrantKeys, grant_key};
use crate::tables::RecentTables;

/// A person may lose a reply or reload a page. A script that reads one payslip for ever is not waiting for it.
const READS_OF_A_MARK: usize = 4;
/// A request on the ledger can take as much memory as twenty grants.
const MAX_REQUESTS: u64 = 1 << 16;
/// In a table of five. Larger ones take less.
const BYTES_PER_ROW: usize = 200;

/// A request that `block` allows, if that block becomes final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allowed {
    pub request: Arc<Requested>,
    pub block: u64,
}

/// Permanent grants on all of a read's handles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Granted {
    /// One for each handle.
    pub grantors: Vec<Grantor>,
    /// The first at which they all hold.
    pub block: u64,
}

#[derive(Clone, Copy, Debug)]
struct Grant {
    /// It holds from this block on, for as long as the block is in the chain.
    block: u64,
    grantor: Grantor,
}

#[derive(Debug)]
pub struct LedgerIndex {
    /// These three by whether the grantors have a quota, so that junk pushes out only junk.
    grants: [LruCache<Digest, Grant>; 2],
    tables: [RecentTables; 2],
    requests: [LruCache<RequestId, Allowed>; 2],
    marks: Marks,
}

/// Clones share the marks, so that a payslip can be told from the rest without waiting for whoever has the index.
#[derive(Clone, Debug)]
pub struct Marks(Arc<Mutex<LruCache<Handle, Mark>>>);

#[derive(Debug)]
struct Mark {
    /// Of the latest block that made it.
    timestamp: u64,
    /// The first requests for its handle, by a short form of their ids.
    reads: Vec<u64>,
}

impl Marks {
    /// Whether a new request for these handles would be awaited, if it is allowed.
    pub fn await_reads_of(&self, handles: &[Handle]) -> bool {
        let marks = self.0.lock();
        let is_awaited = |handle| marks.peek(handle).is_some_and(|mark| mark.reads.len() < READS_OF_A_MARK);
        !handles.is_empty() && handles.iter().all(is_awaited)
    }
}

impl LedgerIndex {
    /// It holds `capacity` lists, about as many rows of tables, and up to a quarter as many requests.
    pub fn new(capacity: u64, marks: u64) -> Self {
        let by_quota = [Class::BestEffort, Class::Covered].map(|class| class.part_of(capacity));
        Self {
            grants: by_quota.map(cache),
            tables: by_quota.map(|capacity| RecentTables::new(capacity as usize * BYTES_PER_ROW)),
            requests: by_quota.map(|capacity| cache((capacity / 4).min(MAX_REQUESTS))),
            marks: Marks(Arc::new(Mutex::new(cache(marks)))),
        }
    }

    /// `block` must be in the chain, but may be an old one.
    pub fn learn(&mut self, block: &Block) {
        for grant in block.permanent_grants() {
            let known = Grant { block: block.number, grantor: grant.grantor };
            self.insert(grant_key(grant.reader, &grant.handles), known);
        }
        for table in block.tables() {
            self.tables[usize::from(table.grantor.has_quota)].learn(block.number, table);
        }
        for request in block.requests() {
            let allowed = Allowed { request: Arc::new(request.clone()), block: block.number };
            self.requests[usize::from(has_quota(request))].put(request.id, allowed);
        }
        let covered = block.programs().filter(|program| program.tier() == Tier::Covered);
        for &handle in covered.flat_map(|program| &program.awaited) {
            let mut marks = self.marks.0.lock();
            let mark = marks.get_or_insert_mut(handle, || Mark { timestamp: 0, reads: Vec::new() });
            mark.timestamp = mark.timestamp.max(block.timestamp);
        }
    }

    /// Learns the payslips of a final block that is older than all that it knows, and will forget them first. Returns
    /// whether it had room for them all.
    pub fn recall_payslips(&mut self, block: &Block) -> bool {
        let (mut marks, grants) = (self.marks.0.lock(), &mut self.grants[1]);
        let covered = block.programs().filter(|program| program.tier() == Tier::Covered);
        let mark = || Mark { timestamp: block.timestamp, reads: Vec::new() };
        let has_room =
            covered.flat_map(|it| &it.awaited).all(|&handle| add_as_oldest(&mut marks, handle, mark()));
        let mut of_payslips = (block.permanent_grants())
            .filter(|grant| grant.grantor.has_quota && grant.handles.iter().any(|it| marks.contains(it)));
        let mut tables = block.tables().filter(|it| it.grantor.has_quota && !it.marked.is_zero());
        has_room
            & tables.all(|it| self.tables[1].add_as_oldest(block.number, it))
            & of_payslips.all(|grant| {
                let known = Grant { block: block.number, grantor: grant.grantor };
                add_as_oldest(grants, grant_key(grant.reader, &grant.handles), known)
            })
    }

    /// Marks stay, since they allow nothing.
    pub fn revert(&mut self, block: &Block) {
        for grant in block.permanent_grants() {
            let key = grant_key(grant.reader, &grant.handles);
            let grants = &mut self.grants[usize::from(grant.grantor.has_quota)];
            if grants.peek(&key).is_some_and(|known| known.block >= block.number) {
                grants.pop(&key);
            }
        }
        for table in block.tables() {
            self.tables[usize::from(table.grantor.has_quota)].revert(block.number, table.table.id());
        }
        for request in block.requests() {
            self.requests[usize::from(has_quota(request))].pop(&request.id);
        }
    }

    /// Keeps what the ledger said of a direct request at a final block. It does not say which list allowed a
    /// handle, so each is kept as a list of its own.
    pub fn confirm(&mut self, reader: Address, handles: &[Handle], grantors: &[Grantor], block: u64) {
        for (&handle, &grantor) in handles.iter().zip(grantors) {
            self.insert(grant_key(reader, &[handle]), Grant { block, grantor });
        }
    }

    /// `None` unless known permanent grants cover all the handles.
    pub fn granted(&mut self, keys: &GrantKeys) -> Option<Granted> {
        let mut found = Vec::new();
        for (key, covered) in &keys.keys {
            found.extend(self.grants.iter_mut().filter_map(|grants| Some((*grants.get(key)?, *covered))));
        }
        for (at, &handle) in keys.handles.iter().enumerate() {
            let known = self.tables.iter_mut().filter_map(|tables| tables.get(handle.table()?));
            let allowing = known.filter(|(_, table)| keys.is_allowed_by(table, handle));
            found.extend(allowing.map(|(block, table)| (Grant { block, grantor: table.grantor }, 1 << at)));
        }
        let earliest = |at| {
            let covering = found.iter().filter(|(_, covered)| *covered >> at & 1 == 1);
            covering.map(|&(grant, _)| grant).min_by_key(|grant| grant.block)
        };
        let each: Vec<Grant> = (0..keys.handles.len()).map(earliest).collect::<Option<_>>()?;
        let block = each.iter().map(|grant| grant.block).max()?;
        Some(Granted { grantors: each.iter().map(|grant| grant.grantor).collect(), block })
    }

    /// The request, if a known block holds it.
    pub fn requested(&self, id: RequestId) -> Option<Allowed> {
        self.requests.iter().find_map(|requests| requests.peek(&id)).cloned()
    }

    pub fn marks(&self) -> Marks {
        self.marks.clone()
    }

    /// The timestamp of the oldest mark on any of these handles.
    pub fn marked_at(&self, handles: &[Handle]) -> Option<u64> {
        let marks = self.marks.0.lock();
        handles.iter().filter_map(|handle| Some(marks.peek(handle)?.timestamp)).min()
    }

    /// The one definition of a request's class. Asking again gives the same, however much later.
    pub fn class_of(&self, request: &Requested) -> Class {
        let is_among_first =
            |Mark { reads, .. }: &Mark| reads.len() < READS_OF_A_MARK || reads.contains(&tag(request.id));
        if !has_quota(request) {
            Class::BestEffort
        } else if !request.is_public
            && request
                .handles
                .iter()
                .all(|handle| self.marks.0.lock().peek(handle).is_some_and(is_among_first))
        {
            Class::Awaited
        } else {
            Class::Covered
        }
    }

    /// Counts an awaited request among the first reads of its handles. Its signature must have been checked.
    pub fn count_read(&mut self, request: &Requested) {
        let mut marks = self.marks.0.lock();
        for handle in &request.handles {
            if let Some(mark) = marks.get_mut(handle).filter(|mark| !mark.reads.contains(&tag(request.id))) {
                mark.reads.push(tag(request.id));
            }
        }
    }

    /// An awaited read has been served. It still counts, but the same read is another if it comes again.
    pub fn retire_read(&mut self, id: RequestId, handles: &[Handle]) {
        let mut marks = self.marks.0.lock();
        for handle in handles {
            let reads = marks.peek_mut(handle).into_iter().flat_map(|mark| &mut mark.reads);
            reads.filter(|read| **read == tag(id)).for_each(|read| *read = 0);
        }
    }

    fn insert(&mut self, key: Digest, new: Grant) {
        let known = self.grants[usize::from(new.grantor.has_quota)].get_or_insert_mut(key, || new);
        if new.block < known.block {
            *known = new;
        }
    }
}

fn has_quota(request: &Requested) -> bool {
    !request.grantors.is_empty() && request.grantors.iter().all(|grantor| grantor.has_quota)
}

/// Grinding out two ids with one tag buys one more early read, and no more.
fn tag(id: RequestId) -> u64 {
    id.0.as_chunks().0.iter().fold(0, |tag, &word| tag ^ u64::from_le_bytes(word))
}

/// Returns whether the cache has the key now. Nothing gives way to it.
fn add_as_oldest<K: Hash + Eq + Copy, V>(cache: &mut LruCache<K, V>, key: K, value: V) -> bool {
    if !cache.contains(&key) && cache.len() < cache.cap().get() {
        cache.put(key, value);
        cache.demote(&key);
    }
    cache.contains(&key)
}

/// It takes memory only as it fills.
fn cache<K: Hash + Eq, V>(capacity: u64) -> LruCache<K, V> {
    let mut cache = LruCache::unbounded();
    cache.resize(NonZeroUsize::new(capacity as usize).unwrap_or(NonZeroUsize::MIN));
    cache
}
