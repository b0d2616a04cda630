//! Three replicas keep all that they called final, whichever one disk is lost, and outlive their leader.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::{U64, keccak256};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;
use veilpay_ledger::Args;
use veilpay_node::{Alarm, BadConfig};

use crate::harness::*;
use crate::network::*;
use crate::observer::Observer;

#[tokio::test]
async fn finality_survives_killed_wiped_and_rewound_nodes_under_load_and_reorganizations() {
    let mut network = Network::new().await;
    let mut observer = Observer::start(&network.clients);
    network.controls.into_iter().for_each(|control| observer.reorganize(Client::new(control)));
    observer.see_progress(5).await;
    network.copy_disks().await;

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (round, rank) in (0..18).zip([0, 1, 0, 2].into_iter().cycle()) {
        // One disk at a time: the last victim has its copy back before the next loses its own.
        network.ready().await;
        observer.see_progress(DEPTH + 2).await;
        let seat = network.seats().await[rank];
        sleep(Duration::from_millis(rng.gen_range(0..60))).await;
        match round % 3 {
            0 => network.wipe(seat),
            1 => network.rewind(seat),
            _ => network.kill(seat),
        }
        network.start(seat);
    }
    observer.see_progress(DEPTH).await;
    observer.check(&network.clients).await;
}

#[tokio::test]
async fn blocks_go_on_without_a_leader_that_is_dead_frozen_or_out_of_disk_and_it_comes_back() {
    let mut network = Network::new().await;
    let observer = Observer::start(&network.clients);
    for fault in ["kill", "pause", "full disk"] {
        network.ready().await;
        let [leader, follower, _] = network.seats().await;
        let (follower, head) =
            (network.clients[follower].clone(), network.clients[leader].block("latest").await);
        match fault {
            "kill" => network.kill(leader),
            "pause" => network.signal(leader, Signal::STOP),
            #[cfg(target_os = "linux")]
            _ => network.processes[leader].as_ref().unwrap().limit_files(Some(0)),
            #[cfg(not(target_os = "linux"))]
            _ => network.kill(leader),
        }
        // Far enough that the engine's log no longer reaches back to the old leader's.
        follower.reach("finalized", follower.height("latest").await + 60).await;
        let kept = follower.block(U64::from(head.header.number)).await;
        assert_eq!(kept.header.hash, head.header.hash, "a change of leader replaced a block, after {fault}");
        if fault == "pause" {
            network.signal(leader, Signal::CONT);
        } else {
            network.kill(leader);
            network.start(leader);
        }
    }
    observer.check(&network.clients).await;
    for seat in 0..3 {
        let files = || std::fs::read_dir(network.site.path(&format!("{seat}/raft"))).unwrap().count();
        eventually("the engine's log to be trimmed", async || (files() < 40).then_some(())).await;
    }
}

#[tokio::test]
async fn two_replicas_are_enough_for_finality_and_one_is_not() {
    let mut network = Network::new().await;
    let [leader, first, second] = network.seats().await;
    let leader = network.clients[leader].clone();
    network.kill(first);
    leader.reach("finalized", leader.height("latest").await + DEPTH).await;

    network.signal(second, Signal::STOP);
    let last_shared = leader.height("latest").await;
    sleep(A_WHILE).await;
    assert!(leader.height("finalized").await <= last_shared + 1 - DEPTH);
    assert!(leader.height("latest").await <= last_shared + 1);
    let unknown = leader.error("eth_sendRawTransaction", json!([Wallet(0).count(0)])).await;
    assert_eq!(unknown["code"], -32603, "a transaction on one replica alone is neither taken nor refused");
    network.signal(second, Signal::CONT);
    leader.reach("finalized", last_shared + DEPTH).await;

    // With the second gone for good, the first cannot know that its disk is not old, until that seat is filled.
    network.wipe(second);
    let last_shared = leader.height("latest").await;
    network.start(first);
    sleep(A_WHILE).await;
    assert!(leader.height("latest").await <= last_shared + 1);
    network.start(second);
    leader.reach("finalized", last_shared + DEPTH).await;
}

