//! The HTTP/2 connections to one gateway.
//!
//! A connection starts its calls one at a time, and all of them share its window. So a client with very many calls
//! would queue them where neither it nor the gateway can tell a payslip from the rest, and needs more connections.
//!
//! A busy gateway stops reading those whose calls [can wait](Patience). So each kind of call has its own.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use veilpay_transport::http::{self, Patience};

/// Of each kind. Each takes 1,024 calls. Further ones wait inside the HTTP library.
const MAX_CONNECTIONS: usize = 256;
/// So many calls of any kind share the first connection, which is all that a person needs.
const FIRST_CALLS: usize = 2;
/// Calls that can wait have so many times as much company on a connection, so that their replies share packets.
const PACKING: usize = 64;

/// There are about as many connections as each has urgent calls: one for a person, and 100 for 10,000 calls.
#[derive(Default)]
pub(crate) struct Connections {
    connector: http::Connector,
    open: Mutex<Vec<Open>>,
}

struct Open {
    http: Arc<http::Connection>,
    calls: usize,
    patience: Patience,
}

/// One call's hold on a connection. The last one closes it, since an idle socket takes up one of a gateway's places.
pub(crate) struct Connection {
    http: Arc<http::Connection>,
    all: Arc<Connections>,
    is_kept: bool,
}

impl Connections {
    pub fn least_busy(self: &Arc<Self>) -> Connection {
        self.for_call(Patience::None)
    }

    pub fn for_call(self: &Arc<Self>, patience: Patience) -> Connection {
        let mut all = self.open.lock();
        let urgent_calls: usize =
            all.iter().filter(|it| it.patience == Patience::None).map(|it| it.calls).sum();
        let patience = if urgent_calls < FIRST_CALLS { Patience::None } else { patience };
        let (packing, count) = (
            if patience == Patience::None { 1 } else { PACKING },
            all.iter().filter(|it| it.patience == patience).count(),
        );
        let open =
            match all.iter_mut().filter(|it| it.patience == patience).min_by_key(|it| it.calls / packing) {
                Some(open) if open.calls <= packing * count || count == MAX_CONNECTIONS => open,
                _ => all.push_mut(Open {
                    http: Arc::new(self.connector.connection(patience)),
                    calls: 0,
                    patience,
                }),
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
