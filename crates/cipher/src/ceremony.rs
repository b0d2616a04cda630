//! Dealerless key generation: Pedersen's protocol with proofs of knowledge, as in FROST.
//!
//! Every key node publishes one dealing, which holds a share for each node, sealed to it. A node's key
//! share is the sum of what it was dealt, so the public dealings and its own sealing key always rebuild it.

use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::encoding::{self, TranscriptExt, WORD};
use crate::keys::check_threshold;
use crate::polynomial::{Polynomial, public_share};
use crate::seal::{SEAL_OVERHEAD_BYTES, seal};
use crate::{Error, KeyShare, PublicKeys, Result, SealingKey};

const SEALED_SHARE_BYTES: usize = WORD + SEAL_OVERHEAD_BYTES;
const PROOF_BYTES: usize = 2 * WORD;

/// One attempt to make a key for one network. A dealing is worthless in any other.
#[derive(Clone, Debug)]
pub struct Ceremony {
    /// The ledger's.
    pub chain_id: u64,
    /// The key generation contract.
    pub contract: [u8; 20],
    /// Counts the contract's tries.
    pub attempt: u32,
    /// How many shares open a value.
    pub threshold: u8,
    /// Each key node's public sealing key, by index.
    pub sealing_keys: Vec<[u8; 32]>,
}

/// A dealing as one recipient sees it, with its proof and that recipient's share checked.
pub struct Dealing {
    dealer: u8,
    commitments: Vec<RistrettoPoint>,
    share: Zeroizing<Scalar>,
}

impl Ceremony {
    /// Makes this key node's dealing: commitments, sealed shares, and a proof that it knows its secret.
    pub fn deal(&self, dealer: u8, rng: &mut impl CryptoRngCore) -> Result<Vec<u8>> {
        check_threshold(self.threshold.into(), self.sealing_keys.len())?;
        self.deal_polynomial(dealer, &Polynomial::random(self.threshold.into(), rng), Polynomial::share, rng)
    }

    /// Checks a dealing, and opens the share in it for `recipient`.
    pub fn receive(&self, dealer: u8, dealing: &[u8], recipient: u8, key: &SealingKey) -> Result<Dealing> {
        check_threshold(self.threshold.into(), self.sealing_keys.len())?;
        let bad = |reason| Error::BadDealing { dealer, reason };
        let commitment_bytes = usize::from(self.threshold) * WORD;
        let body_bytes = commitment_bytes + self.sealing_keys.len() * SEALED_SHARE_BYTES;
        if dealing.len() != body_bytes + PROOF_BYTES {
            return Err(bad("has the wrong length"));
        }
        let (body, proof) = dealing.split_at(body_bytes);
        let (commitments, sealed_shares) = body.split_at(commitment_bytes);
        let commitments = encoding::points(commitments).ok_or(bad("has a malformed commitment"))?;

        // Without this proof, the last dealer could cancel the others' secrets and choose the key.
        let (nonce, response) = proof.split_at(WORD);
        let response = encoding::scalar(response).ok_or(bad("has a malformed proof"))?;
        let challenge = challenge(self.transcript(dealer, body), nonce);
        let expected =
            RistrettoPoint::vartime_double_scalar_mul_basepoint(&-challenge, &commitments[0], &response);
        if expected.compress().as_bytes() != nonce {
            return Err(bad("does not prove its secret for this network and attempt"));
        }

        let sealed = sealed_shares.chunks(SEALED_SHARE_BYTES).nth(recipient.into());
        let share = sealed
            .and_then(|sealed| key.open(&self.seal_info(dealer, recipient), sealed))
            .and_then(|opened| encoding::scalar(&opened).map(Zeroizing::new))
            .ok_or(bad("has a share that cannot be opened"))?;
        if RistrettoPoint::mul_base(&share) != public_share(&commitments, recipient) {
            return Err(bad("has a share that does not match its commitments"));
        }
        Ok(Dealing { dealer, commitments, share })
    }

