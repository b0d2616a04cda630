//! Every known way to make a node hold memory, files or threads, played against a real node of each kind.
//!
//! Only on Linux are a process's memory and a second loopback address at hand.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "e2e/support/mod.rs"]
mod support;

use std::{convert::Infallible, fs, net::SocketAddr, process::Stdio, sync::LazyLock, time::Duration};

use axum::{
    Router,
    body::{Body, Bytes},
    routing,
};
use futures::{StreamExt, future::join_all, stream};
use rustix::process::{Resource, getrlimit};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    process::{Child, Command},
    sync::Semaphore,
    time::{sleep, timeout},
};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{
    CancellationToken, NodeConfig, Server, http, process::raise_open_file_limit, usage::Usage,
};
use veilpay_protocol::{
    Handle, MAX_REQUEST_HANDLES, Operation,
    wire::{AskHandle, Call},
};

use support::{
    calculator::Calculator,
    command::BINARY,
    network::{PATIENCE, TestNet, eventually},
};

const MB: usize = 1 << 20;
const STRANGER: [u8; 4] = [127, 0, 0, 2];
const BUFFERED_MB: usize = 16;
/// docs/capacity.md allows three times the limit, and what the threads work on. Here that is little.
const MAX_GROWTH_MB: f64 = 3.0 * BUFFERED_MB as f64 + 32.0;
/// At the ledger, a dozen threads make results of 2 MB, and the allocator keeps what they free for a second.
const MAX_LEDGER_GROWTH_MB: f64 = MAX_GROWTH_MB + 200.0;
const OPEN_FILES: usize = 1024;
/// Callers get half of the files, and a node has a few of its own.
const MAX_FILES: usize = OPEN_FILES / 2 + 128;
/// The ledger has most: 8 for IO, 44 for calls, and those of its store.
const MAX_THREADS: usize = 80;
/// The stranger gives up on a connection that takes nothing for this long, and soon on one that is merely slow.
const STANDSTILL: Duration = Duration::from_secs(2);

/// The sockets that the stranger may have at once, beside the test's own network. Where few files may be open, the
/// nodes are attacked one after another. Even with 1,024 there are more than any node may accept.
static SOCKETS: LazyLock<(usize, Semaphore)> = LazyLock::new(|| {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 16) as usize;
    let sockets = files - OWN_FILES;
    assert!(sockets > MAX_FILES, "this test must be able to open {OPEN_FILES} files");
    (sockets, Semaphore::new(sockets))
});
const OWN_FILES: usize = 360;

/// What the stranger sends on each of its connections. It reads nothing but the reply to a handshake.
#[derive(Default)]
struct Form {
    name: &'static str,
    connections: usize,
    /// The path of a WebSocket to open first.
    upgrade: Option<&'static str>,
    opening: Vec<u8>,
    /// Sent so many times, with a pause before each.
    piece: (Vec<u8>, usize),
}

impl Form {
    fn new(name: &'static str, connections: usize, opening: Vec<u8>) -> Self {
        Self { name, connections, opening, ..Self::default() }
    }

    /// The node may refuse or close any connection, so nothing has to succeed.
    async fn play_on(&self, link: &mut TcpStream) -> Option<()> {
        if let Some(path) = self.upgrade {
            let head = "host: x\r\nconnection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13";
            let key = "sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==";
            send(link, format!("GET {path} HTTP/1.1\r\n{head}\r\n{key}\r\n\r\n").as_bytes()).await?;
            timeout(STANDSTILL, link.read(&mut [0; 512])).await.ok()?.ok()?;
        }
        let frames = self.opening.strip_prefix(PREFACE);
        if frames.is_some() {
            send(link, PREFACE).await?;
            // The node's settings, its receipt for ours, and the window without which large bodies break the protocol.
            timeout(STANDSTILL, link.read_exact(&mut [0; 33 + 9 + 13])).await.ok()?.ok()?;
        }
        send(link, frames.unwrap_or(&self.opening)).await?;
        for _ in 0..self.piece.1 {
            sleep(Duration::from_millis(1)).await;
            send(link, &self.piece.0).await?;
        }
        Some(())
    }

