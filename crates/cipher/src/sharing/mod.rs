//! Publicly verifiable secret sharing, which makes a network's first key and hands it to each later committee.
//!
//! A dealing holds a parcel for each seat, whether or not its node is present, and anyone can check every parcel. So
//! nobody complains or waits: any `threshold` valid dealings give every seat its share, now or later.
//!
//! A dealing is the commitments to a polynomial of `threshold` coefficients, and a parcel of 1,904 bytes for each seat.
//! A previous member deals its own share, so its first commitment is its public share.
//!
//! A parcel is the share in 16 limbs of 16 bits, encrypted to the seat's dealing key `P`. It is as an input of format 2
//! without `C_i`, `D` or tag: the range proof is about the masked points, on `G` and `P`.
//!
//! ```text
//! statement = Transcript("veilpay/dealing/v2")
//!     chain-id u64,  contract,  serial u64,  threshold u64,  dealing-keys (all, joined),  previous-keys (empty for a new key),
//!     dealer u64,  commitments,  seat u64,  key = P,  limbs = ciphertext
//! check:  the proofs,   Σ 65536^i hint_i = 0,   Σ 65536^i masked_i = the committed polynomial at seat + 1
//! ```
//!
//! A seat without a valid key gets zero bytes, and at least `threshold` seats must have one. The new polynomial sums a
//! threshold of valid dealings, each times its dealer's Lagrange coefficient at 0.

mod parcel;
#[cfg(test)]
mod tests;

use std::fmt;

use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::encoding::{self, TranscriptExt, WORD, Word};
use crate::keys::{PublicKey, check_threshold};
use crate::polynomial::{Polynomial, lagrange_at_zero, public_share};
use crate::proved_limbs::{Opening, Statement, Witness};
use crate::{Error, KeyShare, PublicKeys, Result};

/// The secret that a key node's parcels are encrypted to. With the ledger it gives the node's share, so it is as
/// sensitive as that.
#[derive(Clone)]
pub struct DealingKey(Zeroizing<Scalar>);

impl DealingKey {
    /// The key that 32 random bytes stand for. Those are what a node stores.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let mut transcript = Transcript::new(b"veilpay/dealing-key/v1");
        transcript.append_message(b"seed", seed);
        Self(Zeroizing::new(transcript.challenge(b"challenge")))
    }

    /// What the node registers.
    pub fn public(&self) -> [u8; 32] {
        RistrettoPoint::mul_base(&self.0).compress().0
    }

    /// Whether a seat that registers these bytes is dealt to.
    pub fn is_usable(public: &[u8; 32]) -> bool {
        Self::decode(public).is_some()
    }

    fn decode(public: &Word) -> Option<PublicKey> {
        encoding::point(public).filter(|point| !point.is_identity()).map(PublicKey::from)
    }
}

impl fmt::Debug for DealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DealingKey(..)")
    }
}

/// One sharing of the network's key among a committee. A dealing is worthless in any other.
#[derive(Clone, Debug)]
pub struct Sharing {
    /// The ledger's.
    pub chain_id: u64,
    /// The contract that holds the dealings.
    pub contract: [u8; 20],
    /// Which of that contract's changes this is.
    pub serial: u32,
    /// How many of the new shares open a value.
    pub threshold: u8,
    /// Each seat's public dealing key. A seat whose key is zero or does not decode is dealt nothing.
    pub dealing_keys: Vec<[u8; 32]>,
    /// The committee that holds the key, and deals. With `None` the seats themselves deal, and make a new key.
    pub previous: Option<PreviousCommittee>,
}

/// The committee that hands the key on.
#[derive(Clone, Debug)]
pub struct PreviousCommittee {
    /// The network key, and each dealer's public share.
    pub keys: PublicKeys,
    /// How many of its shares open a value, and so how many must deal.
    pub threshold: u8,
}

/// A dealing that [`Sharing::verify`] has found right for every seat.
#[derive(Clone)]
pub struct VerifiedDealing {
    sharing: Word,
    dealer: u8,
    commitments: Vec<RistrettoPoint>,
    parcels: Vec<u8>,
}

impl VerifiedDealing {
    /// The dealer's seat, in the committee that deals.
    pub fn dealer(&self) -> u8 {
        self.dealer
    }
}

