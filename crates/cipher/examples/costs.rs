//! Prints what each step of the cipher costs on one core: `cargo run --release -p veilpay-cipher --example costs`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{Ciphertext, Combiner, InputContext, InputKey, Result, SealingKey, Subject, Working};

const CONTEXT: InputContext = InputContext { chain_id: 1, executor: [1; 20], app: [2; 20], sender: [3; 20] };
const REQUEST: [u8; 32] = [4; 32];

/// The median over a third of a second, which passes over first-use costs and a busy machine's pauses.
fn measure<T>(name: &str, mut step: impl FnMut() -> T) {
    let (start, mut times) = (Instant::now(), Vec::new());
    while times.len() < 3 || start.elapsed() < Duration::from_millis(300) {
        let before = Instant::now();
        black_box(step());
        times.push(before.elapsed());
    }
    times.sort();
    println!("{name:<44}{:>12.1} us", times[times.len() / 2].as_secs_f64() * 1e6);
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

    let subjects = [Subject::new([5; 32], &bytes)?];
    let (node, reader) = (dealer.key_share(0), SealingKey::generate(rng));
    let (partial, public_key) = (node.partial(&subjects[0]), reader.public_key());
    let sealed = node.answer(&REQUEST, [&partial], &public_key, rng)?;
    measure("key node: partial, once for a handle", || node.partial(&subjects[0]));
    measure("key node: prove and seal, for each request", || {
        node.answer(&REQUEST, [&partial], &public_key, rng)
    });
    measure("reader: open one answer", || reader.open_answer(&REQUEST, 0, &sealed, &subjects));

    let combiner = Combiner::new(dealer.public_keys(), 9)?;
    let nodes = (0..9).map(|index| dealer.key_share(index));
    let shares: Vec<_> = nodes.map(|node| node.share(&REQUEST, &node.partial(&subjects[0]), rng)).collect();
    let plaintext = combiner.combine(&REQUEST, &subjects[0], &shares)?;
    measure("reader: verify 9 as a batch, and combine", || combiner.combine(&REQUEST, &subjects[0], &shares));
    measure("reader: verify 9 one by one", || {
        shares.iter().all(|share| combiner.verify(&REQUEST, &subjects[0], share))
    });

    let first = Instant::now();
    plaintext.decode(bound)?;
    println!(
        "{:<44}{:>12.1} us",
        "reader: first decode, building a table",
        first.elapsed().as_secs_f64() * 1e6
    );
    measure("reader: decode a payslip", || plaintext.decode(bound));
    let total = net.mul(250).mul(20);
    measure("decrypt and decode a total of 5,000", || dealer.decrypt(&total, bound * 5_000));
    let largest = Ciphertext::constant(1 << 42).fold();
    measure("decrypt and decode one limb of 2^42", || dealer.decrypt(&largest, 1 << 42));
    Ok(())
}
