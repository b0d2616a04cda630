//! Prints what each step of the cipher costs on one core: `cargo run --release -p veilpay-cipher --example costs`.

use std::hint::black_box;
use std::time::Duration;

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use rustix::time::{ClockId, clock_gettime};
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{
    Ciphertext, Combiner, InputContext, InputKey, KeyShare, Result, SealingKey, Subject, Working,
};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

/// The median over a third of a second of this thread's own time, which passes over first-use costs.
fn measure<T>(name: &str, mut step: impl FnMut() -> T) {
    let (start, mut times) = (cpu_time(), Vec::new());
    while times.len() < 3 || cpu_time() - start < Duration::from_millis(300) {
        let before = cpu_time();
        black_box(step());
        times.push(cpu_time() - before);
    }
    times.sort();
    report(name, times[times.len() / 2]);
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

/// One request, from the ciphertexts' bytes to the values. It leaves out the signatures on request and answers.
fn measure_read(name: &str, dealer: &Dealer, values: &[Value], rng: &mut ChaCha20Rng) -> Result<()> {
    let encoded: Vec<_> = values.iter().map(|(value, _, folded)| (value.to_bytes(), *folded)).collect();
    let subjects = || -> Result<Vec<_>> {
        encoded.iter().map(|(bytes, folded)| Subject::new([5; 32], bytes, *folded)).collect()
    };
    let partials = |node: &KeyShare| -> Result<Vec<_>> {
        Ok(subjects()?.iter().map(|subject| node.partial(subject)).collect())
    };
    let (node, reader) = (dealer.key_share(0), SealingKey::generate(rng));
    let (kept, public_key) = (partials(&node)?, reader.public_key());
    measure(&format!("{name}: key node"), || node.answer(&REQUEST, &partials(&node)?, &public_key, rng));
    measure(&format!("{name}: key node, with its partials kept"), || {
        node.answer(&REQUEST, &kept, &public_key, rng)
    });

    let mut answers = Vec::new();
    for node in [0, 2, 3, 5, 6, 8, 9, 11, 12].map(|index| dealer.key_share(index)) {
        answers.push((node.index(), node.answer(&REQUEST, &partials(&node)?, &public_key, rng)?));
    }
    let combiner = Combiner::new(dealer.public_keys(), 9)?;
    let read = || -> Result<Vec<i128>> {
        let shares = answers.iter().map(|(node, sealed)| reader.open_answer(&REQUEST, *node, sealed));
        let opened = combiner.combine(&REQUEST, &subjects()?, &shares.collect::<Result<Vec<_>>>()?)?;
        opened.iter().zip(values).map(|(plaintext, (_, bound, _))| plaintext.decode(*bound)).collect()
    };
    read()?;
    measure(&format!("{name}: reader"), read);
    let ciphertexts: usize = encoded.iter().map(|(bytes, _)| bytes.len()).sum();
    println!("{name}: an answer has {ciphertexts} bytes of ciphertexts, and {} sealed", answers[0].1.len());
    Ok(())
}

fn main() -> Result<()> {
    let (dealer, rng) = (Dealer::new(9, 13, 1), &mut ChaCha20Rng::seed_from_u64(1));
    let key = InputKey::new(dealer.public_keys());
    let input = key.encrypt(512_345, 4, &CONTEXT, rng)?;
    let pay = key.verify(&input, 4, &CONTEXT)?;
    let (net, bound) = (pay.mul(10_000).sub(&pay.mul(2_200)), 255 * (55 + 160));
    let bytes = net.to_bytes();

    measure("input: encrypt and prove, 4 limbs", || key.encrypt(512_345, 4, &CONTEXT, rng));
    measure("input: verify, 4 limbs", || key.verify(&input, 4, &CONTEXT));
    measure("add, 5 limbs", || net.add(&net));
    measure("mul, 4 limbs by 2,200", || pay.mul(2_200));
    let point = RistrettoPoint::random(rng);
    measure("  for scale: one point by a full scalar", || black_box(point) * Scalar::from(2_200u16));
    measure("fold, 4 limbs", || pay.fold());
    measure("to_bytes, 5 limbs", || net.to_bytes());
    measure("from_bytes, 5 limbs", || Ciphertext::from_bytes(&bytes));
    let (whole, halved) = (Working::from(pay.clone()), Working::from(net.clone()).halved());
    measure("halve, 4 limbs", || whole.halved());
    measure("encode 20 halved values of 5 limbs", || Working::encode_all(&[&halved; 20]));

    let before = cpu_time();
    dealer.decrypt(&net, bound)?;
    report("first decryption, building a table", cpu_time() - before);
    let statement = statement(&pay);
    measure_read("payslip", &dealer, &statement[5..6], rng)?;
    measure_read("statement", &dealer, &statement, rng)?;

    let total = net.mul(250).mul(20);
    measure("decrypt and decode a total of 5,000", || dealer.decrypt(&total, bound * 5_000));
    let largest = Ciphertext::constant(1 << 42).fold();
    measure("decrypt and decode one limb of 2^42", || dealer.decrypt(&largest, 1 << 42));
    Ok(())
}
