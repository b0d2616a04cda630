//! Well-signed votes for handles that do not exist, to fill whoever keeps them.

use std::time::Duration;

use rand::Rng;
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Digest, Handle, SignedVotes, Vote};

use super::Signer;

/// Between batches on one stream. That is as often as an honest operator sends.
pub const PAUSE: Duration = Duration::from_millis(100);

/// A full batch, whose handles have a plausible width and bound and never repeat.
pub fn batch(signer: &Signer) -> SignedVotes {
    let mut rng = rand::thread_rng();
    let mut vote = || {
        let mut handle = B256::new(rng.r#gen());
        handle[25..].copy_from_slice(&[4, 0, 0, 0, 0, 0, 255]);
        Vote { handle: Handle(handle), digest: Digest(B256::new(rng.r#gen())) }
    };
    SignedVotes::sign(&signer.network, &signer.identity, (0..MAX_ASK).map(|_| vote()).collect())
}
