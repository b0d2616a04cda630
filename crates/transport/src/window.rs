//! Keeps a backlog of calls at their caller, where waiting costs the server nothing, and neither does giving up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// So many first calls may be without the beginning of a reply, and as many copies. A gateway begins one within a
/// quarter of a second of a call's turn, so this carries thousands a second at any distance.
pub const WINDOW_CALLS: usize = 1_024;
/// A server that takes longer than this to begin a reply has a backlog. Each such reply takes a place from first calls,
/// and each quicker one gives it back.
const SLOW: Duration = Duration::from_millis(600);
/// First calls keep so many. Until they have all back, copies have no more: a server with a backlog gives those one
/// turn in sixteen, and would receive the rest only to see them given up.
const LEAST_CALLS: usize = WINDOW_CALLS / 16;

/// Bounds the calls that one server has yet to take on.
///
/// First calls go oldest first. Copies of calls that wait at other servers go newest first, since the oldest are about
/// to be answered there.
#[derive(Debug, Default)]
pub struct Window(Arc<Mutex<Lines>>);

#[derive(Debug, Default)]
struct Lines {
    /// Of first calls, and of copies.
    lines: [Line; 2],
    arrivals: u64,
    /// The places that first calls have lost.
    lost: usize,
}

#[derive(Debug, Default)]
struct Line {
    taken: usize,
    waiting: BTreeMap<u64, oneshot::Sender<Place>>,
}

/// One call's place in a [`Window`]. Dropping it passes it on.
#[derive(Debug)]
pub struct Place {
    window: Window,
    is_copy: bool,
    since: Instant,
}

/// Takes a call that is given up out of its line.
struct Waiter<'a>(&'a Window, bool, u64);

impl Window {
    /// Waits for a place.
    pub async fn enter(&self, is_copy: bool) -> Place {
        let (give, given) = oneshot::channel();
        let _waiter = {
            let Lines { lines, arrivals, .. } = &mut *self.0.lock();
            *arrivals += 1;
            lines[usize::from(is_copy)].waiting.insert(*arrivals, give);
            Waiter(self, is_copy, *arrivals)
        };
        self.let_in(is_copy);
        given.await.expect("a waiter gets a place before it is removed")
    }

    fn let_in(&self, is_copy: bool) {
        let next = || {
            let Lines { lines, lost, .. } = &mut *self.0.lock();
            let Line { taken, waiting } = &mut lines[usize::from(is_copy)];
            (*taken < if is_copy && *lost > 0 { LEAST_CALLS } else { WINDOW_CALLS - *lost }).then_some(())?;
            let (_, call) = if is_copy { waiting.pop_last() } else { waiting.pop_first() }?;
            *taken += 1;
            Some(call)
        };
        while let Some(call) = next() {
            // If that call has just been given up, the place is dropped again.
            _ = call.send(Place { window: Self(self.0.clone()), is_copy, since: Instant::now() });
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        {
            let Lines { lines, lost, .. } = &mut *self.window.0.lock();
            lines[usize::from(self.is_copy)].taken -= 1;
            if !self.is_copy {
                let change = if self.since.elapsed() > SLOW { 1 } else { -1 };
                *lost = lost.saturating_add_signed(change).min(WINDOW_CALLS - LEAST_CALLS);
            }
        }
        self.window.let_in(self.is_copy);
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let Self(window, is_copy, arrival) = *self;
        window.0.lock().lines[usize::from(is_copy)].waiting.remove(&arrival);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn poll(call: &mut Pin<Box<impl Future<Output = Place>>>) -> Option<Place> {
        let polled = call.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        if let Poll::Ready(place) = polled { Some(place) } else { None }
    }

    fn fill(window: &Window, is_copy: bool) -> Vec<Place> {
        std::iter::from_fn(|| poll(&mut Box::pin(window.enter(is_copy)))).collect()
    }

    #[test]
    fn a_free_place_goes_to_the_oldest_call_or_the_newest_copy_and_none_is_lost_to_one_that_is_given_up() {
        for (is_copy, next) in [(false, 0), (true, 2)] {
            let window = Window::default();
            let mut taken = fill(&window, is_copy);
            let mut waiting = Vec::from_iter((0..3).map(|_| Box::pin(window.enter(is_copy))));
            assert!(waiting.iter_mut().all(|call| poll(call).is_none()));
            taken.pop().unwrap().since += Duration::from_secs(3_600);
            assert!(poll(&mut waiting[1]).is_none() && poll(&mut waiting[next]).is_some());
            drop((waiting, taken));
            let Line { taken, waiting } = &window.0.lock().lines[usize::from(is_copy)];
            assert_eq!((*taken, waiting.len()), (0, 0));
        }
    }

    #[test]
    fn a_server_gets_few_calls_and_copies_while_it_is_slow_and_all_once_it_is_quick_again() {
        let window = Window::default();
        let end_all = |since| fill(&window, false).into_iter().map(|mut place| place.since = since).count();
        let (long_ago, just_now) = (Instant::now() - 2 * SLOW, Instant::now() + Duration::from_secs(3_600));
        assert_eq!(end_all(long_ago), WINDOW_CALLS);
        assert_eq!(fill(&window, true).len(), LEAST_CALLS);
        assert_eq!([(); 5].map(|()| end_all(just_now)), [1, 2, 4, 8, 16].map(|times| times * LEAST_CALLS));
        assert_eq!(fill(&window, true).len(), WINDOW_CALLS);
    }
}
