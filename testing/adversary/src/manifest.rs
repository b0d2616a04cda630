//! Fetches a whole manifest, which an operator gives out a page at a time.

use std::time::Duration;

use veilpay_node::{Peer, PeerError};
use veilpay_protocol::{BatchId, Vote, wire::AskManifest};

/// `None` if the operator has not completed the batch. Nothing is checked, and `timeout` is for each page.
pub async fn fetch(
    operator: &Peer,
    batch: BatchId,
    timeout: Duration,
) -> Result<Option<Vec<Vote>>, PeerError> {
    let (mut manifest, mut call) = (Vec::new(), AskManifest { batch, page: 0 });
    while let Some(page) = operator.call(&call, timeout).await? {
        manifest.extend(page.votes);
        if page.is_last {
            return Ok(Some(manifest));
        }
        call.page += 1;
    }
    Ok(None)
}
