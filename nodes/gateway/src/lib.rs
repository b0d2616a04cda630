//! Brings readers the key nodes' sealed shares, directly or by putting their requests on the ledger.
//!
//! A gateway stores nothing, sees no plaintext and is trusted by no one. The [`RequestPool`] holds its open requests
//! and makes every decision about them; `gateway`, `ledger` and `api` do the IO that it asks for.

mod api;
mod callers;
mod departures;
mod gate;
mod gateway;
mod ledger;
mod paced;
pub mod pool;
mod relayer;
mod settings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Context as _;
use tokio::runtime::Handle;
use veilpay_chain::{Rpc, wait_until_verified};
use veilpay_node::{BadConfig, Context};

use gateway::Gateway;
use paced::PacedRuntime;
pub use pool::RequestPool;
pub use settings::Settings;

const LEAST_BACKEND_THREADS: usize = 2;
/// Turns that one thread would need more than a beat for.
const BACKLOG: usize = 128;

/// Runs a gateway until shutdown.
pub async fn run(ctx: Context) -> anyhow::Result<()> {
    let settings = ctx.settings::<Settings>()?;
    let (gateway, actions) =
        Gateway::new(ctx.clone(), Rpc::new(&ctx.ledger_url).context(BadConfig)?, settings);
    let gateway = Arc::new(gateway);
    // However many callers come, the work that sends them home must not queue behind the work of letting them in.
    let (threads, gated) = (Handle::current().metrics().num_workers(), gateway.clone());
    let backend = PacedRuntime::new("backend", LEAST_BACKEND_THREADS.max(threads / 2), || false)?;
    let callers = PacedRuntime::new("callers", threads, move || gated.gate.waiting() > BACKLOG)?;
    let work = backend.spawn({
        let gateway = gateway.clone();
        async move {
            let _tasks = gateway.spawn_tasks();
            wait_until_verified(&gateway.rpc, &gateway.ctx.network).await?;
            Err(gateway.ctx.halt(ledger::run(&gateway, actions).await).into())
        }
    });
    tokio::select! {
        served = callers.spawn(async move { ctx.serve_public(api::router(gateway)).await }) => served?,
        failed = work => failed?,
    }
}
