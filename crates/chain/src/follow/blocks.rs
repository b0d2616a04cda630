//! The two ways to read a block: as the network's events, or as an application's logs.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Log};
use tokio::sync::{Semaphore, SemaphorePermit};
use veilpay_protocol::{Block, BlockId, Contracts, Event, Program};

use super::Linked;
use crate::checkpoints::Record;
use crate::rpc::off_thread;
use crate::{Header, RawLog, Rpc, RpcError};

/// Which of the network's events a block is decoded to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Every event, as the endpoint gives it.
    All,
    /// Also derives each result's handle anew, so that a false endpoint cannot give a handle another value.
    Derived {
        /// The ledger's, which every handle hashes.
        chain_id: u64,
    },
    /// Leaves out operations, which are nearly all of a block. A table keeps its grants and marks.
    WithoutPrograms,
}

/// A block with the logs that an application asked for.
#[derive(Clone, Debug)]
pub struct LogBlock {
    /// The block's.
    pub header: Header,
    /// In ledger order.
    pub logs: Vec<TxLog>,
}

/// A log, with the transaction that emitted it.
#[derive(Clone, Debug)]
pub struct TxLog {
    /// The hash of the transaction that emitted the log.
    pub transaction: B256,
    /// Its contract, topics and data.
    pub log: Log,
}

impl Linked for LogBlock {
    fn id(&self) -> BlockId {
        self.header.id()
    }

    fn parent(&self) -> B256 {
        self.header.parent
    }
}

/// Bounds the blocks that are read at once by their gas. A block's receipts take up to a byte for every ten gas while
/// they are decoded, so many light blocks are read at once, but only a few full ones. Clones share the bound.
#[derive(Clone, Debug)]
pub struct GasLimiter {
    room: Arc<Semaphore>,
    mgas: u32,
}

impl GasLimiter {
    /// Lets blocks of so many million gas be read at once.
    pub fn new(mgas: u32) -> Self {
        Self { room: Arc::new(Semaphore::new(mgas as usize)), mgas }
    }

    /// Waits for room for this block, which is held until the result is dropped.
    pub async fn admit(&self, header: &Header) -> SemaphorePermit<'_> {
        let mgas = (header.gas_used / 1_000_000).min(self.mgas.into()) as u32;
        self.room.acquire_many(mgas).await.expect("the semaphore is never closed")
    }
}

fn check_handles(block: &Block, chain_id: u64, executor: Address) -> Result<(), RpcError> {
    let is_derived = |event: &Event| match event {
        Event::Program(Program { app, computations, .. }) => {
            computations.iter().all(|it| it.operation.handle(chain_id, executor, *app) == Ok(it.result))
        }
        Event::Table(ran) => ran.grants.table.is_derived(chain_id, executor),
        _ => true,
    };
    match block.events.iter().all(is_derived) {
        true => Ok(()),
        false => Err(RpcError::malformed("a handle does not follow from its operation")),
    }
}

impl Rpc {
    /// The network's events in the final block at this height; see [`Self::final_header`].
    pub async fn final_block(
        &self,
        number: u64,
        contracts: Contracts,
        scope: Scope,
    ) -> Result<Block, RpcError> {
        Ok(self.decode_block(self.final_header(number).await?, contracts, scope).await?.0)
    }

    /// The network's events in this block, and how many bytes all of its receipts took.
    pub async fn decode_block(
        &self,
        header: Header,
        contracts: Contracts,
        scope: Scope,
    ) -> Result<(Block, usize), RpcError> {
        let receipts = self.receipts(&header).await?;
        let Header { number, hash, parent, timestamp, .. } = header;
        let size_bytes = receipts.size_bytes();
        let decode =
            if scope == Scope::WithoutPrograms { Event::decode_without_programs } else { Event::decode };
        let decoded = off_thread(move || {
            let (mut events, mut records) = (Vec::new(), Vec::new());
            for receipt in receipts.iter() {
                for log in receipt?.logs() {
                    let log = log?;
                    if let Some(record) = Record::decode(&contracts, number, &log) {
                        records.push(record);
                    } else {
                        let event = decode(&contracts, log.address, log.topics(), log.data);
                        events.extend(event.map_err(RpcError::malformed)?);
                    }
                }
            }
            let block = Block { number, hash, parent, timestamp, events };
            if let Scope::Derived { chain_id } = scope {
                check_handles(&block, chain_id, contracts.executor)?;
            }
            Ok::<_, RpcError>((block, records))
        });
        let (mut block, records) = decoded.await?;
        block.events.extend(self.own_records(&header, records).await?);
        block.events.shrink_to_fit();
        Ok((block, size_bytes))
    }

    /// The logs of one block that `keep` picks.
    pub async fn log_block(
        &self,
        header: Header,
        keep: impl Fn(&RawLog<'_>) -> bool + Send + 'static,
    ) -> Result<LogBlock, RpcError> {
        let receipts = self.receipts(&header).await?;
        off_thread(move || {
            let mut logs = Vec::new();
            for (receipt, &transaction) in receipts.iter().zip(&header.transactions) {
                for log in receipt?.logs() {
                    logs.extend(Some(log?).filter(&keep).map(|log| TxLog { transaction, log: log.to_log() }));
                }
            }
            Ok(LogBlock { header, logs })
        })
        .await
    }
}
