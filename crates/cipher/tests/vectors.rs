//! `vectors/cipher.json`, `inputs-v2.json`, `batches.json` and `sharing.json` pin every byte format, for this crate and for other languages' SDKs.
//! After a deliberate change, run this test with `UPDATE_VECTORS=1`.

use hex::encode;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use serde_json::{Value, json};
use veilpay_cipher::testing::{Dealer, out_of_range_input, seal_answer};
use veilpay_cipher::{
    AnswerKey, Ciphertext, Combiner, DealingKey, InputContext, InputKey, PreviousCommittee, SessionKey,
    Sharing, Subject,
};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors");
const CONTEXT: InputContext =
    InputContext { chain_id: 31337, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];
const READER_SECRET: [u8; 32] = [5; 32];

fn hex(bytes: impl AsRef<[u8]>) -> String {
    format!("0x{}", encode(bytes))
}

fn context() -> Value {
    json!({
        "chain_id": CONTEXT.chain_id,
        "executor": hex(CONTEXT.executor),
        "app": hex(CONTEXT.app),
        "sender": hex(CONTEXT.sender),
    })
}

/// A handle with this shape. Its hash part is arbitrary.
fn handle(ciphertext: &Ciphertext, bound: u64) -> [u8; 32] {
    let mut handle = [6; 32];
    handle[25] = ciphertext.limbs();
    handle[26..].copy_from_slice(&bound.to_be_bytes()[2..]);
    handle
}

/// Each result comes with its bound, and with how many limbs are folded.
fn decryption(dealer: &Dealer, results: &[(Ciphertext, u64, u8)], rng: &mut ChaCha20Rng) -> Value {
    let reader = SessionKey::from_bytes(&READER_SECRET);
    let subject = |(ciphertext, bound, folded): &(Ciphertext, u64, u8)| {
        Subject::new(handle(ciphertext, *bound), &ciphertext.to_bytes(), *folded)
    };
    let subjects: Vec<Subject> = results.iter().map(|result| subject(result).unwrap()).collect();
    let (keys, combiner) = (dealer.public_keys(), Combiner::new(dealer.public_keys(), 9).unwrap());
    let mut answer = |secrets: &Dealer, index: u8| {
        let (key, answer_key) = (secrets.key_share(index), AnswerKey::generate(rng));
        let partials: Vec<_> = subjects.iter().map(|subject| key.partial(subject)).collect();
        let channel = answer_key.channels(&[reader.public_key()]).remove(0).unwrap();
        let sealed = match secrets.public_keys() == keys {
            true => key.answer(&REQUEST, &partials, &channel, rng),
            false => {
                seal_answer(keys, &REQUEST, &subjects, &key.share(&REQUEST, &partials, rng), &channel, rng)
            }
        };
        let share = combiner.unseal(&channel, &REQUEST, &subjects, index, &sealed).unwrap();
        let answer = json!({
            "key_node": index,
            "answer_key": hex(answer_key.public_key()),
            "channel": hex(channel.as_bytes()),
            "sealed": hex(sealed),
            "share": hex(&share.bytes),
        });
        (answer, share)
    };
    let (answers, shares): (Vec<_>, Vec<_>) =
        [0, 2, 3, 5, 6, 8, 9, 11, 12].map(|i| answer(dealer, i)).into_iter().unzip();
    let (wrong_answer, _) = answer(&Dealer::new(9, 13, 2), 1);
    let plaintexts = combiner.combine(&REQUEST, &subjects, &shares).unwrap();
    let handles = results.iter().zip(plaintexts).map(|((ciphertext, bound, folded), plaintext)| {
        json!({
            "handle": hex(handle(ciphertext, *bound)),
            "ciphertext": hex(ciphertext.to_bytes()),
            "folded_limbs": folded,
            "value": plaintext.decode(*bound).unwrap().to_string(),
        })
    });
    json!({
        "request_id": hex(REQUEST),
        "secret_key": hex(READER_SECRET),
        "public_key": hex(reader.public_key()),
        "handles": handles.collect::<Vec<_>>(),
        "answers": answers,
        "wrong_answer": wrong_answer,
    })
}

fn vectors() -> Value {
    let (dealer, rng) = (Dealer::new(9, 13, 1), &mut ChaCha20Rng::seed_from_u64(1));
    let key = InputKey::new(dealer.public_keys());
    let amounts = [(200, 1), (70_000, 3), (512_345, 4), (0, 5), (u64::MAX, 8)];
    let inputs = amounts.map(|(value, limbs)| key.encrypt(value, limbs, &CONTEXT, rng).unwrap());
    let copied = key.encrypt(1, 4, &InputContext { sender: [9; 20], ..CONTEXT }, rng).unwrap();
    let out_of_range = out_of_range_input(&key, 4, &CONTEXT, rng).unwrap();
    let (a, b) = (key.verify(&inputs[1], 3, &CONTEXT).unwrap(), key.verify(&inputs[2], 4, &CONTEXT).unwrap());
    let valid = amounts.iter().zip(&inputs);
    let results = [
        (b.mul(10_000), 255 * 55, 3),
        (a.sub(&b), 510, 1),
        (a.fold(), 255 * 0x01_01_01, 1),
        (b.neg(), 1 << 24, 2),
    ];
    json!({
        "threshold": 9,
        "public_keys": hex(dealer.public_keys().to_bytes()),
        "context": context(),
        "inputs": valid
            .map(|((value, limbs), input)| json!({ "value": value.to_string(), "limbs": limbs, "input": hex(input) }))
            .collect::<Vec<_>>(),
        "rejected_inputs": [
            { "why": "proved for another sender", "limbs": 4, "input": hex(copied) },
            { "why": "a limb holds 256", "limbs": 4, "input": hex(out_of_range) },
        ],
        "operations": {
            "a": hex(a.to_bytes()),
            "b": hex(b.to_bytes()),
            "add(a, b)": hex(a.add(&b).to_bytes()),
            "sub(a, b)": hex(a.sub(&b).to_bytes()),
            "neg(a)": hex(a.neg().to_bytes()),
            "mul(a, 620)": hex(a.mul(620).to_bytes()),
            "fold(a)": hex(a.fold().to_bytes()),
            "constant(65537)": hex(Ciphertext::constant(65_537).to_bytes()),
        },
        "decryption": decryption(&dealer, &results, rng),
    })
}

