//! Each kind of load in a scenario, played through the interfaces that real clients use.
//!
//! Load is open loop. One task for each stream waits for the due times and starts a task for each thing that
//! is due, so nothing is ever held up by the answer to something earlier.

mod bad_input;
mod credit;
pub mod flood;
mod pay;
mod readable;
mod reading;
mod revoke;
mod sums;
mod zipf;

use std::sync::Arc;

use crate::{setup::Venue, stage::Stage};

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