#[tokio::test]
async fn a_wiped_or_rewound_leader_waits_for_the_replica_that_alone_has_the_newest_blocks() {
    let mut network = Network::new().await;
    network.copy_disks().await;
    for (nonce, lose_disk) in (0..).zip([Network::wipe, Network::rewind]) {
        let [leader, behind, holder] = network.seats().await;
        let client = network.clients[leader].clone();
        network.kill(behind);
        let receipt = client.included(client.send(Wallet(0).count(nonce)).await).await;
        client.reach("finalized", receipt.block_number.unwrap()).await;
        network.kill(holder);
        lose_disk(&mut network, leader);

        network.start(behind);
        network.start(leader);
        eventually("the port to open", async || client.get("/healthz").await).await;
        sleep(A_WHILE).await;
        for seat in [leader, behind] {
            assert!(!answers(&network.clients[seat]).await, "it answered too early");
        }

        // The two hear from the holder, which then freezes before it can be elected. They are a majority.
        network.start(holder);
        for seat in [leader, behind] {
            network.joined(seat).await;
        }
        network.signal(holder, Signal::STOP);
        sleep(A_WHILE).await;
        network.signal(holder, Signal::CONT);

        for client in &network.clients {
            client.ready().await;
            client.reach("finalized", receipt.block_number.unwrap()).await;
            assert_eq!(client.receipt(receipt.transaction_hash).await.as_ref(), Some(&receipt));
        }
    }
}

#[tokio::test]
async fn a_replica_that_is_wiped_during_a_reorganization_does_not_take_its_ancestor_for_the_head() {
    let mut network = Network::new().await;
    network.clients[0].reach("finalized", 60).await;
    network.stop_the_clock().await;
    for _ in 0..3 {
        let [leader, follower, _] = network.seats().await;
        let client = network.clients[follower].clone();
        let finalized = client.height("finalized").await;
        network.wipe(follower);
        network.start(follower);
        let reorganizations = std::cell::Cell::new(0);
        let reorganize_until_it_answers = async || {
            let reorg = json!([DEPTH, "replay", 0]);
            let outcome =
                Client::new(network.controls[leader]).try_call::<Value>("ledger_reorg", reorg).await;
            reorganizations.set(reorganizations.get() + u32::from(outcome.is_ok()));
            answers(&client).await.then_some(())
        };
        eventually("the replica to answer", reorganize_until_it_answers).await;
        assert!(reorganizations.get() > 0, "it caught up beside no reorganization");
        assert_eq!(client.height("finalized").await, finalized);
    }
}

#[tokio::test]
async fn a_wiped_replica_does_not_take_an_unwritten_forks_ancestor_for_the_head() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", 2 * DEPTH).await;
    network.stop_the_clock().await;
    let [leader, follower, other] = network.seats().await;
    let (client, control) = (network.clients[follower].clone(), Client::new(network.controls[leader]));
    network.wipe(follower);
    // So many that the engine's log holds nothing else, and the fork can only be copied as blocks.
    for _ in 0..50 {
        control.call::<Value>("ledger_reorg", json!([DEPTH, "replay", 0])).await;
    }
    let finalized = network.clients[leader].height("latest").await - DEPTH;

    network.set_link(follower, leader, Passage::BlocksThrough(finalized as usize));
    network.set_link(follower, other, Passage::BlocksThrough(0));
    network.start(follower);
    let has_ancestor = async || (client.metric("head").await? == finalized).then_some(());
    eventually("the replica to copy the fork's ancestor", has_ancestor).await;
    sleep(A_WHILE).await;
    assert!(!answers(&client).await, "it answered too early");

    network.heal();
    client.ready().await;
    assert_eq!(client.height("finalized").await, finalized);
}

