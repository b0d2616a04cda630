//! Decryption for one reader.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout_at};
use veilpay_chain::{RpcError, Tag};
use veilpay_cipher::SealingKey;
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::gateway::{
    AnswerGroup, DECRYPT_PATH, DecryptCall, DecryptReply, OpenedShares, Problem, ProblemKind, Stage,
};
use veilpay_protocol::{
    Digest, Handle, Identity, MAX_REQUEST_HANDLES, Request, RequestError, RequestId, SignedRequest,
};

use crate::client::off_thread;
use crate::collector::{Collector, Opening};
use crate::route::{Outcome, Route};
use crate::{Client, Error, Waiting};

pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a signed request may still be put into a block. It also absorbs a wrong clock.
const VALIDITY: Duration = Duration::from_secs(3600);
/// Also how soon a gateway that has gone silent is noticed.
const LONG_POLL: Duration = Duration::from_millis(2500);
/// The last poll ends this long before the deadline, so that its stage can name the error.
const LAST_WORD: Duration = Duration::from_millis(100);

/// Verified plaintext.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decrypted {
    pub id: RequestId,
    /// One for each handle, in the order asked.
    pub values: Vec<Opened>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    pub handle: Handle,
    pub value: i128,
    /// Of the ciphertext that the shares were proved against.
    pub digest: Digest,
    /// Whose shares were combined.
    pub key_nodes: Vec<u8>,
}

/// A signed request that has not been sent yet. Await it.
#[must_use = "nothing is sent until this is awaited"]
pub struct Decrypt {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    id: RequestId,
    signed: SignedRequest,
    key: SealingKey,
    on_progress: Option<Box<dyn FnMut(Waiting) + Send + Sync>>,
}

/// One request's stay with one gateway.
struct Visit {
    gateway: usize,
    arrived: Instant,
    /// Key nodes not to ask this gateway for: those that lied to this request, and those it spoiled.
    liars: Vec<u8>,
    spoiled: Vec<u8>,
    /// The last that it reported. At first `Ready`, so that any real stage is news.
    stage: Stage,
}

impl Client {
    /// Asks for 1 to 32 handles under one signature, with a fresh one-time key.
    pub fn decrypt(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        let key = SealingKey::generate(&mut rand::thread_rng());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let request = Request {
            reader: reader.address(),
            handles: handles.to_vec(),
            public_key: key.public_key().into(),
            expiry: (now + VALIDITY).as_secs(),
        };
        let id = request.id(self.network());
        let signed = SignedRequest { signature: reader.sign(id), request };
        Decrypt { client: self.clone(), timeout: DEFAULT_TIMEOUT, id, signed, key, on_progress: None }
    }
}

impl IntoFuture for Decrypt {
    type Output = Result<Decrypted, Error>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async { Ok(self.run().await?.0) })
    }
}

impl Decrypt {
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// For whoever would rather put the request on the ledger itself. Gateways then find it there.
    pub fn request(&self) -> &SignedRequest {
        &self.signed
    }

    /// How long to keep trying; two minutes unless set. The error then says what was still awaited.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Calls `report` whenever the request starts to wait for something else.
    pub fn on_progress(self, report: impl FnMut(Waiting) + Send + Sync + 'static) -> Self {
        Self { on_progress: Some(Box::new(report)), ..self }
    }

    pub(crate) async fn run(mut self) -> Result<(Decrypted, Vec<OpenedShares>), Error> {
        let handles = self.signed.request.handles.len();
        if !(1..=MAX_REQUEST_HANDLES).contains(&handles) {
            return Err(RequestError::Handles(handles).into());
        }
        self.client.observer.asked(self.id, &self.signed.request);
        let deadline = deadline_in(self.timeout);
        let mut route = Route::new(self.client.shared.gateways.len(), self.client.patience);
        let opening = timeout_at(deadline, self.pursue(&mut route, deadline)).await;
        let outcome = opening
            .unwrap_or_else(|_| Err(route.waiting().into()))
            .map(|Opening { values, shares }| (Decrypted { id: self.id, values }, shares));
        self.client.observer.finished(self.id, outcome.as_ref().map(|(decrypted, _)| decrypted));
        outcome
    }

