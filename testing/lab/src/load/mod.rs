//! Each kind of load in a scenario, played through the interfaces that real clients use.
//!
//! Load is open loop. One task for each stream waits for the due times and starts a task for each thing that
//! is due, so nothing is ever held up by the answer to something earlier.

mod bad_input;
mod cold;
mod credit;
pub mod flood;
mod pay;
mod readable;
mod reading;
mod revoke;
mod sums;
mod zipf;

use std::sync::Arc;

use veilpay_client::Work;
use veilpay_payroll::contract::{ADVANCE_REQUEST, ADVANCE_SETTLEMENT, COVER, PAYMENT};
use veilpay_scenario::{Scenario, Stream};

use crate::{cast::Cast, setup::Venue, stage::Stage};

const INPUT: Work = Work { adds: 0, muls: 0, inputs: 1 };
const ADDITION: Work = Work { adds: 1, muls: 0, inputs: 0 };

/// What each firm will send once the clock runs. A reorganization gives back the quota of what it drops, so
/// paying again is no more work. Audits and floods compute nothing.
pub fn work_of_firms(cast: &Cast) -> Vec<Work> {
    let scenario = &cast.scenario;
    let mut all: Vec<_> =
        cast.firms.iter().map(|firm| PAYMENT * firm.workers.len() * scenario.pay.runs).collect();
    let chains =
        sums::chains(cast).into_iter().map(|chain| (chain.firm, INPUT + ADDITION * chain.picks.len()));
    let deposits =
        scenario.hots.iter().zip(0..).flat_map(|(&hot, account)| sums::deposits(cast, account, hot));
    // A cheat may ask twice, and so may a worker whose draw went stale.
    let draws =
        cast.borrowers.iter().cycle().take(scenario.credits.iter().map(|it| it.stream().count()).sum());
    let draws = draws.map(|&worker| (cast.workers[worker].firm, ADVANCE_REQUEST * 2 + ADVANCE_SETTLEMENT));
    let draws = draws.chain(cast.borrowers.iter().map(|&worker| (cast.workers[worker].firm, COVER)));
    for (firm, work) in chains.chain(deposits.map(|deposit| (deposit.firm, ADDITION))).chain(draws) {
        all[firm] = all[firm] + work;
    }
    all
}

/// What the workbench's owner will be charged for.
pub fn work_of_owner(scenario: &Scenario) -> Work {
    INPUT * scenario.bad_inputs.iter().map(Stream::count).sum()
}

/// All the load, with as much as possible made before the clock starts.
pub struct Load {
    venue: Arc<Venue>,
    runs: pay::ProvedRuns,
    chains: Vec<sums::Chain>,
}

impl Load {
    pub async fn prepare(stage: &Arc<Stage>, venue: Arc<Venue>) -> Self {
        let (runs, chains) =
            tokio::join!(pay::prove_ahead(stage, &venue), sums::prepare_chains(stage, &venue));
        Self { venue, runs, chains }
    }

    /// Starts all but the flood.
    pub fn play(self, stage: &Arc<Stage>) {
        let Self { venue, runs, chains } = self;
        let scenario = &stage.cast.scenario;
        stage.spawn(pay::play(stage.clone(), venue.clone(), runs));
        stage.spawn(credit::play(stage.clone(), venue.clone()));
        for chain in chains {
            stage.spawn(sums::play_chain(stage.clone(), venue.clone(), chain));
        }
        for (&hot, account) in scenario.hots.iter().zip(0..) {
            stage.spawn(sums::play_deposits(stage.clone(), venue.clone(), account, hot));
            stage.spawn(sums::play_reads(stage.clone(), venue.clone(), account, hot));
        }
        for index in 0..scenario.revokes.len() {
            stage.spawn(revoke::play(stage.clone(), venue.clone(), index));
        }
        for &stream in &scenario.bad_inputs {
            stage.spawn(bad_input::play(stage.clone(), venue.clone(), stream));
        }
    }
}
