//! Looks up checkpoints on the ledger.

use std::collections::BTreeMap;

use veilpay_chain::{RpcError, Tag};
use veilpay_protocol::{B256, BatchId, abi::Checkpoints};

use crate::Operator;

/// Hosted endpoints refuse longer batches.
const CALLS_AT_ONCE: usize = 100;

/// The roots of those of these batches that a final block has recorded.
pub async fn final_roots(
    operator: &Operator,
    batches: &[BatchId],
) -> Result<BTreeMap<BatchId, B256>, RpcError> {
    let (contract, mut found) = (operator.ctx.network.contracts.checkpoints, BTreeMap::new());
    for batches in batches.chunks(CALLS_AT_ONCE) {
        let calls: Vec<_> = batches.iter().map(|batch| Checkpoints::rootOfCall { batch: batch.0 }).collect();
        let roots = operator.rpc.call_each(contract, &calls, Tag::Finalized).await?;
        found.extend(batches.iter().copied().zip(roots).filter(|(_, root)| !root.is_zero()));
    }
    Ok(found)
}
