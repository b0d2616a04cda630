//! Transactions that are in no sealed block yet. No clock and no IO.
//!
//! A part of each block goes to the highest tips, and senders get equal shares of the rest. The pool does not
//! track account nonces. It asks for them when it needs one, so a reorganization cannot leave it with a stale belief.

mod bids;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::Transaction as _;
use alloy_primitives::map::{AddressMap, B256Map, B256Set};
use alloy_primitives::{Address, B256};
use lru::LruCache;

use crate::limits::{Cost, MAX_RUN_TIME, first_try_time};
use crate::transaction::{Rejection, Transaction};
use bids::Bids;
use turns::{Turn, Turns};

/// Each transaction is charged this much on top of its size, so that one limit bounds the count too.
const OVERHEAD_BYTES: usize = 1 << 10;
/// A transaction is forgotten if it has not run within this many blocks, give or take a sweep.
const LIFETIME_BLOCKS: u64 = 1_200;
const SWEEP_EVERY_BLOCKS: u64 = 100;
const SENDER_SHARE: usize = 4;
/// The highest bids keep this fraction of the pool.
const BIDS_SHARE: usize = 4;
/// Bounds the search for a sender's first gap.
const MAX_PER_SENDER: usize = 16_384;
const REMEMBERED_REFUSALS: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

struct Entry {
    tx: Arc<Transaction>,
    arrived_at_block: u64,
    /// The [`Pool::open_block`] in which it runs. It is then too late to replace.
    taken_for: Option<u64>,
}

impl Entry {
    fn is_taken(&self) -> bool {
        self.taken_for.is_some()
    }
}

#[derive(Default)]
struct Queue {
    by_nonce: BTreeMap<u64, Entry>,
    rank: Rank,
}

/// When the pool is full, the sender that ranks highest loses its last transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_slow: bool,
    bytes: usize,
}

/// A transaction to run, which must be followed by [`Pool::settle`] or [`Pool::put_back`].
pub struct Attempt {
    pub tx: Arc<Transaction>,
    pub time_limit: Duration,
    /// It has won by its bid, so it must pay even if it is stopped.
    pub is_for_its_tip: bool,
}

pub enum Outcome {
    Included,
    Invalid,
    OutOfTime,
    TooManyLogs,
}

pub struct Pool {
    capacity_bytes: usize,
    bytes: usize,
    head: u64,
    /// Counts the blocks that were opened.
    open_block: u64,
    /// The open block's parent is not on the chain yet.
    is_ahead: bool,
    queues: AddressMap<Queue>,
    ranking: BTreeSet<(Rank, Address)>,
    by_hash: B256Map<Arc<Transaction>>,
    turns: Turns,
    bids: Bids,
    /// So that a sender who sends one again learns why it will never be in a block.
    refused: LruCache<B256, Rejection>,
}

fn weight(tx: &Transaction) -> usize {
    tx.raw.len() + OVERHEAD_BYTES
}

impl Pool {
    pub fn new(capacity_bytes: usize, head: u64) -> Self {
        let (queues, ranking, by_hash, turns, bids) = Default::default();
        let refused = LruCache::new(REMEMBERED_REFUSALS);
        Self {
            capacity_bytes,
            bytes: 0,
            head,
            open_block: 0,
            is_ahead: false,
            queues,
            ranking,
            by_hash,
            turns,
            bids,
            refused,
        }
    }

    pub fn len(&self) -> usize {
        self.by_hash.len()
    }

    pub fn get(&self, hash: B256) -> Option<&Arc<Transaction>> {
        self.by_hash.get(&hash)
    }

    /// The first nonce, from the account's own on, that has no transaction here.
    pub fn next_nonce(&self, sender: Address, account_nonce: u64) -> u64 {
        let Some(queue) = self.queues.get(&sender) else { return account_nonce };
        let nonces = queue.by_nonce.range(account_nonce..).zip(account_nonce..);
        account_nonce + nonces.take_while(|((nonce, _), expected)| *nonce == expected).count() as u64
    }

