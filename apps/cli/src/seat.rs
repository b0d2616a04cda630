//! Keeps a running node in step with the committees.
//!
//! A role works with one epoch of each committee. At a change, the process starts again with the next view, under the same
//! process id. So no role has a second way to start, and a change needs nothing from whoever runs the node. Within an
//! epoch, seats pass to spares and members move. A node takes that in while it runs, unless the seat is its own.
//!
//! Key nodes and gateways wait until the change is final. Operators, whose view releases nothing, go by the head. Their
//! start is the slowest, and is then over before anybody waits for it.
//!
//! A node that was paused or cut off for long starts again too, since only a start skips to the ledger's head.

use std::{
    cell::RefCell,
    cmp::Ordering,
    convert::Infallible,
    env,
    pin::pin,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result, anyhow};
use axum::{Router, http::StatusCode, routing::get};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use veilpay_chain::{Rpc, RpcError, Sender, Tag, Tx, Watcher};
use veilpay_localnet::{
    Role,
    changes::{role_of, same_roster},
};
use veilpay_node::{
    BadConfig, Context, NodeConfig, READY_FOR, cleartext::is_safe_for_credentials, process::start_again_with,
    whole_file,
};
use veilpay_protocol::abi::Committees::{cardOfCall, epochsCall, registerCall};
use veilpay_protocol::{Network, wire::SPARE_PATH};

/// Set for a process that knows the network file's view to be outdated. Any other starts without waiting for the ledger.
const HAS_CHANGED: &str = "VEILPAY_COMMITTEES_HAVE_CHANGED";
const POLL: Duration = Duration::from_millis(500);
/// While a change waits for finality. Reads wait from the first nodes' restart to the last ones'.
const CLOSE_POLL: Duration = Duration::from_millis(50);
const REVISION_POLL: Duration = Duration::from_secs(1);
const STRANGERS_PATIENCE: Duration = Duration::from_secs(20);
const REGISTER_PAUSE: Duration = Duration::from_secs(5);
/// A node was away if the ledger gave it no answer for this long, and so many blocks became final meanwhile.
const AWAY_FOR: Duration = Duration::from_secs(10);
const AWAY_BLOCKS: u64 = 512;
const AWAY_POLL: Duration = Duration::from_secs(2);

