//! Chooses the block after which a returning operator starts to read.
//!
//! That is the newest settled block, up to which all covered work has a final checkpoint, or a recent one if checkpoints
//! lag. The ledger cannot say which block is settled without being read in full, so peers are asked. Their word decides
//! only what is read first: every block is read in the end, and no ciphertext is taken on it.

use std::collections::BTreeSet;

use veilpay_protocol::Network;

/// An operator whose start would be this far behind gains more by asking again than by reading from there.
const FAR_BEHIND_BLOCKS: u64 = 256;
const MAX_ROUNDS: u32 = 10;
/// With too few claims to go by, it starts at most this far behind. Covered work of that age passes all other, so
/// what is older most likely has a checkpoint. What has none is computed as the skipped blocks are read.
const MAX_BEHIND_BLOCKS: u64 = 1800;
/// However checkpoints lag, it reads no more final blocks than this before it votes.
const MAX_READ_FIRST_BLOCKS: u64 = 32;

pub struct StartSurvey {
    may_be_bad: usize,
    own: u64,
    finalized: u64,
    /// By peer.
    claims: Vec<Option<u64>>,
    rounds: u32,
}

impl StartSurvey {
    /// `own` is the block that this operator's disk has settled.
    pub fn new(network: &Network, own: u64, finalized: u64) -> Self {
        let peers = network.operators.len();
        Self {
            may_be_bad: peers - network.operators.threshold,
            own,
            finalized,
            claims: vec![None; peers],
            rounds: 0,
        }
    }

    /// Notes that `peer` says that it has settled this block. Returns whether the round need wait for no other:
    /// the honest are then the majority, and liars can move the start neither way.
    pub fn on_claim(&mut self, peer: usize, settled: u64) -> bool {
        self.claims[peer] = Some(settled);
        self.has_honest_majority()
    }

    fn has_honest_majority(&self) -> bool {
        self.claims.iter().flatten().count() > 2 * self.may_be_bad
    }

    /// The block to follow the ledger after. Those between `settled` and that are [hurried](crate::Engine::hurry_after).
    pub fn start(&self, settled: u64) -> u64 {
        settled.max(self.finalized.saturating_sub(MAX_READ_FIRST_BLOCKS))
    }

    /// The block that it takes for settled, or `None` if all peers should be asked again in a moment.
    pub fn end_round(&mut self) -> Option<u64> {
        self.rounds += 1;
        let mut claims: Vec<_> = self.claims.iter().flatten().collect();
        claims.sort_unstable_by(|a, b| b.cmp(a));
        // At least one honest peer has settled this much.
        let settled = claims.get(self.may_be_bad).map_or(0, |&&settled| settled);
        let start = settled.min(self.finalized).max(self.own);
        // Among few claims, a low one may be a liar's.
        if self.has_honest_majority() || start + FAR_BEHIND_BLOCKS >= self.finalized {
            return Some(start);
        }
        (self.rounds >= MAX_ROUNDS).then_some(start.max(self.finalized.saturating_sub(MAX_BEHIND_BLOCKS)))
    }

    /// The claims that `start` passes over only because they were few. Go by the first whose next block the ledger
    /// shows to lack a checkpoint, which no liar can fake. That checkpoint may need this operator, and what has none
    /// cannot be fetched, so new work would otherwise wait until all older history had been copied.
    pub fn passed_over(&self, start: u64) -> BTreeSet<u64> {
        let claims = self.claims.iter().flatten().copied().chain([self.own]);
        claims.filter(|claim| !self.has_honest_majority() && (self.own..start).contains(claim)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn survey(own: u64) -> StartSurvey {
        StartSurvey { may_be_bad: 6, own, finalized: 1000, claims: vec![None; 20], rounds: 0 }
    }

    #[test]
    fn six_liars_who_answer_first_move_the_start_neither_way() {
        for lie in [0, u64::MAX] {
            let mut survey = survey(5);
            let claims = [lie; 6].into_iter().chain([900; 13]).enumerate();
            let heard = claims.take_while(|&(peer, claim)| !survey.on_claim(peer, claim)).count() + 1;
            assert_eq!((heard, survey.end_round()), (13, Some(900)));
        }
    }

    #[test]
    fn liars_cannot_end_the_survey_far_behind_while_honest_peers_are_slow_to_answer() {
        let mut survey = survey(5);
        (0..12).for_each(|peer| _ = survey.on_claim(peer, if peer < 6 { 0 } else { 900 }));
        assert_eq!(survey.end_round(), None);
        survey.on_claim(12, 900);
        assert_eq!(survey.end_round(), Some(900));
    }

    #[test]
    fn with_too_few_claims_it_reads_no_more_of_a_long_history_than_of_a_short_one() {
        for finalized in [10_000, 10_000_000] {
            let mut survey = StartSurvey { finalized, ..survey(5) };
            (0..6).for_each(|peer| _ = survey.on_claim(peer, finalized - 10));
            assert_eq!((0..MAX_ROUNDS).find_map(|_| survey.end_round()), Some(finalized - 1800));
        }
    }

    #[test]
    fn when_the_quorum_has_long_been_down_the_ledger_is_asked_about_the_few_claims() {
        let mut survey = StartSurvey { finalized: 10_000, ..survey(5) };
        let claims = [0, u64::MAX].into_iter().chain([7000; 10]).enumerate();
        claims.for_each(|(peer, claim)| _ = survey.on_claim(peer, claim));
        let start = (0..MAX_ROUNDS).find_map(|_| survey.end_round()).unwrap();
        assert_eq!(survey.passed_over(start), [5, 7000].into());
    }

    #[test]
    fn what_it_reads_before_it_votes_does_not_grow_with_the_lag_of_checkpoints() {
        let [calm, rush] = [20, 350].map(|lag| {
            let mut survey = survey(1000 - lag);
            (0..13).for_each(|peer| _ = survey.on_claim(peer, 1000 - lag));
            let settled = survey.end_round().unwrap();
            1000 - survey.start(settled)
        });
        assert!(rush <= 2 * calm, "in a rush it reads {rush} blocks before it votes");
    }

    #[test]
    fn the_start_lies_between_the_own_disk_and_the_finalized_block() {
        for (claim, start) in [(3, 5), (2000, 1000)] {
            let mut survey = survey(5);
            (0..13).for_each(|peer| _ = survey.on_claim(peer, claim));
            assert_eq!(survey.end_round(), Some(start));
        }
    }

    #[test]
    fn with_too_few_claims_it_starts_from_its_own_disk_but_asks_again_if_that_is_far_behind() {
        assert_eq!(survey(990).end_round(), Some(990));
        let mut survey = survey(5);
        (0..6).for_each(|peer| _ = survey.on_claim(peer, 900));
        assert_eq!(survey.end_round(), None);
        assert_eq!((0..MAX_ROUNDS).find_map(|_| survey.end_round()), Some(5));
    }
}
