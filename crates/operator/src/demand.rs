//! Counts the key nodes that say readers wait for a handle.
//!
//! A direct read leaves nothing on the ledger, so only key nodes know of it. Some of them may lie, and could have
//! any work put first. So demand counts once more of them have asked than may be bad.

use std::collections::{HashMap, VecDeque};

use veilpay_protocol::{Handle, Network};

/// Honest key nodes ask within moments of each other, so each needs only a short memory.
const HANDLES_PER_KEY_NODE: usize = 1 << 15;

pub struct DemandTally {
    needed: u32,
    /// A bit for each key node that has asked.
    askers: HashMap<Handle, u64>,
    /// What each key node has asked for, oldest first. A key node can push out nobody's but its own.
    asked: Vec<VecDeque<Handle>>,
}

impl DemandTally {
    pub fn new(network: &Network) -> Self {
        Self::of(network.key_nodes.len(), network.key_threshold)
    }

    fn of(key_nodes: usize, threshold: usize) -> Self {
        let needed = (key_nodes - threshold + 1) as u32;
        Self { needed, askers: HashMap::new(), asked: vec![VecDeque::new(); key_nodes] }
    }

    /// Returns the handles that enough key nodes have now asked for. Their count starts again.
    pub fn count(&mut self, key_node: usize, mut handles: Vec<Handle>) -> Vec<Handle> {
        let (bit, asked) = (1 << key_node, &mut self.asked[key_node]);
        handles.retain(|&handle| {
            let askers = self.askers.entry(handle).or_default();
            if *askers & bit == 0 {
                asked.push_back(handle);
            }
            *askers |= bit;
            askers.count_ones() >= self.needed && self.askers.remove(&handle).is_some()
        });
        for old in asked.drain(..asked.len().saturating_sub(HANDLES_PER_KEY_NODE)) {
            if let Some(askers) = self.askers.get_mut(&old) {
                *askers &= !bit;
                if *askers == 0 {
                    self.askers.remove(&old);
                }
            }
        }
        handles
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::B256;

    use super::*;

    fn handle(number: usize) -> Handle {
        Handle(B256::left_padding_from(&number.to_be_bytes()))
    }

    #[test]
    fn four_of_thirteen_key_nodes_move_nothing_however_often_they_ask_and_a_fifth_does() {
        let mut tally = DemandTally::of(13, 9);
        for _ in 0..2 {
            assert!((0..12).all(|turn| tally.count(turn % 4, vec![handle(1); 5]).is_empty()));
            assert_eq!(tally.count(12, vec![handle(1), handle(2)]), [handle(1)]);
        }
    }

    #[test]
    fn a_key_node_that_asks_for_everything_pushes_out_only_its_own_demand() {
        let mut tally = DemandTally::of(4, 3);
        tally.count(0, vec![handle(0)]);
        tally.count(1, (1..3 * HANDLES_PER_KEY_NODE).map(handle).collect());
        assert_eq!(tally.askers.len(), HANDLES_PER_KEY_NODE + 1);
        assert_eq!(tally.count(2, vec![handle(0), handle(1)]), [handle(0)]);
    }
}
