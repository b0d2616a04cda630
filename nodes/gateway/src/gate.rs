//! Shares the gateway's processor among callers, payslips' callers excepted.
//!
//! A runtime serves its tasks in the order in which they wake. If every call were worked on as it came, a crowd would
//! make that queue long, and a payslip would wait in it too. So work for a caller needs a turn. There are few turns,
//! and one begins only when its thread has nothing else to do. Whoever waits for one is asleep, and costs only memory.
//!
//! Nobody knows yet whose a call is, so calls go by their time, and an address with a long line lets others pass.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

/// A reader may see its payment's block this much sooner than the gateway does.
const BLOCK_LAG: Duration = Duration::from_secs(1);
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
    /// It is for several values, and another gateway was asked first. In a rush every statement brings two such calls.
    /// They outlast any setback, since they wait for operators, and would then stand ahead of all that is new.
    pub is_spare: bool,
}

/// Turns are given in this order. Finishing comes before beginning, so nothing is taken on that cannot be finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    /// Passing news on to a caller.
    Reply,
    /// The same for a request of several values. Thousands of statements can open at once, so while others wait, these
    /// get every second turn. That is still as many as there can be new calls.
    WideReply,
    /// Checking a new call.
    Call(Caller),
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
    /// How many more requests may be opened. With none, only replies get turns.
    openings: usize,
    capacity: usize,
    /// By arrival.
    replies: BTreeMap<u64, oneshot::Sender<Turn>>,
    wide_replies: BTreeMap<u64, oneshot::Sender<Turn>>,
    is_wide_next: bool,
    calls: Lines,
    spares: Lines,
    calls_since_spare: usize,
    arrivals: u64,
    /// When the calls' times began.
    started: Instant,
}

#[derive(Default)]
struct Lines {
    lines: HashMap<IpAddr, Line>,
    /// Each line, by the time at which its first call counts as having come.
    order: BTreeSet<(u64, IpAddr)>,
    calls: usize,
}

/// The calls that wait from one address.
#[derive(Default)]
struct Line {
    /// By time and arrival.
    calls: BTreeMap<(u64, u64), oneshot::Sender<Turn>>,
    not_before_ms: u64,
}

impl Line {
    fn oldest_ms(&self) -> Option<u64> {
        self.calls.first_key_value().map(|(&(queued_ms, _), _)| queued_ms)
    }
}

impl Lines {
    fn change_line<T>(&mut self, caller: IpAddr, change: impl FnOnce(&mut Line) -> T) -> T {
        let mut line = self.lines.remove(&caller).unwrap_or_default();
        let place = |line: &Line| line.oldest_ms().map(|at_ms| (at_ms.max(line.not_before_ms), caller));
        place(&line).inspect(|old| _ = self.order.remove(old));
        self.calls -= line.calls.len();
        let outcome = change(&mut line);
        self.calls += line.calls.len();
        if let Some(new) = place(&line) {
            self.order.insert(new);
            self.lines.insert(caller, line);
        }
        outcome
    }

    fn next_ms(&self) -> Option<u64> {
        self.order.first().map(|&(at_ms, _)| at_ms)
    }

    fn pop(&mut self, now_ms: u64) -> Option<oneshot::Sender<Turn>> {
        let &(at_ms, caller) = self.order.first()?;
        self.change_line(caller, |line| {
            line.not_before_ms = now_ms.min(at_ms + SPACING_MS);
            line.calls.pop_first().map(|(_, call)| call)
        })
    }
}

impl Queue {
    fn waiting(&self) -> usize {
        self.replies.len() + self.wide_replies.len() + self.calls.calls + self.spares.calls
    }

    fn lines_of(&mut self, caller: Caller) -> &mut Lines {
        if caller.is_spare { &mut self.spares } else { &mut self.calls }
    }

