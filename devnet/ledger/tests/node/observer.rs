//! Loads a network, writes down every finalized block that a node announces, and holds the network to
//! that record afterward.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, U64, U256};
use alloy_rpc_types_eth::{Block, Log};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::*;

#[derive(Default)]
struct Record {
    finalized: BTreeMap<u64, B256>,
    has_transaction: bool,
    violations: Vec<String>,
}

pub struct Observer {
    record: Arc<Mutex<Record>>,
    tasks: JoinSet<()>,
}

impl Observer {
    /// Watches each of `nodes`, and spreads the wallets' transactions over them.
    pub fn start(nodes: &[Client]) -> Self {
        let (record, mut tasks) = (Arc::<Mutex<Record>>::default(), JoinSet::new());
        for node in nodes {
            tasks.spawn(watch(node.clone(), record.clone()));
        }
        for (wallet, node) in (0..WALLETS).map(Wallet).zip(nodes.iter().cycle()) {
            tasks.spawn(keep_sending(wallet, node.clone()));
        }
        Self { record, tasks }
    }

    /// Also keeps reorganizing, as deep as finality allows.
    pub fn reorganize(&mut self, control: Client) {
        self.tasks.spawn(async move {
            for (seed, fate) in (0u64..).zip(["replay", "shuffle", "drop"].iter().cycle()) {
                control.try_call::<Value>("ledger_reorg", json!([DEPTH - seed % 4, fate, seed])).await.ok();
                sleep(Duration::from_millis(150)).await;
            }
        });
    }

    pub fn finalized(&self) -> u64 {
        self.record.lock().finalized.last_key_value().map_or(0, |(number, _)| *number)
    }

    /// The first blocks that it sees may all be older than its load, so it waits for a transaction as well.
    pub async fn see_progress(&self, blocks: u64) {
        eventually("a final transaction", async || self.record.lock().has_transaction.then_some(())).await;
        let target = self.finalized() + blocks;
        eventually("finality to move", async || (self.finalized() >= target).then_some(())).await;
    }

    /// Each node has every block that any announced, and a state in which each transaction ran once.
    pub async fn check(mut self, nodes: &[Client]) {
        self.tasks.shutdown().await;
        let last = self.finalized();
        let Record { finalized, violations, .. } = std::mem::take(&mut *self.record.lock());
        assert_eq!(violations, Vec::<String>::new());
        for node in nodes {
            node.ready().await;
            node.reach("finalized", last + 2 * DEPTH).await;
            for (number, hash) in &finalized {
                assert_eq!(node.block(U64::from(*number)).await.header.hash, *hash, "block {number}");
            }
            eventually("state and logs to agree", async || settled(node).await.then_some(())).await;
        }
    }
}

async fn settled(node: &Client) -> bool {
    let logs: Vec<Log> = node.call("eth_getLogs", json!([{"fromBlock": "earliest"}])).await;
    let counts: Vec<u64> = logs.iter().map(|log| U256::from_be_slice(&log.data().data).to()).collect();
    assert!(
        !counts.is_empty() && counts.iter().copied().eq(1..=counts.len() as u64),
        "the counts are {counts:?}"
    );
    let mut sent = 0;
    for wallet in (0..WALLETS).map(Wallet) {
        sent += node.nonce(wallet, "latest").await;
    }
    sent == counts.len() as u64 && sent == node.counter("latest").await
}

async fn watch(node: Client, record: Arc<Mutex<Record>>) {
    let mut highest = 0;
    loop {
        if let Ok(block) = node.try_call::<Block>("eth_getBlockByNumber", json!(["finalized", false])).await {
            let (number, hash) = (block.header.number, block.header.hash);
            let mut record = record.lock();
            if number < highest {
                record.violations.push(format!("{}: finalized went from {highest} to {number}", node.url));
            }
            if *record.finalized.entry(number).or_insert(hash) != hash {
                record.violations.push(format!("{}: final block {number} changed", node.url));
            }
            record.has_transaction |= !block.transactions.is_empty();
            highest = highest.max(number);
        }
        sleep(Duration::from_millis(1)).await;
    }
}

async fn keep_sending(wallet: Wallet, node: Client) {
    let pending = json!([wallet.address(), "pending"]);
    loop {
        if let Ok(nonce) = node.try_call::<U64>("eth_getTransactionCount", pending.clone()).await {
            node.try_call::<B256>("eth_sendRawTransaction", json!([wallet.count(nonce.to())])).await.ok();
        }
        sleep(Duration::from_millis(3)).await;
    }
}
