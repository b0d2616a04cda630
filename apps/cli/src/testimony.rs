//! Tells a lone bundled ledger what only its key nodes know: see [`Testimony`].

use std::{
    convert::Infallible,
    fs,
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::U256;
use serde_json::json;
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_ledger::{RESTORE_MARK_SLOT, Testimony};
use veilpay_node::{Context, whole_file};

/// In the data folder.
const MARK_FILE: &str = "restore-mark";
const EVERY: Duration = Duration::from_secs(1);
const TO_ANOTHER_KIND_OF_LEDGER_EVERY: Duration = Duration::from_secs(600);

pub async fn keep_testifying(ctx: &Context, rpc: &Rpc) -> Infallible {
    let (file, contracts) = (ctx.data_dir.join(MARK_FILE), ctx.network.contracts);
    let mut testimony = Testimony {
        committees: contracts.committees,
        deployed_at: contracts.founding.map_or(ctx.network.deployed_at, |founding| founding.since),
        restore_mark: fs::read_to_string(&file).ok().and_then(|mark| mark.parse().ok()).unwrap_or(0),
        unix_time_s: 0,
    };
    let mut has_served = false;
    loop {
        // Only a node that has begun to serve has accepted the chain. One that it meets later may yet make it halt.
        if !has_served
            && ctx.is_serving()
            && let Ok(mark) = restore_mark(rpc).await
        {
            has_served = true;
            if mark > testimony.restore_mark {
                testimony.restore_mark = mark;
                let file = file.clone();
                // Others report a disk that fails.
                spawn_blocking(move || {
                    whole_file::replace(&file, whole_file::PUBLIC, mark.to_string().as_bytes())
                });
            }
        }
        testimony.unix_time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let signed = json!([testimony, ctx.identity.sign(testimony.hash())]);
        sleep(match rpc.request::<bool>(Testimony::METHOD, signed).await {
            Err(RpcError::Rejected(refusal)) if refusal.is_unknown_method() => {
                TO_ANOTHER_KIND_OF_LEDGER_EVERY
            }
            _ => EVERY,
        })
        .await;
    }
}

async fn restore_mark(rpc: &Rpc) -> Result<u64, RpcError> {
    let (holder, slot) = RESTORE_MARK_SLOT;
    Ok(rpc.request::<U256>("eth_getStorageAt", json!([holder, slot, Tag::Latest])).await?.saturating_to())
}
