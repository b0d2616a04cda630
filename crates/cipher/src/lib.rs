//! The cipher behind Veilpay: exponential ElGamal on ristretto255, in limbs of eight bits.
//!
//! It is additively homomorphic and stands in for FHE. Nothing here does IO, starts a thread or asks
//! the operating system for randomness. `docs/cipher.md` has the byte formats and transcripts.
//!
//! | Who | Uses |
//! |---|---|
//! | whoever submits an amount | [`InputKey::encrypt`] |
//! | operators | [`InputKey::verify`], the arithmetic on [`Ciphertext`] or its faster form, [`Working`] |
//! | key nodes | [`Ceremony`] or [`Sharing`] for a share, then [`KeyShare::partial`] and [`KeyShare::answer`] |
//! | whoever reads an amount | [`SealingKey::open_answer`], [`Combiner::combine`], [`Plaintext::decode`] |

mod ceremony;
mod ciphertext;
mod combine;
mod decode;
mod encoding;
mod error;
mod input;
mod keys;
mod polynomial;
mod proved_limbs;
mod range_proof;
mod seal;
mod share;
mod sharing;
#[cfg(test)]
mod shortcuts;
mod subject;
#[cfg(feature = "testing")]
pub mod testing;
mod working;

pub use ceremony::{Ceremony, Dealing};
pub use ciphertext::{Ciphertext, LIMB_BYTES, MAX_LIMBS};
pub use combine::Combiner;
pub use decode::{MAX_BOUND, Plaintext, value_of};
pub use error::{Error, Result};
pub use input::{InputContext, InputKey, input_len, input_width};
pub use keys::{KeyShare, PublicKeys};
pub use rand_core::CryptoRngCore;
pub use seal::SealingKey;
pub use share::{Partial, Share};
pub use sharing::{DealingKey, PreviousCommittee, Sharing, VerifiedDealing};
pub use subject::Subject;
pub use working::Working;
