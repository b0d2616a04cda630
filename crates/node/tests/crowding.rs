//! One caller can neither fill a server's memory nor keep the others out.
//!
//! Only on Linux is all of 127.0.0.0/8 at hand, to give the hog an address of its own.
#![cfg(target_os = "linux")]

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::{Extension, Request},
    middleware::map_request,
    routing::{get, post},
};
use futures::{
    future::{join_all, select_all},
    stream,
};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder, StatusCode};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use veilpay_node::{
    Account, CancellationToken, Limits, Meter, RouterExt, Server, TimeShare, http, http::Patience,
};
use veilpay_protocol::{
    Seat,
    wire::{self, Call},
};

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
    let socket = async |Extension(meter): Extension<Meter>, upgrade| {
        meter.websocket(upgrade, MB).on_upgrade(async |mut socket| _ = socket.recv().await)
    };
    let router = Router::new()
        .route("/small", get(async || "ok"))
        .route("/large", get(async || vec![0; MB]))
        .route(
            "/stream",
            get(async || Body::from_stream(stream::repeat_with(|| Ok::<_, Infallible>(vec![0; MB])))),
        )
        .route("/upload", post(async |_: Bytes| ()))
        .route("/ignored", post(async || "ok"))
        .route("/socket", get(socket))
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

/// An honest caller at the hog's address.
fn neighbour() -> Client {
    http::builder().local_address(Some(HOG.into())).build().unwrap()
}

async fn hog_connection(server: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((HOG, 0).into()).unwrap();
    socket.connect(server).await.unwrap()
}

async fn status(client: &Client, server: SocketAddr) -> StatusCode {
    client.get(format!("http://{server}/small")).timeout(PATIENCE).send().await.unwrap().status()
}

