//! From key generation to plaintext, with key nodes and gateways that cheat on the way.

use proptest::prelude::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{
    AnswerKey, Ceremony, Channel, Ciphertext, Combiner, Error, InputContext, InputKey, PublicKeys,
    SealingKey, SessionKey, Share, Subject,
};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];
const HANDLE: [u8; 32] = [5; 32];
const VALUE: i128 = -123_456_789;

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// The key node's end of a new channel, and the reader's.
fn channel(reader: &SessionKey, rng: &mut ChaCha20Rng) -> [Channel; 2] {
    let node = AnswerKey::generate(rng);
    [node.channels(&[reader.public_key()]), reader.channels(&[node.public_key()])]
        .map(|mut it| it.remove(0).unwrap())
}

fn secret_value(keys: &PublicKeys) -> Ciphertext {
    let key = InputKey::new(keys);
    let input = key.encrypt(VALUE.unsigned_abs() as u64, 4, &CONTEXT, &mut rng()).unwrap();
    key.verify(&input, 4, &CONTEXT).unwrap().neg()
}

fn ceremony(threshold: u8, key_nodes: u8) -> (Ceremony, Vec<SealingKey>) {
    let keys: Vec<SealingKey> = (0..key_nodes).map(|i| SealingKey::from_bytes(&[i + 1; 32])).collect();
    let sealing_keys = keys.iter().map(SealingKey::public_key).collect();
    (Ceremony { chain_id: 1, contract: [6; 20], attempt: 0, threshold, sealing_keys }, keys)
}

struct Opening {
    dealer: Dealer,
    combiner: Combiner,
    ciphertext: Ciphertext,
    subjects: [Subject; 1],
    shares: Vec<Share>,
}

fn opening() -> Opening {
    let dealer = Dealer::new(9, 13, 1);
    let ciphertext = secret_value(dealer.public_keys());
    let subjects = [Subject::new(HANDLE, &ciphertext.to_bytes(), 3).unwrap()];
    let shares = (0..13).map(|index| share_of(&dealer, index, &subjects)).collect();
    Opening {
        combiner: Combiner::new(dealer.public_keys(), 9).unwrap(),
        dealer,
        ciphertext,
        subjects,
        shares,
    }
}

fn share_of(dealer: &Dealer, index: u8, subjects: &[Subject]) -> Share {
    let key = dealer.key_share(index);
    let partials: Vec<_> = subjects.iter().map(|subject| key.partial(subject)).collect();
    key.share(&REQUEST, &partials, &mut rng())
}

#[test]
fn thirteen_nodes_make_one_key_that_nine_of_them_can_use() {
    let (ceremony, sealing_keys) = ceremony(9, 13);
    let rng = &mut rng();
    let dealings: Vec<Vec<u8>> = (0..13).map(|dealer| ceremony.deal(dealer, rng).unwrap()).collect();
    let finish = |(key, me)| {
        let received =
            dealings.iter().zip(0..).map(|(dealing, dealer)| ceremony.receive(dealer, dealing, me, key));
        ceremony.finish(me, &received.collect::<Result<Vec<_>, _>>().unwrap()).unwrap()
    };
    let nodes: Vec<_> = sealing_keys.iter().zip(0..).map(finish).collect();
    let keys = PublicKeys::from_bytes(&nodes[0].0.to_bytes()).unwrap();
    assert!(nodes.iter().all(|(theirs, _)| *theirs == keys));

    let subjects = [Subject::new(HANDLE, &secret_value(&keys).to_bytes(), 3).unwrap()];
    let (reader, combiner, mut shares) =
        (SessionKey::generate(rng), Combiner::new(&keys, 9).unwrap(), Vec::new());
    for (_, key) in &nodes[4..] {
        let [at_node, at_reader] = channel(&reader, rng);
        let sealed = key.answer(&REQUEST, [&key.partial(&subjects[0])], &at_node, rng);
        shares.push(combiner.unseal(&at_reader, &REQUEST, &subjects, key.index(), &sealed).unwrap());
    }
    let plaintext = combiner.combine(&REQUEST, &subjects, &shares).unwrap();
    assert_eq!(plaintext[0].decode(255), Ok(VALUE));
}

