//! Sealing to one recipient: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.

use std::fmt;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::{Error, Result};

const KEY_BYTES: usize = 32;
/// The sender's one-time public key in front, and the authentication tag behind.
pub(crate) const SEAL_OVERHEAD_BYTES: usize = KEY_BYTES + 16;

/// An X25519 secret key: a key node's lasting one, or a reader's for a single request.
#[derive(Clone)]
pub struct SealingKey(<X25519HkdfSha256 as Kem>::PrivateKey);

impl SealingKey {
    pub fn generate(rng: &mut impl CryptoRngCore) -> Self {
        let mut secret = Zeroizing::new([0; KEY_BYTES]);
        rng.fill_bytes(secret.as_mut());
        Self::from_bytes(&secret)
    }

    pub fn from_bytes(secret: &[u8; KEY_BYTES]) -> Self {
        Self(Deserializable::from_bytes(secret).expect("any 32 bytes are an X25519 secret"))
    }

    pub fn public_key(&self) -> [u8; KEY_BYTES] {
        X25519HkdfSha256::sk_to_pk(&self.0).to_bytes().into()
    }

    pub(crate) fn open(&self, info: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (sender, ciphertext) = sealed.split_at_checked(KEY_BYTES)?;
        let sender = Deserializable::from_bytes(sender).ok()?;
        hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &self.0,
            &sender,
            info,
            ciphertext,
            &[],
        )
        .ok()
        .map(Zeroizing::new)
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SealingKey(..)")
    }
}

/// Fails for a recipient of low order, to which anyone could open the result.
pub(crate) fn seal(
    recipient: &[u8; KEY_BYTES],
    info: &[u8],
    plaintext: &[u8],
    rng: &mut impl CryptoRngCore,
) -> Result<Vec<u8>> {
    let recipient = Deserializable::from_bytes(recipient).map_err(|_| Error::BadSealingKey)?;
    let (sender, ciphertext) = hpke::single_shot_seal::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256, _>(
        &OpModeS::Base,
        &recipient,
        info,
        plaintext,
        &[],
        rng,
    )
    .map_err(|_| Error::BadSealingKey)?;
    Ok([&sender.to_bytes()[..], &ciphertext].concat())
}
