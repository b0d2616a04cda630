//! Calling another replica.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use anyhow::Context;
use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use reqwest::{Body, Client, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use super::copies::Serial;
use super::depot::Opening;
use super::parts::{CONNECTIONS, Label, PARTS, SILENCE, move_parts};
use super::reach::Reach;
use super::types::{LogId, Mark, Snapshot, Types, Vote};
use crate::store::snapshot::Piece;

pub const PATH: &str = "/replica/v1";
/// For a call that carries little and waits for no disk.
pub const QUICK: Duration = Duration::from_secs(2);
/// For a call that may wait for a disk. A longer wait would delay the return of a link that was cut.
pub const BULKY: Duration = Duration::from_secs(5);
/// A heartbeat that takes longer than this may mean that the leader is heard, but hears nothing.
const OVERDUE: Duration = Duration::from_millis(200);
/// The silence that then follows lasts long enough for the others to elect a new one.
const HEARTBEAT_PATIENCE: Duration = Duration::from_millis(3 * super::ELECTION_TIMEOUT_MS.1);
/// An entry that is half across is kept for so long while its link is down.
const RESUME_WITHIN: Duration = Duration::from_secs(30);
/// Of each kind that clients cause. Across regions a submission can take 0.4 s, so these are 640 a second.
const MAX_CALLS_IN_FLIGHT: usize = 256;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, Snapshot),
    /// From a replica that is starting, with the height of its finalized block.
    Status(u64),
    /// For what follows the newest of these blocks that is on the chain.
    Blocks(Vec<(u64, B256)>),
    /// Only a leader answers this and the next two.
    Head,
    Submit(Bytes),
    PendingNonce(Address),
    /// A transaction that the leader has admitted, and its sender.
    Copy(Bytes, Address, Serial),
    HandOver(TransferLeaderRequest<Types>),
    Ping,
    /// Asks whether the caller, who is in this seat, answers a ping within this time.
    PingBack(u64, Duration),
    Manifest,
    /// Of the snapshot at this block.
    Piece(u64, Piece),
    /// Of a larger request. It is answered with nothing until that is whole.
    Part(Label, usize, Bytes),
    /// For a part of a reply that began with an [`Opening`], as those to `Blocks` and `Piece` do.
    PartOf(Label, usize),
    /// For the share of its time, in percent, for which a replica would wait for a core.
    Waiting,
}

/// The engine's own type has no wire format. It is sent with what [`Reach::known`] says.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Through(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

#[derive(Clone)]
pub struct Peer {
    pub seat: u64,
    pub url: Url,
    /// Held while a heartbeat is overdue. Each further append would make the follower put off its election.
    silence: Arc<Mutex<()>>,
    /// The caller's.
    reach: Arc<Reach>,
    secret: B256,
    /// For the replicas' own calls, which are few.
    client: Client,
    for_clients: Arc<ClientTraffic>,
    /// Its connections do not outlast a silence, after which each dead one would cost another.
    for_parts: Client,
}

/// Calls that are made on behalf of clients, each of which holds a connection. They have a pool of their own, so that
/// Raft never waits for them, nor tries each of their connections after a link has silently died.
struct ClientTraffic {
    client: Client,
    submissions: Semaphore,
    nonces: Semaphore,
    copies: Semaphore,
}

impl Peer {
    pub fn new(seat: u64, url: &Url, secret: B256, reach: Arc<Reach>) -> anyhow::Result<Self> {
        let builder = || veilpay_node::http::builder().connect_timeout(QUICK);
        let [submissions, nonces, copies] = [MAX_CALLS_IN_FLIGHT; 3].map(Semaphore::new);
        Ok(Self {
            seat,
            url: url.join(PATH)?,
            silence: Arc::default(),
            reach,
            secret,
            client: builder().build()?,
            for_parts: builder().pool_idle_timeout(SILENCE).build()?,
            for_clients: Arc::new(ClientTraffic { client: builder().build()?, submissions, nonces, copies }),
        })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        request: &Request,
        patience: Duration,
    ) -> anyhow::Result<T> {
        let ClientTraffic { client, submissions, nonces, copies } = &*self.for_clients;
        let (client, _permit) = match request {
            Request::Submit(_) => (client, Some(submissions.acquire().await?)),
            Request::PendingNonce(_) => (client, Some(nonces.acquire().await?)),
            Request::Copy(..) => (client, Some(copies.acquire().await?)),
            _ => (&self.client, None),
        };
        Ok(postcard::from_bytes(&self.post(client, postcard::to_stdvec(request)?, Some(patience)).await?)?)
    }

