//! A lone producer keeps all that it called final.

use std::slice::from_ref;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;
use veilpay_ledger::Args;

use crate::harness::*;
use crate::observer::Observer;

#[tokio::test]
async fn finality_survives_kills_at_any_moment_under_load_and_reorganizations() {
    let (site, addr, control) = (Site::new(), free_addr(), free_addr());
    let (client, flags) = (Client::new(addr), ["--control".into(), control.to_string()]);
    let mut observer = Observer::start(from_ref(&client));
    observer.reorganize(Client::new(control));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for round in 0..30 {
        let _process = site.spawn("ledger", addr, &flags);
        // Every third kill comes while the node is starting.
        if round % 3 != 2 {
            observer.see_progress(3).await;
        }
        sleep(Duration::from_millis(rng.gen_range(0..60))).await;
    }
    let _process = site.spawn("ledger", addr, &flags);
    observer.see_progress(1).await;
    observer.check(&[client]).await;
}

#[tokio::test]
async fn a_node_that_is_killed_while_it_creates_its_index_starts_again() {
    let site = Site::new();
    // First on an empty folder, and then beside a block log.
    for _ in 0..2 {
        // With no room for any file, its first write is met with a signal that kills it.
        let shell = after("ulimit -c 0; ulimit -f 0");
        let ending = site.spawn_with(shell, "ledger", free_addr(), &[]).0.wait().unwrap();
        assert_eq!(ending.code(), None, "it was not killed");
        site.start(20).await.0.stop().await.unwrap();
        std::fs::remove_dir_all(site.path("ledger/index")).unwrap();
    }
}

