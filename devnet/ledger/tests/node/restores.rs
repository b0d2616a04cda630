//! A restore keeps what was final and nothing else, and shows itself to contracts.

use std::fs;

use alloy_primitives::{Address, U256};
use serde_json::json;
use veilpay_ledger::{Args, Fate, RestoreArgs};

use crate::backups::{back_up, restore};
use crate::harness::*;
use crate::network::*;
use crate::panel::Panel;

async fn mark(client: &Client) -> u64 {
    let call = json!({"to": Address::new(*b"veilpay: nonce floor")});
    client.call::<U256>("eth_call", json!([call, "finalized"])).await.to()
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
async fn a_restore_of_a_nodes_folder_keeps_only_what_was_final() {
    let site = Site::new();
    let panel = Panel::start(&site);
    let (_ledger, client) = start(panel.args(&site, "ledger", 3_600_000)).await;
    let (from, data) = (site.path("ledger"), site.path("restored"));
    let unnamed = RestoreArgs { from, data, block_ms: Some(20), reached: None, witness: Default::default() };
    assert!(format!("{:#}", veilpay_ledger::restore(unnamed).unwrap_err()).contains("name them"));
    let finalized = client.height("finalized").await;
    let restored = panel.restore(&site, "ledger", "restored").await.unwrap();
    assert!(restored.was_surely_final);
    assert_eq!(restored.through, finalized, "it keeps a block that was not final");
}

/// Its copy has the same bytes, whether the ledger goes on to drop the oldest block that is not final, or to confirm it.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_a_snapshot_keeps_its_next_block_only_if_that_has_stayed_on_the_chain() {
    for is_dropped in [true, false] {
        let site = Site::new();
        let panel = Panel::start(&site);
        let (ledger, client) = start(panel.args(&site, "ledger", 20)).await;
        client.reach("finalized", 3).await;
        ledger.stop().await.unwrap();
        // Each start seals one block, and no reorganization reaches those from before it.
        let (ledger, client) = start(panel.args(&site, "ledger", 500)).await;
        let head = client.height("latest").await + DEPTH;
        eventually("the log", async || client.metric("written").await.filter(|it| *it >= head)).await;
        fs::create_dir(site.path("snapshot")).unwrap();
        fs::copy(site.path("ledger/blocks.log"), site.path("snapshot/blocks.log")).unwrap();
        let in_doubt = restore(&site, "snapshot", "trial").unwrap();
        assert!(!in_doubt.was_surely_final && in_doubt.to_string().contains("may not have been final"));
        if is_dropped {
            ledger.reorg(DEPTH, Fate::Drop, 0).await.unwrap();
        }
        client.reach("finalized", in_doubt.through).await;
        let restored = panel.restore(&site, "snapshot", "restored").await.unwrap();
        assert_eq!(restored.through, in_doubt.through - u64::from(is_dropped));
    }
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
        let mut lost = Vec::new();
        for seat in restored {
            lost.push(network.panel.restore(&network.site, "backup", &seat.to_string()).await.unwrap());
        }
        let lost_through = lost[0].lost_through;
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
