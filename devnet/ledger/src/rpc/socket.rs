//! JSON-RPC over WebSocket, with `newHeads` and `logs` subscriptions.
//!
//! Nothing is queued for a subscriber. Each connection compares the chain with what it last told its
//! client, a block at a time, and one that has fallen too far behind to be told everything is closed. That happens
//! at once, however busy the connection is, or each could keep other blocks in memory.
//!
//! No message can be marked as stale. So a node that is out of touch answers none, and before long closes its sockets.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U64;
use alloy_rpc_types_eth::Filter;
use anyhow::{Context, bail, ensure};
use axum::body::Body;
use axum::extract::{ConnectInfo, Extension, Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::{self, Message};
use veilpay_node::{Hold, Meter, caller_at};

use super::envelope::{Answer, Call, answer, respond};
use super::error::RpcError;
use super::{UNREADY_AFTER, is_stale, logs, methods, render, require_ready};
use crate::block::Block;
use crate::block_reader::BlockReader;
use crate::node::Node;
use crate::view::View;

const MAX_MESSAGE_BYTES: usize = 10 << 20;
/// A longer message is sent in several frames, since the socket copies each into a buffer that never shrinks.
const FRAME_BYTES: usize = 1 << 20;
const MAX_SUBSCRIPTIONS: usize = 32;
/// A filter is kept in sets, which take up to this many times the size of its text.
const FILTER_BYTES_PER_BYTE: usize = 4;
/// A log that waits to be sent, without its data.
const LOG_BYTES: usize = 512;
const SUBSCRIPTION_BYTES: usize = 4 << 10;
const SEND_TIMEOUT: Duration = Duration::from_secs(10);
const TOO_FAR_BEHIND: &str = "the subscriber fell too far behind";

#[derive(Clone)]
enum Topic {
    Heads,
    Logs(Arc<Filter>),
}

#[derive(Default)]
struct Subscriptions {
    last_id: u64,
    topics: BTreeMap<u64, (Topic, Arc<Hold>)>,
}

impl Subscriptions {
    fn subscribe(&mut self, call: &Call, mut hold: Hold) -> Answer {
        if self.topics.len() >= MAX_SUBSCRIPTIONS {
            return Err(RpcError::limit(format!("a connection may have {MAX_SUBSCRIPTIONS} subscriptions")));
        }
        if !hold.take(SUBSCRIPTION_BYTES + FILTER_BYTES_PER_BYTE * call.size_bytes()) {
            return Err(RpcError::limit("the node has no room for a subscription"));
        }
        let topic = match call.param::<String>(0)?.as_str() {
            "newHeads" => Topic::Heads,
            "logs" => Topic::Logs(Arc::new(call.param::<Option<Filter>>(1)?.unwrap_or_default())),
            _ => return Err(RpcError::invalid_params("only newHeads and logs can be subscribed to")),
        };
        self.last_id += 1;
        self.topics.insert(self.last_id, (topic, Arc::new(hold)));
        answer(U64::from(self.last_id))
    }

    fn unsubscribe(&mut self, call: &Call) -> Answer {
        answer(self.topics.remove(&call.param::<U64>(0)?.to()).is_some())
    }
}

/// The last block of which a client has heard, and those before it that a reorganization may still replace.
/// Nobody is charged for them, so this keeps no whole view. It is never empty.
struct Told(VecDeque<Arc<Block>>);

impl Told {
    fn all_of(view: &View) -> Self {
        Self(view.recent().filter(|block| block.number() >= view.settled()).cloned().collect())
    }

    fn last(&self) -> &Block {
        &self.0[self.0.len() - 1]
    }

    fn is_forgotten_by(&self, view: &View) -> bool {
        view.indexed() > self.last().number()
    }

    /// Moves one block towards the head of `view`. It returns that block, and whether it was removed.
    fn step(&mut self, view: &View) -> Option<(Arc<Block>, bool)> {
        let number = self.last().number();
        if !view.is_recent(number, self.last().hash) {
            let can_go_back = self.0.len() > 1 && !self.is_forgotten_by(view);
            return self.0.pop_back_if(|_| can_go_back).map(|block| (block, true));
        }
        let next = view.recent_block(number + 1)?;
        self.0.retain(|block| block.number() >= view.settled());
        self.0.push_back(next.clone());
        Some((next.clone(), false))
    }
}

/// The server library's own WebSocket cannot send a message in several frames.
pub async fn upgrade(
    State(node): State<Arc<Node>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Extension(meter): Extension<Meter>,
    mut request: Request,
) -> Result<Response, StatusCode> {
    require_ready(&node)?;
    if is_stale(&node) {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    let caller = caller_at(from.ip());
    let response = create_response_with_body(&request, Body::empty).map_err(|_| StatusCode::BAD_REQUEST)?;
    let upgraded = request.extensions_mut().remove::<OnUpgrade>().ok_or(StatusCode::UPGRADE_REQUIRED)?;
    let config = meter.websocket_config(MAX_MESSAGE_BYTES);
    tokio::spawn(async move {
        let Ok(io) = upgraded.await else { return };
        let socket = WebSocketStream::from_raw_socket(TokioIo::new(io), Role::Server, Some(config)).await;
        let (unsent, cut_off, subscriptions) = (meter.hold(), meter.cut_off(), Mutex::default());
        let connection = Connection { node: node.clone(), caller, socket, meter, unsent, subscriptions };
        tokio::select! {
            ended = connection.serve() => if let Err(error) = ended {
                tracing::debug!(%error, "closed a WebSocket");
            },
            () = cut_off => {}
            () = lose_touch(&node) => {}
            () = node.shutdown.cancelled() => {}
        }
    });
    Ok(response)
}

/// Subscriptions outlast an election.
async fn lose_touch(node: &Node) {
    while let Some(left) = UNREADY_AFTER.checked_sub(node.out_of_touch_for()) {
        sleep(left).await;
    }
}

struct Connection {
    node: Arc<Node>,
    caller: IpAddr,
    socket: WebSocketStream<TokioIo<Upgraded>>,
    meter: Meter,
    /// For the longest frame or notification so far, and for the socket's buffer, which stays that large.
    unsent: Hold,
    subscriptions: Mutex<Subscriptions>,
}

impl Connection {
    async fn serve(mut self) -> anyhow::Result<()> {
        let chain = self.node.chain.clone();
        let mut told = Told::all_of(&chain.view());
        loop {
            tokio::select! {
                // Blocks come first, or a subscriber that always has a request waiting would fall behind.
                biased;
                view = chain.when(|view| view.head().hash != told.last().hash) => {
                    if self.subscriptions.lock().topics.is_empty() {
                        told = Told::all_of(&view);
                        continue;
                    }
                    let (block, removed) = told.step(&view).context(TOO_FAR_BEHIND)?;
                    drop(view);
                    tokio::select! {
                        biased;
                        announced = self.announce(block, removed) => announced?,
                        _ = chain.when(|now| told.is_forgotten_by(now)) => bail!(TOO_FAR_BEHIND),
                    }
                }
                message = self.socket.next() => match message.transpose()? {
                    None | Some(Message::Close(_)) => return Ok(()),
                    // Nothing more is read until the pong has left.
                    Some(Message::Ping(_) | Message::Pong(_)) => within_send_timeout(self.socket.flush()).await?,
                    Some(request) => {
                        self.meter.end_message();
                        self.reply(&request.into_data(), &mut told).await?;
                    }
                },
            }
        }
    }

    async fn reply(&mut self, request: &[u8], told: &mut Told) -> anyhow::Result<()> {
        let (node, caller, meter, subscriptions) =
            (&self.node, self.caller, &self.meter, &self.subscriptions);
        let reply = respond(request, meter.hold(), |call| async move {
            match call.method.as_str() {
                "eth_subscribe" => subscriptions.lock().subscribe(&call, meter.hold()),
                "eth_unsubscribe" => subscriptions.lock().unsubscribe(&call),
                _ if is_stale(node) => Err(RpcError::internal("this node is out of touch with the ledger")),
                _ => methods::handle(node.clone(), caller, call, meter.hold()).await,
            }
        });
        let (mut reply, mut seen) = (Box::pin(reply), told.last().hash);
        let chunks = loop {
            let view = tokio::select! {
                reply = &mut reply => break reply.into_chunks(&meter.hold(), false),
                view = node.chain.when(|view| view.head().hash != seen) => view,
            };
            seen = view.head().hash;
            if subscriptions.lock().topics.is_empty() {
                *told = Told::all_of(&view);
            } else {
                ensure!(!told.is_forgotten_by(&view), TOO_FAR_BEHIND);
            }
        };
        drop(reply);
        let chunks = chunks.context("no room for a reply")?;
        self.make_room(chunks.iter().map(Bytes::len).sum::<usize>().min(FRAME_BYTES))?;
        self.send(chunks).await
    }

    async fn announce(&mut self, block: Arc<Block>, removed: bool) -> anyhow::Result<()> {
        let topics = self.subscriptions.lock().topics.clone();
        for (id, (topic, _)) in topics {
            match topic {
                Topic::Heads if removed => {}
                Topic::Heads => self.notify(id, render::header(&BlockReader::Loaded(block.clone()))).await?,
                Topic::Logs(filter) => self.notify_logs(id, block.clone(), filter, removed).await?,
            }
        }
        Ok(())
    }

    async fn notify_logs(
        &mut self,
        id: u64,
        block: Arc<Block>,
        filter: Arc<Filter>,
        removed: bool,
    ) -> anyhow::Result<()> {
        let mut hold = self.meter.hold();
        let search = move || {
            let mut found = Vec::new();
            render::for_each_transaction(
                &BlockReader::Loaded(block),
                |_| true,
                |tx| {
                    let logs = logs::matching(tx, &filter)?;
                    let size_bytes = logs.iter().map(|log| LOG_BYTES + log.data().data.len()).sum();
                    ensure!(hold.take(size_bytes), "no room for a block's logs");
                    found.push(logs);
                    Ok(())
                },
            )?;
            anyhow::Ok((found, hold))
        };
        let (found, _paid) = self.node.lanes.searches.run_for(self.caller, search).await??;
        for mut log in found.into_iter().flatten() {
            log.removed = removed;
            self.notify(id, log).await?;
        }
        Ok(())
    }

    async fn notify(&mut self, id: u64, event: impl Serialize) -> anyhow::Result<()> {
        let params = format!(r#"{{"subscription":"{id:#x}","result":{}}}"#, serde_json::to_string(&event)?);
        let text = format!(r#"{{"jsonrpc":"2.0","method":"eth_subscription","params":{params}}}"#);
        drop(params);
        self.make_room(text.len())?;
        self.send(vec![text.into()]).await
    }

    /// Sends one text message, and lets go of each chunk on the way.
    async fn send(&mut self, chunks: Vec<Bytes>) -> anyhow::Result<()> {
        let frame = |text, kind, is_last| Message::Frame(Frame::message(text, OpCode::Data(kind), is_last));
        let (mut text, mut kind) = (Vec::new(), Data::Text);
        within_send_timeout(async {
            for chunk in chunks {
                for part in chunk.chunks(FRAME_BYTES) {
                    if text.len() + part.len() > FRAME_BYTES {
                        self.socket.send(frame(std::mem::take(&mut text), kind, false)).await?;
                        kind = Data::Continue;
                    }
                    text.extend_from_slice(part);
                }
            }
            self.socket.send(frame(text, kind, true)).await
        })
        .await
    }

    fn make_room(&mut self, message_bytes: usize) -> anyhow::Result<()> {
        ensure!(self.unsent.grow_to(2 * message_bytes), "no room for a message");
        Ok(())
    }
}

async fn within_send_timeout(sending: impl Future<Output = tungstenite::Result<()>>) -> anyhow::Result<()> {
    Ok(timeout(SEND_TIMEOUT, sending).await.context("the client is not reading")??)
}
