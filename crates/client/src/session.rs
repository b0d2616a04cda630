//! Calls the gateways for one request, as its [`Hedge`] says, until its [`Collector`] has enough shares.

use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared, join};
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use veilpay_chain::{Header, RpcError, Tag};
use veilpay_cipher::SealingKey;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::gateway::{AnswerGroup, DecryptCall, DecryptUpdate, Problem, ProblemKind};
use veilpay_protocol::{RequestId, SignedRequest};

use crate::collector::{Collector, Verified};
use crate::gateways::{Blame, Updates};
use crate::hedge::Hedge;
use crate::threads::off_thread;
use crate::{Client, Error, Opened, Waiting};

const HEAD_POLL: Duration = Duration::from_millis(200);
/// A reader's endpoint may lag, and its older reads may never end. Neither keeps it from the other gateways for longer.
const MAX_HOLD: Duration = Duration::from_secs(8);

/// Ends when the block that allows a request is final.
pub(crate) type Finality = Shared<BoxFuture<'static, ()>>;
pub(crate) type Progress = Box<dyn FnMut(Waiting) + Send + Sync>;

/// A signed request with its id.
#[derive(Clone)]
pub(crate) struct Query {
    pub id: RequestId,
    pub signed: SignedRequest,
}

pub(crate) struct DecryptSession<'a> {
    client: &'a Client,
    query: Query,
    deadline: Instant,
    hedge: Hedge,
    finality: Option<Finality>,
    /// By rank.
    gateways: Vec<usize>,
    on_progress: Option<Progress>,
    reported: Option<Waiting>,
    /// Told of a denial that has yet to hold in a higher block.
    on_denial: &'a Notify,
}

/// What comes of a call.
enum Event {
    Update(DecryptUpdate),
    /// With no problem, the gateway has given all that it has.
    Ended(Option<Problem>),
    /// The gateway refused, and the ledger bears it out.
    Refused(Error),
}

impl<'a> DecryptSession<'a> {
    pub fn new(
        client: &'a Client,
        query: Query,
        on_progress: Option<Progress>,
        on_denial: &'a Notify,
        deadline: Instant,
    ) -> Self {
        let gateways = client.shared.gateways.ranked();
        Self {
            client,
            query,
            deadline,
            hedge: Hedge::new(gateways.len()),
            finality: None,
            gateways,
            on_progress,
            reported: None,
            on_denial,
        }
    }

    pub fn awaiting(self, finality: Option<Finality>) -> Self {
        Self { finality, ..self }
    }

    pub async fn run(mut self, key: SealingKey, expected: u64) -> Result<Vec<Opened>, Error> {
        let liars = self.client.lying_key_nodes();
        let collector = Collector::new(self.query.id, &self.query.signed.request, key, liars);
        let opening = timeout_at(self.deadline, async {
            self.client.shared.sitting.refresh(self.client.rpc()).await;
            let verified = self.collect(collector).await?;
            Ok(off_thread(&*self.client.verifiers, move || verified.decode(expected)).await?)
        })
        .await;
        opening.unwrap_or_else(|_| Err(self.hedge.waiting().into()))
    }

    /// Returning drops the calls that are still open, which tells their gateways that they are not needed.
    async fn collect(&mut self, mut collector: Collector) -> Result<Verified, Error> {
        let (started, mut calls) = (Instant::now(), SelectAll::new());
        let (finality, gateways) = (OptionFuture::from(self.finality.clone()), &self.client.shared.gateways);
        let values = self.query.signed.request.handles.len();
        let mut hold = pin!(timeout(MAX_HOLD, join(finality, gateways.turn_to_hedge(values))));
        let mut turn = None;
        self.hedge.hold();
        loop {
            while let Some((rank, hedge)) = self.hedge.next_call(started.elapsed()) {
                calls.push(self.call(rank, hedge).map(move |event| (rank, event)));
            }
            let due = self.hedge.next_due();
            let (rank, event) = tokio::select! {
                biased;
                Some(event) = calls.next() => event,
                () = sleep_until(started + due.unwrap_or(Duration::ZERO)), if due.is_some() => continue,
                ended = &mut hold, if turn.is_none() => {
                    turn = Some(ended);
                    self.hedge.release(started.elapsed());
                    continue;
                }
                else => return Err(Error::NoGateway),
            };
            match event {
                Event::Update(DecryptUpdate { stage, answers, .. }) => {
                    let verified;
                    (collector, verified) = self.absorb(collector, answers, rank).await;
                    if let Some(verified) = verified {
                        (0..rank).for_each(|earlier| self.blame(earlier, Blame::Slow));
                        return verified;
                    }
                    self.hedge.on_stage(rank, stage);
                }
                Event::Ended(problem) => {
                    problem.iter().filter_map(blame_for).for_each(|blame| self.blame(rank, blame));
                    self.hedge.on_end(rank, problem.as_ref(), started.elapsed(), rand::random());
                }
                Event::Refused(refusal) => return Err(refusal),
            }
            self.report();
        }
    }

