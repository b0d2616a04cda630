//! The requests that were admitted in the last hour or two, in fixed memory.
//!
//! Whoever has seen many requests could empty a cache by replaying them, so this is a Bloom filter. It forgets nothing
//! early, and takes about one new request in 2,000 for an old one if 2,000 come every second.

use veilpay_protocol::RequestId;

/// Clients' requests expire after this long.
const GENERATION_MS: u64 = 3_600_000;
const BITS: usize = 1 << 27;

#[derive(Debug, Default)]
pub struct Seen {
    /// The present generation and the one before. Each is empty until it has a request.
    generations: [Vec<u64>; 2],
    began_ms: u64,
}

impl Seen {
    pub fn insert(&mut self, id: RequestId, now_ms: u64) {
        if self.generations[0].is_empty() || now_ms >= self.began_ms + GENERATION_MS {
            self.generations.swap(0, 1);
            (self.generations[0], self.began_ms) = (vec![0; BITS / 64], now_ms);
        }
        places(id).for_each(|(word, bit)| self.generations[0][word] |= bit);
    }

    pub fn contains(&self, id: RequestId) -> bool {
        let has =
            |words: &Vec<u64>| places(id).all(|(word, bit)| words.get(word).is_some_and(|it| it & bit != 0));
        self.generations.iter().any(has)
    }
}

/// An id is a hash already.
fn places(id: RequestId) -> impl Iterator<Item = (usize, u64)> {
    (0..8).map(move |at| {
        let place = u32::from_le_bytes(id.0.as_chunks().0[at]) as usize % BITS;
        (place / 64, 1 << (place % 64))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_remembered_for_an_hour_whenever_it_came_and_is_forgotten_in_the_end() {
        let (mut seen, id) = (Seen::default(), RequestId::repeat_byte);
        seen.insert(id(1), 0);
        seen.insert(id(2), GENERATION_MS - 1);
        seen.insert(id(3), GENERATION_MS);
        seen.insert(id(4), 2 * GENERATION_MS - 1);
        assert_eq!([1, 2, 3, 4, 5].map(|byte| seen.contains(id(byte))), [true, true, true, true, false]);
        seen.insert(id(5), 2 * GENERATION_MS);
        assert_eq!([1, 2, 3, 4, 5].map(|byte| seen.contains(id(byte))), [false, false, true, true, true]);
    }
}
