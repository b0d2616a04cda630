//! A table's inputs, as an honest prover makes them and as somebody who has only their bytes could reuse them.

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use sha3::{Digest, Keccak256};
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Error, InputContext, InputKey, LIMB_BYTES, MAX_BATCH_LIMBS, batch_len};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };

fn key_of(dealer: &Dealer) -> InputKey {
    InputKey::new(dealer.public_keys()).with_seed([4; 32])
}

fn encrypt(key: &InputKey, amounts: &[(u64, u8)], seed: u64) -> Vec<u8> {
    key.encrypt_batch(amounts, &CONTEXT, &mut ChaCha20Rng::seed_from_u64(seed)).unwrap()
}

/// Anybody can make the tag right, so each forgery must fail its proofs.
fn retagged(batch: &[u8], widths: &[u8], context: &InputContext) -> Vec<u8> {
    let body = &batch[..batch.len() - 8];
    let InputContext { chain_id, executor, app, sender } = context;
    let limbs = widths.iter().map(|&it| u64::from(it)).sum::<u64>().to_be_bytes();
    let fields = [&chain_id.to_be_bytes()[..], executor, app, sender, &limbs, &Keccak256::digest(body)];
    let words = fields.map(|field| [&[0; 32][field.len()..], field].concat());
    [body, &Keccak256::digest(words.concat())[..8]].concat()
}

#[test]
fn a_batch_opens_to_its_amounts_whose_ciphertexts_come_first() {
    let dealer = Dealer::new(1, 1, 0);
    let key = key_of(&dealer);
    for count in [1, 3, 16, 31] {
        let amounts: Vec<_> = (0..count).map(|i| (255 << (8 * (i % 7)), 1 + i % 7 + i % 2)).collect();
        let widths: Vec<u8> = amounts.iter().map(|it| it.1).collect();
        let batch = encrypt(&key, &amounts, 1);
        assert_eq!(batch.len(), batch_len(widths.iter().map(|&it| usize::from(it)).sum()));
        assert_eq!(batch, retagged(&batch, &widths, &CONTEXT));
        let ciphertexts = key.verify_batch(&batch, &widths, &CONTEXT).unwrap();
        assert!(batch.starts_with(&ciphertexts.iter().flat_map(|it| it.to_bytes()).collect::<Vec<_>>()));
        let opened = ciphertexts.iter().map(|it| (dealer.decrypt(it, 255).unwrap() as u64, it.limbs()));
        assert_eq!(opened.collect::<Vec<_>>(), amounts);
    }
}

#[test]
fn a_batch_holds_only_for_its_own_key_seed_chain_contracts_sender_and_widths() {
    let dealer = Dealer::new(1, 1, 0);
    let key = key_of(&dealer);
    let batch = encrypt(&key, &[(1, 4), (2, 4)], 1);
    let verdict = |key: &InputKey, widths: &[u8], context| {
        key.verify_batch(&retagged(&batch, widths, &context), widths, &context).map(drop)
    };
    assert_eq!(verdict(&key, &[4, 4], CONTEXT), Ok(()));
    for context in [
        InputContext { chain_id: 2, ..CONTEXT },
        InputContext { executor: [9; 20], ..CONTEXT },
        InputContext { app: [9; 20], ..CONTEXT },
        InputContext { sender: [9; 20], ..CONTEXT },
    ] {
        assert_eq!(verdict(&key, &[4, 4], context), Err(Error::BadInputProof));
    }
    for other in [key_of(&Dealer::new(1, 1, 1)), key.clone().with_seed([5; 32])] {
        assert_eq!(verdict(&other, &[4, 4], CONTEXT), Err(Error::BadInputProof));
    }
    for widths in [&[8][..], &[3, 5], &[4, 2, 2]] {
        assert_eq!(verdict(&key, widths, CONTEXT), Err(Error::BadInputProof));
    }
}

