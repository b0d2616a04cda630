//! Starts and stops a node's tasks.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{Context, bail, ensure};
use axum::Router;
use futures::future::OptionFuture;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use veilpay_node::{Alarm, BadConfig, Limits, Server, TlsFiles};

use crate::block::Block;
use crate::chain::Chain;
use crate::mirror::Mirror;
use crate::node::Node;
use crate::parts::Parts;
use crate::producer::{self, Fate, Reorg};
use crate::replica::{self, Replica};
use crate::witness::{self, Links, Witnesses, is_witnessed};
use crate::{Args, genesis, lanes, mending, rpc, store};

/// How long a stopping node waits for its last blocks to be written, and then for its files to close.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// No call to the ledger waits for long, so no connection needs many at once.
const MAX_STREAMS: u32 = 256;

/// The threads for a node's network IO. Its heavy work has threads of its own.
pub fn runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(lanes::cores()).enable_all().build()
}

/// Runs a node until SIGINT or SIGTERM.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let stop = CancellationToken::new();
    let mut running = pin!(run_until(args, &stop));
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        ended = &mut running => return ended,
    }
    stop.cancel();
    running.await
}

/// Runs a node until `stop`. It opens its folder again for a snapshot or a damaged index, and unless it is a replica,
/// after a full disk.
pub async fn run_until(mut args: Args, stop: &CancellationToken) -> anyhow::Result<()> {
    let mut is_first_start = true;
    while let Some(started) = stop.run_until_cancelled(start(args.clone())).await {
        let ended = match started {
            Ok(ledger) => {
                args.listen = ledger.addr;
                stop.run_until_cancelled(ledger.node.shutdown.cancelled()).await;
                ledger.stop().await
            }
            Err(error) => Err(error),
        };
        match ended {
            Err(error) if error.is::<store::MustReopen>() || store::is_index_damaged(&error) => {}
            Err(error) if args.replicas.is_empty() && store::is_out_of_room(error.as_ref()) => {
                tracing::error!("{error:#}");
                stop.run_until_cancelled(store::wait_for_room(&args)).await.transpose()?;
            }
            // The folder may still be in use by this very process, so another start can help.
            Err(error) if !is_first_start && error.is::<BadConfig>() => bail!("starting again: {error:#}"),
            ended => return ended,
        }
        is_first_start = false;
    }
    Ok(())
}

/// Finds the mistakes that show without the folder, before it is claimed. Returns block 0, and a replica's seat and
/// secret.
fn check_options(args: &Args) -> anyhow::Result<(Block, Option<(u64, B256)>)> {
    ensure!(args.block_ms > 0 && args.finality_depth > 0, "block_ms and finality_depth must be positive");
    ensure!(args.control.is_none_or(|addr| addr.ip().is_loopback()), "the control port must be on loopback");
    Ok((genesis::block(args)?, replica::check_options(args)?))
}

/// Starts a node in this process. A lone node is ready when this returns, which takes its witnesses. A replica or a mirror depends on others, so
/// wait for [`Ledger::ready`].
pub async fn start(mut args: Args) -> anyhow::Result<Ledger> {
    let (mut genesis, membership) = check_options(&args).context(BadConfig)?;
    let mirror = Mirror::of(&args).context(BadConfig)?;
    if let Some(mirror) = &mirror {
        genesis = mirror.adopt_genesis(&mut args).await?;
    }
    start_on(args, genesis, membership, mirror).await
}

