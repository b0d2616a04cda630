//! From a call to its reads in the pool, and from the pool's news back to the caller.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use metrics::counter;
use tokio::sync::watch;
use veilpay_protocol::gateway::{Ask, DecryptCall, DecryptUpdate, DirectReads, Problem, ProblemKind};
use veilpay_protocol::{Class, Handle, RequestError};

use crate::callers::News;
use crate::gate::{Caller, Full, Turn};
use crate::gateway::Gateway;
use crate::pool::{Call, Cursor, Progress, ReadKey, too_many};

/// A caller whose block may be unread is sent away for no longer, so that it is back by finality.
const MAYBE_PAYSLIP_AWAY_MS: u64 = 3_000;
/// At the gate, a copy stands as if it had come this much later for each gateway that was called before.
const HEDGE_SETBACK_MS: u64 = 5_000;

/// One caller's hold on a read. Dropping the last closes the read.
pub struct Subscription {
    gateway: Arc<Gateway>,
    key: ReadKey,
    /// Its place in the call.
    read: u8,
    cursor: Cursor,
    has_ended: bool,
    /// The caller's address, if the read had another caller when it came.
    copied_by: Option<IpAddr>,
    /// How long it waited for its turn, if it is a first call.
    gated_ms: u64,
    /// It is only ever taken to be dropped.
    news: Option<watch::Receiver<News>>,
}

impl Gateway {
    /// One for each of the call's reads. Nothing is done for the call until its turn, not even checking its signature.
    pub async fn subscribe(
        self: &Arc<Self>,
        call: DecryptCall,
        caller: IpAddr,
    ) -> Result<Vec<Subscription>, Problem> {
        if !self.ctx.is_serving() {
            return Err(Problem::new(ProblemKind::Unavailable, "catching up with the ledger"));
        }
        let (came_ms, is_first) = (self.now_ms(), call.hedge == 0);
        let turn = self.turn_for(&call, caller).await?;
        let gated_ms = if is_first && turn.is_some() { self.now_ms() - came_ms } else { 0 };
        let calls = match self.check(call).await {
            Err(problem) if turn.is_none() => return Err(self.refuse(problem, caller).await),
            checked => checked?,
        };
        let join = |(call, read): (Call, u8)| {
            let key = call.key;
            let (news, is_copy) = self.callers.join(call, veilpay_node::caller_at(caller));
            let (gateway, cursor, copied_by) = (self.clone(), Cursor::default(), is_copy.then_some(caller));
            Subscription {
                gateway,
                key,
                read,
                cursor,
                has_ended: false,
                copied_by,
                gated_ms,
                news: Some(news),
            }
        };
        let subscriptions: Vec<_> = calls.into_iter().zip(0..).map(join).collect();
        turn.into_iter().for_each(|turn| turn.opened(subscriptions.len()));
        Ok(subscriptions)
    }

    /// For a call that has had no turn. Anyone can name a payslip, or send nonsense, and one who was refused at once
    /// could come back at once.
    pub async fn refuse(&self, problem: Problem, caller: IpAddr) -> Problem {
        let caller = Caller { queued_ms: self.now_ms(), address: caller, is_spare: false };
        _ = self.gate.call_turn(caller, || false).await;
        problem
    }

    async fn check(&self, DecryptCall { ask, skip, hedge }: DecryptCall) -> Result<Vec<Call>, Problem> {
        let (network, forged) = (&self.ctx.network, |reason: &str| Problem::new(ProblemKind::Forged, reason));
        match ask {
            Ask::Ledger(signed) => match signed.verify(network) {
                Ok(_) => Ok(vec![Call::on_ledger(network, signed, &skip, hedge)?]),
                Err(error @ RequestError::Forged) => Err(Problem::new(ProblemKind::Forged, error)),
                Err(error) => Err(Problem::new(ProblemKind::Malformed, error)),
            },
            Ask::Direct(DirectReads { permit, ticket, reads }) => {
                let calls = reads.into_iter().map(|read| Call::direct(network, permit, read, &skip, hedge));
                let calls = calls.collect::<Result<Vec<_>, _>>()?;
                if calls.is_empty() {
                    Err(Problem::new(ProblemKind::Malformed, "the call has no read"))
                } else if !ticket.admits(&permit.permit, self.ctx.identity.address()) {
                    Err(forged("the ticket is not this permit's for this gateway"))
                } else if !self.permits.is_signed(network, permit).await {
                    Err(forged("the permit is not signed by its account, for this network"))
                } else {
                    Ok(calls)
                }
            }
        }
    }

    async fn turn_for(&self, call: &DecryptCall, address: IpAddr) -> Result<Option<Turn>, Problem> {
        let only: &[Handle] = match &call.ask {
            Ask::Ledger(signed) => &signed.request.handles,
            Ask::Direct(DirectReads { reads, .. }) if reads.len() == 1 => &reads[0].handles,
            Ask::Direct(_) => &[],
        };
        let hedge = Call::bounded_hedge(&self.ctx.network, call.hedge);
        let caller = Caller {
            queued_ms: self.now_ms() + u64::from(hedge) * HEDGE_SETBACK_MS,
            address,
            is_spare: hedge > 0,
        };
        self.gate.call_turn(caller, || self.marks.await_reads_of(only)).await.map_err(|Full { oldest_ms }| {
            counter!("veilpay_gateway_turned_away_total").increment(1);
            let may_be_payslip = self.is_behind.load(Relaxed) || self.gate.refuses_at_once();
            let longest_ms = if may_be_payslip { MAYBE_PAYSLIP_AWAY_MS } else { u64::MAX };
            too_many(self.now_ms().saturating_sub(oldest_ms).min(longest_ms))
        })
    }
}

impl Subscription {
    /// The latest that it has been told.
    pub fn progress(&self) -> Option<Progress> {
        if let News::Open(_, progress) = &*self.news.as_ref()?.borrow() {
            Some(progress.clone())
        } else {
            None
        }
    }

    pub fn is_payslip(&self) -> bool {
        let is_awaited =
            |it: &News| matches!(it, News::Open(_, progress) if progress.class == Some(Class::Awaited));
        self.news.as_ref().is_some_and(|news| is_awaited(&news.borrow()))
    }

    /// Whether the read had another caller when this one came.
    pub fn is_copy(&self) -> bool {
        self.copied_by.is_some()
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Waits for news. `None` once the read has been served, or refused.
    pub async fn next(&mut self) -> Option<Result<DecryptUpdate, Problem>> {
        let news = self.news.as_mut().filter(|_| !self.has_ended)?;
        loop {
            news.changed().await.ok()?;
            if matches!(*news.borrow(), News::None) {
                continue;
            }
            let mut _only_copy = None;
            if let Some(address) = self.copied_by {
                _only_copy = Some(self.gateway.copies.acquire(veilpay_node::caller_at(address)).await);
                tokio::task::yield_now().await;
            }
            let line = match &*news.borrow_and_update() {
                News::None => None,
                News::Open(_, progress) => progress.next_update(self.read, &mut self.cursor).map(Ok),
                News::Refused(problem) => Some(Err(Problem { read: Some(self.read), ..problem.clone() })),
            };
            if let Some(line) = line {
                self.has_ended = line.is_err() || self.cursor.is_served();
                return Some(line);
            }
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        drop(self.news.take());
        self.gateway.gate.on_ended(self.gated_ms, self.cursor.is_served());
        self.gateway.callers.hang_up(self.key);
    }
}