#[test]
fn no_row_or_part_can_be_moved_cut_off_or_taken_from_another_batch() {
    let (key, widths) = (key_of(&Dealer::new(1, 1, 0)), [4; 32]);
    let [ours, theirs] = [1, 2].map(|seed| encrypt(&key, &[(seed, 4); 32], seed));
    let verdict = |batch: &[u8], widths: &[u8]| {
        key.verify_batch(&retagged(batch, widths, &CONTEXT), widths, &CONTEXT).map(drop)
    };
    // Each of the two parts' ciphertexts, commitments and proofs.
    let pieces = |batch: &[u8]| {
        let (ciphertexts, rest) = batch[..batch.len() - 8].split_at(128 * LIMB_BYTES);
        let (commitments, proofs) = rest.split_at(128 * 32);
        [ciphertexts, commitments, proofs]
            .map(|it| it.chunks(it.len() / 2).map(<[u8]>::to_vec).collect::<Vec<_>>())
    };
    let (own, other) = (pieces(&ours), pieces(&theirs));
    let join = |parts: &[(&[Vec<Vec<u8>>; 3], usize)]| {
        let body = (0..3).flat_map(|kind| parts.iter().flat_map(move |(of, part)| of[kind][*part].clone()));
        body.chain([0; 8]).collect::<Vec<u8>>()
    };
    assert_eq!(verdict(&join(&[(&own, 0), (&own, 1)]), &widths), Ok(()));
    for parts in [[(&own, 1), (&own, 0)], [(&own, 0), (&own, 0)], [(&own, 0), (&other, 1)]] {
        assert_eq!(verdict(&join(&parts), &widths), Err(Error::BadInputProof));
    }
    assert_eq!(verdict(&join(&[(&own, 0)]), &widths[..16]), Err(Error::BadInputProof));

    let mut swapped = ours.clone();
    swapped[..8 * LIMB_BYTES].rotate_left(4 * LIMB_BYTES);
    swapped[128 * LIMB_BYTES..][..8 * 32].rotate_left(4 * 32);
    assert_eq!(verdict(&swapped, &widths), Err(Error::BadInputProof));
}

#[test]
fn a_change_to_any_word_fails_the_batch() {
    let key = key_of(&Dealer::new(1, 1, 0));
    let batch = encrypt(&key, &[(1, 1), (2, 2)], 1);
    for at in (0..batch.len() - 8).step_by(16) {
        let mut damaged = batch.clone();
        damaged[at] ^= 2;
        assert!(key.verify_batch(&retagged(&damaged, &[1, 2], &CONTEXT), &[1, 2], &CONTEXT).is_err(), "{at}");
    }
    let mut mistagged = batch.clone();
    mistagged[batch.len() - 1] ^= 1;
    assert_eq!(key.verify_batch(&mistagged, &[1, 2], &CONTEXT), Err(Error::BadInputProof));
    assert!((0..batch.len()).all(|len| key.verify_batch(&batch[..len], &[1, 2], &CONTEXT).is_err()));
}

#[test]
fn the_same_seed_gives_the_same_bytes_and_shares_no_randomness_between_other_amounts() {
    let key = key_of(&Dealer::new(1, 1, 0));
    let batch = encrypt(&key, &[(1, 1), (2, 1)], 1);
    assert_eq!(batch, encrypt(&key, &[(1, 1), (2, 1)], 1));
    assert_ne!(batch[..32], encrypt(&key, &[(1, 1), (3, 1)], 1)[..32]);
}

#[test]
fn what_cannot_be_proved_is_refused_at_once() {
    let key = key_of(&Dealer::new(1, 1, 0));
    let refusal = |amounts: &[_]| key.encrypt_batch(amounts, &CONTEXT, &mut ChaCha20Rng::seed_from_u64(1));
    assert_eq!(refusal(&[]), Err(Error::BadBatchSize(0)));
    assert_eq!(refusal(&[(0, 1); MAX_BATCH_LIMBS + 1]), Err(Error::BadBatchSize(MAX_BATCH_LIMBS + 1)));
    assert_eq!(refusal(&[(1, 1), (0, 9)]), Err(Error::BadWidth(9)));
    assert_eq!(refusal(&[(1, 1), (256, 1)]), Err(Error::OutOfRange { limbs: 1 }));
}
