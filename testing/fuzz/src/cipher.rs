//! Inputs, dealings, shares and points.

use std::sync::LazyLock;

use serde_json::Value;
use veilpay_cipher::testing::retagged;
use veilpay_cipher::{
    Channel, Ciphertext, Combiner, InputContext, InputKey, PreviousCommittee, PublicKeys, Share, Sharing,
    Subject, input_len, input_width,
};

use crate::{Target, bytes, json, prefixed};

const CONTEXT: InputContext =
    InputContext { chain_id: 31337, executor: [1; 20], app: [2; 20], sender: [3; 20] };

static CIPHER: LazyLock<Value> = LazyLock::new(|| json(include_str!("../../../vectors/cipher.json")));
static FORMAT_2: LazyLock<Value> = LazyLock::new(|| json(include_str!("../../../vectors/inputs-v2.json")));
static BATCHES: LazyLock<Value> = LazyLock::new(|| json(include_str!("../../../vectors/batches.json")));
static SHARING: LazyLock<Value> = LazyLock::new(|| json(include_str!("../../../vectors/sharing.json")));
static KEYS: LazyLock<PublicKeys> = LazyLock::new(|| keys(&CIPHER["public_keys"]));

/// The tag is made anew, as a cheat would. A good input shares the batch, and must not suffer from that.
pub const INPUT: Target = Target {
    run: |input| {
        static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(INPUT.seeds);
        let limbs = input_width(input.len()).unwrap_or(4);
        let is_tagged = input.len() != input_len(limbs);
        let input = if is_tagged { retagged(input, limbs, &CONTEXT) } else { input.to_vec() };
        let key = InputKey::new(&KEYS).with_seed(word(&FORMAT_2["seed"]));
        let verdicts = key.verify_all(&[(&input, limbs, CONTEXT), (&SEEDS[0], 1, CONTEXT)]);
        assert_eq!([verdicts[0].is_ok(), verdicts[1].is_ok()], [SEEDS.contains(&input), true]);
        verdicts[0].is_ok()
    },
    seeds: || {
        [&CIPHER, &FORMAT_2]
            .into_iter()
            .flat_map(|it| list(&it["inputs"]))
            .map(|it| bytes(&it["input"]))
            .collect()
    },
};

/// Three bytes of widths, and then a table's inputs, whose tag is made anew.
pub const BATCH: Target = Target {
    run: |case| {
        let Some((widths, batch)) = case.split_first_chunk::<3>() else { return false };
        let batch = retagged(batch, widths.iter().fold(0, |sum, &it| sum.wrapping_add(it)), &CONTEXT);
        let key = InputKey::new(&KEYS).with_seed(word(&BATCHES["seed"]));
        only_a_seed(
            key.verify_batch(&batch, widths, &CONTEXT).is_ok(),
            &[widths, &batch[..]].concat(),
            &BATCH,
        )
    },
    seeds: || {
        let first = &BATCHES["batches"][0];
        vec![list(&first["widths"]).iter().map(number).chain(bytes(&first["batch"])).collect()]
    },
};

/// The dealer, and then its dealing.
pub const DEALING: Target = Target {
    run: |case| {
        let sharing = Sharing {
            chain_id: CONTEXT.chain_id,
            contract: word(&SHARING["contract"]),
            serial: 5,
            threshold: 2,
            dealing_keys: list(&SHARING["dealing_keys"]).iter().map(word).collect(),
            previous: Some(PreviousCommittee { keys: keys(&SHARING["previous_keys"]), threshold: 2 }),
        };
        let verdict = case.split_first().map(|(&dealer, dealing)| sharing.verify(dealer, dealing));
        // A key node passes over a bad dealing, and would try any other error for ever.
        assert!(matches!(verdict, None | Some(Ok(_) | Err(veilpay_cipher::Error::BadDealing { .. }))));
        only_a_seed(verdict.is_some_and(|it| it.is_ok()), case, &DEALING)
    },
    seeds: || by_seat(&SHARING["dealings"], "dealer", "dealing"),
};

/// The key node, and then its share, sealed or not.
pub const SHARE: Target = Target {
    run: |case| {
        let (Some((&key_node, rest)), read) = (case.split_first(), &CIPHER["decryption"]) else {
            return false;
        };
        let subject = |it: &Value| {
            Subject::new(word(&it["handle"]), &bytes(&it["ciphertext"]), number(&it["folded_limbs"]))
        };
        let subjects: Vec<_> = list(&read["handles"]).iter().flat_map(subject).collect();
        let (request, combiner) =
            (word(&read["request_id"]), Combiner::new(&KEYS, 9).expect("it has 13 seats"));
        let channel = |answer: &Value| Channel::from_bytes(&word(&answer["channel"]));
        let unseal = |answer| combiner.unseal(&channel(answer), &request, &subjects, key_node, rest);
        let share = list(&read["answers"]).iter().find_map(unseal);
        let share = share.unwrap_or_else(|| Share { key_node, bytes: rest.to_vec() });
        only_a_seed(combiner.verify(&request, &subjects, &share), case, &SHARE)
    },
    seeds: || {
        ["share", "sealed"].map(|form| by_seat(&CIPHER["decryption"]["answers"], "key_node", form)).concat()
    },
};

/// A ciphertext and a committee's keys have only one encoding.
pub const POINTS: Target = Target {
    run: |case| {
        let again = [
            Ciphertext::from_bytes(case).map(|it| it.to_bytes()),
            PublicKeys::from_bytes(case).map(|it| it.to_bytes()),
        ];
        assert!(again.iter().flatten().all(|bytes| bytes == case));
        again.iter().any(Result::is_ok)
    },
    seeds: || vec![bytes(&CIPHER["operations"]["a"]), bytes(&CIPHER["public_keys"])],
};

fn only_a_seed(is_accepted: bool, case: &[u8], target: &Target) -> bool {
    assert!(!is_accepted || (target.seeds)().iter().any(|seed| seed == case));
    is_accepted
}

fn by_seat(items: &Value, seat: &str, field: &str) -> Vec<Vec<u8>> {
    list(items).iter().map(|it| prefixed(number(&it[seat]), &bytes(&it[field]))).collect()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().expect("the vector is a list")
}

fn number(value: &Value) -> u8 {
    value.as_u64().expect("the vector is a number") as u8
}

fn word<const N: usize>(hex: &Value) -> [u8; N] {
    bytes(hex).try_into().expect("the vector has this length")
}

fn keys(hex: &Value) -> PublicKeys {
    PublicKeys::from_bytes(&bytes(hex)).expect("the vector's keys decode")
}