#[tokio::test]
async fn followers_know_how_much_the_leader_can_have_called_final() {
    let network = Network::new().await;
    let [leader, first, second] = network.seats().await.map(|seat| &network.clients[seat]);
    leader.reach("finalized", 1).await;
    let range = async |client: &Client| {
        client.call::<[U64; 2]>("ledger_getFinalizedRange", json!([])).await.map(|height| height.to::<u64>())
    };
    for _ in 0..200 {
        let finalized = leader.height("finalized").await;
        let ceiling = range(first).await[1].max(range(second).await[1]);
        assert!(finalized <= ceiling && ceiling + DEPTH <= leader.height("latest").await + 1);
    }
}

#[tokio::test]
async fn any_replica_takes_transactions_and_the_next_leader_has_them() {
    let mut network = Network::new().await;
    network.stop_the_clock().await;
    let [leader, follower, _] = network.seats().await;
    let client = network.clients[follower].clone();
    let hash = client.send(Wallet(0).count(0)).await;
    assert_eq!(client.nonce(Wallet(0), "pending").await, 1);
    let refusal = client.error("eth_sendRawTransaction", json!([Wallet(WALLETS).count(0)])).await;
    assert!(refusal["message"].as_str().unwrap().contains("insufficient funds"));

    for client in &network.clients {
        let copy = async || client.call::<Option<Value>>("eth_getTransactionByHash", json!([hash])).await;
        eventually("each replica to have a copy", copy).await;
    }
    network.kill(leader);
    assert!(client.included(hash).await.status());
}

#[tokio::test]
async fn a_replica_halts_rather_than_join_others_that_lost_its_final_blocks() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    let number = client.included(client.send(Wallet(0).count(0)).await).await.block_number.unwrap();
    client.reach("finalized", number).await;
    network.copy_disks().await;
    (0..3).for_each(|seat| network.wipe(seat));
    // Its own witnesses would refuse another chain.
    network.panel = crate::panel::Panel::start(&network.site);
    (0..3).for_each(|seat| network.start(seat));
    network.ready().await;
    network.clients[1].reach("finalized", number).await;

    network.rewind(0);
    let (replica, _) = start(network.args(0)).await;
    assert!(replica.ready().await.is_err());
    let error = replica.stop().await.unwrap_err();
    assert!(error.to_string().contains("finalized block"));
    assert!(error.is::<Alarm>(), "{error:#}");
}

#[tokio::test]
async fn a_replica_that_differs_from_all_the_others_in_its_options_ends_as_badly_configured() {
    let mut network = Network::new().await;
    network.wipe(0);
    let (replica, _) = start(Args { chain_id: 5, ..network.args(0) }).await;
    assert!(replica.ready().await.is_err());
    let error = replica.stop().await.unwrap_err();
    assert!(error.is::<BadConfig>() && format!("{error:#}").contains("another chain"), "{error:#}");
}

/// Names and routes can be wrong for a moment, and no replica can start while this one is down.
#[tokio::test]
async fn a_replica_that_finds_the_others_at_each_others_urls_waits() {
    let mut network = Network::new().await;
    network.kill(0);
    let mut args = network.args(0);
    args.replicas.swap(1, 2);
    let (replica, _) = start(args).await;
    assert!(tokio::time::timeout(A_WHILE, replica.ready()).await.is_err(), "it joined, or it ended");
    replica.stop().await.unwrap();
}

/// Nothing would restart it if it ended as the odd one does.
#[tokio::test]
async fn a_replica_that_differs_from_only_one_other_waits_until_that_one_is_put_right() {
    let mut network = Network::new().await;
    network.kill(1);
    network.wipe(0);
    // The odd one is told that the others are elsewhere, so it stays up and waits for them.
    let mut args = Args { chain_id: 5, ..network.args(0) };
    args.replicas[1..].fill(format!("http://{}", free_addr()).parse().unwrap());
    let (odd, _) = start(args).await;
    let (sound, _) = start(network.args(1)).await;
    assert!(tokio::time::timeout(A_WHILE, sound.ready()).await.is_err(), "it joined, or it ended");

    odd.stop().await.unwrap();
    network.wipe(0);
    network.start(0);
    network.ready().await;
}

