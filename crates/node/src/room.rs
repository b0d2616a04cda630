//! The one account of what callers make a server hold.
//!
//! A limit alone lets whoever reaches it first keep everyone else out. So when something runs out, an address that
//! holds far more of it than the asker loses its largest connections. Below the limits, nobody is treated differently.
//! The network's own nodes have accounts apart from their addresses, and may hold more before they count as hogs.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use veilpay_protocol::Seat;

/// Callers within this factor of each other are equals in an overload, and are refused, not cut off.
const HOG_FACTOR: usize = 2;
/// A member may hold as much as this many addresses, since it carries whole blocks, and addresses are cheap.
const MEMBER_WEIGHT: usize = 64;
/// Enough for a connection or an ordinary call, which are let in however far a hog has overdrawn.
const SMALL_BYTES: usize = 128 << 10;
/// What it takes to keep a piece of a reply, besides its bytes.
const PIECE_BYTES: usize = 256;

#[derive(Clone, Copy, Debug)]
enum Resource {
    Connections,
    Requests,
    Bytes,
}

/// A caller that has proved that it is part of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Member {
    Seat(Seat),
    /// The replicas of a ledger trust each other, and share one account.
    Replica,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Party {
    Address(IpAddr),
    Member(Member),
}

impl Party {
    /// What holding `amount` counts for in a comparison with others.
    fn rank(self, amount: usize) -> usize {
        if let Self::Member(_) = self { amount } else { amount.saturating_mul(MEMBER_WEIGHT) }
    }
}

/// By [`Resource`].
type Amounts = [usize; 3];
/// The address and the length of a buffer.
type BufferId = (usize, usize);

#[derive(Clone)]
pub struct Room(Arc<Mutex<Books>>);

struct Books {
    limits: Amounts,
    /// It includes what a connection that was cut off has yet to let go of.
    used: Amounts,
    callers: HashMap<Party, Account>,
    /// Whose each open connection is.
    open: HashMap<u64, Party>,
    /// How many replies keep each buffer. It counts against each of their callers, but only once in `used`.
    buffers: HashMap<BufferId, usize>,
    arrivals: u64,
}

#[derive(Default)]
struct Account {
    held: Amounts,
    connections: HashMap<u64, (Amounts, CancellationToken)>,
}

/// Some of what one connection makes the server hold, given back when it is dropped.
pub struct Hold {
    room: Room,
    connection: u64,
    held: Amounts,
    /// The buffer that all of `held` stands for, if it stands for one.
    buffer: Option<BufferId>,
}

impl Room {
    pub fn new(connections: usize, requests: usize, bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            limits: [connections, requests, bytes],
            used: Amounts::default(),
            callers: HashMap::new(),
            open: HashMap::new(),
            buffers: HashMap::new(),
            arrivals: 0,
        })))
    }

    /// A place for one connection, and what is cancelled when the connection must be closed.
    pub fn enter(&self, address: IpAddr, bytes: usize) -> Option<(Hold, CancellationToken)> {
        let (caller, books) = (Party::Address(caller_at(address)), &mut *self.0.lock());
        let fits = books.make_room(caller, Resource::Connections, 1, books.limits[0])
            && books.make_room(caller, Resource::Bytes, bytes, books.bytes_to_finish());
        fits.then(|| {
            books.arrivals += 1;
            let (connection, cut_off) = (books.arrivals, CancellationToken::new());
            books.attach(connection, caller, Amounts::default(), cut_off.clone());
            let mut hold = Hold { room: self.clone(), connection, held: Amounts::default(), buffer: None };
            hold.add(books, [1, 0, bytes]);
            (hold, cut_off)
        })
    }
}

impl Books {
    /// New requests stop at the limit. Those that were let in may grow by a quarter more, or a full server
    /// could not send the replies that would empty it.
    fn bytes_to_finish(&self) -> usize {
        self.limits[2].saturating_add(self.limits[2] / 4)
    }

    /// Whether `caller` may take `amount`. The last taker may overdraw, so that no reply is too large ever to be sent.
    fn make_room(&mut self, caller: Party, resource: Resource, amount: usize, limit: usize) -> bool {
        let kind = resource as usize;
        if self.used[kind] < limit {
            return true;
        }
        let own = self.callers.get(&caller).map_or(0, |account| account.held[kind]);
        let largest = self.callers.iter_mut().max_by_key(|(party, account)| party.rank(account.held[kind]));
        let bar = caller.rank(HOG_FACTOR * (own + amount));
        let Some((&hog, account)) = largest.filter(|(party, it)| party.rank(it.held[kind]) > bar) else {
            return false;
        };
        let sizes = account.connections.iter().map(|(&id, (held, _))| (held[kind], Reverse(id)));
        let (mut sizes, mut freed) = (sizes.collect::<BinaryHeap<_>>(), 0);
        let mut closed = Vec::new();
        while freed < amount
            && let Some((size, Reverse(id))) = sizes.pop()
        {
            closed.push(id);
            freed += size;
        }
        tracing::debug!(caller = ?hog, ?resource, "closing connections of a caller that crowds out the others");
        metrics::counter!("veilpay_http_cut_off_total").increment(closed.len() as u64);
        closed.into_iter().for_each(|connection| self.close(connection));
        // What they hold is free only in a moment, and until then the asker's bytes come on top.
        amount <= SMALL_BYTES || self.used[2] < self.limits[2].saturating_add(self.limits[2] / 2)
    }

