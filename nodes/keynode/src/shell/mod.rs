//! The IO around the state machines.

mod batches;
mod disk;
mod ledger;
mod routes;
mod service;
mod streams;
mod workers;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context as _, Result};
use axum::Router;
use tokio::sync::oneshot;
use veilpay_chain::{FollowError, Header, Rpc, RpcError, Tag, wait_until_verified};
use veilpay_node::{BadConfig, Context, cleartext};
use veilpay_protocol::BlockId;

use crate::{Bounds, Sealer, ceremony};
use disk::Disk;

use routes::Front;
pub use routes::Status;
use service::Service;
pub use service::Stats;

/// Long, so that a slow link still works.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);
const LEDGER_RETRY: Duration = Duration::from_millis(200);

/// The endpoint decides what the node releases. The network file's would give its one owner every share, and one
/// without TLS would give them to anyone on the path.
fn own_ledger(ctx: &Context) -> Result<Rpc> {
    let url = ctx.config().ledger.as_ref().filter(|url| !url.trim().is_empty()).context(
        "a key node needs a ledger endpoint of its own, since it releases whatever that endpoint calls allowed; \
         add `ledger = \"URL\"` at the top of its node.toml",
    )?;
    let rpc = Rpc::new(url)?;
    for endpoint in rpc.each_endpoint() {
        cleartext::check(endpoint.url(), "the access checks that release shares")?;
    }
    Ok(rpc)
}

/// Runs a key node until shutdown.
pub async fn run(ctx: Context) -> Result<()> {
    let mut bounds: Bounds = ctx.settings()?;
    bounds.cores = bounds.cores.or_else(|| std::thread::available_parallelism().ok()?.try_into().ok());
    let rpc = own_ledger(&ctx).context(BadConfig)?.with_timeout(CALL_TIMEOUT);
    ceremony::check_backup_choice(&ctx).context(BadConfig)?;
    let ((on_key, key), trouble) = (oneshot::channel(), ceremony::KeyTrouble::default());
    let committee = async {
        wait_until_verified(&rpc, || ctx.sitting()).await?;
        Err(ceremony::attend(&ctx, &rpc, on_key, trouble.clone()).await)
    };
    let Some(index) = ctx.network.key_node_index(ctx.identity.address()) else {
        return tokio::select! {
            served = ctx.serve(Router::new()) => served,
            failed = committee => failed,
        };
    };
    let copy = format!("evidence-{}-{}.json", ctx.identity.address(), ctx.network.contracts.executor);
    let copy = ctx.config().identity.with_file_name(copy);
    let disk = Arc::new(Disk::open(&ctx.data_dir, &ctx.network).with_a_copy_in(copy));
    let service = Arc::new(OnceLock::new());
    let front = Front::new(ctx.clone(), index, disk.clone(), service.clone(), trouble.clone());

    let work = async {
        let (keys, share) = key.await?;
        let sealer = Sealer::new(ctx.network.clone(), ctx.identity.clone(), &keys, share)?;
        let start = starting_point(&rpc, disk.finalized()).await.map_err(|violation| ctx.halt(violation))?;
        let started = Arc::new(Service::new(ctx.clone(), rpc.clone(), sealer, disk, bounds, &start));
        let _streams = streams::follow_operators(&started);
        let service = service.get_or_init(|| started);
        tokio::select! {
            failed = service.follow_chain() => failed,
            never = service.roll_call.run(rpc.clone()) => match never {},
        }
    };
    tokio::select! {
        served = ctx.serve(front.router()) => served,
        failed = committee => failed,
        failed = work => failed,
    }
}

/// The ledger's finalized block, once it is known to descend from the one that this node last saw.
/// Nothing older is needed, so a node is back in moments however long it was away.
async fn starting_point(rpc: &Rpc, last_seen: Option<BlockId>) -> Result<Header, FollowError> {
    let warning = std::sync::Once::new();
    let read = async || -> Result<Result<Header, FollowError>, RpcError> {
        let finalized = rpc.header(Tag::Finalized).await?;
        let Some(ours) = last_seen else { return Ok(Ok(finalized)) };
        if finalized.number < ours.number {
            warning.call_once(|| veilpay_chain::warn_of_a_shorter_chain(ours.number));
            return Err(RpcError::Missing);
        }
        let found = rpc.final_header(ours.number).await?.hash;
        Ok(if found == ours.hash {
            Ok(finalized)
        } else {
            Err(FollowError::FinalityViolated { ours, found })
        })
    };
    let mut last_error = None;
    loop {
        match read().await {
            Ok(verdict) => return verdict,
            Err(error) if last_error.replace(error.clone()).as_ref() != Some(&error) => {
                tracing::warn!(%error, "cannot read the final block to start from; trying again")
            }
            Err(_) => {}
        }
        tokio::time::sleep(LEDGER_RETRY).await;
    }
}
