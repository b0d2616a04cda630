//! Shares a node's serving time among its callers, by what their calls really cost.
//!
//! Each seat has an account, and all strangers together have one. An account runs one piece of work at a time,
//! and is then charged the CPU time that it took. An overdrawn account waits. So a caller waits for its own
//! debts and for at most one piece of each other caller's work, however many calls those keep open.

use std::{collections::HashMap, marker::PhantomData, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::Mutex as Queue,
    time::{Instant, sleep},
};
use veilpay_fair::TokenBucket;
use veilpay_protocol::{
    Seat,
    wire::{self, Call},
};

use crate::{Caller, KeyedSemaphore, Refusal, Threads};

/// An account saves up its allowance for this long, which lets an honest caller's bursts through.
const SAVINGS_S: u64 = 20;
/// Moving a call's bytes takes time on other threads, where it cannot be measured.
const COST_PER_BYTE: Duration = Duration::from_nanos(4);

/// Threads for one kind of call. Clones share them.
#[derive(Clone)]
pub struct TimeShare(Arc<Shared>);

struct Shared {
    name: &'static str,
    allowance: Box<dyn Fn(Option<Seat>) -> u32 + Send + Sync>,
    threads: Threads,
    budgets: Mutex<HashMap<Option<Seat>, Arc<Queue<CpuBudget>>>>,
    /// An address has one call in the strangers' queue at a time, so that strangers take turns too.
    strangers: KeyedSemaphore<IpAddr>,
}

/// One caller's way to a [`TimeShare`].
#[derive(Clone)]
pub struct Account {
    /// Who is charged.
    pub caller: Caller,
    share: Arc<Shared>,
}

/// A reply to a call of type `C` that has been paid for.
pub struct Paid<C>(pub(crate) Vec<u8>, PhantomData<C>);

impl<C: Call> Paid<C> {
    /// For a reply that costs less than a turn would.
    pub fn for_free(reply: &C::Reply) -> Self {
        Self(wire::encode(reply), PhantomData)
    }
}

impl TimeShare {
    /// `name` labels the metric of the time that each caller used. `allowance` gives the percentage of one core that
    /// a seat may use in the long run, and `None` stands for all strangers together.
    pub fn new(
        name: &'static str,
        threads: usize,
        allowance: impl Fn(Option<Seat>) -> u32 + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(Shared {
            name,
            allowance: Box::new(allowance),
            threads: Threads::new(name, threads),
            budgets: Mutex::default(),
            strangers: KeyedSemaphore::new(1),
        }))
    }

    /// The account that this caller is charged to.
    pub fn account(&self, caller: Caller) -> Account {
        Account { caller, share: self.0.clone() }
    }
}

impl Account {
    /// Runs `work` off the runtime's threads, when it is this caller's turn.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.run_moving(work, |_| 0).await
    }

    /// Makes a reply and encodes it in one turn, so that replies cannot pile up unpaid.
    pub async fn reply<C: Call>(
        &self,
        work: impl FnOnce() -> Result<C::Reply, Refusal> + Send + 'static,
    ) -> Result<Paid<C>, Refusal> {
        let encoded = move || Ok(Paid::for_free(&work()?));
        self.run_moving(encoded, |paid| paid.as_ref().map_or(0, |paid| paid.0.len())).await
    }

    /// Also charges for the bytes that were received or will be sent.
    pub async fn run_moving<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
        bytes: impl FnOnce(&Result<T, Refusal>) -> usize + Send + 'static,
    ) -> Result<T, Refusal> {
        let share = &self.share;
        let _place = match self.caller {
            Caller::Stranger(address) => Some(share.strangers.acquire(address).await),
            Caller::Seat(_) => None,
        };
        let mut budget = self.budget().lock_owned().await;
        budget.wait().await;
        let thread = share.threads.reserve().await;

        let account = self.clone();
        // The work goes on if the caller hangs up, so the account goes with it.
        let charged = move || {
            let (outcome, cost) = budget.charge(work, bytes);
            account.count(cost);
            outcome
        };
        thread.run(charged).await.map_err(Refusal::unavailable)?
    }

    fn budget(&self) -> Arc<Queue<CpuBudget>> {
        let seat = self.caller.seat();
        let new_budget = || Queue::new(CpuBudget::new((self.share.allowance)(seat))).into();
        self.share.budgets.lock().entry(seat).or_insert_with(new_budget).clone()
    }

    fn count(&self, cost: Duration) {
        let (calls, caller) = (self.share.name, self.caller.label());
        metrics::counter!("veilpay_serving_microseconds_total", "calls" => calls, "caller" => caller)
            .increment(cost.as_micros() as u64);
    }
}

