//! Metrics that say what open requests wait for, and which key nodes are slow.

use metrics::{counter, gauge};

use super::{Entry, Lane, PerLane, Phase, RequestPool};

/// Only about so many entries are looked at, since the pool is in use meanwhile.
const SAMPLE: usize = 2_048;

#[derive(Clone, Copy)]
enum Wait {
    Ledger,
    OtherGateways,
    Values,
    Credit,
    /// Operators have yet to compute it, or most key nodes are slow.
    FirstAnswers,
    LastAnswers,
    Reader,
}

/// In the order of [`Wait`].
const WAITS: [&str; 7] =
    ["ledger", "other_gateways", "values", "credit", "first_answers", "last_answers", "reader"];

impl RequestPool {
    pub fn publish_load(&self) {
        let (mut counts, mut unscreened) = (PerLane::<[u32; WAITS.len()]>::default(), 0_u32);
        for entry in self.entries.values().take(SAMPLE) {
            match entry.route {
                Some(route) => counts[route.lane()][self.wait_of(entry) as usize] += 1,
                None => unscreened += 1,
            }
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
            for (call, asks) in ["first", "hedged"].into_iter().zip(self.asks[lane]) {
                counter!("veilpay_gateway_asks_total", "lane" => lane.name(), "call" => call).absolute(asks);
            }
        }
        for key_node in 0..self.key_nodes {
            let delays_ms = Lane::ALL.map(|lane| self.links[lane][key_node].delay_ms());
            for (lane, delay_ms) in Lane::ALL.into_iter().zip(delays_ms) {
                gauge!("veilpay_gateway_key_node_delay_seconds", "lane" => lane.name(), "key_node" => key_node.to_string())
                    .set(if delay_ms == u64::MAX { 0.0 } else { delay_ms as f64 / 1_000.0 });
            }
        }
    }

    fn wait_of(&self, entry: &Entry) -> Wait {
        match entry.phase {
            _ if entry.block().is_some_and(|block| block > self.stats.finalized) => Wait::Ledger,
            Phase::Screening | Phase::Relaying => Wait::Ledger,
            Phase::Hedging => Wait::OtherGateways,
            Phase::Fetching => Wait::Values,
            Phase::Subscribed if entry.answers.len() >= self.threshold => Wait::Reader,
            Phase::Subscribed if entry.asked.sent.len() < self.threshold => Wait::Credit,
            Phase::Subscribed if entry.answers.heard() <= self.tolerated() => Wait::FirstAnswers,
            Phase::Subscribed => Wait::LastAnswers,
        }
    }
}
