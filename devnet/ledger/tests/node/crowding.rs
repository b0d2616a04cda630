//! A stranger who asks for too much holds up nobody else.

use std::net::{IpAddr, SocketAddr};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, TxKind, U64, keccak256};
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{client_async, connect_async, connect_async_with_config};
use veilpay_ledger::Args;

use crate::harness::*;
use crate::network::SECRET;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens HTTP/2 streams that never send their bodies, and once the node has read them says how many it refused.
async fn open_streams(stream: &mut TcpStream, count: u32) -> std::io::Result<u32> {
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    const END_HEADERS: u8 = 4;
    const REFUSED_STREAM: [u8; 4] = [0, 0, 0, 7];
    const POST_TO_ROOT: &[u8] = b"\x83\x86\x84\x01\x01x";
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await?;
    stream.write_all(&frame(SETTINGS, 0, 0, &[])).await?;
    let mut refused = 0;
    for first in (0..count).step_by(500) {
        let opened =
            (first..count.min(first + 500)).map(|n| frame(HEADERS, END_HEADERS, 2 * n + 1, POST_TO_ROOT));
        stream.write_all(&opened.chain([frame(PING, 0, 0, &[0; 8])]).collect::<Vec<_>>().concat()).await?;
        let mut header = [0; 9];
        while header[3] != PING {
            stream.read_exact(&mut header).await?;
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            let mut payload = vec![0; length as usize];
            stream.read_exact(&mut payload).await?;
            refused += u32::from(header[3] == RESET && payload == REFUSED_STREAM);
        }
    }
    Ok(refused)
}

#[tokio::test]
async fn one_connection_full_of_silent_streams_keeps_nobody_out_even_at_its_own_address() {
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    let mut stream = TcpStream::connect(ledger.addr()).await.unwrap();
    stream.set_nodelay(true).unwrap();
    // More than the server has places for.
    open_streams(&mut stream, 140_000).await.ok();
    client.included(client.send(Wallet(0).count(0)).await).await;
}

#[tokio::test]
async fn one_connection_holds_256_streams_and_no_more() {
    let site = Site::new();
    let (ledger, _client) = site.start(20).await;
    let mut stream = TcpStream::connect(ledger.addr()).await.unwrap();
    assert_eq!(open_streams(&mut stream, 300).await.unwrap(), 300 - 256);
}

#[tokio::test]
async fn a_call_is_stopped_before_it_takes_all_the_memory_that_its_gas_would_buy() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    // It writes at the end of 1 MiB of memory, and then creates a contract with its own code.
    let error = client.error("eth_call", json!([{"data": "0x5f6210000052385f5f39385f5ff0"}])).await;
    assert!(format!("{error:?}").contains("exceeds the memory limit"), "{error:?}");
}

/// 48 logs of 128 KiB. As text they are 12 MiB, and a little more.
fn loud_transaction(nonce: u64) -> Bytes {
    let input = format!("0x{}", "620200005fa0".repeat(48)).parse().unwrap();
    Wallet(0).sign(TxEip1559 { to: TxKind::Create, input, gas_limit: 60_000_000, ..count(nonce) })
}

fn search_for_all() -> Value {
    json!({"id": 1, "method": "eth_getLogs", "params": [{"fromBlock": "earliest"}]})
}

#[tokio::test]
async fn a_search_is_charged_as_its_result_grows_and_stops_where_the_room_ends() {
    let site = Site::new();
    let (_ledger, client) = start(Args { buffered_mb: 4, ..site.args("ledger", 20) }).await;
    client.send(loud_transaction(0)).await;
    client.included(client.send(Wallet(0).count(1)).await).await;

    // A result that was made in full would overdraw the room, and its reply would then get status 503.
    let error = client.error("eth_getLogs", json!([{"fromBlock": "earliest"}])).await;
    assert!(error["message"].to_string().contains("no room"), "{error}");
    let narrow = json!([{"fromBlock": "earliest", "address": COUNTER}]);
    assert_eq!(client.call::<Vec<Value>>("eth_getLogs", narrow).await.len(), 1);
}

