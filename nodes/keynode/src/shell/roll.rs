//! Drives the [`Roll`]. It shares the operators' streams for payslips, so it tests the way that their votes take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::gauge;
use parking_lot::Mutex;
use tokio::sync::watch;
use veilpay_node::Outbox;
use veilpay_protocol::Network;
use veilpay_protocol::stream::WantResults;

use super::disk::{Disk, save_newest};
use crate::{Attendance, Roll};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const SAVE_PAUSE: Duration = Duration::from_secs(1);

pub struct RollCall {
    pub roll: Mutex<Roll>,
    streams: Mutex<BTreeMap<usize, Outbox<WantResults>>>,
}

impl RollCall {
    pub fn new(network: &Network, disk: &Disk) -> Self {
        Self { roll: Mutex::new(Roll::new(network, disk.sample(), disk.liars())), streams: Mutex::default() }
    }

    pub fn on_stream(&self, operator: usize, outbox: Option<Outbox<WantResults>>) {
        self.roll.lock().on_stream(operator, outbox.is_some());
        match outbox {
            Some(outbox) => self.streams.lock().insert(operator, outbox),
            None => self.streams.lock().remove(&operator),
        };
    }

    pub fn operators_up(&self) -> usize {
        self.streams.lock().len()
    }

    /// Runs until it is dropped.
    pub async fn run(self: Arc<Self>, disk: Arc<Disk>) {
        let (started, sample) = (Instant::now(), watch::Sender::new(None));
        tokio::spawn(save_newest(sample.subscribe(), SAVE_PAUSE, move |sample| disk.set_sample(sample)));
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (mut roll, now_ms) = (self.roll.lock(), started.elapsed().as_millis() as u64);
            roll.poll(now_ms);
            for (&operator, outbox) in self.streams.lock().iter() {
                outbox.fill(|| roll.next_message(operator, now_ms));
            }
            sample.send_if_modified(|kept| std::mem::replace(kept, roll.sample()) != *kept);
            let voting = roll.attendance().into_iter().filter(|&it| it == Attendance::Voting);
            gauge!("veilpay_keynode_operators_voting").set(voting.count() as f64);
        }
    }
}