/// Runs an operator, key node or gateway until it is shut down.
pub async fn follow(
    mut ctx: Context,
    role: Role,
    run: impl AsyncFnOnce(Context) -> Result<()>,
) -> Result<()> {
    // An operator reads its settings anew at SIGHUP. One that is not at work yet will read them anyway, and must not end.
    let _hangups = (role == Role::Operator).then(|| signal(SignalKind::hangup())).transpose()?;
    let rpc = Rpc::new(&ctx.ledger_url).context(BadConfig)?;
    let address = ctx.identity.address();
    let sits_in = |view: &Network| role == Role::Gateway || role_of(view, address) == Some(role);
    let was_seated = ctx.data_dir.join(format!("seated-{address}"));
    // The file lists only the founders, so it cannot show that a node has no seat.
    if env::var_os(HAS_CHANGED).is_some() || (!sits_in(&ctx.network) && ctx.config().url.is_none()) {
        // Any other is more likely to have the wrong key, which must not hide behind a ledger that is down.
        let may_wait = env::var_os(HAS_CHANGED).is_some() || was_seated.exists();
        let shutdown = ctx.shutdown.clone();
        let read = timeout(
            if may_wait { Duration::MAX } else { STRANGERS_PATIENCE },
            read_view(&mut ctx, role, &rpc),
        );
        let Some(read) = shutdown.run_until_cancelled(read).await else { return Ok(()) };
        let unknown =
            format!("{address} is not a founder, and the ledger does not say whether it has joined since");
        read.ok().context(unknown).context(BadConfig)?;
    }
    let has_seat = sits_in(&ctx.network);
    if has_seat && !sits_in(ctx.network.as_deployed()) {
        _ = whole_file::create(&was_seated, whole_file::PUBLIC, &[]);
    }
    if !has_seat {
        let member = if role == Role::Operator { "an operator" } else { "a key node" };
        if ctx.config().url.is_none() && !ctx.network.is_spare(address) {
            return Err(anyhow!(
                "{address} is not {member}: it has left, or has yet to join. To wait for a seat, set `url` \
                 in node.toml, above any [table]"
            )
            .context(BadConfig));
        }
        tracing::info!("{address} is not {member}; waiting for a seat");
    }

    let registered = RefCell::new(env::var(NodeConfig::REGISTERED_URL).unwrap_or_default());
    let work = async {
        // A key node takes part in the ceremony that seats it.
        let ended = if has_seat || role == Role::Key {
            run(ctx.clone()).await
        } else {
            wait_for_a_seat(&ctx, &rpc).await
        };
        ctx.shutdown.cancel();
        ended
    };
    let watch = async {
        let change = async {
            tokio::select! {
                () = await_change(&ctx, role, &rpc) => tracing::info!("the committees have changed; starting again"),
                () = follow_revisions(&ctx, role, &rpc) => tracing::info!("its own seat has changed hands; starting again"),
                blocks = await_return(&rpc) => tracing::warn!("it has missed {blocks} blocks; starting again at the head"),
                never = register_url(&ctx, role, &rpc, &registered), if role != Role::Gateway => match never {},
            }
        };
        ctx.shutdown.run_until_cancelled(change).await.is_some()
    };
    let mut work = pin!(work);
    let has_changed = tokio::select! {
        ended = &mut work => return ended,
        has_changed = watch => has_changed,
    };
    // Only an operator has anything to save.
    if !has_changed || role == Role::Operator {
        ctx.shutdown.cancel();
        let ended = work.await;
        if !has_changed {
            return ended;
        }
    }
    if let Some(alarm) = ctx.alarm() {
        return Err(alarm.into());
    }
    Err(start_again_with(&[(HAS_CHANGED, "1"), (NodeConfig::REGISTERED_URL, &registered.take())]))
        .context("cannot start again")
}

