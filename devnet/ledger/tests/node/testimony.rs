//! A lone node heeds the key nodes of its owner's network, and nobody else.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use alloy_primitives::B256;
use serde_json::json;
use veilpay_chain::{Rpc, Sender, Watcher};
use veilpay_ledger::{Acknowledgement, Testimony};
use veilpay_localnet::deployment::{CommitteeFile, deploy, first_dealing_key};
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, OperatorInfo};

use crate::backups::restore;
use crate::certificates::let_time_pass;
use crate::clocks::assert_is_not_ahead;
use crate::harness::*;

const OWNER: u8 = 100;
const STRANGER: u8 = 101;

fn identity(number: u8) -> Identity {
    Identity::from_secret(&Wallet(number).secret().0).unwrap()
}

fn owned() -> [String; 2] {
    ["--fund".into(), format!("{},{}", Wallet(OWNER).address(), Wallet(STRANGER).address())]
}

/// Three of the key nodes 0 to 3 are its threshold. Gives what an honest one says.
async fn found_network(client: &Client, deployer: u8) -> Testimony {
    let (address, url) = (Wallet(deployer).address(), || "http://127.0.0.1:1".to_owned());
    let key_node =
        |it: Identity| KeyNodeInfo { address: it.address(), sealing_key: first_dealing_key(&it), url: url() };
    let committee = CommitteeFile {
        operator_quorum: 1,
        key_threshold: 3,
        change_delay_s: 0,
        registrar: None,
        registrar_url: None,
        operators: vec![OperatorInfo { address, url: url() }],
        key_nodes: (0..4).map(identity).map(key_node).collect(),
        gateways: vec![GatewayInfo { address, url: url() }],
    };
    let watcher = Watcher::start(Rpc::new(&client.url).unwrap()).await.unwrap();
    let made = deploy(&Sender::new(&watcher, Arc::new(identity(deployer))), &committee).await.unwrap();
    let (committees, deployed_at) = (made.contracts.committees, made.deployed_at);
    Testimony {
        committees,
        deployed_at,
        restore_mark: 0,
        restored_at_ms: 0,
        serving_since_ms: 0,
        now_ms: now_ms(),
        challenge: B256::ZERO,
    }
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis().try_into().unwrap()
}

async fn send(client: &Client, signer: u8, testimony: Testimony) -> Option<Option<Acknowledgement>> {
    client.try_call(Testimony::METHOD, json!([testimony, identity(signer).sign(testimony.hash())])).await.ok()
}

/// Whether it counts.
async fn testify(client: &Client, signer: u8, testimony: Testimony) -> Option<bool> {
    let Some(Acknowledgement { challenge, .. }) = send(client, signer, testimony).await? else {
        return Some(false);
    };
    Some(send(client, signer, Testimony { challenge, ..testimony }).await??.counted)
}

/// These key nodes say that they have been on another chain, whose mark is `restore_mark`, since then.
async fn tell_of(
    client: &Client,
    key_nodes: &[u8],
    honest: Testimony,
    restore_mark: u64,
    serving_since_ms: u64,
) {
    for &key_node in key_nodes {
        testify(client, key_node, Testimony { restore_mark, serving_since_ms, now_ms: now_ms(), ..honest })
            .await;
    }
}

async fn assert_runs(client: &Client) {
    client.reach("finalized", client.height("latest").await).await;
}

