//! Prints what each step of the cipher costs on one core: `cargo run --release -p veilpay-cipher --example costs`.
//! With `VEILPAY_LANES` set to `avx512`, `avx2` or `0`, it shows a lesser processor.
//! Given a folder, it writes its reads there for `sdk/scripts/costs.mjs`.

use std::hint::black_box;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{
    AnswerJob, AnswerKey, Ciphertext, Combiner, InputContext, InputKey, KeyShare, Plaintext, Result,
    SessionKey, Subject, Working,
};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];
const READER: [u8; 32] = [6; 32];

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

/// The median over a third of a second of this thread's own time, which passes over first-use costs.
fn measure<T>(name: &str, step: impl FnMut() -> T) {
    measure_each(name, 1, step);
}

/// The same, for one of the `count` things that the step does.
fn measure_each<T>(name: &str, count: usize, mut step: impl FnMut() -> T) {
    let (start, mut times) = (cpu_time(), Vec::new());
    while times.len() < 3 || cpu_time() - start < Duration::from_millis(300) {
        let before = cpu_time();
        black_box(step());
        times.push(cpu_time() - before);
    }
    times.sort();
    report(name, times[times.len() / 2] / count as u32);
}

fn report(name: &str, time: Duration) {
    println!("{name:<52}{:>12.1} us", time.as_secs_f64() * 1e6);
}

/// A ciphertext, the bound that its handle would state, and how many limbs a request would fold.
type Value = (Ciphertext, u64, u8);

/// The 14 values that Payroll grants a worker with the 13th payment of a year. The sixth is the net pay.
fn statement(cents: &Ciphertext) -> Vec<Value> {
    let times = |factor: u16| (cents.mul(factor), 510 * u64::from(factor % 256 + factor / 256));
    let mut amounts = Vec::from([10_000, 2_200, 500, 620, 400].map(times));
    let net = amounts.iter().cloned().reduce(|(net, bound), (part, more)| (net.sub(&part), bound + more));
    amounts.extend(net);
    let summed = amounts.iter().chain([&amounts[5], &(cents.clone(), 255)]).cloned().collect::<Vec<_>>();
    let sums = summed.into_iter().map(|(amount, bound)| (amount.mul(13), 13 * bound));
    let folded = |bound| 1 + u8::from(bound * 0x01_01 <= 1 << 26) + u8::from(bound * 0x01_01_01 <= 1 << 26);
    amounts.into_iter().chain(sums).map(|(value, bound)| (value, bound, folded(bound))).collect()
}

/// One request, from the ciphertexts' bytes to the values. It leaves out the signature on the permit.
fn measure_read(name: &str, dealer: &Dealer, values: &[Value], rng: &mut ChaCha20Rng) -> Result<()> {
    let encoded: Vec<_> = values.iter().map(|(value, _, folded)| (value.to_bytes(), *folded)).collect();
    let subjects: Vec<_> = encoded.iter().map(|(bytes, folded)| ([5; 32], &bytes[..], *folded)).collect();
    let (node, reader) = (dealer.key_share(0), SessionKey::from_bytes(&READER));
    let (seats, answer_keys) = ([0, 2, 3, 5, 6, 8, 9, 11, 12], [(); 9].map(|()| AnswerKey::generate(rng)));
    let answer = |node: &KeyShare, key: &AnswerKey, count: usize, rng: &mut ChaCha20Rng| {
        let channels = key.channels(&vec![reader.public_key(); count]);
        let job = |channel| AnswerJob { request_id: &REQUEST, channel, values: subjects.clone() };
        node.answer_all(&Vec::from_iter(channels.iter().flatten().map(job)), rng)
    };
    for count in [1, 8] {
        measure_each(&format!("{name}: key node, in a batch of {count}"), count, || {
            answer(&node, &answer_keys[0], count, rng)
        });
    }

    let mut answers = Vec::new();
    for (seat, key) in seats.into_iter().zip(&answer_keys) {
        answers.push((seat, key.public_key(), answer(&dealer.key_share(seat), key, 1, rng).remove(0)?));
    }
    let agree = || reader.channels(&Vec::from_iter(answers.iter().map(|answer| answer.1)));
    let (combiner, channels) = (Combiner::new(dealer.public_keys(), 9)?, agree());
    measure(&format!("{name}: reader, once for a session"), agree);
    let read = || {
        let subjects: Vec<_> = Subject::new_all(&subjects).into_iter().collect::<Result<_>>()?;
        let unseal = |((seat, _, sealed), channel): (&(_, _, Vec<u8>), _)| {
            combiner.unseal(channel, &REQUEST, &subjects, *seat, sealed)
        };
        let shares: Vec<_> = answers.iter().zip(channels.iter().flatten()).filter_map(unseal).collect();
        let opened = combiner.combine(&REQUEST, &subjects, &shares)?;
        Plaintext::decode_all(
            &opened.iter().zip(values).map(|(it, value)| (it, value.1, value.1)).collect::<Vec<_>>(),
        )
    };
    read()?;
    if let Some(folder) = std::env::args().nth(1) {
        let subjects = subjects.iter().zip(values).map(|((handle, bytes, folded), value)| {
            json!({ "handle": hex::encode(handle), "ciphertext": hex::encode(bytes), "foldedLimbs": folded, "bound": value.1 })
        });
        let job = json!({
            "publicKeys": hex::encode(dealer.public_keys().to_bytes()),
            "requestId": hex::encode(REQUEST),
            "secretKey": hex::encode(READER),
            "subjects": subjects.collect::<Vec<_>>(),
            "answers": answers.iter().map(|(seat, key, sealed)| (seat, hex::encode(key), hex::encode(sealed))).collect::<Vec<_>>(),
        });
        std::fs::write(format!("{folder}/{name}.json"), job.to_string())
            .expect("cannot write into that folder");
    }
    measure(&format!("{name}: reader"), read);
    let ciphertexts: usize = encoded.iter().map(|(bytes, _)| bytes.len()).sum();
    println!("{name}: an answer has {ciphertexts} bytes of ciphertexts, and {} sealed", answers[0].2.len());
    Ok(())
}

