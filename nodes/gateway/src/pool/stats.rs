//! What the pool has seen, for `/v1/status` and `/metrics`.

use std::collections::VecDeque;

use metrics::histogram;
use serde::Serialize;
use utoipa::ToSchema;
use veilpay_protocol::ChainUpdate;
use veilpay_protocol::gateway::ProblemKind;

const RECENT_WAITS: usize = 4096;
const RECENT_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub struct Stats {
    pub finalized: u64,
    pub head: u64,
    reorgs: u64,
    last_reorg_depth: u64,
    is_reverting: bool,
    served: u64,
    denied: u64,
    rate_limited: u64,
    /// When each of the latest requests was served, and after how many milliseconds.
    waits: VecDeque<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    pub ready: bool,
    pub head: u64,
    pub finalized: u64,
    /// Seen since this gateway started.
    pub reorgs: u64,
    pub last_reorg_depth: u64,
    /// Requests for which a caller is waiting.
    pub open_requests: usize,
    pub served: u64,
    pub denied: u64,
    pub rate_limited: u64,
    pub key_nodes_up: usize,
    /// Which those are. A stream stays open to a key node that can answer nothing new, so their number says too little.
    pub key_nodes_reached: Vec<usize>,
    /// From arrival to answer, over the latest requests of the last minute.
    #[schema(required)]
    pub wait_s: Option<Waits>,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct Waits {
    count: usize,
    p50: f64,
    p99: f64,
    max: f64,
}

impl Stats {
    pub fn on_chain(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => (self.head, self.is_reverting) = (block.number, false),
            ChainUpdate::Revert(block) => {
                if !std::mem::replace(&mut self.is_reverting, true) {
                    (self.reorgs, self.last_reorg_depth) = (self.reorgs + 1, 0);
                }
                (self.head, self.last_reorg_depth) = (block.number - 1, self.last_reorg_depth + 1);
            }
            ChainUpdate::Finalize(block) => {
                (self.finalized, self.head) = (block.number, self.head.max(block.number));
            }
        }
    }

    pub fn served(&mut self, wait_ms: u64, now_ms: u64) {
        histogram!("veilpay_gateway_wait_seconds").record(seconds(wait_ms));
        self.served += 1;
        if self.waits.len() == RECENT_WAITS {
            self.waits.pop_front();
        }
        self.waits.push_back((now_ms, wait_ms));
    }

    pub fn refused(&mut self, kind: ProblemKind) {
        self.denied += u64::from(kind == ProblemKind::Denied);
        self.rate_limited += u64::from(kind == ProblemKind::RateLimited);
    }

    pub fn status(
        &self,
        ready: bool,
        open_requests: usize,
        key_nodes_reached: Vec<usize>,
        now_ms: u64,
    ) -> Status {
        let recent = self.waits.iter().filter(|(at_ms, _)| now_ms < at_ms + RECENT_MS);
        let mut waits: Vec<u64> = recent.map(|&(_, wait_ms)| wait_ms).collect();
        waits.sort_unstable();
        let percentile = |percent: usize| seconds(waits[(waits.len() * percent).div_ceil(100) - 1]);
        let wait_s = (!waits.is_empty()).then(|| Waits {
            count: waits.len(),
            p50: percentile(50),
            p99: percentile(99),
            max: percentile(100),
        });
        let Self { head, finalized, reorgs, last_reorg_depth, served, denied, rate_limited, .. } = *self;
        Status {
            ready,
            head,
            finalized,
            reorgs,
            last_reorg_depth,
            open_requests,
            served,
            denied,
            rate_limited,
            key_nodes_up: key_nodes_reached.len(),
            key_nodes_reached,
            wait_s,
        }
    }
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1000.0
}
