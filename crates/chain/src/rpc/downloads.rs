//! Lets those who want the same block at the same time share one download.
//!
//! A process that sends transactions follows the chain twice, for its events and for its receipts, and a full block has
//! many megabytes. Nothing is kept once the last of them has it.

use std::sync::{Arc, Weak};

use alloy_primitives::B256;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Receipts, RpcError};

/// By the root that the receipts are checked against.
#[derive(Debug, Default)]
pub(super) struct Downloads(Mutex<Vec<(B256, Weak<OnceCell<Receipts>>)>>);

impl Downloads {
    /// Runs `download` only if no other is under way, or if that one fails or is given up.
    pub async fn share(
        &self,
        root: B256,
        download: impl Future<Output = Result<Receipts, RpcError>>,
    ) -> Result<Receipts, RpcError> {
        self.cell_of(root).get_or_try_init(|| download).await.cloned()
    }

    fn cell_of(&self, root: B256) -> Arc<OnceCell<Receipts>> {
        let mut all = self.0.lock();
        all.retain(|(_, cell)| cell.strong_count() > 0);
        let under_way = all.iter().filter(|(other, _)| *other == root).find_map(|(_, cell)| cell.upgrade());
        under_way.unwrap_or_else(|| {
            let cell = Arc::default();
            all.push((root, Arc::downgrade(&cell)));
            cell
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_download_serves_all_who_wait_for_its_block_but_a_failure_serves_nobody_else() {
        let (downloads, count) = (Downloads::default(), &Cell::new(0));
        let get = |block, succeeds: bool| {
            downloads.share(B256::repeat_byte(block), async move {
                count.set(count.get() + 1);
                tokio::task::yield_now().await;
                succeeds.then(Receipts::default).ok_or(RpcError::Missing)
            })
        };
        let (first, same, other) = futures::join!(get(1, true), get(1, false), get(2, false));
        assert_eq!((first.is_ok(), same.is_ok(), other.is_ok(), count.take()), (true, true, false, 2));

        let (failed, next) = futures::join!(get(1, false), get(1, true));
        assert_eq!((failed.is_ok(), next.is_ok(), count.take()), (false, true, 2));
    }
}
