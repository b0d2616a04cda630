//! One process's shard of the load, from setting up its firms to its last answer.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use tokio::time::{sleep, timeout};
use veilpay_scenario::Role;

use crate::{
    context::LoadContext,
    fixtures::Fixtures,
    indexer::ChainIndexer,
    load::Load,
    measure::{JsonLines, Offered, Sampler, clients_cpu_s, waits_file},
    model::miscounted,
    open_files::Reserve,
    progress::Progress,
    setup::{self, Finalizing},
};

const POLL: Duration = Duration::from_millis(100);
/// How far the indexer may be behind the senders, who follow the ledger by themselves.
const INDEXER_PATIENCE: Duration = Duration::from_secs(30);

/// A shard whose set-up is final, and whose first bonuses are proved.
pub struct Prepared {
    load: Load,
    indexer: Arc<ChainIndexer>,
    pub last_block: u64,
}

impl Prepared {
    /// Hires, and proves bonuses meanwhile.
    pub async fn new(ctx: &Arc<LoadContext>, fixtures: Fixtures, finalizing: Finalizing) -> Result<Self> {
        let indexer = fixtures.indexer.clone();
        let fixtures = Arc::new(fixtures);
        let finish = async {
            crate::load::fund_limits(ctx, &fixtures, setup::hire(ctx, &fixtures, finalizing).await?).await
        };
        let (last_block, load) = tokio::join!(finish, Load::prepare(ctx, fixtures.clone()));
        Ok(Self { load, indexer, last_block: last_block? })
    }

    /// The clock must have been set. The waits go to `writer`'s file in the history.
    pub fn play(
        self,
        ctx: &Arc<LoadContext>,
        sampler: &Sampler,
        history: &Path,
        writer: &str,
    ) -> LoadGenerator {
        let (indexer, waits_file) = (self.indexer, Arc::new(JsonLines::new(waits_file(history, writer))));
        let reserve = Reserve::take();
        self.load.play(ctx);
        let mut progress = Progress {
            ctx: ctx.clone(),
            indexer: indexer.clone(),
            waits_file: waits_file.clone(),
            samples: 0,
            has_lacked_files: false,
        };
        sampler.clients(move || progress.sample());
        LoadGenerator { ctx: ctx.clone(), indexer, waits_file, reserve, cpu_before_s: clients_cpu_s() }
    }
}

pub struct LoadGenerator {
    ctx: Arc<LoadContext>,
    indexer: Arc<ChainIndexer>,
    waits_file: Arc<JsonLines>,
    reserve: Reserve,
    cpu_before_s: f64,
}

impl LoadGenerator {
    /// Returns once all of this shard's load has its answers.
    pub async fn answered(&self) {
        while !self.ctx.is_load_over() {
            sleep(POLL).await;
        }
    }

    /// Ends the load, whether or not it has its answers, and gives what was measured.
    pub async fn close(self) -> Offered {
        let Self { ctx, indexer, waits_file, reserve, cpu_before_s } = self;
        ctx.end_load().await;
        drop(reserve);
        let mut offered = ctx.offered(clients_cpu_s() - cpu_before_s);
        Progress::clear_line();
        offered.errors.extend(ctx.waits.save_all(&waits_file).err().map(|error| format!("{error:#}")));

        let _ = timeout(INDEXER_PATIENCE, indexer.finalized_through(ctx.gas.last_pay_block())).await;
        offered.finalized = indexer.counter.lock().finalized;
        if ctx.population.scenario.has_quorum_at_end(Role::Ledger) {
            for (worker, run) in indexer.model.lock().unpaid() {
                ctx.recorder.record(miscounted(format!("worker {worker} was never paid in run {run}")));
            }
        }
        offered
    }
}

/// Adds the gas of the shard's payments, for which the ledger must be up.
pub async fn add_gas(ctx: &LoadContext, offered: &mut Offered) {
    match ctx.gas.total(ctx.rpc(), &ctx.network, ctx.gas.last_block_without_requests()).await {
        Ok(gas) => offered.gas = gas,
        Err(error) => offered.errors.push(format!("the gas is unknown: {error:#}")),
    }
}
