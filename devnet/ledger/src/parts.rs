//! What the tasks of any node share, whether it is alone, a replica or a mirror.

use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::lanes::Lanes;
use crate::metrics::Metrics;
use crate::producer::Inbox;
use crate::thread_pool::ThreadPool;
use crate::witness::Witnesses;

pub struct Parts {
    pub chain: Chain,
    pub inbox: Arc<Inbox>,
    pub execution_threads: Arc<ThreadPool>,
    /// Until this is set the node answers no client: it might show them less than it once did.
    pub ready: watch::Sender<bool>,
    pub metrics: Metrics,
    pub witnesses: Witnesses,
    pub lanes: Arc<Lanes>,
    pub shutdown: CancellationToken,
}

impl Parts {
    pub fn new(chain: Chain, witnesses: Witnesses, execution_threads: usize) -> Self {
        Self {
            inbox: Arc::new(Inbox::new(chain.clone())),
            chain,
            execution_threads: Arc::new(ThreadPool::new("execution", execution_threads)),
            ready: watch::Sender::new(false),
            metrics: Metrics::default(),
            witnesses,
            lanes: Arc::new(Lanes::new()),
            shutdown: CancellationToken::new(),
        }
    }

    pub fn is_ready(&self) -> bool {
        *self.ready.borrow()
    }

    pub fn mark_ready(&self) {
        if !self.ready.send_replace(true) {
            tracing::info!(finalized = self.chain.view().finalized(), "ledger ready");
        }
    }
}
