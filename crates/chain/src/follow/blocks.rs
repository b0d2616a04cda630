//! The two ways to read a block: as the network's events, or as an application's logs.

use alloy_primitives::{B256, Log};
use veilpay_protocol::{Block, BlockId, Contracts, Event};

use super::Linked;
use crate::rpc::off_thread;
use crate::{Header, RawLog, Rpc, RpcError};

/// Which of the network's events a block is decoded to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    All,
    /// Leaves out programs, which are nearly all of a block.
    WithoutPrograms,
}

/// A block with the logs that an application asked for.
#[derive(Clone, Debug)]
pub struct LogBlock {
    pub header: Header,
    /// In ledger order.
    pub logs: Vec<TxLog>,
}

#[derive(Clone, Debug)]
pub struct TxLog {
    /// The hash of the transaction that emitted the log.
    pub transaction: B256,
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

impl Rpc {
    /// The network's events in the final block at this height; see [`Self::final_header`].
    pub async fn final_block(
        &self,
        number: u64,
        contracts: Contracts,
        scope: Scope,
    ) -> Result<Block, RpcError> {
        self.decode_block(self.final_header(number).await?, contracts, scope).await
    }

    pub(super) async fn decode_block(
        &self,
        header: Header,
        contracts: Contracts,
        scope: Scope,
    ) -> Result<Block, RpcError> {
        let receipts = self.receipts(&header).await?;
        off_thread(move || {
            let mut events = Vec::new();
            for receipt in receipts.iter() {
                for log in receipt?.logs() {
                    let log = log?;
                    if scope == Scope::All || !Event::is_program(log.topics()) {
                        let event = Event::decode(&contracts, log.address, log.topics(), log.data);
                        events.extend(event.map_err(RpcError::malformed)?);
                    }
                }
            }
            events.shrink_to_fit();
            let Header { number, hash, parent, timestamp, .. } = header;
            Ok(Block { number, hash, parent, timestamp, events })
        })
        .await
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