    /// The same for a connection that is there already. One that was closed gets nothing.
    fn make_room_for(&mut self, hold: &Hold, resource: Resource, amount: usize, limit: usize) -> bool {
        let caller = self.open.get(&hold.connection).copied();
        caller.is_some_and(|caller| self.make_room(caller, resource, amount, limit))
    }

    fn attach(&mut self, connection: u64, caller: Party, held: Amounts, cut_off: CancellationToken) {
        let account = self.callers.entry(caller).or_default();
        add(&mut account.held, held);
        account.connections.insert(connection, (held, cut_off));
        self.open.insert(connection, caller);
    }

    fn detach(&mut self, connection: u64) -> Option<(Amounts, CancellationToken)> {
        let caller = self.open.remove(&connection)?;
        let account = self.callers.get_mut(&caller)?;
        let (held, cut_off) = account.connections.remove(&connection)?;
        subtract(&mut account.held, held);
        if account.connections.is_empty() {
            self.callers.remove(&caller);
        }
        Some((held, cut_off))
    }

    fn close(&mut self, connection: u64) {
        self.detach(connection).inspect(|(_, cut_off)| cut_off.cancel());
    }

    /// Changes what an open connection and its address hold.
    fn post(&mut self, hold: &Hold, amounts: Amounts, change: fn(&mut Amounts, Amounts)) {
        if let Some(account) = self.open.get(&hold.connection).and_then(|it| self.callers.get_mut(it))
            && let Some((held, _)) = account.connections.get_mut(&hold.connection)
        {
            change(held, amounts);
            change(&mut account.held, amounts);
        }
    }
}

impl Hold {
    /// An empty hold of the same connection.
    pub fn another(&self) -> Self {
        Self { room: self.room.clone(), held: Amounts::default(), buffer: None, ..*self }
    }

    pub(crate) fn pass_to(&self, member: Member) {
        self.move_to(Party::Member(member));
    }

    pub(crate) fn pass_to_address(&self, address: IpAddr) {
        self.move_to(Party::Address(caller_at(address)));
    }

    /// Moves the connection and all that it holds to another account.
    fn move_to(&self, party: Party) {
        let books = &mut *self.room.0.lock();
        if let Some((held, cut_off)) = books.detach(self.connection) {
            books.attach(self.connection, party, held, cut_off);
        }
    }

    /// A place for one more request of this connection, and the bytes with which it begins.
    pub(crate) fn request(&self, bytes: usize) -> Option<Self> {
        let (room, mut hold) = (&self.room, self.another());
        let mut books = room.0.lock();
        let [_, requests, limit] = books.limits;
        let fits = books.make_room_for(self, Resource::Requests, 1, requests)
            && books.make_room_for(self, Resource::Bytes, bytes, limit);
        if fits {
            hold.add(&mut books, [0, 1, bytes]);
        }
        drop(books);
        fits.then_some(hold)
    }

    #[must_use = "there may have been no room"]
    pub fn take(&mut self, bytes: usize) -> bool {
        if bytes == 0 {
            return true;
        }
        let room = self.room.clone();
        let books = &mut *room.0.lock();
        let fits = books.make_room_for(self, Resource::Bytes, bytes, books.bytes_to_finish());
        if fits {
            self.add(books, [0, 0, bytes]);
        }
        fits
    }

    /// For a buffer that grows and never shrinks.
    #[must_use = "there may have been no room"]
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        self.take(bytes.saturating_sub(self.held[2]))
    }

    /// The same bytes, charged to this connection until the last copy of the result is dropped.
    /// `None` if there is no room. A buffer that is kept already needs none.
    pub fn keep(&self, bytes: Bytes) -> Option<Bytes> {
        let (id, size) = ((bytes.as_ptr().addr(), bytes.len()), bytes.len() + PIECE_BYTES);
        let mut books = self.room.0.lock();
        let (is_new, limit) = (!books.buffers.contains_key(&id), books.bytes_to_finish());
        if !books.make_room_for(self, Resource::Bytes, size, if is_new { limit } else { usize::MAX }) {
            return None;
        }
        *books.buffers.entry(id).or_default() += 1;
        books.used[2] += if is_new { size } else { 0 };
        books.post(self, [0, 0, size], add);
        let _hold = Self { room: self.room.clone(), held: [0, 0, size], buffer: Some(id), ..*self };
        Some(Bytes::from_owner(Kept { _hold, bytes }))
    }

    fn add(&mut self, books: &mut Books, amounts: Amounts) {
        add(&mut self.held, amounts);
        add(&mut books.used, amounts);
        books.post(self, amounts, add);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if self.held == Amounts::default() {
            return;
        }
        let books = &mut *self.room.0.lock();
        books.post(self, self.held, subtract);
        if self.held[0] > 0 {
            books.close(self.connection);
        }
        if let Some(id) = self.buffer
            && let Some(keepers @ 2..) = books.buffers.remove(&id)
        {
            books.buffers.insert(id, keepers - 1);
        } else {
            subtract(&mut books.used, self.held);
        }
    }
}

