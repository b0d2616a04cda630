//! Replicas that can agree on a working leader do, and then rest.

use std::time::Duration;

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;
use crate::network::*;
use crate::observer::Observer;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_leader_whose_disk_hangs_hands_over_and_says_that_it_is_not_ready() {
    let network = Network::with_disks_that_can_hang().await;
    let observer = Observer::start(&network.clients);
    let [leader, follower, _] = network.seats().await;
    let (hung, follower) = (&network.clients[leader], &network.clients[follower]);
    network.hang_disk(leader);
    follower.reach("finalized", follower.height("latest").await + 2 * DEPTH).await;
    eventually("the hung replica to say so", async || (!hung.is_ready().await).then_some(())).await;

    network.mend_disk(leader);
    observer.check(&network.clients).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_replica_says_that_it_is_ready_while_hung_disks_stop_blocks() {
    let network = Network::with_disks_that_can_hang().await;
    let [_, first, second] = network.seats().await;
    [first, second].into_iter().for_each(|seat| network.hang_disk(seat));
    for client in &network.clients {
        eventually("the replica to say so", async || (!client.is_ready().await).then_some(())).await;
    }
    [first, second].into_iter().for_each(|seat| network.mend_disk(seat));
    network.ready().await;
}

#[tokio::test]
async fn a_leader_that_nobody_can_call_hands_over() {
    let network = Network::with_links().await;
    let [leader, first, second] = network.seats().await;
    [first, second].into_iter().for_each(|seat| network.set_link(seat, leader, Passage::Cut));
    let client = &network.clients[first];
    let send =
        async || client.try_call::<B256>("eth_sendRawTransaction", json!([Wallet(0).count(0)])).await.ok();
    client.included(eventually("a replica to take a transaction", send).await).await;
}

async fn is_replaced_when_calls_to_it_are(passage: Passage) {
    let network = Network::with_links().await;
    let [leader, first, second] = network.seats().await;
    [first, second].into_iter().for_each(|seat| network.set_link(seat, leader, passage));
    eventually("another leader", async || (network.seats().await[0] != leader).then_some(())).await;
    let client = &network.clients[first];
    let send =
        async || client.try_call::<B256>("eth_sendRawTransaction", json!([Wallet(0).count(0)])).await.ok();
    client.included(eventually("a replica to take a transaction", send).await).await;
}

#[tokio::test]
async fn a_leader_whose_replies_are_lost_hands_over() {
    is_replaced_when_calls_to_it_are(Passage::OneWay).await;
}

/// No call times out, and the followers are stale for most of the time, but not all of it.
#[tokio::test]
async fn a_leader_whose_replies_are_late_hands_over() {
    is_replaced_when_calls_to_it_are(Passage::Slow(Duration::from_millis(1_200))).await;
}

/// With the other follower down, only a handover can make this one begin a term.
#[tokio::test]
async fn a_leader_does_not_hand_over_because_one_follower_cannot_call_it() {
    let mut network = Network::with_links().await;
    let [_, _, down] = network.seats().await;
    network.kill(down);
    let [leader, first, second] = network.seats().await;
    let follower = if first == down { second } else { first };
    network.set_link(follower, leader, Passage::Cut);
    let term = async || network.clients[follower].metric("term").await.unwrap();
    let before = term().await;
    sleep(4 * A_WHILE).await;
    assert_eq!(term().await, before);
}

/// Whatever reached its followers would make them put off their election.
#[tokio::test]
async fn a_leader_that_hears_nothing_sends_nothing_more_and_is_replaced() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", 1).await;
    network.stop_the_clock().await;
    let [leader, first, second] = network.seats().await;
    let head = network.clients[leader].block("latest").await.header;
    for follower in [first, second] {
        network.set_link(leader, follower, Passage::OneWay);
        network.set_link(follower, leader, Passage::Cut);
    }
    let unanswered = || [first, second].iter().all(|follower| network.swallowed(leader, *follower) > 0);
    eventually("heartbeats to go unanswered", async || unanswered().then_some(())).await;
    // Within its lease, so that it still proposes.
    sleep(Duration::from_millis(600)).await;
    let control = Client::new(network.controls[leader]);
    tokio::spawn(async move { control.try_call::<Value>("ledger_reorg", json!([1, "replay", 0])).await });

    let client = &network.clients[first];
    client.reach("latest", head.number + 1).await;
    assert_eq!(client.block(U64::from(head.number)).await.header.hash, head.hash, "its proposal arrived");
}

