//! Moves a large message between replicas in parts, over many connections at once.
//!
//! One connection carries little over a long link that loses packets, and a lost packet holds up all that is behind it.
//! A part that has arrived is never sent again, so a transfer ends only when nothing has moved for a long time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use anyhow::ensure;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use veilpay_node::http::time_for;

/// The least takes a new connection two round trips. The most passes a proxy's usual limit on a body.
const PART_BYTES: (usize, usize) = (32 << 10, 512 << 10);
/// Everyone waits for a new block, so all of its parts leave at once. In turns, they would take four round trips.
pub const PARTS: usize = 128;
/// For catching up, which shares its link with new blocks.
pub const CONNECTIONS: usize = 32;
/// Then the connections are taken for dead, unless the parts are large.
pub const SILENCE: Duration = Duration::from_secs(5);
/// A part that takes twice as long as the others did, and at least this, is sent again beside the first attempt.
const OVERDUE: Duration = Duration::from_millis(300);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Names a message, and says how it is cut.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    id: u64,
    pub bytes: usize,
}

impl Label {
    pub fn new(bytes: usize) -> Self {
        Self { id: rand::random(), bytes }
    }

    fn part_bytes(self) -> usize {
        self.bytes.div_ceil(PARTS).clamp(PART_BYTES.0, PART_BYTES.1)
    }

    pub fn parts(self) -> usize {
        self.bytes.div_ceil(self.part_bytes())
    }

    /// It is empty for a part that does not exist.
    pub fn range(self, part: usize) -> Range<usize> {
        let start = part.saturating_mul(self.part_bytes()).min(self.bytes);
        start..self.bytes.min(start + self.part_bytes())
    }
}

/// Makes an `attempt` at each of `parts` until one succeeds, and gives its outcome to `take`, which may end the transfer.
/// It fails if the replica refuses, if it fails before anything has moved, or if nothing moves for `patience`.
pub async fn move_parts<T, F: Future<Output = anyhow::Result<T>>>(
    label: Label,
    parts: Range<usize>,
    at_once: usize,
    patience: Duration,
    attempt: impl Fn(usize) -> F,
    mut take: impl FnMut(usize, T) -> ControlFlow<()>,
) -> anyhow::Result<()> {
    let silence = SILENCE + time_for(label.part_bytes());
    let (mut unsent, mut sent_at) = (VecDeque::from_iter(parts), BTreeMap::<usize, Instant>::new());
    let (mut open, mut window, mut moved, mut took) = (FuturesUnordered::new(), at_once, 0, Duration::ZERO);
    let (mut moved_at, mut quiet_since) = (Instant::now(), Instant::now());
    while !(unsent.is_empty() && sent_at.is_empty()) {
        let overdue_after = took.checked_div(moved).map_or(silence, |usual| OVERDUE.max(2 * usual));
        let mut wake_at = quiet_since + silence;
        while open.len() < window {
            let now = Instant::now();
            let oldest = sent_at.iter().map(|(&part, &at)| (at + overdue_after, part)).min();
            let overdue = oldest.filter(|&(due, _)| due <= now).map(|(_, part)| part);
            let Some(part) = unsent.pop_front().or(overdue) else {
                wake_at = oldest.map_or(wake_at, |(due, _)| due.min(wake_at));
                break;
            };
            sent_at.insert(part, now);
            let call = attempt(part);
            open.push(async move { (part, call.await, now.elapsed()) });
        }
        match timeout_at(wake_at, open.next()).await {
            Ok(Some((part, Ok(outcome), its_time))) => {
                if sent_at.remove(&part).is_some() {
                    (moved, took, window) = (moved + 1, took + its_time, at_once.min(window + 1));
                    (moved_at, quiet_since) = (Instant::now(), Instant::now());
                    if take(part, outcome).is_break() {
                        break;
                    }
                }
                continue;
            }
            Ok(Some((_, Err(error), _))) if moved == 0 || is_refusal(&error) => return Err(error),
            Ok(Some((part, Err(_), _))) => {
                unsent.extend(sent_at.remove(&part).map(|_| part));
                if open.is_empty() {
                    sleep(RETRY_PAUSE).await;
                }
            }
            _ if quiet_since.elapsed() < silence => continue,
            _ => {
                open.clear();
                unsent.extend(std::mem::take(&mut sent_at).into_keys());
                quiet_since = Instant::now();
            }
        }
        // The link may be down, or so narrow that many parts at once would all take too long.
        window = 1;
        ensure!(moved_at.elapsed() < silence + patience, "nothing has moved for {:?}", moved_at.elapsed());
    }
    Ok(())
}

/// The replica itself has answered, and not a proxy that cannot reach it.
fn is_refusal(error: &anyhow::Error) -> bool {
    let status = error.downcast_ref::<reqwest::Error>().and_then(reqwest::Error::status);
    status.is_some_and(|status| status.as_u16() <= 500)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::sleep_until;

    use super::*;

    /// Moves 128 parts. `link` says how long an attempt that begins at some second takes, and whether it succeeds.
    /// Gives the seconds in all, and how many attempts were made.
    async fn transfer(link: impl Fn(usize, f64) -> (f64, bool)) -> anyhow::Result<(f64, usize)> {
        let (label, start, attempts, mut taken) =
            (Label::new(4 << 20), Instant::now(), RefCell::new(0), Vec::new());
        let attempt = |_| {
            let (seconds, succeeds) =
                link(attempts.replace_with(|it| *it + 1), start.elapsed().as_secs_f64());
            let end = Instant::now() + Duration::from_secs_f64(seconds);
            async move {
                sleep_until(end).await;
                ensure!(succeeds, "no connection");
                Ok(())
            }
        };
        let take = |part, ()| {
            taken.push(part);
            ControlFlow::Continue(())
        };
        move_parts(label, 0..label.parts(), CONNECTIONS, Duration::from_secs(30), attempt, take).await?;
        taken.sort_unstable();
        assert!(taken.into_iter().eq(0..128));
        Ok((start.elapsed().as_secs_f64(), attempts.into_inner()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_that_is_stuck_is_overtaken_by_its_copy() {
        let (seconds, attempts) =
            transfer(|attempt, _| (if attempt == 7 { 1e6 } else { 0.2 }, true)).await.unwrap();
        assert!(seconds < 1.5 && attempts == 129, "{seconds} s, {attempts} attempts");
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_resumes_after_an_outage_and_gives_up_on_one_that_lasts() {
        for outage in [(1e6, true), (0.01, false)] {
            let until = |end| move |_, at| if (0.3..end).contains(&at) { outage } else { (0.2, true) };
            let (seconds, _) = transfer(until(20.0)).await.unwrap();
            assert!(seconds < 30.0, "{seconds} s");
            assert!(transfer(until(1e6)).await.is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_is_too_narrow_for_all_parts_at_once_carries_them_in_turn() {
        // Each takes it a second. The first 32 share it evenly.
        let free_at = RefCell::new(0.0_f64);
        let link = |attempt, at: f64| {
            if attempt < CONNECTIONS {
                return (32.0, true);
            }
            free_at.replace_with(|free_at| free_at.max(at) + 1.0);
            (*free_at.borrow() - at, true)
        };
        let (seconds, _) = transfer(link).await.unwrap();
        assert!(seconds < 140.0, "{seconds} s");
    }
}
