//! Inputs of format 2: what they end, and what they must leave as it was.

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::{Dealer, out_of_range_input, retagged};
use veilpay_cipher::{Error, InputContext, InputKey, input_width};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const SEED: [u8; 32] = [4; 32];
/// The executor's limit, which can never change.
const MAX_INPUT_BYTES: usize = 1_536;

fn setup() -> (Dealer, InputKey, ChaCha20Rng) {
    let dealer = Dealer::new(2, 3, 1);
    let key = InputKey::new(dealer.public_keys()).with_seed(SEED);
    (dealer, key, ChaCha20Rng::seed_from_u64(2))
}

#[test]
fn the_extremes_of_every_width_verify_and_decrypt_and_the_length_tells_format_and_width() {
    let (dealer, key, mut rng) = setup();
    for limbs in 1..=8 {
        for value in [0, u64::MAX >> (64 - 8 * limbs)] {
            let input = key.encrypt(value, limbs, &CONTEXT, &mut rng).unwrap();
            assert!(input.len() <= MAX_INPUT_BYTES && input.len() % 32 == 24);
            assert_eq!(input_width(input.len()), Some(limbs));
            let ciphertext = key.verify(&input, limbs, &CONTEXT).unwrap();
            assert!(input.starts_with(&ciphertext.to_bytes()));
            assert_eq!(dealer.decrypt(&ciphertext, 255), Ok(value.into()));
        }
    }
}

#[test]
fn the_networks_secret_forges_a_negative_input_of_format_1_and_none_of_format_2() {
    let (dealer, key, mut rng) = setup();
    let old =
        dealer.forge_input(&InputKey::new(dealer.public_keys()), -1_000_000, 4, &CONTEXT, &mut rng).unwrap();
    assert_eq!(dealer.decrypt(&key.verify(&old, 4, &CONTEXT).unwrap(), 1 << 20), Ok(-1_000_000));

    let new = dealer.forge_input(&key, -1_000_000, 4, &CONTEXT, &mut rng).unwrap();
    assert_eq!(key.verify(&new, 4, &CONTEXT), Err(Error::BadInputProof));
}

#[test]
fn an_input_of_format_1_is_still_accepted_and_adds_to_one_of_format_2() {
    let (dealer, key, mut rng) = setup();
    let inputs =
        [&InputKey::new(dealer.public_keys()), &key].map(|key| key.encrypt(77, 4, &CONTEXT, &mut rng));
    let [old, new] = inputs.map(|input| key.verify(&input.unwrap(), 4, &CONTEXT).unwrap());
    assert_eq!(dealer.decrypt(&old.add(&new), 510), Ok(154));
}

#[test]
fn an_input_that_was_planted_before_the_seed_was_known_stays_rejected() {
    let (dealer, key, mut rng) = setup();
    let before = InputKey::new(dealer.public_keys());
    let planted = before.clone().with_seed([0; 32]).encrypt(5, 4, &CONTEXT, &mut rng).unwrap();
    assert_eq!(before.verify(&planted, 4, &CONTEXT), Err(Error::Malformed("input")));
    assert_eq!(key.verify(&planted, 4, &CONTEXT), Err(Error::BadInputProof));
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
fn a_copied_input_fails_its_tag_elsewhere_and_with_a_new_tag_its_proof() {
    let (_, key, mut rng) = setup();
    let input = key.encrypt(5, 4, &CONTEXT, &mut rng).unwrap();
    assert_eq!(retagged(&input, 4, &CONTEXT), input);
    assert_ne!(retagged(&input, 3, &CONTEXT), input);
    for elsewhere in [
        InputContext { chain_id: 2, ..CONTEXT },
        InputContext { executor: [9; 20], ..CONTEXT },
        InputContext { app: [9; 20], ..CONTEXT },
        InputContext { sender: [9; 20], ..CONTEXT },
    ] {
        let copy = retagged(&input, 4, &elsewhere);
        assert_eq!(key.verify(&copy, 4, &CONTEXT), Err(Error::BadInputProof));
        assert_eq!(key.verify(&copy, 4, &elsewhere), Err(Error::BadInputProof));
    }
    let other_key = InputKey::new(Dealer::new(2, 3, 7).public_keys()).with_seed(SEED);
    assert_eq!(other_key.verify(&input, 4, &CONTEXT), Err(Error::BadInputProof));
}

#[test]
fn swapping_in_any_element_of_another_valid_input_breaks_it() {
    let (_, key, mut rng) = setup();
    let [input, other] = [5, 5].map(|value| key.encrypt(value, 3, &CONTEXT, &mut rng).unwrap());
    let challenge = input.len() - 88;
    let words =
        (0..challenge).step_by(32).chain([challenge + 16, challenge + 48]).map(|start| start..start + 32);
    for element in words.chain(std::iter::once(challenge..challenge + 16)) {
        let mut spliced = input.clone();
        spliced[element.clone()].copy_from_slice(&other[element.clone()]);
        let verdict = key.verify(&retagged(&spliced, 3, &CONTEXT), 3, &CONTEXT);
        assert_eq!(verdict, Err(Error::BadInputProof), "at {element:?}");
    }
}

#[test]
fn an_input_cannot_be_widened_with_the_zero_limb_that_pads_its_proof() {
    let (_, key, mut rng) = setup();
    let mut input = key.encrypt(5, 3, &CONTEXT, &mut rng).unwrap();
    input.splice(3 * 96..3 * 96, [0; 32]);
    input.splice(3 * 64..3 * 64, [0; 64]);
    assert_eq!(key.verify(&retagged(&input, 4, &CONTEXT), 4, &CONTEXT), Err(Error::BadInputProof));
}

/// Equal hints would show the difference of two values, and equal masks in two range proofs the value itself.
#[test]
fn inputs_from_one_seed_share_no_point_unless_they_are_the_same() {
    let (_, key, rng) = setup();
    let encrypt = |value, limbs, context| key.encrypt(value, limbs, &context, &mut rng.clone()).unwrap();
    let first = encrypt(5, 4, CONTEXT);
    assert_eq!(encrypt(5, 4, CONTEXT), first);
    let elsewhere = InputContext { sender: [9; 20], ..CONTEXT };
    for other in [encrypt(6, 4, CONTEXT), encrypt(5, 3, CONTEXT), encrypt(5, 4, elsewhere)] {
        assert!(other.chunks(32).all(|word| first.chunks(32).all(|own| own != word)));
    }
}
