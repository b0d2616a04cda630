//! Shares the gateway's processor among callers, payslips' callers excepted.
//!
//! A runtime serves its tasks in the order in which they wake. If every call were worked on as it came, a crowd would
//! make that queue long, and a payslip would wait in it too. So work for a caller needs a turn. There are few turns,
//! and one begins only when its thread has nothing else to do. Whoever waits for one is asleep, and costs only memory.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

/// A reader may see its payment's block this much sooner than the gateway does.
const BLOCK_LAG: Duration = Duration::from_secs(1);

/// Turns are given in this order. Finishing comes before beginning, so nothing is taken on that cannot be finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// Passing news on to a caller.
    Reply,
    /// Checking a new call, which counts as having come at this time.
    Call { queued_ms: u64 },
}

/// Too many are waiting.
#[derive(Debug, PartialEq, Eq)]
pub struct Full {
    /// Of the call that is served next.
    pub oldest_ms: u64,
}

pub struct Gate(Arc<Mutex<Queue>>);

struct Queue {
    free_turns: usize,
    capacity: usize,
    waiting: BTreeMap<Place, oneshot::Sender<Turn>>,
    arrivals: u64,
}

type Place = (Work, u64);

/// Dropping it passes it on.
pub struct Turn(Arc<Mutex<Queue>>);

enum Entered<'a> {
    Served(Turn),
    Queued(Waiter<'a>, oneshot::Receiver<Turn>),
}

/// Takes a caller who hangs up out of the queue.
struct Waiter<'a>(&'a Gate, Place);

