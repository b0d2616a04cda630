//! Brings readers the key nodes' sealed shares, directly or by putting their requests on the ledger.
//!
//! A gateway stores nothing, sees no plaintext and is trusted by no one. The [`RequestPool`] holds its open requests
//! and makes every decision about them; `gateway`, `ledger` and `api` do the IO that it asks for.

mod api;
mod gate;
mod gateway;
mod ledger;
pub mod pool;
mod relayer;
mod settings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Context as _;
use tokio::runtime::{Builder, Runtime};
use veilpay_chain::{Rpc, wait_until_verified};
use veilpay_node::{BadConfig, Context};

use gateway::Gateway;
pub use pool::RequestPool;
pub use settings::Settings;

const BACKEND_THREADS: usize = 2;

/// Runs a gateway until shutdown.
pub async fn run(ctx: Context) -> anyhow::Result<()> {
    let settings = ctx.settings::<Settings>()?;
    let (gateway, actions) =
        Gateway::new(ctx.clone(), Rpc::new(&ctx.ledger_url).context(BadConfig)?, settings);
    let gateway = Arc::new(gateway);
    let backend =
        Backend(Some(Builder::new_multi_thread().worker_threads(BACKEND_THREADS).enable_all().build()?));
    let work = backend.0.as_ref().expect("it was just built").spawn({
        let gateway = gateway.clone();
        async move {
            let _tasks = gateway.spawn_tasks();
            wait_until_verified(&gateway.rpc, &gateway.ctx.network).await?;
            Err(gateway.ctx.halt(ledger::run(&gateway, actions).await).into())
        }
    });
    tokio::select! {
        served = ctx.serve_public(api::router(gateway)) => served,
        failed = work => failed?,
    }
}

/// The threads that deal with key nodes and the ledger. Callers are served on others, so that however many of them
/// come, the work that sends them home does not queue behind the work of letting them in.
struct Backend(Option<Runtime>);

impl Drop for Backend {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
