//! A wrong clock leaves no timestamp in the future. Every request would have expired until the true time got there.

use std::time::SystemTime;

use crate::harness::*;
use crate::network::*;
use crate::panel::Panel;

/// The node's clock is a day fast for some blocks, and is then put right.
async fn assert_no_trace_of_a_fast_clock(is_fast_from_the_start: bool) {
    let (site, addr, mut command) = (Site::new(), free_addr(), limitable());
    let (client, flag) = (Client::new(addr), site.path("fast"));
    command.env("LD_PRELOAD", site.build_library("fast_clock")).env("FAST_CLOCK", &flag);
    // A witness beside the node has its clock, and sees only a leap.
    let panel = is_fast_from_the_start.then(|| Panel::start(&site));
    if is_fast_from_the_start {
        std::fs::write(&flag, "").unwrap();
    }
    let _process =
        site.spawn_with(command, "ledger", addr, &Vec::from_iter(panel.iter().flat_map(Panel::flags)));
    client.ready().await;
    std::fs::write(&flag, "").unwrap();
    client.reach("latest", client.height("latest").await + 3).await;
    std::fs::remove_file(&flag).unwrap();
    client.reach("latest", client.height("latest").await + 3).await;
    assert_is_not_ahead(&client).await;
}

async fn assert_is_not_ahead(client: &Client) {
    let timestamp = client.block("latest").await.header.timestamp;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(timestamp < now + 60, "blocks are {} s ahead", timestamp - now);
}

#[tokio::test]
async fn blocks_do_not_follow_a_clock_that_leaps_ahead_for_a_while() {
    assert_no_trace_of_a_fast_clock(false).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn blocks_do_not_follow_a_clock_that_leapt_while_a_lone_node_was_down() {
    let (site, addr) = (Site::new(), free_addr());
    let (client, flag, library) = (Client::new(addr), site.path("fast"), site.build_library("fast_clock"));
    for _ in 0..3 {
        let mut command = limitable();
        command.env("LD_PRELOAD", &library).env("FAST_CLOCK", &flag);
        let process = site.spawn_with(command, "ledger", addr, &[]);
        client.ready().await;
        client.reach("latest", client.height("latest").await + 3).await;
        assert_is_not_ahead(&client).await;
        drop(process);
        std::fs::write(&flag, "").unwrap();
    }
}

#[tokio::test]
async fn blocks_do_not_follow_a_replica_that_starts_with_a_wrong_clock_and_then_leads() {
    let mut network = Network::with_clocks_that_can_be_fast().await;
    let [leader, fast, other] = network.seats().await;
    // With an empty disk it has nothing but the others to go by.
    network.wipe(fast);
    network.make_clock_fast(fast);
    network.start(fast);
    let client = network.clients[fast].clone();
    client.ready().await;
    // The other's log is then too short for it to be elected.
    network.set_link(leader, other, Passage::NoEntries);
    client.reach("latest", network.clients[leader].height("latest").await + 3).await;
    network.kill(leader);
    assert_eq!(network.seats().await[0], fast);
    client.reach("latest", client.height("latest").await + 3).await;
    assert_is_not_ahead(&client).await;
}

#[tokio::test]
async fn blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts() {
    assert_no_trace_of_a_fast_clock(true).await;
}

#[tokio::test]
async fn blocks_do_not_follow_replicas_whose_clocks_are_all_wrong_from_their_start() {
    let mut network = Network::with_clocks_that_can_be_fast().await;
    (0..3).for_each(|seat| network.kill(seat));
    (0..3).for_each(|seat| network.make_clock_fast(seat));
    (0..3).for_each(|seat| network.start(seat));
    network.ready().await;
    let client = &network.clients[0];
    client.reach("latest", client.height("latest").await + 3).await;
    assert_is_not_ahead(client).await;
}
