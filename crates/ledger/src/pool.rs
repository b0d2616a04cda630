//! Transactions that are in no sealed block yet. No clock and no IO.
//!
//! Senders take turns, one transaction each, in the order in which they arrived; fees buy no priority.
//! The pool does not track account nonces. It asks for them when it needs one, so a reorganization cannot
//! leave it with a stale belief.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use alloy_consensus::Transaction as _;
use alloy_primitives::map::{AddressMap, B256Map};
use alloy_primitives::{Address, B256};

use crate::transaction::{Rejection, Transaction};

/// Each transaction is charged this much on top of its size, so that one limit bounds the count too.
const OVERHEAD_BYTES: usize = 1 << 10;
/// A transaction is forgotten if the gap before it is not filled within this many blocks.
const LIFETIME_BLOCKS: u64 = 1_200;
const SENDER_SHARE: usize = 4;

struct Entry {
    tx: Arc<Transaction>,
    arrived_at_block: u64,
    /// Executed in the open block, so too late to replace.
    taken: bool,
}

#[derive(Default)]
struct Queue {
    by_nonce: BTreeMap<u64, Entry>,
    bytes: usize,
    has_turn: bool,
}

pub struct Pool {
    capacity_bytes: usize,
    bytes: usize,
    head: u64,
    queues: AddressMap<Queue>,
    by_hash: B256Map<Arc<Transaction>>,
    turns: VecDeque<Address>,
}

fn weight(tx: &Transaction) -> usize {
    tx.raw.len() + OVERHEAD_BYTES
}

