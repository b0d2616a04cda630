//! What is being decrypted: a ciphertext, perhaps with its high limbs folded into one.

use curve25519_dalek::RistrettoPoint;
use merlin::Transcript;
use sha2::{Digest, Sha256};

use crate::ciphertext::fold;
use crate::encoding::{self, WORD};
use crate::{Error, LIMB_BYTES, MAX_LIMBS, Result};

/// A ciphertext, with the handle that shares of it are bound to.
#[derive(Clone, Debug)]
pub struct Subject {
    pub(crate) binding: Binding,
    /// After folding.
    pub(crate) hints: Vec<RistrettoPoint>,
    /// Still encoded, since a key node has no use for them.
    masked: Vec<[u8; WORD]>,
}

/// What a proof hashes of a subject.
///
/// A partial decryption depends only on the hints. So without the whole ciphertext's digest, a gateway could add
/// to the masked halves, and shift the value under shares that still verify.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Binding {
    handle: [u8; 32],
    digest: [u8; 32],
    pub folded_limbs: u8,
}

impl Subject {
    /// Up to `folded_limbs` of the highest limbs are decrypted as one. With 1, each is decrypted by itself.
    pub fn new(handle: [u8; 32], ciphertext: &[u8], folded_limbs: u8) -> Result<Self> {
        let (limbs, rest) = ciphertext.as_chunks::<LIMB_BYTES>();
        if !rest.is_empty() || !(1..=MAX_LIMBS.into()).contains(&limbs.len()) {
            return Err(Error::Malformed("ciphertext"));
        }
        let folded_limbs = folded_limbs.clamp(1, limbs.len() as u8);
        let words = ciphertext.as_chunks::<WORD>().0;
        Ok(Self {
            binding: Binding { handle, digest: Sha256::digest(ciphertext).into(), folded_limbs },
            hints: decode_and_fold(words.iter().step_by(2), folded_limbs)?,
            masked: words.iter().skip(1).step_by(2).copied().collect(),
        })
    }

    /// The other half of each of the [`Self::hints`].
    pub(crate) fn masked(&self) -> Result<Vec<RistrettoPoint>> {
        decode_and_fold(self.masked.iter(), self.binding.folded_limbs)
    }
}

impl Binding {
    pub fn append_to(&self, transcript: &mut Transcript) {
        transcript
            .append_message(b"subject", &[&self.handle[..], &self.digest, &[self.folded_limbs]].concat());
    }
}

fn decode_and_fold<'a>(
    words: impl Iterator<Item = &'a [u8; WORD]>,
    folded_limbs: u8,
) -> Result<Vec<RistrettoPoint>> {
    let points: Option<Vec<_>> = words.map(|word| encoding::point(word)).collect();
    let mut points = points.ok_or(Error::Malformed("ciphertext"))?;
    let high = points.split_off(points.len() - usize::from(folded_limbs));
    points.push(fold(&high));
    Ok(points)
}
