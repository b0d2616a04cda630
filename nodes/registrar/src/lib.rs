//! A registrar that gives a quota to whoever asks, and pays for the gas of workers' calls.
//!
//! Accounts are free, so this keeps out nobody who can reach it. A registrar that chooses runs `veilpay quota set`,
//! and this process only as a relayer.

mod budget;
mod relayer;
mod turns;

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, anyhow};
use axum::{
    Json, Router,
    extract::{Path, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    routing::post,
};
use serde::{Deserialize, Serialize};
use tokio::{sync::OnceCell, time::sleep};
use tower_http::cors::{Any, CorsLayer};
use veilpay_chain::{Rpc, Sender, Tag, Watcher, wait_until_verified};
use veilpay_client::{Bucket, QUOTAS_PATH, Quotas};
use veilpay_node::{BadConfig, Context};
use veilpay_protocol::{Address, B256};

use crate::relayer::{Call, Refusal, Relayer};

const LEDGER_RETRY: Duration = Duration::from_secs(1);

/// The `[registrar]` table: the bucket that each sponsor gets, in core-milliseconds.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    /// With 0 it grants nothing, and so may run with any key.
    capacity_ms: u64,
    refill_ms_per_s: u64,
    /// With 0 it relays nothing.
    relayed_calls_per_day: u64,
}

impl Default for Settings {
    /// A pay run of two thousand workers, and another ten minutes later.
    fn default() -> Self {
        Self { capacity_ms: 600_000, refill_ms_per_s: 1000, relayed_calls_per_day: 10_000 }
    }
}

struct Registrar {
    ctx: Context,
    bucket: Bucket,
    relayer: Option<Relayer>,
    /// These two are set once the ledger is known to hold the network's contracts.
    sender: OnceCell<Sender>,
}

/// Runs the registrar until shutdown.
pub async fn run(ctx: Context) -> Result<()> {
    let Settings { capacity_ms, refill_ms_per_s, relayed_calls_per_day } = ctx.settings()?;
    let account = ctx.identity.address();
    let rpc = Rpc::new(&ctx.ledger_url).context(BadConfig)?;
    let registrar = Arc::new(Registrar {
        ctx: ctx.clone(),
        bucket: Bucket { capacity_ms, refill_ms_per_s },
        relayer: (relayed_calls_per_day > 0)
            .then(|| Relayer::new(ctx.network.clone(), ctx.identity.clone(), relayed_calls_per_day)),
        sender: OnceCell::new(),
    });
    let connect = async {
        wait_until_verified(&rpc, || ctx.sitting()).await?;
        let (watcher, (_, key)) = loop {
            let quotas = Quotas::new(rpc.clone(), &ctx.network).as_registrar(Tag::Head);
            match tokio::try_join!(Watcher::start(rpc.clone()), quotas) {
                Ok(connected) => break connected,
                Err(error) => tracing::warn!(%error, "waiting for the ledger"),
            }
            sleep(LEDGER_RETRY).await;
        };
        let grants = capacity_ms > 0;
        if grants && key.is_none() {
            return Err(anyhow!("{account} is not this network's registrar").context(BadConfig));
        } else if grants {
            note_key(&ctx, key);
        }
        let sender = Sender::new(&watcher, ctx.identity.clone());
        registrar.sender.get_or_init(async || sender).await;
        ctx.note_update(true);
        ctx.set_serving(true);
        tokio::select! {
            reason = watcher.halted() => Err(ctx.halt(reason).into()),
            never = follow_ledger(&ctx, &rpc, grants) => match never {},
        }
    };
    let router = Router::new()
        .route(&format!("{QUOTAS_PATH}/{{sponsor}}"), post(answer))
        .route("/v1/relay", post(relay))
        .layer(CorsLayer::new().allow_origin(Any).allow_methods([Method::POST]).allow_headers([CONTENT_TYPE]))
        .with_state(registrar.clone());
    tokio::select! {
        served = ctx.serve(router) => served,
        failed = connect => failed,
    }
}

/// Keeps it ready while blocks come, and while its key is the registrar's if it `grants`. One that is not named is no mistake in the
/// configuration: the key nodes may name it next, or again after a restore.
async fn follow_ledger(ctx: &Context, rpc: &Rpc, grants: bool) -> Infallible {
    let mut highest = 0;
    loop {
        sleep(LEDGER_RETRY).await;
        if let Ok(head) = rpc.header(Tag::Head).await {
            ctx.note_update(head.number > highest);
            highest = highest.max(head.number);
        }
        if grants && let Ok((_, key)) = Quotas::new(rpc.clone(), &ctx.network).as_registrar(Tag::Head).await {
            note_key(ctx, key);
        }
    }
}

fn note_key(ctx: &Context, key: Option<Address>) {
    ctx.set_stalled_by((key != Some(ctx.identity.address())).then_some("the key nodes to name its key"));
}

async fn answer(State(registrar): State<Arc<Registrar>>, Path(sponsor): Path<Address>) -> StatusCode {
    if registrar.bucket.capacity_ms == 0 {
        return StatusCode::FORBIDDEN;
    }
    match registrar.grant(sponsor).await {
        Ok(()) => StatusCode::NO_CONTENT,
        Err(error) => {
            tracing::warn!(%sponsor, error = format!("{error:#}"), "cannot give a quota");
            StatusCode::SERVICE_UNAVAILABLE
        }
    }
}

#[derive(Serialize)]
struct Relayed {
    hash: B256,
}

async fn relay(
    State(registrar): State<Arc<Registrar>>,
    Json(call): Json<Call>,
) -> Result<Json<Relayed>, (StatusCode, String)> {
    // A task of its own goes on if the caller hangs up.
    let relaying = tokio::spawn(async move {
        let relayer = registrar.relayer.as_ref().ok_or(Refusal::UsedUp)?;
        relayer.relay(registrar.sender.get().ok_or(Refusal::Unavailable)?, call).await
    });
    match relaying.await.unwrap_or(Err(Refusal::Unknown)) {
        Ok(hash) => Ok(Json(Relayed { hash })),
        Err(refusal) => Err((refusal.status(), refusal.to_string())),
    }
}

impl Registrar {
    /// Returns once a block shows that `sponsor` has a quota. One that it has already is left as it is, since a
    /// new bucket starts full.
    async fn grant(&self, sponsor: Address) -> Result<()> {
        let Some(sender) = self.sender.get() else { anyhow::bail!("the ledger is not verified yet") };
        let quotas = Quotas::new(sender.rpc().clone(), &self.ctx.network);
        if quotas.of(sponsor).await?.bucket.capacity_ms == 0 {
            anyhow::ensure!(self.ctx.stalled_by().is_none(), "its key is not the registrar's");
            let (quotas, _) = quotas.as_registrar(Tag::Head).await?;
            sender.send(quotas.offer_quota(sponsor, self.bucket)).await?.included().await?;
            tracing::info!(%sponsor, "gave a quota");
        }
        Ok(())
    }
}
