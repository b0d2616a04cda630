//! An alert on a metric that nobody exports never fires, and nobody notices.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep};
use veilpay_localnet::Options;
use veilpay_node::http;

use crate::support::network::{PATIENCE, TestNet};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

/// Each metric that the rules or the dashboard name, with its label selector if it has one.
fn series_in_rules() -> BTreeSet<&'static str> {
    let words = RULES.split([' ', '\n', '(', ')', '[']).chain(DASHBOARD.split([' ', '"', '(', ')', '[']));
    words.filter(|word| word.starts_with("veilpay_")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_healthy_network_exports_every_series_that_the_alerts_name() {
    let net = TestNet::start(Options::small()).await;
    let mut missing = series_in_rules();
    assert!(
        missing.contains(r#"veilpay_ready{role="keynode"}"#),
        "the rules are not understood: {missing:?}"
    );

    // Nothing has gone wrong yet, but `increase` misses a counter's first step unless it saw the zero.
    let deadline = Instant::now() + PATIENCE;
    while !missing.is_empty() {
        assert!(Instant::now() < deadline, "no node exports {missing:?}");
        sleep(Duration::from_millis(500)).await;
        for node in net.plan().nodes() {
            let page = http::client().get(node.direct_url() + "/metrics").send().await.unwrap();
            let page = page.error_for_status().unwrap().text().await.unwrap();
            missing.retain(|series| !page.lines().any(|line| is_sample_of(line, series)));
        }
    }
}

fn is_sample_of(line: &str, series: &str) -> bool {
    line.strip_prefix(series).is_some_and(|rest| rest.starts_with([' ', '{']))
}
