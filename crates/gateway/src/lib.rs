//! Brings readers the key nodes' sealed shares, directly or by putting their requests on the ledger.
//!
//! A gateway stores nothing, sees no plaintext and is trusted by no one. The [`RequestPool`] holds its open requests
//! and makes every decision about them; `gateway`, `ledger` and `api` do the IO that it asks for.

mod api;
mod gateway;
mod ledger;
pub mod pool;
mod settings;

use std::sync::Arc;

use veilpay_chain::{Rpc, wait_until_verified};
use veilpay_node::Context;

use gateway::Gateway;
pub use pool::RequestPool;
pub use settings::Settings;

/// Runs a gateway until shutdown.
pub async fn run(ctx: Context) -> anyhow::Result<()> {
    let settings = ctx.settings::<Settings>()?;
    let (gateway, actions) = Gateway::new(ctx.clone(), Rpc::new(&ctx.ledger_url)?, settings);
    let gateway = Arc::new(gateway);
    let _tasks = gateway.spawn_tasks();
    let work = async {
        wait_until_verified(&gateway.rpc, &ctx.network).await?;
        Err(ctx.halt(ledger::run(&gateway, actions).await).into())
    };
    tokio::select! {
        served = ctx.serve(api::router(gateway.clone())) => served,
        failed = work => failed,
    }
}
