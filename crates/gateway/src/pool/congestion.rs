//! How slow the key nodes are just now, and so how long a gateway that was not asked first should hold back.
//!
//! Clients call a second and a third gateway once a read takes over 300 ms. If that is because the key nodes are
//! busy, three times the calls would keep them so. The first gateway is then most likely as slow as this one.

use std::collections::VecDeque;

use veilpay_protocol::gateway::STANDBY_STEP_MS;

const SAMPLES: usize = 64;
/// Fewer reads than this are no load, however slow they were.
const MIN_SAMPLES: usize = 32;
const SAMPLE_LIFE_MS: u64 = 2000;
/// The first gateway gets this many times the median, which covers nearly all of its reads.
const MEDIANS: u64 = 3;
const MAX_DELAY_MS: u64 = 3000;

/// When each of the latest old values was served, and how long it had been asked for.
#[derive(Debug, Default)]
pub struct Congestion(VecDeque<(u64, u64)>);

impl Congestion {
    pub fn record(&mut self, took_ms: u64, now_ms: u64) {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back((now_ms, took_ms));
    }

    /// On top of the head start that the caller has given the first gateway.
    pub fn standby_delay_ms(&self, now_ms: u64) -> u64 {
        let fresh = self.0.iter().filter(|&&(at_ms, _)| now_ms < at_ms + SAMPLE_LIFE_MS);
        let mut took_ms: Vec<u64> = fresh.map(|&(_, took_ms)| took_ms).collect();
        if took_ms.len() < MIN_SAMPLES {
            return 0;
        }
        took_ms.sort_unstable();
        (MEDIANS * took_ms[took_ms.len() / 2]).saturating_sub(STANDBY_STEP_MS).min(MAX_DELAY_MS)
    }
}
