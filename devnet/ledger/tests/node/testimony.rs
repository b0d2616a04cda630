//! A lone node heeds the key nodes of its owner's network, and nobody else.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde_json::json;
use veilpay_chain::{Rpc, Sender, Watcher};
use veilpay_ledger::Testimony;
use veilpay_localnet::deployment::{CommitteeFile, deploy, first_dealing_key};
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, OperatorInfo};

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
        unix_time_s: UNIX_EPOCH.elapsed().unwrap().as_secs(),
    }
}

/// Whether it counts.
async fn testify(client: &Client, signer: u8, testimony: Testimony) -> Option<bool> {
    client.try_call(Testimony::METHOD, json!([testimony, identity(signer).sign(testimony.hash())])).await.ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_more_key_nodes_than_may_be_bad_can_say_that_a_ledger_was_given_up() {
    let (site, listen) = (Site::new(), free_addr());
    let (mut process, client) =
        (site.spawn_with(limitable(), "ledger", listen, &owned()), Client::new(listen));
    client.ready().await;
    let (own, strangers) = tokio::join!(found_network(&client, OWNER), found_network(&client, STRANGER));
    let [own, strangers] = [own, strangers].map(|honest| Testimony { restore_mark: 1, ..honest });
    for key_node in 0..4 {
        assert_eq!(testify(&client, key_node, strangers).await, Some(false));
        assert_eq!(testify(&client, 4 + key_node, own).await, Some(false));
        assert_eq!(testify(&client, 0, own).await, Some(true));
    }
    client.reach("finalized", client.height("latest").await).await;

    testify(&client, 1, own).await;
    assert_eq!(eventually("it halts", async || process.0.try_wait().unwrap()).await.code(), Some(7));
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
    let said = [honest, honest, honest, Testimony { unix_time_s: u64::MAX, ..honest }];
    let tell =
        async |(signer, it)| eventually("it listens", async || testify(&client, signer, it).await).await;
    futures::future::join_all((0..).zip(said).map(tell)).await;
    client.ready().await;
    client.reach("latest", client.height("latest").await + 3).await;
    assert_is_not_ahead(&client).await;
}