    /// One call's updates, and then how it ended.
    fn call(&self, rank: usize, hedge: u8) -> BoxStream<'a, Event> {
        let (client, query, on_denial) = (self.client, self.query.clone(), self.on_denial);
        let call = DecryptCall { hedge, ..query.signed.clone().into() };
        let next = move |open: Option<(Updates, Query)>| async move {
            let (mut updates, query) = open?;
            let event = match updates.next().await {
                Ok(Some(update)) => {
                    // A gateway that makes an epoch up holds up only its own call.
                    let shares = update.answers.iter().flat_map(|group| &group.shares);
                    let epoch = shares.map(|share| share.epoch).max().unwrap_or(0);
                    client.shared.sitting.reach(epoch, client.rpc()).await;
                    return Some((Event::Update(update), Some((updates, query))));
                }
                Ok(None) => Event::Ended(None),
                Err(problem) if matches!(problem.error, ProblemKind::Denied | ProblemKind::Expired) => {
                    let refusal = Box::pin(ledger_refusal(client, query.id, &query.signed, on_denial)).await;
                    refusal.ok().flatten().map_or(Event::Ended(Some(problem)), Event::Refused)
                }
                Err(problem) => Event::Ended(Some(problem)),
            };
            Some((event, None))
        };
        stream::unfold(Some((client.shared.gateways.decrypt(self.gateways[rank], &call), query)), next)
            .boxed()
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
            (collector.absorb(answers, &epoch.network, &epoch.combiner), collector)
        })
        .await;
        for (key_node, answer) in &findings.lies {
            self.client.shared.name_liar(network.key_nodes[usize::from(*key_node)].address);
            (self.client.on_lie)(self.query.id, *key_node, answer);
        }
        // That is more unsigned garbage than all the key nodes that can be bad could account for.
        if findings.spoiled.len() > network.key_nodes.len() - network.key_nodes.threshold {
            self.blame(rank, Blame::Lied);
        }
        (collector, findings.verified.map(|verified| Ok(verified?)))
    }

    fn blame(&self, rank: usize, blame: Blame) {
        self.client.shared.gateways.blame(self.gateways[rank], blame);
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

/// A backend that stopped on an abandoned fork can pass for the head. But it makes no higher block, so a denial
/// must hold in one of those too.
async fn ledger_refusal(
    client: &Client,
    id: RequestId,
    signed: &SignedRequest,
    on_denial: &Notify,
) -> Result<Option<Error>, RpcError> {
    let first = client.rpc().header(Tag::Latest).await?;
    let refusal = refusal_at(&first, client, id, signed).await?;
    if !matches!(refusal, Some(Error::Denied)) {
        return Ok(refusal);
    }
    on_denial.notify_one();
    loop {
        let head = client.rpc().header(Tag::Latest).await?;
        if head.number > first.number {
            return refusal_at(&head, client, id, signed).await;
        }
        sleep(HEAD_POLL).await;
    }
}

async fn refusal_at(
    head: &Header,
    client: &Client,
    id: RequestId,
    signed: &SignedRequest,
) -> Result<Option<Error>, RpcError> {
    let (rpc, decryption) = (client.rpc(), client.network().contracts.decryption);
    let call = Decryption::mayReadCall { reads: vec![signed.to_read()] };
    let refusal = if !matches!(&rpc.call(decryption, &call, head.tag()).await?[..], [access] if access.isAllowed)
    {
        Error::Denied
    } else if head.timestamp > signed.request.expiry {
        Error::Expired
    } else {
        return Ok(None);
    };
    // A request that got into a block while it was allowed is still owed its answer.
    let block = rpc.call(decryption, &Decryption::requestedAtCall { id }, head.tag()).await?;
    Ok((block == 0).then_some(refusal))
}