#[test]
fn a_dealing_is_worthless_for_another_dealer_attempt_or_network() {
    let (ceremony, keys) = ceremony(2, 3);
    let dealing = ceremony.deal(1, &mut rng()).unwrap();
    assert!(ceremony.receive(1, &dealing, 0, &keys[0]).is_ok());
    assert!(matches!(ceremony.receive(2, &dealing, 0, &keys[0]), Err(Error::BadDealing { dealer: 2, .. })));
    for other in [
        Ceremony { attempt: 1, ..ceremony.clone() },
        Ceremony { chain_id: 2, ..ceremony.clone() },
        Ceremony { contract: [7; 20], ..ceremony.clone() },
    ] {
        assert!(other.receive(1, &dealing, 0, &keys[0]).is_err());
    }
}

#[test]
fn no_key_is_made_without_every_dealing() {
    let (ceremony, keys) = ceremony(2, 3);
    let receive =
        |dealer| ceremony.receive(dealer, &ceremony.deal(dealer, &mut rng()).unwrap(), 0, &keys[0]).unwrap();
    assert!(ceremony.finish(0, &[0, 1].map(receive)).is_err());
    assert!(ceremony.finish(0, &[0, 1, 1].map(receive)).is_err());
}

#[test]
fn eight_shares_open_nothing_even_if_repeated_or_interpolated() {
    let Opening { dealer, combiner, subjects, mut shares, .. } = opening();
    shares[8] = shares[0].clone();
    let too_few = combiner.combine(&REQUEST, &subjects, &shares[..9]);
    assert_eq!(too_few.err(), Some(Error::TooFewShares { have: 8, need: 9 }));
    let forced = Combiner::new(dealer.public_keys(), 8).unwrap().combine(&REQUEST, &subjects, &shares[..8]);
    assert_eq!(forced.unwrap()[0].decode(255), Err(Error::OutOfBound));
}

#[test]
fn every_liar_is_named_and_the_rest_still_open_the_value() {
    let Opening { combiner, subjects, mut shares, .. } = opening();
    for liar in [2, 11] {
        shares[usize::from(liar)] = share_of(&Dealer::new(9, 13, 2), liar, &subjects);
    }
    let named = combiner.combine(&REQUEST, &subjects, &shares).err();
    assert_eq!(named, Some(Error::BadShares { key_nodes: vec![2, 11] }));
    shares.retain(|share| ![2, 11].contains(&share.key_node));
    assert_eq!(combiner.combine(&REQUEST, &subjects, &shares).unwrap()[0].decode(255), Ok(VALUE));
}

#[test]
fn a_share_holds_only_for_its_own_request_handle_ciphertext_and_node() {
    let Opening { combiner, ciphertext, subjects, shares, .. } = opening();
    let share = &shares[0];
    assert!(combiner.verify(&REQUEST, &subjects, share));
    assert!(!combiner.verify(&[9; 32], &subjects, share));
    assert!(!combiner.verify(&REQUEST, &[Subject::new([9; 32], &ciphertext.to_bytes(), 3).unwrap()], share));
    // Adding a constant keeps every hint, so only the digest tells the two apart.
    let shifted = ciphertext.add(&Ciphertext::constant(1));
    assert!(!combiner.verify(&REQUEST, &[Subject::new(HANDLE, &shifted.to_bytes(), 3).unwrap()], share));
    for key_node in [1, 13, 255] {
        assert!(!combiner.verify(&REQUEST, &subjects, &Share { key_node, ..share.clone() }));
    }
}

#[test]
fn a_share_holds_only_for_its_own_order_of_subjects_and_its_own_folds() {
    let Opening { dealer, combiner, .. } = opening();
    // Every hint of a constant is zero, so only the transcript tells these requests apart.
    let subject =
        |value, folded| Subject::new(HANDLE, &Ciphertext::constant(value).to_bytes(), folded).unwrap();
    let asked = [subject(70_000, 1), subject(80_000, 2)];
    let share = share_of(&dealer, 0, &asked);
    assert!(combiner.verify(&REQUEST, &asked, &share));
    assert!(!combiner.verify(&REQUEST, &[subject(80_000, 2), subject(70_000, 1)], &share));
    assert!(!combiner.verify(&REQUEST, &[subject(70_000, 2), subject(80_000, 1)], &share));
}

