//! Leaves a crowd's calls in their sockets while the routes have a backlog.
//!
//! Reading a call costs a good part of answering it, and a refusal would only bring it back. But nobody can tell what
//! waits in a socket. So only those connections are stopped on which every call has said that it can wait.

use std::{collections::HashMap, convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use axum::http::{Request, Version};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};
use veilpay_fair::FairQueue;

use crate::http::Patience;

/// Others may keep up a backlog for ever, so each kind gets a turn this often all the same.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const BACKLOG_POLL: Duration = Duration::from_millis(1);
/// A connection that takes longer over its turn holds up no other.
const LONGEST_TURN: Duration = Duration::from_millis(10);
/// With these a proxy says that the connection's next call may be anyone's.
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-forwarded-proto"];

/// How long the connection that brought this call may be left unread, at most.
pub fn patience_of<B>(request: &Request<B>) -> Patience {
    let (headers, is_http2) = (request.headers(), request.version() == Version::HTTP_2);
    let is_own = || is_http2 && !PROXY_HEADERS.into_iter().any(|name| headers.contains_key(name));
    Some(Patience::named_in(headers)).filter(|&it| it != Patience::None && is_own()).unwrap_or(Patience::None)
}

/// The connections that have been stopped. Addresses take turns, and one connection is read at a time.
pub struct ReadTurns {
    /// Whether the routes have more calls of this kind than they will soon take on.
    pub has_backlog: Box<dyn Fn(Patience) -> bool + Send + Sync>,
    lines: Mutex<Lines>,
    joined: Notify,
}

#[derive(Default)]
struct Lines {
    /// Of first calls, and of copies.
    lines: [FairQueue<IpAddr, u64>; 2],
    waiting: HashMap<u64, oneshot::Sender<ReadTurn>>,
    arrivals: u64,
    /// When each line has its next turn at the latest.
    due: [Option<Instant>; 2],
}

/// Dropping it begins the next.
pub struct ReadTurn(#[expect(dead_code, reason = "it is only there to be dropped")] oneshot::Sender<()>);

/// A connection's place in its line. Dropping it leaves that.
pub struct Stopped {
    turns: Arc<ReadTurns>,
    address: IpAddr,
    arrival: u64,
    pub turn: oneshot::Receiver<ReadTurn>,
}

impl ReadTurns {
    pub fn new(has_backlog: impl Fn(Patience) -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { has_backlog: Box::new(has_backlog), lines: Mutex::default(), joined: Notify::new() })
    }

    pub fn stop(self: &Arc<Self>, address: IpAddr, patience: Patience) -> Stopped {
        let (Lines { lines, waiting, arrivals, .. }, (give, turn)) =
            (&mut *self.lines.lock(), oneshot::channel());
        *arrivals += 1;
        lines[usize::from(patience == Patience::Copy)].push(address, *arrivals, 1);
        waiting.insert(*arrivals, give);
        self.joined.notify_one();
        Stopped { turns: self.clone(), address, arrival: *arrivals, turn }
    }

    /// Gives each kind turns whenever it has no backlog, and otherwise a few.
    pub async fn run(&self) -> Infallible {
        loop {
            let mut is_idle = true;
            for next in [Patience::First, Patience::Copy].into_iter().filter_map(|kind| self.next(kind)) {
                let (turn, ended) = oneshot::channel();
                _ = next.send(ReadTurn(turn));
                _ = timeout(LONGEST_TURN, ended).await;
                is_idle = false;
            }
            if self.lines.lock().waiting.is_empty() {
                self.joined.notified().await;
            } else if is_idle {
                sleep(BACKLOG_POLL).await;
            }
        }
    }

    fn next(&self, patience: Patience) -> Option<oneshot::Sender<ReadTurn>> {
        let (has_backlog, kind) = ((self.has_backlog)(patience), usize::from(patience == Patience::Copy));
        let (Lines { lines, waiting, due, .. }, now) = (&mut *self.lines.lock(), Instant::now());
        if lines[kind].is_empty() || has_backlog && now < *due[kind].get_or_insert(now + LONGEST_PAUSE) {
            return None;
        }
        due[kind] = None;
        waiting.remove(&lines[kind].pop()?.0)
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        let Lines { lines, waiting, .. } = &mut *self.turns.lines.lock();
        waiting.remove(&self.arrival);
        lines.iter_mut().for_each(|line| _ = line.remove(self.address, self.arrival));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn addresses_take_turns_and_a_backlog_of_copies_stops_only_copies() {
        let turns = ReadTurns::new(|patience| patience == Patience::Copy);
        let stop = |host| turns.stop([10, 0, 0, host].into(), Patience::First);
        let (mut stopped, _copy) = ([1, 1, 1, 2].map(stop), turns.stop([0; 4].into(), Patience::Copy));
        drop(stop(3));
        let mut order = Vec::new();
        while let Some(next) = turns.next(Patience::First) {
            _ = next.send(ReadTurn(oneshot::channel().0));
            order.push(stopped.iter_mut().position(|it| it.turn.try_recv().is_ok()).unwrap());
        }
        assert!(order == [0, 3, 1, 2] && turns.next(Patience::Copy).is_none());
        tokio::time::advance(LONGEST_PAUSE).await;
        assert!(turns.next(Patience::Copy).is_some(), "it waits for as long as the backlog lasts");
    }
}