/// That happens only at a full server, so it shows that `link` was charged enough to fill it.
async fn assert_is_cut_off_for_another(mut link: TcpStream, server: SocketAddr, what: &str) {
    let calls = async {
        loop {
            assert_eq!(status(&http::client(), server).await, 200);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let mut rest = Vec::new();
    tokio::select! {
        closed = timeout(PATIENCE, link.read_to_end(&mut rest)) => assert!(closed.is_ok(), "{what} costs nothing"),
        () = calls => {}
    }
}

#[tokio::test]
async fn replies_that_are_never_read_do_not_pile_up() {
    let (server, _) = start(Limits { buffered_bytes: Some(8 * MB), ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..20 {
        unread.push(hog.get(format!("http://{server}/large")).send().await.unwrap());
    }
    assert_eq!(unread.iter().filter(|reply| reply.status().is_success()).count(), 8);
    assert_eq!(status(&http::client(), server).await, 200);
}

#[tokio::test]
async fn streamed_replies_that_are_never_read_do_not_pile_up() {
    let (server, _) = start(Limits { buffered_bytes: Some(8 * MB), ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..20 {
        unread.extend(hog.get(format!("http://{server}/stream")).send().await);
    }
    assert!((1..=8).contains(&unread.iter().filter(|reply| reply.status().is_success()).count()));
    assert_eq!(status(&http::client(), server).await, 200);
}

#[tokio::test]
async fn uploads_that_never_end_do_not_pile_up() {
    let (server, _) = start(Limits { buffered_bytes: Some(MB), ..Limits::default() }).await;
    let mut upload = hog_connection(server).await;
    let head = format!("POST /upload HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n", 2 * MB);
    upload.write_all(&[head.as_bytes(), &vec![0; MB]].concat()).await.unwrap();
    assert_is_cut_off_for_another(upload, server, "the upload").await;
}

#[tokio::test]
async fn a_websocket_pays_for_the_frame_that_it_announces_even_before_the_handshake_ends() {
    let upgrade = b"GET /socket HTTP/1.1\r\nhost: x\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
        sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let bytes = [&upgrade[..], b"\x82\xff", &(MB as u64).to_be_bytes(), &[0; 4]].concat();
    // The last connection begins as HTTP/2 does, and is HTTP/1 all the same.
    for (method, early_bytes) in [(None, 0), (None, 5), (None, 14), (Some("GET"), 14), (Some("PRI"), 14)] {
        let (server, _) = start(Limits { buffered_bytes: Some(6 * MB), ..Limits::default() }).await;
        let mut socket = hog_connection(server).await;
        if let Some(method) = method {
            socket.write_all(format!("{method} * HTTP/1.1\r\nhost: x\r\n\r\n").as_bytes()).await.unwrap();
            assert!(socket.read(&mut [0; 512]).await.unwrap() > 0);
        }
        let (early, late) = bytes.split_at(upgrade.len() + early_bytes);
        socket.write_all(early).await.unwrap();
        assert!(socket.read(&mut [0; 512]).await.unwrap() > 0);
        socket.write_all(late).await.unwrap();
        assert_is_cut_off_for_another(socket, server, "the frame").await;
    }
}

#[tokio::test]
async fn a_connection_pays_as_http2_even_if_empty_lines_come_before_its_preface() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0the end.";
    let ignored = [&b"\0\x40\0\xee\0\0\0\0\0"[..], &[0; 1 << 14]].concat().repeat((2 * MB) >> 14);
    for lines in ["", "\n", "\r\n\r\n"] {
        let (server, _) = start(Limits { buffered_bytes: Some(2 * MB), ..Limits::default() }).await;
        let (mut link, mut heard) = (hog_connection(server).await, Vec::new());
        link.write_all(&[lines.as_bytes(), PREFACE, &ignored, PING].concat()).await.unwrap();
        while !heard.ends_with(b"the end.") {
            heard.push(link.read_u8().await.unwrap());
        }
        assert_is_cut_off_for_another(link, server, &format!("what follows {lines:?}")).await;
    }
}

#[tokio::test]
async fn a_body_that_nobody_reads_pays_for_the_trailers_that_may_follow_it() {
    // What a few hundred bytes of compressed trailers become.
    const TRAILER_BYTES: usize = 36 << 10;
    let (server, _) = start(Limits { buffered_bytes: Some(MB), ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..100 {
        let endless =
            reqwest::Body::wrap(StreamBody::new(stream::pending::<Result<Frame<Bytes>, Infallible>>()));
        unread.extend(hog.post(format!("http://{server}/ignored")).body(endless).send().await);
    }
    let held = unread.iter().filter(|reply| reply.status().is_success()).count();
    assert!((1..=MB / TRAILER_BYTES).contains(&held), "{held} were let in");
}

#[tokio::test]
async fn callers_that_ask_one_thing_at_a_time_do_not_fill_a_server_by_staying() {
    let (server, _) = start(Limits { buffered_bytes: Some(4 * MB), ..Limits::default() }).await;
    let browsers: Vec<_> = (0..20).map(|_| http::multiplexed_client()).collect();
    for browser in browsers.iter().cycle().take(2_000) {
        let call = browser.post(format!("http://{server}/upload")).body(vec![0; 300]).timeout(PATIENCE);
        assert_eq!(call.send().await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_crowd_whose_connections_have_sent_enough_to_fill_a_server_gets_new_ones() {
    let (server, _) = start(Limits { buffered_bytes: Some(4 * MB), ..Limits::default() }).await;
    let browsers: Vec<_> = (0..2).map(|_| http::multiplexed_client()).collect();
    for browser in browsers.iter().cycle().take(1_000) {
        let call = || browser.post(format!("http://{server}/upload")).body(vec![0; 10_000]).timeout(PATIENCE);
        let mut refusals = 0;
        while !call().send().await.is_ok_and(|reply| reply.status() == 200) {
            refusals += 1;
            assert!(refusals < 50, "a server at which no request is open stays full");
            sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn a_call_that_waits_outlives_the_renewal_of_its_connection() {
    let (server, _) = start(Limits { buffered_bytes: Some(MB), ..Limits::default() }).await;
    let browser = http::multiplexed_client();
    let upload = || browser.post(format!("http://{server}/upload")).timeout(PATIENCE);
    let (pieces, mut unsent) = mpsc::channel::<Result<Frame<Bytes>, Infallible>>(1);
    let body = StreamBody::new(stream::poll_fn(move |context| unsent.poll_recv(context)));
    let waiting = tokio::spawn(upload().body(reqwest::Body::wrap(body)).send());
    for _ in 0..2 {
        pieces.send(Ok(Frame::data(Bytes::from("x")))).await.unwrap();
    }
    while upload().body(vec![0; 10_000]).send().await.is_ok_and(|reply| reply.status() == 200) {}
    // Longer than a connection is given when the server stops.
    sleep(Duration::from_millis(1_500)).await;
    drop(pieces);
    assert_eq!(waiting.await.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn a_caller_is_served_while_another_at_its_address_fills_the_server() {
    let (server, _) = start(Limits { buffered_bytes: Some(8 * MB), ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..20 {
        unread.push(hog.get(format!("http://{server}/large")).send().await.unwrap());
    }
    assert_eq!(status(&neighbour(), server).await, 200, "it is refused with its neighbour");
}

#[tokio::test]
async fn a_caller_is_served_while_another_at_its_address_fills_the_server_with_calls_as_small_as_its_own() {
    let usual = Limits::default();
    for limits in [
        Limits { connections: 36, ..usual },
        Limits { requests: 36, ..usual },
        Limits { buffered_bytes: Some(MB - MB / 16), ..usual },
    ] {
        let (server, mut arrivals) = start(limits).await;
        let mut squatters = Vec::new();
        for _ in 0..36 {
            squatters.push(hog_connection(server).await);
            squatters
                .last_mut()
                .unwrap()
                .write_all(b"GET /silent HTTP/1.1\r\nhost: x\r\n\r\n")
                .await
                .unwrap();
            _ = timeout(Duration::from_secs(1), arrivals.recv()).await;
        }
        assert_eq!(status(&neighbour(), server).await, 200, "{limits:?}");
    }
}

#[tokio::test]
async fn a_large_call_gets_the_room_of_another_at_its_address_that_reads_no_replies() {
    let (server, _) = start(Limits { buffered_bytes: Some(8 * MB), ..Limits::default() }).await;
    let (hog, mut unread) = (hog(), Vec::new());
    for _ in 0..20 {
        unread.push(hog.get(format!("http://{server}/large")).send().await.unwrap());
    }
    let upload = neighbour().post(format!("http://{server}/upload")).body(vec![0; MB / 2]);
    let served = async {
        while !upload.try_clone().unwrap().send().await.is_ok_and(|reply| reply.status() == 200) {
            // Calls that it does finish are no excuse for those that it does not.
            _ = hog.get(format!("http://{server}/small")).send().await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, served).await.expect("the hog loses its room");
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

/// How many of a hog's calls are answered before one from either of `hosts`, if all are sent at once.
async fn calls_ahead_of_another(opening: &[u8], calls: &[u8], hosts: [u8; 2], first_path: &str) -> usize {
    let answered = Arc::new(AtomicUsize::new(0));
    let (counted, seen) = (answered.clone(), answered.clone());
    let urgent = async |Extension(meter): Extension<Meter>| std::mem::forget(meter.hold().priority());
    let router = Router::new()
        .route("/urgent", get(urgent))
        .route("/", get(async move || _ = counted.fetch_add(1, Ordering::Relaxed)))
        .route("/ahead", get(async move || seen.load(Ordering::Relaxed).to_string()));
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap().with_address_turns(|_| false);
    let address = server.address();
    tokio::spawn(server.run(router, CancellationToken::new()));
    let mut hogs = Vec::new();
    for _ in 0..CONNECTIONS {
        hogs.push(hog_connection(address).await);
        hogs.last_mut().unwrap().write_all(opening).await.unwrap();
    }
    // Addresses are hashed at random, so one of these may share the hog's turns.
    let mut others = Vec::new();
    for host in hosts {
        let client = http::builder().local_address(Some([127, 0, 0, host].into())).http2_prior_knowledge();
        let client = client.build().unwrap();
        client.get(format!("http://{address}{first_path}")).send().await.unwrap();
        others.push(client.get(format!("http://{address}/ahead")));
    }
    let opening_calls = CONNECTIONS * opening.windows(GET.len()).filter(|it| *it == GET).count();
    while answered.compare_exchange(opening_calls, 0, Ordering::Relaxed, Ordering::Relaxed).is_err() {
        sleep(Duration::from_millis(1)).await;
    }

    // The test has one thread, so the server reads none of this before the next wait.
    hogs.iter().for_each(|hog| assert_eq!(hog.try_write(calls).unwrap(), calls.len()));
    let ahead =
        async |call: RequestBuilder| call.send().await.unwrap().text().await.unwrap().parse().unwrap();
    join_all(others.into_iter().map(ahead)).await.into_iter().min().unwrap()
}

const CONNECTIONS: usize = 200;
const CALLS: usize = 10;

const GET: &[u8] = b"\x82\x86\x84\x01\x01x";

/// How a connection begins, with so many earlier calls, and its next ones.
fn http2_flood(earlier: usize) -> (Vec<u8>, Vec<u8>) {
    let get = |call| [&[0, 0, 6, 1, 5, 0, 0, 0, 2 * call as u8 + 1][..], GET].concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".iter().copied();
    (preface.chain((0..earlier).flat_map(get)).collect(), (earlier..earlier + CALLS).flat_map(get).collect())
}

async fn assert_few_stand_ahead((opening, calls): (Vec<u8>, Vec<u8>), hosts: [u8; 2], first_path: &str) {
    let ahead = calls_ahead_of_another(&opening, &calls, hosts, first_path).await;
    assert!(ahead <= 20 * CALLS, "it waited for {ahead} of the hog's {} calls", CONNECTIONS * CALLS);
}

#[tokio::test]
async fn a_flood_from_one_address_stands_ahead_of_another_by_only_a_few_connections() {
    assert_few_stand_ahead(http2_flood(0), [3, 4], "/ahead").await;
    let http1_flood = (Vec::new(), b"GET / HTTP/1.1\r\nhost: x\r\n\r\n".repeat(CALLS));
    assert_few_stand_ahead(http1_flood, [3, 4], "/ahead").await;
}

#[tokio::test]
async fn busy_connections_do_not_stand_ahead_of_a_quiet_one_at_their_own_address() {
    assert_few_stand_ahead(http2_flood(100), [HOG[3]; 2], "/ahead").await;
}

#[tokio::test]
async fn nor_does_a_flood_of_new_connections_stand_ahead_of_one_whose_call_was_found_urgent() {
    assert_few_stand_ahead(http2_flood(0), [HOG[3]; 2], "/urgent").await;
}

#[tokio::test]
#[should_panic(expected = "it waited for")] // Known issue: same-address-flood
async fn a_flood_does_not_stand_ahead_of_a_caller_at_its_own_address() {
    assert_few_stand_ahead(http2_flood(0), [HOG[3]; 2], "/ahead").await;
}

/// Work that keeps its thread until the test lets it go, or else ends at once.
#[derive(Serialize, Deserialize)]
struct Work {
    is_endless: bool,
}

impl Call for Work {
    const PATH: &'static str = "/work";
    type Reply = ();
}

#[tokio::test]
async fn a_callers_queue_stands_in_nobody_elses_way() {
    let ((arrived, mut arrivals), (let_go, released)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel::<()>());
    let released = Arc::new(Mutex::new(released));
    let work = move |account: Account, Work { is_endless }| {
        let released = released.clone();
        arrived.send(()).unwrap();
        async move { account.reply(move || Ok(_ = is_endless.then(|| released.lock().blocking_recv()))).await }
    };
    // `callers.rs` has how a seat is really told.
    let seat = map_request(async |mut request: Request| {
        if request.headers().contains_key("seat") {
            request.extensions_mut().insert(Seat::KeyNode(0));
        }
        request
    });
    // Three threads, which the hog's calls would fill several times over.
    let router = Router::new().answer_metered(&TimeShare::new("test", 3, |_| 100), work).layer(seat);
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let (url, hog) = (format!("http://{}{}", server.address(), Work::PATH), hog());
    tokio::spawn(server.run(router, CancellationToken::new()));
    let call = |client: &Client, is_endless| client.post(&url).body(wire::encode(&Work { is_endless }));

    for _ in 0..8 {
        tokio::spawn(call(&hog, true).send());
        arrivals.recv().await;
    }
    let seated = call(&http::client(), false).header("seat", "").timeout(PATIENCE).send().await;
    assert_eq!(seated.unwrap().status(), 200);
    arrivals.recv().await;

    // Strangers share an account, so they wait for the one call that has begun, and for none of the other seven.
    // Their queues are drawn at random, so one of them may share the hog's.
    let mut strangers = Vec::new();
    for host in [3, 4, 5] {
        let client = http::builder().local_address(Some([127, 0, 0, host].into())).build().unwrap();
        strangers.push(tokio::spawn(call(&client, false).timeout(PATIENCE).send()));
        arrivals.recv().await;
    }
    let_go.send(()).unwrap();
    assert_eq!(select_all(strangers).await.0.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn during_a_backlog_only_a_heavy_connection_whose_calls_can_all_wait_is_left_unread() {
    static HAS_BACKLOG: AtomicBool = AtomicBool::new(false);
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let server = server.with_address_turns(|_| HAS_BACKLOG.load(Ordering::SeqCst));
    let url = format!("http://{}/", server.address());
    tokio::spawn(server.run(Router::new().route("/", get(async || "ok")), CancellationToken::new()));
    let client =
        |patience: Patience| patience.declare(http::builder().http2_prior_knowledge()).build().unwrap();
    let [heavy, light, mixed, proxy] = [Patience::First; 4].map(client);
    let (urgent, http1) = (client(Patience::None), Patience::First.declare(http::builder()).build().unwrap());
    mixed.get(&url).header("veilpay-can-wait", "no").send().await.unwrap();
    proxy.get(&url).header("via", "2 proxy").send().await.unwrap();
    let call = async |client: &Client| client.get(&url).send().await.unwrap().bytes().await.unwrap();
    for _ in 0..500 {
        join_all([&heavy, &mixed, &proxy, &urgent, &http1].map(call)).await;
    }

    HAS_BACKLOG.store(true, Ordering::SeqCst);
    // A connection that is stopped gets two turns a second, so these would outlast any patience.
    let others = async {
        for _ in 0..10 {
            call(&light).await;
        }
        for _ in 0..200 {
            join_all([&mixed, &proxy, &urgent, &http1].map(call)).await;
        }
    };
    timeout(PATIENCE, others).await.expect("a payslip could be left unread");
    let began = Instant::now();
    for _ in 0..6 {
        timeout(PATIENCE, call(&heavy)).await.expect("it is not read while the backlog lasts");
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "it was read at once");
}
