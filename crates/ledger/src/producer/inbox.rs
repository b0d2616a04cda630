//! How other threads reach the producer: the pool, and requests to reorganize or stop.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes};
use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::reorg::{Fate, Reorg};
use crate::chain::Chain;
use crate::pool::Pool;
use crate::state::State;
use crate::store::StoreError;
use crate::transaction::{Rejection, Transaction};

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
    pub closed: bool,
}

/// The producer changes the head only while it holds `mail`. Whoever holds it therefore finds each
/// transaction either in the pool or in the chain, never between the two.
pub struct Inbox {
    pub(super) chain: Chain,
    pub(super) mail: Mutex<Mail>,
    pub(super) bell: Condvar,
    one_reorg_at_a_time: tokio::sync::Mutex<()>,
}

impl Inbox {
    pub fn new(chain: Chain) -> Self {
        let pool = Pool::new(POOL_BYTES, chain.view().head().number());
        let mail = Mutex::new(Mail { pool, reorg: None, closed: false });
        Self { chain, mail, bell: Condvar::new(), one_reorg_at_a_time: tokio::sync::Mutex::new(()) }
    }

    /// Sending a known transaction again succeeds, so a client may retry blindly. The signature is
    /// checked on the caller's thread.
    pub fn submit(&self, raw: Bytes) -> Result<Result<B256, Rejection>, StoreError> {
        let tx = match Transaction::verify(raw, self.chain.view().rules().chain_id) {
            Ok(tx) => tx,
            Err(rejection) => return Ok(Err(rejection)),
        };
        let hash = tx.hash;
        let mut mail = self.mail.lock();
        let view = self.chain.view();
        let account = State::latest(&view).account(tx.sender)?;
        if tx.nonce() < account.nonce && view.block_with_transaction(hash)?.is_some() {
            return Ok(Ok(hash));
        }
        if tx.nonce() >= account.nonce && tx.max_cost_wei() > account.balance {
            return Ok(Err(Rejection::InsufficientFunds));
        }
        let admitted = mail.pool.insert(Arc::new(tx), account.nonce);
        self.bell.notify_one();
        Ok(admitted.map(|()| hash))
    }

    pub fn pending_nonce(&self, sender: Address) -> Result<u64, StoreError> {
        let mail = self.mail.lock();
        let account = State::latest(&self.chain.view()).account(sender)?;
        Ok(mail.pool.next_nonce(sender, account.nonce))
    }

    pub fn pending(&self, hash: B256) -> Option<Arc<Transaction>> {
        self.mail.lock().pool.get(hash).cloned()
    }

    /// A sender's transactions that can run, and those that wait behind a gap in its nonces.
    pub fn sent_by(&self, sender: Address) -> Result<[Vec<Arc<Transaction>>; 2], StoreError> {
        let mail = self.mail.lock();
        let account = State::latest(&self.chain.view()).account(sender)?;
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
            anyhow::ensure!(!mail.closed, "the producer has stopped");
            mail.reorg = Some(ReorgOrder { depth, fate, seed, reply });
        }
        self.bell.notify_one();
        outcome.await.context("the producer has stopped")?
    }

    /// Tells the producer to stop.
    pub fn close(&self) {
        let mut mail = self.mail.lock();
        mail.closed = true;
        mail.reorg = None;
        self.bell.notify_one();
    }
}
