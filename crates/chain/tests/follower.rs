//! The follower against a model ledger, with downloads that arrive late, twice or never.

use std::collections::HashMap;
use std::sync::Arc;

use alloy_primitives::{B256, U256};
use proptest::prelude::*;
use veilpay_chain::{FollowError, Follower, Tips, Want};
use veilpay_protocol::{Block, BlockId, ChainUpdate};

const DEPTH: usize = 6;

#[derive(Clone, Default)]
struct Ledger {
    chain: Vec<Arc<Block>>,
    ever: HashMap<B256, Arc<Block>>,
}

impl Ledger {
    fn with_head(number: usize) -> Self {
        let mut ledger = Self::default();
        ledger.grow(number + 1);
        ledger
    }

    fn grow(&mut self, blocks: usize) {
        for _ in 0..blocks {
            let block = Arc::new(Block {
                number: self.chain.len() as u64,
                hash: U256::from(self.ever.len() + 1).into(),
                parent: self.chain.last().map_or(B256::ZERO, |parent| parent.hash),
                timestamp: 0,
                events: Vec::new(),
            });
            self.ever.insert(block.hash, block.clone());
            self.chain.push(block);
        }
    }

    fn reorganize(&mut self, depth: usize) {
        self.chain.truncate(self.chain.len() - depth);
        self.grow(depth);
    }

    fn tips(&self) -> Tips {
        let head = self.chain.len() - 1;
        Tips { head: self.chain[head].id(), finalized: self.chain[head.saturating_sub(DEPTH)].id() }
    }

    fn serve(&self, want: Want) -> Arc<Block> {
        match want {
            Want::Hash(hash) => self.ever[&hash].clone(),
            Want::Final(height) => {
                assert!(
                    height <= self.tips().finalized.number,
                    "block {height} was wanted before it was final"
                );
                self.chain[height as usize].clone()
            }
        }
    }
}

/// Applies updates as a node would, and checks that each makes sense where it stands.
struct Consumer {
    follower: Follower,
    chain: Vec<BlockId>,
    finalized: u64,
    log: Vec<String>,
}

impl Consumer {
    fn synced(ledger: &Ledger) -> Self {
        let genesis = ledger.chain[0].id();
        let mut consumer =
            Self { follower: Follower::new(genesis), chain: vec![genesis], finalized: 0, log: Vec::new() };
        consumer.sync(ledger).unwrap();
        consumer.log.clear();
        consumer
    }

    fn apply(&mut self, updates: Vec<ChainUpdate>) {
        for update in updates {
            match update {
                ChainUpdate::Commit(block) => {
                    assert_eq!(block.parent, self.chain.last().unwrap().hash);
                    self.chain.push(block.id());
                    self.log.push(format!("+{}", block.number));
                }
                ChainUpdate::Revert(block) => {
                    assert!(block.number > self.finalized);
                    assert_eq!(self.chain.pop(), Some(block.id()));
                    self.log.push(format!("-{}", block.number));
                }
                ChainUpdate::Finalize(id) => {
                    self.finalized += 1;
                    assert_eq!(self.chain[self.finalized as usize], id);
                    self.log.push(format!("!{}", id.number));
                }
            }
        }
    }

    fn hear(&mut self, ledger: &Ledger) -> Result<(), FollowError> {
        self.follower.on_tips(ledger.tips()).map(|updates| self.apply(updates))
    }

    fn deliver(&mut self, want: Want, block: Arc<Block>) -> Result<(), FollowError> {
        self.follower.on_block(want, block).map(|updates| self.apply(updates))
    }

    fn sync(&mut self, ledger: &Ledger) -> Result<(), FollowError> {
        self.hear(ledger)?;
        while let Some(want) = self.follower.wanted().pop() {
            self.deliver(want, ledger.serve(want))?;
        }
        Ok(())
    }
}

#[test]
fn finality_does_not_wait_for_the_new_head_to_download() {
    let mut ledger = Ledger::with_head(10);
    let mut consumer = Consumer::synced(&ledger);
    ledger.grow(1);
    consumer.hear(&ledger).unwrap();
    assert_eq!(consumer.log, ["!5"]);
}

#[test]
fn a_reorganization_is_reverts_newest_first_and_then_commits() {
    let mut ledger = Ledger::with_head(10);
    let mut consumer = Consumer::synced(&ledger);
    ledger.reorganize(3);
    consumer.sync(&ledger).unwrap();
    assert_eq!(consumer.log, ["-10", "-9", "-8", "+8", "+9", "+10"]);
}

