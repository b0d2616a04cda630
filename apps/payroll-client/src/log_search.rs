//! Searching many blocks for a log, on a ledger that limits how many one query may span.

use alloy_primitives::{Address, B256};

use crate::{Error, Host, TxLog};

/// Goes through these blocks from the newest, until a log `fits`. It asks for as many at once as the ledger allows.
pub(crate) async fn any_log(
    host: &impl Host,
    address: Address,
    topics: Vec<Option<B256>>,
    (first, last): (u64, u64),
    mut fits: impl AsyncFnMut(u64, TxLog) -> Result<bool, Error>,
) -> Result<bool, Error> {
    let (mut end, mut span) = (last + 1, u64::MAX);
    while end > first {
        let start = end.saturating_sub(span).max(first);
        match host.logs_between((start, end - 1), address, topics.clone()).await {
            Err(_) if end - start > 1 => span = (end - start) / 2,
            found => {
                for (block, log) in found?.into_iter().rev() {
                    if fits(block, log).await? {
                        return Ok(true);
                    }
                }
                (end, span) = (start, span.saturating_add(span / 8 + 1));
            }
        }
    }
    Ok(false)
}
