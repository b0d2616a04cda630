//! The permanent grants that a key node knows of: those in recent blocks, and those that the ledger has confirmed.
//!
//! Payday makes tens of millions, so this is only a cache. Like the ledger, it keeps a hash of each grant's reader
//! and list, and a request shows the lists.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use veilpay_protocol::{
    Address, Block, Digest, Grantor, Handle, Network, RequestId, Requested, SignedRequest,
};

use super::pool::Allowed;

/// Grantors without a quota have a cache of their own, which is smaller by this factor.
const BEST_EFFORT_DIVISOR: usize = 4;

/// A direct request that its reader signed. Checking and hashing are slow, so they are done before the machine
/// is entered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedRequest {
    pub(super) id: RequestId,
    pub(super) signed: Arc<SignedRequest>,
    /// The grants that could allow it, each with a bit for each of the request's handles that it would cover.
    candidates: Vec<(Digest, u32)>,
    /// Covers the lists too. They are not signed, so a refusal must not count against the id.
    pub(super) fingerprint: Digest,
}

impl CheckedRequest {
    pub fn check(network: &Network, signed: SignedRequest) -> Option<Self> {
        let id = signed.verify(network).ok()?;
        let (reader, handles) = (signed.request.reader, &signed.request.handles);
        let lists =
            signed.request.grants.iter().map(Vec::as_slice).chain([&handles[..]]).chain(handles.chunks(1));
        let covered = |list: &[Handle]| {
            handles.iter().rev().fold(0, |bits, handle| bits << 1 | u32::from(list.contains(handle)))
        };
        let candidates: Vec<_> = lists.map(|list| (key(reader, list), covered(list))).collect();
        let words: Vec<u8> = candidates.iter().flat_map(|(key, _)| key.0.0).chain(id.0).collect();
        Some(Self { id, signed: Arc::new(signed), candidates, fingerprint: Digest::of(&words) })
    }

    pub(super) fn allowed_at(&self, block: u64, grantors: Vec<Grantor>) -> Allowed {
        let SignedRequest { request, signature, .. } = &*self.signed;
        let request = Requested {
            id: self.id,
            reader: request.reader,
            public_key: request.public_key,
            is_public: false,
            handles: request.handles.clone(),
            grantors,
            fold: request.fold,
        };
        Allowed { request, block, signature: Some(*signature) }
    }
}

fn key(reader: Address, list: &[Handle]) -> Digest {
    let mut bytes = reader.to_vec();
    list.iter().for_each(|handle| bytes.extend_from_slice(&handle.0.0));
    Digest::of(&bytes)
}

#[derive(Clone, Copy)]
struct Known {
    /// The grant holds from this block on, for as long as the block is in the chain.
    block: u64,
    grantor: Grantor,
}

pub struct Grants {
    /// By whether the grantor has a quota.
    caches: [LruCache<Digest, Known>; 2],
}

impl Grants {
    pub fn new(capacity: usize) -> Self {
        let cache = |capacity| {
            let mut cache = LruCache::unbounded();
            cache.resize(NonZeroUsize::new(capacity).unwrap_or(NonZeroUsize::MIN));
            cache
        };
        Self { caches: [capacity / BEST_EFFORT_DIVISOR, capacity].map(cache) }
    }

    pub fn learn(&mut self, block: &Block) {
        for grant in block.permanent_grants() {
            self.insert(
                key(grant.reader, &grant.handles),
                Known { block: block.number, grantor: grant.grantor },
            );
        }
    }

    pub fn revert(&mut self, block: &Block) {
        for grant in block.permanent_grants() {
            let (key, cache) = (key(grant.reader, &grant.handles), self.cache(grant.grantor));
            if cache.peek(&key).is_some_and(|known| known.block >= block.number) {
                cache.pop(&key);
            }
        }
    }

    /// Keeps what the ledger said at a final block. It does not say which list allowed a handle, so each is kept
    /// as a list of its own.
    pub fn confirm(&mut self, Allowed { request, block, .. }: &Allowed) {
        for (&handle, &grantor) in request.handles.iter().zip(&request.grantors) {
            self.insert(key(request.reader, &[handle]), Known { block: *block, grantor });
        }
    }

    /// The request as of the first block at which known grants cover all its handles.
    pub fn allow(&mut self, request: &CheckedRequest) -> Option<Allowed> {
        let mut found = Vec::new();
        for (key, covered) in &request.candidates {
            found.extend(self.caches.iter_mut().filter_map(|cache| Some((*cache.get(key)?, covered))));
        }
        let earliest = |at| {
            let covering = found.iter().filter(|(_, covered)| *covered >> at & 1 == 1);
            covering.map(|&(known, _)| known).min_by_key(|known| known.block)
        };
        let each: Vec<Known> =
            (0..request.signed.request.handles.len()).map(earliest).collect::<Option<_>>()?;
        let block = each.iter().map(|known| known.block).max()?;
        Some(request.allowed_at(block, each.iter().map(|known| known.grantor).collect()))
    }

    fn insert(&mut self, key: Digest, new: Known) {
        let known = self.cache(new.grantor).get_or_insert_mut(key, || new);
        if new.block < known.block {
            *known = new;
        }
    }

    fn cache(&mut self, grantor: Grantor) -> &mut LruCache<Digest, Known> {
        &mut self.caches[usize::from(grantor.has_quota)]
    }
}
