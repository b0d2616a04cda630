//! Who may read what, rebuilt from the ledger's events alone.

use alloy_primitives::map::{B256Set, HashMap};
use alloy_primitives::{Address, B256};

#[derive(Default)]
pub struct AccessList {
    /// Who vouches for each (handle, account). One grantor's revocation leaves the others' grants standing.
    grantors: HashMap<(B256, Address), Vec<Address>>,
    public: B256Set,
}

impl AccessList {
    pub fn grant(&mut self, handle: B256, account: Address, grantor: Address) {
        let grantors = self.grantors.entry((handle, account)).or_insert_with(|| Vec::with_capacity(1));
        if !grantors.contains(&grantor) {
            grantors.push(grantor);
        }
    }

    pub fn revoke(&mut self, handle: B256, account: Address, grantor: Address) {
        if let Some(grantors) = self.grantors.get_mut(&(handle, account)) {
            grantors.retain(|&other| other != grantor);
        }
    }

    pub fn publish(&mut self, handle: B256) {
        self.public.insert(handle);
    }

    pub fn is_public(&self, handle: B256) -> bool {
        self.public.contains(&handle)
    }

    pub fn may_read(&self, handle: B256, account: Address) -> bool {
        self.is_public(handle) || self.grantors.get(&(handle, account)).is_some_and(|by| !by.is_empty())
    }
}
