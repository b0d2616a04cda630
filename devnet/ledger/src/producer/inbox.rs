//! How other threads reach the producer: the pool, and requests to reorganize. New blocks come through here too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{Address, B256, Bytes};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::Deposed;
use super::reorg::{Fate, Reorg};
use crate::block::Block;
use crate::chain::Chain;
use crate::pool::Pool;
use crate::state::State;
use crate::store::StoreError;
use crate::transaction::{Rejection, Transaction};
use crate::view::ExtendError;

/// Anyone may have a sender's transactions listed, and a sender may hold a large part of the pool.
const MAX_LISTED_BYTES: usize = 4 << 20;
const POOL_BYTES: usize = 512 << 20;

pub(super) struct ReorgOrder {
    pub depth: u64,
    pub fate: Fate,
    pub seed: u64,
    pub reply: oneshot::Sender<anyhow::Result<Reorg>>,
}

pub(super) struct Mail {
    pub pool: Pool,
    pub reorg: Option<ReorgOrder>,
}

/// The head changes only while `mail` is held. Whoever holds it therefore finds each
/// transaction either in the pool or in the chain, never between the two.
pub struct Inbox {
    pub(super) chain: Chain,
    pub(super) mail: Mutex<Mail>,
    /// Changes only while `mail` is held, and can be read without waiting for that.
    pub(super) is_producing: AtomicBool,
    pub(super) bell: Condvar,
    one_reorg_at_a_time: tokio::sync::Mutex<()>,
}

impl Inbox {
    pub fn new(chain: Chain) -> Self {
        let pool = Pool::new(POOL_BYTES, chain.view().head().number());
        let mail = Mutex::new(Mail { pool, reorg: None });
        Self {
            chain,
            mail,
            is_producing: false.into(),
            bell: Condvar::new(),
            one_reorg_at_a_time: tokio::sync::Mutex::new(()),
        }
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn is_producing(&self) -> bool {
        self.is_producing.load(Relaxed)
    }

    /// Sending a known transaction again succeeds, so a client may retry blindly. The signature is
    /// checked on the caller's thread.
    pub fn submit(&self, raw: Bytes) -> Result<Result<Arc<Transaction>, Rejection>, StoreError> {
        match Transaction::verify(raw, self.chain.view().rules().chain_id).map(Arc::new) {
            Ok(tx) => Ok(self.admit(&tx)?.map(|()| tx)),
            Err(rejection) => Ok(Err(rejection)),
        }
    }

    pub fn admit(&self, tx: &Arc<Transaction>) -> Result<Result<(), Rejection>, StoreError> {
        let mut mail = self.mail.lock();
        let view = self.chain.view();
        let account = State::latest(&view).sender(tx.sender)?;
        // One that is held may still run, whatever its sender's balance is now.
        if mail.pool.get(tx.hash).is_some()
            || (tx.nonce() < account.nonce && view.block_with_transaction(tx.hash)?.is_some())
        {
            return Ok(Ok(()));
        }
        if tx.nonce() >= account.nonce && tx.max_cost_wei() > account.balance {
            return Ok(Err(Rejection::InsufficientFunds));
        }
        let admitted = mail.pool.insert(tx.clone(), account.nonce);
        self.bell.notify_one();
        Ok(admitted)
    }

    /// Takes a transaction that the leader has admitted, whatever this replica's chain says of its sender's
    /// balance. It displaces the one with its nonce, if that `may_go`.
    pub fn force_in(
        &self,
        tx: &Arc<Transaction>,
        may_go: impl Fn(B256) -> bool,
    ) -> Result<Result<(), Rejection>, StoreError> {
        let pool = &mut self.mail.lock().pool;
        let account = State::latest(&self.chain.view()).sender(tx.sender)?;
        Ok(pool.make_way_for(tx, may_go).and_then(|()| pool.insert(tx.clone(), account.nonce)))
    }

    pub fn waiting(&self, limit: usize) -> Vec<B256> {
        self.mail.lock().pool.waiting(limit)
    }

    pub fn retain(&self, keep: impl Fn(&B256) -> bool) {
        self.mail.lock().pool.retain(keep);
    }

    /// Puts consecutive blocks on the chain, and takes their transactions out of the pool. Those that are
    /// no later than the head are skipped: a replica can get the same blocks twice.
    pub fn adopt(&self, mut blocks: Vec<Arc<Block>>) -> Result<(), ExtendError> {
        let mut mail = self.mail.lock();
        let head = self.chain.view().head().clone();
        blocks.retain(|block| block.stamp.sequence > head.stamp.sequence);
        self.chain.try_update(|view| view.extend(blocks.clone()))?;
        blocks.iter().for_each(|block| mail.pool.sealed(block.number(), block.state.nonces()));
        if !self.is_producing() {
            mail.pool.forget_turns();
            // Only the leader knows which transactions a reorganization was meant to drop.
            if blocks.first().is_some_and(|first| first.number() <= head.number()) {
                mail.pool.clear();
            }
        }
        Ok(())
    }

    pub fn pending_nonce(&self, sender: Address) -> Result<u64, StoreError> {
        let mail = self.mail.lock();
        let account = State::latest(&self.chain.view()).sender(sender)?;
        Ok(mail.pool.next_nonce(sender, account.nonce))
    }

    pub fn pending(&self, hash: B256) -> Option<Arc<Transaction>> {
        self.mail.lock().pool.get(hash).cloned()
    }

    /// A sender's transactions that can run, and those that wait behind a gap in its nonces.
    pub fn sent_by(&self, sender: Address) -> Result<[Vec<Arc<Transaction>>; 2], StoreError> {
        let mail = self.mail.lock();
        let account = State::latest(&self.chain.view()).sender(sender)?;
        let gap = mail.pool.next_nonce(sender, account.nonce);
        let unsealed = mail.pool.sent_by(sender, MAX_LISTED_BYTES).filter(|tx| tx.nonce() >= account.nonce);
        Ok(<(Vec<_>, Vec<_>)>::into(unsealed.cloned().partition(|tx| tx.nonce() < gap)))
    }

    pub fn pending_count(&self) -> usize {
        self.mail.lock().pool.len()
    }

    pub async fn reorg(&self, depth: u64, fate: Fate, seed: u64) -> anyhow::Result<Reorg> {
        let _turn = self.one_reorg_at_a_time.lock().await;
        let (reply, outcome) = oneshot::channel();
        {
            let mut mail = self.mail.lock();
            anyhow::ensure!(self.is_producing(), Deposed);
            mail.reorg = Some(ReorgOrder { depth, fate, seed, reply });
        }
        self.bell.notify_one();
        outcome.await.map_err(|_| Deposed)?
    }
}
