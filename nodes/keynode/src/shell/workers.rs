//! The threads that check and seal batches, and whose turn it is at them.
//!
//! Each class has threads of its own, so that payslips pass all else even when the machine is short of cores. Within a
//! class, callers have equal turns. Nothing is done for a batch until its turn, not even decoding it.

use std::cell::Cell;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;
use veilpay_fair::TokenBucket;
use veilpay_node::process::give_way;
use veilpay_node::{Caller, KeyedSemaphore, Refusal, Threads, thread_cpu_time};
use veilpay_protocol::{Class, PerClass, Seat};

use crate::Bounds;

/// The kernel then gives payslips three quarters of the cores when all are busy, and never all of them.
const NICENESS: i32 = 5;
/// So many of a gateway's batches of one class may be begun and unfinished. Then a slow ledger costs old values its delay
/// once, and does not limit their rate.
const OPEN_BATCHES: usize = 64;

/// A gateway's seat, or `None` for all other callers together.
pub type Payer = Option<usize>;

pub fn payer_of(caller: Caller) -> Payer {
    if let Caller::Seat(Seat::Gateway(seat)) = caller { Some(seat) } else { None }
}

pub struct Workers {
    threads: PerClass<Threads>,
    /// A caller has no more batches waiting for a thread than there are threads.
    in_line: PerClass<KeyedSemaphore<Payer>>,
    open: KeyedSemaphore<(Class, Payer)>,
    /// Strangers have one batch open among them, and their addresses take turns at that.
    addresses: KeyedSemaphore<Option<IpAddr>>,
    strangers: KeyedSemaphore<()>,
    /// For best effort, in limbs.
    allowances: Arc<Mutex<HashMap<Payer, TokenBucket>>>,
    best_effort_limbs_per_s: u64,
    started: Instant,
}

/// One batch's right to threads.
pub struct Turn<'a> {
    workers: &'a Workers,
    pub class: Class,
    pub payer: Payer,
    /// How long it has waited for this node's own time, or used it.
    pub busy: Duration,
    _open: OwnedSemaphorePermit,
}

impl Workers {
    pub fn new(bounds: Bounds) -> Self {
        let count =
            |class| bounds.cores.filter(|_| class != Class::BestEffort).map_or(1, |it| it.get().into());
        Self {
            threads: PerClass::new(|class| Threads::new(&format!("seal-{}", class.name()), count(class))),
            in_line: PerClass::new(|class| KeyedSemaphore::new(count(class))),
            open: KeyedSemaphore::new(OPEN_BATCHES),
            addresses: KeyedSemaphore::new(1),
            strangers: KeyedSemaphore::new(1),
            allowances: Arc::default(),
            best_effort_limbs_per_s: bounds.best_effort_limbs_per_s.max(1),
            started: Instant::now(),
        }
    }

    /// Whatever class a stranger names, it is best effort.
    pub async fn turn(&self, caller: Caller, class: Class) -> Turn<'_> {
        let came = Instant::now();
        let payer = payer_of(caller);
        let (class, _open) = if payer.is_some() {
            (class, self.open.acquire((class, payer)).await)
        } else {
            let address = if let Caller::Stranger(address) = caller { Some(address) } else { None };
            let _place = self.addresses.acquire(address).await;
            (Class::BestEffort, self.strangers.acquire(()).await)
        };
        Turn { workers: self, class, payer, busy: came.elapsed(), _open }
    }

    fn allowance<T>(&self, payer: Payer, act: impl FnOnce(&mut TokenBucket, u64) -> T) -> T {
        let (per_s, now_ms) = (self.best_effort_limbs_per_s, self.started.elapsed().as_millis() as u64);
        act(self.allowances.lock().entry(payer).or_insert_with(|| TokenBucket::new(per_s, per_s)), now_ms)
    }
}

