//! Three regions, and the links between them.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

pub const REGIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regions {
    /// In the order of [`Self::PAIRS`].
    #[serde(deserialize_with = "exactly_three")]
    pub round_trip_ms: [f64; 3],
    /// The share of packets between regions that is lost, each way.
    pub loss: f64,
    /// The most that a machine sends to other regions, and the most that it gets from them.
    pub mbit_s: f64,
}

/// To read an array directly would ignore a fourth number.
fn exactly_three<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[f64; 3], D::Error> {
    let times = Vec::deserialize(deserializer)?;
    times.try_into().map_err(|times: Vec<_>| D::Error::invalid_length(times.len(), &"three round trips"))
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

    /// What the quickest round trip between a pair may take, on links that are meant to be these.
    pub fn allowed_round_trip_ms(&self, pair: usize) -> RangeInclusive<f64> {
        let planned_ms = self.round_trip_ms[pair];
        let slack_ms = planned_ms / 10.0 + 5.0;
        planned_ms - slack_ms..=planned_ms + slack_ms
    }

    /// `None` within a region.
    pub fn round_trip(&self, one: usize, other: usize) -> Option<Duration> {
        Self::pair(one, other).map(|pair| Duration::from_secs_f64(self.round_trip_ms[pair] / 1e3))
    }
}