#[tokio::test]
async fn a_blocks_receipts_are_charged_as_they_are_written_and_stop_where_the_room_ends() {
    let site = Site::new();
    let (_ledger, client) = start(Args { buffered_mb: 4, ..site.args("ledger", 20) }).await;
    let loud = client.send(loud_transaction(0)).await;
    let number = eventually("its block", async || {
        client.call::<Value>("eth_getTransactionByHash", json!([loud])).await["blockNumber"]
            .as_str()
            .map(String::from)
    })
    .await;

    let error = client.error("eth_getBlockReceipts", json!([number])).await;
    assert!(error["message"].to_string().contains("no room"), "{error}");
    let quiet = client.included(client.send(Wallet(0).count(1)).await).await;
    assert_eq!(client.call::<Vec<Value>>("eth_getBlockReceipts", json!([quiet.block_hash])).await.len(), 1);
}

#[tokio::test]
async fn a_subscriber_is_charged_for_a_blocks_logs_and_is_closed_if_they_find_no_room() {
    let site = Site::new();
    let args = Args { buffered_mb: 4, finality_depth: 64, ..site.args("ledger", 200) };
    let (ledger, client) = start(args).await;
    let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
    let subscribe = json!({"id": 0, "method": "eth_subscribe", "params": ["logs"]});
    socket.send(Message::text(subscribe.to_string())).await.unwrap();
    assert!(socket.next().await.unwrap().unwrap().to_text().unwrap().contains("result"));

    // There is room for any one of the messages, but not for the logs that wait behind it.
    client.send(loud_transaction(0)).await;
    assert!(socket.next().await.is_none_or(|message| message.is_err()), "the subscriber was sent a log");
}

/// A buffer that grows leaves its smaller forms with the allocator. Each piece is compressed by itself, so they show.
#[tokio::test]
async fn a_long_result_is_made_of_small_pieces_which_join_up_on_every_transport() {
    use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    let logs = json!(client.included(client.send(loud_transaction(0)).await).await.logs());
    let is_whole = |text: &[u8]| serde_json::from_slice::<Value>(text).unwrap()["result"] == logs;
    let request = || client.http.post(&client.url).json(&search_for_all());
    assert!(is_whole(&request().send().await.unwrap().bytes().await.unwrap()));

    let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
    socket.send(Message::text(search_for_all().to_string())).await.unwrap();
    assert!(is_whole(&socket.next().await.unwrap().unwrap().into_data()));

    let response = request().header("accept-encoding", "zstd").send().await.unwrap();
    let mut frames = &response.bytes().await.unwrap()[..];
    assert!(is_whole(&zstd::decode_all(frames).unwrap()));
    while !frames.is_empty() {
        let piece_bytes = get_frame_content_size(frames).unwrap().unwrap();
        assert!(piece_bytes <= 1 << 20, "a piece has {piece_bytes} bytes");
        frames = &frames[find_frame_compressed_size(frames).unwrap()..];
    }
}

/// The socket copies a frame into a buffer that never shrinks.
#[tokio::test]
async fn a_websocket_gets_a_long_result_in_small_frames_and_keeps_no_room_for_it_afterwards() {
    let site = Site::new();
    let (ledger, client) = start(Args { buffered_mb: 32, ..site.args("ledger", 20) }).await;
    let logs = json!(client.included(client.send(loud_transaction(0)).await).await.logs());
    let (url, config) = (format!("ws://{}", ledger.addr()), WebSocketConfig::default());
    let mut sockets = Vec::new();
    // Together their replies are more than the node has room for.
    for _ in 0..4 {
        let config = Some(config.max_frame_size(Some(1 << 20)));
        sockets.push(connect_async_with_config(&url, config, false).await.unwrap().0);
    }
    for at in [0, 1, 2, 3, 0, 1, 2, 3] {
        sockets[at].send(Message::text(search_for_all().to_string())).await.unwrap();
        let reply = sockets[at].next().await.unwrap().unwrap().into_data();
        assert!(serde_json::from_slice::<Value>(&reply).unwrap()["result"] == logs);
    }
}

