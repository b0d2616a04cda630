//! A node does not believe whatever its disk holds. It rebuilds what it can, and otherwise says what is wrong.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Instant;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, TxKind, U64, bytes};
use alloy_rpc_types_eth::Block;
use rustix::process::Signal;
use serde_json::{Value, json};
use veilpay_ledger::{Args, RestoreArgs, WitnessOptions};

use crate::backups::restore_args;
use crate::harness::*;
use crate::network::*;

/// So many blocks later, a block is in the index and no longer in the engine's log.
const LONG_AGO: u64 = 40;

/// Calls about a node's past, and what it answered while its disk was whole.
struct Past(Value, Value);

impl Past {
    async fn make(client: &Client) -> Self {
        // Its code returns 32 zeros.
        let deploy = TxEip1559 { to: TxKind::Create, input: bytes!("6360205ff35f526004601cf3"), ..count(0) };
        let mut calls = vec![("eth_getStorageAt", json!([COUNTER, "0x0", "finalized"]))];
        for raw in [Wallet(0).count(0), Wallet(1).count(0), Wallet(2).sign(deploy), Wallet(0).count(1)] {
            let receipt = client.included(client.send(raw).await).await;
            let to = receipt.contract_address.or(receipt.to);
            calls.extend([
                ("eth_getTransactionReceipt", json!([receipt.transaction_hash])),
                ("eth_getTransactionCount", json!([receipt.from, "finalized"])),
                ("eth_getBalance", json!([receipt.from, "finalized"])),
                ("eth_getCode", json!([to, "finalized"])),
            ]);
        }
        let last = client.height("latest").await;
        client.reach("finalized", last + LONG_AGO).await;
        for number in (0..=last + LONG_AGO).map(U64::from) {
            calls.push(("eth_getBlockByHash", json!([client.block(number).await.header.hash, true])));
        }
        let call = |(method, params)| json!({"id": 0, "method": method, "params": params});
        let calls = calls.into_iter().map(call).collect();
        let answers = client.post(&calls).await.unwrap();
        Self(calls, answers)
    }

    fn raise_nonces_to(&mut self, floor: u64) {
        let calls = self.0.as_array().unwrap().iter().zip(self.1.as_array_mut().unwrap());
        for (_, answer) in calls.filter(|(call, _)| call["method"] == "eth_getTransactionCount") {
            answer["result"] = json!(U64::from(floor));
        }
    }

    async fn assert_kept(&self, client: &Client, damage: &str) {
        client.ready().await;
        assert!(client.post(&self.0).await.unwrap() == self.1, "its answers changed, after {damage}");
    }
}

/// The folder of a lone node that has a past and has stopped, and a height that it has not passed.
struct Lone(Site, Past, u64);

impl Lone {
    async fn new() -> Self {
        let site = Site::new();
        let (ledger, client) = site.start(20).await;
        let past = Past::make(&client).await;
        let (asked_at, head) = (Instant::now(), client.height("latest").await);
        ledger.stop().await.unwrap();
        let reached = head + 2 + asked_at.elapsed().as_millis() as u64 / 20;
        copy_folder(&site.path("ledger"), &site.path("whole"));
        Self(site, past, reached)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path("ledger").join(name)
    }

    fn undo_damage(&self) {
        fs::remove_dir_all(self.path("")).unwrap();
        copy_folder(&self.0.path("whole"), &self.0.path("ledger"));
    }

    async fn assert_recovers(&self, damage: &str) {
        let started = veilpay_ledger::start(self.0.args("ledger", 20)).await;
        let ledger = started.unwrap_or_else(|error| panic!("it did not start, after {damage}: {error:#}"));
        self.1.assert_kept(&Client::new(ledger.addr()), damage).await;
        ledger.stop().await.unwrap();
        self.undo_damage();
    }

    /// Returns the reason.
    async fn assert_refuses(&self, args: Args) -> String {
        let kept = || {
            (files_in(&self.path("")), ["blocks.log", "blocks.end"].map(|it| fs::read(self.path(it)).ok()))
        };
        let before = kept();
        let reason = format!("{:#}", veilpay_ledger::start(args).await.err().expect("it started"));
        assert!(kept() == before, "it changed its files, and said: {reason}");
        reason
    }

