//! Sessions: how a key node's shares reach one reader, and nobody else.
//!
//! A reader's session and a key node each have an X25519 key, and agree on a [`Channel`] once. Only those two can seal
//! or open under it, so an answer needs neither a one-time key nor a signature. `docs/cipher.md` has the argument.

use std::fmt;

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand_core::CryptoRngCore;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::encoding::{WORD, Word};
use crate::group;
use crate::keys::PublicKey;
use crate::subject::Binding;

const NONCE_BYTES: usize = 12;

/// A reader's key, which a permit or a request names.
#[derive(Clone)]
pub struct SessionKey(KeyPair);

/// A key node's key for all sessions. It can only be drawn at random, and has no encoding.
///
/// A reader chooses its point freely, and can test guesses at the product against an answer's tag. So this must never
/// be the node's share or its dealing key, both of which mask small numbers.
pub struct AnswerKey(KeyPair);

/// The secret that one session shares with one key node.
#[derive(Clone)]
pub struct Channel(Zeroizing<Word>);

#[derive(Clone)]
struct KeyPair {
    secret: Zeroizing<Word>,
    public: Word,
}

impl SessionKey {
    /// A new one.
    pub fn generate(rng: &mut impl CryptoRngCore) -> Self {
        Self(KeyPair::generate(rng))
    }

    /// The key with this X25519 secret.
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self(KeyPair::new(Zeroizing::new(*secret)))
    }

    /// What the reader signs.
    pub fn public_key(&self) -> [u8; 32] {
        self.0.public
    }

    /// With each of these key nodes' keys. `None` for one of low order, under which anyone could open.
    pub fn channels(&self, answer_keys: &[[u8; 32]]) -> Vec<Option<Channel>> {
        self.0.agree(answer_keys, |answer_key| [self.0.public, answer_key])
    }
}

impl AnswerKey {
    /// A new one, as a key node makes at each start.
    pub fn generate(rng: &mut impl CryptoRngCore) -> Self {
        Self(KeyPair::generate(rng))
    }

    /// What the key node signs, and sends with its answers.
    pub fn public_key(&self) -> [u8; 32] {
        self.0.public
    }

    /// With each of these sessions. `None` for a key of low order, under which anyone could open.
    pub fn channels(&self, session_keys: &[[u8; 32]]) -> Vec<Option<Channel>> {
        self.0.agree(session_keys, |session_key| [session_key, self.0.public])
    }
}

impl KeyPair {
    fn new(secret: Zeroizing<Word>) -> Self {
        Self { public: group::x25519_base(&[&secret])[0], secret }
    }

    fn generate(rng: &mut impl CryptoRngCore) -> Self {
        let mut secret = Zeroizing::new([0; WORD]);
        rng.fill_bytes(&mut *secret);
        Self::new(secret)
    }

    /// `both` gives the session's public key, and then the key node's.
    fn agree(&self, peers: &[Word], both: impl Fn(Word) -> [Word; 2]) -> Vec<Option<Channel>> {
        let agreed = group::x25519(&peers.iter().map(|peer| (&*self.secret, peer)).collect::<Vec<_>>());
        let channel = |(&peer, agreed): (&Word, &Word)| {
            let hash = Sha256::new_with_prefix("veilpay/session/v1").chain_update(both(peer).as_flattened());
            let is_low_order = bool::from(agreed.ct_eq(&[0; WORD]));
            (!is_low_order).then(|| Channel::from_bytes(&hash.chain_update(agreed).finalize().into()))
        };
        peers.iter().zip(agreed.iter()).map(channel).collect()
    }
}

impl Channel {
    /// Reads what [`Self::as_bytes`] gave.
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self(Zeroizing::new(*secret))
    }

    /// The secret, for a client that keeps it outside WebAssembly.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn seal(&self, context: &Word, share: &[u8], rng: &mut impl CryptoRngCore) -> Vec<u8> {
        let mut nonce = [0; NONCE_BYTES];
        rng.fill_bytes(&mut nonce);
        let sealed = self.cipher().encrypt(&nonce.into(), Payload { msg: share, aad: context });
        [&nonce[..], &sealed.expect("a share is far shorter than the cipher's limit")].concat()
    }

    pub(crate) fn open(&self, context: &Word, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, msg) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        self.cipher().decrypt(nonce.into(), Payload { msg, aad: context }).ok()
    }

    fn cipher(&self) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(self.as_bytes().into())
    }
}

/// All that a share's proof depends on. A seal binds it, so a carrier cannot make a right share open and look wrong.
pub(crate) fn seal_context<'a>(
    request_id: &Word,
    bindings: impl Iterator<Item = &'a Binding>,
    key_node: u8,
    public: &PublicKey,
) -> Word {
    let mut hash = Sha256::new_with_prefix("veilpay/answer/v2").chain_update(request_id);
    hash.update([key_node]);
    hash.update(public.encoded.as_bytes());
    bindings.for_each(|binding| hash.update(binding.to_bytes()));
    hash.finalize().into()
}

macro_rules! print_no_secret {
    ($($name:ident),*) => {
        $(impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(concat!(stringify!($name), "(..)"))
            }
        })*
    };
}

print_no_secret!(SessionKey, AnswerKey, Channel);
