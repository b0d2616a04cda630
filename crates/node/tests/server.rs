//! The server and its client, over real sockets.

use std::{convert::Infallible, fs, time::Duration};

use axum::{Router, body::Body, routing::get};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncReadExt, net::TcpStream, sync::mpsc, time::sleep};
use veilpay_node::{
    CancellationToken, Limits, Peer, PeerError, Refusal, RouterExt, Server, TlsFiles, http, tls,
};
use veilpay_protocol::wire::Call;

const PATIENCE: Duration = Duration::from_secs(60);

/// Asks for that many zero bytes.
#[derive(Debug, Deserialize, Serialize)]
struct Zeros(u32);

impl Call for Zeros {
    const PATH: &'static str = "/zeros";
    type Reply = Vec<u8>;
}

fn zeros() -> Router {
    Router::new().answer(async |Zeros(count)| match count {
        0 => Err(Refusal::bad_call("ask for something")),
        _ => Ok(vec![0; count as usize]),
    })
}

/// Reports each call on the channel, and never answers it.
fn silent() -> (Router, mpsc::Receiver<()>) {
    let (arrived, arrivals) = mpsc::channel(8);
    let router = Router::new().answer(move |_: Zeros| {
        arrived.try_send(()).unwrap();
        std::future::pending()
    });
    (router, arrivals)
}

async fn bind() -> Server {
    Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap()
}

async fn start(router: Router, limits: Limits) -> String {
    let server = bind().await.with_limits(limits);
    let url = format!("http://{}", server.address());
    tokio::spawn(server.run(router, CancellationToken::new()));
    url
}

#[tokio::test]
async fn a_call_gets_its_reply_or_the_reason_why_not() {
    let peer = Peer::new(start(zeros(), Limits::default()).await);
    assert_eq!(peer.call(&Zeros(3), PATIENCE).await.unwrap(), [0; 3]);
    let error = peer.call(&Zeros(0), PATIENCE).await.unwrap_err();
    assert_eq!(error.to_string(), "refused with status 400: ask for something");
}

#[tokio::test]
async fn malformed_and_oversized_messages_are_refused() {
    let url = start(zeros(), Limits { body_bytes: 100, ..Limits::default() }).await;
    for (body, status, reason) in [
        (vec![], 400, "malformed message"),
        (vec![1, 2], 400, "1 bytes too many"),
        (vec![1; 101], 413, "limit"),
    ] {
        let response = http::client().post(format!("{url}/zeros")).body(body).send().await.unwrap();
        assert_eq!(response.status(), status);
        assert!(response.text().await.unwrap().contains(reason));
    }
}

#[tokio::test]
async fn a_reply_that_leaves_its_request_unread_says_that_the_connection_ends() {
    let url = start(zeros(), Limits { body_bytes: 100, ..Limits::default() }).await;
    for (size, ends) in [(1, false), (100, false), (20_000, true)] {
        let response = http::client().post(format!("{url}/zeros")).body(vec![1; size]).send().await.unwrap();
        assert_eq!(response.headers().get("connection").is_some_and(|value| value == "close"), ends);
    }
}

#[tokio::test]
async fn an_oversized_reply_is_not_kept() {
    let peer = Peer::new(start(zeros(), Limits::default()).await);
    assert!(matches!(peer.call(&Zeros(33 << 20), PATIENCE).await, Err(PeerError::TooLarge { .. })));
}

#[tokio::test]
async fn a_call_that_is_never_answered_times_out() {
    let (router, _arrivals) = silent();
    let peer = Peer::new(start(router, Limits::default()).await);
    assert!(matches!(peer.call(&Zeros(1), Duration::from_millis(50)).await, Err(PeerError::Timeout)));
}

#[tokio::test]
async fn a_call_without_deadline_takes_a_late_answer_and_outlives_a_swallowed_request() {
    // Only the first request is answered, and only once the third has come. Then only the second.
    for (answered, needs) in [(1, 3), (2, 2)] {
        let arrivals = tokio::sync::watch::Sender::new(0);
        let router = Router::new().answer(move |_: Zeros| {
            arrivals.send_modify(|count| *count += 1);
            let (is_answered, mut count) = (*arrivals.borrow() == answered, arrivals.subscribe());
            async move {
                _ = count.wait_for(|&count| is_answered && count >= needs).await;
                Ok(vec![answered])
            }
        });
        let peer = Peer::new(start(router, Limits::default()).await);
        let call = peer.call_without_deadline(&Zeros(1), Duration::from_millis(300));
        assert_eq!(tokio::time::timeout(PATIENCE, call).await.unwrap().unwrap(), [answered]);
    }
}

