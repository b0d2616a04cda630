//! The part of each block that goes to the highest tips.
//!
//! Accounts are free, so turns alone would let a crowd of them keep everyone else waiting. Money alone would let the
//! richest do so. To shut someone out takes both: a crowd for the turns, and a higher tip for a quarter of each block.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::Address;

use crate::block::Block;
use crate::limits::{BLOCK_BYTES, BLOCK_GAS, Cost};
use crate::transaction::Transaction;

/// As in `turns`, a whole block is a second.
const SHARE: Duration = Duration::from_millis(250);
/// A stranger can move the suggestion, so it must never be more than a sender can afford.
const MAX_SUGGESTED_TIP_WEI: u128 = 1_000_000_000;

type Bid = (Reverse<u128>, Address, u64);

fn bid_of(tx: &Transaction) -> Bid {
    (Reverse(tx.tip_wei()), tx.sender, tx.nonce())
}

#[derive(Default)]
pub struct Bids {
    waiting: BTreeSet<Bid>,
    /// Those that did not fit the open block.
    postponed: BTreeSet<Bid>,
    used: Duration,
}

impl Bids {
    pub fn add(&mut self, tx: &Transaction) {
        if tx.tip_wei() > 0 {
            self.waiting.insert(bid_of(tx));
        }
    }

    pub fn remove(&mut self, tx: &Transaction) {
        self.waiting.remove(&bid_of(tx));
        self.postponed.remove(&bid_of(tx));
    }

    /// The sender and nonce of the highest, while the open block has any of their share left.
    pub fn next(&mut self) -> Option<(Address, u64)> {
        let highest = if self.used < SHARE { self.waiting.pop_first() } else { None };
        highest.map(|(_, sender, nonce)| (sender, nonce))
    }

    pub fn postpone(&mut self, tx: &Transaction) {
        self.postponed.insert(bid_of(tx));
    }

    pub fn charge(&mut self, cost: Duration) {
        self.used += cost;
    }

    pub fn next_block(&mut self) {
        self.waiting.extend(std::mem::take(&mut self.postponed));
        self.used = Duration::ZERO;
    }
}

/// A tip that gets into the next block, if that is like this one. It is zero if this one had room for the largest
/// pay run, and also if no tip within reason would have helped.
pub fn suggested_tip_wei(block: &Block) -> u128 {
    if block.header.gas_used <= BLOCK_GAS / 4 * 3 && block.size_bytes() <= BLOCK_BYTES / 4 * 3 {
        return 0;
    }
    let mut paid: Vec<_> =
        block.body.iter().map(|it| (it.transaction().map_or(0, |tx| tx.tip_wei()), it)).collect();
    paid.sort_unstable_by_key(|(tip_wei, _)| Reverse(*tip_wei));
    let mut used = Cost::default();
    let last_winner = paid.into_iter().find(|(_, executed)| {
        used += Cost { gas: executed.gas_used, bytes: executed.size_bytes(), time: Duration::ZERO };
        used.dominant() >= SHARE
    });
    // Twice as much, so that whoever stays ahead of the suggestion soon pays the most.
    let to_beat = last_winner.map(|(tip_wei, _)| tip_wei).filter(|tip_wei| *tip_wei < MAX_SUGGESTED_TIP_WEI);
    to_beat.map_or(0, |tip_wei| (2 * tip_wei + 1).min(MAX_SUGGESTED_TIP_WEI))
}
