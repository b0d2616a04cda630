//! Counts what the key nodes are asked. Each counts from its own start, so they are read every second: one that is
//! killed takes only its last moment with it.

use std::time::Duration;

use futures::future::join_all;
use serde::Deserialize;
use tokio::{task::JoinHandle, time::sleep};
use tokio_util::sync::CancellationToken;
use veilpay_node::Peer;

const READ_EVERY: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct AskMeter {
    stop: CancellationToken,
    counts: Vec<JoinHandle<u64>>,
}

/// The growth of a counter that falls back to zero when its process restarts.
struct Growth {
    last: u64,
    total: u64,
}

impl Growth {
    fn note(&mut self, reading: u64) {
        self.total += reading.checked_sub(self.last).unwrap_or(reading);
        self.last = reading;
    }
}

impl AskMeter {
    pub async fn start(key_nodes: Vec<Peer>) -> Self {
        let stop = CancellationToken::new();
        let firsts = join_all(key_nodes.iter().map(read)).await;
        let follow = |(key_node, first): (Peer, Option<u64>)| {
            let (stop, mut growth) = (stop.clone(), Growth { last: first.unwrap_or(0), total: 0 });
            tokio::spawn(async move {
                let mut is_last = false;
                while !is_last {
                    is_last = stop.run_until_cancelled(sleep(READ_EVERY)).await.is_none();
                    read(&key_node).await.into_iter().for_each(|asked| growth.note(asked));
                }
                growth.total
            })
        };
        Self { counts: key_nodes.into_iter().zip(firsts).map(follow).collect(), stop }
    }

    /// All that they were asked since the start, by anyone.
    pub async fn stop(self) -> u64 {
        self.stop.cancel();
        join_all(self.counts).await.into_iter().flatten().sum()
    }
}

async fn read(key_node: &Peer) -> Option<u64> {
    #[derive(Deserialize)]
    struct Status {
        asked: u64,
    }
    let body = key_node.get("/v1/status", STATUS_TIMEOUT).await.ok()?;
    serde_json::from_slice(&body).ok().map(|Status { asked }| asked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_key_node_was_asked_before_a_restart_still_counts() {
        let mut growth = Growth { last: 100, total: 0 };
        [130, 150, 0, 7, 2].into_iter().for_each(|reading| growth.note(reading));
        assert_eq!(growth.total, 50 + 7 + 2);
    }
}
