//! The names under which permanent grants are remembered.

use veilpay_protocol::{Address, Digest, Handle, Request};

/// The grants that could allow a request. Hashing them is slow, so it is done before any lock is taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantKeys(
    /// Each with a bit for each of the request's handles that it would cover.
    pub(crate) Vec<(Digest, u32)>,
);

impl GrantKeys {
    /// The lists that count are those that the ledger looks at. The request's sizes must have been checked.
    pub fn of(Request { reader, handles, grants, .. }: &Request) -> Self {
        let whole = Some(&handles[..]).filter(|whole| whole.len() > 1);
        let lists = grants.iter().map(Vec::as_slice).chain(whole).chain(handles.chunks(1));
        let covered = |list: &[Handle]| {
            handles.iter().rev().fold(0, |bits, handle| bits << 1 | u32::from(list.contains(handle)))
        };
        Self(lists.map(|list| (grant_key(*reader, list), covered(list))).collect())
    }
}

/// Like the ledger, an index keeps only a hash of a grant's reader and list.
pub(crate) fn grant_key(reader: Address, list: &[Handle]) -> Digest {
    let mut bytes = reader.to_vec();
    list.iter().for_each(|handle| bytes.extend_from_slice(&handle.0.0));
    Digest::of(&bytes)
}
