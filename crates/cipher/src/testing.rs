//! Helpers for tests. A real network has no dealer, and nobody who could call [`Dealer::decrypt`].

use curve25519_dalek::RistrettoPoint;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRngCore, SeedableRng};

use crate::decode::SCALE;
use crate::encoding::signed_scalar;
use crate::input::v2::{TAG_BYTES, tag, tagged};
use crate::input::witness;
use crate::polynomial::Polynomial;
pub use crate::reader_work::ReaderWork;
use crate::session::seal_context;
use crate::{
    Channel, Ciphertext, InputContext, InputKey, KeyShare, Plaintext, PublicKeys, Result, Share, Subject,
    group,
};

/// Holds a whole key, derived from a seed.
pub struct Dealer {
    polynomial: Polynomial,
    keys: PublicKeys,
}

impl Dealer {
    /// The same seed gives the same keys.
    pub fn new(threshold: u8, key_nodes: u8, seed: u64) -> Self {
        let polynomial = Polynomial::random(threshold.into(), &mut ChaCha20Rng::seed_from_u64(seed));
        let shares = (0..key_nodes).map(|index| RistrettoPoint::mul_base(&polynomial.share(index)).into());
        let network = RistrettoPoint::mul_base(polynomial.secret()).into();
        Self { keys: PublicKeys { network, shares: shares.collect() }, polynomial }
    }

    /// What the ledger would hold.
    pub fn public_keys(&self) -> &PublicKeys {
        &self.keys
    }

    /// Panics if there is no such key node.
    pub fn key_share(&self, index: u8) -> KeyShare {
        KeyShare::new(index, self.polynomial.share(index), &self.keys).expect("no such key node")
    }

    /// Opens a value whose limbs are within `bound`.
    pub fn decrypt(&self, ciphertext: &Ciphertext, bound: u64) -> Result<i128> {
        let scale = signed_scalar(SCALE.into());
        let factors = [-scale * self.polynomial.secret(), scale];
        let limbs = group::sums(ciphertext.points.chunks(2).map(|limb| factors.into_iter().zip(limb)));
        Plaintext { limbs, folded_limbs: 1 }.decode(bound)
    }

    /// An input whose lowest limb holds any number. With the network's secret, `mG + rK` is opened to zero.
    pub fn forge_input(
        &self,
        key: &InputKey,
        lowest_limb: i128,
        limbs: u8,
        context: &InputContext,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let mut witness = witness(0, limbs, rng)?;
        witness.values[0] = signed_scalar(lowest_limb);
        witness.blindings[0] += witness.values[0] * self.polynomial.secret().invert();
        Ok(key.prove(&witness, context, rng))
    }
}

/// An input whose lowest limb holds 256, with the best proofs that a cheat can make for it.
pub fn out_of_range_input(
    key: &InputKey,
    limbs: u8,
    context: &InputContext,
    rng: &mut impl CryptoRngCore,
) -> Result<Vec<u8>> {
    let mut witness = witness(0, limbs, rng)?;
    (witness.digits[0], witness.values[0]) = (256, 256u16.into());
    Ok(key.prove(&witness, context, rng))
}

/// An input of format 2 with its tag made anew, as any cheat would.
pub fn retagged(input: &[u8], limbs: u8, context: &InputContext) -> Vec<u8> {
    tagged(&input[..input.len().saturating_sub(TAG_BYTES)], limbs, context)
}

/// The same for a batch of inputs of these widths.
pub fn retagged_batch(batch: &[u8], widths: &[u8], context: &InputContext) -> Vec<u8> {
    let body = &batch[..batch.len().saturating_sub(TAG_BYTES)];
    [body, &tag(body, widths.iter().map(|&limbs| u64::from(limbs)).sum(), context)].concat()
}

/// Seals any share as a key node's answer, which is how a test makes one lie. Panics if there is no such key node.
pub fn seal_answer(
    keys: &PublicKeys,
    request_id: &[u8; 32],
    subjects: &[Subject],
    share: &Share,
    channel: &Channel,
    rng: &mut impl CryptoRngCore,
) -> Vec<u8> {
    let (public, bindings) =
        (&keys.shares[usize::from(share.key_node)], subjects.iter().map(|subject| &subject.binding));
    channel.seal(&seal_context(request_id, bindings, share.key_node, public), &share.bytes, rng)
}