    /// For a request that may be large. Its last part to arrive brings the answer.
    async fn deliver<T: DeserializeOwned>(&self, request: &Request) -> anyhow::Result<T> {
        let whole = Bytes::from(postcard::to_stdvec(request)?);
        let (label, mut answer) = (Label::new(whole.len()), None);
        if label.parts() == 1 {
            return Ok(postcard::from_bytes(&self.post(&self.client, whole, Some(BULKY)).await?)?);
        }
        let send = |part| self.call_for_part(Request::Part(label, part, whole.slice(label.range(part))));
        let take = |_, reply: Option<Bytes>| {
            answer = reply;
            if answer.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        move_parts(label, 0..label.parts(), PARTS, RESUME_WITHIN, send, take).await?;
        Ok(postcard::from_bytes(&answer.context("it has lost some parts")?)?)
    }

    /// For a reply that may be large, which is then fetched while `turn` is held. `patience` is for silence.
    pub async fn fetch<T: DeserializeOwned>(
        &self,
        request: &Request,
        patience: Duration,
        turn: &Mutex<()>,
    ) -> anyhow::Result<T> {
        let Opening { label, first } = self.call(request, patience).await?;
        let mut parts = BTreeMap::from([(0, first)]);
        if label.parts() > 1 {
            let (_turn, ask) = (turn.lock().await, |part| self.call_for_part(Request::PartOf(label, part)));
            let take = |part, content| {
                parts.insert(part, content);
                ControlFlow::Continue(())
            };
            move_parts(label, 1..label.parts(), CONNECTIONS, patience, ask, take).await?;
        }
        Ok(postcard::from_bytes(&Vec::from_iter(parts.into_values()).concat())?)
    }

    async fn call_for_part<T: DeserializeOwned>(&self, request: Request) -> anyhow::Result<T> {
        Ok(postcard::from_bytes(&self.post(&self.for_parts, postcard::to_stdvec(&request)?, None).await?)?)
    }

    async fn post(
        &self,
        client: &Client,
        body: impl Into<Body>,
        patience: Option<Duration>,
    ) -> anyhow::Result<Bytes> {
        let mut call = client.post(self.url.clone()).bearer_auth(self.secret).body(body).build()?;
        *call.timeout_mut() = patience;
        Ok(client.execute(call).await?.error_for_status()?.bytes().await?)
    }

    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<(Appended, Mark), Unreachable<Types>> {
        drop(self.silence.lock().await);
        if !request.entries.is_empty() {
            return self.deliver(&Request::Append(request)).await.map_err(unreachable);
        }
        let mut heartbeat = pin!(self.engine_call(Request::Append(request), HEARTBEAT_PATIENCE));
        match timeout(OVERDUE, &mut heartbeat).await {
            Ok(reply) => reply,
            Err(_) => tokio::join!(heartbeat, self.silence.lock()).0,
        }
    }

    async fn engine_call<T: DeserializeOwned>(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<T, Unreachable<Types>> {
        self.call(&request, patience).await.map_err(unreachable)
    }
}

fn unreachable(error: anyhow::Error) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let (appended, known) = self.append(request).await?;
        self.reach.hear_of(known);
        Ok(match appended {
            Appended::Through(_) if self.reach.falls_short() => {
                return Err(Unreachable::new(&AnyError::error("this leader lacks blocks")).into());
            }
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::PreVote(request), QUICK).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::Vote(request), BULKY).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::HandOver(request), QUICK).await?)
    }

    /// A long copy outlasts this call, and the engine calls again.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.engine_call(Request::Snapshot(vote, snapshot.snapshot), BULKY) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }
}

/// The other replicas.
#[derive(Clone)]
pub struct Peers(pub Vec<Peer>);

impl Peers {
    pub fn in_seat(&self, seat: u64) -> Option<&Peer> {
        self.0.iter().find(|peer| peer.seat == seat)
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, seat: u64, _: &EmptyNode) -> Peer {
        self.in_seat(seat).expect("the engine calls only the seats that it was given").clone()
    }
}
