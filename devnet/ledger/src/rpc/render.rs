//! Blocks, transactions, receipts and logs in the shapes that JSON-RPC gives them.

use alloy_consensus::Transaction as _;
use alloy_consensus::transaction::Recovered;
use alloy_primitives::U256;
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::{self as eth, BlockTransactions};

use crate::block::Executed;
use crate::block_reader::BlockReader;
use crate::limits::BASE_FEE_WEI;
use crate::record::Chunk;
use crate::store::StoreError;
use crate::transaction::Transaction;

pub fn header(block: &BlockReader) -> eth::Header {
    eth::Header {
        hash: block.hash(),
        inner: block.header().clone(),
        total_difficulty: Some(U256::ZERO),
        size: Some(U256::from(block.header().length() + block.transactions_bytes())),
    }
}

pub fn block(block: &BlockReader, full: bool) -> Result<eth::Block, StoreError> {
    let transactions = if full {
        let mut all = Vec::new();
        for_each_transaction(block, |_| true, |tx| included_transaction(tx).map(|tx| all.push(tx)))?;
        BlockTransactions::Full(all)
    } else {
        BlockTransactions::Hashes(block.transaction_hashes())
    };
    Ok(eth::Block {
        header: header(block),
        uncles: Vec::new(),
        transactions,
        withdrawals: Some(Default::default()),
    })
}

/// A transaction in its block.
#[derive(Clone, Copy)]
pub struct Included<'a> {
    pub block: &'a BlockReader,
    pub position: usize,
    pub executed: &'a Executed,
}

/// See [`BlockReader::parts`].
pub fn for_each_transaction<E: From<StoreError>>(
    block: &BlockReader,
    is_wanted: impl Fn(&Chunk) -> bool,
    mut visit: impl FnMut(Included<'_>) -> Result<(), E>,
) -> Result<(), E> {
    for part in block.parts(is_wanted) {
        let (first, transactions) = part?;
        (first..)
            .zip(&*transactions)
            .try_for_each(|(position, executed)| visit(Included { block, position, executed }))?;
    }
    Ok(())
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

pub fn included_transaction(
    Included { block, position, executed }: Included<'_>,
) -> Result<eth::Transaction, StoreError> {
    Ok(eth::Transaction {
        block_hash: Some(block.hash()),
        block_number: Some(block.header().number),
        block_timestamp: Some(block.header().timestamp),
        transaction_index: Some(position as u64),
        ..pending_transaction(&executed.transaction()?)
    })
}

pub fn receipt(included: Included<'_>) -> Result<eth::TransactionReceipt, StoreError> {
    let Included { block, position, executed } = included;
    let tx = executed.transaction()?;
    let mut offsets = 0..;
    let locate = |inner| log(included, offsets.next().unwrap_or_default(), inner);
    Ok(eth::TransactionReceipt {
        inner: executed.receipt()?.map_logs(locate),
        transaction_hash: tx.hash,
        transaction_index: Some(position as u64),
        block_hash: Some(block.hash()),
        block_number: Some(block.header().number),
        gas_used: executed.gas_used,
        effective_gas_price: gas_price(&tx),
        blob_gas_used: None,
        blob_gas_price: None,
        from: tx.sender,
        to: tx.envelope.to(),
        contract_address: tx.envelope.is_create().then(|| tx.sender.create(tx.nonce())),
    })
}

/// The log at `offset` among those of its transaction.
pub fn log(
    Included { block, position, executed }: Included<'_>,
    offset: u64,
    inner: alloy_primitives::Log,
) -> eth::Log {
    eth::Log {
        inner,
        block_hash: Some(block.hash()),
        block_number: Some(block.header().number),
        block_timestamp: Some(block.header().timestamp),
        transaction_hash: Some(executed.hash),
        transaction_index: Some(position as u64),
        log_index: Some(executed.first_log_index + offset),
        removed: false,
    }
}

fn gas_price(tx: &Transaction) -> u128 {
    tx.envelope.effective_gas_price(Some(BASE_FEE_WEI))
}