    /// A sender's transactions in the order of their nonces, as far as they weigh at most `max_bytes`.
    pub fn sent_by(&self, sender: Address, mut max_bytes: usize) -> impl Iterator<Item = &Arc<Transaction>> {
        let entries = self.queues.get(&sender).into_iter().flat_map(|queue| queue.by_nonce.values());
        entries
            .map(|entry| &entry.tx)
            .take_while(move |tx| max_bytes.checked_sub(weight(tx)).map(|left| max_bytes = left).is_some())
    }

    /// At most `limit` of those that are not in the block which is being sealed. Senders with the least go first.
    pub fn waiting(&self, limit: usize) -> Vec<B256> {
        let queues = self.ranking.iter().filter_map(|(_, sender)| self.queues.get(sender));
        let entries = queues
            .flat_map(|queue| queue.by_nonce.values())
            .filter(|entry| entry.taken_for.is_none_or(|block| block == self.open_block));
        entries.map(|entry| entry.tx.hash).take(limit).collect()
    }

    /// Makes way for a transaction that another pool has admitted, if the one with its nonce `may_go`.
    pub fn make_way_for(&mut self, tx: &Transaction, may_go: impl Fn(B256) -> bool) -> Result<(), Rejection> {
        self.refused.pop(&tx.hash);
        match self.queues.get(&tx.sender).and_then(|queue| queue.by_nonce.get(&tx.nonce())) {
            Some(rival) if rival.tx.hash == tx.hash => {}
            Some(rival) if !may_go(rival.tx.hash) => return Err(Rejection::Underpriced),
            _ => self.remove(tx.sender, tx.nonce()),
        }
        Ok(())
    }

    pub fn retain(&mut self, keep: impl Fn(&B256) -> bool) {
        self.remove_all(self.by_hash.values().filter(|tx| !keep(&tx.hash)).cloned().collect());
    }

    pub fn insert(&mut self, tx: Arc<Transaction>, account_nonce: u64) -> Result<(), Rejection> {
        if self.by_hash.contains_key(&tx.hash) {
            return Ok(());
        }
        if tx.nonce() < account_nonce {
            return Err(Rejection::NonceTooLow(account_nonce));
        }
        if let Some(reason) = self.refused.get(&tx.hash) {
            return Err(*reason);
        }
        let (sender, queue) = (tx.sender, self.queues.get(&tx.sender));
        if let Some(old) = queue.and_then(|queue| queue.by_nonce.get(&tx.nonce())) {
            let old_fee = old.tx.envelope.max_fee_per_gas();
            // A bid that could be lowered would hold its place for free.
            let is_dearer = tx.envelope.max_fee_per_gas() >= old_fee.saturating_add(old_fee / 10)
                && tx.tip_wei() >= old.tx.tip_wei();
            if old.is_taken() || !is_dearer {
                return Err(Rejection::Underpriced);
            }
        }
        // Transactions behind a gap cost their sender nothing, so they must never be what keeps out one
        // that can run: they get half of the pool, and the one that fills a gap is exempt from the share.
        let (count, bytes) = queue.map_or((0, 0), |queue| (queue.by_nonce.len(), queue.rank.bytes));
        let rank = Rank { is_slow: self.turns.is_slow(sender), bytes: bytes + weight(&tx) };
        let has_its_share = rank.bytes > self.capacity_bytes / SENDER_SHARE || count >= MAX_PER_SENDER;
        let behind_gap = || tx.nonce() > self.next_nonce(sender, account_nonce);
        if (has_its_share && tx.nonce() > account_nonce)
            || (self.bytes + weight(&tx) > self.capacity_bytes / 2 && behind_gap())
        {
            return Err(Rejection::PoolFull);
        }
        let is_next = tx.nonce() == account_nonce;
        if self.bytes + weight(&tx) > self.capacity_bytes {
            let held = self.bids.held_places(self.capacity_bytes / BIDS_SHARE, is_next.then_some(&tx));
            let rank = if held.contains(&tx.hash) { Rank::default() } else { rank };
            while self.bytes + weight(&tx) > self.capacity_bytes {
                self.evict_above(rank, &held).ok_or(Rejection::PoolFull)?;
            }
        }

        self.remove(sender, tx.nonce());
        let (nonce, bytes) = (tx.nonce(), weight(&tx));
        self.bytes += bytes;
        self.by_hash.insert(tx.hash, tx.clone());
        if is_next {
            self.bids.add(&tx);
        }
        let entry = Entry { tx, arrived_at_block: self.head, taken_for: None };
        self.change_queue(sender, |queue| {
            queue.rank.bytes += bytes;
            queue.by_nonce.insert(nonce, entry);
        });
        self.turns.join(sender);
        Ok(())
    }

