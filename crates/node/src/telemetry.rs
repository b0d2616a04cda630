//! Logs and Prometheus metrics. Roles use the macros of `tracing` and `metrics` directly.

use std::{
    io::{IsTerminal, stderr},
    sync::LazyLock,
    thread,
    time::Duration,
};

use axum::{Router, routing::get};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tracing_subscriber::EnvFilter;

use crate::log_queue::{flush_logs, queued_stderr};

const BUCKETS_S: [f64; 14] = [0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1., 2., 5., 8., 10., 20., 60., 300.];

static PROMETHEUS: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let builder = PrometheusBuilder::new().set_buckets(&BUCKETS_S).expect("the buckets are not empty");
    let recorder = builder.build_recorder();
    let handle = recorder.handle();
    if metrics::set_global_recorder(recorder).is_err() {
        tracing::warn!("another metrics recorder is installed; /metrics will be empty");
    }
    // Histogram samples pile up until they are drained, and nobody may be scraping this node.
    let upkeep = handle.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(Duration::from_secs(5));
            upkeep.run_upkeep();
        }
    });
    handle
});

/// Logs to standard error: text for a terminal, otherwise one JSON object a line. No line waits to be written,
/// so call [`flush_logs`] before the process ends.
/// `VEILPAY_LOG` overrides `default_filter`, as in `VEILPAY_LOG=info,veilpay_operator=debug`.
pub fn init_logs(default_filter: &str) {
    let filter = EnvFilter::try_from_env("VEILPAY_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        flush_logs();
        report_panic(panic);
    }));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(queued_stderr)
        .log_internal_errors(false);
    // An error means that logging is already set up, as it is from a process's second test on.
    let _ = if stderr().is_terminal() { logs.try_init() } else { logs.json().flatten_event(true).try_init() };
}

/// Starts recording. Metrics that are touched before this are lost.
pub(crate) fn init_metrics() {
    LazyLock::force(&PROMETHEUS);
}

/// `GET /metrics`, for a server that has no [`Context`](crate::Context).
pub fn metrics_routes() -> Router {
    init_metrics();
    Router::new().route("/metrics", get(async || PROMETHEUS.render()))
}
