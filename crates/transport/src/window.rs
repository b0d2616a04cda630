//! Keeps a backlog of calls at their caller, where waiting costs the server nothing, and neither does giving up.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// So many calls may be without the beginning of a reply. A gateway begins one within a quarter of a second of a call's
/// turn, so this carries thousands a second at any distance.
pub const WINDOW_CALLS: usize = 1_024;

/// Which waiting call gets a place that has become free.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// The one that has waited longest.
    OldestFirst,
    /// For copies of calls that wait at other servers. The oldest are about to be answered there.
    NewestFirst,
}

/// Bounds the calls that one server has yet to take on.
#[derive(Debug)]
pub struct Window(Arc<Mutex<Places>>);

#[derive(Debug)]
struct Places {
    order: Order,
    free: usize,
    arrivals: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Place>>,
}

/// One call's place in a [`Window`]. Dropping it passes it on.
#[derive(Debug)]
pub struct Place(Arc<Mutex<Places>>);

/// Takes a call that is given up out of the line.
struct Waiter<'a>(&'a Window, u64);

impl Window {
    /// With [`WINDOW_CALLS`] places.
    pub fn new(order: Order) -> Self {
        Self(Arc::new(Mutex::new(Places {
            order,
            free: WINDOW_CALLS,
            arrivals: 0,
            waiting: BTreeMap::new(),
        })))
    }

    /// Waits for a place.
    pub async fn enter(&self) -> Place {
        let (_waiter, given) = {
            let places = &mut *self.0.lock();
            if places.free > 0 {
                places.free -= 1;
                return Place(self.0.clone());
            }
            let (give, given) = oneshot::channel();
            places.arrivals += 1;
            places.waiting.insert(places.arrivals, give);
            (Waiter(self, places.arrivals), given)
        };
        given.await.expect("a waiter gets a place before it is removed")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.0.lock();
        let next = match places.order {
            Order::OldestFirst => places.waiting.pop_first(),
            Order::NewestFirst => places.waiting.pop_last(),
        };
        let Some((_, next)) = next else { return places.free += 1 };
        drop(places);
        // If that call has just been given up, the place is dropped again.
        _ = next.send(Self(self.0.clone()));
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.0.lock().waiting.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn poll(call: &mut Pin<Box<impl Future<Output = Place>>>) -> Option<Place> {
        let Poll::Ready(place) = call.as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            return None;
        };
        Some(place)
    }

    #[test]
    fn a_free_place_goes_to_the_oldest_or_the_newest_and_none_is_lost_to_a_call_that_is_given_up() {
        for (order, next) in [(Order::OldestFirst, 0), (Order::NewestFirst, 2)] {
            let window = Window::new(order);
            let mut taken =
                Vec::from_iter((0..WINDOW_CALLS).map(|_| poll(&mut Box::pin(window.enter())).unwrap()));
            let mut waiting = Vec::from_iter((0..3).map(|_| Box::pin(window.enter())));
            assert!(waiting.iter_mut().all(|call| poll(call).is_none()));
            taken.pop();
            assert!(poll(&mut waiting[1]).is_none() && poll(&mut waiting[next]).is_some());
            drop((waiting, taken));
            let places = window.0.lock();
            assert_eq!((places.free, places.waiting.len()), (WINDOW_CALLS, 0));
        }
    }
}
