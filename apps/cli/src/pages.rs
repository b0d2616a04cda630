//! Serves the web pages. They are static, and talk to the ledger and the gateways themselves.

use std::{fmt, net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::Result;
use axum::{
    Json, Router,
    http::{
        StatusCode, Uri,
        header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    },
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use serde::Serialize;
use tower_http::services::ServeDir;
use veilpay_node::{CancellationToken, Server, TlsFiles, process::cancel_on_signal};
use veilpay_protocol::Network;

use crate::{exit::Exit, network_arg::NetworkArg, output::Output, sample::Accounts};

const NOT_BUILT: &str = "This program was built without the pages. Run `make`, and start it again.\n";

/// The pages carry their own policy. This adds what only a header can say.
const POLICY: &str = "frame-ancestors 'none'";

// Defines `BuiltIn`.
include!(concat!(env!("OUT_DIR"), "/pages.rs"));

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// Where to listen. An address beyond this machine needs TLS
    #[arg(long, default_value = "127.0.0.1:8080", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Serve https with this certificate chain, in PEM
    #[arg(long, requires = "tls_key", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, requires = "tls_certificate", value_name = "FILE")]
    tls_key: Option<PathBuf>,
}

#[derive(Serialize)]
struct Serving {
    pages: String,
}

impl fmt::Display for Serving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The pages are at {}", self.pages)
    }
}

/// Serves the pages for a deployed network, until SIGTERM or Ctrl-C.
pub async fn run(args: Args, output: Output) -> Result<()> {
    let tls = args.tls_certificate.zip(args.tls_key).map(|(certificate, key)| TlsFiles { certificate, key });
    if tls.is_none() && !args.listen.ip().is_loopback() {
        return Err(Exit::BadInput.because(
            "whoever can alter the pages on their way can read every amount that they open. \
             Give --tls-certificate and --tls-key, or listen on 127.0.0.1 behind a proxy that has TLS",
        ));
    }
    let network = Arc::new(args.network.read()?);
    let mut server = Server::bind(args.listen).await?;
    if let Some(files) = &tls {
        server = server.with_tls(files).map_err(|error| Exit::BadInput.because(error))?;
    }
    let stop = CancellationToken::new();
    cancel_on_signal(stop.clone())?;
    let scheme = if tls.is_some() { "https" } else { "http" };
    output.result(&Serving { pages: format!("{scheme}://{}", server.address()) })?;
    server.run(routes(None, network, None), stop).await;
    Ok(())
}

/// `local` is a local network's folder. Its sample accounts' secrets are served too, so it is only for loopback.
pub fn routes(folder: Option<PathBuf>, network: Arc<Network>, local: Option<PathBuf>) -> Router {
    let router = Router::new().route("/network.json", get(async move || Json(network))).route(
        "/sample.json",
        get(async move || {
            local.as_deref().and_then(Accounts::read_in).map(Json).ok_or(StatusCode::NOT_FOUND)
        }),
    );
    let router = match folder {
        Some(folder) => router.fallback_service(ServeDir::new(folder)),
        None => router.fallback_service(get(built_in)),
    };
    router.layer(map_response(async |response: Response| ([(CONTENT_SECURITY_POLICY, POLICY)], response)))
}

async fn built_in(uri: Uri) -> Response {
    let path =
        Some(uri.path().trim_start_matches('/')).filter(|path| !path.is_empty()).unwrap_or("index.html");
    // An asset's name holds the hash of its bytes.
    let caching = if path.starts_with("assets/") { "max-age=31536000, immutable" } else { "no-cache" };
    match BuiltIn::get(path) {
        Some(file) => {
            ([(CONTENT_TYPE, file.metadata.mimetype()), (CACHE_CONTROL, caching)], file.data).into_response()
        }
        None if path == "index.html" => (StatusCode::NOT_FOUND, NOT_BUILT).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}
