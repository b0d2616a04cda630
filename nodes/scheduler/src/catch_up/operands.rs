//! Fetches the old ciphertexts that new work uses, each with its proof against a final checkpoint.
//!
//! A handle is asked of one peer after another until it has come, without waiting for the last to reply. A peer has
//! one call at a time. So a silent peer costs a moment, and is then left alone until it has answered.
//! What covered work uses is asked for first, since anyone can make best-effort work use any number of operands.

use std::collections::BTreeMap;

use alloy_primitives::map::HashSet;
use bytes::Bytes;
use veilpay_protocol::{
    B256, BatchId, Digest, Handle, Tier,
    checkpoint::InclusionProof,
    wire::{AskOperands, MAX_OPERANDS},
};

use crate::Computed;

const NEXT_PEER_AFTER_MS: u64 = 400;
/// Once every peer has been asked, the handle most likely has no checkpoint, and is being computed here.
const AGAIN_AFTER_MS: u64 = 4000;
/// No batch has more than 2^32 leaves, so a longer path is not worth hashing.
const MAX_PATH: usize = 32;

struct Wanted {
    handle: Handle,
    /// `None` until it has been asked for.
    last_peer: Option<usize>,
    calls: usize,
}

pub struct OperandFetcher {
    own_index: usize,
    /// The last peer that delivered. It has the trees of the batches in use at hand.
    favourite: usize,
    /// By peer.
    is_busy: Vec<bool>,
    /// For covered work, and for best effort.
    lines: [Line; 2],
    last_serial: u64,
}

#[derive(Default)]
struct Line {
    /// By when each is due, and then in the order of wanting.
    queue: BTreeMap<(u64, u64), Wanted>,
    queued: HashSet<Handle>,
}

impl OperandFetcher {
    pub fn new(own_index: usize, peers: usize) -> Self {
        let lines = Default::default();
        let favourite = (own_index + 1) % peers;
        Self { own_index, favourite, is_busy: vec![false; peers], lines, last_serial: 0 }
    }

    pub fn want(&mut self, handles: Vec<(Handle, Tier)>, now_ms: u64) {
        for (handle, tier) in handles {
            let Line { queue, queued } = &mut self.lines[usize::from(tier == Tier::BestEffort)];
            if queued.insert(handle) {
                self.last_serial += 1;
                queue.insert((now_ms, self.last_serial), Wanted { handle, last_peer: None, calls: 0 });
            }
        }
    }

    pub fn next_calls(
        &mut self,
        now_ms: u64,
        is_lacking: impl Fn(Handle) -> bool,
    ) -> Vec<(usize, AskOperands)> {
        let (peers, mut calls) = (self.is_busy.len(), BTreeMap::<usize, Vec<Handle>>::new());
        for Line { queue, queued } in &mut self.lines {
            while let Some(first) = queue.first_entry().filter(|first| first.key().0 <= now_ms) {
                if !is_lacking(first.get().handle) {
                    queued.remove(&first.remove().handle);
                    continue;
                }
                let from = first.get().last_peer.map_or(self.favourite, |peer| peer + 1);
                let has_room =
                    |peer: &usize| calls.get(peer).is_none_or(|handles| handles.len() < MAX_OPERANDS);
                let others =
                    (from..from + peers).map(|peer| peer % peers).filter(|&peer| peer != self.own_index);
                let Some(peer) = others.filter(|&peer| !self.is_busy[peer]).find(has_room) else { break };

                let ((_, serial), wanted) = first.remove_entry();
                calls.entry(peer).or_default().push(wanted.handle);
                let wait_ms = if wanted.calls < peers { NEXT_PEER_AFTER_MS } else { AGAIN_AFTER_MS };
                let wanted = Wanted { last_peer: Some(peer), calls: wanted.calls + 1, ..wanted };
                queue.insert((now_ms + wait_ms, serial), wanted);
            }
        }
        calls.keys().for_each(|&peer| self.is_busy[peer] = true);
        calls.into_iter().map(|(peer, handles)| (peer, AskOperands(handles))).collect()
    }

    pub fn on_reply(&mut self, peer: usize, CheckedOperands(right): CheckedOperands) -> Vec<Computed> {
        self.is_busy[peer] = false;
        if !right.is_empty() {
            self.favourite = peer;
        }
        right
    }
}

/// What a peer gave for a call. Only [`Self::check`] lets the bytes out.
#[derive(Clone, Default)]
pub struct OfferedOperands(Vec<(Computed, InclusionProof)>);

/// Ciphertexts that a final checkpoint proves. A call that failed has none.
#[derive(Default)]
pub struct CheckedOperands(Vec<Computed>);

impl CheckedOperands {
    pub fn values(&self) -> &[Computed] {
        &self.0
    }
}

