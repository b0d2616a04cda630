//! Witnesses keep every old copy of a ledger from making anything final, and no copy stops the true ledger.

use std::fs;

use veilpay_ledger::{Args, Ledger};
use veilpay_node::{Alarm, BadConfig};

use crate::harness::*;
use crate::mirrors::{mirror_of, start_ready};
use crate::network::*;
use crate::panel::Panel;

/// Makes a transaction final, and gives its block.
pub async fn finalize(client: &Client) -> u64 {
    let nonce = client.nonce(Wallet(0), "latest").await;
    let number = client.included(client.send(Wallet(0).count(nonce)).await).await.block_number.unwrap();
    client.reach("finalized", number).await;
    number
}

async fn run(args: Args) {
    let (ledger, client) = start(args).await;
    finalize(&client).await;
    ledger.stop().await.unwrap();
}

pub async fn assert_refuses(args: Args, why: &str) {
    let refusal = veilpay_ledger::start(args).await.err().expect("it started");
    assert!(refusal.is::<BadConfig>() && format!("{refusal:#}").contains(why), "{refusal:#}");
}

async fn assert_halts(ledger: Ledger, client: &Client) {
    eventually("it halts", async || client.get("/healthz").await.is_none().then_some(())).await;
    let alarm = ledger.stop().await.unwrap_err();
    assert!(alarm.is::<Alarm>() && alarm.to_string().contains("it is an old copy"), "{alarm:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_or_empty_folder_is_refused_on_any_machine_until_it_is_restored_and_stops_nothing() {
    let site = Site::new();
    let panel = Panel::start(&site);
    let at = |name| panel.args(&site, name, 20);
    run(at("ledger")).await;
    copy_folder(&site.path("ledger"), &site.path("old"));
    let (ledger, client) = start(at("ledger")).await;
    finalize(&client).await;

    let log = fs::read(site.path("old/blocks.log")).unwrap();
    for name in ["old", "empty", "old"] {
        assert_refuses(at(name), "it is an old copy").await;
        finalize(&client).await;
    }
    assert!(fs::read(site.path("old/blocks.log")).unwrap() == log, "it has sealed a block");
    assert_refuses(Args { chain_id: 1, ..at("other") }, "another chain's witnesses").await;
    ledger.stop().await.unwrap();
    assert_refuses(at("old"), "it is an old copy").await;

    assert!(panel.restore(&site, "old", "restored").await.unwrap().has_ended_the_old_ledger);
    assert_refuses(at("ledger"), "given up for a restore").await;
    run(at("restored")).await;
    for name in ["ledger", "old"] {
        assert_refuses(at(name), "it is an old copy").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_node_refuses_an_old_copy_of_its_whole_machine_even_if_that_has_a_witness() {
    let site = Site::new();
    let mut panel = Panel::start(&site);
    let args = panel.args(&site, "ledger", 20);
    run(args.clone()).await;
    copy_folder(&site.path("ledger"), &site.path("old"));
    copy_folder(&panel.data(0), &site.path("its witness"));
    let (ledger, client) = start(args.clone()).await;
    finalize(&client).await;
    ledger.stop().await.unwrap();

    panel.stop(0).await;
    for (copy, place) in [("old", site.path("ledger")), ("its witness", panel.data(0))] {
        fs::remove_dir_all(&place).and_then(|()| fs::rename(site.path(copy), place)).unwrap();
    }
    panel.resume(0);
    assert_refuses(args, "it is an old copy").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_moves_unasked_and_what_it_leaves_behind_is_refused() {
    let site = Site::new();
    let panel = Panel::start(&site);
    run(panel.args(&site, "ledger", 20)).await;
    copy_folder(&site.path("ledger"), &site.path("moved"));
    run(panel.args(&site, "moved", 20)).await;
    assert_refuses(panel.args(&site, "ledger", 20), "it is an old copy").await;
    run(panel.args(&site, "moved", 20)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_takes_other_witnesses_only_once_its_operator_has_said_so() {
    let site = Site::new();
    let (first, second) = (Panel::start(&site), Panel::start(&site));
    run(first.args(&site, "ledger", 20)).await;
    copy_folder(&site.path("ledger"), &site.path("old"));
    assert_refuses(second.args(&site, "ledger", 20), "delete blocks.witnessed").await;
    assert_refuses(site.args("ledger", 20), "delete blocks.witnessed").await;

    for name in ["ledger", "old"] {
        fs::remove_file(site.path(name).join("blocks.witnessed")).unwrap();
    }
    run(second.args(&site, "ledger", 20)).await;
    assert_refuses(second.args(&site, "old", 20), "it is an old copy").await;
    assert_refuses(site.args("ledger", 20), "delete blocks.witnessed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_were_all_taken_back_answer_nobody_and_one_catches_up() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    network.copy_disks().await;
    finalize(&client).await;
    network.rewind(0);
    network.start(0);
    network.ready().await;
    finalize(&client).await;

    (0..3).for_each(|seat| network.rewind(seat));
    (0..3).for_each(|seat| network.start(seat));
    let has_ended = async || {
        for client in &network.clients {
            assert!(!answers(client).await, "an old replica answers");
        }
        network.processes.iter_mut().flatten().find_map(|process| process.0.try_wait().unwrap())
    };
    assert_eq!(eventually("the leader ends", has_ended).await.code(), Some(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_was_only_cut_off_makes_nothing_final_and_halts_once_it_hears_of_the_restore() {
    let site = Site::new();
    let panel = Panel::start(&site);
    let mut args = panel.args(&site, "ledger", 20);
    let set_links = panel.link(&mut args);
    let (ledger, client) = start(args).await;
    let (_mirror, mirror) = start_ready(mirror_of(&site, "mirror", std::slice::from_ref(&client))).await;
    finalize(&client).await;
    set_links(Passage::Cut);
    panel.restore(&site, "ledger", "restored").await.unwrap();
    let (_restored, restored) = start(panel.args(&site, "restored", 20)).await;
    finalize(&restored).await;

    let sent = client.included(client.send(Wallet(1).count(0)).await).await.block_number.unwrap();
    for client in [&client, &mirror] {
        client.reach("latest", sent + 10 * DEPTH).await;
        assert!(client.height("finalized").await < sent);
    }
    set_links(Passage::Open);
    assert_halts(ledger, &client).await;
    assert!(mirror.height("finalized").await < sent);
    finalize(&restored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_was_cut_off_and_got_further_than_its_successor_does_not_stop_that() {
    let site = Site::new();
    let panel = Panel::start(&site);
    let mut args = panel.args(&site, "ledger", 20);
    let set_links = panel.link(&mut args);
    let (ledger, client) = start(args).await;
    set_links(Passage::Cut);
    client.reach("latest", client.height("latest").await + 2 * DEPTH).await;
    // Its last record may be torn, and these would show that.
    fs::create_dir(site.path("copy")).unwrap();
    for file in ["blocks.end", "blocks.log"] {
        fs::copy(site.path("ledger").join(file), site.path("copy").join(file)).unwrap();
    }
    client.included(client.send(Wallet(1).count(0)).await).await;

    let (_successor, successor) = start(panel.args(&site, "copy", 40)).await;
    finalize(&successor).await;
    client.reach("latest", successor.height("latest").await + 20).await;
    set_links(Passage::Open);
    assert_halts(ledger, &client).await;
    finalize(&successor).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_ends_a_ledger_that_still_runs_and_a_trial_with_other_witnesses_does_not() {
    let site = Site::new();
    let (panel, of_trials) = (Panel::start(&site), Panel::start(&site));
    let (ledger, _) = start(panel.args(&site, "ledger", 20)).await;
    for (from, name) in [("ledger", "first"), ("first", "second"), ("ledger", "third")] {
        of_trials.restore(&site, from, name).await.unwrap();
        run(of_trials.args(&site, name, 20)).await;
    }
    assert_refuses(of_trials.args(&site, "second", 20), "it is an old copy").await;
    assert_refuses(panel.args(&site, "third", 20), "it is an old copy").await;
    ledger.stop().await.unwrap();
    let (ledger, client) = start(panel.args(&site, "ledger", 20)).await;
    finalize(&client).await;

    panel.restore(&site, "ledger", "restored").await.unwrap();
    assert_halts(ledger, &client).await;
    run(panel.args(&site, "restored", 20)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_restored_folder_from_before_its_first_start_is_refused_until_it_is_restored() {
    let site = Site::new();
    let panel = Panel::start(&site);
    run(panel.args(&site, "original", 20)).await;
    panel.restore(&site, "original", "ledger").await.unwrap();
    copy_folder(&site.path("ledger"), &site.path("copy"));
    start(panel.args(&site, "ledger", 20)).await.0.stop().await.unwrap();
    for _ in 0..2 {
        assert_refuses(panel.args(&site, "copy", 20), "it is an old copy").await;
    }
    panel.restore(&site, "copy", "again").await.unwrap();
    run(panel.args(&site, "again", 20)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_an_earlier_release_found_to_be_old_stays_refused() {
    let site = Site::new();
    run(site.args("ledger", 20)).await;
    fs::write(site.path("ledger/blocks.outdated"), "").unwrap();
    assert_refuses(site.args("ledger", 20), "it is an old copy").await;
}