fn inputs_v2() -> Value {
    let (dealer, seed, rng) = (Dealer::new(9, 13, 1), [7; 32], &mut ChaCha20Rng::seed_from_u64(1));
    let key = InputKey::new(dealer.public_keys()).with_seed(seed);
    let inputs =
        [(200, 1), (258, 2), (70_000, 3), (512_345, 4), (0, 5), (u64::MAX, 8)].map(|(value, limbs)| {
            let input = key.encrypt(value, limbs, &CONTEXT, rng).unwrap();
            assert!(key.verify(&input, limbs, &CONTEXT).is_ok());
            json!({ "value": value.to_string(), "limbs": limbs, "input": hex(input) })
        });
    let rejected = [
        (
            "made for another sender",
            false,
            key.encrypt(1, 4, &InputContext { sender: [9; 20], ..CONTEXT }, rng),
        ),
        ("made in another width", false, key.encrypt(1, 3, &CONTEXT, rng)),
        ("made for another seed", true, key.clone().with_seed([0; 32]).encrypt(1, 4, &CONTEXT, rng)),
        ("a limb holds 256", true, out_of_range_input(&key, 4, &CONTEXT, rng)),
        ("forged with the network's secret", true, dealer.forge_input(&key, -1_000_000, 4, &CONTEXT, rng)),
    ];
    let rejected = rejected.map(|(why, tag_holds, input)| {
        let input = input.unwrap();
        assert!(key.verify(&input, 4, &CONTEXT).is_err());
        json!({ "why": why, "tag_holds": tag_holds, "limbs": 4, "input": hex(input) })
    });
    json!({
        "public_keys": hex(dealer.public_keys().to_bytes()),
        "seed": hex(seed),
        "context": context(),
        "inputs": inputs,
        "rejected_inputs": rejected,
    })
}

/// One part, and then two. Each is made from the ChaCha20 key `randomness`.
fn batches() -> Value {
    let (dealer, seed, randomness) = (Dealer::new(9, 13, 1), [7; 32], [8; 32]);
    let key = InputKey::new(dealer.public_keys()).with_seed(seed);
    let batches = [vec![(200, 1), (70_000, 3), (0, 2)], vec![(u64::MAX, 8); 9]].map(|amounts| {
        let batch = key.encrypt_batch(&amounts, &CONTEXT, &mut ChaCha20Rng::from_seed(randomness)).unwrap();
        let (values, widths): (Vec<_>, Vec<_>) =
            amounts.iter().map(|(value, limbs)| (value.to_string(), *limbs)).unzip();
        assert!(key.verify_batch(&batch, &widths, &CONTEXT).is_ok());
        json!({ "values": values, "widths": widths, "batch": hex(batch) })
    });
    json!({
        "public_keys": hex(dealer.public_keys().to_bytes()),
        "seed": hex(seed),
        "context": context(),
        "randomness": hex(randomness),
        "batches": batches,
    })
}

/// Two of three key nodes hand their key to three seats, of which the last has no dealing key.
fn sharing() -> Value {
    let (old, rng) = (Dealer::new(2, 3, 1), &mut ChaCha20Rng::seed_from_u64(1));
    let seeds = [[1; 32], [2; 32]];
    let keys = seeds.each_ref().map(DealingKey::from_seed);
    let sharing = Sharing {
        chain_id: CONTEXT.chain_id,
        contract: [6; 20],
        serial: 5,
        threshold: 2,
        dealing_keys: vec![keys[0].public(), keys[1].public(), [0; 32]],
        previous: Some(PreviousCommittee { keys: old.public_keys().clone(), threshold: 2 }),
    };
    let dealings =
        [2, 0].map(|dealer| (dealer, sharing.deal(dealer, Some(&old.key_share(dealer)), rng).unwrap()));
    let verified = dealings.each_ref().map(|(dealer, dealing)| sharing.verify(*dealer, dealing).unwrap());
    json!({
        "chain_id": sharing.chain_id,
        "contract": hex(sharing.contract),
        "serial": sharing.serial,
        "threshold": sharing.threshold,
        "dealing_key_seeds": seeds.map(hex),
        "dealing_keys": sharing.dealing_keys.iter().map(hex).collect::<Vec<_>>(),
        "previous_keys": hex(old.public_keys().to_bytes()),
        "dealings": dealings.map(|(dealer, dealing)| json!({ "dealer": dealer, "dealing": hex(dealing) })),
        "public_keys": hex(sharing.combine(&verified).unwrap().to_bytes()),
    })
}

#[test]
fn the_formats_are_those_of_the_committed_vectors() {
    compare("cipher.json", vectors());
    compare("inputs-v2.json", inputs_v2());
    compare("batches.json", batches());
    compare("sharing.json", sharing());
}

fn compare(name: &str, vectors: Value) {
    let path = format!("{FOLDER}/{name}");
    // Off by default. Gain: writes the vectors anew. Not measured. Why off: the test could then never fail.
    // Turn on: after a change of format that is meant. No journal entry covers it.
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_str(&std::fs::read_to_string(&path).unwrap()).unwrap();
    assert!(committed == vectors, "the bytes of {name} changed, which forks every network that uses it");
}
