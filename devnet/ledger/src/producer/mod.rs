//! The one thread that executes transactions and seals blocks. It never writes to the disk.

mod builder;
mod clock;
mod inbox;
mod reorg;
mod room;
mod ticks;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub use inbox::Inbox;
pub use reorg::{Fate, Reorg};

use crate::block::{Block, Stamp};
use crate::evm::{Failure, Mode, Stopwatch};
use crate::limits::Cost;
use crate::metrics::Metrics;
use crate::pool::{Attempt, Outcome};
use crate::state::State;
use crate::transaction::Transaction;
use builder::OpenBlock;
use inbox::ReorgOrder;
use reorg::PendingFork;
use room::Room;
use ticks::Ticks;

/// How often a producer that waits for the disks looks again.
const STALL_POLL: Duration = Duration::from_millis(2);
/// How soon an idle producer notices that it should stop.
const STOP_POLL: Duration = Duration::from_millis(20);

/// Returns once the blocks are on the chain, which with replicas takes a majority's disks.
pub type Publish<'a> = &'a dyn Fn(Vec<Arc<Block>>) -> anyhow::Result<()>;

#[derive(Debug, thiserror::Error)]
#[error("this node is not producing blocks")]
pub struct Deposed;

enum Work {
    Execute(Attempt),
    Seal,
    Reorg(ReorgOrder),
    Stop,
}

struct Producer<'a> {
    inbox: &'a Inbox,
    metrics: &'a Metrics,
    stop: &'a CancellationToken,
    publish: Publish<'a>,
    ticks: Ticks,
    open: OpenBlock,
    room: Room,
    fork: Option<(PendingFork, Fate, oneshot::Sender<anyhow::Result<Reorg>>)>,
}

/// Seals a block at once, and then one each `interval`, until it is stopped or `publish` says [`Deposed`].
pub fn produce(
    inbox: &Inbox,
    metrics: &Metrics,
    interval: Duration,
    stop: &CancellationToken,
    publish: Publish<'_>,
) -> anyhow::Result<()> {
    {
        let mut mail = inbox.mail.lock();
        inbox.is_producing.store(true, Relaxed);
        mail.pool.reopen();
    }
    let ticks = Ticks::new(interval, Instant::now());
    let open = open_block(inbox, &ticks);
    let ended =
        Producer { inbox, metrics, stop, publish, ticks, open, room: Room::default(), fork: None }.run();
    let mut mail = inbox.mail.lock();
    inbox.is_producing.store(false, Relaxed);
    mail.reorg = None;
    ended.or_else(|error| error.downcast::<Deposed>().map(drop))
}

/// Contracts see the timestamp before the block is sealed, so it is the time at which it is due.
fn open_block(inbox: &Inbox, ticks: &Ticks) -> OpenBlock {
    let view = inbox.chain.view();
    let due = inbox.now() + ticks.due().saturating_duration_since(Instant::now());
    open_child(view.head(), view.rules().depth, due.as_secs())
}

fn open_child(parent: &Block, depth: u64, timestamp_s: u64) -> OpenBlock {
    let floor = parent.stamp.floor.max((parent.number() + 1).saturating_sub(depth));
    OpenBlock::new(parent, Stamp { sequence: parent.stamp.sequence + 1, floor }, timestamp_s)
}

pub fn empty_child(parent: &Block, depth: u64) -> Block {
    open_child(parent, depth, parent.header.timestamp).seal()
}