/// The part of a core that one peer may use.
pub(crate) struct CpuBudget {
    microseconds: TokenBucket,
    started: Instant,
}

impl CpuBudget {
    pub fn new(percent: u32) -> Self {
        let per_s = u64::from(percent) * 10_000;
        Self { microseconds: TokenBucket::new(per_s, SAVINGS_S * per_s), started: Instant::now() }
    }

    /// Returns once it is not overdrawn.
    pub async fn wait(&mut self) {
        match self.microseconds.wait_ms(self.started.elapsed().as_millis() as u64) {
            0 => {}
            wait_ms => sleep(Duration::from_millis(wait_ms)).await,
        }
    }

    pub fn refund(&mut self, time: Duration) {
        self.microseconds.refund(time.as_micros() as u64);
    }

    /// Does `work` on this thread, and says what it cost.
    pub fn charge<T>(&mut self, work: impl FnOnce() -> T, bytes: impl FnOnce(&T) -> usize) -> (T, Duration) {
        let before = thread_cpu_time();
        let outcome = work();
        let cost = thread_cpu_time() - before + COST_PER_BYTE * bytes(&outcome) as u32;
        self.microseconds.spend(cost.as_micros() as u64);
        (outcome, cost)
    }
}

/// This thread's processor time. It stands still while others have the core, so a busy machine overdraws nobody's account.
pub fn thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const HOG: Caller = Caller::Seat(Seat::Operator(0));
    const OTHER: Caller = Caller::Seat(Seat::KeyNode(0));

    fn stranger(host: u8) -> Caller {
        Caller::Stranger([10, 0, 0, host].into())
    }

    async fn burn(share: &TimeShare, caller: Caller, cost_ms: u64) {
        let work = move || {
            let until = thread_cpu_time() + Duration::from_millis(cost_ms);
            while thread_cpu_time() < until {}
            Ok(())
        };
        share.account(caller).run(work).await.unwrap();
    }

    /// How long a free call waits, on the paused clock.
    async fn wait_s(share: &TimeShare, caller: Caller) -> u64 {
        let start = Instant::now();
        burn(share, caller, 0).await;
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_costly_call_delays_only_its_own_callers_next_one() {
        let share = TimeShare::new("test", 1, |_| 1);
        burn(&share, HOG, 250).await;
        assert_eq!((wait_s(&share, OTHER).await, wait_s(&share, stranger(1)).await), (0, 0));
        assert!(wait_s(&share, HOG).await >= 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_address_gives_a_stranger_no_new_allowance() {
        let share = TimeShare::new("test", 1, |_| 1);
        burn(&share, stranger(1), 250).await;
        assert_eq!(wait_s(&share, OTHER).await, 0);
        assert!(wait_s(&share, stranger(2)).await >= 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_reply_is_charged_though_it_was_quick_to_make() {
        let share = TimeShare::new("test", 1, |_| 1);
        share.account(HOG).run_moving(|| Ok(()), |_| 65_000_000).await.unwrap();
        assert!(wait_s(&share, HOG).await >= 5);
    }

    #[tokio::test]
    async fn a_callers_open_calls_stand_in_nobody_elses_way() {
        // Addresses are hashed at random, so one of the other strangers may share the hog's queue.
        for (hog, others) in [(HOG, vec![OTHER]), (stranger(1), (2..6).map(stranger).collect())] {
            let (share, served) = (TimeShare::new("test", 1, |_| 100), Arc::new(Mutex::new(Vec::new())));
            let call = async |caller| {
                let served = served.clone();
                let work = move || {
                    served.lock().push(caller);
                    Ok(())
                };
                share.account(caller).run(work).await.unwrap();
            };
            // Every call is in its queue before the first begins.
            let thread = share.0.threads.reserve().await;
            let calls = join_all([hog; 16].into_iter().chain(others).map(call));
            tokio::join!(biased; calls, async { drop(thread) });
            assert_eq!(served.lock().iter().position(|&caller| caller != hog), Some(1));
        }
    }
}
