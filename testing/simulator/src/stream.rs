//! Streams: ordered, delayed, with little room, and in the storm liable to break at any point.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const STORM_MS: u64 = 40_000;
/// How long an end may take to notice that the other has gone in silence.
const SILENCE_MS: u64 = 15_000;

/// What all streams have in common.
pub struct Wire {
    pub now_ms: u64,
    /// Every message that a read has caused, on a stream or not.
    pub traffic: u64,
    pub broken: u64,
    /// The chance that a message breaks its stream.
    fragility: f64,
    rng: ChaCha8Rng,
}

/// The messages on their way in one direction, each with its time of arrival.
type Pipe<T> = Rc<RefCell<VecDeque<(u64, T)>>>;

/// One end of a stream. Dropping it ends the stream, as the death of its process does.
pub struct End<Out, In> {
    outgoing: Pipe<Out>,
    incoming: Pipe<In>,
    room: usize,

    /// When it learns that the stream has ended.
    ends_ms: Option<u64>,
}

impl Wire {
    pub fn new(seed: u64, loss: f64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed.rotate_left(32) ^ 1);
        Self { now_ms: 0, traffic: 0, broken: 0, fragility: loss / 4.0, rng }
    }

    pub fn connect<A, B>(&mut self) -> (End<A, B>, End<B, A>) {
        let (there, back, room) = (Pipe::default(), Pipe::default(), self.rng.gen_range(1..5));
        let near = End { outgoing: there.clone(), incoming: back.clone(), room, ends_ms: None };
        (near, End { outgoing: back, incoming: there, room, ends_ms: None })
    }

    fn strikes(&mut self, probability: f64) -> bool {
        self.now_ms < STORM_MS && self.rng.gen_bool(probability)
    }

    fn arrival_ms(&mut self, chance_of_late: f64, latest_ms: u64) -> u64 {
        let longest_ms = if self.strikes(chance_of_late) { latest_ms } else { 100 };
        self.now_ms + self.rng.gen_range(1..longest_ms)
    }
}

impl<Out, In> End<Out, In> {
    pub fn has_room(&self) -> bool {
        self.outgoing.borrow().len() < self.room || Rc::strong_count(&self.outgoing) == 1
    }

    pub fn send(&self, wire: &mut Wire, message: Out) {
        wire.traffic += 1;

        self.outgoing.borrow_mut().push_back((wire.arrival_ms(0.03, 8000), message));
    }

    /// The next message, if it has arrived. One that breaks the stream is lost, with all that are on their way.
    pub fn recv(&mut self, wire: &mut Wire) -> Option<In> {
        let mut incoming = self.incoming.borrow_mut();
        let is_open = self.ends_ms.is_none();
        let (_, message) = incoming.pop_front_if(|(at_ms, _)| is_open && *at_ms <= wire.now_ms)?;
        if !wire.strikes(wire.fragility) {
            return Some(message);
        }
        wire.broken += 1;
        self.outgoing.borrow_mut().clear();
        self.ends_ms = Some(wire.now_ms);
        None
    }

    /// Whether this end knows that the stream has ended. The other may have known for a while, or may not yet.
    pub fn has_ended(&mut self, wire: &mut Wire) -> bool {
        if Rc::strong_count(&self.incoming) == 1 && self.incoming.borrow().is_empty() {
            self.ends_ms.get_or_insert_with(|| wire.arrival_ms(0.2, SILENCE_MS));
        }
        self.ends_ms.is_some_and(|ends_ms| ends_ms <= wire.now_ms)
    }
}
