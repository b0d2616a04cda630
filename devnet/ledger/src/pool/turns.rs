//! Whose transaction runs next: weighted fair queuing of senders, by the share of a block that they use.
//!
//! Costs are durations. A transaction costs its processor time, or its share of a block's gas or bytes as
//! that share of a second, whichever is most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;

use crate::limits::Cost;

/// For how many blocks a sender is slow. Its wait must end, since one high bid can leave no block any idle time.
const SLOW_FOR_BLOCKS: u32 = 64;
/// After so many blocks with no turn for a slow sender, one may run late in a block, which a single sender cannot
/// prevent. That is at least twice while a sender is slow, so it cannot take those turns either.
const SLOW_TURN_EVERY_BLOCKS: u32 = SLOW_FOR_BLOCKS / 3;
const MAX_CREDIT: Duration = Duration::from_millis(250);
/// All of a wave wait for its longest transaction. A batch of 50 payments can take half of this on a busy machine.
const LONG_RUN: Duration = Duration::from_millis(40);
const NEGLIGIBLE_DEBT: Duration = Duration::from_micros(100);

#[derive(Default)]
struct Usage {
    /// When, on the virtual clock, it would have had all that it has used, had everyone run side by side.
    served_until: Duration,
    /// A moving average of its transactions' processor time. It halves with each block.
    usual_run: Option<Duration>,
    /// Its last try was included, and in time.
    has_run_well: bool,
    slow_for_blocks: u32,
    has_turn: bool,
}

#[derive(Default)]
pub struct Turns {
    /// What each waiting sender has been owed so far.
    clock: Duration,
    usage: AddressMap<Usage>,
    /// By when the sender's next transaction would end on the virtual clock, and then by arrival.
    waiting: BTreeMap<(Duration, u64), Address>,
    arrivals: u64,
    /// Senders whose last transaction took too long for its gas. They get only time that nobody else wants.
    slow: VecDeque<Address>,
    /// For how many blocks they have been in line without a turn.
    slow_have_waited: u32,
    /// Senders that have to wait for the next block.
    postponed: Vec<Address>,
    /// Senders that have to wait for the next wave, with their places in `waiting`.
    set_aside: Vec<((Duration, u64), Address)>,
}

/// A sender's turn, which ends with [`Turns::claim`], [`Turns::postpone`] or [`Turns::pass`].
pub struct Turn {
    pub sender: Address,
    /// `None` for a turn among the slow.
    place: Option<Duration>,
}

impl Turns {
    pub fn is_slow(&self, sender: Address) -> bool {
        self.usage.get(&sender).is_some_and(|usage| usage.slow_for_blocks > 0)
    }

    pub fn set_slow(&mut self, sender: Address, is_slow: bool) {
        self.usage.entry(sender).or_default().slow_for_blocks = if is_slow { SLOW_FOR_BLOCKS } else { 0 };
    }

    /// Notes whether this try was included in time, and returns whether the one before was.
    pub fn note_try(&mut self, sender: Address, ran_well: bool) -> bool {
        std::mem::replace(&mut self.usage.entry(sender).or_default().has_run_well, ran_well)
    }

    /// Gives the sender a turn, unless it has one.
    pub fn join(&mut self, sender: Address) {
        self.join_with(sender, Duration::ZERO);
    }

    /// The same for a sender that has just had a turn, which is still owed what others had while it waited.
    pub fn rejoin(&mut self, sender: Address) {
        self.join_with(sender, MAX_CREDIT);
    }

    fn join_with(&mut self, sender: Address, credit: Duration) {
        let usage = self.usage.entry(sender).or_default();
        if !std::mem::replace(&mut usage.has_turn, true) {
            usage.served_until = usage.served_until.max(self.clock.saturating_sub(credit));
            self.line_up(sender, Duration::ZERO);
        }
    }