    fn pop(&mut self) -> Option<oneshot::Sender<Turn>> {
        let is_wide_next = std::mem::replace(&mut self.is_wide_next, true)
            || self.wide_replies.len() == self.waiting()
            || self.openings == 0 && self.replies.is_empty();
        if is_wide_next && let Some((_, reply)) = self.wide_replies.pop_first() {
            self.is_wide_next = false;
            return Some(reply);
        }
        if let Some((_, reply)) = self.replies.pop_first() {
            return Some(reply);
        }
        if self.openings == 0 {
            return None;
        }
        let is_spare_next = self.spares.next_ms().is_some_and(|spare_ms| {
            let is_due = |call_ms| spare_ms <= call_ms && self.calls_since_spare >= CALLS_PER_SPARE;
            self.calls.next_ms().is_none_or(is_due)
        });
        self.calls_since_spare = if is_spare_next { 0 } else { self.calls_since_spare + 1 };
        let lines = if is_spare_next { &mut self.spares } else { &mut self.calls };
        lines.pop(self.started.elapsed().as_millis() as u64)
    }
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
    pub fn new(turns: usize, capacity: usize, started: Instant) -> Self {
        Self(Arc::new(Mutex::new(Queue {
            free_turns: turns,
            openings: usize::MAX,
            capacity,
            replies: BTreeMap::new(),
            wide_replies: BTreeMap::new(),
            is_wide_next: true,
            calls: Lines::default(),
            spares: Lines::default(),
            calls_since_spare: 0,
            arrivals: 0,
            started,
        })))
    }

