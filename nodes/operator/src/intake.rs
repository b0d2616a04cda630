//! Brings the coordinator the ledger's updates, with each block planned on another thread.

use std::{io, sync::Arc};

use anyhow::Result;
use tokio::task::{JoinHandle, spawn_blocking};
use veilpay_chain::Updates;
use veilpay_protocol::{Block, ChainUpdate, Tier};
use veilpay_scheduler::{Costs, Listed, Plan, Policy};

use crate::Operator;

pub struct Intake {
    updates: Updates,
    planning: Option<(Arc<Block>, JoinHandle<io::Result<Plan>>)>,
    /// Before the block that is being planned.
    was_caught_up: bool,
}

impl Intake {
    pub fn new(updates: Updates) -> Self {
        Self { updates, planning: None, was_caught_up: false }
    }

    /// A commit comes with a plan if it has covered work. Safe to cancel, as in `select!`.
    pub async fn next(
        &mut self,
        operator: &Arc<Operator>,
        costs: Costs,
    ) -> Result<(ChainUpdate, Option<Plan>)> {
        loop {
            if let Some((block, planner)) = &mut self.planning {
                let (plan, update) = (planner.await, ChainUpdate::Commit(block.clone()));
                self.planning = None;
                return Ok((update, Some(plan??)));
            }
            self.was_caught_up = self.updates.caught_up();
            let Some(update) = self.updates.recv().await else { return std::future::pending().await };
            match update.map_err(|fatal| operator.ctx.halt(fatal))? {
                ChainUpdate::Commit(block) if block.batch(Tier::Covered).next().is_some() => {
                    let operator = operator.clone();
                    self.planning =
                        Some((block.clone(), spawn_blocking(move || prepare(&operator, &block, costs))));
                }
                other => return Ok((other, None)),
            }
        }
    }

    /// Whether the updates that it has given reach the ledger's head.
    pub fn caught_up(&self) -> bool {
        self.updates.caught_up() && (self.planning.is_none() || self.was_caught_up)
    }

    pub fn is_progressing(&self) -> bool {
        self.updates.is_progressing()
    }
}

/// Does all that a block needs and that needs no engine.
fn prepare(operator: &Operator, block: &Block, costs: Costs) -> io::Result<Plan> {
    let listed = Listed::of(block);
    operator.subscriptions.iter().for_each(|subscriptions| subscriptions.lock().expect(&listed));
    Plan::new(block, costs, &Policy::default(), &operator.store)
}
