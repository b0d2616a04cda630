//! The gateway's dealings with the ledger: following it, screening requests against it, and submitting them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{debug, warn};
use veilpay_chain::{
    FollowError, Pending, RpcError, Scope, SendError, Sender, Tag, Tx, Updates, Watcher, follow,
};
use veilpay_protocol::abi::{Decryption, Executor};
use veilpay_protocol::{BlockId, ChainUpdate, RequestId, SignedRequest};

use crate::Gateway;
use crate::desk::{Batch, Desk, Screening, Verdict};

/// A lone request goes out at once. Those that follow it within these times share a call or a transaction.
const SCREEN_PACE: Duration = Duration::from_millis(10);
const SUBMIT_PACE: Duration = Duration::from_millis(25);
const MAX_SCREENINGS: usize = 8;
const MAX_UNLANDED_BATCHES: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns only if the ledger breaks finality.
pub async fn run(gateway: &Arc<Gateway>) -> FollowError {
    let (watcher, finalized) = loop {
        match connect(gateway).await {
            Ok(connected) => break connected,
            Err(error) => debug!(%error, "waiting for the ledger"),
        }
        sleep(RETRY_DELAY).await;
    };
    let updates = follow(gateway.rpc.clone(), &gateway.ctx.network, Scope::WithoutPrograms, Some(finalized));
    let sender = Sender::new(&watcher, gateway.ctx.identity.clone());
    let head = watch::Sender::new(0);
    tokio::select! {
        fatal = apply(gateway, updates, &head) => fatal,
        never = screen_forever(gateway) => match never {},
        never = submit_forever(gateway, sender, &head) => match never {},
    }
}

async fn connect(gateway: &Gateway) -> Result<(Watcher, BlockId), RpcError> {
    let (watcher, finalized) =
        tokio::try_join!(Watcher::start(gateway.rpc.clone()), gateway.rpc.header(Tag::Finalized))?;
    Ok((watcher, finalized.id()))
}

async fn apply(gateway: &Gateway, mut updates: Updates, head: &watch::Sender<u64>) -> FollowError {
    loop {
        let update = match updates.recv().await.expect("updates end only after an error") {
            Ok(update) => update,
            Err(fatal) => return fatal,
        };
        gateway.desk(|desk, _| desk.on_chain(&update));
        if let ChainUpdate::Commit(block) = update {
            head.send_replace(block.number);
        }
        if updates.caught_up() {
            gateway.ctx.set_ready(true);
        }
    }
}

async fn screen_forever(gateway: &Arc<Gateway>) -> Infallible {
    let mut screenings = JoinSet::new();
    loop {
        make_room(&mut screenings, MAX_SCREENINGS).await;
        let requests = gateway.desk(|desk, _| desk.take_unscreened());
        if requests.is_empty() {
            gateway.screen.notified().await;
        } else {
            screenings.spawn(screen(gateway.clone(), requests));
            sleep(SCREEN_PACE).await;
        }
    }
}

async fn screen(gateway: Arc<Gateway>, requests: Vec<Screening>) {
    let ids = requests.iter().map(|screening| screening.key);
    match verdicts(&gateway, &requests).await {
        Ok(verdicts) => {
            gateway.desk(|desk, now_ms| {
                ids.zip(verdicts).for_each(|(id, verdict)| desk.screened(id, verdict, now_ms))
            });
        }
        Err(error) => {
            debug!(%error, "cannot screen requests");
            sleep(RETRY_DELAY).await;
            gateway.desk(|desk, _| desk.screening_failed(ids));
        }
    }
}

async fn verdicts(gateway: &Gateway, requests: &[Screening]) -> Result<Vec<Verdict>, RpcError> {
    let (rpc, decryption) = (&gateway.rpc, gateway.ctx.network.contracts.decryption);
    let access = Decryption::mayReadCall { reads: requests.iter().map(|it| it.signed.to_read()).collect() };
    let lookups: Vec<_> = requests.iter().map(|it| Decryption::requestedAtCall { id: it.id }).collect();
    let head = rpc.header(Tag::Latest).await?.tag();
    let (answers, blocks) =
        tokio::try_join!(rpc.call(decryption, &access, head), rpc.call_each(decryption, &lookups, head))?;
    if answers.len() != requests.len() {
        return Err(RpcError::Malformed("mayRead left out some readers".into()));
    }
    let verdict = |(access, block): (Executor::Access, u64)| Verdict {
        requested_at: (block != 0).then_some(block),
        may_read: access.isAllowed,
        is_public: access.isPublic,
    };
    Ok(answers.into_iter().zip(blocks).map(verdict).collect())
}

async fn submit_forever(gateway: &Arc<Gateway>, sender: Sender, head: &watch::Sender<u64>) -> Infallible {
    let mut unlanded = JoinSet::new();
    loop {
        make_room(&mut unlanded, MAX_UNLANDED_BATCHES).await;
        let pace = sleep(SUBMIT_PACE);
        if let Some(Batch { ids, requests, gas }) = gateway.desk(Desk::take_batch) {
            let call =
                Decryption::submitCall { requests: requests.iter().map(SignedRequest::to_abi).collect() };
            match sender.send(Tx::call(gateway.ctx.network.contracts.decryption, &call).gas(gas)).await {
                Ok(pending) => {
                    drop(unlanded.spawn(await_landing(gateway.clone(), ids, pending, head.subscribe())))
                }
                Err(error) => {
                    warn!(%error, account = %sender.address(), "cannot submit requests");
                    gateway.desk(|desk, _| desk.not_sent(&ids));
                }
            }
        } else if !gateway.desk(|desk, _| desk.has_queued()) {
            gateway.submit.notified().await;
            continue;
        }
        pace.await;
    }
}

async fn await_landing(
    gateway: Arc<Gateway>,
    ids: Vec<RequestId>,
    pending: Pending,
    mut head: watch::Receiver<u64>,
) {
    match pending.included().await {
        Ok(receipt) => {
            counter!("veilpay_gateway_gas_total").increment(receipt.gas_used);
            let _ = head.wait_for(|&head| head >= receipt.block.number).await;
        }
        // Trying again would cost another cancellation, and the client has other gateways.
        Err(error @ (SendError::Refused(_) | SendError::InsufficientFunds { .. })) => {
            warn!(%error, "cannot submit requests");
            return gateway.desk(|desk, _| desk.not_sent(&ids));
        }
        Err(error) => warn!(%error, "a batch of requests failed"),
    }
    gateway.desk(|desk, _| desk.landed(&ids));
}

/// Returns once fewer than `limit` of the tasks are running.
pub async fn make_room(tasks: &mut JoinSet<()>, limit: usize) {
    while tasks.try_join_next().is_some() {}
    if tasks.len() >= limit {
        tasks.join_next().await;
    }
}
