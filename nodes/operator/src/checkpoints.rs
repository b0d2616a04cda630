//! Looks up checkpoints on the ledger.

use std::collections::BTreeMap;

use veilpay_chain::{RpcError, Tag};
use veilpay_protocol::{B256, BatchId};

use crate::Operator;

/// The roots of those of these batches that a final block has recorded.
pub async fn final_roots(
    operator: &Operator,
    batches: &[BatchId],
) -> Result<BTreeMap<BatchId, B256>, RpcError> {
    let roots =
        operator.rpc.roots_of(operator.ctx.network.contracts.checkpoints, batches, Tag::Finalized).await?;
    Ok(batches.iter().copied().zip(roots).filter(|(_, root)| !root.is_zero()).collect())
}