#[test]
fn every_fold_gives_the_same_value_even_with_each_limb_at_its_bound() {
    let Opening { dealer, combiner, .. } = opening();
    let key = InputKey::new(dealer.public_keys());
    let input = key.encrypt(u32::MAX.into(), 4, &CONTEXT, &mut rng()).unwrap();
    let (high, value) = (key.verify(&input, 4, &CONTEXT).unwrap().mul(3), 3 * i128::from(u32::MAX));
    // The limbs of the last are 765, 765, 765 and -765.
    let mixed = high.sub(&Ciphertext::constant(255 << 24).mul(6));
    for (ciphertext, value) in [(high.neg(), -value), (high, value), (mixed, value - 6 * (255 << 24))] {
        let subjects = [1, 2, 3].map(|folded| Subject::new(HANDLE, &ciphertext.to_bytes(), folded).unwrap());
        let shares: Vec<Share> = (4..13).map(|index| share_of(&dealer, index, &subjects)).collect();
        for plaintext in combiner.combine(&REQUEST, &subjects, &shares).unwrap() {
            assert_eq!(plaintext.decode(765), Ok(value));
            assert_eq!(plaintext.decode(764), Err(Error::OutOfBound));
            assert!(plaintext.is(value));
        }
    }
}

#[test]
fn a_subject_has_one_to_eight_whole_limbs_whose_hints_decode() {
    for bytes in [&[][..], &[0; 160], &[0; 9 * 64], &[255; 64]] {
        assert_eq!(Subject::new(HANDLE, bytes, 1).err(), Some(Error::Malformed("ciphertext")));
    }
}

#[test]
fn a_committee_too_large_for_short_coefficients_opens_values_all_the_same() {
    let dealer = Dealer::new(5, 40, 1);
    let subjects = [Subject::new(HANDLE, &secret_value(dealer.public_keys()).to_bytes(), 2).unwrap()];
    let shares = [39, 0, 17, 22, 36].map(|index| share_of(&dealer, index, &subjects));
    let opened = Combiner::new(dealer.public_keys(), 5).unwrap().combine(&REQUEST, &subjects, &shares);
    assert_eq!(opened.unwrap()[0].decode(255), Ok(VALUE));
}

#[test]
fn a_constant_has_shares_like_any_other_ciphertext() {
    let Opening { dealer, combiner, .. } = opening();
    let subjects = [Subject::new(HANDLE, &Ciphertext::constant(70_000).to_bytes(), 2).unwrap()];
    let shares: Vec<Share> = (0..9).map(|index| share_of(&dealer, index, &subjects)).collect();
    assert_eq!(combiner.combine(&REQUEST, &subjects, &shares).unwrap()[0].decode(255), Ok(70_000));
}

#[test]
fn only_the_true_value_passes_as_a_claim() {
    let Opening { combiner, subjects, shares, .. } = opening();
    let plaintext = combiner.combine(&REQUEST, &subjects, &shares).unwrap().remove(0);
    assert!(plaintext.is(VALUE));
    assert!([0, -VALUE, VALUE + 1, VALUE + (1 << 64), i128::MIN].iter().all(|&value| !plaintext.is(value)));
}

#[test]
fn an_answer_opens_only_for_its_reader_request_and_key_node() {
    let Opening { dealer, combiner, subjects, .. } = opening();
    let (key, rng) = (dealer.key_share(3), &mut rng());
    let (node, [reader, stranger]) = (AnswerKey::generate(rng), [(); 2].map(|()| SessionKey::generate(rng)));
    let [ours, strangers] =
        [&reader, &stranger].map(|it| it.channels(&[node.public_key()]).remove(0).unwrap());
    let (partial, twice) = (key.partial(&subjects[0]), [subjects[0].clone(), subjects[0].clone()]);
    let at_node = node.channels(&[reader.public_key()]).remove(0).unwrap();
    let [sealed, again] = [(); 2].map(|()| key.answer(&REQUEST, [&partial, &partial], &at_node, rng));
    let share = combiner.unseal(&ours, &REQUEST, &twice, 3, &sealed).unwrap();
    assert!(combiner.verify(&REQUEST, &twice, &share) && !combiner.verify(&REQUEST, &subjects, &share));
    assert_ne!(sealed[..12], again[..12], "a nonce is used twice");
    assert!(combiner.unseal(&strangers, &REQUEST, &twice, 3, &sealed).is_none());
    assert!(combiner.unseal(&channel(&reader, rng)[1], &REQUEST, &twice, 3, &sealed).is_none());
    assert!(combiner.unseal(&ours, &[9; 32], &twice, 3, &sealed).is_none());
    assert!([4, 13].iter().all(|&seat| combiner.unseal(&ours, &REQUEST, &twice, seat, &sealed).is_none()));
}

