//! A key is made and handed on while key nodes are absent, register junk or deal junk.

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{
    Combiner, DealingKey, Error, InputContext, InputKey, KeyShare, PreviousCommittee, PublicKeys, Result,
    Sharing, Subject, VerifiedDealing,
};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];
const VALUE: u8 = 77;
const NO_KEY: [u8; 32] = [0; 32];
const JUNK_KEY: [u8; 32] = [255; 32];

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn key(sharing: u32, seat: u8) -> DealingKey {
    DealingKey::from_seed(&[sharing as u8 * 64 + seat; 32])
}

fn sharing(serial: u32, threshold: u8, seats: u8, previous: Option<(&PublicKeys, u8)>) -> Sharing {
    let dealing_keys = (0..seats).map(|seat| key(serial, seat).public()).collect();
    let previous = previous.map(|(keys, threshold)| PreviousCommittee { keys: keys.clone(), threshold });
    Sharing { chain_id: 1, contract: [6; 20], serial, threshold, dealing_keys, previous }
}

fn deal(sharing: &Sharing, dealer: u8, share: Option<&KeyShare>) -> VerifiedDealing {
    let dealing = sharing.deal(dealer, share, &mut rng()).unwrap();
    assert_eq!(dealing.len(), 32 * usize::from(sharing.threshold) + 1_904 * sharing.dealing_keys.len());
    sharing.verify(dealer, &dealing).unwrap()
}

fn shares(sharing: &Sharing, seats: impl Iterator<Item = u8>, dealings: &[VerifiedDealing]) -> Vec<KeyShare> {
    seats.map(|seat| sharing.share(seat, &key(sharing.serial, seat), dealings).unwrap()).collect()
}

fn encrypted(keys: &PublicKeys) -> [Subject; 1] {
    let input = InputKey::new(keys).encrypt(VALUE.into(), 1, &CONTEXT, &mut rng()).unwrap();
    [Subject::new([5; 32], &input[..64], 1).unwrap()]
}

fn open<'a>(
    subjects: &[Subject; 1],
    keys: &PublicKeys,
    nodes: impl IntoIterator<Item = &'a KeyShare>,
) -> Result<i128> {
    let share = |node: &KeyShare| node.share(&REQUEST, [&node.partial(&subjects[0])], &mut rng());
    let shares: Vec<_> = nodes.into_iter().map(share).collect();
    Combiner::new(keys, shares.len())?.combine(&REQUEST, subjects, &shares)?[0].decode(255)
}

#[test]
fn the_key_survives_four_bad_nodes_that_leave_after_a_ceremony_that_four_honest_ones_missed() {
    // Seats 0 to 3 are bad, and two of them have no key. Seats 9 to 12 are away, and deal nothing.
    let mut first = sharing(0, 9, 13, None);
    first.dealing_keys[..2].copy_from_slice(&[NO_KEY, JUNK_KEY]);
    let dealings: Vec<_> = (0..9).map(|dealer| deal(&first, dealer, None)).collect();
    let keys = first.combine(&dealings).unwrap();
    let (honest, subjects) = (shares(&first, 4..13, &dealings), encrypted(&keys));
    assert_eq!(open(&subjects, &keys, &honest), Ok(VALUE.into()));
    assert_eq!(open(&subjects, &keys, &honest[1..]), Err(Error::OutOfBound));
    assert_eq!(first.share(0, &key(0, 0), &dealings).err(), Some(Error::WrongDealingKey(0)));

    let second = sharing(1, 3, 4, Some((&keys, 9)));
    let dealings: Vec<_> =
        honest.iter().rev().map(|share| deal(&second, share.index(), Some(share))).collect();
    let next_keys = second.combine(&dealings).unwrap();
    assert_eq!(open(&subjects, &next_keys, &shares(&second, 1..4, &dealings)), Ok(VALUE.into()));
}

#[test]
fn a_refresh_keeps_the_key_and_its_shares_do_not_mix_with_the_old_ones() {
    let old = Dealer::new(2, 3, 1);
    let (refresh, subjects) = (sharing(1, 2, 3, Some((old.public_keys(), 2))), encrypted(old.public_keys()));
    let mut dealings = [2, 0].map(|dealer| deal(&refresh, dealer, Some(&old.key_share(dealer))));
    let keys = refresh.combine(&dealings).unwrap();
    dealings.reverse();
    let new = shares(&refresh, 0..2, &dealings);
    assert_eq!(open(&subjects, &keys, &new), Ok(VALUE.into()));

    let mixed = [&new[0], &old.key_share(1)];
    assert_eq!(open(&subjects, &keys, mixed), Err(Error::BadShares { key_nodes: vec![1] }));
    let mixed_keys = [&keys.to_bytes()[..64], &old.public_keys().to_bytes()[64..]].concat();
    assert_eq!(open(&subjects, &PublicKeys::from_bytes(&mixed_keys).unwrap(), mixed), Err(Error::OutOfBound));
}

