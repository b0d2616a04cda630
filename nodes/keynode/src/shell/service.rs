//! What a serving key node holds, and how it follows the chain.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;
use veilpay_chain::{Header, Rpc, Scope, follow};
use veilpay_node::{Context, Refusal};
use veilpay_protocol::{BlockId, ChainUpdate};

use super::disk::{Disk, save_newest};
use super::ledger::LedgerState;
use super::workers::Workers;
use crate::roll::RollCall;
use crate::{Bounds, Checker, Evidence, Judge, Sealer, Tally};

/// How often a node that gets no blocks looks whether it has fallen behind, or lost its operators.
const LAG_INTERVAL: Duration = Duration::from_millis(100);
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// Part of `GET /v1/status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub head: u64,
    pub finalized: u64,
    pub held_votes: usize,
    /// Listed votes that too few share as yet.
    pub unasked_votes: usize,
    /// The rest count from the start. This is every read that anyone has sent, repeats included.
    pub asked: u64,
    /// Those that it has answered, and those that it has not.
    pub released: u64,
    pub refused: u64,
    /// Values that came with a path to a checkpoint that held.
    pub proved: u64,
    /// Each operator's votes against an accepted digest.
    pub wrong_votes: Vec<u64>,
}

pub struct Service {
    pub ctx: Context,
    pub checker: Checker,
    /// Whoever needs both locks takes this one first.
    pub judge: Mutex<Judge>,
    pub tally: Mutex<Tally>,
    /// The judge's.
    pub finalized: watch::Sender<BlockId>,
    pub sealer: Sealer,
    pub roll_call: RollCall,
    pub workers: Workers,
    pub ledger: LedgerState,
    pub operators_up: AtomicUsize,
    pub asked: AtomicU64,
    pub released: AtomicU64,
    pub proved: AtomicU64,
    rpc: Rpc,
    disk: Arc<Disk>,
}

impl Service {
    /// It starts after a final block.
    pub fn new(
        ctx: Context,
        rpc: Rpc,
        sealer: Sealer,
        disk: Arc<Disk>,
        bounds: Bounds,
        after: &Header,
    ) -> Self {
        let roll_call = RollCall::new(ctx.clone());
        disk.evidence().iter().filter_map(|it| it.address).for_each(|liar| roll_call.suspect(liar, 0));
        Self {
            roll_call,
            checker: Checker::default(),
            judge: Mutex::new(Judge::new(bounds, after.id(), after.timestamp)),
            tally: Mutex::new(Tally::new(&ctx.network, bounds)),
            finalized: watch::Sender::new(after.id()),
            sealer,
            workers: Workers::new(bounds),
            ledger: LedgerState::new(rpc.clone(), &ctx.network),
            operators_up: AtomicUsize::new(0),
            asked: AtomicU64::new(0),
            released: AtomicU64::new(0),
            proved: AtomicU64::new(0),
            ctx,
            rpc,
            disk,
        }
    }

    pub fn check_serving(&self) -> Result<(), Refusal> {
        if self.ctx.is_serving() { Ok(()) } else { Err(Refusal::unavailable("catching up with the ledger")) }
    }

    pub fn stats(&self) -> Stats {
        let (judge, tally, released) = (self.judge.lock(), self.tally.lock(), self.released.load(Relaxed));
        let asked = self.asked.load(Relaxed);
        Stats {
            head: judge.head(),
            finalized: judge.finalized(),
            held_votes: tally.held_votes(),
            unasked_votes: tally.doubtful_votes(),
            asked,
            released,
            refused: asked.saturating_sub(released),
            proved: self.proved.load(Relaxed),
            wrong_votes: tally.wrong_votes(),
        }
    }

    /// The tally gives only a few exhibits for each operator.
    pub fn keep(&self, evidence: Vec<Evidence>) {
        for evidence in evidence {
            warn!(operator = evidence.operator, handle = %evidence.handle, "an operator signed a wrong digest");
            let Some(evidence) = evidence.in_view_of(&self.ctx.sitting()) else { continue };
            evidence.address.inspect(|&liar| self.roll_call.report_lie(liar));
            let disk = self.disk.clone();
            tokio::task::spawn_blocking(move || disk.keep(evidence));
        }
    }

    /// Runs until it is dropped, or the ledger breaks finality.
    pub async fn follow_chain(&self) -> Result<()> {
        let (start, disk) = (*self.finalized.borrow(), self.disk.clone());
        tokio::spawn(save_newest(self.finalized.subscribe(), SAVE_INTERVAL, move |it| {
            disk.set_finalized(it)
        }));
        let mut updates = follow(self.rpc.clone(), &self.ctx.network, Scope::WithoutPrograms, Some(start));
        let mut ticks = interval(LAG_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                update = updates.recv() => {
                    let update = update.context("the chain follower stopped")?;
                    let update = update.map_err(|violation| self.ctx.halt(violation))?;
                    self.judge.lock().on_chain(&update);
                    if let ChainUpdate::Finalize(block) = update {
                        self.finalized.send_replace(block);
                    }
                    self.ctx.note_update(updates.is_progressing());
                }
                _ = ticks.tick() => {
                    let is_cut_off = self.operators_up.load(Relaxed) < self.ctx.network.operators.threshold;
                    self.ctx.set_lacking(is_cut_off.then_some("streams to a quorum of operators"));
                    self.publish_metrics();
                }
            }
            self.ctx.set_serving(updates.has_reached_the_head());
        }
    }

    fn publish_metrics(&self) {
        let stats = self.stats();
        gauge!("veilpay_keynode_finalized").set(stats.finalized as f64);
        gauge!("veilpay_keynode_operators_up").set(self.operators_up.load(Relaxed) as f64);
        counter!("veilpay_keynode_asked_total").absolute(stats.asked);
        counter!("veilpay_keynode_released_total").absolute(stats.released);
        counter!("veilpay_keynode_refused_total").absolute(stats.refused);
        counter!("veilpay_keynode_proved_total").absolute(stats.proved);
        for (operator, &count) in stats.wrong_votes.iter().enumerate() {
            counter!("veilpay_keynode_wrong_votes_total", "operator" => operator.to_string()).absolute(count);
        }
    }
}