    fn evict_above(&mut self, newcomer: Rank, held: &B256Set) -> Option<()> {
        let above = self.ranking.iter().rev().take_while(|(rank, _)| *rank > newcomer);
        let mut lasts =
            above.filter_map(|(_, sender)| self.queues.get(sender)?.by_nonce.values().next_back());
        let victim = lasts.find(|entry| !entry.is_taken() && !held.contains(&entry.tx.hash))?.tx.clone();
        self.remove(victim.sender, victim.nonce());
        Some(())
    }

    /// Every change to a queue comes through here, to keep the ranking true.
    fn change_queue(&mut self, sender: Address, change: impl FnOnce(&mut Queue)) {
        let queue = self.queues.entry(sender).or_default();
        self.ranking.remove(&(queue.rank, sender));
        change(queue);
        queue.rank.is_slow = self.turns.is_slow(sender);
        if queue.by_nonce.is_empty() {
            self.queues.remove(&sender);
        } else {
            self.ranking.insert((queue.rank, sender));
        }
    }

    /// The next transaction that can run and that `fits` the open block. A sender whose transaction does
    /// not fit waits for the next block, and holds up nobody. What is taken stays in the pool until it is
    /// removed, so that it is still known while its block is open.
    pub fn take<E>(
        &mut self,
        slow_may_run: bool,
        fits: impl Fn(&Transaction) -> bool,
        nonce_of: impl Fn(Address) -> Result<u64, E>,
    ) -> Result<Option<Attempt>, E> {
        if let Some(bid) = self.take_bid(&fits, &nonce_of)? {
            return Ok(Some(bid));
        }
        self.bids.close();
        self.take_turn(|turns| turns.next(slow_may_run), fits, nonce_of)
    }

    /// Like [`Self::take`], for one that is to run beside `first`, and so has another sender.
    pub fn take_beside<E>(
        &mut self,
        first: &Attempt,
        fits: impl Fn(&Transaction) -> bool,
        nonce_of: impl Fn(Address) -> Result<u64, E>,
    ) -> Result<Option<Attempt>, E> {
        // A bidder may have a turn as well, so the two kinds never mix.
        if first.is_for_its_tip {
            self.take_bid(fits, nonce_of)
        } else {
            self.take_turn(|turns| turns.next_beside(first.tx.sender), fits, nonce_of)
        }
    }

    /// Whether `attempt` may still have the place for which it was taken, now that those before it are settled.
    pub fn is_still_next(&self, attempt: &Attempt) -> bool {
        !attempt.is_for_its_tip || self.bids.still_wins(&attempt.tx)
    }

    /// For a run whose result was not used. If that were free, a sender could run long only when it will conflict.
    pub fn charge_for_discarded(&mut self, attempt: &Attempt, cost: Cost) {
        self.turns.charge(attempt.tx.sender, cost);
        if attempt.is_for_its_tip {
            self.bids.use_up(cost.time);
        }
    }

    /// As if it had not been taken.
    pub fn put_back(&mut self, Attempt { tx, .. }: &Attempt) {
        self.change_queue(tx.sender, |queue| {
            queue.by_nonce.entry(tx.nonce()).and_modify(|entry| entry.taken_for = None);
        });
        self.let_bid(tx.sender, tx.nonce());
        self.turns.rejoin(tx.sender);
    }

