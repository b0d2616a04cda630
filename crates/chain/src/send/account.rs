//! Keeps one account's nonces in order on a ledger that may forget, drop or reorder its transactions.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use serde_json::json;
use tokio::sync::{Mutex, watch};
use tracing::{debug, info};
use veilpay_protocol::Identity;

use super::tx::SignedTx;
use super::watcher::Shared;
use super::{SendError, Status, Tx};
use crate::{Rpc, RpcError, Tag};

/// How many nonces in a row another process may turn out to hold before a send gives up.
const MAX_TAKEN_NONCES: usize = 256;
/// How many transactions one repair sends. The rest follow with the next block.
const MAX_RESENT: usize = 512;

pub(super) struct Account {
    identity: Arc<Identity>,
    /// Read from the ledger on first use. Held during a first broadcast, so that a refusal leaves no gap.
    next_nonce: Mutex<Option<u64>>,
    /// Held during a repair.
    nonces_spent: Mutex<Spent>,
}

/// Every nonce below `count` was used in a final block at `height` or below.
#[derive(Clone, Copy, Default)]
struct Spent {
    count: u64,
    height: u64,
}

enum Broadcast {
    /// The ledger has it, or may have it.
    Sent,
    NonceTaken(RpcError),
    Refused(RpcError),
}

impl Account {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self { identity, next_nonce: Mutex::default(), nonces_spent: Mutex::default() }
    }

    pub fn address(&self) -> Address {
        self.identity.address()
    }

    /// Gives `tx` the next free nonce. After `Ok` it is in the outbox; after `Err` it is nowhere.
    pub async fn submit(
        &self,
        shared: &Shared,
        tx: &Tx,
        status: &watch::Sender<Status>,
    ) -> Result<(), SendError> {
        let mut next_nonce = self.next_nonce.lock().await;
        let mut nonce = match *next_nonce {
            Some(nonce) => nonce,
            None => shared.rpc.nonce(self.address(), Tag::Pending).await?,
        };
        let mut taken = 0;
        loop {
            let (slot, signed) = ((self.address(), nonce), tx.sign(&self.identity, nonce, shared.terms()));
            shared.outbox.lock().insert(slot, tx.clone(), signed.clone(), status.clone())?;
            // Moved on before the broadcast, so that a caller who gives up waiting cannot have the nonce reused.
            *next_nonce = Some(nonce + 1);
            let (error, is_taken) = match broadcast(&shared.rpc, &signed).await {
                Broadcast::Sent => return Ok(()),
                Broadcast::NonceTaken(error) => (error, true),
                Broadcast::Refused(error) => (error, false),
            };
            shared.outbox.lock().remove(slot);
            *next_nonce = Some(nonce);
            taken += 1;
            if !is_taken || taken == MAX_TAKEN_NONCES {
                return Err(SendError::NotSent(error));
            }
            nonce = shared.rpc.nonce(self.address(), Tag::Pending).await?.max(nonce + 1);
        }
    }

    /// Finds out why the account's transactions are in no block, and puts that right.
    pub async fn repair(self: Arc<Self>, shared: Arc<Shared>) {
        let Ok(mut spent) = self.nonces_spent.try_lock() else { return };
        let _turn = shared.repairs.acquire().await;
        let repair = async {
            self.resend_missing(&shared).await?;
            self.renumber_displaced(&shared, &mut spent).await
        };
        if let Err(error) = repair.await {
            debug!(account = %self.address(), %error, "repair failed; trying again with the next block");
        }
    }

    /// Sends again what the ledger lacks. A nonce that we have no bytes for was an earlier process's, or was given
    /// up, and would hold up all later ones for ever: it gets a transaction that does nothing.
    async fn resend_missing(&self, shared: &Shared) -> Result<(), SendError> {
        // A first broadcast must not race with a second one, or "nonce too low" could mean our own bytes.
        let _no_first_broadcast = self.next_nonce.lock().await;
        let Some(&last) = shared.outbox.lock().waiting(self.address()).last() else { return Ok(()) };
        let first = shared.rpc.nonce(self.address(), Tag::Pending).await?;
        for nonce in (first..=last).take(MAX_RESENT) {
            let signed = match shared.outbox.lock().get((self.address(), nonce)) {
                Some(entry) if entry.may_be_dropped() => continue,
                Some(entry) => entry.signed.clone(),
                None => Tx::filler(self.address()).sign(&self.identity, nonce, shared.terms()),
            };
            match send_raw(&shared.rpc, &signed).await {
                Err(error) if error.is_transient() => return Err(error.into()),
                Err(error) => debug!(account = %self.address(), nonce, %error, "not taken again"),
                Ok(_) => {}
            }
        }
        Ok(())
    }

    /// Signs anew a transaction whose nonce went to another. That is safe only when the other one is final, and
    /// we have seen every block up to it without finding ours.
    async fn renumber_displaced(&self, shared: &Shared, spent: &mut Spent) -> Result<(), SendError> {
        let (waiting, seen_final) = {
            let outbox = shared.outbox.lock();
            (outbox.waiting(self.address()), outbox.finalized())
        };
        if seen_final < spent.height {
            return Ok(());
        }
        for nonce in waiting.into_iter().take_while(|&nonce| nonce < spent.count) {
            let displaced = shared
                .outbox
                .lock()
                .get((self.address(), nonce))
                .map(|entry| (entry.tx.clone(), entry.status.clone()));
            let Some((tx, status)) = displaced else { continue };
            info!(account = %self.address(), nonce, "another transaction took this nonce; signing ours anew");
            self.submit(shared, &tx, &status).await?;
            shared.outbox.lock().remove((self.address(), nonce));
        }
        let finalized = shared.rpc.header(Tag::Finalized).await?;
        let count = shared.rpc.nonce(self.address(), finalized.tag()).await?;
        *spent = Spent { count, height: finalized.number };
        Ok(())
    }
}

async fn send_raw(rpc: &Rpc, signed: &SignedTx) -> Result<B256, RpcError> {
    // Giving up early costs nothing, since what did not arrive is sent again. Waiting would hold up the account.
    rpc.with_timeout(2 * rpc.patience()).request("eth_sendRawTransaction", json!([signed.raw])).await
}

/// JSON-RPC has no codes for these cases, so they are told apart by the words that geth and its followers use.
async fn broadcast(rpc: &Rpc, signed: &SignedTx) -> Broadcast {
    let Err(RpcError::Rejected(rejection)) = send_raw(rpc, signed).await else { return Broadcast::Sent };
    let message = rejection.message.to_lowercase();
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| message.contains(phrase));
    if says(&["already known", "already imported", "is full"]) {
        Broadcast::Sent
    } else if says(&["nonce too low", "replacement"]) {
        Broadcast::NonceTaken(RpcError::Rejected(rejection))
    } else {
        Broadcast::Refused(RpcError::Rejected(rejection))
    }
}