/// The part of a start that waits for no other node.
pub(crate) async fn start_on(
    args: Args,
    genesis: Block,
    membership: Option<(u64, B256)>,
    mirror: Option<Arc<Mirror>>,
) -> anyhow::Result<Ledger> {
    let (alone, stop) = (args.is_alone(), CancellationToken::new());
    let _also_when_dropped = stop.clone().drop_guard();
    let Links { all: links, served } = Links::of(&args, genesis.hash, membership).context(BadConfig)?;
    let recover = {
        let args = args.clone();
        move || {
            store::make_folder(&args.data).and_then(|()| replica::check_folder(&args))?;
            store::recover(&args, genesis, &stop)
        }
    };
    let (view, disk, index) =
        spawn_blocking(recover).await?.with_context(|| format!("opening {}", args.data.display()))?;
    let witnesses = Witnesses::new(links, !is_witnessed(&args.data), args.witness.are_on_this_machine());
    let interval = Duration::from_millis(args.block_ms);
    let chain = Chain::new(view);
    let parts = Arc::new(Parts::new(chain.clone(), witnesses, args.execution_thread_count()));
    let (read_index, restore_mark) = Default::default();
    let mut node = Node { parts, replica: None, mirror, read_index, restore_mark };
    let mut tasks = JoinSet::new();
    if let Some((seat, secret)) = membership {
        let (replica, log_writer) = Replica::open(&args, seat, secret, &node)?;
        tasks.spawn(replica.clone().report_standstills());
        node.replica = Some(replica);
        tasks.spawn(log_writer.run(chain.clone()));
    }
    let node = Arc::new(node);

    let limits = Limits { buffered_bytes: Some((args.buffered_mb as usize) << 20), ..Limits::default() };
    let mut server = Server::bind(args.listen).await?.with_limits(limits).with_max_streams(MAX_STREAMS);
    if let Some((certificate, key)) = args.tls_certificate.clone().zip(args.tls_key.clone()) {
        server = server.with_tls(&TlsFiles { certificate, key }).context(BadConfig)?;
    }
    let control = OptionFuture::from(args.control.map(Server::bind)).await.transpose()?;
    let (addr, control_addr) = (server.address(), control.as_ref().map(Server::address));
    tracing::info!(%addr, head = chain.view().head().number(), "ledger listening");

    tasks.spawn(store::keep_written(chain.clone(), disk, alone));
    tasks.spawn(store::keep_indexed(chain.clone(), index, args.clone()));
    tasks.spawn(store::check_index(chain.clone(), node.shutdown.clone()));
    tasks.spawn(mending::keep_whole(chain.clone(), Mirror::of_peers(&args), node.shutdown.clone()));
    tasks.spawn(node.clone().keep_confirming());
    let shared = node.clone();
    tasks.spawn(async move { match shared.witnesses.keep_calling().await {} });
    let replica_routes = node.replica.clone().map(replica::routes).unwrap_or_default();
    let witness_routes = served.map(|(witness, key)| witness::routes(witness, key)).unwrap_or_default();
    tasks.spawn(serve(server, rpc::routes().merge(replica_routes).merge(witness_routes), node.clone()));
    if let Some(control) = control {
        tasks.spawn(serve(control, rpc::control_routes(), node.clone()));
    }
    match (node.replica.clone(), node.mirror.clone()) {
        (Some(replica), _) => tasks.spawn(replica.run(node.parts.clone(), interval)),
        (_, Some(mirror)) => tasks.spawn(mirror.follow(node.parts.clone())),
        _ => tasks.spawn(run_alone(node.clone(), interval, args.data.clone())),
    };

    // A node that is refused stops below, and would wait for this handle.
    drop(chain);
    let supervisor = tokio::spawn(supervise(node.clone(), tasks));
    let ledger =
        Ledger { addr, control_addr, _stop_on_drop: node.shutdown.clone().drop_guard(), node, supervisor };
    if alone && ledger.ready().await.is_err() {
        ledger.stop().await?;
        bail!("the ledger stopped before it was ready");
    }
    Ok(ledger)
}

/// A node that runs in this process. Dropping it stops the node.
pub struct Ledger {
    addr: SocketAddr,
    control_addr: Option<SocketAddr>,
    node: Arc<Node>,
    supervisor: JoinHandle<anyhow::Result<()>>,
    _stop_on_drop: DropGuard,
}

impl Ledger {
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.node.chain
    }

    /// Assumes plain HTTP.
    pub fn url(&self) -> String {
        format!("http://{}", self.addr)
    }

    pub fn control_url(&self) -> Option<String> {
        self.control_addr.map(|addr| format!("http://{addr}"))
    }

    /// Waits until the node answers clients. Fails if it stops first; [`Self::stop`] then says why.
    pub async fn ready(&self) -> anyhow::Result<()> {
        let mut ready = self.node.ready.subscribe();
        let ready = self.node.shutdown.run_until_cancelled(ready.wait_for(|ready| *ready));
        ready.await.context("the ledger has stopped")??;
        Ok(())
    }

    /// What `ledger_reorg` does: replaces the newest `depth` blocks at once by as many others.
    pub async fn reorg(&self, depth: u64, fate: Fate, seed: u64) -> anyhow::Result<Reorg> {
        self.node.inbox.reorg(depth, fate, seed).await
    }

    /// Stops the node and frees its port and folder. Returns the error that stopped it, if one did.
    pub async fn stop(self) -> anyhow::Result<()> {
        self.node.shutdown.cancel();
        let outcome = self.supervisor.await?;
        let chain = self.node.chain.clone();
        drop(self.node);
        let released = async {
            while chain.handle_count() > 1 {
                sleep(Duration::from_millis(2)).await;
            }
        };
        timeout(STOP_TIMEOUT, released).await.ok();
        outcome
    }
}

