//! `eth_getLogs`. There is no log index: blooms say which blocks and receipts to read. A search that
//! would pass a limit fails, so a partial answer is never mistaken for a whole one.

use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};

use super::error::RpcError;
use super::{render, tags};
use crate::block::Block;
use crate::chain::Chain;
use crate::store::StoreError;

const MAX_BLOCKS: u64 = 1_000_000;
const MAX_SCANNED_BYTES: usize = 2 << 30;
const MAX_LOGS: usize = 200_000;
const MAX_LOG_DATA_BYTES: usize = 128 << 20;

/// Hands the matching logs to `found`, in order. If the search fails, they are not all.
pub fn search(
    chain: &Chain,
    filter: &Filter,
    mut found: impl FnMut(Log) -> Result<(), RpcError>,
) -> Result<(), RpcError> {
    let mut view = chain.view();
    let (first, last) = match filter.block_option {
        FilterBlockOption::AtBlockHash(hash) => {
            let number = view.number_of(hash)?.ok_or_else(RpcError::unknown_block)?;
            (number, number)
        }
        FilterBlockOption::Range { from_block, to_block } => (
            tags::height(&view, from_block.unwrap_or_default()),
            tags::height(&view, to_block.unwrap_or_default()),
        ),
    };
    if last > view.head().number() {
        return Err(RpcError::invalid_params("block range extends beyond current head block"));
    }
    if last.saturating_sub(first) >= MAX_BLOCKS {
        return Err(RpcError::limit(format!("a search may span {MAX_BLOCKS} blocks")));
    }

    let (mut count, mut scanned_bytes, mut data_bytes) = (0, 0, 0);
    for number in first..=last {
        // An old view keeps blocks in memory at no charge. Final blocks are the same in every later one.
        if number <= view.finalized() {
            view = chain.view();
        }
        let (bloom, _) = view.summary_of(number)?.ok_or_else(RpcError::unknown_block)?;
        if bloom.is_zero() || !filter.matches_bloom(bloom) {
            continue;
        }
        let block = view.block(number)?.ok_or_else(RpcError::unknown_block)?;
        scanned_bytes += block.size_bytes();
        for logs in in_block(&block, filter) {
            let logs = logs?;
            count += logs.len();
            data_bytes += logs.iter().map(|log| log.data().data.len()).sum::<usize>();
            // These limits spare the first block: the caller could not ask for less.
            let too_much =
                scanned_bytes > MAX_SCANNED_BYTES || count > MAX_LOGS || data_bytes > MAX_LOG_DATA_BYTES;
            if too_much && number > first {
                return Err(RpcError::limit(format!("too many logs: try blocks {first} to {}", number - 1)));
            }
            logs.into_iter().try_for_each(&mut found)?;
        }
    }
    Ok(())
}

/// The matching logs of each transaction. Only one receipt is decoded at a time.
pub fn in_block(block: &Block, filter: &Filter) -> impl Iterator<Item = Result<Vec<Log>, StoreError>> {
    block.body.iter().enumerate().map(move |(position, executed)| {
        if !filter.matches_bloom(executed.bloom) {
            return Ok(Vec::new());
        }
        let receipt = executed.receipt()?;
        let matching = receipt.logs().iter().zip(0..).filter(|(log, _)| filter.matches(log));
        Ok(matching.map(|(log, offset)| render::log(block, position, offset, log.clone())).collect())
    })
}