    async fn play(&self, node: SocketAddr) -> Vec<Option<TcpStream>> {
        let connect = async |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((STRANGER, 0).into()).unwrap();
            socket.set_recv_buffer_size(4096).unwrap();
            socket.set_send_buffer_size(1 << 17).unwrap();
            socket.set_nodelay(true).unwrap();
            let mut link = timeout(STANDSTILL, socket.connect(node)).await.ok()?.ok()?;
            _ = timeout(5 * STANDSTILL, self.play_on(&mut link)).await;
            Some(link)
        };
        join_all((0..self.connections).map(connect)).await
    }
}

async fn send(link: &mut TcpStream, bytes: &[u8]) -> Option<()> {
    for part in bytes.chunks(1 << 16) {
        timeout(STANDSTILL, link.write_all(part)).await.ok()?.ok()?;
    }
    Some(())
}

fn http1_head(path: &str, body_bytes: usize) -> Vec<u8> {
    format!("POST {path} HTTP/1.1\r\nhost: x\r\ncontent-length: {body_bytes}\r\n\r\n").into()
}

fn post(body: String) -> Vec<u8> {
    [http1_head("/", body.len()), body.into()].concat()
}

/// It begins HTTP/2, with a window of one byte for each reply.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\x01";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const IGNORED: u8 = 0xee;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// An HTTP/2 connection, and the frames of each of its streams.
fn http2(streams: u32, frames: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    PREFACE.iter().copied().chain((0..streams).flat_map(|n| frames(2 * n + 1))).collect()
}

/// The headers of a POST, whose body is yet to come.
fn http2_post(stream: u32, path: &str) -> Vec<u8> {
    let fields = [b"\x83\x86\x01\x01x\x04", &[path.len() as u8][..], path.as_bytes()].concat();
    frame(HEADERS, END_HEADERS, stream, &fields)
}

/// A WebSocket message whose mask is zero, and which lacks `missing_bytes`.
fn message(payload: &[u8], missing_bytes: usize) -> Vec<u8> {
    [b"\x82\xff", &((payload.len() + missing_bytes) as u64).to_be_bytes()[..], &[0; 4], payload].concat()
}

/// What can be tried on any node that takes a POST at `path`, and perhaps a WebSocket at `upgrade`.
fn common_forms(path: &str, upgrade: Option<&'static str>) -> Vec<Form> {
    let padding = frame(IGNORED, 0, 0, &[0; 8_000]);
    let get_metrics =
        |stream| frame(HEADERS, END_HEADERS | END_STREAM, stream, b"\x82\x86\x01\x01x\x04\x08/metrics");
    let reset = |stream| [http2_post(stream, path), frame(RESET, 0, stream, &[0, 0, 0, 8])].concat();
    let mut forms = vec![
        Form { piece: (b" ".into(), 1_500), ..Form::new("dripped bodies", 60, http1_head(path, 80_000)) },
        Form {
            piece: ([frame(DATA, 0, 1, b" "), padding.clone()].concat(), 1_000),
            ..Form::new("dripped frames", 40, http2(1, |stream| http2_post(stream, path)))
        },
        Form::new("unfinished headers", 800, [b"GET / HTTP/1.1\r\nx: ".into(), vec![b'x'; 400_000]].concat()),
        Form::new("unfinished bodies", 300, [http1_head(path, MB), vec![b' '; MB - 1]].concat()),
        Form::new("silent streams", 300, http2(256, |stream| http2_post(stream, path))),
        Form::new(
            "streams in buffers of their own",
            100,
            http2(256, |it| [http2_post(it, path), padding.clone()].concat()),
        ),
        Form::new("streams that are reset", 300, http2(1_000, reset)),
        Form::new("unread replies", 100, http2(256, get_metrics)),
        Form::new("idle connections", 2 * OPEN_FILES, Vec::new()),
    ];
    let pings = [b"\x89\xfd\0\0\0\0", &[0; 125][..]].concat().repeat(MB / 131);
    forms.extend(upgrade.into_iter().flat_map(|_| {
        [
            Form { upgrade, piece: (pings.clone(), 100), ..Form::new("unread pongs", 4, Vec::new()) },
            Form { upgrade, ..Form::new("unfinished messages", 400, message(&vec![0; MB - 1], 1)) },
        ]
    }));
    forms
}

