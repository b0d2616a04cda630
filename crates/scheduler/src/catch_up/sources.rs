//! Catching up by copying: which peer to ask, and when to stop relying on them.

use std::time::Duration;

use alloy_primitives::map::HashMap;
use veilpay_protocol::BatchId;

use crate::{Gap, PageSearch};

/// A peer keeps its place only if a round takes no longer than this, and that for each handle. The ledger
/// grows more slowly even at the full rate.
const PER_ROUND: Duration = Duration::from_secs(1);
const PER_HANDLE: Duration = Duration::from_micros(50);

/// A peer gives each caller only a small share of its time, and lets it save up about this much.
const HANDLES_PER_TURN: usize = 50_000;

/// What came of asking one peer for a few batches.
#[derive(Clone, Copy)]
pub struct Round {
    /// Handles of the batches that it gave in full.
    pub adopted: usize,
    pub failed: bool,
    pub took: Duration,
}

pub struct Sources {
    peers: usize,
    favourite: usize,
    /// From the favourite, since its turn began.
    taken: usize,
    /// By peer: its last round failed, or was slow.
    disappointed: Vec<bool>,
    /// The page at which each batch's last search ended. A large batch takes many rounds, and its gaps come in order.
    bookmarks: HashMap<BatchId, u32>,
}

impl Sources {
    /// Each operator starts with its neighbour, so that those who catch up together spread out.
    pub fn new(own_index: usize, peers: usize) -> Self {
        Self {
            peers,
            favourite: (own_index + 1) % peers,
            taken: 0,
            disappointed: vec![false; peers],
            bookmarks: HashMap::default(),
        }
    }

    pub fn favourite(&self) -> usize {
        self.favourite
    }

    pub fn begin_search(&mut self, gap: Gap) -> PageSearch {
        let first_page = self.bookmarks.remove(&gap.batch).unwrap_or(0);
        PageSearch::new(gap, first_page)
    }

    pub fn end_search(&mut self, search: PageSearch) {
        self.bookmarks.extend(search.bookmark());
    }

    /// No peer gives what is missing promptly, as when all have lost their disks. One that gives a little in each
    /// turn may be a liar with the only copy, so it is still asked, but not waited for.
    pub fn have_all_disappointed(&self) -> bool {
        self.disappointed.iter().all(|&it| it)
    }

    /// Right bytes are not enough: a peer could send each just inside the time-out, and keep this operator
    /// from ever catching up.
    pub fn note(&mut self, Round { adopted, failed, took }: Round) {
        let was_slow = took > PER_ROUND + PER_HANDLE * adopted as u32;
        self.disappointed[self.favourite] = failed || was_slow;
        self.taken += adopted;
        let mut next = (1..=self.peers).map(|step| (self.favourite + step) % self.peers);
        if failed || was_slow {
            (self.favourite, self.taken) = ((self.favourite + 1) % self.peers, 0);
        } else if self.taken >= HANDLES_PER_TURN {
            (self.favourite, self.taken) =
                (next.find(|&peer| !self.disappointed[peer]).unwrap_or(self.favourite), 0);
        }
        if !failed && adopted == 0 {
            self.bookmarks.clear();
        }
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
    fn a_long_history_is_spread_over_the_peers_that_deliver() {
        let (mut sources, mut rounds) = (Sources::new(0, 4), [0; 4]);
        for _ in 0..42 {
            let peer = sources.favourite();
            rounds[peer] += 1;
            sources.note(if peer.is_multiple_of(2) { FAILED } else { PROMPT });
        }
        assert_eq!(rounds, [1, 20, 1, 20]);
    }

    #[test]
    fn one_slow_peer_among_failing_ones_is_still_asked_but_not_waited_for() {
        let (mut sources, mut rounds) = (Sources::new(0, 4), [0; 4]);
        for round in 1..=20 {
            let (peer, slow) = (sources.favourite(), Round { took: Duration::from_secs(8), ..PROMPT });
            rounds[peer] += 1;
            sources.note(if peer == 2 { slow } else { FAILED });
            assert_eq!(sources.have_all_disappointed(), round >= 4);
        }
        assert_eq!(rounds, [5; 4]);
    }

    #[test]
    fn one_prompt_peer_among_failing_ones_is_better_than_computing() {
        let mut sources = Sources::new(0, 4);
        (0..4).for_each(|_| sources.note(FAILED));
        assert!(sources.have_all_disappointed());
        for _ in 0..20 {
            sources.note(if sources.favourite() == 1 { PROMPT } else { FAILED });
            assert!(!sources.have_all_disappointed());
        }
    }
}
