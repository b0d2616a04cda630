//! When verified plaintexts arrived.

use parking_lot::Mutex;

const BUCKETS_PER_S: usize = 10;
const WINDOW_S: usize = 30;
const STEP_S: usize = 5;

/// A count for each tenth of a second of the clock.
#[derive(Default)]
pub struct Plaintexts(Mutex<Vec<u32>>);

impl Plaintexts {
    pub fn add(&self, at_s: f64, count: usize) {
        let (bucket, mut counts) = ((at_s * BUCKETS_PER_S as f64) as usize, self.0.lock());
        if counts.len() <= bucket {
            counts.resize(bucket + 1, 0);
        }
        counts[bucket] += count as u32;
    }

    pub fn counts(&self) -> Vec<u32> {
        self.0.lock().clone()
    }
}

/// Plaintexts a second over the busiest 30 s. A shorter run is still divided by 30.
pub fn busiest_rate_per_s(counts: &[u32]) -> f64 {
    let windows = counts.windows((WINDOW_S * BUCKETS_PER_S).min(counts.len()).max(1));
    f64::from(windows.map(|window| window.iter().sum::<u32>()).max().unwrap_or(0)) / WINDOW_S as f64
}

/// Plaintexts a second in each five seconds.
pub fn rates_per_s(counts: &[u32]) -> Vec<u32> {
    counts.chunks(STEP_S * BUCKETS_PER_S).map(|step| step.iter().sum::<u32>() / STEP_S as u32).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_busiest_thirty_seconds() {
        let plaintexts = Plaintexts::default();
        assert_eq!(busiest_rate_per_s(&plaintexts.counts()), 0.0);
        plaintexts.add(1.0, 300);
        assert_eq!(busiest_rate_per_s(&plaintexts.counts()), 10.0);
        [50.0, 79.9, 80.0].into_iter().for_each(|at_s| plaintexts.add(at_s, 600));
        assert_eq!(busiest_rate_per_s(&plaintexts.counts()), 40.0);
    }
}
