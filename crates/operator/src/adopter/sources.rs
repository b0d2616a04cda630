//! Which peer to adopt from, and when to give up on them all. There is no IO or clock here.

use std::time::Duration;

/// A peer keeps its place only if a round takes no longer than this, and that for each handle. The ledger
/// grows more slowly even at the full rate.
const PER_ROUND: Duration = Duration::from_secs(1);
const PER_HANDLE: Duration = Duration::from_micros(50);

/// What came of asking one peer for a few blocks.
#[derive(Clone, Copy)]
pub struct Round {
    /// Handles of the blocks that it gave in full.
    pub adopted: usize,
    pub failed: bool,
    pub took: Duration,
}

pub struct Sources {
    peers: usize,
    favourite: usize,
    failures_in_a_row: usize,
}

impl Sources {
    /// Each operator starts with its neighbour, so that those who catch up together spread out.
    pub fn new(own_index: usize, peers: usize) -> Self {
        Self { peers, favourite: (own_index + 1) % peers, failures_in_a_row: 0 }
    }

    pub fn favourite(&self) -> usize {
        self.favourite
    }

    pub fn have_all_failed(&self) -> bool {
        self.failures_in_a_row >= self.peers
    }

    /// Right bytes are not enough: a peer could send each just inside the time-out, and keep this operator
    /// from ever catching up.
    pub fn note(&mut self, Round { adopted, failed, took }: Round) {
        let was_slow = took > PER_ROUND + PER_HANDLE * adopted as u32;
        if failed || was_slow {
            self.favourite = (self.favourite + 1) % self.peers;
        }
        self.failures_in_a_row = if failed && adopted == 0 { self.failures_in_a_row + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight seconds of the ledger at the full rate.
    const PROMPT: Round = Round { adopted: 45_000, failed: false, took: Duration::from_secs(1) };
    const FAILED: Round = Round { adopted: 0, failed: true, took: Duration::ZERO };

    #[test]
    fn a_peer_that_delivers_no_faster_than_the_ledger_grows_is_left() {
        let mut sources = Sources::new(0, 4);
        sources.note(PROMPT);
        assert_eq!(sources.favourite(), 1);
        sources.note(Round { took: Duration::from_secs(8), ..PROMPT });
        assert_eq!(sources.favourite(), 2);
    }

    #[test]
    fn one_slow_peer_among_failing_ones_is_still_better_than_computing() {
        let mut sources = Sources::new(0, 4);
        for _ in 0..20 {
            let slow = Round { took: Duration::from_secs(8), ..PROMPT };
            sources.note(if sources.favourite() == 2 { slow } else { FAILED });
            assert!(!sources.have_all_failed());
        }
        (0..4).for_each(|_| sources.note(FAILED));
        assert!(sources.have_all_failed());
    }
}
