//! The HTTP/2 connections to one gateway.
//!
//! A connection starts its calls one at a time, and all of them share its window. So a client with very many calls
//! would queue them where neither it nor the gateway can tell a payslip from the rest, and needs more connections.

use std::sync::Arc;

use parking_lot::Mutex;
use veilpay_transport::http;

/// Each takes 1,024 calls. Further ones wait inside the HTTP library.
const MAX_CONNECTIONS: usize = 256;

/// A call holds its connection for as long as it is open.
pub(crate) type Connection = Arc<http::Connection>;

/// There are about as many connections as each has calls: one for a person, and 100 for 10,000 calls.
#[derive(Default)]
pub(crate) struct Connections(Mutex<Vec<Connection>>);

impl Connections {
    pub fn least_busy(&self) -> Connection {
        let mut all = self.0.lock();
        let calls = |connection: &&Connection| Arc::strong_count(connection) - 1;
        let will_do =
            |connection: &&Connection| calls(connection) <= all.len() || all.len() == MAX_CONNECTIONS;
        let roomy = all.iter().min_by_key(calls).filter(will_do).cloned();
        roomy.unwrap_or_else(|| all.push_mut(Arc::default()).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_calls_opens_more_than_the_most() {
        let connections = Connections::default();
        let _calls: Vec<_> = (0..70_000).map(|_| connections.least_busy()).collect();
        assert_eq!(connections.0.lock().len(), MAX_CONNECTIONS);
    }

    #[test]
    fn two_calls_share_a_connection_and_many_are_spread_over_their_square_root() {
        let connections = Connections::default();
        let mut calls: Vec<_> = (0..2).map(|_| connections.least_busy()).collect();
        assert_eq!(connections.0.lock().len(), 1);
        calls.extend((2..10_000).map(|_| connections.least_busy()));
        assert_eq!(connections.0.lock().len(), 100);
        assert!(calls.iter().all(|connection| Arc::strong_count(connection) <= 102));

        drop(calls);
        (0..10_000).for_each(|_| drop(connections.least_busy()));
        assert_eq!(connections.0.lock().len(), 100);
    }
}