/// As key nodes do, `tell` says it again, since a call that was held up tells of a later time.
async fn assert_halts(mut process: Process, tell: impl AsyncFn()) {
    let has_ended = async || {
        tell().await;
        process.0.try_wait().unwrap()
    };
    assert_eq!(eventually("it halts", has_ended).await.code(), Some(7));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_more_key_nodes_than_may_be_bad_can_say_that_a_ledger_was_given_up() {
    let (site, listen) = (Site::new(), free_addr());
    let (process, client) = (site.spawn_with(limitable(), "ledger", listen, &owned()), Client::new(listen));
    client.ready().await;
    let (own, strangers) = tokio::join!(found_network(&client, OWNER), found_network(&client, STRANGER));
    drop(process);
    let serving_since_ms = now_ms();
    let_time_pass().await;
    let process = site.spawn_with(limitable(), "ledger", listen, &owned());
    client.ready().await;
    let has_left = |honest| Testimony { restore_mark: 1, serving_since_ms, now_ms: now_ms(), ..honest };
    for key_node in 0..4 {
        assert_eq!(testify(&client, key_node, has_left(strangers)).await, Some(false));
        assert_eq!(testify(&client, 4 + key_node, has_left(own)).await, Some(false));
        assert_eq!(testify(&client, 0, has_left(own)).await, Some(true));
    }
    tell_of(&client, &[0], own, 0, now_ms()).await;
    assert_runs(&client).await;

    assert_halts(process, async || tell_of(&client, &[1], own, 1, serving_since_ms).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_halt_only_a_chain_that_stood_still_when_they_left_it_whatever_the_marks() {
    let (site, listen) = (Site::new(), free_addr());
    let client = Client::new(listen);
    let run = async |name| {
        let process = site.spawn_with(limitable(), name, listen, &owned());
        client.ready().await;
        process
    };
    let process = run("ledger").await;
    let honest = found_network(&client, OWNER).await;
    let_time_pass().await;
    let tried_at = now_ms();
    let_time_pass().await;
    tell_of(&client, &[0, 1, 2, 3], honest, u64::MAX, tried_at).await;
    assert_runs(&client).await;
    drop(process);

    // They come from an earlier restore, which has been given up.
    let went_on_at = now_ms();
    let_time_pass().await;
    restore(&site, "ledger", "restored").unwrap();
    let process = run("restored").await;
    tell_of(&client, &[0, 1, 2, 3], honest, u64::MAX, went_on_at).await;
    assert_runs(&client).await;
    drop(process);

    let left_at = now_ms();
    let_time_pass().await;
    let process = run("restored").await;
    assert_halts(process, async || tell_of(&client, &[0, 1], honest, 1, left_at).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_halt_a_given_up_chain_that_has_run_and_restarted_since() {
    let (site, listen) = (Site::new(), free_addr());
    let (client, flag, library) = (Client::new(listen), site.path("fast"), site.build_library("fast_clock"));
    let run = async || {
        let mut command = limitable();
        command.env("LD_PRELOAD", &library).env("FAST_CLOCK", &flag);
        let process = site.spawn_with(command, "ledger", listen, &owned());
        client.ready().await;
        process
    };
    let process = run().await;
    let honest = found_network(&client, OWNER).await;
    drop(process);

    // It comes back a day later.
    std::fs::remove_file(site.path("ledger/clock")).and_then(|()| std::fs::write(&flag, "")).unwrap();
    drop(run().await);
    let process = run().await;
    // The restore was made meanwhile, and they have only just joined it.
    let day = 86_400_000;
    let_time_pass().await;
    let of_the_restore = Testimony { restored_at_ms: now_ms() + day / 2, ..honest };
    assert_halts(process, async || tell_of(&client, &[0, 1], of_the_restore, 1, now_ms()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it goes on")] // Known issue: old-folder-starts-silently
async fn key_nodes_halt_a_ledger_that_was_only_cut_off_while_it_was_restored_elsewhere() {
    let (site, listen) = (Site::new(), free_addr());
    let (mut process, client) =
        (site.spawn_with(limitable(), "ledger", listen, &owned()), Client::new(listen));
    client.ready().await;
    let honest = found_network(&client, OWNER).await;
    let_time_pass().await;
    tell_of(&client, &[0, 1, 2, 3], Testimony { restored_at_ms: now_ms(), ..honest }, 1, now_ms()).await;
    let_time_pass().await;
    assert!(process.0.try_wait().unwrap().is_some(), "it goes on");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_testimony_counts_once_and_only_for_the_start_that_asked_for_it() {
    let (site, listen) = (Site::new(), free_addr());
    let (process, client) = (site.spawn_with(limitable(), "ledger", listen, &owned()), Client::new(listen));
    client.ready().await;
    let honest = found_network(&client, OWNER).await;
    let answer = async |testimony| send(&client, 0, testimony).await.unwrap().unwrap();
    let first = Testimony { challenge: answer(honest).await.challenge, ..honest };
    let Acknowledgement { counted, challenge } = answer(first).await;
    assert!(counted && !answer(first).await.counted);
    let Acknowledgement { counted, challenge } = answer(Testimony { challenge, ..honest }).await;
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    assert!(
        counted && !answer(Testimony { challenge, ..honest }).await.counted,
        "one that was held up counts"
    );

    drop(process);
    let _process = site.spawn_with(limitable(), "ledger", listen, &owned());
    client.ready().await;
    assert!(!answer(first).await.counted);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_keep_a_clock_that_is_wrong_after_a_reboot_out_of_blocks() {
    let (site, listen) = (Site::new(), free_addr());
    let (client, flag, library) = (Client::new(listen), site.path("fast"), site.build_library("fast_clock"));
    let run = || {
        let mut command = limitable();
        command.env("LD_PRELOAD", &library).env("FAST_CLOCK", &flag);
        site.spawn_with(command, "ledger", listen, &owned())
    };
    let process = run();
    client.ready().await;
    let honest = found_network(&client, OWNER).await;
    drop(process);

    std::fs::remove_file(site.path("ledger/clock")).and_then(|()| std::fs::write(&flag, "")).unwrap();
    let _process = run();
    let said = [honest, honest, honest, Testimony { now_ms: u64::MAX, ..honest }];
    let tell =
        async |(signer, it)| eventually("it listens", async || testify(&client, signer, it).await).await;
    futures::future::join_all((0..).zip(said).map(tell)).await;
    client.ready().await;
    client.reach("latest", client.height("latest").await + 3).await;
    assert_is_not_ahead(&client).await;
}
