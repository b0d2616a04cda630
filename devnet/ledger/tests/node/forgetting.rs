//! Nothing is shown on the strength of a vote or an entry that a replica has forgotten, or never wrote.
//! Each test is named by a bug in `testing/mutants/`.

use tokio::time::sleep;

use crate::harness::*;
use crate::network::*;
use crate::observer::Observer;

/// Cuts off the leader, lets the others finalize blocks without it, and takes the disk of the new leader's follower.
/// Returns the seats of the old leader, the new one and that follower.
async fn depose_and_forget(network: &mut Network, lose_disk: fn(&mut Network, usize)) -> [usize; 3] {
    let [old, first, second] = network.seats().await;
    [first, second].into_iter().for_each(|other| network.cut(old, other));
    let client = &network.clients[first];
    client.reach("finalized", client.height("latest").await + 2 * DEPTH).await;
    let [new, ..] = network.seats().await;
    let follower = first + second - new;
    lose_disk(network, follower);
    [old, new, follower]
}

#[tokio::test]
async fn a_wiped_replica_does_not_follow_a_leader_that_it_had_helped_to_depose() {
    let mut network = Network::with_links().await;
    let observer = Observer::start(&network.clients);
    let [old, new, follower] = depose_and_forget(&mut network, Network::wipe).await;
    let deposed = network.clients[old].clone();
    let (head, term) = (deposed.height("latest").await, deposed.metric("term").await);

    // It can ask both, and only the old leader can reach it.
    network.set_link(new, follower, Passage::Cut);
    network.set_link(follower, old, Passage::Open);
    network.start(follower);
    network.joined(follower).await;
    network.set_link(old, follower, Passage::Open);
    let is_corrected = async || {
        assert_eq!(deposed.height("latest").await, head, "the deposed leader has forked the chain");
        (deposed.metric("term").await > term).then_some(())
    };
    eventually("the old leader to learn of the new term", is_corrected).await;

    network.heal();
    observer.check(&network.clients).await;
}

/// To the two that meet here, it looks as if the leader had only lost both followers and got one back. An empty disk
/// would give itself away, but an old one looks like that of a replica which was merely down.
#[tokio::test]
async fn a_restarted_replica_and_one_other_are_no_majority_while_the_third_is_silent() {
    tokio::join!(meet_without_the_third(Network::wipe), meet_without_the_third(Network::rewind));
}

async fn meet_without_the_third(lose_disk: fn(&mut Network, usize)) {
    let mut network = Network::with_links().await;
    network.copy_disks().await;
    let observer = Observer::start(&network.clients);
    let [old, new, follower] = depose_and_forget(&mut network, lose_disk).await;
    let deposed = network.clients[old].clone();
    let head = deposed.height("latest").await;

    network.heal();
    [old, follower].into_iter().for_each(|other| network.cut(new, other));
    network.start(follower);
    eventually("the port to open", async || network.clients[follower].get("/healthz").await).await;
    sleep(2 * A_WHILE).await;
    assert_eq!(deposed.height("latest").await, head, "the deposed leader has forked the chain");

    network.heal();
    observer.check(&network.clients).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_block_is_shown_until_a_follower_has_written_it() {
    let network = Network::with_disks_that_can_hang().await;
    let [leader, first, second] = network.seats().await;
    let client = network.clients[leader].clone();
    [first, second].into_iter().for_each(|seat| network.hang_disk(seat));
    let last_shared = client.height("latest").await;
    sleep(A_WHILE).await;
    assert!(client.height("latest").await <= last_shared + 1, "a block on one disk was shown");

    network.mend_disk(first);
    client.reach("finalized", last_shared + DEPTH).await;
}
