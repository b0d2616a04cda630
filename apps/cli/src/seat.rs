//! Keeps a running node in step with the committees.
//!
//! A role works with one view of who sits. When a change is final, the process starts again with the next view, under
//! the same process id. So no role has a second way to start, and a change needs nothing from whoever runs the node.

use std::{convert::Infallible, env, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, anyhow};
use axum::Router;
use tokio::time::sleep;
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher};
use veilpay_localnet::{
    Role,
    changes::{role_of, same_roster},
};
use veilpay_node::{BadConfig, Context, Peer, cleartext::is_safe_for_credentials, process::start_again_with};
use veilpay_protocol::Network;
use veilpay_protocol::abi::Committees::{cardOfCall, registerCall};

/// Set for a process that knows the network file's view to be outdated. Any other starts without waiting for the ledger.
const HAS_CHANGED: &str = "VEILPAY_COMMITTEES_HAVE_CHANGED";
const POLL: Duration = Duration::from_millis(500);
const REGISTER_PAUSE: Duration = Duration::from_secs(5);

/// Runs an operator, key node or gateway until it is shut down.
pub async fn follow(
    mut ctx: Context,
    role: Role,
    run: impl AsyncFnOnce(Context) -> Result<()>,
) -> Result<()> {
    let rpc = Rpc::new(&ctx.ledger_url).context(BadConfig)?;
    let (address, is_outdated) = (ctx.identity.address(), env::var_os(HAS_CHANGED).is_some());
    if is_outdated && ctx.shutdown.clone().run_until_cancelled(read_view(&mut ctx, &rpc)).await.is_none() {
        return Ok(());
    }
    let has_seat = role == Role::Gateway || role_of(&ctx.network, address) == Some(role);
    if !has_seat {
        let member = if role == Role::Operator { "an operator" } else { "a key node" };
        if ctx.config().url.is_none() {
            return Err(
                anyhow!("{address} is not {member}; to wait for a seat, set `url`").context(BadConfig)
            );
        }
        tracing::info!("{address} is not {member}; waiting for a seat");
    }

    let work = async {
        // A key node takes part in the ceremony that seats it.
        let ended = if has_seat || role == Role::Key {
            run(ctx.clone()).await
        } else {
            ctx.serve(Router::new()).await
        };
        ctx.shutdown.cancel();
        ended
    };
    let watch = async {
        let change = async {
            tokio::select! {
                () = await_change(&ctx, role, &rpc) => ctx.shutdown.cancel(),
                never = register_operator(&ctx, &rpc), if role == Role::Operator => match never {},
            }
        };
        ctx.shutdown.run_until_cancelled(change).await.is_some()
    };
    match tokio::join!(work, watch) {
        (_, true) if ctx.alarm().is_none() => {
            tracing::info!("the committees have changed; starting again");
            Err(start_again_with(&[(HAS_CHANGED, "1")])).context("cannot start again")
        }
        (ended, _) => ended,
    }
}

async fn read_view(ctx: &mut Context, rpc: &Rpc) {
    loop {
        match rpc.sitting_with_urls(&ctx.network, is_safe_for_credentials).await {
            Ok(view) => return ctx.network = Arc::new(view),
            Err(error) => tracing::warn!(%error, "cannot read who sits"),
        }
        sleep(POLL).await;
    }
}

/// The role reports a ledger that is down.
async fn await_change(ctx: &Context, role: Role, rpc: &Rpc) {
    let rosters = |view: &Network| [Role::Operator, Role::Key].map(|role| same_roster(view, role));
    let urls =
        |view: &Network| Vec::from_iter(Peer::operators(view).iter().map(|peer| peer.url().to_owned()));
    let mut known = Network::clone(&ctx.network);
    loop {
        if rpc.is_outdated(&known).await.unwrap_or(false)
            && let Ok(next) = rpc.sitting_with_urls(&known, is_safe_for_credentials).await
        {
            // Fresh shares mean nothing to an operator that is at work.
            let is_alike = rosters(&next) == rosters(&known) && urls(&next) == urls(&known);
            if !(role == Role::Operator && ctx.is_serving() && is_alike) {
                return;
            }
            known = next;
        }
        sleep(POLL).await;
    }
}

/// A key node registers its URL with its dealing key.
async fn register_operator(ctx: &Context, rpc: &Rpc) -> Infallible {
    let register = async |url: &String| {
        let contract = ctx.network.contracts.committees;
        let card =
            rpc.call(contract, &cardOfCall { account: ctx.identity.address() }, Tag::Finalized).await?;
        if card.url != *url {
            let sender = Sender::new(&Watcher::start(rpc.clone()).await?, ctx.identity.clone());
            let call = registerCall { dealingKey: card.dealingKey, url: url.clone() };
            sender.send(Tx::call(contract, &call)).await?.finalized().await?;
        }
        anyhow::Ok(())
    };
    while let Some(url) = &ctx.config().url
        && let Err(error) = register(url).await
    {
        tracing::warn!("cannot register its URL; trying again: {error:#}");
        sleep(REGISTER_PAUSE).await;
    }
    std::future::pending().await
}
