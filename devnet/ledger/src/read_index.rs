//! Holds a read of `finalized` until this node shows all that any node had called final when the read came.
//!
//! This is Raft's read index. One question to the leader, or to a mirror's source, serves all reads that came before it.

use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout};

use crate::chain::Chain;

/// A read may wait for the question before its own too, and replicas must answer each other within a second.
const PATIENCE: Duration = Duration::from_secs(2);
/// Bounds the work that readers can make for the leader.
const ASK_AT_MOST_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
struct Answer {
    asked_at: Instant,
    /// No node had called a higher block final. `None` if nobody could say.
    finalized: Option<u64>,
}

#[derive(Default)]
pub struct ReadIndex {
    wanted: Notify,
    newest: watch::Sender<Option<Answer>>,
}

impl ReadIndex {
    /// Says whether `chain` got that far in time.
    pub async fn reach(&self, chain: &Chain) -> bool {
        let (came_at, mut newest) = (Instant::now(), self.newest.subscribe());
        self.wanted.notify_one();
        let reached = async {
            let answer = *newest.wait_for(|it| it.is_some_and(|it| it.asked_at >= came_at)).await.ok()?;
            let finalized = answer?.finalized?;
            Some(chain.when(|view| view.finalized() >= finalized).await)
        };
        matches!(timeout(PATIENCE, reached).await, Ok(Some(_)))
    }

    /// Never ends.
    pub async fn keep_asking<F: Future<Output = anyhow::Result<u64>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> anyhow::Result<()> {
        loop {
            self.wanted.notified().await;
            let asked_at = Instant::now();
            let finalized = timeout(PATIENCE, ask()).await.ok().and_then(Result::ok);
            self.newest.send_replace(Some(Answer { asked_at, finalized }));
            sleep_until((asked_at + ASK_AT_MOST_EVERY).into()).await;
        }
    }
}
