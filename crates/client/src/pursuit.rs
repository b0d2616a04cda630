//! Polls one gateway after another for one request, as its [`Route`] says, until its [`Collector`] opens it.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use veilpay_chain::{RpcError, Tag};
use veilpay_cipher::SealingKey;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::gateway::{
    AnswerGroup, DECRYPT_PATH, DecryptCall, DecryptReply, Problem, ProblemKind, Stage,
};
use veilpay_protocol::{RequestId, SignedRequest};

use crate::client::off_thread;
use crate::collector::{Collector, Opening};
use crate::route::{Outcome, Route};
use crate::{Client, Error, Waiting};

/// Also how soon a gateway that has gone silent is noticed.
const LONG_POLL: Duration = Duration::from_millis(2500);
/// The last poll ends this long before the deadline, so that its stage can name the error.
const LAST_WORD: Duration = Duration::from_millis(100);

pub(crate) type Progress = Box<dyn FnMut(Waiting) + Send + Sync>;

pub(crate) struct Pursuit<'a> {
    client: &'a Client,
    id: RequestId,
    signed: SignedRequest,
    knows_grants: bool,
    deadline: Instant,
    route: Route,
    /// Key nodes that lied to earlier requests. They are left out until the others turn out too few.
    suspects: Vec<u8>,
    on_progress: Option<Progress>,
    reported: Option<Waiting>,
}

/// The request's stay with one gateway.
struct Visit {
    gateway: usize,
    arrived: Instant,
    /// Key nodes not to ask this gateway for again: those that lied, and those in whose name came garbage.
    liars: Vec<u8>,
    spoiled: Vec<u8>,
    /// The last that it reported. At first `Ready`, so that any real stage is news.
    stage: Stage,
}

impl Visit {
    fn begin(gateway: usize) -> Self {
        Self { gateway, arrived: Instant::now(), liars: Vec::new(), spoiled: Vec::new(), stage: Stage::Ready }
    }
}

impl<'a> Pursuit<'a> {
    pub fn new(
        client: &'a Client,
        id: RequestId,
        signed: SignedRequest,
        on_progress: Option<Progress>,
        deadline: Instant,
    ) -> Self {
        let route = Route::new(client.shared.gateways.len(), client.patience);
        Self {
            client,
            id,
            signed,
            knows_grants: false,
            deadline,
            route,
            suspects: client.shared.recent_liars(),
            on_progress,
            reported: None,
        }
    }

    pub async fn run(mut self, key: SealingKey, knows_grants: bool) -> Result<Opening, Error> {
        self.knows_grants = knows_grants;
        let collector = Collector::new(self.id, self.signed.request.handles.clone(), key);
        let opening = timeout_at(self.deadline, self.pursue(collector)).await;
        opening.unwrap_or_else(|_| Err(self.route.waiting().into()))
    }

    async fn pursue(&mut self, mut collector: Collector) -> Result<Opening, Error> {
        let (network, gateways) = (self.client.network(), &self.client.shared.gateways);
        let mut round = Vec::new();
        let mut visit = Visit::begin(gateways.pick(&mut round).ok_or(Error::NoGateway)?);
        loop {
            let (started, need) = (Instant::now(), collector.need(network.key_threshold));
            let outcome = match self.poll(&visit, collector.have().collect(), need).await {
                Ok(DecryptReply { stage, answers, .. }) => {
                    let opening;
                    (collector, opening) = self.absorb(collector, answers, &mut visit).await;
                    if let Some(opening) = opening {
                        return opening;
                    }
                    let has_gained = collector.need(network.key_threshold) < need;
                    self.note(stage, !has_gained && started.elapsed() < LONG_POLL / 2, &mut visit)
                }
                Err(problem) => match self.weigh(problem).await? {
                    Some(outcome) => outcome,
                    None => continue,
                },
            };
            let step = self.route.step(outcome, visit.arrived.elapsed());
            self.report();
            if let Some(blame) = step.blame {
                gateways.blame(visit.gateway, blame);
            }
            if !step.pause.is_zero() {
                sleep(step.pause).await;
            }
            if step.leave {
                visit = Visit::begin(gateways.pick(&mut round).ok_or(Error::NoGateway)?);
                collector.drop_minorities();
            }
        }
    }

