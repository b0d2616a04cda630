//! Stamps shares with the ledger's finalized height, without holding them up.
//!
//! A height that was polled before a share left could be older than the node's own, and would accuse an
//! honest node. So the ledger is asked afterwards, once for all the shares that have gathered. A share that
//! leaves a whole block early is still caught; one that leaves milliseconds early may not be.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use veilpay_chain::Rpc;
use veilpay_checker::{Record, Recorder, Released};

use super::finality::Finality;

const QUEUE_REPLIES: usize = 1 << 16;
const ASK_EVERY: Duration = Duration::from_millis(20);

enum Item {
    Shares { at_ms: u64, key_node: u8, tampered: bool, released: Vec<Released> },
    Flush(oneshot::Sender<()>),
}

#[derive(Clone)]
pub struct ShareLog(mpsc::Sender<Item>);

impl ShareLog {
    pub fn spawn(ledger: Rpc, recorder: Recorder) -> Self {
        let (sender, items) = mpsc::channel(QUEUE_REPLIES);
        tokio::spawn(stamp(items, ledger, recorder));
        Self(sender)
    }

    pub async fn push(&self, at_ms: u64, key_node: u8, tampered: bool, released: Vec<Released>) {
        let _ = self.0.send(Item::Shares { at_ms, key_node, tampered, released }).await;
    }

    /// Returns once all that was pushed is with the recorder, which takes a ledger that answers.
    pub async fn flush(&self) {
        let (done, wait) = oneshot::channel();
        let _ = self.0.send(Item::Flush(done)).await;
        let _ = wait.await;
    }
}

async fn stamp(mut items: mpsc::Receiver<Item>, ledger: Rpc, recorder: Recorder) {
    let (mut gathered, mut finality) = (Vec::new(), Finality::new(&ledger));
    while items.recv_many(&mut gathered, QUEUE_REPLIES).await > 0 {
        let finalized = loop {
            match finality.highest().await {
                Some(number) => break number,
                None => sleep(ASK_EVERY).await,
            }
        };
        for item in gathered.drain(..) {
            match item {
                Item::Shares { at_ms, key_node, tampered, released } => {
                    recorder.record_at(at_ms, Record::Shares { key_node, finalized, tampered, released });
                }
                Item::Flush(done) => _ = done.send(()),
            }
        }
        sleep(ASK_EVERY).await;
    }
}
