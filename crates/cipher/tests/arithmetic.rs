//! Operations on ciphertexts, held against the same operations on integers.

use proptest::prelude::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Ciphertext, InputContext, InputKey, MAX_LIMBS};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };

/// A ciphertext beside what it should hold, and its bound by the contract's rules.
#[derive(Clone)]
struct Tracked {
    ciphertext: Ciphertext,
    value: i128,
    bound: u128,
}

fn encrypted(dealer: &Dealer, value: u32) -> Ciphertext {
    let key = InputKey::new(dealer.public_keys());
    let input =
        key.encrypt(value.into(), 4, &CONTEXT, &mut ChaCha20Rng::seed_from_u64(value.into())).unwrap();
    key.verify(&input, 4, &CONTEXT).unwrap()
}

fn apply(op: u8, a: &Tracked, b: &Tracked, k: u16) -> Tracked {
    let (x, y) = (&a.ciphertext, &b.ciphertext);
    let (ciphertext, value, bound) = match op {
        0 => (x.add(y), a.value + b.value, a.bound + b.bound),
        1 => (x.sub(y), a.value - b.value, a.bound + b.bound),
        2 => (x.neg(), -a.value, a.bound),
        3 => (x.mul(k), a.value * i128::from(k), a.bound * u128::from((k & 255) + (k >> 8))),
        4 => (Ciphertext::constant(k.into()), k.into(), (k & 255).max(k >> 8).into()),
        _ => (x.fold(), a.value, a.bound * (0..x.limbs()).map(|i| 1 << (8 * i)).sum::<u128>()),
    };
    Tracked { ciphertext, value, bound }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn random_graphs_decrypt_to_what_integers_give(
        inputs in [0..1u32 << 30, 0..1000u32],
        steps in prop::collection::vec((0..6u8, any::<usize>(), any::<usize>(), any::<u16>()), 1..12),
    ) {
        let dealer = Dealer::new(2, 3, 1);
        let input = |value: u32| Tracked { ciphertext: encrypted(&dealer, value), value: value.into(), bound: 255 };
        let mut graph = inputs.map(input).to_vec();
        for (op, a, b, k) in steps {
            let next = apply(op, &graph[a % graph.len()], &graph[b % graph.len()], k);
            if next.ciphertext.limbs() <= MAX_LIMBS && next.bound < 1 << 33 {
                let stored = Ciphertext::from_bytes(&next.ciphertext.to_bytes()).unwrap();
                prop_assert_eq!(dealer.decrypt(&stored, next.bound as u64), Ok(next.value));
                graph.push(next);
            }
        }
    }

    #[test]
    fn decoding_accepts_only_bytes_that_encoding_gives(bytes in prop::collection::vec(prop_oneof![9 => Just(0), 1 => any::<u8>()], 0..130)) {
        if let Ok(ciphertext) = Ciphertext::from_bytes(&bytes) {
            prop_assert_eq!(ciphertext.to_bytes(), bytes);
        }
    }
}

#[test]
fn a_sum_has_the_same_bytes_as_a_chain_and_as_a_tree() {
    let dealer = Dealer::new(2, 3, 1);
    let [a, b, c] = [5, 70_000, 123].map(|value| encrypted(&dealer, value));
    let wide = c.mul(10_000);
    assert_eq!(a.add(&b).add(&c).sub(&wide).to_bytes(), a.add(&b).add(&c.sub(&wide)).to_bytes());
}

#[test]
fn widths_follow_the_handles_rules() {
    let four = Ciphertext::zero(4);
    let widths = [four.mul(0), four.mul(255), four.mul(256), four.fold(), four.add(&Ciphertext::zero(6))];
    assert_eq!(widths.map(|result| result.limbs()), [4, 4, 5, 1, 6]);
    assert_eq!([0, 255, 256, u64::MAX].map(|value| Ciphertext::constant(value).limbs()), [1, 1, 2, 8]);
}

#[test]
fn zero_is_all_zero_bytes() {
    assert_eq!(Ciphertext::zero(3).to_bytes(), [0; 192]);
}

#[test]
fn ciphertexts_of_no_limbs_or_too_many_are_refused() {
    assert!(Ciphertext::from_bytes(&[]).is_err());
    assert!(Ciphertext::from_bytes(&[0; 8 * 64]).is_ok());
    assert!(Ciphertext::from_bytes(&[0; 9 * 64]).is_err());
}