    fn take_bid<E>(
        &mut self,
        fits: impl Fn(&Transaction) -> bool,
        nonce_of: impl Fn(Address) -> Result<u64, E>,
    ) -> Result<Option<Attempt>, E> {
        while let Some(tx) = self.bids.next() {
            let entry = self.queues.get_mut(&tx.sender).and_then(|queue| queue.by_nonce.get_mut(&tx.nonce()));
            if nonce_of(tx.sender)? != tx.nonce() {
                // After a reorganization. It bids again when the one before it has run.
                self.bids.remove(&tx);
            } else if let Some(entry) = entry.filter(|_| fits(&tx)) {
                entry.taken_for = Some(self.open_block);
                return Ok(Some(Attempt { tx, time_limit: MAX_RUN_TIME, is_for_its_tip: true }));
            }
        }
        Ok(None)
    }

    fn take_turn<E>(
        &mut self,
        next: impl Fn(&mut Turns) -> Option<Turn>,
        fits: impl Fn(&Transaction) -> bool,
        nonce_of: impl Fn(Address) -> Result<u64, E>,
    ) -> Result<Option<Attempt>, E> {
        while let Some(turn) = next(&mut self.turns) {
            let (sender, nonce) = (turn.sender, nonce_of(turn.sender)?);
            let Some(entry) = self.queues.get_mut(&sender).and_then(|queue| queue.by_nonce.get_mut(&nonce))
            else {
                self.turns.pass(turn);
                continue;
            };
            let tx = &entry.tx;
            let expected = Cost { gas: tx.gas_limit(), bytes: tx.raw.len(), time: Duration::ZERO };
            if !fits(tx) {
                self.turns.postpone(turn);
            } else if self.turns.claim(turn, expected.dominant()) {
                entry.taken_for = Some(self.open_block);
                let is_slow = self.turns.is_slow(sender);
                let time_limit = if is_slow { MAX_RUN_TIME } else { first_try_time(tx.gas_limit()) };
                return Ok(Some(Attempt { tx: tx.clone(), time_limit, is_for_its_tip: false }));
            }
        }
        Ok(None)
    }

    pub fn settle(&mut self, attempt: &Attempt, outcome: Outcome, cost: Cost) {
        let Attempt { tx, time_limit, is_for_its_tip } = attempt;
        let (sender, nonce) = (tx.sender, tx.nonce());
        let was_last_try = *time_limit == MAX_RUN_TIME;
        self.turns.charge(sender, cost);
        if matches!(outcome, Outcome::Included) {
            self.bids.remove(tx);
            self.let_bid(sender, nonce.wrapping_add(1));
            if *is_for_its_tip {
                self.bids.charge(tx, cost.share_of_block());
            }
        }
        let ran_long = was_last_try && cost.time > first_try_time(tx.gas_limit());
        let had_run_well = self.turns.note_try(sender, matches!(outcome, Outcome::Included) && !ran_long);
        self.turns.set_slow(
            sender,
            match outcome {
                Outcome::Included | Outcome::Invalid => ran_long,
                // On a virtual machine, a thread's time includes pauses by the host. So one overrun proves little.
                Outcome::OutOfTime => was_last_try || !had_run_well,
                Outcome::TooManyLogs => true,
            },
        );
        match outcome {
            Outcome::Included => self.change_queue(sender, |_| {}),
            Outcome::Invalid => self.discard(tx),
            Outcome::OutOfTime if was_last_try => self.refuse(tx, Rejection::TooSlow),
            Outcome::OutOfTime => self.change_queue(sender, |queue| {
                queue.by_nonce.entry(nonce).and_modify(|entry| entry.taken_for = None);
            }),
            Outcome::TooManyLogs => self.refuse(tx, Rejection::TooManyLogs),
        }
        self.turns.rejoin(sender);
    }

    /// `nonce` has become the sender's next.
    fn let_bid(&mut self, sender: Address, nonce: u64) {
        if let Some(next) = self.queues.get(&sender).and_then(|queue| queue.by_nonce.get(&nonce))
            && !next.is_taken()
        {
            self.bids.add(&next.tx);
        }
    }