#[tokio::test]
async fn a_lost_index_is_rebuilt_from_the_log() {
    let (site, addr) = (Site::new(), free_addr());
    let client = Client::new(addr);
    let observer = Observer::start(from_ref(&client));
    let process = site.spawn("ledger", addr, &[]);
    observer.see_progress(40).await;
    drop(process);
    std::fs::remove_dir_all(site.path("ledger/index")).unwrap();
    let _process = site.spawn("ledger", addr, &[]);
    observer.see_progress(1).await;
    observer.check(&[client]).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn failing_writes_pause_the_producer_until_there_is_room() {
    let (site, addr) = (Site::new(), free_addr());
    let client = Client::new(addr);
    let process = site.spawn_with(limitable(), "ledger", addr, &[]);
    client.ready().await;
    // Incompressible input goes into the log only, so the index stays well under the limit.
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut bulky = |nonce| {
        let input = (0..1 << 20).map(|_| rng.r#gen::<u8>()).collect();
        Wallet(0).sign(alloy_consensus::TxEip1559 { input, gas_limit: 50_000_000, ..count(nonce) })
    };
    process.limit_files(Some(3 << 19));
    client.included(client.send(bulky(0)).await).await;
    let stuck = client.included(client.send(bulky(1)).await).await.block_number.unwrap();

    client.reach("latest", stuck - 1 + DEPTH).await;
    sleep(Duration::from_millis(500)).await;
    assert_eq!(client.height("latest").await, stuck - 1 + DEPTH);
    assert!(client.height("finalized").await <= stuck.saturating_sub(DEPTH));
    assert!(!client.is_ready().await);

    process.limit_files(None);
    client.reach("finalized", stuck).await;
    drop(process);
    let _process = site.spawn("ledger", addr, &[]);
    client.ready().await;
    assert_eq!(client.counter("finalized").await, 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_lone_node_whose_index_cannot_be_written_serves_reads_and_resumes_when_there_is_room() {
    let (site, addr) = (Site::new(), free_addr());
    let client = Client::new(addr);
    let mut process = site.spawn_with(limitable(), "ledger", addr, &[]);
    client.ready().await;
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    // The index is always some blocks behind, so it has one to write when the limit comes.
    client.reach("finalized", receipt.block_number.unwrap() + 20).await;
    let waits_for_the_disk = async || {
        assert!(process.0.try_wait().unwrap().is_none(), "it exited");
        // The journal takes more for an empty block than the log does, so this stops it first.
        let log_bytes = std::fs::metadata(site.path("ledger/blocks.log")).unwrap().len();
        let is_index_stuck = client.metric("finalized").await? > client.metric("indexed").await? + 20;
        process.limit_files(Some(if is_index_stuck { 0 } else { log_bytes + 1_000 }));
        (is_index_stuck && !client.is_ready().await).then_some(())
    };
    eventually("the node to wait for its disk", waits_for_the_disk).await;
    assert_eq!(client.counter("finalized").await, 1);

    let (head, finalized) = (client.height("latest").await, client.block("finalized").await.header);
    process.limit_files(None);
    eventually("the index to go on", async || (client.metric("indexed").await? > head).then_some(())).await;
    assert_eq!(client.block(format!("{:#x}", finalized.number)).await.header.hash, finalized.hash);
    client.included(client.send(Wallet(0).count(1)).await).await;
}

#[tokio::test]
async fn a_lone_node_that_starts_without_room_can_be_stopped() {
    let (site, addr) = (Site::new(), free_addr());
    let flags = [format!("--min-free-mb={}", u64::MAX)];
    let mut process = site.spawn("ledger", addr, &flags);
    eventually("the port to open", async || Client::new(addr).get("/healthz").await).await;
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    assert!(eventually("it to stop", async || process.0.try_wait().unwrap()).await.success());
}

#[tokio::test]
async fn a_restart_keeps_unfinalized_blocks_and_adds_exactly_one() {
    let site = Site::new();
    let (ledger, client) = site.start(20).await;
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    ledger.stop().await.unwrap();
    let mut heights = Vec::new();
    for _ in 0..2 {
        let (ledger, client) = site.start(3_600_000).await;
        assert_eq!(client.receipt(receipt.transaction_hash).await.as_ref(), Some(&receipt));
        heights.push(client.height("latest").await);
        ledger.stop().await.unwrap();
    }
    assert_eq!(heights[1], heights[0] + 1);
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_chain_is_refused() {
    let site = Site::new();
    let (ledger, _) = site.start(20).await;
    assert!(veilpay_ledger::start(site.args("ledger", 20)).await.is_err());
    ledger.stop().await.unwrap();
    let other = veilpay_ledger::start(Args { chain_id: 1, ..site.args("ledger", 20) }).await;
    assert!(format!("{:#}", other.err().unwrap()).contains("holds another chain"));
}

/// Damages the log from a record that has just become final to its end, and starts the node on it.
async fn assert_final_block_is_kept_or_missed(damage: impl FnOnce(&mut Vec<u8>, usize)) {
    let site = Site::new();
    let (ledger, client) = site.start(250).await;
    let log = site.path("ledger/blocks.log");
    let intact_bytes = std::fs::metadata(&log).unwrap().len() as usize;
    let receipt = client.included(client.send(Wallet(0).count(0)).await).await;
    let height = receipt.block_number.unwrap();
    client.reach("finalized", height).await;
    ledger.stop().await.unwrap();

    let mut bytes = std::fs::read(&log).unwrap();
    damage(&mut bytes, intact_bytes);
    std::fs::write(&log, bytes).unwrap();

    // A crash tears one record at most, so this is damage, and refusing to start is right.
    let Ok(ledger) = veilpay_ledger::start(site.args("ledger", 20)).await else { return };
    let client = Client::new(ledger.addr());
    client.reach("finalized", height).await;
    let (hash, count) =
        (client.block(format!("{height:#x}")).await.header.hash, client.counter("finalized").await);
    assert_eq!((Some(hash), count), (receipt.block_hash, 1), "final block {height} was replaced");
}

#[tokio::test]
async fn zeros_at_the_end_of_the_log_get_no_final_block_replaced() {
    assert_final_block_is_kept_or_missed(|log, from| log[from..].fill(0)).await;
}

#[tokio::test]
async fn a_log_that_has_lost_its_end_gets_no_final_block_replaced() {
    assert_final_block_is_kept_or_missed(|log, from| log.truncate(from + 100)).await;
}
