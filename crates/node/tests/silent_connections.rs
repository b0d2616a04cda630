//! Clients over TLS, behind a proxy that forgets a connection without closing it.

use std::{fs, net::SocketAddr, sync::LazyLock, time::Duration};

use axum::{Router, routing::get};
use reqwest::Client;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use veilpay_node::{CancellationToken, Server, TlsFiles, http, tls};

const PATIENCE: Duration = Duration::from_secs(60);
const CALL_PATIENCE: Duration = Duration::from_secs(3);

static TRUSTED: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> = LazyLock::new(|| {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, made.cert.pem()).unwrap();
    tls::trust(file.path()).unwrap();
    made
});

async fn serve() -> SocketAddr {
    let folder = tempfile::tempdir().unwrap();
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    fs::write(&files.certificate, TRUSTED.cert.pem()).unwrap();
    fs::write(&files.key, TRUSTED.signing_key.serialize_pem()).unwrap();
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap().with_tls(&files).unwrap();
    let address = server.address();
    tokio::spawn(server.run(Router::new().route("/", get(async || ())), CancellationToken::new()));
    address
}

#[tokio::test]
async fn a_handshake_takes_one_hello() {
    let socket = TcpStream::connect(serve().await).await.unwrap();
    let connect = tokio_rustls::TlsConnector::from(tls::client_config())
        .connect("127.0.0.1".try_into().unwrap(), socket);
    assert_eq!(connect.await.unwrap().get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

/// Once `forget` is cancelled, its first connection stays open and carries nothing. Later ones work.
async fn proxy(listener: TcpListener, server: SocketAddr, mut forget: CancellationToken) {
    loop {
        let (mut near, _) = listener.accept().await.unwrap();
        let mut far = TcpStream::connect(server).await.unwrap();
        let forgotten = std::mem::take(&mut forget);
        tokio::spawn(async move {
            if forgotten.run_until_cancelled(copy_bidirectional(&mut near, &mut far)).await.is_none() {
                std::future::pending::<()>().await;
            }
        });
    }
}

async fn assert_leaves_a_silent_connection(build: fn() -> Client) {
    let (listener, forget) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(proxy(listener, serve().await, forget.clone()));
    let client = build();
    client.get(&url).timeout(PATIENCE).send().await.unwrap();

    forget.cancel();
    tokio::task::yield_now().await;
    for _ in 0..PATIENCE.as_secs() / CALL_PATIENCE.as_secs() {
        if client.get(&url).timeout(CALL_PATIENCE).send().await.is_ok() {
            return;
        }
    }
    panic!("every call went into the silent connection");
}

#[tokio::test]
async fn an_ordinary_client_leaves_a_silent_connection() {
    assert_leaves_a_silent_connection(http::client).await;
}

#[tokio::test]
async fn a_multiplexed_client_leaves_a_silent_connection() {
    assert_leaves_a_silent_connection(http::multiplexed_client).await;
}
