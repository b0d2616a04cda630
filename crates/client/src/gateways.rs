//! The connections to the gateways, and what all of a client's requests have learnt about them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::header::{ACCEPT, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use reqwest::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use veilpay_protocol::frames::{Encoding, FrameReader};
use veilpay_protocol::gateway::{
    CLAIMS_PATH, ClaimCall, ClaimReply, DECRYPT_PATH, DecryptCall, DecryptLine, Problem, ProblemKind,
};
use veilpay_protocol::{GatewayInfo, wire};
use veilpay_transport::http::{self, Patience};

use crate::connections::{Connection, Connections};

const BINARY: &str = Encoding::Binary.media_type();
const MAX_REPLY_BYTES: usize = 4 << 20;
/// How long a gateway first has for a call that it can answer at once.
pub const FIRST_TURN_TIMEOUT: Duration = Duration::from_secs(4);
const LONGEST_TURN_TIMEOUT: Duration = Duration::from_secs(16);
const ROUND_PAUSE: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// So many of a client's reads, the oldest, may call further gateways. They find a bad one as well as all would, and
/// gateways that are merely slow then get each of the others once.
const HEDGING_READS: usize = 16;

/// What is held against a gateway, mildest first. It only orders the choice: none is ever ruled out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Blame {
    /// One that was called later served the request, which may be chance.
    Slow,
    Unreachable,
    Lied,
}

impl Blame {
    fn lasts(self) -> Duration {
        match self {
            Self::Slow => Duration::from_secs(10),
            Self::Unreachable => PROBE_INTERVAL,
            Self::Lied => Duration::from_secs(30),
        }
    }
}

pub(crate) struct Gateways {
    gateways: Vec<Arc<Gateway>>,
    picks: AtomicUsize,
    /// For one value, and for several. So a net pay does not wait behind totals.
    hedging: [Semaphore; 2],
}

struct Gateway {
    url: Arc<str>,
    connections: Arc<Connections>,
    blame: Mutex<Option<(Blame, Instant)>>,
}

impl Gateways {
    pub fn new(gateways: &[GatewayInfo]) -> Self {
        Self::untried(gateways.iter().map(|info| (info.url.trim_end_matches('/').into(), Arc::default())))
    }

    /// The same gateways over the same connections, with nothing learnt about them.
    pub fn separate(&self) -> Self {
        Self::untried(self.gateways.iter().map(|gateway| (gateway.url.clone(), gateway.connections.clone())))
    }

    fn untried(gateways: impl Iterator<Item = (Arc<str>, Arc<Connections>)>) -> Self {
        let gateway = |(url, connections)| Arc::new(Gateway { url, connections, blame: Mutex::default() });
        Self {
            gateways: gateways.map(gateway).collect(),
            picks: AtomicUsize::new(rand::random::<u16>().into()),
            hedging: [HEDGING_READS; 2].map(Semaphore::new),
        }
    }

    pub fn len(&self) -> usize {
        self.gateways.len()
    }

    /// Every gateway, the least blamed first. Those that are blamed alike take turns at being first, and follow in any
    /// order, so that a slow gateway's readers do not all go on to the same one.
    pub fn ranked(&self) -> Vec<usize> {
        let mut ranked: Vec<_> = (0..self.len()).map(|index| (self.current_blame(index), index)).collect();
        ranked.sort_unstable();
        let turn = self.picks.fetch_add(1, Ordering::Relaxed);
        ranked.chunk_by_mut(|a, b| a.0 == b.0).for_each(|alike| {
            alike.rotate_left(turn % alike.len());
            alike[1..].shuffle(&mut rand::thread_rng());
        });
        ranked.into_iter().map(|(_, index)| index).collect()
    }

    /// The turn lasts until the result is dropped.
    pub async fn turn_to_hedge(&self, values: usize) -> Option<SemaphorePermit<'_>> {
        self.hedging[usize::from(values > 1)].acquire().await.ok()
    }

    pub fn turns(&self) -> Turns<'_> {
        Turns { gateways: self, round: self.ranked().into_iter(), timeout: FIRST_TURN_TIMEOUT }
    }

    pub fn blame(&self, gateway: usize, blame: Blame) {
        let mut held = self.gateways[gateway].blame.lock();
        if held.is_none_or(|(before, _)| before <= blame) {
            if held.is_none() {
                tracing::debug!(gateway, ?blame, "preferring other gateways");
            }
            *held = Some((blame, Instant::now() + blame.lasts()));
        }
    }

    /// An unreachable gateway is forgiven by a probe, so that no real request pays a time-out to find out.
    fn current_blame(&self, index: usize) -> Option<Blame> {
        let gateway = &self.gateways[index];
        let mut held = gateway.blame.lock();
        let (blame, until) = (*held)?;
        if Instant::now() >= until {
            *held = (blame == Blame::Unreachable).then(|| (blame, Instant::now() + PROBE_INTERVAL));
            if held.is_some() {
                let gateway = gateway.clone();
                tokio::spawn(async move {
                    let (connection, url) =
                        (gateway.connections.least_busy(), format!("{}/readyz", gateway.url));
                    let probe = connection.send(|client| client.get(&url).timeout(PROBE_INTERVAL));
                    if probe.await.is_ok_and(|response| response.status().is_success()) {
                        gateway.blame.lock().take_if(|(blame, _)| *blame == Blame::Unreachable);
                    }
                });
            }
        }
        held.map(|(blame, _)| blame)
    }

    /// It has no time-out, since a claim that is made again goes to the back of the gateway's queue.
    pub async fn claim(&self, gateway: usize, claim: &ClaimCall) -> Result<ClaimReply, Problem> {
        let gateway = &self.gateways[gateway];
        let connection = gateway.connections.least_busy();
        exchange(connection, |client| client.post(format!("{}{CLAIMS_PATH}", gateway.url)).json(claim)).await
    }

    pub fn route(&self, gateway: usize) -> Route {
        Route(self.gateways[gateway].clone())
    }

    pub async fn get<T: DeserializeOwned>(
        &self,
        gateway: usize,
        path: &str,
        timeout: Duration,
    ) -> Result<T, Problem> {
        let gateway = &self.gateways[gateway];
        let connection = gateway.connections.least_busy();
        exchange(connection, |client| client.get(format!("{}{path}", gateway.url)).timeout(timeout)).await
    }
}

