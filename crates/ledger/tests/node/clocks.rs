//! A wrong clock leaves no timestamp in the future. Every request would have expired until the true time got there.

use std::time::SystemTime;

use crate::harness::*;

/// The node's clock is a day fast for some blocks, and is then put right.
async fn assert_no_trace_of_a_fast_clock(is_fast_from_the_start: bool) {
    let (site, addr, mut command) = (Site::new(), free_addr(), limitable());
    let (client, flag) = (Client::new(addr), site.path("fast"));
    command.env("LD_PRELOAD", site.build_library("fast_clock")).env("FAST_CLOCK", &flag);
    if is_fast_from_the_start {
        std::fs::write(&flag, "").unwrap();
    }
    let _process = site.spawn_with(command, "ledger", addr, &[]);
    client.ready().await;
    std::fs::write(&flag, "").unwrap();
    client.reach("latest", client.height("latest").await + 3).await;
    std::fs::remove_file(&flag).unwrap();
    client.reach("latest", client.height("latest").await + 3).await;

    let timestamp = client.block("latest").await.header.timestamp;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(timestamp < now + 60, "blocks are {} s ahead", timestamp - now);
}

#[tokio::test]
async fn blocks_do_not_follow_a_clock_that_leaps_ahead_for_a_while() {
    assert_no_trace_of_a_fast_clock(false).await;
}

#[tokio::test]
#[should_panic(expected = "s ahead")] // Known issue: ledger-clock-jump
async fn blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts() {
    assert_no_trace_of_a_fast_clock(true).await;
}
