//! The guards through which a server charges a connection, and which give back what they took when dropped.

use std::net::IpAddr;

use bytes::Bytes;

use super::{
    Room,
    books::{Amounts, Books, Buffer, BufferId, Connection, Resource, TURNOVER_MS, add, subtract},
    eviction::SMALL_BYTES,
    party::{Member, Party, caller_at},
};

/// What it takes to keep a piece of a reply, besides its bytes.
pub const PIECE_BYTES: usize = 256;

/// Some of what one connection makes the server hold, given back when it is dropped.
pub struct Hold {
    room: Room,
    connection: u64,
    held: Amounts,
    /// The buffer that all of `held` stands for, if it stands for one.
    buffer: Option<BufferId>,
}

/// While it lasts, its connection keeps its place, unless that is one of a hog's that all have one.
pub struct Priority {
    room: Room,
    connection: u64,
}

impl Drop for Priority {
    fn drop(&mut self) {
        let priorities = &mut self.room.0.lock().priorities;
        if let Some(count @ 2..) = priorities.remove(&self.connection) {
            priorities.insert(self.connection, count - 1);
        }
    }
}

impl Hold {
    /// The hold of a new connection, for what the books have already charged to it.
    pub(super) fn first(room: Room, connection: u64, held: Amounts) -> Self {
        Self { room, connection, held, buffer: None }
    }

    /// Says that the connection has read or written so many bytes.
    pub(crate) fn moved(&self, bytes: usize) {
        if bytes > 0
            && let Some(connection) = self.room.0.lock().connection(self.connection)
        {
            connection.settle();
            connection.lag -= bytes as i64 * TURNOVER_MS;
        }
    }

    /// An empty hold of the same connection.
    pub fn another(&self) -> Self {
        Self { room: self.room.clone(), held: Amounts::default(), buffer: None, ..*self }
    }

    /// At most half of the places have one, so that a newcomer, who cannot have one yet, still outlasts many others.
    pub fn priority(&self) -> Option<Priority> {
        let Books { priorities, limits, .. } = &mut *self.room.0.lock();
        (priorities.len() < limits[0] / 2 || priorities.contains_key(&self.connection)).then(|| {
            *priorities.entry(self.connection).or_default() += 1;
            Priority { room: self.room.clone(), connection: self.connection }
        })
    }

    pub(crate) fn has_priority(&self) -> bool {
        self.room.0.lock().priorities.contains_key(&self.connection)
    }

    /// How much of its limit on requests or on bytes the whole server is using, whichever is more.
    pub fn server_use_percent(&self) -> usize {
        let Books { used, limits, .. } = &*self.room.0.lock();
        let percent = |it: Resource| used[it as usize].saturating_mul(100) / limits[it as usize].max(1);
        percent(Resource::Requests).max(percent(Resource::Bytes))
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
        if let Some(connection) = books.detach(self.connection) {
            books.attach(self.connection, party, connection);
        }
    }

    /// A place for one more request of this connection, and the bytes with which it begins.
    pub(crate) fn request(&self, bytes: usize) -> Option<Self> {
        let (room, mut hold) = (&self.room, self.another());
        let mut books = room.0.lock();
        let [_, requests, limit, _] = books.limits;
        let fits = books.make_room_for(self.connection, Resource::Requests, 1, requests)
            && books.make_room_for(self.connection, Resource::Bytes, bytes, limit);
        if fits {
            hold.add(&mut books, [0, 1, bytes, 0]);
            // A small connection that is used again is as good as a new one, which its caller could have opened.
            let is_as_new = |it: &&mut Connection| it.held[1] == 1 && it.held[2] <= SMALL_BYTES;
            books
                .connection(self.connection)
                .filter(is_as_new)
                .into_iter()
                .for_each(Connection::start_afresh);
        }
        drop(books);
        fits.then_some(hold)
    }

    /// Charges so many bytes more, and says whether there was room.
    #[must_use = "there may have been no room"]
    pub fn take(&mut self, bytes: usize) -> bool {
        if bytes == 0 {
            return true;
        }
        let room = self.room.clone();
        let books = &mut *room.0.lock();
        let fits = books.make_room_to_grow(self.connection, bytes);
        if fits {
            self.add(books, [0, 0, bytes, 0]);
        }
        fits
    }

    /// For a buffer that grows and never shrinks.
    #[must_use = "there may have been no room"]
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        self.take(bytes.saturating_sub(self.held[2]))
    }

    /// Counts bytes that another hold has taken as part of one long result, which is all that this hold stands for.
    /// Only the other results can leave it no room, so the longest one can still be made.
    #[must_use = "there may have been no room"]
    pub fn count_as_result(&mut self, bytes: usize) -> bool {
        let room = self.room.clone();
        let books = &mut *room.0.lock();
        let fits =
            books.make_room_for(self.connection, Resource::Results, bytes, books.limits[3] + self.held[3]);
        if fits {
            self.add(books, [0, 0, 0, bytes]);
        }
        fits
    }

    /// The same bytes, charged to this connection until the last copy of the result is dropped.
    /// `None` if there is no room. A buffer that is kept already needs none.
    pub fn keep(&self, bytes: Bytes) -> Option<Bytes> {
        let (id, size) = ((bytes.as_ptr().addr(), bytes.len()), bytes.len() + PIECE_BYTES);
        let mut books = self.room.0.lock();
        // The room of a buffer whose owner was closed has been lent to another.
        let is_paid_for = |it: &Buffer| it.owner.is_none_or(|owner| books.open.contains_key(&owner));
        if !(if books.buffers.get(&id).is_some_and(is_paid_for) {
            books.open.contains_key(&self.connection)
        } else {
            books.make_room_to_grow(self.connection, size)
        }) {
            return None;
        }
        if let Some(buffer) = books.buffers.get_mut(&id) {
            buffer.keepers += 1;
            for keeper in buffer.owner.take().into_iter().chain([self.connection]) {
                books.connection(keeper).into_iter().for_each(|it| it.shared += size);
            }
        } else {
            books.buffers.insert(id, Buffer { keepers: 1, owner: Some(self.connection) });
            books.used[2] += size;
        }
        books.post(self.connection, [0, 0, size, 0], add);
        let _hold = Self { room: self.room.clone(), held: [0, 0, size, 0], buffer: Some(id), ..*self };
        Some(Bytes::from_owner(Kept { _hold, bytes }))
    }

    fn add(&mut self, books: &mut Books, amounts: Amounts) {
        add(&mut self.held, amounts);
        add(&mut books.used, amounts);
        books.post(self.connection, amounts, add);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if self.held == Amounts::default() {
            return;
        }
        let books = &mut *self.room.0.lock();
        books.post(self.connection, self.held, subtract);
        if !books.open.contains_key(&self.connection) {
            self.held[3] = 0;
        }
        if self.buffer.is_some_and(|id| books.buffers[&id].owner.is_none())
            && let Some(connection) = books.connection(self.connection)
        {
            connection.shared -= self.held[2];
        }
        if self.held[0] > 0 {
            books.close(self.connection);
        }
        if let Some(id) = self.buffer
            && let Some(Buffer { keepers: keepers @ 2.., owner }) = books.buffers.remove(&id)
        {
            books.buffers.insert(id, Buffer { keepers: keepers - 1, owner });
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
