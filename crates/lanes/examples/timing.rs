//! Looks for a time that follows a secret, as dudect does (Reparaz, Balasch and Verbauwhede, 2017): `make time-lanes`.
//!
//! Calls with a fixed secret and calls with random ones are mixed at random, and Welch's t-test compares their times.
//! `sums` is not meant for secrets, and shows that the test can fail.

#[cfg(not(target_arch = "x86_64"))]
fn main() {}

#[cfg(target_arch = "x86_64")]
fn main() -> std::process::ExitCode {
    timing::main()
}

#[cfg(target_arch = "x86_64")]
mod timing {
    use std::hint::black_box;
    use std::process::ExitCode;
    use std::time::Instant;

    use curve25519_dalek::RistrettoPoint;
    use rand::Rng;
    use veilpay_lanes::{Lanes, Word};

    /// It fills every backend's vectors.
    const LANES: usize = 8;
    const CALLS: usize = 100_000;
    /// Chance alone passes this less than once in 100,000 tests.
    const MAX_T: f64 = 4.5;

    /// The median time in nanoseconds, and the largest t. Slow calls are mostly noise, so it also tries without them.
    fn compare(fixed: Word, work: &dyn Fn(&Word)) -> (f64, f64) {
        let rng = &mut rand::thread_rng();
        let mut draw = |_| if rng.r#gen() { (true, fixed) } else { (false, rng.r#gen()) };
        let secrets: Vec<(bool, Word)> = (0..CALLS).map(&mut draw).collect();
        let time = |(is_fixed, secret): &(bool, Word)| {
            let start = Instant::now();
            work(black_box(secret));
            (start.elapsed().as_nanos() as f64, *is_fixed)
        };
        let mut times: Vec<(f64, bool)> = secrets.iter().map(time).collect();
        times.sort_by(|a, b| a.0.total_cmp(&b.0));
        let ts = [30, 60, 90, 99].map(|percent| welch(&times[..CALLS * percent / 100]).abs());
        // It is not a number if one class is so much slower that none of it is left.
        (
            times[CALLS / 2].0,
            ts.into_iter().map(|t| if t.is_nan() { f64::INFINITY } else { t }).fold(0.0, f64::max),
        )
    }

    fn welch(times: &[(f64, bool)]) -> f64 {
        let [(mean, error), (other_mean, other_error)] = [true, false].map(|class| {
            let times: Vec<f64> = times.iter().filter(|it| it.1 == class).map(|it| it.0).collect();
            let count = times.len() as f64;
            let mean = times.iter().sum::<f64>() / count;
            (mean, times.iter().map(|time| (time - mean).powi(2)).sum::<f64>() / (count - 1.0) / count)
        });
        (mean - other_mean) / (error + other_error).sqrt()
    }

    pub fn main() -> ExitCode {
        let verdicts: Vec<bool> = Lanes::available().map(is_right).collect();
        assert!(!verdicts.is_empty(), "this processor has no AVX2");
        if verdicts.contains(&false) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
    }

    fn is_right(lanes: Lanes) -> bool {
        println!("{}", lanes.name());
        let word = RistrettoPoint::random(&mut rand::thread_rng()).compress().0;
        let point = lanes.decode(&[word])[0].expect("it was just encoded");
        let mut is_right = true;
        let mut test = |name: &str, should_leak: bool, work: &dyn Fn(&Word)| {
            // Digits that are all 0, all 1, all 7, and all negative.
            let results = [0x00, 0x11, 0x77, 0x88].map(|byte| compare([byte; 32], work));
            let leaks = results.iter().any(|&(_, t)| t > MAX_T);
            println!(
                "{name:<14}{:>7.2} us a lane, t = {:.1?}",
                results[1].0 / 1e3 / LANES as f64,
                results.map(|it| it.1)
            );
            is_right &= leaks == should_leak;
        };
        test("products", false, &|secret| drop(lanes.products(&[(secret, &point); LANES])));
        test("base_products", false, &|secret| drop(lanes.base_products(&[secret; LANES])));
        test("secret_sums", false, &|secret| {
            drop(lanes.secret_sums(&[(secret, &point); 2 * LANES], &[LANES; 2]))
        });
        test("x25519", false, &|secret| drop(lanes.x25519(&[(secret, &word); LANES])));
        test("x25519_base", false, &|secret| drop(lanes.x25519_base(&[secret; LANES])));
        test("sums (public)", true, &|secret| drop(lanes.sums(&[(secret, &point); LANES], &[1; LANES])));
        is_right
    }
}
