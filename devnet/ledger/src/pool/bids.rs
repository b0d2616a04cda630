//! The part of each block, and of the pool, that goes to the highest tips.
//!
//! Accounts are free, so turns alone would let a crowd of them keep everyone else waiting. Money alone would let the
//! richest do so. To shut someone out takes both: a crowd for the turns, and a higher tip for a quarter of each block.
//!
//! A bid must not win what it will not pay for. So only a sender's next transaction bids, and one that wins is in
//! the block even if it has to be stopped.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use alloy_primitives::map::B256Set;

use super::weight;
use crate::transaction::Transaction;

/// A whole block's gas or bytes count as a second.
const SHARE: Duration = Duration::from_millis(250);
/// A stranger can move the suggestion, so it must never be more than a sender can afford.
const MAX_SUGGESTED_TIP_WEI: u128 = 1_000_000_000;
/// Bounds the work of a full pool for each newcomer.
const MAX_HELD_PLACES: usize = 256;

type Bid = (Reverse<u128>, Address, u64);

fn bid_of(tx: &Transaction) -> Bid {
    (Reverse(tx.tip_wei()), tx.sender, tx.nonce())
}

#[derive(Default)]
pub struct Bids {
    waiting: BTreeMap<Bid, Arc<Transaction>>,
    /// Those that have not been offered the open block.
    unoffered: BTreeSet<Bid>,
    last_winning_tip_wei: u128,
    /// A winner may run for as long as any transaction, so bidding is only at the start of a block.
    is_closed: bool,
    used: Duration,
}

impl Bids {
    pub fn add(&mut self, tx: &Arc<Transaction>) {
        if tx.tip_wei() > 0 {
            self.waiting.insert(bid_of(tx), tx.clone());
            self.unoffered.insert(bid_of(tx));
        }
    }

    pub fn remove(&mut self, tx: &Transaction) {
        self.waiting.remove(&bid_of(tx));
        self.unoffered.remove(&bid_of(tx));
    }

    /// The highest that has not been offered the open block, while that has any of their share left.
    pub fn next(&mut self) -> Option<Arc<Transaction>> {
        if self.is_closed || self.used >= SHARE {
            return None;
        }
        self.waiting.get(&self.unoffered.pop_first()?).cloned()
    }

    /// Whether a bid that was offered the block together with higher ones is still the next, now that those are in.
    pub fn still_wins(&self, tx: &Transaction) -> bool {
        self.used < SHARE
            && self.unoffered.first().is_none_or(|(Reverse(tip_wei), ..)| *tip_wei <= tx.tip_wei())
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn use_up(&mut self, cost: Duration) {
        self.used += cost;
    }

    pub fn charge(&mut self, winner: &Transaction, cost: Duration) {
        self.use_up(cost);
        self.last_winning_tip_wei = winner.tip_wei();
    }

    pub fn next_block(&mut self) {
        (self.is_closed, self.used) = Default::default();
        self.unoffered = self.waiting.keys().copied().collect();
    }

    /// The highest that fit into `bytes`, which nothing evicts. A `newcomer` goes after those that tip as much.
    pub fn held_places(&self, mut bytes: usize, newcomer: Option<&Arc<Transaction>>) -> B256Set {
        let tip_wei = newcomer.map_or(0, |tx| tx.tip_wei());
        let bids = || self.waiting.values().take(MAX_HELD_PLACES);
        let higher = bids().take_while(|tx| tx.tip_wei() >= tip_wei);
        let lower = bids().skip_while(|tx| tx.tip_wei() >= tip_wei);
        let in_order = higher.chain(newcomer.filter(|_| tip_wei > 0)).chain(lower).take(MAX_HELD_PLACES);
        let fitting =
            in_order.take_while(|tx| bytes.checked_sub(weight(tx)).map(|left| bytes = left).is_some());
        fitting.map(|tx| tx.hash).collect()
    }

    /// A tip that wins in the next block, if that is like the open one. Senders ask only now and then, and a rival could
    /// outbid each answer by a wei. So while bids are left waiting it also doubles what was suggested `before`.
    pub fn suggested_tip_wei(&self, before: u128) -> u128 {
        let highest_waiting = self.waiting.values().next().map(|tx| tx.tip_wei());
        let to_beat = match self.used >= SHARE {
            true if highest_waiting.is_some() => self.last_winning_tip_wei.max(before),
            true => self.last_winning_tip_wei,
            false => highest_waiting.unwrap_or(0),
        };
        (2 * to_beat.min(MAX_SUGGESTED_TIP_WEI) + 1).min(MAX_SUGGESTED_TIP_WEI)
    }
}