    async fn poll(&self, visit: &Visit, mut have: Vec<u8>, need: usize) -> Result<DecryptReply, Problem> {
        have.extend([&self.suspects, &visit.liars, &visit.spoiled].into_iter().flatten());
        let wait = LONG_POLL.min(self.deadline.saturating_duration_since(Instant::now() + LAST_WORD));
        let call = DecryptCall {
            request: self.signed.request.clone(),
            signature: self.signed.signature,
            grants: self.signed.grants.clone(),
            have,
            need: Some(need),
            seen: self.on_progress.is_some().then_some(visit.stage),
            wait_ms: wait.as_millis() as u64,
        };
        let timeout = wait + self.route.grace();
        self.client.shared.gateways.post(visit.gateway, DECRYPT_PATH, &call, timeout).await
    }

    /// The collector goes to another thread, and comes back.
    async fn absorb(
        &self,
        mut collector: Collector,
        answers: Vec<AnswerGroup>,
        visit: &mut Visit,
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
            (self.client.on_lie)(self.id, *key_node, answer);
            visit.liars.push(*key_node);
        }
        visit.spoiled.extend(findings.spoiled);
        (collector, findings.opening.map(|opening| Ok(opening?)))
    }

    fn note(&mut self, stage: Stage, is_idle: bool, visit: &mut Visit) -> Outcome {
        visit.stage = stage;
        if stage == Stage::TooFewKeyNodes {
            self.suspects.clear();
        }
        let tolerated = self.client.network().key_nodes.len() - self.client.network().key_threshold;
        if visit.spoiled.len() > tolerated { Outcome::Tampered } else { Outcome::Stage { stage, is_idle } }
    }

    fn report(&mut self) {
        let waiting = self.route.waiting();
        if let Some(report) = &mut self.on_progress
            && self.reported.replace(waiting) != Some(waiting)
        {
            report(waiting);
        }
    }

    /// A refusal ends the request only if the ledger bears it out. It has no outcome if all that the request
    /// lacked were lists, which it now has.
    async fn weigh(&mut self, problem: Problem) -> Result<Option<Outcome>, Error> {
        Ok(Some(match problem.error {
            ProblemKind::Denied | ProblemKind::Expired => match self.ledger_refusal().await {
                Ok(Some(Error::Denied)) if !self.knows_grants => {
                    match self.client.find_grants(&self.signed).await {
                        Ok(Some(grants)) if grants != self.signed.grants => {
                            self.signed.grants = grants;
                            return Ok(None);
                        }
                        Ok(None) => return Err(Error::Denied),
                        Ok(Some(_)) | Err(_) => Outcome::Unconfirmed,
                    }
                }
                Ok(Some(refusal)) => return Err(refusal),
                Ok(None) | Err(_) => Outcome::Unconfirmed,
            },
            ProblemKind::RateLimited => Outcome::RateLimited {
                retry_after: Duration::from_millis(problem.retry_after_ms.unwrap_or(0)),
            },
            ProblemKind::Unavailable => Outcome::Unreachable,
            _ => Outcome::Tampered,
        }))
    }

    async fn ledger_refusal(&self) -> Result<Option<Error>, RpcError> {
        let (rpc, decryption) = (self.client.rpc(), self.client.network().contracts.decryption);
        let call = Decryption::mayReadCall { reads: vec![self.signed.to_read()] };
        let head = rpc.header(Tag::Latest).await?;
        let refusal = if !matches!(&rpc.call(decryption, &call, head.tag()).await?[..], [access] if access.isAllowed)
        {
            Error::Denied
        } else if head.timestamp > self.signed.request.expiry {
            Error::Expired
        } else {
            return Ok(None);
        };
        // A request that got into a block while it was allowed is still owed its answer.
        let block = rpc.call(decryption, &Decryption::requestedAtCall { id: self.id }, head.tag()).await?;
        Ok((block == 0).then_some(refusal))
    }
}
