//! Puts readers' requests on the ledger and brings them the key nodes' sealed shares.
//!
//! A gateway stores nothing, sees no plaintext and is trusted by no one. The [`desk`] holds its open requests and
//! makes every decision about them; `ledger`, `key_nodes` and `api` do the IO that it asks for.

mod api;
mod desk;
mod gateway;
mod key_nodes;
mod ledger;
mod settings;

use std::sync::Arc;

use veilpay_chain::{Rpc, wait_until_verified};
use veilpay_node::Context;

use gateway::Gateway;
pub use settings::Settings;

/// Runs a gateway until shutdown.
pub async fn run(ctx: Context) -> anyhow::Result<()> {
    let settings = ctx.settings::<Settings>()?;
    let gateway = Arc::new(Gateway::new(ctx.clone(), Rpc::new(&ctx.ledger_url)?, settings));
    let _key_node_tasks = key_nodes::spawn_all(&gateway);
    let work = async {
        wait_until_verified(&gateway.rpc, &ctx.network).await?;
        Err(ctx.halt(ledger::run(&gateway).await).into())
    };
    tokio::select! {
        served = ctx.serve(api::router(gateway.clone())) => served,
        failed = work => failed,
        () = gateway.sweep_forever() => Ok(()),
    }
}