    fn with_index(&self, change: impl FnOnce(&fjall::Keyspace)) {
        let database = fjall::Database::builder(self.path("index")).open().unwrap();
        change(&database.keyspace("chain", Default::default).unwrap());
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect();
    files.sort();
    files
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Inverts bytes in place, this many quarters of the way in. They are more than the padding of a record.
fn rot(path: &Path, quarters: usize) {
    use std::os::unix::fs::FileExt;
    let (bytes, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    let at = bytes.len() / 4 * quarters;
    let inverted: Vec<_> = bytes[at..].iter().take(17).map(|byte| !byte).collect();
    file.write_all_at(&inverted, at as u64).unwrap();
}

/// Where each batch of the index's journal but the first begins: with a tag, a count of 4 bytes, and a sequence
/// number of 8.
fn batches(journal: &[u8]) -> Vec<usize> {
    let starts = journal.windows(5).take(1 << 20).enumerate().filter(|(_, bytes)| bytes == b"FJL\x03\x01");
    starts.map(|(at, _)| at + 4).collect()
}

#[tokio::test]
async fn an_index_in_which_any_kind_of_row_is_lost_or_changed_is_rebuilt() {
    let lone = Lone::new().await;
    // Accounts, slots, code, headers, blocks by hash, and transactions by hash.
    for (table, is_lost) in (0..6u8).flat_map(|table| [(table, true), (table, false)]) {
        lone.with_index(|rows| {
            for (key, value) in rows.prefix([table]).map(|row| row.into_inner().unwrap()).take(5) {
                let mut value = value.to_vec();
                *value.last_mut().unwrap() ^= 1;
                if is_lost { rows.remove(key) } else { rows.insert(key, value) }.unwrap();
            }
        });
        lone.assert_recovers(&format!("a change to table {table}")).await;
    }
}

/// That is what a lost journal leaves, or tables that are older than the journals beside them.
#[tokio::test]
async fn an_index_that_lacks_blocks_in_its_middle_is_rebuilt() {
    let lone = Lone::new().await;
    edit(&lone.path("index/0.jnl"), |journal| {
        let starts = batches(journal);
        journal.drain(starts[0]..starts[starts.len() - 2]);
    });
    lone.assert_recovers("a gap").await;
}

/// The filter of slots says "absent" of whatever it lacks, so it must be full before anyone can ask.
#[tokio::test]
async fn an_index_that_is_kept_hides_no_slot_from_the_first_call_after_a_start() {
    Lone::new().await.assert_recovers("a plain restart").await;
}

#[tokio::test]
async fn an_index_with_a_wrong_sequence_number_is_rebuilt() {
    let lone = Lone::new().await;
    for (byte, bit) in [(3, 1), (7, 0x80)] {
        edit(&lone.path("index/0.jnl"), |journal| {
            let last = *batches(journal).last().unwrap();
            journal[last + 5 + byte] ^= bit;
        });
        lone.assert_recovers("a flip in the last batch").await;
    }
    // The first batch then hides all that was later written to the accounts of the genesis.
    edit(&lone.path("index/0.jnl"), |journal| journal[5 + 3] ^= 1);
    lone.assert_recovers("a flip in the first batch").await;
}

#[tokio::test]
async fn an_index_whose_last_batch_is_torn_is_rebuilt() {
    let lone = Lone::new().await;
    edit(&lone.path("index/0.jnl"), |journal| {
        let last = *batches(journal).last().unwrap();
        journal[last + 64..][..32].fill(0);
    });
    lone.assert_recovers("a torn batch").await;
}

#[tokio::test]
async fn an_index_that_lacks_any_one_file_or_is_another_nodes_is_rebuilt() {
    let (lone, other) = tokio::join!(Lone::new(), Lone::new());
    for file in files_in(&lone.path("index")) {
        fs::remove_file(&file).unwrap();
        lone.assert_recovers(&format!("the loss of {}", file.display())).await;
    }
    fs::remove_dir_all(lone.path("index")).unwrap();
    copy_folder(&other.path("index"), &lone.path("index"));
    lone.assert_recovers("a swap of indexes").await;
}

#[tokio::test]
async fn an_index_that_crashes_one_start_is_rebuilt_by_the_next() {
    let lone = Lone::new().await;
    // The database aborts the process at a name that is no number.
    fs::create_dir(lone.path("index/keyspaces/garbled")).unwrap();
    assert!(!lone.0.spawn_with(after("ulimit -c 0"), "ledger", free_addr(), &[]).0.wait().unwrap().success());
    lone.assert_recovers("a crash").await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn every_folder_of_a_new_index_is_synced_after_all_that_is_in_it() {
    let (site, addr, mut command) = (Site::new(), free_addr(), limitable());
    command.env("LD_PRELOAD", site.build_library("noted_syncs")).env("NOTED_SYNCS", site.path("syncs"));
    let _process = site.spawn_with(command, "ledger", addr, &[]);
    Client::new(addr).ready().await;
    let notes = fs::read_to_string(site.path("syncs")).unwrap();
    let synced: Vec<_> = notes.lines().map(Path::new).collect();
    for (at, path) in
        synced.iter().enumerate().filter(|(_, it)| it.to_str().unwrap().contains("index.unfinished"))
    {
        assert!(synced[at..].contains(&path.parent().unwrap()), "a power cut could lose {}", path.display());
    }
}

#[tokio::test]
async fn a_lone_node_that_may_have_lost_a_block_refuses_to_start_until_the_loss_is_accepted() {
    let lone = Lone::new().await;
    let (log, end) = (lone.path("blocks.log"), lone.path("blocks.end"));
    let damages: [&dyn Fn(); 7] = [
        &|| edit(&log, |log| log.truncate(log.len() - 1)),
        &|| edit(&log, |log| *log.iter_mut().nth_back(20).unwrap() ^= 1),
        &|| edit(&log, Vec::clear),
        &|| fs::remove_file(&log).unwrap(),
        &|| rot(&end, 1),
        &|| fs::remove_file(&end).unwrap(),
        &|| [&log, &end].into_iter().for_each(|file| fs::remove_file(file).unwrap()),
    ];
    for damage in damages {
        damage();
        let reason = lone.assert_refuses(lone.0.args("ledger", 20)).await;
        assert!(reason.contains("move blocks.end away"), "{reason}");
        fs::remove_file(&end).ok();
        // Without any block, only a backup is left.
        let from = if log.metadata().is_ok_and(|log| log.len() > 0) { "ledger" } else { "whole" };
        let witness = WitnessOptions::beside(lone.path("witness"));
        let args = RestoreArgs { witness: witness.clone(), ..restore_args(&lone.0, from, "restored", 1_000) };
        veilpay_ledger::restore(args).unwrap();
        start(Args { witness, ..lone.0.args("restored", 20) }).await.0.stop().await.unwrap();
        fs::remove_dir_all(lone.0.path("restored")).unwrap();
        lone.undo_damage();
    }
}

#[tokio::test]
async fn a_restored_log_gets_no_transaction_at_a_height_that_was_lost() {
    let mut lone = Lone::new().await;
    let (lost, reached) = (lone.path("blocks.lost"), lone.2 + 200);
    fs::remove_file(lone.path("blocks.end")).unwrap();
    fs::remove_dir_all(lone.path("index")).unwrap();
    for wrong in [None, Some(""), Some("1")] {
        wrong.inspect(|text| fs::write(&lost, text).unwrap());
        let reason = lone.assert_refuses(lone.0.args("ledger", 20)).await;
        assert!(reason.contains("that blocks.lost names"), "{reason}");
    }

    fs::write(&lost, format!("{reached}\n")).unwrap();
    let (ledger, client) = lone.0.start(20).await;
    let floor = client.nonce(Wallet(3), "latest").await;
    let receipt = client.included(client.send(Wallet(3).count(floor)).await).await;
    assert!(receipt.block_number.unwrap() > reached && !lost.exists());
    ledger.stop().await.unwrap();
    lone.1.raise_nonces_to(floor);
    lone.assert_recovers("a restore").await;
}

/// Makes `raw` final, and then puts the whole folder back as it was. Gives the height that is lost.
async fn lose(lone: &Lone, raw: Bytes) -> u64 {
    let (ledger, client) = lone.0.start(20).await;
    let height = client.included(client.send(raw).await).await.block_number.unwrap();
    client.reach("finalized", height).await;
    let reached = client.height("latest").await;
    ledger.stop().await.unwrap();
    lone.undo_damage();
    reached
}

#[tokio::test]
async fn nobody_can_bring_back_a_transaction_that_a_restore_lost() {
    let (lone, raw) = (Lone::new().await, Wallet(3).count(0));
    let reached = lose(&lone, raw.clone()).await;
    fs::remove_file(lone.path("blocks.end")).unwrap();
    fs::remove_dir_all(lone.path("index")).unwrap();
    fs::write(lone.path("blocks.lost"), (reached + LONG_AGO).to_string()).unwrap();
    let (_ledger, client) = lone.0.start(20).await;
    let sent = client.try_call::<Value>("eth_sendRawTransaction", json!([raw])).await;
    assert!(sent.is_err(), "a lost transaction is taken again");
}

#[tokio::test]
async fn each_restore_of_one_copy_voids_what_was_signed_before_it_and_every_account_can_go_on() {
    let (lone, newcomer, mut lost) = (Lone::new().await, Wallet(WALLETS), Vec::new());
    for restore in 1..=2 {
        fs::remove_file(lone.path("blocks.end")).unwrap();
        fs::remove_dir_all(lone.path("index")).unwrap();
        fs::write(lone.path("blocks.lost"), (lone.2 + restore * LONG_AGO).to_string()).unwrap();
        // No reorganization takes the floor back, and nor does a restart on a new index.
        let (ledger, client) = lone.0.start(3_600_000).await;
        let floor = client.nonce(newcomer, "finalized").await;
        ledger.reorg(DEPTH, veilpay_ledger::Fate::Drop, 0).await.unwrap();
        ledger.stop().await.unwrap();
        fs::remove_dir_all(lone.path("index")).unwrap();
        let (ledger, client) = lone.0.start(20).await;
        assert!(client.nonce(Wallet(0), "pending").await == floor && floor < 1 << 53);
        assert_eq!(
            client.call::<U64>("eth_getTransactionCount", json!([COUNTER, "latest"])).await,
            U64::ZERO
        );

        let value = alloy_primitives::U256::from(u64::MAX);
        let funding = Wallet(0).sign(TxEip1559 { to: newcomer.address().into(), value, ..count(floor) });
        client.included(client.send(funding.clone()).await).await;
        for raw in lost.iter().chain([&newcomer.count(0)]) {
            let refusal = client.error("eth_sendRawTransaction", json!([raw])).await;
            assert!(refusal["message"].as_str().unwrap().contains("nonce too low"), "{refusal}");
        }
        let creation =
            TxEip1559 { to: TxKind::Create, input: bytes!("6360205ff35f526004601cf3"), ..count(floor) };
        let creation = newcomer.sign(creation);
        let created = client.included(client.send(creation.clone()).await).await.contract_address;
        assert!(!client.call::<Bytes>("eth_getCode", json!([created, "latest"])).await.is_empty());
        lost = vec![funding, creation];
        ledger.stop().await.unwrap();
        lone.undo_damage();
    }
}

#[tokio::test]
async fn a_node_that_cannot_fill_the_lost_heights_refuses_to_start() {
    let lone = Lone::new().await;
    fs::write(lone.path("blocks.lost"), (lone.2 + 200).to_string()).unwrap();
    let refusal = veilpay_ledger::start(lone.0.args("ledger", 20)).await.err().expect("it started");
    assert!(
        format!("{refusal:#}").contains("blocks.lost") && lone.path("blocks.lost").exists(),
        "{refusal:#}"
    );

    let mut network = Network::new().await;
    network.kill(0);
    fs::write(network.site.path("0/blocks.lost"), "1000000").unwrap();
    let refusal = veilpay_ledger::start(network.args(0)).await.err().expect("it started");
    assert!(format!("{refusal:#}").contains("blocks.lost"), "{refusal:#}");
}

#[tokio::test]
async fn an_index_is_not_deleted_unless_the_log_can_replace_it() {
    let lone = Lone::new().await;
    lone.with_index(|rows| rows.insert("stray", "row").unwrap());
    let reason = lone.assert_refuses(Args { chain_id: 1, ..lone.0.args("ledger", 20) }).await;
    assert!(reason.contains("holds another chain"), "{reason}");
    rot(&lone.path("blocks.log"), 1);
    let reason = lone.assert_refuses(lone.0.args("ledger", 20)).await;
    assert!(reason.contains("damaged at byte"), "{reason}");
}

async fn reports_damage(client: &Client) -> bool {
    client.get("/readyz").await.unwrap().text().await.unwrap().contains("damaged")
}

#[tokio::test]
async fn a_node_finds_a_damaged_old_block_that_nobody_asks_for_and_goes_on() {
    let lone = Lone::new().await;
    rot(&lone.path("blocks.log"), 1);
    let (_ledger, client) = lone.0.start(20).await;
    eventually("the node to report the damage", async || reports_damage(&client).await.then_some(())).await;
    client.included(client.send(Wallet(3).count(0)).await).await;
}

#[tokio::test]
async fn damage_to_a_block_that_was_replaced_is_mended_without_any_copy_of_it() {
    use std::os::unix::fs::FileExt;
    let site = Site::new();
    let (args, path) =
        (Args { finality_depth: 64, ..site.args("ledger", 3_600_000) }, site.path("ledger/blocks.log"));
    let (ledger, _) = start(args.clone()).await;
    let end_of_block_1 = fs::metadata(&path).unwrap().len();
    ledger.reorg(1, veilpay_ledger::Fate::Drop, 0).await.unwrap();
    ledger.stop().await.unwrap();

    let args = Args { block_ms: 20, ..args };
    let (ledger, client) = start(args.clone()).await;
    let past = Past::make(&client).await;
    fs::File::options()
        .write(true)
        .open(&path)
        .unwrap()
        .write_all_at(&[0x55; 32], end_of_block_1 - 32)
        .unwrap();
    for is_damaged in [true, false] {
        eventually("its report", async || (reports_damage(&client).await == is_damaged).then_some(())).await;
    }
    ledger.stop().await.unwrap();
    crate::backups::restore(&site, "ledger", "restored").unwrap();
    fs::remove_dir_all(site.path("ledger/index")).unwrap();
    let (_ledger, client) = start(args).await;
    past.assert_kept(&client, "damage to a replaced block").await;
}

/// Waits until it is ready, and fails at once if it exits.
async fn restart(network: &mut Network, seat: usize, damage: &str) {
    network.start(seat);
    let (process, client) = (network.processes[seat].as_mut().unwrap(), &network.clients[seat]);
    let is_back = async || {
        assert!(process.0.try_wait().unwrap().is_none(), "it exited, after {damage}");
        client.is_ready().await.then_some(())
    };
    eventually("the replica to come back", is_back).await;
}

#[tokio::test]
async fn a_running_replica_finds_damage_that_nobody_reads_and_comes_back_from_it_without_an_index() {
    let mut network = Network::new().await;
    let past = Past::make(&network.clients[0]).await;
    let client = network.clients[1].clone();
    client.reach("finalized", 64).await;
    rot(&network.site.path("1/blocks.log"), 1);
    eventually("the node to report the damage", async || reports_damage(&client).await.then_some(())).await;

    network.kill(1);
    let damaged = fs::read(network.site.path("1/blocks.log")).unwrap();
    fs::remove_dir_all(network.site.path("1/index")).unwrap();
    restart(&mut network, 1, "damage to its log and its index").await;
    past.assert_kept(&client, "damage to its log and its index").await;
    assert!(
        files_in(&network.site.path("1")).iter().any(|file| fs::read(file).is_ok_and(|it| it == damaged))
    );
}

#[tokio::test]
async fn a_replica_comes_back_when_any_of_the_engines_files_is_lost_or_damaged() {
    let mut network = Network::new().await;
    let past = Past::make(&network.clients[0]).await;
    for (name, is_lost) in ["state", "an entry"].into_iter().flat_map(|name| [(name, true), (name, false)]) {
        let [seat, ..] = network.seats().await;
        let entries =
            async || network.clients[seat].metric("consensus_log_entries").await.filter(|it| *it > 16);
        eventually("the engine's log to fill", entries).await;
        network.kill(seat);
        let folder = network.site.path(&format!("{seat}/raft"));
        let file = if name == "state" { folder.join(name) } else { files_in(&folder).remove(8) };
        if is_lost {
            fs::remove_file(file).unwrap()
        } else {
            rot(&file, 1)
        }
        restart(&mut network, seat, name).await;
        past.assert_kept(&network.clients[seat], name).await;
    }
}

#[tokio::test]
async fn a_replica_starts_on_a_copy_whose_parts_are_from_different_times() {
    let mut network = Network::new().await;
    network.copy_disks().await;
    let past = Past::make(&network.clients[0]).await;
    for part in ["blocks.log", "raft/state", "raft", "index"] {
        network.kill(0);
        let path = network.site.path("0").join(part);
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        copy_folder(&network.site.path("old0").join(part), &path);
        restart(&mut network, 0, part).await;
        past.assert_kept(&network.clients[0], part).await;
    }
}

async fn wait_until_written(client: &Client) {
    let is_written = async || (client.metric("written").await? == client.metric("head").await?).then_some(());
    eventually("the head to be written", is_written).await;
}

fn lose_engines_files(network: &mut Network, seat: usize) {
    network.kill(seat);
    let files = files_in(&network.site.path(&format!("{seat}/raft")));
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
}

/// One replica is far behind. Then the two that have the blocks lose the engine's files, and maybe it does too.
async fn assert_no_block_is_replaced_when_the_engines_files_are_lost(losers: usize) {
    let mut network = Network::new().await;
    let seats @ [holder, _, behind] = network.seats().await;
    network.clients[behind].reach("finalized", 1).await;
    network.kill(behind);
    let past = Past::make(&network.clients[holder]).await;
    (0..3).for_each(|seat| network.kill(seat));
    seats[..losers].iter().for_each(|seat| lose_engines_files(&mut network, *seat));
    (0..3).for_each(|seat| network.start(seat));
    for seat in seats.into_iter().rev() {
        past.assert_kept(&network.clients[seat], "several losses").await;
    }
}

#[tokio::test]
async fn a_replica_that_is_elected_because_the_others_lost_their_entries_replaces_no_block() {
    assert_no_block_is_replaced_when_the_engines_files_are_lost(2).await;
}

#[tokio::test]
async fn replicas_that_have_all_lost_the_engines_files_replace_no_block() {
    assert_no_block_is_replaced_when_the_engines_files_are_lost(3).await;
}

/// The one that is behind never restarts, so it does not ask how far the others' blocks go.
#[tokio::test]
async fn a_replica_that_was_frozen_while_the_others_lost_their_entries_replaces_no_block() {
    for frozen in ["a follower", "the leader"] {
        let mut network = Network::new().await;
        let mut seats = network.seats().await;
        seats.rotate_left(usize::from(frozen == "a follower"));
        let [behind, holders @ ..] = seats;
        network.clients[behind].reach("finalized", 1).await;
        network.signal(behind, Signal::STOP);
        let holder = network.clients[holders[0]].clone();
        holder.reach("latest", holder.height("latest").await + DEPTH).await;
        let (past, finalized) = (Past::make(&holder).await, holder.height("finalized").await);
        holders.into_iter().for_each(|seat| lose_engines_files(&mut network, seat));
        holders.into_iter().for_each(|seat| network.start(seat));
        network.signal(behind, Signal::CONT);
        network.clients[behind].reach("finalized", finalized).await;
        for seat in seats {
            past.assert_kept(&network.clients[seat], frozen).await;
        }
    }
}

#[tokio::test]
async fn a_replica_that_heard_of_entries_which_the_others_then_lost_can_lead_them() {
    let mut network = Network::with_links().await;
    let [leader, other, behind] = network.seats().await;
    network.clients[behind].reach("finalized", 1).await;
    [leader, other].into_iter().for_each(|seat| network.set_link(seat, behind, Passage::NoEntries));
    let holder = network.clients[leader].clone();
    holder.reach("latest", holder.height("latest").await + DEPTH).await;
    let finalized = holder.block("finalized").await.header;
    [leader, other].into_iter().for_each(|seat| lose_engines_files(&mut network, seat));
    network.heal();
    [leader, other].into_iter().for_each(|seat| network.start(seat));
    for client in &network.clients {
        client.ready().await;
        client.reach("finalized", finalized.number + LONG_AGO).await;
        assert_eq!(client.block(U64::from(finalized.number)).await.header.hash, finalized.hash);
    }
}

#[tokio::test]
async fn the_snapshot_of_a_replica_that_has_lost_its_entries_still_counts_in_an_election() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", LONG_AGO).await;
    network.stop_the_clock().await;
    let [holder, wiped, behind] = network.seats().await;
    network.kill(behind);
    // Enough for one snapshot, and too few for the engine to delete the last entry that all three have.
    let control = Client::new(network.controls[holder]);
    for _ in 0..16 {
        control.call::<Value>("ledger_reorg", json!([1, "replay", 0])).await;
    }
    let finalized = network.clients[holder].height("finalized").await;

    network.kill(holder);
    network.wipe(wiped);
    let files = files_in(&network.site.path(&format!("{holder}/raft")));
    files.iter().filter(|file| !file.ends_with("state")).for_each(|file| fs::remove_file(file).unwrap());
    [wiped, behind].into_iter().for_each(|seat| network.set_link(holder, seat, Passage::Cut));
    (0..3).for_each(|seat| network.start(seat));
    network.joined(wiped).await;
    // So that it goes by the first answer.
    network.cut(wiped, holder);
    network.joined(behind).await;
    tokio::time::sleep(2 * A_WHILE).await;
    network.heal();
    for client in &network.clients {
        client.ready().await;
        client.reach("finalized", finalized + 1).await;
    }
}

#[tokio::test]
async fn a_follower_fetches_the_blocks_whose_entries_its_leader_has_lost() {
    let mut network = Network::new().await;
    network.clients[0].reach("finalized", 1).await;
    network.stop_the_clock().await;
    let [leader, holder, behind] = network.seats().await;
    network.kill(behind);
    let control = Client::new(network.controls[leader]);
    control.call::<Value>("ledger_reorg", json!([1, "replay", 0])).await;
    let head = network.clients[leader].block("latest").await.header;
    wait_until_written(&network.clients[leader]).await;

    network.kill(leader);
    network.wipe(holder);
    let files = files_in(&network.site.path(&format!("{leader}/raft")));
    let index = |file: &&PathBuf| file.file_name()?.to_str()?.parse::<u64>().ok();
    fs::remove_file(files.iter().max_by_key(index).unwrap()).unwrap();
    (0..3).for_each(|seat| network.start(seat));
    for client in &network.clients {
        client.ready().await;
        client.reach("latest", head.number + 1).await;
        assert_eq!(client.block(U64::from(head.number)).await.header.hash, head.hash);
    }
}

/// Its entries have higher terms and numbers than those that the others have made since.
#[tokio::test]
async fn a_copy_from_before_all_replicas_lost_the_engines_files_replaces_no_block() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", 5 * LONG_AGO).await;
    for _ in 0..3 {
        let [leader, ..] = network.seats().await;
        network.kill(leader);
        network.seats().await;
        restart(&mut network, leader, "a kill").await;
    }
    network.kill(0);
    copy_folder(&network.site.path("0"), &network.site.path("old0"));
    network.start(0);
    network.clients[1].reach("finalized", network.clients[1].height("finalized").await + LONG_AGO).await;
    (0..3).for_each(|seat| lose_engines_files(&mut network, seat));
    (0..3).for_each(|seat| network.start(seat));
    network.ready().await;
    network.rewind(0);
    // It hears how far the chain goes, and the others then go on without it.
    (1..3).for_each(|seat| network.set_link(seat, 0, Passage::Cut));
    network.start(0);
    network.joined(0).await;
    (1..3).for_each(|seat| network.set_link(0, seat, Passage::Cut));
    let past = Past::make(&network.clients[1]).await;
    let finalized = network.clients[1].height("finalized").await;
    network.heal();
    network.clients[0].ready().await;
    for client in &network.clients {
        client.reach("finalized", finalized + LONG_AGO).await;
        past.assert_kept(client, "an old copy").await;
    }
}

/// Its entries have a higher term than those that the others have committed since, and lower numbers.
#[tokio::test]
async fn a_copy_from_before_two_replicas_lost_the_engines_files_replaces_no_block() {
    let mut network = Network::with_links().await;
    let [away, copied, other] = network.seats().await;
    [copied, other].into_iter().for_each(|seat| network.cut(away, seat));
    let (client, witness) = (network.clients[copied].clone(), network.clients[other].clone());
    client.reach("latest", client.height("latest").await + DEPTH).await;
    network.kill(copied);
    copy_folder(&network.site.path(&copied.to_string()), &network.site.path(&format!("old{copied}")));
    [copied, other].into_iter().for_each(|seat| lose_engines_files(&mut network, seat));
    network.heal();
    [copied, other].into_iter().for_each(|seat| network.start(seat));
    network.ready().await;
    witness.reach("finalized", witness.height("finalized").await + 3 * LONG_AGO).await;

    // What it calls final, if it gets to lead, must outlive its disk.
    let finalized = witness.block("finalized").await.header;
    network.rewind(copied);
    network.start(copied);
    let has_gone_on = async || {
        let block: Block = client.try_call("eth_getBlockByNumber", json!(["finalized", false])).await.ok()?;
        (block.header.number > finalized.number + LONG_AGO).then_some(block.header)
    };
    let later = tokio::time::timeout(3 * A_WHILE, eventually("final blocks", has_gone_on)).await;
    let finalized = later.unwrap_or(finalized);
    network.wipe(copied);
    for seat in [away, other] {
        assert!(network.processes[seat].as_mut().unwrap().0.try_wait().unwrap().is_none(), "it exited");
    }
    network.start(copied);
    for client in &network.clients {
        client.ready().await;
        client.reach("finalized", finalized.number + LONG_AGO).await;
        assert_eq!(client.block(U64::from(finalized.number)).await.header.hash, finalized.hash);
    }
}

#[tokio::test]
async fn the_entries_of_a_replica_that_has_lost_its_block_log_still_count_in_an_election() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", LONG_AGO).await;
    network.stop_the_clock().await;
    let [leader, holder, behind] = network.seats().await;
    let (engine, earlier) = (network.site.path(&format!("{holder}/raft")), network.site.path("earlier"));
    network.kill(holder);
    copy_folder(&engine, &earlier);
    restart(&mut network, holder, "a kill").await;
    wait_until_written(&network.clients[behind]).await;
    network.kill(behind);
    let control = Client::new(network.controls[leader]);
    control.call::<Value>("ledger_reorg", json!([1, "replay", 0])).await;
    let head = network.clients[leader].block("latest").await.header;

    network.kill(holder);
    // This undoes a snapshot that the new entry may have set off, whose block no block log would have.
    copy_folder(&earlier.join("."), &engine);
    network.wipe(leader);
    fs::remove_file(network.site.path(&format!("{holder}/blocks.log"))).unwrap();
    [leader, behind].into_iter().for_each(|seat| network.set_link(holder, seat, Passage::NoBlocks));
    (0..3).for_each(|seat| network.start(seat));
    network.joined(leader).await;
    network.joined(behind).await;
    tokio::time::sleep(2 * A_WHILE).await;
    network.heal();
    network.ready().await;
    assert_eq!(network.clients[behind].block(U64::from(head.number)).await.header.hash, head.hash);
}

/// The reorganization was never committed. It has as many blocks as the others have sealed since, or more.
#[tokio::test]
async fn a_stale_proposal_does_not_stand_in_for_blocks_whose_entries_are_lost() {
    for is_one_wiped in [false, true] {
        let mut network = Network::with_links().await;
        network.clients[0].reach("finalized", 1).await;
        network.stop_the_clock().await;
        let seats @ [stale, holder, other] = network.seats().await;
        let number = network.clients[stale].height("finalized").await + 1;
        [holder, other].into_iter().for_each(|seat| network.set_link(stale, seat, Passage::NoEntries));
        let control = Client::new(network.controls[stale]);
        tokio::spawn(
            async move { control.try_call::<Value>("ledger_reorg", json!([DEPTH, "replay", 0])).await },
        );
        let is_proposed = async || {
            let has_moved_on = network.clients[holder].height("finalized").await >= number;
            (network.swallowed(stale, holder) > 0 || has_moved_on).then_some(())
        };
        eventually("the proposal", is_proposed).await;
        [holder, other].into_iter().for_each(|seat| network.cut(stale, seat));
        network.clients[holder].reach("finalized", number).await;
        wait_until_written(&network.clients[holder]).await;
        let hash = network.clients[holder].block(U64::from(number)).await.header.hash;

        [holder, other].into_iter().for_each(|seat| lose_engines_files(&mut network, seat));
        network.heal();
        if is_one_wiped {
            // It gets as far as the proposal by the leader's entries, and no further by itself.
            network.wipe(other);
            network.set_link(other, holder, Passage::NoBlocks);
            network.set_link(other, stale, Passage::BlocksThrough((number - 1 + DEPTH) as usize));
        }
        [holder, other].into_iter().for_each(|seat| network.start(seat));
        if is_one_wiped {
            network.clients[stale].reach("finalized", number).await;
            tokio::time::sleep(A_WHILE).await;
            network.heal();
        }
        for client in seats.map(|seat| &network.clients[seat]) {
            client.ready().await;
            client.reach("finalized", number).await;
            assert_eq!(client.block(U64::from(number)).await.header.hash, hash);
        }
    }
}

/// The follower knows only of a block far beyond the proposal, and the leader's entries arrive before any block does.
#[tokio::test]
async fn an_old_copy_does_not_apply_a_stale_proposal_that_later_blocks_have_passed() {
    let mut network = Network::with_links().await;
    network.clients[0].reach("finalized", 1).await;
    network.stop_the_clock().await;
    let seats @ [stale, holder, rewound] = network.seats().await;
    let [leader, witness] = [stale, holder].map(|seat| network.clients[seat].clone());
    wait_until_written(&network.clients[rewound]).await;
    network.kill(rewound);
    copy_folder(&network.site.path(&rewound.to_string()), &network.site.path(&format!("old{rewound}")));
    restart(&mut network, rewound, "a kill").await;

    let number = leader.height("latest").await;
    [holder, rewound].into_iter().for_each(|seat| network.set_link(stale, seat, Passage::NoEntries));
    let reorganize = async |seat: usize, control: [SocketAddr; 3]| {
        Client::new(control[seat]).try_call::<Value>("ledger_reorg", json!([1, "replay", 0])).await
    };
    tokio::spawn(reorganize(stale, network.controls));
    let is_proposed = async || {
        (network.swallowed(stale, holder) > 0 || witness.height("latest").await > number).then_some(())
    };
    eventually("the proposal", is_proposed).await;
    [holder, rewound].into_iter().for_each(|seat| network.cut(stale, seat));
    witness.reach("latest", number + 1).await;
    let hash = witness.block(U64::from(number)).await.header.hash;
    // Its sequence then lies beyond the proposal's.
    let reorganized = async || {
        reorganize(holder, network.controls).await.or(reorganize(rewound, network.controls).await).ok()
    };
    let later = eventually("a later block", reorganized).await["replacements"][0].clone();
    eventually("its copy", async || {
        witness.call::<Option<Value>>("eth_getBlockByHash", json!([later, false])).await
    })
    .await;
    wait_until_written(&witness).await;

    lose_engines_files(&mut network, holder);
    network.rewind(rewound);
    network.heal();
    [stale, holder].into_iter().for_each(|seat| network.set_link(rewound, seat, Passage::NoBlocks));
    [holder, rewound].into_iter().for_each(|seat| network.start(seat));
    leader.reach("latest", number + 1).await;
    tokio::time::sleep(A_WHILE).await;
    network.heal();
    for client in seats.map(|seat| &network.clients[seat]) {
        client.ready().await;
        client.reach("latest", number + 1).await;
        assert_eq!(client.block(U64::from(number)).await.header.hash, hash);
    }
}

/// It cannot start, since no block log has what its snapshot covers. But only it has the newest entries.
#[tokio::test]
async fn the_entries_of_a_replica_that_cannot_start_are_not_passed_over() {
    let mut network = Network::new().await;
    network.clients[0].reach("finalized", 1).await;
    network.stop_the_clock().await;
    let [leader, holder, behind] = network.seats().await;
    let control = Client::new(network.controls[leader]);
    let add_entries = async |count| {
        for _ in 0..count {
            control.call::<Value>("ledger_reorg", json!([1, "replay", 0])).await;
        }
    };
    let [folder, early, engine, earlier] =
        [&behind.to_string(), "early", &format!("{holder}/raft"), "earlier"].map(|it| network.site.path(it));
    network.kill(behind);
    copy_folder(&folder, &early);
    restart(&mut network, behind, "a kill").await;
    // Enough for a snapshot. One replica is left with the entries and without their blocks, as if its disk were slow.
    add_entries(16).await;
    let head = network.clients[leader].block("latest").await.header;
    for seat in [holder, behind] {
        let has_it = async || network.clients[seat].block("latest").await.header == head;
        eventually("the last entry", async || has_it().await.then_some(())).await;
    }
    network.kill(holder);
    copy_folder(&engine, &earlier);
    restart(&mut network, holder, "a kill").await;
    network.kill(behind);
    fs::remove_dir_all(folder.join("index")).unwrap();
    copy_folder(&early.join("."), &folder);
    add_entries(2).await;
    let head = network.clients[leader].block("latest").await.header;

    network.kill(holder);
    // This undoes a snapshot that the last two may have set off.
    copy_folder(&earlier.join("."), &engine);
    network.wipe(leader);
    fs::remove_file(network.site.path(&format!("{holder}/blocks.log"))).unwrap();
    (0..3).for_each(|seat| network.start(seat));
    network.joined(leader).await;
    network.joined(behind).await;
    if tokio::time::timeout(3 * A_WHILE, network.clients[behind].ready()).await.is_ok() {
        assert_eq!(network.clients[behind].block(U64::from(head.number)).await.header.hash, head.hash);
    }
}

#[tokio::test]
async fn a_replica_refuses_the_engines_files_of_another_chain() {
    let mut network = Network::new().await;
    network.kill(0);
    fs::remove_file(network.site.path("0/blocks.log")).unwrap();
    fs::remove_dir_all(network.site.path("0/index")).unwrap();
    let refusal =
        veilpay_ledger::start(Args { chain_id: 1, ..network.args(0) }).await.err().expect("it started");
    assert!(format!("{refusal:#}").contains("another chain"), "{refusal:#}");
}

#[tokio::test]
async fn a_new_replica_copies_the_chain_from_two_whose_logs_have_rotted_in_different_places() {
    let mut network = Network::new().await;
    let [leader, follower, other] = network.seats().await;
    let past = Past::make(&network.clients[leader]).await;
    network.clients[other].reach("finalized", network.clients[leader].height("finalized").await).await;
    for (seat, quarters) in [(leader, 1), (other, 2)] {
        rot(&network.site.path(&format!("{seat}/blocks.log")), quarters);
    }
    network.wipe(follower);
    network.start(follower);
    past.assert_kept(&network.clients[follower], "a copy").await;
    // The one that was asked first has met its damage.
    assert!(reports_damage(&network.clients[leader]).await || reports_damage(&network.clients[other]).await);
}

#[tokio::test]
async fn a_copy_does_not_wait_for_a_source_that_has_gone_silent() {
    let mut network = Network::with_links().await;
    let past = Past::make(&network.clients[0]).await;
    let [leader, follower, other] = network.seats().await;
    for silent in [leader, other] {
        network.wipe(follower);
        network.heal();
        network.set_link(follower, silent, Passage::NoBlocks);
        network.start(follower);
        past.assert_kept(&network.clients[follower], "a copy").await;
    }
}