/// Tells key nodes that it could take a seat, for as long as its ledger moves on.
async fn wait_for_a_seat(ctx: &Context, rpc: &Rpc) -> Result<()> {
    let (moved_at, shown) = watch::channel(None::<Instant>);
    let watch_ledger = async {
        let mut highest = None;
        loop {
            let head = rpc.header(Tag::Latest).await.ok().map(|header| header.number);
            if head > highest {
                highest = head;
                moved_at.send_replace(Some(Instant::now()));
            }
            sleep(AWAY_POLL).await;
        }
    };
    let answer = async move || match shown.borrow().is_some_and(|at| at.elapsed() < READY_FOR) {
        true => (StatusCode::OK, "ready for a seat\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "its ledger does not answer, or stands still\n"),
    };
    tokio::select! {
        served = ctx.serve(Router::new().route(SPARE_PATH, get(answer))) => served,
        never = watch_ledger => never,
    }
}

async fn read_view(ctx: &mut Context, role: Role, rpc: &Rpc) {
    loop {
        match view_for(ctx, role, rpc).await {
            Ok(view) => return ctx.start_with(view),
            Err(error) => tracing::warn!(%error, "cannot read who sits"),
        }
        sleep(POLL).await;
    }
}

async fn view_for(ctx: &Context, role: Role, rpc: &Rpc) -> Result<Network, RpcError> {
    let view_at = |tag| rpc.sitting_with_urls(&ctx.network, tag, is_safe_for_credentials);
    if role == Role::Operator {
        let view = view_at(Tag::Head).await?;
        // Key nodes count on one who leaves until that is final.
        if view.operator_index(ctx.identity.address()).is_some() {
            return Ok(view);
        }
    }
    view_at(Tag::Finalized).await
}

/// Returns how many blocks it missed. The wall clock also runs while a machine is suspended.
async fn await_return(rpc: &Rpc) -> u64 {
    let mut last: Option<(u64, SystemTime)> = None;
    loop {
        // A pause may fall between a call and its reply.
        let asked_at = SystemTime::now();
        if let Ok(header) = rpc.header(Tag::Finalized).await
            && last.is_none_or(|(number, _)| number < header.number)
            && let Some((number, seen_at)) = last.replace((header.number, asked_at))
            && header.number - number > AWAY_BLOCKS
            && seen_at.elapsed().is_ok_and(|time| time > AWAY_FOR)
        {
            return header.number - number;
        }
        sleep(AWAY_POLL).await;
    }
}

/// The role reports a ledger that is down.
async fn await_change(ctx: &Context, role: Role, rpc: &Rpc) {
    let rosters = |view: &Network| [Role::Operator, Role::Key].map(|role| same_roster(view, role));
    loop {
        let known = ctx.sitting();
        let newest = rpc.call(known.contracts.committees, &epochsCall, Tag::Latest).await;
        let order = newest.map_or(Ordering::Equal, |it| (it.operators, it.keyNodes).cmp(&epochs(&known)));
        let is_due = match role {
            // A reorganization may take a change back.
            Role::Operator => order.is_ne(),
            _ => order.is_gt() && rpc.is_outdated(&known).await.unwrap_or(false),
        };
        if is_due
            && let Ok(next) = view_for(ctx, role, rpc).await
            && epochs(&next) != epochs(&known)
        {
            // Fresh shares mean nothing to an operator that is at work.
            if !(role == Role::Operator && ctx.is_serving() && rosters(&next) == rosters(&known)) {
                return;
            }
            ctx.revise(next);
        }
        sleep(if order.is_gt() && role != Role::Operator { CLOSE_POLL } else { POLL }).await;
    }
}

fn epochs(view: &Network) -> (u32, u32) {
    (view.operators.epoch, view.key_nodes.epoch)
}

/// Gives the role each later view of its epochs. It returns once this node has got or lost a seat, or a spare's place.
async fn follow_revisions(ctx: &Context, role: Role, rpc: &Rpc) {
    let address = ctx.identity.address();
    let place = |view: &Network| (view.operator_index(address), view.is_spare(address));
    let differs_at =
        async |tag| rpc.revision(&ctx.network, tag).await.is_ok_and(|it| it != ctx.sitting().revision);
    loop {
        if differs_at(Tag::Latest).await
            && (role == Role::Operator || differs_at(Tag::Finalized).await)
            && let Ok(next) = view_for(ctx, role, rpc).await
            && let known = ctx.sitting()
            && epochs(&next) == epochs(&known)
            && next.revision != known.revision
        {
            match (place(&known), place(&next)) {
                // One that waits for a seat goes on waiting when it is admitted.
                ((None, _), (None, true)) => {}
                (before, after) if before != after => return,
                _ => {}
            }
            for seat in known.reseated(&next) {
                tracing::info!(seat, holder = %next.operators[seat].address, "an operator's seat has changed hands");
            }
            ctx.revise(next);
        }
        sleep(REVISION_POLL).await;
    }
}

/// Notes the node's URL once it is on the ledger. A key node sends it with its dealing key, and is only waited for.
async fn register_url(ctx: &Context, role: Role, rpc: &Rpc, registered: &RefCell<String>) -> Infallible {
    let register = async |url: &String| {
        let contract = ctx.network.contracts.committees;
        let card =
            rpc.call(contract, &cardOfCall { account: ctx.identity.address() }, Tag::Finalized).await?;
        if card.url != *url && role == Role::Operator {
            let sender = Sender::new(&Watcher::start(rpc.clone()).await?, ctx.identity.clone());
            let call = registerCall { dealingKey: card.dealingKey, url: url.clone() };
            sender.send(Tx::call(contract, &call)).await?.finalized().await?;
        }
        anyhow::Ok(card.url == *url || role == Role::Operator)
    };
    while let Some(url) = ctx.config().url_to_register().filter(|url| **url != *registered.borrow()) {
        match register(url).await {
            Ok(true) => registered.borrow_mut().clone_from(url),
            Ok(false) => sleep(POLL).await,
            Err(error) => {
                tracing::warn!("cannot register its URL; trying again: {error:#}");
                sleep(REGISTER_PAUSE).await;
            }
        }
    }
    std::future::pending().await
}
