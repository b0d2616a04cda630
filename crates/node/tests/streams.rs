//! Streams between nodes, over real sockets.

use std::{fs, sync::LazyLock, time::Duration};

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, accept_async, connect_async, tungstenite::Message};
use veilpay_node::{
    CancellationToken, Inbox, Limits, Outbox, Peer, Server, StreamEvent, Subscriber, Subscribers, TlsFiles,
    tls,
};
use veilpay_protocol::{
    Class,
    stream::{MAX_MESSAGE_BYTES, Subscription},
    wire,
};

const PATIENCE: Duration = Duration::from_secs(120);
const STREAMS_IN_A_CLASS: usize = 2;

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Subscription for Echo {
    const PATH: &'static str = "/echo";
    type Push = Bytes;
}

type Stream = (Outbox<Echo>, Inbox<Bytes>);

/// Whom to trust is chosen once for the whole process, before its first client.
static TRUSTED: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> = LazyLock::new(|| {
    let (made, folder) = (certificate(), tempfile::tempdir().unwrap());
    tls::trust(&save(&made, &folder).certificate).unwrap();
    made
});

fn certificate() -> rcgen::CertifiedKey<rcgen::KeyPair> {
    rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap()
}

fn save(made: &rcgen::CertifiedKey<rcgen::KeyPair>, folder: &TempDir) -> TlsFiles {
    let files = TlsFiles { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    fs::write(&files.certificate, made.cert.pem()).unwrap();
    fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
    files
}

fn peer(url: String) -> Peer {
    LazyLock::force(&TRUSTED);
    Peer::new(url)
}

async fn bind() -> Server {
    Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap()
}

/// The channel reports the end of each stream, as the server sees it.
fn serve(server: Server, scheme: &str) -> (Peer, mpsc::UnboundedReceiver<()>) {
    let (ended, ends) = mpsc::unbounded_channel();
    let echo = move |(), Subscriber { outbox, mut inbox, replaced, .. }: Subscriber<Echo>| {
        let ended = ended.clone();
        async move {
            let echo = async {
                while let Some(Echo(bytes)) = inbox.recv().await {
                    outbox.send(bytes).await;
                }
            };
            replaced.run_until_cancelled(echo).await;
            _ = ended.send(());
        }
    };
    let peer = peer(format!("{scheme}://{}", server.address()));
    tokio::spawn(
        server.run(Subscribers::router(|_| STREAMS_IN_A_CLASS, || Ok(()), echo), CancellationToken::new()),
    );
    (peer, ends)
}

async fn echoes((outbox, inbox): &mut Stream, size_bytes: usize) -> bool {
    let bytes = Bytes::from(vec![7; size_bytes]);
    outbox.send(Echo(bytes.clone())).await && timeout(PATIENCE, inbox.recv()).await.unwrap() == Some(bytes)
}

/// A stream that the server has taken in.
async fn open(peer: &Peer, class: Class) -> Stream {
    let mut stream = peer.subscribe(class).await.unwrap();
    assert!(echoes(&mut stream, 1).await);
    stream
}

/// A subscriber that follows none of the rules by itself.
async fn open_raw(peer: &Peer) -> WebSocketStream<MaybeTlsStream<TcpStream>> {
    connect_async(peer.url().replacen("http", "ws", 1) + &Echo::path(Class::Covered)).await.unwrap().0
}

#[tokio::test]
async fn a_silent_subscriber_is_found_dead_and_one_with_nothing_to_say_is_not() {
    let (peer, mut ends) =
        serve(bind().await.with_limits(Limits { idle_ms: 5_000, ..Limits::default() }), "http");
    let (mut idle, _silent) = (open(&peer, Class::Covered).await, open_raw(&peer).await);
    tokio::time::pause();
    let watch = async {
        ends.recv().await;
        sleep(PATIENCE / 2).await;
    };
    tokio::select! {
        watched = timeout(PATIENCE, watch) => watched.expect("the silent stream is still open"),
        _ = idle.1.recv() => panic!("the idle stream has ended"),
    }
    tokio::time::resume();
    assert!(echoes(&mut idle, 1).await && ends.is_empty());
}

#[tokio::test]
async fn a_subscriber_leaves_a_peer_that_has_gone_silent_and_opens_another_stream() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (peer, (report, mut opened)) =
        (peer(format!("http://{}", listener.local_addr().unwrap())), mpsc::unbounded_channel());
    tokio::spawn(async move {
        let on_event =
            |event| report.send(if let StreamEvent::Opened(outbox) = event { Some(outbox) } else { None });
        peer.stay_subscribed::<Echo>(Class::Covered, 100, |event| {
            on_event(event).map(|()| Duration::ZERO).ok().unwrap()
        })
        .await
    });
    let accept = async || accept_async(listener.accept().await.unwrap().0).await.unwrap();

    let _silent = accept().await;
    let _outbox = opened.recv().await.unwrap().expect("the stream opens");
    tokio::time::pause();
    assert!(timeout(PATIENCE, opened.recv()).await.expect("the stream is still open").unwrap().is_none());
    tokio::time::resume();
    let _next = accept().await;
    assert!(opened.recv().await.unwrap().is_some());
}

