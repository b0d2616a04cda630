//! All that set-up leaves for the load to use.

use std::sync::Arc;

use rand::Rng;
use veilpay_protocol::Handle;

use crate::{apps::Apps, indexer::ChainIndexer, prover::Prover};

/// The README asks for at least 1,000 distinct handles.
pub const STORED_AMOUNTS: usize = 1024;

pub struct Fixtures {
    pub apps: Apps,
    pub prover: Prover,
    pub indexer: Arc<ChainIndexer>,
    /// The workbench's stored amounts. Only the lead knows these and the next.
    pub amounts: Vec<Handle>,
    /// The first balance of each `[[hot]]` account.
    pub openings: Vec<Handle>,
}

pub fn pick_amount(rng: &mut impl Rng) -> u16 {
    rng.gen_range(0..STORED_AMOUNTS as u16)
}
