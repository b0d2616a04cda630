//! The highest block that any of the ledger's replicas calls final. A key node may have asked any of them.

use std::time::Duration;

use alloy_primitives::U64;
use futures::future::join_all;
use serde_json::json;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use veilpay_chain::{Rpc, RpcError, Tag};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Heights {
    finalized: u64,
    /// What is final if all that the replica has logged is committed.
    ceiling: u64,
}

struct Replica {
    rpc: Rpc,
    answered_last_time: bool,
    /// A call that a frozen replica has yet to answer. It is not waited for twice.
    overdue: Option<JoinHandle<Result<Heights, RpcError>>>,
}

impl Replica {
    async fn heights(&mut self, is_alone: bool) -> Option<Heights> {
        if self.overdue.as_ref().is_some_and(|call| !call.is_finished()) {
            return None;
        }
        let call = self.overdue.insert(tokio::spawn(ask(self.rpc.clone(), is_alone)));
        timeout(PATIENCE, call).await.ok()?.ok()?.ok()
    }
}

/// A lone endpoint may be any ledger's, and has only the standard call.
async fn ask(rpc: Rpc, is_alone: bool) -> Result<Heights, RpcError> {
    let [finalized, ceiling] = if is_alone {
        [rpc.header(Tag::Finalized).await?.number; 2]
    } else {
        rpc.request::<[U64; 2]>("ledger_getFinalizedRange", json!([])).await?.map(|height| height.to())
    };
    Ok(Heights { finalized, ceiling })
}

pub struct Finality {
    replicas: Vec<Replica>,
    highest: u64,
}

impl Finality {
    pub fn new(ledger: &Rpc) -> Self {
        let replica = |rpc| Replica { rpc, answered_last_time: true, overdue: None };
        Self { replicas: ledger.each_endpoint().into_iter().map(replica).collect(), highest: 0 }
    }

    /// `None` if no replica answers.
    pub async fn highest(&mut self) -> Option<u64> {
        let is_alone = self.replicas.len() == 1;
        let answers = join_all(self.replicas.iter_mut().map(|replica| replica.heights(is_alone))).await;
        let mut one_has_gone = false;
        for (replica, answer) in self.replicas.iter_mut().zip(&answers) {
            one_has_gone |= replica.answered_last_time && answer.is_none();
            replica.answered_last_time = answer.is_some();
        }
        // A leader may have shown a block that the others have logged, and learn only later to be committed.
        let height = |heights: &Heights| if one_has_gone { heights.ceiling } else { heights.finalized };
        self.highest = self.highest.max(answers.iter().flatten().map(height).max()?);
        Some(self.highest)
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use tokio::net::TcpListener;

    use super::*;

    /// Two replicas that call block 7 final, beside one that has just gone.
    async fn highest_when_one_has_gone(ceiling: u64) -> Option<u64> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let reply = json!({"id": 0, "result": [U64::from(7), U64::from(ceiling)]}).to_string();
        tokio::spawn(axum::serve(listener, Router::new().fallback(async || reply)).into_future());
        Finality::new(&Rpc::new(format!("{url},{url},http://127.0.0.1:1")).unwrap()).highest().await
    }

    #[tokio::test]
    async fn a_replica_that_has_gone_is_credited_only_with_blocks_that_another_has_logged() {
        assert_eq!(highest_when_one_has_gone(7).await, Some(7));
        assert_eq!(highest_when_one_has_gone(8).await, Some(8));
    }
}
