//! A stranger who asks for too much holds up nobody else.

use std::net::IpAddr;

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::harness::*;

/// JUMPDEST, PUSH0, JUMP: it runs until it is stopped.
const LOOP: &str = "0x5b5f56";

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

/// Starts twenty batches of forty calls that loop.
async fn loop_for_ever(client: &Client) -> JoinSet<()> {
    let batch = Value::from(vec![json!({"id": 0, "method": "eth_call", "params": [{"data": LOOP}]}); 40]);
    let mut batches = JoinSet::new();
    for (client, batch) in vec![(client.clone(), batch); 20] {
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

/// Only Linux answers on every loopback address.
#[cfg(target_os = "linux")]
fn from_another_address(client: &Client) -> Client {
    let http = veilpay_node::http::builder().local_address(IpAddr::from([127, 0, 0, 2]));
    Client { http: http.build().unwrap(), ..client.clone() }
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
