//! Who may read what, rebuilt from the ledger's events alone.

use alloy_primitives::map::{B256Map, HashMap};
use alloy_primitives::{Address, B256};

#[derive(Default)]
pub struct AccessList {
    /// Who vouches for each (handle, account), and since which block. One grantor's revocation leaves the
    /// others' grants standing.
    grants: HashMap<(B256, Address), Vec<(Address, u64)>>,
    /// The first block in which a permanent grant covered each (handle, reader).
    permanent_since: HashMap<(B256, Address), u64>,
    public_since: B256Map<u64>,
}

impl AccessList {
    pub fn grant(&mut self, handle: B256, account: Address, grantor: Address, block: u64) {
        let grants = self.grants.entry((handle, account)).or_insert_with(|| Vec::with_capacity(1));
        if grants.iter().all(|&(other, _)| other != grantor) {
            grants.push((grantor, block));
        }
    }

    pub fn grant_forever(&mut self, handle: B256, reader: Address, block: u64) {
        self.permanent_since.entry((handle, reader)).or_insert(block);
    }

    pub fn revoke(&mut self, handle: B256, account: Address, grantor: Address) {
        if let Some(grants) = self.grants.get_mut(&(handle, account)) {
            grants.retain(|&(other, _)| other != grantor);
        }
    }

    pub fn publish(&mut self, handle: B256, block: u64) {
        self.public_since.entry(handle).or_insert(block);
    }

    pub fn is_public(&self, handle: B256) -> bool {
        self.public_since.contains_key(&handle)
    }

    /// The block of the first permanent grant of `handle` to `reader`, if there is one.
    pub fn permanent_since(&self, handle: B256, reader: Address) -> Option<u64> {
        self.permanent_since.get(&(handle, reader)).copied()
    }

    /// The first block by which permanent grants cover all of `handles`, if they ever do.
    pub fn all_permanent_since(&self, handles: &[B256], reader: Address) -> Option<u64> {
        let each: Option<Vec<u64>> =
            handles.iter().map(|&handle| self.permanent_since(handle, reader)).collect();
        each?.into_iter().max()
    }

    /// The block of the oldest right to read that still stands, if any does.
    pub fn readable_since(&self, handle: B256, account: Address) -> Option<u64> {
        let granted = self.grants.get(&(handle, account)).into_iter().flatten().map(|&(_, block)| block);
        granted
            .chain(self.permanent_since(handle, account))
            .chain(self.public_since.get(&handle).copied())
            .min()
    }
}
