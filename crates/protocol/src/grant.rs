//! Permanent grants: the rights to read that nobody can revoke.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use crate::{Handle, MAX_REQUEST_HANDLES, abi::Executor};

/// The most lists that a request shows. Each of its handles may need its own.
pub const MAX_GRANTS: usize = MAX_REQUEST_HANDLES;

/// Who is charged for the key nodes' work on a handle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grantor {
    /// The granting contract's sponsor if that has a quota, and otherwise the contract.
    pub account: Address,
    pub has_quota: bool,
}

/// Lets `reader` decrypt `handles` for ever. The ledger keeps only a hash of the list, so a request shows the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermanentGrant {
    pub reader: Address,
    /// As it stood when the grant was made.
    pub grantor: Grantor,
    pub handles: Vec<Handle>,
}

impl From<Executor::Grantor> for Grantor {
    fn from(grantor: Executor::Grantor) -> Self {
        Self { account: grantor.account, has_quota: grantor.hasQuota }
    }
}

impl From<Executor::GrantedForever> for PermanentGrant {
    fn from(event: Executor::GrantedForever) -> Self {
        let handles = event.handles.into_iter().map(Handle).collect();
        Self { reader: event.reader, grantor: event.grantor.into(), handles }
    }
}

/// Those of `lists` that a request for `handles` has to show, if all were granted to its reader.
///
/// Each that is kept has a handle that none before it has. The ledger looks up the request's own list, and
/// lists of one handle, by itself.
pub fn needed_grants(handles: &[Handle], lists: impl IntoIterator<Item = Vec<Handle>>) -> Vec<Vec<Handle>> {
    let mut uncovered = handles.to_vec();
    let is_needed = |list: &Vec<Handle>| {
        let before = uncovered.len();
        uncovered.retain(|handle| !list.contains(handle));
        uncovered.len() < before && list.len() > 1 && list != handles
    };
    lists.into_iter().filter(is_needed).collect()
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;

    use super::*;

    fn list(bytes: &[u8]) -> Vec<Handle> {
        bytes.iter().map(|&byte| Handle(B256::repeat_byte(byte))).collect()
    }

    #[test]
    fn a_request_shows_only_the_lists_that_cover_something_new_and_that_the_ledger_cannot_guess() {
        let lists = [list(&[8, 9]), list(&[1, 7]), list(&[1, 6]), list(&[2]), list(&[2, 5]), list(&[4, 3])];
        assert_eq!(needed_grants(&list(&[1, 2, 3]), lists), [list(&[1, 7]), list(&[4, 3])]);
        assert!(needed_grants(&list(&[1, 2]), [list(&[1, 2])]).is_empty());
    }
}
