//! One caller can neither fill a server's memory nor keep the others out.
//!
//! Only on Linux is all of 127.0.0.0/8 at hand, to give the hog an address of its own.
#![cfg(target_os = "linux")]

use std::{net::SocketAddr, time::Duration};

use axum::{
    Router,
    body::Bytes,
    routing::{get, post},
};
use reqwest::{Client, StatusCode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::mpsc,
    time::{sleep, timeout},
};
use veilpay_node::{CancellationToken, Limits, Server, http};

const HOG: [u8; 4] = [127, 0, 0, 2];
const MB: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

/// The channel reports each call to `/silent`, which is never answered.
async fn start(limits: Limits) -> (SocketAddr, mpsc::Receiver<()>) {
    let (arrived, arrivals) = mpsc::channel(8);
    let silent = async move || {
        arrived.send(()).await.unwrap();
        std::future::pending::<()>().await
    };
    let router = Router::new()
        .route("/small", get(async || "ok"))
        .route("/large", get(async || vec![0; MB]))
        .route("/upload", post(async |_: Bytes| ()))
        .route("/silent", get(silent));
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let address = server.address();
    tokio::spawn(
        server.with_limits(Limits { idle_ms: 600_000, ..limits }).run(router, CancellationToken::new()),
    );
    (address, arrivals)
}

/// It takes one byte of each reply.
fn hog() -> Client {
    let client = http::builder().local_address(Some(HOG.into())).http2_prior_knowledge();
    client.http2_initial_stream_window_size(1).build().unwrap()
}

async fn hog_connection(server: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((HOG, 0).into()).unwrap();
    socket.connect(server).await.unwrap()
}

async fn status(client: &Client, server: SocketAddr) -> StatusCode {
    client.get(format!("http://{server}/small")).timeout(PATIENCE).send().await.unwrap().status()
}

#[tokio::test]
async fn replies_that_are_never_read_do_not_pile_up() {
    let (server, _) = start(Limits { buffered_bytes: 8 * MB, ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..20 {
        unread.push(hog.get(format!("http://{server}/large")).send().await.unwrap());
    }
    assert_eq!(unread.iter().filter(|reply| reply.status().is_success()).count(), 8);
    assert_eq!(status(&http::client(), server).await, 200);
}

#[tokio::test]
async fn uploads_that_never_end_do_not_pile_up() {
    let (server, _) = start(Limits { buffered_bytes: MB, ..Limits::default() }).await;
    let mut upload = hog_connection(server).await;
    let head = format!("POST /upload HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n", 2 * MB);
    upload.write_all(&[head.as_bytes(), &vec![0; MB]].concat()).await.unwrap();
    let (hog, pause) = (hog(), Duration::from_millis(10));
    let refused = async {
        while status(&hog, server).await != 503 {
            sleep(pause).await;
        }
    };
    timeout(PATIENCE, refused).await.expect("the upload counts against its caller");
    assert_eq!(status(&http::client(), server).await, 200);
}

#[tokio::test]
async fn a_caller_that_holds_every_request_place_is_cut_off_for_another() {
    let (server, mut arrivals) = start(Limits { requests: 4, ..Limits::default() }).await;
    let (hog, mut polls) = (hog(), Vec::new());
    for _ in 0..4 {
        polls.push(tokio::spawn(hog.get(format!("http://{server}/silent")).send()));
        arrivals.recv().await;
    }
    assert_eq!(status(&http::client(), server).await, 200);
    for poll in polls {
        assert!(poll.await.unwrap().is_err());
    }
}

#[tokio::test]
async fn a_caller_that_holds_every_connection_is_cut_off_for_another() {
    let (server, mut arrivals) = start(Limits { connections: 4, ..Limits::default() }).await;
    let mut squatters = Vec::new();
    for _ in 0..4 {
        let mut squatter = hog_connection(server).await;
        squatter.write_all(b"GET /silent HTTP/1.1\r\nhost: x\r\n\r\n").await.unwrap();
        arrivals.recv().await;
        squatters.push(squatter);
    }
    assert_eq!(status(&http::client(), server).await, 200);
    assert_eq!(squatters[0].read(&mut [0]).await.unwrap(), 0, "the server closed it");
}