#[tokio::test]
async fn a_reply_that_keeps_coming_outlasts_its_time_out_and_a_trickle_does_not() {
    let pieces = |bytes| {
        let piece = move |at: u64| async move {
            sleep(Duration::from_millis(100 * at)).await;
            Ok::<_, Infallible>(vec![0_u8; bytes])
        };
        get(move || async move { Body::from_stream(stream::iter(0..8).then(piece)) })
    };
    let router = Router::new().route("/steady", pieces(256 << 10)).route("/trickle", pieces(1));
    let (peer, timeout) = (Peer::new(start(router, Limits::default()).await), Duration::from_secs(2));
    let (steady, trickle) = tokio::join!(peer.get("/steady", timeout), peer.get("/trickle", timeout));
    assert_eq!(steady.unwrap().len(), 2 << 20);
    assert!(matches!(trickle, Err(PeerError::Timeout)));
}

#[tokio::test]
async fn requests_beyond_the_limit_are_shed() {
    let (router, mut arrivals) = silent();
    let url = start(router, Limits { requests: 1, ..Limits::default() }).await;
    let peer = Peer::new(&url);
    let first = peer.clone();
    tokio::spawn(async move { first.call(&Zeros(1), PATIENCE).await });
    arrivals.recv().await;
    let second = peer.call(&Zeros(1), PATIENCE).await;
    assert!(matches!(second, Err(PeerError::Refused { status: 503, .. })), "{second:?}");
}

#[tokio::test]
async fn a_silent_connection_gives_up_its_place() {
    let url = start(zeros(), Limits { connections: 1, idle_ms: 2000, ..Limits::default() }).await;
    let mut squatter = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    Peer::new(url).call(&Zeros(1), PATIENCE).await.unwrap();
    assert_eq!(squatter.read(&mut [0]).await.unwrap(), 0, "the server closed it");
}

#[tokio::test]
async fn a_streamed_reply_outlives_the_idle_limit() {
    // An idle connection is closed within two of its limits and a second.
    let (limits, silence) = (Limits { idle_ms: 500, ..Limits::default() }, Duration::from_secs(4));
    let lines = async move || {
        let last = stream::once(sleep(silence)).map(|()| "last");
        Body::from_stream(stream::iter(["first "]).chain(last).map(Ok::<_, Infallible>))
    };
    let url = start(Router::new().route("/", get(lines)), limits).await;
    let read = async |client: reqwest::Client| client.get(&url).send().await.unwrap().text().await.unwrap();
    let replies = tokio::join!(read(http::client()), read(http::multiplexed_client()));
    assert_eq!(<[String; 2]>::from(replies), ["first last"; 2]);
}

#[tokio::test]
async fn shutdown_does_not_wait_for_long_polls() {
    let (router, mut arrivals) = silent();
    let (server, shutdown) = (bind().await, CancellationToken::new());
    let peer = Peer::new(format!("http://{}", server.address()));
    let serving = tokio::spawn(server.run(router, shutdown.clone()));
    let poll = tokio::spawn(async move { peer.call(&Zeros(1), PATIENCE).await });
    arrivals.recv().await;
    shutdown.cancel();
    serving.await.unwrap();
    assert!(matches!(poll.await.unwrap(), Err(PeerError::Unreachable(_))));
}

#[tokio::test]
async fn tls_to_a_server_that_nobody_vouches_for_fails() {
    let folder = tempfile::tempdir().unwrap();
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(&files.certificate, made.cert.pem()).unwrap();
    fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    let server = bind().await.with_tls(&files).unwrap();
    let peer = Peer::new(format!("https://{}", server.address()));
    tokio::spawn(server.run(zeros(), CancellationToken::new()));

    let error = peer.call(&Zeros(1), PATIENCE).await.unwrap_err();
    assert!(format!("{error:?}").contains("InvalidCertificate"), "{error:?}");
    assert!(tls::trust(&files.certificate).is_err(), "trust cannot change under existing clients");
}
