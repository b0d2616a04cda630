//! Holds the recovery of keys against libsecp256k1's.

#![cfg(target_arch = "x86_64")]

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruint::aliases::U256;
use ruint::uint;
use secp256k1::constants::{CURVE_ORDER, FIELD_SIZE};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, SECP256K1, SecretKey};
use veilpay_lanes::{Lanes, Signed};

const ORDER: U256 = U256::from_be_bytes(CURVE_ORDER);
const LAMBDA: U256 = uint!(0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72_U256);

fn expected(Signed { hash, r, s, is_y_odd }: &Signed) -> Option<[u8; 64]> {
    let id = if *is_y_odd { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact([*r, *s].as_flattened(), id).ok()?;
    let key = SECP256K1.recover_ecdsa(Message::from_digest(*hash), &signature).ok()?;
    key.serialize_uncompressed()[1..].try_into().ok()
}

/// Returns how many have a key.
fn check(signed: &[Signed]) -> usize {
    let expected = Vec::from_iter(signed.iter().map(expected));
    for keys in Lanes::available().filter_map(|lanes| lanes.recover_keys(signed)) {
        assert_eq!(keys.len(), signed.len());
        (0..keys.len()).for_each(|at| assert_eq!(keys[at], expected[at], "{:x?}", signed[at]));
    }
    expected.iter().flatten().count()
}

fn signed([hash, r, s]: [U256; 3], is_y_odd: bool) -> Signed {
    Signed { hash: hash.to_be_bytes(), r: r.to_be_bytes(), s: s.to_be_bytes(), is_y_odd }
}

#[test]
fn random_bytes_give_the_same_keys_in_batches_of_any_size() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut random = |_| Signed { hash: rng.r#gen(), r: rng.r#gen(), s: rng.r#gen(), is_y_odd: rng.r#gen() };
    let found: usize = (0..100).map(|count| check(&Vec::from_iter((0..count).map(&mut random)))).sum();
    assert!(found > 2_000);
}

#[test]
fn so_do_numbers_at_the_edges_of_their_ranges() {
    let middles =
        [U256::ONE, U256::ONE << 128, ORDER >> 1, ORDER, U256::from_be_bytes(FIELD_SIZE), -U256::ONE];
    let edges = Vec::from_iter(middles.into_iter().flat_map(|it| [it - U256::ONE, it, it + U256::ONE]));
    let triples = edges.iter().flat_map(|&hash| edges.iter().map(move |&r| [hash, r]));
    let triples = triples.flat_map(|[hash, r]| edges.iter().map(move |&s| [hash, r, s]));
    assert!(check(&Vec::from_iter(triples.enumerate().map(|(at, it)| signed(it, at % 5 < 2)))) > 500);
}

/// The nonce's point is a known multiple of the base point, so sums meet equal points, opposite ones and the identity.
#[test]
fn so_do_signatures_whose_terms_are_equal_or_cancel() {
    let small = [1_u64, 2, 8, 16, 128, 256].map(U256::from).into_iter().chain([LAMBDA, LAMBDA + U256::ONE]);
    let scalars = Vec::from_iter(small.flat_map(|it| [it, ORDER - it]));
    let mut all = Vec::new();
    for nonce in &scalars {
        let point =
            SecretKey::from_byte_array(nonce.to_be_bytes()).unwrap().public_key(SECP256K1).serialize();
        let r = U256::from_be_slice(&point[1..]);
        for (of_base, of_nonce) in scalars.iter().flat_map(|a| scalars.iter().map(move |b| (a, b))) {
            all.push(signed([of_base.mul_mod(r, ORDER), r, of_nonce.mul_mod(r, ORDER)], point[0] == 3));
        }
    }
    assert!((all.len() / 2..all.len()).contains(&check(&all)));
}