#[tokio::test]
async fn an_oversized_or_malformed_message_ends_its_own_stream_and_no_other() {
    let (peer, _ends) = serve(bind().await, "http");
    let mut bystander = open(&peer, Class::Covered).await;
    let oversized = wire::encode(&Echo(vec![0; MAX_MESSAGE_BYTES].into()));
    for message in [oversized, vec![0xff; 3]] {
        let mut socket = open_raw(&peer).await;
        // The server may hang up before all of it is sent.
        _ = socket.send(message.into()).await;
        // It stays alive, so that it is not its silence that ends the stream.
        let converse = async {
            while let Some(Ok(Message::Binary(pushed))) = socket.next().await {
                assert!(pushed.is_empty(), "the message was served");
                _ = socket.send(Vec::new().into()).await;
            }
        };
        timeout(PATIENCE, converse).await.expect("the stream is still open");
        assert!(echoes(&mut bystander, MAX_MESSAGE_BYTES - 8).await);
    }
}

#[tokio::test]
async fn an_oversized_or_malformed_push_ends_the_subscribers_stream() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = peer(format!("http://{}", listener.local_addr().unwrap()));
    for push in [wire::encode(&Bytes::from(vec![0; MAX_MESSAGE_BYTES])), vec![0xff; 3]] {
        let serve = async {
            let mut socket = accept_async(listener.accept().await.unwrap().0).await.unwrap();
            _ = socket.send(push.into()).await;
            _ = socket.send(wire::encode(&Bytes::from("still here")).into()).await;
            socket
        };
        let subscribe = async {
            let (_outbox, mut inbox) = peer.subscribe::<Echo>(Class::Covered).await.unwrap();
            inbox.recv().await.map(|pushed| pushed.len())
        };
        assert_eq!(tokio::join!(serve, subscribe).1, None);
    }
}

#[tokio::test]
async fn the_newest_stream_replaces_the_oldest_of_its_own_class() {
    let (peer, _ends) = serve(bind().await, "http");
    let mut streams = vec![open(&peer, Class::Awaited).await];
    for _ in 0..=STREAMS_IN_A_CLASS {
        streams.push(open(&peer, Class::Covered).await);
    }
    let (_outbox, mut oldest) = streams.remove(1);
    assert_eq!(timeout(PATIENCE, oldest.recv()).await, Ok(None));
    for stream in &mut streams {
        assert!(echoes(stream, 1).await);
    }
}

#[tokio::test]
async fn a_stream_that_has_ended_leaves_its_place_to_the_next() {
    let (peer, mut ends) = serve(bind().await, "http");
    let mut oldest = open(&peer, Class::Covered).await;
    for _ in 0..=STREAMS_IN_A_CLASS {
        drop(open(&peer, Class::Covered).await);
        ends.recv().await;
    }
    assert!(echoes(&mut oldest, 1).await);
}

#[tokio::test]
async fn streams_run_over_tls_but_only_to_a_server_that_is_vouched_for() {
    let folder = tempfile::tempdir().unwrap();
    let (trusted, _ends) = serve(bind().await.with_tls(&save(&TRUSTED, &folder)).unwrap(), "https");
    assert!(echoes(&mut open(&trusted, Class::Awaited).await, MAX_MESSAGE_BYTES / 2).await);

    let (impostor, _ends) = serve(bind().await.with_tls(&save(&certificate(), &folder)).unwrap(), "https");
    let error = impostor.subscribe::<Echo>(Class::Awaited).await.err().expect("it has no stream");
    assert!(format!("{error:?}").contains("InvalidCertificate"), "{error:?}");
}
