//! A profile's secret, with all those that it has replaced.
//!
//! A secret is renewed once a former key knows it. The profile then has each earlier one masked under the next, so
//! the present key reads every text, and a former key none that was written later.

use alloy_primitives::{Address, B128, B256, Bytes};
use alloy_sol_types::SolValue;
use serde::de::DeserializeOwned;

use crate::{Error, Names, secret::Secret};

#[derive(Clone, Default)]
pub(crate) struct Lineage {
    pub present: Secret,
    /// Oldest first.
    pub earlier: Vec<Secret>,
    /// What `keyChangesOf` gave when it was renewed.
    pub key_changes: u32,
}

/// The key changes, the masked secrets and the sealed names. A profile that was never renewed has only the last.
fn parts(text: &[u8]) -> (u32, Vec<B128>, Bytes) {
    SolValue::abi_decode_params(text).unwrap_or_else(|_| (0, Vec::new(), Bytes::copy_from_slice(text)))
}

impl Lineage {
    pub fn first(present: Secret) -> Self {
        Self { present, ..Self::default() }
    }

    /// `None` unless `present` is the secret of the profile with this text.
    pub fn open(present: Secret, text: &[u8]) -> Option<(Self, Names)> {
        let (key_changes, masked, sealed) = parts(text);
        let names = present.unseal(&sealed)?;
        let mut earlier = Vec::from_iter(masked.into_iter().rev().scan(present, |later, masked| {
            *later = later.mask(Secret(masked));
            Some(*later)
        }));
        earlier.reverse();
        Some((Self { present, earlier, key_changes }, names))
    }

    /// Opens a worker's profile with the firm's secrets.
    pub fn open_worker(&self, account: Address, text: &[u8]) -> Option<(Self, Names)> {
        let renewals = parts(text).1.len();
        self.all().find_map(|secret| Self::open(secret.of_worker(account, renewals), text))
    }

    pub fn renew(&mut self, next: Secret, key_changes: u32) {
        self.earlier.push(self.present);
        (self.present, self.key_changes) = (next, key_changes);
    }

    /// The text of the profile.
    pub fn seal(&self, seed: B256, names: &Names) -> Result<Bytes, Error> {
        let sealed = self.present.seal(seed, names)?;
        let masked = Vec::from_iter(self.all().zip(self.all().skip(1)).map(|(it, later)| later.mask(it).0));
        Ok(if masked.is_empty() {
            sealed
        } else {
            (self.key_changes, masked, sealed).abi_encode_params().into()
        })
    }

    /// A note of any time.
    pub fn unseal<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        self.all().find_map(|secret| secret.unseal(sealed))
    }

    fn all(&self) -> impl Iterator<Item = Secret> {
        self.earlier.iter().copied().chain([self.present])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewed_secret_opens_every_earlier_note_and_an_earlier_one_no_later_note() {
        let (mut firm, ann) = (Lineage::first(Secret::derive(b"firm")), Address::repeat_byte(1));
        let names = Names { firm: "Acme".into(), worker: "Ann".into(), ..Names::default() };
        let mut own = Lineage::first(firm.present.of_worker(ann, 0));
        let (mut notes, mut keys) = (Vec::new(), Vec::new());
        for round in 1..=4 {
            let text = own.seal(B256::ZERO, &names).unwrap();
            assert_eq!(firm.open_worker(ann, &text).unwrap().1, names);
            keys.push(Lineage::open(own.present, &text).unwrap().0);
            notes.push(own.present.seal(B256::ZERO, &round).unwrap());
            if round == 2 {
                firm.renew(Secret::derive(b"heir"), 1);
            }
            own.renew(firm.present.of_worker(ann, round), 0);
        }
        for (round, key) in (1..).zip(keys) {
            let read = notes.iter().filter_map(|note| key.unseal::<usize>(note));
            assert_eq!(Vec::from_iter(read), Vec::from_iter(1..=round));
        }
    }
}
