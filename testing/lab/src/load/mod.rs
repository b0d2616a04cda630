//! Each kind of load in a scenario, played through the interfaces that real clients use.
//!
//! Load is open loop. One task for each stream waits for the due times and starts a task for each thing that
//! is due, so nothing is ever held up by the answer to something earlier.

mod bad_input;
mod cold;
mod credit;
mod flood;
mod funding;
mod pay;
mod reading;
mod revoke;
mod sums;

use std::sync::Arc;

use veilpay_client::Work;
use veilpay_scenario::{Scenario, Stream};

pub use self::{funding::fund_limits, reading::PAUSE};
use crate::{context::LoadContext, fixtures::Fixtures, population::Population};

pub const PAYMENT: Work = Work { adds: 21, muls: 5, inputs: 1 };
/// Its proof's verdict, and adding that to the payments that are lost.
const BATCH: Work = Work { adds: 2, muls: 1, inputs: 0 };
/// Room for two requests, since the next run may void the first.
const FUNDING: Work = Work { adds: 9, muls: 5, inputs: 5 };
/// What a token adds to that: the proof of the gross, the reserves, and the payees' shares in both of its steps.
const REMITTANCE: Work = Work { adds: 28, muls: 14, inputs: 5 };
const ADVANCE_REQUEST: Work = Work { adds: 2, muls: 1, inputs: 2 };
const ADVANCE_SETTLEMENT: Work = Work { adds: 1, muls: 1, inputs: 0 };
/// A claim that the present salary covers a limit.
const COVER: Work = Work { adds: 7, muls: 5, inputs: 3 };
const INPUT: Work = Work { adds: 0, muls: 0, inputs: 1 };
const ADDITION: Work = Work { adds: 1, muls: 0, inputs: 0 };

/// What each firm will send once the clock runs. A reorganization gives back the quota of what it drops, so
/// paying again is no more work. Audits and floods compute nothing.
pub fn work_of_firms(population: &Population) -> Vec<Work> {
    let scenario = &population.scenario;
    let funding = FUNDING + REMITTANCE * usize::from(scenario.firms.token);
    let mut all: Vec<_> = population
        .firms
        .iter()
        .map(|firm| {
            (PAYMENT * firm.workers.len() + BATCH * firm.workers.len().div_ceil(scenario.pay.batch) + funding)
                * scenario.pay.runs
        })
        .collect();
    let chains =
        sums::chains(population).into_iter().map(|chain| (chain.firm, INPUT + ADDITION * chain.picks.len()));
    let deposits =
        scenario.hots.iter().zip(0..).flat_map(|(&hot, account)| sums::deposits(population, account, hot));
    // A cheat may ask twice, and so may a worker whose draw went stale.
    let draws =
        population.borrowers.iter().cycle().take(scenario.credits.iter().map(|it| it.stream().count()).sum());
    let draws =
        draws.map(|&worker| (population.workers[worker].firm, ADVANCE_REQUEST * 2 + ADVANCE_SETTLEMENT));
    let draws =
        draws.chain(population.borrowers.iter().map(|&worker| (population.workers[worker].firm, COVER)));
    for (firm, work) in chains.chain(deposits.map(|deposit| (deposit.firm, ADDITION))).chain(draws) {
        all[firm] = all[firm] + work;
    }
    all
}

/// The firms that send a chain or a deposit, with repeats.
pub fn firms_at_the_workbench(population: &Population) -> impl Iterator<Item = usize> {
    let hots = population.scenario.hots.iter().zip(0..);
    let deposits = hots.flat_map(|(&hot, account)| sums::deposits(population, account, hot));
    deposits.map(|deposit| deposit.firm).chain(sums::chains(population).into_iter().map(|chain| chain.firm))
}

/// What the workbench's owner will be charged for.
pub fn work_of_owner(scenario: &Scenario) -> Work {
    INPUT * scenario.bad_inputs.iter().map(Stream::count).sum()
}

/// What it would take to make the credits of four payees, and of advances, available.
pub fn work_of_token(scenario: &Scenario) -> Work {
    let advances: usize = scenario.credits.iter().map(|it| it.stream().count()).sum();
    ADDITION * (4 * scenario.firms.count * scenario.pay.runs + advances)
}

/// All of a shard's load, with as much as possible made before the clock starts.
pub struct Load {
    fixtures: Arc<Fixtures>,
    runs: pay::ProvedRuns,
    chains: Vec<sums::Chain>,
}

impl Load {
    pub async fn prepare(ctx: &Arc<LoadContext>, fixtures: Arc<Fixtures>) -> Self {
        let (runs, chains) =
            tokio::join!(pay::prove_ahead(ctx, &fixtures), sums::prepare_chains(ctx, &fixtures));
        Self { fixtures, runs, chains }
    }

    pub fn play(self, ctx: &Arc<LoadContext>) {
        let Self { fixtures, runs, chains } = self;
        let (scenario, prover) = (&ctx.population.scenario, fixtures.prover.clone());
        ctx.time_queue("provers", move |job| prover.enqueue(job));
        ctx.spawn(pay::play_workers(ctx.clone(), fixtures.clone(), scenario.pay_transactions()));
        ctx.spawn(pay::play_employers(ctx.clone(), fixtures.clone(), runs));
        ctx.spawn(credit::play(ctx.clone(), fixtures.clone()));
        for chain in chains {
            ctx.spawn(sums::play_chain(ctx.clone(), fixtures.clone(), chain));
        }
        for (&hot, account) in scenario.hots.iter().zip(0..) {
            ctx.spawn(sums::play_deposits(ctx.clone(), fixtures.clone(), account, hot));
        }
        for index in 0..scenario.floods.len() {
            ctx.spawn_in_flood(flood::play(ctx.clone(), fixtures.indexer.clone(), index));
        }
        if !ctx.population.shard.is_lead() {
            return;
        }
        for (&hot, account) in scenario.hots.iter().zip(0..) {
            ctx.spawn(sums::play_reads(ctx.clone(), fixtures.clone(), account, hot));
        }
        for index in 0..scenario.revokes.len() {
            ctx.spawn(revoke::play(ctx.clone(), fixtures.clone(), index));
        }
        for &stream in &scenario.bad_inputs {
            ctx.spawn(bad_input::play(ctx.clone(), fixtures.clone(), stream));
        }
    }
}