#[test]
fn a_block_of_an_abandoned_fork_is_not_finalized_by_its_height() {
    let mut ledger = Ledger::with_head(10);
    let mut consumer = Consumer::synced(&ledger);
    ledger.reorganize(DEPTH);
    ledger.grow(1);
    consumer.hear(&ledger).unwrap();
    assert!(consumer.log.is_empty());
}

#[test]
fn catching_up_downloads_many_blocks_at_once_and_finalizes_each_as_it_goes() {
    let mut ledger = Ledger::with_head(0);
    let mut consumer = Consumer::synced(&ledger);
    ledger.grow(1000);
    consumer.hear(&ledger).unwrap();
    assert!((8..=64).contains(&consumer.follower.wanted().len()));
    consumer.sync(&ledger).unwrap();
    assert_eq!(consumer.log[..4], ["+1", "!1", "+2", "!2"]);
    assert!(consumer.follower.is_at_head());
}

#[test]
fn an_endpoint_that_is_behind_is_waited_for_even_on_a_stale_fork() {
    let mut ledger = Ledger::with_head(10);
    let stale = ledger.clone();
    ledger.reorganize(DEPTH);
    let behind = ledger.clone();
    ledger.grow(3);
    let mut consumer = Consumer::synced(&ledger);
    consumer.sync(&stale).unwrap();
    consumer.sync(&behind).unwrap();
    assert!(consumer.log.is_empty());
}

#[test]
fn a_rewritten_finalized_block_is_fatal_however_far_the_ledger_has_gone_since() {
    for growth in [0, 1, DEPTH, 100] {
        let mut ledger = Ledger::with_head(10);
        let mut consumer = Consumer::synced(&ledger);
        ledger.reorganize(DEPTH + 1);
        ledger.grow(growth);
        assert!(
            matches!(consumer.sync(&ledger), Err(FollowError::FinalityViolated { ours, .. }) if ours.number == 4)
        );
        assert!(consumer.log.is_empty());
    }
}

#[derive(Clone, Debug)]
enum Step {
    Grow(usize),
    Reorganize(usize),
    Hear,
    Request,
    Deliver(prop::sample::Index),
    Lose(prop::sample::Index),
}

fn any_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => Just(Step::Grow(1)),
        1 => (2..12usize).prop_map(Step::Grow),
        2 => (1..=DEPTH).prop_map(Step::Reorganize),
        5 => Just(Step::Hear),
        8 => Just(Step::Request),
        20 => any::<prop::sample::Index>().prop_map(Step::Deliver),
        1 => any::<prop::sample::Index>().prop_map(Step::Lose),
    ]
}

proptest! {
    #[test]
    fn only_the_ledgers_final_blocks_are_ever_finalized(steps in prop::collection::vec(any_step(), 0..400)) {
        let mut ledger = Ledger::with_head(DEPTH);
        let mut consumer = Consumer::synced(&ledger);
        let mut in_flight = Vec::new();
        for step in steps {
            match step {
                Step::Grow(blocks) => ledger.grow(blocks),
                Step::Reorganize(depth) => ledger.reorganize(depth),
                Step::Hear => consumer.hear(&ledger).unwrap(),
                Step::Request => in_flight.extend(consumer.follower.wanted().into_iter().map(|want| (want, ledger.serve(want)))),
                Step::Deliver(_) | Step::Lose(_) if in_flight.is_empty() => {}
                Step::Lose(index) => drop(in_flight.swap_remove(index.index(in_flight.len()))),
                Step::Deliver(index) => {
                    let (want, block) = in_flight.swap_remove(index.index(in_flight.len()));
                    consumer.deliver(want, block).unwrap();
                }
            }
            let finalized = consumer.follower.finalized();
            prop_assert!(finalized.number <= ledger.tips().finalized.number);
            prop_assert_eq!(finalized, ledger.chain[finalized.number as usize].id());
        }
        consumer.sync(&ledger).unwrap();
        prop_assert_eq!(consumer.chain, ledger.chain.iter().map(|block| block.id()).collect::<Vec<_>>());
        prop_assert_eq!(consumer.finalized, ledger.tips().finalized.number);
    }
}
