//! The thread that orders transactions and seals blocks. A pool of others helps it to run them. It never writes to the disk.

mod budget;
mod builder;
mod inbox;
mod reorg;
mod root;
mod ticks;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub use inbox::Inbox;
pub use reorg::{Fate, Reorg};

use crate::block::{Block, Stamp};
use crate::evm::{Failure, Mode};
use crate::limits::Cost;
use crate::metrics::Metrics;
use crate::parts::Parts;
use crate::pool::{Attempt, Outcome, Pool};
use crate::state::State;
use crate::thread_pool::ThreadPool;
use crate::transaction::Transaction;
use crate::view::View;
use crate::witness::Witnesses;
use budget::BlockBudget;
use builder::{OpenBlock, Run, WAVE_PER_THREAD};
use inbox::ReorgOrder;
use reorg::PendingFork;
use ticks::Ticks;

/// How often a producer that waits for the disks looks again.
const STALL_POLL: Duration = Duration::from_millis(2);
/// How soon an idle producer notices that it should stop.
const STOP_POLL: Duration = Duration::from_millis(20);

/// No transaction of a wave begins after this, nor after as long again for those that conflicted. Newcomers wait for that.
const WAVE_TIME: Duration = Duration::from_millis(50);
/// A block whose parent took this much longer to publish than its timestamp allows for is filled anew.
const MAX_TIMESTAMP_LAG: Duration = Duration::from_secs(5);

/// Returns once the blocks are on the chain, which with replicas takes a majority's disks.
pub type Publish<'a> = &'a (dyn Fn(Vec<Arc<Block>>) -> anyhow::Result<()> + Sync);

#[derive(Debug, thiserror::Error)]
#[error("this node is not producing blocks")]
pub struct Deposed;

enum Work {
    Execute(Vec<Attempt>),
    Seal,
    Reorg(ReorgOrder),
    Stop,
}

struct Producer<'a> {
    inbox: &'a Inbox,
    metrics: &'a Metrics,
    witnesses: &'a Witnesses,
    stop: &'a CancellationToken,
    publish: Publish<'a>,
    pinned: u64,
    ticks: Ticks,
    open: OpenBlock,
    budget: BlockBudget,
    threads: &'a Arc<ThreadPool>,
    fork: Option<(PendingFork, Fate, oneshot::Sender<anyhow::Result<Reorg>>)>,
}

/// Seals a block at once, and then one each `interval`, until it is stopped or `publish` says [`Deposed`].
/// No reorganization replaces the blocks up to `pinned`.
pub fn produce(
    node: &Parts,
    interval: Duration,
    pinned: u64,
    stop: &CancellationToken,
    publish: Publish<'_>,
) -> anyhow::Result<()> {
    let Parts { inbox, metrics, witnesses, execution_threads: threads, .. } = node;
    {
        let mut mail = inbox.mail.lock();
        inbox.is_producing.store(true, Relaxed);
        mail.pool.reopen();
    }
    let ticks = Ticks::new(interval, Instant::now());
    let open = open_block(witnesses, &inbox.chain.view(), &ticks);
    let ended = Producer {
        inbox,
        metrics,
        witnesses,
        stop,
        publish,
        pinned,
        ticks,
        open,
        budget: BlockBudget::default(),
        threads,
        fork: None,
    }
    .run();
    let mut mail = inbox.mail.lock();
    inbox.is_producing.store(false, Relaxed);
    mail.reorg = None;
    ended.or_else(|error| error.downcast::<Deposed>().map(drop))
}

/// Contracts see the timestamp before the block is sealed, so it is the time at which it is due. It stands still until
/// the witnesses have told the time.
fn open_block(witnesses: &Witnesses, view: &View, ticks: &Ticks) -> OpenBlock {
    let due = witnesses.now().unwrap_or_default() + ticks.due().saturating_duration_since(Instant::now());
    open_child(view.head(), view.rules().depth, due.as_secs())
}

/// Its floor is as high as it can be, which is right for the blocks of a restore: a mark covers them all before any is shown.
pub fn open_child(parent: &Block, depth: u64, timestamp_s: u64) -> OpenBlock {
    OpenBlock::new(parent, child_stamp(parent, depth, u64::MAX), timestamp_s)
}

