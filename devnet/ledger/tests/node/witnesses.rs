//! What finality does when witnesses are far, down, emptied or called by a stranger.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use veilpay_ledger::{Args, Fate, WitnessOptions, WitnessReport, WitnessState};

use crate::harness::*;
use crate::mirrors::{mirror_of, start_ready};
use crate::network::*;
use crate::old_copies::{assert_refuses, finalize};
use crate::panel::Panel;

async fn report(client: &Client) -> WitnessReport {
    client.call("ledger_getWitnesses", json!([])).await
}

async fn until_states_are(client: &Client, states: [WitnessState; 3]) {
    eventually("the witnesses' states", async || (report(client).await.witnesses == states).then_some(()))
        .await;
}

/// Each block's own header says what became final with it.
async fn assert_final_at_full_depth(client: &Client, blocks: u64) {
    let first = client.height("latest").await.max(DEPTH) + 1;
    client.reach("latest", first + blocks).await;
    for number in first..=first + blocks {
        let stamp = client.block(format!("{number:#x}")).await.header.extra_data.clone();
        assert_eq!(stamp[8..], (number - DEPTH).to_be_bytes(), "block {number}");
    }
    client.reach("finalized", first + blocks - DEPTH).await;
}

/// Sends a transaction, and sees it sealed and not final. Gives its block.
async fn assert_held_back(client: &Client, wallet: Wallet) -> u64 {
    let number = client.included(client.send(wallet.count(0)).await).await.block_number.unwrap();
    client.reach("latest", number + 20 * DEPTH).await;
    assert!(client.height("finalized").await < number);
    assert!(report(client).await.held_back_blocks >= 19 * DEPTH);
    assert!(client.metric("held_back_blocks").await >= Some(19 * DEPTH) && client.is_ready().await);
    number
}