impl Sharing {
    /// The exact size in bytes of each dealing.
    pub fn dealing_len(&self) -> usize {
        usize::from(self.threshold) * WORD + self.dealing_keys.len() * parcel::BYTES
    }

    /// How many dealings make the new shares.
    pub fn dealings_needed(&self) -> usize {
        self.previous.as_ref().map_or(self.threshold, |previous| previous.threshold).into()
    }

    /// Makes a dealing. `share` is the dealer's in the previous committee, and `None` if there is none.
    pub fn deal(
        &self,
        dealer: u8,
        share: Option<&KeyShare>,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let seats = self.seats()?;
        if self.secret_of(dealer)? != share.map(|share| share.public.point) {
            return Err(Error::WrongKeyShare(dealer));
        }
        // A machine whose randomness repeats must not deal one polynomial to two committees.
        let secret = share.map_or(&Scalar::ZERO, |share| &share.secret);
        let keyed = self.transcript().build_rng().rekey_with_witness_bytes(b"witness", secret.as_bytes());
        let rng = &mut keyed.rekey_with_witness_bytes(b"dealer", &[dealer]).finalize(rng);

        let mut polynomial = Polynomial::random(self.threshold.into(), rng);
        if let Some(share) = share {
            polynomial.set_secret(&share.secret);
        }
        let witnesses = (0..seats.len() as u8).map(|seat| parcel::witness(&polynomial.share(seat), rng));
        Ok(self.prove(dealer, &seats, &polynomial, &witnesses.collect::<Vec<_>>(), rng))
    }

    /// Checks a dealing for all seats. It needs no secret, and the verdict depends on the arguments alone.
    pub fn verify(&self, dealer: u8, dealing: &[u8]) -> Result<VerifiedDealing> {
        let (seats, secret) = (self.seats()?, self.secret_of(dealer)?);
        let bad = |reason| Error::BadDealing { dealer, reason };
        if dealing.len() != self.dealing_len() {
            return Err(bad("has the wrong length"));
        }
        let (encoded, parcels) = dealing.split_at(usize::from(self.threshold) * WORD);
        let commitments = encoding::points(encoded).ok_or(bad("has a malformed commitment"))?;
        if secret.is_some_and(|secret| secret != commitments[0]) {
            return Err(bad("shares another secret than its dealer's"));
        }
        for ((key, parcel), seat) in seats.iter().zip(parcels.chunks(parcel::BYTES)).zip(0..=u8::MAX) {
            match key {
                Some(key) => {
                    let statement = self.statement(dealer, encoded, seat, key);
                    parcel::verify(statement, parcel, &public_share(&commitments, seat)).map_err(bad)?;
                }
                None if parcel.iter().all(|&byte| byte == 0) => {}
                None => return Err(bad("has a parcel for a seat with no key")),
            }
        }
        Ok(VerifiedDealing {
            sharing: self.transcript().digest(),
            dealer,
            commitments,
            parcels: parcels.to_vec(),
        })
    }

    /// The new committee's keys, from exactly [`Self::dealings_needed`] dealings of different dealers, in any order.
    /// Another choice of dealers gives other shares, so all seats must use the same.
    pub fn combine(&self, dealings: &[VerifiedDealing]) -> Result<PublicKeys> {
        let weights = self.weights(dealings)?;
        let coefficient = |degree: usize| {
            RistrettoPoint::vartime_multiscalar_mul(
                &weights,
                dealings.iter().map(|it| it.commitments[degree]),
            )
        };
        let commitments: Vec<_> = (0..self.threshold.into()).map(coefficient).collect();
        // Either takes a wrong threshold for the previous committee, or no honest dealer at all.
        let network = commitments[0];
        if network.is_identity() || self.previous.as_ref().is_some_and(|it| it.keys.network.point != network)
        {
            return Err(Error::Malformed("set of dealings"));
        }
        let shares = (0..self.dealing_keys.len() as u8).map(|seat| public_share(&commitments, seat).into());
        Ok(PublicKeys { network: network.into(), shares: shares.collect() })
    }

