//! Stands between an operator and a real ledger, and adds one made-up transaction's receipt to chosen blocks.
//!
//! No ledger on one machine executes 5,600 payments a second. This way the operator is the released program, and still
//! fetches, checks and decodes every event, and records real checkpoints.

use std::{collections::BTreeMap, sync::Arc};

use alloy_consensus::{Receipt, ReceiptWithBloom};
use alloy_primitives::{Bloom, Bytes, Log};
use anyhow::Result;
use axum::{Json, Router, extract::State, http::StatusCode, routing::post};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::OnceCell, task::block_in_place};
use veilpay_chain::{Header, Rpc};
use veilpay_node::http;
use veilpay_protocol::B256;

const RAW_RECEIPTS: &str = "debug_getRawReceipts";

pub struct Feed {
    ledger: Rpc,
    by_block: Mutex<BTreeMap<u64, Arc<Extra>>>,
}

struct Extra {
    receipt: Bytes,
    /// The block's hash, and the root of its receipts with this one.
    block: OnceCell<(B256, B256)>,
}

pub fn receipt_of(logs: Vec<Log>) -> Bytes {
    let receipt = Receipt { status: true.into(), cumulative_gas_used: 0, logs };
    alloy_rlp::encode(ReceiptWithBloom { receipt, logs_bloom: Bloom::ZERO }).into()
}

impl Feed {
    pub fn serve(listener: TcpListener, ledger: Rpc) -> Arc<Self> {
        let (feed, router) = Self::router(ledger);
        tokio::spawn(axum::serve(listener, router).into_future());
        feed
    }

    pub fn router(ledger: Rpc) -> (Arc<Self>, Router) {
        let (feed, client) = (Arc::new(Self { ledger, by_block: Mutex::default() }), http::client());
        let relay = async move |State(feed): State<Arc<Self>>, Json(calls): Json<Value>| {
            let reply = async {
                let mut replies =
                    client.post(feed.ledger.url().clone()).json(&calls).send().await?.json().await?;
                feed.amend(&calls, &mut replies).await?;
                anyhow::Ok(Json(replies))
            };
            reply.await.map_err(|_| StatusCode::BAD_GATEWAY)
        };
        (feed.clone(), Router::new().fallback(post(relay)).with_state(feed))
    }

    /// Replaces all that was scheduled. No operator may have seen block `first` yet, or need the earlier ones again.
    pub fn schedule(&self, first: u64, receipts: impl Iterator<Item = Bytes>) {
        let extras = receipts.map(|receipt| Arc::new(Extra { receipt, block: OnceCell::new() }));
        *self.by_block.lock() = (first..).zip(extras).collect();
    }

    async fn amend(&self, calls: &Value, replies: &mut Value) -> Result<()> {
        if calls["method"] == RAW_RECEIPTS {
            let hash = B256::deserialize(&calls["params"][0])?;
            let is_its = |extra: &&Arc<Extra>| extra.block.get().is_some_and(|block| block.0 == hash);
            let extra = self.by_block.lock().values().find(is_its).cloned();
            if let Some((receipts, extra)) = replies["result"].as_array_mut().zip(extra) {
                receipts.push(alloy_primitives::hex::encode_prefixed(&extra.receipt).into());
            }
            return Ok(());
        }
        let replies = match replies {
            Value::Array(batch) => batch.as_mut_slice(),
            one => std::slice::from_mut(one),
        };
        for result in replies.iter_mut().filter_map(|reply| reply.get_mut("result")) {
            let Ok(mut header) = Header::deserialize(&*result) else { continue };
            let Some(extra) = self.by_block.lock().get(&header.number).cloned() else { continue };
            let (_, root) =
                extra.block.get_or_try_init(|| self.root_with(header.hash, &extra.receipt)).await?;
            result["gasUsed"] = json!(format!("{:#x}", extra.receipt.len() * 60));
            header.transactions.push(*root);
            (result["receiptsRoot"], result["transactions"]) = (json!(root), json!(header.transactions));
        }
        Ok(())
    }

    async fn root_with(&self, block: B256, extra: &Bytes) -> Result<(B256, B256)> {
        let mut receipts: Vec<Bytes> = self.ledger.request(RAW_RECEIPTS, json!([block])).await?;
        receipts.push(extra.clone());
        let root = || {
            alloy_trie::root::ordered_trie_root_with_encoder(&receipts, |it, out| out.extend_from_slice(it))
        };
        Ok((block, block_in_place(root)))
    }
}
