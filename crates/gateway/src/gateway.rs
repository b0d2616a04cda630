//! What a gateway's tasks share.

use std::time::Duration;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use veilpay_chain::Rpc;
use veilpay_node::{Context, Peer};

use crate::Settings;
use crate::desk::{Desk, Status};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub struct Gateway {
    pub ctx: Context,
    pub rpc: Rpc,
    pub operators: Vec<Peer>,
    pub key_nodes: Vec<Peer>,
    /// Each wakes the task that works off one of the desk's queues.
    pub screen: Notify,
    pub submit: Notify,
    pub ask: Vec<[Notify; 2]>,
    desk: Mutex<Desk>,
    started: Instant,
}

impl Gateway {
    pub fn new(ctx: Context, rpc: Rpc, settings: Settings) -> Self {
        let network = ctx.network.clone();
        Self {
            operators: ctx.operators(),
            key_nodes: ctx.key_nodes(),
            screen: Notify::new(),
            submit: Notify::new(),
            ask: network.key_nodes.iter().map(|_| Default::default()).collect(),
            desk: Mutex::new(Desk::new(settings, network.key_threshold, network.key_nodes.len() as u8)),
            started: Instant::now(),
            ctx,
            rpc,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Uses the desk, and then wakes whoever it has work for.
    pub fn desk<T>(&self, act: impl FnOnce(&mut Desk, u64) -> T) -> T {
        let mut desk = self.desk.lock();
        let (result, signals) = (act(&mut desk, self.now_ms()), desk.take_signals());
        drop(desk);
        if signals.screen {
            self.screen.notify_one();
        }
        if signals.submit {
            self.submit.notify_one();
        }
        for (round, key_nodes) in signals.ask.into_iter().enumerate() {
            key_nodes.iter().for_each(|key_node| self.ask[usize::from(key_node)][round].notify_one());
        }
        result
    }

    pub fn status(&self) -> Status {
        self.desk(|desk, now_ms| desk.status(self.ctx.is_ready(), now_ms))
    }

    pub async fn sweep_forever(&self) {
        loop {
            self.desk(Desk::sweep);
            let status = self.status();
            gauge!("veilpay_gateway_finalized").set(status.finalized as f64);
            gauge!("veilpay_gateway_open_requests").set(status.open_requests as f64);
            gauge!("veilpay_gateway_key_nodes_up").set(status.key_nodes_up as f64);
            counter!("veilpay_gateway_served_total").absolute(status.served);
            counter!("veilpay_gateway_denied_total").absolute(status.denied);
            counter!("veilpay_gateway_rate_limited_total").absolute(status.rate_limited);
            sleep(SWEEP_INTERVAL).await;
        }
    }
}
