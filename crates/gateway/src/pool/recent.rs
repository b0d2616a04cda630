//! What the latest blocks say about grants, marks and requests.
//!
//! With it a payslip needs no call to the ledger, so no crowd of strangers can stand in its way. It is only a
//! shortcut: what it lacks is screened, and key nodes check everything again.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

use alloy_primitives::Keccak256;
use veilpay_protocol::{Address, B256, Block, Grantor, Handle, RequestId, SignedRequest, Tier};

use super::Verdict;

/// Final blocks are forgotten beyond either bound. What the others hold is bounded by their gas.
const FINAL_BLOCKS: u64 = 32;
const MAX_FACTS: usize = 1 << 17;

#[derive(Debug, Default)]
pub struct RecentBlocks {
    /// By the hash of the reader and the list, as the ledger keeps them.
    grants: Facts<B256, Grantor>,
    marks: Facts<Handle, ()>,
    /// Whether the request is for public handles, and their grantors.
    requests: Facts<RequestId, (bool, Vec<Grantor>)>,
}

impl RecentBlocks {
    pub fn commit(&mut self, block: &Block) {
        for grant in block.permanent_grants() {
            self.grants.insert(grant_key(grant.reader, &grant.handles), block.number, grant.grantor);
        }
        for program in block.programs().filter(|program| program.tier() == Tier::Covered) {
            program.awaited.iter().for_each(|&handle| self.marks.insert(handle, block.number, ()));
        }
        for request in block.requests() {
            self.requests.insert(request.id, block.number, (request.is_public, request.grantors.clone()));
        }
    }

    pub fn revert(&mut self, block: u64) {
        self.grants.revert(block);
        self.marks.revert(block);
        self.requests.revert(block);
    }

    pub fn finalize(&mut self, block: u64) {
        self.grants.finalize(block);
        self.marks.finalize(block);
        self.requests.finalize(block);
    }

    /// The grantor of each handle, if recent grants alone cover them all.
    pub fn cover(&self, signed: &SignedRequest) -> Option<Vec<Grantor>> {
        self.grants_on(signed).map(|grant| Some(grant?.1)).collect()
    }

    /// The newest block with a recent grant on any of the handles.
    pub fn newest_grant(&self, signed: &SignedRequest) -> Option<u64> {
        self.grants_on(signed).flatten().map(|(block, _)| block).max()
    }

    pub fn are_marked(&self, handles: &[Handle]) -> bool {
        handles.iter().all(|handle| self.marks.by_key.contains_key(handle))
    }

    /// What screening would say of a request that one of these blocks holds.
    pub fn request(&self, id: RequestId) -> Option<Verdict> {
        let (block, (is_public, grantors)) = self.requests.by_key.get(&id)?.clone();
        Some(Verdict {
            requested_at: Some(block),
            is_allowed: true,
            is_permanent: false,
            is_public,
            grantors,
        })
    }

    /// For each handle, its oldest recent grant. The lists that count are those that the ledger looks at.
    fn grants_on(&self, signed: &SignedRequest) -> impl Iterator<Item = Option<(u64, Grantor)>> {
        let (reader, handles) = (signed.request.reader, &signed.request.handles);
        let find = move |list: &[Handle]| self.grants.by_key.get(&grant_key(reader, list)).copied();
        let lists = signed.request.grants.iter().chain([handles]);
        let granted: Vec<_> = lists.filter_map(|list| Some((list, find(list)?))).collect();
        handles.iter().map(move |handle| {
            let listed = granted.iter().filter(|(list, _)| list.contains(handle)).map(|&(_, grant)| grant);
            listed.chain(find(&[*handle])).min_by_key(|&(block, _)| block)
        })
    }
}

fn grant_key(reader: Address, list: &[Handle]) -> B256 {
    let mut hasher = Keccak256::new();
    hasher.update(reader);
    list.iter().for_each(|handle| hasher.update(handle.0));
    hasher.finalize()
}

/// Values by key, each with the first block that gave it.
#[derive(Debug)]
struct Facts<K, V> {
    by_key: HashMap<K, (u64, V)>,
    in_order: VecDeque<(u64, K)>,
}

impl<K, V> Default for Facts<K, V> {
    fn default() -> Self {
        Self { by_key: HashMap::new(), in_order: VecDeque::new() }
    }
}

impl<K: Hash + Eq + Copy, V> Facts<K, V> {
    fn insert(&mut self, key: K, block: u64, value: V) {
        if let Entry::Vacant(place) = self.by_key.entry(key) {
            place.insert((block, value));
            self.in_order.push_back((block, key));
        }
    }

    fn revert(&mut self, reverted: u64) {
        while let Some(&(_, key)) = self.in_order.back().filter(|&&(block, _)| block >= reverted) {
            self.by_key.remove(&key);
            self.in_order.pop_back();
        }
    }

    fn finalize(&mut self, finalized: u64) {
        while let Some(&(block, key)) = self.in_order.front()
            && (block + FINAL_BLOCKS <= finalized || (block <= finalized && self.in_order.len() > MAX_FACTS))
        {
            self.by_key.remove(&key);
            self.in_order.pop_front();
        }
    }
}
