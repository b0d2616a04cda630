//! Which votes and shares are recorded, when all of them would be too many.

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::Record;

/// One handle and one request in so many. The choice follows from their bytes, so every front makes the same one,
/// and all the votes for a handle, or all the shares for a request, are kept or dropped together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    zero_bits: u32,
}

impl Sample {
    /// `None` unless `count` is a power of two, which makes a thinner sample a subset of a denser one.
    pub fn one_in(count: u32) -> Option<Self> {
        count.is_power_of_two().then(|| Self { zero_bits: count.ilog2() })
    }

    /// One in how many is kept.
    pub fn count(self) -> u32 {
        1 << self.zero_bits
    }

    pub(crate) fn has(self, key: &B256) -> bool {
        // A table's handles begin alike. Its rows are sampled, each with all of its steps.
        let (start, row) = (u32::from_le_bytes(std::array::from_fn(|byte| key[byte])), key[23]);
        start.wrapping_add(row.into()).trailing_zeros() >= self.zero_bits
    }

    /// What is left of a record, if anything is.
    pub(crate) fn thin(self, mut record: Record) -> Option<Record> {
        let is_left = match &mut record {
            _ if self == Self::default() => true,
            Record::Votes { votes, .. } => {
                votes.retain(|(handle, _)| self.has(handle));
                !votes.is_empty()
            }
            Record::Shares { released, .. } => {
                released.retain(|shares| self.has(&shares.request));
                !released.is_empty()
            }
            Record::Direct(request) => self.has(&request.id),
            _ => true,
        };
        is_left.then_some(record)
    }
}
