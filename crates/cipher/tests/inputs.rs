//! What an operator accepts as an input, and what it does not.

use proptest::prelude::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::{Dealer, out_of_range_input};
use veilpay_cipher::{Error, InputContext, InputKey, LIMB_BYTES, input_len};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };

fn setup() -> (Dealer, InputKey, ChaCha20Rng) {
    let dealer = Dealer::new(2, 3, 1);
    let key = InputKey::new(dealer.public_keys());
    (dealer, key, ChaCha20Rng::seed_from_u64(2))
}

#[test]
fn the_extremes_of_every_width_verify_and_decrypt() {
    let (dealer, key, mut rng) = setup();
    for limbs in 1..=8 {
        for value in [0, u64::MAX >> (64 - 8 * limbs)] {
            let input = key.encrypt(value, limbs, &CONTEXT, &mut rng).unwrap();
            assert_eq!(input.len(), input_len(limbs));
            let ciphertext = key.verify(&input, limbs, &CONTEXT).unwrap();
            assert_eq!(dealer.decrypt(&ciphertext, 255), Ok(value.into()));
        }
    }
}

#[test]
fn an_amount_or_width_out_of_range_is_a_clear_error() {
    let (_, key, mut rng) = setup();
    assert_eq!(key.encrypt(1 << 32, 4, &CONTEXT, &mut rng), Err(Error::OutOfRange { limbs: 4 }));
    assert_eq!(key.encrypt(0, 0, &CONTEXT, &mut rng), Err(Error::BadWidth(0)));
    assert_eq!(key.verify(&[], 9, &CONTEXT), Err(Error::BadWidth(9)));
}

#[test]
fn a_limb_that_holds_more_than_a_byte_is_refused() {
    let (_, key, mut rng) = setup();
    for limbs in [1, 4, 5] {
        let input = out_of_range_input(&key, limbs, &CONTEXT, &mut rng).unwrap();
        assert_eq!(key.verify(&input, limbs, &CONTEXT), Err(Error::BadInputProof));
    }
}

#[test]
fn a_copied_input_fails_under_any_other_chain_contract_sender_or_key() {
    let (_, key, mut rng) = setup();
    let input = key.encrypt(5, 4, &CONTEXT, &mut rng).unwrap();
    for elsewhere in [
        InputContext { chain_id: 2, ..CONTEXT },
        InputContext { executor: [9; 20], ..CONTEXT },
        InputContext { app: [9; 20], ..CONTEXT },
        InputContext { sender: [9; 20], ..CONTEXT },
    ] {
        assert_eq!(key.verify(&input, 4, &elsewhere), Err(Error::BadInputProof));
    }
    let other_key = InputKey::new(Dealer::new(2, 3, 7).public_keys());
    assert_eq!(other_key.verify(&input, 4, &CONTEXT), Err(Error::BadInputProof));
}

#[test]
fn swapping_in_any_word_of_another_valid_input_breaks_it() {
    let (_, key, mut rng) = setup();
    let [input, other] = [5, 5].map(|value| key.encrypt(value, 3, &CONTEXT, &mut rng).unwrap());
    for start in (0..input.len()).step_by(32) {
        let mut spliced = input.clone();
        spliced[start..start + 32].copy_from_slice(&other[start..start + 32]);
        assert_eq!(key.verify(&spliced, 3, &CONTEXT), Err(Error::BadInputProof), "at byte {start}");
    }
}

#[test]
fn an_input_cannot_be_widened_with_the_zero_limb_that_pads_its_proof() {
    let (_, key, mut rng) = setup();
    let mut input = key.encrypt(5, 3, &CONTEXT, &mut rng).unwrap();
    input.splice(3 * LIMB_BYTES..3 * LIMB_BYTES, [0; LIMB_BYTES]);
    assert_eq!(key.verify(&input, 4, &CONTEXT), Err(Error::BadInputProof));
}

proptest! {
    #[test]
    fn a_damaged_input_is_refused(at in 0..input_len(2), flip in 1..=255u8, limbs in 0..10u8, cut in any::<usize>()) {
        let (_, key, mut rng) = setup();
        let mut input = key.encrypt(500, 2, &CONTEXT, &mut rng).unwrap();
        prop_assert!(key.verify(&input[..cut % input.len()], limbs, &CONTEXT).is_err());
        input[at] ^= flip;
        prop_assert!(key.verify(&input, 2, &CONTEXT).is_err());
    }
}