/// Every gateway in turn, round after round, for looking up handles.
pub(crate) struct Turns<'a> {
    gateways: &'a Gateways,
    round: std::vec::IntoIter<usize>,
    timeout: Duration,
}

impl Turns<'_> {
    /// A gateway, and how long to give it. That grows with each round, in case all of them are merely slow.
    pub async fn next(&mut self) -> Option<(usize, Duration)> {
        if self.round.len() == 0 {
            self.timeout = (self.timeout * 2).min(LONGEST_TURN_TIMEOUT);
            tokio::time::sleep(ROUND_PAUSE).await;
            self.round = self.gateways.ranked().into_iter();
        }
        Some((self.round.next()?, self.timeout))
    }
}

/// The way to one gateway.
pub(crate) struct Route(Arc<Gateway>);

impl Route {
    /// It has no time-out. A connection that dies in silence is found by its pings.
    pub fn decrypt(&self, call: &DecryptCall, can_wait: bool) -> Reply {
        let connection = self.0.connections.for_call(match call.hedge {
            _ if !can_wait => Patience::None,
            0 => Patience::First,
            _ => Patience::Copy,
        });
        let request = Some((format!("{}{DECRYPT_PATH}", self.0.url), wire::encode(call).into()));
        Reply { request, response: None, frames: FrameReader::default(), connection }
    }
}

/// The lines of a reply to a [`DecryptCall`]. Dropping it hangs up.
pub(crate) struct Reply {
    /// Until it is sent.
    request: Option<(String, Bytes)>,
    response: Option<Response>,
    frames: FrameReader,
    connection: Connection,
}

impl Reply {
    /// `None` at the reply's end.
    pub async fn next(&mut self) -> Result<Option<DecryptLine>, Problem> {
        if let Some((url, call)) = self.request.take() {
            let binary = || HeaderValue::from_static(BINARY);
            let post = |client: &Client| {
                client.post(&url).header(CONTENT_TYPE, binary()).header(ACCEPT, binary()).body(call.clone())
            };
            self.response = Some(Box::pin(send(&self.connection, post)).await?);
        }
        let Some(response) = &mut self.response else { return Ok(None) };
        loop {
            if let Some(line) = self.frames.next_line().map_err(unavailable)? {
                if matches!(&line, DecryptLine::Update(update) if !update.answers.is_empty()) {
                    self.connection.keep();
                }
                return Ok(Some(line));
            }
            match response.chunk().await.map_err(|error| unavailable(http::CallError::from(error)))? {
                Some(chunk) => self.frames.push(&chunk),
                None => return Ok(None),
            }
        }
    }
}

async fn exchange<T: DeserializeOwned>(
    mut connection: Connection,
    request: impl Fn(&Client) -> RequestBuilder,
) -> Result<T, Problem> {
    let body =
        http::read_bounded(send(&connection, request).await?, MAX_REPLY_BYTES).await.map_err(unavailable)?;
    connection.keep();
    serde_json::from_slice(&body).map_err(unavailable)
}

async fn send(
    connection: &Connection,
    request: impl Fn(&Client) -> RequestBuilder,
) -> Result<Response, Problem> {
    let response = connection.send(request).await.map_err(unavailable)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    // A proxy says it in this way, and so does a server that has no room for a body.
    let pause_s = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
    let body = http::read_bounded(response, MAX_REPLY_BYTES).await.map_err(unavailable)?;
    Err(serde_json::from_slice(&body).unwrap_or_else(|_| match pause_s {
        Some(pause_s) => Problem {
            retry_after_ms: Some(pause_s.saturating_mul(1_000)),
            ..Problem::new(ProblemKind::RateLimited, status)
        },
        None => unavailable(status),
    }))
}

fn unavailable(reason: impl ToString) -> Problem {
    Problem::new(ProblemKind::Unavailable, reason)
}