#[tokio::test(flavor = "multi_thread")]
async fn finality_takes_exactly_six_blocks_however_short_they_are_and_far_the_witnesses() {
    for block_ms in [50, 10] {
        let site = Site::new();
        let panel = Panel::start(&site);
        let mut args = panel.args(&site, "ledger", block_ms);
        panel.link(&mut args)(Passage::Slow(Duration::from_millis(240)));
        let (ledger, client) = start(args).await;
        assert_final_at_full_depth(&client, 30).await;
        ledger.reorg(DEPTH, Fate::Replay, 0).await.unwrap();
        assert_final_at_full_depth(&client, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_two_witnesses_blocks_are_sealed_and_none_becomes_final_until_they_are_back() {
    let site = Site::new();
    let mut panel = Panel::start(&site);
    let (ledger, client) = start(panel.args(&site, "ledger", 10)).await;
    panel.stop(0).await;
    finalize(&client).await;
    panel.stop(1).await;
    let held = assert_held_back(&client, Wallet(1)).await;
    assert_eq!(client.metric("witnesses_missing").await, Some(2));

    // A mirror that starts meanwhile learns from the blocks what is final.
    let (_mirror, mirror) = start_ready(mirror_of(&site, "mirror", std::slice::from_ref(&client))).await;
    assert_eq!(mirror.height("finalized").await, client.height("finalized").await);
    let listen = ledger.addr();
    ledger.stop().await.unwrap();
    let starting = tokio::spawn(start(Args { listen, ..panel.args(&site, "ledger", 10) }));
    let is_waiting = async || client.get("/readyz").await?.text().await.ok()?.find("witnesses");
    eventually("it waits for them", is_waiting).await;
    assert!(!answers(&client).await);

    panel.resume(0);
    let _ledger = starting.await.unwrap();
    mirror.reach("finalized", held).await;
    assert_final_at_full_depth(&client, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_seals_without_witnesses_and_makes_nothing_final() {
    let mut network = Network::new().await;
    let [leader, one, other] = network.seats().await;
    network.panel.stop(0).await;
    network.panel.stop(1).await;
    network.kill(leader);
    let client = network.clients[network.seats().await[0]].clone();
    let held = assert_held_back(&client, Wallet(1)).await;
    network.start(leader);
    network.ready().await;
    for seat in [leader, one, other] {
        assert!(network.clients[seat].height("finalized").await < held);
    }
    network.panel.resume(1);
    for client in &network.clients {
        client.reach("finalized", held).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_stop_before_followers_must_keep_too_many_and_go_on_with_the_witnesses() {
    let site = Site::new();
    let mut panel = Panel::start(&site);
    let (_ledger, client) = start(panel.args(&site, "ledger", 1)).await;
    panel.stop(0).await;
    panel.stop(1).await;
    eventually("the limit", async || client.metric("held_back_blocks").await.filter(|it| *it >= 3_600)).await;
    let (head, sent) = (client.height("latest").await, client.send(Wallet(0).count(0)).await);
    tokio::time::sleep(A_WHILE / 4).await;
    assert_eq!(client.height("latest").await, head);
    panel.resume(0);
    client.reach("finalized", client.included(sent).await.block_number.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_witness_counts_only_once_it_has_caught_up() {
    use WitnessState::*;
    let site = Site::new();
    let mut panel = Panel::start(&site);
    let (ledger, client) = start(panel.args(&site, "ledger", 10)).await;
    for at in 0..3 {
        panel.wipe(at).await;
        panel.client(at).ready().await;
    }
    panel.stop(1).await;
    panel.wipe(0).await;
    until_states_are(&client, [Empty, Down, Ready]).await;
    let held = assert_held_back(&client, Wallet(1)).await;
    assert!(!panel.client(0).is_ready().await);

    panel.resume(1);
    until_states_are(&client, [Ready; 3]).await;
    panel.stop(2).await;
    client.reach("finalized", held).await;
    ledger.stop().await.unwrap();
    start(panel.args(&site, "ledger", 10)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_takes_no_epoch_and_plants_no_mark() {
    let site = Site::new();
    let panel = Panel::start(&site);
    let (ledger, client) = start(panel.args(&site, "ledger", 20)).await;
    finalize(&client).await;
    ledger.stop().await.unwrap();
    let files = || [0, 1, 2].map(|at| fs::read(panel.data(at).join("witness")).unwrap());
    tokio::time::sleep(A_WHILE / 4).await;
    let before = files();

    // It has every block, and only lacks the secret.
    copy_folder(&site.path("ledger"), &site.path("stolen"));
    fs::write(site.path("guess"), "what a stranger has guessed").unwrap();
    let witness = WitnessOptions { witness_secret_file: Some(site.path("guess")), ..panel.options() };
    let started = veilpay_ledger::start(Args { witness, ..site.args("stolen", 20) });
    assert!(tokio::time::timeout(A_WHILE, started).await.is_err());
    for body in [vec![], vec![0; 60], vec![1; 1 << 16]] {
        let witness = panel.client(0);
        let reply = witness.http.post(format!("{}/witness/v1", witness.url)).body(body).send().await;
        assert!(reply.is_err() || reply.unwrap().status().is_client_error());
    }
    assert!(files() == before);
    finalize(&start(panel.args(&site, "ledger", 20)).await.1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_needs_witnesses_and_on_other_machines_if_it_serves_any() {
    let site = Site::new();
    let panel = Panel::start(&site);
    assert_refuses(Args { witness: Default::default(), ..site.args("ledger", 20) }, "needs --witnesses")
        .await;
    for args in [site.args("ledger", 20), panel.args(&site, "ledger", 20)] {
        assert_refuses(Args { listen: ([0, 0, 0, 0], 0).into(), ..args }, "on other machines").await;
    }
    let mut args = panel.args(&site, "ledger", 20);
    args.witness.witnesses[2] = args.witness.witnesses[0].clone();
    assert_refuses(args, "three different").await;
    assert!(!site.path("ledger").exists());
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_witness_whose_file_hangs_does_not_keep_its_node_from_stopping() {
    let (site, listen) = (Site::new(), free_addr());
    let (mut process, client) = (site.spawn("ledger", listen, &[]), Client::new(listen));
    client.ready().await;
    let path = fs::read_dir(site.path("ledger/witness")).unwrap().next().unwrap().unwrap().path();
    let file = fs::File::open(path).unwrap();
    file.lock().unwrap();
    eventually("it seals on", async || client.metric("held_back_blocks").await.filter(|it| *it > DEPTH))
        .await;
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    assert!(eventually("it ends", async || process.0.try_wait().unwrap()).await.success());
}
