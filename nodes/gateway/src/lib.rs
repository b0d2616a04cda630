//! Brings readers the key nodes' sealed shares, directly or by putting their requests on the ledger.
//!
//! A gateway stores nothing, sees no plaintext and is trusted by no one. The [`RequestPool`] holds its open requests
//! and makes every decision about them; `peers`, `ledger` and `api` do the IO that it asks for.

mod api;
mod callers;
mod departures;
mod gate;
mod gateway;
mod ledger;
mod paced;
mod peers;
mod permits;
pub mod pool;
mod relayer;
mod settings;
mod subscription;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Context as _;
use tokio::runtime::Handle;
use veilpay_chain::{Rpc, wait_until_verified};
use veilpay_node::{BadConfig, Context, http::Patience};

use gateway::Gateway;
use paced::PacedRuntime;
pub use pool::RequestPool;
pub use settings::Settings;

const LEAST_BACKEND_THREADS: usize = 2;
/// Turns that one thread would need more than a beat for.
const BACKLOG: usize = 128;
/// A turn lasts one round of the runtime's queue, however many calls are received in that. With one for each thread, a
/// crowd left serving almost no time. These put about 3 ms of work ahead of a payslip.
const TURNS_PER_THREAD: usize = 32;
/// For each thread, this is less work than a reader waits before it calls another gateway. With more at the gate, the
/// server reads as little as it may.
const READING_BACKLOG: usize = 512;

/// Runs a gateway until shutdown.
pub async fn run(ctx: Context) -> anyhow::Result<()> {
    let settings = ctx.settings::<Settings>()?;
    let threads = Handle::current().metrics().num_workers();
    let (gateway, actions) = Gateway::new(
        ctx.clone(),
        Rpc::new(&ctx.ledger_url).context(BadConfig)?,
        settings,
        TURNS_PER_THREAD * threads,
    );
    let gateway = Arc::new(gateway);
    // However many callers come, the work that sends them home must not queue behind the work of letting them in.
    let gated = gateway.clone();
    let backend = PacedRuntime::new("backend", LEAST_BACKEND_THREADS.max(threads / 2), || false)?;
    let callers = PacedRuntime::new("callers", threads, move || gated.gate.waiting() > BACKLOG)?;
    let work = backend.spawn({
        let gateway = gateway.clone();
        async move {
            let _tasks = gateway.spawn_tasks();
            wait_until_verified(&gateway.rpc, || gateway.ctx.sitting()).await?;
            Err(gateway.ctx.halt(ledger::run(&gateway, actions).await).into())
        }
    });
    let gated = gateway.clone();
    let has_backlog =
        move |patience| gated.gate.waiting_as(patience == Patience::Copy) > READING_BACKLOG * threads;
    tokio::select! {
        served = callers.spawn(async move { ctx.serve_public(api::router(gateway), has_backlog).await }) => served?,
        failed = work => failed?,
    }
}