impl Gate {
    pub fn new(turns: usize, capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue {
            free_turns: turns,
            capacity,
            waiting: BTreeMap::new(),
            arrivals: 0,
        })))
    }

    /// What may be a payslip needs no turn. Its call can be ahead of the block that shows it to be one, so before a
    /// call is sent away or left to a long wait, it is looked at again.
    pub async fn call_turn(
        &self,
        queued_ms: u64,
        may_be_payslip: impl Fn() -> bool,
    ) -> Result<Option<Turn>, Full> {
        if may_be_payslip() {
            return Ok(None);
        }
        let (mut turn, lag_ends) =
            (pin!(maybe_done(self.turn(Work::Call { queued_ms }))), Instant::now() + BLOCK_LAG);
        _ = timeout_at(lag_ends, &mut turn).await;
        if !matches!(turn.as_mut().output_mut(), Some(Ok(_))) {
            sleep_until(lag_ends).await;
            if may_be_payslip() {
                return Ok(None);
            }
            turn.as_mut().await;
        }
        turn.take_output().expect("it was awaited").map(Some)
    }

    pub async fn reply_turn(&self) -> Turn {
        self.turn(Work::Reply).await.expect("only a call is refused")
    }

    pub fn waiting(&self) -> usize {
        self.0.lock().waiting.len()
    }

    async fn turn(&self, work: Work) -> Result<Turn, Full> {
        let turn = match self.enter(work)? {
            Entered::Served(turn) => turn,
            Entered::Queued(_waiter, given) => {
                given.await.expect("a waiter gets a turn before it is removed")
            }
        };
        tokio::task::yield_now().await;
        Ok(turn)
    }

    /// It is the newcomer that is refused, wherever it would stand. A reader whose first two gateways are bad would
    /// otherwise always be the one to go.
    fn enter(&self, work: Work) -> Result<Entered<'_>, Full> {
        let queue = &mut *self.0.lock();
        if queue.free_turns > 0 {
            queue.free_turns -= 1;
            return Ok(Entered::Served(Turn(self.0.clone())));
        }
        if let Work::Call { queued_ms } = work
            && queue.waiting.len() >= queue.capacity
        {
            return Err(match queue.waiting.range((Work::Call { queued_ms: 0 }, 0)..).next() {
                Some((&(Work::Call { queued_ms }, _), _)) => Full { oldest_ms: queued_ms },
                _ => Full { oldest_ms: queued_ms },
            });
        }
        queue.arrivals += 1;
        let (place, (give, given)) = ((work, queue.arrivals), oneshot::channel());
        queue.waiting.insert(place, give);
        Ok(Entered::Queued(Waiter(self, place), given))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        let Some((_, next)) = queue.waiting.pop_first() else { return queue.free_turns += 1 };
        drop(queue);
        // If that caller has just hung up, the turn is dropped again.
        _ = next.send(Self(self.0.clone()));
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.0.lock().waiting.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, poll};

    use super::*;

    fn call(queued_ms: u64) -> Work {
        Work::Call { queued_ms }
    }

    /// What happens to each, in the order in which it happens, if all come while the one turn is taken.
    async fn served(capacity: usize, arrivals: &[Work]) -> Vec<Result<Work, (Work, u64)>> {
        let (gate, served) = (Gate::new(1, capacity), Mutex::new(Vec::new()));
        let taken = gate.turn(Work::Reply).await;
        let all = join_all(arrivals.iter().map(async |&work| {
            let turn = gate.turn(work).await;
            served.lock().push(turn.as_ref().map(|_| work).map_err(|full| (work, full.oldest_ms)));
        }));
        tokio::join!(biased; all, async { drop(taken) });
        assert_eq!((gate.waiting(), gate.0.lock().free_turns), (0, 1));
        served.into_inner()
    }

    #[tokio::test]
    async fn replies_go_before_calls_and_calls_go_by_their_time() {
        let order = served(9, &[call(7), call(3), Work::Reply, call(5)]).await;
        assert_eq!(order, [Work::Reply, call(3), call(5), call(7)].map(Ok));
    }

    #[tokio::test]
    async fn a_full_gate_refuses_a_new_call_wherever_it_would_stand_and_never_a_reply() {
        let order = served(2, &[call(9), call(3), call(5)]).await;
        assert_eq!(order, [Err((call(5), 3)), Ok(call(3)), Ok(call(9))]);
        let order = served(1, &[Work::Reply, Work::Reply, call(4)]).await;
        assert_eq!(order, [Err((call(4), 4)), Ok(Work::Reply), Ok(Work::Reply)]);
    }

    #[tokio::test]
    async fn a_caller_who_hangs_up_leaves_the_queue_and_takes_no_turn_away() {
        let gate = Gate::new(1, 9);
        let taken = gate.turn(Work::Reply).await;
        let [mut early, mut given, mut last] = [1, 2, 3].map(|at_ms| gate.turn(call(at_ms)).boxed());
        for waiter in [&mut early, &mut given, &mut last] {
            assert!(poll!(waiter).is_pending());
        }
        drop(early);
        assert_eq!(gate.waiting(), 2);
        drop((taken, given));
        assert!(last.await.is_ok());
        assert_eq!(gate.0.lock().free_turns, 1);
    }

    /// With the one turn taken for ever: how a call ends if it shows itself a payslip after this long, and when.
    async fn outcome(capacity: usize, marked_after_ms: u64) -> Option<(Result<bool, Full>, u128)> {
        let (gate, start) = (Gate::new(1, capacity), Instant::now());
        let _taken = gate.reply_turn().await;
        let turn = gate.call_turn(7, || start.elapsed() >= Duration::from_millis(marked_after_ms));
        let turn = timeout_at(start + 60 * BLOCK_LAG, turn).await.ok()?;
        assert_eq!(gate.waiting(), 0);
        Some((turn.map(|turn| turn.is_some()), start.elapsed().as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_payslip_passes_a_busy_or_a_full_gate_even_if_its_call_is_ahead_of_its_block() {
        for capacity in [0, 9] {
            assert_eq!(outcome(capacity, 0).await, Some((Ok(false), 0)));
            assert_eq!(outcome(capacity, 900).await, Some((Ok(false), 1_000)));
        }
        assert_eq!(outcome(0, u64::MAX).await, Some((Err(Full { oldest_ms: 7 }), 1_000)));
        assert_eq!(outcome(9, u64::MAX).await, None);
    }

    #[tokio::test]
    async fn however_many_wait_for_a_turn_other_tasks_wait_for_at_most_one_of_them() {
        let (gate, served) = (Arc::new(Gate::new(1, 10_000)), Arc::new(Mutex::new(0)));
        for at_ms in 0..5_000 {
            let (gate, served) = (gate.clone(), served.clone());
            tokio::spawn(async move { gate.turn(call(at_ms)).await.map(|_turn| *served.lock() += 1) });
        }
        while gate.waiting() + *served.lock() < 4_999 {
            tokio::task::yield_now().await;
        }
        let before = *served.lock();
        let after = tokio::spawn(async move { *served.lock() }).await.unwrap();
        assert!(after <= before + 1 && after < 2_500, "{before}, then {after}");
    }
}
