//! A gateway's pool, and its ends of calls and streams.

use std::collections::BTreeMap;

use rand::Rng;
use veilpay_gateway::pool::{Batch, Call, Cursor, ReadKey};
use veilpay_gateway::{RequestPool, Settings};

use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{BlockId, ChainUpdate, Network, PerClass, SignedVotes};

use crate::{
    state::{session::Line, view::View},
    stream::End,
};

pub struct SimGateway {
    pub view: View,
    pub pool: RequestPool,
    pub is_tiny: bool,
    pub is_ready: bool,
    pub head: u64,
    /// The calls whose requests have not arrived yet.
    pub connections: Vec<End<Line, Call>>,
    pub callers: BTreeMap<ReadKey, Vec<OpenCall>>,
    pub operators: PerClass<Vec<Option<End<WantResults, SignedVotes>>>>,
    /// Each with the block that it goes into.
    pub batches: Vec<(u64, Batch)>,
}

pub struct OpenCall {
    pub end: End<Line, Call>,
    pub cursor: Cursor,
    /// It looks only when the pool says so, so that a lost wake-up leaves it waiting.
    pub has_news: bool,
}

impl SimGateway {
    /// Some gateways have hardly any memory, since reaching a bound must cost only time.
    pub fn new(network: &Network, start: BlockId, rng: &mut impl Rng, now_ms: u64) -> Self {
        let tiny = Settings { open_limbs: 1024, grants: 8, ..Settings::default() };
        let is_tiny = rng.gen_bool(0.3);
        let mut pool = RequestPool::new(network, if is_tiny { tiny } else { Settings::default() });
        pool.on_chain(&ChainUpdate::Finalize(start), now_ms);
        Self {
            view: View::new(start),
            pool,
            is_tiny,
            is_ready: false,
            head: start.number,
            connections: Vec::new(),
            callers: BTreeMap::new(),
            operators: PerClass::new(|_| network.operators.iter().map(|_| None).collect()),
            batches: Vec::new(),
        }
    }

    pub fn follow(&mut self, update: &ChainUpdate, now_ms: u64) {
        self.pool.on_chain(update, now_ms);
        if let ChainUpdate::Commit(block) = update {
            self.head = block.number;
        }
        let head = self.head;
        for (_, batch) in self.batches.extract_if(.., |(block, _)| *block <= head) {
            self.pool.on_landed(batch, now_ms);
        }
    }
}
