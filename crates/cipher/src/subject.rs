//! What is being decrypted: a ciphertext, perhaps with its high limbs folded into one.

use std::fmt;

use merlin::Transcript;
use sha2::{Digest, Sha256};

use crate::ciphertext::{MALFORMED, folding, words};
use crate::encoding::Word;
use crate::group::{self, Point};
use crate::{LIMB_BYTES, Result};

/// A handle, its ciphertext, and how many of the highest limbs to decrypt as one.
pub type EncodedSubject<'a> = ([u8; 32], &'a [u8], u8);

/// A ciphertext, with the handle that shares of it are bound to.
#[derive(Clone)]
pub struct Subject {
    pub(crate) binding: Binding,
    /// After folding.
    pub(crate) hints: Vec<Point>,
    /// Still encoded, since a key node has no use for them.
    masked: Vec<Word>,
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
        Self::new_all(&[(handle, ciphertext, folded_limbs)]).remove(0)
    }

    /// What [`Self::new`] gives for each.
    pub fn new_all(encoded: &[EncodedSubject]) -> Vec<Result<Self>> {
        let folded = |&(_, bytes, asked): &EncodedSubject| {
            usize::from(asked).min(bytes.len() / LIMB_BYTES).max(1) as u8
        };
        let mut hints = group::decode_each(encoded.iter().map(|subject| words(subject.1).iter().step_by(2)));
        hints.iter_mut().for_each(|hints| _ = hints.take_if(|hints| hints.is_empty()));
        fold_each(&mut hints, encoded.iter().map(folded));
        let subject = |(subject @ &(handle, bytes, _), hints): (&EncodedSubject, Option<_>)| {
            Ok(Self {
                hints: hints.ok_or(MALFORMED)?,
                binding: Binding {
                    handle,
                    digest: Sha256::digest(bytes).into(),
                    folded_limbs: folded(subject),
                },
                masked: words(bytes).iter().skip(1).step_by(2).copied().collect(),
            })
        };
        encoded.iter().zip(hints).map(subject).collect()
    }

    /// The other half of each of these subjects' hints, in order.
    pub(crate) fn masked(subjects: &[Self]) -> Result<Vec<Point>> {
        let mut masked = group::decode_each(subjects.iter().map(|subject| &subject.masked));
        fold_each(&mut masked, subjects.iter().map(|subject| subject.binding.folded_limbs));
        Ok(masked.into_iter().collect::<Option<Vec<_>>>().ok_or(MALFORMED)?.concat())
    }
}

impl fmt::Debug for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Subject").field(&self.binding).finish()
    }
}

impl Binding {
    pub fn to_bytes(self) -> [u8; 65] {
        let mut bytes = [self.folded_limbs; 65];
        bytes[..64].copy_from_slice([self.handle, self.digest].as_flattened());
        bytes
    }

    pub fn append_to(&self, transcript: &mut Transcript) {
        transcript.append_message(b"subject", &self.to_bytes());
    }
}

/// Replaces so many of each list's last points by their fold.
fn fold_each(lists: &mut [Option<Vec<Point>>], counts: impl Iterator<Item = u8>) {
    let lists = lists.iter_mut().zip(counts).filter(|(_, count)| *count > 1);
    let lists: Vec<_> = lists
        .filter_map(|(list, count)| Some((list.as_ref()?.len() - usize::from(count), list.as_mut()?)))
        .collect();
    let folds = group::small_sums(lists.iter().map(|(kept, list)| folding(&list[*kept..])));
    for ((kept, list), fold) in lists.into_iter().zip(folds) {
        list.truncate(kept);
        list.push(fold);
    }
}
