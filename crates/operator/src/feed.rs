//! Votes on requested handles, signed once in batches and read by every key node.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use veilpay_node::Context;
use veilpay_protocol::{
    SignedVotes, Vote,
    wire::{Feed, FeedCursor, MAX_ASK, MAX_WAIT_MS},
};

/// Each batch costs every key node a call and a signature check, so they come no faster than this.
const BATCH_EVERY: Duration = Duration::from_millis(100);
/// A reader that is further behind than this pulls what it missed.
const MAX_KEPT_VOTES: usize = 100_000;
const MAX_KEPT_BATCHES: usize = 256;

pub struct VoteFeed {
    epoch: u64,
    unsigned: Mutex<Vec<Vote>>,
    arrived: Notify,
    log: watch::Sender<Log>,
}

#[derive(Default)]
struct Log {
    batches: VecDeque<SignedVotes>,
    votes: usize,
    /// The position after the newest batch.
    end: u64,
}

impl VoteFeed {
    pub fn new() -> Self {
        Self {
            epoch: rand::random(),
            unsigned: Mutex::default(),
            arrived: Notify::new(),
            log: watch::Sender::default(),
        }
    }

    pub fn push(&self, votes: Vec<Vote>) {
        if !votes.is_empty() {
            self.unsigned.lock().extend(votes);
            self.arrived.notify_one();
        }
    }

    pub async fn publish(&self, ctx: &Context) -> Infallible {
        loop {
            self.arrived.notified().await;
            let mut votes = std::mem::take(&mut *self.unsigned.lock());
            votes.sort_unstable_by_key(|vote| vote.handle);
            votes.dedup();
            for batch in votes.chunks(MAX_ASK) {
                let batch = SignedVotes::sign(&ctx.network, &ctx.identity, batch.to_vec());
                self.log.send_modify(|log| log.append(batch));
            }
            tokio::time::sleep(BATCH_EVERY).await;
        }
    }

    /// Waits for batches after `cursor`, and says where to read from. A cursor from before a restart gets all
    /// that is kept.
    pub async fn wait(&self, cursor: Option<FeedCursor>) -> u64 {
        let mut log = self.log.subscribe();
        let from = match cursor {
            Some(cursor) if cursor.epoch == self.epoch => cursor.position,
            Some(_) => 0,
            None => log.borrow().end,
        };
        _ = tokio::time::timeout(Duration::from_millis(MAX_WAIT_MS), log.wait_for(|log| log.end > from))
            .await;
        from
    }

    pub fn read(&self, from: u64) -> Feed {
        let log = self.log.borrow();
        let unread = (log.end.saturating_sub(from) as usize).min(log.batches.len());
        let batches = log.batches.range(log.batches.len() - unread..).cloned().collect();
        Feed { cursor: FeedCursor { epoch: self.epoch, position: log.end }, batches }
    }
}

impl Log {
    fn append(&mut self, batch: SignedVotes) {
        self.votes += batch.votes.len();
        self.batches.push_back(batch);
        self.end += 1;
        while self.votes > MAX_KEPT_VOTES || self.batches.len() > MAX_KEPT_BATCHES {
            self.votes -= self.batches.pop_front().map_or(0, |oldest| oldest.votes.len());
        }
    }
}
