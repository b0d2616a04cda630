//! The one account of what callers make a server hold.
//!
//! A limit alone lets whoever reaches it first keep everyone else out. So when something runs out, an address that
//! holds far more of it than the asker loses its largest connections. Below the limits, nobody is treated differently.
//! The network's own nodes have accounts apart from their addresses, and may hold more before they count as hogs.
//!
//! Addresses cannot tell apart the callers behind one proxy, nor a crowd from one attacker with many addresses. Among
//! those, room goes from the connections that have held most for longest while moving least. An ordinary call always
//! gets in, so to keep it out an attacker must fill the whole room anew faster than the call is answered.

mod books;
mod eviction;
mod hold;
mod party;
mod shortlist;
#[cfg(test)]
mod tests;

use std::{net::IpAddr, sync::Arc};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::{
    books::{Amounts, Books, Connection, Resource, Shortlists, add},
    eviction::{Asker, TO_FINISH},
    party::Party,
};
pub use self::{
    hold::{Hold, Priority},
    party::{Member, caller_at},
};

/// Long results have this many eighths of that limit among them. A short request can ask for hundreds of megabytes.
const FOR_RESULTS: usize = 5;

#[derive(Clone)]
pub struct Room(Arc<Mutex<Books>>);

impl Room {
    pub fn new(connections: usize, requests: usize, bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            limits: [connections, requests, bytes, bytes / 8 * FOR_RESULTS],
            used: Amounts::default(),
            callers: HashMap::default(),
            open: HashMap::default(),
            buffers: HashMap::default(),
            arrivals: 0,
            priorities: HashMap::default(),
            hogs: Shortlists::default(),
            laggards: Shortlists::default(),
        })))
    }

    /// A place for one connection, and what is cancelled when the connection must be closed.
    pub fn enter(&self, address: IpAddr, bytes: usize, can_wait: bool) -> Option<(Hold, CancellationToken)> {
        let (party, books) = (Party::Address(caller_at(address)), &mut *self.0.lock());
        books.arrivals += 1;
        let asker = Asker { party, connection: books.arrivals, bytes: 0, can_wait };
        let fits = books.make_room(Asker { bytes, ..asker }, Resource::Connections, 1, books.limits[0])
            && books.make_room(asker, Resource::Bytes, bytes, books.eighths(TO_FINISH));
        fits.then(|| {
            let (held, cut_off) = ([1, 0, bytes, 0], CancellationToken::new());
            let mut connection =
                Connection { held, shared: 0, cut_off: cut_off.clone(), lag: 0, settled_at: Instant::now() };
            connection.start_afresh();
            books.attach(asker.connection, party, connection);
            add(&mut books.used, held);
            (Hold::first(self.clone(), asker.connection, held), cut_off)
        })
    }
}