    /// A seat's share of the keys that [`Self::combine`] gives for these dealings.
    pub fn share(&self, seat: u8, key: &DealingKey, dealings: &[VerifiedDealing]) -> Result<KeyShare> {
        let keys = self.combine(dealings)?;
        if self.dealing_keys.get(usize::from(seat)) != Some(&key.public()) {
            return Err(Error::WrongDealingKey(seat));
        }
        let (opener, mut secret) = (parcel::Opener::new(&key.0), Zeroizing::new(Scalar::ZERO));
        for (dealing, weight) in dealings.iter().zip(self.weights(dealings)?) {
            // Only a dealer who knew this seat's dealing key could have proved a parcel that does not open.
            let bad = Error::BadDealing {
                dealer: dealing.dealer,
                reason: "was forged with this seat's dealing key",
            };
            *secret +=
                weight * *opener.open(&dealing.parcels[usize::from(seat) * parcel::BYTES..]).ok_or(bad)?;
        }
        KeyShare::new(seat, secret, &keys)
    }

    /// Each seat's key, if it has one.
    ///
    /// With fewer keys than the threshold, the network's key would be lost. A dealer of a first key would also prove
    /// that it knows too few shares to know its secret, and the last could cancel the others' and choose the key.
    fn seats(&self) -> Result<Vec<Option<PublicKey>>> {
        check_threshold(self.threshold.into(), self.dealing_keys.len())?;
        let seats: Vec<_> = self.dealing_keys.iter().map(DealingKey::decode).collect();
        check_threshold(self.threshold.into(), seats.iter().flatten().count())?;
        Ok(seats)
    }

    /// The secret that a dealer must share, times G. For a first key it is the dealer's choice.
    fn secret_of(&self, dealer: u8) -> Result<Option<RistrettoPoint>> {
        let secret = match &self.previous {
            Some(previous) => previous.keys.shares.get(usize::from(dealer)).map(|share| Some(share.point)),
            None => self.dealing_keys.get(usize::from(dealer)).map(|_| None),
        };
        secret.ok_or(Error::BadDealing { dealer, reason: "is from nobody who may deal" })
    }

    fn weights(&self, dealings: &[VerifiedDealing]) -> Result<Vec<Scalar>> {
        let (sharing, mut dealers) = (self.transcript().digest(), Vec::new());
        for dealing in dealings.iter().filter(|dealing| dealing.sharing == sharing) {
            if !dealers.contains(&dealing.dealer) {
                dealers.push(dealing.dealer);
            }
        }
        if dealers.is_empty() || dealers.len() != dealings.len() || dealers.len() != self.dealings_needed() {
            return Err(Error::Malformed("set of dealings"));
        }
        Ok(lagrange_at_zero(&dealers))
    }

    fn prove(
        &self,
        dealer: u8,
        seats: &[Option<PublicKey>],
        polynomial: &Polynomial,
        witnesses: &[Witness],
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let commitments = encoding::encode_points(&polynomial.commitments());
        let mut dealing = commitments.clone();
        for ((key, witness), seat) in seats.iter().zip(witnesses).zip(0..=u8::MAX) {
            dealing.extend(match key {
                Some(key) => self.statement(dealer, &commitments, seat, key).prove(witness, rng),
                None => vec![0; parcel::BYTES],
            });
        }
        dealing
    }

    fn statement<'a>(&self, dealer: u8, commitments: &[u8], seat: u8, key: &'a PublicKey) -> Statement<'a> {
        let mut transcript = self.transcript();
        transcript.append_u64(b"dealer", dealer.into());
        transcript.append_message(b"commitments", commitments);
        transcript.append_u64(b"seat", seat.into());
        transcript.append_message(b"key", key.encoded.as_bytes());
        Statement {
            transcript,
            label: b"limbs",
            range: &parcel::RANGE,
            opening: Opening::Challenge,
            key,
            commitment_base: None,
        }
    }

    fn transcript(&self) -> Transcript {
        let mut transcript = Transcript::new(b"veilpay/dealing/v2");
        transcript.append_u64(b"chain-id", self.chain_id);
        transcript.append_message(b"contract", &self.contract);
        transcript.append_u64(b"serial", self.serial.into());
        transcript.append_u64(b"threshold", self.threshold.into());
        transcript.append_message(b"dealing-keys", self.dealing_keys.as_flattened());
        let previous = self.previous.as_ref().map(|previous| previous.keys.to_bytes());
        transcript.append_message(b"previous-keys", &previous.unwrap_or_default());
        transcript
    }
}
