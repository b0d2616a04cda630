//! What a ledger needs once it is old: a quick start, an archive, and backups.

use std::fs;
use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, U64, U256, b256};
use alloy_rpc_types_eth::Log;
use rand::RngCore;
use serde_json::{Value, json};
use veilpay_ledger::{Args, BackupArgs, back_up, restore};

use crate::backups::restore_args;
use crate::harness::*;
use crate::network::Network;

pub fn bulky(nonce: u64) -> TxEip1559 {
    let mut input = vec![0; 600_000];
    rand::thread_rng().fill_bytes(&mut input);
    TxEip1559 { input: input.into(), gas_limit: 30_000_000, ..count(nonce) }
}

#[tokio::test]
async fn a_large_index_gives_no_wrong_answer_while_it_is_checked_and_is_rebuilt_if_damaged() {
    const SLOTS: u64 = 260_000;
    let (site, addr) = (Site::new(), free_addr());
    let mut genesis: Value = serde_json::from_slice(&fs::read(site.path("genesis.json")).unwrap()).unwrap();
    genesis["alloc"][COUNTER.to_string()]["storage"] =
        (1..=SLOTS).map(|n| (n.to_string(), n.to_string())).collect();
    fs::write(site.path("genesis.json"), genesis.to_string()).unwrap();
    let (process, client) = (site.spawn("ledger", addr, &[]), Client::new(addr));
    eventually("the index", async || client.metric("indexed").await.filter(|height| *height > 1)).await;
    drop(process);

    // The first is in a range that the start itself does not read.
    for (slot, damage) in [(200_000, Some(vec![7])), (SLOTS, None)] {
        {
            let database = fjall::Database::builder(site.path("ledger/index")).open().unwrap();
            let rows = database.keyspace("chain", Default::default).unwrap();
            assert!(rows.prefix([8]).count() > 10, "the index was not cut into ranges");
            let key = [&[1], &COUNTER[..], &U256::from(slot).to_be_bytes::<32>()].concat();
            damage.map_or_else(|| rows.remove(&key), |value| rows.insert(&key, value)).unwrap();
        }
        let _process = site.spawn("ledger", addr, &[]);
        let read = async || {
            client.try_call::<U256>("eth_getStorageAt", json!([COUNTER, U64::from(slot)])).await.ok()
        };
        assert_eq!(eventually("an answer", read).await, U256::from(slot));
        client.reach("finalized", client.height("latest").await + 3 * DEPTH).await;
    }

    let _process = site.spawn("ledger", addr, &[]);
    client.ready().await;
    for slot in (1..=SLOTS).rev().step_by(9_999) {
        assert_eq!(
            client.call::<U256>("eth_getStorageAt", json!([COUNTER, U64::from(slot)])).await,
            U256::from(slot)
        );
    }
    eventually("the check to end", async || {
        client.metric("index_unchecked_ranges").await.filter(|left| *left == 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_in_segments_can_be_archived_backed_up_while_it_runs_and_restored() {
    let site = Site::new();
    let args = Args { segment_mb: NonZeroU32::new(1), ..site.args("ledger", 20) };
    let (ledger, client) = start(args.clone()).await;
    let backup = || back_up(BackupArgs { from: vec![client.url.parse().unwrap()], to: site.path("backup") });
    let mut receipts = Vec::new();
    for nonce in 0..6 {
        let receipt =
            receipts.push_mut(client.included(client.send(Wallet(0).sign(bulky(nonce))).await).await);
        client.reach("finalized", receipt.block_number.unwrap()).await;
        assert!(Some(backup().await.unwrap().through) >= receipt.block_number);
    }
    ledger.stop().await.unwrap();
    assert!(backup().await.is_err());

    let names =
        fs::read_dir(site.path("ledger")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let second = names.filter(|name| name.starts_with("blocks.0")).min().unwrap();
    for name in ["blocks.log", &second] {
        fs::rename(site.path("ledger").join(name), site.path(name)).unwrap();
        let lacking = restore_args(&site, "ledger", "no", 20);
        assert!(restore(lacking).is_err() && !site.path("no").exists());
        std::os::unix::fs::symlink(site.path(name), site.path("ledger").join(name)).unwrap();
    }
    let assert_has_all = async |args| {
        let (ledger, client) = start(args).await;
        for receipt in &receipts {
            assert_eq!(client.receipt(receipt.transaction_hash).await.as_ref(), Some(receipt));
        }
        let found = (client.height("latest").await, client.nonce(Wallet(0), "latest").await);
        ledger.stop().await.unwrap();
        found
    };
    let (reached, nonce) = assert_has_all(args).await;
    for (from, to) in [("backup", "one"), ("ledger", "other")] {
        let args = || restore_args(&site, from, to, 20);
        restore(args()).unwrap();
        assert!(restore(args()).is_err());
        let restored = assert_has_all(site.args(to, 20)).await;
        assert!(restored.0 > reached && restored.1 > nonce);
    }
}

#[tokio::test]
async fn an_empty_replica_takes_a_snapshot_unless_both_others_are_damaged_and_then_votes() {
    let mut network = Network::new().await;
    let client = network.clients[0].clone();
    let mut receipts = Vec::new();
    for nonce in 0..16 {
        receipts.push(client.included(client.send(Wallet(0).sign(bulky(nonce))).await).await);
    }
    let last = receipts[15].block_number;
    for client in &network.clients {
        eventually("the index", async || (client.metric("indexed").await > last).then_some(())).await;
    }
    let assert_has_all = async |client: &Client| {
        client.ready().await;
        for receipt in &receipts {
            assert_eq!(client.receipt(receipt.transaction_hash).await.as_ref(), Some(receipt));
        }
        assert_eq!(client.counter("latest").await, 16);
    };
    // Only a snapshot gives the index a table this early.
    let took_a_snapshot = |network: &Network, seat| {
        fs::read_dir(network.site.path(&format!("{seat}/index/keyspaces/1/tables"))).unwrap().count() > 0
    };

    // Some of the kills fall into the copy.
    network.wipe(0);
    for after_ms in [50, 100, 200, 400] {
        network.start(0);
        tokio::time::sleep(Duration::from_millis(after_ms)).await;
        network.processes[0] = None;
    }
    network.start(0);
    assert_has_all(&network.clients[0]).await;
    // With the second wiped as well, the first one's copy is its source.
    network.wipe(1);
    network.start(1);
    assert_has_all(&network.clients[1]).await;
    assert!(took_a_snapshot(&network, 1));
    network.wipe(2);
    client.reach("finalized", client.height("latest").await + DEPTH).await;

    for (seat, offset) in [(0, 1 << 20), (1, 7 << 20)] {
        let log = fs::OpenOptions::new().write(true).open(network.site.path(&format!("{seat}/blocks.log")));
        log.unwrap().write_all_at(&[0x55; 64], offset).unwrap();
    }
    network.start(2);
    assert_has_all(&network.clients[2]).await;
    assert!(
        !took_a_snapshot(&network, 2)
            && !network.site.path("2/.veilpay..incoming-snapshot.unfinished").exists()
    );
}

/// Such a snapshot leaves the replica as empty as it was.
#[tokio::test]
async fn an_empty_replica_joins_a_young_chain_whose_block_0_alone_is_worth_a_snapshot() {
    let site = Site::new();
    let mut genesis: Value = serde_json::from_slice(&fs::read(site.path("genesis.json")).unwrap()).unwrap();
    let noise = || B256::from(rand::random::<[u8; 32]>()).to_string();
    genesis["alloc"][COUNTER.to_string()]["storage"] = (0..80_000).map(|_| (noise(), noise())).collect();
    fs::write(site.path("genesis.json"), genesis.to_string()).unwrap();
    let mut network = Network::with_a_stopped_clock(site).await;
    let [_, follower, _] = network.seats().await;
    network.wipe(follower);
    network.start(follower);
    network.clients[follower].ready().await;
}

/// The file must never be made anew: it stands for what nodes have stored. Block 2 has three creations, in two chunks.
#[tokio::test]
async fn a_stored_log_with_a_block_in_chunks_stays_readable() {
    let (site, sender) = (Site::new(), Wallet(0).address());
    // `restore` would leave block 2 out, since the log ends before that is final.
    copy_folder(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/frozen").as_ref(), &site.path("ledger"));
    fs::write(site.path("ledger/blocks.lost"), "40").unwrap();
    let (_ledger, client) =
        start(Args { genesis: None, fund: vec![sender], ..site.args("ledger", 20) }).await;
    for nonce in 0..3 {
        let filter = json!({"fromBlock": "0x0", "topics": [B256::with_last_byte(0xa0 + nonce)]});
        let [log]: [Log; 1] = client.call("eth_getLogs", json!([filter])).await;
        let hash = b256!("05e5729ca1f9248ecee213ad1c1b8e1e005ef3642dbc69d4e49fbb873e49cfc8");
        assert_eq!((log.block_hash, log.address()), (Some(hash), sender.create(nonce.into())));
        let stored: U256 = client.call("eth_getStorageAt", json!([log.address(), "0x0"])).await;
        assert_eq!(stored, U256::from(nonce));
        assert!(client.included(log.transaction_hash.unwrap()).await.status());
    }
}