/// Or a gateway could have an honest key node named as a liar.
#[test]
fn a_right_share_does_not_open_where_it_would_look_wrong() {
    let (Opening { dealer, combiner, .. }, rng) = (opening(), &mut rng());
    let (key, bytes) = (dealer.key_share(3), secret_value(dealer.public_keys()));
    let subject =
        |handle, value: &Ciphertext, folded| [Subject::new(handle, &value.to_bytes(), folded).unwrap()];
    let (right, [at_node, ours]) = (subject(HANDLE, &bytes, 3), channel(&SessionKey::generate(rng), rng));
    let sealed = key.answer(&REQUEST, [&key.partial(&right[0])], &at_node, rng);
    assert!(combiner.unseal(&ours, &REQUEST, &right, 3, &sealed).is_some());
    let shifted = bytes.add(&Ciphertext::constant(1));
    for other in [subject([6; 32], &bytes, 3), subject(HANDLE, &shifted, 3), subject(HANDLE, &bytes, 1)] {
        assert!(combiner.unseal(&ours, &REQUEST, &other, 3, &sealed).is_none());
    }
    let of_another_epoch = Combiner::new(Dealer::new(9, 13, 77).public_keys(), 9).unwrap();
    assert!(of_another_epoch.unseal(&ours, &REQUEST, &right, 3, &sealed).is_none());
}

#[test]
fn no_channel_is_agreed_with_a_key_of_low_order() {
    let (node, reader) = (AnswerKey::generate(&mut rng()), SessionKey::from_bytes(&[7; 32]));
    let keys = [[0; 32], reader.public_key(), std::array::from_fn(|i| (i == 0).into())];
    for channels in [node.channels(&keys), reader.channels(&keys)] {
        assert_eq!(Vec::from_iter(channels.iter().map(Option::is_some)), [false, true, false]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_nine_open_the_value_and_any_damage_names_its_sender(
        order in Just((0..13).collect::<Vec<usize>>()).prop_shuffle(),
        at in any::<usize>(),
        flip in 1..=255u8,
    ) {
        let Opening { combiner, subjects, shares, .. } = opening();
        let mut nine: Vec<Share> = order[..9].iter().map(|&i| shares[i].clone()).collect();
        prop_assert!(combiner.combine(&REQUEST, &subjects, &nine).unwrap()[0].is(VALUE));
        let damaged = &mut nine[at % 9];
        let (key_nodes, len) = (vec![damaged.key_node], damaged.bytes.len());
        damaged.bytes[at % len] ^= flip;
        prop_assert_eq!(combiner.combine(&REQUEST, &subjects, &nine).err(), Some(Error::BadShares { key_nodes }));
    }

    #[test]
    fn a_damaged_dealing_is_refused_by_every_node(at in any::<usize>(), flip in 1..=255u8) {
        let (ceremony, keys) = ceremony(2, 3);
        let mut dealing = ceremony.deal(1, &mut rng()).unwrap();
        let len = dealing.len();
        dealing[at % len] ^= flip;
        for (key, me) in keys.iter().zip(0..) {
            prop_assert!(ceremony.receive(1, &dealing, me, key).is_err());
        }
    }

    #[test]
    fn noise_is_no_dealing_answer_or_set_of_keys(noise in prop::collection::vec(any::<u8>(), 0..400)) {
        let (ceremony, keys) = ceremony(2, 3);
        prop_assert!(ceremony.receive(1, &noise, 0, &keys[0]).is_err());
        let Opening { combiner, subjects, .. } = opening();
        prop_assert!(combiner.unseal(&Channel::from_bytes(&[1; 32]), &REQUEST, &subjects, 0, &noise).is_none());
        if let Ok(keys) = PublicKeys::from_bytes(&noise) {
            prop_assert_eq!(keys.to_bytes(), noise);
        }
    }
}
