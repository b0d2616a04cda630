//! Prometheus metrics. They belong to the node and not to the process, which in tests holds several.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::block::Block;

/// A name, what it means, and its value.
pub type Row = (&'static str, &'static str, f64);

#[derive(Default)]
pub struct Metrics {
    blocks: AtomicU64,
    transactions: AtomicU64,
    gas: AtomicU64,
    overruns: AtomicU64,
    conflicts: AtomicU64,
    reorgs: AtomicU64,
    execution_us: AtomicU64,
    seal_delay_us: AtomicU64,
    calls: AtomicU64,
    sent_bytes: AtomicU64,
}

impl Metrics {
    pub fn overran(&self) {
        self.overruns.fetch_add(1, Relaxed);
    }

    pub fn conflicted(&self) {
        self.conflicts.fetch_add(1, Relaxed);
    }

    pub fn executed(&self, took: Duration) {
        self.execution_us.fetch_add(took.as_micros() as u64, Relaxed);
    }

    pub fn sealed(&self, block: &Block, after_tick: Duration) {
        self.blocks.fetch_add(1, Relaxed);
        self.transactions.fetch_add(block.body.len() as u64, Relaxed);
        self.gas.fetch_add(block.header.gas_used, Relaxed);
        self.seal_delay_us.fetch_add(after_tick.as_micros() as u64, Relaxed);
    }

    pub fn reorganized(&self) {
        self.reorgs.fetch_add(1, Relaxed);
    }

    pub fn called(&self) {
        self.calls.fetch_add(1, Relaxed);
    }

    pub fn sent(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// With these rows before its own.
    pub fn render(&self, gauges: &[Row]) -> String {
        let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        let rows = [
            ("blocks_total", "Blocks sealed on a tick", count(&self.blocks)),
            ("transactions_total", "Transactions in those blocks", count(&self.transactions)),
            ("gas_total", "Gas used in those blocks", count(&self.gas)),
            ("seal_delay_seconds_total", "Time from tick to announcement", count(&self.seal_delay_us) / 1e6),
            ("execution_seconds_total", "Time spent running transactions", count(&self.execution_us) / 1e6),
            ("overruns_total", "Runs of a transaction that were stopped for time", count(&self.overruns)),
            ("conflicts_total", "Transactions that ran again, after one beside them", count(&self.conflicts)),
            ("reorgs_total", "Reorganizations made on request", count(&self.reorgs)),
            ("rpc_calls_total", "JSON-RPC calls", count(&self.calls)),
            ("rpc_sent_bytes_total", "Bytes of HTTP replies, after compression", count(&self.sent_bytes)),
        ];
        let lines = gauges.iter().chain(&rows).map(|(name, help, value)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            format!("# HELP ledger_{name} {help}\n# TYPE ledger_{name} {kind}\nledger_{name} {value}\n")
        });
        lines.collect()
    }
}
