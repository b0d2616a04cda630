//! A node that keeps its peers busy with the costliest calls and streams that it may make.
//!
//! A peer keeps an account for each seat and each kind of call or class of stream, and one for strangers. So the pesterer spreads its
//! calls over all the accounts that it can reach. Its front does the withholding.

mod calls;
mod streams;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::header::AUTHORIZATION;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use veilpay_localnet::{NodeId, Role};
use veilpay_node::{Peer, http};
use veilpay_protocol::wire::{AskCiphertexts, AskProofs, Call};
use veilpay_protocol::{Class, Credential, Network};

pub use self::calls::{Calls, prepare};
use super::Signer;
use crate::conduct::Switch;
use crate::intruder::RigAsks;

const CALLS_AT_EACH_PEER: usize = 16;
/// One stream of each class and one call are enough to use up what all strangers share.
const CALLS_AS_A_STRANGER: usize = 4;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// The reply is dropped unread, and this keeps most of it from being sent. The peer has paid for it by then.
const REPLY_WINDOW_BYTES: u32 = 16 << 10;
/// It begins anew this often, with new credentials.
const RENEWAL: Duration = Duration::from_secs(1_800);

pub struct Pesterer {
    pub switch: Switch,
    pub signer: Signer,
    /// Every other operator and key node, and where to call it.
    pub peers: Vec<(NodeId, String)>,
    /// The address to make calls from, if not the machine's usual one.
    pub source: Option<IpAddr>,
    pub asks: RigAsks,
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
                let Signer { network, identity } = &self.signer;
                let callee = match peer.role {
                    Role::Operator => network.operators[peer.index].address,
                    _ => network.key_nodes[peer.index].address,
                };
                let expiry = UNIX_EPOCH.elapsed().unwrap_or_default() + 2 * RENEWAL;
                let credential = Credential::sign(network, identity, callee, expiry.as_secs());
                let stranger = Peer::new(url);
                let seated = stranger.clone().calling_as(network.clone(), Arc::new(identity.clone()), callee);
                for (slot, class) in (0..CALLS_AT_EACH_PEER).zip(Class::ALL.into_iter().cycle()) {
                    let is_seated = slot >= CALLS_AS_A_STRANGER;
                    let (to, calls) = (if is_seated { &seated } else { &stranger }.clone(), calls.clone());
                    // A seat may have only one stream of each class at an operator.
                    if peer.role != Role::Operator {
                        open.spawn(streams::ask_shares(to, class, slot, calls, self.asks.clone()));
                    } else if slot % CALLS_AS_A_STRANGER < Class::ALL.len() && slot < 2 * CALLS_AS_A_STRANGER
                    {
                        open.spawn(streams::want_results(to, class, calls));
                    } else {
                        let credential = is_seated.then_some(credential);
                        open.spawn(keep_open(client.clone(), url.clone(), credential, slot, calls));
                    }
                }
            }
            _ = timeout(RENEWAL, self.switch.until(|conduct| !conduct.pester)).await;
        }
    }
}

async fn keep_open(
    client: reqwest::Client,
    url: String,
    credential: Option<Credential>,
    slot: usize,
    calls: watch::Receiver<Calls>,
) {
    loop {
        let (path, body) = match slot % 4 {
            0 => (AskCiphertexts::PATH, calls.borrow().ciphertexts.clone()),
            _ => (AskProofs::PATH, calls.borrow().proofs.clone()),
        };
        let mut request = client.post(format!("{}{path}", url.trim_end_matches('/'))).body(body);
        if let Some(credential) = credential {
            request = request.header(AUTHORIZATION, credential.to_string());
        }
        let reply = request.send().await;
        if !reply.is_ok_and(|reply| reply.status().is_success()) {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::http::{HeaderMap, Uri};
    use tokio::sync::mpsc;
    use veilpay_node::{CancellationToken, Server};
    use veilpay_protocol::stream::{Subscription, WantResults};
    use veilpay_protocol::{B256, Committee, Identity, KeyNodeInfo, OperatorInfo, Seat};

    use super::*;
    use crate::relay::ANY_PORT;

    #[tokio::test]
    async fn sixteen_calls_are_open_at_each_peer_and_each_that_ends_is_replaced() {
        // Each call stays open for as long as the test holds its sender.
        let (arrivals, mut arrived) = mpsc::unbounded_channel();
        let (identity, peer) =
            (Identity::from_secret(&[1; 32]).unwrap(), Identity::from_secret(&[2; 32]).unwrap().address());
        let network = Arc::new(Network {
            spares: Vec::new(),
            revision: Default::default(),
            urls: Default::default(),
            deployed: None,
            chain_id: 1,
            ledger: String::new(),
            deployed_at: 0,
            registrar: None,
            registrar_url: None,
            token: None,
            contracts: Default::default(),
            operators: Committee::new(
                2,
                [identity.address(), peer].map(|address| OperatorInfo { address, url: String::new() }).into(),
            ),
            key_nodes: Committee::new(
                1,
                vec![KeyNodeInfo { address: peer, sealing_key: B256::ZERO, url: String::new() }],
            ),
            gateways: Vec::new(),
        });
        let signer = Signer { network: network.clone(), identity };
        let hold = async move |uri: Uri, headers: HeaderMap| {
            let credential =
                headers.get(AUTHORIZATION).map(|it| it.to_str().unwrap().parse::<Credential>().unwrap());
            let seat = credential.and_then(|credential| credential.seat(&network, peer));
            let (call, released) = tokio::sync::oneshot::channel::<()>();
            arrivals.send(((uri.path().to_owned(), seat), call)).unwrap();
            _ = released.await;
        };
        let server = Server::bind(ANY_PORT).await.unwrap();
        let url = format!("http://{}", server.address());
        tokio::spawn(server.run(Router::new().fallback(hold), CancellationToken::new()));

        let switch = Switch::default();
        switch.change(|conduct| conduct.pester = true);
        let peers = vec![(NodeId::operator(1), url.clone()), (NodeId::key(0), url)];
        let (_calls, calls) = watch::channel(Calls::default());
        tokio::spawn(
            Pesterer { switch: switch.clone(), signer, peers, source: None, asks: RigAsks::default() }
                .run(calls),
        );
        let mut open = Vec::new();
        for _round in 0..2 {
            open.clear();
            while open.len() < 32 {
                open.push(arrived.recv().await.unwrap());
            }
            let at = |path| open.iter().filter(|((called, _), _)| called.starts_with(path)).count();
            let paths = ["/v1/proofs", "/v1/ciphertexts", "/v1/results/", "/v1/shares"];
            assert_eq!(paths.map(at), [8, 2, 6, 16]);
            let seated = || open.iter().filter(|((_, seat), _)| *seat == Some(Seat::Operator(0)));
            assert_eq!(seated().count(), 24);
            let at = |path: &str| seated().filter(|((called, _), _)| called == path).count();
            assert_eq!(
                (Class::ALL.map(|class| at(&WantResults::path(class))), at("/v1/shares")),
                ([1; 3], 12)
            );
        }
        switch.change(|conduct| conduct.pester = false);
        for (_, call) in &mut open {
            call.closed().await;
        }
        assert!(arrived.is_empty());
    }
}
