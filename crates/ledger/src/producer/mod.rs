//! The one thread that executes transactions and seals blocks. It never writes to the disk.

mod builder;
mod inbox;
mod reorg;
mod room;
mod ticks;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

pub use inbox::Inbox;
pub use reorg::{Fate, Reorg};

use crate::block::Stamp;
use crate::evm::{Failure, Stopwatch};
use crate::limits::Cost;
use crate::metrics::Metrics;
use crate::pool::{Attempt, Outcome};
use crate::state::State;
use crate::transaction::Transaction;
use crate::view::View;
use builder::OpenBlock;
use inbox::ReorgOrder;
use room::Room;
use ticks::Ticks;

/// How often a producer that waits for the disks looks again.
const STALL_POLL: Duration = Duration::from_millis(2);

enum Work {
    Execute(Attempt),
    Seal,
    Reorg(ReorgOrder),
    Stop,
}

struct Producer<'a> {
    inbox: &'a Inbox,
    metrics: &'a Metrics,
    ticks: Ticks,
    open: OpenBlock,
    room: Room,
}

/// Seals a block at once, and then one each `interval`, until the inbox is closed.
pub fn produce(inbox: &Inbox, metrics: &Metrics, interval: Duration) -> anyhow::Result<()> {
    let ticks = Ticks::new(interval, Instant::now());
    let open = open_block(&inbox.chain.view(), &ticks);
    let mut producer = Producer { inbox, metrics, ticks, open, room: Room::default() };
    loop {
        match producer.wait_for_work()? {
            Work::Execute(attempt) => producer.execute(&attempt)?,
            Work::Seal => producer = producer.seal()?,
            Work::Reorg(ReorgOrder { depth, fate, seed, reply }) => {
                reply.send(producer.reorg(depth, fate, seed)).ok();
            }
            Work::Stop => return Ok(()),
        }
    }
}

/// Contracts see the timestamp before the block is sealed, so it is the time at which it is due.
fn open_block(view: &View, ticks: &Ticks) -> OpenBlock {
    let parent = view.head();
    let floor = parent.stamp.floor.max((parent.number() + 1).saturating_sub(view.rules().depth));
    let due = SystemTime::now() + ticks.due().saturating_duration_since(Instant::now());
    let timestamp_s = due.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    OpenBlock::new(parent, Stamp { sequence: parent.stamp.sequence + 1, floor }, timestamp_s)
}

impl Producer<'_> {
    fn wait_for_work(&mut self) -> anyhow::Result<Work> {
        let mut mail = self.inbox.mail.lock();
        loop {
            if mail.closed {
                return Ok(Work::Stop);
            }
            if let Some(order) = mail.reorg.take() {
                return Ok(Work::Reorg(order));
            }
            let (now, view) = (Instant::now(), self.inbox.chain.view());
            let due = now >= self.ticks.due();
            let can_seal = due && view.has_room() && view.progress().may_seal(view.head().number() + 1);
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
                    self.inbox
                        .bell
                        .wait_until(&mut mail, if due { now + STALL_POLL } else { self.ticks.due() });
                }
            }
        }
    }

    fn execute(&mut self, attempt: &Attempt) -> anyhow::Result<()> {
        let (tx, started, stopwatch) = (&attempt.tx, Instant::now(), Stopwatch::start());
        let (outcome, gas, bytes) = match self.open.push(&self.inbox.chain.view(), tx, attempt.time_limit)? {
            Ok(executed) => (Outcome::Included, executed.gas_used, executed.size_bytes()),
            Err(Failure::OutOfTime) => (Outcome::OutOfTime, 0, 0),
            Err(Failure::TooManyLogs) => (Outcome::TooManyLogs, 0, 0),
            Err(Failure::Invalid(reason)) => {
                tracing::warn!(hash = %tx.hash, %reason, "discarded a transaction that is no longer valid");
                (Outcome::Invalid, 0, 0)
            }
        };
        let cost = Cost { gas, bytes, time: stopwatch.elapsed() };
        self.metrics.executed(started.elapsed(), matches!(outcome, Outcome::OutOfTime));
        self.room.charge(tx.sender, cost);
        self.inbox.mail.lock().pool.settle(attempt, outcome, cost);
        Ok(())
    }

    fn seal(mut self) -> anyhow::Result<Self> {
        let block = Arc::new(self.open.seal());
        let mut mail = self.inbox.mail.lock();
        self.inbox.chain.try_update(|view| view.extend(vec![block.clone()]))?;
        self.metrics.sealed(&block, self.ticks.due().elapsed());
        mail.pool.sealed(block.number(), block.state.nonces());
        drop(mail);

        self.ticks.advance(Instant::now());
        let open = open_block(&self.inbox.chain.view(), &self.ticks);
        Ok(Self { open, room: Room::default(), ..self })
    }

    fn reorg(&mut self, depth: u64, fate: Fate, seed: u64) -> anyhow::Result<Reorg> {
        let fork = reorg::build_fork(&self.inbox.chain.view(), depth, fate, seed)?;
        let mut report = Reorg {
            first: fork.blocks[0].number(),
            replaced: fork.replaced.iter().map(|block| block.hash).collect(),
            replacements: fork.blocks.iter().map(|block| block.hash).collect(),
            ..Reorg::default()
        };

        let pool = &mut self.inbox.mail.lock().pool;
        self.inbox.chain.try_update(|view| view.extend(fork.blocks))?;
        let view = self.inbox.chain.view();
        (self.open, self.room) = (open_block(&view, &self.ticks), Room::default());
        pool.reopen();
        for tx in fork.left_out {
            let (hash, sender) = (tx.hash, tx.sender);
            let nonce = State::latest(&view).account(sender)?.nonce;
            if fate != Fate::Drop && pool.insert(Arc::new(tx), nonce).is_ok() {
                report.requeued.push(hash);
            } else {
                report.dropped.push(hash);
                report.dropped.extend(pool.remove_sender(sender));
            }
        }
        self.metrics.reorganized();
        tracing::warn!(first = report.first, depth, ?fate, dropped = report.dropped.len(), "reorganized");
        Ok(report)
    }
}
