//! The ledger as the gateway sees it: real blocks with made-up payments added, and a state that agrees with them.

use std::{collections::HashMap, sync::Arc, sync::OnceLock, time::Duration};

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::{SolCall, SolValue};
use anyhow::Result;
use axum::{
    Json, Router,
    body::to_bytes,
    extract::{Request, WebSocketUpgrade, ws::WebSocket},
    middleware::{Next, from_fn},
    response::IntoResponse,
    routing::get,
    serve::ListenerExt,
};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{net::TcpListener, runtime::Builder, sync::watch, task::block_in_place, time::sleep};
use veilpay_chain::{Header, Rpc, Tag};
use crate::feed::{Feed, receipt_of};
use veilpay_protocol::{
    Address, B256, Handle,
    abi::{Checkpoints::rootOfCall, Decryption, Executor::Access},
};

use crate::{
    Args,
    payments::{Payment, Workers},
};

/// Added to every call that the gateway makes.
pub const ROUND_TRIP: Duration = Duration::from_millis(2);
const TIME_TO_CHECK_A_READ: Duration = Duration::from_micros(50);
const POLL: Duration = Duration::from_millis(10);
const PROBE: &str = include_str!("../../../contracts/artifacts/CallProbe.bin");

pub struct Chain {
    pub workers: Workers,
    /// The head's number, and the finalized block's.
    pub tips: watch::Sender<(u64, u64)>,
    /// The block before the first payments.
    start: OnceLock<u64>,
    rpc: Rpc,
    feed: Arc<Feed>,
    executor: Address,
    /// Of the one checkpoint, which has all old values.
    root: B256,
    probe: Vec<u8>,
    headers: Mutex<HashMap<B256, Header>>,
}

impl Chain {
    /// It serves on threads of its own, since writing a full block would hold up the readers.
    pub fn serve(listener: TcpListener, rpc: Rpc, executor: Address, root: B256) -> Result<Arc<Self>> {
        let (feed, router) = Feed::router(rpc.clone());
        let (tips, start, headers) = Default::default();
        let (workers, probe) = (Workers::generate(), hex::decode(PROBE)?);
        let chain = Arc::new(Self { workers, tips, start, rpc, feed, executor, root, probe, headers });
        let state = chain.clone();
        let router = router.layer(from_fn(move |request, next| state.clone().intercept(request, next)));
        let mut tips = chain.tips.subscribe();
        let announce = async move |mut socket: WebSocket| {
            while tips.changed().await.is_ok() && socket.send("eth_subscription".into()).await.is_ok() {}
        };
        let subscribe = get(async move |upgrade: WebSocketUpgrade| upgrade.on_upgrade(announce));
        let router = Router::new().route("/", subscribe.fallback_service(router));
        let (listener, runtime) =
            (listener.into_std()?, Builder::new_multi_thread().worker_threads(4).enable_all().build()?);
        let serve = async move {
            axum::serve(TcpListener::from_std(listener)?.tap_io(|it| _ = it.set_nodelay(true)), router).await
        };
        std::thread::spawn(move || runtime.block_on(serve));
        tokio::spawn(chain.clone().watch_tips());
        Ok(chain)
    }

    /// Fills the coming blocks, and returns a block before the first.
    pub async fn pay(&self, args: &Args) {
        let receipt = |second| {
            let payments = (0..args.payments).map(|index| Payment { second, index });
            receipt_of(payments.flat_map(|it| it.logs(&self.workers, self.executor)).collect())
        };
        let receipts: Vec<_> =
            block_in_place(|| (1..=args.seconds as u32).into_par_iter().map(receipt).collect());
        let start = *self.start.get_or_init(|| self.tips.borrow().0 + 1);
        self.feed.schedule(start + 1, receipts.into_iter());
        self.until_included(0).await;
    }

    pub async fn until_included(&self, second: u32) {
        _ = self.tips.subscribe().wait_for(|&(head, _)| head >= self.block_of(second)).await;
    }

    pub async fn until_final(&self, second: u32) {
        _ = self.tips.subscribe().wait_for(|&(_, finalized)| self.holds(finalized, second)).await;
    }

    /// The latest second of the run whose block is final.
    pub fn final_second(&self) -> u64 {
        self.tips.borrow().1.saturating_sub(self.block_of(0))
    }

    pub fn block_of(&self, second: u32) -> u64 {
        self.start.get().map_or(u64::MAX, |start| start + u64::from(second))
    }

    fn holds(&self, block: u64, second: u32) -> bool {
        second == 0 || block >= self.block_of(second)
    }

    async fn watch_tips(self: Arc<Self>) {
        loop {
            if let Ok((head, finalized)) =
                tokio::try_join!(self.rpc.header(Tag::Latest), self.rpc.header(Tag::Finalized))
            {
                let new = (head.number, finalized.number);
                self.tips.send_if_modified(|tips| std::mem::replace(tips, new) != new);
            }
            sleep(POLL).await;
        }
    }

    async fn intercept(self: Arc<Self>, request: Request, next: Next) -> impl IntoResponse {
        let (parts, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
        let call: Value = serde_json::from_slice(&body).unwrap_or_default();
        sleep(ROUND_TRIP).await;
        match self.made_up_result(&call["params"]).await {
            Some(result) => Json(json!({ "id": call["id"], "result": Bytes::from(result) })).into_response(),
            None => next.run(Request::from_parts(parts, body.into())).await,
        }
    }

    /// `None` for all calls but those for a checkpoint's root, and access checks.
    async fn made_up_result(&self, params: &Value) -> Option<Vec<u8>> {
        let data = Bytes::deserialize(&params[0]["data"]).ok()?;
        if data.starts_with(&rootOfCall::SELECTOR) {
            return Some(self.root.to_vec());
        }
        let (_, inputs) =
            <(Address, Vec<Bytes>)>::abi_decode_params(data.strip_prefix(&self.probe[..])?).ok()?;
        let reads = Decryption::mayReadCall::abi_decode(inputs.first()?).ok()?.reads;
        let block = self.header(B256::deserialize(&params[1]["blockHash"]).ok()?).await?;
        let access = |read: &Decryption::Read| {
            let payment = Payment::of(Handle(read.handles[0]));
            let (is_paid, grantors) =
                (self.holds(block.number, payment.second), vec![payment.grantor(); read.handles.len()]);
            Access { isAllowed: is_paid, isPermanent: is_paid, isPublic: false, grantors }
        };
        let output = Decryption::mayReadCall::abi_encode_returns(&reads.iter().map(access).collect());
        sleep(TIME_TO_CHECK_A_READ * reads.len() as u32).await;
        Some((block.number, block.parent, block.timestamp, vec![Bytes::from(output)]).abi_encode_params())
    }

    async fn header(&self, hash: B256) -> Option<Header> {
        if let Some(known) = self.headers.lock().get(&hash) {
            return Some(known.clone());
        }
        let header = self.rpc.header(Tag::Hash(hash)).await.ok()?;
        Some(self.headers.lock().entry(hash).or_insert(header).clone())
    }
}