    /// What may be a payslip needs no turn. Its call can be ahead of the block that shows it to be one, so before a
    /// call is sent away or left to a long wait, it is looked at again.
    pub async fn call_turn(
        &self,
        caller: Caller,
        may_be_payslip: impl Fn() -> bool,
    ) -> Result<Option<Turn>, Full> {
        if may_be_payslip() {
            return Ok(None);
        }
        let (mut turn, lag_ends) = (
            pin!(maybe_done(
                self.turn(Work::Call(Caller { address: veilpay_node::caller_at(caller.address), ..caller }))
            )),
            Instant::now() + BLOCK_LAG,
        );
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

    pub async fn reply_turn(&self, values: usize) -> Turn {
        self.turn(if values > 1 { Work::WideReply } else { Work::Reply })
            .await
            .expect("only a call is refused")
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
    /// otherwise always be the one to go. But it gets in if its address has far fewer waiting than the others have.
    fn enter(&self, work: Work) -> Result<Entered<'_>, Full> {
        let queue = &mut *self.0.lock();
        if queue.free_turns > 0 && (queue.openings > 0 || !matches!(work, Work::Call(_))) {
            queue.free_turns -= 1;
            return Ok(Entered::Served(Turn(self.0.clone())));
        }
        queue.arrivals += 1;
        let (arrival, (give, given)) = (queue.arrivals, oneshot::channel());
        if let Work::Call(caller @ Caller { queued_ms, address, .. }) = work {
            let (calls, spares) = (&queue.calls, &queue.spares);
            let own = || [calls, spares].into_iter().filter_map(|it| it.lines.get(&address));
            let (own_calls, lines) = (
                own().map(|line| line.calls.len()).sum::<usize>(),
                calls.lines.len().max(spares.lines.len()),
            );
            let has_few = 2 * own_calls * lines < calls.calls + spares.calls;
            if queue.waiting() >= queue.capacity && !has_few {
                return Err(Full { oldest_ms: own().find_map(Line::oldest_ms).unwrap_or(queued_ms) });
            }
            queue.lines_of(caller).change_line(address, |line| line.calls.insert((queued_ms, arrival), give));
        } else if work == Work::WideReply {
            queue.wide_replies.insert(arrival, give);
        } else {
            queue.replies.insert(arrival, give);
        }
        Ok(Entered::Queued(Waiter(self, (work, arrival)), given))
    }
}

impl Turn {
    pub fn opened(self) {
        let mut queue = self.0.lock();
        queue.openings = queue.openings.saturating_sub(1);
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
        let queue = &mut *self.0.0.lock();
        match self.1 {
            (Work::Reply, arrival) => queue.replies.remove(&arrival),
            (Work::WideReply, arrival) => queue.wide_replies.remove(&arrival),
            (Work::Call(caller), arrival) => queue
                .lines_of(caller)
                .change_line(caller.address, |line| line.calls.remove(&(caller.queued_ms, arrival))),
        };
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::time::timeout;

    use super::*;

    fn gate(capacity: usize) -> Gate {
        Gate::new(1, capacity, Instant::now())
    }

    fn call(queued_ms: u64) -> Work {
        call_from(1, queued_ms)
    }

    fn call_from(host: u8, queued_ms: u64) -> Work {
        Work::Call(caller(host, queued_ms))
    }

    fn spare(host: u8, queued_ms: u64) -> Work {
        Work::Call(Caller { is_spare: true, ..caller(host, queued_ms) })
    }

    fn caller(host: u8, queued_ms: u64) -> Caller {
        Caller { queued_ms, address: [10, 0, 0, host].into(), is_spare: false }
    }

    /// What happens to each, in the order in which it happens, if all come while the one turn is taken.
    async fn served(capacity: usize, arrivals: &[Work]) -> Vec<Result<Work, (Work, u64)>> {
        let (gate, served) = (gate(capacity), Mutex::new(Vec::new()));
        let taken = gate.turn(Work::Reply).await;
        tokio::time::advance(Duration::from_secs(1)).await;
        let all = join_all(arrivals.iter().map(async |&work| {
            let turn = gate.turn(work).await;
            served.lock().push(turn.as_ref().map(|_| work).map_err(|full| (work, full.oldest_ms)));
        }));
        tokio::join!(biased; all, async { drop(taken) });
        assert_eq!((gate.waiting(), gate.0.lock().free_turns), (0, 1));
        served.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn replies_go_before_calls_and_calls_go_by_their_time() {
        let order = served(9, &[call(7), call(3), Work::Reply, call(5)]).await;
        assert_eq!(order, [Work::Reply, call(3), call(5), call(7)].map(Ok));
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_wide_replies_gets_every_second_turn_while_others_wait() {
        let wide = Work::WideReply;
        let order = served(9, &[wide, wide, wide, wide, wide, call(3), call(5), Work::Reply]).await;
        assert_eq!(order, [wide, Work::Reply, wide, call(3), wide, call(5), wide, wide].map(Ok));
    }

    #[tokio::test(start_paused = true)]
    async fn spare_calls_get_every_sixteenth_turn_once_their_time_has_come_and_all_that_nobody_else_wants() {
        let arrivals = [vec![spare(2, 0); 4], vec![spare(3, 5_900)], vec![call(900); 80]].concat();
        let order = served(99, &arrivals).await;
        let places: Vec<_> = (0..order.len()).filter(|&at| order[at] != Ok(call(900))).collect();
        assert_eq!(places, [15, 31, 47, 63, 84]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_fills_the_gate_with_spare_calls_keeps_only_itself_out() {
        let arrivals = [vec![spare(1, 0); 100], vec![call(0), spare(2, 0), call_from(3, 0)]].concat();
        let order = served(100, &arrivals).await;
        assert_eq!(order[..2], [Err((call(0), 0)), Ok(call_from(3, 0))]);
        assert!(order[2..4].contains(&Ok(spare(2, 0))));
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_fills_the_gate_neither_keeps_another_out_nor_stands_ahead_of_it() {
        let mut arrivals = vec![call(0); 1_001];
        arrivals.extend([call_from(2, 900), call_from(2, 900), call_from(3, 5_900)]);
        let order = served(1_000, &arrivals).await;
        assert_eq!(order[0], Err((call(0), 0)));
        assert!(order[1..].iter().all(Result::is_ok));
        let last_of_other = order.iter().rposition(|it| *it == Ok(call_from(2, 900))).unwrap();
        assert!(last_of_other < 100, "it waited for {last_of_other} calls");
        assert_eq!(order.last(), Some(&Ok(call_from(3, 5_900))), "a hedged call still stands back");
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_gate_refuses_a_new_call_wherever_it_would_stand_and_never_a_reply() {
        let order = served(2, &[call(9), call(3), call(5)]).await;
        assert_eq!(order, [Err((call(5), 3)), Ok(call(3)), Ok(call(9))]);
        let order = served(1, &[Work::Reply, Work::Reply, call(4)]).await;
        assert_eq!(order, [Err((call(4), 4)), Ok(Work::Reply), Ok(Work::Reply)]);
    }

    #[tokio::test]
    async fn a_caller_who_hangs_up_leaves_the_queue_and_takes_no_turn_away() {
        let gate = gate(9);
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

    #[tokio::test(start_paused = true)]
    async fn no_mix_of_arrivals_and_hang_ups_loses_a_turn_or_starves_a_kind_of_work() {
        const TURNS: usize = 3;
        for seed in 0..20 {
            let (gate, rng) = (Gate::new(TURNS, 40, Instant::now()), &mut StdRng::seed_from_u64(seed));
            let (mut waiting, mut held) = (Vec::new(), Vec::new());
            // One turn ends in each step, and about two are asked for. A call waits for ever, or is likely to hang up.
            for step in 0..3_000 {
                tokio::time::advance(Duration::from_millis(SPACING_MS)).await;
                let (host, now_ms) = (rng.gen_range(0..4), step * SPACING_MS);
                let kinds = [Work::Reply, Work::WideReply, call_from(host, now_ms), spare(host, now_ms)];
                for (work, chance) in kinds.into_iter().zip([0.2, 0.2, 0.9, 0.7]) {
                    if rng.gen_bool(chance) {
                        waiting.push((step, work, rng.gen_bool(0.3), gate.turn(work).boxed()));
                    }
                }
                held.pop();
                waiting.retain_mut(|(since, work, is_restless, turn)| {
                    let most = if matches!(work, Work::Call(_)) { 1_500 } else { 20 };
                    assert!(step - *since < most, "seed {seed}: {work:?} is starved");
                    let is_over = turn.now_or_never().map(|turn| held.extend(turn)).is_some();
                    !(is_over || *is_restless && rng.gen_bool(0.2))
                });
                assert!(held.len() <= TURNS && gate.waiting() < 80);
            }
            drop((waiting, held));
            assert_eq!((gate.waiting(), gate.0.lock().free_turns), (0, TURNS));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_wait_once_the_pool_has_enough_while_replies_pass_and_a_refused_call_does_not_count() {
        let gate = gate(9);
        gate.allow(1);
        drop(gate.turn(call(1)).await);
        gate.turn(call(2)).await.unwrap().opened();
        let mut waiting = pin!(gate.turn(call(3)));
        assert!(timeout(BLOCK_LAG, &mut waiting).await.is_err());
        let replies = [Work::WideReply, Work::WideReply, Work::WideReply, Work::Reply, Work::WideReply];
        timeout(BLOCK_LAG, join_all(replies.map(async |work| drop(gate.turn(work).await)))).await.unwrap();
        assert_eq!(gate.waiting(), 1);
        gate.allow(1);
        assert!(timeout(BLOCK_LAG, waiting).await.unwrap().is_ok());
        assert_eq!(gate.0.lock().free_turns, 1);
    }

    /// With the one turn taken for ever: how a call ends if it shows itself a payslip after this long, and when.
    async fn outcome(capacity: usize, marked_after_ms: u64) -> Option<(Result<bool, Full>, u128)> {
        let (gate, start) = (gate(capacity), Instant::now());
        let _taken = gate.reply_turn(1).await;
        let turn = gate.call_turn(caller(1, 7), || start.elapsed() >= Duration::from_millis(marked_after_ms));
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
        let (gate, served) = (Arc::new(gate(10_000)), Arc::new(Mutex::new(0)));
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
