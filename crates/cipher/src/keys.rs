//! The network's public keys, and one key node's share of the secret.

use std::fmt;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use crate::encoding;
use crate::{Error, Result};

/// A point in both forms: proofs compute with one and hash the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PublicKey {
    pub point: RistrettoPoint,
    pub encoded: CompressedRistretto,
}

impl From<RistrettoPoint> for PublicKey {
    fn from(point: RistrettoPoint) -> Self {
        Self { point, encoded: point.compress() }
    }
}

/// The key that inputs are encrypted to, and the public half of each key node's share.
#[derive(Clone, PartialEq, Eq)]
pub struct PublicKeys {
    pub(crate) network: PublicKey,
    pub(crate) shares: Vec<PublicKey>,
}

impl PublicKeys {
    /// Reads the network key followed by each public share, as the key generation contract holds them.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        match encoding::points(bytes).as_deref() {
            // Encrypting to the identity would hide nothing.
            Some([network, shares @ ..]) if !network.is_identity() && (1..=255).contains(&shares.len()) => {
                let key = |(&point, &word)| PublicKey { point, encoded: CompressedRistretto(word) };
                let words = bytes.as_chunks().0;
                Ok(Self {
                    network: key((network, &words[0])),
                    shares: shares.iter().zip(&words[1..]).map(key).collect(),
                })
            }
            _ => Err(Error::Malformed("public keys")),
        }
    }

    /// The network key and then each public share, as the ledger holds them.
    pub fn to_bytes(&self) -> Vec<u8> {
        std::iter::once(&self.network).chain(&self.shares).flat_map(|key| key.encoded.0).collect()
    }

    /// The size of the committee.
    pub fn key_nodes(&self) -> usize {
        self.shares.len()
    }
}

impl fmt::Debug for PublicKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PublicKeys({} key nodes)", self.key_nodes())
    }
}

/// One key node's share of the decryption key. It is wiped when dropped, and has no encoding: a node
/// rebuilds it from the ledger's dealings at each start.
pub struct KeyShare {
    pub(crate) index: u8,
    pub(crate) secret: Zeroizing<Scalar>,
    pub(crate) public: PublicKey,
}

impl KeyShare {
    pub(crate) fn new(index: u8, secret: Zeroizing<Scalar>, keys: &PublicKeys) -> Result<Self> {
        match keys.shares.get(usize::from(index)) {
            Some(&public) if public.point == RistrettoPoint::mul_base(&secret) => {
                Ok(Self { index, secret, public })
            }
            _ => Err(Error::WrongKeyShare(index)),
        }
    }

    /// Its key node's seat, from zero.
    pub fn index(&self) -> u8 {
        self.index
    }
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "KeyShare(key node {})", self.index)
    }
}

pub(crate) fn check_threshold(threshold: usize, key_nodes: usize) -> Result<()> {
    if 1 <= threshold && threshold <= key_nodes && key_nodes <= 255 {
        Ok(())
    } else {
        Err(Error::BadThreshold { threshold, key_nodes })
    }
}
