//! Brings the coordinator the ledger's updates, with each block planned on another thread.

use std::{collections::VecDeque, io, sync::Arc};

use anyhow::Result;
use futures::{FutureExt, future::OptionFuture};
use tokio::task::{JoinHandle, spawn_blocking};
use veilpay_chain::Updates;
use veilpay_protocol::{Block, ChainUpdate, Tier};
use veilpay_scheduler::{Costs, Listed, Plan, Policy};

use crate::Operator;

/// Enough for the next block, and for what became final before it.
const UPDATES_AHEAD: usize = 2;

type Planner = JoinHandle<io::Result<Plan>>;

pub struct Intake {
    updates: Updates,
    /// Received, and not given yet.
    held: VecDeque<(ChainUpdate, Option<Planner>)>,
    /// Before the first of those.
    was_caught_up: bool,
    had_reached_the_head: bool,
}

impl Intake {
    pub fn new(updates: Updates) -> Self {
        Self { updates, held: VecDeque::new(), was_caught_up: false, had_reached_the_head: false }
    }

    /// A commit comes with a plan if it has covered work. Safe to cancel, as in `select!`.
    pub async fn next(
        &mut self,
        operator: &Arc<Operator>,
        costs: Costs,
    ) -> Result<(ChainUpdate, Option<Plan>)> {
        if self.held.is_empty() {
            self.was_caught_up = self.updates.caught_up();
            self.had_reached_the_head = self.updates.has_reached_the_head();
            self.receive(operator, costs).await?;
        }
        let plan = OptionFuture::from(self.held[0].1.as_mut()).await;
        let (update, _) = self.held.pop_front().expect("it was just there");
        // An operator that is behind plans the next block while it takes this one in.
        while plan.is_some()
            && self.held.len() < UPDATES_AHEAD
            && let Some(received) = self.receive(operator, costs).now_or_never()
        {
            received?;
        }
        Ok((update, plan.transpose()?.transpose()?))
    }

    async fn receive(&mut self, operator: &Arc<Operator>, costs: Costs) -> Result<()> {
        let Some(update) = self.updates.recv().await else { return std::future::pending().await };
        let update = update.map_err(|fatal| operator.ctx.halt(fatal))?;
        let planner = match &update {
            ChainUpdate::Commit(block) if block.batch(Tier::Covered).next().is_some() => {
                let (operator, block) = (operator.clone(), block.clone());
                Some(spawn_blocking(move || prepare(&operator, &block, costs)))
            }
            _ => None,
        };
        self.held.push_back((update, planner));
        Ok(())
    }

    /// Whether the updates that it has given reach the ledger's head.
    pub fn caught_up(&self) -> bool {
        self.updates.caught_up() && (self.held.is_empty() || self.was_caught_up)
    }

    /// The same for [a head that may have been passed since](Updates::has_reached_the_head).
    pub fn has_reached_the_head(&self) -> bool {
        self.updates.has_reached_the_head() && (self.held.is_empty() || self.had_reached_the_head)
    }

    pub fn is_progressing(&self) -> bool {
        self.updates.is_progressing()
    }
}

/// Does all that a block needs and that needs no engine.
fn prepare(operator: &Operator, block: &Block, costs: Costs) -> io::Result<Plan> {
    let (listed, is_new) = (Listed::of(block), operator.ctx.is_serving());
    operator.subscriptions.iter().for_each(|subscriptions| subscriptions.lock().expect(&listed, is_new));
    Plan::new(block, costs, &Policy::default(), &operator.store)
}
