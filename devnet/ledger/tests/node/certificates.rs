//! Whoever has been told that a block is final can stop a ledger that has lost it, and nobody else can.

use alloy_primitives::Bytes;
use serde_json::json;
use veilpay_ledger::{Args, Ledger};

use crate::backups::restore;
use crate::harness::*;
use crate::mirrors::{mirror_of, start_ready};
use crate::network::*;
use crate::restores::vouch_for;

/// `None` if no certificate comes back, as from a node that halts.
async fn show(client: &Client, kept: &Bytes) -> Option<Bytes> {
    let call = json!({"jsonrpc": "2.0", "id": 0, "method": "ledger_exchangeCertificates", "params": [kept]});
    serde_json::from_value(client.post(&call).await.ok()?["result"].take()).ok()
}

/// Of a block that is yet to be sealed, and has a transaction of this wallet.
async fn certify(client: &Client, wallet: Wallet, kept: &Bytes) -> Bytes {
    let nonce = client.nonce(wallet, "latest").await;
    let receipt = client.included(client.send(wallet.count(nonce)).await).await;
    client.reach("finalized", receipt.block_number.unwrap()).await;
    eventually("a certificate", async || show(client, kept).await.filter(|newer| newer != kept)).await
}

async fn assert_halts((ledger, client): (Ledger, Client), kept: &Bytes) {
    show(&client, kept).await;
    eventually("it halts", async || client.get("/healthz").await.is_none().then_some(())).await;
    assert!(format!("{:#}", ledger.stop().await.unwrap_err()).contains("it is an old copy"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_stops_an_old_copy_on_any_machine_until_that_is_restored() {
    let site = Site::new();
    let run = async |name| start(site.args(name, 20)).await;
    let (ledger, client) = run("ledger").await;
    let mut kept = certify(&client, Wallet(0), &Bytes::new()).await;
    ledger.stop().await.unwrap();
    for copy in ["behind", "ahead", "unrestored"] {
        copy_folder(&site.path("ledger"), &site.path(copy));
    }
    let (ledger, client) = run("ledger").await;
    kept = certify(&client, Wallet(0), &kept).await;
    for at in 0..kept.len() {
        let mut forged = kept.to_vec();
        forged[at] ^= 0x40;
        show(&client, &forged.into()).await.unwrap();
    }
    kept = certify(&client, Wallet(0), &kept).await;
    let (_empty, on_an_empty_folder) = run("empty").await;
    kept = certify(&on_an_empty_folder, Wallet(0), &kept).await;

    assert_halts(start(site.args("behind", 3_600_000)).await, &kept).await;
    let refusal = veilpay_ledger::start(site.args("behind", 20)).await.err().expect("it started again");
    assert!(format!("{refusal:#}").contains("it is an old copy"), "{refusal:#}");

    // This one seals other blocks at those heights before anybody tells it, and a stranger takes its certificate.
    let_time_pass().await;
    let height = client.height("latest").await;
    let ahead = start(site.args("ahead", 40)).await;
    let of_the_copy = certify(&ahead.1, Wallet(1), &Bytes::new()).await;
    client.reach("latest", ahead.1.height("latest").await).await;
    ahead.1.reach("finalized", height).await;
    assert_halts(ahead, &kept).await;
    certify(&client, Wallet(0), &of_the_copy).await;
    certify(&client, Wallet(0), &kept).await;
    ledger.stop().await.unwrap();

    restore(&site, "behind", "restored").unwrap();
    let (restored, client) = run("restored").await;
    for _ in 0..2 {
        kept = certify(&client, Wallet(0), &kept).await;
    }
    restored.stop().await.unwrap();
    assert_halts(run("unrestored").await, &kept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_stops_replicas_that_were_all_taken_back_and_not_one_that_catches_up() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    let early = certify(&client, Wallet(0), &Bytes::new()).await;
    network.copy_disks().await;
    let kept = certify(&client, Wallet(0), &early).await;
    network.rewind(0);
    network.start(0);
    network.ready().await;
    for _ in 0..2 {
        certify(&client, Wallet(0), &kept).await;
    }

    (0..3).for_each(|seat| network.rewind(seat));
    (0..3).for_each(|seat| network.start(seat));
    network.ready().await;
    let has_ended = async || {
        show(&client, &kept).await;
        network.processes[0].as_mut().unwrap().0.try_wait().unwrap()
    };
    assert_eq!(eventually("it halts", has_ended).await.code(), Some(7));
}

/// Timestamps are in seconds.
pub async fn let_time_pass() {
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_the_note_nor_a_certificate_of_a_copy_that_got_further_stops_the_true_chain() {
    let site = Site::new();
    let on = |machine| Args { state_dir: Some(site.path(machine)), ..site.args("ledger", 20) };
    let rename = |from, to| std::fs::rename(site.path(from), site.path(to)).unwrap();
    let run_past = async |machine, height| {
        let (ledger, client) = start(on(machine)).await;
        client.reach("finalized", height + 20).await;
        let reached = (certify(&client, Wallet(0), &Bytes::new()).await, client.height("latest").await);
        ledger.stop().await.map(|()| reached).unwrap()
    };
    let (_, height) = run_past("one", 0).await;
    copy_folder(&site.path("ledger"), &site.path("old"));
    let (_, height) = run_past("one", height + 100).await;
    let_time_pass().await;
    rename("ledger", "newest");
    rename("old", "ledger");
    vouch_for(&on("another")).await;
    let (_, height) = run_past("another", height).await;
    let (of_the_copy, _) = run_past("another", height + 100).await;

    rename("ledger", "old");
    rename("newest", "ledger");
    vouch_for(&on("another")).await;
    let (_ledger, client) = start(on("another")).await;
    show(&client, &of_the_copy).await;
    certify(&client, Wallet(0), &of_the_copy).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_was_only_tried_stops_neither_its_source_nor_a_later_restore() {
    let site = Site::new();
    let (_ledger, source) = site.start(20).await;
    let mut kept = certify(&source, Wallet(0), &Bytes::new()).await;
    let_time_pass().await;
    for (from, name) in [("ledger", "first"), ("first", "second"), ("ledger", "third")] {
        restore(&site, from, name).unwrap();
        let (ledger, client) = start(site.args(name, 20)).await;
        kept = certify(&client, Wallet(0), &kept).await;
        certify(&source, Wallet(0), &kept).await;
        ledger.stop().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trial_that_outlasts_a_restart_of_its_source_does_not_stop_that() {
    let site = Site::new();
    let (ledger, source) = site.start(20).await;
    certify(&source, Wallet(0), &Bytes::new()).await;
    restore(&site, "ledger", "trial").unwrap();
    let (_trial, trial) = start(site.args("trial", 20)).await;
    let_time_pass().await;
    certify(&source, Wallet(0), &Bytes::new()).await;
    ledger.stop().await.unwrap();
    let kept = certify(&trial, Wallet(0), &Bytes::new()).await;
    let (_ledger, source) = site.start(20).await;
    certify(&source, Wallet(0), &kept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_stops_a_given_up_restore_of_a_restore_until_its_operator_objects() {
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    let mut kept = certify(&client, Wallet(0), &Bytes::new()).await;
    ledger.stop().await.unwrap();
    for (from, name) in [("ledger", "first"), ("first", "second"), ("ledger", "third")] {
        restore(&site, from, name).unwrap();
        let (ledger, client) = start(site.args(name, 20)).await;
        kept = certify(&client, Wallet(0), &Bytes::new()).await;
        ledger.stop().await.unwrap();
    }
    assert_halts(start(site.args("second", 20)).await, &kept).await;

    let refusal = veilpay_ledger::start(site.args("second", 20)).await.err().expect("it started again");
    assert!(format!("{refusal:#}").contains("delete blocks.outdated"), "{refusal:#}");
    std::fs::remove_file(site.path("second/blocks.outdated")).unwrap();
    let (_ledger, client) = start(site.args("second", 20)).await;
    certify(&client, Wallet(0), &Bytes::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_stops_an_old_copy_even_after_its_own_restart() {
    let site = Site::new();
    site.start(20).await.0.stop().await.unwrap();
    copy_folder(&site.path("ledger"), &site.path("old"));
    let (ledger, client) = site.start(20).await;
    certify(&client, Wallet(0), &Bytes::new()).await;
    let (mirror, _) = start_ready(mirror_of(&site, "mirror", &[client])).await;
    let kept = || std::fs::read(site.path("mirror/certificates")).ok().filter(|it| !it.is_empty());
    eventually("it has a certificate", async || kept()).await;
    tokio::try_join!(mirror.stop(), ledger.stop()).unwrap();

    let old = start(site.args("old", 20)).await;
    let _mirror = veilpay_ledger::start(mirror_of(&site, "mirror", std::slice::from_ref(&old.1))).await;
    assert_halts(old, &Bytes::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_stops_an_old_copy_whose_clock_is_behind() {
    let (site, listen) = (Site::new(), free_addr());
    let (library, client) = (site.build_library("fast_clock"), Client::new(listen));
    let run_a_day_ahead = async |copy: Option<&str>| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_veilpay-ledger"));
        command.env("LD_PRELOAD", &library).env("FAST_CLOCK", &library);
        let process = site.spawn_with(command, "ledger", listen, &[]);
        client.ready().await;
        let reached = (certify(&client, Wallet(0), &Bytes::new()).await, client.height("latest").await);
        drop(process);
        copy.inspect(|copy| copy_folder(&site.path("ledger"), &site.path(copy)));
        reached
    };
    run_a_day_ahead(Some("old")).await;
    let_time_pass().await;
    let (kept, height) = run_a_day_ahead(None).await;
    let old = start(site.args("old", 20)).await;
    old.1.reach("finalized", height).await;
    certify(&old.1, Wallet(1), &Bytes::new()).await;
    assert_halts(old, &kept).await;
}
