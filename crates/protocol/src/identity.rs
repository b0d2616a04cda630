//! A party's one secret, and the signatures made with it.

use std::{fmt, str::FromStr};

use alloy_primitives::{Address, B256, FixedBytes, hex};
use rand::{CryptoRng, RngCore};
use secp256k1::{
    Message, PublicKey, SECP256K1, SecretKey,
    ecdsa::{RecoverableSignature, RecoveryId},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// An Ethereum account's key, from which a sealing key is also derived.
#[derive(Clone)]
pub struct Identity {
    secret: SecretKey,
    address: Address,
}

/// Bytes or text that are no secret key.
#[derive(Debug, thiserror::Error)]
#[error("not a secret key: expected 32 bytes of hex, below the order of secp256k1")]
pub struct IdentityError;

impl Identity {
    /// A new one.
    pub fn generate(rng: &mut (impl RngCore + CryptoRng)) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        loop {
            rng.fill_bytes(&mut *secret);
            if let Ok(identity) = Self::from_secret(&secret) {
                return identity;
            }
        }
    }

    /// The identity of [`ANYONE`](crate::ANYONE), which everyone knows.
    pub fn anyone() -> Self {
        Self::from_secret(&Sha256::digest(b"veilpay/anyone").into()).expect("this hash is a secret key")
    }

    /// The one with this secp256k1 secret.
    pub fn from_secret(secret: &[u8; 32]) -> Result<Self, IdentityError> {
        let secret = SecretKey::from_byte_array(*secret).map_err(|_| IdentityError)?;
        Ok(Self { secret, address: address_of(&secret.public_key(SECP256K1)) })
    }

    /// Its account on the ledger.
    pub fn address(&self) -> Address {
        self.address
    }

    /// The secret as `0x` and hex, as key files and wallets hold it.
    pub fn reveal(&self) -> Zeroizing<String> {
        Zeroizing::new(hex::encode_prefixed(self.secret.secret_bytes()))
    }

    /// An X25519 secret. The first release sealed key shares to it.
    pub fn sealing_secret(&self) -> Zeroizing<[u8; 32]> {
        let hash = Sha256::new_with_prefix(b"veilpay/sealing-key").chain_update(self.secret.secret_bytes());
        Zeroizing::new(hash.finalize().into())
    }

    /// The seed of a key node's first dealing key, which so needs no backup of its own.
    pub fn dealing_seed(&self) -> Zeroizing<[u8; 32]> {
        let hash = Sha256::new_with_prefix(b"veilpay/dealing-key").chain_update(self.secret.secret_bytes());
        Zeroizing::new(hash.finalize().into())
    }

    /// The public key to which the first release dealt its share.
    pub fn sealing_key(&self) -> B256 {
        let secret = x25519_dalek::StaticSecret::from(*self.sealing_secret());
        x25519_dalek::PublicKey::from(&secret).to_bytes().into()
    }

    /// Signs a hash as it is, with no prefix.
    pub fn sign(&self, hash: B256) -> Signature {
        encode(SECP256K1.sign_ecdsa_recoverable(Message::from_digest(hash.0), &self.secret))
    }

    /// Each salt gives another valid signature. It is hashed with the key (RFC 6979, 3.6), so any salt is safe.
    pub fn sign_salted(&self, hash: B256, salt: &[u8; 32]) -> Signature {
        let message = Message::from_digest(hash.0);
        encode(SECP256K1.sign_ecdsa_recoverable_with_noncedata(message, &self.secret, salt))
    }
}

fn encode(signature: RecoverableSignature) -> Signature {
    let (recovery, compact) = signature.serialize_compact();
    let mut bytes = FixedBytes::<65>::right_padding_from(&compact);
    bytes[64] = 27 + i32::from(recovery) as u8;
    Signature(bytes)
}

impl FromStr for Identity {
    type Err = IdentityError;

    fn from_str(text: &str) -> Result<Self, IdentityError> {
        Self::from_secret(&Zeroizing::new(hex::decode_to_array(text.trim()).map_err(|_| IdentityError)?))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({})", self.address)
    }
}

impl Drop for Identity {
    fn drop(&mut self) {
        self.secret.non_secure_erase();
    }
}

/// `r | s | v`, as `ecrecover` takes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub FixedBytes<65>);