impl Turn<'_> {
    /// Does the first piece of a batch's work, which also says what the batch costs, in limbs. Best effort waits for its
    /// allowance first.
    pub async fn begin<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut u64) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (came, workers, payer) = (Instant::now(), self.workers, self.payer);
        let place = workers.in_line[self.class].acquire(payer).await;
        let is_metered = self.class == Class::BestEffort;
        while is_metered && let wait_ms @ 1.. = workers.allowance(payer, TokenBucket::wait_ms) {
            sleep(Duration::from_millis(wait_ms)).await;
        }
        // The work goes on if its caller hangs up, so it is not this future that charges for it.
        let allowances = is_metered.then(|| workers.allowances.clone());
        let charged = move || {
            let mut limbs = 0;
            let outcome = work(&mut limbs);
            allowances.inspect(|all| _ = all.lock().entry(payer).and_modify(|it| it.spend(limbs)));
            outcome
        };
        self.run_in(place, came, charged).await
    }

    /// Does a further piece.
    pub async fn run<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let came = Instant::now();
        let place = self.workers.in_line[self.class].acquire(self.payer).await;
        self.run_in(place, came, work).await
    }

    async fn run_in<T: Send + 'static>(
        &mut self,
        place: OwnedSemaphorePermit,
        came: Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        thread_local!(static HAS_GIVEN_WAY: Cell<bool> = const { Cell::new(false) });
        let class = self.class;
        let timed = move || {
            if class != Class::Awaited && !HAS_GIVEN_WAY.replace(true) {
                give_way(NICENESS);
            }
            let (_place, before, outcome) = (place, thread_cpu_time(), work());
            counter!("veilpay_keynode_work_microseconds_total", "class" => class.name())
                .increment((thread_cpu_time() - before).as_micros() as u64);
            outcome
        };
        let outcome = self.workers.threads[class].reserve().await.run(timed).await;
        self.busy += came.elapsed();
        outcome.map_err(Refusal::unavailable)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;
    use std::sync::mpsc;

    use futures::future::{join, join_all};

    use super::*;

    const GATEWAYS: [Caller; 2] = [Caller::Seat(Seat::Gateway(0)), Caller::Seat(Seat::Gateway(1))];

    fn one_core() -> Workers {
        Workers::new(Bounds { cores: Some(NonZeroU16::MIN), ..Bounds::default() })
    }

    fn stranger(number: u8) -> Caller {
        Caller::Stranger([10, 0, 0, number].into())
    }

    async fn batch(
        workers: &Workers,
        caller: Caller,
        class: Class,
        work: impl FnOnce(&mut u64) + Send + 'static,
    ) {
        assert!(workers.turn(caller, class).await.begin(work).await.is_ok());
    }

    #[tokio::test]
    async fn a_payslip_waits_for_no_other_class_and_no_stranger_that_names_its_class() {
        let workers = one_core();
        let others =
            [(GATEWAYS[0], Class::Covered), (GATEWAYS[0], Class::BestEffort), (stranger(1), Class::Awaited)];
        let (releases, stuck): (Vec<mpsc::Sender<()>>, Vec<_>) = (others.repeat(100).into_iter())
            .map(|(caller, class)| {
                let (release, released) = mpsc::channel();
                (release, batch(&workers, caller, class, move |_| _ = released.recv()))
            })
            .unzip();
        let payslip = async {
            sleep(Duration::from_millis(50)).await;
            batch(&workers, GATEWAYS[0], Class::Awaited, |_| drop(releases)).await;
        };
        tokio::time::timeout(Duration::from_secs(60), join(join_all(stuck), payslip)).await.unwrap();
    }

    #[tokio::test]
    async fn a_gateways_backlog_stands_ahead_of_anothers_batch_with_only_one_of_its_own() {
        for class in Class::ALL {
            let (workers, order) = (one_core(), Arc::new(Mutex::new(Vec::new())));
            let (release, released) = mpsc::channel::<()>();
            let note = |seat| {
                let order = order.clone();
                batch(&workers, GATEWAYS[seat], class, move |_| order.lock().push(seat))
            };
            let first = batch(&workers, GATEWAYS[0], class, move |_| _ = released.recv());
            let other = async {
                sleep(Duration::from_millis(50)).await;
                join(note(1), async { drop(release) }).await
            };
            tokio::join!(first, join_all((0..200).map(|_| note(0))), other);
            assert!(order.lock()[..2].contains(&1));
        }
    }

    #[tokio::test]
    async fn strangers_share_one_allowance_and_use_up_no_gateways() {
        let workers = one_core();
        let an_hours_worth = 3_600 * workers.best_effort_limbs_per_s;
        batch(&workers, stranger(1), Class::Covered, move |limbs| *limbs = an_hours_worth).await;
        let refilled = batch(&workers, stranger(2), Class::Awaited, |_| ());
        assert!(tokio::time::timeout(Duration::from_millis(300), refilled).await.is_err());
        batch(&workers, GATEWAYS[0], Class::BestEffort, |_| ()).await;
    }
}
