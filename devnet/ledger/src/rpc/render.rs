//! Blocks, transactions, receipts and logs in the shapes that JSON-RPC gives them.

use alloy_consensus::Transaction as _;
use alloy_consensus::transaction::Recovered;
use alloy_primitives::U256;
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::{self as eth, BlockTransactions};

use crate::block::Block;
use crate::evm::BASE_FEE_WEI;
use crate::store::StoreError;
use crate::transaction::Transaction;

pub fn header(block: &Block) -> eth::Header {
    let size = block.header.length() + block.body.iter().map(|tx| tx.raw_transaction.len()).sum::<usize>();
    eth::Header {
        hash: block.hash,
        inner: block.header.clone(),
        total_difficulty: Some(U256::ZERO),
        size: Some(U256::from(size)),
    }
}

pub fn block(block: &Block, full: bool) -> Result<eth::Block, StoreError> {
    let transactions = if full {
        let all = (0..block.body.len()).map(|position| included_transaction(block, position));
        BlockTransactions::Full(all.collect::<Result<_, _>>()?)
    } else {
        BlockTransactions::Hashes(block.body.iter().map(|executed| executed.hash).collect())
    };
    Ok(eth::Block {
        header: header(block),
        uncles: Vec::new(),
        transactions,
        withdrawals: Some(Default::default()),
    })
}

pub fn pending_transaction(tx: &Transaction) -> eth::Transaction {
    eth::Transaction {
        inner: Recovered::new_unchecked(tx.envelope.clone(), tx.sender),
        block_hash: None,
        block_number: None,
        block_timestamp: None,
        transaction_index: None,
        effective_gas_price: Some(gas_price(tx)),
    }
}

pub fn included_transaction(block: &Block, position: usize) -> Result<eth::Transaction, StoreError> {
    Ok(eth::Transaction {
        block_hash: Some(block.hash),
        block_number: Some(block.number()),
        block_timestamp: Some(block.header.timestamp),
        transaction_index: Some(position as u64),
        ..pending_transaction(&block.body[position].transaction()?)
    })
}

pub fn receipt(block: &Block, position: usize) -> Result<eth::TransactionReceipt, StoreError> {
    let executed = &block.body[position];
    let tx = executed.transaction()?;
    let mut offsets = 0..;
    let locate = |inner| log(block, position, offsets.next().unwrap_or_default(), inner);
    Ok(eth::TransactionReceipt {
        inner: executed.receipt()?.map_logs(locate),
        transaction_hash: tx.hash,
        transaction_index: Some(position as u64),
        block_hash: Some(block.hash),
        block_number: Some(block.number()),
        gas_used: executed.gas_used,
        effective_gas_price: gas_price(&tx),
        blob_gas_used: None,
        blob_gas_price: None,
        from: tx.sender,
        to: tx.envelope.to(),
        contract_address: tx.envelope.is_create().then(|| tx.sender.create(tx.nonce())),
    })
}

/// The log at `offset` among those of the transaction at `position`.
pub fn log(block: &Block, position: usize, offset: u64, inner: alloy_primitives::Log) -> eth::Log {
    let executed = &block.body[position];
    eth::Log {
        inner,
        block_hash: Some(block.hash),
        block_number: Some(block.number()),
        block_timestamp: Some(block.header.timestamp),
        transaction_hash: Some(executed.hash),
        transaction_index: Some(position as u64),
        log_index: Some(executed.first_log_index + offset),
        removed: false,
    }
}

fn gas_price(tx: &Transaction) -> u128 {
    tx.envelope.effective_gas_price(Some(BASE_FEE_WEI))
}