/// A node with 24 MiB of logs, as text, which compress to half. Long results have 80 MiB, which the fourth may pass.
async fn start_with_noise(site: &Site) -> (veilpay_ledger::Ledger, Client) {
    let (ledger, client) = start(Args { buffered_mb: 128, ..site.args("ledger", 20) }).await;
    // It fills 1 MiB with a chain of hashes, and logs that six times. No piece of the text repeats itself.
    let fill = "5f5b602081209060200190815280621000001160015750";
    let input: Bytes = format!("0x{fill}{}", "621000005fa0".repeat(6)).parse().unwrap();
    for nonce in 0..2 {
        let noise =
            TxEip1559 { to: TxKind::Create, input: input.clone(), gas_limit: 60_000_000, ..count(nonce) };
        assert_eq!(client.included(client.send(Wallet(0).sign(noise)).await).await.logs().len(), 6);
    }
    (ledger, client)
}

async fn connect_with_a_small_window(addr: SocketAddr) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1 << 17).unwrap();
    socket.connect(addr).await.unwrap()
}

#[tokio::test]
async fn an_unread_search_counts_as_a_long_result_after_it_is_compressed() {
    let site = Site::new();
    let (ledger, _client) = start_with_noise(&site).await;
    let body = search_for_all().to_string();
    let head = "POST / HTTP/1.1\r\nhost: x\r\nconnection: close\r\naccept-encoding: zstd";
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut links = Vec::new();
    for _ in 0..8 {
        let mut link = connect_with_a_small_window(ledger.addr()).await;
        link.write_all(request.as_bytes()).await.unwrap();
        _ = link.peek(&mut [0]).await;
        links.push(link);
    }
    let mut kept = 0;
    for mut link in links {
        let mut reply = Vec::new();
        _ = link.read_to_end(&mut reply).await;
        let frames = reply.windows(4).position(|it| it == b"\r\n\r\n").map(|at| &reply[at + 4..]);
        let text = frames.and_then(|frames| zstd::decode_all(frames).ok());
        kept += usize::from(text.is_some_and(|text| text.ends_with(b"}]}")));
    }
    assert!((1..=4).contains(&kept), "the node kept {kept} unread replies");
}

#[tokio::test]
async fn an_unread_search_counts_as_a_long_result_on_a_websocket() {
    let site = Site::new();
    let (ledger, _client) = start_with_noise(&site).await;
    let mut sockets = Vec::new();
    for _ in 0..8 {
        let link = connect_with_a_small_window(ledger.addr()).await;
        let (mut socket, _) = client_async("ws://x", link).await.unwrap();
        socket.send(Message::text(search_for_all().to_string())).await.unwrap();
        _ = socket.get_ref().peek(&mut [0]).await;
        sockets.push(socket);
    }
    let mut kept = 0;
    for mut socket in sockets {
        let reply = socket.next().await.and_then(Result::ok);
        kept += usize::from(reply.is_some_and(|reply| reply.into_data().ends_with(b"}]}")));
    }
    // There may be none, since a socket that is not read is closed before long.
    assert!(kept <= 4, "the node kept {kept} unread replies");
}

/// One that heard of a block only now and then between its calls would fall behind, and be closed.
#[tokio::test]
async fn a_subscriber_that_always_has_calls_waiting_hears_of_every_block_before_the_next_is_served() {
    let site = Site::new();
    let (ledger, _client) = start(Args { finality_depth: 64, ..site.args("ledger", 200) }).await;
    let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
    let subscribe = json!({"id": 0, "method": "eth_subscribe", "params": ["newHeads"]});
    let ask = Message::text(json!({"id": 1, "method": "eth_blockNumber"}).to_string());
    for message in [Message::text(subscribe.to_string())].into_iter().chain(vec![ask.clone(); 200]) {
        socket.send(message).await.unwrap();
    }
    let number = |value: &Value| serde_json::from_value::<U64>(value.clone()).unwrap().to::<u64>();
    let (mut heard, mut last_reply) = (Vec::new(), 0);
    while heard.len() < 40 {
        let message: Value =
            serde_json::from_slice(&socket.next().await.unwrap().unwrap().into_data()).unwrap();
        if message["id"] == 1 {
            assert!(heard.last().is_none_or(|&told| told >= last_reply), "{last_reply} is not in {heard:?}");
            last_reply = number(&message["result"]);
            socket.send(ask.clone()).await.unwrap();
        } else if message["id"].is_null() {
            heard.push(number(&message["params"]["result"]["number"]));
        }
    }
    assert!(heard.is_sorted_by(|earlier, later| earlier + 1 == *later), "{heard:?}");
}

