//! The HTTP/2 connections to one gateway.
//!
//! A connection starts its calls one at a time, and all of them share its window. So a client with very many calls
//! would queue them where neither it nor the gateway can tell a payslip from the rest, and needs more connections.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use veilpay_transport::http;

/// Each takes 1,024 calls. Further ones wait inside the HTTP library.
const MAX_CONNECTIONS: usize = 256;
/// Calls that can wait fill a connection this far before they use another, so that their replies share packets.
const PACKED_CALLS: usize = 128;

/// There are about as many connections as each has calls: one for a person, and 100 for 10,000 calls.
#[derive(Default)]
pub(crate) struct Connections {
    connector: http::Connector,
    open: Mutex<Vec<Open>>,
}

struct Open {
    http: Arc<http::Connection>,
    calls: usize,
}

/// One call's hold on a connection. The last one closes it, since an idle socket takes up one of a gateway's places.
pub(crate) struct Connection {
    http: Arc<http::Connection>,
    all: Arc<Connections>,
    is_kept: bool,
}

impl Connections {
    pub fn least_busy(self: &Arc<Self>) -> Connection {
        self.first_with_fewer_than(0)
    }

    pub fn for_call_that_can_wait(self: &Arc<Self>) -> Connection {
        self.first_with_fewer_than(PACKED_CALLS)
    }

    /// If there is none, the least busy.
    fn first_with_fewer_than(self: &Arc<Self>, calls: usize) -> Connection {
        let mut all = self.open.lock();
        let count = all.len();
        let open = match all.iter_mut().min_by_key(|open| if open.calls < calls { 0 } else { open.calls }) {
            Some(open) if open.calls < calls || open.calls <= count || count == MAX_CONNECTIONS => open,
            _ => all.push_mut(Open { http: Arc::new(self.connector.connection()), calls: 0 }),
        };
        open.calls += 1;
        Connection { http: open.http.clone(), all: self.clone(), is_kept: false }
    }
}

impl Connection {
    /// The gateway has served this call, so the connection stays open for the next.
    pub fn keep(&mut self) {
        self.is_kept = true;
    }
}

impl Deref for Connection {
    type Target = http::Connection;

    fn deref(&self) -> &Self::Target {
        &self.http
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut all = self.all.open.lock();
        let Some(index) = all.iter().position(|open| Arc::ptr_eq(&open.http, &self.http)) else { return };
        all[index].calls -= 1;
        if all[index].calls == 0 && !self.is_kept {
            all.swap_remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_calls_opens_more_than_the_most() {
        let connections = Arc::<Connections>::default();
        let _calls: Vec<_> = (0..70_000).map(|_| connections.least_busy()).collect();
        assert_eq!(connections.open.lock().len(), MAX_CONNECTIONS);
    }

    #[test]
    fn two_calls_share_a_connection_and_many_are_spread_over_their_square_root() {
        let connections = Arc::<Connections>::default();
        let mut calls: Vec<_> = (0..2).map(|_| connections.least_busy()).collect();
        assert_eq!(connections.open.lock().len(), 1);
        calls.extend((2..10_000).map(|_| connections.least_busy()));
        assert_eq!(connections.open.lock().len(), 100);
        assert!(connections.open.lock().iter().all(|open| open.calls <= 101));

        calls.into_iter().for_each(|mut call| call.keep());
        (0..10_000).for_each(|_| connections.least_busy().keep());
        assert_eq!(connections.open.lock().len(), 100);
    }
}
