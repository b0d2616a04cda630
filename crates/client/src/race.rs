//! Calls the gateways for one read, as its [`Hedge`] says, until its [`Collector`] has enough shares.

use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared, join};
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use veilpay_protocol::gateway::{AnswerGroup, DecryptUpdate, Problem, ProblemKind, Stage};

use crate::asking::{Asking, Seats, Then};
use crate::calls::{Terms, Updates};
use crate::collector::{Collector, Verified};
use crate::gateways::Blame;
use crate::hedge::Hedge;
use crate::query::Query;
use crate::refusal::{self, Refusal};
use crate::threads::off_thread;
use crate::{Client, Error, Opened, Waiting};

/// A reader's endpoint may lag, and its older reads may never end. Neither keeps it from the other gateways for longer.
const MAX_HOLD: Duration = Duration::from_secs(8);

/// Ends when the block that allows a request is final.
pub(crate) type Finality = Shared<BoxFuture<'static, ()>>;
pub(crate) type Progress = Box<dyn FnMut(Waiting) + Send + Sync>;

pub(crate) struct Race<'a> {
    client: &'a Client,
    query: &'a Query,
    hedge: Hedge,
    started: Instant,
    finality: Option<Finality>,
    /// By rank.
    gateways: Vec<(usize, Asking)>,
    calls: SelectAll<BoxStream<'a, (Call, Event)>>,
    on_progress: Option<Progress>,
    reported: Option<Waiting>,
    /// Told of a denial that has yet to hold in a higher block.
    on_denial: &'a Notify,
}

#[derive(Clone, Copy)]
struct Call {
    rank: usize,
    number: u32,
    /// How many other gateways had the read when this one was called.
    hedge: u8,
}

/// What comes of a call.
enum Event {
    Update(DecryptUpdate),
    /// With no problem, the gateway has given all that it has.
    Ended(Option<Problem>),
    /// The gateway refused, and the ledger bears it out.
    Refused(Refusal),
}

impl<'a> Race<'a> {
    pub fn new(
        client: &'a Client,
        query: &'a Query,
        on_progress: Option<Progress>,
        on_denial: &'a Notify,
        finality: Option<Finality>,
    ) -> Self {
        let gateways = client.shared.gateways.ranked();
        Self {
            client,
            query,
            hedge: Hedge::new(gateways.len()),
            started: Instant::now(),
            finality,
            gateways: gateways.into_iter().map(|gateway| (gateway, Asking::default())).collect(),
            calls: SelectAll::new(),
            on_progress,
            reported: None,
            on_denial,
        }
    }

    pub async fn run(
        mut self,
        expected: u64,
        deadline: Instant,
    ) -> Result<Result<Vec<Opened>, Refusal>, Error> {
        let opening = timeout_at(deadline, async {
            self.client.shared.sitting.refresh(self.client.rpc()).await;
            let collected = self.collect().await?;
            // That tells the gateways that they are not needed.
            self.calls.clear();
            let verified = match collected {
                Ok(verified) => verified,
                Err(refusal) => return Ok(Err(refusal)),
            };
            Ok(Ok(off_thread(&*self.client.verifiers, move || verified.decode(expected)).await?))
        })
        .await;
        opening.unwrap_or_else(|_| Err(self.hedge.waiting().into()))
    }

    async fn collect(&mut self) -> Result<Result<Verified, Refusal>, Error> {
        let liars = self.client.lying_key_nodes();
        let (mut collector, liars) = (Collector::new(self.query, liars.clone()), Seats::from_iter(liars));
        let (finality, gateways) = (OptionFuture::from(self.finality.clone()), &self.client.shared.gateways);
        let mut hold =
            pin!(timeout(MAX_HOLD, join(finality, gateways.turn_to_hedge(self.query.read.handles.len()))));
        let mut turn = None;
        self.started = Instant::now();
        self.hedge.hold();
        loop {
            while let Some((rank, hedge)) = self.hedge.next_call(self.started.elapsed()) {
                self.gateways[rank].1.begin_round(liars, collector.held_from(rank));
                self.call(rank, hedge);
            }
            let due = self.hedge.next_due();
            let (call, event) = tokio::select! {
                biased;
                Some(event) = self.calls.next() => event,
                () = sleep_until(self.started + due.unwrap_or(Duration::ZERO)), if due.is_some() => continue,
                ended = &mut hold, if turn.is_none() => {
                    turn = Some(ended);
                    self.hedge.release(self.started.elapsed());
                    continue;
                }
                else => return Err(Error::NoGateway),
            };
            match event {
                Event::Update(DecryptUpdate { stage, answers, .. }) => {
                    let seats =
                        answers.iter().flat_map(|group| &group.shares).map(|share| share.key_node).collect();
                    let verified;
                    (collector, verified) = self.absorb(collector, answers, call.rank).await;
                    if let Some(verified) = verified {
                        (0..call.rank).for_each(|earlier| self.blame(earlier, Blame::Slow));
                        return verified.map(Ok);
                    }
                    self.on_update(call, stage, seats);
                }
                Event::Ended(problem) => self.on_end(call, problem.as_ref()),
                Event::Refused(refusal) => return Ok(Err(refusal)),
            }
            self.report();
        }
    }

