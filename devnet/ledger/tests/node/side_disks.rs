//! An archive that is away, hung or damaged stops only the reads that need it, and only for so long.

use std::fs;
use std::process::Command;

use futures::future::join_all;
use serde_json::{Value, json};

use crate::backups::{fill_a_segment, in_segments, rot_at};
use crate::harness::*;
use crate::network::Network;

async fn reads_block(client: &Client, number: u64) -> bool {
    client.try_call::<Value>("debug_getRawReceipts", json!([format!("{number:#x}")])).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_outlasts_an_archive_that_is_away_at_its_start_and_later_hangs() {
    let site = Site::new();
    let (ledger, client) = start(in_segments(&site)).await;
    fill_a_segment(&client).await;
    ledger.stop().await.unwrap();
    let [first, archived, away] = ["ledger/blocks.log", "archived", "away"].map(|name| site.path(name));
    fs::rename(&first, &away).and_then(|()| std::os::unix::fs::symlink(&archived, first)).unwrap();

    let (_ledger, client) = start(in_segments(&site)).await;
    assert!(!reads_block(&client, 1).await && !client.is_ready().await);
    fs::rename(&away, &archived).unwrap();
    client.ready().await;

    // Opening a pipe waits for a writer.
    fs::rename(&archived, &away).unwrap();
    assert!(Command::new("mkfifo").arg(&archived).status().unwrap().success());
    assert_eq!(join_all((0..32).map(|_| reads_block(&client, 1))).await, [false; 32]);
    assert!(reads_block(&client, client.height("latest").await).await && !client.is_ready().await);
    let _writer = fs::File::options().read(true).write(true).open(&archived).unwrap();
    fs::rename(&away, &archived).unwrap();
    client.ready().await;
    assert!(reads_block(&client, 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_names_an_archive_that_has_its_newest_blocks_and_loses_nothing() {
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    fill_a_segment(&client).await;
    ledger.stop().await.unwrap();
    let [first, archived, away] = ["ledger/blocks.log", "archived", "away"].map(|name| site.path(name));
    fs::write(first.with_extension(format!("{:016}.log", first.metadata().unwrap().len())), "").unwrap();
    fs::rename(&first, &away).and_then(|()| std::os::unix::fs::symlink(&archived, first)).unwrap();

    let error = format!("{:#}", veilpay_ledger::start(in_segments(&site)).await.err().unwrap());
    assert!(error.contains("blocks.log leads works"), "{error}");
    fs::rename(&away, &archived).unwrap();
    let (_ledger, client) = start(in_segments(&site)).await;
    assert_eq!(client.counter("finalized").await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_fetches_a_damaged_block_again() {
    let network = Network::new().await;
    let (client, log) = (&network.clients[0], network.site.path("0/blocks.log"));
    fill_a_segment(client).await;
    let whole = fs::read(&log).unwrap();
    rot_at(&log, 300_000);
    rot_at(&log, 900_000);
    let heights = 0..client.height("latest").await;
    assert!(join_all(heights.map(|number| reads_block(client, number))).await.contains(&false));
    let is_mended = async || fs::read(&log).unwrap().starts_with(&whole[..1 << 20]).then_some(());
    eventually("both blocks", is_mended).await;
    client.ready().await;
}
