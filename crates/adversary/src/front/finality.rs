//! The highest block that any of the ledger's replicas calls final. A key node may have asked any of them.

use std::time::Duration;

use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use veilpay_chain::{Rpc, RpcError, Tag};

const PATIENCE: Duration = Duration::from_secs(1);

struct Replica {
    rpc: Rpc,
    answered_last_time: bool,
    /// A call that a frozen replica has yet to answer. It is not waited for twice.
    overdue: Option<JoinHandle<Result<u64, RpcError>>>,
}

impl Replica {
    async fn finalized(&mut self) -> Option<u64> {
        if self.overdue.as_ref().is_some_and(|call| !call.is_finished()) {
            return None;
        }
        let rpc = self.rpc.clone();
        let call =
            self.overdue.insert(tokio::spawn(async move { Ok(rpc.header(Tag::Finalized).await?.number) }));
        timeout(PATIENCE, call).await.ok()?.ok()?.ok()
    }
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
        let heights = join_all(self.replicas.iter_mut().map(Replica::finalized)).await;
        let heard = *heights.iter().flatten().max()?;
        let mut one_has_gone = false;
        for (replica, height) in self.replicas.iter_mut().zip(heights) {
            one_has_gone |= replica.answered_last_time && height.is_none();
            replica.answered_last_time = height.is_some();
        }
        // A leader may have shown one more block, which the others have but learn to be committed only later.
        self.highest = self.highest.max(heard + u64::from(one_has_gone));
        Some(self.highest)
    }
}
