//! Shares the gateway's processor among callers, payslips' callers excepted.
//!
//! A runtime serves its tasks in the order in which they wake. If every call were worked on as it came, a crowd would
//! make that queue long, and a payslip would wait in it too. So a new call needs a turn. There are few turns,
//! and one begins only when its thread has nothing else to do. Whoever waits for one is asleep, and costs only memory.
//!
//! Replies need none, so finishing comes before beginning.
//!
//! Nobody knows yet whose a call is, so calls go by their time, and an address with a long line lets others pass.
//! While [readers are leaving](crate::departures), those who have just come go first.

mod lines;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::lines::Lines;
use crate::departures::{Departures, FRESH_MS};

/// A reader may see its payment's block this much sooner than a gateway that keeps up.
const BLOCK_LAG: Duration = Duration::from_secs(1);
/// A full server sheds a payslip like any other call. So calls may wait only while it uses less of its limits than the
/// first of these, and stay for a second look before their refusal only while it uses less than the second.
const FOR_WAITING_PERCENT: usize = 75;
const FOR_REFUSALS_PERCENT: usize = 85;
/// So many may wait all the same, or whoever fills the server in another way would shut the gate.
const LEAST_CAPACITY: usize = 1_024;
/// The calls of one address count as having come at least this far apart, unless that would put them in the future.
const SPACING_MS: u64 = 10;
/// A spare call may be its reader's only hope, so one whose time has come is passed by no more calls than this.
const CALLS_PER_SPARE: usize = 15;

/// What the gate can tell of a call before it is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The time at which it counts as having come.
    pub queued_ms: u64,
    pub address: IpAddr,
    /// Another gateway was asked first. In a rush every statement brings two such calls.
    /// They outlast any setback, since they wait for operators, and would then stand ahead of all that is new.
    pub is_spare: bool,
}

/// Too many are waiting.
#[derive(Debug, PartialEq, Eq)]
pub struct Full {
    /// Of the call from the same address that is served next.
    pub oldest_ms: u64,
}

pub struct Gate(Arc<Mutex<Queue>>);

struct Queue {
    free_turns: usize,
    /// How many more requests may be opened. With none, no call gets a turn.
    openings: usize,
    capacity: usize,
    calls: Lines,
    spares: Lines,
    calls_since_spare: usize,
    departures: Departures,
    server_use_percent: usize,
    arrivals: u64,
    /// When the calls' times began.
    started: Instant,
}

impl Queue {
    fn waiting(&self) -> usize {
        self.calls.len() + self.spares.len()
    }

    fn is_full(&self) -> bool {
        self.waiting() >= self.capacity
            || self.server_use_percent >= FOR_WAITING_PERCENT && self.waiting() >= LEAST_CAPACITY
    }

    fn lines_of(&mut self, caller: Caller) -> &mut Lines {
        if caller.is_spare { &mut self.spares } else { &mut self.calls }
    }

    fn pop(&mut self) -> Option<oneshot::Sender<Turn>> {
        if self.openings == 0 {
            return None;
        }
        let now_ms = self.started.elapsed().as_millis() as u64;
        if self.departures.are_readers_leaving() {
            self.calls.pass_over(now_ms);
        }
        let is_spare_next = self.spares.next_ms().is_some_and(|spare_ms| {
            let is_due = |call_ms| spare_ms <= call_ms && self.calls_since_spare >= CALLS_PER_SPARE;
            self.calls.next_ms().is_none_or(is_due)
        });
        self.calls_since_spare = if is_spare_next { 0 } else { self.calls_since_spare + 1 };
        let lines = if is_spare_next { &mut self.spares } else { &mut self.calls };
        lines.pop(now_ms)
    }
}

/// Dropping it passes it on.
pub struct Turn(Arc<Mutex<Queue>>);

enum Entered<'a> {
    Served(Turn),
    Queued(Waiter<'a>, oneshot::Receiver<Turn>),
}

/// Takes a caller who hangs up out of the queue.
struct Waiter<'a>(&'a Gate, Caller, u64);

impl Gate {
    pub fn new(turns: usize, capacity: usize, started: Instant) -> Self {
        Self(Arc::new(Mutex::new(Queue {
            free_turns: turns,
            openings: usize::MAX,
            capacity,
            calls: Lines::default(),
            spares: Lines::default(),
            calls_since_spare: 0,
            departures: Departures::default(),
            server_use_percent: 0,
            arrivals: 0,
            started,
        })))
    }

