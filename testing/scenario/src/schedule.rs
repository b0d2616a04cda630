//! When each thing is due. The arithmetic follows `scenarios/ideal.py` step by step, so that both give the
//! same floating-point numbers.

use std::ops::Range;

use sha2::{Digest, Sha256};

use crate::{Scenario, Stream};

/// One transaction of a pay run.
#[derive(Clone, Debug, PartialEq)]
pub struct PayTransaction {
    pub due_s: f64,
    pub firm: usize,
    /// The firm's runs count from 0 in the order that they start.
    pub run: usize,
    /// Positions within the firm.
    pub workers: Range<usize>,
    /// After a run's last transaction the employer reads its totals.
    pub ends_run: bool,
}

/// Workers of each firm: one each, and the rest by Zipf rank.
pub fn firm_sizes(count: usize, workers: usize, zipf: f64) -> Vec<usize> {
    let weights: Vec<f64> = (1..=count).map(|rank| (rank as f64).powf(-zipf)).collect();
    let total: f64 = weights.iter().sum();
    let spare = workers.saturating_sub(count) as f64;
    let mut sizes: Vec<usize> = weights.iter().map(|weight| 1 + (spare * weight / total) as usize).collect();
    let left = workers.saturating_sub(sizes.iter().sum());
    sizes.iter_mut().take(left).for_each(|size| *size += 1);
    sizes
}

impl Stream {
    /// How many times the thing happens.
    pub fn count(&self) -> usize {
        // 0.1 x 30 is a hair above 3, which must not become a fourth event.
        (self.for_s * self.per_s - 1e-9).ceil().max(0.0) as usize
    }

    /// Evenly spaced times from `at_s`, all before `at_s + for_s`.
    pub fn due_times_s(self) -> impl DoubleEndedIterator<Item = f64> + Send {
        (0..self.count()).map(move |index| self.at_s + index as f64 / self.per_s)
    }

    /// When the owner of a hot account reads it: at the end of each second in which it may have changed.
    pub fn read_times_s(self) -> impl DoubleEndedIterator<Item = f64> + Send {
        let seconds = if self.count() == 0 { 0 } else { self.for_s.ceil() as usize };
        (0..seconds).map(move |second| self.at_s + (second + 1) as f64)
    }
}

impl Scenario {
    pub fn firm_sizes(&self) -> Vec<usize> {
        firm_sizes(self.firms.count, self.firms.workers, self.firms.zipf)
    }

    /// The size of the median firm. Firms no larger than this are the report's small firms.
    pub fn median_firm_size(&self) -> usize {
        let mut sizes = self.firm_sizes();
        sizes.sort_unstable();
        sizes[(sizes.len() - 1) / 2]
    }

    /// Every pay transaction, earliest first.
    pub fn pay_transactions(&self) -> Vec<PayTransaction> {
        let (pace, batch) = (self.pay.firm_workers_per_s, self.pay.batch);
        let mut all = Vec::new();
        for (firm, size) in self.firm_sizes().into_iter().enumerate() {
            let mut drawn: Vec<f64> = (0..self.pay.runs).map(|run| self.drawn_start_s(firm, run)).collect();
            drawn.sort_by(f64::total_cmp);
            let mut free_at_s = 0.0;
            for (run, drawn_s) in drawn.into_iter().enumerate() {
                let start_s = drawn_s.max(free_at_s);
                all.extend((0..size).step_by(batch).map(|paid| PayTransaction {
                    due_s: start_s + paid as f64 / pace,
                    firm,
                    run,
                    workers: paid..size.min(paid + batch),
                    ends_run: paid + batch >= size,
                }));
                free_at_s = start_s + size as f64 / pace;
            }
        }
        all.sort_by(|a, b| a.due_s.total_cmp(&b.due_s).then(a.workers.len().cmp(&b.workers.len())));
        all
    }

    /// The last time at which any load is due. The drain counts from here.
    pub fn last_due_s(&self) -> f64 {
        let streams = (self.hots.iter().chain(&self.revokes).chain(&self.bad_inputs).copied())
            .chain(self.floods.iter().map(|flood| flood.stream()))
            .chain(self.credits.iter().map(|credit| credit.stream()));
        (streams.filter_map(|stream| stream.due_times_s().next_back()))
            .chain(self.hots.iter().filter_map(|hot| hot.read_times_s().next_back()))
            .chain(self.chains.iter().filter(|chain| chain.count > 0).map(|chain| chain.at_s))
            .chain(self.pay_transactions().last().map(|transaction| transaction.due_s))
            .fold(0.0, f64::max)
    }

    /// 32 bytes that depend only on the seed and the label, to seed one random choice apart from all others.
    pub fn seed_for(&self, label: &str) -> [u8; 32] {
        Sha256::digest(format!("{}/{label}", self.seed)).into()
    }

    fn drawn_start_s(&self, firm: usize, run: usize) -> f64 {
        let digest = self.seed_for(&format!("{firm}/{run}"));
        let drawn = digest[..8].iter().fold(0u64, |number, &byte| number << 8 | u64::from(byte));
        let weights = &self.pay.starts;
        let mut left = drawn as f64 / 2f64.powi(64) * weights.iter().sum::<f64>();
        for (index, &weight) in weights.iter().enumerate() {
            if left < weight {
                return (index as f64 + left / weight) * self.seconds / weights.len() as f64;
            }
            left -= weight;
        }
        // Only rounding gets here: the draw was at the very end of the last slice that has weight.
        let slices = weights.iter().rposition(|&weight| weight > 0.0).map_or(0, |last| last + 1);
        slices as f64 * self.seconds / weights.len() as f64
    }
}
