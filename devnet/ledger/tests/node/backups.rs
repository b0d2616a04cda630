//! A backup that ends well can be restored, and neither it nor a node harms a file that is not its own.

use std::fs;
use std::num::NonZeroU32;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use veilpay_ledger::{Args, BackupArgs, Copied, RestoreArgs, Restored, WitnessOptions};

use crate::age::bulky;
use crate::harness::*;

pub async fn back_up(site: &Site, source: &Client, to: &str) -> anyhow::Result<Copied> {
    veilpay_ledger::back_up(BackupArgs { from: vec![source.url.parse()?], to: site.path(to) }).await
}

/// As a trial, with a witness that knows nothing.
pub fn restore(site: &Site, from: &str, to: &str) -> anyhow::Result<Restored> {
    veilpay_ledger::restore(restore_args(site, from, to, 1_000))
}

pub fn restore_args(site: &Site, from: &str, to: &str, block_ms: u64) -> RestoreArgs {
    let witness = WitnessOptions::beside(site.path(&format!("trial-{}", rand::random::<u32>())));
    RestoreArgs {
        from: site.path(from),
        data: site.path(to),
        block_ms: Some(block_ms),
        reached: None,
        witness,
    }
}

pub fn in_segments(site: &Site) -> Args {
    Args { segment_mb: NonZeroU32::new(1), ..site.args("ledger", 20) }
}

/// Counts to three, which fills the first file of the log, and waits until that is read from the disk.
pub async fn fill_a_segment(client: &Client) {
    for nonce in 0..3 {
        client.included(client.send(Wallet(0).sign(bulky(nonce))).await).await;
    }
    let head = client.height("latest").await;
    eventually("the index", async || client.metric("indexed").await.filter(|height| *height > head)).await;
}

pub fn rot_at(path: &Path, offset: u64) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[0x55; 40], offset).unwrap();
}

