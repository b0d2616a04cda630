//! A node that keeps its peers busy with the costliest calls that it may make.
//!
//! No call is authenticated, so an operator and a key node may make the same ones. Both ask every operator for
//! proofs, and every key node for old requests. Their fronts do the withholding.

mod calls;

use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veilpay_localnet::{NodeId, Role};
use veilpay_node::http;
use veilpay_protocol::Network;
use veilpay_protocol::wire::{AskProofs, AskShares, Call};

pub use self::calls::{Calls, prepare};
use crate::conduct::Switch;

const CALLS_AT_EACH_PEER: usize = 16;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// The reply is dropped unread, and this keeps most of it from being sent. The peer has paid for it by then.
const REPLY_WINDOW_BYTES: u32 = 16 << 10;

pub struct Pesterer {
    pub switch: Switch,
    /// Every other operator and key node, and where to call it.
    pub peers: Vec<(NodeId, String)>,
    /// The address to call from, if not the machine's usual one.
    pub source: Option<IpAddr>,
}

/// The peers of `pesterer`, at their public addresses.
pub fn peers(network: &Network, pesterer: NodeId) -> Vec<(NodeId, String)> {
    let operators = (0..).map(NodeId::operator).zip(network.operators.iter().map(|node| node.url.clone()));
    let key_nodes = (0..).map(NodeId::key).zip(network.key_nodes.iter().map(|node| node.url.clone()));
    operators.chain(key_nodes).filter(|&(peer, _)| peer != pesterer).collect()
}

impl Pesterer {
    /// Pesters whenever the switch says so, and never returns.
    pub async fn run(self, calls: watch::Receiver<Calls>) {
        loop {
            self.switch.until(|conduct| conduct.pester).await;
            let client = http::builder()
                .http2_prior_knowledge()
                .http2_initial_stream_window_size(REPLY_WINDOW_BYTES)
                .local_address(self.source)
                .build()
                .expect("the client's settings are constant");
            let mut open = JoinSet::new();
            for (peer, url) in &self.peers {
                for slot in 0..CALLS_AT_EACH_PEER {
                    open.spawn(keep_open(client.clone(), peer.role, url.clone(), slot, calls.clone()));
                }
            }
            self.switch.until(|conduct| !conduct.pester).await;
        }
    }
}

async fn keep_open(
    client: reqwest::Client,
    role: Role,
    url: String,
    slot: usize,
    calls: watch::Receiver<Calls>,
) {
    loop {
        let (path, body) = match role {
            Role::Operator => (AskProofs::PATH, calls.borrow().proofs.clone()),
            _ => (AskShares::PATH, calls.borrow().shares[slot].clone()),
        };
        let reply = client.post(format!("{}{path}", url.trim_end_matches('/'))).body(body).send().await;
        if !reply.is_ok_and(|reply| reply.status().is_success()) {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::http::Uri;
    use tokio::sync::mpsc;
    use veilpay_node::{CancellationToken, Server};

    use super::*;
    use crate::rig::ANY_PORT;

    #[tokio::test]
    async fn sixteen_calls_are_open_at_each_peer_and_each_that_ends_is_replaced() {
        // Each call stays open for as long as the test holds its sender.
        let (arrivals, mut arrived) = mpsc::unbounded_channel();
        let hold = async move |uri: Uri| {
            let (call, released) = tokio::sync::oneshot::channel::<()>();
            arrivals.send((uri.path().to_owned(), call)).unwrap();
            _ = released.await;
        };
        let server = Server::bind(ANY_PORT).await.unwrap();
        let url = format!("http://{}", server.address());
        tokio::spawn(server.run(Router::new().fallback(hold), CancellationToken::new()));

        let switch = Switch::default();
        switch.change(|conduct| conduct.pester = true);
        let peers = vec![(NodeId::operator(1), url.clone()), (NodeId::key(1), url)];
        let (_calls, calls) = watch::channel(Calls::default());
        tokio::spawn(Pesterer { switch: switch.clone(), peers, source: None }.run(calls));
        let mut open = Vec::new();
        for _round in 0..2 {
            open.clear();
            while open.len() < 32 {
                open.push(arrived.recv().await.unwrap());
            }
            let at = |path| open.iter().filter(|(called, _)| called == path).count();
            assert_eq!([at("/v1/proofs"), at("/v1/shares")], [16, 16]);
        }
        switch.change(|conduct| conduct.pester = false);
        for (_, call) in &mut open {
            call.closed().await;
        }
        assert!(arrived.is_empty());
    }
}
