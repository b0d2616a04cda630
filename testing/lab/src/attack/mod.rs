//! Hostile contracts and readers, as `[[attack]]` schedules them.
//!
//! Each kind of attack has one [`Form`]: the most harmful way to do it that is legal today. When a defence makes
//! a form pointless, replace its file. An [`Attacker`] holds the accounts that a form acts through, and counts
//! what it sends.

mod attacker;
mod census;
mod chain;
mod junk;
mod reader;
mod schedule;
mod stuffing;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::{BoxFuture, try_join_all};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veilpay_chain::Tag;
use veilpay_scenario::AttackKind;

use self::attacker::{Attacker, Means};
pub use self::census::census;
use crate::{context::LoadContext, indexer::ChainIndexer, measure::AttackOutcome, prover::Prover};

alloy_sol_types::sol!(Hostile, "../../contracts/artifacts/Hostile.abi.json");

/// How long the attackers' handles have to resolve, once the pad is off.
const RESOLVE_WITHIN: Duration = Duration::from_secs(600);
/// Attackers are owed no answers, but each one that they get is one more to check.
const LAST_ANSWERS_WITHIN: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

trait Form: Send + Sync {
    /// For the report.
    fn describe(&self) -> String;

    /// Returns when the schedule is over. Whatever takes time goes through [`Attacker::spawn`].
    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()>;
}

async fn prepare_form(attacker: &Attacker, prover: &Prover, junk_input_bytes: u16) -> Result<Arc<dyn Form>> {
    Ok(match attacker.attack.kind {
        AttackKind::Junk => {
            Arc::new(junk::Junk::new(&attacker.ctx.population.scenario.pad, junk_input_bytes))
        }
        AttackKind::Chain => Arc::new(chain::Chain),
        AttackKind::Reader => Arc::new(reader::Reader::prepare(attacker, prover).await?),
        AttackKind::Stuffing => Arc::new(stuffing::Stuffing::prepare(attacker).await?),
    })
}

/// All the attacks of a scenario, in its order.
#[derive(Default)]
pub struct Attacks(Vec<(Arc<Attacker>, Arc<dyn Form>)>);

impl Attacks {
    /// Returns once all that the attacks need is final, and a checkpoint is recorded for it.
    pub async fn prepare(
        ctx: &Arc<LoadContext>,
        indexer: &ChainIndexer,
        prover: &Prover,
        junk_input_bytes: u16,
    ) -> Result<Self> {
        let count = ctx.population.scenario.attacks.len();
        if count == 0 {
            return Ok(Self::default());
        }
        let means = Means::connect(ctx).await?;
        let prepare = async |index| -> Result<_> {
            let attacker = Attacker::open(ctx.clone(), means.clone(), index).await?;
            let form = prepare_form(&attacker, prover, junk_input_bytes).await?;
            Ok((Arc::new(attacker), form))
        };
        let attacks = try_join_all((0..count).map(prepare)).await.context("cannot set up an attack")?;
        let last_block = ctx.rpc().header(Tag::Latest).await?.number;
        until(|| {
            let counter = indexer.attack_counter.lock();
            counter.finalized >= last_block && counter.backlog() == 0
        })
        .await;
        Ok(Self(attacks))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn play(&self) {
        for (attacker, form) in &self.0 {
            attacker.start(form.clone().play(attacker.clone()));
        }
    }

    /// Waits until every schedule is over. None depends on the network, so this is bounded.
    pub async fn played(&self) {
        until(|| self.attackers().all(Attacker::has_played)).await;
    }

    /// With the pad off, gives the network its time to resolve every handle. The checker finds those that it did
    /// not. Gives how long it took, if it did.
    pub async fn resolved(&self, indexer: &ChainIndexer) -> Option<Duration> {
        let began = Instant::now();
        // On a network whose checkpoints wait for the attackers, honest handles are among those left.
        let is_resolved = || {
            let counted = indexer.attack_counter.lock().finalized;
            self.attackers().all(|attacker| attacker.is_final_by(counted))
                && [&indexer.attack_counter, &indexer.counter]
                    .iter()
                    .all(|counter| counter.lock().is_drained())
        };
        timeout_at(began + RESOLVE_WITHIN, until(is_resolved)).await.ok()?;
        let took = began.elapsed();
        let _ = timeout(LAST_ANSWERS_WITHIN, until(|| self.attackers().all(Attacker::is_idle))).await;
        Some(took)
    }

    /// Ends all attacks, whether or not they have their answers.
    pub async fn close(&self) -> Vec<AttackOutcome> {
        let mut outcomes = Vec::new();
        for (attacker, form) in &self.0 {
            outcomes.push(attacker.close(form.describe()).await);
        }
        outcomes
    }

    fn attackers(&self) -> impl Iterator<Item = &Attacker> {
        self.0.iter().map(|(attacker, _)| &**attacker)
    }
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(POLL).await;
    }
}
