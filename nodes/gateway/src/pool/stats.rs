//! What the pool has seen, for `/v1/status` and `/metrics`.

use std::collections::VecDeque;

use metrics::{counter, gauge, histogram};
use serde::Serialize;
use utoipa::ToSchema;
use veilpay_protocol::ChainUpdate;
use veilpay_protocol::gateway::ProblemKind;

use super::{Lane, PerLane, Phase, RequestPool};

/// Only about so many entries are looked at, since the pool is in use meanwhile.
const SAMPLE: usize = 2_048;
const WAITS: [&str; 6] = ["ledger", "values", "other_gateways", "room", "answers", "reader"];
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
    /// Which those are. One may reply and yet answer nothing new, so their number says too little.
    pub key_nodes_reached: Vec<usize>,
    /// While no payslip gets a quorum, the operators that give this gateway no votes, or wrong ones.
    pub operators_withholding: Vec<usize>,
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
            operators_withholding: Vec::new(),
            wait_s,
        }
    }
}

impl RequestPool {
    /// Metrics that say what open reads wait for, and which key nodes are slow.
    pub fn publish_load(&self) {
        let (mut counts, mut unscreened) = (PerLane::<[u32; WAITS.len()]>::default(), 0_u32);
        for entry in self.entries.values().take(SAMPLE) {
            let wait = match entry.phase {
                Phase::Screening | Phase::Relaying | Phase::Unsettled => 0,
                Phase::Searching(_) => 1,
                Phase::Held => 2,
                Phase::Queued => 3,
                Phase::Asked => 4,
                Phase::Served => 5,
            };
            *entry.route.map_or(&mut unscreened, |route| &mut counts[route.lane()][wait]) += 1;
        }
        let weight = (self.entries.len() as f64 / SAMPLE as f64).max(1.0);
        gauge!("veilpay_gateway_unscreened_requests").set(f64::from(unscreened) * weight);
        for lane in Lane::ALL {
            for (wait, count) in WAITS.into_iter().zip(counts[lane]) {
                gauge!("veilpay_gateway_waiting_requests", "lane" => lane.name(), "for" => wait)
                    .set(f64::from(count) * weight);
            }
            gauge!("veilpay_gateway_passed_over_requests", "lane" => lane.name())
                .set(self.backlogs[lane].passed_over() as f64);
            for (call, asks) in ["first", "hedged"].into_iter().zip(self.dispatcher.asks[lane]) {
                counter!("veilpay_gateway_asks_total", "lane" => lane.name(), "call" => call).absolute(asks);
            }
            for key_node in 0..self.key_nodes {
                gauge!("veilpay_gateway_key_node_delay_seconds", "lane" => lane.name(), "key_node" => key_node.to_string())
                    .set(seconds(self.dispatcher.expected_ms(lane, key_node, self.polled_ms)));
            }
        }
    }
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1000.0
}
