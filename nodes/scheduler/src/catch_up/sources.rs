//! Catching up by copying: which peer to ask, and when to stop relying on them.

use std::time::Duration;

use alloy_primitives::map::HashMap;
use veilpay_protocol::BatchId;

use crate::{Gap, PageSearch};

/// The pace that is asked of a peer. The ledger grows more slowly even at the full rate.
const PER_HANDLE: Duration = Duration::from_micros(50);
/// How far a peer may fall behind that pace: within a search, within a round, and over all the rounds of its turn.
const SLACK: Duration = Duration::from_secs(1);

/// A peer gives each caller only a small share of its time, and lets it save up about this much.
const HANDLES_PER_TURN: usize = 50_000;

pub(super) fn is_slow(took: Duration, handles: usize) -> bool {
    took > SLACK + PER_HANDLE * handles as u32
}

/// What came of asking one peer for a few batches.
#[derive(Clone, Copy)]
pub struct Round {
    /// Handles of the batches that it gave in full.
    pub adopted: usize,
    pub failed: bool,
    pub took: Duration,
}

/// The sum of the favourite's rounds.
#[derive(Clone, Copy, Default)]
struct Turn {
    adopted: usize,
    took: Duration,
    /// How long this operator's slots would have taken over the covered ones of those handles.
    saved: Duration,
}

pub struct Sources {
    peers: usize,
    favourite: usize,
    turn: Turn,
    /// What each handle of this round saves, on average.
    saved_by_handle: Duration,
    /// By peer: its last round failed or was slow, or its last turn was slower than computing.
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
            turn: Turn::default(),
            saved_by_handle: Duration::ZERO,
            disappointed: vec![false; peers],
            bookmarks: HashMap::default(),
        }
    }

    pub fn favourite(&self) -> usize {
        self.favourite
    }

    /// `to_compute` is how long this operator's slots would take over the covered ones of the round's `handles`.
    pub fn begin_round(&mut self, handles: usize, to_compute: Duration) {
        self.saved_by_handle = to_compute / handles.max(1) as u32;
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
    /// from ever catching up. Nor are prompt rounds, if each brings little. So a turn ends once its rounds together are
    /// slow, and the peer is waited for again only if it was still quicker than computing.
    pub fn note(&mut self, Round { adopted, failed, took }: Round) {
        let is_bad = failed || is_slow(took, adopted);
        if !is_bad && adopted == 0 {
            // Nothing was missing.
            (self.disappointed[self.favourite], self.turn) = (false, Turn::default());
            return self.bookmarks.clear();
        }
        let turn = &mut self.turn;
        turn.adopted += adopted;
        turn.took += took;
        turn.saved += self.saved_by_handle * adopted as u32;
        let is_behind = is_slow(turn.took, turn.adopted);
        let is_worth_it = turn.took <= turn.saved.max(PER_HANDLE * turn.adopted as u32);
        let disappointed = &mut self.disappointed[self.favourite];
        *disappointed = is_bad || (!is_worth_it && (is_behind || *disappointed));

        let mut next = (1..=self.peers).map(|step| (self.favourite + step) % self.peers);
        if is_bad || is_behind {
            (self.favourite, self.turn) = ((self.favourite + 1) % self.peers, Turn::default());
        } else if turn.adopted >= HANDLES_PER_TURN {
            self.favourite = next.find(|&peer| !self.disappointed[peer]).unwrap_or(self.favourite);
            self.turn = Turn::default();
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
    fn prompt_rounds_that_bring_little_end_a_turn_and_are_waited_for_only_if_computing_is_slower() {
        for (to_compute_ms, is_waited_for) in [(500, false), (1000, true)] {
            let mut sources = Sources::new(0, 2);
            for lap in 0..3 {
                for round in 0..2 {
                    assert_eq!(sources.favourite(), 1);
                    sources.begin_round(100, Duration::from_millis(to_compute_ms));
                    sources.note(Round { adopted: 100, failed: false, took: Duration::from_millis(990) });
                    assert_eq!(sources.have_all_disappointed(), lap > 0 && !is_waited_for, "round {round}");
                }
                assert_eq!(sources.favourite(), 0);
                sources.note(FAILED);
            }
        }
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
