//! A proxy for the calls that one replica makes to another.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::harness::Client;

/// The first byte of a call that asks for blocks.
const BLOCKS_CALL: u8 = 5;
/// A call that carries a block is longer.
const MAX_HEARTBEAT_BYTES: usize = 100;

#[derive(Clone, Copy)]
pub enum Passage {
    Open,
    /// Calls are swallowed.
    Cut,
    /// Calls arrive, and their replies are swallowed.
    OneWay,
    /// Calls arrive, and their replies are held up for this long.
    Slow(Duration),
    /// Long calls and replies take turns at this rate.
    BytesPerSecond(u32),
    /// An empty replica can copy this many blocks over this link, as if the callee had written no more.
    BlocksThrough(usize),
    /// Calls that ask for blocks are swallowed.
    NoBlocks,
    /// Calls that carry blocks are swallowed, and heartbeats arrive.
    NoEntries,
}

pub struct Link {
    pub url: String,
    shared: Arc<Shared>,
}

struct Shared {
    callee: Client,
    passage: watch::Sender<Passage>,
    wire: tokio::sync::Mutex<()>,
    swallowed: AtomicUsize,
    callers: Mutex<HashSet<SocketAddr>>,
}

impl Link {
    pub fn to(callee: &Client) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (url, passage) =
            (format!("http://{}", listener.local_addr().unwrap()), watch::Sender::new(Passage::Open));
        let shared = Arc::new(Shared {
            callee: callee.clone(),
            passage,
            wire: ().into(),
            swallowed: 0.into(),
            callers: Mutex::default(),
        });
        let router = Router::new().fallback(pass).with_state(shared.clone());
        let router = router.into_make_service_with_connect_info::<SocketAddr>();
        tokio::spawn(axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).into_future());
        Self { url, shared }
    }

    /// Calls that were swallowed before now fail.
    pub fn set(&self, passage: Passage) {
        self.shared.passage.send_replace(passage);
    }

    /// How many have ever carried a call.
    pub fn connections(&self) -> usize {
        self.shared.callers.lock().len()
    }

    pub fn swallowed(&self) -> usize {
        self.shared.swallowed.load(Relaxed)
    }
}

async fn pass(
    State(link): State<Arc<Shared>>,
    ConnectInfo(caller): ConnectInfo<SocketAddr>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Bytes, StatusCode> {
    let (Shared { callee, passage, wire, swallowed, callers }, mut changes) =
        (&*link, link.passage.subscribe());
    callers.lock().insert(caller);
    let deliver = async {
        let reply = callee.http.post(format!("{}{uri}", callee.url)).headers(headers).body(body.clone());
        reply.send().await.ok()?.error_for_status().ok()?.bytes().await.ok()
    };
    let now = match *changes.borrow() {
        Passage::NoBlocks if body.first() == Some(&BLOCKS_CALL) => Passage::Cut,
        Passage::NoEntries if body.len() > MAX_HEARTBEAT_BYTES => Passage::Cut,
        passage => passage,
    };
    let reply = match now {
        Passage::BlocksThrough(_) if body.first() == Some(&BLOCKS_CALL) => {
            deliver.await.map(|reply| withhold_blocks(&reply, passage))
        }
        Passage::Open | Passage::BlocksThrough(_) | Passage::NoBlocks | Passage::NoEntries => deliver.await,
        Passage::Slow(delay) => tokio::join!(deliver, tokio::time::sleep(delay)).0,
        Passage::BytesPerSecond(rate) => {
            let carry = async |bytes: usize| {
                if bytes > 10 * MAX_HEARTBEAT_BYTES {
                    let _turn = wire.lock().await;
                    tokio::time::sleep(Duration::from_secs(bytes as u64) / rate).await;
                }
            };
            carry(body.len()).await;
            let reply = deliver.await;
            carry(reply.as_ref().map_or(0, Bytes::len)).await;
            reply
        }
        Passage::Cut | Passage::OneWay => {
            if matches!(now, Passage::OneWay) {
                deliver.await;
            }
            swallowed.fetch_add(1, Relaxed);
            changes.changed().await.ok();
            None
        }
    };
    reply.ok_or(StatusCode::BAD_GATEWAY)
}

fn withhold_blocks(reply: &[u8], passage: &watch::Sender<Passage>) -> Bytes {
    // The id and length of the reply, and its first part. These tests' blocks are so small that there is no other.
    let (id, _, first): (u64, usize, Bytes) = postcard::from_bytes(reply).unwrap();
    let mut records: Vec<Bytes> = postcard::from_bytes(&first).unwrap();
    passage.send_modify(|passage| {
        if let Passage::BlocksThrough(left) = passage {
            records.truncate(*left);
            *left -= records.len();
        }
    });
    let first = postcard::to_stdvec(&records).unwrap();
    postcard::to_stdvec(&(id, first.len(), first)).unwrap().into()
}
