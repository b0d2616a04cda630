//! A proxy that speaks only HTTP/1.1, and a certificate that is renewed.

use std::{convert::Infallible, fs, time::Duration};

use axum::{Router, response::Response, routing::get};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};
use veilpay_node::{CancellationToken, Peer, Server, TlsFiles, http, tls};

const PATIENCE: Duration = Duration::from_secs(60);

/// One test, since whom a process trusts is fixed when it builds its first client.
#[tokio::test]
async fn a_renewed_certificate_is_served_without_a_restart_and_a_server_without_http_2_is_reached() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let files = TlsFiles { certificate: path("tls.pem"), key: path("tls.key") };
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    fs::write(&files.certificate, old.cert.pem()).unwrap();
    fs::write(&files.key, old.signing_key.serialize_pem()).unwrap();
    fs::write(path("trusted.pem"), new.cert.pem()).unwrap();
    tls::trust(&path("trusted.pem")).unwrap();

    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap().with_tls(&files).unwrap();
    let url = format!("https://{}", server.address());
    tokio::spawn(server.run(Router::new().route("/", get(async || "")), CancellationToken::new()));
    let is_trusted = async || http::client().get(&url).send().await.is_ok();
    assert!(!is_trusted().await);
    fs::write(&files.certificate, new.cert.pem()).unwrap();
    fs::write(&files.key, new.signing_key.serialize_pem()).unwrap();
    let renewed = async {
        while !is_trusted().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, renewed).await.expect("it still serves the old certificate");

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Peer::new(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let greet = service_fn(async |_| Ok::<_, Infallible>(Response::new("hello".to_owned())));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), greet));
        }
    });
    for _ in 0..2 {
        assert_eq!(proxy.get("/", PATIENCE).await.unwrap(), "hello");
    }
}