async fn assert_restores(site: &Site, from: &str, count: u64) {
    restore(site, from, "restored").unwrap();
    let (ledger, client) = start(site.args("restored", 20)).await;
    assert_eq!(client.counter("finalized").await, count);
    ledger.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_mends_its_own_damage_and_outlasts_the_archive_of_its_source() {
    let site = Site::new();
    let (_ledger, client) = start(in_segments(&site)).await;
    fill_a_segment(&client).await;
    back_up(&site, &client, "backup").await.unwrap();
    for offset in [40, 300_000, 900_000, site.path("backup/blocks.log").metadata().unwrap().len() - 1_000] {
        rot_at(&site.path("backup/blocks.log"), offset);
    }
    assert!(restore(&site, "backup", "restored").is_err());
    back_up(&site, &client, "backup").await.unwrap();

    fs::remove_file(site.path("ledger/blocks.log")).unwrap();
    let receipt = client.included(client.send(Wallet(0).count(3)).await).await;
    client.reach("finalized", receipt.block_number.unwrap()).await;
    back_up(&site, &client, "backup").await.unwrap();
    assert_restores(&site, "backup", 4).await;

    rot_at(&site.path("backup/blocks.log"), 300_000);
    let failure = back_up(&site, &client, "backup").await.unwrap_err();
    assert!(format!("{failure:#}").contains("`restore` would refuse"), "{failure:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_waits_for_as_long_as_bytes_arrive() {
    let site = Site::new();
    let (ledger, client) = site.start(200).await;
    client.included(client.send(Wallet(0).sign(bulky(0))).await).await;
    client.reach("finalized", client.height("latest").await).await;
    let (link, source) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), ledger.addr());
    let far = Client::new(link.local_addr().unwrap());
    // The one large block takes over a minute.
    let carry = async move |near: TcpStream| -> std::io::Result<()> {
        let ((mut calls, mut to_near), (mut replies, mut to_source)) =
            (near.into_split(), TcpStream::connect(source).await?.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut calls, &mut to_source).await });
        let mut piece = [0; 900];
        while let length @ 1.. = replies.read(&mut piece).await? {
            to_near.write_all(&piece[..length]).await?;
            tokio::time::sleep(Duration::from_micros(105) * length as u32).await;
        }
        Ok(())
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = link.accept().await {
            tokio::spawn(async move { carry(near).await });
        }
    });
    ledger.stop().await.unwrap();
    let _at_rest = start(Args { listen: source, ..site.args("ledger", 3_600_000) }).await;
    back_up(&site, &far, "backup").await.unwrap();
    assert_restores(&site, "backup", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_gives_up_on_a_source_that_answers_only_once() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let (link, once) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), std::sync::Mutex::new(Some(client)));
    let (dying, once) = (Client::new(link.local_addr().unwrap()), std::sync::Arc::new(once));
    let answer = async move |uri: axum::http::Uri, call: bytes::Bytes| {
        let client = once.lock().unwrap().take().ok_or(axum::http::StatusCode::BAD_GATEWAY)?;
        let reply = client.http.post(format!("{}{uri}", client.url)).body(call).send().await.unwrap();
        Ok::<_, axum::http::StatusCode>(reply.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(link, axum::Router::new().fallback(answer)).into_future());
    let ended = tokio::time::timeout(Duration::from_secs(150), back_up(&site, &dying, "backup")).await;
    assert!(ended.expect("it still waits").unwrap_err().to_string().contains("not up to date"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_a_copy_that_is_read_only_and_refuses_one_that_has_lost_its_end() {
    let site = Site::new();
    let (ledger, client) = start(in_segments(&site)).await;
    fill_a_segment(&client).await;
    back_up(&site, &client, "backup").await.unwrap();
    ledger.stop().await.unwrap();

    copy_folder(&site.path("backup"), &site.path("cut"));
    fs::File::options().write(true).open(site.path("cut/blocks.log")).unwrap().set_len(900_000).unwrap();
    let files = fs::read_dir(site.path("ledger")).unwrap().map(|file| file.unwrap().path());
    fs::remove_file(files.filter(|path| path.to_str().unwrap().contains("blocks.0")).max().unwrap()).unwrap();
    for copy in ["cut", "ledger"] {
        let refusal = restore(&site, copy, "restored").unwrap_err();
        assert!(refusal.to_string().contains("has lost its end"), "{refusal:#}");
    }

    fs::set_permissions(site.path("backup/blocks.log"), fs::Permissions::from_mode(0o444)).unwrap();
    assert_restores(&site, "backup", 3).await;
    assert!(!site.path("restored/blocks.log").metadata().unwrap().permissions().readonly());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_is_deleted_or_replaced_for_its_name_alone() {
    let site = Site::new();
    let others = ["papers/index/2026/register.csv", "restored.unfinished/blocks.log", "backup/clock"];
    for path in others.map(|name| site.path(name)) {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "mine")).unwrap();
    }
    let (ledger, client) = site.start(20).await;
    let refusal = back_up(&site, &client, "papers").await.unwrap_err();
    assert!(format!("{refusal:#}").contains("index/2026 is not this node's"), "{refusal:#}");
    back_up(&site, &client, "backup").await.unwrap();
    back_up(&site, &client, "ledger/snapshot").await.unwrap();
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    client.reach("finalized", receipt.block_number.unwrap()).await;
    ledger.stop().await.unwrap();

    site.start(20).await.0.stop().await.unwrap();
    assert_restores(&site, "ledger", 1).await;
    assert!(site.path("ledger/snapshot/blocks.log").exists());
    assert_eq!(others.map(|name| fs::read_to_string(site.path(name)).unwrap()), ["mine"; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_node_that_starts_on_a_full_disk_gives_a_backup_all_that_it_calls_final() {
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    client.reach("finalized", receipt.block_number.unwrap()).await;
    ledger.stop().await.unwrap();
    let started = start(Args { min_free_mb: u64::MAX, ..site.args("ledger", 20) });
    let (_ledger, client) =
        tokio::time::timeout(Duration::from_secs(120), started).await.expect("it answers nobody");
    let finalized = client.height("finalized").await;
    back_up(&site, &client, "backup").await.unwrap();
    for (from, to) in [("backup", "restored"), ("restored", "again")] {
        assert!(restore(&site, from, to).unwrap().through >= finalized);
    }
}
