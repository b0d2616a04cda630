//! Polls the gateways for one request, as its [`Hedge`] says, until its [`Collector`] opens it.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};
use veilpay_chain::{RpcError, Tag};
use veilpay_cipher::SealingKey;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::gateway::{
    AnswerGroup, DECRYPT_PATH, DecryptCall, DecryptReply, Problem, ProblemKind, Report, Stage,
};
use veilpay_protocol::{RequestId, SignedRequest};

use crate::client::off_thread;
use crate::collector::{Collector, Opening};
use crate::gateways::Blame;
use crate::hedge::{Hedge, Outcome};
use crate::{Client, Error, Waiting};

/// With one-second blocks, a request that waits for finality takes a single call.
const LONG_POLL: Duration = Duration::from_secs(9);
/// How much longer than its long poll a call may first take. It doubles with each call that gets no reply, in
/// case every gateway is merely slow.
pub const POLL_GRACE: Duration = Duration::from_secs(2);
const MAX_GRACE: Duration = Duration::from_secs(16);
const SHORTEST_POLL: Duration = Duration::from_millis(100);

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
    /// By rank.
    links: Vec<Link>,
    /// Key nodes that have lied, to this request or before. They are left out until the others turn out too few.
    liars: Vec<u8>,
    on_progress: Option<Progress>,
    reported: Option<Waiting>,
}

/// The request's dealings with one gateway.
struct Link {
    gateway: usize,
    /// Key nodes in whose name garbage came through it.
    spoiled: Vec<u8>,
    /// The last that it reported. At first `Ready`, so that any real stage is news.
    stage: Stage,
    grace: Duration,
}

/// The end of one call.
struct Polled {
    rank: usize,
    is_early: bool,
    /// A problem comes with the ledger's own refusal, if it bears the gateway out.
    result: Result<DecryptReply, (Problem, Option<Error>)>,
}

impl<'a> DecryptSession<'a> {
    pub fn new(client: &'a Client, query: Query, on_progress: Option<Progress>, deadline: Instant) -> Self {
        let link = |gateway| Link { gateway, spoiled: Vec::new(), stage: Stage::Ready, grace: POLL_GRACE };
        let links: Vec<_> = client.shared.gateways.ranked().into_iter().map(link).collect();
        let (hedge, liars) = (Hedge::new(links.len()), client.shared.recent_liars());
        Self { client, query, deadline, hedge, links, liars, on_progress, reported: None }
    }

    pub async fn run(mut self, key: SealingKey) -> Result<Opening, Error> {
        let collector = Collector::new(self.query.id, &self.query.signed.request, key);
        let opening = timeout_at(self.deadline, self.collect(collector)).await;
        opening.unwrap_or_else(|_| Err(self.hedge.waiting().into()))
    }

    /// Returning drops the calls that are still open, which tells their gateways that they are not needed.
    async fn collect(&mut self, mut collector: Collector) -> Result<Opening, Error> {
        let (started, threshold) = (Instant::now(), self.client.network().key_threshold);
        let mut polls = FuturesUnordered::new();
        loop {
            while let Some((rank, standby)) = self.hedge.next_call(started.elapsed()) {
                polls.push(self.poll(rank, standby, &collector));
            }
            let due = self.hedge.next_due();
            let Polled { rank, is_early, result } = tokio::select! {
                biased;
                Some(polled) = polls.next() => polled,
                () = sleep_until(started + due.unwrap_or_default()), if due.is_some() => continue,
                else => return Err(Error::NoGateway),
            };
            let outcome = match result {
                Ok(DecryptReply { stage, answers, .. }) => {
                    let need = collector.need(threshold);
                    let opening;
                    (collector, opening) = self.absorb(collector, answers, rank).await;
                    if let Some(opening) = opening {
                        self.links[..rank].iter().for_each(|link| self.blame(link, Blame::Slow));
                        return opening;
                    }
                    if !is_early {
                        collector.drop_minorities();
                    }
                    self.note(rank, stage, is_early && collector.need(threshold) >= need)
                }
                Err((_, Some(refusal))) => return Err(refusal),
                Err((problem, None)) => self.weigh(rank, &problem),
            };
            self.hedge.on_outcome(rank, outcome, started.elapsed());
            self.report();
        }
    }

