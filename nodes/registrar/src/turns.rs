//! Each worker's calls are relayed one after another.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use tokio::sync::{Mutex, OwnedMutexGuard};
use veilpay_payroll::Employee;

/// With the one that has its turn. More than a day's calls.
const MOST_WAITING: usize = 64;

#[derive(Default)]
pub struct Turns(parking_lot::Mutex<HashMap<Employee, Weak<Mutex<()>>>>);

impl Turns {
    /// Waits for the worker's earlier calls. `None` if too many wait already.
    pub async fn take(&self, worker: Employee) -> Option<OwnedMutexGuard<()>> {
        let line = {
            let mut lines = self.0.lock();
            lines.retain(|_, line| line.strong_count() != 0);
            let line = lines.get(&worker).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(worker, Arc::downgrade(&line));
            line
        };
        if Arc::strong_count(&line) > MOST_WAITING { None } else { Some(line.lock_owned().await) }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use veilpay_protocol::Address;

    use super::*;

    #[tokio::test]
    async fn a_call_waits_for_its_own_workers_earlier_ones_and_only_so_many_wait() {
        let [ann, bob] = [1, 2].map(|it| Employee { firm: Address::ZERO, account: Address::repeat_byte(it) });
        let (turns, mut context) = (Turns::default(), Context::from_waker(Waker::noop()));
        let first = turns.take(ann).await;
        let mut copies = Vec::from_iter((1..MOST_WAITING).map(|_| Box::pin(turns.take(ann))));
        assert!(copies.iter_mut().all(|copy| copy.as_mut().poll(&mut context).is_pending()));
        assert!(turns.take(ann).await.is_none() && turns.take(bob).await.is_some());
        drop(first);
        assert!(matches!(copies[0].as_mut().poll(&mut context), Poll::Ready(Some(_))));
    }
}
