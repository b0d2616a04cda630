//! Gives an election as much time as the disks need for it.
//!
//! The engine's time-outs are fixed, but a vote is saved four times in a row before the first heartbeat is answered:
//! by the candidate and by a voter, first as cast and then as accepted. On slow disks each election would be overtaken
//! by the next. So a replica neither begins nor encourages another for some multiples of what its last save took.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The three saves that may follow this replica's, and one to spare.
const SAVES_TO_WAIT_FOR: u32 = 4;
/// A disk that hung once may be quick again.
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

/// When the pause ends, which is not known during a save.
#[derive(Clone)]
pub struct ElectionPause(watch::Sender<Option<Instant>>);

pub struct Saving<'a>(&'a ElectionPause, Instant);

impl Default for ElectionPause {
    fn default() -> Self {
        Self(watch::Sender::new(Some(Instant::now())))
    }
}

impl ElectionPause {
    pub fn while_saving_a_vote(&self) -> Saving<'_> {
        self.0.send_replace(None);
        Saving(self, Instant::now())
    }

    pub fn is_on(&self) -> bool {
        self.0.borrow().is_none_or(|end| Instant::now() < end)
    }

    /// Calls `react` whenever [`Self::is_on`] may have changed.
    pub async fn watch(&self, react: impl Fn()) -> anyhow::Result<()> {
        let mut changes = self.0.subscribe();
        loop {
            let end = changes.borrow_and_update().filter(|end| Instant::now() < *end);
            react();
            match end {
                Some(end) => _ = timeout_at(end, changes.changed()).await,
                None => changes.changed().await?,
            }
        }
    }
}

impl Drop for Saving<'_> {
    fn drop(&mut self) {
        let pause = LONGEST_PAUSE.min(SAVES_TO_WAIT_FOR * self.1.elapsed());
        // Candidates that split the vote saved it at the same moment, and must not return together.
        let pause = pause.mul_f64(1.0 + rand::random::<f64>() / 2.0);
        self.0.0.send_replace(Some(Instant::now() + pause));
    }
}