impl Signature {
    /// Who signed `hash`. A high `s` is refused, as the contracts refuse it.
    pub fn signer(&self, hash: B256) -> Option<Address> {
        SECP256K1.recover_ecdsa(Message::from_digest(hash.0), &self.parse()?).ok().map(|key| address_of(&key))
    }

    /// What [`Self::signer`] gives for each hash and signature. With AVX-512 IFMA, eight cost little more than one.
    pub fn signers(signed: &[(B256, Self)]) -> Vec<Option<Address>> {
        let each = |signed: &[(B256, Self)]| signed.iter().map(|(hash, it)| it.signer(*hash)).collect();
        signed.chunks(8).flat_map(|signed| signers_on_lanes(signed).unwrap_or_else(|| each(signed))).collect()
    }

    fn parse(&self) -> Option<RecoverableSignature> {
        let recovery = match self.0[64] {
            27 => RecoveryId::Zero,
            28 => RecoveryId::One,
            _ => return None,
        };
        let signature = RecoverableSignature::from_compact(&self.0[..64], recovery).ok()?;
        let mut low = signature.to_standard();
        low.normalize_s();
        (low == signature.to_standard()).then_some(signature)
    }

    /// Lays out a quorum as the contracts take it. Ascending order lets them count each signer once.
    pub fn concatenate(signed: impl IntoIterator<Item = (Address, Signature)>) -> alloy_primitives::Bytes {
        let by_signer: std::collections::BTreeMap<_, _> = signed.into_iter().collect();
        by_signer.values().flat_map(|signature| signature.0.0).collect()
    }
}

#[cfg(target_arch = "x86_64")]
fn signers_on_lanes(signed: &[(B256, Signature)]) -> Option<Vec<Option<Address>>> {
    let lanes = veilpay_lanes::Lanes::chosen().filter(|_| signed.len() > 1)?;
    let parts = |(hash, Signature(bytes)): &(B256, Signature)| {
        let words = bytes.as_chunks().0;
        veilpay_lanes::Signed { hash: hash.0, r: words[0], s: words[1], is_y_odd: bytes[64] == 28 }
    };
    let keys = lanes.recover_keys(&Vec::from_iter(signed.iter().map(parts)))?.into_iter().zip(signed);
    Some(
        keys.map(|(key, (_, it))| it.parse().and(key).map(|key| Address::from_raw_public_key(&key)))
            .collect(),
    )
}

#[cfg(not(target_arch = "x86_64"))]
fn signers_on_lanes(_: &[(B256, Signature)]) -> Option<Vec<Option<Address>>> {
    None
}

fn address_of(key: &PublicKey) -> Address {
    Address::from_raw_public_key(&key.serialize_uncompressed()[1..])
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{U256, address};

    use super::*;

    #[test]
    fn an_identity_is_the_ethereum_account_of_its_secret() {
        let identity = Identity::from_secret(&B256::with_last_byte(1).0).unwrap();
        assert_eq!(identity.address(), address!("7E5F4552091A69125d5DfCb7b8C2659029395Bdf"));
        assert_eq!(identity.reveal().parse::<Identity>().unwrap().address(), identity.address());
    }

    #[test]
    fn the_mirror_image_of_a_signature_is_refused() {
        let identity = Identity::generate(&mut rand::thread_rng());
        let hash = B256::repeat_byte(7);
        let mut signature = identity.sign(hash);
        assert_eq!(signature.signer(hash), Some(identity.address()));

        let order = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
        let high = order - U256::from_be_slice(&signature.0[32..64]);
        signature.0[32..64].copy_from_slice(&high.to_be_bytes::<32>());
        signature.0[64] = 55 - signature.0[64];
        assert_eq!(signature.signer(hash), None);
        let signed = [(hash, signature), (hash, identity.sign(hash))];
        assert_eq!(Signature::signers(&signed), [None, Some(identity.address())]);
    }

    #[test]
    fn any_number_of_signatures_give_together_what_each_gives_alone() {
        let signed = (1..40).map(|n| {
            let hash = B256::repeat_byte(n);
            let mut signature = Identity::from_secret(&[n; 32]).unwrap().sign(hash);
            signature.0[[64, 0, 40][usize::from(n % 3)]] ^= n % 4;
            (hash, signature)
        });
        let signed = Vec::from_iter(signed);
        for some in (0..signed.len()).map(|from| &signed[from..]) {
            assert_eq!(
                Signature::signers(some),
                Vec::from_iter(some.iter().map(|(hash, it)| it.signer(*hash)))
            );
        }
    }
}
