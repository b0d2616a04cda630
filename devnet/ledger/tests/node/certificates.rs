//! Whoever has been told that a block is final can stop a ledger that has lost it, and nobody else can.

use alloy_primitives::Bytes;
use serde_json::json;
use veilpay_ledger::Ledger;

use crate::backups::restore;
use crate::harness::*;
use crate::network::*;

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
    eventually("a certificate", async || show(client, kept).await).await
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
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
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
