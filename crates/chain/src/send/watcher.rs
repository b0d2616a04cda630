//! Watches the chain for this process's transactions.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

use alloy_primitives::{Address, B256};
use parking_lot::Mutex;
use veilpay_protocol::{BlockId, ChainUpdate, Identity};

use super::Receipt;
use super::account::Account;
use super::fees::{Market, max_fee_gwei};
use super::repair::Repairer;
use super::shared::Shared;
use crate::follow::{Needs, follow_with};
use crate::{FollowError, Header, Linked, Rpc, RpcError, Start, Updates};

const PRIORITY_FEE_REFRESH_BLOCKS: u64 = 64;

/// One view of the chain that any number of [`Sender`](super::Sender)s share. It stops with its last user.
#[derive(Clone)]
pub struct Watcher {
    pub(super) shared: Arc<Shared>,
    accounts: Accounts,
}

type Accounts = Arc<Mutex<HashMap<Address, Arc<Repairer>>>>;

/// A block with the receipts of our own transactions.
struct OurBlock {
    header: Header,
    receipts: Vec<Arc<Receipt>>,
}

impl Linked for OurBlock {
    fn id(&self) -> BlockId {
        self.header.id()
    }

    fn parent(&self) -> B256 {
        self.header.parent
    }
}

impl Watcher {
    /// Fails if the ledger cannot be reached now. Later outages are waited out.
    pub async fn start(rpc: Rpc) -> Result<Self, RpcError> {
        Self::start_with_cap(rpc, max_fee_gwei()).await
    }

    /// With a cap of its own on what a unit of gas may cost, in place of the [process's](super::set_max_fee_gwei).
    pub async fn start_with_cap(rpc: Rpc, max_fee_gwei: u64) -> Result<Self, RpcError> {
        let (chain_id, priority_fee_wei, [finalized, head]) =
            tokio::try_join!(rpc.chain_id(), rpc.priority_fee_wei(), crate::until_found(|| rpc.tips()))?;
        let base_fee_wei = head.base_fee_per_gas.into();
        let market = Market { base_fee_wei, priority_fee_wei, max_fee_gwei, tip_doublings: 0 };
        let shared = Arc::new(Shared::new(rpc.clone(), chain_id, head.number, market));
        let weak = Arc::downgrade(&shared);
        let updates =
            follow_with(rpc, Start::After(finalized.id()), Needs::Transactions, move |rpc, header| {
                load(weak.clone(), rpc, header)
            });
        let accounts = Accounts::default();
        tokio::spawn(watch(Arc::downgrade(&shared), accounts.clone(), updates));
        Ok(Self { shared, accounts })
    }

    pub(super) fn account(&self, identity: Arc<Identity>) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        let repairer = accounts
            .entry(identity.address())
            .or_insert_with(|| Arc::new(Repairer::new(Account::new(identity, self.shared.chain_id))));
        repairer.account.clone()
    }

    /// The endpoint that it follows.
    pub fn rpc(&self) -> &Rpc {
        &self.shared.rpc
    }

    /// Returns the error with which the ledger has long refused a block's receipts. The watcher goes on asking, but
    /// until it has them it learns the outcome of no transaction.
    pub async fn blinded(&self) -> RpcError {
        self.shared.blinded.wait().await.clone()
    }

    /// Returns if the ledger breaks finality, after which nothing is sent any more.
    pub async fn halted(&self) -> FollowError {
        self.shared.halted.wait().await.clone()
    }
}

/// Downloads receipts only for a block that holds a transaction of ours.
async fn load(shared: Weak<Shared>, rpc: Rpc, header: Header) -> Result<OurBlock, RpcError> {
    let nonces: Vec<Option<u64>> = {
        let shared = shared.upgrade().ok_or(RpcError::Missing)?;
        let outbox = shared.outbox.lock();
        header.transactions.iter().map(|&hash| outbox.nonce_of(hash)).collect()
    };
    let mut receipts = Vec::new();
    if nonces.iter().any(Option::is_some) {
        let (all, mut gas_before) = (rpc.receipts(&header).await, 0);
        shared.upgrade().inspect(|shared| shared.note_receipts(&header, all.as_ref().err()));
        for ((receipt, nonce), &transaction) in all?.iter().zip(nonces).zip(&header.transactions) {
            let receipt = receipt?;
            let gas_used = receipt.cumulative_gas.saturating_sub(gas_before);
            gas_before = receipt.cumulative_gas;
            let Some(nonce) = nonce else { continue };
            let logs = receipt.logs().map(|log| Ok(log?.to_log())).collect::<Result<_, RpcError>>()?;
            let (block, succeeded) = (header.id(), receipt.succeeded);
            receipts.push(Arc::new(Receipt { transaction, nonce, block, succeeded, gas_used, logs }));
        }
    }
    Ok(OurBlock { header, receipts })
}

async fn watch(shared: Weak<Shared>, accounts: Accounts, mut updates: Updates<OurBlock>) {
    let mut not_final = VecDeque::new();
    while let Some(update) = updates.recv().await {
        let Some(shared) = shared.upgrade() else { return };
        let mut outbox = shared.outbox.lock();
        match update {
            Ok(ChainUpdate::Commit(block)) => {
                shared.market.lock().base_fee_wei = block.header.base_fee_per_gas.into();
                if block.header.number % PRIORITY_FEE_REFRESH_BLOCKS == 0 {
                    let shared = shared.clone();
                    tokio::spawn(async move { shared.refresh_priority_fee().await });
                }
                outbox.commit(block.header.number, &block.receipts);
                not_final.push_back(block);
            }
            Ok(ChainUpdate::Revert(block)) => {
                outbox.revert(&block.receipts);
                not_final.pop_back();
            }
            Ok(ChainUpdate::Finalize(id)) => {
                let block = not_final.pop_front().expect("blocks are finalized in order, after their commit");
                outbox.finalize(id.number, &block.receipts);
            }
            Err(fatal) => {
                outbox.halt(&fatal);
                return drop(shared.halted.set(fatal));
            }
        }
        if updates.is_settled() {
            outbox.abandon_dropped();
        }
        // Over a slow link the head is never reached, and blocks are final by the time that they arrive.
        if updates.is_settled() || not_final.is_empty() {
            let stalled = outbox.stalled_accounts();
            drop(outbox);
            let accounts = accounts.lock();
            for repairer in stalled.iter().filter_map(|address| accounts.get(address)) {
                tokio::spawn(repairer.clone().repair(shared.clone()));
            }
        }
    }
}
