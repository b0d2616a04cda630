//! The ledger's side of a history: what it called final along the way, and what it holds in the end.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Bytes, U64};
use alloy_sol_types::SolEvent;
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use veilpay_chain::{Header, Rpc, RpcError, Tag};
use veilpay_checker::{FinalBlock, Log, Record, Recorder, Setup, checkpoint_root};
use veilpay_node::Peer;
use veilpay_protocol::BatchId;
use veilpay_protocol::abi::Checkpoints::Recorded;
use veilpay_protocol::{B256, Network};

use crate::manifest;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long the ledger may be away, or take to finalize its head, before the witness goes on without.
const PATIENCE: Duration = Duration::from_secs(120);
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
const BLOCKS_AT_ONCE: usize = 8;

/// Needs only what any client has, so it also serves for a network that was started elsewhere.
pub struct Witness {
    network: Arc<Network>,
    ledger: Rpc,
    recorder: Recorder,
    watching: JoinSet<()>,
}

/// A block, its transactions that recorded checkpoints, and the (block, root) of each checkpoint.
struct Fetched {
    block: FinalBlock,
    calls: Vec<Bytes>,
    roots: Vec<(u64, B256)>,
}

impl Witness {
    /// Starts to watch finality.
    pub fn start(network: Arc<Network>, ledger: Rpc, recorder: Recorder) -> Self {
        recorder.record(Record::Setup(Setup {
            chain_id: network.chain_id,
            executor: network.contracts.executor,
            decryption: network.contracts.decryption,
            checkpoints: network.contracts.checkpoints,
            operators: network.operators.iter().map(|operator| operator.address).collect(),
            operator_quorum: network.operator_quorum as u8,
            key_nodes: network.key_nodes.len() as u8,
            key_threshold: network.key_threshold as u8,
        }));
        let mut watching = JoinSet::new();
        let recorded = Arc::default();
        for replica in ledger.each_endpoint() {
            watching.spawn(watch(replica, recorder.clone(), Arc::clone(&recorded)));
        }
        Self { network, ledger, recorder, watching }
    }

    /// Saves the finalized ledger and its checkpoints. Call it when the network has had its time to drain:
    /// every handle that is final by now must be accepted.
    pub async fn finish(self) -> Result<()> {
        let urls = self.network.operators.iter().map(|operator| operator.url.clone()).collect();
        self.finish_asking(urls).await
    }

    pub(crate) async fn finish_asking(mut self, operator_urls: Vec<String>) -> Result<()> {
        let ledger = &self.ledger;
        let header = |tag| patiently(move || ledger.header(tag));
        let through = header(Tag::Finalized).await.context("the ledger is not there to be saved")?.number;
        // The checkpoints of those blocks may lie in blocks that are not final yet.
        let (head, deadline) = (header(Tag::Latest).await?.number, Instant::now() + PATIENCE);
        while header(Tag::Finalized).await?.number < head && Instant::now() < deadline {
            sleep(POLL_EVERY).await;
        }
        self.watching.shutdown().await;
        let last = header(Tag::Finalized).await?.number;
        self.recorder.record(Record::Drained { through });

        let mut roots = Vec::new();
        let this = &self;
        let numbers = stream::iter(self.network.deployed_at..=last);
        let mut blocks = numbers.map(|number| patiently(move || this.fetch(number))).buffered(BLOCKS_AT_ONCE);
        while let Some(fetched) = blocks.next().await {
            let fetched = fetched.context("cannot read the finalized ledger")?;
            self.recorder.record(Record::Block(fetched.block));
            fetched
                .calls
                .into_iter()
                .for_each(|calldata| self.recorder.record(Record::Certificate { calldata }));
            roots.extend(fetched.roots);
        }
        self.save_manifests(roots, operator_urls.iter().map(Peer::new).collect()).await;
        self.recorder.flush().context("cannot write the history")
    }

    async fn fetch(&self, number: u64) -> Result<Fetched, RpcError> {
        #[derive(Deserialize)]
        struct Transaction {
            input: Bytes,
        }

        let header = unchecked_header(&self.ledger, json!(U64::from(number))).await?;
        let block =
            FinalBlock { number, hash: header.hash, parent: header.parent, complete: true, logs: Vec::new() };
        let mut fetched = Fetched { block, calls: Vec::new(), roots: Vec::new() };
        let receipts = match self.ledger.receipts(&header).await {
            Err(RpcError::Malformed(_) | RpcError::Missing) => {
                fetched.block.complete = false;
                return Ok(fetched);
            }
            receipts => receipts?,
        };
        for (receipt, hash) in receipts.iter().zip(&header.transactions) {
            let known_roots = fetched.roots.len();
            for log in receipt?.logs() {
                let log = log?;
                if log.address == self.network.contracts.checkpoints
                    && let Ok(recorded) = Recorded::decode_raw_log(log.topics(), log.data)
                {
                    fetched.roots.push((recorded.batch, recorded.root));
                }
                let (topics, data) = (log.topics().to_vec(), Bytes::copy_from_slice(log.data));
                fetched.block.logs.push(Log { address: log.address, topics, data });
            }
            if fetched.roots.len() > known_roots {
                let sent: Transaction =
                    self.ledger.request("eth_getTransactionByHash", json!([hash])).await?;
                fetched.calls.push(sent.input);
            }
        }
        Ok(fetched)
    }

    /// Asks the operators in turn, since each gives a stranger little time, and drops those that are down.
    async fn save_manifests(&self, roots: Vec<(u64, B256)>, mut operators: VecDeque<Peer>) {
        for (batch, root) in roots {
            for _ in 0..operators.len() {
                let Some(operator) = operators.pop_front() else { return };
                let Ok(manifest) = manifest::fetch(&operator, BatchId(batch), MANIFEST_TIMEOUT).await else {
                    continue;
                };
                let pairs = manifest.iter().flatten().map(|vote| (vote.handle.0, vote.digest.0));
                if checkpoint_root(pairs.clone()) == Some(root) {
                    let digests = pairs.map(|(_, digest)| digest).collect();
                    self.recorder.record(Record::Manifest { batch, digests });
                    operators.push_back(operator);
                    break;
                }
                operators.push_back(operator);
            }
        }
    }
}

/// Watches one replica. It may lag behind another, which is all that goes unrecorded: it may neither fall
/// back nor name another block.
async fn watch(replica: Rpc, recorder: Recorder, recorded: Arc<Mutex<BTreeMap<u64, B256>>>) {
    let mut last = None;
    loop {
        if let Ok(Header { number, hash, .. }) = unchecked_header(&replica, json!(Tag::Finalized)).await
            && last != Some((number, hash))
        {
            let mut recorded = recorded.lock();
            let is_highest = recorded.last_key_value().is_none_or(|(highest, _)| number > *highest);
            let has_fallen = last.replace((number, hash)).is_some_and(|(before, _)| number < before);
            if *recorded.entry(number).or_insert(hash) != hash || is_highest || has_fallen {
                recorder.record(Record::Finalized { number, hash });
            }
        }
        sleep(POLL_EVERY).await;
    }
}

/// The ledger's very words. [`Rpc::header`] would hide a `finalized` that moves back.
async fn unchecked_header(ledger: &Rpc, block: Value) -> Result<Header, RpcError> {
    ledger.request("eth_getBlockByNumber", json!([block, false])).await
}

/// Tries again while the ledger is restarting.
async fn patiently<T, F>(call: impl Fn() -> F) -> Result<T, RpcError>
where
    F: Future<Output = Result<T, RpcError>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_EVERY).await,
            outcome => return outcome,
        }
    }
}
