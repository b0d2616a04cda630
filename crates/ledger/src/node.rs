//! What the tasks of a running node share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinError;
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::metrics::Metrics;
use crate::mirror::Peer;
use crate::producer::Inbox;

const MAX_REQUEST_BYTES_IN_FLIGHT: usize = 1 << 30;
const MAX_REPLY_BYTES_IN_THE_MAKING: usize = 1 << 30;
const MAX_WEBSOCKETS: usize = 4_096;
/// A mirror in good health hears from its producer at least every two seconds.
const STALE_AFTER: Duration = Duration::from_secs(5);

pub enum Role {
    Producer(Arc<Inbox>),
    Mirror { producer: Peer },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// A producer that has not yet heard from all its mirrors. It serves no blocks.
    Restoring,
    /// It serves other ledger nodes, but no clients: it might show them less than it once did.
    CatchingUp,
    Ready,
}

pub struct Node {
    pub chain: Chain,
    pub role: Role,
    pub stage: watch::Sender<Stage>,
    /// When a mirror last knew that it had all that the producer had.
    pub level_at: Mutex<Instant>,
    pub metrics: Metrics,
    pub lanes: Lanes,
    pub request_bytes: Semaphore,
    pub reply_bytes: Semaphore,
    pub websockets: Arc<Semaphore>,
    pub shutdown: CancellationToken,
}

impl Node {
    pub fn new(chain: Chain, role: Role) -> Self {
        let stage = match role {
            Role::Producer(_) => Stage::Restoring,
            Role::Mirror { .. } => Stage::CatchingUp,
        };
        Self {
            chain,
            role,
            stage: watch::Sender::new(stage),
            level_at: Mutex::new(Instant::now()),
            metrics: Metrics::default(),
            lanes: Lanes::new(),
            request_bytes: Semaphore::new(MAX_REQUEST_BYTES_IN_FLIGHT),
            reply_bytes: Semaphore::new(MAX_REPLY_BYTES_IN_THE_MAKING),
            websockets: Arc::new(Semaphore::new(MAX_WEBSOCKETS)),
            shutdown: CancellationToken::new(),
        }
    }

    pub fn stage(&self) -> Stage {
        *self.stage.borrow()
    }

    /// Whether the chain may have moved on, or to another fork, without this node.
    pub fn is_stale(&self) -> bool {
        self.inbox().is_none() && self.level_at.lock().elapsed() > STALE_AFTER
    }

    pub fn inbox(&self) -> Option<&Arc<Inbox>> {
        match &self.role {
            Role::Producer(inbox) => Some(inbox),
            Role::Mirror { .. } => None,
        }
    }
}

/// Blocking work by kind, so that a flood of one kind cannot hold up another.
pub struct Lanes {
    pub submissions: Lane,
    pub reads: Lane,
    pub raw_receipts: Lane,
    pub simulations: Lane,
    pub searches: Lane,
    pub mirrors: Lane,
}

impl Lanes {
    fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 32);
        let lane = |threads| Lane(Arc::new(Semaphore::new(threads)));
        Self {
            submissions: lane(cores),
            reads: lane(64),
            raw_receipts: lane(64),
            simulations: lane(cores),
            searches: lane(cores / 2),
            mirrors: lane(8),
        }
    }
}

pub struct Lane(Arc<Semaphore>);

impl Lane {
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        // The work keeps the permit: a caller that hangs up does not stop it.
        let permit = self.0.clone().acquire_owned().await;
        tokio::task::spawn_blocking(move || (work(), permit).0).await
    }
}
