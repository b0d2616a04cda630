//! Bounds the calls in flight, since each holds an HTTP/1.1 connection.
//!
//! Each method has a limit of its own, so slow searches or simulations never keep a header or a transaction waiting.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::RpcError;

/// Enough for 640 calls a second over a round trip of 100 ms.
const MAX_CALLS_PER_METHOD: usize = 64;

#[derive(Debug, Default)]
pub(super) struct InFlight(Mutex<HashMap<String, Arc<Method>>>);

#[derive(Debug)]
struct Method {
    permits: Arc<Semaphore>,
    replies: AtomicU64,
}

/// The right to make one call, and to repeat it while it has no reply.
pub(super) struct Permit {
    method: Arc<Method>,
    _held: OwnedSemaphorePermit,
}

impl InFlight {
    /// Waits, in order of arrival, for as long as the calls ahead are answered at least once in every `silence`.
    pub async fn admit(&self, method: &str, silence: Duration) -> Result<Permit, RpcError> {
        let method = self.of(method);
        let mut acquire = pin!(method.permits.clone().acquire_owned());
        loop {
            let replies = method.replies.load(Relaxed);
            match timeout(silence, &mut acquire).await {
                Ok(held) => return Ok(Permit { method, _held: held.expect("it is never closed") }),
                Err(_) if method.replies.load(Relaxed) == replies => return Err(RpcError::TimedOut),
                Err(_) => {}
            }
        }
    }

    fn of(&self, method: &str) -> Arc<Method> {
        let mut methods = self.0.lock();
        if let Some(known) = methods.get(method) {
            return known.clone();
        }
        let new = Method { permits: Arc::new(Semaphore::new(MAX_CALLS_PER_METHOD)), replies: 0.into() };
        methods.entry(method.to_owned()).or_insert(Arc::new(new)).clone()
    }
}

impl Permit {
    pub fn answered(self) {
        self.method.replies.fetch_add(1, Relaxed);
    }
}
