//! What all of a process's accounts know of the chain, and the transactions that they have on their way.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};

use super::fees::Market;
use super::outbox::Outbox;
use crate::{FollowError, Header, Rpc, RpcError};

const CONCURRENT_REPAIRS: usize = 16;
const BLINDED_AFTER: Duration = Duration::from_secs(15);

pub(super) struct Shared {
    pub rpc: Rpc,
    pub outbox: Mutex<Outbox>,
    pub repairs: Semaphore,
    pub chain_id: u64,
    pub market: Mutex<Market>,
    pub halted: SetOnce<FollowError>,
    /// Since when the receipts of each block have been refused. Any that arrive clear it.
    refused_since: Mutex<HashMap<B256, Instant>>,
    pub blinded: SetOnce<RpcError>,
}

impl Shared {
    pub fn new(rpc: Rpc, chain_id: u64, head: u64, market: Market) -> Self {
        Self {
            rpc,
            outbox: Mutex::new(Outbox::at(head)),
            repairs: Semaphore::new(CONCURRENT_REPAIRS),
            chain_id,
            market: Mutex::new(market),
            halted: SetOnce::new(),
            refused_since: Mutex::default(),
            blinded: SetOnce::new(),
        }
    }

    pub fn market(&self) -> Market {
        *self.market.lock()
    }

    pub fn note_receipts(&self, header: &Header, failure: Option<&RpcError>) {
        let mut refused_since = self.refused_since.lock();
        let Some(error) = failure.filter(|it| !matches!(it, RpcError::Unreachable(_) | RpcError::TimedOut))
        else {
            return refused_since.clear();
        };
        let since = refused_since.entry(header.hash).or_insert_with(Instant::now);
        if since.elapsed() >= BLINDED_AFTER && self.blinded.set(error.clone()).is_ok() {
            tracing::error!(block = header.number, %error, "the ledger keeps refusing a block's receipts");
        }
    }

    /// If the ledger does not answer, the last value has to do.
    pub async fn refresh_priority_fee(&self) {
        if let Ok(wei) = self.rpc.priority_fee_wei().await {
            self.market.lock().priority_fee_wei = wei;
        }
    }
}
