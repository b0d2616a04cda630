//! A lone ledger whose folder has moved waits for a node's certificate, and here the nodes start after it.

use std::{convert::Infallible, fs};

use alloy_primitives::Bytes;
use anyhow::{Result, ensure};
use serde_json::json;
use veilpay_chain::Rpc;

use crate::{Plan, Role, nodes::POLL};

/// Shows their certificates for them whenever the ledger asks, and fails if none will do.
pub(crate) async fn vouch_for_the_ledger(plan: &Plan) -> Result<Infallible> {
    let Some(ledger) = plan.nodes_of(Role::Ledger).next() else { return std::future::pending().await };
    let (rpc, http) = (Rpc::new(ledger.direct_url())?, veilpay_node::http::client());
    let is_in_doubt = async || {
        let answer = async { http.get(format!("{}/readyz", ledger.direct_url())).send().await?.text().await };
        answer.await.is_ok_and(|why| why.contains("its folder is the newest"))
    };
    loop {
        tokio::time::sleep(POLL).await;
        if !is_in_doubt().await {
            continue;
        }
        let mut has_seen_all = true;
        let held = plan.nodes().filter_map(|node| fs::read(node.data_dir().join("certificates")).ok());
        for held in Vec::from_iter(held) {
            let shown = rpc.request::<Bytes>("ledger_exchangeCertificates", json!([Bytes::from(held)]));
            has_seen_all &= shown.await.is_ok();
        }
        ensure!(
            !has_seen_all || !is_in_doubt().await,
            "the ledger's folder has moved, and no other node's shows that it is not an old copy. If you know that no \
             newer one exists, create the file {}",
            ledger.data_dir().join("blocks.newest").display()
        );
    }
}