impl Producer<'_> {
    fn run(mut self) -> anyhow::Result<()> {
        loop {
            match self.wait_for_work()? {
                Work::Execute(attempt) => self.execute(&attempt)?,
                Work::Seal => self = self.seal()?,
                Work::Reorg(ReorgOrder { depth, fate, seed, reply }) => {
                    match PendingFork::start(&self.inbox.chain.view(), depth, fate, seed) {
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
            if let Some(order) = mail.reorg.take_if(|_| self.fork.is_none()) {
                return Ok(Work::Reorg(order));
            }
            let (now, view) = (Instant::now(), self.inbox.chain.view());
            let due = now >= self.ticks.due();
            let can_seal = due && view.may_seal();
            if can_seal && now >= self.ticks.grace_ends() {
                return Ok(Work::Seal);
            }
            let fits =
                |tx: &Transaction| self.room.admits(tx, self.ticks.due().saturating_duration_since(now));
            match mail
                .pool
                .take(self.ticks.is_early(now), fits, |sender| self.open.nonce_of(&view, sender))?
            {
                Some(attempt) => return Ok(Work::Execute(attempt)),
                None if can_seal => return Ok(Work::Seal),
                None => {
                    drop(view);
                    self.inbox.bell.wait_until(
                        &mut mail,
                        if due { now + STALL_POLL } else { self.ticks.due().min(now + STOP_POLL) },
                    );
                }
            }
        }
    }

    fn execute(&mut self, attempt: &Attempt) -> anyhow::Result<()> {
        let (tx, started, stopwatch) = (&attempt.tx, Instant::now(), Stopwatch::start());
        let view = self.inbox.chain.view();
        let mut ran = self.open.push(&view, tx, Mode::Transaction, attempt.time_limit)?;
        let overran = matches!(ran, Err(Failure::OutOfTime));
        if attempt.is_for_its_tip && matches!(ran, Err(Failure::OutOfTime | Failure::TooManyLogs)) {
            ran = self.open.push(&view, tx, Mode::Forfeit, Duration::MAX)?;
        }
        let (outcome, gas, bytes) = match ran {
            Ok(executed) => (Outcome::Included, executed.gas_used, executed.size_bytes()),
            Err(Failure::OutOfTime) => (Outcome::OutOfTime, 0, 0),
            Err(Failure::TooManyLogs) => (Outcome::TooManyLogs, 0, 0),
            Err(Failure::Invalid(reason)) => {
                tracing::warn!(hash = %tx.hash, %reason, "discarded a transaction that is no longer valid");
                (Outcome::Invalid, 0, 0)
            }
        };
        let cost = Cost { gas, bytes, time: stopwatch.elapsed() };
        self.metrics.executed(started.elapsed(), overran);
        self.room.charge(tx.sender, cost);
        self.inbox.mail.lock().pool.settle(attempt, outcome, cost);
        if attempt.is_for_its_tip {
            self.ticks.bid_ended(Instant::now());
        }
        Ok(())
    }

    fn seal(mut self) -> anyhow::Result<Self> {
        {
            let pool = &self.inbox.mail.lock().pool;
            if self.room.is_crowded(pool.has_line()) {
                let before = self.inbox.chain.view().head().suggested_tip_wei();
                self.open.suggest_tip(pool.suggested_tip_wei(before));
            }
        }
        let block = Arc::new(self.open.seal());
        (self.publish)(vec![block.clone()])?;
        self.metrics.sealed(&block, self.ticks.due().elapsed());
        self.fork.iter().for_each(|(fork, ..)| fork.sealed(block.clone()));

        self.ticks.advance(Instant::now());
        let open = open_block(self.inbox, &self.ticks);
        Ok(Self { open, room: Room::default(), ..self })
    }

    fn switch_to(&mut self, fork: PendingFork, fate: Fate) -> anyhow::Result<Reorg> {
        let fork = fork.finish()?;
        let mut report = Reorg {
            first: fork.blocks[0].number(),
            replaced: fork.replaced.iter().map(|block| block.hash).collect(),
            replacements: fork.blocks.iter().map(|block| block.hash).collect(),
            ..Reorg::default()
        };

        (self.publish)(fork.blocks)?;
        let pool = &mut self.inbox.mail.lock().pool;
        let view = self.inbox.chain.view();
        (self.open, self.room) = (open_block(self.inbox, &self.ticks), Room::default());
        pool.reopen();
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
