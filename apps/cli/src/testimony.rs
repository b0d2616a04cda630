//! Tells a lone bundled ledger what only its key nodes know: see [`Testimony`].

use std::{
    convert::Infallible,
    fs,
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::{B256, U256};
use serde_json::json;
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_ledger::{Acknowledgement, RESTORE_MARK_SLOT, RESTORE_TIME_SLOT, Testimony};
use veilpay_node::{Context, whole_file};

/// In the data folder. It has the mark of the chain on which the node last served, the time of its restore, and since when.
const MARK_FILE: &str = "restore-mark";
const EVERY: Duration = Duration::from_secs(1);

/// A key node, as its ledger hears it.
pub struct Witness<'a> {
    ctx: &'a Context,
    rpc: &'a Rpc,
    testimony: Testimony,
}

impl<'a> Witness<'a> {
    pub fn open(ctx: &'a Context, rpc: &'a Rpc) -> Self {
        let (kept, contracts) = (fs::read(ctx.data_dir.join(MARK_FILE)), ctx.network.contracts);
        let (restore_mark, restored_at_ms, serving_since_ms) =
            serde_json::from_slice(&kept.unwrap_or_default()).unwrap_or_default();
        let testimony = Testimony {
            committees: contracts.committees,
            deployed_at: contracts.founding.map_or(ctx.network.deployed_at, |founding| founding.since),
            restore_mark,
            restored_at_ms,
            serving_since_ms,
            now_ms: 0,
            challenge: B256::ZERO,
        };
        Self { ctx, rpc, testimony }
    }

    /// Also to a ledger that does not know the method, since it may be upgraded at any moment.
    pub async fn keep_testifying(&mut self) -> Infallible {
        let mut has_served = false;
        loop {
            // Only a node that has begun to serve has accepted the chain. One that it meets later may yet make it halt.
            // And this ledger must first have heard of the chain on which the node served before.
            if self.testify().await
                && !has_served
                && self.ctx.is_serving()
                && let Ok(mark) = read(self.rpc, RESTORE_MARK_SLOT.1).await
                && let Ok(restored_at_ms) = read(self.rpc, RESTORE_TIME_SLOT).await
            {
                has_served = true;
                self.note(mark, restored_at_ms);
            }
            sleep(EVERY).await;
        }
    }

    /// Call it before halting too: a node may see that the ledger is old before the ledger does. Says whether the ledger
    /// has heard it, or will not.
    pub async fn testify(&mut self) -> bool {
        // The first call to a ledger that has just started only fetches a challenge.
        for _ in 0..2 {
            self.testimony.now_ms = now_ms();
            let signed = json!([self.testimony, self.ctx.identity.sign(self.testimony.hash())]);
            let answer = self.rpc.request(Testimony::METHOD, signed).await;
            let Ok(Acknowledgement { counted, challenge }) = answer else {
                return matches!(answer, Err(RpcError::Missing | RpcError::Rejected(_)));
            };
            self.testimony.challenge = challenge;
            if counted {
                return true;
            }
        }
        false
    }

    fn note(&mut self, mark: u64, time_ms: u64) {
        let Testimony { restore_mark, restored_at_ms, serving_since_ms, .. } = &mut self.testimony;
        if mark != *restore_mark || *serving_since_ms == 0 {
            (*restore_mark, *restored_at_ms, *serving_since_ms) = (mark, time_ms, now_ms());
            let (file, note) =
                (self.ctx.data_dir.join(MARK_FILE), json!([mark, time_ms, serving_since_ms]).to_string());
            // Others report a disk that fails.
            spawn_blocking(move || whole_file::replace(&file, whole_file::PUBLIC, note.as_bytes()));
        }
    }
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}

async fn read(rpc: &Rpc, slot: U256) -> Result<u64, RpcError> {
    let holder = RESTORE_MARK_SLOT.0;
    Ok(rpc.request::<U256>("eth_getStorageAt", json!([holder, slot, Tag::Latest])).await?.saturating_to())
}