    /// What may be a payslip needs no turn. Its call can be ahead of the block that shows it to be one, so a call
    /// is looked at again before it is sent away, and whenever its wait has doubled.
    pub async fn call_turn(
        &self,
        caller: Caller,
        may_be_payslip: impl Fn() -> bool,
    ) -> Result<Option<Turn>, Full> {
        if may_be_payslip() {
            return Ok(None);
        }
        let call = Caller { address: veilpay_node::caller_at(caller.address), ..caller };
        let (mut turn, came, mut lag) = (pin!(self.turn(call)), Instant::now(), BLOCK_LAG);
        loop {
            match timeout_at(came + lag, &mut turn).await {
                Ok(Ok(turn)) => return Ok(Some(turn)),
                Ok(Err(full)) if self.refuses_at_once() => return Err(full),
                Ok(Err(full)) => {
                    sleep_until(came + lag).await;
                    return if may_be_payslip() { Ok(None) } else { Err(full) };
                }
                Err(_) if may_be_payslip() => return Ok(None),
                Err(_) => lag *= 2,
            }
        }
    }

    /// Without a second look.
    pub fn refuses_at_once(&self) -> bool {
        self.0.lock().server_use_percent >= FOR_REFUSALS_PERCENT
    }

    /// How much of its limits the server is using. The gate leaves the last of them to payslips.
    pub fn on_server_use(&self, percent: usize) {
        self.0.lock().server_use_percent = percent;
    }

    /// A first call that had waited so long for its turn has ended.
    pub fn on_ended(&self, waited_ms: u64, is_served: bool) {
        if waited_ms > FRESH_MS {
            let departures = &mut self.0.lock().departures;
            if is_served { departures.on_served() } else { departures.on_abandoned(waited_ms) }
        }
    }

    /// Keeps a turn from the callers.
    #[cfg(test)]
    pub async fn take_turn(&self) -> Turn {
        self.turn(Caller { queued_ms: 0, address: [0; 4].into(), is_spare: false })
            .await
            .expect("it is not full")
    }

    /// Calls get turns until so many have [opened a request](Turn::opened).
    pub fn allow(&self, openings: usize) {
        let turns = {
            let queue = &mut *self.0.lock();
            let turns = queue.free_turns.min(queue.waiting());
            (queue.openings, queue.free_turns) = (openings, queue.free_turns - turns);
            turns
        };
        (0..turns).for_each(|_| drop(Turn(self.0.clone())));
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().waiting()
    }

    /// The spare calls that wait, or the others.
    pub fn waiting_as(&self, are_spare: bool) -> usize {
        let queue = self.0.lock();
        if are_spare { queue.spares.len() } else { queue.calls.len() }
    }

    async fn turn(&self, caller: Caller) -> Result<Turn, Full> {
        let turn = match self.enter(caller)? {
            Entered::Served(turn) => turn,
            Entered::Queued(_waiter, given) => {
                given.await.expect("a waiter gets a turn before it is removed")
            }
        };
        tokio::task::yield_now().await;
        Ok(turn)
    }

    /// It is the newcomer that is refused, wherever it would stand. A reader whose first two gateways are bad would
    /// otherwise always be the one to go. But it gets in if its address has far fewer waiting than the others have.
    fn enter(&self, caller @ Caller { queued_ms, address, .. }: Caller) -> Result<Entered<'_>, Full> {
        let queue = &mut *self.0.lock();
        if queue.free_turns > 0 && queue.openings > 0 {
            queue.free_turns -= 1;
            return Ok(Entered::Served(Turn(self.0.clone())));
        }
        let (calls, spares) = (&queue.calls, &queue.spares);
        let own_calls = calls.len_at(address) + spares.len_at(address);
        let has_few = 2 * own_calls * calls.addresses().max(spares.addresses()) < queue.waiting();
        if queue.is_full() && !has_few {
            let oldest_ms = calls.oldest_ms_at(address).or(spares.oldest_ms_at(address));
            return Err(Full { oldest_ms: oldest_ms.unwrap_or(queued_ms) });
        }
        if calls.len() == 0 {
            queue.departures = Departures::default();
        }
        queue.arrivals += 1;
        let (arrival, (give, given)) = (queue.arrivals, oneshot::channel());
        queue.lines_of(caller).push(address, (queued_ms, arrival), give);
        Ok(Entered::Queued(Waiter(self, caller, arrival), given))
    }
}

impl Turn {
    pub fn opened(self, reads: usize) {
        let mut queue = self.0.lock();
        queue.openings = queue.openings.saturating_sub(reads);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        let Some(next) = queue.pop() else { return queue.free_turns += 1 };
        drop(queue);
        // If that caller has just hung up, the turn is dropped again.
        _ = next.send(Self(self.0.clone()));
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let Self(gate, caller, arrival) = *self;
        gate.0.lock().lines_of(caller).remove(caller.address, (caller.queued_ms, arrival));
    }
}
