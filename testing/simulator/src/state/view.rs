//! What one node knows of the ledger.

use veilpay_chain::Follower;
use veilpay_protocol::BlockId;

pub struct View {
    pub follower: Follower,
    pub restarts: u64,
    /// The lowest head that the ledger has named to this process.
    pub lowest_head: Option<u64>,
    /// It has once been as high as that.
    pub has_reached_head: bool,
    /// Until then the node is down, paused or cut off.
    pub away_until_ms: u64,
}

impl View {
    pub fn new(after: BlockId) -> Self {
        Self {
            follower: Follower::new(after),
            restarts: 0,
            lowest_head: None,
            has_reached_head: false,
            away_until_ms: 0,
        }
    }

    pub fn restart(&mut self, after: BlockId) {
        self.follow_after(after);
        self.restarts += 1;
    }

    pub fn follow_after(&mut self, after: BlockId) {
        (self.follower, self.lowest_head, self.has_reached_head) = (Follower::new(after), None, false);
    }

    /// A follower that has not heard from the ledger knows of no newer head than its own.
    pub fn is_at_head(&self) -> bool {
        self.lowest_head.is_some() && self.follower.is_at_head()
    }
}
