//! What the probes between two regions have shown.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundTrips {
    pub sent: usize,
    /// Of those that came back.
    pub times_ms: Vec<f64>,
}

impl RoundTrips {
    pub fn add(&mut self, time: Duration) {
        self.times_ms.push((time.as_secs_f64() * 1e4).round() / 10.0);
    }

    pub fn merge(&mut self, other: Self) {
        self.sent += other.sent;
        self.times_ms.extend(other.times_ms);
    }

    pub fn quickest_ms(&self) -> Option<f64> {
        self.times_ms.iter().copied().reduce(f64::min)
    }

    pub fn lost(&self) -> usize {
        self.sent.saturating_sub(self.times_ms.len())
    }
}
