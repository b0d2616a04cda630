//! What the tasks of a running node share.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::lanes::Lanes;
use crate::metrics::Metrics;
use crate::mirror::Mirror;
use crate::producer::Inbox;
use crate::replica::Replica;
use crate::thread_pool::ThreadPool;

pub struct Node {
    pub chain: Chain,
    pub inbox: Arc<Inbox>,
    /// A lone node is neither of these.
    pub replica: Option<Arc<Replica>>,
    pub mirror: Option<Arc<Mirror>>,
    pub execution_threads: Arc<ThreadPool>,
    /// Until this is set the node answers no client: it might show them less than it once did.
    pub ready: watch::Sender<bool>,
    pub metrics: Metrics,
    pub lanes: Arc<Lanes>,
    pub shutdown: CancellationToken,
}

impl Node {
    pub fn new(chain: Chain, execution_threads: usize) -> Self {
        Self {
            inbox: Arc::new(Inbox::new(chain.clone())),
            chain,
            replica: None,
            mirror: None,
            execution_threads: Arc::new(ThreadPool::new("execution", execution_threads)),
            ready: watch::Sender::new(false),
            metrics: Metrics::default(),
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

    pub fn out_of_touch_for(&self) -> Duration {
        let of_mirror = self.mirror.as_deref().map(Mirror::out_of_touch_for);
        self.replica.as_deref().map(Replica::out_of_touch_for).or(of_mirror).unwrap_or_default()
    }
}