    async fn pursue(&mut self, route: &mut Route, deadline: Instant) -> Result<Opening, Error> {
        let shared = self.client.shared.clone();
        let mut collector = Collector::new(self.id, self.signed.request.handles.clone(), self.key.clone());
        let mut suspects = shared.recent_liars();
        let (mut visited, mut reported) = (Vec::new(), None);
        loop {
            if visited.len() == shared.gateways.len() {
                visited.clear();
            }
            let gateway = shared.gateways.pick(&visited).ok_or(Error::NoGateway)?;
            visited.push(gateway);
            collector.drop_minorities();
            let mut visit = Visit {
                gateway,
                arrived: Instant::now(),
                liars: Vec::new(),
                spoiled: Vec::new(),
                stage: Stage::Ready,
            };
            loop {
                let (started, need) = (Instant::now(), collector.need(shared.network.key_threshold));
                let wait = LONG_POLL.min(deadline.saturating_duration_since(started + LAST_WORD));
                let have = collector
                    .have()
                    .chain([&suspects, &visit.liars, &visit.spoiled].into_iter().flatten().copied());
                let outcome = match self.poll(&visit, have.collect(), need, wait, route.grace()).await {
                    Ok(DecryptReply { stage, answers, .. }) => {
                        let opening;
                        (collector, opening) = self.absorb(collector, answers, &mut visit).await;
                        if let Some(opening) = opening {
                            return opening;
                        }
                        if stage == Stage::TooFewKeyNodes {
                            suspects.clear();
                        }
                        visit.stage = stage;
                        let has_gained = collector.need(shared.network.key_threshold) < need;
                        if visit.spoiled.len() > shared.network.key_nodes.len() - shared.network.key_threshold
                        {
                            Outcome::Tampered
                        } else {
                            Outcome::Stage {
                                stage,
                                is_idle: !has_gained && started.elapsed() < LONG_POLL / 2,
                            }
                        }
                    }
                    Err(problem) => self.weigh(problem).await?,
                };
                let step = route.step(outcome, visit.arrived.elapsed());
                if let Some(blame) = step.blame {
                    shared.gateways.blame(gateway, blame);
                }
                if let Some(report) = &mut self.on_progress
                    && reported.replace(route.waiting()) != Some(route.waiting())
                {
                    report(route.waiting());
                }
                if !step.pause.is_zero() {
                    sleep(step.pause).await;
                }
                if step.leave {
                    break;
                }
            }
        }
    }

    async fn poll(
        &self,
        visit: &Visit,
        have: Vec<u8>,
        need: usize,
        wait: Duration,
        grace: Duration,
    ) -> Result<DecryptReply, Problem> {
        let call = DecryptCall {
            request: self.signed.request.clone(),
            signature: self.signed.signature,
            have,
            need: Some(need),
            seen: self.on_progress.is_some().then_some(visit.stage),
            wait_ms: wait.as_millis() as u64,
        };
        let reply = self.client.shared.gateways.post(visit.gateway, DECRYPT_PATH, &call, wait + grace).await;
        self.client.observer.replied(self.id, visit.gateway, reply.as_ref());
        reply
    }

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
        let (findings, collector) =
            off_thread(move || (collector.absorb(answers, &shared.network, &shared.combiner), collector))
                .await;
        for (key_node, answer) in &findings.lies {
            self.client.shared.name_liar(*key_node);
            self.client.observer.key_node_lied(self.id, *key_node, answer);
            visit.liars.push(*key_node);
        }
        visit.spoiled.extend(findings.spoiled);
        (collector, findings.opening.map(|opening| Ok(opening?)))
    }

    /// A refusal ends the request only if the ledger bears it out.
    async fn weigh(&self, problem: Problem) -> Result<Outcome, Error> {
        Ok(match problem.error {
            ProblemKind::Denied | ProblemKind::Expired => match self.ledger_refusal().await {
                Ok(Some(refusal)) => return Err(refusal),
                Ok(None) | Err(_) => Outcome::Unconfirmed,
            },
            ProblemKind::RateLimited => Outcome::RateLimited {
                retry_after: Duration::from_millis(problem.retry_after_ms.unwrap_or(0)),
            },
            ProblemKind::Unavailable => Outcome::Unreachable,
            _ => Outcome::Tampered,
        })
    }

    async fn ledger_refusal(&self) -> Result<Option<Error>, RpcError> {
        let (rpc, decryption) = (self.client.rpc(), self.client.network().contracts.decryption);
        let Request { reader, handles, expiry, .. } = &self.signed.request;
        let call = Decryption::mayReadCall {
            readers: vec![*reader],
            handles: vec![handles.iter().map(|handle| handle.0).collect()],
        };
        let refusal = if rpc.call(decryption, &call, Tag::Latest).await? != [true] {
            Error::Denied
        } else if rpc.header(Tag::Latest).await?.timestamp > *expiry {
            Error::Expired
        } else {
            return Ok(None);
        };
        // Asked last: a request that got into a block while it was allowed is still owed its answer.
        let block = rpc.call(decryption, &Decryption::requestedAtCall { id: self.id }, Tag::Latest).await?;
        Ok((block == 0).then_some(refusal))
    }
}

/// A time-out too long for the clock to count is as good as a year.
pub(crate) fn deadline_in(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(365 * 24 * 3600))
}