#[test]
fn a_dealing_is_worthless_for_another_dealer_or_sharing() {
    let ours = sharing(0, 2, 3, None);
    let dealing = ours.deal(1, None, &mut rng()).unwrap();
    assert!(ours.verify(1, &dealing).is_ok());
    for other in [0, 3] {
        assert!(
            matches!(ours.verify(other, &dealing), Err(Error::BadDealing { dealer, .. }) if dealer == other)
        );
    }
    for other in [
        Sharing { serial: 1, ..ours.clone() },
        Sharing { chain_id: 2, ..ours.clone() },
        Sharing { contract: [7; 20], ..ours.clone() },
        Sharing { serial: 0, ..sharing(1, 2, 3, None) },
    ] {
        assert!(matches!(other.verify(1, &dealing), Err(Error::BadDealing { dealer: 1, .. })));
    }
}

#[test]
fn a_change_to_any_word_of_a_dealing_is_refused() {
    let mut sharing = sharing(0, 1, 2, None);
    sharing.dealing_keys[0] = JUNK_KEY;
    let [dealing, other] = [0, 1].map(|dealer| sharing.deal(dealer, None, &mut rng()).unwrap());
    let parcel = dealing.len() - 1_904;
    for start in [0].into_iter().chain((parcel..dealing.len()).step_by(32)) {
        let (mut spliced, word) = (dealing.clone(), start..dealing.len().min(start + 32));
        spliced[word.clone()].copy_from_slice(&other[word]);
        assert!(sharing.verify(0, &spliced).is_err(), "at byte {start}");
    }
    let mut stuffed = dealing.clone();
    stuffed[parcel - 1] = 1;
    for junk in [&stuffed[..], &dealing[1..], &[], &vec![0; dealing.len()]] {
        assert!(matches!(sharing.verify(0, junk), Err(Error::BadDealing { dealer: 0, .. })));
    }
}

#[test]
fn shares_are_made_only_from_enough_dealers_of_this_sharing() {
    let (ours, other) = (sharing(0, 2, 3, None), sharing(1, 2, 3, None));
    let [a, b, c] = [0, 1, 2].map(|dealer| deal(&ours, dealer, None));
    let foreign = deal(&other, 1, None);
    for set in [vec![], vec![&a], vec![&a, &a], vec![&a, &b, &c], vec![&a, &b, &b], vec![&a, &foreign]] {
        let set: Vec<_> = set.into_iter().cloned().collect();
        assert_eq!(ours.combine(&set).err(), Some(Error::Malformed("set of dealings")));
    }
}

#[test]
fn nobody_deals_so_that_the_key_would_be_lost() {
    let old = Dealer::new(2, 3, 1);
    let mut next = sharing(1, 2, 3, Some((old.public_keys(), 2)));
    for share in [None, Some(&old.key_share(1))] {
        assert_eq!(next.deal(0, share, &mut rng()), Err(Error::WrongKeyShare(0)));
    }
    let understated = sharing(1, 2, 3, Some((old.public_keys(), 1)));
    assert!(understated.combine(&[deal(&understated, 0, Some(&old.key_share(0)))]).is_err());

    next.dealing_keys[1..].copy_from_slice(&[NO_KEY, JUNK_KEY]);
    let refusal = next.deal(0, Some(&old.key_share(0)), &mut rng());
    assert_eq!(refusal, Err(Error::BadThreshold { threshold: 2, key_nodes: 1 }));
}

#[test]
fn randomness_that_repeats_deals_each_committee_another_polynomial() {
    let old = Dealer::new(2, 3, 1);
    let [first, second] = [1, 2].map(|serial| {
        sharing(serial, 2, 2, Some((old.public_keys(), 2)))
            .deal(0, Some(&old.key_share(0)), &mut rng())
            .unwrap()
    });
    assert_eq!(first[..32], second[..32]);
    assert_ne!(first[32..64], second[32..64]);
}