/// Restarts all three so that the followers hear of the leader's log, and wipes the leader before it can pass it on.
async fn wipe_once_heard_from(network: &mut Network, [leader, first, second]: [usize; 3]) {
    (0..3).for_each(|seat| network.kill(seat));
    [first, second].into_iter().for_each(|follower| network.set_link(leader, follower, Passage::Cut));
    (0..3).for_each(|seat| network.start(seat));
    network.joined(first).await;
    network.joined(second).await;
    network.wipe(leader);
    network.heal();
    network.start(leader);
}

#[tokio::test]
async fn replicas_do_not_wait_for_an_uncommitted_entry_that_was_wiped() {
    let mut network = Network::with_links().await;
    let observer = Observer::start(&network.clients);
    observer.see_progress(DEPTH).await;
    let seats @ [_, first, second] = network.seats().await;
    [first, second].into_iter().for_each(|seat| network.kill(seat));
    // The leader logs a block that nobody else gets.
    sleep(Duration::from_millis(1_500)).await;

    wipe_once_heard_from(&mut network, seats).await;
    observer.check(&network.clients).await;
}

#[tokio::test]
async fn replicas_stop_rather_than_replace_blocks_that_they_know_were_shown() {
    let mut network = Network::with_links().await;
    network.copy_disks().await;
    let seats @ [leader, first, second] = network.seats().await;
    let client = network.clients[leader].clone();
    client.reach("finalized", client.height("latest").await + DEPTH).await;
    [first, second].into_iter().for_each(|seat| network.rewind(seat));

    wipe_once_heard_from(&mut network, seats).await;
    network.joined(leader).await;
    sleep(2 * A_WHILE).await;
    for client in &network.clients {
        assert!(client.error("eth_blockNumber", json!([])).await.is_string(), "it went on without them");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn idle_replicas_leave_the_processor_alone() {
    let mut network = Network::new().await;
    network.stop_the_clock().await;
    // User and system time, in hundredths of a second.
    let used = |process: &Option<Process>| {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", process.as_ref().unwrap().0.id())).unwrap();
        let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
        fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum::<u64>()
    };
    let before = network.processes.each_ref().map(used);
    sleep(A_WHILE).await;
    for (process, before) in network.processes.iter().zip(before) {
        let busy = Duration::from_millis(10 * (used(process) - before));
        assert!(busy < A_WHILE / 10, "an idle replica worked for {busy:?} of {A_WHILE:?}");
    }
}

#[tokio::test]
async fn a_replica_that_cannot_go_on_without_the_others_logs_an_error_that_says_what_to_do() {
    let (site, addrs) = (Site::new(), [(); 3].map(|()| free_addr()));
    let (secret, log) = (site.path("secret"), site.path("log"));
    std::fs::write(&secret, SECRET).unwrap();
    let flags = [
        format!("--replicas={}", addrs.map(|addr| format!("http://{addr}")).join(",")),
        "--seat=0".into(),
        format!("--secret-file={}", secret.display()),
    ];
    let _process = site.spawn_with(after(&format!("exec 2>'{}'", log.display())), "0", addrs[0], &flags);
    let is_advice = |line: &str| line.contains("ERROR") && line.contains("start every replica");
    let has_advised = async || std::fs::read_to_string(&log).ok()?.lines().any(is_advice).then_some(());
    eventually("an error in its log", has_advised).await;
}
