//! `vectors/cipher.json` pins every byte format, for this crate and for other languages' SDKs.
//! After a deliberate change, run this test with `UPDATE_VECTORS=1`.

use hex::encode;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use serde_json::{Value, json};
use veilpay_cipher::testing::{Dealer, out_of_range_input};
use veilpay_cipher::{Ciphertext, Combiner, InputContext, InputKey, SealingKey, Subject};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/cipher.json");
const CONTEXT: InputContext =
    InputContext { chain_id: 31337, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];
const READER_SECRET: [u8; 32] = [5; 32];

fn hex(bytes: impl AsRef<[u8]>) -> String {
    format!("0x{}", encode(bytes))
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
    let reader = SealingKey::from_bytes(&READER_SECRET);
    let subject = |(ciphertext, bound, folded): &(Ciphertext, u64, u8)| {
        Subject::new(handle(ciphertext, *bound), &ciphertext.to_bytes(), *folded)
    };
    let subjects: Vec<Subject> = results.iter().map(|result| subject(result).unwrap()).collect();
    let mut answer = |dealer: &Dealer, index: u8| {
        let key = dealer.key_share(index);
        let partials: Vec<_> = subjects.iter().map(|subject| key.partial(subject)).collect();
        let sealed = key.answer(&REQUEST, &partials, &reader.public_key(), rng).unwrap();
        let share = reader.open_answer(&REQUEST, index, &sealed).unwrap();
        (json!({ "key_node": index, "sealed": hex(sealed), "share": hex(&share.bytes) }), share)
    };
    let (answers, shares): (Vec<_>, Vec<_>) =
        [0, 2, 3, 5, 6, 8, 9, 11, 12].map(|i| answer(dealer, i)).into_iter().unzip();
    let (wrong_answer, _) = answer(&Dealer::new(9, 13, 2), 1);
    let combiner = Combiner::new(dealer.public_keys(), 9).unwrap();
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
        "context": {
            "chain_id": CONTEXT.chain_id,
            "executor": hex(CONTEXT.executor),
            "app": hex(CONTEXT.app),
            "sender": hex(CONTEXT.sender),
        },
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

#[test]
fn the_formats_are_those_of_the_committed_vectors() {
    let vectors = vectors();
    // Off by default. Gain: writes the vectors anew. Not measured. Why off: the test could then never fail.
    // Turn on: after a change of format that is meant. No journal entry covers it.
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_str(&std::fs::read_to_string(PATH).unwrap()).unwrap();
    assert!(committed == vectors, "the cipher's bytes changed, which forks every network that uses it");
}
