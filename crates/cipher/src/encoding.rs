//! Points and scalars, as bytes and as Fiat-Shamir challenges. Only canonical encodings are read.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

/// The encoded size of a point, and of a scalar.
pub const WORD: usize = 32;
/// An encoded point or scalar.
pub type Word = [u8; WORD];

/// The inverse of 2, which is (l + 1) / 2 for the group's order l. Working it out would cost more than using it.
pub const HALF: [u8; 32] = [
    0xf7, 0xe9, 0x7a, 0x2e, 0x8d, 0x31, 0x09, 0x2c, 0x6b, 0xce, 0x7b, 0x51, 0xef, 0x7c, 0x6f, 0x0a, 0, 0, 0,
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x08,
];

pub fn point(bytes: &[u8]) -> Option<RistrettoPoint> {
    CompressedRistretto::from_slice(bytes).ok()?.decompress()
}

pub fn points(bytes: &[u8]) -> Option<Vec<RistrettoPoint>> {
    bytes.chunks(WORD).map(point).collect()
}

pub fn scalar(bytes: &[u8]) -> Option<Scalar> {
    Scalar::from_canonical_bytes(bytes.try_into().ok()?).into()
}

pub fn encode_points<'a>(points: impl IntoIterator<Item = &'a RistrettoPoint>) -> Vec<u8> {
    let words: Vec<[u8; WORD]> = points.into_iter().map(|point| point.compress().0).collect();
    words.into_flattened()
}

pub fn signed_scalar(value: i128) -> Scalar {
    let magnitude = Scalar::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}

pub trait TranscriptExt {
    fn challenge(&mut self, label: &'static [u8]) -> Scalar;

    /// A hash of all that the transcript holds.
    fn digest(self) -> Word;

    /// A 128-bit coefficient for checking many equations as one. That is as strong as the group, and
    /// costs half the additions of a full scalar.
    fn weight(&mut self) -> Scalar;

    /// Many weights, for the price of about one.
    fn weights(&mut self, count: usize) -> Vec<Scalar>;

    /// A proof's nonce. It depends on the statement and the witness too, so that a machine whose
    /// randomness repeats (one restored from a snapshot, say) does not give its secret away.
    fn nonce(&self, witness: &Scalar, rng: &mut impl CryptoRngCore) -> Zeroizing<Scalar>;
}

impl TranscriptExt for Transcript {
    fn challenge(&mut self, label: &'static [u8]) -> Scalar {
        let mut wide = [0; 64];
        self.challenge_bytes(label, &mut wide);
        Scalar::from_bytes_mod_order_wide(&wide)
    }

    fn digest(mut self) -> Word {
        let mut digest = [0; WORD];
        self.challenge_bytes(b"digest", &mut digest);
        digest
    }

    fn weight(&mut self) -> Scalar {
        let mut bytes = [0; 16];
        self.challenge_bytes(b"weight", &mut bytes);
        Scalar::from(u128::from_le_bytes(bytes))
    }

    fn weights(&mut self, count: usize) -> Vec<Scalar> {
        let mut weights = vec![[0; 16]; count];
        self.challenge_bytes(b"weights", weights.as_flattened_mut());
        weights.into_iter().map(|bytes| Scalar::from(u128::from_le_bytes(bytes))).collect()
    }

    fn nonce(&self, witness: &Scalar, rng: &mut impl CryptoRngCore) -> Zeroizing<Scalar> {
        let keyed = self.build_rng().rekey_with_witness_bytes(b"witness", witness.as_bytes());
        Zeroizing::new(Scalar::random(&mut keyed.finalize(rng)))
    }
}