fn main() -> Result<()> {
    let (dealer, rng) = (Dealer::new(9, 13, 1), &mut ChaCha20Rng::seed_from_u64(1));
    let key = InputKey::new(dealer.public_keys()).with_seed([0; 32]);
    let input = key.encrypt(512_345, 4, &CONTEXT, rng)?;
    let pay = key.verify(&input, 4, &CONTEXT)?;
    let (net, bound) = (pay.mul(10_000).sub(&pay.mul(2_200)), 255 * (55 + 160));
    let bytes = net.to_bytes();

    measure("input: encrypt and prove, 4 limbs", || key.encrypt(512_345, 4, &CONTEXT, rng));
    for count in [1, 8, 48] {
        let inputs = vec![(&input[..], 4, CONTEXT); count];
        measure_each(&format!("input: verify, 4 limbs, in a batch of {count}"), count, || {
            key.verify_all(&inputs)
        });
    }
    for count in [5, 50, 200] {
        let (amounts, widths) = (vec![(512_345, 4); count], vec![4; count]);
        let batch = key.encrypt_batch(&amounts, &CONTEXT, rng)?;
        let name = format!("table of {count} inputs, {} bytes each", batch.len() / count);
        measure_each(&format!("{name}: prove"), count, || key.encrypt_batch(&amounts, &CONTEXT, rng));
        measure_each(&format!("{name}: verify"), count, || key.verify_batch(&batch, &widths, &CONTEXT));
    }
    measure("add, 5 limbs", || net.add(&net));
    measure("mul, 4 limbs by 2,200", || pay.mul(2_200));
    measure("fold, 4 limbs", || pay.fold());
    measure("to_bytes, 5 limbs", || net.to_bytes());
    measure("from_bytes, 5 limbs", || Ciphertext::from_bytes(&bytes));
    measure("decode 20 values of 5 limbs", || Ciphertext::decode_all(&[&bytes[..]; 20]));
    let (whole, halved) = (Working::from(pay.clone()), Working::from(net.clone()).halved());
    measure("halve, 4 limbs", || whole.halved());
    measure("encode 20 halved values of 5 limbs", || Working::encode_all(&[&halved; 20]));

    let before = cpu_time();
    dealer.decrypt(&net, bound)?;
    report("first decryption, building a table", cpu_time() - before);
    let before = cpu_time();
    Plaintext::prepare(veilpay_cipher::MAX_BOUND);
    report("the largest table, which a busy reader has", cpu_time() - before);
    let statement = statement(&pay);
    measure_read("payslip", &dealer, &statement[5..6], rng)?;
    measure_read("statement", &dealer, &statement, rng)?;

    let total = net.mul(250).mul(20);
    measure("decrypt and decode a total of 5,000", || dealer.decrypt(&total, bound * 5_000));
    let largest = Ciphertext::constant(1 << 42).fold();
    measure("decrypt and decode one limb of 2^42", || dealer.decrypt(&largest, 1 << 42));
    Ok(())
}
