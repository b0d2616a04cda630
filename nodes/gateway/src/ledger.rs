//! The gateway's dealings with the ledger: following it, screening requests against it, and submitting them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::U128;

use metrics::counter;
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::{debug, warn};
use veilpay_chain::{
    Answered, AskedAt, FollowError, RpcError, Scope, SendError, Sender, Tag, Tx, Updates, Watcher, follow,
};
use veilpay_protocol::abi::{Decryption, Executor};
use veilpay_protocol::{BlockId, ChainUpdate, Grantor};

use veilpay_reads::access;

use crate::RequestPool;
use crate::gateway::Gateway;
use crate::pool::{Action, Batch, Screening, Verdict, Verdicts};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const FUNDS_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(600);
/// A gateway starts this far before the finalized block, so that a payslip which waited through its restart stays one.
const FIRST_BLOCKS: u64 = 128;
/// It then reads further back while it serves, for as long as clients' requests last.
const RECALLED_S: u64 = 3_600;
const RECLASS_INTERVAL: Duration = Duration::from_secs(1);
/// A ledger that is up, and fails to give an old block this often, has pruned it.
const RECALL_TRIES: u32 = 8;

/// Returns only if the ledger breaks finality.
pub async fn run(gateway: &Arc<Gateway>, actions: mpsc::UnboundedReceiver<Action>) -> FollowError {
    let (watcher, start) = loop {
        match connect(gateway).await {
            Ok(connected) => break connected,
            Err(error) => debug!(%error, "waiting for the ledger"),
        }
        sleep(RETRY_DELAY).await;
    };
    // Programs say which handles are marked as awaited.
    let updates = follow(gateway.rpc.clone(), &gateway.ctx.network, Scope::All, Some(start));
    gateway.pool(|pool, now_ms| pool.on_chain(&ChainUpdate::Finalize(start), now_ms));
    let sender = Sender::new(&watcher, gateway.ctx.identity.clone());
    let head = watch::Sender::new(0);
    tokio::select! {
        fatal = apply(gateway, updates, &head) => fatal,
        never = carry_out(gateway, actions, sender, &head) => match never {},
        never = follow_funds(gateway) => match never {},
        never = recall(gateway, start) => match never {},
    }
}

async fn connect(gateway: &Gateway) -> Result<(Watcher, BlockId), RpcError> {
    let rpc = &gateway.rpc;
    let (watcher, finalized, _) =
        tokio::try_join!(Watcher::start(rpc.clone()), rpc.header(Tag::Finalized), read_funds(gateway))?;
    let oldest = finalized.number.saturating_sub(FIRST_BLOCKS).max(gateway.ctx.network.deployed_at);
    Ok((watcher, gateway.rpc.final_header(oldest.min(finalized.number)).await?.id()))
}

/// Reads the blocks from `start` backward, and takes at most half of the time.
async fn recall(gateway: &Gateway, start: BlockId) -> Infallible {
    let (rpc, network) = (&gateway.rpc, &gateway.ctx.network);
    while !gateway.ctx.is_serving() {
        sleep(RETRY_DELAY).await;
    }
    let (mut hash, mut newest_s, mut failures, mut reclassed) = (start.hash, None, 0, Instant::now());
    while failures < RECALL_TRIES {
        let began = Instant::now();
        let read = async {
            rpc.decode_block(rpc.header(Tag::Hash(hash)).await?, network.contracts, Scope::All).await
        };
        let Ok((block, _)) = read.await else {
            sleep(RETRY_DELAY * (1 << failures)).await;
            failures += u32::from(rpc.header(Tag::Finalized).await.is_ok());
            continue;
        };
        if !gateway.pool(|pool, _| pool.recall(&block))
            || block.number <= network.deployed_at
            || block.timestamp + RECALLED_S < *newest_s.get_or_insert(block.timestamp)
        {
            break;
        }
        if reclassed.elapsed() > RECLASS_INTERVAL {
            gateway.pool(RequestPool::reclass_recalled);
            reclassed = Instant::now();
        }
        (hash, failures) = (block.parent, 0);
        sleep(began.elapsed()).await;
    }
    gateway.pool(RequestPool::reclass_recalled);
    std::future::pending().await
}

async fn follow_funds(gateway: &Gateway) -> Infallible {
    let mut warned_at: Option<Instant> = None;
    loop {
        sleep(FUNDS_INTERVAL).await;
        match read_funds(gateway).await {
            Ok(true) if warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) => {
                let account = gateway.ctx.identity.address();
                warn!(%account, "requests without a quota have spent their part of the account; top it up");
                warned_at = Some(Instant::now());
            }
            Ok(_) => {}
            Err(error) => debug!(%error, "cannot read the account's balance"),
        }
    }
}

/// Returns whether best effort has run short of money.
async fn read_funds(gateway: &Gateway) -> Result<bool, RpcError> {
    let (balance, price) = tokio::try_join!(
        gateway.rpc.balance(gateway.ctx.identity.address(), Tag::Latest),
        gateway.rpc.request::<U128>("eth_gasPrice", json!([]))
    )?;
    Ok(gateway.pool(|pool, _| pool.on_funds(balance.saturating_to(), price.to())))
}

