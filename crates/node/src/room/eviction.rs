//! Who gives way when something has run out.

use std::cmp::Reverse;

use tokio::time::Instant;

use super::{
    books::{Account, Books, PATIENCE_MS, Resource},
    party::Party,
    shortlist::FEW,
};

/// Callers within this factor of each other are equals in an overload, and are refused, not cut off.
pub const HOG_FACTOR: usize = 2;
/// Enough for a connection with TLS and an ordinary call, which are let in however far a hog has overdrawn.
pub const SMALL_BYTES: usize = 256 << 10;
/// No more connections of one shortlist are closed for one request, however large.
pub const SHORTLIST: usize = 256;
/// Closing a connection frees more than this.
const LEAST_FREED_BYTES: usize = 16 << 10;

// New requests stop at the limit on bytes. These lie beyond it, in eighths of it.
/// Requests that were let in may grow, or a full server could not send the replies that would empty it.
pub const TO_FINISH: usize = 10;
/// Small connections get in, so that they need not break off large work that is under way.
const FOR_SMALL: usize = 11;
/// Whoever had others cut off need not wait until they have let go.
const ON_CREDIT: usize = 12;

/// Of two connections, the greater gives way: the worse, and then the older.
type Rank = (i64, Reverse<u64>);
/// Connections to close, from the last.
type Losers = Vec<(Rank, u64)>;
/// Who wants more.
#[derive(Clone, Copy)]
pub struct Asker {
    pub party: Party,
    pub connection: u64,
    /// What that connection holds so far.
    pub bytes: usize,
    /// It would rather wait than take the place of a connection that keeps pace.
    pub can_wait: bool,
}

impl Books {
    pub fn eighths(&self, eighths: usize) -> usize {
        self.limits[2].saturating_mul(eighths) / 8
    }

    /// Whether `asker` may take `amount`. The last taker may overdraw, so that no reply is too large ever to be sent.
    pub fn make_room(&mut self, asker: Asker, resource: Resource, amount: usize, limit: usize) -> bool {
        let (kind, is_bytes) = (resource as usize, matches!(resource, Resource::Bytes));
        if self.used[kind] < limit {
            return true;
        }
        let own = self.callers.get(&asker.party).map_or(0, |account| account.held[kind]);
        let bytes = asker.bytes + if is_bytes { amount } else { 0 };
        let count = (amount / LEAST_FREED_BYTES).clamp(FEW, SHORTLIST);
        let mut losers = self.largest_of_a_hog(asker.party.rank(HOG_FACTOR * (own + amount)), kind, count);
        if losers.is_empty() {
            let is_small = is_bytes && bytes <= SMALL_BYTES;
            if is_small && self.used[2] < self.eighths(FOR_SMALL) {
                return true;
            }
            // Otherwise many addresses could keep out an ordinary call by each holding a little less than it does.
            let own = if is_small { own - asker.bytes } else { own };
            losers = self.laggards(Asker { bytes, ..asker }, asker.party.rank(own), kind, count);
        }
        if losers.is_empty() {
            return false;
        }
        let mut freed = 0;
        while freed < amount
            && let Some((_, id)) = losers.pop()
        {
            tracing::debug!(caller = ?self.open.get(&id), ?resource, "closing a connection that crowds out others");
            metrics::counter!("veilpay_http_cut_off_total").increment(1);
            freed += self.connection(id).map_or(0, |it| it.frees(kind));
            self.close(id);
        }
        // What they hold is free only in a moment, and until then the asker's bytes come on top.
        amount <= freed.min(SMALL_BYTES) || self.used[2] < self.eighths(ON_CREDIT)
    }

    /// Only a place is kept, since one urgent call could otherwise shield any number of bytes and requests.
    fn is_kept(&self, id: u64, kind: usize) -> bool {
        kind == Resource::Connections as usize && self.priorities.contains_key(&id)
    }

    fn largest_of_a_hog(&self, bar: usize, kind: usize, count: usize) -> Losers {
        let held = |party: Party| Some(party.rank(self.callers.get(&party)?.held[kind]));
        let hog = self.hogs[kind].borrow_mut().worst(FEW, self.callers.keys().copied(), held).pop();
        let Some((_, hog)) = hog.filter(|&(rank, _)| rank > bar) else { return Losers::new() };
        let Account { connections, largest, .. } = &self.callers[&hog];
        let size = |id| {
            let held = connections.get(&id)?.held[kind] as i64;
            Some((if self.is_kept(id, kind) { 0 } else { held }, Reverse(id)))
        };
        largest[kind].borrow_mut().worst(count, connections.keys().copied(), size)
    }

    /// The connections that give way to `asker`, at its own address and at those that hold no less. One that is
    /// larger than the asker's does so sooner, in proportion. All do if a small asker would otherwise be refused.
    fn laggards(&self, asker: Asker, mut own_rank: usize, kind: usize, count: usize) -> Losers {
        let (now, insists) = (Instant::now(), !asker.can_wait && asker.bytes <= SMALL_BYTES);
        let holder = |id: u64| {
            let party = *self.open.get(&id).filter(|party| matches!(party, Party::Address(_)))?;
            let account = &self.callers[&party];
            Some((party.rank(account.held[kind]), &account.connections[&id]))
                .filter(|(_, it)| it.held[kind] > 0 && !self.is_kept(id, kind))
        };
        let lag = |id| holder(id).map(|(_, it)| (it.lag_at(now).max(0), Reverse(id)));
        let mut losers = self.laggards[kind].borrow_mut().worst(count, self.open.keys().copied(), lag);
        if let Some(Account { connections, laggards, .. }) = self.callers.get(&asker.party) {
            let own = laggards[kind].borrow_mut().worst(count, connections.keys().copied(), lag);
            // Its neighbours all keep their places, which must not keep it out.
            if own.is_empty() && kind == Resource::Connections as usize {
                own_rank = 0;
            }
            losers.extend(own);
        }
        losers.retain(|&((lag, _), id)| {
            holder(id).is_some_and(|(rank, it)| {
                let is_behind = lag > it.held[2].min(asker.bytes) as i64 * PATIENCE_MS;
                id != asker.connection && rank >= own_rank && (is_behind || insists)
            })
        });
        losers.sort_unstable();
        losers.dedup();
        losers
    }

    /// The same for a connection that is there already. One that was closed gets nothing.
    pub fn make_room_for(
        &mut self,
        connection: u64,
        resource: Resource,
        amount: usize,
        limit: usize,
    ) -> bool {
        let party = self.open.get(&connection).copied();
        let (Some(party), Some(bytes)) = (party, self.connection(connection).map(|it| it.held[2])) else {
            return false;
        };
        self.make_room(Asker { party, connection, bytes, can_wait: false }, resource, amount, limit)
    }

    /// A small connection gets into a full room, so it must not go on to take what the large ones need to finish.
    pub fn make_room_to_grow(&mut self, connection: u64, amount: usize) -> bool {
        let held = self.connection(connection).map_or(0, |it| it.held[2]);
        let becomes_large = held <= SMALL_BYTES && held + amount > SMALL_BYTES;
        let limit = if becomes_large { self.limits[2] } else { self.eighths(TO_FINISH) };
        self.make_room_for(connection, Resource::Bytes, amount, limit)
    }
}