    fn line_up(&mut self, sender: Address, expected: Duration) {
        let usage = self.usage.entry(sender).or_default();
        if usage.slow_for_blocks > 0 {
            return self.slow.push_back(sender);
        }
        self.arrivals += 1;
        self.waiting.insert((usage.served_until + expected, self.arrivals), sender);
    }

    pub fn in_line(&self) -> impl Iterator<Item = &Address> {
        self.waiting.values().chain(&self.slow).chain(self.set_aside.iter().map(|(_, sender)| sender))
    }

    /// The first turn of a wave.
    pub fn next(&mut self, slow_may_run: bool) -> Option<Turn> {
        self.waiting.extend(self.set_aside.drain(..));
        let slow_may_run = slow_may_run || self.slow_have_waited >= SLOW_TURN_EVERY_BLOCKS;
        match self.waiting.pop_first() {
            Some(((place, _), sender)) => Some(Turn { sender, place: Some(place) }),
            None if slow_may_run => self.slow.pop_front().map(|sender| Turn { sender, place: None }),
            None => None,
        }
    }

    /// A further turn in the wave that `first` began. A sender whose transactions run long gets none beside one whose
    /// do not. It would otherwise be in every wave whatever it owes, and others would get one transaction for each of its.
    pub fn next_beside(&mut self, first: Address) -> Option<Turn> {
        let runs_long =
            |sender| self.usage.get(&sender).is_some_and(|usage| usage.usual_run > Some(LONG_RUN));
        while let Some((place, sender)) = self.waiting.pop_first() {
            if runs_long(first) || !runs_long(sender) {
                return Some(Turn { sender, place: Some(place.0) });
            }
            self.set_aside.push((place, sender));
        }
        None
    }

    /// Whether a transaction of this cost may run now. If not, the sender moves back to its proper place:
    /// it lined up before anyone knew which of its transactions would be next.
    pub fn claim(&mut self, Turn { sender, place }: Turn, expected: Duration) -> bool {
        let usage = self.usage.entry(sender).or_default();
        let is_early = |place| usage.slow_for_blocks > 0 || place < usage.served_until + expected;
        if place.is_some_and(is_early) {
            self.line_up(sender, expected);
            return false;
        }
        usage.has_turn = false;
        if place.is_none() {
            self.slow_have_waited = 0;
        }
        true
    }

    pub fn postpone(&mut self, turn: Turn) {
        self.postponed.push(turn.sender);
    }

    /// The sender has nothing that can run.
    pub fn pass(&mut self, turn: Turn) {
        self.usage.entry(turn.sender).or_default().has_turn = false;
    }

    pub fn charge(&mut self, sender: Address, cost: Cost) {
        let usage = self.usage.entry(sender).or_default();
        usage.served_until += cost.dominant();
        usage.usual_run = Some(usage.usual_run.map_or(cost.time, |usual| (usual * 3 + cost.time) / 4));
        self.clock += cost.dominant() / ((self.waiting.len() + self.set_aside.len()) as u32 + 1);
    }

    /// Debts halve with each block. Otherwise a crowd of new accounts would push a steady sender, such as
    /// a gateway, further and further back.
    pub fn next_block(&mut self) {
        let clock = self.clock;
        self.usage.retain(|_, usage| {
            let debt = usage.served_until.saturating_sub(clock);
            usage.served_until -= debt / 2;
            usage.usual_run = usage.usual_run.map(|usual| usual / 2);
            usage.slow_for_blocks = usage.slow_for_blocks.saturating_sub(1);
            usage.has_turn || usage.slow_for_blocks > 0 || debt > NEGLIGIBLE_DEBT
        });
        for sender in std::mem::take(&mut self.slow).into_iter().chain(std::mem::take(&mut self.postponed)) {
            self.line_up(sender, Duration::ZERO);
        }
        self.slow_have_waited =
            if self.slow.is_empty() { 0 } else { self.slow_have_waited.saturating_add(1) };
    }
}
