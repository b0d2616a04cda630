//! Shares out what callers can make a server hold.
//!
//! A limit alone lets whoever reaches it first keep everyone else out. So when something runs out, a caller
//! that holds far more of it than the asker is cut off. Below the limits, nobody is treated differently.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::Limits;

/// Callers within this factor of each other are equals in an overload, and are refused, not cut off.
const HOG_FACTOR: usize = 2;

#[derive(Clone, Copy, Debug)]
pub enum Resource {
    Connections,
    Requests,
    Bytes,
}

/// By [`Resource`].
type Amounts = [usize; 3];

#[derive(Clone)]
pub struct Room(Arc<Mutex<Books>>);

struct Books {
    limits: Amounts,
    used: Amounts,
    callers: HashMap<IpAddr, Account>,
}

#[derive(Default)]
struct Account {
    held: Amounts,
    cut_off: CancellationToken,
}

/// Some of one caller's holdings, given back when it is dropped.
pub struct Hold {
    room: Room,
    caller: IpAddr,
    held: Amounts,
    /// Once cancelled, the caller's account is closed, and one at the same address is a new one.
    cut_off: CancellationToken,
}

impl Room {
    pub fn new(limits: Limits) -> Self {
        let limits = [limits.connections, limits.requests, limits.buffered_bytes];
        Self(Arc::new(Mutex::new(Books { limits, used: Amounts::default(), callers: HashMap::new() })))
    }

    /// A place for one connection.
    pub fn enter(&self, address: IpAddr) -> Option<Hold> {
        let (caller, mut books) = (caller_at(address), self.0.lock());
        let cut_off = books.take(caller, Resource::Connections, 1)?.cut_off.clone();
        Some(Hold { room: self.clone(), caller, held: [1, 0, 0], cut_off })
    }
}

impl Books {
    /// The last taker may overdraw, so that no reply is too large ever to be sent.
    fn take(&mut self, caller: IpAddr, resource: Resource, amount: usize) -> Option<&Account> {
        let kind = resource as usize;
        if self.used[kind] >= self.limits[kind] {
            let own = self.callers.get(&caller).map_or(0, |account| account.held[kind]);
            let holdings = self.callers.iter().map(|(&address, account)| (account.held[kind], address));
            let (_, hog) = holdings.max().filter(|&(most, _)| most > HOG_FACTOR * (own + amount))?;
            tracing::warn!(caller = %hog, ?resource, "cutting off a caller that crowds out the others");
            let account = self.callers.remove(&hog)?;
            account.cut_off.cancel();
            subtract(&mut self.used, account.held);
        }
        self.used[kind] += amount;
        let account = self.callers.entry(caller).or_default();
        account.held[kind] += amount;
        Some(account)
    }
}

impl Hold {
    /// An empty hold of the same caller.
    pub fn another(&self) -> Self {
        let (room, cut_off) = (self.room.clone(), self.cut_off.clone());
        Self { room, caller: self.caller, held: Amounts::default(), cut_off }
    }

    #[must_use = "there may have been no room"]
    pub fn take(&mut self, resource: Resource, amount: usize) -> bool {
        if amount == 0 {
            return true;
        }
        let mut books = self.room.0.lock();
        let is_taken = !self.cut_off.is_cancelled() && books.take(self.caller, resource, amount).is_some();
        if is_taken {
            self.held[resource as usize] += amount;
        }
        is_taken
    }

    pub fn give_back(&mut self, resource: Resource) {
        let mut part = self.another();
        part.held[resource as usize] = std::mem::take(&mut self.held[resource as usize]);
    }

    /// Returns when the caller's connections must be closed.
    pub async fn cut_off(&self) {
        self.cut_off.cancelled().await;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let books = &mut *self.room.0.lock();
        let Some(account) = books.callers.get_mut(&self.caller).filter(|_| !self.cut_off.is_cancelled())
        else {
            return;
        };
        subtract(&mut account.held, self.held);
        subtract(&mut books.used, self.held);
        if account.held == Amounts::default() {
            account.cut_off.cancel();
            books.callers.remove(&self.caller);
        }
    }
}

fn subtract(from: &mut Amounts, amounts: Amounts) {
    from.iter_mut().zip(amounts).for_each(|(total, amount)| *total -= amount);
}

/// Who counts as one caller. Anyone with IPv6 has a whole /64.
pub fn caller_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(room: &Room, address: &str, requests: usize) -> Option<Hold> {
        let mut hold = room.enter(address.parse().unwrap())?;
        hold.take(Resource::Requests, requests).then_some(hold)
    }

    #[test]
    fn equals_are_refused_and_a_hog_is_cut_off_and_everything_is_given_back() {
        let room = Room::new(Limits { requests: 10, ..Limits::default() });
        let mut larger = holding(&room, "10.0.0.1", 6).unwrap();
        let mut smaller = holding(&room, "10.0.0.2", 4).unwrap();
        assert!(!larger.take(Resource::Requests, 1) && !smaller.take(Resource::Requests, 1));

        let newcomer = holding(&room, "10.0.0.3", 1).unwrap();
        assert!(larger.cut_off.is_cancelled() && !smaller.cut_off.is_cancelled());
        assert!(!larger.take(Resource::Requests, 1));
        let returned = holding(&room, "10.0.0.1", 2).unwrap();
        drop(larger);
        assert_eq!(room.0.lock().used, [3, 7, 0]);

        drop((smaller, newcomer, returned));
        let books = room.0.lock();
        assert_eq!((books.used, books.callers.len()), ([0; 3], 0));
    }

    #[test]
    fn an_ipv6_network_is_one_caller_and_mapped_ipv4_addresses_are_not() {
        let caller = |address: &str| caller_at(address.parse().unwrap());
        assert_eq!(caller("2001:db8::1"), caller("2001:db8::2"));
        assert_ne!(caller("::ffff:10.0.0.1"), caller("::ffff:10.0.0.2"));
    }
}
