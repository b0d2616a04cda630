//! Dealers who cheat with more than the public interface offers. `tests/sharing.rs` has the others.

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;
use crate::testing::Dealer;

const VICTIM: u8 = 1;
const BAD_PROOF: Error = Error::BadDealing { dealer: 0, reason: "has a parcel whose proof does not hold" };
const WRONG_SHARE: Error =
    Error::BadDealing { dealer: 0, reason: "has a share that does not match its commitments" };

fn key(seat: u8) -> DealingKey {
    DealingKey::from_seed(&[seat; 32])
}

fn sharing() -> Sharing {
    let dealing_keys = (0..2).map(|seat| key(seat).public()).collect();
    Sharing { chain_id: 1, contract: [1; 20], serial: 0, threshold: 2, dealing_keys, previous: None }
}

/// A dealing of a random secret by seat 0, in which `cheat` has changed what the victim's parcel is made from.
fn dealing(sharing: &Sharing, cheat: impl Fn(&mut Witness, &mut ChaCha20Rng)) -> Vec<u8> {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let polynomial = Polynomial::random(2, rng);
    let mut witnesses = [0, 1].map(|seat| parcel::witness(&polynomial.share(seat), rng));
    cheat(&mut witnesses[usize::from(VICTIM)], rng);
    sharing.prove(0, &sharing.seats().unwrap(), &polynomial, &witnesses, rng)
}

fn verdict(cheat: impl Fn(&mut Witness, &mut ChaCha20Rng)) -> Result<()> {
    sharing().verify(0, &dealing(&sharing(), cheat)).map(drop)
}

/// Moves 2^100 from the second limb to the first, which leaves their weighted sum as it was.
fn oversize(witness: &mut Witness) -> [Scalar; 2] {
    let errors = [Scalar::from(1u128 << 100), -Scalar::from(1u128 << 84)];
    witness.values.iter_mut().zip(errors).for_each(|(value, error)| *value += error);
    errors
}

#[test]
fn a_share_off_the_polynomial_is_refused() {
    assert_eq!(verdict(|_, _| {}), Ok(()));
    assert_eq!(verdict(|witness, rng| *witness = parcel::witness(&Scalar::ONE, rng)), Err(WRONG_SHARE));
}

#[test]
fn a_limb_too_large_to_open_is_refused_though_the_limbs_add_up() {
    assert_eq!(verdict(|witness, _| _ = oversize(witness)), Err(BAD_PROOF));
}

/// With the seat's key, the masked points can be made to add up. Only the hints then show the wrong share.
#[test]
fn hints_that_do_not_cancel_are_refused() {
    let shift = |witness: &mut Witness, _: &mut ChaCha20Rng| {
        let (mut digits, mut randomness) = (witness.digits.clone(), witness.randomness.clone());
        digits[0] += 1;
        randomness[0] -= key(VICTIM).0.invert();
        *witness = Witness::new(digits, randomness);
    };
    assert_eq!(verdict(shift), Err(WRONG_SHARE));
}

#[test]
fn a_dealer_must_share_the_secret_that_it_holds() {
    let previous = PreviousCommittee { keys: Dealer::new(2, 3, 1).public_keys().clone(), threshold: 2 };
    let sharing = Sharing { previous: Some(previous), ..sharing() };
    let refusal = Error::BadDealing { dealer: 0, reason: "shares another secret than its dealer's" };
    assert_eq!(sharing.verify(0, &dealing(&sharing, |_, _| {})).err(), Some(refusal));
}

/// Such a seat counts among the bad ones, since the thief of its key has its share too.
#[test]
fn a_dealer_who_stole_a_dealing_key_can_spoil_that_seats_share_and_no_other() {
    let forge = |witness: &mut Witness, _: &mut ChaCha20Rng| {
        for (limb, error) in oversize(witness).into_iter().enumerate() {
            witness.blindings[limb] += error * key(VICTIM).0.invert();
        }
    };
    let sharing = sharing();
    let honest = sharing.deal(1, None, &mut ChaCha20Rng::seed_from_u64(2)).unwrap();
    let dealings =
        [sharing.verify(0, &dealing(&sharing, forge)).unwrap(), sharing.verify(1, &honest).unwrap()];
    assert!(sharing.share(0, &key(0), &dealings).is_ok());
    assert!(matches!(
        sharing.share(VICTIM, &key(VICTIM), &dealings),
        Err(Error::BadDealing { dealer: 0, .. })
    ));
}