/// A lone node takes an epoch and seals one block, and only then answers clients (see `finality`).
async fn run_alone(node: Arc<Node>, interval: Duration, folder: PathBuf) -> anyhow::Result<()> {
    let restart_height = node.chain.view().head().number();
    let produce = async {
        node.witnesses.until_covered(restart_height).await;
        // A copy that lacks only unmarked blocks cannot show how many of its own they made final.
        let (node, pinned) = (node.clone(), node.witnesses.found_height());
        let publish = |node: &Node, blocks| Ok(node.inbox.adopt(blocks)?);
        spawn_blocking(move || {
            producer::produce(&node, interval, pinned, &node.shutdown, &|it| publish(&node, it))
        })
        .await?
    };
    let become_ready = async {
        node.witnesses.until_covered(restart_height + 1).await;
        node.witnesses.note_in(&folder).await?;
        node.mark_ready();
        Ok(())
    };
    tokio::select! {
        ended = async { tokio::try_join!(produce, become_ready) } => ended.map(drop),
        Err(error) = node.witnesses.keep_marking(&node, || std::future::ready(true)) => Err(error),
    }
}

/// Stops everything when asked to, or when any one task ends.
async fn supervise(node: Arc<Node>, mut tasks: JoinSet<anyhow::Result<()>>) -> anyhow::Result<()> {
    // As a guard, this also frees the producer's thread when the runtime is dropped under the node.
    let stop = node.shutdown.clone().drop_guard();
    let ended = node.shutdown.run_until_cancelled(tasks.join_next()).await.flatten();
    drop(stop);
    if let Some(replica) = &node.replica {
        timeout(STOP_TIMEOUT, replica.stop()).await.ok();
    }
    timeout(STOP_TIMEOUT, node.chain.when(|view| view.unwritten().next().is_none())).await.ok();
    tasks.shutdown().await;
    ended.unwrap_or(Ok(Ok(())))?.inspect_err(|error| match error.is::<store::MustReopen>() {
        true => tracing::info!("{error:#}"),
        false => tracing::error!(alarm = error.is::<Alarm>(), "the ledger halted: {error:#}"),
    })
}

