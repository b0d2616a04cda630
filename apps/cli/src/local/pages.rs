//! Serves the web pages. They are static, and talk to the ledger and the gateways themselves.

use std::{env, path::PathBuf, sync::Arc};

use axum::{
    Json, Router,
    http::{StatusCode, header::CONTENT_SECURITY_POLICY},
    middleware::map_response,
    response::Response,
    routing::get,
};
use tower_http::services::ServeDir;
use veilpay_protocol::Network;

use crate::sample::Accounts;

const NOT_BUILT: &str = "The pages are not built. Run `make build`, then `veilpay down` and `veilpay up`.\n";

/// The pages carry their own policy. This adds what only a header can say.
const POLICY: &str = "frame-ancestors 'none'";

/// `sample` holds the sample accounts' secrets, which is why the pages are only ever served on loopback.
pub fn routes(pages: Option<PathBuf>, network: Arc<Network>, sample: Option<Accounts>) -> Router {
    let router = Router::new()
        .route("/network.json", get(async move || Json(network)))
        .route("/sample.json", get(async move || sample.map(Json).ok_or(StatusCode::NOT_FOUND)));
    let router = match pages.or_else(pages_of_checkout) {
        Some(pages) => router.fallback_service(ServeDir::new(pages)),
        None => router.fallback(async || (StatusCode::NOT_FOUND, NOT_BUILT)),
    };
    router.layer(map_response(async |response: Response| ([(CONTENT_SECURITY_POLICY, POLICY)], response)))
}

fn pages_of_checkout() -> Option<PathBuf> {
    env::current_exe()
        .ok()?
        .ancestors()
        .map(|folder| folder.join("apps/web/dist"))
        .find(|pages| pages.is_dir())
}
