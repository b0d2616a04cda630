//! Sends transactions and sees them through to finality.
//!
//! A transaction is signed once. Whenever the ledger loses it, to a reorganization or a restart, the same
//! bytes are sent again, so its nonce keeps it from ever landing twice.

mod account;
mod outbox;
mod pending;
mod tx;
mod watcher;

use std::sync::Arc;

use alloy_primitives::{Address, Bytes, U64};
use serde_json::json;
use tokio::sync::watch;
use veilpay_protocol::Identity;

use account::Account;
pub use pending::{Pending, Receipt, SendError, Status};
pub use tx::Tx;
pub use watcher::Watcher;

use crate::Rpc;

/// Writes to the ledger as one account, with any number of transactions in flight.
#[derive(Clone)]
pub struct Sender {
    watcher: Watcher,
    account: Arc<Account>,
}

impl Sender {
    /// Senders of one account on one watcher share their nonces.
    pub fn new(watcher: &Watcher, identity: Arc<Identity>) -> Self {
        let mut accounts = watcher.0.accounts.lock();
        let account = accounts.entry(identity.address()).or_insert_with(|| Arc::new(Account::new(identity)));
        Self { watcher: watcher.clone(), account: account.clone() }
    }

    pub fn address(&self) -> Address {
        self.account.address()
    }

    pub fn rpc(&self) -> &Rpc {
        self.watcher.rpc()
    }

    /// Signs and broadcasts. After an error nothing was sent, so it is safe to try again. After `Ok` the
    /// transaction lands, in the order of these calls, even if the ledger is down just now.
    pub async fn send(&self, mut tx: Tx) -> Result<Pending, SendError> {
        if tx.gas.is_none() {
            let estimate: U64 =
                self.rpc().request("eth_estimateGas", json!([tx.to_json(self.address())])).await?;
            // The state may change before the transaction runs.
            tx = tx.gas(estimate.to::<u64>().saturating_add(estimate.to::<u64>() / 4));
        }
        let (sender, status) = watch::channel(Status::Waiting);
        self.account.submit(&self.watcher.0, &tx, &sender).await?;
        Ok(Pending { status, from: self.address(), tx, watcher: self.watcher.clone() })
    }
}

/// Creates a contract and gives its address once it is in a block. `code` is the creation code, followed by the
/// encoded constructor arguments.
pub async fn deploy(sender: &Sender, code: impl Into<Bytes>) -> Result<Address, SendError> {
    let receipt = sender.send(Tx::create(code)).await?.included().await?;
    Ok(sender.address().create(receipt.nonce))
}
