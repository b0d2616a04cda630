//! Tells a connection that is in use from one that only takes up a place.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::sleep;

#[derive(Default)]
pub struct Activity {
    seen: AtomicBool,
}

/// Held while a request is being answered.
pub struct Busy(Arc<Activity>);

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.seen.store(true, Ordering::Relaxed);
    }
}

impl Activity {
    pub fn begin(self: &Arc<Self>) -> Busy {
        Busy(self.clone())
    }

    pub fn is_busy(self: &Arc<Self>) -> bool {
        self.open_requests() > 0
    }

    pub fn open_requests(self: &Arc<Self>) -> usize {
        Arc::strong_count(self) - 1
    }

    /// Returns after a whole `period` in which no request was being answered.
    pub async fn silence(self: &Arc<Self>, period: Duration) {
        loop {
            sleep(period).await;
            let busy = self.is_busy();
            if !self.seen.swap(false, Ordering::Relaxed) && !busy {
                return;
            }
        }
    }
}