    fn poll(
        &self,
        rank: usize,
        standby: u8,
        collector: &Collector,
    ) -> impl Future<Output = Polled> + use<'a> {
        let (client, id, signed, link) =
            (self.client, self.query.id, self.query.signed.clone(), &self.links[rank]);
        // Polls shorten towards the deadline, so that a recent stage can name the error.
        let wait =
            (self.deadline.saturating_duration_since(Instant::now()) / 2).clamp(SHORTEST_POLL, LONG_POLL);
        let left_out = self.liars.iter().chain(&link.spoiled).copied();
        // Whoever leaves key nodes out must hear soon if the rest are too few.
        let wants_news = self.on_progress.is_some() || left_out.clone().next().is_some();
        let call = DecryptCall {
            standby,
            have: collector.have().chain(left_out).collect(),
            need: Some(collector.need(client.network().key_threshold)),
            seen: wants_news.then_some(link.stage),
            wait_ms: wait.as_millis() as u64,
            ..signed.clone().into()
        };
        let (gateway, timeout) = (link.gateway, wait + link.grace);
        async move {
            let started = Instant::now();
            let result = match client.shared.gateways.post(gateway, DECRYPT_PATH, &call, timeout).await {
                Ok(reply) => Ok(reply),
                Err(problem) if matches!(problem.error, ProblemKind::Denied | ProblemKind::Expired) => {
                    Err((problem, ledger_refusal(client, id, &signed).await.ok().flatten()))
                }
                Err(problem) => Err((problem, None)),
            };
            Polled { rank, is_early: started.elapsed() < wait / 2, result }
        }
    }

    /// The collector goes to another thread, and comes back.
    async fn absorb(
        &mut self,
        mut collector: Collector,
        answers: Vec<AnswerGroup>,
        rank: usize,
    ) -> (Collector, Option<Result<Opening, Error>>) {
        if answers.is_empty() {
            return (collector, None);
        }
        let shared = self.client.shared.clone();
        let (findings, collector) = off_thread(self.client.verifiers.as_deref(), move || {
            (collector.absorb(answers, &shared.network, &shared.combiner), collector)
        })
        .await;
        for (key_node, answer) in &findings.lies {
            self.client.shared.name_liar(*key_node);
            (self.client.on_lie)(self.query.id, *key_node, answer);
            self.liars.push(*key_node);
        }
        if !findings.lies.is_empty() {
            let key_nodes = findings.lies.iter().map(|&(key_node, _)| key_node).collect();
            self.client
                .shared
                .gateways
                .report(self.links[rank].gateway, &Report { id: self.query.id, key_nodes });
        }
        self.links[rank].spoiled.extend(findings.spoiled);
        (collector, findings.opening.map(|opening| Ok(opening?)))
    }

    fn note(&mut self, rank: usize, stage: Stage, is_idle: bool) -> Outcome {
        let (network, link) = (self.client.network(), &mut self.links[rank]);
        link.stage = stage;
        // That is more bad answers than all the key nodes that can be bad could account for.
        if link.spoiled.len() > network.key_nodes.len() - network.key_threshold {
            link.spoiled.clear();
            self.blame(&self.links[rank], Blame::Lied);
            return Outcome::Failed;
        }
        if stage == Stage::TooFewKeyNodes {
            link.spoiled.clear();
            self.liars.clear();
        }
        Outcome::Stage { stage, is_idle }
    }

    fn weigh(&mut self, rank: usize, problem: &Problem) -> Outcome {
        let blame = match problem.error {
            ProblemKind::RateLimited => {
                let retry_after = Duration::from_millis(problem.retry_after_ms.unwrap_or(0));
                return Outcome::RateLimited { retry_after };
            }
            // The ledger does not confirm it, but the gateway may only be a block behind.
            ProblemKind::Denied | ProblemKind::Expired => Blame::Slow,
            ProblemKind::Unavailable => {
                self.links[rank].grace = (self.links[rank].grace * 2).min(MAX_GRACE);
                Blame::Unreachable
            }
            _ => Blame::Lied,
        };
        self.blame(&self.links[rank], blame);
        Outcome::Failed
    }

    fn blame(&self, link: &Link, blame: Blame) {
        self.client.shared.gateways.blame(link.gateway, blame);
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

async fn ledger_refusal(
    client: &Client,
    id: RequestId,
    signed: &SignedRequest,
) -> Result<Option<Error>, RpcError> {
    let (rpc, decryption) = (client.rpc(), client.network().contracts.decryption);
    let call = Decryption::mayReadCall { reads: vec![signed.to_read()] };
    let head = rpc.header(Tag::Latest).await?;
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
