//! What each connection and each caller holds, and how well each connection keeps pace.

use std::cell::RefCell;

use foldhash::HashMap;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{party::Party, shortlist::Shortlist};

/// A connection keeps pace if in this time it reads or writes as many bytes as it holds.
pub const TURNOVER_MS: i64 = 30_000;
/// It can be this far ahead of that pace, and begins so. Only when it is as far behind does it give way to an equal.
pub const PATIENCE_MS: i64 = 5_000;

#[derive(Clone, Copy, Debug)]
pub enum Resource {
    Connections,
    Requests,
    Bytes,
    /// Those of the bytes that are in long results.
    Results,
}

/// By [`Resource`].
pub type Amounts = [usize; 4];
/// The address and the length of a buffer.
pub type BufferId = (usize, usize);
/// By [`Resource`].
pub type Shortlists<T> = [RefCell<Shortlist<T>>; 4];

pub struct Books {
    pub limits: Amounts,
    /// It includes what a connection that was cut off has yet to let go of, but as bytes only, and not as results.
    /// Otherwise a result that grows quickly would close every other, and then find no room.
    pub used: Amounts,
    pub callers: HashMap<Party, Account>,
    /// Whose each open connection is.
    pub open: HashMap<u64, Party>,
    /// Each counts against the callers of all replies that keep it, but only once in `used`.
    pub buffers: HashMap<BufferId, Buffer>,
    pub arrivals: u64,
    /// How many [`Priority`]s each connection has that has any.
    pub priorities: HashMap<u64, usize>,
    pub hogs: Shortlists<Party>,
    /// Of all addresses.
    pub laggards: Shortlists<u64>,
}

pub struct Buffer {
    pub keepers: usize,
    /// The connection that keeps it, until a second reply does.
    pub owner: Option<u64>,
}

#[derive(Default)]
pub struct Account {
    pub held: Amounts,
    pub connections: HashMap<u64, Connection>,
    pub largest: Shortlists<u64>,
    pub laggards: Shortlists<u64>,
}

pub struct Connection {
    pub held: Amounts,
    /// Its bytes in buffers that another reply has kept too.
    pub shared: usize,
    pub cut_off: CancellationToken,
    /// What it has held for how long, less what its traffic made up for, in byte-milliseconds. As of `settled_at`.
    pub lag: i64,
    pub settled_at: Instant,
}

impl Connection {
    /// What closing it would free.
    pub fn frees(&self, kind: usize) -> usize {
        self.held[kind] - if kind == Resource::Bytes as usize { self.shared } else { 0 }
    }

    pub fn lag_at(&self, now: Instant) -> i64 {
        let (bytes, ms) = (self.held[2] as i64, now.duration_since(self.settled_at).as_secs_f64() * 1e3);
        self.lag.saturating_add((bytes as f64 * ms) as i64).clamp(-bytes * PATIENCE_MS, bytes * TURNOVER_MS)
    }

    pub fn settle(&mut self) {
        let now = Instant::now();
        (self.lag, self.settled_at) = (self.lag_at(now), now);
    }

    pub fn start_afresh(&mut self) {
        self.lag = -(self.held[2] as i64) * PATIENCE_MS;
    }
}

impl Books {
    pub fn connection(&mut self, id: u64) -> Option<&mut Connection> {
        self.callers.get_mut(self.open.get(&id)?)?.connections.get_mut(&id)
    }

    pub fn attach(&mut self, id: u64, caller: Party, connection: Connection) {
        let account = self.callers.entry(caller).or_default();
        add(&mut account.held, connection.held);
        account.connections.insert(id, connection);
        self.open.insert(id, caller);
    }

    pub fn detach(&mut self, id: u64) -> Option<Connection> {
        let caller = self.open.remove(&id)?;
        let account = self.callers.get_mut(&caller)?;
        let connection = account.connections.remove(&id)?;
        subtract(&mut account.held, connection.held);
        if account.connections.is_empty() {
            self.callers.remove(&caller);
        }
        Some(connection)
    }

    pub fn close(&mut self, id: u64) {
        if let Some(connection) = self.detach(id) {
            connection.cut_off.cancel();
            self.used[3] -= connection.held[3];
        }
    }

    /// Changes what an open connection and its address hold.
    pub fn post(&mut self, id: u64, amounts: Amounts, change: fn(&mut Amounts, Amounts)) {
        if let Some(account) = self.open.get(&id).and_then(|it| self.callers.get_mut(it))
            && let Some(connection) = account.connections.get_mut(&id)
        {
            connection.settle();
            change(&mut connection.held, amounts);
            change(&mut account.held, amounts);
        }
    }
}

pub fn add(to: &mut Amounts, amounts: Amounts) {
    to.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
}

pub fn subtract(from: &mut Amounts, amounts: Amounts) {
    from.iter_mut().zip(amounts).for_each(|(total, amount)| *total -= amount);
}
