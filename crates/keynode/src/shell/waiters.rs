//! Wakes the calls that wait for a request, and no others, so that parked requests cost nothing while they wait.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use veilpay_protocol::RequestId;

#[derive(Default)]
pub struct Waiters {
    by_request: Mutex<HashMap<RequestId, Vec<Arc<Notify>>>>,
    everyone: watch::Sender<()>,
}

/// One call's place among the waiters. It misses no news from the moment that it is made.
pub struct Waiter {
    waiters: Arc<Waiters>,
    ids: Vec<RequestId>,
    own: Arc<Notify>,
    everyone: watch::Receiver<()>,
}

impl Waiters {
    pub fn register(self: &Arc<Self>, mut ids: Vec<RequestId>) -> Waiter {
        ids.sort_unstable();
        ids.dedup();
        let (own, mut by_request) = (Arc::new(Notify::new()), self.by_request.lock());
        ids.iter().for_each(|&id| by_request.entry(id).or_default().push(own.clone()));
        Waiter { waiters: self.clone(), ids, own, everyone: self.everyone.subscribe() }
    }

    pub fn wake(&self, ids: &[RequestId]) {
        let by_request = self.by_request.lock();
        ids.iter().filter_map(|id| by_request.get(id)).flatten().for_each(|call| call.notify_one());
    }

    pub fn wake_all(&self) {
        self.everyone.send_replace(());
    }
}

impl Waiter {
    pub async fn news(&mut self) {
        tokio::select! {
            () = self.own.notified() => {}
            _ = self.everyone.changed() => {}
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut by_request = self.waiters.by_request.lock();
        for id in &self.ids {
            let Some(calls) = by_request.get_mut(id) else { continue };
            calls.retain(|call| !Arc::ptr_eq(call, &self.own));
            if calls.is_empty() {
                by_request.remove(id);
            }
        }
    }
}
