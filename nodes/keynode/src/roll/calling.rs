//! Asks the operators what the [`Roll`] wants to know.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval};
use veilpay_chain::Rpc;
use veilpay_node::{Context, Peer, PeerError};
use veilpay_protocol::wire::AskVotes;
use veilpay_protocol::{Address, Handle, Network, Vote};

use super::listing::Listing;
use super::machine::{Attendance, Reply, Roll};

/// The time between two calls to an operator. One that has just failed is called at each tick.
pub const ROUND: Duration = Duration::from_secs(5);
pub const TICK: Duration = Duration::from_secs(1);
/// Calls overlap, so a late answer holds up no other.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(30);
pub const MAX_REPLY_BYTES: usize = 16 << 10;
const RESEATED: &str = "veilpay_keynode_seats_reseated_total";

/// One key node's roll, and all of its IO.
pub struct RollCall {
    pub(super) ctx: Context,
    pub(super) roll: Mutex<Roll>,
    /// The holder of each seat, as the roll knows it. It is locked before the roll.
    pub(super) holders: Mutex<Vec<Address>>,
    /// The spares that could take a seat.
    pub(super) ready: Mutex<Vec<Address>>,
    listing: Mutex<Listing>,
    started: Instant,
}

impl RollCall {
    pub fn new(ctx: Context) -> Self {
        counter!(RESEATED).increment(0);
        let operators = &ctx.network.operators;
        Self {
            roll: Mutex::new(Roll::new(operators.len(), operators.threshold)),
            holders: Mutex::new(operators.iter().map(|operator| operator.address).collect()),
            ready: Mutex::default(),
            listing: Mutex::new(Listing::new(operators.len(), operators.threshold)),
            started: Instant::now(),
            ctx,
        }
    }

    /// Runs until it is dropped.
    pub async fn run(&self, rpc: Rpc) -> Infallible {
        let rpc = rpc.with_own_limit();
        tokio::select! {
            never = self.keep_calling() => never,
            never = self.keep_sampling(&rpc) => never,
            never = self.keep_marking(&rpc) => never,
        }
    }

    /// By seat.
    pub fn attendance(&self) -> Vec<Attendance> {
        let mut attendance = self.roll.lock().attendance(self.now_ms());
        self.listing.lock().amend(&mut attendance);
        attendance
    }

    /// The stream on which a seat lists its votes on payslips has opened, or ended.
    pub fn on_stream(&self, seat: usize, is_open: bool) {
        self.listing.lock().on_stream(seat, is_open, self.now_ms());
    }

    /// It has brought signed votes.
    pub fn on_list(&self, seat: usize) {
        self.listing.lock().on_list(seat, self.now_ms());
    }

    /// The node has just seen this operator's signature on a vote that contradicts an accepted digest.
    pub fn report_lie(&self, liar: Address) {
        self.tell(liar, |roll, seat| roll.on_proof(seat, self.now_ms()));
    }

    /// Shows an operator as lying until it votes rightly on a value after `block`. That alone costs it no seat.
    pub fn suspect(&self, operator: Address, block: u64) {
        self.tell(operator, |roll, seat| roll.on_suspicion(seat, block));
    }

    /// What is about an operator that does not sit is dropped.
    fn tell(&self, operator: Address, tell: impl FnOnce(&mut Roll, usize)) {
        self.take_in(&self.ctx.sitting());
        let holders = self.holders.lock();
        if let Some(seat) = holders.iter().position(|&holder| holder == operator) {
            tell(&mut self.roll.lock(), seat);
        }
    }

    fn take_in(&self, sitting: &Network) {
        for (seat, (known, holder)) in self.holders.lock().iter_mut().zip(&sitting.operators).enumerate() {
            if std::mem::replace(known, holder.address) != holder.address {
                self.roll.lock().reseat(seat, self.now_ms());
                counter!(RESEATED).increment(1);
            }
        }
    }

    pub(super) fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    async fn keep_calling(&self) -> Infallible {
        let peers =
            Vec::from_iter(self.ctx.operators().iter().map(|it| it.with_max_reply_bytes(MAX_REPLY_BYTES)));
        let (mut calls, mut ticks) = (FuturesUnordered::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut due_at = vec![Instant::now(); peers.len()];
        loop {
            tokio::select! {
                now = ticks.tick() => {
                    self.tick();
                    for (seat, due_at) in due_at.iter_mut().enumerate().filter(|(_, at)| **at <= now) {
                        *due_at = now + ROUND;
                        calls.push(self.call(seat, &peers[seat]));
                    }
                }
                Some(failed) = calls.next() => {
                    if let Some(seat) = failed {
                        due_at[seat] = Instant::now();
                    }
                }
            }
        }
    }

    fn tick(&self) {
        self.take_in(&self.ctx.sitting());
        let ready = self.ready.lock().len();
        self.roll.lock().tick(ready, self.now_ms());
        gauge!("veilpay_keynode_seats_marked").set(self.marked().len() as f64);
        let voting = self.attendance().into_iter().filter(|&it| it == Attendance::Voting);
        gauge!("veilpay_keynode_operators_voting").set(voting.count() as f64);
    }

    /// Gives the seat back if the call failed at once, as when its holder is starting.
    async fn call(&self, seat: usize, peer: &Peer) -> Option<usize> {
        let (sitting, began) = (self.ctx.sitting(), Instant::now());
        let asked = self.roll.lock().question(seat, self.now_ms(), &mut rand::thread_rng());
        let votes_on = async |handles: &[Handle]| -> Result<Vec<Vote>, PeerError> {
            let signed = peer.call(&AskVotes(handles.to_vec()), CALL_TIMEOUT).await?;
            if signed.voter(&sitting) == Some(seat) { Ok(signed.votes) } else { Err(PeerError::Unnamed) }
        };
        let (reply, has_failed) = match votes_on(&asked).await {
            Ok(votes) => (Reply::Votes(votes), false),
            Err(PeerError::Timeout | PeerError::Reseated) => return None,
            // An operator that still copies the past refuses a call of which it lacks any part.
            Err(PeerError::Refused { .. }) if votes_on(&[]).await.is_ok() => {
                let each = join_all(asked.chunks(1).map(votes_on)).await;
                (Reply::Votes(each.into_iter().flatten().flatten().collect()), false)
            }
            // One that has yet to reach the ledger's head refuses all. Only its name tells it from a proxy that has lost it.
            Err(PeerError::Refused { .. }) if peer.get("/healthz", CALL_TIMEOUT).await.is_ok() => {
                (Reply::Votes(Vec::new()), true)
            }
            Err(_) => (Reply::Unreached, true),
        };
        self.tell(sitting.operators[seat].address, |roll, seat| {
            roll.on_reply(seat, &asked, reply, self.now_ms())
        });
        (has_failed && began.elapsed() < ROUND).then_some(seat)
    }
}
