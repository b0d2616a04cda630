//! Shows whether the ledger slows down as its history grows.
//!
//! It sends a stand-in for payroll to a running node as fast as the node takes it, with followers that
//! fetch every block, and prints the rate for each tenth. `docs/ledger.md` has the commands.

use std::time::{Duration, Instant};

use alloy_consensus::crypto::secp256k1::sign_message;
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, TxKind, U64, U256, address, bytes, keccak256};
use anyhow::{Context, ensure};
use clap::Parser;
use serde_json::{Value, json};
use tokio::time::sleep;

const SECRET: B256 = B256::repeat_byte(1);
const SENDER: Address = address!("1a642f0e3c3af545e7acbd38b07251b3990914f1");
const SLOTS_PER_PAYMENT: u64 = 33;
const PAYMENTS_PER_TRANSACTION: u64 = 50;
const INPUT_BYTES_PER_PAYMENT: u64 = 1_200;
const MAX_IN_FLIGHT: u64 = 300;

/// Deploys a contract that takes a seed and a count. That many times, it hashes the seed onward, writes a
/// fresh slot, and logs 160 and 64 bytes. Then it logs its whole input.
const INIT_CODE: Bytes = bytes!(
    "60338060095f395ff3"
    "60205f5f37602035"
    "5b60405f60205e60205f20805f52600190555f60a05fa15f60405fa15f190180600857"
    "365f5f37365fa000"
);

#[derive(Parser)]
struct Args {
    /// A node with no history, started with `--fund 0x1a642f0e3c3af545e7acbd38b07251b3990914f1`.
    #[arg(long, default_value = "http://127.0.0.1:8545")]
    url: String,
    #[arg(long, default_value_t = 150_000)]
    payments: u64,
    /// Sends no faster than this.
    #[arg(long, default_value_t = f64::INFINITY)]
    payments_per_s: f64,
    #[arg(long, default_value_t = 0)]
    followers: usize,
}

#[derive(Clone)]
struct Node {
    url: String,
    http: reqwest::Client,
}

impl Node {
    fn request(&self, method: &str, params: Value) -> reqwest::RequestBuilder {
        self.http
            .post(&self.url)
            .json(&json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
    }

    async fn call(&self, method: &str, params: Value) -> anyhow::Result<Value> {
        let mut reply: Value = self.request(method, params).send().await?.json().await?;
        ensure!(reply["error"].is_null(), "{method}: {}", reply["error"]);
        Ok(reply["result"].take())
    }

    async fn number(&self, method: &str, params: Value) -> anyhow::Result<u64> {
        Ok(serde_json::from_value::<U64>(self.call(method, params).await?)?.to())
    }

    async fn send(&self, chain_id: u64, nonce: u64, to: TxKind, input: Bytes) -> anyhow::Result<Value> {
        let (gas_limit, max_fee_per_gas) = (60_000_000, veilpay_ledger::BASE_FEE_WEI.into());
        let tx = TxEip1559 { chain_id, nonce, gas_limit, max_fee_per_gas, to, input, ..Default::default() };
        let signature = sign_message(SECRET, tx.signature_hash())?;
        let raw = Bytes::from(TxEnvelope::from(tx.into_signed(signature)).encoded_2718());
        self.call("eth_sendRawTransaction", json!([raw])).await
    }

    async fn follow(self) -> anyhow::Result<()> {
        for number in 0u64.. {
            while self.number("eth_blockNumber", json!([])).await? < number {
                sleep(Duration::from_millis(20)).await;
            }
            let request = self.request("debug_getRawReceipts", json!([U64::from(number)]));
            request.header("accept-encoding", "zstd").send().await?.bytes().await?;
        }
        Ok(())
    }
}

/// A seed, the number of slots, and noise in place of encrypted inputs.
fn pay_input(nonce: u64) -> Bytes {
    let head =
        [keccak256(nonce.to_be_bytes()), U256::from(SLOTS_PER_PAYMENT * PAYMENTS_PER_TRANSACTION).into()];
    let noise = (0..INPUT_BYTES_PER_PAYMENT * PAYMENTS_PER_TRANSACTION).map(|_| rand::random::<u8>());
    head.into_iter().flatten().chain(noise).collect()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let node = Node { url: args.url, http: veilpay_node::http::client() };
    let chain_id = node.number("eth_chainId", json!([])).await?;
    node.send(chain_id, 0, TxKind::Create, INIT_CODE).await.context("deploying")?;
    for _ in 0..args.followers {
        tokio::spawn(node.clone().follow());
    }

    let total = args.payments / PAYMENTS_PER_TRANSACTION;
    let (start, mut sent, mut last_hash) = (Instant::now(), 0, Value::Null);
    let (mut tenth, mut mark) = (1, (start, 0));
    while tenth <= 10 {
        let included =
            node.number("eth_getTransactionCount", json!([SENDER, "latest"])).await?.saturating_sub(1);
        if included * 10 >= total * tenth {
            let payments = (included - mark.1) * PAYMENTS_PER_TRANSACTION;
            println!("tenth {tenth:2}: {:.0} payments/s", payments as f64 / mark.0.elapsed().as_secs_f64());
            (tenth, mark) = (included * 10 / total + 1, (Instant::now(), included));
        }
        let due = (start.elapsed().as_secs_f64() * args.payments_per_s) as u64 / PAYMENTS_PER_TRANSACTION;
        while sent < total.min(due).min(included + MAX_IN_FLIGHT) {
            sent += 1;
            last_hash = node.send(chain_id, sent, SENDER.create(0).into(), pay_input(sent)).await?;
        }
        sleep(Duration::from_millis(5)).await;
    }
    let receipt = node.call("eth_getTransactionReceipt", json!([last_hash])).await?;
    let logs = receipt["logs"].as_array().map_or(0, Vec::len) as u64;
    ensure!(logs > SLOTS_PER_PAYMENT * PAYMENTS_PER_TRANSACTION, "the last transaction did not do its work");
    println!("{} payments, {} logs, in {:.1?}", args.payments, logs * total, start.elapsed());
    Ok(())
}