/// The hold goes first, since another buffer may get the same address once this one is freed.
struct Kept {
    _hold: Hold,
    bytes: Bytes,
}

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn add(to: &mut Amounts, amounts: Amounts) {
    to.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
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

    fn connect(room: &Room, host: u8, bytes: usize) -> Option<(Hold, CancellationToken)> {
        room.enter([10, 0, 0, host].into(), bytes)
    }

    fn assert_is_empty(room: &Room) {
        let books = room.0.lock();
        assert_eq!((books.used, books.callers.len(), books.buffers.len()), ([0; 3], 0, 0));
        assert!(books.open.is_empty());
    }

    #[test]
    fn a_member_gets_room_from_a_hundred_small_strangers_and_loses_none_to_them_unless_it_has_far_more() {
        let room = Room::new(999, 999, 100_000);
        let (member, cut_off) = connect(&room, 0, 10_000).unwrap();
        member.pass_to(Member::Replica);
        let strangers: Vec<_> = (0..100).map(|host| connect(&room, host, 900).unwrap()).collect();
        assert!(member.request(10_000).is_some());
        assert!(connect(&room, 200, 0).unwrap().0.request(1).is_some());
        assert!(!cut_off.is_cancelled());

        drop(strangers);
        let all = member.request(90_000).unwrap();
        assert!(connect(&room, 200, 0).unwrap().0.request(1).is_some());
        assert!(cut_off.is_cancelled());
        drop((member, all));
        assert_is_empty(&room);
    }

    #[test]
    fn equals_are_refused_and_a_hog_is_cut_off_and_everything_is_given_back() {
        let room = Room::new(9, 10, 1_000);
        let holding = |host, requests| {
            let (place, cut_off) = connect(&room, host, 0).unwrap();
            let requests: Vec<_> = (0..requests).map(|_| place.request(0).unwrap()).collect();
            (place, cut_off, requests)
        };
        let (larger, smaller) = (holding(1, 6), holding(2, 4));
        assert!(larger.0.request(0).is_none() && smaller.0.request(0).is_none());

        let newcomer = holding(3, 1);
        assert!(larger.1.is_cancelled() && !smaller.1.is_cancelled());
        assert!(larger.0.request(0).is_none());
        drop(larger);
        let returned = holding(1, 2);
        assert_eq!(room.0.lock().used, [3, 7, 0]);

        drop((smaller, newcomer, returned));
        assert_is_empty(&room);
    }

    #[test]
    fn a_crowd_behind_one_address_may_fill_the_room_and_loses_only_what_another_needs() {
        let room = Room::new(99, 99, 1_000);
        let crowd = [100, 600, 300].map(|bytes| connect(&room, 1, bytes).unwrap());
        let (other, _) = connect(&room, 2, 0).unwrap();
        assert!(other.request(10).is_some());
        assert_eq!(crowd.each_ref().map(|(_, cut_off)| cut_off.is_cancelled()), [false, true, false]);
    }

    #[test]
    fn a_full_room_takes_no_new_request_but_lets_an_old_one_finish() {
        let room = Room::new(9, 9, 1_000);
        let (place, _) = connect(&room, 1, 0).unwrap();
        let mut old = place.request(1_000).unwrap();
        assert!(place.request(1).is_none());
        assert!(old.take(250) && !old.take(1));
    }

    #[test]
    fn what_a_closed_connection_has_not_let_go_of_is_not_lent_without_end() {
        let room = Room::new(99, 99, 1_000 << 20);
        let halved = |host: u8| connect(&room, host, (1_300 << 20) / usize::from(2 * host - 1));
        let _lingering: Vec<_> = [1, 2, 4, 9, 20].map(halved).into();
        assert_eq!(room.0.lock().used[2], (1_300 << 20) + (1_300 << 20) / 3);
    }

    #[test]
    fn a_buffer_that_many_replies_share_counts_once_and_until_the_last_is_sent() {
        let (room, buffer) = (Room::new(9, 9, 1_000), Bytes::from(vec![0; 2_000]));
        let places = [1, 2].map(|host| connect(&room, host, 0).unwrap().0);
        let [first, second] = places.each_ref().map(|place| place.keep(buffer.clone()).unwrap());
        assert!(places[0].keep(vec![0; 2_000].into()).is_none());
        drop((first, places));
        assert_eq!(room.0.lock().used, [0, 0, 2_000 + PIECE_BYTES]);
        drop(second);
        assert_is_empty(&room);
    }

    #[test]
    fn an_ipv6_network_is_one_caller_and_mapped_ipv4_addresses_are_not() {
        let caller = |address: &str| caller_at(address.parse().unwrap());
        assert_eq!(caller("2001:db8::1"), caller("2001:db8::2"));
        assert_ne!(caller("::ffff:10.0.0.1"), caller("::ffff:10.0.0.2"));
    }
}
