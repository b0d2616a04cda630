//! Three regions, and the links between them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const REGIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regions {
    /// In the order of [`Self::PAIRS`].
    pub round_trip_ms: [f64; 3],
    /// The share of packets between regions that is lost, each way.
    pub loss: f64,
    /// The most that a machine sends to other regions, and the most that it gets from them.
    pub mbit_s: f64,
}

impl Regions {
    pub const PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

    /// Each role's nodes, and the people, are dealt out in turn.
    pub fn of(index: usize) -> usize {
        index % REGIONS
    }

    /// The place of two regions in [`Self::PAIRS`], if they differ.
    pub fn pair(one: usize, other: usize) -> Option<usize> {
        Self::PAIRS.iter().position(|&pair| pair == [one.min(other), one.max(other)])
    }

    /// `None` within a region.
    pub fn round_trip(&self, one: usize, other: usize) -> Option<Duration> {
        Self::pair(one, other).map(|pair| Duration::from_secs_f64(self.round_trip_ms[pair] / 1e3))
    }
}
