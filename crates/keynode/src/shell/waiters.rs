//! Wakes the calls that wait for a request, and no others, so that parked requests cost nothing while they wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use veilpay_protocol::RequestId;

#[derive(Default)]
pub struct Waiters {
    /// By request and call, so that a call leaves cheaply however many others name the same request.
    waiting: Mutex<BTreeMap<(RequestId, u64), Arc<Notify>>>,
    calls: AtomicU64,
    everyone: watch::Sender<()>,
}

/// One call's place among the waiters. It misses no news from the moment that it is made.
pub struct Waiter {
    waiters: Arc<Waiters>,
    call: u64,
    ids: Vec<RequestId>,
    own: Arc<Notify>,
    everyone: watch::Receiver<()>,
}

impl Waiters {
    pub fn register(self: &Arc<Self>, ids: Vec<RequestId>) -> Waiter {
        let (call, own) = (self.calls.fetch_add(1, Ordering::Relaxed), Arc::new(Notify::new()));
        self.waiting.lock().extend(ids.iter().map(|&id| ((id, call), own.clone())));
        Waiter { waiters: self.clone(), call, ids, own, everyone: self.everyone.subscribe() }
    }

    pub fn wake(&self, ids: &[RequestId]) {
        let waiting = self.waiting.lock();
        ids.iter()
            .flat_map(|&id| waiting.range((id, 0)..=(id, u64::MAX)))
            .for_each(|(_, call)| call.notify_one());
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
        let mut waiting = self.waiters.waiting.lock();
        self.ids.iter().for_each(|&id| _ = waiting.remove(&(id, self.call)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_call_hears_of_its_own_requests_and_of_the_chain_even_between_waits_and_leaves_nothing_behind() {
        let (waiters, [a, b]) = (Arc::<Waiters>::default(), [1, 2].map(RequestId::repeat_byte));
        let mut calls = [vec![a, a], vec![a, b], vec![b]].map(|ids| waiters.register(ids));
        let mut woken = || calls.each_mut().map(|call| call.news().now_or_never().is_some());
        waiters.wake(&[a]);
        assert_eq!([woken(), woken()], [[true, true, false], [false; 3]]);
        waiters.wake_all();
        assert_eq!(woken(), [true; 3]);
        drop(calls);
        assert!(waiters.waiting.lock().is_empty());
    }
}