fn child_stamp(parent: &Block, depth: u64, covered: u64) -> Stamp {
    let floor = (parent.number() + 1).saturating_sub(depth).min(covered);
    Stamp { sequence: parent.stamp.sequence + 1, floor: floor.max(parent.stamp.floor) }
}

pub fn empty_child(parent: &Block, depth: u64) -> Block {
    open_child(parent, depth, parent.header.timestamp).seal()
}

impl Producer<'_> {
    fn run(mut self) -> anyhow::Result<()> {
        loop {
            match self.wait_for_work()? {
                Work::Execute(wave) => self.execute(&self.inbox.chain.view(), &wave)?,
                Work::Seal => self = self.seal()?,
                Work::Reorg(ReorgOrder { depth, fate, seed, reply }) => {
                    match PendingFork::start(
                        &self.inbox.chain.view(),
                        depth,
                        fate,
                        seed,
                        self.threads.clone(),
                    ) {
                        Ok(fork) => self.fork = Some((fork, fate, reply)),
                        Err(error) => _ = reply.send(Err(error)),
                    }
                }
                Work::Stop => return Ok(()),
            }
            let is_due =
                |(fork, ..): &mut (PendingFork, _, _)| self.inbox.chain.view().head().number() >= fork.last;
            if let Some((fork, fate, reply)) = self.fork.take_if(is_due) {
                reply.send(Ok(self.switch_to(fork, fate)?)).ok();
            }
        }
    }

    fn wait_for_work(&mut self) -> anyhow::Result<Work> {
        let mut mail = self.inbox.mail.lock();
        loop {
            if self.stop.is_cancelled() {
                return Ok(Work::Stop);
            }
            let (now, view) = (Instant::now(), self.inbox.chain.view());
            if let Some(order) = mail.reorg.take_if(|order| self.may_begin(order, &view)) {
                return Ok(Work::Reorg(order));
            }
            let due = now >= self.ticks.due();
            let can_seal = due && self.may_seal(&view);
            if can_seal && now >= self.ticks.grace_ends() {
                return Ok(Work::Seal);
            }
            match self.take_wave(&mut mail.pool, &view)? {
                wave if !wave.is_empty() => return Ok(Work::Execute(wave)),
                _ if can_seal => return Ok(Work::Seal),
                _ => {
                    drop(view);
                    self.inbox.bell.wait_until(
                        &mut mail,
                        if due { now + STALL_POLL } else { self.ticks.due().min(now + STOP_POLL) },
                    );
                }
            }
        }
    }

    /// An order that is valid waits for witnesses, and until the chain has grown past the blocks that may be final.
    fn may_begin(&self, order: &ReorgOrder, view: &View) -> bool {
        let ancestor = view.head().number().saturating_sub(order.depth);
        self.fork.is_none()
            && self.witnesses.are_enough()
            && !(view.settled()..self.pinned).contains(&ancestor)
    }

    fn may_seal(&self, view: &View) -> bool {
        let deep_enough = (view.head().number() + 1).saturating_sub(view.rules().depth);
        view.may_seal()
            && (view.head().stamp.floor >= deep_enough || !self.witnesses.are_late_for(deep_enough))
            && (self.next_stamp(view).floor > view.head().stamp.floor || !view.holds_back_too_much())
    }

    fn next_stamp(&self, view: &View) -> Stamp {
        child_stamp(view.head(), view.rules().depth, self.witnesses.covered())
    }

    fn fits(&self, tx: &Transaction, now: Instant) -> bool {
        self.budget.admits(tx, self.ticks.due().saturating_duration_since(now))
    }

    /// At most one transaction of each sender, in the order in which they are to be included.
    fn take_wave(&self, pool: &mut Pool, view: &View) -> anyhow::Result<Vec<Attempt>> {
        let (now, width) = (Instant::now(), self.threads.width());
        let (fits, nonce_of) =
            (|tx: &Transaction| self.fits(tx, now), |sender| self.open.nonce_of(view, sender));
        let mut wave = Vec::from_iter(pool.take(self.ticks.is_early(now), fits, nonce_of)?);
        // A bid may be outbid by the next transaction of the sender before it, so none waits for a thread.
        while let Some(first) = wave.first()
            && wave.len() < if first.is_for_its_tip || width == 1 { width } else { WAVE_PER_THREAD * width }
            && let Some(next) = pool.take_beside(first, fits, nonce_of)?
        {
            wave.push(next);
        }
        Ok(wave)
    }

    /// The first of the wave is always settled. Others go back to the pool if time or room has run out.
    fn execute(&mut self, view: &View, wave: &[Attempt]) -> anyhow::Result<()> {
        let run = |open: &OpenBlock, it: &Attempt| open.run(view, &it.tx, Mode::Transaction, it.time_limit);
        let (started, deadline) = (Instant::now(), self.wave_deadline());
        self.open.begin_wave();
        let open = &self.open;
        let runs = self
            .threads
            .map(wave.len(), |at| (at == 0 || Instant::now() < deadline).then(|| run(open, &wave[at])));

        let deadline = self.wave_deadline();
        for (at, (attempt, first_run)) in wave.iter().zip(runs).enumerate() {
            let has_place = at == 0
                || (self.fits(&attempt.tx, started) && self.inbox.mail.lock().pool.is_still_next(attempt));
            match first_run.transpose()? {
                Some(first_run) if has_place && self.open.is_current(&first_run) => {
                    self.settle(view, attempt, first_run)?
                }
                Some(discarded) => {
                    let cost = Cost { time: discarded.time, ..Cost::default() };
                    self.budget.charge(attempt.tx.sender, cost);
                    self.inbox.mail.lock().pool.charge_for_discarded(attempt, cost);
                    if has_place && Instant::now() < deadline {
                        self.metrics.conflicted();
                        self.settle(view, attempt, run(&self.open, attempt)?)?;
                    } else {
                        self.inbox.mail.lock().pool.put_back(attempt);
                    }
                }
                None => self.inbox.mail.lock().pool.put_back(attempt),
            }
        }
        self.metrics.executed(started.elapsed());
        Ok(())
    }

    fn wave_deadline(&self) -> Instant {
        let now = Instant::now();
        self.ticks.grace_ends().clamp(now + STALL_POLL, now + WAVE_TIME)
    }

    fn settle(&mut self, view: &View, attempt: &Attempt, mut run: Run) -> anyhow::Result<()> {
        let (tx, time) = (&attempt.tx, run.time);
        if matches!(run.failure(), Some(Failure::OutOfTime)) {
            self.metrics.overran();
        }
        if attempt.is_for_its_tip && matches!(run.failure(), Some(Failure::OutOfTime | Failure::TooManyLogs))
        {
            run = self.open.run(view, tx, Mode::Forfeit, Duration::MAX)?;
        }
        let (outcome, gas, bytes) = match self.open.include(view, tx, run)? {
            Ok(executed) => (Outcome::Included, executed.gas_used, executed.size_bytes()),
            Err(Failure::OutOfTime) => (Outcome::OutOfTime, 0, 0),
            Err(Failure::TooManyLogs) => (Outcome::TooManyLogs, 0, 0),
            Err(Failure::Invalid(reason)) => {
                tracing::warn!(hash = %tx.hash, %reason, "discarded a transaction that is no longer valid");
                (Outcome::Invalid, 0, 0)
            }
        };
        let cost = Cost { gas, bytes, time };
        self.budget.charge(tx.sender, cost);
        self.inbox.mail.lock().pool.settle(attempt, outcome, cost);
        if attempt.is_for_its_tip {
            self.ticks.bid_ended(Instant::now());
        }
        Ok(())
    }

    fn seal(mut self) -> anyhow::Result<Self> {
        let (mut ahead, due) = (View::clone(&self.inbox.chain.view()), self.ticks.due());
        {
            let pool = &mut self.inbox.mail.lock().pool;
            if self.budget.is_crowded(pool.has_line()) {
                self.open.suggest_tip(pool.suggested_tip_wei(ahead.head().suggested_tip_wei()));
            }
            pool.open_next_block();
        }
        self.open.stamp(self.next_stamp(&ahead));
        let block = Arc::new(self.open.seal());
        // It does not follow the head only if another leader has moved that.
        ahead.extend(vec![block.clone()]).map_err(|_| Deposed)?;
        self.ticks.advance(Instant::now());
        let open = open_block(self.witnesses, &ahead, &self.ticks);
        let (mut next, sealed_at) = (Self { open, budget: self.budget.renewed(), ..self }, Instant::now());
        next.publish_while_filling_the_next(&ahead, due)?;
        next.budget.on_published(block.size_bytes(), sealed_at.elapsed());
        next.fork.iter().for_each(|(fork, ..)| fork.sealed(block.clone()));
        next.skip_missed_ticks();
        Ok(next)
    }

    /// The head of `ahead` is the sealed block, which takes a while to compress and replicate.
    fn publish_while_filling_the_next(&mut self, ahead: &View, due: Instant) -> anyhow::Result<()> {
        let (block, publish, metrics, runtime) =
            (ahead.head(), self.publish, self.metrics, Handle::current());
        let publish = || {
            let _context = runtime.enter();
            publish(vec![block.clone()]).map(|()| metrics.sealed(block, due.elapsed()))
        };
        if block.body.is_empty() {
            return publish();
        }
        thread::scope(|scope| {
            let publisher = thread::Builder::new().name("publisher".into()).spawn_scoped(scope, publish)?;
            while !publisher.is_finished() {
                let mut mail = self.inbox.mail.lock();
                let wave = self.take_wave(&mut mail.pool, ahead)?;
                if wave.is_empty() {
                    self.inbox.bell.wait_for(&mut mail, STALL_POLL);
                } else {
                    drop(mail);
                    self.execute(ahead, &wave)?;
                }
            }
            publisher.join().map_err(|_| anyhow::anyhow!("publishing a block panicked"))?
        })
    }

    /// For when publishing a block has outlasted the next one's tick.
    fn skip_missed_ticks(&mut self) {
        let (now, due) = (Instant::now(), self.ticks.due());
        if now >= if self.open.is_empty() { due } else { self.ticks.grace_ends() } {
            self.ticks.advance(now);
            if self.open.is_empty() || self.budget.is_overfull() || now > due + MAX_TIMESTAMP_LAG {
                self.reopen(&mut self.inbox.mail.lock().pool, &self.inbox.chain.view());
            }
        }
    }

    /// Throws the open block away.
    fn reopen(&mut self, pool: &mut Pool, view: &View) {
        (self.open, self.budget) = (open_block(self.witnesses, view, &self.ticks), self.budget.renewed());
        pool.reopen();
    }

    fn switch_to(&mut self, fork: PendingFork, fate: Fate) -> anyhow::Result<Reorg> {
        let fork = fork.finish()?;
        let retract = self.witnesses.retract(&self.inbox.chain, fork.blocks[0].number() - 1);
        let _retraction =
            Handle::current().block_on(self.stop.run_until_cancelled(retract)).ok_or(Deposed)?;
        let mut report = Reorg {
            first: fork.blocks[0].number(),
            replaced: fork.replaced.iter().map(|block| block.hash).collect(),
            replacements: fork.blocks.iter().map(|block| block.hash).collect(),
            ..Reorg::default()
        };

        (self.publish)(fork.blocks)?;
        let pool = &mut self.inbox.mail.lock().pool;
        let view = self.inbox.chain.view();
        self.reopen(pool, &view);
        for tx in fork.left_out {
            let (hash, sender) = (tx.hash, tx.sender);
            let nonce = State::latest(&view).sender(sender)?.nonce;
            if fate != Fate::Drop && pool.insert(Arc::new(tx), nonce).is_ok() {
                report.requeued.push(hash);
            } else {
                report.dropped.push(hash);
                report.dropped.extend(pool.remove_sender(sender));
            }
        }
        self.metrics.reorganized();
        let depth = report.replaced.len();
        tracing::warn!(first = report.first, depth, ?fate, dropped = report.dropped.len(), "reorganized");
        Ok(report)
    }
}
