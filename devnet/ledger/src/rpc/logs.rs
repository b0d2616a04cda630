//! `eth_getLogs`. There is no log index: blooms and fingerprints say what to read. A search that
//! would pass a limit fails, so a partial answer is never mistaken for a whole one.

use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};

use super::error::RpcError;
use super::render::{self, Included, for_each_transaction};
use super::tags;
use crate::chain::Chain;
use crate::record::{Chunk, fingerprint};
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
    let may_match = chunk_filter(filter);
    for number in first..=last {
        // An old view keeps blocks in memory at no charge. Final blocks are the same in every later one.
        if number <= view.finalized() {
            view = chain.view();
        }
        let (bloom, _) = view.summary_of(number)?.ok_or_else(RpcError::unknown_block)?;
        if bloom.is_zero() || !filter.matches_bloom(bloom) {
            continue;
        }
        let block = view.reader(number)?.ok_or_else(RpcError::unknown_block)?;
        let mut take = |read_bytes: usize, logs: Vec<Log>| {
            scanned_bytes += read_bytes;
            count += logs.len();
            data_bytes += logs.iter().map(|log| log.data().data.len()).sum::<usize>();
            // These limits spare the first block: the caller could not ask for less.
            let too_much =
                scanned_bytes > MAX_SCANNED_BYTES || count > MAX_LOGS || data_bytes > MAX_LOG_DATA_BYTES;
            if too_much && number > first {
                return Err(RpcError::limit(format!("too many logs: try blocks {first} to {}", number - 1)));
            }
            logs.into_iter().try_for_each(&mut found)
        };
        take(block.directory_bytes(), Vec::new())?;
        for_each_transaction(&block, &may_match, |tx| take(tx.executed.size_bytes(), matching(tx, filter)?))?;
    }
    Ok(())
}

/// Whether a chunk has one of the filter's addresses, and one of each of its sets of topics.
fn chunk_filter(filter: &Filter) -> impl Fn(&Chunk) -> bool + use<> {
    let addresses = filter.address.iter().map(|address| fingerprint(&address[..])).collect();
    let topics = filter.topics.iter().map(|set| set.iter().map(|topic| fingerprint(&topic[..])).collect());
    let sets: Vec<Vec<_>> = topics.chain([addresses]).collect();
    move |chunk| sets.iter().all(|set| set.is_empty() || set.iter().any(|it| chunk.may_log(it)))
}

pub fn matching(tx: Included<'_>, filter: &Filter) -> Result<Vec<Log>, StoreError> {
    if !filter.matches_bloom(tx.executed.bloom) {
        return Ok(Vec::new());
    }
    let receipt = tx.executed.receipt()?;
    let matching = receipt.logs().iter().zip(0..).filter(|(log, _)| filter.matches(log));
    Ok(matching.map(|(log, offset)| render::log(tx, offset, log.clone())).collect())
}
