//! The ledger's side of a history: what it called final along the way, and what it holds in the end.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Bytes, U64};
use alloy_sol_types::SolEvent;
use anyhow::{Context, Result};
use futures::{StreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use veilpay_chain::{Header, Rpc, RpcError, Tag};
use veilpay_checker::{FinalBlock, Log, Record, Recorder, Setup, checkpoint_root};
use veilpay_node::{Peer, PeerError};
use veilpay_protocol::BatchId;
use veilpay_protocol::abi::Checkpoints::Recorded;
use veilpay_protocol::{B256, Identity, Network, Vote};

use crate::manifest;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long the ledger may be away, or take to finalize its head, before the witness goes on without.
const PATIENCE: Duration = Duration::from_secs(120);
/// For the first round of asking. It doubles with each round after.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
const BLOCKS_AT_ONCE: usize = 8;
/// Manifests are fetched side by side, each turn beginning at another operator, once there are so many for each turn.
const MANIFESTS_PER_TURN: usize = 64;
const MANIFESTS_AT_ONCE: usize = 16;

/// Needs only what any client has, so it also serves for a network that was started elsewhere.
pub struct Witness {
    network: Arc<Network>,
    ledger: Rpc,
    recorder: Recorder,
    watching: JoinSet<()>,
    callers: Vec<Arc<Identity>>,
}

/// A block, its transactions that recorded checkpoints, and the (block, root) of each checkpoint.
struct Fetched {
    block: FinalBlock,
    calls: Vec<Bytes>,
    roots: Vec<(u64, B256)>,
}

impl Witness {
    /// Starts to watch finality. `network` lists the spares that will be admitted.
    pub fn start(network: Arc<Network>, ledger: Rpc, recorder: Recorder) -> Self {
        recorder.record(Record::Setup(Setup {
            chain_id: network.chain_id,
            executor: network.contracts.executor,
            decryption: network.contracts.decryption,
            second_executor: network.contracts.second.map(|it| it.executor),
            second_decryption: network.contracts.second.map(|it| it.decryption),
            committees: network.contracts.committees,
            checkpoints: network.contracts.checkpoints,
            operators: network.operators.iter().map(|operator| operator.address).collect(),
            operator_quorum: network.operators.threshold as u8,
            spares: network.spares.iter().map(|spare| spare.address).collect(),
            key_nodes: network.key_nodes.iter().map(|node| node.address).collect(),
            key_threshold: network.key_nodes.threshold as u8,
        }));
        let mut watching = JoinSet::new();
        let recorded = Arc::default();
        for replica in ledger.each_endpoint() {
            watching.spawn(watch(replica, recorder.clone(), Arc::clone(&recorded)));
        }
        Self { network, ledger, recorder, watching, callers: Vec::new() }
    }

    /// Fetches manifests in the names of these members. An operator gives each member as much time as all strangers
    /// together, which is enough for about 20,000 handles a second.
    pub fn calling_as(self, callers: Vec<Arc<Identity>>) -> Self {
        Self { callers, ..self }
    }

    /// Saves the finalized ledger and its checkpoints. Call it when the network has had its time to drain:
    /// every handle that is final by now must be accepted.
    pub async fn finish(self) -> Result<()> {
        let urls = self.network.operators.iter().map(|operator| operator.url.clone()).collect();
        let recorder = self.recorder.clone();
        self.finish_asking(urls).await?;
        recorder.flush().context("cannot write the history")
    }

    /// Like [`Self::finish`], with the ledger in a file of its own, whose name must sort after the first one's.
    pub async fn finish_into(self, recorder: Recorder) -> Result<()> {
        let first = self.recorder.clone();
        Self { recorder, ..self }.finish().await?;
        first.flush().context("cannot write the history")
    }

    /// Leaves the flush to its caller, which has more to record.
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
        self.recorder.record(Record::Drained { through });
        let last = header(Tag::Finalized).await?.number;

        let mut roots = Vec::new();
        let download = |number| {
            let (ledger, network) = (self.ledger.clone(), self.network.clone());
            apart(async move { patiently(|| fetch(&ledger, &network, number)).await })
        };
        let numbers = stream::iter(self.network.deployed_at..=last);
        let mut blocks = numbers.map(download).buffered(BLOCKS_AT_ONCE);
        while let Some(fetched) = blocks.next().await {
            let fetched = fetched?.context("cannot read the finalized ledger")?;
            if fetched.block.number.is_multiple_of(BLOCKS_AT_ONCE as u64) {
                let recorder = self.recorder.clone();
                tokio::task::spawn_blocking(move || recorder.catch_up())
                    .await?
                    .context("cannot write the history")?;
            }
            self.recorder.record(Record::Block(fetched.block));
            fetched
                .calls
                .into_iter()
                .for_each(|calldata| self.recorder.record(Record::Certificate { calldata }));
            roots.extend(fetched.roots);
        }
        let operators: Vec<_> = operator_urls.iter().map(Peer::new).collect();
        let (count, quorum) = (operators.len(), self.network.operators.threshold);
        let turns = roots.chunks(roots.len().div_ceil(MANIFESTS_AT_ONCE).max(MANIFESTS_PER_TURN));
        let gather = turns.enumerate().map(|(first, roots)| {
            let caller = self.callers.iter().cycle().nth(first);
            let introduced =
                |(index, peer): (usize, &Peer)| match caller.zip(self.network.operators.get(index)) {
                    Some((caller, callee)) => {
                        peer.clone().calling_as(self.network.clone(), caller.clone(), callee.address)
                    }
                    None => peer.clone(),
                };
            let operators: Vec<_> = operators.iter().enumerate().map(introduced).collect();
            let (roots, recorder) = (roots.to_vec(), self.recorder.clone());
            apart(async move {
                let fetch = |operator, batch, timeout| {
                    manifest::fetch(&operators[(first + operator) % count], batch, timeout)
                };
                let save = |batch, digests| recorder.record(Record::Manifest { batch, digests });
                gather_manifests(roots, count, quorum, fetch, save).await
            })
        });
        try_join_all(gather).await?;
        Ok(())
    }
}

