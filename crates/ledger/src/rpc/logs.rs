//! `eth_getLogs`. There is no log index: blooms say which blocks and receipts to read. A search that
//! would pass a limit fails, so a partial answer is never mistaken for a whole one.

use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};

use super::error::RpcError;
use super::{render, tags};
use crate::block::Block;
use crate::store::StoreError;
use crate::view::View;

const MAX_BLOCKS: u64 = 1_000_000;
const MAX_SCANNED_BYTES: usize = 2 << 30;
const MAX_LOGS: usize = 200_000;
const MAX_LOG_DATA_BYTES: usize = 128 << 20;

pub fn search(view: &View, filter: &Filter) -> Result<Vec<Log>, RpcError> {
    let (first, last) = match filter.block_option {
        FilterBlockOption::AtBlockHash(hash) => {
            let number = view.number_of(hash)?.ok_or_else(RpcError::unknown_block)?;
            (number, number)
        }
        FilterBlockOption::Range { from_block, to_block } => (
            tags::height(view, from_block.unwrap_or_default()),
            tags::height(view, to_block.unwrap_or_default()),
        ),
    };
    if last > view.head().number() {
        return Err(RpcError::invalid_params("block range extends beyond current head block"));
    }
    if last.saturating_sub(first) >= MAX_BLOCKS {
        return Err(RpcError::limit(format!("a search may span {MAX_BLOCKS} blocks")));
    }

    let (mut logs, mut scanned_bytes, mut data_bytes) = (Vec::new(), 0, 0);
    for number in first..=last {
        let (bloom, _) = view.summary_of(number)?.ok_or_else(RpcError::unknown_block)?;
        if bloom.is_zero() || !filter.matches_bloom(bloom) {
            continue;
        }
        let block = view.block(number)?.ok_or_else(RpcError::unknown_block)?;
        let found = in_block(&block, filter)?;
        scanned_bytes += block.size_bytes();
        data_bytes += found.iter().map(|log| log.data().data.len()).sum::<usize>();
        logs.extend(found);
        // One block is always answered: the caller could not ask for less.
        let too_much =
            scanned_bytes > MAX_SCANNED_BYTES || logs.len() > MAX_LOGS || data_bytes > MAX_LOG_DATA_BYTES;
        if too_much && number > first {
            return Err(RpcError::limit(format!("too many logs: try blocks {first} to {}", number - 1)));
        }
    }
    Ok(logs)
}

pub fn in_block(block: &Block, filter: &Filter) -> Result<Vec<Log>, StoreError> {
    let mut found = Vec::new();
    for (position, executed) in block.body.iter().enumerate() {
        if filter.matches_bloom(executed.bloom) {
            let receipt = executed.receipt()?;
            let matching = receipt.logs().iter().zip(0..).filter(|(log, _)| filter.matches(log));
            found.extend(matching.map(|(log, offset)| render::log(block, position, offset, log.clone())));
        }
    }
    Ok(found)
}
