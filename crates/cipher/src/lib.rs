//! The cipher behind Veilpay: exponential ElGamal on ristretto255, in limbs of eight bits.
//!
//! It is additively homomorphic and stands in for FHE. Nothing here does IO or asks the operating system for
//! randomness. `docs/cipher.md` has the byte formats and transcripts.
//!
//! What ends in `_all` takes a batch, and costs less for each item. Its results do not depend on the rest of the batch.
//!
//! | Who | Uses |
//! |---|---|
//! | whoever submits an amount | [`InputKey::encrypt`], or [`InputKey::encrypt_batch`] for a table |
//! | operators | [`InputKey::verify_all`], the arithmetic on [`Ciphertext`] or its faster form, [`Working`] |
//! | key nodes | [`Ceremony`] or [`Sharing`] for a share, then [`AnswerKey::channels`] and [`KeyShare::answer_all`] |
//! | whoever reads an amount | [`SessionKey::channels`], [`Combiner::unseal`], [`Combiner::combine`], [`Plaintext::decode_all`] |
#![warn(missing_docs)]

mod both;
mod ceremony;
mod ciphertext;
mod combine;
mod decode;
mod encoding;
mod error;
mod group;
mod input;
mod keys;
mod polynomial;
mod proved_limbs;
mod range_proof;
#[cfg(feature = "testing")]
mod reader_work;
mod seal;
mod session;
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
pub use group::lanes;
pub use input::{InputContext, InputKey, MAX_BATCH_LIMBS, batch_len, input_len, input_width};
pub use keys::{KeyShare, PublicKeys};
pub use rand_core::CryptoRngCore;
pub use seal::SealingKey;
pub use session::{AnswerKey, Channel, SessionKey};
pub use share::{AnswerJob, Partial, Share};
pub use sharing::{DealingKey, PreviousCommittee, Sharing, VerifiedDealing};
pub use subject::{EncodedSubject, Subject};
pub use working::Working;