async fn apply(gateway: &Arc<Gateway>, mut updates: Updates, head: &watch::Sender<u64>) -> FollowError {
    loop {
        let update = match updates.recv().await.expect("updates end only after an error") {
            Ok(update) => update,
            Err(fatal) => return fatal,
        };
        gateway.pool(|pool, now_ms| pool.on_chain(&update, now_ms));
        if let ChainUpdate::Commit(block) = update {
            head.send_replace(block.number);
        }
        gateway.ctx.note_update(updates.is_progressing());
        gateway.is_behind.store(!updates.caught_up(), Relaxed);
        if updates.has_reached_the_head() {
            gateway.ctx.set_serving(true);
        }
    }
}

async fn carry_out(
    gateway: &Arc<Gateway>,
    mut actions: mpsc::UnboundedReceiver<Action>,
    sender: Sender,
    head: &watch::Sender<u64>,
) -> Infallible {
    let mut tasks = JoinSet::new();
    loop {
        let (action, gateway) =
            (actions.recv().await.expect("the gateway holds the sender"), gateway.clone());
        match action {
            Action::Screen(screening) => tasks.spawn(screen(gateway, screening)),
            Action::Fetch(call) => tasks.spawn(gateway.fetch(call)),
            Action::Ask(call) => tasks.spawn(gateway.ask(call)),
            Action::Notify(_) | Action::Refuse(..) => unreachable!("callers are told at once"),
            Action::Submit(batch) => tasks.spawn(submit(gateway, sender.clone(), batch, head.subscribe())),
        };
        while tasks.try_join_next().is_some() {}
    }
}

async fn screen(gateway: Arc<Gateway>, mut screening: Screening) {
    let verdicts = verdicts(&gateway, &mut screening).await;
    let verdicts = verdicts.inspect_err(|error| debug!(%error, "cannot screen requests")).ok();
    let verdicts = verdicts.filter(|given| screening.is_answered_by(given));
    // The pool asks again as soon as it hears of a failure, so it hears a moment later.
    if verdicts.is_none() {
        sleep(RETRY_DELAY).await;
    }
    gateway.pool(|pool, now_ms| pool.on_screened(screening, verdicts, now_ms));
}

async fn access_at(gateway: &Gateway, screening: &Screening, at: AskedAt<'_>) -> Result<Verdicts, RpcError> {
    let questions = Vec::from_iter(screening.questions());
    let Answered { block, answers } = access(&gateway.tables, &questions, at, Tag::Latest).await?;
    let verdict = |access: Executor::Access| Verdict {
        is_allowed: access.isAllowed,
        is_permanent: access.isPermanent,
        is_public: access.isPublic,
        grantors: access.grantors.into_iter().map(Grantor::from).collect(),
        requested_at: None,
    };
    Ok(Verdicts { block, verdicts: answers.into_iter().map(verdict).collect() })
}

async fn verdicts(gateway: &Gateway, screening: &mut Screening) -> Result<Verdicts, RpcError> {
    let (rpc, contracts) = (&gateway.rpc, &gateway.ctx.network.contracts);
    if screening.has_direct_reads() {
        let finalized = match rpc.known_final_header() {
            Some(known) => known,
            None => rpc.header(Tag::Finalized).await?,
        };
        let earlier = access_at(gateway, screening, AskedAt::BlockOrFinalSince(&finalized)).await?;
        gateway.pool(|pool, now_ms| pool.on_screened_earlier(screening, earlier, now_ms));
    }
    if screening.questions().len() == 0 {
        return Ok(Verdicts { block: rpc.known_finalized(), verdicts: Vec::new() });
    }
    let head = rpc.header(Tag::Latest).await?;
    let mut verdicts = access_at(gateway, screening, AskedAt::Block(&head)).await?.verdicts;

    let (indirect, lookups): (Vec<_>, Vec<_>) = verdicts
        .iter_mut()
        .zip(screening.questions())
        .filter_map(|(verdict, it)| Some((verdict, it.request?)))
        .unzip();
    for (verdict, block) in indirect.into_iter().zip(rpc.requested_at(contracts, lookups, &head).await?) {
        verdict.requested_at = (block != 0).then_some(block);
    }
    Ok(Verdicts { block: head.number, verdicts })
}

async fn submit(gateway: Arc<Gateway>, sender: Sender, batch: Batch, mut head: watch::Receiver<u64>) {
    let call =
        Decryption::submitCall { requests: batch.requests.iter().map(|signed| signed.to_abi()).collect() };
    let sending = async {
        let contracts = &gateway.ctx.network.contracts;
        let newest = gateway.rpc.newest(contracts, Tag::Head).await?;
        let gas = if newest == contracts.first() { batch.gas } else { batch.gas_with_two_executors() };
        anyhow::Ok(sender.send(Tx::call(newest.decryption, &call).gas(gas).pipelined()).await?)
    };
    let pending = match sending.await {
        Ok(pending) => pending,
        Err(error) => {
            warn!(%error, account = %sender.address(), "cannot submit requests");
            return gateway.pool(|pool, _| pool.on_not_sent(batch));
        }
    };
    counter!("veilpay_gateway_submitted_total").increment(batch.requests.len() as u64);
    match pending.included().await {
        Ok(receipt) => {
            counter!("veilpay_gateway_gas_total").increment(receipt.gas_used);
            let _ = head.wait_for(|&head| head >= receipt.block.number).await;
        }
        // Trying again would cost another cancellation, and the client has other gateways.
        Err(error @ (SendError::Refused(_) | SendError::InsufficientFunds { .. })) => {
            warn!(%error, "cannot submit requests");
            return gateway.pool(|pool, _| pool.on_not_sent(batch));
        }
        Err(error) => warn!(%error, "a batch of requests failed"),
    }
    gateway.pool(|pool, now_ms| pool.on_landed(batch, now_ms));
}