    /// Whether any sender is still in line for the open block, and has something left to run.
    pub fn has_line(&self) -> bool {
        let mut lasts =
            self.turns.in_line().filter_map(|it| self.queues.get(it)?.by_nonce.values().next_back());
        lasts.any(|entry| !entry.is_taken())
    }

    pub fn suggested_tip_wei(&self, before: u128) -> u128 {
        self.bids.suggested_tip_wei(before)
    }

    fn refuse(&mut self, tx: &Transaction, reason: Rejection) {
        self.refused.put(tx.hash, reason);
        self.discard(tx);
    }

    /// This leaves those after it behind a gap, so they stay only if [`Self::insert`] would take them there.
    fn discard(&mut self, tx: &Transaction) {
        self.remove(tx.sender, tx.nonce());
        if let Some(queue) = self.queues.get(&tx.sender).filter(|_| self.bytes > self.capacity_bytes / 2) {
            self.remove_all(queue.by_nonce.range(tx.nonce()..).map(|(_, entry)| entry.tx.clone()).collect());
        }
    }

    fn remove(&mut self, sender: Address, nonce: u64) {
        let mut removed = None;
        self.change_queue(sender, |queue| {
            removed = queue.by_nonce.remove(&nonce).map(|entry| entry.tx);
            queue.rank.bytes -= removed.as_deref().map_or(0, weight);
        });
        if let Some(tx) = removed {
            self.bytes -= weight(&tx);
            self.by_hash.remove(&tx.hash);
            self.bids.remove(&tx);
        }
    }

    fn remove_all(&mut self, transactions: Vec<Arc<Transaction>>) -> Vec<B256> {
        transactions.iter().for_each(|tx| self.remove(tx.sender, tx.nonce()));
        transactions.iter().map(|tx| tx.hash).collect()
    }

    /// Removes all of a sender's transactions, and returns their hashes.
    pub fn remove_sender(&mut self, sender: Address) -> Vec<B256> {
        let entries = self.queues.get(&sender).into_iter().flat_map(|queue| queue.by_nonce.values());
        self.remove_all(entries.map(|entry| entry.tx.clone()).collect())
    }

    /// Block `number` was sealed, and left these accounts with these nonces.
    pub fn sealed(&mut self, number: u64, nonces: impl IntoIterator<Item = (Address, u64)>) {
        self.head = number;
        for (sender, nonce) in nonces {
            let Some(queue) = self.queues.get(&sender) else { continue };
            self.remove_all(queue.by_nonce.range(..nonce).map(|(_, entry)| entry.tx.clone()).collect());
            self.let_bid(sender, nonce);
        }
        if number.is_multiple_of(SWEEP_EVERY_BLOCKS) {
            let entries = self.queues.values().flat_map(|queue| queue.by_nonce.values());
            let expired = entries.filter(|entry| entry.arrived_at_block + LIFETIME_BLOCKS < number);
            self.remove_all(expired.map(|entry| entry.tx.clone()).collect());
        }
        if !self.is_ahead {
            self.open_next_block();
        }
        self.is_ahead = false;
    }

    /// Nothing more is taken for the open block. The next may be filled before that one is [`Self::sealed`].
    pub fn open_next_block(&mut self) {
        (self.open_block, self.is_ahead) = (self.open_block + 1, true);
        self.turns.next_block();
        self.bids.next_block();
    }

    /// For a pool from which nothing is taken, whose line of senders would only grow. [`Self::reopen`] undoes it.
    pub fn forget_turns(&mut self) {
        self.turns = Turns::default();
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.capacity_bytes, self.head);
    }

    /// The open block was thrown away, and account nonces may have changed: everyone gets another turn.
    pub fn reopen(&mut self) {
        self.turns.next_block();
        (self.bids, self.is_ahead) = Default::default();
        for (sender, queue) in &mut self.queues {
            queue.by_nonce.values_mut().for_each(|entry| entry.taken_for = None);
            queue.by_nonce.values().take(1).for_each(|first| self.bids.add(&first.tx));
            self.turns.join(*sender);
        }
    }
}
