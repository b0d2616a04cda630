//! Disks that freeze or crawl cost time, and do not stop the chain.

use std::time::Duration;

use crate::harness::*;
use crate::network::*;
use crate::observer::Observer;

#[tokio::test]
async fn a_leader_whose_disk_freezes_with_its_log_lines_hands_over() {
    let network = Network::with_disks_from("frozen_disk").await;
    let observer = Observer::start(&network.clients);
    let [leader, follower, _] = network.seats().await;
    network.hang_disk(leader);
    let (frozen, follower) = (&network.clients[leader], &network.clients[follower]);
    follower.reach("finalized", follower.height("latest").await + 2 * DEPTH).await;
    let has_stepped_down = async || frozen.metric("leading").await.filter(|leads| *leads == 0);
    eventually("the frozen replica to step down", has_stepped_down).await;

    network.mend_disk(leader);
    observer.check(&network.clients).await;
}

#[tokio::test]
async fn replicas_whose_syncs_outlast_the_election_timeout_elect_a_leader_in_few_terms() {
    let mut network = Network::with_disks_from("slow_disk").await;
    network.stop_the_clock().await;
    let [leader, follower, _] = network.seats().await;
    let client = network.clients[follower].clone();
    let (term, head) = (client.metric("term").await.unwrap(), client.metric("head").await.unwrap());
    (0..3).for_each(|seat| std::fs::write(network.site.path(&format!("slow{seat}")), "").unwrap());
    network.kill(leader);
    network.start(leader);
    let has_a_new_block = async || {
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(client.metric("term").await? <= term + 4, "one election after another fails");
        client.metric("head").await.filter(|now| *now > head)
    };
    eventually("a new leader's block", has_a_new_block).await;
}
