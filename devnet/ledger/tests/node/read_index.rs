//! Once any node has called a block final, no unmarked reply calls less than that final.

use alloy_primitives::U64;
use serde_json::{Value, json};

use crate::harness::*;
use crate::mirrors::{mirror_of, start_ready};
use crate::network::*;

/// As any client asks. `None` if the reply is marked stale.
async fn finalized(client: &Client) -> Option<u64> {
    height_of(client, "finalized").await
}

async fn height_of(client: &Client, tag: &str) -> Option<u64> {
    let call = json!({"id": 0, "method": "eth_getBlockByNumber", "params": [tag, false]});
    let reply = client.http.post(&client.url).json(&call).send().await.unwrap();
    let is_marked = reply.headers().contains_key("ledger-stale");
    let number = reply.json::<Value>().await.unwrap()["result"]["number"].take();
    (!is_marked).then(|| serde_json::from_value::<U64>(number).unwrap().to())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_was_just_cut_off_and_its_mirror_name_no_older_block_as_final() {
    let network = Network::with_links().await;
    let [leader, follower, other] = network.seats().await;
    let sources = [network.clients[follower].clone()];
    let (_mirror, mirror) = start_ready(mirror_of(&network.site, "mirror", &sources)).await;
    let (ahead, behind) = (&network.clients[leader], &sources[0]);

    [leader, other].into_iter().for_each(|seat| network.cut(follower, seat));
    let known = ahead.height("latest").await + 1;
    ahead.reach("finalized", known).await;
    let replies = tokio::join!(finalized(behind), finalized(&mirror), height_of(behind, "Finalized"));
    assert_eq!(replies, (None, None, None), "{known} is final");

    network.heal();
    let mut known = known;
    for client in [ahead, behind, ahead, &mirror].into_iter().cycle().take(200) {
        let height = eventually("a confirmed reply", async || finalized(client).await).await;
        assert!(height >= known, "{} went back from {known} to {height}", client.url);
        known = height;
    }
}