fn loops(count: usize) -> Value {
    vec![json!({"id": 0, "method": "eth_call", "params": [{"data": LOOP}]}); count].into()
}

/// Starts twenty batches of forty calls that loop.
async fn loop_for_ever(client: &Client) -> JoinSet<()> {
    let mut batches = JoinSet::new();
    for (client, batch) in vec![(client.clone(), loops(40)); 20] {
        batches.spawn(async move { _ = client.post(&batch).await });
    }
    eventually("the calls to begin", async || (client.metric("rpc_calls_total").await? >= 160).then_some(()))
        .await;
    batches
}

/// How many of the batches' calls ended while `call` waited. Each that ends lets another of its batch begin.
async fn calls_ended_during(client: &Client, call: impl Future) -> u64 {
    let before = client.metric("rpc_calls_total").await.unwrap();
    call.await;
    client.metric("rpc_calls_total").await.unwrap() - before - 1
}

#[tokio::test]
async fn a_short_call_does_not_wait_for_calls_that_loop() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let _batches = loop_for_ever(&client).await;
    let passed_by =
        calls_ended_during(&client, client.call::<Value>("eth_call", json!([{"to": COUNTER}]))).await;
    // All their first tries together take the processor time of three full runs, and at most 16 of those end at once.
    assert!(passed_by <= 32, "it waited for {passed_by} of the 160 calls that were there before it");
}

#[tokio::test]
async fn a_subscriber_that_is_busy_keeps_no_old_blocks_and_any_other_socket_gets_its_reply() {
    let site = Site::new();
    let (ledger, _client) = site.start(20).await;
    let subscribe = json!({"id": 1, "method": "eth_subscribe", "params": ["logs", {"address": COUNTER}]});
    for calls in [vec![loops(8)], vec![subscribe, loops(1_000)]] {
        let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
        for call in &calls {
            socket.send(Message::text(call.to_string())).await.unwrap();
        }
        let answered =
            socket.take(calls.len()).filter(|reply| std::future::ready(reply.is_ok())).count().await;
        assert_eq!(answered, 1);
    }
}

#[tokio::test]
async fn a_replica_is_heard_while_a_stranger_at_its_own_address_fills_the_node() {
    const ROOM_MB: usize = 4;
    let (site, addrs) = (Site::new(), [(); 3].map(|()| free_addr()));
    std::fs::write(site.path("secret"), SECRET).unwrap();
    let args = Args {
        listen: addrs[0],
        replicas: addrs.iter().map(|addr| format!("http://{addr}").parse().unwrap()).collect(),
        seat: Some(0),
        secret_file: Some(site.path("secret")),
        buffered_mb: ROOM_MB as _,
        ..site.args("replica", 20)
    };
    let ledger = veilpay_ledger::start(args).await.unwrap();
    let (url, secret) = (format!("{}/replica/v1", ledger.url()), keccak256(SECRET));
    let [replica, proxy, other_proxy] = [(); 3].map(|()| veilpay_node::http::multiplexed_client());
    // The call is empty, and only one that was let in is told so.
    let calls =
        async |client: &reqwest::Client| client.post(&url).bearer_auth(secret).send().await.unwrap().status();
    for (proxy, strangers_path) in [(&proxy, "healthz"), (&other_proxy, "nothing")] {
        assert_eq!(calls(proxy).await, 400);
        proxy.get(format!("{}/{strangers_path}", ledger.url())).send().await.unwrap();
    }

    // Until the node has joined the others it reads no stranger's body, so this one fills it with connections.
    let mut connections = Vec::new();
    for _ in 0..(ROOM_MB << 20) / (32 << 10) {
        connections.push(TcpStream::connect(ledger.addr()).await.unwrap());
    }
    let mut all_are_open = async || {
        for connection in &mut connections {
            _ = connection.write_all(b"HEAD /healthz HTTP/1.1\r\nhost: x\r\n\r\n").await;
            if !connection.read(&mut [0; 512]).await.is_ok_and(|bytes| bytes > 0) {
                return false;
            }
        }
        true
    };
    assert!(all_are_open().await);
    // The first few that lose their places would be the largest, which are the proxies' own.
    for proxy in [&proxy, &other_proxy].repeat(4) {
        assert_eq!(calls(proxy).await, 400);
    }
    assert!(all_are_open().await, "a connection that strangers share passes for a replica's");
    for _ in 0..4 {
        assert_eq!(calls(&replica).await, 400);
    }
    assert!(!all_are_open().await, "a replica takes no room from the stranger");
}