/// On a task of its own, since decoding and hashing a whole payday would take one core minutes.
fn apart<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(work))
}

async fn fetch(ledger: &Rpc, network: &Network, number: u64) -> Result<Fetched, RpcError> {
    #[derive(Deserialize)]
    struct Transaction {
        input: Bytes,
    }

    let header = unchecked_header(ledger, json!(U64::from(number))).await?;
    let block =
        FinalBlock { number, hash: header.hash, parent: header.parent, complete: true, logs: Vec::new() };
    let mut fetched = Fetched { block, calls: Vec::new(), roots: Vec::new() };
    let receipts = match ledger.receipts(&header).await {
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
            if log.address == network.contracts.checkpoints
                && let Ok(recorded) = Recorded::decode_raw_log(log.topics(), log.data)
            {
                fetched.roots.push((recorded.batch, recorded.root));
            }
            let (topics, data) = (log.topics().to_vec(), Bytes::copy_from_slice(log.data));
            fetched.block.logs.push(Log { address: log.address, topics, data });
        }
        if fetched.roots.len() > known_roots {
            let sent: Transaction = ledger.request("eth_getTransactionByHash", json!([hash])).await?;
            fetched.calls.push(sent.input);
        }
    }
    Ok(fetched)
}

/// Saves, for each (batch, root), a manifest that gives the root. Failing that, it saves one on which more operators
/// agree than may lie, so that the checker can tell that the root is wrong.
///
/// Operators are asked in turn, since each gives a stranger little time. One that fails sits out the rest of the
/// round. If it was only slow or busy, there is another round for the checkpoints that are still unopened.
async fn gather_manifests<F: Future<Output = Result<Option<Vec<Vote>>, PeerError>>>(
    mut unopened: Vec<(u64, B256)>,
    operators: usize,
    quorum: usize,
    fetch: impl Fn(usize, BatchId, Duration) -> F,
    mut save: impl FnMut(u64, Vec<B256>),
) {
    let mut timeout = MANIFEST_TIMEOUT;
    let mut deadline = None;
    loop {
        let (mut turns, mut was_busy) = (VecDeque::from_iter(0..operators), false);
        for (batch, root) in std::mem::take(&mut unopened) {
            let (mut found, mut other_roots) = (None, Vec::new());
            for operator in turns.clone() {
                turns.pop_front();
                let reply = fetch(operator, BatchId(batch), timeout).await;
                was_busy |= matches!(reply, Err(PeerError::Timeout | PeerError::Refused { .. }));
                let Ok(manifest) = reply else { continue };
                turns.push_back(operator);
                let Some(manifest) = manifest else { continue };
                let given = checkpoint_root(manifest.iter().map(|vote| (vote.handle.0, vote.digest.0)));
                if given == Some(root) {
                    found = Some(manifest);
                    break;
                }
                other_roots.push(given);
                if other_roots.iter().filter(|&&other| other == given).count() > operators - quorum {
                    found = Some(manifest);
                }
            }
            match found {
                Some(manifest) => save(batch, manifest.iter().map(|vote| vote.digest.0).collect()),
                None => unopened.push((batch, root)),
            }
        }
        if unopened.is_empty()
            || !was_busy
            || Instant::now() > *deadline.get_or_insert(Instant::now() + PATIENCE)
        {
            return;
        }
        sleep(timeout).await;
        timeout *= 2;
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

#[cfg(test)]
mod tests {
    use veilpay_protocol::{Digest, Handle};

    use super::*;

    const TRUE: u8 = 1;
    const FALSE: u8 = 2;

    fn root(digest: u8) -> B256 {
        checkpoint_root([(B256::ZERO, B256::repeat_byte(digest))]).unwrap()
    }

    /// The digests that are saved for two batches of one handle. Each of four operators, of which three are a
    /// quorum, gives its digest after so many seconds.
    async fn saved(root: B256, operators: [(u8, u64); 4]) -> Vec<u8> {
        let fetch = async |operator: usize, _, timeout| {
            let (digest, delay_s) = operators[operator];
            let reply = tokio::time::timeout(timeout, sleep(Duration::from_secs(delay_s))).await;
            reply.map_err(|_| PeerError::Timeout)?;
            Ok(Some(vec![Vote { handle: Handle(B256::ZERO), digest: Digest(B256::repeat_byte(digest)) }]))
        };
        let mut saved = Vec::new();
        gather_manifests(vec![(2, root), (4, root)], 4, 3, fetch, |_, digests| saved.push(digests[0][0]))
            .await;
        saved
    }

    #[tokio::test(start_paused = true)]
    async fn operators_that_were_too_slow_are_asked_again_but_not_for_ever() {
        assert_eq!(saved(root(TRUE), [(FALSE, 0), (TRUE, 10), (TRUE, 10), (TRUE, 10)]).await, [TRUE; 2]);
        assert!(saved(root(TRUE), [(FALSE, 0), (TRUE, 9999), (TRUE, 9999), (TRUE, 9999)]).await.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_manifest_that_contradicts_the_root_is_saved_if_an_honest_operator_must_have_given_it() {
        assert_eq!(saved(B256::ZERO, [(FALSE, 0), (TRUE, 0), (TRUE, 0), (TRUE, 0)]).await, [TRUE; 2]);
    }
}
