//! Which key nodes one read asks of one gateway. No IO. The TypeScript SDK has the same type.
//!
//! A gateway brings exactly a threshold of shares. If one of them is wrong, the reader asks at once for all that it has
//! not heard. It comes back to the key nodes that failed it only after a pause, since one may have been repaired.

use std::ops::{BitOr, Sub};

/// A set of key nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seats(u64);

impl Seats {
    pub fn all(seats: usize) -> Self {
        (0..seats as u8).collect()
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, seat: u8) -> bool {
        self.0 & Self::from_iter([seat]).0 != 0
    }

    /// Whether it was there.
    pub fn remove(&mut self, seat: u8) -> bool {
        let before = std::mem::replace(self, *self - Self::from_iter([seat]));
        before != *self
    }

    pub fn to_vec(self) -> Vec<u8> {
        (0..u64::BITS as u8).filter(|&seat| self.contains(seat)).collect()
    }
}

/// A seat that no committee has is left out.
impl FromIterator<u8> for Seats {
    fn from_iter<T: IntoIterator<Item = u8>>(seats: T) -> Self {
        Self(seats.into_iter().fold(0, |set, seat| set | 1u64.checked_shl(seat.into()).unwrap_or(0)))
    }
}

impl BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Seats {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// One read's calls to one gateway, which are told apart by their numbers.
#[derive(Default)]
pub(crate) struct Asking {
    /// Those that are not asked again before the next pause.
    heard: Seats,
    calls: Vec<Call>,
    made: u32,
}

struct Call {
    number: u32,
    skipped: Seats,
    brought: Seats,
    /// It waits for key nodes that may be down. It stays open, but no longer keeps others from being asked.
    is_parked: bool,
}

/// What follows a call's end.
pub(crate) enum Then {
    /// It brought shares, and they were not enough.
    AskTheRest,
    Pause,
    /// It was parked, so another call or a pause is under way.
    Nothing,
}

impl Asking {
    /// The first call leaves out the known `liars`. One after a pause leaves out only what is `held`.
    pub fn begin_round(&mut self, liars: Seats, held: Seats) {
        self.heard = if self.made == 0 { liars } else { held };
    }

    /// A new call's number and the seats that it skips. `None` if it would skip `all`.
    pub fn next_call(&mut self, all: Seats) -> Option<(u32, Seats)> {
        let awaited = self.calls.iter().map(|call| all - call.skipped - call.brought);
        let skipped = awaited.fold(self.heard, Seats::bitor);
        self.made += 1;
        (!(all - skipped).is_empty()).then(|| {
            self.calls.push(Call { number: self.made, skipped, brought: Seats::default(), is_parked: false });
            (self.made, skipped)
        })
    }

    pub fn on_shares(&mut self, number: u32, seats: Seats) {
        self.heard = self.heard | seats;
        if let Some(call) = self.calls.iter_mut().find(|call| call.number == number) {
            call.brought = call.brought | seats;
        }
    }

    /// The gateway says that too few key nodes answer. Whether those that the call skipped are now due after a pause.
    pub fn park(&mut self, number: u32) -> bool {
        let call = self.calls.iter_mut().find(|call| call.number == number && !call.skipped.is_empty());
        call.is_some_and(|call| !std::mem::replace(&mut call.is_parked, true))
    }

    pub fn on_end(&mut self, number: u32) -> Then {
        match self.calls.extract_if(.., |call| call.number == number).next() {
            None | Some(Call { is_parked: true, .. }) => Then::Nothing,
            Some(Call { skipped, brought, .. }) if (brought - skipped).is_empty() => Then::Pause,
            Some(_) => Then::AskTheRest,
        }
    }
}
