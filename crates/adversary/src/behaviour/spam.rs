//! Well-signed votes for handles that do not exist, to fill whoever keeps them.

use rand::Rng;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Digest, Handle, SignedVotes, Vote};

use super::Signer;

const BATCHES_IN_A_REPLY: usize = 2;

/// Full batches, whose handles have a plausible width and bound and never repeat.
pub fn batches(signer: &Signer) -> Vec<SignedVotes> {
    let mut rng = rand::thread_rng();
    let mut vote = || {
        let mut handle = B256::new(rng.r#gen());
        handle[25..].copy_from_slice(&[4, 0, 0, 0, 0, 0, 255]);
        Vote { handle: Handle(handle), digest: Digest(B256::new(rng.r#gen())) }
    };
    let mut batch =
        || SignedVotes::sign(&signer.network, &signer.identity, (0..MAX_ASK).map(|_| vote()).collect());
    (0..BATCHES_IN_A_REPLY).map(|_| batch()).collect()
}
