//! Stamps shares with the ledger's finalized height, without holding them up.
//!
//! A height that was polled before a share left could be older than the node's own, and would accuse an
//! honest node. So the ledger is asked afterwards, once for all the shares that have gathered. The log also
//! records when it first saw each block final, from which the checker tells whether a stamp came too late.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U64;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use veilpay_chain::{Rpc, RpcError, Tag};
use veilpay_checker::{Record, Recorder, Released};

use super::finality::{Finality, Reply};

const ASK_EVERY: Duration = Duration::from_millis(20);
/// How long the last shares of a run wait for replicas that have not replied.
const FLUSH_PATIENCE: Duration = Duration::from_secs(10);

struct Shares {
    at_ms: u64,
    key_node: u8,
    tampered: bool,
    released: Vec<Released>,
}

struct Stamper {
    finality: Mutex<Finality<Shares>>,
    pushed: Notify,
    recorder: Recorder,
}

#[derive(Clone)]
pub struct ShareLog {
    stamper: Arc<Stamper>,
    _asking: Arc<AbortOnDropHandle<()>>,
}

impl ShareLog {
    pub fn spawn(ledger: &Rpc, recorder: Recorder) -> Self {
        let replicas = ledger.each_endpoint();
        let count = replicas.len();
        Self::asking(count, move |index| ask(replicas[index].clone(), count == 1), recorder)
    }

    /// `ask` calls one of so many replicas.
    pub(super) fn asking<F: Future<Output = Reply> + Send + 'static>(
        replicas: usize,
        ask: impl Fn(usize) -> F + Send + 'static,
        recorder: Recorder,
    ) -> Self {
        let finality = Mutex::new(Finality::new(replicas));
        let stamper = Arc::new(Stamper { finality, pushed: Notify::new(), recorder });
        let asking = AbortOnDropHandle::new(tokio::spawn(stamper.clone().run(ask)));
        Self { stamper, _asking: Arc::new(asking) }
    }

    pub fn push(&self, at_ms: u64, key_node: u8, tampered: bool, released: Vec<Released>) {
        self.stamper.finality.lock().push(Shares { at_ms, key_node, tampered, released });
        self.stamper.pushed.notify_one();
    }

    /// Returns once all that was pushed is with the recorder, even if the ledger is gone.
    pub async fn flush(&self) {
        let finality = &self.stamper.finality;
        let (round, deadline) = (finality.lock().next_round(), Instant::now() + FLUSH_PATIENCE);
        while !finality.lock().is_settled_through(round) && Instant::now() < deadline {
            sleep(ASK_EVERY).await;
        }
        self.stamper.record(finality.lock().give_up_through(round));
    }
}

impl Stamper {
    async fn run<F: Future<Output = Reply> + Send + 'static>(self: Arc<Self>, ask: impl Fn(usize) -> F) {
        let mut calls = JoinSet::new();
        loop {
            while self.finality.lock().is_idle() {
                self.pushed.notified().await;
            }
            let (round, replicas) = self.finality.lock().begin_round();
            for index in replicas {
                let (stamper, reply) = (self.clone(), ask(index));
                calls.spawn(async move { stamper.on_reply(index, round, reply.await) });
            }
            sleep(ASK_EVERY).await;
            while calls.try_join_next().is_some() {}
        }
    }

    /// It records under the lock, so that a flush cannot return in between.
    fn on_reply(&self, index: usize, round: u64, reply: Reply) {
        let mut finality = self.finality.lock();
        let seen_before = finality.seen();
        let stamped = finality.on_reply(index, round, reply);
        if finality.seen() > seen_before {
            self.recorder.record(Record::SeenFinal { number: finality.seen() });
        }
        self.record(stamped);
    }

    fn record(&self, stamped: Vec<(u64, Vec<Shares>)>) {
        for (finalized, shares) in stamped {
            for Shares { at_ms, key_node, tampered, released } in shares {
                self.recorder.record_at(at_ms, Record::Shares { key_node, finalized, tampered, released });
            }
        }
    }
}

/// A lone endpoint may be any ledger's, and has only the standard call.
async fn ask(replica: Rpc, is_alone: bool) -> Reply {
    let heights = if is_alone {
        replica.header(Tag::Finalized).await.map(|header| [header.number; 2])
    } else {
        let range = replica.request::<[U64; 2]>("ledger_getFinalizedRange", json!([])).await;
        range.map(|range| range.map(|height| height.to()))
    };
    match heights {
        Ok([finalized, ceiling]) => Reply::Heights { finalized, ceiling },
        Err(RpcError::Unreachable(_)) => Reply::Gone,
        Err(_) => Reply::Silent,
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use tokio::net::TcpListener;
    use veilpay_checker::Entry;

    use super::*;

    /// Two replicas that call block 7 final, beside one that has just gone.
    async fn highest_when_one_has_gone(ceiling: u64) -> Option<u64> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let reply = json!({"id": 0, "result": [U64::from(7), U64::from(ceiling)]}).to_string();
        tokio::spawn(axum::serve(listener, Router::new().fallback(async || reply)).into_future());
        let dir = tempfile::tempdir().unwrap();
        let recorder = Recorder::create(dir.path(), "front").unwrap();
        let log =
            ShareLog::spawn(&Rpc::new(format!("{url},{url},http://127.0.0.1:1")).unwrap(), recorder.clone());
        log.push(0, 0, false, Vec::new());
        log.flush().await;
        recorder.flush().unwrap();
        let (mut seen, mut stamp) = (None, None);
        let visit = |Entry { record, .. }| match record {
            Record::SeenFinal { number } => seen = Some(number),
            Record::Shares { finalized, .. } => stamp = Some(finalized),
            _ => {}
        };
        veilpay_checker::read(dir.path(), visit).unwrap();
        assert_eq!(seen, Some(7), "a ceiling is no sighting");
        stamp
    }

    #[tokio::test]
    async fn a_replica_that_has_gone_is_credited_only_with_blocks_that_another_has_logged() {
        assert_eq!(highest_when_one_has_gone(7).await, Some(7));
        assert_eq!(highest_when_one_has_gone(8).await, Some(8));
    }
}
