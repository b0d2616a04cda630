//! The ledger's side of the protocol. It does no IO: send each witness its [`Quorum::request`], again and again, and
//! pass on every answer, however late.
//!
//! It is Paxos on one register. The ledger looks, takes an epoch, and then sets marks. The look comes first so that an
//! old copy, which stops there, does not end the epoch of the true ledger.

use super::record::{Ask, Epoch, Mark, Memory, Point, Record, Request};

/// A request, and when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub request: Request,
    round: u64,
}

#[derive(Clone, Copy, Default)]
struct Seat {
    /// Its newest answer in this round.
    heard: Option<Record>,
    /// An empty witness, and the serial that the others must hold before it is enrolled.
    newcomer: Option<(u128, u64)>,
}

pub struct Quorum {
    ask: Ask,
    round: u64,
    seats: Vec<Seat>,
    may_found: bool,
    /// The newest enrolment that the look has seen.
    looked_at: Option<(Epoch, u32)>,
    /// Marks before this one may name blocks that are being replaced.
    first_valid_serial: u64,
}

impl Quorum {
    /// With `may_found`, empty witnesses are enrolled unasked if all answer. That is for a chain which has had none.
    pub fn new(witnesses: usize, may_found: bool) -> Self {
        let seats = vec![Seat::default(); witnesses];
        Self { ask: Ask::Look, round: 0, seats, may_found, looked_at: None, first_valid_serial: 0 }
    }

    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }

    pub fn forbid_founding(&mut self) {
        self.may_found = false;
    }

    /// Gives up the epoch, and forgets every answer.
    pub fn look_again(&mut self) {
        *self = Self { round: self.round + 1, ..Self::new(self.seats.len(), self.may_found) };
    }

    pub fn request(&self, witness: usize) -> Call {
        let is_caught_up = |serial| serial == 0 || self.held().is_some_and(|mark| mark.serial >= serial);
        let enrol = self.seats[witness].newcomer.filter(|(_, serial)| is_caught_up(*serial));
        Call { request: Request { ask: self.ask, enrol: enrol.map(|(name, _)| name) }, round: self.round }
    }

    pub fn hear(&mut self, witness: usize, call: Call, record: Record) {
        let is_another = |(at, seat): (usize, &Seat)| at != witness && seat.name() == Some(record.name);
        // One witness that answers at two addresses is still one.
        if call.round != self.round || self.seats.iter().enumerate().any(is_another) {
            return;
        }
        let (seat, rank) = (&mut self.seats[witness], |it: Record| it.memory.as_ref().map(Memory::rank));
        if seat.heard.is_none_or(|old| old.name != record.name || rank(old) < rank(record)) {
            seat.heard = Some(record);
        }
        // Whatever it has forgotten, the others know of it or have outlived it once they hold a newer mark.
        if let (None, Ask::Hold(mark)) = (record.memory, &mut self.ask)
            && seat.newcomer.is_none_or(|(name, _)| name != record.name)
        {
            (mark.serial, mark.newcomers) = (mark.serial + 1, mark.newcomers + 1);
            seat.newcomer = Some((record.name, mark.serial));
        }
    }

    /// The newest mark, once enough have answered that it covers every final block. After [`Self::take_epoch`], also
    /// every block that an earlier epoch can still make final.
    pub fn found(&self) -> Option<Option<Mark>> {
        let promised = |memory: &Memory| self.epoch().is_none_or(|epoch| memory.promised == epoch);
        let is_founding = self.ask == Ask::Look && self.may_found && self.answered() == self.seats.len();
        (is_founding || self.memories().filter(promised).count() >= self.majority())
            .then(|| self.memories().filter_map(|memory| memory.mark).max_by_key(Mark::rank))
    }

    /// Whether too many are empty for any mark ever to be [found](Self::found).
    pub fn has_forgotten(&self) -> bool {
        !self.may_found && self.answered() - self.memories().count() >= self.majority()
    }

    /// Only if the ledger has the mark that a look has [found](Self::found). `holder` must be random.
    pub fn take_epoch(&mut self, holder: u64) {
        let number = self.memories().map(|memory| memory.promised.number).max().unwrap_or(0) + 1;
        let is_founding = self.may_found && self.answered() == self.seats.len();
        self.looked_at = self.newest_enrolment();
        for seat in &mut self.seats {
            let empty = seat.heard.take().filter(|record| is_founding && record.memory.is_none());
            seat.newcomer = empty.map(|record| (record.name, 0));
        }
        (self.ask, self.round) = (Ask::Promise(Epoch { number, holder }), self.round + 1);
    }

    /// Whether another ledger has asked for a later epoch, or a witness may have been emptied, and lost its promise.
    pub fn must_look_again(&self) -> bool {
        let is_outbid = self.epoch().is_some_and(|epoch| self.memories().any(|it| it.promised > epoch));
        let empty = self.answered() - self.memories().count();
        let may_have_forgotten = empty >= self.majority() || self.newest_enrolment() > self.looked_at;
        is_outbid || (matches!(self.ask, Ask::Promise(_)) && may_have_forgotten)
    }

    /// Only if the ledger has the mark that was [found](Self::found) with its epoch.
    pub fn mark(&mut self, point: Point) {
        self.ask = match self.ask {
            Ask::Promise(epoch) => Ask::Hold(Mark { epoch, serial: 1, newcomers: 0, point }),
            Ask::Hold(old) if old.point != point => {
                if point.number <= old.point.number || point.forked_at != old.point.forked_at {
                    self.first_valid_serial = old.serial + 1;
                }
                Ask::Hold(Mark { serial: old.serial + 1, point, ..old })
            }
            same => same,
        };
    }

    /// The point that was last given to [`Self::mark`] in this epoch.
    pub fn marked(&self) -> Option<Point> {
        if let Ask::Hold(mark) = self.ask { Some(mark.point) } else { None }
    }

    /// The newest mark of this epoch that a majority holds. Only the blocks that it covers may become final.
    pub fn held(&self) -> Option<Mark> {
        let is_valid = |it: &Mark| Some(it.epoch) == self.epoch() && it.serial >= self.first_valid_serial;
        let mut marks = Vec::from_iter(self.memories().filter_map(|memory| memory.mark).filter(is_valid));
        marks.sort_unstable_by_key(|mark| std::cmp::Reverse(mark.serial));
        marks.get(self.majority() - 1).copied()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self.ask {
            Ask::Look => None,
            Ask::Promise(epoch) | Ask::Hold(Mark { epoch, .. }) => Some(epoch),
        }
    }

    fn newest_enrolment(&self) -> Option<(Epoch, u32)> {
        self.memories().filter_map(|memory| memory.mark).map(|mark| (mark.epoch, mark.newcomers)).max()
    }

    fn answered(&self) -> usize {
        self.seats.iter().filter_map(Seat::name).count()
    }

    fn memories(&self) -> impl Iterator<Item = Memory> {
        self.seats.iter().filter_map(|seat| seat.heard?.memory)
    }
}

impl Seat {
    fn name(&self) -> Option<u128> {
        self.heard.map(|record| record.name)
    }
}

#[cfg(test)]
mod tests;
