//! Gives one account's transactions their nonces, and broadcasts them.

use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use serde_json::json;
use tokio::sync::{Mutex, watch};
use tracing::debug;
use veilpay_protocol::Identity;

use super::fees::{Fees, Market};
use super::shared::Shared;
use super::tx::SignedTx;
use super::{SendError, Status, Tx};
use crate::{Rpc, RpcError, Tag};

pub(super) struct Account {
    identity: Arc<Identity>,
    /// Makes each hash this process's own. Otherwise the same call under a nonce from a stale backend would have the
    /// hash of one that landed long ago, and a watcher that is catching up would take that for this one.
    salt: [u8; 32],
    chain_id: u64,
    /// Held during a first broadcast, so that transactions reach the ledger in order.
    next: Mutex<Next>,
}

#[derive(Default)]
struct Next {
    /// Read from the ledger on first use.
    nonce: Option<u64>,
    /// The balance when it was last read, less the most that can have been spent since.
    funds_wei: Option<U256>,
}

/// What an endpoint made of a broadcast. It decides what to try next, and never what to report.
pub(super) enum Reply {
    Accepted,
    Rejected(RpcError),
    Lost(RpcError),
}

impl Account {
    pub fn new(identity: Arc<Identity>, chain_id: u64) -> Self {
        Self { identity, salt: rand::random(), chain_id, next: Mutex::default() }
    }

    pub fn address(&self) -> Address {
        self.identity.address()
    }

    pub fn sign(&self, tx: &Tx, nonce: u64, fees: Fees) -> SignedTx {
        tx.sign(&self.identity, &self.salt, self.chain_id, nonce, fees)
    }

    /// After `Ok`, `tx` is in the outbox. After `Err`, it never left this process, unless it is a probe.
    pub async fn submit(
        &self,
        shared: &Shared,
        tx: &Tx,
        status: &watch::Sender<Status>,
    ) -> Result<(), SendError> {
        let mut market = shared.market();
        market.priority_fee_wei = market.priority_fee_wei.max(tx.least_tip_wei);
        market.check()?;
        let rpc = &shared.rpc;
        let mut next = self.next.lock().await;
        let known = next.nonce;
        let free = async {
            match known {
                Some(nonce) => Ok(nonce),
                // A stale backend's `pending` may be a used nonce, and signing anew has to wait for finality.
                None => {
                    let nonce = |tag| rpc.nonce(self.address(), tag);
                    let (pending, in_blocks) = tokio::try_join!(nonce(Tag::Pending), nonce(Tag::Head))?;
                    Ok(pending.max(in_blocks))
                }
            }
        };
        let (free, fees) = tokio::try_join!(free, self.reserve(rpc, &mut next.funds_wei, tx, market))?;
        let nonce = tx.nonce.unwrap_or(free);
        let (slot, signed) = ((self.address(), nonce), self.sign(tx, nonce, fees));
        shared.outbox.lock().insert(slot, tx.clone(), signed.clone(), status.clone())?;
        // Moved on before the broadcast, so that a caller who gives up waiting cannot have the nonce reused.
        next.nonce = Some(free.max(nonce + 1));

        let held = (tx.is_probe || !tx.is_pipelined).then_some(next);
        if let Reply::Rejected(error) = broadcast(rpc, &signed).await {
            let mut next = match held {
                Some(next) => next,
                None => self.next.lock().await,
            };
            if tx.is_probe {
                shared.outbox.lock().remove(slot);
                *next = Next { nonce: Some(free), funds_wei: None };
                return Err(SendError::Abandoned(error));
            }
            debug!(account = %self.address(), nonce, %error, "rejected; the blocks will tell if that is true");
            shared.outbox.lock().update(slot, |entry| entry.rejections += 1);
            // Another process may have used this nonce and spent this money. Spare the next transaction that.
            next.funds_wei = None;
            if let Ok(pending) = hasty(rpc).nonce(self.address(), Tag::Pending).await {
                next.nonce = next.nonce.max(Some(pending));
            }
        }
        Ok(())
    }

    /// Lack of funds is the common refusal, and only before the broadcast can it be reported for certain.
    async fn reserve(
        &self,
        rpc: &Rpc,
        funds_wei: &mut Option<U256>,
        tx: &Tx,
        market: Market,
    ) -> Result<Fees, SendError> {
        let full_cost_wei = tx.max_cost_wei(market.fees_for(tx.gas_limit()));
        let mut balance_wei = funds_wei.unwrap_or_default();
        // The latest balance takes one call, but may be a stale backend's.
        for tag in [Tag::Latest, Tag::Head] {
            if balance_wei < full_cost_wei {
                balance_wei = rpc.balance(self.address(), tag).await?;
            }
        }
        let fees =
            if balance_wei >= full_cost_wei { market } else { market.without_tip() }.fees_for(tx.gas_limit());
        let cost_wei = tx.max_cost_wei(fees);
        let left_wei = balance_wei.checked_sub(cost_wei);
        *funds_wei = Some(left_wei.ok_or(SendError::InsufficientFunds { balance_wei, cost_wei })?);
        Ok(fees)
    }
}

pub(super) async fn broadcast(rpc: &Rpc, signed: &SignedTx) -> Reply {
    match hasty(rpc).request::<B256>("eth_sendRawTransaction", json!([signed.raw])).await {
        Ok(_) => Reply::Accepted,
        Err(RpcError::Rejected(rejection)) if rejection.says(&["already known", "already imported"]) => {
            Reply::Accepted
        }
        Err(error @ (RpcError::Rejected(_) | RpcError::Reverted(_))) => Reply::Rejected(error),
        Err(error) => Reply::Lost(error),
    }
}

/// Giving up early costs nothing, since what did not arrive is sent again. Waiting would hold up the account.
fn hasty(rpc: &Rpc) -> Rpc {
    rpc.with_timeout(2 * rpc.patience())
}