/// Only Linux answers on every loopback address.
#[cfg(target_os = "linux")]
fn from_another_address(client: &Client) -> Client {
    let http = veilpay_node::http::builder().local_address(IpAddr::from([127, 0, 0, 2]));
    Client { http: http.build().unwrap(), ..client.clone() }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn searches_that_are_never_read_get_only_part_of_the_room_and_give_way_to_another_address() {
    let site = Site::new();
    // Long results have 40 MiB of this, which the fourth may pass. The whole room would take six or more.
    let (ledger, client) = start(Args { buffered_mb: 64, ..site.args("ledger", 20) }).await;
    client.included(client.send(loud_transaction(0)).await).await;
    let body = search_for_all().to_string();
    let head = format!("POST / HTTP/1.1\r\nhost: x\r\nconnection: close\r\ncontent-length: {}", body.len());
    let search_eight_times = async || {
        let mut links = Vec::new();
        for _ in 0..8 {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(1 << 17).unwrap();
            let mut link = socket.connect(ledger.addr()).await.unwrap();
            link.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
            _ = link.peek(&mut [0]).await;
            links.push(link);
        }
        links
    };

    let mut kept = 0;
    for mut link in search_eight_times().await {
        let mut reply = Vec::new();
        _ = link.read_to_end(&mut reply).await;
        kept += usize::from(reply.ends_with(b"}]}"));
    }
    assert!((1..=4).contains(&kept), "the node kept {kept} unread replies");

    let _unread = search_eight_times().await;
    let reply = from_another_address(&client).post(&search_for_all()).await.unwrap();
    assert_eq!(reply["result"].as_array().map(Vec::len), Some(48), "{}", reply["error"]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn long_calls_take_turns_by_address() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let _batches = loop_for_ever(&client).await;
    let other = from_another_address(&client);
    let passed_by = calls_ended_during(&client, other.error("eth_call", json!([{"data": LOOP}]))).await;
    assert!(passed_by < 80, "it waited for {passed_by} of the 160 calls that were there before it");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_websocket_that_is_cut_off_lets_go_of_its_room_while_its_call_still_waits() {
    let site = Site::new();
    let (ledger, client) = start(Args { buffered_mb: 16, ..site.args("ledger", 20) }).await;
    let _batches = loop_for_ever(&client).await;
    let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr())).await.unwrap();
    let before = client.metric("rpc_calls_total").await.unwrap();
    // It is charged six times its length, which fills the node but leaves its call the room to begin.
    socket.send(Message::text(loops(1).to_string() + &" ".repeat(2_800_000))).await.unwrap();

    let other = from_another_address(&client);
    let small_calls = async {
        loop {
            assert_eq!(other.get("/healthz").await.unwrap().status(), 200);
        }
    };
    tokio::select! {
        message = socket.next() => assert!(message.is_none_or(|message| message.is_err())),
        () = small_calls => {}
    }
    let large_call = json!({"id": 1, "method": "eth_chainId"}).to_string() + &" ".repeat(1 << 20);
    let large_call = other.http.post(ledger.url()).body(large_call);
    let is_served =
        async || large_call.try_clone().unwrap().send().await.ok().filter(|it| it.status() == 200);
    eventually("room", is_served).await;
    let passed_by = other.metric("rpc_calls_total").await.unwrap() - before;
    assert!(passed_by < 80, "it kept its room during {passed_by} of the 160 calls that were there before it");
}
