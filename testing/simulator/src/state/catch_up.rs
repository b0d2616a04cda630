//! How far an operator has come with its return.

use veilpay_protocol::{BlockId, Network};
use veilpay_scheduler::{CatchUp, Stage, StartSurvey};

/// What an operator's process knows of its own return.
pub struct Process {
    pub catch_up: CatchUp,
    pub start: Start,
    /// The block that its disk says to resume after.
    pub settled: Option<BlockId>,
    pub is_adopting: bool,
    pub is_reading: bool,
    /// How likely it is to read old blocks in a tick. A slow one works at the head for long without them.
    pub reading_pace: f64,
    /// The ledger's head when it was first seen to have all the past.
    pub complete_at: Option<u64>,
}

pub enum Start {
    Unasked,
    Asking(StartSurvey),
    Chosen,
}

impl Process {
    pub fn new(network: &Network, index: usize, settled: Option<BlockId>, start: Start) -> Self {
        let catch_up = CatchUp::new(index, network.operators.len());
        Self {
            catch_up,
            start,
            settled,
            is_adopting: false,
            is_reading: false,
            reading_pace: 1.0,
            complete_at: None,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.catch_up.stage() > Stage::Syncing
    }

    pub fn own(&self) -> u64 {
        self.settled.map_or(0, |block| block.number)
    }
}
