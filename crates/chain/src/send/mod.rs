//! Sends transactions and sees them through to finality.
//!
//! Once a transaction has left the process, only final blocks say what became of it. No error does: a reply can be
//! lost, or be the answer to a proxy's second try. Until then the transaction keeps its nonce, however often it is
//! sent again and at whatever fees, so it can never land twice.

mod account;
mod fees;
mod outbox;
mod pending;
mod repair;
mod shared;
mod stall;
mod tx;
mod watcher;
mod widths;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, Bytes, U64};
use serde_json::json;
use tokio::sync::watch;
use veilpay_protocol::Identity;

use account::Account;
pub use fees::{DEFAULT_MAX_FEE_GWEI, set_max_fee_gwei};
pub use pending::{Pending, Receipt, SendError, Status};
use stall::Stall;
pub use tx::{MAX_TX_GAS, Tx};
pub use watcher::Watcher;

/// Up to this, nobody asks the ledger how much its blocks hold.
const FITS_ANY_BLOCK_GAS: u64 = 8_000_000;

use crate::{Rpc, RpcError, Tag, until_found};

const FINALITY_POLL: Duration = Duration::from_millis(250);

/// Writes to the ledger as one account, with any number of transactions in flight.
#[derive(Clone)]
pub struct Sender {
    watcher: Watcher,
    account: Arc<Account>,
}

impl Sender {
    /// Senders of one account on one watcher share their nonces.
    pub fn new(watcher: &Watcher, identity: Arc<Identity>) -> Self {
        Self { watcher: watcher.clone(), account: watcher.account(identity) }
    }

    /// The account that signs and pays.
    pub fn address(&self) -> Address {
        self.account.address()
    }

    /// The endpoint to which it sends.
    pub fn rpc(&self) -> &Rpc {
        self.watcher.rpc()
    }

    /// Signs and broadcasts. After an error nothing was sent, so it is safe to try again. After `Ok` only
    /// the [`Pending`] can tell, whatever the ledger answered and even if it is down just now.
    pub async fn send(&self, mut tx: Tx) -> Result<Pending, SendError> {
        widths::check(self.rpc(), self.address(), &tx).await?;
        if tx.gas.is_none() {
            let estimate = match self.estimate_gas(&tx).await {
                // Each ledger has its own words for a value that the account cannot pay.
                Err(error @ RpcError::Rejected(_)) if !tx.value_wei.is_zero() => {
                    let (balance_wei, cost_wei) =
                        (self.rpc().balance(self.address(), Tag::Head).await?, tx.value_wei);
                    return Err(match balance_wei < cost_wei {
                        true => SendError::InsufficientFunds { balance_wei, cost_wei },
                        false => error.into(),
                    });
                }
                estimate => estimate?,
            };
            // The state may change before the transaction runs. But no margin is worth passing Ethereum's cap for.
            let most = if estimate <= MAX_TX_GAS { MAX_TX_GAS } else { u64::MAX };
            let mut gas = estimate.saturating_add(estimate / 4 + tx.spare_gas).min(most);
            if gas > FITS_ANY_BLOCK_GAS {
                let block_gas = self.rpc().header(Tag::Head).await?.gas_limit;
                gas = if estimate <= block_gas { gas.min(block_gas) } else { gas };
            }
            tx.gas = Some(gas);
        }
        let (sender, status) = watch::channel(Status::Waiting);
        self.account.submit(&self.watcher.shared, &tx, &sender).await?;
        Ok(Pending { status, from: self.address(), tx, watcher: self.watcher.clone() })
    }

    /// An estimate that names no block can be for the next one, which is the dearer. But it can also come from a
    /// stale backend, and so be too low, or a refusal that is no longer true.
    async fn estimate_gas(&self, tx: &Tx) -> Result<u64, RpcError> {
        const METHOD: &str = "eth_estimateGas";
        let call = tx.to_json(self.address());
        // An estimate is dear, and has many refusals that last. So none is repeated in the hope of another backend.
        let at_head = || async {
            let head = self.rpc().header(Tag::Head).await?;
            match self.rpc().request::<U64>(METHOD, json!([call, head.tag()])).await {
                Err(RpcError::Missing) => Err(RpcError::Missing),
                answer => Ok(answer),
            }
        };
        let (unnamed, at_head) =
            tokio::join!(self.rpc().request::<U64>(METHOD, json!([call])), until_found(at_head),);
        match (unnamed, at_head.and_then(|it| it)) {
            (Ok(one), Ok(other)) => Ok(one.max(other).to()),
            (Ok(gas), Err(_)) | (Err(_), Ok(gas)) => Ok(gas.to()),
            // Some ledgers estimate at no named block.
            (Err(error), Err(refusal @ RpcError::Rejected(_))) if !refusal.is_transient() => Err(error),
            (Err(_), Err(error)) => Err(error),
        }
    }

    /// Runs `tx` on the state at `tag`, and sends nothing.
    pub async fn simulate(&self, tx: &Tx, tag: Tag) -> Result<Bytes, RpcError> {
        self.rpc().read_state("eth_call", tx.to_json(self.address()), tag).await
    }

    /// Waits until each transaction that the account has on its way, from whichever process, is final or gone.
    /// The final state then says what is left to do. Gives the account's next nonce in that state.
    pub async fn wait_for_earlier(&self) -> Result<u64, SendError> {
        let nonce = |tag| self.rpc().nonce(self.address(), tag);
        // The ledger cannot say that ours are gone, since they are sent again whatever it forgets.
        let mut ours = self.watcher.shared.outbox.lock().statuses(self.address());
        let (mut at_first, mut stall) = (None, Stall::default());
        loop {
            ours.retain(|status| status.has_changed().is_ok());
            let (pending, in_blocks, finalized) =
                tokio::try_join!(nonce(Tag::Pending), nonce(Tag::Head), nonce(Tag::Finalized))?;
            // A stale backend's `pending` lacks even what is in blocks, and so says nothing of the next answer.
            let now = pending.max(in_blocks);
            let sent = now.min(*at_first.get_or_insert(now));
            if finalized >= sent && ours.is_empty() {
                return Ok(finalized);
            }
            let head = self.watcher.shared.outbox.lock().head();
            if stall.observe(in_blocks, head) && in_blocks < sent {
                // Nobody may be left to see them through. Whatever holds up a transaction of ours gets repaired.
                self.send(Tx::filler(self.address())).await?.finalized().await?;
            }
            tokio::time::sleep(FINALITY_POLL).await;
        }
    }
}

/// Creates a contract and gives its address once it is in a block. `code` is the creation code, followed by the
/// encoded constructor arguments.
pub async fn deploy(sender: &Sender, code: impl Into<Bytes>) -> Result<Address, SendError> {
    let receipt = sender.send(Tx::create(code)).await?.included().await?;
    Ok(sender.address().create(receipt.nonce))
}
