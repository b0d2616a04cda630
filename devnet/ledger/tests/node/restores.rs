//! A restore keeps what was final and nothing else, shows itself to contracts, and cannot be skipped.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use alloy_primitives::{Address, U256};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use veilpay_ledger::{Args, Fate, RestoreArgs};

use crate::backups::{back_up, restore};
use crate::harness::*;
use crate::network::*;

async fn mark(client: &Client) -> u64 {
    let call = json!({"to": Address::new(*b"veilpay: nonce floor")});
    client.call::<U256>("eth_call", json!([call, "finalized"])).await.to()
}

/// The file for which a node asks that cannot tell whether its folder is the newest.
async fn word_asked_for(args: &Args) -> PathBuf {
    let refusal = format!("{:#}", veilpay_ledger::start(args.clone()).await.err().expect("it started"));
    assert!(refusal.contains("it may be an old copy"), "{refusal}");
    refusal.split('\'').nth_back(1).unwrap().into()
}

pub async fn vouch_for(args: &Args) {
    fs::write(word_asked_for(args).await, "").unwrap();
}

/// Returns once its machine knows the folder.
async fn run_in_a_new_place(args: &Args) {
    let place = || fs::read(args.data.join("blocks.place")).ok();
    let (before, (ledger, _)) = (place(), start(args.clone()).await);
    eventually("it names its place", async || (place() != before).then_some(())).await;
    ledger.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_does_not_make_a_block_final_that_may_have_been_replaced() {
    let site = Site::new();
    let args = |name| Args { finality_depth: 64, ..site.args(name, 1_000) };
    let (ledger, client) = start(args("ledger")).await;
    client.included(client.send(Wallet(0).count(0)).await).await;
    back_up(&site, &client, "backup").await.unwrap();
    ledger.reorg(client.height("latest").await, Fate::Drop, 0).await.unwrap();
    restore(&site, "backup", "restored").unwrap();
    let (_restored, client) = start(args("restored")).await;
    assert_eq!(client.counter("latest").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_node_refuses_an_old_copy_of_its_folder_until_that_is_restored() {
    let site = Site::new();
    let args = Args { state_dir: Some(site.path("state")), ..site.args("ledger", 20) };
    let run = async || {
        let (ledger, _) = start(args.clone()).await;
        let notes = || fs::read_dir(site.path("state")).into_iter().flatten().flatten();
        let noted = || BTreeSet::from_iter(notes().map(|note| fs::read(note.path()).unwrap()));
        for _ in 0..60 {
            let before = noted();
            eventually("a note", async || (noted() != before).then_some(())).await;
        }
        ledger.stop().await.unwrap();
    };
    run().await;
    copy_folder(&site.path("ledger"), &site.path("copy"));
    run().await;
    fs::remove_dir_all(site.path("ledger")).unwrap();
    // As a service manager would, on a new disk.
    run().await;
    let assert_refuses_the_copy = async |why| {
        fs::remove_dir_all(site.path("ledger")).unwrap();
        copy_folder(&site.path("copy"), &site.path("ledger"));
        let refusal = veilpay_ledger::start(args.clone()).await.err().expect("it started");
        assert!(format!("{refusal:#}").contains(why), "{refusal:#}");
        fs::remove_dir_all(site.path("ledger")).unwrap();
    };
    assert_refuses_the_copy("it is an old copy").await;

    // It has fewer blocks than were given up.
    let reached = Some(restore(&site, "copy", "probe").unwrap().through + DEPTH);
    veilpay_ledger::restore(RestoreArgs {
        from: site.path("copy"),
        data: site.path("new"),
        block_ms: None,
        reached,
    })
    .unwrap();
    start(Args { data: site.path("new"), ..args.clone() }).await.0.stop().await.unwrap();
    fs::rename(site.path("new"), site.path("ledger")).unwrap();
    vouch_for(&args).await;
    run().await;
    assert_refuses_the_copy("another restore of its chain has run here").await;
    restore(&site, "copy", "ledger").unwrap();
    let (_ledger, client) = start(args).await;
    assert_eq!(mark(&client).await, client.nonce(Wallet(0), "latest").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_last_ran_elsewhere_starts_only_on_its_operators_word_for_that_folder_and_place() {
    let site = Site::new();
    let on = |machine, name| Args { state_dir: Some(site.path(machine)), ..site.args(name, 20) };
    run_in_a_new_place(&on("one", "ledger")).await;
    copy_folder(&site.path("ledger"), &site.path("elsewhere"));
    word_asked_for(&on("one", "elsewhere")).await;

    let word = word_asked_for(&on("another", "ledger")).await;
    assert_eq!(word_asked_for(&on("another", "ledger")).await, word);
    fs::write(&word, "").unwrap();
    word_asked_for(&on("third", "ledger")).await;
    run_in_a_new_place(&on("another", "ledger")).await;
    start(on("another", "ledger")).await.0.stop().await.unwrap();

    // Its first machine still has a note, which knows nothing of the later runs.
    vouch_for(&on("one", "ledger")).await;
    run_in_a_new_place(&on("one", "ledger")).await;
    assert!(word.exists());
    word_asked_for(&on("another", "ledger")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_a_move_has_left_behind_or_whose_place_is_damaged_needs_its_operators_word() {
    let site = Site::new();
    let at = |name| Args { state_dir: Some(site.path("state")), ..site.args(name, 20) };
    run_in_a_new_place(&at("ledger")).await;
    for copy in ["moved", "damaged"] {
        copy_folder(&site.path("ledger"), &site.path(copy));
    }
    fs::write(site.path("damaged/blocks.place"), [0; 39]).unwrap();
    word_asked_for(&at("damaged")).await;

    vouch_for(&at("moved")).await;
    run_in_a_new_place(&at("moved")).await;
    word_asked_for(&at("ledger")).await;
    start(at("moved")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_restored_folder_from_before_its_first_start_is_refused_until_it_is_restored() {
    let site = Site::new();
    let at = |name| Args { state_dir: Some(site.path("state")), ..site.args(name, 20) };
    run_in_a_new_place(&at("original")).await;
    restore(&site, "original", "ledger").unwrap();
    copy_folder(&site.path("ledger"), &site.path("copy"));
    run_in_a_new_place(&at("ledger")).await;
    fs::remove_dir_all(site.path("ledger")).unwrap();
    copy_folder(&site.path("copy"), &site.path("ledger"));
    for name in ["ledger", "ledger", "copy"] {
        let refusal = format!("{:#}", veilpay_ledger::start(at(name)).await.err().expect("it started"));
        assert!(refusal.contains("this restore has run already"), "{refusal}");
    }
    fs::remove_dir_all(site.path("ledger")).unwrap();
    restore(&site, "copy", "ledger").unwrap();
    start(at("ledger")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_in_whose_place_another_restore_has_run_needs_its_operators_word() {
    let site = Site::new();
    let args = Args { state_dir: Some(site.path("state")), ..site.args("ledger", 20) };
    let rename = |from, to| fs::rename(site.path(from), site.path(to)).unwrap();
    run_in_a_new_place(&args).await;
    // The second restore's mark is the highest.
    for (aside, from) in [("original", "original"), ("first", "first"), ("second", "original")] {
        rename("ledger", aside);
        restore(&site, from, "ledger").unwrap();
        run_in_a_new_place(&args).await;
    }
    rename("ledger", "third");
    rename("second", "ledger");
    word_asked_for(&args).await;

    // They were all only trials.
    rename("ledger", "second");
    rename("original", "ledger");
    vouch_for(&args).await;
    start(args).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_note_that_hangs_keeps_a_lone_node_neither_from_starting_nor_from_stopping() {
    let (site, listen) = (Site::new(), free_addr());
    let (flags, client) =
        (["--state-dir".into(), site.path("state").display().to_string()], Client::new(listen));
    let first = site.spawn("ledger", listen, &flags);
    let note =
        eventually("a note", async || Some(fs::read_dir(site.path("state")).ok()?.next()?.ok()?.path()))
            .await;
    drop(first);
    fs::remove_file(&note).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(note).status().unwrap().success());

    let mut second = site.spawn("ledger", listen, &flags);
    client.ready().await;
    client.reach("latest", client.height("latest").await + 3).await;
    kill_process(Pid::from_child(&second.0), Signal::TERM).unwrap();
    assert!(eventually("it ends", async || second.0.try_wait().unwrap()).await.success());
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it started")] // Known issue: old-folder-starts-silently
async fn a_lone_node_refuses_an_old_copy_of_its_whole_machine() {
    let site = Site::new();
    let args = Args { state_dir: Some(site.path("machine/state")), ..site.args("machine/ledger", 20) };
    let (ledger, _) = start(args.clone()).await;
    eventually("its place", async || site.path("machine/ledger/blocks.place").exists().then_some(())).await;
    ledger.stop().await.unwrap();
    copy_folder(&site.path("machine"), &site.path("copy"));
    let (ledger, client) = start(args.clone()).await;
    client.reach("finalized", client.height("latest").await).await;
    ledger.stop().await.unwrap();
    fs::rename(site.path("machine"), site.path("newest")).unwrap();
    fs::rename(site.path("copy"), site.path("machine")).unwrap();
    assert!(veilpay_ledger::start(args).await.is_err(), "it started");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it keeps a block that was not final")] // Known issue: snapshot-restores-a-dropped-block
async fn a_restore_of_a_nodes_folder_keeps_only_what_was_final() {
    let site = Site::new();
    let (_ledger, client) = site.start(3_600_000).await;
    let restored = restore(&site, "ledger", "restored").unwrap();
    assert!(restored.to_string().contains("may not have been final"));
    assert_eq!(restored.through, client.height("finalized").await, "it keeps a block that was not final");
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_have_all_lost_their_disks_go_on_from_a_backup_in_seat_0() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    client.reach("finalized", receipt.block_number.unwrap()).await;
    back_up(&network.site, &client, "backup").await.unwrap();

    let mut last_mark = 0;
    for restored in [&[1][..], &[0], &[0, 1, 2]] {
        (0..3).for_each(|seat| network.wipe(seat));
        let lost = restored.iter().map(|seat| restore(&network.site, "backup", &seat.to_string()).unwrap());
        let lost_through = Vec::from_iter(lost)[0].lost_through;
        (0..3).for_each(|seat| network.start(seat));
        if restored == [1] {
            tokio::time::sleep(2 * A_WHILE).await;
            assert!(!answers(&client).await, "it goes on, and has voided nothing");
            continue;
        }
        network.ready().await;
        let floor = mark(&client).await;
        assert!(floor > std::mem::replace(&mut last_mark, floor));
        let sent = client.send(Wallet(0).count(floor)).await;
        for client in &network.clients {
            assert!(client.included(sent).await.block_number > Some(lost_through));
            assert_eq!(client.counter("latest").await, 2);
        }
    }
}