#[tokio::test]
async fn a_replica_that_has_lost_the_others_says_so_until_it_is_level_again() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    [1, 2].into_iter().for_each(|seat| network.kill(seat));
    eventually("the replica to say so", async || (!client.is_ready().await).then_some(())).await;
    // What it holds final is still true, and it goes on serving it.
    client.block("finalized").await;
    let reply = client.http.post(&client.url).body("[]").send().await.unwrap();
    assert!(reply.headers().contains_key("ledger-stale"));

    [1, 2].into_iter().for_each(|seat| network.start(seat));
    client.ready().await;
}

#[tokio::test]
async fn what_a_replica_read_while_it_was_stale_is_marked_though_it_is_level_when_it_replies() {
    let network = Network::with_links().await;
    let [leader, follower, other] = network.seats().await;
    let client = &network.clients[follower];
    [leader, other].into_iter().for_each(|seat| network.cut(follower, seat));
    sleep(A_WHILE).await;
    eventually("the replica to say so", async || (!client.is_ready().await).then_some(())).await;

    // After the height come calls that wait for a leader, and then calls that last while it catches up.
    let call = |method, params| json!({"id": 0, "method": method, "params": params});
    let waits = vec![call("eth_getTransactionCount", json!([COUNTER, "pending"])); 64];
    let loops = vec![call("eth_call", json!([{"data": LOOP}])); 16];
    let batch = [vec![call("eth_blockNumber", json!([]))], waits, loops].concat();
    let (before, head) =
        (client.metric("rpc_calls_total").await, network.clients[leader].height("latest").await);
    let reply = tokio::spawn(client.http.post(&client.url).json(&batch).send());
    let has_begun = async || (client.metric("rpc_calls_total").await > before).then_some(());
    eventually("the batch to begin", has_begun).await;
    network.heal();

    let reply = reply.await.unwrap().unwrap();
    let is_marked = reply.headers().contains_key("ledger-stale");
    let height = &reply.json::<Value>().await.unwrap()[0]["result"];
    assert!(is_marked, "it gave {height} as the present height, and the chain had reached {head:#x}");
}

#[tokio::test]
async fn replicas_answer_no_stranger_and_trade_no_folder_with_a_lone_node() {
    let mut network = Network::new().await;
    let (client, mut rng) = (network.clients[0].clone(), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..60 {
        let noise: Vec<u8> = (0..rng.gen_range(0..200)).map(|_| rng.gen_range(0..40)).collect();
        let call = client.http.post(format!("{}/replica/v1", client.url)).body(noise);
        assert_eq!(call.bearer_auth(alloy_primitives::B256::ZERO).send().await.unwrap().status(), 401);
    }

    let refusal = async |args| format!("{:#}", veilpay_ledger::start(args).await.err().unwrap());
    network.kill(0);
    assert!(refusal(network.site.args("0", 20)).await.contains("cannot run alone"));
    network.wipe(0);
    start(network.site.args("0", 20)).await.0.stop().await.unwrap();
    assert!(refusal(network.args(0)).await.contains("cannot join"));
}

#[tokio::test]
async fn noise_from_one_who_knows_the_secret_is_refused_and_the_replicas_go_on() {
    let network = Network::new().await;
    let (mut rng, mut statuses) = (ChaCha8Rng::seed_from_u64(1), BTreeSet::new());
    for client in network.clients.iter().cycle().take(600) {
        let noise: Vec<u8> = (0..rng.gen_range(0..200)).map(|_| rng.gen_range(0..40)).collect();
        let call = client.http.post(format!("{}/replica/v1", client.url)).body(noise);
        statuses.insert(call.bearer_auth(keccak256(SECRET)).send().await.unwrap().status().as_u16());
    }
    assert!(statuses.contains(&400), "the noise did not reach the decoder");
    assert!(statuses.iter().all(|status| (200..500).contains(status)), "{statuses:?}");
    for (nonce, client) in (0..).zip(&network.clients) {
        client.included(client.send(Wallet(0).count(nonce)).await).await;
    }
}
