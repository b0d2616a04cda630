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
    /// Without a quota, its reads are best effort.
    pub has_quota: bool,
}

/// Lets `reader` decrypt `handles` for ever. The ledger keeps only a hash of the list, so a request shows the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermanentGrant {
    /// Who may decrypt.
    pub reader: Address,
    /// As it stood when the grant was made.
    pub grantor: Grantor,
    /// The list.
    pub handles: Vec<Handle>,
}

impl From<Executor::Grantor> for Grantor {
    fn from(grantor: Executor::Grantor) -> Self {
        Self { account: grantor.account, has_quota: grantor.hasQuota }
    }
}

impl From<Grantor> for Executor::Grantor {
    fn from(grantor: Grantor) -> Self {
        Self { account: grantor.account, hasQuota: grantor.has_quota }
    }
}

impl From<Executor::GrantedForever> for PermanentGrant {
    fn from(event: Executor::GrantedForever) -> Self {
        let handles = event.handles.into_iter().map(Handle).collect();
        Self { reader: event.reader, grantor: event.grantor.into(), handles }
    }
}

/// Those of `lists` that could help to allow a request for `handles`.
///
/// Any list may be one that was never granted, so none stands in for another. The ledger looks up the request's
/// own list, and lists of one handle, by itself. If more than [`MAX_GRANTS`] are left, those that add no handle
/// to the ones before them give way, the last first.
pub fn needed_grants(handles: &[Handle], lists: impl IntoIterator<Item = Vec<Handle>>) -> Vec<Vec<Handle>> {
    let (mut needed, mut uncovered) = (Vec::new(), handles.to_vec());
    let mut spares = Vec::new();
    for list in lists {
        let could_help = list.len() > 1 && list != handles && list.iter().any(|it| handles.contains(it));
        if !could_help || needed.contains(&list) {
            continue;
        }
        let before = uncovered.len();
        uncovered.retain(|handle| !list.contains(handle));
        if uncovered.len() == before {
            spares.push(needed.len());
        }
        needed.push(list);
        if needed.len() > MAX_GRANTS
            && let Some(spare) = spares.pop()
        {
            needed.remove(spare);
        }
    }
    needed
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;

    use super::*;

    fn list(bytes: &[u8]) -> Vec<Handle> {
        bytes.iter().map(|&byte| Handle(B256::repeat_byte(byte))).collect()
    }

    #[test]
    fn a_request_leaves_out_repeats_and_lists_that_are_of_no_use_or_that_the_ledger_can_guess() {
        let lists = [list(&[8, 9]), list(&[1, 7]), list(&[1, 7]), list(&[2]), list(&[4, 3])];
        assert_eq!(needed_grants(&list(&[1, 2, 3]), lists), [list(&[1, 7]), list(&[4, 3])]);
        assert!(needed_grants(&list(&[1, 2]), [list(&[1, 2])]).is_empty());
    }

    #[test]
    fn a_list_that_may_never_have_been_granted_does_not_crowd_out_another() {
        assert_eq!(needed_grants(&list(&[1]), [list(&[1]), list(&[1, 2])]), [list(&[1, 2])]);
        let lists = [list(&[1, 7]), list(&[1, 6])];
        assert_eq!(needed_grants(&list(&[1]), lists.clone()), lists);
    }

    #[test]
    fn too_many_lists_for_one_handle_leave_room_for_another_handles() {
        let mut lists: Vec<_> = (10..50).map(|other| list(&[1, other])).collect();
        lists.push(list(&[2, 3]));
        let kept = [&lists[..MAX_GRANTS - 1], &[list(&[2, 3])]].concat();
        assert_eq!(needed_grants(&list(&[1, 2]), lists), kept);
    }
}
