//! An operator votes once for all the handles of a read.

use alloy_primitives::B256;
use sha2::{Digest, Sha256};

/// The byte of a handle that holds its width.
const WIDTH_BYTE: usize = 25;

/// What such a vote names. `None` for one handle, whose vote is its own.
pub fn name_of(handles: &[B256]) -> Option<B256> {
    (handles.len() > 1).then(|| {
        let mut name = hash(Sha256::new_with_prefix("veilpay/list/v1"), handles);
        name[WIDTH_BYTE] = 0;
        name
    })
}

/// What it says of that name, if the ciphertexts have these digests.
pub fn digest_of(name: B256, digests: &[B256]) -> B256 {
    hash(Sha256::new_with_prefix("veilpay/list-digest/v1").chain_update(name), digests)
}

fn hash(start: Sha256, words: &[B256]) -> B256 {
    B256::new(words.iter().fold(start, Sha256::chain_update).finalize().into())
}
