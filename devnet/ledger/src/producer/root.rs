//! The root of a block's transactions or receipts. Hashing them is all that lies between the tick and replication.

use alloy_primitives::{B256, Bytes};
use alloy_trie::root::{adjust_index_for_rlp, ordered_trie_root_encoded};
use alloy_trie::{HashBuilder, Nibbles};

use crate::thread_pool::NEW_BLOCKS;

/// One thread hashes less than this in about a millisecond.
const PARALLEL_FROM_BYTES: usize = 512 << 10;

pub fn ordered_root(items: &[&Bytes]) -> B256 {
    let bytes: usize = items.iter().map(|item| item.len()).sum();
    if bytes < PARALLEL_FROM_BYTES { ordered_trie_root_encoded(items) } else { in_parallel(items) }
}

/// Keys that differ only in their last nibble hang from one branch, so each such branch is hashed by itself. That
/// needs items of at least 32 bytes, as all transactions and receipts are: a shorter branch is not named by its hash.
fn in_parallel(items: &[&Bytes]) -> B256 {
    let in_key_order = (0..items.len()).map(|at| adjust_index_for_rlp(at, items.len()));
    let leaves: Vec<_> = in_key_order.map(|at| (Nibbles::unpack(alloy_rlp::encode(at)), items[at])).collect();
    let stem = |key: &Nibbles| key.slice(..key.len() - 1);
    let branches: Vec<_> = leaves.chunk_by(|one, next| stem(&one.0) == stem(&next.0)).collect();
    let hashes = NEW_BLOCKS.map(branches.len(), |at| {
        (branches[at].len() > 1).then(|| {
            let mut branch = HashBuilder::default();
            branches[at].iter().for_each(|(key, item)| branch.add_leaf(key.slice(key.len() - 1..), item));
            branch.root()
        })
    });
    let mut trie = HashBuilder::default();
    for (branch, hash) in branches.iter().zip(hashes) {
        let (key, item) = branch[0];
        match hash {
            Some(hash) => trie.add_branch(stem(&key), hash, false),
            None => trie.add_leaf(key, item),
        }
    }
    trie.root()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_librarys_root_wherever_the_keys_change_their_length() {
        let items: Vec<Bytes> = (0..65_540u32).map(|n| n.to_be_bytes().repeat(8).into()).collect();
        let items: Vec<_> = items.iter().collect();
        for count in (0..300).chain(4_095..4_099).chain(65_536..65_540) {
            assert_eq!(in_parallel(&items[..count]), ordered_trie_root_encoded(&items[..count]), "{count}");
        }
    }
}
