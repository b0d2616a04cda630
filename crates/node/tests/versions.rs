//! A peer of another release.

use std::time::Duration;

use axum::Router;
use veilpay_node::{CancellationToken, Peer, PeerError, Server};
use veilpay_protocol::wire::{AskSettled, VERSION};

#[tokio::test]
async fn a_reply_in_another_version_is_refused_though_it_would_decode() {
    for version in [VERSION, VERSION + 1] {
        let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let peer = Peer::new(format!("http://{}", server.address()));
        let reply = async move || ([("veilpay-messages", version)], vec![7_u8]);
        tokio::spawn(server.run(Router::new().fallback(reply), CancellationToken::new()));
        match peer.call(&AskSettled, Duration::from_secs(60)).await {
            Err(PeerError::OtherVersion(named)) => assert_eq!([named, version], [VERSION + 1; 2]),
            reply => assert_eq!((reply.unwrap(), version), (7, VERSION)),
        }
    }
}
