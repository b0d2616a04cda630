//! What a follower spends on the calls that it passes to its leader.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::*;
use crate::network::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_passes_on_thousands_of_calls_over_a_few_connections() {
    const CLIENTS: usize = 50;
    let network = Network::with_links().await;
    let [leader, follower, _] = network.seats().await;
    network.set_link(follower, leader, Passage::Slow(std::time::Duration::from_millis(20)));
    let before = network.connections(follower, leader);

    let params = json!([Wallet(0).address(), "pending"]);
    let call =
        |id| json!({ "jsonrpc": "2.0", "id": id, "method": "eth_getTransactionCount", "params": params });
    let batch = Value::Array((0..64).map(call).collect());
    let is_answered = |replies: &Value| replies.as_array().unwrap().iter().all(|it| it["result"] == "0x0");
    let ask = async || network.clients[follower].post(&batch).await.ok().filter(is_answered);
    join_all((0..CLIENTS).map(|_| eventually("every nonce", &ask))).await;

    let opened = network.connections(follower, leader) - before;
    assert!(opened < 300, "3,200 calls opened {opened} connections");
}
