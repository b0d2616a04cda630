//! The gateway's dealings with the ledger: following it, screening requests against it, and submitting them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{debug, warn};
use veilpay_chain::{FollowError, RpcError, Scope, SendError, Sender, Tag, Tx, Updates, Watcher, follow};
use veilpay_protocol::abi::{Decryption, Executor};
use veilpay_protocol::{BlockId, ChainUpdate, Grantor};

use crate::Gateway;
use crate::pending::PendingReader;
use crate::pool::{Batch, Screening, Verdict, Verdicts};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The pool's actions that need the ledger.
pub enum LedgerAction {
    Screen(Screening),
    ReadPending,
    Submit(Batch),
}

/// Returns only if the ledger breaks finality.
pub async fn run(gateway: &Arc<Gateway>, actions: mpsc::UnboundedReceiver<LedgerAction>) -> FollowError {
    let (watcher, finalized) = loop {
        match connect(gateway).await {
            Ok(connected) => break connected,
            Err(error) => debug!(%error, "waiting for the ledger"),
        }
        sleep(RETRY_DELAY).await;
    };
    // Programs say which handles are marked as awaited.
    let updates = follow(gateway.rpc.clone(), &gateway.ctx.network, Scope::All, Some(finalized));
    gateway.pool(|pool, now_ms| pool.on_chain(&ChainUpdate::Finalize(finalized), now_ms));
    let sender = Sender::new(&watcher, gateway.ctx.identity.clone());
    let head = watch::Sender::new(0);
    tokio::select! {
        fatal = apply(gateway, updates, &head) => fatal,
        never = carry_out(gateway, actions, sender, &head) => match never {},
    }
}

async fn connect(gateway: &Gateway) -> Result<(Watcher, BlockId), RpcError> {
    let (watcher, finalized) =
        tokio::try_join!(Watcher::start(gateway.rpc.clone()), gateway.rpc.header(Tag::Finalized))?;
    Ok((watcher, finalized.id()))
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
        if updates.caught_up() {
            gateway.ctx.set_ready(true);
        }
    }
}

async fn carry_out(
    gateway: &Arc<Gateway>,
    mut actions: mpsc::UnboundedReceiver<LedgerAction>,
    sender: Sender,
    head: &watch::Sender<u64>,
) -> Infallible {
    let (mut tasks, pending) = (JoinSet::new(), Arc::new(Mutex::new(PendingReader::default())));
    loop {
        let (action, gateway) =
            (actions.recv().await.expect("the gateway holds the sender"), gateway.clone());
        match action {
            LedgerAction::Screen(screening) => tasks.spawn(screen(gateway, screening)),
            LedgerAction::ReadPending => tasks.spawn(read_pending(gateway, pending.clone())),
            LedgerAction::Submit(batch) => {
                tasks.spawn(submit(gateway, sender.clone(), batch, head.subscribe()))
            }
        };
        while tasks.try_join_next().is_some() {}
    }
}

async fn screen(gateway: Arc<Gateway>, screening: Screening) {
    let verdicts = verdicts(&gateway, &screening).await;
    let verdicts = verdicts.inspect_err(|error| debug!(%error, "cannot screen requests")).ok();
    gateway.pool(|pool, now_ms| pool.on_screened(screening, verdicts, now_ms));
}

async fn verdicts(gateway: &Gateway, screening: &Screening) -> Result<Verdicts, RpcError> {
    let (rpc, decryption) = (&gateway.rpc, gateway.ctx.network.contracts.decryption);
    let reads = screening.requests.iter().map(|(_, signed)| signed.to_read()).collect();
    let head = rpc.header(Tag::Latest).await?;
    let answers = rpc.call(decryption, &Decryption::mayReadCall { reads }, head.tag()).await?;
    let verdict = |access: Executor::Access| Verdict {
        is_allowed: access.isAllowed,
        is_permanent: access.isPermanent,
        is_public: access.isPublic,
        grantors: access.grantors.into_iter().map(Grantor::from).collect(),
        requested_at: None,
    };
    let mut verdicts: Vec<_> = answers.into_iter().map(verdict).collect();

    // Looking a request up costs more than the access check, and the direct way has no use for it.
    let (indirect, lookups): (Vec<_>, Vec<_>) = (verdicts.iter_mut().zip(&screening.are_forced))
        .zip(&screening.requests)
        .filter(|((verdict, is_forced), _)| **is_forced || !verdict.is_permanent)
        .map(|((verdict, _), &(id, _))| (verdict, Decryption::requestedAtCall { id }))
        .unzip();
    if !lookups.is_empty() {
        for (verdict, block) in
            indirect.into_iter().zip(rpc.call_each(decryption, &lookups, head.tag()).await?)
        {
            verdict.requested_at = (block != 0).then_some(block);
        }
    }
    Ok(Verdicts { block: head.number, verdicts })
}

async fn read_pending(gateway: Arc<Gateway>, reader: Arc<Mutex<PendingReader>>) {
    let pending = reader.lock().await.read(&gateway).await;
    let pending = pending.inspect_err(|error| debug!(%error, "cannot read the ledger's pool")).ok();
    let outcome = if pending.is_some() { "shown" } else { "failed" };
    counter!("veilpay_gateway_pool_readings_total", "outcome" => outcome).increment(1);
    gateway.pool(|pool, _| pool.on_pending(pending.as_ref()));
}

async fn submit(gateway: Arc<Gateway>, sender: Sender, batch: Batch, mut head: watch::Receiver<u64>) {
    let call =
        Decryption::submitCall { requests: batch.requests.iter().map(|signed| signed.to_abi()).collect() };
    let pending = sender.send(Tx::call(gateway.ctx.network.contracts.decryption, &call).gas(batch.gas)).await;
    let pending = match pending {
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