    fn on_update(&mut self, Call { rank, number, .. }: Call, stage: Stage, seats: Seats) {
        let asking = &mut self.gateways[rank].1;
        asking.on_shares(number, seats);
        if stage == Stage::TooFewKeyNodes && asking.park(number) {
            self.pause(rank, None);
        }
        self.hedge.on_stage(rank, stage);
    }

    fn on_end(&mut self, Call { rank, number, hedge }: Call, problem: Option<&Problem>) {
        problem.into_iter().filter_map(blame_for).for_each(|blame| self.blame(rank, blame));
        match self.gateways[rank].1.on_end(number) {
            Then::AskTheRest if problem.is_none() => self.call(rank, hedge),
            Then::AskTheRest | Then::Pause => self.pause(rank, problem),
            Then::Nothing => {}
        }
    }

    fn pause(&mut self, rank: usize, problem: Option<&Problem>) {
        self.hedge.on_end(rank, problem, self.started.elapsed(), rand::random());
    }

    /// Adds a call's updates to those that are awaited, and then how it ended.
    fn call(&mut self, rank: usize, hedge: u8) {
        let (client, query, on_denial) = (self.client, self.query, self.on_denial);
        let (gateway, asking) = &mut self.gateways[rank];
        let all = Seats::all(client.shared.sitting.newest().network.key_nodes.len());
        let Some((number, skipped)) = asking.next_call(all) else {
            self.pause(rank, None);
            return self.hedge.on_stage(rank, Stage::TooFewKeyNodes);
        };
        let terms =
            Terms { gateway: *gateway, skip: skipped.to_vec(), hedge, can_wait: self.finality.is_none() };
        let updates = Updates::open(client.shared.gateways.route(*gateway), query, terms);
        let next = move |open: Option<Updates>| async move {
            let mut updates = open?;
            let event = match updates.next().await {
                Ok(Some(update)) => {
                    // A gateway that makes an epoch up holds up only its own call.
                    let shares = update.answers.iter().flat_map(|group| &group.shares);
                    let epoch = shares.map(|share| share.epoch).max().unwrap_or(0);
                    client.shared.sitting.reach(epoch, client.rpc()).await;
                    return Some((Event::Update(update), Some(updates)));
                }
                Ok(None) => Event::Ended(None),
                Err(problem) if matches!(problem.error, ProblemKind::Denied | ProblemKind::Expired) => {
                    drop(updates);
                    let refusal = Box::pin(refusal::confirm(client, query, problem.error, on_denial)).await;
                    refusal.ok().flatten().map_or(Event::Ended(Some(problem)), Event::Refused)
                }
                Err(problem) => Event::Ended(Some(problem)),
            };
            Some((event, None))
        };
        let call = Call { rank, number, hedge };
        self.calls.push(stream::unfold(Some(updates), next).map(move |event| (call, event)).boxed());
    }

    /// The collector goes to another thread, and comes back.
    async fn absorb(
        &mut self,
        mut collector: Collector,
        answers: Vec<AnswerGroup>,
        rank: usize,
    ) -> (Collector, Option<Result<Verified, Error>>) {
        if answers.is_empty() {
            return (collector, None);
        }
        let epoch = self.client.shared.sitting.newest();
        let network = epoch.network.clone();
        let (findings, collector) = off_thread(&*self.client.verifiers, move || {
            (collector.absorb(answers, rank, &epoch.network, &epoch.combiner), collector)
        })
        .await;
        for share in &findings.lies {
            self.client.shared.name_liar(network.key_nodes[usize::from(share.key_node)].address);
            (self.client.on_lie)(self.query.id, share.key_node, share);
        }
        // That is more garbage than all the key nodes that can be bad could account for.
        if findings.spoiled.len() > network.key_nodes.len() - network.key_nodes.threshold {
            self.blame(rank, Blame::Lied);
        }
        (collector, findings.verified.map(|verified| Ok(verified?)))
    }

    fn blame(&self, rank: usize, blame: Blame) {
        self.client.shared.gateways.blame(self.gateways[rank].0, blame);
    }

    fn report(&mut self) {
        let waiting = self.hedge.waiting();
        if let Some(report) = &mut self.on_progress
            && self.reported.replace(waiting) != Some(waiting)
        {
            report(waiting);
        }
    }
}

fn blame_for(problem: &Problem) -> Option<Blame> {
    match problem.error {
        ProblemKind::RateLimited => None,
        // The ledger does not confirm it, but the gateway may only be a block behind.
        ProblemKind::Denied | ProblemKind::Expired => Some(Blame::Slow),
        ProblemKind::Unavailable => Some(Blame::Unreachable),
        _ => Some(Blame::Lied),
    }
}
