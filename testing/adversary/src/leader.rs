//! Finds out which of the ledger's replicas a scenario means. Its node 0 is whichever leads at that moment.

use std::time::Duration;

use futures::future::select_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use veilpay_localnet::{NodeId, Plan, Role};

/// Faults that begin together must agree on the numbering, though the first may have killed the leader.
const TOGETHER: Duration = Duration::from_millis(250);
/// Longer than an election. With no majority there is no leader, and the last one stands in.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LeaderFinder {
    last: Mutex<(usize, Option<Instant>)>,
}

impl LeaderFinder {
    /// The replica that is `rank` seats after the leader.
    pub async fn replica(&self, plan: &Plan, rank: usize) -> NodeId {
        let (count, mut last) = (plan.nodes_of(Role::Ledger).count(), self.last.lock().await);
        if count > 1 && last.1.is_none_or(|found_at| found_at.elapsed() > TOGETHER) {
            let urls: Vec<_> = plan.nodes_of(Role::Ledger).map(|node| node.direct_url()).collect();
            *last = (timeout(PATIENCE, find(&urls)).await.unwrap_or(last.0), Some(Instant::now()));
        }
        NodeId { role: Role::Ledger, index: (last.0 + rank) % count.max(1) }
    }
}

/// Waits until one of the replicas says that it leads, and gives its seat.
pub async fn find(replicas: &[String]) -> usize {
    let http = veilpay_node::http::client();
    let asks = replicas.iter().enumerate().map(|(seat, url)| {
        let (http, url) = (&http, format!("{url}/leader"));
        Box::pin(async move {
            while !http.get(&url).send().await.is_ok_and(|reply| reply.status().is_success()) {
                sleep(RETRY_AFTER).await;
            }
            seat
        })
    });
    select_all(asks).await.0
}
