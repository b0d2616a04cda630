//! Checkpoints: their Merkle roots, and who really signed them.

use alloy_primitives::{B256, keccak256};
use sha2::{Digest, Sha256};

use crate::events::Abi;
use crate::replay::Replay;
use crate::signature::{Domain, signer, word};

/// The root over a batch's (handle, digest) pairs, in order of first emission.
pub fn checkpoint_root(pairs: impl IntoIterator<Item = (B256, B256)>) -> Option<B256> {
    let hash = |tag: u8, a: B256, b: B256| {
        B256::new(Sha256::new().chain_update([tag]).chain_update(a).chain_update(b).finalize().into())
    };
    let mut level: Vec<B256> = pairs.into_iter().map(|(handle, digest)| hash(0, handle, digest)).collect();
    while level.len() > 1 {
        let parent = |pair: &[B256]| match *pair {
            [a, b] => hash(1, a.min(b), a.max(b)),
            _ => pair[0],
        };
        level = level.chunks(2).map(parent).collect();
    }
    level.pop()
}

/// One checkpoint in a call of `record`.
pub struct Certificate {
    pub batch: u64,
    pub root: B256,
    /// Distinct members of the committee that sat at its record, whose signatures on it are valid.
    pub signers: usize,
}

/// `None` unless this is a direct call of `record`.
pub fn certificates(calldata: &[u8], ledger: &Replay) -> Option<Vec<Certificate>> {
    let arguments = calldata.strip_prefix(&keccak256("record((uint64,bytes32,bytes32,bytes)[])")[..4])?;
    let (length, items) = Abi(arguments).array(0)?;
    let domain = Domain::new(ledger.setup.chain_id, ledger.setup.checkpoints);
    let certificate = |index| {
        let item = items.nested(index)?;
        let (batch, block_hash, root) = (item.number(0)?, item.word(1)?, item.word(2)?);
        let hash = domain.hash(&[
            keccak256("Checkpoint(uint64 batch,bytes32 blockHash,bytes32 root)"),
            word(batch),
            block_hash,
            root,
        ]);
        let signers: Vec<_> = item.bytes(3)?.as_chunks().0.iter().filter_map(|s| signer(hash, s)).collect();
        let signers =
            ledger.operators_at(batch).0.iter().filter(|operator| signers.contains(operator)).count();
        Some(Certificate { batch, root, signers })
    };
    (0..length).map(certificate).collect()
}