fn ledger_forms() -> Vec<Form> {
    let call = |code: &str| json!({"id": 1, "method": "eth_call", "params": [{"data": code}]});
    // PUSH4 n, PUSH0, REVERT gives n zeros. JUMPDEST, PUSH0, JUMP runs until it is stopped.
    let (large, endless) = (call(&format!("0x63{MB:08x}5ffd")), call("0x5b5f56"));
    let batch = |first: &Value| json!([first, large, large, large, large, large, large, large]).to_string();
    let objects = format!("[{}0]", r#"{"":0},"#.repeat(3 * MB / 7));
    let zeros = ",0".repeat(MB);
    let parameter = format!(r#"{{"method":"eth_call","params":[{{"unknown":{objects}}}]}}"#);
    let reads = json!(vec![json!({"method": "eth_getBlockByNumber", "params": ["0x1", true]}); 100]);
    vec![
        Form::new("a long id", 2, post(format!(r#"{{"method":"eth_chainId","id":{objects}}}"#))),
        Form::new("a long parameter", 4, post(parameter)),
        Form::new(
            "many parameters",
            16,
            post(endless.to_string().replace("}]", &format!(r#"}},"latest"{zeros}]"#))),
        ),
        Form { piece: (post(reads.to_string()), 5), ..Form::new("a burst of reads", 100, Vec::new()) },
        Form { upgrade: Some("/"), ..Form::new("unread results", 64, message(batch(&large).as_bytes(), 0)) },
        Form::new("results behind a slow call", 64, post(batch(&endless))),
    ]
}

/// Copies of a request for many wide values. It goes by the ledger, from which anyone can copy it.
async fn unread_copies(net: &TestNet) -> Form {
    let calculator = Calculator::deploy(net).await;
    let constants = (0..MAX_REQUEST_HANDLES as u64).map(|index| Operation::Constant(u64::MAX - index));
    let handles = calculator.run(&constants.collect::<Vec<_>>()).await.unwrap().1;
    let asked =
        calculator.client.decrypt(&calculator.owner, &handles).unfolded().via_ledger().timeout(PATIENCE);
    let body = json!(asked.call(0)).to_string();
    asked.await.unwrap();
    let copy = |it| [http2_post(it, "/v1/decrypt"), frame(DATA, END_STREAM, it, body.as_bytes())].concat();
    Form::new("unread copies", 24, http2(250, copy))
}

/// Look-ups of a handle, which a bad operator answers with 30 MB that never end.
async fn long_replies(net: &TestNet, operator: NodeId) -> Form {
    let junk = Bytes::from(vec![0; 30 * MB]);
    let reply =
        async move || Body::from_stream(stream::iter([Ok::<_, Infallible>(junk)]).chain(stream::pending()));
    net.kill(operator);
    let server = Server::bind(net.plan().node(operator).listen).await.unwrap();
    tokio::spawn(
        server.run(Router::new().route(AskHandle::PATH, routing::post(reply)), CancellationToken::new()),
    );
    let look_up = format!("GET /v1/handles/{} HTTP/1.1\r\nhost: x\r\n\r\n", Handle([1; 32].into()));
    Form::new("an operator's long replies", 50, look_up.into())
}

/// A real node, with little room and few files.
struct Victim {
    kind: &'static str,
    address: SocketAddr,
    process: Child,
}

impl Victim {
    fn start(kind: &'static str, address: SocketAddr, arguments: &[&str]) -> Self {
        let mut command = Command::new("sh");
        command
            .args(["-c", &format!(r#"ulimit -n {OPEN_FILES}; exec "$0" "$@""#), BINARY, kind])
            .args(arguments);
        Self { kind, address, process: command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap() }
    }

    fn in_place_of(net: &TestNet, id: NodeId, kind: &'static str) -> Self {
        net.kill(id);
        let file = net.plan().node(id).config_file();
        let mut config = NodeConfig::read(&file).unwrap();
        config.limits.buffered_bytes = Some(BUFFERED_MB * MB);
        config.write(&file).unwrap();
        Self::start(kind, config.listen, &["--config", file.to_str().unwrap()])
    }

    async fn answers(&self, path: &str) -> bool {
        let reply =
            http::client().get(format!("http://{}{path}", self.address)).timeout(PATIENCE).send().await;
        reply.is_ok_and(|reply| reply.status() == 200)
    }

    async fn until_ready(&self) {
        eventually("the node is ready", async || self.answers("/readyz?alone").await.then_some(())).await;
    }

    fn peak_mb(&self) -> f64 {
        Usage::of(self.process.id().unwrap()).expect("the node runs").peak_rss_mb
    }

    fn count(&self, what: &str) -> usize {
        fs::read_dir(format!("/proc/{}/{what}", self.process.id().unwrap())).unwrap().count()
    }

    async fn withstands(&self, forms: Vec<Form>, max_growth_mb: f64) {
        self.until_ready().await;
        let (kind, before_mb) = (self.kind, self.peak_mb());
        for mut form in forms {
            let (name, (most, sockets)) = (form.name, &*SOCKETS);
            form.connections = form.connections.min(*most);
            let _sockets = sockets.acquire_many(form.connections as u32).await.unwrap();
            // A failure ends the node long before it can harm the machine.
            let watch = async {
                loop {
                    let (grown_mb, files, threads) =
                        (self.peak_mb() - before_mb, self.count("fd"), self.count("task"));
                    assert!(grown_mb < max_growth_mb, "{name} took {grown_mb:.0} MB of the {kind}");
                    assert!(files < MAX_FILES, "{name} took {files} files of the {kind}");
                    assert!(threads < MAX_THREADS, "{name} took {threads} threads of the {kind}");
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let play = async {
                let _links = form.play(self.address).await;
                let mut peak_mb = 0.0;
                while std::mem::replace(&mut peak_mb, self.peak_mb()) < peak_mb {
                    sleep(Duration::from_millis(500)).await;
                }
                // The stranger keeps all that it has, and never lets go by itself.
                assert!(self.answers("/healthz").await, "{name} kept another caller out of the {kind}");
                // Readiness lapses now and then on a busy machine, but the stranger must not end it.
                self.until_ready().await;
            };
            tokio::select! {
                () = play => {}
                () = watch => {}
            }
            println!("{kind}: {:.0} MB after {name}", self.peak_mb() - before_mb);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_caller_makes_a_node_hold_more_than_its_limits_or_keeps_another_out() {
    raise_open_file_limit();
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let gateway = Victim::in_place_of(&net, NodeId::gateway(0), "gateway");
    let mut at_gateway = common_forms("/v1/claims", None);
    at_gateway.push(unread_copies(&net).await);
    at_gateway.push(long_replies(&net, NodeId::operator(3)).await);
    let at_key_node =
        ["/v1/claims", "/v1/shares"].into_iter().flat_map(|path| common_forms(path, None)).collect();
    let mut at_ledger = common_forms("/", Some("/"));
    at_ledger.extend(ledger_forms());

    let (data, address) = (net.plan().dir().join("victim"), net.plan().free_address().unwrap());
    let (listen, room) = (address.to_string(), BUFFERED_MB.to_string());
    let (data, witness) =
        (data.to_str().unwrap(), format!("--witness-beside={}", data.join("witness").display()));
    let options = ["--data", data, &witness, "--listen", &listen, "--buffered-mb", &room];
    let ledger = Victim::start("ledger", address, &options);
    let key_node = Victim::in_place_of(&net, NodeId::key(0), "keynode");
    let operator = Victim::in_place_of(&net, NodeId::operator(0), "operator");
    tokio::join!(
        ledger.withstands(at_ledger, MAX_LEDGER_GROWTH_MB),
        gateway.withstands(at_gateway, MAX_GROWTH_MB),
        key_node.withstands(at_key_node, MAX_GROWTH_MB),
        operator.withstands(common_forms("/v1/votes", Some("/v1/results/covered")), MAX_GROWTH_MB),
    );
}
