//! How the first release sealed dealt shares: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! The key schedule is written out here, and a test holds it against the `hpke` crate.

use std::fmt;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use hkdf::{Hkdf, HkdfExtract};
use rand_core::CryptoRngCore;
use sha2::Sha256;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::encoding::{WORD, Word};
use crate::{Error, Result, group};

/// The sender's one-time public key in front, and the authentication tag behind.
pub(crate) const SEAL_OVERHEAD_BYTES: usize = WORD + 16;

const KEM: Suite = Suite(b"KEM\x00\x20");
const SCHEDULE: Suite = Suite(b"HPKE\x00\x20\x00\x01\x00\x03");
const BASE_MODE: u8 = 0;

/// The X25519 key to which a founder of the first release was dealt its share.
#[derive(Clone)]
pub struct SealingKey {
    secret: Zeroizing<Word>,
    public: Word,
}

impl SealingKey {
    /// A new one.
    pub fn generate(rng: &mut impl CryptoRngCore) -> Self {
        Self::from_bytes(&random(rng))
    }

    /// The key with this X25519 secret.
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self { secret: Zeroizing::new(*secret), public: group::x25519_base(&[secret])[0] }
    }

    /// What others seal to.
    pub fn public_key(&self) -> [u8; 32] {
        self.public
    }

    pub(crate) fn open(&self, info: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (sender, bytes) = sealed.split_first_chunk()?;
        let (cipher, nonce) =
            schedule(&group::x25519(&[(&*self.secret, sender)])[0], sender, &self.public, info)?;
        cipher.decrypt(&nonce, bytes).ok().map(Zeroizing::new)
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SealingKey(..)")
    }
}

/// Fails for a recipient of low order, to which anyone could open the result.
pub(crate) fn seal(
    recipient: &Word,
    info: &[u8],
    plaintext: &[u8],
    rng: &mut impl CryptoRngCore,
) -> Result<Vec<u8>> {
    let secret = KEM.expand::<WORD>(&KEM.extract(b"", b"dkp_prk", &*random(rng)), b"sk", b"");
    let (sender, agreed) = (group::x25519_base(&[&secret])[0], group::x25519(&[(&*secret, recipient)]));
    let (cipher, nonce) = schedule(&agreed[0], &sender, recipient, info).ok_or(Error::BadSealingKey)?;
    Ok([&sender, &cipher.encrypt(&nonce, plaintext).map_err(|_| Error::Malformed("message"))?[..]].concat())
}

fn random(rng: &mut impl CryptoRngCore) -> Zeroizing<Word> {
    let mut word = Zeroizing::new([0; WORD]);
    rng.fill_bytes(&mut *word);
    word
}

/// Sections 4.1 and 5.1 of the RFC, from the result of the key agreement on. `None` if that is zero.
fn schedule(
    agreed: &Word,
    sender: &Word,
    recipient: &Word,
    info: &[u8],
) -> Option<(ChaCha20Poly1305, Nonce)> {
    if agreed.ct_eq(&[0; WORD]).into() {
        return None;
    }
    let both = [*sender, *recipient];
    let shared =
        KEM.expand::<WORD>(&KEM.extract(b"", b"eae_prk", agreed), b"shared_secret", both.as_flattened());
    let (no_psk, info) =
        (SCHEDULE.extract(b"", b"psk_id_hash", b""), SCHEDULE.extract(b"", b"info_hash", info));
    let (secret, context) =
        (SCHEDULE.extract(&*shared, b"secret", b""), [&[BASE_MODE][..], &*no_psk, &*info].concat());
    let cipher = ChaCha20Poly1305::new((&*SCHEDULE.expand::<32>(&secret, b"key", &context)).into());
    Some((cipher, (*SCHEDULE.expand::<12>(&secret, b"base_nonce", &context)).into()))
}

/// The RFC's `suite_id`, with its `LabeledExtract` and `LabeledExpand`.
struct Suite(&'static [u8]);

impl Suite {
    fn extract(&self, salt: &[u8], label: &[u8], material: &[u8]) -> Zeroizing<Word> {
        let mut state = HkdfExtract::<Sha256>::new(Some(salt));
        [b"HPKE-v1", self.0, label, material].into_iter().for_each(|part| state.input_ikm(part));
        Zeroizing::new(state.finalize().0.into())
    }

    fn expand<const BYTES: usize>(&self, key: &Word, label: &[u8], info: &[u8]) -> Zeroizing<[u8; BYTES]> {
        let (state, mut out) =
            (Hkdf::<Sha256>::from_prk(key).expect("it is as long as a hash"), Zeroizing::new([0; BYTES]));
        let parts = [&(BYTES as u16).to_be_bytes()[..], b"HPKE-v1", self.0, label, info];
        state.expand_multi_info(&parts, &mut *out).expect("it is no longer than a hash");
        out
    }
}

#[cfg(test)]
mod tests {
    use hpke::aead::ChaCha20Poly1305 as Aead;
    use hpke::kdf::HkdfSha256 as Kdf;
    use hpke::kem::X25519HkdfSha256 as Kem;
    use hpke::{Deserializable, OpModeS};
    use proptest::prelude::*;
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::{SealingKey, seal};

    proptest! {
        #[test]
        fn sealing_gives_the_bytes_of_the_hpke_crate(secret: [u8; 32], junk: [u8; 32], seed: u64, info: Vec<u8>, text: Vec<u8>) {
            let (key, rng) = (SealingKey::from_bytes(&secret), || ChaCha20Rng::seed_from_u64(seed));
            for recipient in [key.public_key(), junk, [0; 32], std::array::from_fn(|i| (i == 0).into())] {
                let theirs = Deserializable::from_bytes(&recipient).unwrap();
                let theirs = hpke::single_shot_seal::<Aead, Kdf, Kem, _>(&OpModeS::Base, &theirs, &info, &text, &[], &mut rng());
                let theirs = theirs.map(|(sender, sealed)| [&hpke::Serializable::to_bytes(&sender)[..], &sealed].concat());
                prop_assert_eq!(seal(&recipient, &info, &text, &mut rng()).ok(), theirs.ok());
            }
            let sealed = seal(&key.public_key(), &info, &text, &mut rng()).unwrap();
            prop_assert_eq!(key.open(&info, &sealed).map(|opened| opened.to_vec()), Some(text));
            prop_assert!(key.open(&info, &sealed[..seed as usize % sealed.len()]).is_none());
        }
    }
}