impl OfferedOperands {
    pub fn new(AskOperands(asked): AskOperands, reply: Vec<Option<(InclusionProof, Bytes)>>) -> Self {
        let given = asked.into_iter().zip(reply).filter_map(|(handle, given)| {
            let (proof, ciphertext) = given.filter(|(proof, _)| proof.path.len() <= MAX_PATH)?;
            Some((Computed { handle, ciphertext }, proof))
        });
        Self(given.collect())
    }

    /// The batches whose checkpoints must be looked up.
    pub fn batches(&self) -> Vec<BatchId> {
        let mut batches: Vec<_> = self.0.iter().map(|(_, proof)| proof.batch).collect();
        batches.sort_unstable();
        batches.dedup();
        batches
    }

    /// `final_roots` holds the checkpoints that a final block has of [`Self::batches`].
    pub fn check(self, final_roots: &BTreeMap<BatchId, B256>) -> CheckedOperands {
        let is_proved = |(given, proof): &(Computed, InclusionProof)| {
            Digest::of(&given.ciphertext) == proof.digest
                && final_roots.get(&proof.batch) == Some(&proof.root(given.handle))
        };
        CheckedOperands(self.0.into_iter().filter(is_proved).map(|(given, _)| given).collect())
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{Vote, checkpoint::Tree};

    use super::*;

    fn handle(serial: usize) -> Handle {
        Handle(B256::left_padding_from(&serial.to_be_bytes()))
    }

    fn covered(serial: usize) -> (Handle, Tier) {
        (handle(serial), Tier::Covered)
    }

    fn peers_asked(fetcher: &mut OperandFetcher, now_ms: u64) -> Vec<(usize, usize)> {
        let calls = fetcher.next_calls(now_ms, |_| true);
        calls.into_iter().map(|(peer, AskOperands(handles))| (peer, handles.len())).collect()
    }

    #[test]
    fn only_the_bytes_that_a_final_checkpoint_has_for_that_very_handle_are_taken() {
        let bytes = |serial: usize| Bytes::from(vec![serial as u8]);
        let manifest =
            [0, 1].map(|serial| Vote { handle: handle(serial), digest: Digest::of(&bytes(serial)) });
        let (tree, batch) = (Tree::new(&manifest), BatchId(2));
        let proof = |at: usize| InclusionProof { batch, digest: manifest[at].digest, path: tree.path(at) };
        let is_taken = |proof, bytes| {
            let offered = OfferedOperands::new(AskOperands(vec![handle(0)]), vec![Some((proof, bytes))]);
            !offered.check(&[(batch, tree.root())].into()).0.is_empty()
        };
        assert!(is_taken(proof(0), bytes(0)));
        assert!(!is_taken(proof(0), bytes(1)), "other bytes");
        assert!(!is_taken(proof(1), bytes(1)), "another handle's proof");
        assert!(
            !is_taken(InclusionProof { digest: manifest[1].digest, ..proof(0) }, bytes(1)),
            "a forged leaf"
        );
        assert!(!is_taken(InclusionProof { batch: BatchId(4), ..proof(0) }, bytes(0)), "no checkpoint");
    }

    #[test]
    fn a_silent_peer_delays_one_call_and_is_not_asked_again_meanwhile() {
        let mut fetcher = OperandFetcher::new(0, 4);
        fetcher.want(vec![covered(0)], 0);
        assert_eq!(peers_asked(&mut fetcher, 0), [(1, 1)]);
        fetcher.want(vec![covered(0), covered(1)], 1);
        assert_eq!(peers_asked(&mut fetcher, 1), [(2, 1)]);
        assert_eq!(peers_asked(&mut fetcher, NEXT_PEER_AFTER_MS), [(3, 1)]);
        assert_eq!(peers_asked(&mut fetcher, 10 * NEXT_PEER_AFTER_MS), []);
    }

    #[test]
    fn many_operands_are_spread_over_the_peers() {
        let mut fetcher = OperandFetcher::new(2, 4);
        fetcher.want((0..=MAX_OPERANDS).map(covered).collect(), 0);
        assert_eq!(peers_asked(&mut fetcher, 0), [(0, 1), (3, MAX_OPERANDS)]);
    }

    #[test]
    fn what_nobody_has_is_asked_of_everyone_and_then_seldom_until_it_is_computed() {
        let (mut fetcher, mut asked) = (OperandFetcher::new(0, 4), Vec::new());
        fetcher.want(vec![covered(0)], 0);
        for now_ms in 0..2 * AGAIN_AFTER_MS {
            for (peer, _) in peers_asked(&mut fetcher, now_ms) {
                fetcher.on_reply(peer, CheckedOperands::default());
                asked.push(peer);
            }
        }
        assert_eq!(asked, [1, 2, 3, 1, 2, 3]);
        assert!(fetcher.next_calls(u64::MAX, |_| false).is_empty());
        assert!(fetcher.lines.iter().all(|line| line.queue.is_empty() && line.queued.is_empty()));
    }
}