async fn serve(server: Server, routes: Router<Arc<Node>>, node: Arc<Node>) -> anyhow::Result<()> {
    let shutdown = node.shutdown.clone();
    server.run(routes.with_state(node), shutdown).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use alloy_consensus::crypto::secp256k1::sign_message;
    use alloy_consensus::transaction::SignerRecoverable;
    use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
    use alloy_eips::Encodable2718;
    use alloy_primitives::B256;
    use alloy_rpc_types_eth::{Filter, Log};
    use futures::executor::block_on;
    use futures::{SinkExt, StreamExt};
    use tokio_tungstenite::{connect_async, tungstenite::Message};

    use super::*;
    use crate::view::View;

    #[tokio::test]
    async fn a_subscriber_that_falls_behind_keeps_no_block_that_was_final_already() {
        let folder = tempfile::tempdir().unwrap();
        let args = Args { block_ms: 50, finality_depth: 64, ..Args::local(folder.path()) };
        let ledger = start(args).await.unwrap();
        let chain = &ledger.node.chain;
        let (final_block, head) = {
            let view = chain.when(|view| view.indexed() > 0).await;
            (Arc::downgrade(view.recent_block(view.finalized() - 1).unwrap()), view.head().number())
        };

        // The reply repeats the id. It is never read, so the socket announces no more blocks.
        let id = "0".repeat(6 << 20);
        let subscribe = format!(r#"{{"id":"{id}","method":"eth_subscribe","params":["newHeads"]}}"#);
        let (mut socket, _) = connect_async(format!("ws://{}", ledger.addr)).await.unwrap();
        socket.send(Message::text(subscribe)).await.unwrap();

        // Either shows that the subscriber outlived the block. A stall of this test can spoil the first, and a slow
        // disk the second.
        let indexed = chain.when(|_| final_block.strong_count() == 0).await.indexed();
        let outlived = indexed < head || socket.next().await.is_some_and(|reply| reply.is_ok());
        assert!(outlived, "the block stayed in memory for as long as the subscriber did");
    }

    /// A chain with two logs. The second is sent once `is_settled` holds of the transaction that wrote the first.
    async fn start_with_two_logs(args: Args, is_settled: impl Fn(&View, B256) -> bool) -> Ledger {
        // Each creates a contract whose constructor writes one log.
        let [first, second] = [0, 1].map(|nonce| {
            let (chain_id, input) = (args.chain_id, [0x5f, 0x5f, 0xa0].into());
            let fees = TxEip1559 { gas_limit: 90_000, max_fee_per_gas: 2_000, ..TxEip1559::default() };
            let tx = TxEip1559 { chain_id, nonce, input, ..fees };
            let signature = sign_message(B256::repeat_byte(1), tx.signature_hash()).unwrap();
            tx.into_signed(signature)
        });
        let ledger = start(Args { fund: vec![first.recover_signer().unwrap()], ..args }).await.unwrap();
        for tx in [first, second].map(TxEnvelope::from) {
            ledger.node.inbox.submit(tx.encoded_2718().into()).unwrap().unwrap();
            ledger.node.chain.when(|view| is_settled(view, *tx.hash())).await;
        }
        ledger
    }

    #[tokio::test]
    async fn a_search_that_a_reorganization_overtakes_has_the_logs_of_one_fork() {
        let folder = tempfile::tempdir().unwrap();
        let args = Args { block_ms: 100, finality_depth: 64, ..Args::local(folder.path()) };
        let is_in_a_block = |view: &View, hash| view.block_with_transaction(hash).unwrap().is_some();
        let ledger = start_with_two_logs(args, is_in_a_block).await;

        let (node, before) = (ledger.node.clone(), ledger.node.chain.view());
        let search = move || {
            let mut blocks = Vec::new();
            let reorganize_once = |log: Log| {
                if blocks.is_empty() {
                    let depth = node.chain.view().head().number().min(64);
                    block_on(node.inbox.reorg(depth, Fate::Replay, 0)).unwrap();
                }
                blocks.push(log.block_hash.unwrap());
                Ok(())
            };
            rpc::logs::search(&node.chain, &Filter::new().from_block(0), reorganize_once).unwrap();
            blocks
        };
        let blocks = spawn_blocking(search).await.unwrap();
        assert_eq!(blocks.len(), 2);
        let has_both = |view: &View| blocks.iter().all(|&hash| view.number_of(hash).unwrap().is_some());
        assert!(has_both(&before) || has_both(&ledger.node.chain.view()), "the logs are of two forks");
    }

    #[tokio::test]
    async fn a_slow_search_keeps_none_of_the_blocks_that_were_newest_when_it_began() {
        let folder = tempfile::tempdir().unwrap();
        let is_indexed = |view: &View, hash| view.index().transaction_block(hash).unwrap().is_some();
        let ledger =
            start_with_two_logs(Args { block_ms: 20, ..Args::local(folder.path()) }, is_indexed).await;
        let chain = ledger.node.chain.clone();

        let search = move || {
            let (mut watched, mut logs) = (None, 0);
            let read_slowly = |_| {
                let (block, head) = watched.get_or_insert_with(|| {
                    let view = chain.view();
                    (Arc::downgrade(view.recent_block(view.indexed()).unwrap()), view.head().number())
                });
                logs += 1;
                let (is_gone, patience) = (|| block.strong_count() == 0, if logs == 1 { 0 } else { 200 });
                block_on(chain.when(|view| view.indexed() > *head + if is_gone() { 0 } else { patience }));
                assert!(logs == 1 || is_gone(), "the search still keeps a block that the node has let go");
                Ok(())
            };
            rpc::logs::search(&chain, &Filter::new().from_block(0), read_slowly).unwrap();
            logs
        };
        assert_eq!(spawn_blocking(search).await.unwrap(), 2);
    }
}
