//! A registrar that gives a quota to whoever asks, and pays for the gas of workers' calls.
//!
//! Accounts are free, so this keeps out nobody who can reach it. A registrar that chooses runs `veilpay quota set`,
//! and this process only as a relayer.

mod budget;
mod relayer;
mod turns;

use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow};
use axum::{
    Json, Router,
    extract::{Path, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    routing::post,
};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tower_http::cors::{Any, CorsLayer};
use veilpay_chain::{Rpc, Sender, Watcher, wait_until_verified};
use veilpay_client::{Bucket, QUOTAS_PATH, Quotas};
use veilpay_node::{BadConfig, Context};
use veilpay_protocol::{Address, B256};

use crate::relayer::{Call, Refusal, Relayer};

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
    quotas: Quotas,
    bucket: Bucket,
    relayer: Option<Relayer>,
    /// Set once the ledger is known to hold the network's contracts.
    sender: OnceCell<Sender>,
}

/// Runs the registrar until shutdown.
pub async fn run(ctx: Context) -> Result<()> {
    let Settings { capacity_ms, refill_ms_per_s, relayed_calls_per_day } = ctx.settings()?;
    let account = ctx.identity.address();
    if capacity_ms > 0 && ctx.network.registrar != Some(account) {
        return Err(anyhow!("{account} is not this network's registrar").context(BadConfig));
    }
    let rpc = Rpc::new(&ctx.ledger_url).context(BadConfig)?;
    let registrar = Arc::new(Registrar {
        quotas: Quotas::new(rpc.clone(), &ctx.network),
        bucket: Bucket { capacity_ms, refill_ms_per_s },
        relayer: (relayed_calls_per_day > 0)
            .then(|| Relayer::new(ctx.network.clone(), ctx.identity.clone(), relayed_calls_per_day)),
        sender: OnceCell::new(),
    });
    let connect = async {
        wait_until_verified(&rpc, &ctx.network).await?;
        let watcher = Watcher::start(rpc.clone()).await?;
        let sender = Sender::new(&watcher, ctx.identity.clone());
        registrar.sender.get_or_init(async || sender).await;
        ctx.set_serving(true);
        Err(ctx.halt(watcher.halted().await).into())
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
        if self.quotas.of(sponsor).await?.bucket.capacity_ms == 0 {
            sender.send(self.quotas.offer_quota(sponsor, self.bucket)).await?.included().await?;
            tracing::info!(%sponsor, "gave a quota");
        }
        Ok(())
    }
}