impl Pool {
    pub fn new(capacity_bytes: usize, head: u64) -> Self {
        let (queues, by_hash, turns) = Default::default();
        Self { capacity_bytes, bytes: 0, head, queues, by_hash, turns }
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

    pub fn insert(&mut self, tx: Arc<Transaction>, account_nonce: u64) -> Result<(), Rejection> {
        if self.by_hash.contains_key(&tx.hash) {
            return Ok(());
        }
        if tx.nonce() < account_nonce {
            return Err(Rejection::NonceTooLow(account_nonce));
        }
        let queue = self.queues.get(&tx.sender);
        if let Some(old) = queue.and_then(|queue| queue.by_nonce.get(&tx.nonce())) {
            let old_fee = old.tx.envelope.max_fee_per_gas();
            if old.taken || tx.envelope.max_fee_per_gas() < old_fee.saturating_add(old_fee / 10) {
                return Err(Rejection::Underpriced);
            }
        }
        // Transactions behind a gap cost their sender nothing, so they must never be what keeps out one
        // that can run: they get half of the pool, and the one that fills a gap is exempt from the share.
        let sender_bytes = queue.map_or(0, |queue| queue.bytes) + weight(&tx);
        let total_bytes = self.bytes + weight(&tx);
        let behind_gap = || tx.nonce() > self.next_nonce(tx.sender, account_nonce);
        if total_bytes > self.capacity_bytes
            || (total_bytes > self.capacity_bytes / 2 && behind_gap())
            || (sender_bytes > self.capacity_bytes / SENDER_SHARE && tx.nonce() > account_nonce)
        {
            return Err(Rejection::PoolFull);
        }

        self.remove(tx.sender, tx.nonce());
        self.bytes += weight(&tx);
        self.by_hash.insert(tx.hash, tx.clone());
        let sender = tx.sender;
        let queue = self.queues.entry(sender).or_default();
        queue.bytes += weight(&tx);
        queue.by_nonce.insert(tx.nonce(), Entry { tx, arrived_at_block: self.head, taken: false });
        self.give_turn(sender);
        Ok(())
    }

    /// The next transaction that can run and needs at most `gas_left`. It stays in the pool until it is
    /// removed, so that it is still known while its block is open.
    pub fn take<E>(
        &mut self,
        gas_left: u64,
        nonce_of: impl Fn(Address) -> Result<u64, E>,
    ) -> Result<Option<Arc<Transaction>>, E> {
        while let Some(&sender) = self.turns.front() {
            let nonce = nonce_of(sender)?;
            let Some(queue) = self.queues.get_mut(&sender) else {
                self.turns.pop_front();
                continue;
            };
            let entry = queue.by_nonce.get_mut(&nonce);
            // It keeps its turn, or small transactions could starve a large one.
            if entry.as_ref().is_some_and(|entry| entry.tx.envelope.gas_limit() > gas_left) {
                return Ok(None);
            }
            self.turns.pop_front();
            queue.has_turn = false;
            if let Some(entry) = entry {
                entry.taken = true;
                let tx = entry.tx.clone();
                if queue.by_nonce.contains_key(&nonce.saturating_add(1)) {
                    self.give_turn(sender);
                }
                return Ok(Some(tx));
            }
        }
        Ok(None)
    }

    pub fn remove(&mut self, sender: Address, nonce: u64) {
        let Some(queue) = self.queues.get_mut(&sender) else { return };
        let Some(Entry { tx, .. }) = queue.by_nonce.remove(&nonce) else { return };
        queue.bytes -= weight(&tx);
        self.bytes -= weight(&tx);
        self.by_hash.remove(&tx.hash);
        if queue.by_nonce.is_empty() && !queue.has_turn {
            self.queues.remove(&sender);
        }
    }

    /// Removes all of a sender's transactions, and returns their hashes.
    pub fn remove_sender(&mut self, sender: Address) -> Vec<B256> {
        let entries = self.queues.get(&sender).into_iter().flat_map(|queue| queue.by_nonce.values());
        let removed: Vec<_> = entries.map(|entry| entry.tx.clone()).collect();
        removed.iter().for_each(|tx| self.remove(sender, tx.nonce()));
        removed.iter().map(|tx| tx.hash).collect()
    }

    /// Block `number` was sealed with everything that had been taken.
    pub fn sealed(&mut self, number: u64) {
        self.head = number;
        let entries = self.queues.values().flat_map(|queue| queue.by_nonce.values());
        let done = entries.filter(|entry| entry.taken || entry.arrived_at_block + LIFETIME_BLOCKS < number);
        let done: Vec<_> = done.map(|entry| (entry.tx.sender, entry.tx.nonce())).collect();
        done.into_iter().for_each(|(sender, nonce)| self.remove(sender, nonce));
        self.queues.retain(|_, queue| queue.has_turn || !queue.by_nonce.is_empty());
    }

    /// The open block was thrown away, and account nonces may have changed: everyone gets another turn.
    pub fn reopen(&mut self) {
        let senders: Vec<_> = self.queues.keys().copied().collect();
        for entry in self.queues.values_mut().flat_map(|queue| queue.by_nonce.values_mut()) {
            entry.taken = false;
        }
        senders.into_iter().for_each(|sender| self.give_turn(sender));
    }

    fn give_turn(&mut self, sender: Address) {
        if let Some(queue) = self.queues.get_mut(&sender).filter(|queue| !queue.has_turn) {
            queue.has_turn = true;
            self.turns.push_back(sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
    use alloy_eips::Encodable2718;
    use alloy_primitives::{Signature, U256};

    use super::*;

    const GAS: u64 = 100;

    fn tx(sender: u8, nonce: u64, max_fee_per_gas: u128) -> Arc<Transaction> {
        let unsigned = TxEip1559 { nonce, gas_limit: GAS, max_fee_per_gas, ..TxEip1559::default() };
        let signed =
            TxEnvelope::from(unsigned.into_signed(Signature::new(U256::from(sender), U256::ONE, false)));
        Arc::new(Transaction::trusted(signed.encoded_2718().into(), Address::with_last_byte(sender)).unwrap())
    }

    fn pool_for(transactions: usize) -> Pool {
        Pool::new(transactions * weight(&tx(1, 1, 100)), 0)
    }

    /// Takes all that can run from accounts whose nonces start at zero, as (sender, nonce).
    fn drain(pool: &mut Pool) -> Vec<(u8, u64)> {
        let mut taken: Vec<(u8, u64)> = Vec::new();
        loop {
            let count = |sender: Address| taken.iter().filter(|(by, _)| *by == sender[19]).count() as u64;
            let Ok(Some(tx)) = pool.take(GAS, |sender| Ok::<_, Infallible>(count(sender))) else {
                return taken;
            };
            taken.push((tx.sender[19], tx.nonce()));
        }
    }

    #[test]
    fn senders_take_turns_and_a_gap_holds_up_only_its_sender() {
        let mut pool = pool_for(100);
        for (sender, nonce) in [(3, 1), (1, 1), (1, 0), (1, 2), (2, 0)] {
            pool.insert(tx(sender, nonce, 100), 0).unwrap();
        }
        assert_eq!(drain(&mut pool), [(1, 0), (2, 0), (1, 1), (1, 2)]);
    }

    #[test]
    fn a_replacement_must_pay_a_tenth_more_and_come_before_execution() {
        let mut pool = pool_for(100);
        pool.insert(tx(1, 0, 100), 0).unwrap();
        assert_eq!(pool.insert(tx(1, 0, 109), 0), Err(Rejection::Underpriced));
        pool.insert(tx(1, 0, 110), 0).unwrap();
        assert!(pool.get(tx(1, 0, 100).hash).is_none());
        drain(&mut pool);
        assert_eq!(pool.insert(tx(1, 0, 999), 0), Err(Rejection::Underpriced));
    }

    #[test]
    fn transactions_behind_gaps_cannot_fill_the_pool_and_expire() {
        let mut pool = pool_for(8);
        let admitted = (1..=8).filter(|sender| pool.insert(tx(*sender, 5, 100), 0).is_ok()).count();
        assert_eq!(admitted, 4);
        let admitted = (11..=18).filter(|sender| pool.insert(tx(*sender, 0, 100), 0).is_ok()).count();
        assert_eq!(admitted, 4);
        drain(&mut pool);
        pool.sealed(1);
        assert_eq!(pool.len(), 4);
        pool.sealed(LIFETIME_BLOCKS + 1);
        assert_eq!((pool.len(), pool.bytes, pool.queues.len()), (0, 0, 0));
    }

    #[test]
    fn one_sender_gets_only_a_share_but_can_always_fill_its_gap() {
        let mut pool = pool_for(8);
        let admitted = (1..=8).filter(|nonce| pool.insert(tx(1, *nonce, 100), 0).is_ok()).count();
        assert_eq!(admitted, 2);
        pool.insert(tx(1, 0, 100), 0).unwrap();
        assert_eq!(pool.next_nonce(Address::with_last_byte(1), 0), 3);
    }

    #[test]
    fn a_transaction_too_large_for_this_block_is_first_in_the_next() {
        let mut pool = pool_for(100);
        (1..=2).for_each(|sender| pool.insert(tx(sender, 0, 100), 0).unwrap());
        assert!(matches!(pool.take(GAS - 1, |_| Ok::<_, Infallible>(0)), Ok(None)));
        assert_eq!(drain(&mut pool), [(1, 0), (2, 0)]);
    }
}