    /// Sums what `recipient` received from every key node, in order of index.
    pub fn finish(&self, recipient: u8, dealings: &[Dealing]) -> Result<(PublicKeys, KeyShare)> {
        let key_nodes = self.sealing_keys.len();
        check_threshold(self.threshold.into(), key_nodes)?;
        if !dealings.iter().map(|dealing| usize::from(dealing.dealer)).eq(0..key_nodes) {
            return Err(Error::Malformed("set of dealings"));
        }
        let mut commitments = vec![RistrettoPoint::default(); self.threshold.into()];
        let mut secret = Zeroizing::new(Scalar::ZERO);
        for dealing in dealings {
            commitments.iter_mut().zip(&dealing.commitments).for_each(|(sum, term)| *sum += term);
            *secret += *dealing.share;
        }
        let shares = (0..key_nodes as u8).map(|index| public_share(&commitments, index).into()).collect();
        let keys = PublicKeys { network: commitments[0].into(), shares };
        let share = KeyShare::new(recipient, secret, &keys)?;
        Ok((keys, share))
    }

    fn deal_polynomial(
        &self,
        dealer: u8,
        polynomial: &Polynomial,
        share_for: impl Fn(&Polynomial, u8) -> Zeroizing<Scalar>,
        rng: &mut impl CryptoRngCore,
    ) -> Result<Vec<u8>> {
        let mut dealing = encoding::encode_points(&polynomial.commitments());
        for (key, recipient) in self.sealing_keys.iter().zip(0..) {
            let share = share_for(polynomial, recipient);
            dealing.extend(seal(key, &self.seal_info(dealer, recipient), share.as_bytes(), rng)?);
        }
        let transcript = self.transcript(dealer, &dealing);
        let nonce = transcript.nonce(polynomial.secret(), rng);
        let committed = RistrettoPoint::mul_base(&nonce).compress().0;
        let response = *nonce + challenge(transcript, &committed) * polynomial.secret();
        dealing.extend(committed);
        dealing.extend(response.as_bytes());
        Ok(dealing)
    }

    fn transcript(&self, dealer: u8, body: &[u8]) -> Transcript {
        let mut transcript = Transcript::new(b"veilpay/dealing/v1");
        transcript.append_u64(b"chain-id", self.chain_id);
        transcript.append_message(b"contract", &self.contract);
        transcript.append_u64(b"attempt", self.attempt.into());
        transcript.append_u64(b"threshold", self.threshold.into());
        transcript.append_message(b"sealing-keys", self.sealing_keys.as_flattened());
        transcript.append_u64(b"dealer", dealer.into());
        transcript.append_message(b"dealing", body);
        transcript
    }

    fn seal_info(&self, dealer: u8, recipient: u8) -> Vec<u8> {
        let (chain_id, attempt) = (self.chain_id.to_be_bytes(), self.attempt.to_be_bytes());
        [&b"veilpay/dealt-share/v1"[..], &chain_id, &self.contract, &attempt, &[dealer, recipient]].concat()
    }
}

fn challenge(mut transcript: Transcript, commitment: &[u8]) -> Scalar {
    transcript.append_message(b"commitment", commitment);
    transcript.challenge(b"challenge")
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;

    #[test]
    fn a_share_off_the_polynomial_is_caught_by_its_recipient_who_names_the_dealer() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let keys: Vec<SealingKey> = (0..3).map(|_| SealingKey::generate(rng)).collect();
        let sealing_keys = keys.iter().map(SealingKey::public_key).collect();
        let ceremony = Ceremony { chain_id: 1, contract: [1; 20], attempt: 0, threshold: 2, sealing_keys };
        let cheat_node_1 =
            |polynomial: &Polynomial, index: u8| polynomial.share(if index == 1 { 9 } else { index });
        let dealing = ceremony.deal_polynomial(2, &Polynomial::random(2, rng), cheat_node_1, rng).unwrap();

        assert!(ceremony.receive(2, &dealing, 0, &keys[0]).is_ok());
        assert_eq!(
            ceremony.receive(2, &dealing, 1, &keys[1]).err(),
            Some(Error::BadDealing { dealer: 2, reason: "has a share that does not match its commitments" })
        );
    }
}
